//! The simulator's seeds, as every change must pass them.

use std::thread;

use clap::ValueEnum;
use sb_host::Point;
use sb_protocol::Reason;
use sb_sim::{Change, Ending, FaultKind, Focus, LiarRole, Lie, Tally, run, run_many};

/// Runs `seeds`, all of which must pass.
fn pass(seeds: impl Iterator<Item = u64> + Send, focus: &Focus) -> Tally {
    let (mut tally, mut failures) = (Tally::default(), String::new());
    run_many(seeds, focus, thread::available_parallelism().map_or(1, usize::from), |outcome| {
        failures += &outcome.to_string();
        tally.add(outcome.tally);
    });
    assert!(failures.is_empty(), "replay with `superbuilder sim --verbose --seed`:\n{failures}");
    tally
}

#[test]
fn hundreds_of_seeds_pass_and_reach_the_rare_paths() {
    let tally = pass(0..400, &Focus::default());
    // Too few of these seeds lose a link. The test of disasters requires it.
    for point in Point::ALL.iter().filter(|&&point| point != Point::LostLink) {
        assert!(tally.points.contains_key(point), "{point:?} was never reached");
    }
    // Only a ledger's own rules can be broken.
    for reason in Reason::ALL.iter().filter(|&&reason| reason != Reason::RuleBroken) {
        assert!(tally.failures.contains_key(reason), "nothing failed as {reason:?}");
    }
    for change in Change::value_variants() {
        assert!(tally.changes.contains_key(change), "{change:?} was never made");
    }
    for lie in Lie::value_variants() {
        assert!(tally.lies.contains_key(lie), "{lie:?} was never told");
    }
    assert_eq!(tally.actions.len(), 15, "every action lands: {:?}", tally.actions);
    assert!(tally.healthy_singles.count() > tally.transactions / 10 && tally.pruned_statuses > 0, "{tally}");
}

#[test]
fn seeds_pass_when_peers_see_a_process_end() {
    pass(400..500, &Focus { hang_ups: true, ..Focus::default() });
}

#[test]
fn the_seeds_that_ever_failed_pass() {
    let lines = include_str!("failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let seeds = lines.flat_map(str::split_whitespace).map(|seed| seed.parse().expect("a seed"));
    // Each new kind of fault shifts what a seed draws after it, so each is also run as it was found.
    for fault_kinds in FaultKind::CutLeader as usize..=FaultKind::value_variants().len() {
        pass(seeds.clone(), &Focus { fault_kinds: Some(fault_kinds), ..Focus::default() });
    }
    pass(seeds, &Focus::default());
}

#[test]
fn a_builder_group_that_stalls_the_ledgers_holds_up_no_other() {
    let (liar, lies) = (Some(LiarRole::Builder), Some(vec![Lie::Stall]));
    let tally =
        pass(0..8, &Focus { faults: Some(Vec::new()), delay_ms: Some(0), liar, lies, ..Focus::default() });
    assert!(tally.healthy_bundles[&1000].count() > 50, "{tally}");
}

#[test]
fn a_disk_from_just_after_an_override_does_not_split_its_group() {
    let changes = vec![Change::Override; 3];
    pass(
        0..40,
        &Focus { faults: Some(vec![FaultKind::RollBack]), changes: Some(changes), ..Focus::default() },
    );
}

#[test]
fn a_group_that_loses_most_of_its_disks_never_goes_back_in_silence() {
    let focus =
        Focus { faults: Some(Vec::new()), changes: Some(Vec::new()), disaster: true, ..Focus::default() };
    let tally = pass(0..100, &focus);
    assert!(tally.points.contains_key(&Point::LostLink), "{tally}");
    for ending in Ending::value_variants().iter().filter(|&&ending| ending != Ending::Unknowable) {
        assert!(tally.disasters.contains_key(ending), "no disaster ended as {ending:?}: {tally}");
    }
}

#[test]
fn planned_changes_miss_no_slot() {
    let changes = vec![Change::RestartInTurn, Change::AddReplicas, Change::RestartInTurn, Change::AddLedger];
    pass(0..24, &Focus { faults: Some(Vec::new()), changes: Some(changes), ..Focus::default() });
}

#[test]
fn a_leader_that_is_cut_off_from_its_callers_costs_a_bundle_one_slot() {
    let faults = Some(vec![FaultKind::CutLeader]);
    let tally =
        pass(0..24, &Focus { faults, changes: Some(Vec::new()), delay_ms: Some(0), ..Focus::default() });
    let waits = &tally.healthy_bundles[&1000];
    assert!(waits.count() > 500 && waits.longest_ms() < 2500, "{tally}");
}

#[test]
fn failing_leaders_leave_slack_under_two_seconds_at_20_ms_each_way() {
    use FaultKind::{BadLink, CrashAtPoint, Cut, Pause, PowerLoss, SlowChecks, SlowDisk};
    let faults = vec![CrashAtPoint, PowerLoss, Pause, Cut, BadLink, SlowDisk, SlowChecks];
    let focus =
        Focus { faults: Some(faults), changes: Some(Vec::new()), delay_ms: Some(20), ..Focus::default() };
    let singles = pass(0..200, &focus).healthy_singles;
    assert!(singles.count_from(1500) < singles.count() / 2000, "{singles}");
}

#[test]
fn one_seed_gives_one_run() {
    let outcomes: Vec<_> =
        (0..4).map(|seed| (run(seed, &Focus::default()), run(seed, &Focus::default()))).collect();
    outcomes.iter().for_each(|(first, second)| assert_eq!(first, second));
    let lying = Focus { liar: Some(LiarRole::Ledger), ..Focus::default() };
    assert_eq!(run(0, &lying), run(0, &lying));
    assert_ne!(outcomes[0].0.trace, outcomes[1].0.trace);
}

#[test]
fn service_is_normal_within_30_s_of_any_wrong_clocks() {
    // In seed 258 a builder group that is ahead saves bundles from wallets as wrong, and cannot land them.
    pass((0..40).chain([258]), &Focus { wrong_clocks: true, faults: Some(Vec::new()), ..Focus::default() });
    pass(40..60, &Focus { wrong_clocks: true, ..Focus::default() });
}

#[test]
fn no_liar_closes_the_way_back_from_wrong_clocks() {
    for liar in [LiarRole::Ledger, LiarRole::Builder] {
        pass(
            0..12,
            &Focus { wrong_clocks: true, faults: Some(Vec::new()), liar: Some(liar), ..Focus::default() },
        );
    }
}
