//! Groups go back in time, and the archives are struck with them.
//!
//! While one archive keeps its disk, nothing may be lost. Beyond that, the group must stop and refuse its override, or the
//! override must say what it gives up.

use sb_client::{
    ApiError,
    api::{GetBalance, GetSeatOwner, GetStatus},
};
use sb_group::{Message, RecoveryStatus};
use sb_protocol::{BundleId, Name, NodeId, Step};
use sb_replica::Operation;
use sb_sim::{Auditor, ResumedClocks, Story};

use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GATEWAYS, GIG, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    chance::tell_each,
    damaged_history::{FINGERPRINTS, damage},
    genesis, is_certificate, is_offer,
    machines::{
        back_up, boot, has_stopped, kill, kill_all_but, nodes, put_back, recover_in_doubt_within,
        recover_within, switch_off, vouch_for,
    },
    messages::{is_vote, request},
    restarted_builder::{has_part, open_a_link, outlast_the_remembered_leads},
};

const ALL_GROUPS: [Name; 4] = [CASH, FEES, TICKETS, BUILDER];

/// What happens to a group's machines.
#[derive(Debug, Clone, Copy)]
enum Setback {
    /// Two are destroyed, and the third was behind.
    Laggard,
    OldDisks,
    EmptyDisks,
    FoundedAgain,
    Snapshots(ResumedClocks),
}

const SETBACKS: [Setback; 6] = [
    Setback::Laggard,
    Setback::OldDisks,
    Setback::EmptyDisks,
    Setback::FoundedAgain,
    Setback::Snapshots(ResumedClocks::WallIsSet),
    Setback::Snapshots(ResumedClocks::Stale),
];

const TO_AN_EARLIER_STATE: [Setback; 4] = [
    Setback::OldDisks,
    Setback::Snapshots(ResumedClocks::WallIsSet),
    Setback::Snapshots(ResumedClocks::Stale),
    Setback::Snapshots(ResumedClocks::RanOn),
];

/// What happens to how many archives at the same moment.
#[derive(Debug, Clone, Copy)]
enum Strike {
    Destroyed(usize),
    PutBack(usize),
    Emptied(usize),
    /// They go on from snapshots of their memory, with clocks that are not set.
    Resumed(usize),
}

/// A network, and its past.
struct Scene {
    story: Story,
    past: Story,
    auditor: Auditor,
}

fn found() -> Story {
    Story::found(0, Story::network(&THREE_LEDGERS), genesis(4, 100))
}

impl Scene {
    fn start() -> Self {
        let [story, past] = [(); 2].map(|()| {
            let mut story = found();
            story.wait_ms(3300);
            story
        });
        Self { story, past, auditor: Auditor::default() }
    }

    fn send(&mut self, user: u64, steps: Vec<Step>) -> BundleId {
        let signed = self.story.sign(&Story::user(user), 300, steps);
        self.auditor.send(&mut self.story, signed)
    }

    fn pay(&mut self, user: u64, to: u64) -> BundleId {
        self.send(user, vec![Step::transfer(CASH, Story::user(user).address(), Story::user(to).address(), 1)])
    }

    fn buy(&mut self, user: u64) -> BundleId {
        self.send(user, buy_seats(Story::user(user).address(), CASH, user as u32, 1))
    }

