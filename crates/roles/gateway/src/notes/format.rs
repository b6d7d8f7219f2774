//! A gateway's data directory. Each file is a row of checksummed records.
//!
//! | name | contents |
//! | --- | --- |
//! | `gateway` | one [`Summary`], and from format 10 an [`Inventory`], each after the format's version. It is replaced whole. |
//! | `marks` | from format 10, the [marks](crate::stored_marks) of all groups. It is replaced whole. |
//! | `notes-NUMBER` | a segment: [`Record`]s of all ledgers, in the order in which they came |
//!
//! Every function here blocks.

use std::{collections::BTreeMap, io};

use sb_group::{Fence, KeptTail, Note, SignedMark};
use sb_host::{Bytes, Disk, Fatal};
use sb_protocol::{Name, wire};
use sb_replica::{FORMAT_VERSION, Stretch, record};
use serde::{Deserialize, Serialize};

const SUMMARY_FILE: &str = "gateway";
const SEGMENT_PREFIX: &str = "notes-";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) network: Name,
    pub(super) gateway: u16,
    pub(super) fences: BTreeMap<Name, Fence>,
    /// For each ledger, a mark beyond which no note is missing.
    pub(super) complete_after: BTreeMap<Name, SignedMark>,
    /// A record of its own, which a program of format 9 does not read.
    #[serde(skip)]
    pub(super) inventory: Option<Inventory>,
}

/// Which segments there must be, and how long. Only by this can a loss be told from what was archived and dropped.
/// It is written before a segment is dropped, and before one is begun.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Inventory {
    /// The durable bytes of each, by its number.
    pub(super) sizes: BTreeMap<u64, u64>,
    /// The number of the one that is being written, or is to be begun.
    pub(super) next: u64,
}

impl Inventory {
    /// The least sizes, by number, given those that are `present`. If it has missed the beginning of a segment,
    /// nothing shows where the one before that ended, which so counts as cut.
    fn least_sizes(&self, present: &BTreeMap<u64, u64>) -> Vec<(u64, u64)> {
        let unlisted = present.keys().filter(|&&number| number > self.next).map(|number| number - 1);
        let unlisted = unlisted.map(|number| (number, present.get(&number).map_or(1, |bytes| bytes + 1)));
        self.sizes.clone().into_iter().chain(unlisted).collect()
    }
}

impl Summary {
    /// `None` if it is missing or damaged.
    pub(super) fn read(disk: &dyn Disk) -> Result<Option<Self>, Fatal> {
        let bytes = read_file(disk, SUMMARY_FILE)?;
        let mut records = record::scan::<(u16, Bytes)>(&bytes, 0);
        match records.next().flatten() {
            Some((FORMAT_VERSION, summary)) => {
                let inventory = records
                    .next()
                    .map(|it| it.and_then(|(_, it)| wire::decode(&it).ok()).unwrap_or_default());
                Ok(wire::decode(&summary).ok().map(|summary| Self { inventory, ..summary }))
            }
            Some((version, _)) => Err(Fatal::Mismatch(format!(
                "the data directory is in format {version}, and this program reads format {FORMAT_VERSION}"
            ))),
            None => Ok(None),
        }
    }

    pub(super) fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut bytes = Vec::new();
        record::append(&mut bytes, 0, &(FORMAT_VERSION, Bytes::from(wire::encode(self))));
        if let Some(inventory) = &self.inventory {
            record::append(&mut bytes, 0, &(FORMAT_VERSION, Bytes::from(wire::encode(inventory))));
        }
        replace_file(disk, SUMMARY_FILE, &bytes)
    }
}

/// A [`Note`] of `ledger`, or a [`Stretch`] of its tail on the way to `mark`.
#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub(super) ledger: Name,
    pub(super) mark: SignedMark,
    /// Still encoded, since a start needs only the marks.
    pub(super) body: Bytes,
}

/// A note's body is a list of singles. A stretch follows this byte, which by itself is an empty list.
const BEFORE_STRETCH: u8 = 0;

impl Record {
    pub(super) fn of_note(ledger: Name, note: &Note) -> Self {
        Self { ledger, mark: note.mark, body: wire::encode(&note.singles).into() }
    }

    pub(super) fn of_stretch(ledger: Name, mark: SignedMark, stretch: &Stretch) -> Self {
        Self { ledger, mark, body: wire::encode(&(BEFORE_STRETCH, stretch)).into() }
    }

