//! The seal: admits the offered parts that surely succeed, holds their effects, and votes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use sb_execution::{Credits, Effects, Halt, Loan, Verdict, run, size};
use sb_group::Change;
use sb_protocol::{
    BundleId, CheckedBundle, Decision, Header, LinkAt, LinkSummary, Name, Network, SealedLink, Share,
    SignedHeader, Veto, Vote, root, sabotage::Bug,
};

use super::{Candidate, LedgerState, MAX_LINKED_WEIGHT, SealedPart, Section, Unsealed, WARM_BATCH};

/// What is left of a block's room for parts, and of the state's.
#[derive(Clone)]
struct Room {
    parts: usize,
    weight: usize,
    state: size::Room,
}

/// What has come of one candidate so far.
#[derive(Default)]
struct Admitted {
    parts: Vec<SealedPart>,
    /// As [`Vote::after`].
    after: Vec<(u32, u32)>,
    vetoes: Vec<(u32, Veto)>,
    /// Of the first `parts`. The others are added only if a part needs to borrow.
    credits: Credits,
    /// Whether a part was put off because it may not fit under the state's cap.
    lacked_state: bool,
}

/// Whether the parts that were offered last are the ones left out in this `slot`, when there is no room for all.
///
/// Ledgers that differ in their order could each take what the other leaves out, for good. So all go by the offers in one
/// round of slots, in which each builder group comes first once. In the next round, the policy's order says who gets the room.
pub(crate) fn goes_by_offers(network: &Network, slot: u64) -> bool {
    (slot / network.builders.len() as u64).is_multiple_of(2)
}

