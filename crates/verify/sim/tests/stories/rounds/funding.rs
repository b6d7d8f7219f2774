//! A bundle waits for what is saved and may fund it.

use sb_client::api::SendBundle;
use sb_protocol::{
    BundleId, Failure, Reason, Status, Step,
    action::{REFUND_TICKET, SELL_TICKET, kind::PAYMENTS},
};
use sb_sim::Story;

use super::{PROMPT_MS, Scene};
use crate::{CASH, FEES, SHOP, TICKETS, buy_seats, chance::tell_each};

const NO_CASH: Status =
    Status::Failed(Failure { reason: Reason::InsufficientFunds, step: Some(1), ledger: Some(CASH) });
/// Users from this number on have no money.
const STRANGER: u64 = 100;

impl Scene {
    /// Has `from` pay `to`, in a single or beside these `other` steps, and waits until that is saved.
    fn save_hop(&mut self, from: u64, to: u64, other: Vec<Step>) -> BundleId {
        let [payer, payee, sponsor] = [from, to, 7].map(Story::user);
        let steps = [vec![Step::transfer(CASH, payer.address(), payee.address(), 5)], other].concat();
        let is_sponsored = steps.len() > 1;
        let mut signed = self.story.sign(&payer, 60, steps);
        if is_sponsored {
            signed.signatures.extend(sponsor.sign(signed.bundle.clone()).signatures);
        }
        let id = self.auditor.send(&mut self.story, signed);
        self.sent.push(id);
        id
    }

    /// Passes money from `first` along strangers. Each hop is a single (`s`) or a bundle (`b`).
    fn save_chain(&mut self, first: u64, shape: &str) -> Vec<BundleId> {
        let hop = |(place, kind)| {
            let from = if place == 0 { first } else { STRANGER + place };
            self.save_hop(from, STRANGER + place + 1, if kind == 'b' { fee() } else { Vec::new() })
        };
        (0..).zip(shape.chars()).map(hop).collect()
    }
}

fn fee() -> Vec<Step> {
    vec![Step::transfer(FEES, Story::user(7).address(), SHOP, 1)]
}

#[test]
fn a_chain_of_singles_and_bundles_lands_whenever_in_a_slot_it_is_saved() {
    let shapes = ["sbb", "sbbbb", "ssbb", "bsb", "bbsbb"];
    tell_each(shapes.into_iter().flat_map(|it| [(it, 100), (it, 435), (it, 700)]), |(shape, age_ms)| {
        let mut scene = Scene::new(age_ms);
        scene.story.wait_until_slot_age(age_ms);
        scene.save_chain(1, shape).into_iter().for_each(|id| _ = scene.applied_within(id, 1200));
        scene.audit();
    });
}

/// The first bundle lands at the cut, while the others wait for a far ledger's read with values from before it.
#[test]
fn a_chain_lands_though_its_lender_has_come_and_gone_since_its_read() {
    let mut scene = Scene::without_early_singles(0);
    let top_up = scene.save_hop(1, STRANGER, Vec::new());
    scene.story.wait_until_slot_age(800);
    let seat = buy_seats(Story::user(7).address(), CASH, 1, 1);
    let hops = [(0, seat), (1, fee()), (2, fee())].map(|(at, other)| {
        let [payer, payee, sponsor] = [STRANGER + at, STRANGER + at + 1, 7].map(Story::user);
        let steps = [other, vec![Step::transfer(CASH, payer.address(), payee.address(), 5)]].concat();
        let mut signed = scene.story.sign(&sponsor, 60, steps);
        signed.signatures.extend(payer.sign(signed.bundle.clone()).signatures);
        scene.auditor.post(&mut scene.story, signed)
    });
    scene.story.wait_until_slot_age(995);
    scene.story.delay_by(|from, to| if (from.group == FEES) != (to.group == FEES) { 100 } else { 1 });
    [top_up].into_iter().chain(hops).for_each(|id| _ = scene.applied_within(id, 2500));
}

/// The ledger first tries the single for another loser, before the bundle that funds it has been saved.
#[test]
fn a_bundle_waits_for_a_single_that_was_foreseen_without_its_funds() {
    let mut scene = Scene::new(0);
    let single = scene.save_hop(STRANGER, STRANGER + 1, Vec::new());
    let loser = scene.save_hop(STRANGER + 5, 1, fee());
    assert_eq!(scene.outcome_within(loser, PROMPT_MS), NO_CASH);
    let gift = scene.save_hop(1, STRANGER, fee());
    scene.applied_within(gift, PROMPT_MS);
    let last = scene.save_hop(STRANGER + 1, 1, fee());
    [single, last].into_iter().for_each(|id| _ = scene.applied_within(id, 1200));
    scene.audit();
}

#[test]
fn a_bundle_waits_for_its_lender_through_a_long_pause_of_a_third_ledger() {
    let mut scene = Scene::new(0);
    let paused = scene.story.members(TICKETS);
    paused.iter().for_each(|&id| scene.story.freeze(id, true));
    let mut seat = buy_seats(Story::user(7).address(), FEES, 1, 1);
    seat[1].payment += 1;
    let lender = scene.save_hop(1, STRANGER, seat);
    let borrowers = [0, 1].map(|place| scene.save_hop(STRANGER + place, STRANGER + place + 1, fee()));
    let loser = scene.save_hop(STRANGER + 5, 1, fee());
    assert_eq!(scene.outcome_within(loser, 1000), NO_CASH);
    scene.story.wait_ms(12_000);
    paused.iter().for_each(|&id| scene.story.freeze(id, false));
    scene.applied_within(lender, 5000);
    borrowers.into_iter().for_each(|id| _ = scene.applied_within(id, 1200));
    scene.audit();
}

