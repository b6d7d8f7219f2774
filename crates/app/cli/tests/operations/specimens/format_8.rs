//! Networks of 0.1.0, which had no archives.

use std::{fs, process::Command};

use sb_client::api;
use sb_protocol::{PartStatus, Wallet};

use super::{HOSTS, Told, send, switch_while_stopped};
use crate::{BUILDER, PAYMENTS, TICKETING, eventually, fleet::Fleet};

/// Unpacks a specimen onto the addresses of a new fleet. Its network file has no seal, so it can be moved.
fn unpack(specimen: &str) -> (Fleet, Told) {
    let fleet = Fleet::describe(HOSTS, "");
    let told = Told::unpack(&fleet, 8, specimen);
    for host in 0..HOSTS {
        let moved = format!("s/\"{}.{}\"/\"{}\"/", told.subnet, host + 1, fleet.address(host));
        let mut find = Command::new("find");
        find.args([".", "-name", "*.toml", "-exec", "sed", "-i", &moved, "{}", "+"]);
        assert!(find.current_dir(fleet.path("")).status().unwrap().success());
    }
    (fleet, told)
}

/// Upgrades the specimen as `CHANGELOG.md` says. Then each group loses every disk, to show that the archives have it all.
async fn opens_whole_and_gets_archives(specimen: &str) {
    let (mut fleet, mut told) = unpack(specimen);
    switch_while_stopped(&fleet, "").await;
    (0..HOSTS).for_each(|host| fleet.boot(host, ""));
    for group in [PAYMENTS, TICKETING, BUILDER] {
        fleet.leader(group).await;
    }
    told.still_stands(&fleet).await;
    assert!(fleet.run("status").await.unwrap_err().contains("add-archives"));

    fleet.change("add-archives").await;
    fleet.all_is_well().await;
    told.sell_one_more(&fleet, PAYMENTS).await;

    fleet.stop_all(0..HOSTS).await;
    for host in 0..HOSTS {
        for id in fleet.nodes_on(host).into_iter().filter(|&id| fleet.file().is_replica(id)) {
            let data = format!("machine-{host}/nodes/{}.{}/data", id.group, id.number);
            fs::remove_dir_all(fleet.path(&data)).unwrap();
        }
        fleet.boot(host, "");
    }
    let all_answer = async || (fleet.statuses().await.len() == fleet.file().nodes.len()).then_some(());
    eventually("every node answers", all_answer).await;
    for ledger in [PAYMENTS, TICKETING] {
        fleet.override_in_doubt(fleet.file().group(ledger)[0]).await;
    }
    fleet.run_admin(&format!("override {}", fleet.file().group(BUILDER)[0])).await.unwrap();
    told.sell_one_more(&fleet, PAYMENTS).await;
    told.still_stands(&fleet).await;
}

#[tokio::test]
async fn format_8_that_was_stopped_cleanly_opens_whole() {
    opens_whole_and_gets_archives("stopped").await;
}

#[tokio::test]
async fn format_8_that_was_killed_with_a_link_open_opens_whole() {
    opens_whole_and_gets_archives("killed").await;
}

#[tokio::test]
async fn format_8_that_was_once_overridden_opens_whole() {
    opens_whole_and_gets_archives("overridden").await;
}

/// Another owed part has landed after a replica's last checkpoint, so the blocks stand only if that is replayed.
#[tokio::test]
async fn format_8_that_owes_a_lost_part_opens_whole_and_shows_it_until_it_lands() {
    let (mut fleet, told) = unpack("owing");
    switch_while_stopped(&fleet, "").await;
    (0..HOSTS).for_each(|host| fleet.boot(host, ""));
    fleet.leader(PAYMENTS).await;
    told.answers_stand(&fleet).await;
    let (id, client) = (told.owed[0], fleet.client());
    let part = || client.call(api::GetPart { ledger: PAYMENTS, id });
    let alarm = fleet.run("status").await.unwrap_err();
    assert!(alarm.contains(&format!(
        "1 of the parts that an override lost cannot land yet, and the first is of {id}"
    )));
    assert!(part().await.unwrap_err().to_string().contains("doubt"));

    let secret = const_hex::decode_to_array(fs::read_to_string(fleet.path("guest.key")).unwrap().trim());
    let guest = Wallet::from_secret(secret.unwrap()).unwrap().address();
    send(&fleet, &[&format!("payments-0 issue to={guest} amount=1")]).await;
    assert!(matches!(part().await.unwrap(), PartStatus::Included { .. }));
    let receipt = client.call(api::GetReceipt { id }).await.unwrap();
    assert_eq!(receipt.verify(&fleet.file().network), Ok(id));
    fleet.change("add-archives").await;
    fleet.all_is_well().await;
}

#[tokio::test]
async fn no_group_leaves_format_8_while_another_needs_the_previous_release() {
    let (fleet, _) = unpack("unfinished");
    let checksums = || {
        let mut find = Command::new("find");
        find.args([".", "-path", "*/data/*", "-type", "f", "-exec", "cksum", "{}", "+"]);
        String::from_utf8(find.current_dir(fleet.path("")).output().unwrap().stdout).unwrap()
    };
    let before = checksums();
    assert!(before.contains("marker"));
    for command in ["host machine-0", "host machine-1 --no-start"] {
        let refusal = fleet.run(command).await.unwrap_err();
        assert!(refusal.contains("has not heard from ticketing-0"), "{refusal}");
    }
    assert_eq!(checksums(), before);
}
