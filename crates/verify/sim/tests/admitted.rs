//! Promises that the journal or the small print admits to be broken, each as the story that breaks it.

use sb_client::{
    ApiError,
    api::{GetHead, GetHeader, GetStatus, SendAndWait, SendBundle, WaitForOutcome},
};
use sb_protocol::{Address, Name, NodeId, Reason, SignedBundle, Status, Step, action::kind::PAYMENTS};
use sb_replica::{Operation, Standing};
use sb_sim::Story;

const CASH: Name = Name::new("payments-0");
const FEES: Name = Name::new("payments-1");
const SLOW: Name = Name::new("payments-2");
const BUILDER: Name = Name::new("builder-0");
const SHOP: Address = Story::SHOP;
const OTHER_SHOP: Address = Address([8; 20]);
const HOUR_MS: i64 = 3_600_000;

fn two_currencies(balance: u64) -> Story {
    Story::start(0, Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]), Story::genesis(2, balance))
}

fn move_clocks(story: &mut Story, groups: &[Name], by_ms: i64) {
    let nodes: Vec<_> = groups.iter().flat_map(|&group| story.members(group)).collect();
    nodes.into_iter().for_each(|id| story.move_clock(id, by_ms));
}

fn pay(story: &mut Story, lifetime_s: u32) -> SignedBundle {
    let alice = Story::user(1);
    story.sign_payment(&alice, lifetime_s, &[CASH])
}

fn pay_both(story: &mut Story, lifetime_s: u32) -> SignedBundle {
    let alice = Story::user(1);
    story.sign_payment(&alice, lifetime_s, &[CASH, FEES])
}

/// Sends a transaction and waits for its outcome. Returns that and the wait, unless it is refused.
fn outcome(story: &mut Story, signed: &SignedBundle) -> Result<(Status, u64), ApiError> {
    let sent_ms = story.now_ms();
    let id = story.send(signed)?;
    let status = story.ask(0, WaitForOutcome { id, timeout_ms: None })?.status;
    Ok((status, story.now_ms() - sent_ms))
}

/// As `add-builder-group` does.
fn add_builder_group(story: &mut Story, notice_s: u32) {
    let from_expiry_s = story.latest_expiry_s() + notice_s;
    story.announce(Some(Story::builder(1, from_expiry_s)));
    story.announce(None);
    story.revise(|network| network.builders.push(Story::builder(1, from_expiry_s)));
    story.wait_ms(5000);
}

/// Promise 1. No leader since the restart has had reason to look at the bundles, which no ledger would take yet.
#[test]
fn a_new_builder_group_does_not_disown_what_is_pending_since_the_clocks_were_ahead() {
    let (mut story, all) = (two_currencies(100), [CASH, FEES, BUILDER, NodeId::GATEWAYS]);
    move_clocks(&mut story, &all, HOUR_MS);
    story.wait_ms(30_000);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, FEES));
    let bundles: Vec<_> = (0..20).map(|_| pay_both(&mut story, 3600 + 500)).collect();
    let ids = story.send_all(&bundles);
    move_clocks(&mut story, &all, -HOUR_MS);
    story.wait_ms(40_000);
    story.members(BUILDER).into_iter().for_each(|id| story.kill(id));
    story.heal();
    story.members(BUILDER).into_iter().for_each(|id| story.boot(id));
    story.wait_ms(5000);
    assert_eq!(story.tally(&ids), [("pending", 20)].into(), "the story needs them to be pending");

    add_builder_group(&mut story, 600);
    assert_eq!(story.tally(&ids), [("pending", 20)].into());
}

// Known issue: a new share begins only after the latest expiry that was ever saved, also under wrong clocks.
// `add-builder-group` is refused while that is over a day away.
#[test]
#[should_panic(expected = "after clocks that were 365 days ahead, no new share can begin for 364 days")]
fn a_builder_group_can_be_added_once_clocks_that_were_far_ahead_are_corrected() {
    const DAY_S: u32 = 86_400;
    for days in [0, 365] {
        let (mut story, all) = (two_currencies(100), [CASH, FEES, BUILDER, NodeId::GATEWAYS]);
        let ahead_ms = i64::from(days * DAY_S) * 1000;
        move_clocks(&mut story, &all, ahead_ms);
        story.wait_ms(30_000);
        let early = pay_both(&mut story, days * DAY_S + 60);
        assert!(matches!(outcome(&mut story, &early), Ok((Status::Applied { .. }, _))));

        move_clocks(&mut story, &all, -ahead_ms);
        story.wait_ms(120_000);
        let fresh = pay_both(&mut story, 60);
        assert!(matches!(outcome(&mut story, &fresh), Ok((Status::Applied { .. }, _))));
        let delay_days = story.latest_expiry_s().saturating_sub(fresh.bundle.expires_at) / DAY_S;
        assert!(
            delay_days == 0,
            "after clocks that were {days} days ahead, no new share can begin for {delay_days} days"
        );
    }
}

