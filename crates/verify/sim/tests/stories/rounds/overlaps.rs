//! Rounds and links that are open side by side, because one ledger is slow. Journal: journal/rounds-that-do-not-wait.md.

use sb_client::api::{GetBlock, GetPart, GetReceipt, GetValues, Hex, Value};
use sb_execution::kinds::Money;
use sb_group::{Message, Response};
use sb_host::Point;
use sb_ledger::StandardPolicy;
use sb_protocol::{BundleId, Decision, Name, NodeId, PartStatus, Status, Step, action::kind::PAYMENTS};
use sb_sim::{Auditor, Story};

use super::{BALANCE, PROMPT_MS, ROUND_MS, Scene, USERS, late_messages::listed};
use crate::{
    BUILDER, CASH, FEES, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    chance::tell_each,
    genesis,
    machines::{boot, kill},
    messages::{is_offer, is_vote},
    sale::TIPS,
};

/// A user who has no money.
const NEWCOMER: u64 = USERS;

impl Scene {
    /// Buys a seat that nobody else has asked for.
    fn buy_another(&mut self) -> BundleId {
        let (seat, user) = (self.sent.len() as u32 + 100, 1 + self.sent.len() as u64 % (USERS - 1));
        self.post(user, buy_seats(Story::user(user).address(), CASH, seat, 1))
    }

    /// Buys a seat every 130 ms, and waits for none.
    fn keep_buying(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 130 {
            self.buy_another();
            self.story.wait_ms(130);
        }
    }

    /// The same, while each bundle that leaves the tickets alone must land at once.
    #[track_caller]
    fn others_land_beside_purchases(&mut self, count: u64) {
        for _ in 0..count {
            self.keep_buying(130);
            self.lands_within(PROMPT_MS);
        }
    }

    fn slow_down_tickets(&mut self, disk_ms: u64) {
        self.story.members(TICKETS).into_iter().for_each(|id| self.story.slow_disk(id, disk_ms));
    }

    /// It keeps only its last vote, and says *missed* if it is asked again for an earlier one. That is lost too.
    fn lose_votes_of_tickets(&mut self) {
        self.story.lose(|_, from, _, message| {
            let is_missed = matches!(message, Some(Message::Answer { response: Response::Missed, .. }));
            from.group == TICKETS && (is_vote(message) || is_missed)
        });
    }

    fn unended_links(&mut self) -> u64 {
        let leader = self.story.leader(BUILDER);
        self.story.gauge(leader, "open_links").expect("it runs")
    }

    /// Leaves a round open in the link of one slot, and another in that of the next. Returns their bundles.
    fn open_rounds_of_two_links(&mut self) -> [BundleId; 2] {
        self.lose_votes_of_tickets();
        let ids = [880, 20].map(|age_ms| {
            self.story.wait_until_slot_age(age_ms);
            self.buy_another()
        });
        self.story.wait_ms(70);
        assert_eq!(self.unended_links(), 2, "the story needs both links");
        ids
    }

    #[track_caller]
    fn all_land_within(&mut self, most_ms: u64) {
        self.story.wait_ms(most_ms);
        let ids = self.sent.clone();
        assert_eq!(self.story.tally(&ids), [("applied", ids.len())].into());
    }
}

fn gift(ledgers: &[Name], from: u64, to: u64) -> Vec<Step> {
    let [from, to] = [from, to].map(|user| Story::user(user).address());
    ledgers.iter().map(|&ledger| Step::transfer(ledger, from, to, 10)).collect()
}

#[test]
fn the_next_slots_bundles_land_while_a_slow_vote_keeps_the_last_link_from_ending() {
    let mut scene = Scene::new(0);
    scene.slow_down_tickets(300);
    scene.keep_buying(3000);
    scene.story.wait_ms(2000);
    scene.story.wait_until_slot_age(850);
    let (slow, quick) = (scene.buy_another(), scene.pay(0, 1, &[CASH, FEES]));
    scene.applied_within(quick, PROMPT_MS);
    let receipt = scene.story.begin(0, GetReceipt { id: quick });
    scene.story.wait_until_slot_age(0);
    assert!(matches!(scene.story.status(slow), Status::Pending(_)), "the story needs a late vote");

    let later = scene.lands_within(PROMPT_MS);
    assert_eq!(scene.unended_links(), 2);
    assert_eq!(scene.applied_within(slow, 700), later - 1, "it lands in its own link");
    let receipt = scene.story.answer::<GetReceipt>(receipt).expect("it comes with that link's end");
    assert_eq!(receipt.verify(scene.story.newest_network()), Ok(quick));
    scene.slow_down_tickets(0);
    scene.audit();
}

