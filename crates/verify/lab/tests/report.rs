//! The report's figures, from samples whose answers are known.

use sb_audit::Verdict;
use sb_lab::{
    capacity::{Goal, next_rate},
    clock::Schedule,
    driver::{Fate, Sample},
    report::{BusyReadings, ByRole, Costs, Findings, Report, Role, Spread, Struck},
    scenario::{Effect, Overrides, Scenario},
};
use sb_protocol::{NodeId, Reason};

const ZERO_US: u64 = 1_000_000_000;
const FILE: &str = r#"
name = "<script>"
warmup_s = 1
duration_s = 20

[network]
payments = 2

[[traffic]]
name = "tills.north"
steps = ["pay"]
rate = 1

[expect]
"#;

fn sample(due_ms: i64, wait_ms: u32, fate: Fate, ledgers: &[u16]) -> Sample {
    let due_us = ZERO_US.strict_add_signed(due_ms * 1000);
    Sample { due_us, ack_us: Some(1_000), wait_us: wait_ms * 1000, stream: 0, fate, ledgers: ledgers.into() }
}

fn report(bounds: &str, samples: Vec<Sample>, struck: Vec<Struck>) -> Report {
    report_of(
        bounds,
        Findings {
            samples: vec![samples],
            struck,
            signature_check: sb_lab::driver::SignatureCheck { cost_us: 40.0, is_vector: false },
            ..Findings::default()
        },
    )
}

fn report_of(bounds: &str, findings: Findings) -> Report {
    let scenario = Scenario::parse(&format!("{FILE}{bounds}"), &Overrides::default()).unwrap();
    let schedule = Schedule::not_before(ZERO_US - 1_000_000, &scenario);
    Report::new(&scenario, 1, schedule, findings)
}

fn kill(node: &str, at_s: f64, undone_s: f64, recovered_after_s: Option<f64>) -> Struck {
    let node: NodeId = node.parse().unwrap();
    let recovered_after_s = [(node, recovered_after_s)].into();
    Struck { at_s, effect: Effect::Kill, nodes: vec![node], undone_s, recovered_after_s, skew_ms: None }
}

#[test]
fn percentiles_are_exact_and_leave_out_the_warm_up() {
    let timed = (1..=1000).map(|wait_ms| sample(i64::from(wait_ms), wait_ms, Fate::Applied, &[0]));
    let singles = report("", timed.chain([sample(-1, 9_000, Fate::Applied, &[0])]).collect(), vec![]).singles;
    assert_eq!(singles.sent, 1000);
    assert_eq!(
        [singles.p50_ms, singles.p99_ms, singles.p999_ms, singles.max_ms],
        [500.0, 990.0, 999.0, 1000.0].map(Some)
    );
}

#[test]
fn every_fate_is_counted_once() {
    let fates = [Fate::Applied, Fate::Failed(Reason::SoldOut), Fate::Refused, Fate::Unanswered, Fate::Lost];
    let report = report(
        "",
        (1..).zip(fates).map(|(wait_ms, fate)| sample(0, wait_ms, fate, &[0, 1])).collect(),
        vec![],
    );
    let bundles = &report.bundles;
    assert_eq!(
        [bundles.sent, bundles.applied, bundles.failed, bundles.refused, bundles.lost],
        [5, 1, 1, 2, 1]
    );
    assert_eq!((bundles.max_ms, bundles.applied_p99_ms), (Some(2.0), Some(1.0)));
    assert_eq!(["sold_out", "expired", "held"].map(|reason| report.failures[reason]), [1, 0, 0]);
    assert_eq!(
        (report.offered_per_s, report.final_per_s, report.signature_floor_us),
        (0.25, 0.1, Some(120.0))
    );
}

#[test]
fn a_late_transaction_is_not_lost_and_fails_the_run_even_in_the_warm_up() {
    let report_at = |due_ms| report("", vec![sample(due_ms, 1, Fate::Late, &[0, 1])], vec![]);
    let Report { bundles, ok, .. } = report_at(0);
    assert_eq!((bundles.sent, bundles.late, bundles.lost, bundles.refused, ok), (1, 1, 0, 0, false));
    assert!(report_at(-1).shows_a_defect() && !report_at(-1).ok);
}

