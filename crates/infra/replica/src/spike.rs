//! SPIKE. An archive keeps every group's committed log, and runs none of it.
//!
//! Left out: checkpoints and pruning (it keeps all from the founding, in memory too), checksums, bounds on
//! messages, and hearing the other archives after a start.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use sb_host::{Bytes, Channel, Disk, Done, Fatal, Host, Lane, Process};
use sb_protocol::{Hasher, Name, NodeId, wire};
use serde::{Deserialize, Serialize};

use crate::log::{Entry, Payload, Position};

/// The group name that all archives share.
pub const ARCHIVES: Name = Name::new("archive");
const JOURNAL: &str = "journal";
const COMPARE_MS: u64 = 1000;

/// The hash of a log, from that of the log before its last `entry`.
pub(crate) fn chain(before: u64, entry: &Entry) -> u64 {
    let hash = Hasher::new("log").number(before).bytes(&wire::encode(entry)).finish();
    u64::from_le_bytes(hash.0[..8].try_into().expect("eight bytes"))
}

/// Where an archive's copy of one log ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct End {
    pub(crate) generation: u64,
    pub(crate) position: Position,
    pub(crate) hash: u64,
}

impl End {
    const FOUNDED: Self = Self { generation: 0, position: Position::FOUNDED, hash: 0 };

    pub(crate) fn rank(&self) -> (u64, u64) {
        (self.generation, self.position.index)
    }