/// Promise 4. Anyone who has seen them can send them again, and by then their payer has the money.
#[test]
fn a_new_builder_group_does_not_disown_what_failed_under_a_longer_lifetime() {
    let (mut story, pauper) = (two_currencies(100), Story::user(100));
    let steps =
        |from: Address, to, amount| [CASH, FEES].map(|it| Step::transfer(it, from, to, amount)).to_vec();
    let bundles: Vec<_> =
        (0..20).map(|_| story.sign(&pauper, 590, steps(pauper.address(), SHOP, 1))).collect();
    let ids = story.send_all(&bundles);
    story.wait_ms(3000);
    let gift = story.sign(&Story::user(1), 10, steps(Story::user(1).address(), pauper.address(), 20));
    assert!(matches!(outcome(&mut story, &gift), Ok((Status::Applied { .. }, _))));

    story.revise(|network| network.max_lifetime_s = 60);
    add_builder_group(&mut story, 60);
    story.wait_ms(540_000);
    assert_eq!(story.send_all(&bundles), ids);
    story.wait_ms(3000);
    assert_eq!(story.tally(&ids), [("insufficient_funds", 20)].into());
}

/// Promises 1 and 4.
#[test]
fn a_new_builder_group_does_not_disown_what_landed_while_the_clocks_were_ahead() {
    let (mut story, all) = (two_currencies(100), [CASH, FEES, BUILDER, NodeId::GATEWAYS]);
    move_clocks(&mut story, &all, HOUR_MS);
    story.wait_ms(30_000);
    // The shop's server takes its time from the same source.
    let bundles: Vec<_> = (0..20).map(|_| pay_both(&mut story, 3600 + 60)).collect();
    let ids = story.send_all(&bundles);
    story.wait_ms(3000);
    assert_eq!(story.tally(&ids), [("applied", 20)].into());

    move_clocks(&mut story, &all, -HOUR_MS);
    story.wait_ms(120_000);
    assert_eq!(story.tally(&ids), [("applied", 20)].into());

    add_builder_group(&mut story, 600);
    let afterwards = story.tally(&ids);

    // When the true time gets there, a client that was told *unknown* sends the same bundle again.
    story.wait_ms(3_000_000);
    story.send_all(&bundles);
    story.wait_ms(700_000);
    assert_eq!(story.balance(CASH, SHOP), Ok(20));
    assert_eq!([afterwards, story.tally(&ids)], [[("applied", 20)].into(), [("applied", 20)].into()]);
}

/// Promises 1, 4 and 6, with one old disk of three. The other two replicas stay up.
#[test]
fn one_machine_restored_to_just_after_an_override_does_not_fork_its_ledger() {
    let (mut story, alice) = (two_currencies(100), Story::user(1));
    let survivor = story.leader(CASH);
    story.members(CASH).into_iter().filter(|&id| id != survivor).for_each(|id| story.kill(id));
    story.wait_ms(2000);
    story.revise(|network| network.ledgers[0].members = vec![survivor.number]);
    story.begin_recovery(survivor);
    story.wait_ms(5000);
    // Earlier backups must be discarded, so this is the moment for a new one. The machine also runs a gateway.
    let machine = [survivor, NodeId::gateway(0)];
    let backups = machine.map(|id| (id, story.back_up_machine(id)));

    story.revise(|network| network.ledgers[0].members = vec![survivor.number, 3, 4]);
    for number in [3, 4] {
        story.wait_ms(1000);
        assert!(story.operate(survivor, Operation::AddMember(number)));
        story.wait_ms(5000);
    }
    let is_good = |id| story.replica(id).is_some_and(|it| it.standing == Standing::Good);
    assert!(story.members(CASH).into_iter().all(is_good));
    let first = story.sign(&alice, 300, vec![Step::transfer(CASH, alice.address(), SHOP, 100)]);
    let id = story.send(&first).unwrap();
    story.wait_ms(5000);
    assert!(matches!(story.status(id), Status::Applied { .. }));

    // That one machine is restored, and starts before its link to the others is up.
    story.lose(move |_, from, to, _| machine.contains(&from) != machine.contains(&to));
    for (node, backup) in &backups {
        story.kill(*node);
        story.restore_machine(*node, backup);
        story.boot(*node);
    }
    story.wait_ms(1500);
    let first = story.ask(0, GetStatus { id }).map(|it| it.status);
    let second = story.sign(&alice, 300, vec![Step::transfer(CASH, alice.address(), OTHER_SHOP, 100)]);
    let second = outcome(&mut story, &second).map(|(status, _)| status);
    assert!(
        first != Ok(Status::Unknown) && !matches!(second, Ok(Status::Applied { .. })),
        "her whole balance is spent twice: the first payment is now {first:?}, and the second {second:?}"
    );
}

