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

/// Which segments there must be. Only by this can one that is lost be told from one that was archived and dropped.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Inventory {
    pub(super) numbers: Vec<u64>,
    /// Those that have been begun since then have consecutive numbers from this one on.
    pub(super) next: u64,
}

impl Inventory {
    /// The numbers that are not `present`. One stands for each gap among the later ones.
    fn missing(&self, present: &BTreeMap<u64, u64>) -> Vec<u64> {
        let later = present.keys().filter(|&&number| number > self.next).map(|number| number - 1);
        self.numbers.iter().copied().chain(later).filter(|it| !present.contains_key(it)).collect()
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
    /// All segments, oldest first. One that is empty, or is missing by the `inventory`, [reads](Self::read) as damaged.
    pub(super) fn list(disk: &dyn Disk, inventory: Option<&Inventory>) -> io::Result<Vec<Self>> {
        let parse =
            |(file, bytes): (String, u64)| Some((file.strip_prefix(SEGMENT_PREFIX)?.parse().ok()?, bytes));
        let mut sizes = BTreeMap::from_iter(disk.list()?.into_iter().filter_map(parse));
        let missing = inventory.map(|it| it.missing(&sizes)).unwrap_or_default();
        sizes.extend(missing.into_iter().map(|number| (number, 0)));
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
        match read(disk, &self.file(), self.bytes) {
            Ok(bytes) => Ok(record::scan(&bytes, self.number as u32).collect()),
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
                Ok(vec![None])
            }
            Err(error) => Err(error),
        }
    }

    pub(super) fn remove(self, disk: &dyn Disk) -> io::Result<()> {
        disk.remove(&self.file())
    }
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
