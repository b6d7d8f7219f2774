//! The changes of keys that a gateway has missed while it was down.
//!
//! Clients check receipts by the keys that it gives out. It [asks](crate::homes) each ledger with a later revision for that,
//! and takes the keys from one that the operator has sealed. All else waits for the operator to give it the file.

use std::sync::Arc;

use sb_group::{Configuration, SealCheck};
use sb_protocol::Network;

#[derive(Default)]
pub(crate) struct LaterKeys {
    /// With none, no file is believed.
    pub(crate) seal_check: Option<SealCheck>,
    /// The latest revision that it has been given or shown.
    newest: Option<Arc<Configuration>>,
}

impl LaterKeys {
    /// Takes the gateway's own file.
    pub(crate) fn keep(&mut self, own: &Arc<Configuration>) {
        let is_superseded = |known: &Arc<Configuration>| {
            known.network.revision <= own.network.revision || !known.has_charters_of(own)
        };
        if self.newest.as_ref().is_none_or(is_superseded) {
            self.newest = Some(own.clone());
        }
    }

    /// Takes a file that another node has `shown`, which may hold anything.
    pub(crate) fn hear(&mut self, shown: &Arc<Configuration>) {
        if let (Some(known), Some(SealCheck(is_sealed))) = (&self.newest, &self.seal_check)
            && shown.network.revision > known.network.revision
            && shown.network.key_changes.extends(&known.network.key_changes)
            && is_sealed(shown)
            && shown.has_charters_of(known)
        {
            self.newest = Some(shown.clone());
        }
    }

    /// The gateway's `own` network, with the later keys of its groups.
    pub(crate) fn add_to(&self, mut own: Network) -> Network {
        if let Some(later) =
            self.newest.as_ref().map(|it| &it.network).filter(|it| it.revision > own.revision)
        {
            for (&group, changes) in &later.key_changes.0 {
                if own.group_id(group).is_some_and(|id| later.group_id(group) == Some(id)) {
                    own.key_changes.0.insert(group, changes.clone());
                }
            }
        }
        own
    }
}
