//! Scenarios on real processes. They assert outcomes and never speed.

#![allow(clippy::print_stdout, reason = "a test may panic")]

use std::{
    fs,
    process::{Command, Output},
};

use serde_json::Value;

const NETWORK: &str = r#"
seed = 1
warmup_s = 1

[network]
payments = 2
ticketing = 1
loyalty = 1
accounts = 20_000
users = 2000
merchants = 10

[[traffic]]
name = "tills"
steps = ["pay"]
rate = 100
resend = 0.1
invalid = 0.05
watch = 0.05

[[traffic]]
name = "checkout"
steps = ["pay", "ticket", "earn"]
rate = 100
resend = 0.1
invalid = 0.05
watch = 0.05
"#;

/// The command's output and its report. Whatever it leaves among the temporary files is removed.
fn superbuilder(command: &str, more_tables: &str, arguments: &[&str]) -> (Output, Value) {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("scenario.toml"), format!("{NETWORK}{more_tables}")).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_superbuilder"))
        .args([command, "scenario.toml", "--report", "report.json"])
        .args(arguments)
        .current_dir(&folder)
        .env("TMPDIR", folder.path())
        .output()
        .unwrap();
    println!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout));
    let report =
        fs::read(folder.path().join("report.json")).map(|json| serde_json::from_slice(&json).unwrap());
    if output.status.success() {
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 2, "it tidies up after itself");
    }
    (output, report.unwrap_or_default())
}

/// The report of a run that kept every promise, lost nothing, and got some of each kind through.
fn passing_run(duration_s: u32, more_tables: &str) -> Value {
    passing_run_with(more_tables, &["--set", &format!("duration_s={duration_s}")])
}

fn passing_run_with(more_tables: &str, arguments: &[&str]) -> Value {
    let (output, report) = superbuilder("run", more_tables, arguments);
    assert_eq!(output.status.code(), Some(0));
    assert_eq!((&report["ok"], &report["violations"]), (&true.into(), &Value::Array(Vec::new())));
    assert_eq!(report["warnings"], Value::Array(Vec::new()), "each fault struck, and each node recovered");
    for kind in ["singles", "bundles"] {
        assert_eq!(report[kind]["lost"], 0);
        assert!(count(&report[kind]["applied"]) > 0);
    }
    report
}

fn count(figure: &Value) -> u64 {
    figure.as_u64().unwrap()
}

/// What each fault did and to how many nodes, in alphabetical order.
fn faults(report: &Value) -> Vec<(&str, usize)> {
    let all = report["faults"].as_array().unwrap().iter();
    let mut faults: Vec<_> =
        all.map(|fault| (fault["do"].as_str().unwrap(), fault["nodes"].as_array().unwrap().len())).collect();
    faults.sort_unstable();
    faults
}

#[test]
fn groups_that_lose_every_disk_come_back_from_the_archives() {
    let report = passing_run(
        25,
        r#"
        [[fault]]
        at_s = 1.3
        do = "wipe"
        target = "ticketing-0:all"
        for_s = 1

        [[fault]]
        at_s = 4
        do = "override"
        target = "ticketing-0:0"

        [[fault]]
        at_s = 12.05
        do = "wipe"
        target = "builder-0:all"
        for_s = 1

        [[fault]]
        at_s = 15
        do = "override"
        target = "builder-0:any"

        [[fault]]
        at_s = 22
        do = "wipe"
        target = "archive-0:any"
        for_s = 1
        "#,
    );
    assert_eq!(faults(&report), [("override", 1), ("override", 1), ("wipe", 1), ("wipe", 3), ("wipe", 3)]);
    assert_eq!(report["bundles"]["failed"], 0);
}

#[test]
fn a_slow_ledgers_bundles_wait_and_then_land() {
    pause_a_ledger_before_its_vote("after_hold", 40);
}

#[test]
fn a_slow_ledgers_bundles_wait_and_then_land_without_rounds() {
    pause_a_ledger_before_its_vote("after_seal", 0);
}

