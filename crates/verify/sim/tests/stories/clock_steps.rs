//! What was sent or saved before a step of the clocks, and is asked about after it.

use sb_client::{
    ApiError,
    api::{Cancel, GetReceipt, GetStatus, SendBundle},
};
use sb_group::{CLOCKS_DISAGREE, Message};
use sb_protocol::{BundleId, Name, Network, NodeId, Refusal, SignedBundle, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, GATEWAYS, SHOP, THREE_LEDGERS, TICKETS,
    clocks::{HOUR_MS, has_expired, pay_on, reboot, three_ledgers},
    is_certificate,
    machines::{follower, kill_all_but, kill_peers, nodes, override_on},
    purchases::{ending, purchase, send_a_chain, start},
};

const ALL: [Name; 5] = [CASH, FEES, TICKETS, BUILDER, GATEWAYS];

fn set_clocks(story: &mut Story, groups: &[Name], by_ms: i64) {
    nodes(story, groups).into_iter().for_each(|id| story.move_clock(id, by_ms));
}

fn cancel(story: &mut Story, id: BundleId) {
    let cancellation = Story::user(1).cancel(Story::network(&THREE_LEDGERS).name, id);
    story.ask(0, Cancel { cancellation }).unwrap();
}

fn cut_off_fees(story: &mut Story) {
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, FEES));
}

/// After 60 s the ledger has dropped the bundle, and only remembers its id.
#[test]
fn a_new_leader_cancels_a_bundle_from_before_a_step_of_the_clocks() {
    for (by_ms, wait_ms) in [(-HOUR_MS, 25_000), (-HOUR_MS, 60_000), (HOUR_MS, 25_000), (HOUR_MS, 60_000)] {
        let mut story = three_ledgers();
        cut_off_fees(&mut story);
        let bundle = pay_on(&mut story, &[CASH, FEES], 300);
        let id = story.send(&bundle).unwrap();
        set_clocks(&mut story, &ALL, by_ms);
        story.wait_ms(wait_ms);
        let leader = story.leader(BUILDER);
        story.kill(leader);
        story.wait_ms(3000);
        cancel(&mut story, id);
        assert_eq!(story.tally(&[id]), [("cancelled", 1)].into(), "{wait_ms} ms after a step of {by_ms} ms");
    }
}

#[test]
fn what_expired_during_an_outage_of_the_whole_network_can_be_cancelled() {
    for ledgers in [&[CASH][..], &[CASH, FEES]] {
        let mut story = three_ledgers();
        story.have_singles_wait_for_the_cut();
        story.wait_until_slot_age(100);
        let signed = pay_on(&mut story, ledgers, 300);
        let id = story.send(&signed).unwrap();
        let all = nodes(&story, &ALL);
        reboot(&mut story, &all, 400_000, 0);
        story.wait_ms(5000);
        cancel(&mut story, id);
        assert_eq!(story.tally(&[id]), [("cancelled", 1)].into());
    }
}

/// One single has left memory by the step, one has not, and the bundle is pending.
#[test]
fn what_was_saved_before_a_step_of_the_clocks_is_acknowledged_when_it_is_sent_again() {
    for by_ms in [-HOUR_MS, HOUR_MS] {
        let mut story = three_ledgers();
        cut_off_fees(&mut story);
        let sent = [(&[CASH][..], 5), (&[CASH], 300), (&[CASH, FEES], 300)]
            .map(|(ledgers, lifetime_s)| pay_on(&mut story, ledgers, lifetime_s));
        let unsent = [5, 300].map(|lifetime_s| pay_on(&mut story, &[CASH], lifetime_s));
        let ids: Vec<_> = sent.iter().map(|it| story.send(it).unwrap()).collect();
        story.wait_ms(15_000);
        let all = nodes(&story, &ALL);
        reboot(&mut story, &all, 0, by_ms);
        story.wait_ms(5000);
        for (signed, &id) in sent.iter().zip(&ids) {
            assert_eq!(story.send(signed), Ok(id), "after a step of {by_ms} ms");
        }
        let refusal = if by_ms < 0 { Refusal::LivesTooLong } else { Refusal::Expired };
        unsent.iter().for_each(|it| assert_eq!(story.send(it), Err(refusal.clone().into())));
        story.wait_ms(2000);
        assert_eq!(story.tally(&ids), [("applied", 2), ("pending", 1)].into());
        assert_eq!(story.balance(CASH, SHOP), Ok(2));
    }
}

