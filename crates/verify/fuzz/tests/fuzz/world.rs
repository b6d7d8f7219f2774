//! Just enough of a world to keep real processes running, so that they give samples and take mutants.

use std::{any::Any, collections::BTreeMap, mem};

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sb_host::{Bytes, Channel, Host, MemoryHost, Process, Sent};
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

pub(crate) trait Node: Process + Any {}

impl<P: Process + Any> Node for P {}

pub(crate) struct World {
    /// The one host, which stands in for each node's in turn.
    pub(crate) stage: MemoryHost<ChaCha8Rng>,
    /// Whose turn it is.
    node: NodeId,
    letters: Vec<Letter>,
    nodes: BTreeMap<NodeId, Box<dyn Node>>,
}

impl World {
    pub(crate) fn new(seed: u64) -> Self {
        let random = ChaCha8Rng::seed_from_u64(seed);
        let stage = MemoryHost::drawing(u64::from(START_S) * 1000, random, RngCore::next_u64);
        Self { stage, node: NodeId::gateway(0), letters: Vec::new(), nodes: BTreeMap::new() }
    }

    /// Posts what the last node has sent, and lends the host to `next`.
    fn pass_turn(&mut self, next: NodeId) {
        let from = mem::replace(&mut self.node, next);
        let post = |Sent { to, channel, bytes }| Letter { from, to, channel, bytes };
        self.letters.extend(self.stage.sent.drain(..).map(post));
    }

    /// Starts a node, in place of any of that name, unless it declines to.
    pub(crate) fn start<P: Node>(&mut self, id: NodeId, start: impl FnOnce(&mut dyn Host) -> Option<P>) {
        self.pass_turn(id);
        self.nodes.remove(&id);
        self.nodes.extend(start(&mut self.stage).map(|node| (id, Box::new(node) as _)));
        self.advance(id);
    }

    /// The node, unless it has stopped, with its host.
    pub(crate) fn node<P: Node>(&mut self, id: NodeId) -> Option<(&mut P, &mut dyn Host)> {
        self.pass_turn(id);
        let node: &mut dyn Any = &mut **self.nodes.get_mut(&id)?;
        Some((node.downcast_mut()?, &mut self.stage))
    }

    /// Lets time pass. `meddle` sees each letter just before it is delivered.
    pub(crate) fn run(&mut self, duration_ms: u64, mut meddle: impl FnMut(&mut Self, &Letter)) {
        for _ in 0..duration_ms / TICK_MS {
            self.stage.now_ms += TICK_MS;
            self.pass_turn(self.node);
            for letter in mem::take(&mut self.letters) {
                meddle(self, &letter);
                self.deliver(letter);
            }
            self.nodes.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.advance(id));
        }
    }

    pub(crate) fn deliver(&mut self, Letter { from, to, channel, bytes }: Letter) {
        self.pass_turn(to);
        if let Some(node) = self.nodes.get_mut(&to) {
            node.receive(&mut self.stage, from, channel, bytes);
            self.advance(to);
        }
    }

    /// Advances a node and runs its jobs at once. One that says that it cannot go on is stopped.
    pub(crate) fn advance(&mut self, id: NodeId) {
        self.pass_turn(id);
        while let Some(node) = self.nodes.get_mut(&id) {
            let stage = &mut self.stage;
            let advanced = node.advance(stage).map(|_| mem::take(&mut stage.jobs));
            if advanced.as_ref().is_ok_and(|jobs| jobs.is_empty()) {
                return;
            }
            if advanced
                .and_then(|jobs| jobs.into_iter().try_for_each(|(_, job)| node.complete(stage, job())))
                .is_err()
            {
                self.nodes.remove(&id);
            }
        }
        self.stage.jobs.clear();
    }
}
