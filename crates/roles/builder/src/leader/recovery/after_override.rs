//! After an override, finds out from the ledgers what a lost leader decided, and finishes its links.
//!
//! Each ledger shows its sections of the links in question, newest first. What one has applied, by a certificate
//! that this group signed, is committed, and so is all that it comes after. So is what all its ledgers have open: a lost
//! leader may have told it as applied, and cannot have told it as failed. The rest of a link is void once every
//! ledger of its open parts has been heard. That follows from the ledgers and the log, so a new leader just asks again.
//! The votes are lost too, so the ledgers vouch anew for what is to be committed.
//!
//! A group that has gone on from old disks has used some numbers twice. So a link that it lacks is in question
//! whatever its number, and may lie below links that it has. So is one that it has, if a ledger has that open: it may
//! have been decided twice.
//!
//! A ledger that has had parts restored has no section of their link, and first shows the certificates that it took them by.
//!
//! A void rests on what a ledger has not shown, and no follower checks that. So each search is made twice, and what
//! either finds counts. A section has a checksum, which is checked when it comes and again before it is used.
//!
//! A ledger that does not bear out what it has shown is asked again from the start. Nothing is voided for that.
//! Nor is a bundle that is known to be committed ever voided. If one of its ledgers lacks its part, the link stays
//! open until that ledger shows the part after all, or its operator has accepted the loss by overriding it.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::Range,
};

use sb_group::{OpenPart, Request, Response, SealedSection, Trouble};
use sb_host::Point;
use sb_protocol::{BundleId, Certificate, Decision, LinkAt, Name, Status};
use sb_store::{Found, StoreError};

use super::lost_parts;
use crate::{
    BuilderCommand, BuilderSetup, Link,
    leader::{Asked, Context, Ledgers},
};

/// A ledger that is busy is asked again after this long.
const RETRY_MS: u64 = 200;
/// One that has contradicted itself is searched again after this long.
const SEARCH_AGAIN_MS: u64 = 2000;
/// A ledger that shows more open parts and lenders is making them up.
const MAX_SHOWN: usize = 4 * Request::MAX_LINK_WEIGHT;
/// A section with open parts counts for so many of them besides.
const SECTION_COST: usize = 256;
/// Stands for a part that the ledger did not accept, and whose id it has not kept.
const NO_PART: (BundleId, Decision) = (BundleId([0; 32]), Decision::Void);

/// A link's number and slot.
type LinkName = (u64, u64);
/// A bundle, and one of its ledgers.
type Part = (BundleId, Name);
type Sections<'a> = BTreeMap<Name, &'a SealedSection>;

#[derive(Clone)]
pub(crate) enum Question {
    Restored,
    Staged,
    Section,
    /// For the section before the end of its search, which is at this height.
    Deeper(u64),
    /// For a vote on the parts at these places of that ledger's certificate.
    Vouch(LinkName, Name, Vec<u32>),
    Settle(LinkName),
    /// Whether it has been overridden since that link, and so vouches for parts that it lacks.
    Loss(LinkName),
}

/// Of two endings, the more doubtful is the greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Search {
    /// It has shown so much that is open.
    Going(usize),
    Done,
    /// Its history ends too soon, so it may have applied more than it has shown. None of that expires after this second.
    Pruned(u32),
}

impl Search {
    /// It has stopped at this `response`, with links in question left.
    fn cut_short(response: &Response) -> Self {
        Self::Pruned(if let &Response::Forgotten { at_most_s, .. } = response { at_most_s } else { u32::MAX })
    }
}

/// Where the search of a ledger has ended, if it may have older sections.
struct End {
    height: u64,
    /// None of them is of a later slot.
    slot: u64,
    is_asked_deeper: bool,
    /// The height and the slot before it was searched deeper.
    first: (u64, u64),
    /// The links that it is searched deeper for. It may have passed over any other.
    sought: BTreeSet<LinkName>,
    /// Those that it has been searched deeper for in vain, once.
    missed: BTreeSet<LinkName>,
}

impl End {
    fn at(first @ (height, slot): (u64, u64)) -> Self {
        Self { height, slot, is_asked_deeper: false, first, sought: BTreeSet::new(), missed: BTreeSet::new() }
    }
}

/// A certificate that its ledger has yet to settle.
struct Settling {
    certificate: Certificate,
    /// The ledgers whose votes it still lacks.
    lacking: BTreeSet<Name>,
    /// The commits that it only repeats, and that the ledger has not applied.
    unapplied: BTreeSet<BundleId>,
}

