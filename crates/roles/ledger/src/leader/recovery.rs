//! Answers the builder groups while they bring an overridden ledger its lost parts.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use sb_group::{Call, Request, Response, Trouble};
use sb_protocol::{BundleId, Certificate, CheckedBundle, Decision, LinkAt, Name, SignedBundle, Status, Veto};
use sb_replica::ProposalId;
use sb_store::StoreError;

use super::{Context, readers::from_history};
use crate::{
    LedgerCommand, LedgerState, LostParts,
    state::{HistoryReader, Miss},
};

const UNAVAILABLE: Response = Response::Trouble(Trouble::Unavailable);
/// One call passes over no more certificates than have so many parts.
const MAX_PASSED_PARTS: usize = 4096;

/// Whether the ledger's state may still lack parts that have landed elsewhere.
pub(super) fn is_recovering(cx: &Context) -> bool {
    cx.core().epoch() < cx.epoch() || cx.core().is_recovering()
}

#[derive(Default)]
pub(super) struct Restoring {
    /// Each builder group's call whose command is on its way through the log, with the answer if that is taken.
    logging: BTreeMap<Name, (ProposalId, Call, Response)>,
    /// The bundle that the policy has kept out of each builder group's last call.
    pub(super) denied: BTreeMap<Name, BundleId>,
}

impl Restoring {
    /// Takes a request about the override into this `epoch`.
    pub(super) fn serve(&mut self, cx: &mut Context, call: Call, epoch: u64, request: Request) {
        let group = call.from.group;
        if cx.core().epoch() < cx.epoch() || self.logging.contains_key(&group) {
            return cx.answer(call, UNAVAILABLE);
        }
        let last_denied = self.denied.remove(&group);
        if !cx.core().awaits(group, epoch) {
            return cx.answer(call, Response::Done);
        }
        let (command, response) = match request {
            Request::Lacks { link, ids, .. } => return lacks(cx, call, link, ids),
            Request::Restore { certificate, ids, bundles, .. } => {
                // An open part may land by its certificate.
                if !cx.core().has_room_for_lost_parts(group) || ids.iter().any(|id| cx.core().is_open(id)) {
                    return cx.answer(call, UNAVAILABLE);
                }
                let checked = check(cx, &certificate, &ids, bundles);
                let response = Response::Staged(checked.iter().map(Option::is_some).collect());
                let (height, link) = (cx.core().as_of().height, certificate.link);
                let parts = match not_landed(cx, checked.into_iter().flatten()) {
                    Ok(parts) if parts.is_empty() => return cx.answer(call, response),
                    Ok(parts) => parts,
                    Err(error) => {
                        cx.report(error);
                        return cx.answer(call, UNAVAILABLE);
                    }
                };
                if let Some(id) = first_denied(cx, link, &parts) {
                    if last_denied != Some(id) {
                        tracing::error!(%id, ledger = %cx.group, "its policy denies a lost part, so it waits");
                    }
                    self.denied.insert(group, id);
                    return cx.answer(call, UNAVAILABLE);
                }
                let certificate = (!cx.core().has_kept(&certificate)).then(|| to_keep(certificate));
                (LedgerCommand::Restore(LostParts { epoch, height, link, parts, certificate }), response)
            }
            _ => (LedgerCommand::Delivered { group, epoch }, Response::Done),
        };
        self.logging.extend(cx.propose(command).map(|proposal_id| (group, (proposal_id, call, response))));
    }

    pub(super) fn applied(&mut self, cx: &mut Context, proposal_id: Option<ProposalId>, is_taken: bool) {
        for (_, (_, call, response)) in self.logging.extract_if(.., |_, it| Some(it.0) == proposal_id) {
            cx.answer(call, if is_taken { response } else { UNAVAILABLE });
        }
    }
}

