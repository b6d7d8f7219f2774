//! Measures the processor time of a hot ledger's own thread, step by step, under the load of `scenarios/hot-ledger.toml`.
//!
//! ```text
//! MIMALLOC_PURGE_DELAY=-1 cargo run --release -p sb-ledger --example hot_thread [SLOTS]
//! ```
//!
//! A real leader of one replica gets real messages. Its jobs run on other threads and are not counted, nor are sockets,
//! followers or archives. Ids leave memory from the ninth slot on, and only the last third of the slots is measured.

#![allow(clippy::print_stdout, reason = "it is a benchmark")]

mod load;
mod node;

use std::hint::black_box;

use sb_execution::kinds::Money;
use sb_group::{Request, Response};
use sb_protocol::{
    Base, BundleId, Certificate, Decision, LinkAt, NodeId, Share, SignedBundle, Status, Vote, root,
};

use crate::{load::*, node::Node};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Every gateway saves, and the builder stages, once in this time.
const TICK_MS: u64 = 10;
const GATEWAYS: usize = 4;
/// When each batch begins. The last is the close.
const BATCHES_MS: [u64; 3] = [20, 230, 450];
const SETTLE_MS: u64 = 550;

/// One slot's link, which the builder's side offers batch by batch.
struct Link {
    number: u64,
    bundles: Vec<SignedBundle>,
    ids: Vec<BundleId>,
    base: Base,
}

impl Link {
    fn offer(&mut self, node: &mut Node, batch: usize) {
        let end_of = |batch: usize| batch * self.ids.len() / BATCHES_MS.len();
        let (places, last) = (end_of(batch)..end_of(batch + 1), batch + 1 == BATCHES_MS.len());
        let payments = self.bundles[places.clone()].iter().map(|it| &it.bundle.steps[0]);
        let mut keys: Vec<_> = payments.flat_map(|step| [step.from, step.to].map(Money::balance)).collect();
        keys.sort_unstable();
        keys.dedup();
        let read = Request::Read {
            slot: node.slot(),
            keys,
            close_ms: BATCHES_MS[BATCHES_MS.len() - 1],
            unconfirmed: false,
        };
        let Response::Base { base, .. } = node.ask("read", BUILDER, read) else { panic!("no base") };
        self.base = base;

        let (number, first, parts) = (self.number, places.start as u32, self.ids[places].to_vec());
        match node.ask("hold, seal", BUILDER, Request::Offer { number, base, first, parts, chained: 0, last })
        {
            Response::Held { .. } if !last => {}
            Response::Vote { vote, covers } => {
                assert!(vote.vetoes.is_empty() && covers as usize == self.ids.len())
            }
            other => panic!("{other:?}"),
        }
    }

    fn certificate(&self) -> Certificate {
        let link = LinkAt::on(&self.base, BUILDER.group, self.number);
        let shares = vec![Share { peer: CASH, accepted: root(&self.ids) }];
        let vote = Vote::sign(&key_of(TICKETS), (NETWORK, TICKETS, link), Vec::new(), shares);
        let all = (0..self.ids.len() as u32).collect();
        let votes = Vec::from_iter(vote.for_peer(&vote.tree(), (TICKETS, link.height), CASH, all));
        let parts = self.ids.iter().map(|&id| (id, Decision::Committed)).collect();
        let unsigned = Certificate { link, ledger: CASH, parts, votes, signature: Default::default() };
        Certificate { signature: key_of(BUILDER.group).sign(&unsigned.digest(NETWORK)), ..unsigned }
    }
}

/// Takes in the slot's `traffic`, and meanwhile holds and settles the `link` of the bundles of the slot before.
fn run_slot(node: &mut Node, traffic: &Traffic, link: &mut Link) {
    let ticks = (SLOT_MS / TICK_MS) as usize;
    let mut singles = traffic.singles.chunks(SLOT_SINGLES / ticks / GATEWAYS);
    for (tick, bundles) in (0..).zip(traffic.bundles.chunks(SLOT_BUNDLES / ticks)) {
        let age_ms = tick * TICK_MS;
        node.wait(if age_ms == 0 { "cut" } else { "save, stage, tidy" }, TICK_MS);
        if let Some(batch) = BATCHES_MS.iter().position(|&it| it == age_ms) {
            link.offer(node, batch);
        }
        if age_ms == SETTLE_MS {
            assert!(matches!(
                node.ask("settle", BUILDER, Request::Settle(link.certificate())),
                Response::Done
            ));
        }
        for (gateway, singles) in (0..GATEWAYS as u16).zip(&mut singles) {
            let save = Request::Save {
                bundles: singles.to_vec(),
                watch: true,
                within_ms: Vec::new(),
                senders: Vec::new(),
            };
            node.send("save, stage, tidy", NodeId::gateway(gateway), save);
        }
        node.send(
            "save, stage, tidy",
            BUILDER,
            Request::Stage { bundles: bundles.to_vec().into(), forget: Vec::new() },
        );
    }
}

fn main() {
    let slots: u64 = std::env::args().nth(1).map_or(12, |slots| slots.parse().expect("a number of slots"));
    let (load, network) = (Load::draw(slots), network(GATEWAYS as u16));
    let mut node = Node::found(&network, load.genesis());
    let mut link = Link { number: 0, bundles: Vec::new(), ids: Vec::new(), base: Base::default() };
    node.ask("start", BUILDER, Request::OpenLinks);
    // The disk in memory grows. A node that has run for a minute gets no new pages, so this must not either.
    drop(black_box(Vec::from_iter((0..4 * slots).map(|_| vec![1u8; 32 << 20]))));
    let measured = slots.div_ceil(3);
    for slot in 0..slots {
        let traffic = load.sign(slot, node.slot() + 1);
        if slot == slots - measured {
            node.spent_ns.clear();
        }
        run_slot(&mut node, &traffic, &mut link);
        let ids = traffic.bundles.iter().map(|it| it.bundle.id(&network).expect("an id")).collect();
        link = Link { number: slot + 1, bundles: traffic.bundles, ids, base: Base::default() };
    }
    assert!(node.outcomes.iter().all(|status| matches!(status, Status::Applied { .. })));
    assert!(
        node.outcomes.len() >= (slots as usize - 1) * SLOT_SINGLES,
        "only {} singles landed",
        node.outcomes.len()
    );

    let each_us = |ns: u64| ns as f64 / 1000.0 / (measured as f64 * (SLOT_SINGLES + SLOT_BUNDLES) as f64);
    for (step, &ns) in &node.spent_ns {
        print!("{step} {} ms, ", ns / measured / 1_000_000);
    }
    println!("in all {:.2} µs a single or part", each_us(node.spent_ns.values().sum()));
}