    /// Tells the client one of each thing that an override used to lose. Returns the singles' ids, and the bundles'.
    fn trade(&mut self) -> ([BundleId; 2], [BundleId; 5]) {
        let singles @ [_gift, _overdraft] = [self.pay(1, 9), self.pay(8, 1)];
        self.story.wait_ms(2000);
        self.story.close_slot();
        let [paid_by_the_gift, unpaid, cancelled] = [9, 8, 3].map(|user| self.buy(user));
        let cancellation = Story::user(3).cancel(Story::network(&THREE_LEDGERS).name, cancelled);
        self.auditor.cancel(&mut self.story, cancellation);
        self.story.wait_ms(2000);
        self.story.lose(|_, _, _, message| is_certificate(message));
        let unsettled = self.buy(1);
        self.story.wait_ms(1000);
        self.story.lose(|_, from, _, message| from.group == BUILDER && request(message).is_some());
        let unstaged = self.buy(2);

        let bundles = [paid_by_the_gift, unpaid, cancelled, unsettled, unstaged];
        let ids = [&singles[..], &bundles].concat();
        let told = [("applied", 3), ("cancelled", 1), ("insufficient_funds", 2), ("pending", 1)];
        assert_eq!(self.story.tally(&ids), told.into());
        (singles, bundles)
    }

    fn go_back(&mut self, groups: &[Name], setback: Setback, strike: Strike) {
        let Self { story, past, .. } = self;
        let (Strike::Destroyed(count)
        | Strike::PutBack(count)
        | Strike::Emptied(count)
        | Strike::Resumed(count)) = strike;
        let struck = &story.archives()[..count];
        struck.iter().for_each(|&id| story.kill(id));
        switch_off(story, groups);
        story.heal();
        for &id in struck {
            match strike {
                Strike::Destroyed(_) => continue,
                Strike::PutBack(_) => story.restore_machine(id, &past.back_up_machine(id)),
                Strike::Emptied(_) => story.wipe(id),
                Strike::Resumed(_) => story.resume_machine(id, past, ResumedClocks::Stale),
            }
            story.boot(id);
        }
        for (id, founded) in back_up(&found(), groups) {
            match setback {
                Setback::Laggard if id.number > 0 => continue,
                Setback::Laggard | Setback::OldDisks => story.restore_machine(id, &past.back_up_machine(id)),
                Setback::EmptyDisks => story.wipe(id),
                Setback::FoundedAgain => drop(story.swap_disk(id, &founded)),
                Setback::Snapshots(clocks) => story.resume_machine(id, past, clocks),
            }
            story.boot(id);
        }
    }

    fn restart_the_gateways(&mut self) {
        kill(&mut self.story, &[GATEWAYS]);
        boot(&mut self.story, &[GATEWAYS]);
    }

    /// Asks for 3 s. What was told of `ids` has been forgotten, so any status could be a wrong one.
    #[track_caller]
    fn assert_no_status(&mut self, ids: &[BundleId]) {
        let mut calls = Vec::new();
        for _ in 0..30 {
            calls.extend(ids.iter().map(|&id| self.story.begin(0, GetStatus { id })));
            self.story.wait_ms(100);
        }
        for call in calls {
            assert_eq!(self.story.answer::<GetStatus>(call), Err(ApiError::Unavailable));
        }
    }

    /// Overrides `group` on its first replica, and returns where that comes to rest.
    #[track_caller]
    fn try_to_override(&mut self, group: Name) -> RecoveryStatus {
        let survivor = NodeId { group, number: 0 };
        kill_all_but(&mut self.story, survivor);
        self.story.begin_recovery(survivor);
        self.story.await_recovery(survivor)
    }
}

