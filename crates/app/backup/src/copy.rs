//! One try at copying every group from running archives, of which one in each set may be down or may lie.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Result, bail};
use bytes::Bytes;
use rayon::prelude::*;
use sb_archive::export::{ExportAnswer, ExportRequest, Listing};
use sb_archive::restore::{Catalogues, Cut, GroupLog, Kept, Source, Unrestorable};
use sb_host::HistoryObject;
use sb_node::NetworkFile;
use sb_protocol::{Keyring, Name, wire};
use sb_store::{FrameRange, Manifest as Checkpointed};

use crate::format::{GroupBackup, Manifest, Piece, StoredRun};
use crate::writer::Writer;
use crate::{OwnersShare, leavers, needed, pieces};

/// So many of each archive's newest checkpoints are tried.
const MAX_OFFERS: usize = 3;

pub(crate) struct Copy<'a, S> {
    pub(crate) file: &'a NetworkFile,
    pub(crate) sources: &'a [S],
    /// For the ledgers of other parties that the archives lack since a restore.
    pub(crate) shares: &'a BTreeMap<Name, OwnersShare>,
    pub(crate) base: Option<&'a Manifest>,
    pub(crate) writer: &'a Writer<'a>,
}

pub(crate) struct Copied {
    pub(crate) cut: Cut,
    pub(crate) groups: BTreeMap<Name, GroupBackup>,
    pub(crate) old_history: Vec<HistoryObject>,
}

