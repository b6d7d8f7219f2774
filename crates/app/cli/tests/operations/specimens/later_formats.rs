//! Networks of 0.2.0 (format 9), 0.3.0 (format 10), 0.4.0 (format 11) and 0.5.0 (format 12). Each has an EVM ledger, archives, a history store and an index.

use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

use sb_client::{ApiError, api::GetStatus};
use sb_node::OperatorFolder;
use sb_protocol::format::Format;

use super::{EVM, HOSTS, Told, assert_answers, send, ship_network_files, switch_while_stopped};
use crate::backups::{lose_everything, restore_and_start};
use crate::{BUILDER, PAYMENTS, TICKETING, eventually, fleet::Fleet, indexer::Indexer};

/// A stopped network, as its release left it.
struct Specimen {
    fleet: Fleet,
    told: Told,
    /// A sealed network file cannot be moved to other addresses, so the tests of one specimen take turns.
    _turn: File,
}

impl Specimen {
    fn unpack(format: u16, name: &str) -> Self {
        let fleet = Fleet::describe(HOSTS, "");
        let told = Told::unpack(&fleet, format, name);
        let turn =
            File::create(std::env::temp_dir().join(format!("superbuilder-{}.lock", told.subnet))).unwrap();
        turn.lock().unwrap();
        assert_eq!(fleet.file().format.map_or(Format::FIRST, |it| it.number), format);
        Self { fleet: fleet.at_subnet(&told.subnet), told, _turn: turn }
    }

    async fn boot(&mut self) {
        if self.fleet.file().check_runnable().is_err() {
            switch_while_stopped(&self.fleet, &self.new_mirror()).await;
        }
        (0..HOSTS).for_each(|host| self.fleet.boot(host, ""));
    }

    async fn sells_in_both_moneys(&mut self) {
        for money in [PAYMENTS, EVM] {
            self.told.sell_one_more(&self.fleet, money).await;
        }
    }

    /// The option that names a mirror of its history store, if it has none.
    fn new_mirror(&self) -> String {
        if self.fleet.file().history.unwrap().mirror.is_some() {
            return String::new();
        }
        fs::create_dir_all(self.fleet.path("mirror/history")).unwrap();
        format!(" --history-mirror {}", self.fleet.path("mirror").display())
    }

    /// Switches it to the newest format, which changes no answer.
    async fn switch(&mut self) {
        self.fleet.run_admin(&format!("switch-format{}", self.new_mirror())).await.unwrap();
        self.fleet.all_is_well().await;
        self.sells_in_both_moneys().await;
        self.told.still_stands(&self.fleet).await;
    }

    /// The hosts die before the turn passes on.
    async fn end(mut self) {
        self.fleet.stop_all(0..HOSTS).await;
    }
}

/// The index answers as it did while no gateway runs, so it has not been built again. It then follows the network.
async fn opens_whole(format: u16, name: &str) {
    let mut specimen = Specimen::unpack(format, name);
    let indexer = Indexer::start(&specimen.fleet, "operator").await;
    // Before 0.4.0, an index did not count every standard's tokens, and so must now say that.
    for answer in specimen.told.indexed.iter_mut().filter(|it| it.method == "sb_getHoldings" && format < 11) {
        answer.result["notCovered"] = serde_json::json!([EVM]);
    }
    assert_answers(indexer.url(), specimen.told.indexed.iter().collect(), |answer| &answer["value"]).await;

    specimen.boot().await;
    specimen.fleet.all_is_well().await;
    specimen.told.still_stands(&specimen.fleet).await;
    specimen.sells_in_both_moneys().await;
    if format < Format::newest().number {
        specimen.switch().await;
    }

    let (_, tickets) = specimen.told.paid_and_tickets(&specimen.fleet).await;
    let has_every_ticket = async || {
        Some(indexer.holdings(specimen.told.buyer).await).filter(|it| {
            it.value.holdings.iter().any(|held| (held.ledger, held.amount) == (TICKETING, tickets))
        })
    };
    assert_eq!(eventually("the indexer has caught up", has_every_ticket).await.alarms, 0);
    specimen.end().await;
}

