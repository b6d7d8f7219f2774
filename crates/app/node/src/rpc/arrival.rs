//! A message that has come, and what it holds until the gateway has dealt with it.

use std::{sync::Arc, time::Instant};

use tokio::sync::OwnedSemaphorePermit;

/// Anything that is given back when it is dropped.
pub(super) type Held = Arc<dyn Send + Sync>;

/// How a call came.
#[derive(Clone)]
pub(super) struct Arrival {
    pub(super) at: Instant,
    /// It is given back once the gateway's thread has taken the call.
    pub(super) place_in_line: Option<Arc<OwnedSemaphorePermit>>,
    /// It is given back once the gateway has ended the call, even if the client has hung up before.
    pub(super) held: Option<Held>,
}

impl Arrival {
    pub(super) fn now() -> Self {
        Self { at: Instant::now(), place_in_line: None, held: None }
    }

    /// Has the call keep `more`, such as memory or a turn, for as long as the gateway works on it.
    pub(super) fn holding(self, more: impl Send + Sync + 'static) -> Self {
        Self { held: Some(Arc::new((self.held, more))), ..self }
    }
}

/// A message that has wholly come.
pub(super) struct Message {
    pub(super) text: Vec<u8>,
    pub(super) arrival: Arrival,
}

impl Message {
    pub(super) fn new(text: Vec<u8>) -> Self {
        Self { text, arrival: Arrival::now() }
    }

    pub(super) fn len(&self) -> usize {
        self.text.len()
    }

    /// Has it keep `place` until the gateway's thread has taken all its calls.
    pub(super) fn hold_in_line(&mut self, place: OwnedSemaphorePermit) {
        self.arrival.place_in_line = Some(Arc::new(place));
    }
}