#[test]
fn a_bad_moment_shows_in_the_worst_five_seconds_wherever_it_falls() {
    let wait_ms = |due_ms| if (4_960..5_040).contains(&due_ms) { 3_000 } else { 100 };
    let report = report(
        "",
        (0..20_000).map(|due_ms| sample(due_ms, wait_ms(due_ms), Fate::Applied, &[0])).collect(),
        vec![],
    );
    assert_eq!((report.singles.p99_ms, report.singles.worst_5s_p99_ms), (Some(100.0), Some(3_000.0)));
    assert_eq!([3, 4].map(|second| report.timeline[second].singles_p99_ms), [Some(100.0), Some(3_000.0)]);
    assert_eq!([0, 1, 7].map(|second| report.timeline[second].finals), [900, 1_000, 1_040]);
}

#[test]
fn a_ledger_is_healthy_while_a_majority_is_untouched_and_caught_up() {
    let healthy_seconds = |ledgers: &[u16], struck: &[Struck]| -> Vec<i64> {
        let is_healthy = |&second: &i64| {
            let report =
                report("", vec![sample(second * 1000 + 500, 1, Fate::Applied, ledgers)], struck.to_vec());
            report.healthy_singles.sent + report.healthy_bundles.sent == 1
        };
        (0..20).filter(is_healthy).collect()
    };
    let always: Vec<i64> = (0..20).collect();
    let minority = [kill("payments-0/0", 5.0, 9.0, Some(1.0)), kill("payments-0/0", 6.0, 7.0, Some(3.0))];
    assert_eq!(healthy_seconds(&[0], &minority), always);
    let builder = ["builder-0/0", "builder-0/1"].map(|node| kill(node, 5.0, 9.0, Some(1.0)));
    assert_eq!(healthy_seconds(&[0, 1], &builder), always);
    let majority = [kill("payments-0/0", 1.0, 2.0, None), kill("payments-0/2", 5.0, 9.0, Some(4.0))];
    assert_eq!(healthy_seconds(&[1], &majority), always);
    assert_eq!(healthy_seconds(&[1, 0], &majority), [0, 1, 2, 15, 16, 17, 18, 19]);
}

#[test]
fn a_bound_holds_only_on_a_value_within_it() {
    let passes = |bound| report(bound, vec![sample(0, 700, Fate::Applied, &[0])], vec![]).ok;
    assert!(passes("'singles.p99_ms' = 700") && passes("'traffic.tills.north.applied' = { min = 1 }"));
    assert!(!passes("'singles.p99_ms' = 699.9") && !passes("'singles.applied' = { min = 2, max = 3 }"));
    assert!(!passes("'bundles.p99_ms' = 700"), "no bundle was sent, so the field has no value");
}

#[test]
fn the_page_marks_the_faults_and_escapes_names() {
    let page =
        report("", vec![sample(0, 700, Fate::Applied, &[0])], vec![kill("payments-1/2", 5.0, 9.0, None)])
            .html()
            .to_string();
    assert!(page.contains("<title>kill payments-1/2 at 5 s</title>"));
    assert!(!page.contains("<script>"));
}

#[test]
fn the_search_closes_in_on_the_capacity_from_either_side() {
    let goal = Goal { p99_ms: 2_000.0, within_percent: 5.0, max_rate: None };
    for capacity in [700.0, 8_000.0, 181_000.0] {
        let mut tried = Vec::new();
        while let Some(rate) = next_rate(8_000.0, &tried, goal) {
            tried.push((rate, rate <= capacity));
        }
        let best = tried.iter().filter(|trial| trial.1).map(|trial| trial.0).fold(0.0, f64::max);
        assert!(best * 1.05 >= capacity && tried.len() <= 11, "{tried:?}");
    }
    let capped = Goal { max_rate: Some(10_000.0), ..goal };
    assert_eq!(next_rate(8_000.0, &[(8_000.0, true)], capped), Some(10_000.0));
    assert_eq!(next_rate(8_000.0, &[(8_000.0, true), (10_000.0, true)], capped), None);
}