/// A refusal speaks of one call. It must not be given for a call that has made another attempt, which may yet be saved.
#[test]
fn a_send_whose_first_answer_is_lost_is_not_refused_by_a_ledger_that_is_ahead() {
    let mut story = three_ledgers();
    let replicas = story.members(CASH);
    reboot(&mut story, &replicas, 0, HOUR_MS);
    story.wait_ms(5000);
    let single = pay_on(&mut story, &[CASH], 60);
    let id = single.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    assert_eq!(story.send(&single), Err(CLOCKS_DISAGREE.into()));
    let mut is_first = true;
    story.lose(move |_, _, _, message| {
        matches!(message, Some(Message::Answer { response, .. }) if response.saved().is_some())
            && std::mem::take(&mut is_first)
    });
    assert_eq!(story.ask(1, SendBundle { bundle: single.clone().into() }), Err(ApiError::OutcomeUnknown));

    // Nor does its status rule it out, and once the clocks are right it lands.
    for _ in 0..10 {
        assert_eq!(story.status(id), Status::Unknown);
        story.wait_ms(1000);
    }
    reboot(&mut story, &replicas, 0, -HOUR_MS);
    story.wait_ms(5000);
    assert_eq!(story.send(&single), Ok(id));
    story.wait_ms(2000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

/// Bundles keep coming, so some are checked before the step and logged after it.
#[test]
fn a_bundle_that_is_on_its_way_to_the_log_at_a_step_back_does_not_stay_pending() {
    let groups = [CASH, FEES, TICKETS, BUILDER];
    let mut story = three_ledgers();
    cut_off_fees(&mut story);
    // The leader hears of the step with the answers to an entry. This gateway's batch has come for the next by then.
    story.delay(NodeId::gateway(1), 3);
    story.members(BUILDER).into_iter().for_each(|id| story.delay(id, 3));
    story.wait_until_slot_age(300);
    set_clocks(&mut story, &groups, -HOUR_MS);
    story.wait_ms(19_900);
    let mut calls = Vec::new();
    for turn in 0..400 {
        let bundle = pay_on(&mut story, &[CASH, FEES], 5).into();
        calls.push(story.begin(turn % 2, SendBundle { bundle }));
        story.wait_ms(1);
    }
    let answers = Vec::from_iter(calls.into_iter().map(|call| story.answer::<SendBundle>(call)));
    assert!(answers.contains(&Err(Refusal::LivesTooLong.into())), "the story needs a step");
    let ids = Vec::from_iter(answers.into_iter().flatten());
    story.wait_ms(5000);
    set_clocks(&mut story, &groups, HOUR_MS);
    story.wait_ms(30_000);
    assert_eq!(story.tally(&ids), [("expired", ids.len())].into());
}

/// Clocks that were set take 20 s to step, and wallets that were as wrong go on sending until then.
#[test]
fn a_correction_of_all_clocks_leaves_nothing_pending_that_has_expired() {
    for numbers in [&[0, 1, 2][..], &[0, 1], &[1, 2], &[0, 2]] {
        let mut story = three_ledgers();
        let mut wrong = nodes(&story, &ALL);
        wrong.retain(|id| id.is_gateway() || numbers.contains(&id.number));
        reboot(&mut story, &wrong, 0, -HOUR_MS);
        story.wait_ms(5000);
        wrong.iter().for_each(|&id| story.move_clock(id, HOUR_MS));
        let mut ids = Vec::new();
        for _ in 0..100 {
            for ledgers in [&[CASH][..], &[CASH, FEES]] {
                let mut bundle = pay_on(&mut story, ledgers, 300).bundle;
                bundle.expires_at -= 3600;
                ids.extend(story.send(&Story::user(1).sign(bundle)));
            }
            story.wait_ms(220);
        }
        story.wait_ms(5000);
        assert_eq!(story.tally(&ids).get("pending"), None, "with replicas {numbers:?} behind");
    }
}

#[test]
fn a_glitch_of_all_clocks_costs_no_refusal() {
    let mut story = three_ledgers();
    let mut ids = Vec::new();
    for by_ms in [HOUR_MS, -HOUR_MS] {
        set_clocks(&mut story, &ALL, by_ms);
        for _ in 0..14 {
            let single = pay_on(&mut story, &[CASH], 5);
            ids.push(story.send(&single).unwrap());
            story.wait_ms(950);
        }
    }
    story.wait_ms(2000);
    assert_eq!(story.tally(&ids), [("applied", 28)].into());
}

/// The survivor never had the purchase, whose ledgers have pruned it. Its clock is put right after the override.
fn assert_pruned_after_an_override(doubt_ms: u64, behind: impl Fn(&Story, NodeId) -> Vec<NodeId>) {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let purchase = purchase(&mut story, 1, 5);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(30_000);
    let behind = behind(&story, survivor);
    kill_peers(&mut story, survivor);
    behind.iter().for_each(|&id| story.move_clock(id, -700_000));
    story.wait_ms(25_000);
    override_on(&mut story, survivor);
    assert_eq!(story.balance(CASH, SHOP), Ok(1));
    behind.iter().for_each(|&id| story.move_clock(id, 700_000));
    // That step counts as a restart of the group, which doubts the id until its ledgers have answered, and no longer.
    let (set_ms, mut has_answered) = (story.now_ms(), false);
    while story.now_ms() < set_ms + doubt_ms + 900 {
        let status = story.ask(0, GetStatus { id }).map(|it| it.status);
        has_answered |= status != Err(ApiError::InDoubt) || story.now_ms() > set_ms + doubt_ms;
        assert!(!has_answered || status == Ok(Status::Pruned), "it has landed: {status:?}");
        story.wait_ms(5);
    }
    for _ in 0..75 {
        assert_eq!(story.status(id), Status::Pruned, "it has landed");
        story.wait_ms(10_000);
    }
    assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::Pruned));
}

