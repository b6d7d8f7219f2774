//! Hosts a ledger, builder or gateway on a real machine.

pub mod admin;
mod child;
mod config;
mod files;
mod network_file;
mod operator;
mod switches;
mod tls;

pub use child::{NodeProcess, die_with};
pub use config::{Listen, NodeConfig};
pub use files::SetupError;
pub use network_file::{Endpoint, NetworkFile};
pub use operator::{HostFolder, OperatorFolder};
pub use switches::{Peers, Strike, Switches};
pub use tls::{Credentials, Identity};
