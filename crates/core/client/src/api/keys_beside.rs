//! The API shows a network's later keys and its departures beside it, since programs for release 0.3.0 refuse any other field within it.

use std::mem::take;

use sb_protocol::{Departures, KeyChanges, Network};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub(super) struct Published {
    /// Its description. With `keyChanges`, that is all that is needed to check blocks and receipts.
    network: Network,
    /// Present once the key of a group has changed.
    #[serde(default, skip_serializing_if = "KeyChanges::is_empty")]
    key_changes: KeyChanges,
    /// Present once a ledger is closed or has left.
    #[serde(default, skip_serializing_if = "Departures::is_empty")]
    departures: Departures,
}

pub(super) fn serialize<S: Serializer>(network: &Network, serializer: S) -> Result<S::Ok, S::Error> {
    let mut network = network.clone();
    let (key_changes, departures) = (take(&mut network.key_changes), take(&mut network.departures));
    Published { network, key_changes, departures }.serialize(serializer)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Network, D::Error> {
    Published::deserialize(deserializer).map(|Published { network, key_changes, departures }| Network {
        key_changes,
        departures,
        ..network
    })
}