#[derive(Default)]
pub(crate) struct Reconciler {
    searches: BTreeMap<Name, Search>,
    /// How the first of a ledger's two searches ended, and where, while the second is under way.
    first_searches: BTreeMap<Name, (Search, Option<End>)>,
    ends: BTreeMap<Name, End>,
    /// The latest expiry of the bundles that each ledger has pruned, if it has said.
    forgotten_s: BTreeMap<Name, u32>,
    links: BTreeMap<LinkName, BTreeMap<Name, SealedSection>>,
    /// What the certificates commit by which ledgers have had parts restored.
    restored: BTreeMap<LinkName, BTreeSet<Part>>,
    /// The links with open parts that no certificate is being made for.
    undecided: BTreeSet<LinkName>,
    settling: BTreeMap<(LinkName, Name), Settling>,
    /// What this leader has logged as landed.
    landed: BTreeSet<BundleId>,
    /// The ledgers that lack a committed part of a link, and whether each has said that it was overridden since.
    losses: BTreeMap<(LinkName, Name), bool>,
    /// The ledgers of the links that cannot be decided as they were shown, each with the uptime of its next search.
    suspects: BTreeMap<Name, u64>,
    /// Each with the uptime at which it is due.
    retries: Vec<(u64, Name, Request, Question)>,
}