fn nothing_is_lost(strike: Strike) {
    let losers = [&[CASH][..], &[BUILDER], &[CASH, TICKETS], &[BUILDER, CASH], &ALL_GROUPS];
    tell_each(
        losers.into_iter().flat_map(|it| SETBACKS.map(|setback| (it, setback))),
        |(groups, setback)| {
            let mut scene = Scene::start();
            let (singles, bundles) = scene.trade();
            scene.go_back(groups, setback, strike);
            scene.restart_the_gateways();
            let homes = [(CASH, &singles[..]), (BUILDER, &bundles)].into_iter();
            scene.assert_no_status(&Vec::from_iter(
                homes.filter(|it| groups.contains(&it.0)).flat_map(|it| it.1).copied(),
            ));

            let Scene { mut story, mut auditor, .. } = scene;
            for survivor in groups.iter().map(|&group| NodeId { group, number: 0 }) {
                kill_all_but(&mut story, survivor);
                let recover =
                    if survivor.group == BUILDER { recover_within } else { recover_in_doubt_within };
                recover(&mut story, survivor, 5000);
            }
            if matches!(setback, Setback::Snapshots(_)) {
                // A group takes no bundles until it has believed the step of its clocks.
                nodes(&story, groups).into_iter().for_each(|id| story.set_clock_right(id));
                story.wait_ms(30_000);
            }
            let told = [("applied", 4), ("cancelled", 1), ("insufficient_funds", 2)];
            let ids = [&singles[..], &bundles].concat();
            assert_eq!(story.tally(&ids), told.into());
            ids.into_iter().for_each(|id| auditor.ask_status(&mut story, id));
            assert_eq!(story.balance(CASH, SHOP), Ok(3));
            for seat in [1, 2, 9] {
                let owner = story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat }).unwrap().value;
                assert_eq!(owner, Some(Story::user(seat.into()).address()));
            }
            assert_eq!(auditor.check(&mut story), []);
        },
    );
}

#[test]
fn nothing_is_lost_though_one_archive_is_destroyed_too() {
    nothing_is_lost(Strike::Destroyed(1));
}

#[test]
fn nothing_is_lost_though_one_archive_is_put_back_too() {
    nothing_is_lost(Strike::PutBack(1));
}

#[test]
fn nothing_is_lost_though_one_archive_is_emptied_too() {
    nothing_is_lost(Strike::Emptied(1));
}

/// That is more than is promised. It holds since the third was up to date, and they hear it before they serve.
#[test]
fn nothing_is_lost_though_two_archives_are_put_back_too() {
    nothing_is_lost(Strike::PutBack(2));
}

/// Another group has kept its disks, and has heard of what is now lost everywhere.
fn the_override_is_refused(strike: Strike) {
    let losers = [&[CASH][..], &[BUILDER], &[CASH, TICKETS], &[BUILDER, CASH]];
    tell_each(
        losers.into_iter().flat_map(|it| SETBACKS.map(|setback| (it, setback))),
        |(groups, setback)| {
            let mut scene = Scene::start();
            let (singles, bundles) = scene.trade();
            let forgotten = if groups[0] == CASH { &singles[..] } else { &bundles };
            scene.go_back(groups, setback, strike);
            scene.restart_the_gateways();
            if matches!(setback, Setback::Snapshots(_)) {
                // No process of the group restarts, so it hears a later mark only when it next sends its own.
                scene.story.wait_ms(1000);
            }
            scene.assert_no_status(forgotten);
            let status = scene.try_to_override(groups[0]);
            assert!(
                matches!(&status, RecoveryStatus::Refused(reason) if reason.contains("restore")),
                "{status:?}"
            );
            scene.story.operate(NodeId { group: groups[0], number: 0 }, Operation::AcceptLoss);
            scene.assert_no_status(forgotten);
        },
    );
}

#[test]
fn a_group_stops_and_refuses_its_override_if_all_archives_are_put_back_too() {
    the_override_is_refused(Strike::PutBack(3));
}

#[test]
fn a_group_stops_and_refuses_its_override_if_all_archives_are_emptied_too() {
    the_override_is_refused(Strike::Emptied(3));
}

#[test]
fn an_override_waits_while_two_archives_are_down_and_then_loses_nothing() {
    let (mut scene, survivor) = (Scene::start(), NodeId { group: CASH, number: 0 });
    let (singles, _) = scene.trade();
    scene.go_back(&[CASH], Setback::Laggard, Strike::Destroyed(2));
    scene.story.wait_ms(3000);
    scene.story.begin_recovery(survivor);
    scene.story.wait_ms(60_000);
    scene.assert_no_status(&singles);
    let status = scene.story.recovery(survivor);
    assert!(
        matches!(&status, Some(RecoveryStatus::Working(awaited)) if awaited.contains("archive")),
        "{status:?}"
    );
    boot(&mut scene.story, &[ARCHIVES]);
    scene.story.finish_recovery(survivor);
    assert_eq!(scene.story.tally(&singles), [("applied", 1), ("insufficient_funds", 1)].into());
}

