//! The seal: signs the block and a vote on each link. The batches have left nothing to walk.

use std::mem;

use sb_group::Change;
use sb_protocol::{Base, Header, LinkSummary, SealedLink, Share, SignedHeader, Vote, root};

use super::{Batch, CastVote, LedgerState, Section, hold::Growing};

impl LedgerState {
    pub(super) fn seal(&mut self, change: &mut Change, height: u64, batches: Vec<Batch>) {
        let Some(mut block) = self.head.unsealed.take_if(|it| it.base.height == height) else { return };
        self.run_batches(change, &mut block, batches);
        for section in &mut block.sections {
            self.cast_vote(change, block.base, section);
        }
        self.engine.seal();

        block.sections.retain(|section| !section.parts.is_empty());
        let header = Header {
            network: self.network,
            ledger: self.ledger,
            height,
            slot: block.base.slot,
            sealed_at_ms: change.time_ms.max(block.base.slot * self.slot_ms),
            parent: self.tip().map(|tip| tip.hash).unwrap_or_default(),
            own: block.own,
            links: block.sections.iter().map(Growing::in_header).collect(),
            settled: root(self.head.settled.drain(..)),
            effects: mem::take(&mut self.head.effects),
        };
        let hash = header.hash();
        let seal = SignedHeader { header, hash, signature: self.key.sign(&hash) };
        self.history.put_header(change.store, &seal);
        self.recent.note_seal(&seal, block.sections.iter().map(Growing::summary).collect());
        self.head.tip = Some(seal);
        if !block.sections.is_empty() {
            self.head.unsettled.insert(height, block.sections.into_iter().map(Growing::sealed).collect());
        }
    }

    fn cast_vote(&mut self, change: &mut Change, base: Base, section: &mut Growing) {
        let Growing { link, covers, .. } = *section;
        assert_eq!(
            section.parts.len() + section.vetoes.len(),
            covers as usize,
            "each place is held or vetoed"
        );
        let shares = section.shared.iter().map(|(&peer, shared)| Share { peer, accepted: shared.ids.root() });
        let vote = Vote::sign(
            &self.key,
            (self.network, self.ledger, link),
            mem::take(&mut section.vetoes),
            shares.collect(),
        )
        .with_after(mem::take(&mut section.after));
        change.compare(&vote);
        self.compare_held(change, section);
        self.head
            .votes
            .insert(link.group, CastVote { number: link.number, base, vote, covers: Some(covers) });
    }
}

impl Growing {
    fn in_header(&self) -> SealedLink {
        SealedLink { group: self.link.group, number: self.link.number, accepted: self.accepted.root() }
    }

    fn summary(&self) -> LinkSummary {
        LinkSummary { group: self.link.group, open: self.parts.len() as u32, ..LinkSummary::default() }
    }

    fn sealed(self) -> Section {
        let shared = self.shared.into_iter().map(|(peer, shared)| (peer, shared.parts)).collect();
        Section {
            link: self.link,
            parts: self.parts,
            shared,
            settled_at_ms: None,
            evidence: None,
            disowned: None,
        }
    }
}
