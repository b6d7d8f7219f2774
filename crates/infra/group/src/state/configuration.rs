//! The network as a group's log records it.
//!
//! A node's own copy of the network file may be old, and the node cannot know that. So a group decides
//! only by the copy in its log, and a leader that holds a newer file commits it before it serves.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use sb_protocol::format::{Format, since};
use sb_protocol::{
    ArchiveSets, Charters, Departures, HistorySettings, KeyChanges, Name, Network, PublicKey, sabotage::Bug,
};
use serde::{Deserialize, Serialize};

/// One revision of the network file, as one group is to see it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded")]
pub struct Configuration {
    /// What the group decides by.
    pub network: Arc<Network>,
    /// Whether the last builder group is only announced, and so may still be put off or withdrawn.
    pub has_announcement: bool,
    /// The whole file, as JSON. A replica that missed it needs the addresses and the archives in it.
    pub file: Bytes,
}

/// The binary form of a network lacks its key changes and departures, so those are read from the file.
#[derive(Deserialize)]
struct Encoded(Network, bool, Bytes);

impl From<Encoded> for Configuration {
    fn from(Encoded(mut network, has_announcement, file): Encoded) -> Self {
        // A file that cannot be read has yet to fail its seal.
        if let Ok(ArchivesInFile { network: Some(rest), .. }) = serde_json::from_slice(&file) {
            (network.key_changes, network.departures) = (rest.key_changes, rest.departures);
        }
        Self { network: Arc::new(network), has_announcement, file }
    }
}

/// The part of a network file that the roles read. The rest is the host's.
#[derive(Default, Serialize, Deserialize)]
struct ArchivesInFile {
    #[serde(default)]
    archives: ArchiveSets,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    history: Option<HistorySettings>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    format: Option<Numbered>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    restored: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    network: Option<OnlyInText>,
    #[serde(default, skip_serializing_if = "Charters::is_empty")]
    charters: Charters,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    round_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    owners: BTreeMap<Name, Owned>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct OnlyInText {
    #[serde(default)]
    key_changes: KeyChanges,
    #[serde(default, skip_serializing_if = "Departures::is_empty")]
    departures: Departures,
}

/// What tells the charters of another party's ledger apart.
#[derive(Serialize, Deserialize)]
struct Owned {
    number: u64,
    founding: Root,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Root {
    root: PublicKey,
}

#[derive(Serialize, Deserialize)]
struct Numbered {
    number: u16,
}

impl Configuration {
    /// For a host that needs no addresses.
    pub fn with_archives(network: Arc<Network>, archives: ArchiveSets) -> Self {
        let Network { key_changes, departures, .. } = Network::clone(&network);
        let rest = (!key_changes.is_empty() || !departures.is_empty())
            .then_some(OnlyInText { key_changes, departures });
        let file = serde_json::to_vec(&ArchivesInFile { archives, network: rest, ..Default::default() })
            .expect("its keys are strings")
            .into();
        Self { network, has_announcement: false, file }
    }

    /// The archives that its file lists. This parses the file, so keep the result.
    pub fn archives(&self) -> ArchiveSets {
        self.parts().archives
    }

    /// The same host's, with a history store.
    pub fn with_history(self, history: HistorySettings) -> Self {
        self.with_parts(ArchivesInFile { history: Some(history), ..self.parts() })
    }

    /// The same host's, switched to the format with this `number`.
    pub fn with_format(self, number: u16) -> Self {
        self.with_parts(ArchivesInFile { format: Some(Numbered { number }), ..self.parts() })
    }

    /// The same host's, with rounds of `round_ms`, or none if that is 0.
    pub fn with_round_ms(self, round_ms: u64) -> Self {
        self.with_parts(ArchivesInFile { round_ms: Some(round_ms).filter(|&it| it > 0), ..self.parts() })
    }

    /// The time between the starts of rounds, or 0 if a slot has one link that is decided at once. That is so with
    /// several builder groups, whose rounds would interleave. This parses the file, so keep the result.
    pub fn round_ms(&self) -> u64 {
        let parts = self.parts();
        let has_format = parts.format.is_some_and(|it| it.number >= since::ROUNDS);
        parts.round_ms.filter(|_| has_format && self.confirmed_builders() == 1).unwrap_or(0)
    }

