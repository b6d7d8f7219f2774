//! Answers a replica that recovers its group: first the fence is made durable, and then the tail or the notes are shown by pages.

use std::io;

use sb_group::{Fence, NotesPage, RecoveryMessage, TailPage, Witness};
use sb_host::{Bytes, Disk, Host, Lane};
use sb_protocol::{Name, Network, NodeId, wire};
use serde::Serialize;

use super::{
    Notes,
    format::{Extent, Record},
    journal::WriteNumber,
};
use crate::gateway::Finished;

/// Each group has one at a time. The replica repeats any that is dropped.
pub(super) struct Question {
    from: NodeId,
    nonce: u64,
    page: u64,
    /// Otherwise it is about the notes.
    is_of_tail: bool,
    /// The write that has the fence, and all notes from before it. `None` once the page is being read.
    write: Option<WriteNumber>,
}

/// One segment's notes or stretches of `group`.
pub(crate) struct PageRead {
    group: Name,
    list: Bytes,
    /// The segment's number, if some of it could not be read.
    damaged: Option<u64>,
    next: Option<u64>,
}

impl Notes {
    /// Takes a message `from` a replica that recovers its group.
    pub(crate) fn hear_recovery(&mut self, network: &Network, from: NodeId, message: &RecoveryMessage) {
        let (nonce, fence, page, is_of_tail) = match *message {
            RecoveryMessage::AskNotes { nonce, fence, page } => (nonce, fence, page, false),
            RecoveryMessage::AskTail { nonce, fence, page } => (nonce, fence, page, true),
            _ => return,
        };
        let kept = self.fence(from.group);
        if self.questions.contains_key(&from.group)
            || kept != Some(fence) && !fence.is_signed_by(network, from.group)
        {
            return;
        }
        if kept.is_none_or(|it| it.generation < fence.generation) {
            self.journal.change_summary().fences.insert(from.group, fence);
        }
        self.questions.insert(
            from.group,
            Question { from, nonce, page, is_of_tail, write: Some(self.journal.covering_write()) },
        );
    }

    fn fence(&self, group: Name) -> Option<Fence> {
        self.journal.summary().fences.get(&group).copied()
    }

    pub(super) fn read_pages(&mut self, host: &mut dyn Host) {
        for (&group, question) in &mut self.questions {
            if question.write.take_if(|write| self.journal.is_durable(*write)).is_some() {
                let Question { page, is_of_tail, .. } = *question;
                let mut extents = self.journal.extents_of(group, page);
                let (extent, next, disk) =
                    (extents.next(), extents.next().map(|it| it.number), self.journal.disk.clone());
                let read = move || Ok(PageRead { next, ..read_page(&*disk, group, extent, is_of_tail)? });
                host.spawn(Lane::Read, Box::new(move || Box::new(Finished::PageRead(read()))));
            }
        }
    }

    /// Answers the question for which a page has been `read`.
    pub(crate) fn send_page(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        witness: &Witness,
        read: PageRead,
    ) {
        let PageRead { group, list, damaged, next } = read;
        // One that was dropped during the read is archived, or is accounted for already.
        if damaged.is_some_and(|number| self.journal.extents_of(group, number).any(|it| it.number == number))
        {
            self.journal.change_summary().complete_after.remove(&group);
            self.running_since.remove(&group);
        }
        let Question { from, nonce, page, is_of_tail, .. } =
            self.questions.remove(&group).expect("a page is read for a question");
        if is_of_tail {
            let page = TailPage { number: page, next, stretches: list };
            return RecoveryMessage::Tail { nonce, page }.send(host, from);
        }
        let page = NotesPage {
            number: page,
            next,
            notes: list,
            complete_after: self.journal.summary().complete_after.get(&group).copied(),
            running_since: self.running_since.get(&group).copied(),
            marks: witness.all(group).chain(self.archived.get(&group).map(|it| it.mark)).collect(),
            fence: self.fence(group).expect("a question comes with a fence"),
            revision: network.revision,
            gateways: network.gateways.clone(),
        };
        RecoveryMessage::Notes { nonce, page: Box::new(page) }.send(host, from);
    }
}

/// Blocks.
fn read_page(disk: &dyn Disk, group: Name, extent: Option<Extent>, is_of_tail: bool) -> io::Result<PageRead> {
    let mut records = extent.map_or(Ok(Vec::new()), |it| it.read(disk))?;
    records.retain(|record| {
        record.as_ref().is_none_or(|it| it.ledger == group && it.is_stretch() == is_of_tail)
    });
    let (list, is_whole) =
        if is_of_tail { encode(&records, Record::stretch) } else { encode(&records, Record::note) };
    Ok(PageRead { group, list, damaged: extent.filter(|_| !is_whole).map(|it| it.number), next: None })
}

/// The list of what `read` makes of the `records`, and whether none was damaged.
fn encode<T: Serialize>(records: &[Option<Record>], read: fn(&Record) -> Option<T>) -> (Bytes, bool) {
    let items = Vec::from_iter(records.iter().flatten().filter_map(read));
    (wire::encode(&items).into(), items.len() == records.len())
}
