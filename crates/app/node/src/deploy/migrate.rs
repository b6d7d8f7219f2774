//! Reading an operator's folder of format 8.

use std::path::Path;

use anyhow::{Result, ensure};

use super::Estate;
use crate::files::InFile;

/// Format 8 revoked an overridden group's replicas first, and kept records by which to take that back.
pub(super) fn estate(mut table: toml::Table, path: &Path) -> Result<Estate> {
    let cut_short = table.remove("overrides");
    ensure!(
        cut_short.is_none_or(|it| it.as_table().is_some_and(toml::Table::is_empty)),
        "{} records an override that the previous release left unfinished: run its `admin finish` first",
        path.display()
    );
    // These were carried out. Their old replicas are among those that are leaving, if they have not been seen off.
    table.remove("told");
    Ok(table.try_into().in_file(path)?)
}
