//! An indexer beside the simulator, where a builder group's key can be stolen. The nodes run their production code.

use std::collections::BTreeMap;
use std::{cell::RefCell, net::TcpListener, rc::Rc, sync::Arc, time::Duration};

use jsonrpsee::{RpcModule, server::Server, types::ErrorObjectOwned};
use sb_client::api::{Method, MethodVisitor, each_method};
use sb_group::{Message, Request};
use sb_indexer::api::{Alarm, GetAlarms, GetHistory, GetHoldings, Split, ask};
use sb_indexer::{Config, Indexer, NetworkFiles};
use sb_protocol::{Address, BundleId, Decision, Genesis, Name, Network, Step, action::kind::PAYMENTS};
use sb_sim::Story;
use tokio::sync::{mpsc, oneshot};

use crate::network::at_last;

const LEDGERS: [Name; 2] = [Name::new("payments-0"), Name::new("payments-1")];
const BUILDER: Name = Name::new("builder-0");
const SHOP: Address = Address([7; 20]);

/// A story cannot leave its thread, so calls go to it.
type Errand = Box<dyn FnOnce(&mut Story) + Send>;

struct Gateway(RpcModule<mpsc::UnboundedSender<Errand>>);

impl MethodVisitor for Gateway {
    fn visit<M: Method>(&mut self) {
        let registered = self.0.register_async_method(M::NAME, |parameters, errands, _| async move {
            let (call, (answer, answered)) = (parameters.parse::<M>()?, oneshot::channel());
            let _ = errands.send(Box::new(move |story| drop(answer.send(story.ask(0, call)))));
            answered.await.unwrap_or(Err(sb_client::ApiError::Unavailable)).map_err(ErrorObjectOwned::from)
        });
        registered.unwrap();
    }
}

struct Files(Network);

impl NetworkFiles for Files {
    fn network(&self) -> anyhow::Result<Network> {
        Ok(self.0.clone())
    }

    fn imported(&self, _: Name) -> anyhow::Result<BTreeMap<sb_execution::Key, u64>> {
        Ok(BTreeMap::new())
    }

    fn has_shop(&self, _: Name) -> anyhow::Result<bool> {
        Ok(false)
    }
}

fn pay_on_both(story: &mut Story) -> BundleId {
    let alice = Story::user(1);
    let signed =
        story.sign(&alice, 60, LEDGERS.map(|it| Step::transfer(it, alice.address(), SHOP, 1)).into());
    story.send(&signed).unwrap()
}

/// The second ledger hears that a bundle is void, which its builder group has committed.
fn split_a_bundle(story: &mut Story, network: Name) -> BundleId {
    let caught = Rc::new(RefCell::new(None));
    let held_up = caught.clone();
    story.lose(move |_, from, to, message| {
        let Some(Message::Call { request, .. }) = message.filter(|_| to.group == LEDGERS[1]) else {
            return false;
        };
        let Request::Settle(certificate) = &**request else { return false };
        held_up.replace(Some((from, to, certificate.clone())));
        certificate.parts[0].1 == Decision::Committed
    });
    let id = pay_on_both(story);
    story.wait_for("the certificate", |_| caught.borrow().is_some());
    let (from, to, mut certificate) = caught.take().unwrap();
    certificate.parts[0].1 = Decision::Void;
    certificate.signature = Story::key(BUILDER).sign(&certificate.digest(network));
    let request = Request::Settle(certificate).into();
    story.forge(from, to, &Message::Call { serial: u64::MAX, request, mark: None, shown: Vec::new() });
    story.wait_ms(500);
    story.heal();
    id
}

