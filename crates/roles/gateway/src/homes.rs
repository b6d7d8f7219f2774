//! Whether a gateway's network file still names the true home of a bundle.
//!
//! A gateway that has missed a new builder group asks an old group about some of the new one's bundles. An honest group
//! says that it is not their home, but a faulty one could say anything. So the gateway asks each ledger that has a later
//! revision for it, and believes no builder group about a bundle to which most ledgers give another home.

use std::{collections::BTreeMap, sync::Arc};

use sb_group::{CallEvent, Caller, Message, NoStatus, Request, Response, Trouble};
use sb_host::Host;
use sb_protocol::{BundleId, Cancellation, Name, Network, NodeId, Status};

/// A ledger that moves on to a later revision has this long, and two round trips, to show it.
const PATIENCE_MS: u64 = 100;
/// It is asked again this often.
const ASK_EVERY_MS: u64 = 500;

/// What each ledger that has been heard says of the network.
#[derive(Default)]
pub(crate) struct Homes(BTreeMap<Name, LedgersWord>);

#[derive(Default)]
struct LedgersWord {
    /// The revision of its last pulse.
    revision: u64,
    /// The last that it has shown, of those that were later than the gateway's.
    shown: Option<Arc<Network>>,
    /// The uptime from which it disputes every home, because it has not shown that revision.
    overdue_ms: Option<u64>,
    ask_at_ms: u64,
}

impl LedgersWord {
    fn has_shown_its_revision(&self) -> bool {
        self.shown.as_ref().is_some_and(|it| it.revision >= self.revision)
    }

    fn disputes(&self, id: &BundleId, home: Name, now_ms: u64) -> bool {
        self.overdue_ms.is_some_and(|it| it <= now_ms) || self.names_another_home(id, home)
    }

    fn names_another_home(&self, id: &BundleId, home: Name) -> bool {
        self.shown.as_ref().is_some_and(|it| it.home(id) != Some(home))
    }
}

impl Homes {
    /// Takes the `revision` in a pulse of `group`, and asks for it if that is a ledger which is ahead.
    pub(crate) fn hear_pulse(&mut self, host: &mut dyn Host, network: &Network, group: Name, revision: u64) {
        let Some(ledger) = network.ledger(group) else { return };
        let now_ms = host.uptime_ms();
        // A gateway that has just started may have been behind for any time.
        let patience_ms = if self.0.contains_key(&group) { PATIENCE_MS + 4 * network.delay_ms } else { 0 };
        let word = self.0.entry(group).or_default();
        word.revision = revision;
        word.shown.take_if(|it| it.revision <= network.revision);
        if revision <= network.revision || word.has_shown_its_revision() {
            (word.overdue_ms, word.ask_at_ms) = (None, 0);
        } else if word.ask_at_ms <= now_ms {
            word.overdue_ms.get_or_insert(now_ms + patience_ms);
            word.ask_at_ms = now_ms + ASK_EVERY_MS;
            let question = Message::Knows { revision: network.revision };
            ledger.members.iter().for_each(|&number| question.send(host, NodeId { group, number }));
        }
    }

    /// Takes the revision that a replica of `ledger` has `shown`.
    pub(crate) fn hear_revision(&mut self, ledger: Name, shown: &Arc<Network>) {
        if let Some(word) = self.0.get_mut(&ledger).filter(|it| shown.revision >= it.revision) {
            (word.shown, word.overdue_ms, word.ask_at_ms) = (Some(shown.clone()), None, 0);
        }
    }

    /// Takes out of `event` whatever a builder group says of bundles that may not be its own.
    pub(crate) fn screen<T>(&self, host: &dyn Host, caller: &mut Caller<T>, event: &mut CallEvent<T>) {
        let (&mut CallEvent::Answer { group, .. } | &mut CallEvent::Outcomes { group, .. }) = event else {
            return;
        };
        let network = caller.network();
        let is_ahead = |word: &LedgersWord| word.revision > network.revision;
        if network.builder(group).is_none() || !self.0.values().any(is_ahead) {
            return;
        }
        // The last word of a ledger that has fallen silent may be from before the change.
        let voters = self.0.iter().filter(|&(&it, word)| is_ahead(word) || caller.leader(host, it).is_some());
        let (voters, now_ms) = (voters.count(), host.uptime_ms());
        let ahead = || self.0.values().filter(|it| is_ahead(it));
        let is_disputed =
            |id: &BundleId| 2 * ahead().filter(|it| it.disputes(id, group, now_ms)).count() > voters;
        // A ledger that is only late with its revision is no sign of a new builder group.
        let reason = |id: &BundleId| match ahead().any(|it| it.names_another_home(id, group)) {
            true => NoStatus::NotItsHome,
            false => NoStatus::Unavailable,
        };
        match event {
            CallEvent::Answer { request, response, .. } => withhold(request, response, is_disputed, reason),
            CallEvent::Outcomes { outcomes, .. } if outcomes.iter().any(|(id, _)| is_disputed(id)) => {
                outcomes.retain(|(id, _)| !is_disputed(id));
                caller.lose_watches(group);
            }
            _ => {}
        }
    }
}

fn withhold(
    request: &Request,
    response: &mut Response,
    is_disputed: impl Fn(&BundleId) -> bool,
    reason: impl Fn(&BundleId) -> NoStatus,
) {
    match (request, response) {
        (Request::Status { ids, .. }, Response::Statuses(statuses)) => {
            let disputed = ids.iter().zip(statuses).filter(|(id, _)| is_disputed(id));
            disputed.for_each(|(id, status)| *status = Err(reason(id)));
        }
        // This has the gateway ask for the status, and tell the client that it does not know unless it gets one.
        (_, Response::Saved(verdicts) | Response::SavedAndRan { verdicts, .. }) => {
            let disputed = verdicts.iter_mut().flatten().filter(|(id, _)| is_disputed(id));
            disputed.for_each(|(_, status)| *status = Status::Pruned);
        }
        (Request::Cancel(Cancellation { id, .. }) | Request::CommitProof(id), response)
            if is_disputed(id) =>
        {
            *response = Response::Trouble(Trouble::Unavailable);
        }
        _ => {}
    }
}
