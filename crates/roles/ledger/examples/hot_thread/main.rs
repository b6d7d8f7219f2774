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
    Base, BundleId, Certificate, Decision, LinkAt, Network, NodeId, PeerVote, Share, SignedBundle, Status,
    Vote, root, round_number,
};

use crate::{load::*, node::Node};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Every gateway saves, and the builder stages, once in this time.
const TICK_MS: u64 = 10;
const GATEWAYS: usize = 4;
/// A round begins in each period of this length, and is settled a tick later.
const ROUND_MS: u64 = 40;

/// One slot's link, which the builder's side offers round by round.
struct Link {
    number: u64,
    base: Base,
    ids: Vec<BundleId>,
}

impl Link {
    /// Has the ledger vote on these `bundles`, and returns the decision that commits them all.
    fn offer(
        &mut self,
        node: &mut Node,
        index: u64,
        bundles: &[SignedBundle],
        network: &Network,
    ) -> Certificate {
        let payments = bundles.iter().map(|it| &it.bundle.steps[0]);
        let mut keys: Vec<_> = payments.flat_map(|step| [step.from, step.to].map(Money::balance)).collect();
        keys.sort_unstable();
        keys.dedup();
        let read = Request::Read { slot: node.slot(), keys, close_ms: 0, unconfirmed: true };
        let Response::Base { base, .. } = node.ask("read", BUILDER, read) else { panic!("no base") };
        self.base = base;

        let number = round_number(self.number, index);
        let parts = Vec::from_iter(bundles.iter().map(|it| it.bundle.id(network).expect("an id")));
        let vote =
            node.ask("vote", BUILDER, Request::Round { number, base, parts: parts.clone(), chained: 0 });
        assert!(matches!(&vote, Response::RoundVote(it) if it.vote.vetoes.is_empty()), "{vote:?}");
        self.ids.extend(&parts);

        let link = LinkAt::on(&base, BUILDER.group, number);
        let shares = vec![Share { peer: CASH, accepted: root(&parts) }];
        let vote = Vote::sign(&key_of(TICKETS), (NETWORK, TICKETS, link), Vec::new(), shares);
        let all = (0..parts.len() as u32).collect();
        certificate(
            link,
            &parts,
            Vec::from_iter(vote.for_peer(&vote.tree(), (TICKETS, link.height), CASH, all)),
        )
    }

    fn end(&self) -> Certificate {
        certificate(LinkAt::on(&self.base, BUILDER.group, self.number), &self.ids, Vec::new())
    }
}

fn certificate(link: LinkAt, committed: &[BundleId], votes: Vec<PeerVote>) -> Certificate {
    let parts = committed.iter().map(|&id| (id, Decision::Committed)).collect();
    let unsigned = Certificate { link, ledger: CASH, parts, votes, signature: Default::default() };
    Certificate { signature: key_of(BUILDER.group).sign(&unsigned.digest(NETWORK)), ..unsigned }
}

/// Takes in the slot's `traffic`, and links its bundles. It begins by settling the `last_end`, and returns its own.
fn run_slot(
    node: &mut Node,
    network: &Network,
    traffic: &Traffic,
    last_end: Option<Certificate>,
) -> Certificate {
    let number = last_end.as_ref().map_or(0, |end| end.link.number + 1);
    let mut link = Link { number, base: Base::default(), ids: Vec::new() };
    let (ticks, ticks_per_round) = ((SLOT_MS / TICK_MS) as usize, (ROUND_MS / TICK_MS) as usize);
    let mut singles = traffic.singles.chunks(SLOT_SINGLES / ticks / GATEWAYS);
    let mut rounds = (0..).zip(traffic.bundles.chunks(SLOT_BUNDLES / ticks * ticks_per_round));
    let mut to_settle = last_end;
    for (tick, bundles) in traffic.bundles.chunks(SLOT_BUNDLES / ticks).enumerate() {
        node.wait(if tick == 0 { "cut" } else { "save, stage, tidy" }, TICK_MS);
        for (gateway, singles) in (0..GATEWAYS as u16).zip(&mut singles) {
            let save = Request::Save {
                bundles: singles.to_vec(),
                watch: true,
                within_ms: Vec::new(),
                senders: Vec::new(),
            };
            node.send("save, stage, tidy", NodeId::gateway(gateway), save);
        }
        let stage = Request::Stage { bundles: bundles.to_vec().into(), forget: Vec::new() };
        node.send("save, stage, tidy", BUILDER, stage);
        if let Some(certificate) = to_settle.take() {
            settle(node, if tick == 0 { "end" } else { "settle" }, certificate);
        }
        if (tick + 1) % ticks_per_round == 0 {
            let (index, bundles) = rounds.next().expect("a round for each period");
            to_settle = Some(link.offer(node, index, bundles, network));
        }
    }
    settle(node, "settle", to_settle.expect("the last tick has a round"));
    link.end()
}

fn settle(node: &mut Node, step: &'static str, certificate: Certificate) {
    assert!(matches!(node.ask(step, BUILDER, Request::Settle(certificate)), Response::Done));
}

fn main() {
    let slots: u64 = std::env::args().nth(1).map_or(12, |slots| slots.parse().expect("a number of slots"));
    let (load, network) = (Load::draw(slots), network(GATEWAYS as u16));
    let mut node = Node::found(&network, load.genesis());
    let mut end = None;
    node.ask("start", BUILDER, Request::OpenLinks);
    // The disk in memory grows. A node that has run for a minute gets no new pages, so this must not either.
    drop(black_box(Vec::from_iter((0..4 * slots).map(|_| vec![1u8; 32 << 20]))));
    let measured = slots.div_ceil(3);
    for slot in 0..slots {
        let traffic = load.sign(slot, node.slot() + 1);
        if slot == slots - measured {
            node.spent_ns.clear();
            node.longest_ns.clear();
        }
        end = Some(run_slot(&mut node, &network, &traffic, end));
    }
    assert!(node.outcomes.iter().all(|status| matches!(status, Status::Applied { .. })));
    assert!(
        node.outcomes.len() >= (slots as usize - 1) * SLOT_SINGLES,
        "only {} singles landed",
        node.outcomes.len()
    );

    let each_us = |ns: u64| ns as f64 / 1000.0 / (measured as f64 * (SLOT_SINGLES + SLOT_BUNDLES) as f64);
    for (step, &ns) in &node.spent_ns {
        let (each_ms, longest_ms) = (ns / measured / 1_000_000, node.longest_ns[step] / 1_000_000);
        print!("{step} {each_ms} ms (longest turn {longest_ms}), ");
    }
    println!("in all {:.2} µs a single or part", each_us(node.spent_ns.values().sum()));
}
