//! The bundles that a restored network has lost, and that an owner's old replicas still have.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use sb_protocol::BundleId;

use super::Ownership;
use crate::NetworkFile;
use crate::admin::AdminError;
use crate::deploy::POLL;
use crate::deploy::recovery::save_list;

/// A replica cannot tell while it is applying entries.
const MAX_TRIES: usize = 10;

/// What an owner's ledger has applied since the cut of a restore, or in a link that was open then.
#[derive(Debug)]
pub struct LaterBundles {
    /// Oldest first.
    pub ids: Vec<BundleId>,
    /// Where they are saved with their signatures, one to a line, if there are any.
    pub file: Option<PathBuf>,
    /// False if the ledger's retention has pruned some.
    pub is_complete: bool,
}

impl Ownership {
    /// Refuses the `restored` network file unless it is of this network, and is from before this ledger joined.
    pub fn check_left_out(&self, restored: &NetworkFile) -> Result<()> {
        self.check_file(restored)?;
        let ledger = self.ledger();
        ensure!(restored.restored, "this network has not been restored");
        ensure!(
            !restored.is_owned(ledger),
            "this network has {ledger}: give the folder `owners/{ledger}` of its restore"
        );
        Ok(())
    }

    /// Asks the replicas from before the `restored` network for the bundles since `time_ms`. `None` if they have been replaced.
    pub async fn later_bundles(&self, restored: &NetworkFile, time_ms: u64) -> Result<Option<LaterBundles>> {
        if restored.operator_digest() == self.file.operator_digest() {
            return Ok(None);
        }
        let replicas = self.answers.values().flatten().filter_map(|it| it.role.replica.as_ref());
        let newest = replicas.max_by_key(|it| (it.generation, it.applied_index));
        let (admin, builders) =
            (self.folder.admin()?, Vec::from_iter(self.file.network.builders.iter().map(|it| it.name)));
        let Some(newest) = newest else { bail!("no old replica of {} answers", self.ledger()) };
        let mut tries = 1;
        let (bundles, is_complete) = loop {
            match admin.applied_since(newest.id, time_ms, builders.clone()).await {
                Err(AdminError::Refused(..)) if tries < MAX_TRIES => tokio::time::sleep(POLL).await,
                listed => {
                    break listed
                        .context("a replica lists them only if it runs a later release than 0.4.0")?;
                }
            }
            tries += 1;
        };
        let file = save_list(&self.folder, "split", self.ledger(), &bundles)?;
        Ok(Some(LaterBundles { ids: bundles.iter().map(|it| it.id).collect(), file, is_complete }))
    }
}
