//! A replica that began at a peer's checkpoint, or whose older log is damaged, fetches the [tail](super::tail) before that.
//!
//! Otherwise replacing the replicas one by one would leave none that can give a gateway the whole tail.

use std::collections::BTreeSet;

use sb_host::Host;

use crate::{Entry, Position, Standing, consensus::Consensus, message::Message};

/// An unanswered question goes to another peer after this long.
const REPEAT_MS: u64 = 1000;

/// A request for the entries up to the log's base.
#[derive(Default)]
pub(super) struct Question {
    base: Position,
    attempts: usize,
    ask_at_ms: u64,
    /// The peers that have said that they lack them.
    lacking: BTreeSet<u16>,
}

impl Consensus {
    /// Whether a peer may yet give it more of the tail's start.
    pub(crate) fn fetches_start_of_tail(&self) -> bool {
        !self.sources_of_tail().is_empty()
    }

    fn sources_of_tail(&self) -> Vec<u16> {
        let Some(question) = &self.archiving.tail_question else { return Vec::new() };
        let sound = self.peers.iter().filter(|&(&number, peer)| {
            self.members.contains(number)
                && self.may_work_with(number)
                && peer.recent_report(self.turn_at_ms).is_some_and(|it| it.standing == Standing::Good)
        });
        sound.map(|(&number, _)| number).filter(|it| !question.lacking.contains(it)).collect()
    }

    fn start_of_tail(&self) -> u64 {
        self.archival.archived.max(Position::FOUNDED.index)
    }

    pub(in crate::consensus) fn fetch_start_of_tail(&mut self, host: &mut dyn Host) {
        let (log, most_bytes) = (self.log(), self.config.unarchived_log_bytes);
        let (base, kept_bytes) =
            (log.base(), log.bytes_after(0) - log.bytes_after(self.local.checkpoint.index()));
        // It stops short of the bound, or it would fetch again what it has just dropped.
        let is_wanted = self.has_tail()
            && self.archival.is_bound
            && self.standing() == Standing::Good
            && base.index > self.start_of_tail()
            && kept_bytes < most_bytes - most_bytes / 16;
        self.archiving.tail_question.take_if(|it| !is_wanted || it.base != base);
        if !is_wanted {
            return;
        }
        self.archiving.tail_question.get_or_insert(Question { base, ..Question::default() });
        let sources = self.sources_of_tail();
        if let Some(question) = &mut self.archiving.tail_question
            && host.uptime_ms() >= question.ask_at_ms
            && let Some(place) = question.attempts.checked_rem(sources.len())
        {
            (question.attempts, question.ask_at_ms) = (question.attempts + 1, host.uptime_ms() + REPEAT_MS);
            Message::WantEntries(base).send(host, self.config.id, sources[place]);
        }
    }

    /// Takes the `entries` up to the position that was `wanted`, newest first.
    pub(in crate::consensus) fn hear_start_of_tail(
        &mut self,
        host: &mut dyn Host,
        from: u16,
        wanted: Position,
        entries: &[Entry],
    ) {
        let (is_source, start) = (self.sources_of_tail().contains(&from), self.start_of_tail());
        let Some(question) =
            self.archiving.tail_question.as_mut().filter(|it| is_source && it.base == wanted)
        else {
            return;
        };
        question.lacking.insert(from);
        question.ask_at_ms = 0;
        for entry in entries.iter().take_while(|it| it.position.index > start) {
            if entry.position == self.log().base() {
                self.raft.raft_log.store.put_first(entry.clone());
                self.writer.append(entry.clone());
            }
        }
        self.fetch_start_of_tail(host);
    }
}
