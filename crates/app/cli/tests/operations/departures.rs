//! `superbuilder admin leave`.

use std::collections::BTreeSet;
use std::fs;

use sb_client::{ApiError, api};
use sb_node::deploy::Parting;
use sb_protocol::{BundleId, Genesis, GroupKey, Hash, Name, NodeId, Refusal, SignedAt, Status};
use sb_testkit::{assert_refused, copy};
use tokio::task::JoinSet;

use crate::backups::{lose_everything, restore_and_start};
use crate::fleet::Fleet;
use crate::indexer::Indexer;
use crate::keys::{new_receipt, verifies};
use crate::load::{Load, merchant, transaction};
use crate::operators::{open, ready};
use crate::{ARCHIVES, BUILDER, PAYMENTS, TICKETING, eventually};

const LEAVER: Name = Name::new("payments-1");

async fn with_a_second_currency() -> Fleet {
    let mut fleet = Fleet::found(3).await;
    fleet.change("add-ledger payments-1 --kind payments").await;
    fleet
}

/// Buys tickets with the leaver's money until that is refused, and returns the bundles that were saved.
async fn buy_until_refused(client: sb_client::Client, network: Name) -> Vec<BundleId> {
    let mut saved = Vec::new();
    loop {
        let bundle = transaction(network, LEAVER, true);
        let mut outcome = client.send(bundle.clone()).await;
        // A refusal says nothing of an earlier attempt, which a leader may have taken before it died.
        if outcome == Err(ApiError::OutcomeUnknown) {
            outcome = client.send(bundle).await;
        }
        match outcome {
            Ok(id) => saved.push(id),
            Err(error) => {
                assert_eq!(error, Refusal::LedgerClosed { step: 1, ledger: LEAVER }.into());
                return saved;
            }
        }
    }
}

async fn until_indexed(fleet: &Fleet, indexer: &Indexer) {
    let header = new_receipt(fleet).await.parts[0].block.header.clone();
    let has_come = async || {
        let as_of = indexer.holdings(merchant(PAYMENTS).1).await.as_of;
        let is_fresh = as_of.time_ms >= header.start_ms(fleet.file().network.slot_ms);
        (as_of.heights.get(&PAYMENTS) >= Some(&header.height) && is_fresh).then_some(())
    };
    eventually("the indexer has the newest block, and waits for no other ledger", has_come).await;
}

