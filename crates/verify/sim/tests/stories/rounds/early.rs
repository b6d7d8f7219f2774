//! Singles that run before their cut, and the parts that the chain replays before them. Journal: journal/early-singles.md.

use sb_client::api::{GetHead, GetPlaceProof, GetReceipt};
use sb_protocol::{
    BundleId, Failure, Genesis, Name, Reason, Status, Step,
    action::{self, kind},
};
use sb_sim::Story;

use super::{BALANCE, PROMPT_MS, Scene, USERS};
use crate::{BUILDER, CASH, FEES, GIG, SHOP, THREE_LEDGERS, TICKETS, genesis};

const MARKET: Name = Name::new("marketplace-0");

const NO_CASH: Status =
    Status::Failed(Failure { reason: Reason::InsufficientFunds, step: Some(1), ledger: Some(CASH) });

fn cash(from: u64, to: u64, amount: u64) -> Step {
    Step::transfer(CASH, Story::user(from).address(), Story::user(to).address(), amount)
}

/// A step of the issuer, who is user 0.
fn governing(action: sb_protocol::Name, change: impl FnOnce(&mut Step)) -> Step {
    let mut step = Step::new(CASH, action, Story::user(0).address());
    change(&mut step);
    step
}

/// User 1 lists one item.
fn list(price: u64) -> Step {
    let step = Step::new(MARKET, action::LIST, Story::user(1).address());
    Step { asset: Genesis::COLLECTIBLE, amount: 1, price, accepts: vec![FEES], ..step }
}

impl Scene {
    fn with_a_market() -> Self {
        Self::on(0, Story::network(&[(kind::PAYMENTS, 0), (kind::PAYMENTS, 1), (kind::MARKETPLACE, 0)]))
    }

    /// User 2 buys one of those, and pays `price`.
    fn buy_listed(&mut self, price: u64) -> BundleId {
        let [seller, buyer] = [1, 2].map(|user| Story::user(user).address());
        let step = Step::new(MARKET, action::BUY_ITEM, buyer);
        let item = Step { to: seller, asset: Genesis::COLLECTIBLE, amount: 1, payment: 1, ..step };
        self.post(2, vec![Step::transfer(FEES, buyer, seller, price), item])
    }

    /// Sends a single that must be final at once, and returns its height.
    #[track_caller]
    fn runs_early(&mut self, user: u64, steps: Vec<Step>) -> u64 {
        let id = self.post(user, steps);
        self.applied_within(id, PROMPT_MS)
    }

    /// Sends a bundle with this `step`, and a small fee.
    fn with_fee(&mut self, user: u64, step: Step) -> BundleId {
        self.post(user, vec![step, Step::transfer(FEES, Story::user(user).address(), SHOP, 1)])
    }

    /// The outcome of `id`, which must come with the next cut, and no sooner.
    #[track_caller]
    fn outcome_at_the_cut(&mut self, id: BundleId) -> Status {
        let left_ms = 1000 - self.story.now_ms() % 1000;
        let status = self.outcome_within(id, left_ms + PROMPT_MS);
        assert!(self.story.now_ms() % 1000 <= PROMPT_MS, "{status:?} came before the cut");
        status
    }
}

#[test]
fn a_single_is_final_at_once_and_every_read_shows_it() {
    let mut scene = Scene::new(0);
    let sealed = scene.sealed_height(CASH);
    assert_eq!(scene.runs_early(1, vec![cash(1, 2, 30)]), sealed + 2);
    assert_eq!(scene.story.ask(0, GetHead { ledger: CASH }).unwrap().open, Some(sealed + 2));

    let bundle = scene.with_fee(2, cash(2, 3, 5));
    scene.applied_within(bundle, PROMPT_MS);
    let read = scene.auditor.read(&mut scene.story, CASH, Story::user(2).address()).unwrap();
    assert_eq!((read.value, read.as_of.height, read.as_of.with_singles), (BALANCE + 25, sealed + 1, true));
    assert_eq!(scene.block(CASH, sealed + 2).own.len(), 1, "a call for its block waits for that");
    scene.audit();
}

