//! The seal: admits the offered parts that surely succeed, holds their effects, and votes.

use std::{collections::BTreeMap, sync::Arc};

use sb_execution::{Halt, Verdict, run, size};
use sb_protocol::{
    BundleId, CheckedBundle, Decision, Header, LinkAt, LinkSummary, Name, SealedLink, Share, SignedHeader,
    Veto, Vote, root, sabotage::Bug,
};
use sb_service::Change;

use super::{Candidate, Chain, MAX_LINKED_WEIGHT, SealedPart, Section, Unsealed, WARM_BATCH};

/// What is left of a block's room for parts, and of the state's.
struct Room {
    parts: usize,
    weight: usize,
    state: size::Room,
}

impl Chain {
    pub(super) fn seal(
        &mut self,
        change: &mut Change,
        height: u64,
        max_parts: u32,
        candidates: Vec<Candidate>,
    ) {
        let Some(Unsealed { base, own }) = self.head.unsealed.take_if(|it| it.base.height == height) else {
            return;
        };
        let start_ms = base.slot * self.slot_ms;
        let mut room =
            Room { parts: max_parts as usize, weight: 0, state: size::Room::for_links(&self.state) };
        // Each candidate has an equal share of the weight, and what those before it have left.
        let (mut sections, share) = (Vec::new(), MAX_LINKED_WEIGHT / candidates.len().max(1));
        for Candidate { group, number, parts: offered, mut vetoes, order } in candidates {
            room.weight += share;
            let link = LinkAt::on(&base, group, number);
            let mut parts = Vec::with_capacity(order.len());
            for batch in order.chunks(WARM_BATCH) {
                let fresh: Vec<_> = batch
                    .iter()
                    .map(|&at| self.fresh(change, group, &offered[at as usize], start_ms))
                    .collect();
                self.warm(fresh.iter().flatten());
                for (&index, bundle) in batch.iter().zip(fresh) {
                    match bundle.ok_or(Veto::NotNow).and_then(|bundle| self.admit(index, bundle, &mut room)) {
                        Ok(part) => parts.push(part),
                        Err(veto) => vetoes.push((index, veto)),
                    }
                }
            }
            vetoes.sort_unstable_by_key(|&(index, _)| index);
            let signer = (self.network, self.ledger, link);
            self.head
                .votes
                .insert(group, (number, base, Vote::sign(&self.key, signer, vetoes, self.shares(&parts))));
            if !parts.is_empty() {
                sections.push(Section { link, parts, settled_at_ms: None, evidence: None, disowned: None });
            }
        }

        let sealed = |Section { link, parts, .. }: &Section| {
            let accepted = root(parts.iter().map(|part| part.bundle.id));
            SealedLink { group: link.group, number: link.number, accepted }
        };
        let header = Header {
            network: self.network,
            ledger: self.ledger,
            height,
            slot: base.slot,
            sealed_at_ms: change.time_ms.max(start_ms),
            parent: self.tip().map(|tip| tip.hash).unwrap_or_default(),
            own,
            links: sections.iter().map(sealed).collect(),
            settled: root(self.head.settled.drain(..)),
            effects: std::mem::take(&mut self.head.effects),
        };
        let summaries = sections.iter().map(Section::summary_at_seal).collect();
        if !sections.is_empty() {
            self.head.unsettled.insert(height, sections);
        }
        let hash = header.hash();
        let seal = SignedHeader { header, hash, signature: self.key.sign(&hash) };
        self.history.put_header(change.store, &seal);
        self.recent.note_seal(&seal, summaries);
        self.head.tip = Some(seal);
    }

    /// The bundle `id`, if it is staged, has not expired and has never landed.
    fn fresh(
        &self,
        change: &Change,
        group: Name,
        id: &BundleId,
        start_ms: u64,
    ) -> Option<Arc<CheckedBundle>> {
        let is_new = change.is_new(id) || Bug::LinkOpenBundle.is_planted();
        self.staged(group, id).filter(|_| is_new && !id.is_expired_at(start_ms)).cloned()
    }

    /// Opens a part, if it is not open already and succeeds whichever way the open ones go.
    fn admit(&mut self, index: u32, bundle: Arc<CheckedBundle>, room: &mut Room) -> Result<SealedPart, Veto> {
        if self.is_open(&bundle.id) && !Bug::LinkOpenBundle.is_planted() {
            return Err(Veto::NotNow);
        }
        let parts_left = room.parts.checked_sub(1).ok_or(Veto::NotNow)?;
        // Running it is work, whether or not it succeeds.
        room.weight = room.weight.checked_sub(bundle.bundle.weight()).ok_or(Veto::NotNow)?;
        // The builder finds out for itself why a step fails. It cannot know the size of the state.
        let Verdict::Yes(effects) = run(&*self.rules, &bundle.bundle, self.ledger, &self.state) else {
            return Err(Veto::NotNow);
        };
        room.state.take(&self.state, &effects).map_err(|halt| match halt {
            Halt::No(_) => Veto::StateFull,
            Halt::Depends => Veto::NotNow,
        })?;
        let part = SealedPart { bundle, index, decision: Decision::Open, effects };
        room.parts = parts_left;
        self.state.holds.hold(&part.effects);
        self.open_parts.insert(part.bundle.id);
        Ok(part)
    }

    /// For each other ledger, the accepted bundles that touch it.
    fn shares(&self, parts: &[SealedPart]) -> Vec<Share> {
        let mut as_offered: Vec<_> = parts.iter().collect();
        as_offered.sort_by_key(|part| part.index);
        let mut shared = BTreeMap::<Name, Vec<BundleId>>::new();
        for SealedPart { bundle, .. } in as_offered {
            for peer in bundle.bundle.ledgers().into_iter().filter(|&peer| peer != self.ledger) {
                shared.entry(peer).or_default().push(bundle.id);
            }
        }
        shared.into_iter().map(|(peer, ids)| Share { peer, accepted: root(ids) }).collect()
    }
}

impl Section {
    fn summary_at_seal(&self) -> LinkSummary {
        LinkSummary { group: self.link.group, open: self.parts.len() as u32, ..LinkSummary::default() }
    }
}
