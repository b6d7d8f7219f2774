//! History that has left the nodes for a folder or an S3 store, and disks that are nearly full.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use sb_client::{ApiError, CallError, Connection, api};
use sb_node::{NetworkFile, NodeConfig};
use sb_protocol::{Block, BundleId, HistorySettings, NodeId, Receipt, Refusal, Status};

use super::buyers::Buyers;
use super::{assert_refused, boot_restored, cut_in, files_in, lose_everything, restore_and_start, s3};
use crate::fleet::Fleet;
use crate::indexer::Indexer;
use crate::load::{merchant, transaction};
use crate::{PAYMENTS, eventually};

const KEEP_BYTES: u64 = 20_000;

/// What was answered about a single and a bundle while they were recent.
#[derive(Debug, PartialEq)]
struct Past(Vec<(BundleId, Status, Receipt, Block)>);

impl Past {
    async fn make(fleet: &Fleet) -> Self {
        Self::ask(fleet, <[_; 2]>::from(tokio::join!(fleet.pay(false), fleet.pay(true)))).await
    }

    async fn ask(fleet: &Fleet, ids: impl IntoIterator<Item = BundleId>) -> Self {
        let (client, mut answers) = (fleet.client(), Vec::new());
        for id in ids {
            let status = client.call(api::GetStatus { id }).await.unwrap().status;
            let receipt = client.call(api::GetReceipt { id }).await.unwrap();
            let height = receipt.parts[0].block.header.height;
            answers.push((
                id,
                status,
                receipt,
                client.call(api::GetBlock { ledger: PAYMENTS, height }).await.unwrap(),
            ));
        }
        Self(answers)
    }

    fn ids(&self) -> impl Iterator<Item = BundleId> {
        self.0.iter().map(|(id, ..)| *id)
    }

    async fn assert_is_served(&self, fleet: &Fleet) {
        assert_eq!(Self::ask(fleet, self.ids()).await, *self);
    }

    /// Waits until the payments ledger has had more than it keeps in later blocks, and has then moved what it should.
    async fn grow_old(&self, fleet: &Fleet) {
        let (client, mut bytes) = (fleet.client(), 0);
        let mut height = self.0.iter().map(|(.., block)| block.seal.header.height).max().unwrap();
        while bytes < 4 * KEEP_BYTES {
            height += 1;
            let next = async || client.call(api::GetBlock { ledger: PAYMENTS, height }).await.ok();
            bytes += sb_protocol::wire::encode(&eventually("a block is sealed", next).await.own).len() as u64;
        }
        let kept = async || fleet.leader(PAYMENTS).await.role.gauges["history_recent_bytes"] as u64;
        eventually("old history has moved", async || (kept().await < 4 * KEEP_BYTES).then_some(())).await;
    }
}

async fn until_status_says(fleet: &Fleet, words: &str) {
    eventually(words, async || fleet.run("status").await.err().filter(|said| said.contains(words))).await;
}

/// It does not try again.
async fn impatient(fleet: &Fleet) -> Connection {
    let url = &fleet.file().gateway_urls()[0];
    eventually("a gateway listens", async || Connection::open(url).await.ok()).await
}

async fn name_store(fleet: &Fleet, store: &str) {
    revise(fleet, |file| {
        file.history = Some(HistorySettings { keep_bytes: KEEP_BYTES, ..HistorySettings::at(store) })
    })
    .await;
}

async fn revise(fleet: &Fleet, edit: impl FnOnce(&mut NetworkFile)) {
    let mut file = fleet.file();
    edit(&mut file);
    file.network.revision += 1;
    file.save(&fleet.path("operator/network.toml")).unwrap();
    fleet.run_admin("finish").await.unwrap();
}

/// A network that has moved its past to the folder `store`.
async fn moved_to_a_folder() -> (Fleet, Past) {
    let fleet = Fleet::found(3).await;
    let past = move_to_a_folder(&fleet).await;
    (fleet, past)
}

