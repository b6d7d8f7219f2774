//! Fetching the history of a peer's checkpoint, while the machine already runs on its live state.
//!
//! It is one pass over what the checkpoint left out, so it ends however fast history grows, and it skips
//! what is pruned meanwhile. A read of what has not come yet fails as damage does, and never finds nothing.

use std::sync::Arc;

use sb_host::{Disk, Host, Lane};
use sb_protocol::NodeId;
use sb_store::{FrameRange, Gap, Manifest, Store, fetch};

use super::{StoreNews, download::Download, spawn};

/// So many ranges are looked for on the disk in one job, whenever fewer than that are on their way.
const STEP_RANGES: usize = 16;

pub(super) struct Backfill {
    pub(super) gap: Gap,
    /// Without its head.
    manifest: Manifest,
    unchecked: Box<dyn Iterator<Item = FrameRange> + Send>,
    /// Whether one of its jobs runs.
    pub(super) is_busy: bool,
}

impl Backfill {
    pub(super) fn new(gap: Gap, manifest: &Manifest) -> Self {
        let mut manifest = manifest.clone();
        manifest.head = Default::default();
        Self { unchecked: Box::new(gap.ranges(&manifest)), gap, manifest, is_busy: false }
    }

    /// `others` are the other members and the archives. What all of them lack is lost, and is not waited for.
    pub(super) fn advance(
        &mut self,
        host: &mut dyn Host,
        (disk, store): (&Arc<dyn Disk>, &Store),
        download: &Download,
        others: &[NodeId],
    ) {
        if self.is_busy || (download.ranges_pending() >= STEP_RANGES && !others.is_empty()) {
            return;
        }
        let needed = self.unchecked.by_ref().filter_map(|range| store.needs(range));
        let (disk, ranges): (_, Vec<_>) = (disk.clone(), needed.take(STEP_RANGES).collect());
        if !ranges.is_empty() && !others.is_empty() {
            self.is_busy = true;
            spawn(host, Lane::Store, move || Ok(StoreNews::Lacking(fetch::damage(&*disk, ranges)?)));
        } else if download.is_lacked_by_all(others) {
            self.is_busy = true;
            let (gap, manifest) = (self.gap.clone(), self.manifest.clone());
            spawn(host, Lane::Store, move || {
                gap.close(&*disk, &manifest)?;
                Ok(StoreNews::Backfilled)
            });
        }
    }
}
