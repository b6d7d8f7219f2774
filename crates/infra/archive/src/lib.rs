//! An archive keeps groups' logs and checkpoints outside those groups, and executes nothing.

mod archive;
mod config;
pub mod cut;
pub mod export;
mod status;

pub use archive::Archive;
pub use config::{ArchiveConfig, Sizes};
pub use status::{ArchiveStatus, GroupStatus, Operation};
