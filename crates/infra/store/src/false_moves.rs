//! Checking a catalog against one's own bytes, with no access to the history store.

use std::io;

use sb_host::{Disk, NameObject};

use crate::moved::CATALOG;
use crate::{FrameRange, Manifest, Moved, StoreError};

impl Manifest {
    /// Whether any history has moved since an `earlier` checkpoint of the same log.
    pub fn has_moves_since(&self, earlier: &Self) -> bool {
        self.catalog_bytes() > earlier.catalog_bytes()
    }

    /// The first span that has moved since `earlier`, is not pruned, and whose bytes in that checkpoint have another
    /// `name` than the catalog gives. One that the `disk` does not have whole in `earlier` is passed over. Blocks.
    pub fn false_move(&self, earlier: &Self, disk: &dyn Disk, name: NameObject) -> io::Result<Option<Moved>> {
        let intact = |range: FrameRange| range.read_intact(disk);
        let read = |manifest: &Self, stream, offsets| match manifest.read_stream(stream, offsets, intact) {
            Err(StoreError::Disk(error)) => Err(error),
            read => Ok(read.ok().flatten()),
        };
        let new = read(self, CATALOG, earlier.catalog_bytes()..self.catalog_bytes())?.unwrap_or_default();
        let is_needed = |moved: Moved| {
            self.catalog(|range| intact(range).ok()).is_none_or(|it| it.needed.contains(&moved.object()))
        };
        let mut rest = &new[..];
        while let Some(moved @ Moved { span, .. }) = Moved::decode(&mut rest) {
            if let Some(bytes) = read(earlier, span.stream, span.start..span.end)?
                && name(&bytes)? != moved.object()
                && is_needed(moved)
            {
                return Ok(Some(moved));
            }
        }
        Ok(None)
    }

    fn catalog_bytes(&self) -> u64 {
        self.streams.get(CATALOG.index()).map_or(0, |it| it.end)
    }
}