    fn with(self, entry: &Entry) -> Self {
        let generation =
            if let Payload::Members(members) = &entry.payload { members.generation } else { self.generation };
        Self { generation, position: entry.position, hash: chain(self.hash, entry) }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Committed entries, and the hash of the log that ends with them. With none, it only asks.
    Append { generation: u64, entries: Vec<Entry>, hash: u64 },
    /// Shuts out all earlier generations, and asks for the entries `after` that index.
    Fence { fence: (u64, u64), after: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToArchive {
    FromReplica { incarnation: u64, change: Change },
    Ends(Vec<(Name, End)>),
    FromArchive(Name, Change),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FromArchive {
    pub(crate) incarnation: u64,
    /// The generation, and the incarnation that it was granted to.
    pub(crate) fence: (u64, u64),
    pub(crate) end: End,
    pub(crate) entries: Option<Vec<Entry>>,
}

#[derive(Default)]
struct Kept {
    fence: (u64, u64),
    log: Vec<(Entry, End)>,
}

impl Kept {
    fn end(&self) -> End {
        self.log.last().map_or(End::FOUNDED, |it| it.1)
    }

    fn at(&self, index: u64) -> Option<End> {
        index.checked_sub(2).map_or(Some(End::FOUNDED), |place| Some(self.log.get(place as usize)?.1))
    }

    fn after(&self, index: u64) -> Vec<Entry> {
        self.log.iter().skip(index.saturating_sub(1) as usize).map(|it| it.0.clone()).collect()
    }

    /// Says whether anything has changed.
    fn take(&mut self, change: &Change) -> bool {
        let before = (self.fence, self.end());
        match change {
            &Change::Fence { fence, .. } if fence.0 > self.fence.0 => self.fence = fence,
            Change::Append { generation, entries, hash } if *generation >= self.fence.0 => {
                let Some(start) = entries.first().and_then(|it| self.at(it.previous().index)) else {
                    return false;
                };
                let ends = Vec::from_iter(entries.iter().scan(start, |end, entry| {
                    *end = end.with(entry);
                    Some(*end)
                }));
                let differs = ends.iter().any(|end| self.at(end.position.index).is_some_and(|it| it != *end));
                if ends.last().is_some_and(|end| end.hash != *hash)
                    || differs && *generation <= self.end().generation
                {
                    return false;
                }
                self.fence = self.fence.max((*generation, 0));
                for (entry, end) in entries.iter().zip(ends) {
                    if self.at(end.position.index) != Some(end) {
                        self.log.truncate(end.position.index as usize - 2);
                        self.log.push((entry.clone(), end));
                    }
                }
            }
            _ => {}
        }
        before != (self.fence, self.end())
    }
}

/// The archive role.
pub struct Archive {
    disk: Arc<dyn Disk>,
    peers: Vec<u16>,
    groups: BTreeMap<Name, Kept>,
    length: u64,
    unwritten: Vec<u8>,
    /// The batches that have been begun, and those that are durable.
    batches: (u64, u64),
    held: VecDeque<(u64, NodeId, Bytes)>,
    compare_at_ms: u64,
}

impl Archive {
    /// Starts on `disk`, beside these other archives.
    pub fn new(disk: Arc<dyn Disk>, peers: Vec<u16>) -> Result<Self, Fatal> {
        let length = disk.list()?.iter().find(|it| it.0 == JOURNAL).map_or(0, |it| it.1);
        let (mut bytes, mut groups) = (vec![0; length as usize], BTreeMap::<Name, Kept>::new());
        if length > 0 {
            disk.read(JOURNAL, 0, &mut bytes)?;
        }
        let mut rest = &bytes[..];
        while let Ok(((group, change), later)) = postcard::take_from_bytes::<(Name, Change)>(rest) {
            groups.entry(group).or_default().take(&change);
            rest = later;
        }
        let length = length - rest.len() as u64;
        let (unwritten, held) = Default::default();
        Ok(Self { disk, peers, groups, length, unwritten, batches: (0, 0), held, compare_at_ms: 0 })
    }

    fn take(&mut self, group: Name, change: &Change) {
        if self.groups.entry(group).or_default().take(change) {
            self.unwritten.extend(wire::encode(&(group, change)));
        }
    }

    fn send_once_durable(&mut self, to: NodeId, message: &impl Serialize) {
        let batch = self.batches.0 + u64::from(!self.unwritten.is_empty());
        self.held.push_back((batch, to, wire::encode(message).into()));
    }
}

impl Process for Archive {
    fn receive(&mut self, _: &mut dyn Host, from: NodeId, _: Channel, message: Bytes) {
        match wire::decode(&message) {
            Ok(ToArchive::FromReplica { incarnation, change }) => {
                self.take(from.group, &change);
                let kept = &self.groups[&from.group];
                let entries =
                    if let Change::Fence { after, .. } = change { Some(kept.after(after)) } else { None };
                let answer = FromArchive { incarnation, fence: kept.fence, end: kept.end(), entries };
                self.send_once_durable(from, &answer);
            }
            Ok(ToArchive::FromArchive(group, change)) if from.group == ARCHIVES => self.take(group, &change),
            Ok(ToArchive::Ends(ends)) if from.group == ARCHIVES => {
                for (group, theirs) in ends {
                    let Some(kept) = self.groups.get(&group).filter(|it| it.end().rank() > theirs.rank())
                    else {
                        continue;
                    };
                    let after = if kept.at(theirs.position.index) == Some(theirs) {
                        theirs.position.index
                    } else {
                        1
                    };
                    let End { generation, hash, .. } = kept.end();
                    let change = Change::Append { generation, entries: kept.after(after), hash };
                    self.send_once_durable(from, &ToArchive::FromArchive(group, change));
                }
            }
            _ => {}
        }
    }

    fn complete(&mut self, _: &mut dyn Host, done: Done) -> Result<(), Fatal> {
        (*done.downcast::<std::io::Result<()>>().expect("it has only one kind of job"))?;
        self.batches.1 += 1;
        Ok(())
    }

    fn advance(&mut self, host: &mut dyn Host) -> Result<u64, Fatal> {
        // One fsync covers all groups.
        if self.batches.0 == self.batches.1 && !self.unwritten.is_empty() {
            let (disk, offset, bytes) = (self.disk.clone(), self.length, std::mem::take(&mut self.unwritten));
            (self.length, self.batches.0) = (offset + bytes.len() as u64, self.batches.0 + 1);
            let write = move || -> std::io::Result<()> {
                disk.write(JOURNAL, offset, &bytes)?;
                disk.sync(JOURNAL)?;
                if offset == 0 { disk.sync_directory() } else { Ok(()) }
            };
            host.spawn(Lane::Log, Box::new(move || Box::new(write())));
        }
        if host.uptime_ms() >= self.compare_at_ms {
            self.compare_at_ms = host.uptime_ms() + COMPARE_MS;
            let ends =
                ToArchive::Ends(self.groups.iter().map(|(&group, kept)| (group, kept.end())).collect());
            for number in self.peers.clone() {
                self.send_once_durable(NodeId { group: ARCHIVES, number }, &ends);
            }
        }
        while let Some((_, to, message)) = self.held.pop_front_if(|it| it.0 <= self.batches.1) {
            host.send(to, Channel::Replication, message);
        }
        Ok(self.compare_at_ms)
    }
}
