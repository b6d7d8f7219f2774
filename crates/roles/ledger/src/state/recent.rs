//! Summaries of the last blocks, for the live page.
//!
//! No checkpoint holds them and no command reads them, so replicas may differ in how far back they go.

use std::collections::VecDeque;

use sb_protocol::{BlockSummary, LinkAt, LinkSummary, SignedHeader};

const MAX_BLOCKS: usize = 128;

#[derive(Default)]
pub(crate) struct Recent {
    /// The height of the last cut, and the singles in it.
    cut: (u64, u32),
    blocks: VecDeque<BlockSummary>,
}

impl Recent {
    pub(super) fn note_cut(&mut self, height: u64, singles: usize) {
        self.cut = (height, singles as u32);
    }

    /// Leaves out a block whose cut came before the checkpoint that this replica started from.
    pub(super) fn note_seal(&mut self, seal: &SignedHeader, links: Vec<LinkSummary>) {
        let (height, singles) = self.cut;
        if height != seal.header.height {
            return;
        }
        if self.blocks.len() == MAX_BLOCKS {
            self.blocks.pop_front();
        }
        self.blocks.push_back(BlockSummary {
            height,
            slot: seal.header.slot,
            hash: seal.hash,
            singles,
            links,
        });
    }

    pub(super) fn note_settled(&mut self, link: LinkAt, settled: LinkSummary) {
        let block = self.blocks.iter_mut().rfind(|block| block.height == link.height);
        for summary in block.into_iter().flat_map(|block| &mut block.links) {
            if summary.group == link.group {
                summary.open = settled.open;
                summary.void += settled.void;
                summary.committed += settled.committed;
                summary.first += settled.first;
            }
        }
    }

    pub(crate) fn since(&self, height: u64) -> Vec<BlockSummary> {
        self.blocks.iter().filter(|block| block.height >= height).cloned().collect()
    }
}
