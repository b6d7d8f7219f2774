//! Runs bundles on what their ledgers have reported, across all of them at once.

use std::{collections::BTreeMap, sync::Arc};

use hashbrown::{HashMap, HashSet};
use sb_execution::{Effects, Key, Rules, Scratch, Verdict, keys_of, run};
use sb_host::Point;
use sb_protocol::{Base, BundleId, CheckedBundle, Failure, Name, sabotage::Bug};
use sb_service::{Core, Response};
use smallvec::SmallVec;

use super::Context;
use crate::QueueCommand;

/// The keys to ask one ledger for, each once.
pub(super) struct Wanted {
    pub(super) rules: Arc<dyn Rules>,
    pub(super) keys: Vec<Key>,
    seen: HashSet<Key>,
}

impl Wanted {
    pub(super) fn new(cx: &Context, ledger: Name) -> Option<Self> {
        Some(Self {
            rules: cx.settings.of(cx.network, ledger)?.clone(),
            keys: Vec::new(),
            seen: HashSet::new(),
        })
    }

    pub(super) fn add(&mut self, bundle: &CheckedBundle, ledger: Name) {
        self.keys.extend(keys_of(&*self.rules, &bundle.bundle, ledger).filter(|&key| self.seen.insert(key)));
    }
}

/// One ledger's base, as far as the slot's bundles touch it.
pub(super) struct LedgerCopy {
    pub(super) rules: Arc<dyn Rules>,
    pub(super) base: Base,
    pub(super) state: Scratch,
}

/// What became of one slot's bundles.
#[derive(Default)]
pub(super) struct Simulated {
    /// The turns of those that surely succeed.
    pub(super) linked: Vec<u64>,
    /// The bases of the ledgers that those touch.
    pub(super) bases: BTreeMap<Name, Base>,
    /// Those that surely fail.
    pub(super) failed: Vec<(BundleId, Failure)>,
    /// Those that depend on another, by the ledger on which they do.
    pub(super) held: BTreeMap<Name, Vec<BundleId>>,
}

/// Runs `bundles` in order. Each that is linked counts as open for those after it. One with a ledger
/// that did not answer, or that `is_staged` denies, stays as it is.
pub(super) fn simulate(
    bundles: &[(u64, Arc<CheckedBundle>)],
    mut ledgers: HashMap<Name, LedgerCopy>,
    is_staged: impl Fn(&BundleId) -> bool,
) -> Simulated {
    let mut result = Simulated::default();
    let mut used = HashSet::new();
    'bundles: for (turn, bundle) in bundles {
        let mut parts = SmallVec::<[(Name, Effects); 4]>::new();
        let (mut held_on, mut complete) = (None, true);
        for name in bundle.bundle.ledgers() {
            match ledgers.get(&name).map(|ledger| run(&*ledger.rules, &bundle.bundle, name, &ledger.state)) {
                None => complete = false,
                Some(_) if Bug::InclusionOnly.is_planted() => parts.push((name, Effects::new())),
                Some(Verdict::Yes(effects)) => parts.push((name, effects)),
                Some(Verdict::Depends(_)) => held_on = held_on.or(Some(name)),
                Some(Verdict::No(failure)) => {
                    result.failed.push((bundle.id, failure));
                    continue 'bundles;
                }
            }
        }
        if let Some(ledger) = held_on {
            result.held.entry(ledger).or_default().push(bundle.id);
        } else if complete && is_staged(&bundle.id) {
            for (name, effects) in &parts {
                ledgers.get_mut(name).expect("it answered").state.hold(effects);
                used.insert(*name);
            }
            result.linked.push(*turn);
        }
    }
    result.bases = used.into_iter().map(|name| (name, ledgers[&name].base)).collect();
    result
}

/// Fails those of `ids` that surely fail on what `ledger` showed after its link was settled. So the
/// losers of the last seats hear in the same slot as the winners, and by a state that really was.
pub(super) fn judge(
    cx: &mut Context,
    ledger: Name,
    (ids, keys): (Vec<BundleId>, &[Key]),
    response: Response,
) {
    let Response::Seen { views, .. } = response else { return };
    let (Some(state), Some(rules)) = (Scratch::new(keys, views), cx.settings.of(cx.network, ledger)) else {
        return;
    };
    let failures = ids.into_iter().filter_map(|id| {
        match run(&**rules, &cx.core().pending(&id)?.bundle, ledger, &state) {
            Verdict::No(failure) => Some((id, failure)),
            _ => None,
        }
    });
    let failures: Vec<_> = failures.collect();
    if !failures.is_empty() {
        cx.propose(QueueCommand::Fail(failures));
        cx.host.reach(Point::JudgedAfterLink);
    }
}
