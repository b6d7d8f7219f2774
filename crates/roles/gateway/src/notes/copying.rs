//! Copies a tail from another gateway, if no replica gives it. Replicas keep only about 1 GiB of it.
//!
//! Each stretch in a journal follows what was kept or archived before it. So a gateway that takes another's stretches in
//! their order, and leaves none out, has a whole tail after each of them.

use std::collections::BTreeMap;

use sb_group::{CopyMessage, CopyPlace, CopyQuestion, Message, SignedMark, Witness};
use sb_host::{Bytes, Host, Lane};
use sb_protocol::{Name, Network, NodeId, wire};
use sb_replica::Stretch;

use super::{Notes, format::Record};
use crate::gateway::Finished;

/// A tail that has not grown for this long is asked of the next gateway.
const STALLED_MS: u64 = 2000;
/// The most [pieces](wire::decode_within) in one page.
const MAX_PAGE_PIECES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Copying {
    by_ledger: BTreeMap<Name, Progress>,
    /// See [`CopyPlace::run`].
    run: Option<u64>,
    /// The gateways and ledgers for which a page is being read.
    reading: Vec<(NodeId, Name)>,
}

/// That of a tail which lags.
struct Progress {
    /// When the tail last grew, or a gateway was last asked.
    moved_ms: u64,
    attempts: usize,
    /// The gateway that it is being copied from, and the next question.
    source: Option<(NodeId, CopyQuestion)>,
    is_asked: bool,
    /// Whether that gateway has shown damage, and no stretch has bridged it yet.
    is_broken: bool,
}

/// A page for the gateway `to`.
pub(crate) struct CopyRead {
    to: NodeId,
    question: CopyQuestion,
    stretches: Bytes,
    next: Option<CopyPlace>,
}

impl Copying {
    /// A replica has given more of the tail of `ledger`.
    pub(super) fn end(&mut self, ledger: Name) {
        self.by_ledger.remove(&ledger);
    }
}

impl Notes {
    pub(super) fn ask_for_copies(&mut self, host: &mut dyn Host, network: &Network) {
        let (now_ms, me) = (host.uptime_ms(), self.journal.summary().gateway);
        let lagging = self.tails.iter().filter(|(_, tail)| tail.lag.is_too_long());
        let lagging = BTreeMap::from_iter(
            lagging.filter_map(|(&ledger, tail)| Some((ledger, tail.question(self.wanted(ledger, now_ms)?)))),
        );
        self.copying.by_ledger.retain(|ledger, _| lagging.contains_key(ledger));
        if lagging.is_empty() || !self.has_room() {
            return;
        }
        let others = Vec::from_iter(network.gateways.iter().copied().filter(|&it| it != me));
        for (ledger, unanswered) in lagging {
            let new =
                Progress { moved_ms: now_ms, attempts: 0, source: None, is_asked: false, is_broken: false };
            let progress = self.copying.by_ledger.entry(ledger).or_insert(new);
            if now_ms >= progress.moved_ms + STALLED_MS + 2 * network.delay_ms
                && let Some(turn) = progress.attempts.checked_rem(others.len())
            {
                let question = CopyQuestion { ledger, unanswered, place: None };
                (progress.source, progress.is_asked) =
                    (Some((NodeId::gateway(others[turn]), question)), false);
                (progress.attempts, progress.is_broken) = (progress.attempts + 1, false);
            }
            if let Some((source, question)) = progress.source.filter(|_| !progress.is_asked) {
                Message::Copy(Box::new(CopyMessage::Ask(question))).send(host, source);
                (progress.moved_ms, progress.is_asked) = (now_ms, true);
            }
        }
    }

    /// Takes a `message` of the gateway `from`.
    pub(crate) fn hear_copy(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        witness: &mut Witness,
        from: NodeId,
        message: &CopyMessage,
    ) {
        let (question, stretches, next) = match *message {
            CopyMessage::Ask(question) => return self.read_copy(host, from, question),
            CopyMessage::Page { question, ref stretches, next } => (question, stretches, next),
        };
        let (ledger, is_full) = (question.ledger, self.is_full());
        let is_sound = |(mark, _): &(SignedMark, Stretch)| mark.is_signed_by(network, ledger);
        if !is_full
            && !self.is_fenced(ledger, &question.unanswered.wanted)
            && let Some((progress, tail)) =
                self.copying.by_ledger.get_mut(&ledger).zip(self.tails.get_mut(&ledger))
            && progress.source == Some((from, question))
            && let Ok(mut page) = wire::decode_within::<Vec<Option<_>>>(stretches, MAX_PAGE_PIECES)
            && page.iter().flatten().all(is_sound)
        {
            let generation = question.unanswered.wanted.unprotected_in();
            page.retain(|it| it.as_ref().is_none_or(|(mark, _)| mark.unprotected_in() == generation));
            for (mark, stretch) in tail.take_copy(page, &mut progress.is_broken) {
                witness.note(network, ledger, Some(mark), false);
                self.journal.append(Record::of_stretch(ledger, mark, &stretch));
            }
            progress.source = next.map(|place| (from, CopyQuestion { place: Some(place), ..question }));
            (progress.moved_ms, progress.is_asked) = (host.uptime_ms(), false);
        }
    }

    /// It answers only if its own tail is of the lead that the other gateway hears, and so of the same history.
    fn read_copy(&mut self, host: &mut dyn Host, to: NodeId, question: CopyQuestion) {
        let CopyQuestion { ledger, unanswered, place } = question;
        let run = *self.copying.run.get_or_insert_with(|| host.random());
        if !self.tails.get(&ledger).is_some_and(|it| it.can_add_to(&unanswered))
            || place.is_some_and(|it| it.run != run)
            || self.copying.reading.contains(&(to, ledger))
        {
            return;
        }
        let first = || unanswered.kept.and_then(|it| self.journal.last_segment_within(ledger, it));
        let mut extents =
            self.journal.extents_of(ledger, place.map(|it| it.page).or_else(first).unwrap_or(0));
        let Some(extent) = extents.next() else { return };
        let (next, disk) =
            (extents.next().map(|it| CopyPlace { run, page: it.number }), self.journal.disk.clone());
        let read = move || {
            let mut records = extent.read(&*disk)?;
            records.retain(|record| record.as_ref().is_none_or(|it| it.ledger == ledger && it.is_stretch()));
            let marked = |record: Option<Record>| record.and_then(|it| Some((it.mark, it.stretch()?)));
            let stretches = wire::encode(&Vec::from_iter(records.into_iter().map(marked))).into();
            Ok(Box::new(CopyRead { to, question, stretches, next }))
        };
        self.copying.reading.push((to, ledger));
        host.spawn(Lane::Read, Box::new(move || Box::new(Finished::CopyRead(read()))));
    }

    /// Sends the page that has been `read`.
    pub(crate) fn send_copy(&mut self, host: &mut dyn Host, read: CopyRead) {
        let CopyRead { to, question, stretches, next } = read;
        self.copying.reading.retain(|&it| it != (to, question.ledger));
        Message::Copy(Box::new(CopyMessage::Page { question, stretches, next })).send(host, to);
    }
}
