//! The port's use of two of the rules for overload. Connections and memory are shared by the rule of space,
//! and work by a fair queue.

pub(super) mod call_queue;
pub(super) mod door;
pub(super) mod memory;
pub(super) mod places;
pub(super) mod processors;
pub(super) mod turns;
