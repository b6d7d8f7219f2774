//! A group's committed log, from which any run or checkpoint can be made. A clone is a fork.

use std::{collections::BTreeMap, sync::Arc};

use sb_host::{Bytes, MemoryDisk};
use sb_protocol::{GroupKey, Hasher, Name, wire};
use sb_replica::{
    Checkpoint, Entry, Generation, Heard, Mark, Membership, Payload, Position,
    archive::{End, Request, Run, SignedEnd, SignedFence},
    probe::Progress,
};
use sb_store::{RecordLog, Store, StoreConfig, StreamId, Table};

pub(crate) const NETWORK: Name = Name::new("test");
pub(crate) const CASH: Name = Name::new("payments-0");
pub(crate) const FEES: Name = Name::new("payments-1");
/// Every recovery calls this lead forged.
pub(crate) const THIEF_LEAD: u64 = 666;

pub(crate) fn key(group: Name) -> GroupKey {
    GroupKey::from_secret(Hasher::new("key").name(group).finish().0)
}

fn members() -> Membership {
    Membership { index: 1, voters: [0].into(), ..Membership::default() }
}

#[derive(Clone)]
pub(crate) struct History {
    pub(crate) group: Name,
    entries: Vec<Entry>,
    /// By index.
    ends: Vec<End>,
    /// The frames before this entry were written by format 8.
    pub(crate) hashed_from: u64,
    /// With this entry, the group has logged their hashes.
    pub(crate) old_hashes_at: Option<u64>,
    /// Its checkpoints have dropped the records before this entry.
    pub(crate) pruned_below: u64,
}

/// A signed checkpoint, and the disk that has its frames.
pub(crate) struct Offer {
    pub(crate) checkpoint: Checkpoint,
    pub(crate) disk: Arc<MemoryDisk>,
}

impl History {
    /// It has a lead, has named its archives, and has some commands: ten entries in all.
    pub(crate) fn new(group: Name) -> Self {
        let mut history = Self {
            group,
            entries: Vec::new(),
            ends: vec![End::default()],
            hashed_from: 1,
            old_hashes_at: None,
            pruned_below: 0,
        };
        history.push(Payload::Lead(1));
        history.push(Payload::Archives { set: Name::new("archive-0"), is_binding: true });
        history.with('a', 8)
    }

    pub(crate) fn push(&mut self, payload: Payload) {
        let Position { term, index } = self.end().position;
        let position = Position { term: term.max(1), index: index + 1 };
        self.push_entry(Entry { position, previous_term: term, payload });
    }

    fn push_entry(&mut self, entry: Entry) {
        self.ends.push(self.end().then(&entry));
        self.entries.push(entry);
    }

    /// The same with so many more commands, each 200 times this letter.
    pub(crate) fn with(&self, letter: char, count: usize) -> Self {
        let mut longer = self.clone();
        (0..count).for_each(|_| longer.push(Payload::Command(vec![letter as u8; 200].into())));
        longer
    }

    pub(crate) fn with_lead(&self, lead: u64) -> Self {
        let mut longer = self.clone();
        longer.push(Payload::Lead(lead));
        longer
    }

    pub(crate) fn with_generation(&self, number: u64) -> Self {
        let generation = Generation {
            number,
            members: members(),
            forged: vec![THIEF_LEAD],
            commands: Vec::new(),
            is_restore: false,
        };
        let mut longer = self.clone();
        longer.push_entry(generation.into_entry(self.end().position, 0));
        longer.with_lead(1000 + number)
    }

    /// The same with an entry that has heard all of `other`.
    pub(crate) fn having_heard(&self, other: &Self) -> Self {
        let mark = Mark {
            progress: Progress { epoch: 0, position: other.end().position },
            lead: other.end().lead,
            fingerprint: Default::default(),
        };
        let mut longer = self.clone();
        longer.push(Payload::Heard {
            marks: vec![Heard {
                group: other.group,
                mark,
                signature: key(other.group).sign(&mark.digest(NETWORK, other.group)),
            }],
            archived: 0,
        });
        longer
    }

    pub(crate) fn up_to(&self, index: u64) -> Self {
        let index = index as usize;
        Self {
            group: self.group,
            hashed_from: self.hashed_from,
            old_hashes_at: self.old_hashes_at,
            pruned_below: self.pruned_below,
            entries: self.entries[..index].to_vec(),
            ends: self.ends[..=index].to_vec(),
        }
    }

    pub(crate) fn end(&self) -> End {
        *self.ends.last().unwrap()
    }

    pub(crate) fn index(&self) -> u64 {
        self.end().index()
    }

    pub(crate) fn passes_through(&self, end: End) -> bool {
        self.ends.get(end.index() as usize) == Some(&end)
    }

    pub(crate) fn signed_end(&self) -> SignedEnd {
        SignedEnd::new(self.end(), &key(self.group))
    }

    pub(crate) fn fence(&self) -> SignedFence {
        SignedFence::new(self.end().generation, &key(self.group))
    }

    pub(crate) fn run_after(&self, index: u64) -> Run {
        let index = index as usize;
        Run { after: self.ends[index], entries: self.entries[index..].to_vec(), end: self.signed_end() }
    }

    pub(crate) fn append_after(&self, index: u64) -> Request {
        Request::Append { fence: self.fence(), run: self.run_after(index), is_whole: true }
    }

    /// A checkpoint at its end. Each command is a record of its history, and sets one of a few keys.
    pub(crate) fn offer(&self) -> Offer {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = Store::create(disk.clone(), StoreConfig::TINY).unwrap();
        let mut records = RecordLog::open(&mut store, StreamId(0)).unwrap();
        let mut table = Table::<Bytes>::open(&mut store, StreamId(4)).unwrap();
        let (mut leads, mut heard) = (Vec::<(u64, Position)>::new(), BTreeMap::new());
        for (entry, end) in self.entries.iter().zip(&self.ends[1..]) {
            if end.index() == self.hashed_from {
                store.begin_hashing();
            }
            while let Some(range) =
                store.next_unhashed(None).filter(|_| self.old_hashes_at == Some(end.index()))
            {
                store.note_old_hashes(store.old_hasher(range)().unwrap());
            }
            for command in entry.payload.commands() {
                records.put(&mut store, end.index(), command.clone());
                table.set(&mut store, [end.index() as u8 % 4; 24], command.slice(..100));
                table.tidy(&mut store);
            }
            leads.pop_if(|(lead, _)| *lead == end.lead);
            leads.extend((end.lead != 0).then_some((end.lead, end.position)));
            heard.extend(entry.payload.heard().iter().map(|it| (it.group, *it)));
        }
        records.prune_below(&mut store, self.pruned_below);
        // The fields of a replica's own metadata, in order.
        let archival = (
            self.end(),
            Position::default(),
            true,
            0u64,
            heard,
            Vec::from_iter((self.end().generation > 0).then_some(THIEF_LEAD)),
            Position::default(),
            Vec::<()>::new(),
            Vec::<()>::new(),
        );
        let metadata = wire::encode(&(self.end().position, members(), leads, archival));
        let head = self.end().hash.0.repeat(1500);
        let manifest = store.checkpoint(metadata, head).run().unwrap().manifest().unwrap().clone();
        let unsigned = Checkpoint::new(manifest).unwrap();
        Offer { checkpoint: unsigned.sign(&key(self.group), &*disk, &Default::default()).unwrap().0, disk }
    }
}