impl LedgerState {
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
        for candidate in candidates {
            room.weight += share;
            let link = LinkAt::on(&base, candidate.group, candidate.number);
            let Admitted { parts, after, mut vetoes, .. } =
                self.admit_all(change, candidate, base.slot, &mut room);
            vetoes.sort_unstable_by_key(|&(index, _)| index);
            let vote = Vote::sign(&self.key, (self.network, self.ledger, link), vetoes, self.shares(&parts))
                .with_after(after);
            change.compare(&(&vote, Vec::from_iter(parts.iter().map(|part| (&part.effects, &part.loans)))));
            self.head.votes.insert(link.group, (link.number, base, vote));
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

    fn admit_all(&mut self, change: &Change, candidate: Candidate, slot: u64, room: &mut Room) -> Admitted {
        let Candidate { group, parts: offered, vetoes, mut order, chained, .. } = candidate;
        let (offer, room_before) = ((group, &offered[..], slot * self.slot_ms), room.clone());
        let try_in = |chain: &mut Self, order: &[u32], room: &mut Room| {
            let mut admitted = Admitted { parts: Vec::with_capacity(order.len()), ..Admitted::default() };
            *room = room_before.clone();
            chain.admit_each(change, offer, (order, false), &mut admitted, room);
            admitted
        };
        let mut admitted = try_in(self, &order, room);
        if admitted.lacked_state && !order.is_sorted() && goes_by_offers(change.network(), slot) {
            // The offered order says which parts get the last of the state's room. The policy then orders those.
            self.take_back(&admitted);
            let mut as_offered = order.clone();
            as_offered.sort_unstable();
            let trial = try_in(self, &as_offered, room);
            self.take_back(&trial);
            order.retain(|index| trial.parts.binary_search_by_key(index, |part| part.index).is_ok());
            admitted = try_in(self, &order, room);
            admitted.vetoes.extend(trial.vetoes);
        }
        self.admit_each(change, offer, (&chained, true), &mut admitted, room);
        admitted.vetoes.extend(vetoes);
        admitted
    }

    /// Admits or vetoes the parts at these `indices` of an offer, in that order.
    fn admit_each(
        &mut self,
        change: &Change,
        (group, offered, start_ms): (Name, &[BundleId], u64),
        (indices, is_chained): (&[u32], bool),
        admitted: &mut Admitted,
        room: &mut Room,
    ) {
        // One more part adds fewer pairs than there are parts.
        let most_after = (Vote::MAX_AFTER_PER_PART - 1) * offered.len();
        // An id may be repeated, so keys are fetched for no more weight than could be run.
        let mut weight_to_warm = room.weight;
        for batch in indices.chunks(WARM_BATCH) {
            let fresh: Vec<_> =
                batch.iter().map(|&at| self.fresh(change, group, &offered[at as usize], start_ms)).collect();
            if weight_to_warm > 0 {
                let weight = fresh.iter().flatten().map(|it| it.bundle.weight()).sum();
                weight_to_warm = weight_to_warm.saturating_sub(weight);
                self.warm(fresh.iter().flatten());
            }
            for (&index, bundle) in batch.iter().zip(fresh) {
                let may_borrow = is_chained && admitted.after.len() <= most_after;
                let admit = |bundle| self.admit(admitted, (index, bundle), may_borrow, room);
                if let Err(veto) = bundle.ok_or(Veto::NotNow).and_then(admit) {
                    admitted.vetoes.push((index, veto));
                }
            }
        }
    }

    /// Undoes the admission of parts of which none has borrowed.
    fn take_back(&mut self, admitted: &Admitted) {
        for part in &admitted.parts {
            self.state.holds.release(&part.effects);
            self.open_parts.remove(&part.bundle.id);
        }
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

    /// Opens a part, if it is not open already and succeeds whichever way the open ones go, or by borrowing.
    fn admit(
        &mut self,
        admitted: &mut Admitted,
        (index, bundle): (u32, Arc<CheckedBundle>),
        may_borrow: bool,
        room: &mut Room,
    ) -> Result<(), Veto> {
        if self.is_open(&bundle.id) && !Bug::LinkOpenBundle.is_planted() {
            return Err(Veto::NotNow);
        }
        let parts_left = room.parts.checked_sub(1).ok_or(Veto::NotNow)?;
        // Running it is work, whether or not it succeeds.
        room.weight = room.weight.checked_sub(bundle.bundle.weight()).ok_or(Veto::NotNow)?;
        let (effects, loans) = match run(&*self.rules, &bundle.bundle, self.ledger, &self.state) {
            Verdict::Yes(effects) => {
                // The builder cannot know the size of the state, so it must be told.
                room.state.take(&self.state, &effects).map_err(|halt| match halt {
                    Halt::No(_) => Veto::StateFull,
                    Halt::Depends => {
                        admitted.lacked_state = true;
                        Veto::NotNow
                    }
                })?;
                self.state.holds.hold(&effects);
                (effects, Vec::new())
            }
            Verdict::Depends(_) if may_borrow => self.borrow(admitted, &bundle, room).ok_or(Veto::NotNow)?,
            // It finds out for itself why a step fails.
            _ => return Err(Veto::NotNow),
        };
        room.parts = parts_left;
        self.open_parts.insert(bundle.id);
        let lenders: BTreeSet<_> =
            loans.iter().map(|loan| admitted.parts[loan.lender as usize].index).collect();
        admitted.after.extend(lenders.into_iter().map(|lender| (index, lender)));
        admitted.parts.push(SealedPart { bundle, index, decision: Decision::Open, effects, loans });
        Ok(())
    }

    /// Holds the next part, if the credits of the admitted ones make up for what it lacks.
    fn borrow(
        &mut self,
        admitted: &mut Admitted,
        bundle: &CheckedBundle,
        room: &mut Room,
    ) -> Option<(Effects, Vec<Loan>)> {
        let Admitted { parts, credits, .. } = admitted;
        parts[credits.parts()..].iter().for_each(|part| credits.add(&part.effects));
        let chained = credits.run(&*self.rules, &bundle.bundle, self.ledger, &self.state)?;
        room.state.take(&self.state, &chained.effects).ok()?;
        self.state.holds.hold(&chained.held());
        Some((chained.effects, credits.lend(&chained.shortfalls)))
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