fn pause_a_ledger_before_its_vote(when: &str, round_ms: u64) {
    let fault =
        format!("[[fault]]\nat_s = 1\ndo = 'pause'\ntarget = 'payments-0:all'\nwhen = '{when}'\nfor_s = 3\n");
    let report = passing_run_with(
        &fault,
        &["--set", "duration_s=12", "--set", &format!("network.round_ms={round_ms}")],
    );
    assert_eq!(faults(&report), [("pause", 3)]);
    assert_eq!(report["bundles"]["failed"], 0);
    assert!(
        count(&report["ledgers"]["payments-0"]["longest_gap_ms"]) >= 2_500,
        "the ledger really stood still"
    );
    assert!(
        count(&report["nodes"]["ledger"]["points"]["void_part"]) > 0,
        "its parts were void, and linked again"
    );
    assert!(count(&report["healthy_singles"]["sent"]) < count(&report["singles"]["sent"]));
}

#[test]
fn a_builder_that_crashes_mid_slot_lands_nothing_twice_or_by_half() {
    let report = passing_run(
        12,
        r#"
        [[fault]]
        at_s = 1
        do = "crash_mid_slot"
        target = "builder-0:leader"
        for_s = 2
        "#,
    );
    assert_eq!(faults(&report), [("crash_mid_slot", 1)]);
    assert_eq!(report["bundles"]["failed"], 0);
    assert!(
        count(&report["nodes"]["builder"]["points"]["offered_again"]) > 0,
        "the link was open when it died"
    );
    assert_eq!(report["healthy_bundles"], report["bundles"], "a builder's fault excuses nothing");
}

#[test]
fn leaders_that_die_between_a_links_rounds_land_nothing_twice_or_by_half() {
    let kill = |(at_s, target, when): (u32, &str, &str)| {
        format!(
            "[[fault]]\nat_s = {at_s}\ndo = 'kill'\ntarget = '{target}:leader'\nwhen = '{when}'\nfor_s = 1\n"
        )
    };
    let kills =
        [(1, "payments-0", "after_hold"), (4, "builder-0", "after_batch"), (8, "builder-0", "after_decide")];
    let settings = ["--set", "duration_s=14"];
    let report = passing_run_with(&kills.map(kill).concat(), &settings);
    assert_eq!(faults(&report), [("kill", 1); 3]);
    assert_eq!(report["bundles"]["failed"], 0);
    assert!(count(&report["elections"]) >= 3);
}

#[test]
fn phones_proxies_and_their_reads_get_past_a_gateway_that_dies() {
    let more_tables = r#"
        [[traffic]]
        name = "arrays"
        steps = ["points"]
        rate = 50

        [[fault]]
        at_s = 1.4
        do = "kill"
        target = "gateway-1"
        for_s = 2

        [[fault]]
        at_s = 4
        do = "pause"
        target = "ticketing-0:all"
        for_s = 1
        "#;
    let settings =
        ["duration_s=7", "traffic.tills.via=phone", "traffic.checkout.via=proxy", "traffic.checkout.reads=3"];
    let report = passing_run_with(more_tables, &settings.map(|setting| ["--set", setting]).concat());
    let (traffic, driver, reads) = (&report["traffic"], &report["driver"], &report["reads"]);
    for stream in ["tills", "checkout", "arrays"] {
        let waits = &traffic[stream];
        assert!(count(&waits["applied"]) * 10 > count(&waits["sent"]) * 9, "{stream}");
        assert_eq!((&waits["failed"], &waits["unanswered"]), (&0.into(), &0.into()), "{stream}");
    }
    assert!(count(&driver["connections"]) >= count(&traffic["tills"]["sent"]), "each phone has its own");
    assert!(count(&driver["retried"]) > 0 && count(&driver["resent"]) > 0);
    let orders = count(&traffic["checkout"]["sent"]);
    assert!((orders * 5 / 2..orders * 7 / 2).contains(&count(&reads["sent"])));
    assert!(count(&reads["failed"]) * 2 < count(&reads["sent"]) && count(&driver["reads_checked"]) > 0);
}

