//! One node's ports, files and fault switches.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use sb_client::api::{Ping, SendBundles, WaitForOutcome};
use sb_client::{ApiError, Connection};
use sb_host::Point;
use sb_lab::local::{LocalNetwork, Shape, Site};
use sb_lab::scenario::{Overrides, Scenario};
use sb_node::admin::{Admin, AdminError};
use sb_node::{Credentials, HostFolder, NetworkFile, NodeConfig, OperatorFolder, Peers, Strike, Switches};
use sb_protocol::action::kind;
use sb_protocol::{Genesis, Name, NodeId, PartStatus, Reason, Status, wire};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fleet::Fleet;
use crate::load::{Load, SEED, USERS, transaction};
use crate::{BINARY, BUILDER, GIVE_UP, PAYMENTS, TICKETING, eventually, id};

struct Lab {
    local: LocalNetwork,
    client: sb_client::Client,
    directory: TempDir,
}

impl Lab {
    async fn start() -> Self {
        Self::start_at(|site| site).await
    }

    async fn start_at(adjust: impl FnOnce(Site) -> Site) -> Self {
        Self::start_with(None, adjust).await
    }

    async fn start_with(round_ms: Option<u64>, adjust: impl FnOnce(Site) -> Site) -> Self {
        let scenario = format!("duration_s = 1\nnetwork = {{ payments = 1, accounts = 1, users = {USERS} }}");
        let genesis =
            sb_lab::workload::genesis(&Scenario::parse(&scenario, &Overrides::default()).unwrap(), SEED);
        let shape =
            Shape { ledgers: vec![(kind::PAYMENTS, 1), (kind::TICKETING, 1)], round_ms, ..Shape::default() };
        let directory = tempfile::tempdir().unwrap();
        let local =
            LocalNetwork::create(adjust(Site::new(directory.path(), BINARY)), &shape, &genesis).unwrap();
        local.ready(GIVE_UP).await.unwrap();
        Self { client: sb_client::Client::new(local.gateway_urls()).with_patience(GIVE_UP), local, directory }
    }

    fn host(&self) -> HostFolder {
        HostFolder::at(&self.directory.path().join("host"))
    }

    async fn leader(&self, group: sb_protocol::Name) -> NodeId {
        eventually("there is a leader", async || self.local.leader(group).await).await
    }

    async fn get(&self, node: NodeId, path: &str) -> (u16, String) {
        let mut socket =
            tokio::net::TcpStream::connect(("127.0.0.1", self.local.endpoint(node).monitor_port))
                .await
                .unwrap();
        socket.write_all(format!("GET {path} HTTP/1.1\r\nHost: test\r\n\r\n").as_bytes()).await.unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).await.unwrap();
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
    }

    async fn await_health(&self, node: NodeId, code: u16) -> String {
        eventually("the health changes", async || {
            Some(self.get(node, "/healthz").await).filter(|got| got.0 == code)
        })
        .await
        .1
    }
}

#[tokio::test]
async fn health_tells_good_from_degraded_from_down() {
    let lab = Lab::start().await;
    let leader = lab.leader(PAYMENTS).await;
    lab.await_health(leader, 200).await;
    assert_eq!(lab.get(leader, "/readyz").await.0, 200);
    let metrics = lab.get(leader, "/metrics").await.1;
    assert!(metrics.contains(&format!("superbuilder_leading{{group=\"payments-0\",node=\"{leader}\"}} 1\n")));

    let followers: Vec<_> = lab.local.nodes().filter(|&id| id.group == PAYMENTS && id != leader).collect();
    lab.local.kill(followers[0]).await;
    assert!(lab.await_health(leader, 206).await.contains(&format!("replica {}", followers[0].number)));
    lab.local
        .set_switches(followers[1], Switches { cut_to: Peers::Everybody, ..Switches::default() })
        .await
        .unwrap();
    assert!(lab.await_health(leader, 503).await.contains("a leader"));
    assert_eq!(lab.get(leader, "/readyz").await.0, 503);
}

#[tokio::test]
async fn a_gateway_that_is_cut_off_says_so_and_lets_its_clients_go() {
    let (lab, gateway) = (Lab::start().await, NodeId::gateway(0));
    let connection = Connection::open(&lab.local.gateway_urls()[0]).await.unwrap();
    let mut outcomes = connection.outcomes().await.unwrap();
    lab.await_health(gateway, 200).await;

    for node in lab.local.nodes().filter(|id| id.group == TICKETING) {
        lab.local.kill(node).await;
    }
    lab.await_health(gateway, 206).await;
    let (network, subscription) = (lab.local.network().name, outcomes.id());
    let stuck = SendBundles {
        bundles: vec![transaction(network, PAYMENTS, true).into()],
        notify: Some(subscription),
    };
    let id = connection.call(&stuck).await.unwrap().remove(0).0.unwrap();
    assert_eq!(
        lab.get(gateway, "/readyz").await.0,
        200,
        "one ledger that is down is no fault of the gateway"
    );
    connection.call(&Ping {}).await.unwrap();

    lab.local
        .set_switches(gateway, Switches { cut_to: Peers::Everybody, ..Switches::default() })
        .await
        .unwrap();
    assert_eq!(tokio::time::timeout(GIVE_UP, outcomes.next()).await, Ok(None));
    let unavailable = || Some(ApiError::Unavailable.into());
    assert_eq!(connection.call(&WaitForOutcome { id, timeout_ms: None }).await.err(), unavailable());
    assert_eq!(connection.call(&Ping {}).await.err(), unavailable());
    assert_eq!(lab.get(gateway, "/readyz").await.0, 503);
}

