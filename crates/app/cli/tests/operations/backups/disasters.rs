//! Losses that no override can mend.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use sb_client::{Client, api};
use sb_node::{NodeConfig, OperatorFolder};
use sb_protocol::{Bundle, NodeId, Salt, Step, Wallet};

use super::buyers::Buyers;
use super::{assert_refused, copy, cut_in, files_in, lose_everything, restore_and_start};
use crate::fleet::Fleet;
use crate::load::LIFETIME_S;
use crate::local::up;
use crate::{PAYMENTS, eventually};

const ORDERS: [[u8; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

fn node_folder(id: NodeId) -> String {
    format!("nodes/{}.{}", id.group, id.number)
}

fn archive_data(fleet: &Fleet, host: u8, set: usize) -> PathBuf {
    let id = fleet.node_on(host, fleet.file().archives.0[set].name);
    fleet.path(&format!("machine-{host}/{}/data", node_folder(id)))
}

/// Sends a second of fresh traffic, and has the audit replay every ledger's whole chain.
async fn audit(fleet: &Fleet) {
    let traffic = format!(
        "\n[[traffic]]\nname = 'checkout'\nsteps = ['pay', 'ticket']\nrate = 50\nexpires_s = {LIFETIME_S}"
    );
    fs::write(fleet.path("load.toml"), fs::read_to_string(fleet.path("scenario.toml")).unwrap() + &traffic)
        .unwrap();
    let common = format!("load.toml --gateway {} --record record", fleet.file().gateway_urls().join(","));
    fleet.run(&format!("drive {common}")).await.unwrap();
    fleet.run(&format!("report {common} --other-clients")).await.unwrap();
    fs::remove_dir_all(fleet.path("record")).unwrap();
}

#[tokio::test]
async fn every_machine_is_lost_under_load_and_the_last_backup_brings_the_network_back() {
    let mut fleet = Fleet::found(3).await;
    let config = |fleet: &Fleet, host| {
        fleet.path(&format!("hosts/h{host}/{}/node.toml", node_folder(fleet.node_on(host, PAYMENTS))))
    };
    let common = toml::toml! { deny = ["0x0101010101010101010101010101010101010101"] };
    // It means the same, and shows that a replica gets its own config back.
    let mut policy = common.clone();
    policy.insert("order".into(), "offered".into());
    for (host, policy) in [(0, &common), (1, &policy), (2, &common)] {
        NodeConfig::edit(&config(&fleet, host), |config| config.policy = policy.clone()).unwrap();
    }
    let buyers = Buyers::start(&fleet).await;
    assert!(fleet.run("backup safe").await.unwrap().contains("every secret key"));
    let receipt = fleet.run(&format!(
        "receipt {} --json --gateway {}",
        buyers.buy().await,
        fleet.file().gateway_urls()[0]
    ));
    fs::write(fleet.path("receipt.json"), receipt.await.unwrap()).unwrap();
    let begun = SystemTime::now();
    let stated = cut_in(&fleet.run("backup safe").await.unwrap());
    buyers.buy().await;
    let old = fleet.file();
    copy(&fleet.path("operator"), &fleet.path("old-operator"));
    lose_everything(&mut fleet, 0..3).await;
    buyers.stop();

    let asked = fleet.run("restore safe --out restored").await.unwrap_err();
    assert!(asked.contains("--accept-data-loss") && !fleet.path("restored").exists(), "{asked}");
    let new_address = fleet.address(101);
    let cut = restore_and_start(&mut fleet, &format!("safe --host h1={new_address}")).await;

    assert_eq!((cut_in(&asked), cut), (stated, stated));
    assert!(cut + Duration::from_secs(2) > begun, "the backup was older than its command");
    assert!(buyers.check(&fleet, cut).await > 0);
    audit(&fleet).await;
    fleet.run("verify receipt.json --network operator/network.toml").await.unwrap();
    assert_eq!(NodeConfig::load(&config(&fleet, 1)).unwrap().policy, policy);
    assert_eq!(fleet.file().nodes[&fleet.node_on(1, PAYMENTS)].address, new_address);
    assert!(fleet.file().members().iter().all(|id| !old.nodes.contains_key(id)));
    fs::copy(fleet.path("operator/network.toml"), fleet.path("old-operator/network.toml")).unwrap();
    let old_admin = OperatorFolder::open(&fleet.path("old-operator")).unwrap().admin().unwrap();
    assert!(old_admin.statuses(fleet.file().members()).await.values().all(Result::is_err));
    assert!(files_in(&fleet.path("safe")).keys().all(|file| fs::metadata(file).unwrap().mode() & 0o077 == 0));

    // It is a network like any other, whose backups go on where they were.
    fleet.change(&format!("replace-replica {}", fleet.node_on(2, PAYMENTS))).await;
    let said = fleet.run("backup safe").await.unwrap();
    assert!(said.contains("Backup 3 is complete") && !said.contains("full backup"), "{said}");
}

#[tokio::test]
async fn two_hosts_of_three_are_lost_and_the_third_ones_archive_brings_the_network_back() {
    let mut fleet = Fleet::found(3).await;
    copy(&fleet.path("operator"), &fleet.path("stale"));
    fleet.change(&format!("replace-replica {}", fleet.node_on(0, PAYMENTS))).await;
    let buyers = Buyers::start(&fleet).await;
    let lost_at = SystemTime::now();
    fleet.destroy(0).await;
    fleet.destroy(1).await;
    fleet.stop(2).await;
    buyers.stop();
    fs::create_dir(fleet.path("kept")).unwrap();
    for (from, to) in [(archive_data(&fleet, 2, 0), "archive"), (fleet.path("machine-2"), "machine")] {
        fs::rename(from, fleet.path("kept").join(to)).unwrap();
    }
    ["operator", "hosts"]
        .iter()
        .for_each(|it| fs::rename(fleet.path(it), fleet.path("kept").join(it)).unwrap());
    let before = files_in(&fleet.path("kept"));

    let restore = |arguments| fleet.run(&format!("restore {arguments} --out restored --accept-data-loss"));
    assert_refused(restore("kept/archive").await, "give --operator");
    assert_refused(restore("kept/archive --operator stale").await, "out of date");
    assert_refused(restore("kept/machine --operator kept/operator").await, "neither a backup nor");
    assert_refused(restore("kept/archive --operator kept/operator --host h7=127.0.0.1").await, "no host h7");
    let cut = restore_and_start(&mut fleet, "kept/archive --operator kept/operator").await;

    assert!(cut + Duration::from_secs(2) > lost_at);
    buyers.check(&fleet, cut).await;
    audit(&fleet).await;
    assert!(files_in(&fleet.path("kept")) == before, "the restore has changed its source");
}

/// Copies that were made and put back so once left 89 payments with 63 tickets.
#[tokio::test]
async fn status_sends_an_operator_who_has_put_back_uneven_copies_of_the_groups_to_a_restore_that_splits_nothing()
 {
    let mut fleet = Fleet::found(3).await;
    let (buyers, file) = (Buyers::start(&fleet).await, fleet.file());
    let data =
        |fleet: &Fleet, id| fleet.path(&format!("machine-{}/{}/data", fleet.host_of(id), node_folder(id)));
    let kept =
        |fleet: &Fleet, id: NodeId, moment| fleet.path(&format!("copy-{}-{}-{moment}", id.group, id.number));
    for moment in 0..4 {
        file.members().into_iter().for_each(|id| copy(&data(&fleet, id), &kept(&fleet, id, moment)));
        buyers.buy().await;
        buyers.buy().await;
    }
    buyers.stop();
    let folders = ["operator", "hosts"].map(|name| (fleet.path(name), fleet.path(&format!("old-{name}"))));
    folders.iter().for_each(|(folder, old)| copy(folder, old));

    for order in ORDERS {
        lose_everything(&mut fleet, 0..3).await;
        folders.iter().for_each(|(folder, old)| copy(old, folder));
        (0..3).for_each(|host| fleet.ship(host));
        for id in file.members() {
            // The archives and the gateways were copied first.
            let moment =
                file.network.groups().position(|it| it == id.group).map_or(0, |place| order[place] + 1);
            copy(&kept(&fleet, id, moment), &data(&fleet, id));
        }
        (0..3).for_each(|host| fleet.boot(host, ""));
        let advice = async || {
            fleet
                .run("status")
                .await
                .err()
                .filter(|said| said.contains("stop every host and use `superbuilder restore`"))
        };
        eventually("`status` advises a restore", advice).await;
        fleet.stop(2).await;
        fs::rename(archive_data(&fleet, 2, 0), fleet.path("archive")).unwrap();
        fs::remove_dir_all(fleet.path("machine-2")).unwrap();
        lose_everything(&mut fleet, 0..2).await;

        let cut = restore_and_start(&mut fleet, "archive --operator old-operator").await;

        assert!(buyers.check(&fleet, cut).await > 0, "{order:?}");
        audit(&fleet).await;
        fs::remove_dir_all(fleet.path("archive")).unwrap();
    }
}

#[tokio::test]
async fn copies_of_running_archives_that_are_made_one_group_after_another_split_nothing_in_any_order() {
    let mut fleet = Fleet::init(3).await;
    lose_everything(&mut fleet, []).await;
    fleet.run("init hosts.toml --out . --scenario scenario.toml --set network.archive_sets=3").await.unwrap();
    assert_eq!(fleet.file().archives.0.len(), 3);
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let buyers = Buyers::start(&fleet).await;
    for moment in 0..3 {
        (0..3).for_each(|set| {
            copy(&archive_data(&fleet, moment, set), &fleet.path(&format!("copy-{set}-{moment}")))
        });
        buyers.buy().await;
        buyers.buy().await;
    }
    fleet.run("backup safe").await.unwrap();
    buyers.buy().await;
    buyers.stop();
    copy(&fleet.path("operator"), &fleet.path("kept"));
    assert_refused(fleet.run("restore copy-0-0 copy-1-0 --out restored").await, "of each set");

    let copies = ORDERS.map(|[a, b, c]| format!("copy-0-{a} copy-1-{b} copy-2-{c} --operator kept"));
    for source in copies.iter().map(String::as_str).chain(["safe"]) {
        lose_everything(&mut fleet, 0..3).await;
        let cut = restore_and_start(&mut fleet, source).await;
        assert!(buyers.check(&fleet, cut).await > 0, "{source}");
        audit(&fleet).await;
    }
}

#[tokio::test]
async fn a_network_that_was_put_back_as_a_whole_does_not_push_out_the_backup_that_has_more() {
    let mut fleet = Fleet::found(3).await;
    fleet.stop_all(0..3).await;
    (0..3).for_each(|host| {
        copy(&fleet.path(&format!("machine-{host}")), &fleet.path(&format!("image-{host}")))
    });
    (0..3).for_each(|host| fleet.boot(host, ""));
    fleet.all_is_well().await;
    let buyers = Buyers::start(&fleet).await;
    for _ in 0..5 {
        buyers.buy().await;
    }
    fleet.run("backup safe").await.unwrap();
    buyers.stop();
    for host in 0..3 {
        fleet.destroy(host).await;
    }
    for host in 0..3 {
        fs::rename(fleet.path(&format!("image-{host}")), fleet.path(&format!("machine-{host}"))).unwrap();
        fleet.boot(host, "");
    }
    fleet.all_is_well().await;

    assert_refused(fleet.run("backup safe").await, "the archives hold less");
    let others = Buyers::start(&fleet).await;
    let said =
        eventually("the new history is the longer", async || fleet.run("backup safe").await.ok()).await;
    assert!(said.contains("full backup"), "{said}");
    for _ in 0..4 {
        fleet.run("backup safe").await.unwrap();
    }
    others.stop();

    for (source, buyers) in [("safe", others), ("safe --number 1", buyers)] {
        lose_everything(&mut fleet, 0..3).await;
        let cut = restore_and_start(&mut fleet, source).await;
        buyers.check(&fleet, cut).await;
    }
}

#[tokio::test]
async fn the_network_of_up_comes_back_too() {
    let fleet = Fleet::describe(0, "");
    let (mut first, wallet, file) = up(&fleet.path("local")).await;
    let (payee, client) = (Wallet::derive(1, "payee", 0).address(), Client::new(file.gateway_urls()));
    let expires_at = (client.call(api::Ping {}).await.unwrap() / 1000) as u32 + 60;
    let steps = vec![Step::transfer(PAYMENTS, wallet.address(), payee, 5)];
    let bundle = Bundle { network: file.network.name, steps, expires_at, salt: Salt::default() };
    client.send_and_wait(wallet.sign(bundle)).await.unwrap();
    let paid_at = SystemTime::now();
    let has_it = async || {
        (cut_in(&fleet.run("backup safe --operator local/operator").await.unwrap()) > paid_at).then_some(())
    };
    eventually("a backup's cut is after the payment", has_it).await;
    first.kill().await.unwrap();

    assert!(
        fleet
            .run("restore safe --out restored --accept-data-loss")
            .await
            .unwrap()
            .contains("superbuilder up")
    );

    let (_second, _, file) = up(&fleet.path("restored")).await;
    let balance =
        Client::new(file.gateway_urls()).call(api::GetBalance { ledger: PAYMENTS, account: payee }).await;
    assert_eq!(balance.unwrap().value, 5);
}

#[tokio::test]
async fn a_restored_folder_knows_the_old_file_that_a_group_without_a_majority_still_shows() {
    let mut fleet = Fleet::found(3).await;
    fleet.pay(false).await;
    for id in [1, 2].map(|host| fleet.node_on(host, PAYMENTS)) {
        fs::remove_file(fleet.path_of(id, "node.toml")).unwrap();
        crate::eventually("it has stopped", async || fleet.admin().status(id).await.err()).await;
    }
    let revision = fleet.file().network.revision;
    let grow = format!("grow gateway --replicas {}", fleet.file().network.gateways.len() + 1);
    fleet.run_until(&grow, async || fleet.file().network.revision > revision).await;
    fleet.run("backup safe").await.unwrap();
    lose_everything(&mut fleet, 0..3).await;
    fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();
    let file = sb_node::NetworkFile::load(&fleet.path("restored/operator/network.toml")).unwrap();
    let chosen = file.group(PAYMENTS)[0];
    for id in &file.group(PAYMENTS)[1..] {
        let config = |host| format!("restored/hosts/h{host}/nodes/{PAYMENTS}.{}/node.toml", id.number);
        (0..3).for_each(|host| _ = fs::remove_file(fleet.path(&config(host))));
    }
    super::boot_restored(&mut fleet);
    fleet.until_loaded(chosen).await;

    fleet.run_admin(&format!("override {chosen} --accept-data-loss")).await.unwrap();

    fleet.pay(false).await;
}
