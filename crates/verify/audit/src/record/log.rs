//! An append-only list of encoded entries, in segments that lie in memory or on disk.

use std::{
    borrow::Cow,
    fs::{self, File},
    io,
    marker::PhantomData,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use sb_protocol::wire;
use serde::{Serialize, de::DeserializeOwned};

use crate::files::{at, damaged};

/// A segment is the unit of work of one thread, and the most that it holds in memory at once.
const SEGMENT_BYTES: usize = 4 << 20;
/// A segment with no more room than this is full. Few entries are larger.
const SPARE_BYTES: usize = 16 << 10;
const EXTENSION: &str = "segment";

/// Entries, each after four little-endian bytes of length.
#[derive(Debug, Clone)]
enum Segment {
    Memory(Vec<u8>),
    /// Named after the hash of its contents, which shows damage and lets directories be merged.
    File(PathBuf),
}

/// Where an entry lies.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Location {
    segment: u32,
    offset: u32,
    length: u32,
}

#[derive(Debug, Clone)]
pub(crate) struct Log<T> {
    segments: Vec<Segment>,
    entry: PhantomData<fn() -> T>,
}

impl<T> Default for Log<T> {
    fn default() -> Self {
        Self { segments: Vec::new(), entry: PhantomData }
    }
}

impl<T: Serialize + DeserializeOwned> Log<T> {
    pub(crate) fn push(&mut self, entry: &T) {
        self.push_pieces(entry, &[]);
    }

    /// Adds an entry whose first fields are `head`, and whose others are encoded in `rest`.
    pub(crate) fn push_pieces(&mut self, head: &impl Serialize, rest: &[u8]) {
        if !matches!(self.segments.last(), Some(Segment::Memory(bytes)) if bytes.len() + SPARE_BYTES < SEGMENT_BYTES)
        {
            // Most records are small. One that has filled a segment is spared the copying as the next grows.
            let capacity = if self.segments.is_empty() { 0 } else { SEGMENT_BYTES };
            self.segments.push(Segment::Memory(Vec::with_capacity(capacity)));
        }
        let Some(Segment::Memory(bytes)) = self.segments.last_mut() else {
            unreachable!("it was just added")
        };
        let start = bytes.len();
        bytes.extend([0; 4]);
        postcard::to_io(head, &mut *bytes).expect("an entry is plain data");
        bytes.extend_from_slice(rest);
        let length = (bytes.len() - start - 4) as u32;
        bytes[start..start + 4].copy_from_slice(&length.to_le_bytes());
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.segments.extend(other.segments);
    }

    pub(crate) fn segment_count(&self) -> usize {
        self.segments.len()
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let size = |segment: &Segment| match segment {
            Segment::Memory(bytes) => bytes.len(),
            Segment::File(_) => 0,
        };
        self.segments.iter().map(size).sum()
    }

    /// Calls `visit` for each entry of one segment.
    pub(crate) fn read_segment(
        &self,
        segment: usize,
        mut visit: impl FnMut(Location, T) -> io::Result<()>,
    ) -> io::Result<()> {
        let bytes = self.segments[segment].bytes()?;
        let mut rest = &bytes[..];
        while let Some((length, after)) = rest.split_first_chunk() {
            let length = u32::from_le_bytes(*length);
            let offset = (bytes.len() - after.len()) as u32;
            let (entry, after) =
                after.split_at_checked(length as usize).ok_or_else(|| damaged("a cut entry"))?;
            visit(
                Location { segment: segment as u32, offset, length },
                wire::decode(entry).map_err(damaged)?,
            )?;
            rest = after;
        }
        Ok(())
    }

    pub(crate) fn get(&self, Location { segment, offset, length }: Location) -> io::Result<T> {
        match &self.segments[segment as usize] {
            Segment::Memory(bytes) => wire::decode(&bytes[offset as usize..][..length as usize]),
            Segment::File(path) => {
                let mut bytes = vec![0; length as usize];
                let read = File::open(path).and_then(|file| file.read_exact_at(&mut bytes, offset.into()));
                read.map_err(at(path))?;
                wire::decode(&bytes)
            }
        }
        .map_err(damaged)
    }

    /// Moves every segment that is not yet there into `folder`.
    pub(crate) fn save(&mut self, folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder).map_err(at(folder))?;
        for segment in &mut self.segments {
            if !matches!(segment, Segment::File(path) if path.parent() == Some(folder)) {
                let bytes = segment.bytes()?;
                let path = folder.join(file_name(&bytes));
                fs::write(&path, &bytes).map_err(at(&path))?;
                *segment = Segment::File(path);
            }
        }
        Ok(())
    }

    pub(crate) fn load(folder: &Path) -> io::Result<Self> {
        let files = fs::read_dir(folder).map_err(at(folder))?;
        let mut paths = files.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == EXTENSION));
        paths.sort();
        Ok(Self { segments: paths.into_iter().map(Segment::File).collect(), entry: PhantomData })
    }
}

impl Segment {
    fn bytes(&self) -> io::Result<Cow<'_, [u8]>> {
        match self {
            Self::Memory(bytes) => Ok(bytes.into()),
            Self::File(path) => {
                let bytes = fs::read(path).map_err(at(path))?;
                if !path.ends_with(file_name(&bytes)) {
                    return Err(at(path)(damaged("its contents do not match its name")));
                }
                Ok(bytes.into())
            }
        }
    }
}

fn file_name(bytes: &[u8]) -> String {
    format!("{}.{EXTENSION}", &blake3::hash(bytes).to_hex()[..32])
}
