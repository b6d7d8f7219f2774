//! The simulator's seeds, as every change must pass them.

use std::{collections::BTreeMap, fmt::Debug, thread};

use clap::{Args, Command, FromArgMatches, ValueEnum};
use sb_host::Point;
use sb_protocol::{Reason, format::Format};
use sb_sim::{Change, Ending, FaultKind, Focus, LiarRole, Lie, StoreFault, Story, Tally, run, run_many};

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

/// Runs the first `count` seeds, and then more for as long as something is `unreached`. Any change to the nodes
/// redraws the seeds, so no path may hang on the few that reach it today. All of them must pass.
fn pass_and_reach(count: u64, focus: &Focus, unreached: impl Fn(&Tally) -> Vec<String>) -> Tally {
    let mut tally = pass(0..count, focus);
    while !unreached(&tally).is_empty() && tally.seeds < 5 * count {
        tally.add(pass(tally.seeds..tally.seeds + count / 4, focus));
    }
    assert_eq!(unreached(&tally), [""; 0], "never reached: {tally}");
    tally
}

/// Those of `all` that were never counted, but for any `excused`.
fn lacking<K: Ord + Debug>(all: &[K], excused: &[K], counts: &BTreeMap<K, u64>) -> Vec<String> {
    let lacking = all.iter().filter(|it| !excused.contains(it) && !counts.contains_key(it));
    lacking.map(|it| format!("{it:?}")).collect()
}

#[test]
fn hundreds_of_seeds_pass_and_reach_the_rare_paths() {
    let tally = pass_and_reach(400, &Focus::default(), |tally| {
        [
            // Only a network from before archives has lost links, or bundles that failed as `overridden`.
            lacking(Point::ALL, &[Point::LostLink], &tally.points),
            // Only a ledger's own rules can be broken.
            // Few have enough open parts for a single to be `too_busy`: see the ledger's `false_held.rs`.
            // Gateways bring back the singles that would be `lost`, but for the seeds below that damage their tails.
            // Few land enough references to fill their room: see the stories in `references.rs`.
            lacking(
                Reason::ALL,
                &[
                    Reason::TooManyReferences,
                    Reason::RuleBroken,
                    Reason::Overridden,
                    Reason::TooBusy,
                    Reason::Lost,
                ],
                &tally.failures,
            ),
            lacking(Change::value_variants(), &[], &tally.changes),
            lacking(Lie::value_variants(), &[], &tally.lies),
        ]
        .concat()
    });
    assert_eq!(tally.actions.len(), 31, "every action lands: {:?}", tally.actions);
    assert!(tally.healthy_singles.count() > tally.transactions / 10 && tally.pruned_statuses > 0, "{tally}");
}

#[test]
fn seeds_pass_with_a_rush_that_is_one_link() {
    pass(0..16, &Focus { rush: true, ..Focus::default() });
}

#[test]
fn seeds_pass_with_a_rush_that_meets_rounds() {
    pass(16..20, &Focus { rush: true, round_ms: Some(40), ..Focus::default() });
}

#[test]
fn rounds_tell_an_outcome_within_a_few_commits_while_all_is_well() {
    let tally = pass(0..8, &focus_of("--round-ms 40 --delay-ms 0 --faults --changes".split(' ')));
    let waits = &tally.bundles_in_rounds;
    assert!(waits.count() > 100 && waits.count_from(200) == 0, "{tally}");
}

#[test]
fn a_slow_ledger_leaves_the_other_ledgers_bundles_as_quick_as_they_were() {
    let tally =
        pass(0..12, &focus_of("--slow-ledger --round-ms 40 --delay-ms 0 --liar nobody --changes".split(' ')));
    let waits = &tally.bundles_beside_slow_ledger;
    assert!(waits.count() > 20 && waits.count_from(200) < waits.count() / 10, "{tally}");
}

#[test]
fn rounds_are_switched_and_lost_to_a_second_builder_group_under_faults() {
    let tally =
        pass(0..12, &focus_of("--round-ms 40 --changes set-rounds,set-rounds,add-builder".split(' ')));
    assert_eq!(tally.changes, [(Change::SetRounds, 24), (Change::AddBuilder, 12)].into());
}

#[test]
fn seeds_pass_when_peers_see_a_process_end() {
    pass(400..500, &Focus { hang_ups: true, ..Focus::default() });
}

#[test]
fn seeds_pass_in_a_network_that_has_yet_to_be_switched() {
    pass(500..540, &Focus { format: Some(Format::OLDEST_RUN), ..Focus::default() });
}

#[test]
fn seeds_pass_while_their_history_moves() {
    for (seeds, format) in [(540..572, None), (572..580, Some(Format::OLDEST_RUN))] {
        pass(seeds, &Focus { keep_bytes: Some(1000), format, ..Focus::default() });
    }
}

#[test]
fn seeds_come_to_rest_while_their_history_store_fails() {
    pass(
        580..612,
        &Focus { keep_bytes: Some(1000), failing_store: Some(StoreFault::Down), ..Focus::default() },
    );
}

#[test]
fn no_fault_of_the_store_keeps_an_outage_a_retention_an_override_or_a_restore_from_ending() {
    let mut first = 620;
    thread::scope(|scope| {
        for fault in ["down", "hung", "emptied", "rotten"] {
            for beside in [
                "--long-outage",
                "--long-outage --format 11 --round-ms 0",
                "--long-outage --retention-s 4",
                "--changes override,override",
                "--changes override,restore",
            ] {
                let options = format!("--keep-bytes 1000 --failing-store {fault} {beside}");
                // A failure names its thread, and so the options with which to replay it.
                let named = thread::Builder::new().name(options.clone());
                named
                    .spawn_scoped(scope, move || pass(first..first + 3, &focus_of(options.split(' '))))
                    .unwrap();
                first += 3;
            }
        }
    });
}

