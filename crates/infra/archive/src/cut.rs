//! The greatest consistent cut of several groups' logs.
//!
//! Before each command, a leader logs how far it has heard each other group's log to go. A *cut* is one index
//! for each group. It is *consistent* if no group keeps an entry that has heard of one which another group
//! gives up. The whole network could have stopped at such a cut, so going on from it splits no bundle.
//!
//! Of any two consistent cuts, taking the higher index for each group gives a third. So one is the greatest.

use std::collections::BTreeMap;

use sb_protocol::Name;
use serde::{Deserialize, Serialize};

/// One group's entries rest, from some point on, on another group's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard {
    /// The index of the entry that logged it. For what a checkpoint has heard, that is the checkpoint's index.
    pub at: u64,
    /// The other group.
    pub group: Name,
    /// How far that group's log must go.
    pub index: u64,
}

/// What the cut needs to know of one group's log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSpan {
    /// The index of its last entry.
    pub last: u64,
    /// All that it has heard, in the order of the log.
    pub heard: Vec<Heard>,
}

/// The last index that each group keeps. What was heard of a group that is not among `logs` is ignored.
///
/// An index may lie before the checkpoint with which a log begins. That checkpoint is then of no use.
pub fn greatest_cut(logs: &BTreeMap<Name, LogSpan>) -> BTreeMap<Name, u64> {
    let mut cut: BTreeMap<Name, u64> = logs.iter().map(|(&group, log)| (group, log.last)).collect();
    // For each group, those that rest on it, with the most demanding last. Each is looked at once.
    let mut hearers = BTreeMap::<Name, Vec<(Name, Heard)>>::new();
    for (&hearer, log) in logs {
        log.heard.iter().for_each(|&heard| hearers.entry(heard.group).or_default().push((hearer, heard)));
    }
    hearers.values_mut().for_each(|list| list.sort_by_key(|(_, heard)| heard.index));
    let mut lowered: Vec<Name> = logs.keys().copied().collect();
    while let Some(group) = lowered.pop() {
        let Some(list) = hearers.get_mut(&group) else { continue };
        while let Some((hearer, heard)) = list.pop_if(|(_, heard)| heard.index > cut[&group]) {
            if heard.at <= cut[&hearer] {
                cut.insert(hearer, heard.at.saturating_sub(1));
                lowered.push(hearer);
            }
        }
    }
    cut
}