#[test]
fn its_place_is_proved_at_the_cut_and_its_receipt_at_the_seal_though_the_builder_is_dead() {
    let mut scene = Scene::new(0);
    let builders = scene.story.members(BUILDER);
    builders.iter().for_each(|&id| scene.story.kill(id));
    let (sent_ms, id) = (scene.story.now_ms(), scene.pay(1, 30, &[CASH]));
    scene.applied_within(id, PROMPT_MS);

    let receipt = scene.story.begin(0, GetReceipt { id });
    let proof = scene.story.ask(0, GetPlaceProof { id }).unwrap();
    assert_eq!(proof.verify(scene.story.newest_network()), Ok(id));
    assert!(scene.story.now_ms() - sent_ms < 1000);
    let receipt = scene.story.answer::<GetReceipt>(receipt).unwrap();
    assert_eq!(receipt.verify(scene.story.newest_network()), Ok(id));
    assert!(scene.story.now_ms() - sent_ms < 2000);
    builders.iter().for_each(|&id| scene.story.boot(id));
    scene.audit();
}

#[test]
fn a_bundle_that_needs_an_early_credit_lands_after_the_cut() {
    let mut scene = Scene::new(0);
    let height = scene.runs_early(2, vec![cash(2, 1, 50)]);
    let (checkout, loser) = (scene.with_fee(1, cash(1, 3, BALANCE + 50)), scene.with_fee(1, cash(1, 3, 200)));
    assert_eq!(scene.outcome_within(loser, PROMPT_MS), NO_CASH);
    assert!(matches!(scene.outcome_at_the_cut(checkout), Status::Applied { .. }));
    assert_eq!(scene.height_of(CASH, checkout), height);
    scene.audit();
}

/// The gift comes before the single in the chain. So at no point of that does the first bundle lack money.
#[test]
fn a_bundle_does_not_fail_for_an_early_debit_while_a_later_part_may_make_up_for_it() {
    let mut scene = Scene::new(0);
    scene.runs_early(1, vec![cash(1, 2, 60)]);
    let rival = scene.with_fee(1, cash(1, 3, 60));
    scene.story.wait_ms(300);
    let gift = scene.with_fee(4, cash(4, 1, 20));
    scene.applied_within(gift, PROMPT_MS);
    scene.applied_within(rival, PROMPT_MS);
    scene.audit();
}

#[test]
fn a_single_that_needs_more_than_its_net_effect_waits_for_the_cut() {
    let mut scene = Scene::new(0);
    let single = scene.post(1, vec![cash(1, 1, BALANCE)]);
    scene.story.wait_ms(PROMPT_MS);
    let bundle = scene.with_fee(1, cash(1, 2, BALANCE));
    scene.applied_within(bundle, PROMPT_MS);
    assert_eq!(scene.outcome_at_the_cut(single), NO_CASH);
    scene.audit();
}

#[test]
fn a_part_does_not_change_a_cell_that_an_early_single_has_read() {
    let mut scene = Scene::new(0);
    let heir = Story::user(1).address();
    scene.runs_early(0, vec![governing(action::NAME_ISSUER, |it| it.to = heir)]);
    scene.story.wait_until_slot_age(100);
    scene.runs_early(0, vec![governing(action::ISSUE, |it| (it.to, it.amount) = (heir, 5))]);
    let handover = scene.with_fee(1, governing(action::BECOME_ISSUER, |it| it.from = heir));
    assert!(matches!(scene.outcome_at_the_cut(handover), Status::Applied { .. }));
    scene.audit();
}

#[test]
fn a_part_writes_at_once_what_an_early_single_has_written_unread_and_the_chain_then_has_it() {
    let mut scene = Scene::with_a_market();
    scene.runs_early(1, vec![list(20)]);
    let again = scene.with_fee(1, list(20));
    scene.applied_within(again, PROMPT_MS);
    let first = scene.buy_listed(20);
    scene.applied_within(first, PROMPT_MS);
    // The chain has no listing now until the single's.
    let second = scene.buy_listed(20);
    assert!(matches!(scene.outcome_at_the_cut(second), Status::Applied { .. }));
    scene.audit();
}

#[test]
fn a_part_that_writes_something_else_comes_after_the_early_single_even_if_that_changed_nothing() {
    for was_listed in [false, true] {
        let mut scene = Scene::with_a_market();
        if was_listed {
            scene.runs_early(1, vec![list(20)]);
            scene.story.wait_until_slot_age(100);
        }
        scene.runs_early(1, vec![list(20)]);
        let dearer = scene.with_fee(1, list(25));
        assert!(matches!(scene.outcome_at_the_cut(dearer), Status::Applied { .. }));
        let sale = scene.buy_listed(25);
        scene.applied_within(sale, PROMPT_MS);
        scene.audit();
    }
}

