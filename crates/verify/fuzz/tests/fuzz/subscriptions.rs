//! The parameters of subscriptions, passed on to a live gateway in the calls that serve them.

use rand::Rng;
use sb_client::api::{SubscribeBlocks, SubscribeHeaders, SubscribeOutcomes};
use sb_gateway::{FeedId, Gateway};
use sb_protocol::Name;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::{
    fuzzer::{self, Fuzzer},
    roles::{self, Deployment, GATEWAY, PAYMENTS},
};

const ROUNDS: u8 = 5;
const SUBSCRIPTIONS_PER_ROUND: usize = 200;

fn mutant<S: DeserializeOwned>(fuzzer: &mut Fuzzer, sample: &Value) -> Option<S> {
    let parsed = serde_json::from_slice(&fuzzer.json(sample)).ok();
    fuzzer.count(parsed.is_some());
    parsed
}

fn call(deployment: &mut Deployment, method: &'static str, parameters: &Value) {
    assert!(deployment.call(method, parameters.to_string().as_bytes()), "{method} takes {parameters}");
}

fn watch(deployment: &mut Deployment, SubscribeOutcomes { ids }: SubscribeOutcomes) {
    let feed = FeedId { connection: deployment.next_connection(), subscription: 1 };
    deployment.world.node::<Gateway>(GATEWAY).unwrap().0.open_feed(feed);
    call(deployment, "sb_watchOutcomes", &json!({ "subscription": feed.subscription, "ids": ids }));
}

fn follow(deployment: &mut Deployment, read: &'static str, ledger: Name, height: Option<u64>) {
    let Some(height) = height else { return call(deployment, "sb_getHead", &json!({ "ledger": ledger })) };
    for method in ["sb_waitForHeight", read] {
        call(deployment, method, &json!({ "ledger": ledger, "height": height }));
    }
}

#[test]
fn subscriptions_parameters() {
    let (network, chain) = (roles::network(1), json!({ "ledger": PAYMENTS, "fromHeight": 2 }));
    fuzzer::episodes(|fuzzer| {
        let deployment = &mut Deployment::new(fuzzer.random.random(), 1);
        for round in 0..ROUNDS {
            for _ in 0..SUBSCRIPTIONS_PER_ROUND {
                let bundles = roles::bundles(fuzzer.below(ROUNDS.into()) as u8);
                let ids: Vec<_> = bundles.iter().map(|bundle| bundle.id(&network)).collect();
                if let Some(subscription) = mutant(fuzzer, &json!({ "ids": ids })) {
                    watch(deployment, subscription);
                }
                if let Some(SubscribeBlocks { ledger, from_height }) = mutant(fuzzer, &chain) {
                    follow(deployment, "sb_getBlock", ledger, from_height);
                }
                if let Some(SubscribeHeaders { ledger, from_height }) = mutant(fuzzer, &chain) {
                    follow(deployment, "sb_getHeader", ledger, from_height);
                }
            }
            deployment.round(&roles::calls(round), |_, _| {});
        }
    });
}