/// Its last bundle pays the first one's payer, so each has a lender.
#[test]
fn a_ring_of_bundles_without_money_fails_in_a_few_rounds() {
    let mut scene = Scene::new(0);
    let builders = scene.story.members(crate::BUILDER);
    scene
        .story
        .lose(move |_, from, _, message| builders.contains(&from) && crate::messages::is_read(message));
    let mut ring = scene.save_chain(STRANGER, &"b".repeat(20));
    ring.push(scene.save_hop(STRANGER + 20, STRANGER, fee()));
    scene.story.heal();
    assert_eq!(scene.outcome_within(ring[0], 2000), NO_CASH);
    ring.into_iter().for_each(|id| assert_eq!(scene.outcome_within(id, PROMPT_MS), NO_CASH));
    scene.audit();
}

/// The ledger hears of the gift's decision only after the single's time at the cut is up.
#[test]
fn a_bundle_waits_for_a_single_that_waits_through_a_cut() {
    let mut scene = Scene::new(0);
    let cut_ms = scene.story.now_ms() + 900;
    scene.story.lose(move |now_ms, _, to, message| {
        to.group == CASH && crate::messages::is_certificate(message) && now_ms < cut_ms + 400
    });
    scene.story.wait_until_slot_age(750);
    let chain = scene.save_chain(STRANGER, "sb");
    scene.story.wait_until_slot_age(900);
    let gift = scene.save_hop(1, STRANGER, fee());
    scene.applied_within(gift, PROMPT_MS);
    // Otherwise its complaints would bring the ledger a new leader, and the single more time.
    let builders = scene.story.members(crate::BUILDER);
    builders.iter().for_each(|&id| scene.story.freeze(id, true));
    scene.story.wait_until_slot_age(400);
    builders.iter().for_each(|&id| scene.story.freeze(id, false));
    scene.applied_within(chain[0], 2000);
    assert_ne!(scene.outcome_within(chain[1], 2000), NO_CASH, "the last hop has failed");
}

/// The organizer signs both. The sale brings tickets to its buyer, and the refund takes them from their holder.
#[test]
fn a_refund_waits_only_for_a_sale_to_the_holder() {
    let ([organizer, buyer, stranger], mut genesis) = ([0, 1, 2].map(Story::user), crate::genesis(8, 100));
    genesis.events[0].organizer = organizer.address();
    let mut scene = Scene::founded(0, Story::network(&crate::THREE_LEDGERS), genesis);
    let paused = scene.story.members(FEES);
    paused.iter().for_each(|&id| scene.story.freeze(id, true));
    let ticket = |action, to| {
        let step = Step::new(TICKETS, action, organizer.address());
        Step { to, asset: crate::GIG, seat: 1, amount: 1, payment: 1, ..step }
    };
    let pay = Step::transfer(FEES, buyer.address(), organizer.address(), 1);
    let mut sale =
        scene.story.sign(&buyer, 60, vec![pay, Step { price: 1, ..ticket(SELL_TICKET, buyer.address()) }]);
    sale.signatures.extend(organizer.sign(sale.bundle.clone()).signatures);
    let sale = scene.auditor.send(&mut scene.story, sale);
    scene.story.wait_ms(2000);
    let [good, hopeless] = [buyer, stranger].map(|it| it.address()).map(|to| {
        scene.post(0, vec![Step::transfer(CASH, organizer.address(), to, 1), ticket(REFUND_TICKET, to)])
    });
    let status = scene.outcome_within(hopeless, PROMPT_MS);
    assert!(matches!(status, Status::Failed(Failure { reason: Reason::NotOwned, .. })), "{status:?}");
    scene.story.wait_ms(2000);
    paused.iter().for_each(|&id| scene.story.freeze(id, false));
    [sale, good].into_iter().for_each(|id| _ = scene.applied_within(id, 5000));
    scene.audit();
}

/// Known issue 1003. Wallets keep paying each other more than some of them have, on two of three ledgers.
#[test]
#[should_panic(expected = "some have expired")]
fn thin_wallets_hear_their_outcomes_beside_a_slow_ledger() {
    const WALLETS: u64 = 20;
    let network = Story::network(&[0, 1, 2].map(|it| (PAYMENTS, it)));
    let ledgers = Vec::from_iter(network.ledgers.iter().map(|it| it.name));
    let mut story = Story::start(0, network, Story::genesis(WALLETS, 300));
    story.members(FEES).into_iter().for_each(|id| story.slow_disk(id, 300));
    let mut seed = 0u64;
    let mut below = |bound: u64| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (seed >> 33) % bound
    };
    let swaps = (0..3000).map(|count| {
        let payer = Story::user(below(WALLETS));
        let pay = |at: usize| {
            Step::transfer(
                ledgers[at % 3],
                payer.address(),
                Story::user(below(WALLETS)).address(),
                1 + below(200),
            )
        };
        let swap = story.sign(&payer, 5, [count, count + 1].map(pay).into());
        let id = swap.bundle.id(story.newest_network()).unwrap();
        story.begin(0, SendBundle { bundle: swap.into() });
        story.wait_ms(4);
        id
    });
    let ids = Vec::from_iter(swaps);
    story.wait_ms(7000);
    let tally = story.tally(&ids);
    assert!(!tally.contains_key("expired"), "some have expired: {tally:?}");
}