/// Starts an indexer beside a story in which one bundle is split and the next is whole, and runs `check` on its URL.
async fn index_a_split(
    start: fn(u64, Network, Genesis) -> Story,
    check: impl AsyncFnOnce(&str, &Network, [BundleId; 2]),
) {
    let (network, genesis) = (Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]), Story::genesis(2, 100));
    let mut story = start(0, network.clone(), genesis.clone());
    let ids = [split_a_bundle(&mut story, network.name), pay_on_both(&mut story)];

    let (sender, mut errands) = mpsc::unbounded_channel();
    let mut gateway = Gateway(RpcModule::new(sender));
    each_method(&mut gateway);
    let server = Server::builder().build("127.0.0.1:0").await.unwrap();
    let gateways = vec![format!("ws://{}", server.local_addr().unwrap())];
    let (_server, folder) = (server.start(gateway.0), tempfile::tempdir().unwrap());
    let config = Config {
        directory: folder.path().into(),
        files: Arc::new(Files(network.clone())),
        genesis,
        gateways,
    };
    let indexer = Indexer::start(config, TcpListener::bind("127.0.0.1:0").unwrap()).unwrap();

    let serving = async {
        while let Some(errand) = errands.recv().await {
            errand(&mut story);
        }
    };
    let url = indexer.url();
    tokio::select! {
        () = serving => unreachable!("the server runs"),
        () = check(&url, &network, ids) => {}
    }
}

/// The first page of the indexer's that is not empty.
async fn first_entries<T>(page: impl AsyncFn() -> Vec<T>) -> Vec<T> {
    at_last(async {
        loop {
            match page().await {
                entries if entries.is_empty() => tokio::time::sleep(Duration::from_millis(50)).await,
                entries => return entries,
            }
        }
    })
    .await
}

async fn alarm_for(url: &str, split: BundleId) -> Split {
    let alarms = first_entries(async || ask(url, GetAlarms::default()).await.unwrap().value.entries).await;
    let [Alarm::Split(alarm)] = &alarms[..] else { panic!("{alarms:?}") };
    assert_eq!((&alarm.ids[..], alarm.missing_from, alarm.liar), (&[split][..], LEDGERS[1], Some(BUILDER)));
    (**alarm).clone()
}

#[tokio::test]
async fn a_bundle_that_a_thief_has_split_raises_the_alarm_with_its_proof_and_the_index_goes_on() {
    index_a_split(Story::start_without_rounds, async |url, network, [split, whole]| {
        let question = || GetHistory { account: SHOP, before: None, limit: None };
        let listed = first_entries(async || ask(url, question()).await.unwrap().value.entries).await;
        assert_eq!(Vec::from_iter(listed.iter().map(|entry| entry.id)), [whole]);
        let Split { certificates, .. } = alarm_for(url, split).await;
        assert_eq!(certificates[0].contradiction(&certificates[1], network), Some(split));
    })
    .await;
}

#[tokio::test]
async fn a_round_that_a_thief_has_split_raises_the_alarm_with_its_proof() {
    index_a_split(Story::start, async |url, network, [split, _]| {
        let rounds = alarm_for(url, split).await.rounds.into_iter();
        let decisions = Vec::from_iter(rounds.map(|round| round.into_certificate().unwrap()));
        assert_eq!(decisions[0].contradiction(&decisions[1], network), Some(split));
    })
    .await;
}

#[tokio::test]
async fn the_index_goes_on_without_the_ledger_whose_block_a_thief_keeps_from_being_finalized() {
    index_a_split(Story::start, async |url, _, [split, whole]| {
        let question = || GetHistory { account: SHOP, before: None, limit: None };
        let listed = first_entries(async || ask(url, question()).await.unwrap().value.entries).await;
        assert_eq!(Vec::from_iter(listed.iter().map(|entry| entry.id)), [whole]);
        let answer = ask(url, GetHoldings { account: SHOP }).await.unwrap();
        assert_eq!(answer.value.not_covered, [LEDGERS[1]]);
        assert!(answer.troubles[&LEDGERS[1]].contains("cannot finalize"), "{:?}", answer.troubles);
        alarm_for(url, split).await;
    })
    .await;
}
