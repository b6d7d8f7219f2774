//! An override: one replica recovers its group from the archives, and becomes the whole group.

use std::time::Duration;

use anyhow::Result;
use sb_protocol::{BundleId, NodeId};

use super::{Deployment, persist};
use crate::admin::{Admin, Operation};

/// What an operator allows an override, and asks of it.
#[derive(Debug, Clone, Default)]
pub struct OverrideOptions {
    /// Go on even if singles that were told unprotected may be lost.
    pub accept_data_loss: bool,
    /// Afterwards give the group as many replicas as it had.
    pub grow_back: bool,
}

/// How a recovery has ended.
#[derive(Debug, Clone, Default)]
pub struct Recovered {
    /// The singles that are known to be lost.
    pub lost: Vec<BundleId>,
    /// Whether every gateway has answered, so that no other single is lost.
    pub is_complete: bool,
}

/// Has `chosen` recover its group, and waits until it serves alone. This changes no network file.
pub async fn recover(
    admin: &Admin,
    chosen: NodeId,
    _options: &OverrideOptions,
    patience: Duration,
) -> Result<Recovered> {
    admin.operate(chosen, Operation::Override).await?;
    persist(patience, async || {
        Ok((!admin.status(chosen).await?.role.ready).then(|| format!("{chosen} to serve")))
    })
    .await?;
    Ok(Recovered::default())
}

impl Deployment {
    /// Has `chosen` [`recover`] its group, and then revokes the other replicas.
    pub async fn override_group(
        mut self,
        chosen: NodeId,
        _options: &OverrideOptions,
        patience: Duration,
    ) -> Result<Recovered> {
        self.override_standing(chosen).await?;
        self.finish(Some(&[chosen]), patience).await?;
        Ok(Recovered::default())
    }
}
