//! Reading scenario files: what they mean, and what is turned down.

use std::path::Path;

use sb_lab::{
    report::Report,
    scenario::{BadScenario, Bound, Overrides, Scenario},
};
use sb_node::Switches;
use sb_protocol::NodeId;

const FILE: &str = r#"
duration_s = 60

[network]
payments = 2
ticketing = 1
loyalty = 1

[[event]]
name = "opera"
ledger = "ticketing-0"
seats = 10
numbered = true
price = 5

[[traffic]]
name = "checkout"
steps = ["pay", "ticket"]
rate = 500
event = "opera"

[[attack]]
name = "fat"
do = "heavy_bundles"
rate = 10

[[fault]]
at_s = 20
do = "pause"
target = "payments-1:all"

[expect]
"bundles.p99_ms" = 1100
events.opera.sold = { min = 10, max = 10 }
"#;

fn with(settings: &[&str]) -> Result<Scenario, BadScenario> {
    let set = settings.iter().map(ToString::to_string).collect();
    let scenario = Scenario::parse(FILE, &Overrides { set, ..Overrides::default() })?;
    Report::check_bounds(&scenario).map(|()| scenario)
}

#[test]
fn each_region_has_archives_of_its_own() {
    let shape = with(&["network.regions=2"]).unwrap().network.applied_to(Default::default());
    let names = |groups: &Vec<_>| Vec::from_iter(groups.iter().map(ToString::to_string)).join(" ");
    assert_eq!(shape.archive_sets, 2);
    assert_eq!(
        Vec::from_iter(shape.archived_by.values().map(names)),
        ["payments-0 ticketing-0 loyalty-0 builder-0", "payments-1"]
    );
}

#[test]
fn every_scenario_that_ships_is_valid() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scenarios");
    for file in std::fs::read_dir(folder).unwrap() {
        let path = file.unwrap().path();
        let checked = Scenario::load(&path, &Overrides::default())
            .and_then(|scenario| Report::check_bounds(&scenario).map(|()| scenario.warnings()));
        assert_eq!(checked, Ok(Vec::new()), "{}", path.display());
    }
}

#[test]
fn an_unknown_key_or_a_meaningless_value_is_named() {
    for (setting, key) in [
        ("duration=5", "duration"),
        ("duration_s=0", "duration_s"),
        ("warmup_s=nan", "warmup_s"),
        ("network.ledgers=3", "network.ledgers"),
        ("network.replicas=0", "network.replicas"),
        ("network.regions=0", "network.regions"),
        ("network.region_delay_ms=10001", "network.region_delay_ms"),
        ("network.evm=['payments-99']", "network.evm"),
        ("network.users=many", "network.users"),
        ("event.opera.ledger=payments-0", "event[0].ledger"),
        ("event.opera.price=0", "event[0].price"),
        ("traffic.checkout.rate=-1", "traffic[0].rate"),
        ("traffic.checkout.home=\"builder-9\"", "traffic[0].home"),
        ("traffic.checkout.gateway=9", "traffic[0].gateway"),
        ("traffic.checkout.resend=2", "traffic[0].resend"),
        ("traffic.checkout.expires_s=601", "traffic[0].expires_s"),
        ("traffic.checkout.amount=[5, 1]", "traffic[0].amount"),
        ("traffic.checkout.quantity=[1, 11]", "traffic[0].quantity"),
        ("traffic.checkout.event=ballet", "traffic[0].event"),
        ("traffic.checkout.steps=['pay', 'steal']", "traffic[0].steps[1]"),
        ("traffic.checkout.steps=['ticket', 'pay']", "traffic[0].steps"),
        ("traffic.checkout.steps=['pay', 'pay', 'pay']", "traffic[0].steps"),
        ("traffic.checkout.steps=['pay', 'item']", "traffic[0].steps"),
        ("traffic.checkout.on=['payments-0']", "traffic[0].on"),
        ("traffic.checkout.on=['loyalty-0', '']", "traffic[0].on"),
        ("traffic.checkout.via=pigeon", "traffic[0].via"),
        ("traffic.checkout.via=phone", "traffic[0].via"),
        ("traffic.checkout.reads=101", "traffic[0].reads"),
        ("fault.0.when=after_batch", "fault[0].when"),
        ("traffic.returns.rate=1", "traffic.returns.rate"),
        ("attack.fat.do=explode", "attack[0].do"),
        ("attack.fat.do=heavy_singles", "attack[0].event"),
        ("attack.fat.size=961", "attack[0].size"),
        ("attack.fat.keys=0", "attack[0].keys"),
        ("attack.fat.on=['payments-2']", "attack[0].on"),
        ("expect.attacks.thin.sent=1", "expect.attacks.thin.sent"),
        ("fault.0.do=explode", "fault[0].do"),
        ("fault.0.do=delay", "fault[0].ms"),
        ("fault.0.do=steal", "fault[0].ms"),
        ("fault.0.target=every-node:leader", "fault[0].target"),
        ("fault.0.percent=5", "fault[0].percent"),
        ("fault.0.do=crash_mid_slot", "fault[0].target"),
        ("fault.0.target=payments-2:all", "fault[0].target"),
        ("fault.0.target=payments-0:3", "fault[0].target"),
        ("fault.0.target=gateway-2", "fault[0].target"),
        ("fault.0.target=archive-1:all", "fault[0].target"),
        ("fault.0.target=archive-0:3", "fault[0].target"),
        ("fault.0.target=archive-0:leader", "fault[0].target"),
        ("fault.0.do=override", "fault[0].target"),
        ("network.archive_sets=0", "network.archive_sets"),
        ("fault.0.every_s=0", "fault[0].every_s"),
        ("expect.bundles.p98_ms=1", "expect.bundles.p98_ms"),
        ("expect.ledgers.payments-2.blocks=1", "expect.ledgers.payments-2.blocks"),
        ("expect.vetoed_parts={ least = 1 }", "expect.vetoed_parts.least"),
    ] {
        assert_eq!(with(&[setting]).map_err(|bad| bad.key).map(drop), Err(key.into()), "{setting}");
    }
}