/// Promise 5 and rule 10. In an overload a job of signature checks can wait for one to two seconds.
#[test]
fn a_single_whose_check_is_starved_is_refused_or_final_within_2_s() {
    let mut story = two_currencies(100);
    story.members(CASH).into_iter().for_each(|id| story.starve_checks(id, 1500));
    let mut waits_ms = Vec::new();
    for age_ms in (0..1000).step_by(100) {
        story.wait_until_slot_age(age_ms);
        let single = pay(&mut story, 60);
        waits_ms.extend(outcome(&mut story, &single).map(|(_, wait_ms)| wait_ms));
    }
    assert!(waits_ms.iter().all(|&ms| ms <= 2000), "acknowledged, and final after {waits_ms:?} ms");
}

/// A client that has no answer after 500 ms asks another gateway, which cannot know of the first attempt.
#[test]
fn a_single_that_is_sent_to_a_second_gateway_is_refused_or_final_within_2_s() {
    let mut story = two_currencies(100);
    story.members(CASH).into_iter().for_each(|id| story.starve_checks(id, 1200));
    story.wait_until_slot_age(850);
    let (single, sent_ms) = (pay(&mut story, 60), story.now_ms());
    story.begin(1, SendBundle { bundle: single.clone().into() });
    story.wait_ms(500);
    let waited_ms = outcome(&mut story, &single).map_or(0, |_| story.now_ms() - sent_ms);
    assert!(waited_ms <= 2000, "it was final {waited_ms} ms after its first attempt");
}

/// The copy is sent before the first attempt is refused, and reaches the leader just after that.
#[test]
fn a_copy_that_waits_in_a_second_gateway_is_refused_or_final_within_2_s() {
    let mut story = two_currencies(100);
    let starve =
        |story: &mut Story, ms| story.members(CASH).into_iter().for_each(|id| story.starve_checks(id, ms));
    starve(&mut story, 1200);
    story.wait_until_slot_age(850);
    let (single, sent_ms) = (pay(&mut story, 60), story.now_ms());
    story.begin(1, SendBundle { bundle: single.clone().into() });
    story.wait_ms(1150);
    starve(&mut story, 0);
    story.delay(NodeId::gateway(0), 120);
    let waited_ms = outcome(&mut story, &single).map_or(0, |_| story.now_ms() - sent_ms);
    assert!(waited_ms <= 2000, "it was final {waited_ms} ms after its first attempt");
}

/// An overload begins: the check is slow, and so is the gateway when the cut comes.
#[test]
fn a_single_of_an_overloads_first_second_is_refused_or_final_within_2_s() {
    assert_in_time_with_busy_gateway(650, 450);
}

// Known issue: a machine can be shorter of processors after the acknowledgement than it was before.
#[test]
#[should_panic(expected = "it was acknowledged, and final only after")]
fn a_single_is_refused_or_final_within_2_s_however_busy_its_gateway_becomes() {
    assert_in_time_with_busy_gateway(300, 800);
}