#[tokio::test]
async fn a_ledger_leaves_under_load_with_no_bundle_split_and_nothing_waits_for_it() {
    let mut fleet = with_a_second_currency().await;
    let (client, network) = (fleet.client(), fleet.file().network.name);
    let load = Load::start(fleet.client()).await;
    let indexer = Indexer::start(&fleet, "machine-0").await;
    let single = client.send_and_wait(transaction(network, LEAVER, false)).await.unwrap().id;
    let first = client.send_and_wait(transaction(network, LEAVER, true)).await.unwrap().id;
    let buyers = JoinSet::from_iter((0..4).map(|_| buy_until_refused(client.clone(), network)));
    load.flows().await;
    fleet.stop(2).await;

    // It is killed before it has told any node.
    open(&fleet).await.close_ledger(LEAVER, Parting::OnceSettled).unwrap();
    assert_refused(fleet.run("status").await, "payments-1 is closed, and has yet to leave");
    fleet.run_admin("leave payments-1 --only-close").await.unwrap();
    let saved = BTreeSet::from_iter(buyers.join_all().await.concat().into_iter().chain([first]));
    for &id in &saved {
        assert!(matches!(client.call(api::GetStatus { id }).await.unwrap().status, Status::Applied { .. }));
    }
    let (event, account) = merchant(LEAVER);
    let takings = client.call(api::GetBalance { ledger: LEAVER, account }).await.unwrap().value;
    let event = client.call(api::GetEvent { ledger: TICKETING, event }).await.unwrap().value.unwrap();
    assert_eq!(event.seats - event.seats_left, saved.len() as u64);
    assert_eq!(takings, 1 + (1 + saved.len() as u64) * Genesis::MERCHANT_PRICE);
    let receipt = client.call(api::GetReceipt { id: first }).await.unwrap();

    fleet.run_until("leave payments-1", async || fleet.file().network.departures.has_left(LEAVER)).await;
    fleet.run_admin("finish").await.unwrap();
    fleet.boot(2, "");
    fleet.all_is_well().await;
    assert!(fleet.file().group(LEAVER).is_empty() && verifies(&fleet, &receipt).await);
    let secrets = fs::read_to_string(fleet.path("operator/groups/payments-1.key")).unwrap();
    let stolen = GroupKey::from_secret(format!("0x{}", &secrets[..64]).parse::<Hash>().unwrap().0);
    let signs_for = |id| {
        let keyring = fleet.file().network.keyring(LEAVER).unwrap().for_receipt_of(&id);
        keyring.has_signed(SignedAt::Block(1), &Hash::default(), &stolen.sign(&Hash::default()))
    };
    assert!(signs_for(single) && !signs_for(BundleId([0xff; 32])), "its key is good for ever");
    for buys in [false, true] {
        let refusal = client.send(transaction(network, LEAVER, buys)).await.unwrap_err();
        assert_eq!(refusal, Refusal::LedgerClosed { step: 1, ledger: LEAVER }.into());
    }
    assert_eq!(client.call(api::GetStatus { id: single }).await, Err(ApiError::Pruned));
    assert_eq!(client.call(api::GetReceipt { id: first }).await, Err(ApiError::Pruned));
    let said = client.call(api::GetBalance { ledger: LEAVER, account }).await.unwrap_err().to_string();
    assert!(said.contains("payments-1 has left"), "{said}");
    fleet.assert_applied(first).await;
    load.check().await;
    until_indexed(&fleet, &indexer).await;
    indexer.kill().await;

    // After a power cut, the builder group must hear every ledger.
    fleet.stop_all(0..3).await;
    (0..3).for_each(|host| fleet.boot(host, ""));
    fleet.all_is_well().await;
    fleet.run_admin(&format!("change-key {BUILDER}")).await.unwrap();
    fleet.change("add-ledger payments-2 --kind payments").await;
    assert_refused(fleet.run_admin("add-ledger payments-1 --kind payments").await, "keeps its name for good");
    assert_refused(fleet.run_admin("grow payments-1").await, "payments-1 has left the network");
    fleet.run("backup safe").await.unwrap();
    lose_everything(&mut fleet, 0..3).await;
    restore_and_start(&mut fleet, "safe").await;
    assert!(verifies(&fleet, &receipt).await);
    // A new index never gets the leaver's halves of the old bundles.
    until_indexed(&fleet, &Indexer::start(&fleet, "machine-0").await).await;
}

#[tokio::test]
async fn a_ledger_that_has_left_since_an_archive_died_goes_back_with_the_others() {
    let mut fleet = with_a_second_currency().await;
    let (client, network) = (fleet.client(), fleet.file().network.name);
    client.send_and_wait(transaction(network, LEAVER, true)).await.unwrap();
    fleet.stop(2).await;
    copy(&fleet.path_of(fleet.node_on(2, ARCHIVES), "data"), &fleet.path("archive"));
    fleet.boot(2, "");
    let given_up = async || client.send_and_wait(transaction(network, LEAVER, true)).await.ok();
    assert!(matches!(eventually("a ticket is bought", given_up).await.status, Status::Applied { .. }));
    fleet.run_admin("leave payments-1").await.unwrap();
    copy(&fleet.path("operator"), &fleet.path("newest"));
    lose_everything(&mut fleet, 0..3).await;

    restore_and_start(&mut fleet, "archive --operator newest").await;

    let (client, (event, account)) = (fleet.client(), merchant(LEAVER));
    assert_eq!(Vec::from_iter(fleet.file().network.departures.under_way()), [LEAVER]);
    let agree = async || {
        let takings = client.call(api::GetBalance { ledger: LEAVER, account }).await.ok()?.value;
        let event = client.call(api::GetEvent { ledger: TICKETING, event }).await.ok()?.value?;
        let sold = event.seats - event.seats_left;
        (sold < 2 && takings / Genesis::MERCHANT_PRICE == sold).then_some(())
    };
    eventually("each payment has its ticket", agree).await;
    fleet.run_admin("leave payments-1").await.unwrap();
    fleet.all_is_well().await;
}

