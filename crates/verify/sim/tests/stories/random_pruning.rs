//! Ordinary faults at random, on a network that keeps links for 2 s, and has a ledger of a team's own kind.
//! `STORY_SEEDS=0..300` tells more of them.

use sb_client::{
    ApiError,
    api::{GetCertificate, GetPart},
};
use sb_execution::{Rulebook, kinds::Money};
use sb_protocol::{BundleId, Name, Network, NodeId, PartStatus, SignedBundle, Status, Step};
use sb_replica::Standing;
use sb_sim::Story;

use crate::{BUILDER, CASH, FEES, PAYMENTS, SHOP, chance::Dice, is_certificate, is_offer, tell_all};

const VOUCHER: Name = Name::new("voucher");
const VOUCHERS: Name = Name::new("voucher-0");
const LEDGERS: [Name; 3] = [CASH, FEES, VOUCHERS];
const PAIRS: [[Name; 2]; 3] = [[CASH, FEES], [CASH, VOUCHERS], [FEES, VOUCHERS]];
const BALANCE: u64 = 1_000_000;

fn pay(story: &mut Story, pair: usize, amounts: [u64; 2]) -> SignedBundle {
    let payer = Story::user(1);
    let steps = [0, 1].map(|at| Step::transfer(PAIRS[pair][at], payer.address(), SHOP, amounts[at]));
    story.sign(&payer, 300, steps.into())
}

/// Sends bundles for a while. One in four cannot be paid for.
fn send_for(story: &mut Story, dice: &mut Dice, duration_ms: u64, ids: &mut Vec<BundleId>) {
    let until_ms = story.now_ms() + duration_ms;
    while story.now_ms() < until_ms {
        let amounts = dice.pick(&[[1, 1], [1, 1], [1, 1], [1, 2 * BALANCE]]);
        let bundle = pay(story, dice.below(3) as usize, amounts);
        ids.extend(story.send(&bundle));
        story.wait_ms(300);
    }
}

fn tell(seed: u64) {
    let ledgers = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1), (VOUCHER, 0)]);
    let network = Network { retention_s: Some(2), max_lifetime_s: 300, ..ledgers };
    let rulebook = Rulebook::standard().with(VOUCHER, Money::Currency);
    let mut story = Story::start_with_rules(seed, network, Story::genesis(2, BALANCE), rulebook);
    let (story, dice, ids) = (&mut story, &mut Dice(seed), &mut Vec::new());
    for _ in 0..3 {
        let (deaf, mute) = (dice.pick(&LEDGERS), dice.pick(&[CASH, FEES, VOUCHERS, BUILDER]));
        story.lose(move |_, _, to, message| {
            to.group == deaf && is_certificate(message) || to.group == mute && is_offer(message)
        });
        let before_ms = dice.pick(&[1500, 3000, 20_000]);
        send_for(story, dice, before_ms, ids);
        story.wait_ms(dice.below(1000));

        // The builder group restarts or gets another leader, perhaps while a ledger is down.
        let down = dice.pick(&[None, Some(deaf), Some(mute), Some(CASH)]).filter(|&it| it != BUILDER);
        let down = down.map_or(Vec::new(), |it| story.members(it));
        let restarted = if dice.below(3) == 0 { vec![story.leader(BUILDER)] } else { story.members(BUILDER) };
        down.iter().chain(&restarted).for_each(|&id| story.kill(id));
        story.wait_ms(1000);
        restarted.iter().for_each(|&id| story.boot(id));
        send_for(story, dice, 6000, ids);

        // A replica catches up from nothing, and leads. No call of an earlier leader still carries a certificate.
        let emptied = NodeId { group: dice.pick(&[BUILDER, BUILDER, deaf]), number: dice.below(3) as u16 };
        if !down.contains(&emptied) {
            story.kill(emptied);
            story.wipe(emptied);
            story.boot(emptied);
        }
        let after_ms = dice.pick(&[6000, 20_000]);
        send_for(story, dice, after_ms, ids);
        if !down.contains(&emptied) {
            story.make_leader(emptied);
        }
        send_for(story, dice, 1500, ids);
        story.heal();
        down.iter().for_each(|&id| story.boot(id));
        story.wait_ms(8000);
    }
    story.wait_ms(5000);
    let tally = story.tally(ids);
    assert!(tally.keys().eq(&["applied", "insufficient_funds"]), "{tally:?}");
    for &id in ids.iter() {
        let parts = LEDGERS.map(|ledger| story.ask(0, GetPart { ledger, id }).expect("no hold stays"));
        let landed = parts.iter().filter(|it| matches!(it, PartStatus::Included { .. })).count();
        let is_applied = matches!(story.status(id), Status::Applied { .. });
        assert_eq!(landed, if is_applied { 2 } else { 0 }, "a bundle is half applied: {parts:?}");
    }
    for id in LEDGERS.into_iter().chain([BUILDER]).flat_map(|group| story.members(group)) {
        assert_ne!(story.replica(id).unwrap().standing, Standing::Diverged, "{id}");
    }

    let last = pay(story, 0, [1, 1]);
    let id = story.send(&last).unwrap();
    story.wait_ms(1500);
    let Status::Applied { at: last } = story.status(id) else { panic!("bundles land no more") };
    story.wait_ms(20_000);
    for number in 1..last {
        let kept = story.ask(0, GetCertificate { group: BUILDER, link: number, ledger: CASH });
        assert_eq!(kept.err(), Some(ApiError::Pruned), "link {number} is still kept");
    }
}

#[test]
fn a_link_is_kept_until_its_ledgers_have_settled_it_and_no_longer() {
    tell_all(0..4, tell);
}
