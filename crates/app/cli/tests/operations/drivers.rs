//! Load from several machines, and one report of it.

use std::{fs, time::SystemTime};

use serde_json::Value;

use crate::{
    fleet::Fleet,
    load::{LIFETIME_S, SEED, USERS},
};

/// For the drivers' processes to start.
const LEAD_S: u64 = 5;

#[tokio::test]
async fn the_records_of_all_shares_make_one_report() {
    let fleet = Fleet::found(3).await;
    let scenario = format!(
        "seed = {SEED}\nduration_s = 2\n\
         network = {{ payments = 1, ticketing = 1, accounts = 20000, users = {USERS} }}\n\
         [[traffic]]\nname = 'checkout'\nsteps = ['pay', 'ticket']\nrate = 200\nexpires_s = {LIFETIME_S}\nwatch = 0.1"
    );
    fs::write(fleet.path("load.toml"), scenario).unwrap();
    let common = format!("load.toml --gateway {}", fleet.file().gateway_urls().join(","));
    let start_at_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + LEAD_S;
    let drive =
        |share| format!("drive {common} --start-at {start_at_s} --share {share}/2 --record share-{share}");
    // The fleet's addresses are its own, and its nodes take no port this low.
    let address = format!("{}:6999", fleet.address(0));
    let _serving = fleet.run(&format!("{} --serve-record {address}", drive(1)));
    fleet.run(&drive(0)).await.unwrap();

    let complaint = fleet.run(&format!("report {common} --record share-0")).await.unwrap_err();
    assert!(complaint.contains("each of the 2 shares is needed"), "{complaint}");

    fleet.run(&format!("report {common} --record share-0 --from {address} --report out.json")).await.unwrap();
    let report: Value = serde_json::from_slice(&fs::read(fleet.path("out.json")).unwrap()).unwrap();
    assert!((340..460).contains(&report["bundles"]["sent"].as_u64().unwrap()), "{report}");
    assert_eq!(report["vector_signatures"], sb_protocol::SignatureCode::new(true).is_vector());
    assert_eq!(report["checked_transactions"], report["bundles"]["sent"]);
    assert!(report["bundles"]["applied"].as_u64().unwrap() > 0);

    let check = format!("check share-0 --gateway {}", fleet.file().gateway_urls()[0]);
    let verdict = fleet.run(&check).await.unwrap_err();
    assert!(verdict.contains("nobody sent it"), "one share's record does not explain the chains: {verdict}");
    fleet.run("check share-0 share-1").await.unwrap();
}