/// Sends a single whose check just misses a cut. Its gateway then gets no processor from just before the next cut.
fn assert_in_time_with_busy_gateway(check_ms: u64, pause_ms: u64) {
    let mut story = two_currencies(100);
    story.members(CASH).into_iter().for_each(|id| story.starve_checks(id, check_ms));
    story.wait_until_slot_age(1010 - check_ms);
    let (single, sent_ms) = (pay(&mut story, 60), story.now_ms());
    let call = story.begin(0, SendAndWait { bundle: single.into(), timeout_ms: None });
    story.wait_ms(950 + check_ms);
    story.pause(NodeId::gateway(0), pause_ms);
    let waited_ms = story.answer::<SendAndWait>(call).map_or(0, |_| story.now_ms() - sent_ms);
    assert!(waited_ms <= 2000, "it was acknowledged, and final only after {waited_ms} ms");
}

/// Promise 5: "whatever happens to other ledgers or to the whole builder".
#[test]
fn the_bundles_that_piled_up_in_a_builders_outage_cost_no_single_a_refusal() {
    let mut story = two_currencies(10_000);
    story.members(CASH).into_iter().for_each(|id| story.starve_checks(id, 430));
    let refused_of_a_hundred = |story: &mut Story| {
        let send = |_| {
            story.wait_ms(20);
            let single = pay(story, 60);
            story.begin(1, SendBundle { bundle: single.into() })
        };
        let calls: Vec<_> = (0..100).map(send).collect();
        calls.into_iter().filter(|&call| story.answer::<SendBundle>(call).is_err()).count()
    };
    let before = refused_of_a_hundred(&mut story);

    story.lose(|_, from, to, _| from.group == BUILDER && [CASH, FEES].contains(&to.group));
    for _ in 0..10 {
        let bundles: Vec<_> = (0..300).map(|_| pay_both(&mut story, 60)).collect();
        assert_eq!(story.send_all(&bundles).len(), 300);
        story.wait_ms(500);
    }
    story.heal();
    let after = refused_of_a_hundred(&mut story);
    assert!(after <= before + 2, "{after} singles of a healthy ledger were refused, and {before} before");
}

/// Thirty traders each pass on all that they have and are given. Only the eleventh pays a fee on the slow ledger.
fn chain_behind_a_silent_ledger(silent_ms: u64) -> Vec<(&'static str, usize)> {
    let ledgers = [(PAYMENTS, 0), (PAYMENTS, 1), (PAYMENTS, 2)];
    let mut story = Story::start(0, Story::network(&ledgers), Story::genesis(31, 100));
    let pass_on = |number: u64| {
        let (wallet, to) = (Story::user(number), Story::user(number + 1).address());
        let fee = Step::transfer(if number == 10 { SLOW } else { FEES }, wallet.address(), SHOP, 1);
        story.sign(&wallet, 60, vec![Step::transfer(CASH, wallet.address(), to, 100 * (number + 1)), fee])
    };
    let bundles: Vec<_> = (0..30).map(pass_on).collect();
    story.wait_until_slot_age(50);
    story.close_slot();
    let ids: Vec<_> = bundles.iter().map(|bundle| story.send(bundle).unwrap()).collect();
    story.wait_until_slot_age(900);
    story.lose(|_, from, to, _| (from.group == SLOW) != (to.group == SLOW));
    story.wait_ms(silent_ms);
    story.heal();
    story.wait_ms(30_000);
    story.tally(&ids).into_iter().collect()
}

/// The bundles after the eleventh do not touch the silent ledger, but spend what that one brings. Tidewell's is silent for 3 s.
#[test]
fn a_chain_outlasts_a_ledger_that_is_silent_for_one_slot_or_for_many() {
    for silent_ms in [0, 1000, 3000, 8000] {
        assert_eq!(chain_behind_a_silent_ledger(silent_ms), [("applied", 30)], "{silent_ms} ms");
    }
}

/// Promise 8, which is said to hold under wrong clocks. Both ledgers and the gateways have the true time.
#[test]
fn a_bundle_does_not_fail_as_expired_before_its_expiry() {
    let mut story = two_currencies(100);
    move_clocks(&mut story, &[BUILDER], 280_000);
    story.wait_ms(30_000);
    let (bundle, sent_ms) = (pay_both(&mut story, 300), story.now_ms());
    let Ok(id) = story.send(&bundle) else { return };
    story.wait_ms(60_000);
    let status = story.status(id);
    assert!(
        !matches!(status, Status::Failed(failure) if failure.reason == Reason::Expired),
        "it has 300 s to live, and after {} ms it is {status:?}",
        story.now_ms() - sent_ms
    );
}