#[test]
fn what_was_not_checked_is_no_pass_unless_it_was_pruned() {
    let last_line = |text: String| text.lines().last().unwrap().to_owned();
    let judge = |verdict: Verdict| {
        let said = last_line(verdict.to_string());
        let report = report_of("", Findings { verdict, ..Findings::default() });
        (report.ok, last_line(report.to_string()).split(':').next().unwrap().to_owned(), said)
    };
    let some = || [("blocks".to_owned(), 3)].into();

    let (ok, word, said) = judge(Verdict::default());
    assert!(ok && word == "PASSED" && said.ends_with("0 violations"));
    let (ok, word, said) = judge(Verdict { pruned: some(), ..Verdict::default() });
    assert!(ok && [word, said].iter().all(|it| it.ends_with("BUT PRUNED HISTORY WAS NOT CHECKED")));
    let (ok, word, said) = judge(Verdict { unchecked: some(), pruned: some(), ..Verdict::default() });
    assert!(
        !ok && word.starts_with("FAILED")
            && [word, said].iter().all(|it| it.ends_with("NOT ALL WAS CHECKED"))
    );
}

#[test]
fn core_threads_and_bytes_written_are_given_by_role() {
    let core_s = [
        (Role::Ledger, "payments-0/0", 1.0),
        (Role::Ledger, "payments-1/0", 3.0),
        (Role::Builder, "builder-0/0", 2.0),
    ];
    let core_s = core_s.map(|(role, node, used_s)| ((role, node.parse().unwrap()), used_s)).into();
    let costs = Costs {
        written_mb: ByRole { ledger: 0.006, builder: 0.002, gateway: 0.0, archive: 0.0, driver: 5.0 },
        busy: BusyReadings { duration_s: 4.0, core_s, ..BusyReadings::default() },
        ..Costs::default()
    };
    let samples = vec![vec![sample(0, 700, Fate::Applied, &[0]), sample(1, 700, Fate::Applied, &[1])]];
    let report = report_of("", Findings { samples, costs: Some(costs), ..Findings::default() });
    let written = ["ledger", "builder", "all"].map(|whose| report.written_bytes_per_tx[whose]);
    assert_eq!(written, [3_000.0, 1_000.0, 4_000.0].map(Some));
    let busy = report.busy.unwrap();
    assert_eq!(busy.core_percent[&Role::Ledger], Spread { mean: 50.0, max: 75.0 });
    assert_eq!(Vec::from_iter(busy.nodes.into_values()), [50.0, 25.0, 75.0]);
    let busiest: Vec<_> = busy.busiest.iter().map(|thread| thread.node.to_string()).collect();
    assert_eq!(busiest, ["payments-1/0", "builder-0/0", "payments-0/0"]);
}

#[test]
fn throughput_counts_what_ends_in_the_timed_seconds_whenever_it_was_due() {
    let samples = vec![
        sample(-500, 700, Fate::Applied, &[0, 1]),
        sample(-500, 100, Fate::Applied, &[0, 1]),
        sample(100, 700, Fate::Applied, &[0, 1]),
        sample(100, 5, Fate::Refused, &[0, 1]),
        sample(100, 700, Fate::Applied, &[0]),
        sample(19_900, 700, Fate::Applied, &[0]),
    ];
    let report = report("", samples, Vec::new());
    assert_eq!([report.bundles.throughput_per_s, report.singles.throughput_per_s], [0.1, 0.05]);
    assert_eq!(report.throughput_per_s, 0.15);
}

#[test]
fn a_read_that_fails_is_counted_and_has_no_wait() {
    let read = |due_us, wait_us| sb_lab::driver::ReadSample { due_us, wait_us };
    let reads = vec![
        read(ZERO_US - 1, None),
        read(ZERO_US, Some(2_000)),
        read(ZERO_US, Some(9_000)),
        read(ZERO_US, None),
    ];
    let report = report_of("'reads.failed' = 0", Findings { reads, ..Findings::default() });
    assert_eq!((report.reads.sent, report.reads.failed, report.ok), (3, 1, false));
    assert_eq!([report.reads.p50_ms, report.reads.p99_ms], [Some(2.0), Some(9.0)]);
}
