//! Reads of keys, parts and blocks. Rule 6: no reader sees half.
//!
//! A read that hangs on an open part waits briefly for the certificate, and then hears *in doubt*.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
};

use hashbrown::HashSet;
use sb_execution::View;
use sb_group::{Call, Request, Response, Trouble};
use sb_host::Point;
use sb_protocol::{BundleId, LinkAt, Name, PartStatus, Share, Status, Vote, root, sabotage::Bug};

use super::{Context, recovery};
use crate::state::{HistoryReader, Miss};

/// A read waits for as long as a builder waits for votes, and this much more.
const PATIENCE_MS: u64 = 100;
/// The most headers that one request searches for a builder group's section.
const MAX_SEARCHED: usize = 4096;
/// A builder group's unfinished sections are copied in line, so it may have only so many parts of them a millisecond.
const COPIED_PER_MS: usize = 500;

#[derive(Default)]
pub(super) struct Readers {
    /// Each with the uptime at which its patience ends, soonest first. Their callers' allowances bound them.
    waiting: VecDeque<(u64, Call, Request)>,
    /// The uptime from which each builder group may ask about its sections again.
    may_inquire_ms: BTreeMap<Name, u64>,
}

impl Readers {
    pub(super) fn serve(&mut self, cx: &mut Context, call: Call, request: Request) {
        if matches!(request, Request::SectionBefore { .. } | Request::Vouch { .. }) {
            let (group, now_ms) = (call.from.group, cx.host.uptime_ms());
            let may_ms = self.may_inquire_ms.entry(group).or_default();
            if now_ms < *may_ms {
                return cx.answer(call, Response::Trouble(Trouble::Unavailable));
            }
            *may_ms = now_ms + (cx.core().largest_unfinished_section(group) / COPIED_PER_MS) as u64;
        }
        if is_in_doubt(cx, &request) {
            let until_ms = cx.host.uptime_ms() + cx.network.timing().close_ms + PATIENCE_MS;
            self.waiting.push_back((until_ms, call, request));
        } else {
            answer(cx, call, request);
        }
    }