#[test]
fn a_bundle_that_has_landed_is_not_unknown_after_an_override_on_a_slow_clock() {
    assert_pruned_after_an_override(100, |_, survivor| vec![survivor]);
}

#[test]
fn a_bundle_that_has_landed_is_not_unknown_after_an_override_while_all_clocks_are_behind() {
    // By those clocks it could still be sent, so the doubt lasts until the group follows their step, after 20 s.
    assert_pruned_after_an_override(21_000, |story, _| nodes(story, &ALL));
}

/// The other ledgers need the word of `CASH` on a link that both it and the builder group have lost.
/// Its survivor's clock is an hour behind at the override, and so are those of `others`.
fn override_on_a_slow_clock(others: &[Name]) -> (Story, BundleId) {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let (leader, mut lost) = (story.leader(CASH), story.members(CASH));
    let behind = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    let ids = send_a_chain(&mut story, vec![survivor, behind]);
    lost.into_iter().for_each(|id| story.kill(id));
    kill_all_but(&mut story, survivor);
    reboot(&mut story, &[behind], 0, -HOUR_MS);
    set_clocks(&mut story, others, -HOUR_MS);
    story.wait_ms(3000);
    for id in [behind, survivor] {
        story.begin_recovery(id);
        story.wait_ms(5000);
    }
    story.move_clock(behind, HOUR_MS);
    set_clocks(&mut story, others, HOUR_MS);
    story.wait_ms(30_000);
    (story, ids[1])
}

