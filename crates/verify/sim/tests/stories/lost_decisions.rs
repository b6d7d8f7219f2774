//! A builder group is overridden on a replica that has a link, but not the votes on it.

use sb_client::api::GetPart;
use sb_host::Point;
use sb_protocol::{BundleId, Network, PartStatus, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, SHOP, THREE_LEDGERS, TICKETS, buy_seats, genesis, is_certificate, is_offer,
};

/// One link has Alice's purchase, for 1, and Bob's payments of all that he has. An instalment commits hers
/// while his waits for a vote, which `is_cast` or not. The survivor must then wait for a vote on hers.
/// If Carol has steps, they are a third bundle of that link.
fn override_after_an_instalment(
    network: Network,
    is_cast: bool,
    carols: Option<Vec<Step>>,
) -> (Story, [BundleId; 2]) {
    let mut story = Story::start(0, network, genesis(4, 100));
    let (alice, bob, leader) = (Story::user(1), Story::user(2), story.leader(BUILDER));
    let mut lost = story.members(BUILDER);
    let survivor = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    let purchase = story.sign(&alice, 300, buy_seats(alice.address(), CASH, 1, 1));
    let payments =
        story.sign(&bob, 300, [CASH, FEES].map(|it| Step::transfer(it, bob.address(), SHOP, 100)).into());
    let mut bundles = vec![purchase, payments];
    bundles.extend(carols.map(|steps| story.sign(&Story::user(3), 300, steps)));
    story.wait_until_slot_age(500);
    story.close_slot();
    let ids = story.send_all(&bundles)[..2].try_into().unwrap();

    let mut is_offered = false;
    story.lose(move |_, from, to, message| {
        is_offered |= is_offer(message);
        let late = if is_cast { (FEES, BUILDER) } else { (BUILDER, FEES) };
        is_offered && ([from, to].contains(&survivor) || (from.group, to.group) == late)
    });
    story.wait_for("an instalment", |story| story.times_reached(Point::Instalment) > 0);
    lost.into_iter().for_each(|id| story.kill(id));
    story.lose(|_, from, to, _| from.group == BUILDER && to.group == TICKETS);
    story.wait_ms(3000);
    story.begin_recovery(survivor);
    story.wait_ms(5000);
    story.heal();
    story.wait_ms(5000);
    (story, ids)
}

#[test]
fn holds_end_after_an_override_and_what_was_applied_stays() {
    for is_cast in [false, true] {
        let (mut story, [purchase, payments]) =
            override_after_an_instalment(Story::network(&THREE_LEDGERS), is_cast, None);
        assert!(matches!(story.status(payments), Status::Applied { .. }));
        for ledger in [CASH, FEES] {
            assert_eq!(story.balance(ledger, Story::user(2).address()), Ok(0));
        }
        assert_eq!(story.balance(CASH, SHOP), Ok(101));
        assert!(matches!(story.status(purchase), Status::Applied { .. }));
        for ledger in [CASH, TICKETS] {
            assert!(matches!(
                story.ask(0, GetPart { ledger, id: purchase }),
                Ok(PartStatus::Included { .. })
            ));
        }
    }
}

/// Carol's bundle waits for both late votes. No instalment of the survivor's may take back Alice's purchase.
#[test]
fn an_instalment_after_an_override_takes_nothing_back() {
    let carol = Story::user(3).address();
    let steps = [buy_seats(carol, CASH, 2, 1), vec![Step::transfer(FEES, carol, SHOP, 1)]].concat();
    // With some distance the survivor keeps the link open for long enough to send an instalment.
    let network = Network { delay_ms: 40, ..Story::network(&THREE_LEDGERS) };
    let (mut story, [purchase, payments]) = override_after_an_instalment(network, true, Some(steps));
    assert!(matches!(story.status(purchase), Status::Applied { .. }));
    assert!(matches!(
        story.ask(0, GetPart { ledger: TICKETS, id: purchase }),
        Ok(PartStatus::Included { .. })
    ));
    assert_eq!(story.times_reached(Point::BadCertificate), 0);
    assert!(matches!(story.status(payments), Status::Applied { .. }));
    assert_eq!([CASH, FEES].map(|ledger| story.balance(ledger, Story::user(2).address())), [Ok(0), Ok(0)]);
}

/// A leader logs a link and dies before anyone has it. The next leader opens another link in the same
/// slot, which the ledgers seal. The first leader is then the only survivor.
#[test]
fn holds_end_after_an_override_on_a_replica_that_has_another_link_of_the_same_slot() {
    let mut times_told = 0;
    for dies_at_ms in (4..40).step_by(2) {
        let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(3, 100));
        let (alice, bob, survivor) = (Story::user(1), Story::user(2), story.leader(BUILDER));
        let mut lost = story.members(BUILDER);
        lost.retain(|&id| id != survivor);
        let [first, second] = [(&alice, 1), (&bob, 2)]
            .map(|(buyer, seat)| story.sign(buyer, 300, buy_seats(buyer.address(), CASH, seat, 1)));
        story.wait_until_slot_age(500);
        story.close_slot();
        story.send(&first).unwrap();

        story.wait_until_slot_age(0);
        story.lose(move |_, from, _, message| {
            (from == survivor && message.is_none()) || is_certificate(message)
        });
        story.wait_ms(dies_at_ms);
        let has_link = story.replica(survivor).is_some_and(|it| it.last_index > it.commit_index);
        story.kill(survivor);
        let id = story.send(&second).unwrap();
        story.wait_until_slot_age(700);
        lost.into_iter().for_each(|id| story.kill(id));
        let is_held = story.balance(CASH, bob.address()).is_err();
        if !(has_link && is_held) {
            continue;
        }
        times_told += 1;

        story.heal();
        story.boot(survivor);
        story.wait_ms(3000);
        story.begin_recovery(survivor);
        story.wait_ms(60_000);
        let refused = story.times_reached(Point::BadCertificate);
        assert_eq!(story.balance(CASH, bob.address()), Ok(99), "{dies_at_ms} ms, {refused} refused");
        assert!(matches!(story.status(id), Status::Applied { .. }));
        assert!(matches!(story.ask(0, GetPart { ledger: TICKETS, id }), Ok(PartStatus::Included { .. })));
    }
    assert!(times_told > 0, "the story needs two links of one slot");
}
