//! Laying a network out, and which revisions a running node takes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use sb_node::deploy::{Deployment, Description};
use sb_node::{Announcement, NetworkFile, NodeConfig};
use sb_protocol::{BuilderInfo, Genesis, Name, NodeId};

fn lay_out(description: &str) -> Result<Deployment, String> {
    let mut description: Description = toml::from_str(description).map_err(|error| error.to_string())?;
    description.network.retention_s.get_or_insert(604_800);
    create(description)
}

fn create(description: Description) -> Result<Deployment, String> {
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
    create(toml::from_str(&std::fs::read_to_string(example).unwrap()).unwrap()).unwrap();
}

#[test]
fn a_deployment_on_several_machines_needs_a_retention_or_two_places_for_old_history() {
    let table = [
        ("", Some("until they are full")),
        ("retention_s = 60", None),
        ("history = { store = 's3://one/a' }", Some("the only copy")),
        ("history = { store = 's3://one/a', mirror = 's3://one/b' }", Some("must not share")),
        ("history = { store = '/mnt/one', mirror = '/mnt/one/b' }", Some("must not share")),
        ("history = { store = 's3://one/a', mirror = 'two' }", Some("the whole path")),
        ("history = { store = 's3://one/a', mirror = 's3://two/a' }", None),
    ];
    for (setting, refusal) in table {
        let error = create(toml::from_str(&format!("[network]\n{setting}\n{}", hosts(3))).unwrap()).err();
        assert_eq!(error.is_some(), refusal.is_some(), "{setting}: {error:?}");
        assert!(error.unwrap_or_default().contains(refusal.unwrap_or_default()), "{setting}");
    }
}

#[test]
fn replicas_are_in_different_sites_and_nodes_and_first_leaders_are_spread() {
    for count in [3, 6, 12, 39] {
        let deployment = lay_out(&hosts(count)).unwrap();
        let mut sites = BTreeMap::<Name, BTreeSet<Name>>::new();
        for host in deployment.hosts() {
            let mut nodes = deployment.nodes_on(host);
            nodes.iter().for_each(|id| sites.entry(id.group).or_default().extend([host.site]));
            nodes.retain(|&id| !deployment.file().archives.has_node(id));
            assert!(nodes.len() <= 40usize.div_ceil(count), "{count} hosts: {nodes:?}");
            let leaders = nodes.iter().filter(|id| id.number == 0 && !id.is_gateway());
            assert!(leaders.count() <= 13usize.div_ceil(count), "{count} hosts: {nodes:?}");
        }
        assert_eq!(sites[&Name::new("archive-0")].len(), 3);
        assert!(deployment.file().network.groups().all(|group| sites[&group].len() == 3));
    }
}

#[test]
fn a_nation_can_lose_any_city_and_each_leads_a_third_at_first() {
    let network = "network = { replicas = 5, builder_groups = 6, archive_sets = 3, gateways = 9, ledgers.payments = 15 }";
    let deployment = lay_out(&format!("{network}\n{}", hosts(12))).unwrap();

    assert_eq!(
        deployment.sites().summary(),
        ["the nodes are spread so that any one of the 3 sites can be lost"]
    );
    for site in deployment.sites().names {
        let hosts = deployment.hosts().iter().filter(|host| host.site == site);
        let nodes: Vec<NodeId> = hosts.flat_map(|host| deployment.nodes_on(host)).collect();
        for group in deployment.file().groups() {
            let here = nodes.iter().filter(|id| id.group == group).count();
            assert!(
                here > 0 && 2 * here < deployment.file().group(group).len(),
                "{group} has {here} in {site}"
            );
        }
        let leaders = nodes.iter().filter(|&&id| id.number == 0 && deployment.file().is_replica(id)).count();
        assert!((6..=8).contains(&leaders), "{site} leads {leaders} of 21 groups");
    }
}

#[test]
fn a_description_that_cannot_lose_a_site_is_told_what_would_stop() {
    let summary = |settings: &str, hosts: String| {
        lay_out(&format!("network.ledgers.payments = 1\n{settings}\n{hosts}")).unwrap().sites().summary()
    };
    let two = "network.gateways = 2";

    assert_eq!(
        summary("placement.gateway = ['h1']", hosts(3)),
        ["losing the site s1 would stop every gateway"]
    );
    assert_eq!(
        summary(two, hosts(3).replace("s2", "s0")),
        ["losing the site s0 would stop archive-0, builder-0, payments-0"]
    );
    assert_eq!(
        summary(&format!("{two}\nplacement.payments-0 = ['h0', 'h1', 'h4']"), hosts(6)),
        ["losing the site s1 would stop payments-0"]
    );
    assert_eq!(
        summary(&format!("{two}\nnetwork.replicas = 4"), hosts(4).replace("site = 's0'", "")),
        ["losing the hosts that have no `site` would stop builder-0, payments-0"]
    );
    assert!(summary("", hosts(3).replace("site", "# site")).is_empty());
}