#[test]
fn a_ledger_that_is_overridden_on_a_slow_clock_splits_no_bundle_that_does_not_touch_it() {
    let (mut story, id) = override_on_a_slow_clock(&[]);
    assert_eq!(ending(&mut story, id, [FEES, TICKETS]), ([true; 2], true));
}

#[test]
fn a_ledger_that_is_overridden_while_the_gateways_are_as_slow_splits_no_bundle_that_does_not_touch_it() {
    let (mut story, id) = override_on_a_slow_clock(&[GATEWAYS]);
    assert_eq!(ending(&mut story, id, [FEES, TICKETS]), ([true; 2], true), "a part stays open");
    assert_eq!(story.balance(CASH, Story::user(100).address()), Ok(1), "its own lost part is missing");
}

/// The ledger has its part back, and serves again, before the builder group loses the link.
#[test]
fn a_bundle_stays_whole_though_a_ledger_is_overridden_on_slow_clocks_before_its_builder_group() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let (leader, mut lost) = (story.leader(CASH), story.members(CASH));
    let behind = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    let keep_open_on_fees = |story: &mut Story, cut_off: Vec<NodeId>| {
        story.lose(move |_, from, to, message| {
            cut_off.contains(&from) || cut_off.contains(&to) || to.group == FEES && is_certificate(message)
        })
    };
    keep_open_on_fees(&mut story, vec![survivor, behind]);
    let mut bundle = purchase(&mut story, 1, 60).bundle;
    bundle.steps.push(Step::transfer(FEES, Story::user(1).address(), SHOP, 1));
    let id = story.send(&Story::user(1).sign(bundle)).unwrap();
    story.wait_ms(1000);
    lost.into_iter().for_each(|id| story.kill(id));
    keep_open_on_fees(&mut story, vec![survivor]);
    reboot(&mut story, &[behind], 0, -HOUR_MS);
    set_clocks(&mut story, &[GATEWAYS], -HOUR_MS);
    story.wait_ms(3000);
    story.begin_recovery(behind);
    story.wait_ms(5000);
    story.move_clock(behind, HOUR_MS);
    set_clocks(&mut story, &[GATEWAYS], HOUR_MS);
    story.wait_ms(30_000);
    assert_eq!(story.balance(CASH, SHOP), Ok(1), "the story needs a restored part");
    override_on(&mut story, survivor);
    assert_eq!(ending(&mut story, id, [CASH, FEES, TICKETS]), ([true; 3], true), "a part stays open");
}

/// The other two are on their way to a small correction, which is no step to the leader's time.
#[test]
fn a_leader_that_is_ahead_with_the_gateways_foresees_no_step_to_its_own_time() {
    let mut story = three_ledgers();
    let mut others = story.members(CASH);
    let fast = others.remove(0);
    reboot(&mut story, &[fast], 0, HOUR_MS);
    set_clocks(&mut story, &[GATEWAYS], HOUR_MS);
    story.wait_ms(25_000);
    story.make_leader(fast);
    others.into_iter().for_each(|id| story.move_clock(id, 2000));
    for second in 0..25 {
        story.wait_ms(1000);
        let single = pay_on(&mut story, &[CASH], 60);
        assert_eq!(story.send(&single).err(), None, "after {second} s");
    }
}

/// The builder group is overridden on a replica that never had `signed`, which has landed and been pruned. From just
/// before that, the clocks of `groups` are `by_ms` off. Returns the story after the override.
fn override_after_pruning(
    sign: fn(&mut Story) -> SignedBundle,
    groups: &[Name],
    by_ms: i64,
) -> (Story, SignedBundle, BundleId) {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let signed = sign(&mut story);
    let id = story.send(&signed).unwrap();
    story.wait_ms(30_000);
    kill_peers(&mut story, survivor);
    set_clocks(&mut story, groups, by_ms);
    story.wait_ms(25_000);
    override_on(&mut story, survivor);
    (story, signed, id)
}