async fn move_to_a_folder(fleet: &Fleet) -> Past {
    fs::create_dir_all(fleet.path("store/history")).unwrap();
    name_store(fleet, fleet.path("store").to_str().unwrap()).await;
    let (past, buyers) = (Past::make(fleet).await, Buyers::start(fleet).await);
    past.grow_old(fleet).await;
    buyers.stop();
    past
}

#[tokio::test]
async fn a_store_and_its_mirror_fill_each_other_and_either_can_be_lost() {
    let (fleet, past) = moved_to_a_folder().await;
    let [store, mirror] = ["store", "mirror"].map(|name| fleet.path(name));
    let objects_in = |place: &Path| {
        // Others are drafts, which may vanish at any moment, or the probes' own short object.
        let is_object =
            |file: &PathBuf| file.file_name().unwrap().len() == 64 && file.metadata().unwrap().len() > 100;
        let entries = |folder: PathBuf| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
        let files = entries(place.join("history")).flat_map(entries).filter(is_object);
        BTreeSet::from_iter(files.map(|file| file.strip_prefix(place).unwrap().to_owned()))
    };
    // A backup has only objects that were logged.
    back_up_old_history(&fleet).await;
    let moved = objects_in(&fleet.path("safe"));
    let is_filled = async |place| {
        eventually("it is filled", async || objects_in(place).is_superset(&moved).then_some(())).await
    };
    fs::create_dir_all(mirror.join("history")).unwrap();
    revise(&fleet, |file| file.history.as_mut().unwrap().mirror = mirror.to_str().map(Into::into)).await;
    fleet.all_is_well().await;
    assert!(objects_in(&mirror).is_superset(&moved), "`status` was content too soon");

    // Each loss would be final if the last had not been mended.
    for place in [&store, &mirror] {
        objects_in(place).iter().for_each(|file| fs::remove_file(place.join(file)).unwrap());
        past.assert_is_served(&fleet).await;
        is_filled(place).await;
        fleet.all_is_well().await;
    }
}

#[tokio::test]
async fn objects_that_a_retention_has_pruned_are_missed_neither_by_status_nor_by_backups() {
    let (fleet, _) = moved_to_a_folder().await;
    revise(&fleet, |file| file.network.retention_s = Some(3)).await;
    for group in fleet.file().network.groups() {
        let needed = async || fleet.leader(group).await.role.gauges["history_objects"];
        eventually("no object is needed", async || (needed().await == 0.0).then_some(())).await;
    }
    revise(&fleet, |file| file.history = None).await;
    fs::rename(fleet.path("store"), fleet.path("gone")).unwrap();
    fleet.all_is_well().await;
    eventually("the archives' checkpoints need none either", async || fleet.run("backup safe").await.ok())
        .await;
}