/// Each of `bundles` with its place in the candidate, if it is that of its id, its signers have signed it, its steps here
/// are valid, its home has committed it, all its other ledgers have voted for it, and it has landed on one of them. A vote
/// alone may be for a link that was void. This ledger's own vote may be lost everywhere.
fn check(
    cx: &Context,
    certificate: &Certificate,
    ids: &[BundleId],
    bundles: Vec<SignedBundle>,
) -> Vec<Option<(u32, Arc<CheckedBundle>)>> {
    let is_genuine = certificate.ledger == cx.group && certificate.verify(cx.network).is_some();
    let mut places: BTreeMap<_, _> = ids.iter().map(|&id| (id, None)).collect();
    for (place, &(id, decision)) in (0..).zip(&certificate.parts) {
        places.entry(id).and_modify(|it| *it = (decision == Decision::Committed).then_some(place));
    }
    let check = |(id, checked): (&BundleId, Result<CheckedBundle, _>)| {
        let (checked, place) = (checked.ok()?, places[id]?);
        let ledgers = checked.bundle.ledgers();
        let is_sound = is_genuine
            && checked.id == *id
            && cx.network.home(id) == Some(certificate.link.group)
            && ledgers.contains(&cx.group)
            && cx.settings.rulebook.check_part(cx.network, &checked.bundle, cx.group).is_ok()
            && ledgers.iter().all(|&it| it == cx.group || certificate.has_vote(it, place))
            && ledgers.iter().any(|&it| it != cx.group && certificate.has_landed_on(it, place));
        is_sound.then(|| (place, Arc::new(checked)))
    };
    ids.iter()
        .zip(SignedBundle::check_all(bundles, cx.network, cx.host.signature_code()))
        .map(check)
        .collect()
}

/// Its signature covers neither the votes nor the open parts.
fn to_keep(mut certificate: Certificate) -> Certificate {
    certificate.votes.clear();
    certificate.parts.retain(|&(_, decision)| decision != Decision::Open);
    certificate
}

/// The ledger cannot tell whether it once accepted such a part, or has only vouched for it since, on a lying builder group's
/// word. To run it would go against the policy, and to drop it would leave its bundle half applied. So the operator decides.
fn first_denied(cx: &mut Context, link: LinkAt, parts: &[(u32, Arc<CheckedBundle>)]) -> Option<BundleId> {
    let ledger = cx.group;
    let policy = &mut cx.core_and_settings().1.policy;
    parts.iter().find(|(_, it)| policy.review(ledger, link, it) == Some(Veto::Never)).map(|(_, it)| it.id)
}

/// Those of `parts` that surely have not landed. This may read the disk, which holds up nothing: the ledger takes no work.
fn not_landed(
    cx: &Context,
    parts: impl Iterator<Item = (u32, Arc<CheckedBundle>)>,
) -> Result<Vec<(u32, Arc<CheckedBundle>)>, StoreError> {
    let (statuses, mut new) = (cx.statuses().reader(cx.store()), Vec::new());
    for (place, part) in parts {
        if statuses.get(&part.id, cx.statuses().in_memory(&part.id))? == Status::Unknown {
            new.push((place, part));
        }
    }
    Ok(new)
}

/// A pruned id has been kept for a whole retention before the override, since a recovery prunes no later ones.
fn lacks(cx: &mut Context, call: Call, link: LinkAt, ids: Vec<BundleId>) {
    let chain = cx.core();
    let mut standing = chain.standing(link).unwrap_or_default();
    standing.sort_unstable();
    let is_coming = |id| standing.binary_search(id).is_ok() || chain.lost_part(id).is_some();
    let known: Vec<_> = ids.iter().map(|id| (*id, cx.statuses().in_memory(id), is_coming(id))).collect();
    let (statuses, kept_height) = (cx.statuses().reader(cx.store()), chain.kept_height());
    let (history, ends) = (chain.history(cx.store()), (chain.last_restored(link.group), chain.height()));
    cx.answer_from_disk(call, move || {
        let (mut lacks, mut is_older, block) =
            (Vec::new(), true, LazyCell::new(|| history.bundles(link.height)));
        let restored = LazyCell::new(|| restored_heights(&history, ends, ids));
        for (id, in_memory, is_coming) in known {
            // An override leaves no peer to mend a damaged status. A block can still show that a part is there.
            let status = statuses.get(&id, in_memory).or_else(|error| match &*block {
                Ok(landed) if landed.contains_key(&id) => Ok(Status::Applied { at: link.height }),
                _ => restored.get(&id).map(|&at| Status::Applied { at }).ok_or(error),
            })?;
            lacks.push(status == Status::Unknown && !is_coming);
            is_older &=
                status == Status::Pruned || matches!(status, Status::Applied { at } if at <= kept_height);
        }
        Ok(Response::Lacking { lacks, is_older })
    });
}

