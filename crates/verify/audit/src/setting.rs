//! The network on which a record was made, and what the check must allow for.

use std::{collections::BTreeMap, fs, io, ops::Range, path::Path, sync::Arc};

use sb_protocol::{Genesis, Name, Network, wire};
use serde::{Deserialize, Serialize};

use crate::{
    LedgerRecovery,
    files::{at, damaged},
};

/// The version of all the files in a saved directory.
const VERSION: u64 = 2;
const SETTING_FILE: &str = "setting.json";
const GENESIS_FILE: &str = "genesis.bin";

/// The network on which a record was made, and what the check must allow for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Setting {
    /// Its newest description.
    pub network: Arc<Network>,
    /// Its opening state.
    pub genesis: Arc<Genesis>,
    /// What is not a broken promise here.
    pub allowances: Allowances,
}

/// What is not a broken promise in a run. The default allows nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Allowances {
    /// How far two of the clients' clocks may differ. Zero if they are one clock.
    pub client_clocks_ms: u64,
    /// How far a group's time may differ from the clients'. It matters for expiry, and for how far a time may go back.
    pub group_clocks_ms: u64,
    /// The groups whose time may have been further off than that for a while. Only theirs may go back.
    #[serde(default)]
    pub wrong_times: Vec<WrongTime>,
    /// Clocks have been wrong, and nobody recorded when or how far. So any ledger's time may go back.
    #[serde(default)]
    pub unrecorded_clocks: bool,
    /// Each recovery of a ledger that may have told more than its archives had. No other override excuses anything.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recoveries: Vec<LedgerRecovery>,
    /// The time that each restore of the network gave up, from its cut until the restore, by the clients' clock.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restores_ms: Vec<Range<u64>>,
    /// When the operator began to close each of these ledgers, by the clients' clock. Any other that the network shows as
    /// closed may have been so all along.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub closings_ms: BTreeMap<Name, u64>,
    /// Some ledger's policy may have said *never*, or denied a sender.
    pub never_policy: bool,
    /// Clients that kept no record used the network too.
    pub other_clients: bool,
    /// Some blocks are of format 9, in which an EVM ledger listed its singles as they arrived, and gave `held` for a
    /// gap in nonces.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_format_9: bool,
    /// Some blocks may be from before format 11, and so from before the rules that it gave EVM ledgers. That holds for
    /// any record that does not say.
    #[serde(default = "yes")]
    pub before_format_11: bool,
    /// Some blocks may be from before format 12, when a raw transaction could land after any failure but a revert.
    /// That holds for any record that does not say.
    #[serde(default = "yes")]
    pub before_format_12: bool,
    /// All blocks are. So no failure but a revert is told again once its cause has gone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub all_before_format_12: bool,
    /// Parts may have landed in blocks that were still open, and singles before their cut. So an outcome proves no seal, and
    /// a read's `asOf` is only a lower bound. Set it if the network has had rounds at any time in the run.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_rounds: bool,
}

fn yes() -> bool {
    true
}

/// A period in which one group's time may have been wrong.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WrongTime {
    /// The group.
    pub group: Name,
    /// By the clients' clock.
    pub during_ms: Range<u64>,
    /// How far ahead at most, or if negative behind.
    pub ahead_ms: i64,
}

#[derive(Serialize, Deserialize)]
struct SettingFile {
    version: u64,
    allowances: Allowances,
    network: Arc<Network>,
}

impl Setting {
    /// Writes it into `directory`.
    pub fn save(&self, directory: &Path) -> io::Result<()> {
        let file = SettingFile {
            version: VERSION,
            allowances: self.allowances.clone(),
            network: self.network.clone(),
        };
        fs::create_dir_all(directory)
            .and_then(|()| fs::write(directory.join(GENESIS_FILE), wire::encode(&self.genesis)))
            .and_then(|()| fs::write(directory.join(SETTING_FILE), serde_json::to_vec_pretty(&file)?))
            .map_err(at(directory))
    }

    /// The one saved in `directory`, unless the directory is of another version.
    pub fn load(directory: &Path) -> io::Result<Self> {
        let path = directory.join(SETTING_FILE);
        let file = fs::read(&path).and_then(|bytes| SettingFile::parse(&bytes)).map_err(at(&path))?;
        let path = directory.join(GENESIS_FILE);
        let genesis = fs::read(&path).and_then(|bytes| wire::decode(&bytes).map_err(damaged));
        Ok(Self { network: file.network, genesis: genesis.map_err(at(&path))?, allowances: file.allowances })
    }
}

impl SettingFile {
    fn parse(bytes: &[u8]) -> io::Result<Self> {
        let mut json: serde_json::Value =
            serde_json::from_str(&sb_protocol::text::decode(bytes).map_err(damaged)?)?;
        if json["version"] != VERSION {
            let found = &json["version"];
            return Err(damaged(format!(
                "the record is of version {found}, and this program reads {VERSION}"
            )));
        }
        // Version 0.1 saved the times of overrides, which now excuse nothing.
        json["allowances"].as_object_mut().and_then(|allowances| allowances.remove("overrides"));
        Ok(serde_json::from_value(json)?)
    }
}