/// Those in the first column of the operator's table of metrics.
fn documented_metrics() -> impl Iterator<Item = String> {
    let table = include_str!("../../../../../docs/operating/monitor.md")
        .split_once("| metrics | what |\n")
        .unwrap()
        .1;
    let cells = table.lines().map_while(|row| row.split('|').nth(1));
    let names = cells.flat_map(|cell| cell.split('`').skip(1).step_by(2));
    names.map(|name| format!("superbuilder_{}", name.split('{').next().unwrap()))
}

#[tokio::test]
async fn every_alert_and_panel_watches_metrics_that_exist_and_each_alert_has_its_instructions() {
    let rules = include_str!("../../../../../deploy/alerts.yml");
    for alert in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(
            include_str!("../../../../../docs/operating/monitor.md").contains(&format!("`{alert}`")),
            "{alert}"
        );
    }
    // A builder measures its steps in one way with rounds, and in another without.
    let labs = [Lab::start_with(Some(40), |site| site).await, Lab::start_with(Some(0), |site| site).await];
    let _loads = [Load::start(labs[0].client.clone()).await, Load::start(labs[1].client.clone()).await];
    let dashboard = include_str!("../../../../../deploy/grafana.json");
    serde_json::from_str::<serde_json::Value>(dashboard).unwrap();
    let words =
        [rules, dashboard].map(|it| it.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_'));
    // The indexer's own test looks for its metrics.
    let is_of_a_node =
        |word: &&str| word.starts_with("superbuilder_") && !word.starts_with("superbuilder_indexer_");
    let watched = words.into_iter().flatten().filter(is_of_a_node).map(str::to_owned);
    for metric in watched.chain(documented_metrics()) {
        let is_served = async || {
            for (lab, node) in labs.iter().flat_map(|lab| lab.local.nodes().map(move |it| (lab, it))) {
                let page = lab.get(node, "/metrics").await.1;
                if page.contains(&format!("\n{metric}{{"))
                    || page.contains(&format!("TYPE {metric} histogram"))
                {
                    return Some(());
                }
            }
            None
        };
        eventually(&format!("a node serves {metric}"), is_served).await;
    }
}

/// What the nodes say of the vector code after some traffic: whether it is in effect, and whether it ran.
async fn use_of_vector_code(lab: Lab) -> (bool, bool) {
    // The load comes first, since its check counts all that the merchant has taken.
    Load::start(lab.client.clone()).await.check().await;
    assert!(!is_batched_at_home(&lab, true).await);
    let statuses = lab.local.admin().statuses(lab.local.nodes()).await;
    let statuses: Vec<_> = statuses.into_values().map(Result::unwrap).collect();
    let calls: f64 = statuses.iter().map(|status| status.role.gauges["vector_calls_total"]).sum();
    (statuses.iter().any(|status| status.vector_signatures), calls > 0.0)
}

#[tokio::test]
async fn the_vector_code_runs_where_it_can_and_is_never_entered_if_it_is_turned_off() {
    let can_run = sb_protocol::SignatureCode::new(true).is_vector();
    assert_eq!(use_of_vector_code(Lab::start().await).await, (can_run, can_run));
    let turned_off = Lab::start_at(|site| Site { vector_signatures: false, ..site }).await;
    assert_eq!(use_of_vector_code(turned_off).await, (false, false));
}

/// Sends many transactions with hints in one call. Says whether their home has confirmed any in a batch.
async fn is_batched_at_home(lab: &Lab, are_bundles: bool) -> bool {
    let (network, home) = (lab.local.network().name, if are_bundles { BUILDER } else { PAYMENTS });
    let bundles = (0..60).map(|_| transaction(network, PAYMENTS, are_bundles).with_hints().into()).collect();
    for item in lab.client.call(SendBundles { bundles, notify: None }).await.unwrap() {
        assert!(lab.client.wait(item.0.unwrap()).await.unwrap().status.is_final());
    }
    has_batched(lab, home).await
}

