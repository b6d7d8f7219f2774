//! Which objects of old history a network needs at a cut.

use anyhow::Result;
use bytes::Bytes;
use sb_archive::restore::{Cut, Unrestorable};
use sb_protocol::Name;
use sb_store::{Catalog, FrameRange};

/// By the groups' own catalogs and logs. `frames` reads those of their checkpoints.
pub(crate) fn old_history(cut: &Cut, frames: impl Fn(Name, FrameRange) -> Result<Bytes>) -> Result<Catalog> {
    let mut all = Catalog::default();
    for (&group, kept) in &cut.groups {
        let (origin, part, problem) = ("the source".into(), "catalog".into(), "it is malformed".into());
        let mut failure = anyhow::Error::from(Unrestorable::Damaged { origin, group, part, problem });
        let catalog = kept.catalog(|range| frames(group, range).map_err(|error| failure = error).ok());
        let Catalog { needed, pruned } = catalog.ok_or(failure)?;
        all.needed.extend(needed);
        all.pruned.extend(pruned);
    }
    all.needed.sort_by_key(|object| object.hash);
    all.needed.dedup();
    Ok(all)
}