/// A payment is applied while its ledger cannot reach the groups `unaware`.
fn pay_unknown_to(unaware: &'static [Name]) -> (Scene, BundleId) {
    let mut scene = Scene::start();
    scene.story.lose(|_, from, to, _| from.group == CASH && unaware.contains(&to.group));
    let id = scene.pay(1, 9);
    scene.story.wait_ms(3000);
    assert_eq!(scene.story.tally(&[id]), [("applied", 1)].into());
    (scene, id)
}

#[test]
fn a_payment_that_only_gateways_have_seen_comes_back_though_those_restart() {
    tell_each([Setback::Laggard, Setback::OldDisks, Setback::EmptyDisks], |setback| {
        let (mut scene, id) = pay_unknown_to(&[BUILDER, ARCHIVES]);
        scene.go_back(&[CASH], setback, Strike::PutBack(3));
        scene.restart_the_gateways();
        scene.assert_no_status(&[id]);
        assert_eq!(scene.try_to_override(CASH), RecoveryStatus::NeedsConsent { lost: 0, is_complete: false });
        assert!(scene.story.operate(NodeId { group: CASH, number: 0 }, Operation::AcceptLoss));
        scene.story.wait_ms(3000);
        assert_eq!(scene.story.tally(&[id]), [("applied", 1)].into());
    });
}

/// The payment was archived, so no gateway has noted it. But the gateways still hold the ledger's later mark.
#[test]
fn an_override_is_refused_if_only_gateways_show_that_the_archives_have_lost_a_payment() {
    tell_each(SETBACKS, |setback| {
        let (mut scene, id) = pay_unknown_to(&[BUILDER]);
        scene.go_back(&[CASH], setback, Strike::PutBack(3));
        scene.assert_no_status(&[id]);
        let status = scene.try_to_override(CASH);
        assert!(matches!(status, RecoveryStatus::Refused(_)), "{status:?}");
    });
}

/// Only the marks on the gateways' disks show that the ledger had come further.
#[test]
fn a_payment_is_not_called_unknown_though_every_copy_of_it_is_gone() {
    let (mut scene, id) = pay_unknown_to(&[BUILDER]);
    scene.go_back(&[CASH], Setback::OldDisks, Strike::PutBack(3));
    scene.story.members(GATEWAYS).into_iter().for_each(|id| scene.story.kill_with_whole_disk(id));
    boot(&mut scene.story, &[GATEWAYS]);
    scene.assert_no_status(&[id]);
}

// Known issue: a single is lost unnoticed if every disk that had a trace of it is put back.
#[test]
#[should_panic(expected = "status: Unknown")]
fn a_payment_is_not_called_unknown_though_every_trace_of_it_is_gone() {
    let (mut scene, id) = pay_unknown_to(&[BUILDER]);
    scene.go_back(&[CASH], Setback::OldDisks, Strike::PutBack(3));
    scene.restart_the_gateways();
    scene.assert_no_status(&[id]);
}

/// Until the second gateway is heard, every node sees what it would after a power cut, or at the network's first start.
#[test]
fn a_network_that_has_gone_back_with_all_its_archives_stops_at_the_first_later_mark() {
    tell_each(
        [(Setback::OldDisks, Strike::PutBack(3)), (Setback::FoundedAgain, Strike::Emptied(3))],
        |(setback, strike)| {
            let mut scene = Scene::start();
            scene.trade();
            scene.go_back(&ALL_GROUPS, setback, strike);
            let story = &mut scene.story;
            story.lose(|_, from, to, _| [from, to].contains(&NodeId::gateway(1)));
            story.kill(NodeId::gateway(0));
            story.boot(NodeId::gateway(0));
            story.wait_ms(30_000);
            assert_eq!(story.balance(CASH, SHOP), Ok(0), "the story needs it to go on");
            story.heal();
            story.wait_ms(2000);
            assert_eq!(ALL_GROUPS.map(|group| has_stopped(story, group)), [true; 4]);
        },
    );
}

