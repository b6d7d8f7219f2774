//! Gets each ledger the certificates that it lacks, and shows them to clients.
//!
//! One is pushed as soon as a ledger's parts are all decided. Besides, every pulse of a ledger lists
//! its open links, which is how it gets an instalment, or one that went with an old leader.
//!
//! A leader that signed by itself could split a bundle by one wrong byte. So the replicated state signs, and a
//! majority has made the same signature before it is sent. Only what an override has left in doubt is the
//! leader's own work.

use std::collections::{BTreeMap, BTreeSet};

use sb_group::{Call, CallId, OpenLinks, Request, Response, RoleState, Trouble};
use sb_host::Point;
use sb_protocol::{BundleId, Certificate, LinkAt, Name, Status, sabotage::Bug};
use sb_store::{Found, StoreError};

use super::{Asked, Context, Ledgers};
use crate::{BuilderCommand, BuilderSetup, BuilderState, Link};

/// A certificate that a ledger has answered is not sent again within this time: a pulse that still
/// lists its link is more likely to be old. Nor is a pulse heeded more often than this.
const REPEAT_AFTER_MS: u64 = 200;
/// How often to note in the log which links may be pruned.
const RELEASE_PERIOD_MS: u64 = 5000;
/// How often at most, while void bundles wait for that.
const RELEASE_VOIDS_MS: u64 = 50;
/// Of the links that a ledger lists as open, so many have their certificates kept. No honest one has more.
const MAX_NAMED_OPEN: usize = 4;
/// Only the links of its last two release periods are kept for an honest ledger, and so fewer than this, unless slots are short.
const USUAL_KEPT: u64 = 64;
/// A ledger with more gets turns of so many slots, which is enough to stage a bundle and link it.
const TURN_SLOTS: u64 = 3;

/// What one ledger is owed. It is sent one certificate at a time.
#[derive(Default)]
struct Owed {
    links: BTreeSet<LinkAt>,
    /// The link of the last one sent, and how many parts it decided.
    sent: Option<(LinkAt, usize)>,
    /// The same of the last one that it refused.
    refused: Option<(LinkAt, usize)>,
    /// `None` while that one is on its way.
    answered_ms: Option<u64>,
    /// The uptime from which its pulse is heeded again.
    may_ask_ms: u64,
}

#[derive(Default)]
pub(crate) struct Certificates {
    owed: BTreeMap<Name, Owed>,
    /// The uptime from which a release for the sake of void bundles may be logged again.
    may_release_voids_ms: u64,
    /// The uptime at which the ledgers were last asked for their open links.
    released_ms: u64,
    /// The number of the last link the time before that, and at that time. A ledger that has yet to show the first as
    /// settled is late.
    releasing: [u64; 2],
    /// The calls that last told the ledgers which links are still needed.
    telling: Vec<CallId>,
    /// The ledgers that were not told then, since they were not cleared.
    untold: Vec<Name>,
    /// Calls for receipts that rest on the open link. Their callers' allowances bound them.
    waiting: Vec<(Call, Request)>,
}

impl Certificates {
    pub(crate) fn want(&mut self, links: Vec<(Name, LinkAt)>) {
        for (ledger, link) in links {
            self.owed_to(ledger).links.insert(link);
        }
    }

    fn owed_to(&mut self, ledger: Name) -> &mut Owed {
        self.owed.entry(ledger).or_insert(Owed { answered_ms: Some(0), ..Owed::default() })
    }