#[tokio::test]
async fn a_ledger_that_is_down_leaves_only_by_consent_and_a_needed_one_never() {
    let fleet = with_a_second_currency().await;
    assert_refused(fleet.run_admin("leave builder-0").await, "only a ledger can leave");
    assert_refused(fleet.run_admin("leave payments-9").await, "there is no group payments-9");
    assert_refused(fleet.run_admin("leave payments-0").await, "keeps every reference");
    for id in fleet.file().group(LEAVER) {
        fs::remove_file(fleet.path_of(id, "node.toml")).unwrap();
        eventually("it has stopped", async || fleet.admin().status(id).await.err()).await;
    }
    let waiting = fleet.client().send(transaction(fleet.file().network.name, LEAVER, true)).await.unwrap();

    assert_refused(fleet.run_admin("leave payments-1").await, "add --even-if-down");
    assert!(fleet.file().network.departures.is_empty());
    fleet.run_admin("leave payments-1 --even-if-down").await.unwrap();

    let status = fleet.client().call(api::GetStatus { id: waiting }).await.unwrap().status;
    assert!(matches!(status, Status::Failed(_)), "it has left before a saved bundle had ended: {status:?}");
    fleet.all_is_well().await;
    fleet.pay(true).await;
    let mut reopened = fleet.file();
    reopened.network.revision += 1;
    reopened.network.departures.0.clear();
    reopened.network.key_changes.0.clear();
    reopened.network.ledgers.pop();
    sb_node::OperatorFolder::open(&fleet.path("operator")).unwrap().seal(&mut reopened).unwrap();
    let refusal = fleet.admin().publish(fleet.node_on(0, BUILDER), &reopened).await.unwrap_err();
    assert!(refusal.to_string().contains("never opens again"), "{refusal}");
}

#[tokio::test]
async fn a_ledger_that_dies_with_bundles_to_finalize_is_recovered_before_it_leaves() {
    let mut fleet = with_a_second_currency().await;
    let (client, network, replicas) = (fleet.client(), fleet.file().network.name, fleet.file().group(LEAVER));
    let indexer = Indexer::start(&fleet, "machine-0").await;
    let takings = async || {
        let held = indexer.holdings(merchant(LEAVER).1).await;
        assert_eq!(held.alarms, 0);
        held.value.holdings.iter().find(|it| it.ledger == LEAVER).map_or(0, |it| it.amount)
    };
    client.send_and_wait(transaction(network, LEAVER, true)).await.unwrap();
    let before = eventually("the index follows it", async || {
        Some(takings().await).filter(|&it| it >= Genesis::MERCHANT_PRICE)
    })
    .await;
    let report = client.send_and_wait(transaction(network, LEAVER, true)).await.unwrap();
    assert!(matches!(report.status, Status::Applied { .. }), "{report:?}");
    for &id in &replicas {
        fs::remove_file(fleet.path_of(id, "node.toml")).unwrap();
        let _may_have_been_stopped = fleet.admin().exit(id).await;
    }
    until_none_answers(&fleet, &replicas).await;

    // It is killed once the ledger is closed, and no other command lets that go as it is.
    fleet
        .run_until("leave payments-1 --even-if-down", async || {
            fleet.file().network.departures.is_closed(LEAVER)
        })
        .await;
    assert_refused(fleet.run("status").await, "admin leave payments-1 --even-if-down");
    assert_refused(fleet.run_admin("finish").await, "may lack its parts of bundles");
    let said = fleet.try_change("leave payments-1 --even-if-down").await.unwrap();

    assert!(said.contains("first recovers it from its archives"), "{said}");
    assert!(fleet.file().network.departures.has_left(LEAVER));
    until_indexed(&fleet, &indexer).await;
    assert_eq!(takings().await, before + Genesis::MERCHANT_PRICE);
    fleet.all_is_well().await;
}

async fn until_none_answers(fleet: &Fleet, nodes: &[NodeId]) {
    let are_gone = async || fleet.admin().statuses(nodes.to_vec()).await.values().all(Result::is_err);
    eventually("they have stopped", async || are_gone().await.then_some(())).await;
}

#[tokio::test]
async fn a_ledger_that_comes_back_while_it_is_evicted_leaves_the_safe_way() {
    let fleet = with_a_second_currency().await;
    let replicas = fleet.file().group(LEAVER);
    let rename = |from, to| {
        replicas.iter().for_each(|&id| fs::rename(fleet.path_of(id, from), fleet.path_of(id, to)).unwrap())
    };
    rename("node.toml", "stopped.toml");
    until_none_answers(&fleet, &replicas).await;
    open(&fleet).await.close_ledger(LEAVER, Parting::Unasked).unwrap();
    rename("stopped.toml", "node.toml");
    eventually("it serves", async || (ready(&fleet, LEAVER).await == 3).then_some(())).await;

    fleet.run_admin("leave payments-1").await.unwrap();

    assert!(fleet.file().network.departures.has_left(LEAVER));
    fleet.all_is_well().await;
}