/// Every early single relies on the cap, and here one comes right behind each cut.
#[test]
fn a_part_that_early_singles_have_held_up_goes_first_after_the_cut() {
    let mut scene = Scene::new(0);
    scene.runs_early(1, vec![cash(1, 2, 1)]);
    let bundle = scene.with_fee(0, governing(action::SET_CAP, |it| it.amount = 1 << 29));
    scene.story.members(BUILDER).into_iter().for_each(|id| scene.story.slow_disk(id, 20));
    scene.story.wait_until_slot_age(990);
    for _ in 0..20 {
        scene.post(1, vec![cash(1, 2, 1)]);
        scene.story.wait_ms(2);
    }
    scene.applied_within(bundle, 500);
    scene.audit();
}

#[test]
fn a_single_leaves_a_low_wallet_to_the_bundles_that_use_it_and_pays_their_payee_at_once() {
    let mut scene = Scene::new(0);
    let first = scene.with_fee(1, cash(1, 2, 40));
    scene.applied_within(first, PROMPT_MS);
    let single = scene.post(1, vec![cash(1, 3, 50)]);
    let top_up = scene.post(5, vec![cash(5, 1, 1)]);
    scene.runs_early(4, vec![cash(4, 2, 1)]);
    scene.runs_early(2, vec![cash(2, 3, BALANCE)]);
    let second = scene.with_fee(1, cash(1, 2, 40));
    scene.applied_within(second, PROMPT_MS);
    assert!(matches!(scene.outcome_at_the_cut(top_up), Status::Applied { .. }));
    assert_eq!(scene.outcome_within(single, PROMPT_MS), NO_CASH);
    scene.audit();
}

#[test]
fn no_single_takes_what_an_earlier_one_waits_for() {
    let mut scene = Scene::new(0);
    let first = scene.post(1, vec![cash(1, 2, BALANCE + 10)]);
    scene.story.wait_ms(PROMPT_MS);
    let second = scene.post(1, vec![cash(1, 3, 10)]);
    let gift = scene.with_fee(4, cash(4, 1, 10));
    scene.applied_within(gift, PROMPT_MS);
    assert!(matches!(scene.outcome_at_the_cut(first), Status::Applied { .. }));
    assert_eq!(scene.outcome_within(second, PROMPT_MS), NO_CASH);
    scene.audit();
}

#[test]
fn an_early_single_keeps_its_place_through_an_outage_that_outlasts_its_life() {
    let mut scene = Scene::new(0);
    let signed = scene.story.sign(&Story::user(1), 3, vec![cash(1, 2, BALANCE)]);
    let id = scene.auditor.post(&mut scene.story, signed);
    scene.sent.push(id);
    let height = scene.applied_within(id, PROMPT_MS);
    let replicas = scene.story.members(CASH);
    replicas.iter().for_each(|&id| scene.story.kill(id));
    scene.story.wait_ms(8000);
    replicas.iter().for_each(|&id| scene.story.boot(id));

    let bundle = scene.with_fee(2, cash(2, 3, 2 * BALANCE));
    scene.applied_within(bundle, 5000);
    assert_eq!(scene.block(CASH, height).own[0].id, id);
    scene.audit();
}