/// The group is so far behind that it saves the bundle anew. The purchase then finds its own seat taken, or expires.
#[test]
fn a_bundle_that_has_landed_does_not_fail_when_it_is_sent_again_after_an_override_on_slow_clocks() {
    let signers: [fn(&mut Story) -> SignedBundle; 2] =
        [|it| purchase(it, 1, 5), |it| pay_on(it, &[CASH, FEES], 5)];
    for (sign, groups) in signers.into_iter().flat_map(|it| [(it, &ALL[..]), (it, &[BUILDER, GATEWAYS])]) {
        let (mut story, signed, id) = override_after_pruning(sign, groups, -100_000);
        let _saved_or_refused = story.send(&signed);
        for _ in 0..60 {
            let status = story.status(id);
            assert!(
                matches!(status, Status::Pending(_) | Status::Pruned),
                "it has landed, and is {status:?}"
            );
            story.wait_ms(1000);
        }
        assert_eq!((story.status(id), story.balance(CASH, SHOP)), (Status::Pruned, Ok(1)));
    }
}

#[test]
fn new_bundles_land_and_fail_as_ever_after_an_override_on_a_wrong_clock() {
    for by_ms in [HOUR_MS, -HOUR_MS] {
        let (mut story, ..) = override_after_pruning(|it| purchase(it, 1, 5), &[BUILDER], by_ms);
        set_clocks(&mut story, &[BUILDER], -by_ms);
        story.wait_ms(30_000);
        let purchases = [1, 2].map(|seat| purchase(&mut story, seat, 60));
        let ids = story.send_all(&purchases);
        story.wait_ms(3000);
        assert_eq!(story.tally(&ids), [("applied", 1), ("seat_taken", 1)].into(), "{by_ms} ms off");
    }
}

/// The builder group is overridden while it is ahead with the gateways. The purchase that `sign` makes has been pruned.
fn fail_a_rival_after_an_override_while_ahead(sign: fn(&mut Story) -> SignedBundle) {
    let ahead = [BUILDER, GATEWAYS];
    let (mut story, _, landed) = override_after_pruning(sign, &ahead, HOUR_MS);
    set_clocks(&mut story, &ahead, -HOUR_MS);
    story.wait_ms(30_000);
    let rival = purchase(&mut story, 1, 60);
    let id = story.send(&rival).unwrap();
    story.wait_ms(3000);
    let status = story.status(id);
    assert!(matches!(story.status(landed), Status::Pruned | Status::Applied { .. }), "it has landed");
    assert!(matches!(status, Status::Failed(_)), "its failure is not told: {status:?}");
}

#[test]
fn a_new_bundle_fails_as_ever_after_an_override_while_the_gateways_were_ahead_too() {
    fail_a_rival_after_an_override_while_ahead(|it| purchase(it, 1, 5));
}

#[test]
fn a_new_bundle_fails_as_ever_after_such_an_override_though_the_retention_is_shorter_than_a_lifetime() {
    fail_a_rival_after_an_override_while_ahead(|story| {
        let long_lived = purchase(story, 2, 500);
        story.send(&long_lived).unwrap();
        story.wait_ms(2000);
        purchase(story, 1, 5)
    });
}

/// The ledgers' clocks go back before the purchase has expired, and they then prune it. So they have not seen its expiry pass.
#[test]
fn a_bundle_that_has_landed_is_not_unknown_after_an_override_though_its_ledgers_pruned_it_on_slow_clocks() {
    let (mut story, survivor) = start(Network { retention_s: Some(60), ..Story::network(&THREE_LEDGERS) });
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let signed = purchase(&mut story, 1, 50);
    let id = story.send(&signed).unwrap();
    story.wait_ms(15_000);
    set_clocks(&mut story, &[CASH, FEES, TICKETS], -HOUR_MS);
    story.wait_ms(90_000);
    override_on(&mut story, survivor);
    assert_eq!((story.status(id), story.balance(CASH, SHOP)), (Status::Applied { at: 1 }, Ok(1)));
}