#[tokio::test]
async fn old_history_outlasts_the_loss_of_every_host_and_of_its_folder() {
    let shared = tempfile::tempdir().unwrap();
    let store = shared.path().join("store");
    fs::create_dir_all(store.join("history")).unwrap();
    let settings =
        format!("network.history = {{ store = '{}', keep_bytes = {KEEP_BYTES} }}", store.display());
    let mut fleet = Fleet::init_with(3, &settings).await;
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let past = Past::make(&fleet).await;
    let buyers = Buyers::start(&fleet).await;
    past.grow_old(&fleet).await;
    buyers.stop();
    past.assert_is_served(&fleet).await;

    fleet.run("backup safe").await.unwrap();
    lose_everything(&mut fleet, 0..3).await;
    fs::remove_dir_all(&store).unwrap();
    restore_and_start(&mut fleet, "safe").await;

    past.assert_is_served(&fleet).await;
    let (indexer, account) = (Indexer::start(&fleet, "machine-0").await, merchant(PAYMENTS).1);
    eventually("an indexer has read the chains from their first blocks", async || {
        let takings = fleet.client().call(api::GetBalance { ledger: PAYMENTS, account }).await.unwrap().value;
        let holdings = serde_json::to_string(&indexer.holdings(account).await.value).unwrap();
        holdings.contains(&format!(":{takings}")).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_restore_fills_a_store_that_gives_errors_for_what_it_lacks() {
    let (mut fleet, _) = moved_to_a_folder().await;
    back_up_old_history(&fleet).await;
    lose_everything(&mut fleet, 0..3).await;
    let in_store = |file: &Path| fleet.path("store").join(file.strip_prefix(fleet.path("safe")).unwrap());
    let backed_up = files_in(&fleet.path("safe/history"));
    for file in backed_up.keys().map(|file| in_store(file)) {
        fs::remove_file(&file).unwrap();
        std::os::unix::fs::symlink(&file, &file).unwrap();
    }

    fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();

    assert!(backed_up.into_iter().all(|(file, bytes)| fs::read(in_store(&file)).ok() == Some(bytes)));
}

fn mark_of_the_store(fleet: &Fleet) -> PathBuf {
    fleet.path("store").join(sb_history::path(sb_history::mark_of_a_store().unwrap()).as_ref())
}

/// Alters the last byte of every file in `folder`.
fn rot(folder: &std::path::Path) {
    for (file, mut bytes) in files_in(folder) {
        bytes.last_mut().into_iter().for_each(|byte| *byte = byte.wrapping_add(1));
        fs::write(file, bytes).unwrap();
    }
}

#[tokio::test]
async fn a_backup_is_complete_and_prunes_only_if_it_has_all_old_history_intact() {
    let mut fleet = Fleet::found(3).await;
    let store = fleet.path("store");
    fs::create_dir_all(store.join("history")).unwrap();
    name_store(&fleet, store.to_str().unwrap()).await;
    let (begun, past) = (std::time::SystemTime::now(), Past::make(&fleet).await);
    fleet.run("backup early").await.unwrap();
    let buyers = Buyers::start(&fleet).await;
    past.grow_old(&fleet).await;
    buyers.stop();

    assert!(cut_in(&fleet.run("backup safe").await.unwrap()) > begun);
    rot(&fleet.path("safe/history"));
    assert_refused(fleet.run("restore safe --out new").await, "the source is incomplete");
    fs::write(store.join("history/.keep"), "").unwrap();
    fleet.run("backup safe --verify").await.unwrap();
    assert_refused(fleet.run("restore safe --out new").await, "the source is intact");

    // Only what the backup has is harmed, since the nodes may be writing more.
    for (file, bytes) in files_in(&fleet.path("safe/history")) {
        fs::write(store.join(file.strip_prefix(fleet.path("safe")).unwrap()), vec![0; bytes.len()]).unwrap();
    }
    for _ in 0..3 {
        assert_refused(fleet.run("backup early").await, "is incomplete");
    }
    lose_everything(&mut fleet, 0..3).await;
    assert_refused(fleet.run("restore early --number 1 --out new").await, "the source is intact");
    assert_refused(fleet.run("restore early --out new --accept-data-loss").await, "--accept-lost-history");
    assert!(!fleet.path("new").exists());
    fleet.run("restore early --out new --accept-data-loss --accept-lost-history").await.unwrap();

    restore_and_start(&mut fleet, "safe").await;
    past.assert_is_served(&fleet).await;
}

#[tokio::test]
async fn a_rehearsal_advises_no_earlier_backup_for_history_that_the_store_has() {
    let (mut fleet, _) = moved_to_a_folder().await;
    back_up_old_history(&fleet).await;
    lose_everything(&mut fleet, 0..3).await;
    fs::remove_dir_all(fleet.path("safe/history")).unwrap();

    assert_refused(fleet.run("restore safe --out new").await, "a restore takes it from there");

    fs::remove_dir_all(fleet.path("store/history")).unwrap();
    assert_refused(fleet.run("restore safe --out new").await, "An earlier backup may have it");
}

#[tokio::test]
async fn history_that_a_restore_has_given_up_fails_no_later_backup_or_restore() {
    let (mut fleet, _) = moved_to_a_folder().await;
    back_up_old_history(&fleet).await;
    lose_everything(&mut fleet, 0..3).await;
    ["store/history", "safe/history"].iter().for_each(|name| fs::remove_dir_all(fleet.path(name)).unwrap());
    fleet.run("restore safe --out restored --accept-data-loss --accept-lost-history").await.unwrap();
    ["operator", "hosts"]
        .iter()
        .for_each(|name| fs::rename(fleet.path("restored").join(name), fleet.path(name)).unwrap());
    (0..3).for_each(|host| fleet.start(host, ""));
    fleet.pay(true).await;
    assert_refused(fleet.run("backup later").await, "mount it, or make it once");
    fs::create_dir(fleet.path("store/history")).unwrap();
    eventually("a replica has written there", async || mark_of_the_store(&fleet).exists().then_some(()))
        .await;

    fleet.run("backup later").await.unwrap();

    assert_refused(fleet.run("restore later --out new").await, "the source is intact");
}

#[tokio::test]
async fn history_that_was_given_up_is_excused_neither_while_out_of_reach_nor_once_it_is_back() {
    let (mut fleet, _) = moved_to_a_folder().await;
    back_up_old_history(&fleet).await;
    lose_everything(&mut fleet, 0..3).await;
    let [store, away, list] =
        ["store/history", "away", "operator/lost-history.toml"].map(|it| fleet.path(it));
    fs::rename(&store, &away).unwrap();
    fs::remove_dir_all(fleet.path("safe/history")).unwrap();
    // Nothing can make the folder again.
    fs::write(&store, "").unwrap();
    fleet.run("restore safe --out restored --accept-data-loss --accept-lost-history").await.unwrap();
    boot_restored(&mut fleet);
    fleet.pay(true).await;
    assert!(list.exists());

    assert_refused(fleet.run("backup later").await, "is incomplete");
    assert_refused(fleet.run("restore later --out new").await, "the source is incomplete");

    fs::remove_file(&store).unwrap();
    fs::rename(&away, &store).unwrap();
    fleet.run("backup later").await.unwrap();
    assert!(!list.exists());
    rot(&fleet.path("later/history"));
    assert_refused(fleet.run("restore later --out new").await, "the source is incomplete");
}

#[tokio::test]
async fn a_restore_gives_up_only_what_is_gone_and_the_backup_with_its_last_copy_stays() {
    let mut fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    move_to_a_folder(&fleet).await;
    back_up_old_history(&fleet).await;
    lose_everything(&mut fleet, 0..3).await;
    fs::remove_dir_all(fleet.path("safe/history")).unwrap();
    // No node can write an object again through a link that leads nowhere. One that leads to itself fails reads too.
    let mut parts =
        Vec::from_iter(fs::read_dir(fleet.path("store/history")).unwrap().map(|it| it.unwrap().path()));
    parts.retain(|part| !mark_of_the_store(&fleet).starts_with(part));
    for (out, is_gone) in [("unsure", false), ("restored", true)] {
        for part in &parts {
            fs::remove_dir_all(part).unwrap();
            std::os::unix::fs::symlink(if is_gone { Path::new("nowhere") } else { part }, part).unwrap();
        }
        fleet
            .run(&format!("restore safe --out {out} --accept-data-loss --accept-lost-history"))
            .await
            .unwrap();
        assert_eq!(fleet.path(out).join("operator/lost-history.toml").exists(), is_gone);
    }
    boot_restored(&mut fleet);
    fleet.pay(true).await;

    for _ in 0..2 {
        let said = fleet.run("backup safe --keep 2").await.unwrap();
        assert!(said.contains("It does without") && said.contains("backup 1 stays"), "{said}");
    }

    assert_refused(fleet.run("restore safe --number 1 --out new").await, "the source is intact");
}

#[tokio::test]
async fn history_that_a_retention_has_pruned_leaves_with_the_last_backup_that_needs_it() {
    let (fleet, _) = moved_to_a_folder().await;
    let number = back_up_old_history(&fleet).await;
    revise(&fleet, |file| file.network.retention_s = Some(3)).await;
    eventually("a backup needs no old history", async || {
        fleet
            .run("backup safe --keep 1000000")
            .await
            .ok()
            .filter(|said| !said.contains("objects of old history"))
    })
    .await;
    assert_refused(
        fleet.run(&format!("restore safe --number {number} --out new")).await,
        "the source is intact",
    );
    let stored = files_in(&fleet.path("safe/history"));

    for command in ["backup safe --keep 2", "backup store --keep 2"] {
        eventually(command, async || {
            fleet.run(command).await.unwrap();
            files_in(&fleet.path("safe/history")).is_empty().then_some(())
        })
        .await;
    }

    assert_refused(fleet.run("restore safe --out new").await, "the source is intact");
    for (file, _) in stored {
        assert!(fleet.path("store").join(file.strip_prefix(fleet.path("safe")).unwrap()).exists());
    }
}

/// A network that was restored from an older backup may still use that store.
#[tokio::test]
async fn a_backup_removes_no_history_from_a_former_store() {
    let (fleet, _) = moved_to_a_folder().await;
    back_up_old_history(&fleet).await;
    let stored = files_in(&fleet.path("safe/history"));
    let mirror = Some(fleet.path("safe").to_str().unwrap().into());
    revise(&fleet, |file| file.history.as_mut().unwrap().mirror = mirror).await;
    fleet.all_is_well().await;
    revise(&fleet, |file| file.network.retention_s = Some(3)).await;
    eventually("a backup needs no old history", async || {
        fleet.run("backup safe --keep 2").await.ok().filter(|said| !said.contains("objects of old history"))
    })
    .await;
    revise(&fleet, |file| file.history = None).await;

    for _ in 0..3 {
        fleet.run("backup safe --keep 2").await.unwrap();
    }

    assert!(!stored.is_empty() && stored.keys().all(|file| file.exists()));
}

#[tokio::test]
async fn no_backup_that_has_the_frames_goes_for_one_whose_object_has_rotted_unseen() {
    let fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    move_to_a_folder(&fleet).await;
    back_up_old_history(&fleet).await;
    rot(&fleet.path("safe/history"));

    fleet.run("backup safe --keep 2").await.unwrap();

    assert_refused(fleet.run("restore safe --out new").await, "the source is intact");
}

/// Takes backups to `safe` until one needs old history, and returns its number.
async fn back_up_old_history(fleet: &Fleet) -> u64 {
    eventually("a backup needs old history", async || {
        let said = fleet.run("backup safe --keep 1000000").await.unwrap();
        let number =
            said.lines().find_map(|line| line.strip_prefix("Backup ")?.split(' ').next()?.parse().ok());
        number.filter(|_| said.contains("objects of old history"))
    })
    .await
}

#[tokio::test]
async fn a_store_with_a_relative_path_is_refused_in_an_edit_by_hand() {
    let fleet = Fleet::init(3).await;
    crate::operators::edit(&fleet, |file| file.history = Some(HistorySettings::at("store")));
    assert_refused(fleet.run_admin("finish").await, "the whole path");
}

#[tokio::test]
async fn what_verify_could_not_mend_fails_plain_backups_until_it_is_sound() {
    let (fleet, _) = moved_to_a_folder().await;
    // The nodes may be writing more, so the objects are taken from a copy that stands still.
    fleet.run("backup copy").await.unwrap();
    let (copy, intact) = (fleet.path("copy/history"), files_in(&fleet.path("copy/history")));
    let store = |(file, bytes): (PathBuf, Vec<u8>)| {
        fs::write(fleet.path("store/history").join(file.strip_prefix(&copy).unwrap()), bytes).unwrap()
    };
    rot(&copy);
    files_in(&copy).into_iter().for_each(store);
    for command in ["backup store --verify", "backup store"] {
        assert_refused(fleet.run(command).await, "is incomplete");
    }
    intact.into_iter().for_each(store);
    fleet.run("backup store").await.unwrap();
}

#[tokio::test]
async fn old_history_is_served_from_s3_whose_outage_raises_an_alarm_and_stops_no_blocks() {
    let _turn = super::s3::take_turn();
    let mut fleet = Fleet::init(3).await;
    s3::give_credentials(&mut fleet, s3::SECRET);
    let server = s3::start_server(&fleet);
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let past = Past::make(&fleet).await;
    let buyers = Buyers::start(&fleet).await;
    eventually("the bucket is made", async || s3::make_bucket(&fleet).await.ok().filter(|&it| it)).await;
    name_store(&fleet, "s3://safe/net").await;
    past.grow_old(&fleet).await;

    // A store that hangs is the harder case.
    let server = rustix::process::Pid::from_raw(server.id().unwrap() as i32).unwrap();
    rustix::process::kill_process(server, rustix::process::Signal::STOP).unwrap();
    // That empties every cache, and nodes must be able to start without their store.
    for host in 0..3 {
        fleet.stop(host).await;
    }
    (0..3).for_each(|host| fleet.boot(host, ""));
    buyers.buy().await;
    let height = past.0[0].3.seal.header.height;
    let answer = impatient(&fleet).await.call(&api::GetBlock { ledger: PAYMENTS, height }).await;
    assert!(matches!(answer, Err(CallError::Api(ApiError::Unavailable))), "{answer:?}");
    until_status_says(&fleet, "the history store s3://safe/net fails").await;
    buyers.buy().await;
    buyers.stop();
    rustix::process::kill_process(server, rustix::process::Signal::CONT).unwrap();

    fleet.all_is_well().await;
    past.assert_is_served(&fleet).await;
    fleet.run("backup s3://safe/net").await.unwrap();
    lose_everything(&mut fleet, 0..3).await;
    restore_and_start(&mut fleet, "s3://safe/net").await;
    past.assert_is_served(&fleet).await;
}

#[tokio::test]
async fn a_group_whose_disks_are_nearly_full_refuses_bundles_and_can_still_be_given_a_store() {
    refuses_and_takes_a_store(false).await;
}

#[tokio::test]
async fn a_group_whose_archives_are_nearly_full_does_the_same_but_takes_singles() {
    refuses_and_takes_a_store(true).await;
}

async fn refuses_and_takes_a_store(is_of_archives: bool) {
    let is_short = |file: &NetworkFile, id: NodeId| !is_of_archives || file.archives.has_node(id);
    let mut fleet = Fleet::found(3).await;
    let past = Past::make(&fleet).await;
    for host in 0..2 {
        // One replica that is short of room holds nothing up.
        fleet.pay(true).await;
        fleet.stop(host).await;
        for id in fleet.nodes_on(host).into_iter().filter(|&id| is_short(&fleet.file(), id)) {
            let config = fleet.path(&format!("machine-{host}/nodes/{}.{}/node.toml", id.group, id.number));
            NodeConfig::edit(&config, |config| config.reserve_bytes = Some(1 << 60)).unwrap();
        }
        fleet.boot(host, "");
        if host == 0 {
            fleet.all_is_well().await;
        }
    }

    let is_refusing =
        async || format!("{:?}", fleet.leader(PAYMENTS).await.role.health).contains("nearly full");
    eventually("the ledger says why it refuses", async || is_refusing().await.then_some(())).await;
    eventually("a payment is refused", async || {
        let bundle = transaction(fleet.file().network.name, PAYMENTS, is_of_archives).into();
        let sent = impatient(&fleet)
            .await
            .call(&api::SendBundles { bundles: vec![bundle], notify: Default::default() })
            .await
            .ok()?;
        matches!(sent[0].0, Err(ApiError::Refused(Refusal::Overloaded { .. }))).then_some(())
    })
    .await;
    if is_of_archives {
        fleet.pay(false).await;
    }
    name_store(&fleet, fleet.path("store").to_str().unwrap()).await;
    until_status_says(&fleet, "mount it, or make it once").await;
    fs::create_dir_all(fleet.path("store/history")).unwrap();
    eventually("the store is in use", async || fs::read_dir(fleet.path("store/history")).unwrap().next())
        .await
        .unwrap();
    past.assert_is_served(&fleet).await;
}
