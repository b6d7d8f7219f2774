//! The words of the protocol.

mod name;
pub mod sabotage;
pub mod wire;

pub use name::{BadName, Name, NodeId};