async fn has_batched(lab: &Lab, group: Name) -> bool {
    let statuses = lab.local.admin().statuses(lab.local.nodes()).await;
    let mut members = statuses.into_values().map(Result::unwrap).filter(|status| status.id.group == group);
    members.any(|status| status.role.gauges["batch_confirmed_total"] > 0.0)
}

#[tokio::test]
async fn a_batch_is_the_first_check_of_a_signature_only_if_clients_hints_are_turned_on() {
    for client_hints in [false, true] {
        let lab = Lab::start_at(|site| Site { client_hints, vector_signatures: false, ..site }).await;
        assert_eq!(is_batched_at_home(&lab, false).await, client_hints, "singles");
        assert_eq!(is_batched_at_home(&lab, true).await, client_hints, "bundles");
        assert!(has_batched(&lab, PAYMENTS).await, "a ledger checks its parts on the builder's hints");
    }
}

#[tokio::test]
async fn a_full_disk_stops_a_node_and_loses_nothing() {
    let lab = Lab::start().await;
    let load = Load::start(lab.client.clone()).await;
    for group in [PAYMENTS, BUILDER] {
        let leader = lab.leader(group).await;
        // The node may stop before it has answered.
        let _ = lab.local.admin().switch(leader, Switches { full_disk: true, ..Switches::default() }).await;
        let (_, last_words) =
            eventually("it stops", async || lab.local.crashed().into_iter().find(|crash| crash.0 == leader))
                .await;
        assert!(
            last_words.contains("the disk failed") && last_words.contains("No space left"),
            "{last_words}"
        );
    }
    load.flows().await;
    load.check().await;
}