    /// Answers those that a seal or a certificate has freed.
    pub(super) fn retry(&mut self, cx: &mut Context) {
        for (until_ms, call, request) in mem::take(&mut self.waiting) {
            if is_in_doubt(cx, &request) {
                self.waiting.push_back((until_ms, call, request));
            } else {
                answer(cx, call, request);
            }
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Context) -> u64 {
        let now_ms = cx.host.uptime_ms();
        while let Some((_, call, request)) = self.waiting.pop_front_if(|(until_ms, ..)| *until_ms <= now_ms) {
            answer(cx, call, request);
        }
        self.waiting.front().map_or(u64::MAX, |(until_ms, ..)| *until_ms)
    }
}

/// Whether the answer could show a state without parts that have landed elsewhere, and are yet to be restored.
fn may_miss_lost_parts(cx: &Context, request: &Request) -> bool {
    recovery::is_recovering(cx)
        && match request {
            Request::Look { .. } => true,
            Request::Part(id) | Request::PartProof(id) => {
                id.single_on().is_none()
                    && !matches!(cx.statuses().in_memory(id), Some(Status::Applied { .. }))
            }
            _ => false,
        }
}

fn is_in_doubt(cx: &Context, request: &Request) -> bool {
    let chain = cx.core();
    match request {
        _ if may_miss_lost_parts(cx, request) => true,
        Request::Look { keys, patient } => {
            *patient && chain.keys_held() > 0 && !chain.views(keys).iter().all(View::is_certain)
        }
        Request::Part(id) => chain.is_open(id) && !Bug::AbsentForOpenPart.is_planted(),
        Request::PartProof(id) => match cx.statuses().in_memory(id) {
            Some(Status::Applied { at }) if id.single_on().is_some() => chain.is_unsealed(at),
            Some(Status::Applied { at }) => chain.is_unfinished(at),
            _ => chain.is_open(id),
        },
        Request::Header(Some(height)) => chain.is_unsealed(*height),
        Request::Block(height) => chain.is_unfinished(*height),
        &Request::SettledCertificate { height, group, disowned } => {
            chain.is_unfinished(height) && chain.unshelved_certificate(height, group, disowned).is_none()
        }
        _ => false,
    }
}

fn answer(cx: &mut Context, call: Call, request: Request) {
    let in_doubt = is_in_doubt(cx, &request);
    if in_doubt {
        cx.host.reach(Point::InDoubtRead);
    }
    let chain = cx.core();
    match request {
        Request::Look { ref keys, .. } if !may_miss_lost_parts(cx, &request) => {
            cx.answer(call, Response::Seen { as_of: chain.as_of(), views: chain.views(keys) })
        }
        _ if in_doubt => cx.answer(call, Response::Trouble(Trouble::InDoubt)),
        Request::Header(None) => {
            let tip = chain.tip().map(|tip| Response::Header(Box::new(tip.clone())));
            cx.answer(call, tip.unwrap_or(Response::Trouble(Trouble::NotFound)));
        }
        Request::Header(Some(height)) => {
            from_history(cx, call, move |history| Ok(Response::Header(history.header(height)?.into())))
        }
        Request::Summaries { from_height } => {
            cx.answer(call, Response::Summaries(chain.recent.since(from_height)))
        }
        Request::Block(height) => {
            from_history(cx, call, move |history| Ok(Response::Block(history.block(height)?)))
        }
        Request::SettledCertificate { height, group, disowned } => {
            let (unshelved, ledger) = (chain.unshelved_certificate(height, group, disowned), cx.group);
            from_history(cx, call, move |history| {
                let certificate = unshelved.map_or_else(
                    || history.certificate((height, group), ledger, disowned),
                    |it| Ok((*it).clone()),
                );
                Ok(Response::Certificate(certificate?.into()))
            })
        }
        Request::Part(id) => match cx.statuses().in_memory(&id) {
            Some(status) => cx.answer(call, part_status(status)),
            None => with_status(cx, call, id, |_, status| Ok(part_status(status))),
        },
        Request::PartProof(id) => with_status(cx, call, id, move |history, status| match status {
            Status::Applied { at } => Ok(Response::PartProof(history.prove(id, at)?.into())),
            Status::Pruned => Err(Miss::Trouble(Trouble::Pruned)),
            _ => Err(Miss::Trouble(Trouble::NotFound)),
        }),
        Request::SectionBefore { height, numbers, .. } => section_before(cx, call, height, numbers),
        Request::Vouch { link, peer, ids } => vouch(cx, call, link, peer, ids),
        Request::Bodies(ids) => recovery::bodies(cx, call, ids),
        Request::RestoredFrom { key, numbers, .. } => recovery::restored_from(cx, call, key, numbers),
        Request::RestoredBy(id) => recovery::restored_by(cx, call, id),
        _ => cx.answer(call, Response::Trouble(Trouble::Rejected)),
    }
}

fn section_before(cx: &mut Context, call: Call, height: u64, numbers: Range<u64>) {
    let (group, ledger, mut from) = (call.from.group, cx.group, height.min(cx.core().height() + 1));
    let unfinished = cx.core().unfinished_section(group, height, numbers.end);
    let (unreleased, expiry_s) = (cx.core().unreleased(group), cx.core().forgotten_through_s(group));
    // An overridden ledger cannot tell what was in the blocks that it has lost.
    let at_most_s = if cx.epoch() == 0 { cx.core().pruned_through_s() } else { u32::MAX };
    let forgotten = Response::Forgotten { number: unreleased.forgotten, expiry_s, at_most_s };
    if height <= 1 {
        return cx.answer(call, if cx.core().has_pruned() { forgotten } else { Response::NoSectionFrom(0) });
    }
    from_history(cx, call, move |history| {
        for height in (1..from).rev().take(MAX_SEARCHED) {
            let link = match history.header(height) {
                Err(Miss::Trouble(Trouble::Pruned)) => {
                    let kept = unreleased.before(from, &numbers);
                    return Ok(kept.map_or(forgotten, |it| Response::Section(it.into())));
                }
                seal => seal?.header.link_of(group),
            };
            if let Some((link, _)) = link.filter(|(link, _)| link.number < numbers.end) {
                let section = match unfinished.filter(|it| it.link == link) {
                    Some(section) => section,
                    None => history.settled_section(link, ledger)?,
                };
                return Ok(Response::Section(section.into()));
            }
            from = height;
        }
        Ok(Response::NoSectionFrom(from))
    })
}

/// Says no more than the ledger's vote on `link` did, which the builder group has lost.
///
/// If the ledger may have lost that vote too, it takes the group's word for it. That lets the other ledgers finish
/// what was committed, as they would have done if the group had kept the vote.
fn vouch(cx: &mut Context, call: Call, link: LinkAt, peer: Name, ids: Vec<BundleId>) {
    let (key, voter) = (cx.core().key.clone(), (cx.network.name, cx.group, link));
    let sign = move |ids| {
        Response::Vote(Vote::sign(&key, voter, Vec::new(), vec![Share { peer, accepted: root(ids) }]))
    };
    if link.height == 0 && cx.core().may_have_lost(link) {
        return from_history(cx, call, move |_| Ok(sign(ids)));
    }
    if [0, LinkAt::LANDED].contains(&link.height) {
        // With no ids, the question is only whether it may have lost the link.
        let have_landed = recovery::have_landed(cx, &ids);
        return from_history(cx, call, move |_| {
            (!ids.is_empty() && have_landed()?).then(|| sign(ids)).ok_or(Miss::Trouble(Trouble::NotFound))
        });
    }
    let standing = standing(cx, link);
    from_history(cx, call, move |history| {
        let standing = standing(history)?;
        if !ids.iter().all(|id| standing.contains(id)) {
            return Err(Miss::Trouble(Trouble::NotFound));
        }
        Ok(sign(ids))
    })
}

/// Reads the parts that were accepted from `link`, and are not void.
fn standing(
    cx: &Context,
    link: LinkAt,
) -> impl FnOnce(&HistoryReader) -> Result<HashSet<BundleId>, Miss> + use<> {
    let (unfinished, unreleased) = (cx.core().standing(link), cx.core().unreleased(link.group));
    move |history| match (unfinished.map_or_else(|| history.landed(link), Ok), unreleased.of(link)) {
        (Err(Miss::Trouble(Trouble::Pruned)), Some(kept)) => Ok(kept.applied().copied().collect()),
        (standing, _) => Ok(standing?.into_iter().collect()),
    }
}

fn part_status(status: Status) -> Response {
    Response::Part(match status {
        Status::Applied { at } => PartStatus::Included { height: at },
        Status::Pruned => PartStatus::Pruned,
        _ => PartStatus::Absent,
    })
}

fn with_status(
    cx: &mut Context,
    call: Call,
    id: BundleId,
    read: impl FnOnce(&HistoryReader, Status) -> Result<Response, Miss> + Send + 'static,
) {
    let (in_memory, statuses) = (cx.statuses().in_memory(&id), cx.statuses().reader(cx.store()));
    from_history(cx, call, move |history| read(history, statuses.get(&id, in_memory)?));
}

pub(super) fn from_history(
    cx: &mut Context,
    call: Call,
    read: impl FnOnce(&HistoryReader) -> Result<Response, Miss> + Send + 'static,
) {
    let history = cx.core().history(cx.store());
    cx.answer_from_disk(call, move || match read(&history) {
        Ok(response) => Ok(response),
        Err(Miss::Trouble(trouble)) => Ok(Response::Trouble(trouble)),
        Err(Miss::Store(error)) => Err(error),
    });
}