#[test]
fn the_last_seats_are_each_sold_and_paid_for_once() {
    let report = passing_run(
        5,
        r#"
        [[event]]
        name = "cup-final"
        ledger = "ticketing-0"
        seats = 150
        price = 120

        [[event]]
        name = "opera"
        ledger = "ticketing-0"
        seats = 10
        numbered = true
        price = 200

        [[traffic]]
        name = "last-seats"
        steps = ["pay", "ticket"]
        rate = 300
        from_s = 0.5
        event = "cup-final"
        watch = 0.05

        [[traffic]]
        name = "front-row"
        steps = ["pay", "ticket", "earn"]
        rate = 100
        from_s = 0.5
        event = "opera"
        "#,
    );
    for (event, stream, seats, reason) in
        [("cup-final", "last-seats", 150, "sold_out"), ("opera", "front-row", 10, "seat_taken")]
    {
        let (sales, buyers) = (&report["events"][event], &report["traffic"][stream]);
        assert_eq!([&sales["sold"], &sales["paid"], &buyers["applied"]].map(count), [seats; 3]);
        assert_eq!(buyers["failed"], report["failures"][reason]);
    }
}

#[test]
fn every_promise_holds_under_every_other_fault() {
    let table = |fault: &&str| format!("[[fault]]\n{}\n", fault.replace("; ", "\n"));
    let tables = [
        "at_s = 0; do = 'loss'; target = 'everything:follower'; percent = 20; for_s = 3",
        "at_s = 0; do = 'veto'; target = 'ticketing-0:all'; percent = 50",
        "at_s = 1; do = 'wipe'; target = 'payments-0:1'; for_s = 1",
        "at_s = 1; do = 'skew'; target = 'builder-0:any'; ms = 3_600_000; for_s = 4",
        "at_s = 2; do = 'corrupt'; target = 'loyalty-0:any'; for_s = 1",
        "at_s = 2; do = 'kill'; target = 'gateway-0'; for_s = 2",
        "at_s = 3; do = 'slow_disk'; target = 'payments-1:majority'; ms = 50; for_s = 2",
        "at_s = 4; do = 'rollback'; target = 'ticketing-0:any'; age_s = 3; for_s = 1",
        "at_s = 5; do = 'pause'; target = 'gateway-1'; for_s = 1; every_s = 2; until_s = 8",
        "at_s = 6; do = 'cut'; target = 'builder-0:all'; from = 'payments-1:all'; one_way = true; for_s = 2",
        "at_s = 7; do = 'cut'; target = 'any-ledger:follower'; for_s = 2",
        "at_s = 8; do = 'delay'; target = 'loyalty-0:all'; ms = 200; for_s = 2",
        "at_s = 11; do = 'kill'; target = 'everything:all'; for_s = 1",
    ];
    let report = passing_run(14, &tables.iter().map(table).collect::<String>());
    let expected = [
        ("corrupt", 1),
        ("cut", 1),
        ("cut", 3),
        ("delay", 3),
        ("kill", 1),
        ("kill", 15),
        ("loss", 5),
        ("pause", 1),
        ("pause", 1),
        ("rollback", 1),
        ("skew", 1),
        ("slow_disk", 2),
        ("veto", 3),
        ("wipe", 1),
    ];
    assert_eq!(faults(&report), expected);
    assert!(count(&report["vetoed_parts"]) > 0, "the vetoes of nodes that were killed later still count");
    assert!(count(&report["driver"]["retried"]) > 0);
}