/// `docs/operating/security.md`: signed steps run only "before the expiry". The gateways have the true time.
#[test]
fn a_single_does_not_land_after_its_expiry() {
    let mut story = two_currencies(100);
    let single = pay(&mut story, 10);
    story.wait_ms(300_000);
    assert!(story.send(&single).is_err());

    story.members(CASH).into_iter().take(2).for_each(|id| story.move_clock(id, -400_000));
    story.wait_ms(30_000);
    let outcome = outcome(&mut story, &single);
    assert!(
        !matches!(outcome, Ok((Status::Applied { .. }, _))),
        "it expired five minutes ago, was refused for that, and is now {outcome:?}"
    );
}

/// Promise 6: one block a slot, never more.
// Known issue: a step back of the clocks repeats slots.
#[test]
#[should_panic(expected = "so many slots have two blocks")]
fn no_ledger_has_two_blocks_for_one_slot() {
    let mut story = two_currencies(100);
    story.wait_ms(20_000);
    story.members(CASH).into_iter().take(2).for_each(|id| story.move_clock(id, -5000));
    story.wait_ms(40_000);
    let top = story.ask(0, GetHead { ledger: CASH }).unwrap().height;
    let slot_of = |height| story.ask(0, GetHeader { ledger: CASH, height }).unwrap().header.slot;
    let slots: Vec<_> = (1..=top).map(slot_of).collect();
    let again = slots.iter().enumerate().filter(|&(at, slot)| slots[..at].contains(slot)).count();
    assert_eq!(again, 0, "so many slots have two blocks");
}

/// Promise 6, by the audit's own allowance: 105% of real time, and three blocks to spare.
#[test]
fn a_staircase_of_small_steps_makes_no_ledger_too_fast() {
    let mut story = two_currencies(100);
    let (from_ms, first) = (story.now_ms(), story.ask(0, GetHead { ledger: CASH }).unwrap().height);
    for _ in 0..24 {
        story.members(CASH).into_iter().skip(1).for_each(|id| story.move_clock(id, 9000));
        story.wait_ms(21_000);
    }
    let blocks = story.ask(0, GetHead { ledger: CASH }).unwrap().height - first;
    let seconds = (story.now_ms() - from_ms) / 1000;
    assert!(blocks <= seconds * 105 / 100 + 3, "{blocks} blocks in {seconds} s");
}

/// `docs/operating/monitor.md`: "Within 30 s service is normal". The ledgers have the true time throughout.
#[test]
fn what_a_builder_saved_on_slow_clocks_ends_within_30_s_of_their_correction() {
    let mut story = two_currencies(100);
    let bundle = pay_both(&mut story, 10);
    move_clocks(&mut story, &[BUILDER], -550_000);
    story.wait_ms(30_000);
    let Ok(id) = story.send(&bundle) else { return };
    move_clocks(&mut story, &[BUILDER], 550_000);
    let waited_s = (0..700).take_while(|_| {
        story.wait_ms(1000);
        !story.status(id).is_final()
    });
    let waited_s = waited_s.count();
    assert!(waited_s <= 30, "it had expired, and was pending for {waited_s} s more");
}

/// Promise 5, and the same sentence.
#[test]
fn a_ledger_that_was_founded_on_clocks_ahead_refuses_no_good_single_minutes_later() {
    let mut story = Story::found(0, Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]), Story::genesis(2, 1000));
    for id in story.members(CASH) {
        story.kill(id);
        story.move_clock(id, 300_000);
        story.boot(id);
    }
    story.wait_ms(3000);
    // These wallets have the true time, and merely give their singles a long life.
    for _ in 0..60 {
        let single = pay(&mut story, 310);
        story.send(&single).unwrap();
        story.wait_ms(1000);
    }
    story.wait_ms(20_000);
    move_clocks(&mut story, &[CASH], -300_000);
    story.wait_ms(60_000);
    let is_refused = |_: &u32| {
        story.wait_ms(1000);
        let single = pay(&mut story, 60);
        story.send(&single).is_err()
    };
    assert_eq!((0..300).filter(is_refused).count(), 0, "for so many seconds every good single was refused");
}