#[test]
fn a_ledger_with_slow_disks_lands_all_its_bundles_and_delays_no_others() {
    tell_each([100, 250, 400], |disk_ms| {
        let mut scene = Scene::new(disk_ms);
        scene.slow_down_tickets(disk_ms);
        scene.others_land_beside_purchases(40);
        // Four of its commits, which take up to two writes, and a slot.
        scene.all_land_within(4 * 2 * disk_ms + 1000);
        scene.slow_down_tickets(0);
        scene.audit();
    });
}

/// A receipt needs its link's end, and so the last vote of its slot.
#[test]
fn a_call_for_a_receipt_outlasts_a_slow_vote_on_another_bundle() {
    let mut scene = Scene::new(0);
    scene.slow_down_tickets(500);
    scene.keep_buying(3000);
    for _ in 0..5 {
        scene.keep_buying(1000);
        let id = scene.pay(0, 1, &[CASH, FEES]);
        scene.applied_within(id, 2 * PROMPT_MS);
        let call = scene.story.begin(0, GetReceipt { id });
        scene.keep_buying(3000);
        assert!(scene.story.answer::<GetReceipt>(call).is_ok(), "its receipt is in doubt");
    }
}

/// Known issue 886.
#[test]
#[should_panic(expected = "its block is late")]
fn a_block_is_finalized_on_time_beside_a_slow_ledger() {
    let mut scene = Scene::new(0);
    scene.slow_down_tickets(300);
    scene.story.wait_until_slot_age(850);
    scene.buy_another();
    scene.lands_within(PROMPT_MS);
    let height = scene.sealed_height(FEES) + 1;
    let call = scene.story.begin(0, GetBlock { ledger: FEES, height });
    scene.story.wait_until_slot_age(PROMPT_MS);
    assert!(scene.story.has_answer(call), "its block is late");
}

/// The network file states no delay.
#[test]
fn a_far_ledger_lands_all_its_bundles_and_delays_no_others() {
    const FAR_MS: u64 = 150;
    let mut scene = Scene::new(0);
    let is_far = |id: NodeId| id.group == TICKETS;
    scene.story.delay_by(move |from, to| if is_far(from) == is_far(to) { 1 } else { FAR_MS });
    scene.others_land_beside_purchases(40);
    scene.all_land_within(4 * 2 * FAR_MS + 1000);
    scene.story.delay_by(|_, _| 1);
    scene.audit();
}

#[test]
fn a_new_leader_carries_on_with_the_open_rounds_of_two_links() {
    tell_each([BUILDER, CASH, TICKETS], |group| {
        let mut scene = Scene::new(0);
        scene.open_rounds_of_two_links();
        let leader = scene.story.leader(group);
        scene.story.kill(leader);
        scene.story.wait_ms(10);
        scene.story.heal();
        scene.all_land_within(2000);
        scene.story.boot(leader);
        scene.audit();
    });
}

#[test]
fn a_group_that_restarts_with_rounds_of_two_links_open_decides_them_all() {
    tell_each([BUILDER, CASH, TICKETS], |group| {
        let mut scene = Scene::new(0);
        scene.open_rounds_of_two_links();
        kill(&mut scene.story, &[group]);
        scene.story.wait_ms(100);
        scene.story.heal();
        boot(&mut scene.story, &[group]);
        scene.all_land_within(4000);
        scene.audit();
    });
}