/// Only the least waits are asserted, which no quick or slow machine can undercut.
#[test]
fn stolen_time_and_slow_disks_strike_every_node_and_cost_only_time() {
    let fault = |what| format!("[[fault]]\nat_s = 0\ntarget = 'every-node:all'\n{what}\n");
    for (effect, more) in [("steal", "percent = 50\nms = 120"), ("slow_disk", "ms = 70")] {
        let report = passing_run(3, &fault(format!("do = '{effect}'\n{more}")));
        assert_eq!(faults(&report), [(effect, 20)]);
        assert!(report["bundles"]["ack_p99_ms"].as_f64().unwrap() >= 120.0, "{}", report["bundles"]);
    }
}

#[test]
fn a_missed_bound_is_status_1_and_a_bad_file_status_2() {
    let (output, report) = superbuilder("run", "[expect]\n'singles.sent' = 0", &["--set", "duration_s=1"]);
    assert_eq!((output.status.code(), &report["ok"]), (Some(1), &false.into()));
    assert_eq!(report["violations"], Value::Array(Vec::new()));

    let (output, report) = superbuilder("run", "speed = 5", &["--set", "duration_s=1"]);
    assert_eq!((output.status.code(), report), (Some(2), Value::Null));
    assert!(String::from_utf8_lossy(&output.stderr).contains("traffic[1].speed"));
}

#[test]
fn the_search_for_capacity_stops_at_the_highest_rate_allowed() {
    let arguments = ["--set", "duration_s=1", "--max-rate", "300", "--p99-ms", "120000"];
    let (output, found) = superbuilder("capacity", "", &arguments);
    assert!(output.status.success());
    assert_eq!((&found["trials"][0]["rate"], &found["capacity_per_s"]), (&200.0.into(), &300.0.into()));
    assert_eq!(found["peak_per_s"], 300.0);
    assert!(String::from_utf8_lossy(&output.stdout).contains("as a mean over 1 s of steady load"));
}

#[test]
fn regions_stay_apart_after_a_restart_and_after_a_delay_fault() {
    // Gateway 0 is in the other region than `payments-1`, so no answer can come sooner than a round trip.
    let tables = r#"
        [[traffic]]
        name = "far"
        steps = ["pay"]
        on = ["payments-1"]
        rate = 50
        from_s = 4

        [[fault]]
        at_s = 0
        do = "delay"
        target = "gateway-0"
        ms = 5
        for_s = 0.5

        [[fault]]
        at_s = 0
        do = "kill"
        target = "payments-1:all"
        for_s = 0.5
        "#;
    let set = |settings: &[&'static str]| -> Vec<&str> {
        let always =
            ["duration_s=6", "network.gateways=1", "network.regions=2", "network.region_delay_ms=150"];
        always.iter().chain(settings).flat_map(|&setting| ["--set", setting]).collect()
    };
    assert_eq!(faults(&passing_run_with(tables, &set(&[]))), [("delay", 1), ("kill", 3)]);

    // In short slots, waiting for a block cannot pass for the delay. No link fits in them, so this has only singles.
    let (output, report) =
        superbuilder("run", tables, &set(&["network.slot_ms=100", "traffic.checkout.steps=['pay']"]));
    assert!(output.status.success() && faults(&report) == [("delay", 1), ("kill", 3)]);
    assert_eq!((&report["warnings"], &report["singles"]["lost"]), (&Value::Array(Vec::new()), &0.into()));
    assert!(count(&report["traffic"]["far"]["applied"]) > count(&report["traffic"]["far"]["sent"]) / 2);
    assert!(report["traffic"]["far"]["p50_ms"].as_f64().unwrap() >= 300.0);
}