#[test]
fn a_host_can_be_kept_for_one_group() {
    let hub =
        "[[host]]\nname = 'hub'\naddress = 'hub'\nruns = []\n[placement]\npayments-0 = ['hub', 'h0', 'h1']";
    let deployment = lay_out(&(hosts(3) + hub)).unwrap();
    assert_eq!(deployment.nodes_on(&deployment.hosts()[3]), ["payments-0/0".parse().unwrap()]);
}

fn addresses(file: &NetworkFile, group: &str) -> BTreeSet<String> {
    file.group(Name::new(group)).iter().map(|id| file.nodes[id].address.clone()).collect()
}

#[test]
fn archives_move_no_other_node_whatever_the_hosts_run() {
    let older = hosts(5).replace("site", "runs = ['ledger', 'builder', 'gateway']\nsite");
    for (description, archives) in
        [(hosts(4), 3), (older, 3), (format!("network.replicas = 1\n{}", hosts(2)), 1)]
    {
        let without = lay_out(&format!("network.archives = 0\n{description}")).unwrap();

        let mut file = lay_out(&description).unwrap().file().clone();

        assert_eq!(addresses(&file, "archive-0").len(), archives);
        file.nodes.retain(|&id, _| !file.archives.has_node(id));
        assert_eq!(file.nodes, without.file().nodes);
    }
}

#[test]
fn a_host_can_be_kept_for_an_archive() {
    let deployment =
        lay_out(&(hosts(60) + "[[host]]\nname = 'vault'\naddress = 'vault'\nruns = ['archive']")).unwrap();
    assert_eq!(deployment.nodes_on(&deployment.hosts()[60]), ["archive-0/0".parse().unwrap()]);
}

#[test]
fn groups_are_dealt_round_the_sets_of_archives_or_go_to_that_of_their_region() {
    let dealt = lay_out(&format!("network.archive_sets = 3\n{}", hosts(6))).unwrap();
    assert_eq!(Vec::from_iter(dealt.file().archives.0.iter().map(|set| set.groups.len())), [5, 4, 4]);

    let (first, second) = ("['h0', 'h3', 'h6']", "['h1', 'h4', 'h7']");
    let by_region = lay_out(&format!(
        "network = {{ archive_sets = 2, ledgers = {{ payments = 2 }} }}\nplacement = {{ archive-0 = {first}, \
         archive-1 = {second}, payments-0 = {second}, payments-1 = {second}, builder-0 = {first} }}\n{}",
        hosts(9)
    ));
    assert_eq!(by_region.unwrap().file().archives.0[1].groups, ["payments-0", "payments-1"].map(Name::new));
}

#[test]
fn clients_hints_fault_switches_open_ports_and_doing_without_vector_code_must_each_be_asked_for() {
    let all = "hosts = { vector_signatures = false, client_hints = true, lab = true, expose = ['rpc', 'monitor'] }\n";
    for (settings, expected) in [("", false), (all, true)] {
        let (description, directory) = (
            toml::from_str(&format!("network.retention_s = 60\n{settings}{}", hosts(3))),
            tempfile::tempdir(),
        );
        let directory = directory.unwrap();
        let deployment =
            Deployment::create(directory.path(), description.unwrap(), &Genesis::default(), None).unwrap();
        let host = &deployment.hosts()[0];
        for id in deployment.nodes_on(host) {
            let config = NodeConfig::load(&deployment.folder(host.name).config_file(id)).unwrap();
            // To 0.3.0, `vector_signatures = true` means that the vector code is the only check.
            let text = std::fs::read_to_string(deployment.folder(host.name).config_file(id)).unwrap();
            assert_eq!(text.contains("vector_signatures"), expected);
            let [rpc, monitor] = [config.listen.rpc, config.listen.monitor].map(|it| !it.is_loopback());
            assert_eq!(
                [!config.vector_signatures, config.client_hints, config.lab.is_some(), rpc, monitor],
                [expected; 5]
            );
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
        (format!("network.archives = 2\n{}", hosts(3)), "`archives`"),
        (format!("network.archive_sets = 0\n{}", hosts(3)), "`archive_sets`"),
        (format!("network.archived_by.archive-1 = []\n{}", hosts(3)), "`archived_by`"),
        (
            format!("network.archived_by.archive-0 = ['cash-0']\n{}", hosts(3)),
            "no ledger or builder group cash-0",
        ),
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
    assert!(!revised(|new| new.archives.0.clear()));
    assert!(!revised(|new| new.archives.0[0].groups.truncate(1)));
    assert!(!revised(|new| new.network.slot_ms = 500));
    assert!(!revised(|new| new.genesis = Default::default()));
    assert!(!revised(|new| new.network.ledgers.swap(0, 1)));
    assert!(!revised(|new| new.network.ledgers.truncate(11)));
    assert!(!revised(|new| new.network.ledgers[0].key = new.network.ledgers[1].key));
    assert!(!revised(|new| new.network.builders[0].key = new.network.ledgers[1].key));

    let mut announced = old.clone();
    let first = old.network.builders[0].clone();
    announced.network.builders.push(BuilderInfo { name: Name::new("builder-1"), from_expiry_s: 9, ..first });
    announced.archives.0[0].groups.push(Name::new("builder-1"));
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
            new.archives.0[0].groups.push(name);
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