impl Reconciler {
    pub(crate) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        if cx.core().in_question().is_none() {
            return *self = Self::default();
        }
        let listed = cx.network.ledgers.iter().map(|ledger| ledger.name);
        for ledger in listed.chain(cx.core().inquired()).collect::<Vec<_>>() {
            if cx.network.ledger(ledger).is_none() && !self.has_heard(ledger) {
                // It was withdrawn before it ever served.
                self.heard(cx, ledgers, ledger, Search::Done);
            } else if !self.searches.contains_key(&ledger) {
                self.search_after(cx, ledger, 0);
            }
        }
        let now_ms = cx.host.uptime_ms();
        for (ledger, _) in self.suspects.extract_if(.., |_, due_ms| *due_ms <= now_ms).collect::<Vec<_>>() {
            if self.has_heard(ledger) {
                self.search_after(cx, ledger, 0);
            }
        }
        for (_, ledger, request, question) in self.retries.extract_if(.., |it| it.0 <= now_ms) {
            ledgers.call(cx.host, ledger, request, Asked::Inherit(question));
        }
    }

    fn has_heard(&self, ledger: Name) -> bool {
        matches!(self.searches.get(&ledger), Some(Search::Done | Search::Pruned(_)))
    }

    /// Forgets what `ledger` has shown, and begins with what it has had restored.
    fn search_after(&mut self, cx: &Context, ledger: Name, delay_ms: u64) {
        self.links.values_mut().for_each(|sections| drop(sections.remove(&ledger)));
        self.losses.retain(|&(_, loser), _| loser != ledger);
        self.first_searches.remove(&ledger);
        self.begin_search(cx, ledger, delay_ms);
    }

    fn begin_search(&mut self, cx: &Context, ledger: Name, delay_ms: u64) {
        self.searches.insert(ledger, Search::Going(0));
        self.ends.remove(&ledger);
        self.retries.push((
            cx.host.uptime_ms() + delay_ms,
            ledger,
            restored_from(cx, ledger, u64::MAX),
            Question::Restored,
        ));
    }

    pub(crate) fn answered(
        &mut self,
        cx: &mut Context,
        ledgers: &mut Ledgers,
        (ledger, question, request): (Name, Question, &Request),
        response: Response,
    ) {
        let Some(numbers) = in_question_on(cx, ledger) else { return };
        let response = unless_garbled(cx, ledger, response);
        match (question, response) {
            (question, Response::Trouble(Trouble::Unavailable)) => {
                self.retries.push((cx.host.uptime_ms() + RETRY_MS, ledger, request.clone(), question));
            }
            (Question::Restored, response) => self.shown_restored(cx, ledgers, ledger, response),
            (Question::Staged, response) => shown_staged(cx, ledgers, ledger, response),
            (Question::Section, response) => self.shown(cx, ledgers, (ledger, numbers.start), response),
            (Question::Deeper(height), response) => {
                self.shown_deeper(cx, ledgers, (ledger, height), response)
            }
            (Question::Vouch(name, peer, places), response) => {
                let settling = self.settling.get_mut(&(name, peer)).filter(|it| it.lacking.contains(&ledger));
                let Some(Settling { certificate, lacking, .. }) = settling else { return };
                let vote = match (request, response) {
                    (Request::Vouch { link, .. }, Response::Vote(vote)) => {
                        vote.for_peer(&vote.tree(), (ledger, link.height), peer, places)
                    }
                    _ => None,
                };
                let Some(vote) = vote.filter(|vote| certificate.is_genuine(vote, cx.network)) else {
                    return self.contradicted(cx, ledgers, ledger, (name, peer));
                };
                certificate.votes.push(vote);
                lacking.remove(&ledger);
                if lacking.is_empty() {
                    settle(cx, ledgers, certificate.clone());
                }
            }
            (Question::Settle(name), Response::Done) => {
                let Some(Settling { certificate, unapplied, .. }) = self.settling.remove(&(name, ledger))
                else {
                    return;
                };
                let applied = certificate.ids(Decision::Committed).filter(|id| !unapplied.contains(id));
                self.log_landed(cx, name.0, applied);
                if let Some(section) = self.links.get_mut(&name).and_then(|it| it.get_mut(&ledger)) {
                    *section = SealedSection::new(section.link, Some(certificate), unapplied, Vec::new());
                }
                self.log_heard(cx, ledgers, ledger);
            }
            (Question::Settle(name), _) => self.contradicted(cx, ledgers, ledger, (name, ledger)),
            (Question::Loss(name), Response::Vote(_)) => {
                self.losses.entry((name, ledger)).and_modify(|is_accepted| *is_accepted = true);
                self.decide_known(cx, ledgers);
            }
            (Question::Loss(_), _) => {}
        }
    }

    /// `ledger` has gone back or lied, so that this certificate cannot be settled as it is.
    fn contradicted(&mut self, cx: &mut Context, ledgers: &mut Ledgers, ledger: Name, of: (LinkName, Name)) {
        tracing::error!(%ledger, link = of.0.0, "it does not bear out what it has shown of a lost link");
        self.settling.remove(&of);
        self.undecided.insert(of.0);
        if self.has_heard(ledger) {
            self.search_after(cx, ledger, SEARCH_AGAIN_MS);
        }
        self.decide_known(cx, ledgers);
    }

    /// What it had staged comes next, and then its sections, newest first.
    fn shown_restored(&mut self, cx: &mut Context, ledgers: &mut Ledgers, ledger: Name, response: Response) {
        let (certificate, next) = lost_parts::restored(response);
        if let Some(certificate @ Certificate { link, .. }) = certificate {
            self.log_landed(cx, link.number, certificate.ids(Decision::Committed));
            let parts = certificate.ids(Decision::Committed).map(|&id| (id, ledger));
            self.restored.entry((link.number, link.slot)).or_default().extend(parts);
        }
        let (request, question) = match next {
            0 if self.first_searches.contains_key(&ledger) => {
                (section_before(cx, ledger, u64::MAX), Question::Section)
            }
            0 => (Request::StagedBefore { epoch: cx.epoch(), from: (0, 0) }, Question::Staged),
            key => (restored_from(cx, ledger, key), Question::Restored),
        };
        ledgers.call(cx.host, ledger, request, Asked::Inherit(question));
    }

    /// Takes one step of the search of `ledger`, which goes back to a link that the group has, numbered below
    /// `first`, and past all that the ledger has open.
    fn shown(
        &mut self,
        cx: &mut Context,
        ledgers: &mut Ledgers,
        (ledger, first): (Name, u64),
        response: Response,
    ) {
        let Some(Search::Going(shown)) = self.searches.get_mut(&ledger) else { return };
        if let Response::Forgotten { expiry_s, .. } = response {
            self.forgotten_s.insert(ledger, expiry_s);
            // It has passed over the certificates with lower numbers that it keeps, which may lie between the others.
            self.ends.insert(ledger, End::at((u64::MAX, u64::MAX)));
        }
        let height = match response {
            Response::NoSectionFrom(..=1) => return self.searched(cx, ledgers, ledger, Search::Done),
            Response::NoSectionFrom(height) => height,
            Response::Section(section)
                if section.link.number >= first
                    || !section.open.is_empty()
                    || !is_own(cx, ledger, section.link) =>
            {
                let lenders = section.open.iter().map(|part| 1 + part.lenders.len());
                *shown += lenders.sum::<usize>() + SECTION_COST * usize::from(!section.open.is_empty());
                if *shown > MAX_SHOWN {
                    return self.searched(cx, ledgers, ledger, Search::Pruned(u32::MAX));
                }
                let height = section.link.height;
                self.note(cx, ledger, *section);
                height
            }
            Response::Forgotten { number, .. } if number < first => {
                return self.searched(cx, ledgers, ledger, Search::Done);
            }
            Response::Section(section) => {
                let LinkAt { height, slot, .. } = section.link;
                self.ends.entry(ledger).or_insert(End::at((height.saturating_add(1), slot)));
                let mut open = ledgers.pulse(ledger).into_iter().flat_map(|pulse| &pulse.open);
                if !open.any(|it| it.group == cx.group && it.height < height) {
                    return self.searched(cx, ledgers, ledger, Search::Done);
                }
                height
            }
            other => return self.searched(cx, ledgers, ledger, Search::cut_short(&other)),
        };
        // No answer would fit the question. At the first block one does: its certificate may outlast many pruned blocks.
        if height == 0 {
            return self.searched(cx, ledgers, ledger, Search::Done);
        }
        let request = section_before(cx, ledger, height);
        ledgers.call(cx.host, ledger, request, Asked::Inherit(Question::Section));
    }

    /// Has `ledger` show older sections, if its search may have ended above that of the link `name`, and says so.
    /// It counts as heard meanwhile, so that a link which another ledger makes up holds up no real one.
    fn search_deeper(
        &mut self,
        cx: &mut Context,
        ledgers: &mut Ledgers,
        ledger: Name,
        name: LinkName,
    ) -> bool {
        let is_unseen = |end: &&mut End| end.first.1 >= name.1 && !self.links[&name].contains_key(&ledger);
        let Some(end) = self.ends.get_mut(&ledger).filter(is_unseen) else { return false };
        // It may have passed that link before any ledger had shown it, or by an error.
        let is_past = end.height <= 1 || end.slot < name.1;
        if (end.sought.insert(name) || is_past && end.missed.insert(name)) && end.height != end.first.0 {
            ((end.height, end.slot), end.is_asked_deeper) = (end.first, false);
        }
        if end.height <= 1 || end.slot < name.1 {
            return false;
        }
        if !std::mem::replace(&mut end.is_asked_deeper, true) {
            let numbers = 0..cx.core().in_question().expect("an inquiry is under way").end;
            let request =
                Request::SectionBefore { height: end.height, numbers, retired: cx.retired_replicas() };
            ledgers.call(cx.host, ledger, request, Asked::Inherit(Question::Deeper(end.height)));
        }
        true
    }

    fn shown_deeper(
        &mut self,
        cx: &mut Context,
        ledgers: &mut Ledgers,
        (ledger, below): (Name, u64),
        response: Response,
    ) {
        let Some(end) = self.ends.get_mut(&ledger).filter(|end| end.height == below) else { return };
        end.is_asked_deeper = false;
        if let Response::Forgotten { expiry_s, .. } = response {
            self.forgotten_s.insert(ledger, expiry_s);
        }
        match response {
            Response::NoSectionFrom(height) => end.height = height,
            Response::Section(section) => {
                let LinkAt { height, slot, number, .. } = section.link;
                (end.height, end.slot) = (height, slot);
                if self.links.get(&(number, slot)).is_some_and(|it| !it.contains_key(&ledger)) {
                    self.note(cx, ledger, *section);
                }
            }
            Response::Forgotten { number, .. } if self.undecided.iter().all(|name| name.0 > number) => {
                end.height = 0
            }
            other => {
                end.height = 0;
                let ending = Search::cut_short(&other);
                self.searches.entry(ledger).and_modify(|it| *it = ending.max(*it)).or_insert(ending);
            }
        }
        self.decide_known(cx, ledgers);
    }

    fn note(&mut self, cx: &mut Context, ledger: Name, section: SealedSection) {
        let link = section.link;
        if link.group != cx.group || section.settled.is_none() && section.open.is_empty() {
            return;
        }
        self.log_landed(cx, link.number, section.applied());
        if !section.open.is_empty() {
            self.undecided.insert((link.number, link.slot));
        }
        self.links.entry((link.number, link.slot)).or_default().insert(ledger, section);
    }

    fn log_landed<'a>(&mut self, cx: &mut Context, number: u64, ids: impl Iterator<Item = &'a BundleId>) {
        let new: Vec<_> = ids.copied().filter(|&id| self.landed.insert(id)).collect();
        for ids in new.chunks(Request::MAX_IDS) {
            cx.propose(BuilderCommand::Landed { number, ids: ids.to_vec() });
        }
    }

    fn log_heard(&self, cx: &mut Context, ledgers: &Ledgers, ledger: Name) {
        if self.has_heard(ledger) {
            let sections = self.links.values().filter_map(|sections| sections.get(&ledger));
            let open = sections.flat_map(|section| &section.open).map(|part| part.id).collect();
            // Only the ledger knows how late the bundles expire whose certificates it has let go. The retention does not
            // say, since it may have been another when the ledger pruned. Nor is this group's time enough: it may be behind.
            // Or ahead, and then no failure could be told until the true time got there. So it counts only as far as
            // the gateways bear it out, and as the ledger has pruned anything.
            let now_ms = cx.time_ms().min(cx.outside_time().gateways_until_ms.unwrap_or(u64::MAX));
            let now_s = u32::try_from(now_ms / 1000).unwrap_or(u32::MAX);
            let passed_s = self.forgotten_s.get(&ledger).copied().unwrap_or(0);
            let pruned_s = match self.searches[&ledger] {
                Search::Pruned(at_most_s) => Some(now_s.min(at_most_s).max(passed_s)),
                _ => None,
            };
            let others_ms = [cx.outside_time().gateways_until_ms, ledgers.pulse(ledger).map(|it| it.time_ms)];
            let time_ms = others_ms.into_iter().flatten().fold(cx.time_ms(), u64::max);
            cx.propose(BuilderCommand::Heard { ledger, open, pruned_s, time_ms });
        }
    }

    /// Begins the second search, or takes the more doubtful ending of the two.
    fn searched(&mut self, cx: &mut Context, ledgers: &mut Ledgers, ledger: Name, ending: Search) {
        let Some((first_ending, first_end)) = self.first_searches.remove(&ledger) else {
            self.first_searches.insert(ledger, (ending, self.ends.remove(&ledger)));
            return self.begin_search(cx, ledger, 0);
        };
        let end = first_end.into_iter().chain(self.ends.remove(&ledger)).max_by_key(|end| end.first);
        self.ends.extend(end.map(|end| (ledger, end)));
        self.heard(cx, ledgers, ledger, ending.max(first_ending));
    }

    fn heard(&mut self, cx: &mut Context, ledgers: &mut Ledgers, ledger: Name, end: Search) {
        self.searches.insert(ledger, end);
        self.log_heard(cx, ledgers, ledger);
        self.decide_known(cx, ledgers);
    }

    /// Makes the certificates of each link whose open parts' ledgers have all been heard. A ledger that is still
    /// being searched has no say yet, or it could hold up links that it has no part in.
    fn decide_known(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        for name in self.undecided.clone() {
            let open = self.heard_sections(name).into_values().flat_map(|it| &it.open);
            let named = open.flat_map(|part| &part.ledgers).copied();
            let needed: BTreeSet<_> = named.filter(|&it| cx.network.ledger(it).is_some()).collect();
            if needed.into_iter().any(|it| !self.has_heard(it) || self.search_deeper(cx, ledgers, it, name)) {
                continue;
            }
            let sections = self.heard_sections(name);
            if let Some((&ledger, _)) = sections.iter().find(|(_, section)| !section.is_intact()) {
                self.search_after(cx, ledger, 0);
                continue;
            }
            let is_due =
                |it: &Name| !sections[it].open.is_empty() && !self.settling.contains_key(&(name, *it));
            let due: Vec<_> = sections.keys().copied().filter(is_due).collect();
            let made =
                if due.is_empty() { Ok(Vec::new()) } else { self.decide(cx, ledgers, name, &sections, &due) };
            let made = match made {
                Ok(made) => made,
                Err(lacking) => {
                    self.hold(cx, ledgers, name, lacking);
                    continue;
                }
            };
            if self.links[&name].iter().all(|(&ledger, it)| it.open.is_empty() || self.has_heard(ledger)) {
                self.undecided.remove(&name);
            }
            self.settling.extend(made.into_iter().map(|it| ((name, it.certificate.ledger), it)));
        }
    }

    fn heard_sections(&self, name: LinkName) -> Sections<'_> {
        let heard = self.links[&name].iter().filter(|(ledger, _)| self.has_heard(**ledger));
        heard.map(|(&ledger, section)| (ledger, section)).collect()
    }

    /// Leaves the link open on all its ledgers. Any of them may have lied, so each is searched again.
    fn hold(&mut self, cx: &mut Context, ledgers: &mut Ledgers, name: LinkName, lacking: BTreeSet<Name>) {
        let lacking: Vec<_> = lacking.into_iter().filter(|&it| cx.network.ledger(it).is_some()).collect();
        for &ledger in self.links[&name].keys().chain(&lacking) {
            if let Entry::Vacant(suspect) = self.suspects.entry(ledger) {
                suspect.insert(cx.host.uptime_ms() + SEARCH_AGAIN_MS);
                tracing::warn!(%ledger, link = name.0, "a lost link stays open, since a committed bundle cannot land");
            }
        }
        for ledger in lacking {
            if let Entry::Vacant(loss) = self.losses.entry((name, ledger)) {
                loss.insert(false);
                tracing::error!(%ledger, link = name.0, "it lacks its part of a committed bundle of a lost link");
                let request = Request::Vouch { link: in_no_block(cx, name), peer: ledger, ids: Vec::new() };
                ledgers.call(cx.host, ledger, request, Asked::Inherit(Question::Loss(name)));
            }
        }
    }

    /// Makes a certificate for each ledger that is `due`, and sends it, or first asks for its votes. If that would void
    /// a part of a committed bundle, it makes none, and returns the ledgers that lack such parts.
    fn decide(
        &self,
        cx: &mut Context,
        ledgers: &mut Ledgers,
        name: LinkName,
        sections: &Sections,
        due: &[Name],
    ) -> Result<Vec<Settling>, BTreeSet<Name>> {
        let (own, BuilderSetup { network, key, .. }) = (own_link(cx, name), cx.core().setup.clone());
        let mut voided: BTreeSet<_> = own.iter().flat_map(|link| link.ids(Decision::Void)).collect();
        let restored = self.restored.get(&name).cloned().unwrap_or_default();
        // Those may be a deposed leader's voids, of bundles that the next leader has told as applied.
        let is_overturned = cx.core().unconfirmed_links().contains(&name.0)
            && Shown::new(sections, &restored)
                .commits(&BTreeSet::new())
                .iter()
                .any(|(id, _)| voided.contains(id));
        if is_overturned {
            voided.clear();
        } else if let Some(link) = own.as_ref().filter(|link| is_borne_out(cx, link, sections)) {
            // With its own votes, the group needs nobody's history.
            let certificates = due.iter().filter_map(|&ledger| link.certificate(ledger));
            let sent = certificates.inspect(|certificate| settle(cx, ledgers, certificate.clone()));
            return Ok(sent
                .map(|certificate| Settling {
                    certificate,
                    lacking: BTreeSet::new(),
                    unapplied: BTreeSet::new(),
                })
                .collect());
        }
        cx.host.reach(Point::LostLink);
        let mut shown = Shown::new(sections, &restored);
        let owed = shown.owed();
        let (lost, lacking): (BTreeSet<_>, BTreeSet<_>) =
            shown.lacking(&owed).partition(|&(_, ledger)| self.losses.get(&(name, ledger)) == Some(&true));
        match failed(cx, shown.open.keys().map(|part| part.0)) {
            Ok(failed) => voided.extend(failed),
            Err(error) => {
                cx.report(error);
                return Err(BTreeSet::new());
            }
        }
        shown.open.retain(|part, _| owed.contains(part) || !voided.contains(&part.0));
        let committed = shown.commits(&lost);
        if !owed.is_subset(&committed) {
            return Err(lacking.into_iter().map(|(_, ledger)| ledger).collect());
        }
        for (id, ledger) in &lost {
            tracing::warn!(%id, %ledger, number = name.0, "that ledger has lost its part, which is yet to be restored");
        }
        self.report_pruned(name.0, sections, due, &committed);
        let losers: BTreeSet<_> = lost.into_iter().chain(restored).map(|(_, ledger)| ledger).collect();
        let mut made = Vec::new();
        for &ledger in due {
            let (mut certificate, shares) = unsigned_certificate(ledger, sections[&ledger], &committed);
            certificate.signature = key.sign(&certificate.digest(network));
            if shares.is_empty() {
                settle(cx, ledgers, certificate.clone());
            }
            let lacking = shares.keys().copied().collect();
            for (voter, places) in shares {
                let ids = places.iter().map(|&place| certificate.parts[place as usize].0).collect();
                let link =
                    if losers.contains(&voter) { in_no_block(cx, name) } else { sections[&voter].link };
                let request = Request::Vouch { link, peer: ledger, ids };
                let question = Question::Vouch(name, ledger, places.into_iter().collect());
                ledgers.call(cx.host, voter, request, Asked::Inherit(question));
            }
            made.push(Settling { certificate, lacking, unapplied: sections[&ledger].unapplied.clone() });
        }
        Ok(made)
    }

    fn report_pruned(&self, number: u64, sections: &Sections, due: &[Name], committed: &BTreeSet<Part>) {
        let is_unsure = |it: &Name| {
            !sections.contains_key(it) && matches!(self.searches.get(it), Some(Search::Pruned(_)))
        };
        for &ledger in due {
            let void = sections[&ledger].open.iter().filter(|part| !committed.contains(&(part.id, ledger)));
            for part in void.filter(|it| it.ledgers.iter().any(is_unsure)) {
                tracing::error!(id = %part.id, %ledger, number, "a ledger has pruned its link, so it may be half applied");
            }
        }
    }
}

