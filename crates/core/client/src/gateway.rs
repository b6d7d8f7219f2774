//! Keeps a working connection to one URL.
//!
//! The URL may be a proxy's, with a frozen gateway and a sound one behind it. Only a new connection can reach the other.

use std::{
    sync::{
        Mutex as SyncMutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

use crate::{
    CallError, Connection, TlsConfig,
    api::{Method, Ping},
};

/// A call that is silent for so long leads to a ping, and a ping or a handshake to another connection.
const SILENCE: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Gateway {
    url: String,
    connection: Mutex<Option<Connection>>,
    /// When the last probe ended. It is locked during one, so that many silent calls share it.
    probed_at: Mutex<Option<Instant>>,
    /// Why its last call got no answer, if it got none.
    trouble: SyncMutex<Option<String>>,
}

impl Gateway {
    pub(crate) fn new(url: String) -> Self {
        Self { url, connection: Mutex::default(), probed_at: Mutex::default(), trouble: None.into() }
    }

    /// Where it is, and why its last call got no answer.
    pub(crate) fn trouble(&self) -> Option<String> {
        // What comes before an `@` is a password.
        let place = self.url.rsplit('@').next().unwrap_or_default();
        Some(format!("{place}: {}", self.trouble.lock().expect("nothing panics while it is held").as_ref()?))
    }

    /// `None` if there is no connection, so that nothing was sent. Each time it is sent it counts as `unanswered`.
    pub(crate) async fn call<M: Method>(
        &self,
        call: &M,
        tls: Option<&TlsConfig>,
        unanswered: &AtomicUsize,
    ) -> Option<Result<M::Output, CallError>> {
        let mut connection = self.connection(tls).await?;
        let ask = |connection: Connection| async move {
            unanswered.fetch_add(1, Relaxed);
            let answer = connection.call(call).await;
            unanswered.fetch_sub(1, Relaxed);
            answer
        };
        // An earlier attempt goes on, since its connection may only be slow.
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(ask(connection.clone()));
            tokio::select! {
                biased;
                Some(answer) = attempts.next() => {
                    self.note(answer.as_ref().err());
                    return Some(answer);
                }
                newer = self.successor(&connection, tls) => connection = newer,
            }
        }
    }

    async fn connection(&self, tls: Option<&TlsConfig>) -> Option<Connection> {
        let mut connection = self.connection.lock().await;
        if !connection.as_ref().is_some_and(Connection::is_open) {
            *connection = self.open(tls).await;
        }
        connection.clone()
    }

    /// Begins one handshake after another, until one of them ends.
    async fn open(&self, tls: Option<&TlsConfig>) -> Option<Connection> {
        let mut handshakes = FuturesUnordered::new();
        loop {
            handshakes.push(Connection::open_with(&self.url, tls));
            if let Ok(Some(opened)) = timeout(SILENCE, handshakes.next()).await {
                self.note(opened.as_ref().err());
                return opened.ok();
            }
        }
    }

    /// Returns once another connection has taken the place of `old`, which happens if that answers no ping.
    async fn successor(&self, old: &Connection, tls: Option<&TlsConfig>) -> Connection {
        loop {
            sleep(SILENCE).await;
            if let Some(newer) = self.connection.lock().await.clone().filter(|it| !it.is_same(old)) {
                return newer;
            }
            let Ok(mut probed_at) = self.probed_at.try_lock() else { continue };
            if probed_at.is_some_and(|it| it.elapsed() < SILENCE) {
                continue;
            }
            if timeout(SILENCE, old.call(&Ping {})).await.is_err()
                && let Some(newer) = self.open(tls).await
            {
                return self.connection.lock().await.insert(newer).clone();
            }
            *probed_at = Some(Instant::now());
        }
    }

    fn note(&self, error: Option<&CallError>) {
        let trouble = if let Some(CallError::NoAnswer(cause)) = error { Some(cause.clone()) } else { None };
        *self.trouble.lock().expect("nothing panics while it is held") = trouble;
    }
}