    pub(super) fn is_stretch(&self) -> bool {
        matches!(*self.body, [BEFORE_STRETCH, _, ..])
    }

    pub(super) fn note(&self) -> Option<Note> {
        Some(Note { mark: self.mark, singles: wire::decode(&self.body).ok()? })
    }

    /// How far the tail goes with this stretch.
    pub(super) fn kept(&self) -> Option<KeptTail> {
        Some(KeptTail::after(self.mark, &self.stretch()?))
    }

    pub(super) fn is_joined_by(&self, next: &Self) -> bool {
        self.kept().zip(next.stretch()).is_some_and(|(kept, stretch)| kept.is_joined_by(&next.mark, &stretch))
    }

    pub(super) fn stretch(&self) -> Option<Stretch> {
        wire::decode(self.body.get(1..)?).ok()
    }
}

/// The first so many bytes of a segment.
#[derive(Debug, Clone, Copy)]
pub(super) struct Extent {
    pub(super) number: u64,
    pub(super) bytes: u64,
}

impl Extent {
    /// All segments, oldest first. One that is empty, or is missing or cut by the `inventory`, [reads](Self::read) as damaged.
    pub(super) fn list(disk: &dyn Disk, inventory: Option<&Inventory>) -> io::Result<Vec<Self>> {
        let parse =
            |(file, bytes): (String, u64)| Some((file.strip_prefix(SEGMENT_PREFIX)?.parse().ok()?, bytes));
        let mut sizes = BTreeMap::from_iter(disk.list()?.into_iter().filter_map(parse));
        for (number, least) in inventory.map(|it| it.least_sizes(&sizes)).unwrap_or_default() {
            sizes.entry(number).and_modify(|bytes| *bytes = least.max(*bytes)).or_insert(least);
        }
        Ok(sizes.into_iter().map(|(number, bytes)| Self { number, bytes: bytes.max(1) }).collect())
    }

    fn file(self) -> String {
        format!("{SEGMENT_PREFIX}{:020}", self.number)
    }

    pub(super) fn encode(self, records: &[Record]) -> Vec<u8> {
        let mut bytes = Vec::new();
        records.iter().for_each(|it| record::append(&mut bytes, self.number as u32, it));
        bytes
    }

    /// Makes `bytes` durable after its end.
    pub(super) fn append(self, disk: &dyn Disk, bytes: &[u8]) -> io::Result<()> {
        disk.write(&self.file(), self.bytes, bytes)?;
        disk.sync(&self.file())?;
        if self.bytes == 0 { disk.sync_directory() } else { Ok(()) }
    }

    /// Its records, with `None` for each part that is damaged.
    pub(super) fn read(self, disk: &dyn Disk) -> io::Result<Vec<Option<Record>>> {
        let scan = |bytes: Vec<u8>| Vec::from_iter(record::scan(&bytes, self.number as u32));
        match read(disk, &self.file(), self.bytes) {
            Ok(bytes) => Ok(scan(bytes)),
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
                let left = read_file(disk, &self.file()).map(scan).unwrap_or_default();
                Ok(left.into_iter().chain([None]).collect())
            }
            Err(error) => Err(error),
        }
    }

    /// Makes durable what there is of it.
    pub(super) fn sync(self, disk: &dyn Disk) -> io::Result<()> {
        if disk.list()?.iter().any(|it| it.0 == self.file()) { disk.sync(&self.file()) } else { Ok(()) }
    }

    pub(super) fn remove(self, disk: &dyn Disk) -> io::Result<()> {
        disk.remove(&self.file())
    }
}

/// Such a failure passes once there is room, and harms nothing that was durable.
pub(super) fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Durably, and in one step.
pub(crate) fn replace_file(disk: &dyn Disk, file: &str, bytes: &[u8]) -> io::Result<()> {
    let draft = format!("{file}.draft");
    disk.remove(&draft)?;
    disk.write(&draft, 0, bytes)?;
    disk.sync(&draft)?;
    disk.rename(&draft, file)?;
    disk.sync_directory()
}

/// A file that is missing is empty.
pub(crate) fn read_file(disk: &dyn Disk, file: &str) -> io::Result<Vec<u8>> {
    let listed = disk.list()?.into_iter().find(|it| it.0 == file);
    listed.map_or(Ok(Vec::new()), |(_, length)| read(disk, file, length))
}

fn read(disk: &dyn Disk, file: &str, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    disk.salvage(file, 0, &mut bytes)?;
    Ok(bytes)
}
