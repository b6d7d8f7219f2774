//! Questions about a log, to another archive or to this one's own disk.

use std::{collections::BTreeMap, task::Poll};

use sb_host::{Channel, Lane};
use sb_protocol::{Keyring, NodeId};
use sb_replica::{
    Entry, Pace, Tries,
    archive::{End, Run, Wanted},
};

use crate::{
    context::Context,
    disk::Kept,
    job::{News, Ticket},
    message::Exchange,
};

const MAX_TRIES: usize = 4;

/// A question is forgotten once its time is up, so whoever has asked it may simply drop its ticket.
#[derive(Default)]
pub(super) struct Queries {
    open: BTreeMap<Ticket, Query>,
    last: Ticket,
    /// The jobs that read this archive's own log.
    reads: usize,
    pace: Pace,
}

struct Query {
    source: u16,
    wanted: Wanted,
    tries: Tries,
    ask_at_ms: u64,
    answer: Option<Box<Run>>,
}

/// No more are begun while a disk that hangs has left so many unfinished.
const MAX_READS: usize = 8;

impl Queries {
    /// Asks the archive `source` at the next [`Self::advance`].
    pub(super) fn ask(&mut self, source: u16, wanted: Wanted) -> Ticket {
        self.last.0 += 1;
        self.open
            .insert(self.last, Query { source, wanted, tries: Tries::default(), ask_at_ms: 0, answer: None });
        self.last
    }

    /// Asks for the hash at `index`.
    pub(super) fn ask_end(&mut self, source: u16, index: u64) -> Ticket {
        self.ask(source, Wanted { after: index, up_to: index })
    }

    /// The same, but joins an equal question that has yet to be put. Many witnesses show one mark at once, and a read
    /// that finds no room waits out its whole time. The ticket is only for [`Self::end`].
    pub(super) fn ask_end_together(&mut self, source: u16, index: u64) -> Ticket {
        let wanted = Wanted { after: index, up_to: index };
        let is_equal =
            |query: &Query| (query.source, query.wanted, query.tries.count()) == (source, wanted, 0);
        let joined = self.open.iter().find(|(_, query)| is_equal(query)).map(|(&ticket, _)| ticket);
        joined.unwrap_or_else(|| self.ask(source, wanted))
    }

    /// The entries, which the group has signed. `None` if the source lacks them, lies or is silent.
    pub(super) fn take(&mut self, ticket: Ticket) -> Poll<Option<Box<Run>>> {
        self.end(ticket).map(|_| self.open.remove(&ticket)?.answer)
    }

    /// Where that answer begins.
    pub(super) fn end(&self, ticket: Ticket) -> Poll<Option<End>> {
        match self.open.get(&ticket).map(|query| &query.answer) {
            Some(Some(run)) => Poll::Ready(Some(run.after)),
            Some(None) => Poll::Pending,
            None => Poll::Ready(None),
        }
    }

    /// Takes another archive's answer.
    pub(super) fn hear(
        &mut self,
        keyring: &Keyring,
        from: NodeId,
        wanted: Wanted,
        run: Option<Box<Run>>,
        now_ms: u64,
    ) {
        let is_open =
            |query: &Query| (query.source, query.wanted) == (from.number, wanted) && query.answer.is_none();
        if let Some((&ticket, query)) = self.open.iter().rfind(|(_, query)| is_open(query)) {
            let bytes = run.iter().flat_map(|run| &run.entries).map(Entry::bytes).sum();
            self.pace.learn(&query.tries, from, bytes, now_ms);
            self.answer(
                ticket,
                run.filter(|run| run.after.index() == wanted.after && run.is_signed(keyring)),
            );
        }
    }

    /// Takes the answer from this archive's own disk.
    pub(super) fn read(&mut self, ticket: Ticket, run: Option<Box<Run>>) {
        self.reads -= 1;
        self.answer(ticket, run);
    }

    fn answer(&mut self, ticket: Ticket, run: Option<Box<Run>>) {
        if let Some(query) = self.open.remove(&ticket).filter(|_| run.is_some()) {
            self.open.insert(ticket, Query { answer: run, ..query });
        }
    }

    pub(super) fn advance(&mut self, context: &mut Context, kept: &Kept) {
        let (now_ms, own) = (context.now_ms, context.shared.id.number);
        self.open.retain(|&ticket, query| {
            let (source, wanted, tries) = (query.source, query.wanted, query.tries.count());
            if query.answer.is_none() && query.tries.wait_for_link(context.host, Channel::Replication) {
                query.ask_at_ms = now_ms + context.patience_ms(self.pace.timeout_ms(&query.tries));
            }
            if now_ms < query.ask_at_ms {
                return true;
            } else if tries == MAX_TRIES || source != own && !context.shared.peers.is_heard(now_ms, source) {
                return false;
            }
            query.tries.add(context.peer(source), now_ms);
            query.ask_at_ms = now_ms + context.patience_ms(self.pace.timeout_ms(&query.tries));
            if source != own && query.answer.is_none() {
                context.send(context.peer(source), Exchange::WantEntries(wanted));
            } else if source == own && tries == 0 && self.reads < MAX_READS {
                self.reads += 1;
                let read = kept.read(context.group, wanted, context.shared.sizes.message_bytes);
                context.spawn(Lane::Read, move |disk| Ok(News::Read(ticket, read.run(disk)?)));
            }
            true
        });
    }
}
