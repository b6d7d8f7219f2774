//! Where a network file may put old history.

use std::net::IpAddr;

use sb_history::Location;
use sb_protocol::HistorySettings;
use sb_protocol::format::since;

use crate::NetworkFile;

impl NetworkFile {
    /// What holds for every file, including those of earlier releases.
    pub(crate) fn check_history(&self) -> Result<(), String> {
        let Some(HistorySettings { store, mirror, .. }) = &self.history else { return Ok(()) };
        let store: Location = store.parse().map_err(|why| format!("`history.store`: {why}"))?;
        let Some(mirror) = mirror else { return Ok(()) };
        if self.format_number() < since::HISTORY_MIRROR {
            return Err("`history.mirror` comes with format 10: give it to `admin switch-format`".into());
        }
        if store.fails_with(&mirror.parse().map_err(|why| format!("`history.mirror`: {why}"))?) {
            return Err("`history.mirror` must not share a bucket or a folder with `history.store`".into());
        }
        Ok(())
    }

    /// [`check_choice`], for a file whose `[history]` or format an operator has just changed.
    pub(crate) fn check_new_history(&self) -> Result<(), String> {
        self.check_history()?;
        let is_trial = are_one_machine(self.nodes.values().map(|it| it.address.as_str()));
        self.history.iter().try_for_each(|history| check_choice(history, !is_trial))
    }
}

/// Whether hosts with these `addresses` are a trial on one machine, where no two places fail apart.
pub(crate) fn are_one_machine<'a>(mut addresses: impl Iterator<Item = &'a str>) -> bool {
    addresses
        .all(|address| address == "localhost" || address.parse().is_ok_and(|it: IpAddr| it.is_loopback()))
}

/// Whether an operator may choose these places for a deployment.
pub(crate) fn check_choice(history: &HistorySettings, needs_mirror: bool) -> Result<(), String> {
    for (place, key) in history.places().zip(["store", "mirror"]) {
        if !place.starts_with('/') && !place.contains("://") {
            return Err(format!(
                "`history.{key}` must be s3://BUCKET/PREFIX, or the whole path of a folder that all hosts share"
            ));
        }
    }
    if needs_mirror && history.mirror.is_none() {
        return Err(format!(
            "{} would hold the only copy of old history, so `history.mirror` must name a second bucket or folder",
            history.store
        ));
    }
    Ok(())
}