/// The ledgers go back before it expires, so no clock that the survivor believes has passed its expiry.
#[test]
fn a_bundle_that_has_landed_does_not_fail_after_an_override_though_its_ledgers_and_others_are_behind() {
    for (is_survivor_behind, are_gateways_behind) in [(true, false), (true, true), (false, true)] {
        let (mut story, survivor) =
            start(Network { retention_s: Some(30), ..Story::network(&THREE_LEDGERS) });
        story.kill(survivor);
        let signed = purchase(&mut story, 1, 25);
        let id = story.send(&signed).unwrap();
        story.wait_ms(12_000);
        let mut behind = [CASH, FEES, TICKETS].map(|it| story.members(it)).concat();
        behind.extend(story.members(GATEWAYS).into_iter().filter(|_| are_gateways_behind));
        behind.iter().for_each(|&id| story.kill(id));
        behind.iter().for_each(|&id| story.move_clock(id, -60_000));
        behind.iter().for_each(|&id| story.boot(id));
        story.move_clock(survivor, if is_survivor_behind { -60_000 } else { 0 });
        story.wait_ms(40_000);
        kill_peers(&mut story, survivor);
        story.boot(survivor);
        story.wait_ms(3000);
        story.begin_recovery(survivor);
        story.wait_ms(6000);

        let case = format!("survivor: {is_survivor_behind}, gateways: {are_gateways_behind}");
        let told = story.ask(0, GetStatus { id }).map(|it| it.status);
        assert!(matches!(told, Ok(Status::Pruned | Status::Applied { .. })), "{told:?}, with {case}");
        let _saved_or_refused = story.send(&signed);
        story.wait_ms(60_000);
        assert!(matches!(story.status(id), Status::Pruned | Status::Applied { at: 1 }), "{case}");
        assert_eq!(story.balance(CASH, SHOP), Ok(1), "{case}");
    }
}

/// The gateways alone are behind, so only the ledgers can say what they have pruned. The group then loses its log again.
#[test]
fn a_bundle_that_has_landed_stays_pruned_through_two_overrides_while_the_gateways_are_behind() {
    let (mut story, signed, id) = override_after_pruning(|it| purchase(it, 1, 5), &[GATEWAYS], -HOUR_MS);
    assert_eq!(story.status(id), Status::Pruned);
    let survivor = story.leader(BUILDER);
    let backup = story.back_up(survivor);
    let later = purchase(&mut story, 2, 60);
    story.send(&later).unwrap();
    story.wait_ms(20_000);
    story.kill(survivor);
    story.swap_disk(survivor, &backup);
    story.move_clock(survivor, -100_000);
    story.boot(survivor);
    story.wait_ms(3000);
    story.begin_recovery(survivor);
    story.wait_ms(5000);
    let _saved_or_refused = story.send(&signed);
    let cancellation = Story::user(1).cancel(Story::network(&THREE_LEDGERS).name, id);
    let _cancelled_or_not = story.ask(0, Cancel { cancellation });
    story.wait_ms(3000);
    assert_eq!((story.status(id), story.balance(CASH, SHOP)), (Status::Pruned, Ok(2)));
}

/// All clocks are ahead for 18 s, so each replica has told of its step. One is then silent, and never takes that back.
#[test]
fn a_step_that_a_dead_replica_has_foreseen_costs_no_refusal() {
    let mut story = three_ledgers();
    let dead = follower(&mut story, CASH);
    set_clocks(&mut story, &[CASH, GATEWAYS], HOUR_MS);
    story.wait_ms(18_000);
    story.kill(dead);
    set_clocks(&mut story, &[CASH], -HOUR_MS);
    for second in 0..25 {
        story.wait_ms(1000);
        let single = pay_on(&mut story, &[CASH], 60);
        assert_eq!(story.send(&single).err(), None, "after {second} s");
    }
}