/// Slow votes have earned the ledger so much patience that a lost one is awaited across two cuts.
#[test]
fn a_third_link_takes_bundles_while_the_first_still_awaits_a_vote() {
    let mut scene = Scene::new(0);
    scene.slow_down_tickets(400);
    scene.keep_buying(4000);
    scene.all_land_within(2000);
    scene.slow_down_tickets(0);
    scene.story.wait_ms(400);
    scene.lose_votes_of_tickets();
    scene.story.wait_until_slot_age(900);
    scene.buy_another();

    let links = [(); 2].map(|()| {
        scene.story.wait_until_slot_age(0);
        scene.lands_within(PROMPT_MS)
    });
    assert_eq!((links[1] - links[0], scene.unended_links()), (1, 3));
    scene.story.heal();
    scene.all_land_within(3000);
    scene.audit();
}

#[test]
fn rounds_are_turned_off_and_on_while_those_of_two_links_are_open() {
    let mut scene = Scene::new(0);
    scene.open_rounds_of_two_links();
    scene.story.set_round_ms(0);
    scene.keep_buying(200);
    scene.story.heal();
    scene.keep_buying(2000);

    scene.lose_votes_of_tickets();
    scene.story.wait_until_slot_age(50);
    scene.story.set_round_ms(ROUND_MS);
    scene.keep_buying(200);
    scene.story.heal();
    scene.all_land_within(3000);
    scene.lands_within(PROMPT_MS);
    scene.audit();
}

#[test]
fn rounds_begin_to_overlap_at_any_moment_at_which_the_format_is_switched() {
    tell_each([0, 300, 900], |age_ms| {
        let story = Story::start_unswitched(age_ms, Story::network(&THREE_LEDGERS), genesis(USERS, BALANCE));
        let mut scene = Scene { story, auditor: Auditor::default(), sent: Vec::new() };
        scene.slow_down_tickets(150);
        scene.keep_buying(2000);
        scene.story.wait_until_slot_age(age_ms);
        assert!(scene.unended_links() <= 1);
        scene.story.switch_format();
        scene.keep_buying(1500);
        scene.others_land_beside_purchases(15);
        scene.all_land_within(2500);
        scene.slow_down_tickets(0);
        scene.audit();
    });
}

/// Reads the shop's balance, which has an open part at every moment, while the tickets' disks take this much longer.
fn read_a_busy_key(disk_ms: u64, also_in_each_turn: impl Fn(&mut Scene)) {
    let mut scene = Scene::new(0);
    scene.slow_down_tickets(disk_ms);
    scene.keep_buying(1000);
    let mut reads = Vec::new();
    for turn in 0..150 {
        scene.buy_another();
        also_in_each_turn(&mut scene);
        scene.story.wait_ms(20);
        if turn % 10 == 0 && turn < 100 {
            let ids = scene.sent.clone();
            let landed = scene.story.tally(&ids).get("applied").copied().unwrap_or(0);
            reads.push((scene.auditor.begin_read(&mut scene.story, CASH, SHOP), landed as u64));
        }
    }
    for (read, landed) in reads {
        assert!(scene.story.has_answer(read.call), "it waits for later rounds");
        let balance = scene.auditor.finish_read(&mut scene.story, read).expect("it is not in doubt").value;
        assert!(balance >= landed, "{balance} lacks some of the {landed} payments that were told");
    }
    scene.slow_down_tickets(0);
    scene.audit();
}

#[test]
fn a_key_that_every_round_credits_can_be_read() {
    tell_each([20, 50, 100], |disk_ms| read_a_busy_key(disk_ms, |_| ()));
}

#[test]
fn a_key_that_every_round_of_a_slow_ledger_credits_can_be_read() {
    read_a_busy_key(250, |_| ());
}

/// Known issue 890.
#[test]
#[should_panic(expected = "it is not in doubt")]
fn a_key_that_slow_and_quick_bundles_both_keep_crediting_can_be_read() {
    read_a_busy_key(250, |scene| _ = scene.pay(0, 1, &[CASH, FEES]));
}

