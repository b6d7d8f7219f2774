//! Fetches the ledgers' chains for the check, a block at a time.

use std::collections::btree_map::Entry;

use sb_client::{
    ApiError,
    api::{GetBlock, Reply, Request},
};
use sb_protocol::{Block, Name};

use super::{Clients, Errand, OpenCall, RETRY_MS};
use crate::world::World;

/// One ledger's chain, as far as it has been fetched.
#[derive(Default)]
pub(crate) struct Fetch {
    /// Without a gap: those before a block that was pruned unseen are dropped.
    pub(crate) blocks: Vec<Block>,
    height: u64,
    /// When each height was fetched, from the first.
    fetched_ms: Vec<u64>,
    /// An answer to an earlier call may be of a past that was given up.
    rewound_ms: u64,
}

impl Fetch {
    pub(super) fn request(&self, ledger: Name) -> Request {
        GetBlock { ledger, height: self.height + 1 }.into()
    }

    pub(crate) fn height(&self) -> u64 {
        self.height
    }

    /// A fetch that has only been told *pruned* of late has nothing to show that the chain goes on.
    pub(crate) fn reaches(&self, height: u64) -> bool {
        self.height >= height && !self.blocks.is_empty()
    }
}

impl Clients {
    /// The height to which `ledger` has been fetched, unless a client has been shown a later block.
    pub(crate) fn caught_up_height(&self, ledger: Name) -> Option<u64> {
        let height = self.chains[&ledger].blocks.last()?.seal.header.height;
        self.shown_heights.get(&ledger).is_none_or(|&shown| shown <= height).then_some(height)
    }

    /// Begins to follow each chain that is not yet followed.
    pub(crate) fn follow_chains(&mut self, world: &World) {
        for ledger in &world.network.ledgers {
            if let Entry::Vacant(unfollowed) = self.chains.entry(ledger.name) {
                unfollowed.insert(Fetch::default());
                self.put_off(world.now_ms, Errand::Fetch(ledger.name));
            }
        }
    }

    /// Drops the blocks that a recovery or a restore may have taken back.
    pub(super) fn rewind_chains(&mut self, world: &mut World) {
        for (ledger, from_ms) in world.given_up.stale_chains.drain(..) {
            self.shown_heights.remove(&ledger);
            let Some(fetch) = self.chains.get_mut(&ledger) else { continue };
            fetch.fetched_ms.retain(|&at_ms| at_ms < from_ms);
            (fetch.height, fetch.rewound_ms) = (fetch.fetched_ms.len() as u64, world.now_ms);
            fetch.blocks.retain(|block| block.seal.header.height <= fetch.height);
        }
    }

    pub(super) fn fetched(
        &mut self,
        world: &World,
        call: &OpenCall,
        ledger: Name,
        answer: Result<Reply, ApiError>,
    ) {
        let fetch = self.chains.get_mut(&ledger).expect("it is followed");
        match answer {
            Err(_) if world.network.departures.has_left(ledger) => return,
            _ if call.asked_ms < fetch.rewound_ms => {
                return self.put_off(world.now_ms, Errand::Fetch(ledger));
            }
            Ok(Reply::GetBlock(block)) => fetch.blocks.push(block),
            Err(ApiError::Pruned) => fetch.blocks.clear(),
            _ => {
                return self
                    .put_off(world.now_ms + RETRY_MS.max(world.network.slot_ms / 2), Errand::Fetch(ledger));
            }
        }
        fetch.height += 1;
        fetch.fetched_ms.push(world.now_ms);
        self.put_off(world.now_ms, Errand::Fetch(ledger));
    }
}

#[cfg(test)]
mod tests {
    use sb_protocol::{Network, action::kind::PAYMENTS};

    use super::*;
    use crate::{Focus, LiarRole, Plan, Story, liar::LiarPlan};

    #[test]
    fn blocks_are_fetched_no_slower_for_a_lying_gateway() {
        let [honest_ms, lied_to_ms] = [LiarRole::Nobody, LiarRole::Gateway].map(|role| {
            let mut network = Network { slot_ms: 100, gateways: vec![0], ..Story::network(&[(PAYMENTS, 0)]) };
            let liar = LiarPlan::draw(0, &Focus { liar: Some(role), ..Focus::default() }, &mut network);
            let ledger = network.ledgers[0].name;
            let mut story = Story::of(Plan { liar, ..Plan::calm(0, network, Story::genesis(1, 1)) });
            story.wait_ms(10_000);
            let (began_ms, world) = (story.now_ms(), &mut story.world);
            let mut clients = Clients::new(world.plan.clone());
            clients.follow_chains(world);
            while !clients.chains[&ledger].reaches(100) {
                world.tick();
                clients.tick(world);
            }
            world.now_ms - began_ms
        });
        assert!(lied_to_ms < honest_ms * 3 / 2, "{lied_to_ms} ms against {honest_ms} ms");
    }
}
