//! Which objects of old history a network needs at a cut.

use anyhow::Result;
use bytes::Bytes;
use sb_archive::restore::{Cut, Unrestorable};
use sb_host::HistoryObject;
use sb_protocol::Name;
use sb_store::FrameRange;

/// By the groups' own catalogs and logs. `frames` reads those of their checkpoints.
pub(crate) fn old_history(
    cut: &Cut,
    frames: impl Fn(Name, FrameRange) -> Result<Bytes>,
) -> Result<Vec<HistoryObject>> {
    let mut objects = Vec::new();
    for (&group, kept) in &cut.groups {
        let (origin, part, problem) = ("the source".into(), "catalog".into(), "it is malformed".into());
        let mut failure = anyhow::Error::from(Unrestorable::Damaged { origin, group, part, problem });
        let needed = kept.needed_objects(|range| frames(group, range).map_err(|error| failure = error).ok());
        objects.extend(needed.ok_or(failure)?);
    }
    objects.sort_by_key(|object| object.hash);
    objects.dedup();
    Ok(objects)
}