    pub(crate) fn note_pulse(&mut self, cx: &Context, ledgers: &Ledgers, ledger: Name) {
        let open = ledgers.pulse(ledger).into_iter().flat_map(|pulse| &pulse.open);
        // An instalment costs as much as the whole certificate, so it is only for when a voter is late.
        let is_early = |link: &&Link| cx.since_ms(link.slot) < cx.network.timing().grace_ms;
        let voting = cx.core().undecided().filter(is_early).map(|link| link.number);
        let lacking = open.filter(|link| link.group == cx.group && Some(link.number) != voting);
        let is_recent =
            |at: &LinkAt| cx.core().recent(at.number).is_some_and(|link| link.at(ledger) == Some(*at));
        let (recent, archived): (Vec<_>, Vec<_>) = lacking.copied().partition(is_recent);
        // The list may be made up, and an archived link costs a read from disk.
        let wanted: Vec<_> = archived.into_iter().take(1).chain(recent).collect();
        let (owed, now_ms) = (self.owed_to(ledger), cx.host.uptime_ms());
        if !wanted.is_empty() && owed.answered_ms.is_some() && now_ms >= owed.may_ask_ms {
            owed.may_ask_ms = now_ms + REPEAT_AFTER_MS;
            owed.links.extend(wanted);
        }
    }

