//! What archives say to each other, on `Channel::Replication`.

use std::collections::BTreeMap;

use sb_group::Configuration;
use sb_protocol::Name;
use sb_replica::{
    Transfer,
    archive::{Holding, Run, Wanted},
};
use serde::{Deserialize, Serialize};

use crate::cut::LogSpan;

/// From one archive to another.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Within a set, several times a second.
    Hello(Hello),
    /// Within a set.
    About(Name, Exchange),
    /// To the archives of other sets, for their consistent cut.
    Progress {
        /// That of the sender's network file.
        revision: u64,
        /// The logs that the sender keeps.
        logs: BTreeMap<Name, LogSummary>,
    },
    /// To an archive that has shown an older network file.
    Configuration(Configuration),
}

/// What the consistent cut needs to know of one log.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct LogSummary {
    /// How far it goes, and what it has heard.
    pub span: LogSpan,
    /// The leads of its group whose marks the operator has called forged.
    pub forged: Vec<u64>,
}

/// Says which incarnation runs, and what it has.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Hello {
    /// Names this message.
    pub stamp: Stamp,
    /// That of the last hello that the sender has had from the receiver.
    pub echo: Option<Stamp>,
    /// The incarnation of the receiver that the sender names in its reports.
    pub names: Option<u64>,
    /// That of the sender's network file.
    pub revision: u64,
    /// What is on the sender's disk.
    pub holdings: BTreeMap<Name, Holding>,
}

/// Names one hello.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// A random number that names one run of an archive, or the rest of it after a long pause.
    pub incarnation: u64,
    /// It rises with each hello.
    pub count: u64,
}

/// A request or an answer about one group's log or checkpoint.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Exchange {
    /// Asks for entries.
    WantEntries(Wanted),
    /// The answer. It has no run if the sender has no intact log there.
    Entries(Wanted, Option<Box<Run>>),
    /// About a checkpoint.
    Transfer(Transfer),
}
