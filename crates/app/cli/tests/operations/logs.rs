//! Following one bundle through the nodes' logs, as `docs/operating/monitor.md` says that one can.

use std::collections::{BTreeMap, BTreeSet};

use sb_client::api::GetPart;
use sb_node::HostFolder;
use sb_protocol::{BundleId, Name, PartStatus, Status};
use serde_json::Value;

use crate::fleet::Fleet;
use crate::load::transaction;
use crate::{BUILDER, PAYMENTS, TICKETING, eventually};

/// The lines about `id` in all the nodes' logs, each with its node's group.
fn trail(fleet: &Fleet, id: BundleId) -> Vec<(Name, Value)> {
    let mut trail = Vec::new();
    for node in fleet.file().members() {
        let host = HostFolder::at(&fleet.path(&format!("machine-{}", fleet.host_of(node))));
        let log = std::fs::read_to_string(host.log_file(node)).unwrap();
        let whole_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let lines = whole_lines.map(|line| serde_json::from_str::<Value>(line).expect("each line is JSON"));
        trail.extend(lines.filter(|line| line["id"] == id.to_string()).map(|line| (node.group, line)));
    }
    trail
}

#[tokio::test]
async fn a_bundle_is_followed_by_its_id_from_saved_to_settled() {
    let mut fleet = Fleet::init(3).await;
    fleet.environment = &[("SUPERBUILDER_LOG", "info,bundle=debug"), ("SUPERBUILDER_LOG_JSON", "true")];
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let bundle = transaction(fleet.file().network.name, PAYMENTS, true);
    let report = fleet.client().send_and_wait(bundle).await.unwrap();
    let Status::Applied { at: link } = report.status else { panic!("it ended as {report:?}") };
    let mut heights = BTreeMap::new();
    for ledger in [PAYMENTS, TICKETING] {
        let part = fleet.client().call(GetPart { ledger, id: report.id }).await;
        let Ok(PartStatus::Included { height }) = part else { panic!("{ledger} says {part:?}") };
        heights.insert(ledger, height);
    }

    // Who logs each step, and about which ledger. An earlier link may have left it void.
    let mut expected = BTreeSet::from([(BUILDER, "saved", None), (BUILDER, "final", None)]);
    for ledger in [PAYMENTS, TICKETING] {
        expected.extend([
            (ledger, "staging", None),
            (BUILDER, "offered", Some(ledger)),
            (ledger, "settled", None),
        ]);
    }
    eventually("every step is logged, with the link or the block in which it landed", async || {
        let trail = trail(&fleet, report.id);
        let is_logged = |&(group, step, ledger): &(Name, &str, Option<Name>)| {
            trail.iter().any(|(by, line)| {
                (*by, &line["target"], &line["message"]) == (group, &"bundle".into(), &step.into())
                    && ledger.is_none_or(|ledger| line["ledger"] == ledger.as_str())
                    && (step != "offered" || line["link"] == link)
                    && (step != "settled" || line["link.height"] == heights[&group])
            })
        };
        expected.iter().all(is_logged).then_some(())
    })
    .await;
}