/// Another opening state stands in for a program with other rules.
#[tokio::test]
async fn a_replica_that_diverges_raises_an_alarm_until_it_is_rebuilt() {
    let lab = Lab::start().await;
    let (odd, host) = (id("payments-0/2"), lab.host());
    let load = Load::start(lab.client.clone()).await;
    lab.local.kill(odd).await;
    let (other, folder) = (Genesis::default(), host.node_folder(odd));
    let mut file = NetworkFile::load(&host.network_file()).unwrap();
    file.genesis = NetworkFile::new(file.network.clone(), &other).genesis;
    file.save(&folder.join("other.toml")).unwrap();
    fs::write(folder.join("other.bin"), wire::encode(&other)).unwrap();
    NodeConfig::edit(&host.config_file(odd), |config| {
        (config.network, config.genesis) = ("other.toml".into(), Some("other.bin".into()));
    })
    .unwrap();
    for file in fs::read_dir(lab.local.data_directory(odd)).unwrap().flatten() {
        if file.file_name().to_string_lossy().starts_with("store-") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    lab.local.restart(odd).unwrap();

    let run = async |arguments: &[&str]| {
        let mut command = tokio::process::Command::new(BINARY);
        command.args(arguments).arg("--operator").arg(lab.directory.path().join("operator"));
        let output = command.output().await.unwrap();
        (output.status.success(), String::from_utf8(output.stdout).unwrap())
    };
    let alarm = async || Some(run(&["status"]).await).filter(|(_, text)| text.contains("admin rebuild"));
    assert!(!eventually("status tells", alarm).await.0);
    let has_stopped = async || {
        let alarm = format!("superbuilder_diverged{{group=\"payments-0\",node=\"{odd}\"}} 1\n");
        lab.get(odd, "/metrics").await.1.contains(&alarm).then_some(())
    };
    eventually("it has stopped", has_stopped).await;
    assert!(lab.await_health(odd, 503).await.contains("diverged"));
    load.flows().await;

    assert!(!run(&["admin", "rebuild", "payments-0/1"]).await.0);
    assert!(run(&["admin", "rebuild", "payments-0/2"]).await.0);
    lab.await_health(odd, 200).await;
    assert!(run(&["admin", "lead", "payments-0/2"]).await.0);
    load.flows().await;
    load.check().await;
}

#[tokio::test]
async fn only_the_operator_may_administer_a_node() {
    let lab = Lab::start().await;
    let (node, name, authority) =
        (id("payments-0/0"), lab.local.network().name, lab.host().path().join("authority.pem"));
    let elsewhere = lab.directory.path().join("elsewhere");
    OperatorFolder::create(&elsewhere, name).unwrap();
    let run = lab.local.status(node).await.unwrap().run;
    for holder in [elsewhere, lab.host().node_folder(id("builder-0/0")), lab.host().node_folder(node)] {
        let credentials = Credentials::load(name, &authority, &holder.join("identity.pem")).unwrap();
        let intruder = Admin::new(credentials, [(node, lab.local.endpoint(node).clone())].into());
        assert!(matches!(intruder.status(node).await, Err(AdminError::Unreachable(..))));
        assert!(intruder.exit(node).await.is_err());
    }
    assert_eq!(lab.local.status(node).await.unwrap().run, run);
}

#[tokio::test]
async fn a_production_node_has_no_fault_switches() {
    let fleet = Fleet::found(3).await;
    let (admin, node) = (fleet.admin(), id("payments-0/0"));
    assert!(matches!(admin.switch(node, Switches::default()).await, Err(AdminError::Refused(..))));
    assert!(matches!(admin.trap(node, Point::AfterCut, Strike::Die).await, Err(AdminError::Refused(..))));
}

#[tokio::test]
async fn a_trap_strikes_between_two_steps_of_the_slot() {
    let lab = Lab::start().await;
    let ticketing = || lab.local.nodes().filter(|id| id.group == TICKETING);
    let load = Load::start(lab.client.clone()).await;
    for (point, strike) in [(Point::AfterSeal, Strike::Freeze), (Point::AfterVote, Strike::Die)] {
        let struck = lab.local.trap(point, ticketing().map(|id| (id, strike.clone()))).await.unwrap();
        assert!(lab.local.admin().with_patience(GIVE_UP / 100).status(struck).await.is_err());
        assert_eq!(lab.local.pid(struck).is_some(), strike == Strike::Freeze);
        load.flows().await;
        lab.local.resume(struck).await.unwrap();
        lab.local.restart(struck).unwrap();
        lab.local.ready(GIVE_UP).await.unwrap();
    }
    load.check().await;
}

#[tokio::test]
async fn traps_on_a_whole_group_strike_only_one_replica_however_slow_the_lab_is() {
    let lab = Lab::start().await;
    let (admin, ticketing) = (lab.local.admin(), lab.local.members(TICKETING));
    let mut traps = tokio::task::JoinSet::new();
    for &id in &ticketing {
        let mut trap = admin.trap(id, Point::AfterCut, Strike::Die).await.unwrap();
        traps.spawn(async move { trap.reached().await.map(|()| (id, trap)).unwrap() });
    }
    // As a starved lab does, it leaves the other traps set until the next leader has walked into its own.
    let (struck, mut first) = traps.join_next().await.unwrap().unwrap();
    let second = traps.join_next().await.unwrap().unwrap();

    first.strike().await.unwrap();
    drop((second, traps));

    eventually("all serve but the one that was struck", async || {
        let statuses = admin.statuses(ticketing.clone()).await;
        let ready = statuses.values().flatten().filter(|status| status.role.ready).count();
        (statuses[&struck].is_err() && ready == 2).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_policy_is_reloaded_while_the_node_runs() {
    let lab = Lab::start().await;
    let set_policy = async |node, text: &str| {
        NodeConfig::edit(&lab.host().config_file(node), |config| config.policy = text.parse().unwrap())
            .unwrap();
        lab.local.admin().reload(node).await
    };
    let misspelt = set_policy(id("ticketing-0/0"), "deny_asets = []").await;
    assert!(misspelt.unwrap_err().to_string().contains("deny_asets"));
    for node in lab.local.nodes().filter(|id| id.group == TICKETING) {
        set_policy(node, "deny_assets = ['merchant-0']").await.unwrap();
    }
    let report =
        lab.client.send_and_wait(transaction(lab.local.network().name, PAYMENTS, true)).await.unwrap();
    assert!(matches!(report.status, Status::Failed(failure) if failure.reason == Reason::Vetoed));
    let payment = lab.client.call(sb_client::api::GetPart { ledger: PAYMENTS, id: report.id }).await;
    assert_eq!(payment, Ok(PartStatus::Absent));
}

#[tokio::test]
async fn a_node_with_a_bad_setup_says_what_is_wrong() {
    let lab = Lab::start().await;
    let (node, host) = (id("payments-0/0"), lab.host());
    let refusal = || {
        let output =
            Command::new(BINARY).arg("node").arg("--config").arg(host.config_file(node)).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal().contains("another process is using this data directory"));
    lab.local.kill(node).await;

    let config = fs::read_to_string(host.config_file(node)).unwrap();
    for (right, wrong, complaint) in [
        ("data =", "date =", "unknown field `date`"),
        (
            "\"identity.pem\"",
            "\"../builder-0.0/identity.pem\"",
            "`identity` is the certificate of builder-0/0",
        ),
        ("\"group.key\"", "\"../builder-0.0/group.key\"", "not the key of payments-0"),
        ("\"payments-0/0\"", "\"payments-0/7\"", "`id`: payments-0/7 is not in the network file"),
    ] {
        fs::write(host.config_file(node), config.replace(right, wrong)).unwrap();
        assert!(refusal().contains(complaint), "{complaint}");
    }
    fs::write(host.config_file(node), config).unwrap();
    fs::set_permissions(host.node_folder(node).join("group.key"), fs::Permissions::from_mode(0o644)).unwrap();
    assert!(refusal().contains("must be private"));
}