/// The second reservation dates their block back to before the first one ends. That happens during the outage, and only
/// then are its seats asked for.
#[test]
fn a_block_that_is_dated_back_turns_nobody_away_from_a_cart_that_has_ended() {
    for seed in 0..4 {
        let [organizer, buyer] = [0, 2].map(|user| Story::user(user).address());
        let mut genesis = genesis(USERS, BALANCE);
        genesis.events[0].organizer = organizer;
        let mut scene = Scene::founded(seed, Story::network(&THREE_LEDGERS), genesis);
        let reserve = |user, seat, amount| {
            let step = Step::new(TICKETS, action::RESERVE_SEATS, organizer);
            vec![Step { to: Story::user(user).address(), asset: GIG, seat, amount, ..step }]
        };
        for (life_s, steps) in [(5, reserve(1, 1, 2)), (3, reserve(1, 3, 1))] {
            let signed = scene.story.sign(&Story::user(0), life_s, steps);
            let id = scene.auditor.post(&mut scene.story, signed);
            scene.sent.push(id);
            scene.applied_within(id, PROMPT_MS);
        }
        let replicas = scene.story.members(TICKETS);
        replicas.iter().for_each(|&id| scene.story.kill(id));
        scene.story.wait_ms(8000 + 250 * seed);
        let seat = Step { seat: 2, ..Step::buy_ticket(TICKETS, buyer, GIG, 1, 1) };
        let bundle = scene.post(2, vec![Step::transfer(CASH, buyer, organizer, 1), seat]);
        replicas.iter().for_each(|&id| scene.story.boot(id));
        let singles = Vec::from_iter((0..100).map(|_| {
            scene.story.wait_ms(10);
            scene.post(0, reserve(3, 1, 1))
        }));
        for id in [bundle].into_iter().chain(singles) {
            let status = scene.outcome_within(id, 5000);
            assert!(matches!(status, Status::Applied { .. }), "seed {seed}, {id}: {status:?}");
        }
        scene.audit();
    }
}

/// Cash is down with a large backlog, so the builder tries new purchases on the ticketing ledger alone, once in a slot.
/// That ledger comes back at several ages of a slot, each time with a block that is dated back.
#[test]
fn a_screened_backlog_fails_no_bundle_for_a_cart_that_has_ended() {
    let [organizer, buyer] = [0, 2].map(|user| Story::user(user).address());
    let mut genesis = genesis(USERS, BALANCE);
    genesis.events[0].organizer = organizer;
    let mut scene = Scene::founded(0, Story::network(&THREE_LEDGERS), genesis);
    let (story, pay) = (&mut scene.story, |ledger| Step::transfer(ledger, buyer, organizer, 1));
    story.members(CASH).into_iter().for_each(|id| story.kill(id));
    let steps = [CASH, CASH, CASH, FEES].map(pay);
    let backlog = Vec::from_iter((0..6300).map(|_| story.sign(&Story::user(2), 300, steps.to_vec())));
    assert_eq!(story.send_all(&backlog).len(), backlog.len());
    let buy = |seat| vec![pay(CASH), Step { seat, ..Step::buy_ticket(TICKETS, buyer, GIG, 1, 1) }];

    for turn in 0..5 {
        scene.story.wait_until_slot_age(100);
        for (life_s, seat) in [(4, 2 * turn + 1), (3, 2 * turn + 2)] {
            let step = Step::new(TICKETS, action::RESERVE_SEATS, organizer);
            let step = Step { to: Story::user(1).address(), asset: GIG, seat, amount: 1, ..step };
            let signed = scene.story.sign(&Story::user(0), life_s, vec![step]);
            let id = scene.auditor.post(&mut scene.story, signed);
            scene.applied_within(id, PROMPT_MS);
        }
        let story = &mut scene.story;
        story.members(TICKETS).into_iter().for_each(|id| story.kill(id));
        story.wait_ms(6000 + 200 * u64::from(turn));
        story.members(TICKETS).into_iter().for_each(|id| story.boot(id));
        let purchases = Vec::from_iter((0..100).map(|_| {
            scene.story.wait_ms(20);
            scene.post(2, buy(2 * turn + 1))
        }));
        scene.story.wait_ms(1500);
        assert_eq!(scene.story.tally(&purchases), [("pending", purchases.len())].into(), "turn {turn}");
    }
    // They were screened.
    let in_vain = scene.post(2, buy(u32::MAX - 1));
    let status = scene.outcome_within(in_vain, 2000);
    assert!(matches!(status, Status::Failed(Failure { reason: Reason::NoSuchSeat, .. })), "{status:?}");
}

#[test]
fn the_next_block_keeps_its_early_singles_when_the_policy_or_the_rounds_end_them() {
    for ends_rounds in [false, true] {
        let mut scene = Scene::new(0);
        let height = scene.runs_early(1, vec![cash(1, 2, 30)]);
        if ends_rounds {
            scene.story.set_round_ms(0);
        } else {
            scene.end_early_singles();
        }
        assert_eq!(scene.block(CASH, height).own.len(), 1);
        scene.story.wait_until_slot_age(300);
        let single = scene.post(1, vec![cash(1, 2, 30)]);
        assert!(matches!(scene.outcome_at_the_cut(single), Status::Applied { .. }));
        scene.audit();
    }
}