/// Every replica loses its disk first, so all comes from the archives, the history store and the gateways' tails.
async fn is_recovered_whole(format: u16, name: &str) {
    let mut specimen = Specimen::unpack(format, name);
    let file = specimen.fleet.file();
    for id in file.members().into_iter().filter(|&id| file.is_replica(id)) {
        fs::remove_dir_all(specimen.fleet.path_of(id, "data")).unwrap();
    }
    specimen.boot().await;
    let fleet = &specimen.fleet;
    let all_answer = async || (fleet.statuses().await.len() == file.members().len()).then_some(());
    eventually("every node answers", all_answer).await;
    for ledger in [PAYMENTS, TICKETING, EVM] {
        fleet.override_in_doubt(file.group(ledger)[0]).await;
    }
    fleet.run_admin(&format!("override {}", file.group(BUILDER)[0])).await.unwrap();
    specimen.sells_in_both_moneys().await;
    specimen.told.still_stands(&specimen.fleet).await;
    specimen.end().await;
}

/// Nothing else is left, so old history comes from the backup too.
async fn is_restored_whole(format: u16, name: &str, number: usize) {
    let mut specimen = Specimen::unpack(format, name);
    let fleet = &mut specimen.fleet;
    lose_everything(fleet, []).await;
    (0..HOSTS).for_each(|host| fs::remove_dir_all(fleet.path(&format!("machine-{host}"))).unwrap());
    for history in
        ["store/history", "mirror/history"].map(|it| fleet.path(it)).iter().filter(|it| it.exists())
    {
        fs::remove_dir_all(history).and_then(|()| fs::create_dir(history)).unwrap();
    }
    restore_and_start(fleet, &format!("backups --number {number}")).await;
    let (file, backed_up_in) =
        (fleet.file(), if name == "switched" && number == 1 { format - 1 } else { format });
    let expected = if backed_up_in < Format::OLDEST_RUN { Format::newest().number } else { backed_up_in };
    assert_eq!((file.format_number(), file.restored), (expected, true));
    specimen.told.answers.truncate(specimen.told.backed_up[number - 1]);
    specimen.sells_in_both_moneys().await;
    specimen.told.answers_stand(&specimen.fleet).await;
    let (paid, tickets) = specimen.told.paid_and_tickets(&specimen.fleet).await;
    assert_eq!(paid, tickets);
    specimen.end().await;
}

#[tokio::test]
async fn format_9_that_was_killed_with_a_link_open_opens_whole() {
    opens_whole(9, "killed").await;
}

#[tokio::test]
async fn format_9_that_was_killed_while_its_archives_hung_opens_whole() {
    opens_whole(9, "unarchived").await;
}

#[tokio::test]
async fn format_9_that_was_once_overridden_opens_whole() {
    opens_whole(9, "overridden").await;
}

/// No node runs that could show the folder to be old. Its next revision is one that the logs have already.
#[tokio::test]
async fn no_group_stays_in_format_9_after_a_switch_from_an_old_operators_folder() {
    let mut specimen = Specimen::unpack(9, "overridden");
    let fleet = &specimen.fleet;
    let [operator, newest] = ["operator", "newest"].map(|it| fleet.path(it));
    assert!(Command::new("cp").arg("-a").args([&operator, &newest]).status().unwrap().success());
    let mut old = fleet.file();
    old.network.revision -= 1;
    OperatorFolder::open(&operator).unwrap().seal(&mut old).unwrap();
    for name in ["operator/network.toml", "operator/network.saved.toml"] {
        old.save(&fleet.path(name)).unwrap();
    }
    specimen.boot().await;
    for group in old.network.groups() {
        let logs = Vec::from_iter(old.group(group).iter().map(|&id| specimen.fleet.path_of(id, "node.log")));
        let says_why =
            |log| fs::read_to_string(log).is_ok_and(|it| it.contains("the newest operator's folder"));
        eventually("a replica has stopped, and says why", async || logs.iter().any(says_why).then_some(()))
            .await;
    }
    specimen.fleet.stop_all(0..HOSTS).await;

    fs::remove_dir_all(&operator).and_then(|()| fs::rename(newest, operator)).unwrap();
    specimen.fleet.run_admin(&format!("switch-format{}", specimen.new_mirror())).await.unwrap();
    ship_network_files(&specimen.fleet);
    specimen.boot().await;
    for group in old.network.groups() {
        let newest = Some(specimen.fleet.file().revision());
        let has_switched =
            async || (specimen.fleet.leader(group).await.role.committed == newest).then_some(());
        eventually("the group has logged the switch", has_switched).await;
    }
    specimen.sells_in_both_moneys().await;
    let (paid, tickets) = specimen.told.paid_and_tickets(&specimen.fleet).await;
    assert_eq!(paid, tickets);
    specimen.end().await;
}

#[tokio::test]
async fn format_9_is_recovered_from_its_archives() {
    is_recovered_whole(9, "killed").await;
}

#[tokio::test]
async fn format_9_is_restored_from_its_backup() {
    is_restored_whole(9, "killed", 1).await;
}