impl<S: Source> Copy<'_, S> {
    pub(crate) fn run(&self) -> Result<Copied> {
        let catalogues = Catalogues::of(self.sources);
        let (mut holders, mut shares) = (BTreeMap::new(), BTreeMap::new());
        for group in self.file.network.groups() {
            match catalogues.holders(group, &self.keyring(group)) {
                found if !found.is_empty() => _ = holders.insert(group, found),
                _ if self.file.founding.contains(&group) => {}
                _ if self.shares.contains_key(&group) => _ = shares.insert(group, &self.shares[&group]),
                _ if self.file.awaits_consent(group) => bail!(
                    "{group} awaits its owner's consent, and the operator's folder has no intact `owners/{group}`: copy \
                     the one that the restore wrote there"
                ),
                _ => bail!("{}. See `superbuilder status`", catalogues.why_no_log(group)),
            }
        }
        let copied = holders.par_iter().map(|(&group, holders)| {
            self.copy_checkpoint(group, holders).map(|(log, pieces)| ((group, log), (group, pieces)))
        });
        let (mut logs, mut pieces): (BTreeMap<_, _>, BTreeMap<_, _>) = copied.collect::<Result<_>>()?;
        // Whatever the logs of the first round have heard was archived by then, so the second round brings it.
        for _round in 0..2 {
            let catalogues = Catalogues::of(self.sources);
            logs.par_iter_mut().try_for_each(|(&group, log)| self.read_log(group, log, &catalogues))?;
        }
        for (&group, share) in &shares {
            let log = share.log(self.file);
            pieces.insert(
                group,
                self.copy_frames(group, &log.checkpoint().manifest, |_, range| share.frames(range))?,
            );
            logs.insert(group, log);
        }
        let frames = |group, range| match shares.get(&group) {
            Some(share) => share.frames(range),
            None => Ok(confirmed(group, range, &Vec::from_iter(holders[&group].iter().map(|it| it.0)))?),
        };
        let cut = Cut::of(logs, &self.file.known(), |group, range| frames(group, range).ok())?;
        leavers::check(self.file, &cut)?;
        let old_history = needed::old_history(&cut, frames)?.needed;
        let groups = cut.groups.par_iter().map(|(&group, kept)| Ok((group, self.write_log(kept)?)));
        let mut groups: BTreeMap<_, _> = groups.collect::<Result<_>>()?;
        groups
            .iter_mut()
            .for_each(|(group, backup)| backup.pieces = pieces.remove(group).unwrap_or_default());
        Ok(Copied { cut, groups, old_history })
    }

    /// Copies the newest checkpoint whose frames a second archive has too.
    fn copy_checkpoint(&self, group: Name, holders: &[(&S, &Listing)]) -> Result<(GroupLog, Vec<Piece>)> {
        let mut newest = Vec::from_iter(holders.iter().map(|(_, listing)| listing.checkpoints.last()));
        newest.sort_by_key(|&index| Reverse(index));
        let shared = newest.get(1).copied().flatten();
        let offers = holders.iter().flat_map(|&(source, listing)| {
            listing.checkpoints.iter().rev().take(MAX_OFFERS).map(move |index| (source, index))
        });
        let mut offers = Vec::from_iter(offers);
        offers.sort_by_key(|&(_, index)| (Some(index) > shared, Reverse(index)));
        let sources = Vec::from_iter(holders.iter().map(|&(source, _)| source));
        if let [only] = sources[..]
            && self.file.archives.serving(group).is_some_and(|set| set.members.len() > 1)
        {
            tracing::warn!("only {} has {group}, so no second archive confirms its frames", only.name());
        }
        let mut failure = Unrestorable::NoLog(group).into();
        for (source, &index) in offers {
            let copied = source
                .checkpoint(group, &self.keyring(group), index)
                .map_err(anyhow::Error::from)
                .and_then(|checkpoint| {
                    let pieces = self.copy_frames(group, &checkpoint.manifest, |turn, range| {
                        let mut sources = sources.clone();
                        let first = turn % sources.len();
                        sources.rotate_left(first);
                        Ok(confirmed(group, range, &sources)?)
                    })?;
                    Ok((GroupLog::new(group, self.keyring(group), checkpoint), pieces))
                });
            match copied {
                Err(error) if error.is::<Unrestorable>() => failure = error,
                copied => return copied,
            }
        }
        Err(failure)
    }

    /// `read` is also told the place of the piece, by which it can spread its work.
    fn copy_frames(
        &self,
        group: Name,
        manifest: &Checkpointed,
        read: impl Fn(usize, FrameRange) -> Result<Bytes> + Sync,
    ) -> Result<Vec<Piece>> {
        let divide = |stream| pieces::divide(manifest.frames(stream)).map(move |frames| (stream, frames));
        let wanted = Vec::from_iter(manifest.stream_ids().flat_map(divide));
        let pieces = wanted.into_par_iter().with_max_len(1).enumerate().map(|(turn, (stream, frames))| {
            self.writer.write_piece(group, stream, frames.clone(), || {
                let ranges = manifest.ranges(stream, frames).map(|range| read(turn, range));
                Ok(ranges.collect::<Result<Vec<_>, _>>()?.concat())
            })
        });
        pieces.collect()
    }

    /// Reads on from the first archive that gives all that it says it has.
    fn read_log(
        &self,
        group: Name,
        log: &mut GroupLog,
        catalogues: &Catalogues<S>,
    ) -> Result<(), Unrestorable> {
        // Runs that end where those of the last backup did are not written again.
        let stored = self.base.and_then(|base| base.groups.get(&group)).map_or(&[][..], |base| &base.runs);
        let mut outcome = Err(Unrestorable::NoLog(group));
        let mut holders = catalogues.holders(group, &self.keyring(group));
        // The better of any two has all that is archived.
        if holders.len() > 2 && holders[0].0.is_slow() {
            holders.rotate_left(1);
        }
        for (source, Listing { holding, .. }) in holders {
            let (mut longer, last) = (log.clone(), holding.end().unwrap_or_default().index());
            outcome = stored.iter().try_for_each(|run| longer.read_to(source, run.last.min(last)));
            outcome = outcome.and_then(|()| longer.read_all(source, holding));
            if outcome.is_ok() {
                *log = longer;
                break;
            }
        }
        outcome
    }

    fn write_log(&self, Kept { log, index, .. }: &Kept) -> Result<GroupBackup> {
        let runs = log.runs().par_iter().map(|run| {
            Ok(StoredRun { last: run.end.end.index(), object: self.writer.write(&wire::encode(run))? })
        });
        let history = log.history_to(*index);
        Ok(GroupBackup {
            id: log.keyring().id(),
            checkpoint: self.writer.write(&log.checkpoint().manifest.encode())?,
            pieces: Vec::new(),
            runs: runs.collect::<Result<_>>()?,
            fence: log.fence,
            end: history.end(),
            mark: history.mark(),
        })
    }

    fn keyring(&self, group: Name) -> Keyring {
        self.file.network.keyring(group).expect("it is one of the network's")
    }
}

/// Frames that two of `sources` agree on, unless there is only one. A liar can make up their checksums, and
/// a restore would then refuse the backup.
fn confirmed<S: Source>(group: Name, range: FrameRange, sources: &[&S]) -> Result<Bytes, Unrestorable> {
    let (mut sources, mut failure) = (sources.to_vec(), Unrestorable::NoLog(group));
    sources.sort_by_cached_key(|source| source.is_slow());
    for (place, source) in sources.iter().enumerate() {
        failure = match source.frames(group, range) {
            Ok(frames) => {
                let (request, answer) =
                    (ExportRequest::Frames { group, range }, ExportAnswer::Frames(frames.clone()));
                if sources.len() == 1
                    || sources[place + 1..].iter().any(|other| other.agrees(request, &answer))
                {
                    return Ok(frames);
                }
                let problem = "no other archive has the same".into();
                Unrestorable::Damaged { origin: source.name(), group, part: range.to_string(), problem }
            }
            Err(error) => error,
        }
    }
    Err(failure)
}
