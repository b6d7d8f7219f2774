//! Gets each ledger the certificates that it lacks, and shows them to clients.
//!
//! One is pushed as soon as a ledger's parts are all decided. Besides, every pulse of a ledger lists
//! its open links, which is how it gets an instalment, or one that went with an old leader.

use std::collections::{BTreeMap, BTreeSet};

use sb_host::Point;
use sb_protocol::{BundleId, Certificate, LinkId, Name, Status};
use sb_service::{Call, Core, Request, Response, Trouble};
use sb_store::{Found, StoreError};

use super::{Asked, Context, Ledgers};
use crate::{Link, QueueCommand, QueueSetup};

/// A certificate that a ledger has answered is not sent again within this time: a pulse that still
/// lists its link is more likely to be old. Nor is a pulse heeded more often than this.
const REPEAT_AFTER_MS: u64 = 200;
/// How often to note in the log which links may be pruned.
const RELEASE_PERIOD_MS: u64 = 5000;

/// What one ledger is owed. It is sent one certificate at a time.
#[derive(Default)]
struct Owed {
    slots: BTreeSet<u64>,
    /// The slot of the last one sent, and how many parts it decided.
    sent: (u64, usize),
    /// `None` while that one is on its way.
    answered_ms: Option<u64>,
    /// The uptime from which its pulse is heeded again.
    may_ask_ms: u64,
}

#[derive(Default)]
pub(super) struct Certificates {
    owed: BTreeMap<Name, Owed>,
    released_ms: u64,
    /// Calls for receipts that rest on the open link. Their callers' allowances bound them.
    waiting: Vec<(Call, Request)>,
}

impl Certificates {
    pub(super) fn want(&mut self, slot: u64, ledgers: impl IntoIterator<Item = Name>) {
        for ledger in ledgers {
            self.owed_to(ledger).slots.insert(slot);
        }
    }

    fn owed_to(&mut self, ledger: Name) -> &mut Owed {
        self.owed.entry(ledger).or_insert(Owed { answered_ms: Some(0), ..Owed::default() })
    }

    pub(super) fn note_pulse(&mut self, cx: &Context, ledgers: &Ledgers, ledger: Name) {
        let open = ledgers.pulse(ledger).into_iter().flat_map(|pulse| &pulse.open);
        // An instalment costs as much as the whole certificate, so it is only for when a voter is late.
        let is_early = |slot: &u64| cx.since_ms(*slot) < cx.network.timing().grace_ms;
        let voting = cx.core().undecided().map(|link| link.id.slot).filter(is_early);
        let lacking = open.filter(|link| link.group == cx.group && Some(link.slot) != voting);
        let (recent, archived): (Vec<_>, Vec<_>) =
            lacking.map(|link| link.slot).partition(|&slot| cx.core().recent(slot).is_some());
        // The list may be made up, and an archived link costs a read from disk.
        let wanted: Vec<_> = archived.into_iter().take(1).chain(recent).collect();
        let (owed, now_ms) = (self.owed_to(ledger), cx.host.uptime_ms());
        if !wanted.is_empty() && owed.answered_ms.is_some() && now_ms >= owed.may_ask_ms {
            owed.may_ask_ms = now_ms + REPEAT_AFTER_MS;
            owed.slots.extend(wanted);
        }
    }

    pub(super) fn answered(&mut self, cx: &Context, ledger: Name) {
        self.owed.get_mut(&ledger).expect("it was sent to").answered_ms = Some(cx.host.uptime_ms());
    }

    pub(super) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        for (&ledger, owed) in &mut self.owed {
            while let Some(answered_ms) = owed.answered_ms
                && let Some(slot) = owed.slots.pop_first()
            {
                let stale = (cx.host.uptime_ms() < answered_ms + REPEAT_AFTER_MS).then_some(owed.sent);
                match certificate_with_news(cx, slot, ledger, stale) {
                    Ok(Some((decided, certificate))) => {
                        (owed.sent, owed.answered_ms) = ((slot, decided), None);
                        ledgers.call(cx.host, ledger, Request::Settle(certificate), Asked::Settle);
                    }
                    Ok(None) => {}
                    Err(error) => cx.report(error),
                }
            }
        }
        self.release(cx, ledgers);
    }

    /// Answers a gateway. A bundle may be applied while its link still waits for some other ledger. Its
    /// receipt then waits for the link to close, which no ledger can put off.
    pub(super) fn serve(&mut self, cx: &mut Context, call: Call, request: Request) {
        let open = cx.core().undecided().map(|link| Status::Applied { slot: link.id.slot });
        match request {
            // The gateway has missed a new builder group, which may have committed it.
            Request::CommitProof(id) if cx.network.home(&id) != Some(cx.group) => {
                cx.answer(call, Response::Trouble(Trouble::Unavailable));
            }
            Request::CommitProof(id) if open.is_some() && cx.statuses().in_memory(&id) == open => {
                self.waiting.push((call, request));
            }
            _ => answer(cx, call, &request),
        }
    }

    /// The open link has been decided.
    pub(super) fn serve_waiting(&mut self, cx: &mut Context) {
        self.waiting.drain(..).for_each(|(call, request)| answer(cx, call, &request));
    }

    /// Rule 4: a link is kept for as long as one of its ledgers may lack the certificate.
    fn release(&mut self, cx: &mut Context, ledgers: &Ledgers) {
        if cx.network.retention_s.is_none() || cx.host.uptime_ms() < self.released_ms + RELEASE_PERIOD_MS {
            return;
        }
        self.released_ms = cx.host.uptime_ms();
        let oldest_needed = cx.network.ledgers.iter().map(|ledger| {
            let pulse = ledgers.pulse(ledger.name)?;
            let oldest_open = pulse.open.iter().find(|link| link.group == cx.group);
            Some(oldest_open.map_or(pulse.slot.min(cx.core().last_slot()) + 1, |link| link.slot))
        });
        if let Some(before) = oldest_needed.min().flatten() {
            cx.propose(QueueCommand::Settled { before });
        }
    }
}