#[test]
fn overrides_reach_every_table() {
    let set = ["seed=7", "network.slot_ms=100", "traffic.0.rate=30", "expect.bundles.p99_ms=150"];
    let overrides = Overrides { set: set.map(String::from).into(), rate_factor: 2.0 };
    let scenario = Scenario::parse(FILE, &overrides).unwrap();
    assert_eq!((scenario.seed, scenario.network.slot_ms, scenario.mean_rate()), (Some(7), 100, 60.0));
    assert_eq!(scenario.expect.0["bundles.p99_ms"], Bound { min: None, max: Some(150.0) });
    assert_eq!(scenario.expect.0["events.opera.sold"], Bound { min: Some(10.0), max: Some(10.0) });
}

#[test]
fn a_fault_repeats_until_its_own_end_or_the_runs() {
    let times_s = |settings| with(settings).unwrap().faults[0].times_s(60.0).collect::<Vec<_>>();
    assert_eq!(times_s(&[]), [20.0]);
    assert_eq!(times_s(&["fault.0.every_s=15"]), [20.0, 35.0, 50.0]);
    assert_eq!(times_s(&["fault.0.every_s=15", "fault.0.until_s=50"]), [20.0, 35.0]);
    assert!(times_s(&["fault.0.at_s=60"]).is_empty());
}

#[test]
fn each_kind_is_dealt_round_the_regions_and_their_delay_adds_to_the_others() {
    let set = ["network.payments=4", "network.regions=3", "network.region_delay_ms=40", "network.delay_ms=1"];
    let shape = with(&set).unwrap().network;
    let delay_ms = |from: &str, to: &str, fault_ms| {
        let [from, to]: [NodeId; 2] = [from, to].map(|node| node.parse().unwrap());
        let faults = Switches { delay_ms: fault_ms, ..Switches::default() };
        shape.delays().added_to(faults, from, [from, to].into_iter()).delay_to_ms(to)
    };
    for (one, other, expected_ms) in [
        ("payments-1/0", "payments-1/2", 1),
        ("payments-0/0", "payments-3/1", 1),
        ("payments-0/0", "ticketing-0/1", 1),
        ("payments-1/0", "gateway/1", 1),
        ("payments-3/2", "builder-0/1", 1),
        ("payments-1/0", "builder-0/1", 41),
        ("payments-1/0", "payments-2/0", 41),
        ("gateway/1", "builder-0/1", 41),
    ] {
        assert_eq!([delay_ms(one, other, 0), delay_ms(other, one, 0)], [expected_ms; 2], "{one} {other}");
        assert_eq!(delay_ms(one, other, 200), expected_ms + 200);
    }
}

#[test]
fn nodes_are_told_the_longest_delay_between_any_two() {
    let told_ms = |more: &[&str]| {
        let settings = [&["network.delay_ms=1", "network.region_delay_ms=40"], more].concat();
        with(&settings).unwrap().network.applied_to(Default::default()).delay_ms
    };
    assert_eq!([told_ms(&[]), told_ms(&["network.regions=2"])], [1, 41]);
    let one_of_each =
        ["network.regions=2", "network.payments=1", "network.gateways=1", "fault.0.target=gateway-0"];
    assert_eq!(told_ms(&one_of_each), 1, "all are in the first region");
}

#[test]
fn the_busy_seconds_are_those_near_the_peak() {
    assert_eq!(with(&[]).unwrap().busy_seconds(), (0..60).collect());
    let rush = with(&["traffic.0.from_s=10.5", "traffic.0.until_s=14"]).unwrap();
    assert_eq!((rush.busy_seconds(), rush.peak_rate()), ([11, 12, 13].into(), 500.0));
}
