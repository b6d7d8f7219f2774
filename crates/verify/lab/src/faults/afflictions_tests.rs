use super::*;

const NODE: NodeId = NodeId::gateway(0);

fn affliction(fault: &str) -> Affliction {
    let fault = toml::from_str(&format!("at_s = 0\ntarget = 'gateway-0'\n{fault}")).unwrap();
    Affliction::new(&fault, Peers::Everybody)
}

#[test]
fn a_node_runs_again_when_the_last_fault_that_stops_it_has_ended() {
    let mut all = Afflictions::default();
    all.add(NODE, 0, affliction("do = 'kill'"));
    all.add(NODE, 1, affliction("do = 'pause'"));
    all.add(NODE, 2, affliction("do = 'cut'"));
    assert!(all.spare(NodeId::gateway(1)));
    all.remove(NODE, 0);
    assert!(all.stops(NODE));
    all.remove(NODE, 1);
    assert!(!all.stops(NODE) && !all.spare(NODE));
}

#[test]
fn overlapping_switches_add_up_and_end_one_by_one() {
    let mut all = Afflictions::default();
    all.add(NODE, 0, affliction("do = 'loss'\npercent = 50"));
    all.add(NODE, 1, affliction("do = 'loss'\npercent = 50"));
    all.add(NODE, 2, affliction("do = 'cut'\none_way = true"));
    let none = Switches::default();
    assert_eq!(all.switches(NODE), Switches { loss_percent: 75.0, cut_to: Peers::Everybody, ..none.clone() });
    all.remove(NODE, 0);
    all.remove(NODE, 2);
    assert_eq!(all.switches(NODE), Switches { loss_percent: 50.0, ..none });
}