/// Logs the bundles that only the lost replicas had. A lie can fail no bundle that this group has, or that has landed.
fn shown_staged(cx: &mut Context, ledgers: &mut Ledgers, ledger: Name, response: Response) {
    let (mut ids, next) = match response {
        Response::StagedBefore { ids, next } => (ids, next),
        _ => Default::default(),
    };
    ids.retain(|id| cx.is_home(id) && cx.is_new(id) && cx.core().may_note_as_forgotten(id));
    if !ids.is_empty() {
        cx.propose(BuilderCommand::Forgotten(ids));
    }
    let (request, question) = match next {
        Some(from) => (Request::StagedBefore { epoch: cx.epoch(), from }, Question::Staged),
        None => (section_before(cx, ledger, u64::MAX), Question::Section),
    };
    ledgers.call(cx.host, ledger, request, Asked::Inherit(question));
}

/// Only this group's own signature shows that it has committed a bundle. But a bad one does not show that it has not:
/// either leader may have garbled a true certificate. So that counts as no answer.
pub(crate) fn unless_garbled(cx: &Context, ledger: Name, response: Response) -> Response {
    let is_genuine = |it: &Certificate| {
        (it.link.group, it.ledger) == (cx.group, ledger) && it.verify(cx.network).is_some()
    };
    let is_sound = match &response {
        Response::Section(section) => {
            section.is_intact()
                && section.settled.as_ref().is_none_or(|it| it.link == section.link && is_genuine(it))
        }
        Response::Restored { certificate, .. } => certificate.as_deref().is_none_or(is_genuine),
        _ => true,
    };
    if is_sound { response } else { Response::Trouble(Trouble::Unavailable) }
}

