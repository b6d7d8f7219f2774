//! Archives are added, replaced, vouched for and watched like other nodes.

use std::fs;

use sb_protocol::{Name, NodeId};

use crate::dead_archives::replace_two_dead_archives;
use crate::fleet::{ARCHIVE_HOSTS, Fleet};
use crate::load::Load;
use crate::operators::{config_of, found_with_archives_apart, open, ready};
use crate::{ARCHIVES, PAYMENTS, eventually};

/// Empties every disk of `group` and overrides it, which shows that its archives have all of it.
pub(crate) async fn lose_and_recover(fleet: &Fleet, group: Name) {
    let configs: Vec<_> = fleet.file().group(group).into_iter().map(|id| config_of(fleet, id)).collect();
    configs.iter().for_each(|config| fs::rename(config, config.with_extension("off")).unwrap());
    let has_stopped = async || fleet.statuses().await.iter().all(|it| it.id.group != group).then_some(());
    eventually("its replicas have stopped", has_stopped).await;
    for config in configs {
        fs::remove_dir_all(config.with_file_name("data")).unwrap();
        fs::rename(config.with_extension("off"), config).unwrap();
    }
    fleet.run_admin(&format!("override {}", fleet.file().group(group)[0])).await.unwrap();
}

async fn status_says(fleet: &Fleet, words: &str) -> String {
    eventually(words, async || fleet.run("status").await.err().filter(|said| said.contains(words))).await
}

#[tokio::test]
async fn every_archive_is_replaced_in_turn_under_load_and_the_new_ones_have_everything() {
    let mut fleet = Fleet::found(3).await;
    let load = Load::start(fleet.client()).await;

    for old in fleet.file().group(ARCHIVES) {
        fleet.change(&format!("replace-replica {old}")).await;
        load.flows().await;
    }

    assert_eq!(fleet.file().archives.0[0].members, [3, 4, 5]);
    let ended = load.check().await;
    lose_and_recover(&fleet, PAYMENTS).await;
    Load::still_stands(&fleet.client(), PAYMENTS, &ended).await;
}

#[tokio::test]
async fn a_new_archive_gets_its_certificate_only_once_the_old_one_is_revoked_everywhere() {
    let mut fleet = Fleet::found(3).await;
    let old = fleet.node_on(2, ARCHIVES);

    let new = open(&fleet).await.replace_replica(old, &[]).unwrap()[0];

    assert!(!fleet.file().nodes.contains_key(&old) && !fleet.is_written(new));
    fleet.run_until("finish", async || fleet.is_written(new)).await;
    assert_eq!(fleet.leader(PAYMENTS).await.role.committed, Some(fleet.file().revision()));
    fleet.finish().await.unwrap();
    fleet.all_is_well().await;
}

#[tokio::test]
async fn two_dead_archives_are_replaced_while_their_groups_serve() {
    let mut fleet = found_with_archives_apart(3, "").await;
    let before = fleet.pay(true).await;
    for &host in &ARCHIVE_HOSTS[1..] {
        fleet.destroy(host).await;
    }
    let meanwhile = fleet.pay(false).await;

    replace_two_dead_archives(&mut fleet).await;

    fleet.all_is_well().await;
    lose_and_recover(&fleet, PAYMENTS).await;
    fleet.assert_applied(before).await;
    fleet.assert_applied(meanwhile).await;
    fleet.pay(true).await;
}

#[tokio::test]
async fn no_archive_is_replaced_that_may_have_the_only_copy_of_a_log() {
    let mut fleet = found_with_archives_apart(3, "").await;
    fleet.stop_all([0, 1, 2, ARCHIVE_HOSTS[0]]).await;
    let before = fleet.file();

    let refusal = fleet.run_admin(&format!("replace-host h{}", ARCHIVE_HOSTS[1])).await.unwrap_err();

    assert!(refusal.contains("archive-0 has no ready majority without"), "{refusal}");
    assert_eq!(fleet.file(), before);
}

#[tokio::test]
async fn an_archive_that_restarts_while_another_is_dead_goes_on_by_the_operators_word() {
    let mut fleet = found_with_archives_apart(3, "").await;
    let [dead, restarted, _] = ARCHIVE_HOSTS;
    fleet.destroy(dead).await;
    fleet.stop(restarted).await;
    fleet.boot(restarted, "");
    status_says(&fleet, "admin vouch archive-0").await;

    fleet.run_admin("vouch archive-0 --no-disk-is-old").await.unwrap();

    eventually("both serve", async || (ready(&fleet, ARCHIVES).await == 2).then_some(())).await;
    fleet.pay(true).await;
}

#[tokio::test]
async fn a_ledger_that_is_added_has_archives_from_its_start() {
    let (mut fleet, added) = (Fleet::found(3).await, Name::new("payments-1"));
    fleet.change("add-ledger payments-1 --kind payments").await;
    let ended = Load::paying_on(added, fleet.client()).await.check().await;

    lose_and_recover(&fleet, added).await;

    Load::still_stands(&fleet.client(), added, &ended).await;
}

#[tokio::test]
async fn status_is_not_content_without_archives_and_advises_no_override_until_they_are_back() {
    let mut fleet = found_with_archives_apart(3, "").await;
    assert!(fleet.run("status").await.unwrap().contains("days left"));
    fleet.stop_all(ARCHIVE_HOSTS).await;
    status_says(&fleet, "unprotected").await;
    fleet.stop_all(0..3).await;
    for host in 0..3 {
        fs::remove_dir_all(config_of(&fleet, fleet.node_on(host, PAYMENTS)).with_file_name("data")).unwrap();
        fleet.boot(host, "");
    }

    let said = status_says(&fleet, "payments-0 cannot be recovered until").await;

    assert!(!said.contains("admin override"), "{said}");
    ARCHIVE_HOSTS.into_iter().for_each(|host| fleet.boot(host, ""));
    status_says(&fleet, "admin override payments-0/").await;
}

#[tokio::test]
async fn a_gateway_whose_config_names_no_data_directory_gets_one() {
    let mut fleet = Fleet::init(3).await;
    (0..3).for_each(|host| fleet.ship(host));
    let path = config_of(&fleet, NodeId::gateway(0));
    let config = fs::read_to_string(&path).unwrap();
    let (before, after) = config.split_once("data = \"data\"\n").unwrap();
    fs::write(&path, [before, after].concat()).unwrap();

    (0..3).for_each(|host| fleet.boot(host, "--found"));

    fleet.all_is_well().await;
    assert!(path.with_file_name("data").is_dir());
}