/// The slow ledger has yet to hold the bundle, and denies it after a single has been told. So a read that came before
/// that single must not show the bundle without it.
#[test]
fn a_read_that_waits_for_a_bundle_is_dated_after_its_slowest_ledgers_hold() {
    let mut scene = Scene::new(0);
    scene.story.members(FEES).into_iter().for_each(|id| scene.story.slow_disk(id, 200));
    scene.story.wait_until_slot_age(500);
    let [x, y] = [NEWCOMER, NEWCOMER + 1].map(|user| Story::user(user).address());
    scene.post(1, gift(&[CASH, FEES], 1, NEWCOMER));
    scene.story.wait_for_step(Point::AfterHold);
    scene.story.wait_ms(5);
    let keys = [x, y].map(|account| Hex(Money::balance(account).0.into())).into();
    let read = scene.story.begin(0, GetValues { ledger: CASH, keys });
    scene.story.wait_ms(15);

    let single = scene.post(2, gift(&[CASH], 2, NEWCOMER + 1));
    scene.applied_within(single, PROMPT_MS);
    assert!(!scene.story.has_answer(read), "the story needs the bundle to be open");
    assert_eq!(scene.story.answer::<GetValues>(read).unwrap().value, [10, 10].map(Value::Counter));
    scene.story.members(FEES).into_iter().for_each(|id| scene.story.slow_disk(id, 0));
    scene.audit();
}

/// Both bundles are in one round.
#[test]
fn a_ledger_settles_its_decided_parts_while_another_of_the_round_awaits_a_silent_peer() {
    let mut scene = Scene::new(0);
    scene.story.lose(|_, _, to, message| to.group == TICKETS && is_offer(message));
    scene.story.close_slot();
    let (stuck, id) = (scene.buy(1), scene.pay(2, 1, &[CASH, FEES]));
    scene.applied_within(id, 1000);
    let part = scene.story.ask(0, GetPart { ledger: CASH, id });
    assert!(matches!(part, Ok(PartStatus::Included { .. })), "{part:?}");
    assert!(scene.story.now_ms() % 1000 < 3 * PROMPT_MS, "it has waited for the round's deadline");
    assert!(matches!(scene.story.status(stuck), Status::Pending(_)));
    scene.audit();
}

/// The round that has put it off stays open for another bundle, and is decided last.
#[test]
fn an_end_lists_as_committed_what_a_round_that_was_decided_later_has_voided() {
    let mut scene = Scene::new(0);
    let leader = scene.story.leader(FEES);
    scene.story.change_policy(leader, StandardPolicy { not_now_percent: 100, ..StandardPolicy::default() });
    scene.story.lose(|_, _, to, message| to.group == TICKETS && is_offer(message));
    scene.story.close_slot();
    let (stuck, id) = (scene.buy(1), scene.pay(2, 1, &[CASH, FEES]));
    scene.story.wait_for_step(Point::AfterOpen);
    scene.story.wait_ms(20);
    scene.story.change_policy(leader, StandardPolicy::default());
    scene.applied_within(id, 3 * PROMPT_MS);
    assert!(matches!(scene.story.status(stuck), Status::Pending(_)));

    let height = scene.height_of(CASH, id);
    scene.story.wait_ms(1500);
    assert!(scene.block(CASH, height).linked[0].void.iter().any(|it| it.1 == id), "the story needs a veto");
    assert_eq!(listed(&mut scene, (CASH, height), id), [Decision::Committed]);
    scene.audit();
}

/// The gift's round is logged and cash has yet to hold it, or the gift is left behind for another ledger's read.
#[test]
fn a_bundle_does_not_fail_for_lack_of_what_an_earlier_one_has_yet_to_be_held_for() {
    tell_each([false, true], |is_left_behind| {
        let network = Story::network(&[0, 1, 2].map(|number| (PAYMENTS, number)));
        let mut scene = Scene::founded(0, network, Story::genesis(USERS, BALANCE));
        let until_ms = scene.story.now_ms() + 3 * PROMPT_MS;
        scene.story.lose(move |now_ms, from, to, message| {
            let is_base = matches!(message, Some(Message::Answer { response: Response::Base { .. }, .. }));
            let is_late = if is_left_behind {
                from.group == TIPS && is_base
            } else {
                to.group == CASH && is_offer(message)
            };
            is_late && now_ms < until_ms
        });
        scene.post(1, gift(&[CASH, FEES, TIPS], 1, NEWCOMER));
        scene.story.wait_ms(PROMPT_MS);
        scene.post(NEWCOMER, gift(&[CASH, FEES], NEWCOMER, 1));
        scene.all_land_within(3000);
        scene.audit();
    });
}
