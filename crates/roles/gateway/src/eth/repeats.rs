//! Finds the raw transactions whose nonces were used before their wrappers were saved. Those need wait for no cut.
//!
//! Each saved wrapper's nonce is asked about once, together with the others'. If it is used, the wrapper's status is read.
//! One that is still pending *after* that can only fail, and not by the cut that used the nonce. So its call gets the answer
//! that the next cut would bring. Journal: journal/repeats-of-raw-transactions.md.

use std::{collections::BTreeMap, mem};

use alloy_consensus::Transaction;
use sb_eth::{Answer, MAX_NONCES, Query};
use sb_group::{Request, Response};
use sb_host::Host;
use sb_protocol::{BundleId, Name, Status};

use super::{answer_in, request};
use crate::{CallId, Gateway, gateway::Purpose};

/// Wrappers gather for this long. No hash is given in under 300 ms anyway.
const GATHER_MS: u64 = 50;

/// A call, and its wrapper.
type Wrapper = (CallId, BundleId);

/// The saved wrappers whose nonces have yet to be asked about.
#[derive(Default)]
pub(super) struct Unasked {
    by_ledger: BTreeMap<Name, Vec<Wrapper>>,
    due_ms: Option<u64>,
}

/// What a ledger has been asked about these wrappers.
pub(crate) enum Inquiry {
    Nonces(Vec<Wrapper>),
    Statuses(Vec<Wrapper>),
}

impl Gateway {
    /// Learns that the single which `call` waits for is saved.
    pub(crate) fn note_saved(&mut self, call: CallId, id: BundleId) {
        let send = self.raw_sends.waiting.get(&call);
        if let Some(ledger) = send.map(|it| it.chain.ledger) {
            let unasked = &mut self.raw_sends.unasked;
            unasked.by_ledger.entry(ledger).or_default().push((call, id));
            unasked.due_ms.get_or_insert(self.advanced_ms + GATHER_MS);
        }
    }

    /// Returns when to be called again.
    pub(crate) fn ask_for_used_nonces(&mut self, host: &mut dyn Host) -> u64 {
        let due_ms = self.raw_sends.unasked.due_ms.unwrap_or(u64::MAX);
        if self.advanced_ms < due_ms {
            return due_ms;
        }
        for (ledger, mut wrappers) in mem::take(&mut self.raw_sends.unasked).by_ledger {
            wrappers.retain(|(call, _)| self.raw_sends.waiting.contains_key(call));
            for wrappers in wrappers.chunks(MAX_NONCES) {
                let sent = wrappers.iter().map(|(call, _)| &self.raw_sends.waiting[call].transaction.decoded);
                let query = Query::UsedNonces(sent.map(|it| (it.from, it.envelope.nonce())).collect());
                self.ask(host, ledger, request(&query), Purpose::Wrappers(Inquiry::Nonces(wrappers.into())));
            }
        }
        u64::MAX
    }

    /// With no answer, the wrappers just wait for their cut.
    pub(crate) fn heard_of_wrappers(
        &mut self,
        host: &mut dyn Host,
        ledger: Name,
        inquiry: Inquiry,
        response: Option<Response>,
    ) {
        match (inquiry, response) {
            (Inquiry::Nonces(wrappers), Some(response)) => {
                let Ok(Answer::UsedNonces(places)) = answer_in(Ok(response)) else { return };
                let used = places.iter().take(wrappers.len()).filter_map(|&at| wrappers.get(at as usize));
                let used =
                    Vec::from_iter(used.filter(|it| self.raw_sends.waiting.contains_key(&it.0)).copied());
                if !used.is_empty() {
                    let request = Request::Status { ids: used.iter().map(|it| it.1).collect(), watch: false };
                    self.ask(host, ledger, request, Purpose::Wrappers(Inquiry::Statuses(used)));
                }
            }
            (Inquiry::Statuses(wrappers), Some(Response::Statuses(statuses))) => {
                for ((call, _), status) in wrappers.into_iter().zip(statuses) {
                    if let (Some(send), Ok(Status::Pending(_))) =
                        (self.raw_sends.waiting.get_mut(&call), status)
                    {
                        send.is_nonce_used = true;
                        self.hurry(call);
                    }
                }
            }
            _ => {}
        }
    }
}
