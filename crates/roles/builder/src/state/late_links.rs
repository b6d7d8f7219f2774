//! A receipt needs a block of each of the bundle's ledgers, and each ledger counts the retention from its own settling. So
//! if one settles a link late, the others may have pruned their blocks by then.
//!
//! The group therefore keeps such a link, with each ledger's [`Places`] in it, until a retention after the last has settled it.
//! Only receipts rest on this. Journal: journal/bugs/33-a-late-bundle-had-no-receipt.md.

use std::{collections::BTreeMap, sync::Arc};

use sb_group::{Change, Response};
use sb_protocol::{BundleId, LinkAt, Name, Network, Places};
use serde::{Deserialize, Serialize};

use super::{
    BuilderState,
    retention::{LINK_COST, MAX_ASIDE},
};
use crate::Link;

#[derive(Clone, Serialize, Deserialize)]
struct LateLink {
    link: Arc<Link>,
    places: BTreeMap<Name, Arc<Places>>,
    /// The running time at which all its ledgers had shown it as settled.
    settled_ms: Option<u64>,
}

/// By number.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LateLinks(Arc<BTreeMap<u64, LateLink>>);

impl LateLinks {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn has(&self, number: u64) -> bool {
        self.0.contains_key(&number)
    }

    pub(crate) fn has_room(&self) -> bool {
        self.0.values().map(|it| it.link.size() + LINK_COST).sum::<usize>() < MAX_ASIDE
    }

    /// The ledgers whose places it lacks in links that some ledger has yet to settle, each with that link.
    pub(crate) fn lacking(&self) -> impl Iterator<Item = (Name, LinkAt)> {
        self.0.values().filter(|late| late.settled_ms.is_none()).flat_map(
            |LateLink { link, places, .. }| {
                link.ledgers()
                    .filter(|(ledger, _)| !places.contains_key(ledger) && !link.parts_of(*ledger).is_empty())
            },
        )
    }

    /// Whether it lacks these `places` of `ledger` in the link with this `number`, and they are what that ledger has signed.
    pub(crate) fn wants(&self, network: &Network, (ledger, number): (Name, u64), places: &Places) -> bool {
        let late = self.0.get(&number).filter(|late| !late.places.contains_key(&ledger));
        late.and_then(|late| late.link.at(ledger)).is_some_and(|link| places.are_of(network, ledger, link))
    }

    /// What it has of the receipt of `id`. Without its link's `number`, this goes through all their bundles.
    pub(crate) fn prove(&self, id: BundleId, number: Option<u64>) -> Option<Response> {
        let mut links = self.0.range(number.unwrap_or(0)..=number.unwrap_or(u64::MAX)).map(|(_, late)| late);
        links.find_map(|LateLink { link, places, .. }| {
            let (ledgers, commit) = link.prove(id)?;
            let parts = ledgers.iter().map(|ledger| places.get(ledger)?.prove(id)).collect();
            Some(Response::LateProof(Box::new((ledgers, commit, parts))))
        })
    }
}

impl BuilderState {
    pub(crate) fn late_links(&self) -> &LateLinks {
        &self.head.late
    }

    /// Keeps a `link` that `ledger` may lack.
    pub(super) fn keep_late(&mut self, ledger: Name, link: Arc<Link>) {
        if self.is_as_shelved(ledger, &link) && self.head.late.has_room() {
            let (number, late) = (link.number, LateLink { link, places: BTreeMap::new(), settled_ms: None });
            Arc::make_mut(&mut self.head.late.0).entry(number).or_insert(late);
        }
    }

    pub(super) fn keep_places(
        &mut self,
        change: &Change,
        (ledger, number): (Name, u64),
        places: Arc<Places>,
    ) {
        if self.head.late.wants(change.network(), (ledger, number), &places) {
            Arc::make_mut(&mut self.head.late.0)
                .entry(number)
                .and_modify(|it| _ = it.places.insert(ledger, places));
        }
    }

    pub(super) fn prune_late_links(&mut self, change: &Change) {
        if self.head.late.is_empty() {
            return;
        }
        let (now_ms, mut all) = (change.running_ms(), BTreeMap::clone(&self.head.late.0));
        let retention_ms = change.network().retention_s.map_or(0, |it| u64::from(it) * 1000);
        all.retain(|&number, LateLink { link, settled_ms, .. }| {
            link.ledgers().any(|(ledger, _)| self.kept_runs(ledger).any(|run| run.contains(&number)))
                || now_ms < *settled_ms.get_or_insert(now_ms) + retention_ms
        });
        self.head.late = LateLinks(Arc::new(all));
    }
}