/// Somebody copies the directories during a sale, one group after another, and later puts all the copies back.
#[test]
fn no_client_reads_a_split_from_copies_that_were_made_in_any_order() {
    let parts = [&[ARCHIVES, GATEWAYS][..], &[BUILDER], &[CASH, FEES], &[TICKETS]];
    let all_times = (0..3usize.pow(4)).map(|code| [1, 3, 9, 27].map(|place| code / place % 3));
    tell_each(all_times.filter(|[.., cash, tickets]| cash != tickets), |times| {
        let mut scene = Scene::start();
        let mut copies = Vec::new();
        for time in 0..3 {
            let due = parts.iter().zip(times).filter(|&(_, at)| at == time);
            copies.extend(due.flat_map(|(groups, _)| back_up(&scene.story, groups)));
            scene.buy(time as u64 + 1);
            scene.story.wait_ms(2000);
        }
        let (mut story, everything) = (scene.story, parts.concat());
        kill(&mut story, &everything);
        put_back(&mut story, &copies);
        boot(&mut story, &everything);

        let (mut payments, mut seats) = (Vec::new(), Vec::new());
        for _ in 0..50 {
            payments.push(story.begin(0, GetBalance { ledger: CASH, account: SHOP }));
            seats.extend(
                [1, 2].map(|seat| (seat, story.begin(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat }))),
            );
            story.wait_ms(100);
        }
        let paid =
            Vec::from_iter(payments.into_iter().filter_map(|call| story.answer::<GetBalance>(call).ok()));
        for (seat, call) in seats {
            let Ok(owner) = story.answer::<GetSeatOwner>(call) else { continue };
            let is_whole = paid.iter().all(|paid| (paid.value >= seat.into()) == owner.value.is_some());
            assert!(is_whole, "seat {seat} is {owner:?}, and the shop has {:?}", paid[0]);
        }

        story.restore(&[story.back_up(story.archives()[0])]).unwrap();
        story.wait_ms(8000);
        let owners =
            [1, 2].map(|seat| story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat }).unwrap());
        assert_eq!(story.balance(CASH, SHOP), Ok(owners.iter().flat_map(|it| it.value).count() as u64));
    });
}

/// The builder group and all archives go back to when a link was open. Only `CASH` has heard that it was committed, and the
/// group would now void it. It ran on for `later_ms` after the commit. The groups that are `down` stay so.
fn go_back_into_a_link(setback: Setback, strike: Strike, later_ms: u64, down: &[Name]) -> (Scene, BundleId) {
    let mut scene = Scene::start();
    let [[id, _], _] = [&mut scene.story, &mut scene.past].map(open_a_link);
    scene.story.lose(|_, from, to, message| {
        let is_news = !matches!(message, Some(Message::Ping { .. })) && !is_offer(message);
        from.group == BUILDER && [TICKETS, FEES].contains(&to.group) && is_news
    });
    scene.story.wait_until_slot_age(750);
    assert_eq!(has_part(&mut scene.story, CASH, id), Ok(true), "the story needs a commit");
    scene.story.wait_ms(later_ms);
    kill(&mut scene.story, &[&[BUILDER], down].concat());
    scene.story.wait_ms(3000);
    scene.go_back(&[BUILDER], setback, strike);
    scene.restart_the_gateways();
    scene.story.lose(|_, from, _, message| from.group == TICKETS && is_vote(message));
    scene.story.wait_ms(5000);
    scene.story.heal();
    (scene, id)
}