/// The numbers of the links that `ledger` must show. If it was not cleared after a restart, they begin there.
fn in_question_on(cx: &Context, ledger: Name) -> Option<Range<u64>> {
    let Range { start, end } = cx.core().in_question()?;
    Some(start.min(cx.core().first_inquired(ledger).unwrap_or(start))..end)
}

fn section_before(cx: &Context, ledger: Name, height: u64) -> Request {
    let numbers = in_question_on(cx, ledger).expect("an inquiry is under way");
    Request::SectionBefore { height, numbers, retired: cx.retired_replicas() }
}

fn restored_from(cx: &Context, ledger: Name, key: u64) -> Request {
    let numbers = in_question_on(cx, ledger).expect("an inquiry is under way");
    Request::RestoredFrom { key, numbers, retired: cx.retired_replicas() }
}

/// Those of `ids` that this log has failed, as it can if their link is of another history. This may read the disk.
fn failed(cx: &Context, ids: impl Iterator<Item = BundleId>) -> Result<Vec<BundleId>, StoreError> {
    let (statuses, mut failed) = (cx.statuses().reader(cx.store()), Vec::new());
    for id in ids.filter(|id| cx.core().turn(id).is_none()) {
        let status = statuses.get(&id, cx.statuses().in_memory(&id))?;
        failed.extend(matches!(status, Status::Failed(_)).then_some(id));
    }
    Ok(failed)
}

