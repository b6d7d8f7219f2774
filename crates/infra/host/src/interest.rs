//! Lets abandoned work leave the queue of a connection that is behind.

use std::sync::{Arc, Weak};

/// A sender keeps this for as long as it wants its messages to arrive. See [`Host::send_while`](crate::Host::send_while).
#[derive(Debug, Default)]
pub struct Interest(Arc<()>);

/// What a host keeps with such a message.
#[derive(Debug, Clone)]
pub struct WeakInterest(Weak<()>);

impl Interest {
    /// For a host.
    pub fn downgrade(&self) -> WeakInterest {
        WeakInterest(Arc::downgrade(&self.0))
    }
}

impl WeakInterest {
    /// Whether the sender has dropped its [`Interest`].
    pub fn has_lapsed(&self) -> bool {
        self.0.strong_count() == 0
    }
}