#[test]
fn a_builder_group_that_is_put_back_with_all_archives_does_not_decide_a_link_again() {
    tell_each(TO_AN_EARLIER_STATE, |setback| {
        let (Scene { mut story, .. }, id) = go_back_into_a_link(setback, Strike::PutBack(3), 0, &[]);
        assert!(has_stopped(&story, BUILDER));
        assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt), "she has paid and has no seat");
    });
}

#[test]
fn a_link_is_not_decided_again_though_nothing_that_can_be_heard_knows_its_decision() {
    let (Scene { mut story, .. }, id) =
        go_back_into_a_link(Setback::OldDisks, Strike::PutBack(3), 0, &[CASH]);
    assert_ne!(has_part(&mut story, TICKETS, id), Ok(false), "she has paid and has no seat");
}

#[test]
fn nor_is_it_decided_again_on_snapshots_or_by_later_leaders() {
    tell_each(TO_AN_EARLIER_STATE, |setback| {
        let (Scene { mut story, .. }, id) = go_back_into_a_link(setback, Strike::PutBack(3), 0, &[CASH]);
        kill(&mut story, &[BUILDER]);
        boot(&mut story, &[BUILDER]);
        story.wait_ms(400_000);
        assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt));
        assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::Unavailable));
    });
}

/// The group tells its second decision. If the archives have restarted, that takes an operator's false word.
fn decide_again(setback: Setback, strike: Strike, later_ms: u64) -> Scene {
    let (mut scene, _) = go_back_into_a_link(setback, strike, later_ms, &[CASH]);
    scene.story.lose(|_, from, _, message| from.group == TICKETS && is_vote(message));
    vouch_for(&mut scene.story, BUILDER);
    scene.story.wait_ms(5000);
    scene.story.heal();
    scene
}

fn stop_after_a_second_decision(setback: Setback, later_ms: u64) -> Story {
    stop_when_cash_returns(decide_again(setback, Strike::PutBack(3), later_ms))
}

fn stop_when_cash_returns(mut scene: Scene) -> Story {
    boot(&mut scene.story, &[CASH]);
    scene.story.wait_ms(3000);
    assert!(has_stopped(&scene.story, BUILDER), "it goes on");
    let status = scene.try_to_override(BUILDER);
    assert!(matches!(status, RecoveryStatus::Refused(_)), "{status:?}");
    scene.story
}

fn assert_whole_after_a_restore(mut story: Story) {
    story.restore(&[story.back_up(story.archives()[0])]).unwrap();
    story.wait_ms(60_000);
    let owner = story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat: 1 }).unwrap().value;
    assert_eq!(story.balance(CASH, SHOP), Ok(owner.is_some().into()), "it is still split");
}

#[test]
fn a_link_that_was_decided_again_ends_in_a_stop_and_a_restore_that_leaves_nothing_split() {
    let [set, ran_on] = [ResumedClocks::WallIsSet, ResumedClocks::RanOn].map(Setback::Snapshots);
    for later_ms in [0, 1000] {
        tell_each([Setback::OldDisks, set, ran_on], |setback| {
            assert_whole_after_a_restore(stop_after_a_second_decision(setback, later_ms))
        });
    }
}

#[test]
fn snapshots_with_unset_clocks_are_stopped_though_their_log_has_outgrown_the_forgotten_one() {
    stop_after_a_second_decision(Setback::Snapshots(ResumedClocks::Stale), 1000);
}

#[test]
fn snapshots_with_unset_clocks_are_stopped_though_the_decision_is_all_that_they_have_forgotten() {
    assert_whole_after_a_restore(stop_after_a_second_decision(Setback::Snapshots(ResumedClocks::Stale), 0));
}

#[test]
fn a_restore_leaves_nothing_split_that_snapshots_with_unset_clocks_have_decided_again() {
    assert_whole_after_a_restore(stop_after_a_second_decision(
        Setback::Snapshots(ResumedClocks::Stale),
        1000,
    ));
}

