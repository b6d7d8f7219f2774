//! An archive lets go of history that has moved only if its own bytes have the name that the group has logged.
//!
//! Behind a false name the history store has nothing. So the archive then takes no later checkpoint, and a restore
//! begins at one that still has that history.

use std::task::Poll;

use sb_host::Lane;
use sb_replica::archive::End;
use sb_store::Moved;

use super::Group;
use crate::{context::Context, job::News};

/// The pause after a false name. The source may have lied, and this archive's own memory may have erred.
const RETRY_FALSE_MS: u64 = 30_000;

#[derive(Default)]
pub(in crate::group) struct Moves {
    has_job: bool,
    /// The end of the checkpoint that the last job has checked, and what it found.
    verdict: Option<(End, Option<Moved>)>,
    pub(in crate::group) false_move: Option<Moved>,
    pub(super) retry_at_ms: u64,
}

impl Moves {
    pub(in crate::group) fn checked(&mut self, end: End, found: Option<Moved>) {
        (self.has_job, self.verdict) = (false, Some((end, found)));
    }
}

impl Group {
    /// Whether the target, whose frames are on the disk, may take the place of the newest checkpoint.
    pub(super) fn check_moves(&mut self, context: &mut Context) -> Poll<bool> {
        let target = self.fetcher.target.as_ref().expect("a download has a target");
        let newest = self.kept.newest().filter(|it| it.file.store == target.store);
        let newest = newest.and_then(|it| Some((it.file, &it.checkpoint.as_ref()?.manifest)));
        let newest = newest.filter(|(_, earlier)| target.checkpoint.manifest.has_moves_since(earlier));
        let Some(((file, earlier), name)) = newest.zip(context.shared.name_object) else {
            return Poll::Ready(true);
        };
        let (moves, end) = (&mut self.fetcher.moves, target.checkpoint.end());
        if let Some((_, found)) = moves.verdict.take().filter(|it| it.0 == end) {
            if let Some(moved) = found {
                tracing::warn!(node = %context.shared.id, group = %file.group, %moved.hash, "a leader has logged a false object");
                moves.retry_at_ms = context.now_ms + RETRY_FALSE_MS;
            }
            moves.false_move = found;
            return Poll::Ready(found.is_none());
        }
        if !std::mem::replace(&mut moves.has_job, true) {
            let (later, earlier) = (target.checkpoint.manifest.clone(), earlier.clone());
            context.spawn(Lane::Compute, move |disk| {
                Ok(News::CheckedMoves(end, later.false_move(&earlier, &file.store(disk), name)?))
            });
        }
        Poll::Pending
    }
}