/// The certificate and the number of parts that it decides, unless that is none, or is `stale`.
fn certificate_with_news(
    cx: &mut Context,
    slot: u64,
    ledger: Name,
    stale: Option<(u64, usize)>,
) -> Result<Option<(usize, Certificate)>, StoreError> {
    let QueueSetup { network, key, .. } = &cx.core().setup;
    let make = |link: &Link| {
        let decided =
            Some(link.decided_parts(ledger)).filter(|&count| count > 0 && stale != Some((slot, count)))?;
        Some((decided, link.certificate(*network, key, ledger)?))
    };
    if let Some(link) = cx.core().recent(slot) {
        return Ok(make(link));
    }
    // Rare, and a ledger's keys are held meanwhile, so this one read is made in line.
    Ok(match cx.core().archive(cx.store()).get(slot)? {
        Found::Present(link) => make(&link),
        // It was settled everywhere, so a ledger that still asks has gone back, or its pulse is old.
        Found::Pruned => disown(cx, slot, ledger),
        Found::Absent if cx.has_been_overridden() => disown(cx, slot, ledger),
        Found::Absent => None,
    }
    .filter(|&(decided, _)| stale != Some((slot, decided))))
}

/// The certificate for a link that was lost with an override. Without it, the ledger's holds would never end.
fn disown(cx: &mut Context, slot: u64, ledger: Name) -> Option<(usize, Certificate)> {
    // A later leader may have opened it, unless the log says that nobody can have.
    if slot > cx.core().last_slot() {
        if slot.saturating_add(1) < cx.slot() {
            cx.propose(QueueCommand::Skip { slot });
        }
        return None;
    }
    cx.host.reach(Point::LostLink);
    let QueueSetup { network, group, ref key, .. } = cx.core().setup;
    Some((0, Certificate::of_lost_link(network, key, LinkId { slot, group }, ledger)))
}

fn answer(cx: &mut Context, call: Call, request: &Request) {
    let QueueSetup { network, key, .. } = cx.core().setup.clone();
    match *request {
        Request::Certificate { slot, ledger } => from_link(cx, call, Which::Slot(slot), move |link| {
            Some(Response::Certificate(link.certificate(network, &key, ledger)?.into()))
        }),
        Request::CommitProof(id) => from_link(cx, call, Which::Committing(id), move |link| {
            Some(Response::CommitProof(link.prove(network, &key, id)?.into()))
        }),
        _ => cx.answer(call, Response::Trouble(Trouble::Rejected)),
    }
}

#[derive(Clone, Copy)]
enum Which {
    Slot(u64),
    Committing(BundleId),
}

/// Answers with what `show` makes of a link. One that is not wholly decided is in doubt.
fn from_link(
    cx: &mut Context,
    call: Call,
    which: Which,
    show: impl FnOnce(&Link) -> Option<Response> + Send + 'static,
) {
    let (archive, statuses) = (cx.core().archive(cx.store()), cx.statuses().reader(cx.store()));
    let undecided = cx.core().undecided().map(|link| link.id.slot);
    let in_memory = if let Which::Committing(id) = which { cx.statuses().in_memory(&id) } else { None };
    cx.answer_from_disk(call, move || {
        let slot = match which {
            Which::Slot(slot) => slot,
            Which::Committing(id) => match statuses.get(&id, in_memory)? {
                Status::Applied { slot } => slot,
                Status::Pruned => return Ok(Response::Trouble(Trouble::Pruned)),
                _ => return Ok(Response::Trouble(Trouble::NotFound)),
            },
        };
        Ok(match archive.get(slot)? {
            Found::Present(link) => show(&link).unwrap_or(Response::Trouble(Trouble::NotFound)),
            Found::Absent if undecided == Some(slot) => Response::Trouble(Trouble::InDoubt),
            Found::Absent => Response::Trouble(Trouble::NotFound),
            Found::Pruned => Response::Trouble(Trouble::Pruned),
        })
    });
}
