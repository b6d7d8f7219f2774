//! Laying a network out, and which revisions a running node takes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use sb_node::deploy::{Deployment, Description};
use sb_node::{Announcement, NetworkFile, NodeConfig};
use sb_protocol::{BuilderInfo, Genesis, Name, NodeId};

fn lay_out(description: &str) -> Result<Deployment, String> {
    let description: Description = toml::from_str(description).map_err(|error| error.to_string())?;
    let directory = tempfile::tempdir().unwrap();
    Deployment::create(directory.path(), description, &Genesis::default(), None)
        .map_err(|error| format!("{error:#}"))
}

fn hosts(count: usize) -> String {
    (0..count)
        .map(|host| format!("[[host]]\nname = 'h{host}'\naddress = 'h{host}'\nsite = 's{}'\n", host % 3))
        .collect()
}

#[test]
fn the_example_is_a_valid_description() {
    let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../deploy/example.toml");
    lay_out(&std::fs::read_to_string(example).unwrap()).unwrap();
}

#[test]
fn replicas_are_in_different_sites_and_nodes_and_first_leaders_are_spread() {
    for count in [3, 6, 12, 39] {
        let deployment = lay_out(&hosts(count)).unwrap();
        let mut sites = BTreeMap::<Name, BTreeSet<Name>>::new();
        for host in deployment.hosts() {
            let nodes = deployment.nodes_on(host);
            assert!(nodes.len() <= 40usize.div_ceil(count), "{count} hosts: {nodes:?}");
            let leaders = nodes.iter().filter(|id| id.number == 0 && !id.is_gateway());
            assert!(leaders.count() <= 13usize.div_ceil(count), "{count} hosts: {nodes:?}");
            nodes.iter().for_each(|id| sites.entry(id.group).or_default().extend([host.site]));
        }
        assert!(deployment.file().network.groups().all(|group| sites[&group].len() == 3));
    }
}

#[test]
fn a_host_can_be_kept_for_one_group() {
    let hub =
        "[[host]]\nname = 'hub'\naddress = 'hub'\nruns = []\n[placement]\npayments-0 = ['hub', 'h0', 'h1']";
    let deployment = lay_out(&(hosts(3) + hub)).unwrap();
    assert_eq!(deployment.nodes_on(&deployment.hosts()[3]), ["payments-0/0".parse().unwrap()]);
}

#[test]
fn vector_code_fault_switches_and_open_ports_must_each_be_asked_for() {
    let all = "hosts = { vector_signatures = true, lab = true, expose = ['rpc', 'monitor'] }\n";
    for (settings, expected) in [("", false), (all, true)] {
        let (description, directory) =
            (toml::from_str(&(settings.to_owned() + &hosts(3))), tempfile::tempdir());
        let directory = directory.unwrap();
        let deployment =
            Deployment::create(directory.path(), description.unwrap(), &Genesis::default(), None).unwrap();
        let host = &deployment.hosts()[0];
        for id in deployment.nodes_on(host) {
            let config = NodeConfig::load(&deployment.folder(host.name).config_file(id)).unwrap();
            let [rpc, monitor] = [config.listen.rpc, config.listen.monitor].map(|it| !it.is_loopback());
            assert_eq!([config.vector_signatures, config.lab.is_some(), rpc, monitor], [expected; 4]);
        }
    }
}

#[test]
fn a_bad_description_is_refused_with_its_key() {
    for (description, complaint) in [
        (hosts(2), "`host`: too few"),
        (hosts(3) + &hosts(1), "`host.name`"),
        (format!("network.slots_ms = 5\n{}", hosts(3)), "slots_ms"),
        (format!("network.max_lifetime_s = 601\n{}", hosts(3)), "maxLifetimeS"),
        (format!("network.retention_s = 0\n{}", hosts(3)), "retentionS"),
        (format!("hosts.base_port = 65530\n{}", hosts(3)), "`hosts.base_port`"),
        (format!("placement.payments-9 = ['h0']\n{}", hosts(3)), "`placement`"),
        (format!("placement.payments-0 = ['h0', 'h1', 'h0']\n{}", hosts(3)), "cannot share the host h0"),
    ] {
        let error = lay_out(&description).err().unwrap();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn no_revision_may_change_the_meaning_of_an_id_or_a_vote() {
    let old = lay_out(&hosts(3)).unwrap().file().clone();
    let revised = |change: fn(&mut NetworkFile)| {
        let mut new = old.clone();
        new.network.revision += 1;
        change(&mut new);
        old.allows(&new).is_ok()
    };
    assert!(revised(|new| new.network.retention_s = Some(3600)));
    assert!(!revised(|new| new.network.retention_s = Some(0)));
    assert!(!revised(|new| new.network.revision = 0));
    assert!(!revised(|new| new.network.slot_ms = 500));
    assert!(!revised(|new| new.genesis = Default::default()));
    assert!(!revised(|new| new.network.ledgers.swap(0, 1)));
    assert!(!revised(|new| new.network.ledgers.truncate(11)));
    assert!(!revised(|new| new.network.ledgers[0].key = new.network.ledgers[1].key));
    assert!(!revised(|new| new.network.builders[0].key = new.network.ledgers[1].key));

    let mut announced = old.clone();
    let first = old.network.builders[0].clone();
    announced.network.builders.push(BuilderInfo { name: Name::new("builder-1"), from_expiry_s: 9, ..first });
    let newcomers = old.group(first.name).into_iter();
    announced
        .nodes
        .extend(newcomers.map(|id| (NodeId { group: Name::new("builder-1"), ..id }, old.nodes[&id].clone())));
    let may_be_put_off = |announcement| {
        let before = NetworkFile { announcement, ..announced.clone() };
        let mut after = NetworkFile { announcement: Some(Announcement { notice_s: 8 }), ..before.clone() };
        (after.network.revision, after.network.builders[1].from_expiry_s) = (99, 10);
        before.allows(&after).is_ok()
    };
    assert!(may_be_put_off(Some(Announcement { notice_s: 8 })) && !may_be_put_off(None));
}

#[test]
fn no_node_takes_a_ledger_whose_name_would_make_sellers_accept_other_money() {
    let old = lay_out(&hosts(3)).unwrap().file().clone();
    let with = |ledgers: &[(&str, &str)]| {
        let mut new = old.clone();
        new.network.revision += 1;
        for (name, kind) in ledgers {
            let (name, kind, first) = (Name::new(name), Name::new(kind), old.network.ledgers[0].clone());
            new.nodes.extend(
                old.group(first.name).iter().map(|id| (NodeId { group: name, ..*id }, old.nodes[id].clone())),
            );
            new.network.ledgers.push(sb_protocol::LedgerInfo { name, kind, ..first });
        }
        old.allows(&new).is_ok()
    };
    assert!(with(&[
        ("payments-eu", "payments"),
        ("paymentsx", "loyalty"),
        ("euro-0", "payments"),
        ("euro-1", "payments")
    ]));
    for ledgers in [
        &[("payments-9", "loyalty")][..],
        &[("payments-9", "parking")],
        &[("payments", "payments")],
        &[("payments-1-b", "payments")],
        &[("euro-0", "payments"), ("euro-1", "loyalty")],
        &[("euro", "payments"), ("euro-1", "payments")],
    ] {
        assert!(!with(ledgers), "{ledgers:?}");
    }
    let only_ledger = lay_out(&format!("network.ledgers = {{ payments-x = 1 }}\n{}", hosts(3)));
    assert!(only_ledger.err().unwrap().contains("sellers who accept `payments`"));
}
