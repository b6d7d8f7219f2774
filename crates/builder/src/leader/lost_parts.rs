//! After an override of a ledger, names in the node's log each committed bundle whose part that ledger has lost.
//!
//! The ledger's marks show its new epoch. The leader goes back through the links, and asks the ledger which of its
//! committed parts it lacks. A ledger loses only the end of its chain, so the search ends at a link that it has, in a
//! block from before the override. Only the end of a search is in the group's log, so a new leader begins again.

use std::collections::BTreeMap;

use sb_protocol::{BundleId, LinkAt, Name};
use sb_service::{Core, Request, Response, Trouble};
use sb_store::Found;

use super::{Asked, Context, Ledgers};
use crate::{Queue, QueueCommand};

/// Links are read in line, so only one in this time for each ledger. Each bundle that is named adds a millisecond.
const STEP_MS: u64 = 10;
/// A ledger that cannot answer yet is asked again after this long.
const RETRY_MS: u64 = 200;
/// The most ids in one question, and so the most lines in one turn.
const MAX_ASKED: usize = 1024;

struct Search {
    /// The ledger's.
    epoch: u64,
    /// The link to read next, or 0 if there is none.
    next: u64,
    /// The link that was read last, and its committed parts that the ledger has yet to answer for.
    link: Option<(LinkAt, Vec<BundleId>)>,
    /// Whether the ledger has had all those parts so far.
    is_kept: bool,
    /// The uptime of the next step. `None` while a question is on its way, and after the end.
    due_ms: Option<u64>,
    has_ended: bool,
    named: usize,
    /// Whether it has passed links that cannot be compared.
    has_gaps: bool,
}

#[derive(Default)]
pub(super) struct LostParts {
    searches: BTreeMap<Name, Search>,
}

impl LostParts {
    /// Returns the uptime of the next step.
    pub(super) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers) -> u64 {
        let now_ms = cx.host.uptime_ms();
        for (ledger, epoch) in cx.witnessed_epochs() {
            let is_free = self.searches.get(&ledger).is_none_or(|it| it.has_ended && it.epoch != epoch);
            if epoch > cx.core().listed(ledger) && is_free && cx.network.ledger(ledger).is_some() {
                let search = Search {
                    epoch,
                    next: cx.core().last_record(),
                    link: None,
                    is_kept: true,
                    due_ms: Some(now_ms),
                    has_ended: false,
                    named: 0,
                    has_gaps: false,
                };
                self.searches.insert(ledger, search);
            }
        }
        for (&ledger, search) in &mut self.searches {
            if search.due_ms.is_some_and(|due_ms| due_ms <= now_ms) {
                search.due_ms = Some(now_ms + STEP_MS);
                search.step(cx, ledgers, ledger);
            }
        }
        self.searches.values().filter_map(|search| search.due_ms).fold(u64::MAX, u64::min)
    }

    pub(super) fn answered(&mut self, cx: &mut Context, ledger: Name, response: Response) {
        let search = self.searches.get_mut(&ledger).expect("it was asked");
        let (link, ids) = search.link.as_mut().expect("it was asked about");
        let (number, now_ms) = (link.number, cx.host.uptime_ms());
        search.due_ms = Some(now_ms + STEP_MS);
        let (lacks, is_older) = match response {
            Response::Lacking { lacks, is_older } => (lacks, is_older),
            Response::Trouble(Trouble::Unavailable) => return search.due_ms = Some(now_ms + RETRY_MS),
            _ => return (search.link, search.has_gaps) = (None, true),
        };
        let lost: Vec<_> = ids.drain(..lacks.len()).zip(lacks).filter(|&(_, lacks)| lacks).collect();
        for (id, _) in &lost {
            if cx.core().unconfirmed_links().contains(&number) {
                tracing::error!(%id, %ledger, number, "that ledger lacks its part, so it may be half applied");
            } else {
                tracing::error!(%id, %ledger, number, "that ledger has lost its part, so it is half applied");
            }
        }
        search.named += lost.len();
        search.is_kept &= lost.is_empty();
        search.due_ms = Some(now_ms + STEP_MS + lost.len() as u64);
        if ids.is_empty() && search.is_kept && is_older {
            search.end(cx, ledger, number);
        }
    }
}

impl Search {
    fn step(&mut self, cx: &mut Context, ledgers: &mut Ledgers, ledger: Name) {
        if self.link.as_ref().is_none_or(|(_, ids)| ids.is_empty()) {
            if self.next == 0 {
                return self.end(cx, ledger, 0);
            }
            self.read(cx, ledger);
        }
        if let Some((link, ids)) = self.link.as_ref().filter(|(_, ids)| !ids.is_empty()) {
            let ids = ids.iter().take(MAX_ASKED).copied().collect();
            let request = Request::Lacks { link: *link, ids, epoch: cx.core().listed(ledger) };
            ledgers.call(cx.host, ledger, request, Asked::Lacks);
            self.due_ms = None;
        }
    }

    fn read(&mut self, cx: &mut Context, ledger: Name) {
        // The open link may yet be committed by a vote that the ledger has lost.
        if cx.core().undecided().is_some_and(|link| link.number == self.next) {
            return;
        }
        match cx.core().archive(cx.store()).get(self.next) {
            Ok(Found::Present(link)) => {
                (self.link, self.is_kept) = (link.at(ledger).map(|at| (at, link.committed_on(ledger))), true);
                self.next = cx.core().link_before(self.next);
            }
            Ok(_) => (self.next, self.has_gaps) = (cx.core().aside_before(self.next), true),
            Err(error) => cx.report(error),
        }
    }

    /// Ends at the link with this `number`.
    fn end(&mut self, cx: &mut Context, ledger: Name, number: u64) {
        (self.due_ms, self.has_ended) = (None, true);
        let (epoch, named) = (self.epoch, self.named);
        if self.has_gaps || Queue::is_before(number, cx.epoch()) {
            tracing::error!(%ledger, epoch, named, "the list of its lost parts may be incomplete: links are pruned, or were lost here too");
        } else {
            tracing::warn!(%ledger, epoch, named, "the list of its lost parts is complete");
        }
        cx.propose(QueueCommand::Listed { ledger, epoch });
    }
}