/// The link as a ledger that has lost its block is asked about it.
fn in_no_block(cx: &Context, (number, slot): LinkName) -> LinkAt {
    LinkAt { height: 0, slot, group: cx.group, number }
}

/// Whether the `link` that `ledger` has sealed is of this group's history, and not another of the same number.
fn is_own(cx: &mut Context, ledger: Name, link: LinkAt) -> bool {
    match cx.core().link_history(cx.store()).get(link.number) {
        Ok(Found::Present(own)) => own.at(ledger) == Some(link),
        Ok(Found::Absent) => false,
        // The group has pruned no link that is younger than the retention.
        Ok(Found::Pruned) => {
            cx.network.retention_s.is_none_or(|it| cx.since_ms(link.slot) / 1000 >= it.into())
        }
        Err(error) => {
            cx.report(error);
            true
        }
    }
}

fn own_link(cx: &mut Context, (number, slot): LinkName) -> Option<std::sync::Arc<Link>> {
    match cx.core().link_history(cx.store()).get(number) {
        Ok(Found::Present(link)) if link.slot == slot => Some(link),
        Ok(_) => None,
        Err(error) => {
            cx.report(error);
            None
        }
    }
}

/// Whether `link` is wholly decided, is the one that the ledgers sealed, and says all that they have settled.
/// Of a link that is not in question, one ledger that has sealed it is enough, or a lie could void its commits.
fn is_borne_out(cx: &Context, link: &Link, sections: &Sections) -> bool {
    let mut sealed = 0;
    for (&ledger, section) in sections {
        let own = link.certificate(ledger).filter(|own| own.link == section.link);
        let repeats = |settled: &Certificate, own: &Certificate| {
            settled.parts.iter().zip(&own.parts).all(|(it, own)| it.1 == Decision::Open || it == own)
        };
        if section.settled.as_ref().is_some_and(|it| own.as_ref().is_none_or(|own| !repeats(it, own))) {
            return false;
        }
        sealed += usize::from(own.is_some_and(|own| {
            section.open.iter().all(|it| own.parts.get(it.place as usize).is_some_and(|own| own.0 == it.id))
        }));
    }
    let is_sure = cx.core().in_question().is_some_and(|it| link.number < it.start);
    link.is_decided() && sealed >= if is_sure { 1 } else { sections.len() }
}

