//! Which backup a restore takes. It never chooses between networks by itself.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use sb_archive::restore::Cut;
use sb_node::deploy::Setup;

use crate::format::{GivenUp, ManifestId};
use crate::repository::{Damage, Repository};
use crate::series::{self, Listed, numbers};
use crate::stored::Stored;
use crate::{Summary, given_up};

const HOW_TO_CHOOSE: &str =
    "Choose with --number: without --accept-data-loss, that only shows the backup's cut";

/// What the operator has said about the backup to restore.
#[derive(Debug, Clone, Default)]
pub struct Choice {
    /// Its number. Without one it is the newest, unless another network has a claim to be the live one.
    pub number: Option<u64>,
    /// How its manifest's name begins. Up to release 0.4.0, two networks could give their backups one number.
    pub manifest: Option<String>,
    /// The operator's folder, if one is at hand. It may know of a restore that the backups' place does not.
    pub operator: Option<PathBuf>,
}

type Opened = (Stored, Setup, Cut);

impl Choice {
    /// Reads all of the chosen backup but for its frames.
    pub(crate) fn open(&self, repository: Repository) -> Result<Opened> {
        let repository = Arc::new(repository);
        let (manifests, location) = (repository.manifests()?, &repository.location);
        ensure!(!manifests.is_empty(), "{location} holds no complete backup: none has a manifest");
        let mut twins = manifests.clone();
        twins.retain(|id| self.number.is_none_or(|number| id.number == number));
        let newest = twins.last().map(|id| id.number);
        let number =
            newest.with_context(|| format!("{location} holds only the backups {}", numbers(&manifests)))?;
        twins.retain(|id| {
            id.number == number && self.manifest.as_ref().is_none_or(|it| id.name().starts_with(it))
        });
        ensure!(!twins.is_empty(), "--manifest: backup {number} in {location} has no such manifest");
        let opened = latest_of(&repository, &twins, &manifests)?;
        if self.number.is_none() {
            check_undisputed(&repository, &opened, self.operator.as_deref())?;
        }
        Ok(opened)
    }
}

/// Backups of one network that overlapped share a number, which then means the one with the latest cut.
fn latest_of(repository: &Arc<Repository>, twins: &[ManifestId], all: &[ManifestId]) -> Result<Opened> {
    let (ManifestId { number, series, .. }, location) = (twins[0], &repository.location);
    let mut refusal = format!("backup {number} in {location} cannot be restored");
    if let Some(earlier) = all.iter().rfind(|it| it.number < number && it.series == series) {
        refusal += &format!(" (`--number {}` tries the one before)", earlier.number);
    }
    let (mut intact, mut damaged) = (Vec::new(), Vec::new());
    for &twin in twins {
        match Stored::read(repository, twin, refusal.clone()) {
            Ok(backup) => intact.push(backup),
            Err(error) if error.is::<Damage>() => damaged.push((twin, error)),
            Err(error) => return Err(error.context(refusal)),
        }
    }
    let reach = |cut: &Cut| (cut.time_ms(), cut.groups.values().map(|kept| kept.index).sum::<u64>());
    intact.sort_by_key(|(.., cut)| reach(cut));
    let Some((latest, setup, _)) = intact.last() else { return Err(damaged.remove(0).1.context(refusal)) };
    if twins.len() > 1 {
        let (authority, listed) = (setup.authority()?, Listed::read_all(repository, twins)?);
        let is_own = |id: &ManifestId| match listed.iter().find(|it| it.id == *id).and_then(|it| it.authority)
        {
            Some(known) => known == authority,
            None => id.series == latest.id.series,
        };
        if !twins.iter().all(is_own) {
            let cuts =
                intact.iter().map(|(it, _, cut)| format!("\n\n{}\n{}", it.id.name(), Summary::of(cut)));
            let errors = damaged.iter().map(|(id, error)| format!("\n\n{}\n{error:#}", id.name()));
            bail!(
                "networks that have gone separate ways each have a backup {number} in {location}. Compare these with \
                 what `backup` printed, and choose with --number {number} --manifest NAME:{}",
                String::from_iter(cuts.chain(errors))
            );
        }
    }
    damaged.iter().for_each(|(_, error)| tracing::warn!("another backup {number} is passed over: {error:#}"));
    Ok(intact.pop().expect("it has a last"))
}

/// Refuses the newest backup if another network holds what it lacks, or has given up what it holds.
fn check_undisputed(
    repository: &Repository,
    (stored, setup, cut): &Opened,
    operator: Option<&Path>,
) -> Result<()> {
    let (location, number, authority) = (&repository.location, stored.id.number, setup.authority()?);
    let rivals = series::rivals(repository, stored.id, authority, cut)?;
    ensure!(
        rivals.is_empty(),
        "{location} holds backups of networks that have gone separate ways since a restore. The newest is {number}, \
         which lacks some of what these hold: {}. {HOW_TO_CHOOSE}",
        numbers(&rivals)
    );
    let is_against = |note: &GivenUp| note.authority == authority && note.restored != number;
    let in_place =
        repository.given_up()?.into_iter().rfind(is_against).map(|it| (it, format!("{} there", it.path())));
    let in_folder = operator.map(given_up::noted_in).transpose()?.into_iter().flatten().rfind(is_against);
    let in_folder =
        in_folder.zip(operator).map(|(it, folder)| (it, given_up::file_in(folder).display().to_string()));
    let Some((note, path)) = in_place.or(in_folder) else { return Ok(()) };
    let source = match note.restored {
        GivenUp::FROM_ARCHIVES => "its network has been restored from archives".into(),
        restored => format!("backup {restored} has been restored"),
    };
    bail!(
        "the newest backup in {location} is {number}, but {source}, and {number} would bring back what that restore \
         gave up. {HOW_TO_CHOOSE}. If that restore was only a rehearsal, you can also remove {path}"
    )
}