/// No process of the group or its archives can tell that anything has happened, so the lead stays the same.
#[test]
fn a_second_decision_ends_in_a_stop_and_a_restore_though_the_archives_go_on_from_snapshots_too() {
    tell_each([0, 1000], |later_ms| {
        let (scene, _) = go_back_into_a_link(
            Setback::Snapshots(ResumedClocks::Stale),
            Strike::Resumed(3),
            later_ms,
            &[CASH],
        );
        assert_whole_after_a_restore(stop_when_cash_returns(scene));
    });
}

/// By then its leader has heard the builder group's later marks, which are of the same lead.
#[test]
fn the_ledger_that_has_shown_a_second_decision_still_knows_of_it_after_a_restart() {
    let setback = Setback::Snapshots(ResumedClocks::Stale);
    let (mut scene, _) = go_back_into_a_link(setback, Strike::Resumed(3), 1000, &[CASH]);
    scene.story.wait_ms(5000);
    boot(&mut scene.story, &[CASH]);
    scene.story.wait_ms(3000);
    kill(&mut scene.story, &[CASH]);
    assert_whole_after_a_restore(stop_when_cash_returns(scene));
}

fn stop_long_after_a_second_decision(strike: Strike) {
    let mut scene = decide_again(Setback::Snapshots(ResumedClocks::Stale), strike, 0);
    scene.story.wait_ms(600_000);
    assert_whole_after_a_restore(stop_when_cash_returns(scene));
}

#[test]
fn a_second_decision_is_noticed_after_checkpoints_have_replaced_it() {
    stop_long_after_a_second_decision(Strike::PutBack(3));
}

#[test]
fn a_second_decision_in_the_middle_of_a_lead_is_noticed_after_checkpoints_have_replaced_it() {
    stop_long_after_a_second_decision(Strike::Resumed(3));
}

#[test]
fn a_second_decision_is_noticed_though_the_sound_copies_of_its_fingerprint_are_out_of_reach_at_first() {
    let mut scene = decide_again(Setback::Snapshots(ResumedClocks::Stale), Strike::Resumed(3), 0);
    let story = &mut scene.story;
    story.wait_ms(600_000);
    let [first, second, sound] = story.members(BUILDER).try_into().unwrap();
    // After a restart they read it from their disks.
    switch_off(story, &[BUILDER]);
    boot(story, &[BUILDER]);
    story.wait_ms(5000);
    story.kill(sound);
    kill(story, &[ARCHIVES]);
    [first, second].into_iter().for_each(|id| damage(story, id, &[FINGERPRINTS]));
    story.wait_ms(5000);
    boot(story, &[CASH]);
    story.wait_ms(10_000);
    assert_eq!(story.replica(first).unwrap().stoppage, None, "the story needs a mark that cannot be judged");
    story.boot(sound);
    boot(story, &[ARCHIVES]);
    story.wait_ms(20_000);
    assert!(has_stopped(story, BUILDER), "it goes on");
}

#[test]
fn a_ledger_on_snapshots_calls_no_payment_unknown_though_all_archives_are_put_back_too() {
    let mut scene = Scene::start();
    let (singles, _) = scene.trade();
    scene.go_back(&[CASH], Setback::Snapshots(ResumedClocks::Stale), Strike::PutBack(3));
    // Otherwise it is a matter of chance whether the builder group's mark comes before the question.
    scene.story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
    scene.restart_the_gateways();
    scene.assert_no_status(&singles);
}

#[test]
fn a_link_that_was_decided_again_ends_in_a_stop_though_its_ledger_is_down_for_many_leads() {
    let Scene { mut story, .. } = decide_again(Setback::OldDisks, Strike::PutBack(3), 0);
    outlast_the_remembered_leads(&mut story);
    boot(&mut story, &[CASH]);
    story.wait_ms(3000);
    assert!(has_stopped(&story, BUILDER), "it goes on");
    assert_whole_after_a_restore(story);
}
