//! What the worker that checks a bundle's signatures also finds out: whether its part passes the ledger's rules.

use std::sync::Arc;

use sb_execution::Rulebook;
use sb_group::{RowMaker, Sheet};
use sb_protocol::{CheckedBundle, Name, Network, Refusal};

use super::Context;

/// For each row of a sheet.
struct Passed(Vec<bool>);

pub(super) fn maker(rulebook: Rulebook, network: Arc<Network>, ledger: Name) -> RowMaker {
    Arc::new(move |sheet| {
        let passes = |it: &Arc<CheckedBundle>| rulebook.check_part(&network, &it.bundle, ledger).is_ok();
        sheet.rows(|| Passed(sheet.bundles().iter().map(passes).collect()));
    })
}

/// As [`Rulebook::check_part`], for a bundle that may be a `row` of a worker's sheet.
pub(super) fn check_part(
    cx: &Context,
    checked: &CheckedBundle,
    row: Option<(&Sheet, usize)>,
) -> Result<(), Refusal> {
    if row.is_some_and(|(sheet, at)| sheet.ready_rows().is_some_and(|Passed(passed)| passed[at])) {
        return Ok(());
    }
    cx.settings.rulebook.check_part(cx.network, &checked.bundle, cx.group)
}