/// A time service trims all clocks while they are on their way to a correction, so the step comes as it was foreseen.
#[test]
fn a_correction_of_all_clocks_leaves_nothing_pending_though_small_ones_follow() {
    let mut story = three_ledgers();
    let all = nodes(&story, &ALL);
    reboot(&mut story, &all, 0, -HOUR_MS);
    story.wait_ms(5000);
    set_clocks(&mut story, &ALL, HOUR_MS);
    let mut ids = Vec::new();
    for turn in 0..100 {
        for ledgers in [&[CASH][..], &[CASH, FEES]] {
            let mut bundle = pay_on(&mut story, ledgers, 300).bundle;
            bundle.expires_at -= 3600;
            ids.extend(story.send(&Story::user(1).sign(bundle)));
        }
        story.move_clock(all[turn % all.len()], [400, -400][turn / all.len() % 2]);
        story.wait_ms(220);
    }
    story.wait_ms(5000);
    assert_eq!(story.tally(&ids), [("applied", ids.len())].into());
    assert!(ids.len() < 180, "the story needs a step");
}

/// Sends two singles with this life while `groups` are 2.5 s ahead. Those that are acknowledged must end in time.
fn send_to_a_full_block_while_ahead(groups: &[Name], lifetime_s: u32) -> Vec<Status> {
    let mut story = three_ledgers();
    story.have_singles_wait_for_the_cut();
    set_clocks(&mut story, groups, 2500);
    story.wait_ms(25_000);
    // With 3 s to live, the second misses the last cut at which it could land, and has room in the next.
    let block_size = sb_ledger::BlockSize { singles: 1, ..Default::default() };
    let leader = story.leader(CASH);
    story.wait_until_slot_age(100);
    let singles = [(); 2].map(|()| pay_on(&mut story, &[CASH], lifetime_s));
    let ids = Vec::from_iter(singles.iter().filter_map(|single| {
        story.send(single).inspect_err(|it| assert_eq!(*it, CLOCKS_DISAGREE.into())).ok()
    }));
    story.change_policy(leader, sb_ledger::StandardPolicy { block_size, ..Default::default() });
    story.wait_ms(1950);
    assert!(ids.iter().all(|&id| story.status(id).is_final()), "it is pending after its second cut");
    ids.into_iter().map(|id| story.status(id)).collect()
}

#[test]
fn a_single_is_refused_or_final_within_2_s_though_it_expires_by_its_ledgers_wrong_time() {
    assert_eq!([3, 4].map(|lifetime_s| send_to_a_full_block_while_ahead(&[CASH], lifetime_s).len()), [0, 2]);
}

// Known issue: with all clocks ahead, such a single fails as expired before its expiry.
// Every node sees here what it would see if all had stood still for 2.5 s, when it must be final within 2 s.
#[test]
#[should_panic(expected = "it has a second to live")]
fn no_single_fails_as_expired_early_though_all_clocks_are_ahead() {
    let ends = send_to_a_full_block_while_ahead(&ALL, 3);
    assert!(!ends.into_iter().any(has_expired), "it has a second to live");
}

#[test]
fn a_ledger_takes_bundles_30_s_after_clocks_that_were_6_s_ahead_are_corrected() {
    let mut story = three_ledgers();
    for by_ms in [6000, -6000] {
        set_clocks(&mut story, &[CASH], by_ms);
        story.wait_ms(30_000);
    }
    let bundle = pay_on(&mut story, &[CASH, FEES], 60);
    let id = story.send(&bundle).unwrap();
    story.wait_ms(2000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}
