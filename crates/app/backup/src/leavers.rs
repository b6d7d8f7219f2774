//! The ledgers that have left by the operator's folder, and may not have at a cut.
//!
//! A ledger leaves with its parts of all bundles, so no other group may go back to before the builder groups were done
//! with it, unless it goes back too.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use sb_archive::restore::Cut;
use sb_node::NetworkFile;
use sb_protocol::{Departure, Name};

/// A ledger that has left by the network file, and not by every builder group's log.
pub(crate) struct LateLeaver {
    pub(crate) ledger: Name,
    /// Whether they all have it as closed. They may then have been done with it.
    pub(crate) is_closed: bool,
    /// Whether no log has it as having left, which could not be taken back.
    pub(crate) can_return: bool,
}

pub(crate) fn late(file: &NetworkFile, cut: &Cut) -> Vec<LateLeaver> {
    let (network, seal_check) = (&file.network, file.known().seal_check);
    let logged =
        cut.groups.iter().filter_map(|(&group, kept)| Some((group, kept.last_revision(&seal_check)?)));
    let logged = Vec::from_iter(logged);
    let judge = |ledger| {
        let steps = logged.iter().map(|(group, it)| (*group, it.network.departures.0.get(&ledger).copied()));
        let of_builders = steps.clone().filter(|&(group, _)| network.builder(group).is_some());
        let least = of_builders.map(|(_, step)| step).min().flatten();
        let can_return = steps.clone().all(|(_, step)| step != Some(Departure::Left));
        (least != Some(Departure::Left)).then_some(LateLeaver {
            ledger,
            is_closed: least.is_some(),
            can_return,
        })
    };
    network.all_groups().filter(|&it| network.departures.has_left(it)).filter_map(judge).collect()
}

/// Refuses a `cut` from before a leaver was closed. Returns the leavers that were closed there, and had yet to leave.
pub(crate) fn check(file: &NetworkFile, cut: &Cut) -> Result<BTreeSet<Name>> {
    let late = late(file, cut);
    if let Some(LateLeaver { ledger, .. }) = late.iter().find(|it| !it.is_closed) {
        bail!(
            "{ledger} has left the network, and a builder group's log is from before it was closed. The other ledgers \
             would lose their parts of its last bundles: use archives that are all of one time, or a backup"
        );
    }
    Ok(late.iter().map(|it| it.ledger).collect())
}