#[test]
fn the_busy_seconds_leave_out_the_quiet_ones() {
    let rush =
        "[[traffic]]\nname = 'rush'\nsteps = ['pay', 'ticket']\nrate = 1000\nfrom_s = 2\nuntil_s = 4\n";
    let report = passing_run(6, rush);
    let seals = |measures: &Value| count(&measures["sealed_ms"]["count"]);
    let busy = &report["busy"];
    assert!(
        (1..seals(&report["nodes"]["ledger"]["measures"]) / 2).contains(&seals(&busy["measures"]["ledger"]))
    );
    assert!(busy["busiest"][0]["core_percent"].as_f64().unwrap() > 0.0);
    let written = |whose: &str| report["written_bytes_per_tx"][whose].as_f64().unwrap();
    assert!(written("ledger") > 3.0 * 65.0, "three replicas each save at least the signature");
    assert!(written("builder") > 0.0);
    // Marks grow with time, so the bound is on their total, however few of the 3,200 transactions end in time.
    let in_time: u64 = report["timeline"].as_array().unwrap().iter().map(|it| count(&it["final"])).sum();
    let marks_bytes = written("gateway") * in_time as f64;
    assert!(marks_bytes < 5.0 * 3200.0, "gateways wrote {marks_bytes} bytes, which is more than their marks");
}

#[test]
fn the_report_says_which_code_checked_the_signatures() {
    let can_run = sb_protocol::SignatureCode::new(true).is_vector();
    for (setting, is_vector) in [("seed=1", can_run), ("network.vector_signatures=false", false)] {
        let (output, report) = superbuilder("run", "", &["--set", "duration_s=1", "--set", setting]);
        assert_eq!([&report["vector_signatures"], &report["signature_floor_is_vector"]], [is_vector; 2]);
        let code = if is_vector { "the vector code" } else { "libsecp256k1" };
        assert!(String::from_utf8_lossy(&output.stdout).contains(&format!("were checked with {code}")));
    }
}

#[test]
fn every_kind_of_attack_is_made_and_costs_the_honest_nothing_but_time() {
    // With what must come of each: the figure in its report that cannot be 0.
    let attacks = [
        ("heavy_bundles", "", "failed"),
        ("heavy_singles", "event = 'arena'", "applied"),
        ("heavy_simulations", "event = 'arena'", "accepted"),
        ("conflicting_programmes", "keys = 2", "applied"),
        ("conflicting_transfers", "keys = 2", "applied"),
        ("watches", "keys = 2", "applied"),
        ("receipts", "size = 100", "accepted"),
        ("blocks", "size = 100", "accepted"),
        ("new_events", "", "accepted"),
        ("dust", "addresses = 2", "applied"),
        ("forged", "", "refused"),
        ("unfunded", "", "failed"),
        ("replayed", "", "applied"),
        ("batches", "size = 10", "sent"),
        ("small_calls", "", "sent"),
        ("discoveries", "", "sent"),
        ("cancellations", "", "sent"),
        ("subscriptions", "", "sent"),
        ("malformed", "until_s = 1", "sent"),
        ("unread", "until_s = 1", "sent"),
        ("sold_out", "", "failed"),
        ("many_signers", "", "failed"),
        ("dust_bundles", "", "applied"),
    ];
    let mut tables =
        "[[event]]\nname = 'arena'\nledger = 'ticketing-0'\nseats = 5000\nnumbered = true\nprice = 1\n"
            .to_owned();
    for (kind, more, _) in attacks {
        tables +=
            &format!("[[attack]]\nname = '{kind}'\ndo = '{kind}'\nrate = 20\nconnections = 2\n{more}\n");
    }
    let report = passing_run_with(&tables, &["--set", "duration_s=5", "--set", "network.marketplace=1"]);
    for (kind, _, figure) in attacks {
        assert!(count(&report["attacks"][kind][figure]) > 0, "{kind}: {}", report["attacks"][kind]);
    }
    assert_eq!([&report["singles"]["failed"], &report["bundles"]["failed"]], [0, 0]);
    assert!(count(&report["driver"]["receipts"]) > count(&report["driver"]["receipts_failed"]));
}

#[test]
fn a_run_outlives_a_log_that_cannot_be_written() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("scenario.toml"), NETWORK).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_superbuilder"))
        .args(["run", "scenario.toml", "--set", "duration_s=1"])
        .current_dir(&folder)
        .stderr(fs::File::create("/dev/full").unwrap())
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(0), "{}", String::from_utf8_lossy(&output.stdout));
}
