//! Certificates on their way into the log: those of links, the decisions on rounds, and the ends of links of rounds.

use std::mem;

use sb_group::{Call, LogLimit, Response, Trouble};
use sb_host::Point;
use sb_protocol::{Certificate, Hash, LinkAt, NodeId};
use sb_replica::ProposalId;

use super::{Context, slot::Voters};
use crate::BadCertificate;

/// The most calls that wait for the log. An honest builder group has a few.
const MAX_WAITING: usize = 64;

/// A certificate whose command is on its way through the log.
struct Proposed {
    entry: ProposalId,
    digest: Hash,
    link: LinkAt,
    /// `None` for a decision that came with an end.
    call: Option<Call>,
}

/// A call to settle some `rounds`, and then one more `certificate`.
pub(super) struct ToSettle {
    pub(super) call: Call,
    pub(super) rounds: Vec<Certificate>,
    pub(super) certificate: Certificate,
}

#[derive(Default)]
pub(super) struct Settling {
    proposed: Vec<Proposed>,
    /// Those that can be judged only once the entries before them are applied.
    waiting: Vec<ToSettle>,
    refusals: LogLimit,
}

impl Settling {
    /// The entries of the decisions on rounds that are not yet applied, oldest first.
    pub(super) fn decisions(&self) -> impl Iterator<Item = ProposalId> {
        let mut entries =
            Vec::from_iter(self.proposed.iter().filter(|it| it.link.is_round()).map(|it| it.entry));
        entries.sort_unstable();
        entries.into_iter()
    }

    /// A certificate waits for its own rounds among the `voters`, or it would hear that nothing is open just before their
    /// places are. An end also waits for the decisions on its rounds, since it must list what has landed.
    pub(super) fn take(&mut self, cx: &mut Context, mut order: ToSettle, voters: &Voters) {
        let (call, link) = (order.call, order.certificate.link);
        for round in order.rounds.extract_if(.., |round| !voters.has(round.link)) {
            self.settle(cx, call.from, None, round);
        }
        let is_of_end = |it: &Proposed| it.link.is_round() && it.link.whole() == link;
        let must_wait = voters.has(link) || !order.rounds.is_empty() || self.proposed.iter().any(is_of_end);
        if !must_wait {
            self.settle(cx, call.from, Some(call), order.certificate);
        } else if self.waiting.len() < MAX_WAITING {
            self.waiting.push(order);
        } else {
            cx.answer(call, Response::Trouble(Trouble::Unavailable));
        }
    }

    /// Takes those again that have waited for the log.
    pub(super) fn retry(&mut self, cx: &mut Context, voters: &Voters) {
        mem::take(&mut self.waiting).into_iter().for_each(|order| self.take(cx, order, voters));
    }

    pub(super) fn answer(&mut self, cx: &mut Context, entry: Option<ProposalId>, response: &Response) {
        for call in self.proposed.extract_if(.., |it| Some(it.entry) == entry).filter_map(|it| it.call) {
            cx.answer(call, response.clone());
        }
    }

    fn settle(&mut self, cx: &mut Context, from: NodeId, call: Option<Call>, certificate: Certificate) {
        let link = certificate.link;
        let response = match cx.core().check_certificate(&certificate, cx.network) {
            Ok(None) => Response::Done,
            Ok(Some(digest)) => {
                // A copy waits for the first, so that a small message cannot be used to fill the log.
                let first = self.proposed.iter().find(|it| it.digest == digest).map(|it| it.entry);
                if first.is_none() || call.is_some() {
                    let entry = first.or_else(|| cx.propose(cx.core().command_to_settle(certificate)));
                    self.proposed.extend(entry.map(|entry| Proposed { entry, digest, link, call }));
                }
                return;
            }
            Err(BadCertificate) => {
                if self.refusals.allows(cx.host.uptime_ms()) {
                    tracing::error!(%from, slot = link.slot, "refused a certificate");
                }
                cx.host.reach(Point::BadCertificate);
                Response::Trouble(Trouble::Rejected)
            }
        };
        call.into_iter().for_each(|call| cx.answer(call, response.clone()));
    }
}