    fn with_parts(&self, parts: ArchivesInFile) -> Self {
        Self { file: serde_json::to_vec(&parts).expect("its keys are strings").into(), ..self.clone() }
    }

    /// The history store of a builder group or of this `ledger`. Another party's has none, since it must not share the
    /// operator's. This parses the file, so keep the result.
    pub(crate) fn history(&self, ledger: Option<Name>) -> Option<HistorySettings> {
        let ArchivesInFile { history, owners, .. } = self.parts();
        history.filter(|_| ledger.is_none_or(|it| !owners.contains_key(&it)))
    }

    /// Whether its file says that the network has been restored. This parses the file, so keep the result.
    pub(crate) fn is_restored(&self) -> bool {
        self.parts().restored
    }

    /// A file comes here only once it has passed its seal. If it cannot be read even so, any guess at its format or its
    /// archives could lose data, so the node stops.
    fn parts(&self) -> ArchivesInFile {
        if self.file.is_empty() {
            return ArchivesInFile::default();
        }
        serde_json::from_slice(&self.file).unwrap_or_else(|error| {
            panic!("revision {} of the network file cannot be read: {error}", self.network.revision)
        })
    }

    /// The number of the format that it names.
    pub fn format_number(&self) -> u16 {
        self.parts().format.map_or(Format::FIRST, |it| it.number)
    }

    /// The format of a group whose log has come to the revision `logged`.
    pub(crate) fn format_by(logged: Option<&Self>) -> Format {
        let named = logged.and_then(|it| it.parts().format);
        Format::numbered(named.map_or(Format::FIRST, |it| it.number))
            .expect("a node stops before it takes in a format that it lacks")
    }

    /// Whether it is the same revision as `logged`, or a later one in which every id and vote means the same.
    /// Addresses do not count, since hosts may reach each other by different ones.
    pub(crate) fn may_follow(&self, logged: &Self) -> bool {
        let (network, earlier) = (&self.network, &logged.network);
        let has_same_meaning = network == earlier
            || Bug::any_planted([Bug::DecideByOwnFile, Bug::MoveReplica, Bug::ReleaseByOwnFile])
            || network.revision > earlier.revision
                && self.confirmed_builders() >= logged.confirmed_builders()
                && logged.has_its_groups_in(network);
        has_same_meaning && self.has_charters_of(logged)
    }

    /// Whether it has every step of the charters of `earlier`, the owners' too. A [`SealCheck`] cannot tell that, since it must also pass the
    /// revisions that an old key has sealed in its time. Both must have passed that check.
    pub fn has_charters_of(&self, earlier: &Self) -> bool {
        let (own, before) = (self.parts(), earlier.parts());
        let mut kept =
            earlier.network.ledgers.iter().filter(|it| self.network.group_id(it.name) == Some(it.id()));
        own.charters.extends(&before.charters)
            && kept.all(|it| match (own.owners.get(&it.name), before.owners.get(&it.name)) {
                (Some(own), Some(before)) => own.founding == before.founding && own.number >= before.number,
                (own, before) => own.is_none() && before.is_none(),
            })
    }

    /// Whether `later` has its ledgers and builder groups, each in the same place.
    pub fn has_its_groups_in(&self, later: &Network) -> bool {
        later.extends(&self.network, self.network.ledgers.len(), self.confirmed_builders())
    }

    fn confirmed_builders(&self) -> usize {
        self.network.builders.len().saturating_sub(self.has_announcement.into())
    }
}

/// Tells the operator's revisions from those that a stolen leader has made up. Its answer must depend on
/// the revision alone, and be the same on every replica of a group.
#[derive(Clone)]
pub struct SealCheck(pub Arc<dyn Fn(&Configuration) -> bool + Send + Sync>);

impl SealCheck {
    /// For a host whose revisions have no seals, such as a simulated one.
    pub fn accept_all() -> Self {
        Self(Arc::new(|_| true))
    }
}

impl From<Arc<Network>> for Configuration {
    /// For a host that needs no addresses.
    fn from(network: Arc<Network>) -> Self {
        Self { network, has_announcement: false, file: Bytes::new() }
    }
}