/// The seeds of each line of `failed-seeds.txt`, and the options with which they were found.
fn failed_seeds() -> impl Iterator<Item = (Vec<u64>, Vec<&'static str>)> {
    include_str!("failed-seeds.txt").lines().filter(|line| !line.starts_with('#')).map(|line| {
        let (seeds, options) = line.split_at(line.find("--").unwrap_or(line.len()));
        let seeds = seeds.split_whitespace().map(|seed| seed.parse().expect("a seed"));
        (seeds.collect(), options.split_whitespace().collect())
    })
}

#[test]
fn the_seeds_that_ever_failed_pass() {
    let seeds: Vec<_> = failed_seeds().filter(|it| it.1.is_empty()).flat_map(|it| it.0).collect();
    // Each new kind of fault shifts what a seed draws after it, so each is also run as it was found.
    for fault_kinds in FaultKind::CutLeader as usize..FaultKind::value_variants().len() {
        pass(seeds.iter().copied(), &Focus { fault_kinds: Some(fault_kinds), ..Focus::default() });
    }
    pass(seeds.iter().copied(), &focus_of([]));
    // Half of them draw several builder groups, and so no rounds.
    pass(seeds.into_iter(), &focus_of(["--round-ms", "40"]));
}

#[test]
fn the_seeds_that_ever_failed_with_options_pass() {
    thread::scope(|scope| {
        for (seeds, options) in failed_seeds().filter(|it| !it.1.is_empty()) {
            // Most were found without rounds, but their bugs must not return with them either.
            let focus = focus_of(options.iter().copied());
            for round_ms in focus.round_ms.map_or(vec![0, Story::ROUND_MS], |it| vec![it]) {
                let (seeds, focus) = (seeds.clone(), Focus { round_ms: Some(round_ms), ..focus.clone() });
                // A failure names its thread, and so the options with which to replay it.
                let named = thread::Builder::new()
                    .name(format!("{}, with rounds of {round_ms} ms", options.join(" ")));
                named.spawn_scoped(scope, move || pass(seeds.into_iter(), &focus)).unwrap();
            }
        }
    });
}

/// What these options of `superbuilder sim` ask for. A seed that was found without EVM ledgers gets none.
fn focus_of<'a>(options: impl IntoIterator<Item = &'a str>) -> Focus {
    let matches = Focus::augment_args(Command::new("sim").no_binary_name(true)).get_matches_from(options);
    let focus = Focus::from_arg_matches(&matches).expect("they have been parsed");
    Focus { evm: focus.evm.or(Some(false)), ..focus }
}

#[test]
fn every_outcome_arrives_though_a_builder_group_that_has_lied_is_overridden() {
    pass([996_800_081].into_iter(), &focus_of("--liar builder --changes override,add-ledger".split(' ')));
}

#[test]
fn no_group_is_stopped_by_restarts_while_its_machines_are_replaced() {
    let faults = Some(vec![FaultKind::Kill, FaultKind::PowerLoss, FaultKind::CrashAtPoint]);
    pass(0..24, &Focus { faults, changes: Some(vec![Change::ReplaceMachine; 2]), ..Focus::default() });
}

#[test]
fn changes_are_made_under_wrong_clocks() {
    let changes = Some(vec![Change::ReplaceMachine, Change::AddLedger]);
    let tally = pass(0..8, &Focus { wrong_clocks: true, changes, ..Focus::default() });
    assert_eq!(tally.changes, [(Change::ReplaceMachine, 8), (Change::AddLedger, 8)].into());
}

#[test]
fn a_builder_group_that_stalls_the_ledgers_holds_up_no_other() {
    for lie in [Lie::Stall, Lie::NeverEnd] {
        let (liar, lies) = (Some(LiarRole::Builder), Some(vec![lie]));
        let tally = pass(
            0..8,
            &Focus { faults: Some(Vec::new()), delay_ms: Some(0), liar, lies, ..Focus::default() },
        );
        assert!(tally.healthy_bundles[&1000].count() > 50, "{tally}");
    }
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
    pass_and_reach(100, &focus, |tally| {
        lacking(Ending::value_variants(), &[Ending::Unknowable], &tally.disasters)
    });
}

#[test]
fn overrides_lose_only_listed_singles_while_archives_fail_and_are_replaced() {
    let focus =
        focus_of("--changes override,replace-archive,override --archive-faults-percent 40".split(' '));
    pass(0..40, &focus);
    // With tails, an override alone loses none.
    let focus = Focus { damaged_tails: true, ..focus };
    pass_and_reach(40, &focus, |tally| lacking(&[Reason::Lost], &[], &tally.failures));
}

#[test]
fn restores_split_no_bundle_and_lose_nothing_before_their_cut() {
    let tally = pass(0..32, &focus_of("--changes override,restore,restore".split(' ')));
    assert_eq!(tally.changes[&Change::Restore], 64);
}

#[test]
fn keys_change_beside_faults_overrides_and_restores() {
    let tally = pass(0..12, &focus_of("--changes change-key,override,change-key,restore".split(' ')));
    assert_eq!(tally.changes[&Change::ChangeKey], 24);
}

#[test]
fn a_ledger_leaves_beside_faults_and_the_rest_go_on_changing() {
    let tally = pass(0..16, &focus_of("--changes add-ledger,leave,override,change-key".split(' ')));
    assert_eq!(tally.changes[&Change::Leave], 16);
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
    assert!(singles.count_from(1500) < singles.count() / 2000, "the slack is too small: {singles}");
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
