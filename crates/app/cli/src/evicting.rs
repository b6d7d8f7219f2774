//! `superbuilder admin leave --even-if-down`, once the ledger is closed.

use std::time::Duration;

use anyhow::{Result, ensure};
use sb_node::OperatorFolder;
use sb_node::deploy::{BundlesAtRisk, Deployment, LostSingles, Override, RecoveryRefused, Unsettled};
use sb_protocol::{Name, NodeId};

use crate::output::{note, say};
use crate::overriding::Risks;

pub(crate) struct Eviction {
    pub(crate) ledger: Name,
    pub(crate) accept_data_loss: bool,
}

impl Eviction {
    /// Sees the ledger off in the safest way that is open: as it is, after a recovery, or else by consent.
    /// Returns the nodes that did not answer in the end.
    pub(crate) async fn finish(
        &self,
        deployment: Deployment,
        operator: &OperatorFolder,
        patience: Duration,
    ) -> Result<Vec<NodeId>> {
        let finish = async |deployment: Deployment| match deployment
            .finish(Some(&[NodeId { group: self.ledger, number: 0 }]), patience)
            .await
        {
            Err(error) if error.is::<Unsettled>() => Ok(None),
            finished => finished.map(Some),
        };
        if let Some(silent) = finish(deployment).await? {
            return Ok(silent);
        }
        if let Some(recovered) = self.recover(operator, patience).await?
            && let Some(silent) = finish(recovered).await?
        {
            return Ok(silent);
        }
        let mut deployment = Deployment::open(operator.clone()).await?;
        deployment.evict(self.ledger, patience, |at_risk| self.consent(at_risk)).await?;
        Ok(finish(deployment).await?.ok_or(Unsettled(self.ledger))?)
    }

    /// Returns the deployment if the ledger could be recovered from its archives.
    async fn recover(&self, operator: &OperatorFolder, patience: Duration) -> Result<Option<Deployment>> {
        let (ledger, mut deployment) = (self.ledger, Deployment::open(operator.clone()).await?);
        let Some(chosen) = deployment.replica_to_settle(ledger)? else { return Ok(None) };
        note!("{ledger} may have bundles to finalize, so {chosen} first recovers it from its archives.");
        let risks = Risks { accept_data_loss: self.accept_data_loss, forged: Vec::new() };
        let request = Override { chosen, grows_back: false, forged: &[], patience };
        let recovered =
            deployment.override_group(request, |lost: &LostSingles| risks.consent(ledger, lost)).await;
        match recovered.map_err(anyhow::Error::downcast) {
            Ok(_) => Ok(Some(deployment)),
            Err(Ok(RecoveryRefused(_, reason))) => {
                note!("{chosen} cannot recover {ledger}: {reason}");
                Ok(None)
            }
            Err(Err(error)) => Err(error),
        }
    }

    /// Lists the bundles that may be split, and refuses unless that is accepted.
    fn consent(&self, BundlesAtRisk { ids, file, has_kept_later_ones }: &BundlesAtRisk) -> Result<()> {
        let ledger = self.ledger;
        say!("Bundles that were applied, and whose parts {ledger} may never finalize: {}", ids.len())?;
        ids.iter().try_for_each(|id| say!("  {id}"))?;
        if let Some(file) = file {
            say!("They are kept in {}, with the signed decisions and votes.", file.display())?;
        }
        if *has_kept_later_ones {
            say!(
                "The list is INCOMPLETE: the owner has not consented to the restore, so any bundle after its cut stays \
                 applied on {ledger} alone. Only the owner still has those, and `superbuilder owner restore` lists them."
            )?;
        }
        ensure!(
            self.accept_data_loss,
            "nothing is given up yet, and {ledger} stays closed. Once it serves again, this command splits no bundle. \
             If it never will, add --accept-data-loss"
        );
        Ok(())
    }
}
