//! Just enough of a host to keep real processes running, so that they give samples and take mutants.

use std::{any::Any, collections::BTreeMap, mem};

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sb_host::{Bytes, Channel, Host, Job, Lane, Point, Process};
use sb_protocol::NodeId;

pub(crate) const START_S: u32 = 1_800_000_000;
const TICK_MS: u64 = 10;

#[derive(Clone)]
pub(crate) struct Letter {
    pub(crate) from: NodeId,
    pub(crate) to: NodeId,
    pub(crate) channel: Channel,
    pub(crate) bytes: Bytes,
}

/// The one host, which stands in for each node's in turn.
pub(crate) struct Stage {
    node: NodeId,
    pub(crate) now_ms: u64,
    random: ChaCha8Rng,
    letters: Vec<Letter>,
    pub(crate) jobs: Vec<Job>,
}

impl Host for Stage {
    fn uptime_ms(&self) -> u64 {
        self.now_ms
    }

    fn wall_ms(&self) -> u64 {
        u64::from(START_S) * 1000 + self.now_ms
    }

    fn random(&mut self) -> u64 {
        self.random.next_u64()
    }

    fn send(&mut self, to: NodeId, channel: Channel, bytes: Bytes) {
        self.letters.push(Letter { from: self.node, to, channel, bytes });
    }

    fn spawn(&mut self, _: Lane, job: Job) {
        self.jobs.push(job);
    }

    fn reach(&mut self, _: Point) {}

    fn observe(&mut self, _: &'static str, _: u64) {}
}

pub(crate) trait Node: Process + Any {}

impl<P: Process + Any> Node for P {}

pub(crate) struct World {
    pub(crate) stage: Stage,
    nodes: BTreeMap<NodeId, Box<dyn Node>>,
}

impl World {
    pub(crate) fn new(seed: u64) -> Self {
        let (node, random) = (NodeId::gateway(0), SeedableRng::seed_from_u64(seed));
        Self {
            stage: Stage { node, now_ms: 0, random, letters: vec![], jobs: vec![] },
            nodes: BTreeMap::new(),
        }
    }

    /// Starts a node, in place of any of that name, unless it declines to.
    pub(crate) fn start<P: Node>(&mut self, id: NodeId, start: impl FnOnce(&mut dyn Host) -> Option<P>) {
        self.stage.node = id;
        self.nodes.remove(&id);
        self.nodes.extend(start(&mut self.stage).map(|node| (id, Box::new(node) as _)));
        self.advance(id);
    }

    /// The node, unless it has stopped, with its host.
    pub(crate) fn node<P: Node>(&mut self, id: NodeId) -> Option<(&mut P, &mut dyn Host)> {
        self.stage.node = id;
        let node: &mut dyn Any = &mut **self.nodes.get_mut(&id)?;
        Some((node.downcast_mut()?, &mut self.stage))
    }

    /// Lets time pass. `meddle` sees each letter just before it is delivered.
    pub(crate) fn run(&mut self, duration_ms: u64, mut meddle: impl FnMut(&mut Self, &Letter)) {
        for _ in 0..duration_ms / TICK_MS {
            self.stage.now_ms += TICK_MS;
            for letter in mem::take(&mut self.stage.letters) {
                meddle(self, &letter);
                self.deliver(letter);
            }
            self.nodes.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.advance(id));
        }
    }

    pub(crate) fn deliver(&mut self, Letter { from, to, channel, bytes }: Letter) {
        if let Some(node) = self.nodes.get_mut(&to) {
            self.stage.node = to;
            node.receive(&mut self.stage, from, channel, bytes);
            self.advance(to);
        }
    }

    /// Advances a node and runs its jobs at once. One that says that it cannot go on is stopped.
    pub(crate) fn advance(&mut self, id: NodeId) {
        self.stage.node = id;
        while let Some(node) = self.nodes.get_mut(&id) {
            let stage = &mut self.stage;
            let advanced = node.advance(stage).map(|_| mem::take(&mut stage.jobs));
            if advanced.as_ref().is_ok_and(Vec::is_empty) {
                return;
            }
            if advanced
                .and_then(|jobs| jobs.into_iter().try_for_each(|job| node.complete(stage, job())))
                .is_err()
            {
                self.nodes.remove(&id);
            }
        }
        self.stage.jobs.clear();
    }
}