#[tokio::test]
async fn a_backup_of_format_9_denies_no_single_of_a_ledger_that_it_never_had() {
    let mut specimen = Specimen::unpack(9, "killed");
    specimen.boot().await;
    let fleet = &mut specimen.fleet;
    fleet.all_is_well().await;
    fleet.change("add-ledger payments-1 --kind payments").await;
    let told = send(fleet, &[&format!("payments-1 issue to={} amount=1", specimen.told.shop)]).await;
    lose_everything(fleet, 0..HOSTS).await;
    restore_and_start(fleet, "backups --number 1").await;

    fleet.change("add-ledger payments-1 --kind payments").await;

    let client = fleet.client().with_patience(Duration::from_secs(5));
    assert_eq!(client.call(GetStatus { id: told }).await.map(|it| it.status), Err(ApiError::InDoubt));
    specimen.end().await;
}

#[tokio::test]
async fn format_10_that_was_killed_with_a_link_open_opens_whole() {
    opens_whole(10, "killed").await;
}

#[tokio::test]
async fn format_10_that_was_killed_while_its_archives_hung_opens_whole() {
    opens_whole(10, "unarchived").await;
}

#[tokio::test]
async fn format_10_that_was_once_overridden_opens_whole() {
    opens_whole(10, "overridden").await;
}

#[tokio::test]
async fn format_10_is_recovered_from_its_archives_and_its_gateways_tails() {
    is_recovered_whole(10, "unarchived").await;
}

#[tokio::test]
async fn format_10_is_restored_from_its_backup() {
    is_restored_whole(10, "killed", 1).await;
}

#[tokio::test]
async fn a_log_that_spans_the_switch_from_9_to_10_replays_as_it_ran() {
    opens_whole(10, "switched").await;
}

#[tokio::test]
async fn a_backup_from_before_the_switch_from_9_to_10_is_restored() {
    is_restored_whole(10, "switched", 1).await;
}

#[tokio::test]
async fn a_backup_that_spans_the_switch_from_9_to_10_is_restored() {
    is_restored_whole(10, "switched", 2).await;
}

#[tokio::test]
async fn format_11_that_was_killed_with_a_link_open_opens_whole() {
    opens_whole(11, "killed").await;
}

#[tokio::test]
async fn format_11_that_was_killed_while_its_archives_hung_opens_whole() {
    opens_whole(11, "unarchived").await;
}

#[tokio::test]
async fn format_11_that_was_once_overridden_opens_whole() {
    opens_whole(11, "overridden").await;
}

#[tokio::test]
async fn format_11_with_changed_keys_and_a_ledger_that_has_left_opens_whole() {
    opens_whole(11, "changed").await;
}

#[tokio::test]
async fn format_11_is_recovered_from_its_archives_and_its_gateways_tails() {
    is_recovered_whole(11, "unarchived").await;
}

#[tokio::test]
async fn format_11_with_changed_keys_is_restored_from_its_backup() {
    is_restored_whole(11, "changed", 1).await;
}

#[tokio::test]
async fn a_log_that_spans_the_switch_from_10_to_11_and_to_rounds_replays_as_it_ran() {
    opens_whole(11, "switched").await;
}

#[tokio::test]
async fn a_backup_that_spans_the_switch_from_10_to_11_is_restored() {
    is_restored_whole(11, "switched", 2).await;
}

#[tokio::test]
async fn format_12_that_was_killed_with_a_link_open_opens_whole() {
    opens_whole(12, "killed").await;
}

#[tokio::test]
async fn format_12_that_was_killed_while_its_archives_hung_opens_whole() {
    opens_whole(12, "unarchived").await;
}

#[tokio::test]
async fn format_12_that_was_once_overridden_opens_whole() {
    opens_whole(12, "overridden").await;
}

#[tokio::test]
async fn format_12_with_changed_keys_and_a_ledger_that_has_left_opens_whole() {
    opens_whole(12, "changed").await;
}

#[tokio::test]
async fn format_12_is_recovered_from_its_archives_and_its_gateways_tails() {
    is_recovered_whole(12, "unarchived").await;
}

#[tokio::test]
async fn format_12_with_changed_keys_is_restored_from_its_backup() {
    is_restored_whole(12, "changed", 1).await;
}

#[tokio::test]
async fn a_log_that_spans_the_switch_from_11_to_12_replays_as_it_ran() {
    opens_whole(12, "switched").await;
}

#[tokio::test]
async fn a_backup_that_spans_the_switch_from_11_to_12_is_restored() {
    is_restored_whole(12, "switched", 2).await;
}