/// The parts that the ledgers have shown of one link.
struct Shown<'a> {
    applied: BTreeSet<Part>,
    open: BTreeMap<Part, &'a OpenPart>,
}

impl<'a> Shown<'a> {
    fn new(sections: &Sections<'a>, restored: &BTreeSet<Part>) -> Self {
        let (mut applied, mut open) = (restored.clone(), BTreeMap::new());
        for (&ledger, section) in sections {
            applied.extend(section.applied().map(|&id| (id, ledger)));
            open.extend(section.open.iter().map(|part| ((part.id, ledger), part)));
        }
        Self { applied, open }
    }

    /// The open parts of the bundles that a ledger has applied, and of all that they come after.
    fn owed(&self) -> BTreeSet<Part> {
        let mut parts = BTreeMap::<BundleId, Vec<(Name, &OpenPart)>>::new();
        self.open.iter().for_each(|(&(id, ledger), part)| parts.entry(id).or_default().push((ledger, part)));
        let (mut found, mut next) = (BTreeSet::new(), Vec::from_iter(self.applied.iter().map(|it| it.0)));
        while let Some(id) = next.pop() {
            for (ledger, part) in parts.remove(&id).into_iter().flatten() {
                found.insert((id, ledger));
                next.extend(&part.lenders);
            }
        }
        found
    }

