//! A bundle that writes what a steady stream of others reads. Journal: journal/bugs/923-a-writer-starved-behind-readers.md.

use alloy_primitives::hex;
use sb_client::eth::{EthMethod, SignedTransaction};
use sb_protocol::{
    Address, Name, Status, Step,
    action::{
        CREATE_EVENT, SET_LIMIT,
        kind::{EVM, PAYMENTS},
    },
};
use sb_sim::{RawCall, Story};

use super::{Scene, USERS};
use crate::{CASH, FEES, SHOP, THREE_LEDGERS, TICKETS};

const SHOW: Name = Name::new("show");

impl Scene {
    /// Users keep paying in cash for a step that `reads`. How long does user 0 wait, who pays a fee to take this `write`?
    fn writer_waits_ms(&mut self, reads: impl Fn(Address) -> Step, write: Step) -> u64 {
        let (mut writer, mut sent_ms) = (None, 0);
        for count in 0..300 {
            let user = 1 + count % (USERS - 1);
            let address = Story::user(user).address();
            self.post(user, vec![Step::transfer(CASH, address, Story::user(0).address(), 1), reads(address)]);
            if count == 110 {
                let fee = Step::transfer(FEES, Story::user(0).address(), SHOP, 1);
                (writer, sent_ms) = (Some(self.post(0, vec![fee, write.clone()])), self.story.now_ms());
            }
            self.story.wait_ms(20);
            if writer.is_some_and(|id| self.story.tally(&[id]) == [("applied", 1)].into()) {
                break;
            }
        }
        self.story.now_ms() - sent_ms
    }
}

#[test]
fn an_organizer_changes_a_busy_sale_whose_buyers_pay_on_a_slow_or_far_ledger() {
    for (disk_ms, away_ms) in [(250, 1), (0, 150)] {
        let (mut scene, organizer) = (Scene::new(0), Story::user(0).address());
        let create = Step::new(TICKETS, CREATE_EVENT, organizer);
        let create = scene
            .post(0, vec![Step { asset: SHOW, amount: 1000, price: 1, accepts: vec![PAYMENTS], ..create }]);
        assert!(matches!(scene.outcome_within(create, 2000), Status::Applied { .. }));
        scene.story.members(CASH).into_iter().for_each(|id| scene.story.slow_disk(id, disk_ms));
        scene
            .story
            .delay_by(move |from, to| if (from.group == CASH) != (to.group == CASH) { away_ms } else { 1 });
        let limit = Step { asset: SHOW, amount: 500, ..Step::new(TICKETS, SET_LIMIT, organizer) };
        let waited_ms = scene.writer_waits_ms(|buyer| Step::buy_ticket(TICKETS, buyer, SHOW, 1, 1), limit);
        // Earlier purchases go first, and those on the far ledger can take a slot and two round trips.
        assert!(waited_ms <= 2000, "it has waited for {waited_ms} ms");
        scene.story.wait_ms(4000);
        let ids = scene.sent.clone();
        assert_eq!(scene.story.tally(&ids), [("applied", ids.len())].into());
    }
}

/// How long the writer of a word waits, while the payments of its readers take writes of `disk_ms`.
fn evm_writer_waits_ms(disk_ms: u64) -> u64 {
    let mut network = Story::network(&THREE_LEDGERS);
    network.ledgers.iter_mut().filter(|it| it.name == TICKETS).for_each(|it| it.kind = EVM);
    let (mut scene, owner) = (Scene::founded(0, network, Story::genesis(USERS, 100)), Story::user(0));
    // Called with no data, it branches on its first word. With any, it sets that.
    let input = hex!("71" "36600c57" "5f54600a57005b00" "5b60015f5500" "5f526012600ef3").into();
    let deploy =
        RawCall { nonce: 0, to: None, input }.sign(&owner, scene.story.newest_network().name, TICKETS);
    let deploy = EthMethod::Send(SignedTransaction::new(deploy.data).unwrap().into());
    scene.story.ask_eth(TICKETS, deploy).unwrap().unwrap();
    scene.story.members(CASH).into_iter().for_each(|id| scene.story.slow_disk(id, disk_ms));
    let call = |from, data| Step::call(TICKETS, from, RawCall::nuisance_of(owner.address()), data);
    scene.writer_waits_ms(|from| call(from, Vec::new()), call(owner.address(), vec![1]))
}

#[test]
fn the_writer_of_an_evm_word_lands_though_its_readers_rounds_overlap() {
    let waited_ms = evm_writer_waits_ms(40);
    assert!(waited_ms <= 1200, "it has waited for {waited_ms} ms");
}

#[test]
fn the_writer_of_an_evm_word_lands_though_its_readers_pay_on_a_slow_ledger() {
    let waited_ms = evm_writer_waits_ms(250);
    assert!(waited_ms <= 1200, "it has waited for {waited_ms} ms");
}