    pub(crate) fn answered(&mut self, cx: &Context, ledger: Name, response: &Response) {
        let owed = self.owed.get_mut(&ledger).expect("it was sent to");
        owed.answered_ms = Some(cx.host.uptime_ms());
        if matches!(response, Response::Trouble(Trouble::Rejected)) {
            owed.refused = owed.sent;
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        for (&ledger, owed) in &mut self.owed {
            while let Some(answered_ms) = owed.answered_ms
                && let Some(link) = owed.links.pop_first()
            {
                let stale = owed.sent.filter(|_| cx.host.uptime_ms() < answered_ms + REPEAT_AFTER_MS);
                match certificate_with_news(cx, (ledger, link), owed.refused, stale) {
                    Ok(Some((decided, certificate))) => {
                        (owed.sent, owed.answered_ms) = (Some((link, decided)), None);
                        match certificate {
                            Some(certificate) => send(cx, ledgers, ledger, certificate),
                            None => drop(cx.propose(BuilderCommand::Certify { ledger, link })),
                        }
                    }
                    Ok(None) => {}
                    Err(error) => cx.report(error),
                }
            }
        }
        self.release_voids(cx, ledgers);
        self.release(cx, ledgers);
    }

    /// Takes what the group has signed for `ledger`. It signs nothing of a link that has been decided meanwhile.
    pub(crate) fn certified(
        &mut self,
        cx: &mut Context,
        ledgers: &mut Ledgers,
        ledger: Name,
        certificate: Option<Certificate>,
    ) {
        match certificate {
            Some(certificate) => send(cx, ledgers, ledger, certificate),
            None => self.owed_to(ledger).answered_ms = Some(0),
        }
    }

    /// Rule 4: a bundle that was void without a veto may fail only once one of its ledgers has settled that link.
    fn release_voids(&mut self, cx: &mut Context, ledgers: &Ledgers) {
        if !cx.core().awaits_release() || cx.host.uptime_ms() < self.may_release_voids_ms {
            return;
        }
        let lost = cx.core().in_question();
        if let Some(first) = lost.as_ref().map(|it| it.end).or(cx.core().first_past_interrupted()) {
            // A lost or interrupted link can stay open for long, and no later link is released meanwhile.
            let settled = cx.core().unreleased().filter_map(|last| settled_below(cx, ledgers, last, first));
            self.may_release_voids_ms = cx.host.uptime_ms() + REPEAT_AFTER_MS;
            cx.propose(BuilderCommand::Settled { ledgers: settled.collect(), first });
            if lost.is_some() {
                return;
            }
        }
        let settled = cx.core().unreleased().filter_map(|last| settled_below(cx, ledgers, last, 0));
        let news: Vec<_> =
            settled.filter(|&(ledger, below)| cx.core().is_unreleased(ledger, below)).collect();
        if !news.is_empty() {
            self.may_release_voids_ms = cx.host.uptime_ms() + RELEASE_VOIDS_MS;
            cx.propose(BuilderCommand::Release(news));
        }
    }

    /// Answers a gateway. A bundle may be applied while its link still waits for some other ledger. Its
    /// receipt then waits for the link to close, which no ledger can put off.
    pub(crate) fn serve(&mut self, cx: &mut Context, call: Call, request: Request) {
        let open = cx.core().undecided().map(|link| Status::Applied { at: link.number });
        match request {
            // The gateway has missed a new builder group, which may have committed it.
            Request::CommitProof(id) if !cx.is_home(&id) => {
                cx.answer(call, Response::Trouble(Trouble::Unavailable));
            }
            Request::CommitProof(id)
                if cx.doubts_if_final(&id) || cx.core().may_have_landed_unawares(&id) =>
            {
                cx.answer(call, Response::Trouble(Trouble::InDoubt))
            }
            Request::CommitProof(id) if cx.core().pending(&id).is_some() && !may_be_pruned(cx, &id) => {
                cx.answer(call, Response::Trouble(Trouble::NotFound));
            }
            Request::Certificate { .. } if cx.core().epoch() < cx.epoch() => {
                cx.answer(call, Response::Trouble(Trouble::InDoubt));
            }
            Request::Certificate { number, .. } if cx.core().is_interrupted(number) => {
                cx.answer(call, Response::Trouble(Trouble::InDoubt));
            }
            // Only the ledgers know what they have settled of it.
            Request::Certificate { number, ledger } if cx.core().unconfirmed_links().contains(&number) => {
                from_link(cx, call, Which::Numbered(number), move |link| {
                    Some(Response::AskLedgerAt(link.at(ledger)?.height))
                });
            }
            Request::CommitProof(id) if open.is_some() && cx.statuses().in_memory(&id) == open => {
                self.waiting.push((call, request));
            }
            _ => answer(cx, call, &request),
        }
    }

    /// The open link has been decided.
    pub(crate) fn serve_waiting(&mut self, cx: &mut Context) {
        self.waiting.drain(..).for_each(|(call, request)| answer(cx, call, &request));
    }

    /// Rule 4: a link is kept for as long as one of its ledgers may lack the certificate.
    fn release(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        // One that has taken links while it was not cleared is in arrears until it answers.
        if self.untold.iter().any(|&ledger| cx.core().first_uncleared(ledger).is_none()) {
            self.tell_needed(cx, ledgers);
        }
        if cx.network.retention_s.is_none() || cx.host.uptime_ms() < self.released_ms + RELEASE_PERIOD_MS {
            return;
        }
        self.released_ms = cx.host.uptime_ms();
        let late = self.releasing[0];
        self.releasing = [self.releasing[1], cx.core().last_number()];
        for ledger in cx.core().linked_ledgers().collect::<Vec<_>>() {
            if Bug::ReleaseByOwnFile.is_planted() && cx.network.ledger(ledger).is_none() {
                cx.propose(BuilderCommand::LetGo {
                    ledger,
                    shown: OpenLinks::new(ledger, u64::MAX, Vec::new()),
                });
            }
            match cx.core().links_to_set_aside(cx.store(), ledger, late) {
                Ok(command) => {
                    command.and_then(|command| cx.propose(command));
                }
                Err(error) => cx.report(error),
            }
        }
        self.tell_needed(cx, ledgers);
    }

    /// A ledger keeps its certificate beyond the retention until it hears that the link's other ledgers have theirs.
    /// It answers with its open links.
    fn tell_needed(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        self.telling.drain(..).for_each(|call| drop(ledgers.cancel(call)));
        let pulses = cx.network.ledgers.iter().filter_map(|ledger| ledgers.pulse(ledger.name));
        let open =
            pulses.flat_map(|pulse| pulse.open.iter().filter(|it| it.group == cx.group).take(MAX_NAMED_OPEN));
        let request = Request::Release { needed: cx.core().needed(open.map(|link| link.number)) };
        self.untold.clear();
        for ledger in &cx.network.ledgers {
            // It may have the only proof of a forgotten link.
            if cx.core().first_uncleared(ledger.name).is_some() {
                self.untold.push(ledger.name);
                continue;
            }
            let (index, release) = (cx.applied_index(), (ledger.name, request.clone()));
            self.telling.push(ledgers.call_once_confirmed(cx.host, index, release, Asked::Release));
        }
    }
}

/// Logs what `ledger` has answered to a release, if the group can then let go of a link.
pub(crate) fn released(cx: &mut Context, ledger: Name, response: Response) {
    if let Response::OpenLinks(shown) = response
        && cx.core().is_news(ledger, &shown)
    {
        cx.propose(BuilderCommand::LetGo { ledger, shown });
    }
}

/// Whether `ledger` counts as down in this slot, because it takes links and does not show them settled. The more are kept for it,
/// the more seldom it gets another, so that it takes years to fill the room for them. One that is not cleared cannot show any.
pub(crate) fn is_in_arrears(cx: &Context, ledger: Name) -> bool {
    let usual = USUAL_KEPT.max(4 * RELEASE_PERIOD_MS / cx.network.slot_ms);
    let excess = (cx.core().kept_for(ledger) as u64).saturating_sub(usual);
    cx.network.retention_s.is_some()
        && cx.core().first_uncleared(ledger).is_none()
        && cx.slot() % (TURN_SLOTS + excess * excess) >= TURN_SLOTS
}

/// The numbers of the group's links that `ledger` has open, once it has sealed its block of the `last`.
/// One that is not cleared may have settled other links of those numbers.
fn still_open(cx: &Context, ledgers: &Ledgers, (ledger, last): (Name, LinkAt)) -> Option<Vec<u64>> {
    let is_cleared = cx.core().first_uncleared(ledger).is_none();
    let pulse = ledgers.pulse(ledger).filter(|pulse| is_cleared && pulse.height >= last.height)?;
    Some(pulse.open.iter().filter(|link| link.group == last.group).map(|link| link.number).collect())
}

/// The number below which `ledger` lacks no certificate, on the links from the number `first` on.
fn settled_below(
    cx: &Context,
    ledgers: &Ledgers,
    (ledger, last): (Name, LinkAt),
    first: u64,
) -> Option<(Name, u64)> {
    let open = still_open(cx, ledgers, (ledger, last))?.into_iter().filter(|&number| number >= first);
    Some((ledger, open.fold(last.number + 1, u64::min)))
}

fn send(cx: &mut Context, ledgers: &mut Ledgers, ledger: Name, certificate: Certificate) {
    let (index, settle) = (cx.applied_index(), (ledger, Request::Settle(certificate)));
    ledgers.call_once_confirmed(cx.host, index, settle, Asked::Settle);
}

/// The number of parts that a certificate would decide, unless that is none, or is `stale`. And the certificate,
/// unless the group has yet to sign it.
fn certificate_with_news(
    cx: &mut Context,
    (ledger, at): (Name, LinkAt),
    refused: Option<(LinkAt, usize)>,
    stale: Option<(LinkAt, usize)>,
) -> Result<Option<(usize, Option<Certificate>)>, StoreError> {
    // Even for a ledger that has been heard: it may have denied a part that the inquiry is waiting for.
    // And even for a link that the group has: another history may have decided it otherwise.
    if cx.core().in_question().is_some_and(|it| at.number < it.end) {
        return Ok(None);
    }
    // Rare, and a ledger's keys are held meanwhile, so this one read is made in line.
    let archived = match cx.core().recent(at.number) {
        Some(_) => Found::Absent,
        None => cx.core().link_history(cx.store()).get(at.number)?,
    };
    let link = if let Found::Present(link) = &archived { Some(&**link) } else { cx.core().recent(at.number) };
    let BuilderSetup { network, ref key, .. } = cx.core().setup;
    // A link that an override has left unconfirmed is finished by the inquiry. What is open of it afterwards was
    // sealed too late for any vote. A refusal shows that an old link is not the one that the ledger has sealed.
    let (is_old, is_unconfirmed) =
        (BuilderState::is_before(at.number, cx.epoch()), cx.core().unconfirmed_links().contains(&at.number));
    let is_another =
        |link: &Link| is_unconfirmed || is_old && refused == Some((at, link.decided_parts(ledger)));
    if let Some(link) = link.filter(|link| link.at(ledger) == Some(at) && !is_another(link)) {
        let withheld = cx.core().withheld(link);
        let decided =
            link.decided_parts(ledger) - link.parts_on(ledger).filter(|id| withheld.contains(id)).count();
        if decided == 0 || stale == Some((at, decided)) {
            return Ok(None);
        }
        let is_whole = decided == link.decided_parts(ledger);
        return Ok(Some((decided, is_whole.then(|| link.certificate(ledger)).flatten())));
    }
    // Any other link of this epoch may be a later leader's. A pruned one was settled everywhere, so a
    // ledger that still asks has gone back, or its pulse is old.
    // Or else the group has gone back, and has used that number again.
    let may_be_forgotten = cx.core().may_have_forgotten(at.number);
    let is_lost = is_old || matches!(archived, Found::Pruned) && !may_be_forgotten;
    if !is_lost || stale == Some((at, 0)) {
        return Ok(None);
    }
    // Without this certificate, the ledger's holds would never end.
    let certificate = is_old.then(|| Certificate::of_lost_link(network, key, at, ledger));
    cx.host.reach(Point::LostLink);
    Ok(Some((0, certificate)))
}

fn answer(cx: &mut Context, call: Call, request: &Request) {
    match *request {
        Request::Certificate { number, ledger } => {
            from_link(cx, call, Which::Numbered(number), move |link| {
                Some(Response::Certificate(link.certificate(ledger)?.into()))
            })
        }
        Request::CommitProof(id) => from_link(cx, call, Which::Committing(id), move |link| {
            Some(Response::CommitProof(link.prove(id)?.into()))
        }),
        _ => cx.answer(call, Response::Trouble(Trouble::Rejected)),
    }
}

#[derive(Clone, Copy)]
enum Which {
    Numbered(u64),
    Committing(BundleId),
}

fn may_be_pruned(cx: &Context, id: &BundleId) -> bool {
    cx.core().is_pruned_on_ledgers(id, cx.overridden())
}

/// Answers with what `show` makes of a link. One that is not wholly decided is in doubt.
fn from_link(
    cx: &mut Context,
    call: Call,
    which: Which,
    show: impl FnOnce(&Link) -> Option<Response> + Send + 'static,
) {
    let (link_history, statuses) = (cx.core().link_history(cx.store()), cx.statuses().reader(cx.store()));
    let (undecided, epoch) = (cx.core().undecided().map(|link| link.number), cx.epoch());
    let unconfirmed = cx.core().unconfirmed_links().clone();
    let in_memory = if let Which::Committing(id) = which { cx.statuses().in_memory(&id) } else { None };
    let may_be_pruned = matches!(which, Which::Committing(id) if may_be_pruned(cx, &id));
    let is_doubted =
        matches!(which, Which::Committing(id) if cx.doubts(&id) || may_be_pruned && cx.may_yet_land(&id));
    cx.answer_from_disk(call, move || {
        let number = match which {
            Which::Numbered(number) => number,
            Which::Committing(id) => match statuses.get(&id, in_memory)? {
                Status::Applied { at } => at,
                status if is_doubted && !status.is_final() => return Ok(Response::Trouble(Trouble::InDoubt)),
                Status::Pruned => return Ok(Response::Trouble(Trouble::Pruned)),
                // It may have landed in a lost link, as its status says too.
                Status::Unknown if may_be_pruned => return Ok(Response::Trouble(Trouble::Pruned)),
                _ => return Ok(Response::Trouble(Trouble::NotFound)),
            },
        };
        let is_inherited = matches!(which, Which::Committing(_)) && BuilderState::is_before(number, epoch);
        let lacking =
            if is_inherited { Response::CommittedInLostLink } else { Response::Trouble(Trouble::NotFound) };
        Ok(match link_history.get(number)? {
            Found::Present(_) if is_inherited && unconfirmed.contains(&number) => lacking,
            Found::Present(link) => show(&link).unwrap_or(lacking),
            Found::Absent if undecided == Some(number) => Response::Trouble(Trouble::InDoubt),
            Found::Absent => lacking,
            Found::Pruned => Response::Trouble(Trouble::Pruned),
        })
    });
}