/// The heights of the blocks, up to the `tip`, in which any of `ids` were restored, as far as those can be read. The
/// certificates from that `key` back say which to look for, and from where.
fn restored_heights(
    history: &HistoryReader,
    (mut key, tip): (u64, u64),
    ids: Vec<BundleId>,
) -> BTreeMap<BundleId, u64> {
    let (ids, mut sought, mut first) = (BTreeSet::from_iter(ids), BTreeSet::new(), u64::MAX);
    while let Ok(Some((certificate, before))) = history.restored(key) {
        for &id in certificate.ids(Decision::Committed).filter(|id| ids.contains(id)) {
            sought.insert(id);
            first = HistoryReader::delivered_at(key);
        }
        key = before;
    }
    let mut found = BTreeMap::new();
    for height in first..=tip {
        let own = history.own_ids(height).unwrap_or_default();
        found.extend(own.into_iter().filter(|id| sought.remove(id)).map(|id| (id, height)));
        if sought.is_empty() {
            break;
        }
    }
    found
}

/// Reads whether each of `ids` has landed here, or is to be restored since it has landed on a third ledger.
pub(super) fn have_landed(
    cx: &Context,
    ids: &[BundleId],
) -> impl FnOnce() -> Result<bool, StoreError> + use<> {
    let unknown = ids.iter().filter(|id| cx.core().lost_part(id).is_none());
    let unknown: Vec<_> = unknown.map(|id| (*id, cx.statuses().in_memory(id))).collect();
    let statuses = cx.statuses().reader(cx.store());
    move || {
        unknown.into_iter().try_fold(true, |have_all, (id, in_memory)| {
            Ok(have_all && matches!(statuses.get(&id, in_memory)?, Status::Applied { .. }))
        })
    }
}

/// Shows the bundles that have landed here or are to be restored, for another ledger that has lost its parts of them.
/// One call reads one block at most.
pub(super) fn bodies(cx: &mut Context, call: Call, ids: Vec<BundleId>) {
    let chain: &LedgerState = cx.core();
    if ids.iter().any(|id| chain.is_open(id)) {
        return cx.answer(call, UNAVAILABLE);
    }
    let known: Vec<_> =
        ids.iter().map(|id| (*id, cx.statuses().in_memory(id), chain.lost_part(id).cloned())).collect();
    let statuses = cx.statuses().reader(cx.store());
    from_history(cx, call, move |history: &HistoryReader| {
        let (mut bodies, mut weight, mut block) = (Vec::new(), 0, None);
        for (id, in_memory, mut body) in known {
            if let Status::Applied { at } = statuses.get(&id, in_memory)? {
                match block {
                    None => block = Some((at, landed_in(history, at)?)),
                    Some((height, _)) if height != at => break,
                    Some(_) => {}
                }
                body = block.as_ref().and_then(|(_, landed)| landed.get(&id)).cloned();
            }
            weight += body.as_ref().map_or(0, |it| it.bundle.weight());
            if weight > Request::MAX_RESTORED_WEIGHT {
                break;
            }
            bodies.push(body.map(|it| it.to_signed()));
        }
        Ok(Response::Bodies(bodies))
    });
}

/// Shows a builder group what it had committed in links that it has lost, and that are in no block here either.
pub(super) fn restored_from(cx: &mut Context, call: Call, key: u64, numbers: Range<u64>) {
    let group = call.from.group;
    let mut next = key.min(cx.core().last_restored(group));
    from_history(cx, call, move |history| {
        let mut passed = 0;
        while next > 0 && passed < MAX_PASSED_PARTS {
            let Some((certificate, before)) = history.restored(next)? else {
                return Ok(Response::Restored { certificate: None, next: 0 });
            };
            (next, passed) = (before, passed + certificate.parts.len());
            if numbers.contains(&certificate.link.number) && certificate.link.group == group {
                return Ok(Response::Restored { certificate: Some(certificate.into()), next });
            }
        }
        Ok(Response::Restored { certificate: None, next })
    });
}

/// For the receipt of a bundle whose link is lost, and all of whose parts were restored. That takes three overrides, so
/// there is no index.
pub(super) fn restored_by(cx: &mut Context, call: Call, id: BundleId) {
    let mut next = cx.network.home(&id).map_or(0, |group| cx.core().last_restored(group));
    from_history(cx, call, move |history| {
        while let Some((certificate, before)) = history.restored(next)? {
            if certificate.ids(Decision::Committed).any(|&it| it == id) {
                return Ok(Response::Certificate(certificate.into()));
            }
            next = before;
        }
        Err(Miss::Trouble(Trouble::Pruned))
    });
}

fn landed_in(history: &HistoryReader, height: u64) -> Result<BTreeMap<BundleId, Arc<CheckedBundle>>, Miss> {
    match history.bundles(height) {
        Err(Miss::Trouble(Trouble::Pruned)) => Ok(BTreeMap::new()),
        // The block is not finished yet.
        Err(Miss::Trouble(_)) => Err(Miss::Trouble(Trouble::Unavailable)),
        bundles => bundles,
    }
}