    /// The other parts of the bundles of these open `parts` that their ledgers have neither applied nor open.
    fn lacking(&self, parts: &BTreeSet<Part>) -> impl Iterator<Item = Part> {
        let all =
            parts.iter().flat_map(|part| self.open[part].ledgers.iter().map(|&ledger| (part.0, ledger)));
        all.filter(|part| !self.applied.contains(part) && !self.open.contains_key(part))
    }

    /// The open parts that can land. They need not wait for the parts that are `lost`.
    fn commits(mut self, lost: &BTreeSet<Part>) -> BTreeSet<Part> {
        drop_what_cannot_land(&mut self.open, &(&self.applied | lost));
        self.open.into_keys().collect()
    }
}

/// A part can land if its bundle's other parts and its lenders are applied, or can land. Each is judged by what its
/// own ledger says of it, so that a ledger has no say in a bundle that does not touch it.
fn drop_what_cannot_land(open: &mut BTreeMap<Part, &OpenPart>, applied: &BTreeSet<Part>) {
    let (mut dependents, mut refused) = (BTreeMap::<Part, Vec<Part>>::new(), Vec::new());
    for (&(id, ledger), part) in open.iter() {
        let others = part.ledgers.iter().filter(|&&other| other != ledger).map(|&other| (id, other));
        let mut is_sound = part.ledgers.contains(&ledger) && others.clone().next().is_some();
        for need in others.chain(part.lenders.iter().map(|&lender| (lender, ledger))) {
            if !applied.contains(&need) {
                is_sound &= open.get(&need).is_some_and(|it| it.id != id || it.ledgers == part.ledgers);
                dependents.entry(need).or_default().push((id, ledger));
            }
        }
        refused.extend((!is_sound).then_some((id, ledger)));
    }
    while let Some(part) = refused.pop() {
        open.remove(&part);
        refused.extend(dependents.remove(&part).into_iter().flatten());
    }
}

/// What settles the rest of `section`, and the places in it for which each other ledger must vouch.
pub(crate) fn unsigned_certificate(
    ledger: Name,
    SealedSection { link, settled, open, .. }: &SealedSection,
    committed: &BTreeSet<Part>,
) -> (Certificate, BTreeMap<Name, BTreeSet<u32>>) {
    let mut parts = settled.iter().flat_map(|it| it.parts.clone()).collect::<Vec<_>>();
    let mut shares = BTreeMap::<Name, BTreeSet<u32>>::new();
    // Of several that claim one place or one id, only the last counts.
    let (mut places, mut ids) = (BTreeSet::new(), BTreeSet::new());
    for OpenPart { id, place, ledgers, .. } in
        open.iter().rev().filter(|it| places.insert(it.place) & ids.insert(it.id))
    {
        let lands = committed.contains(&(*id, ledger));
        parts.resize(parts.len().max(*place as usize + 1), NO_PART);
        parts[*place as usize] = (*id, if lands { Decision::Committed } else { Decision::Void });
        for &voter in ledgers.iter().filter(|&&voter| lands && voter != ledger) {
            shares.entry(voter).or_default().insert(*place);
        }
    }
    // What is still open there is not this ledger's.
    parts.iter_mut().filter(|it| it.1 == Decision::Open).for_each(|it| it.1 = Decision::Void);
    let (votes, signature) = Default::default();
    (Certificate { link: *link, ledger, parts, votes, signature }, shares)
}

fn settle(cx: &mut Context, ledgers: &mut Ledgers, certificate: Certificate) {
    let question = Question::Settle((certificate.link.number, certificate.link.slot));
    let (index, settle) = (cx.applied_index(), (certificate.ledger, Request::Settle(certificate)));
    ledgers.call_once_confirmed(cx.host, index, settle, Asked::Inherit(question));
}
