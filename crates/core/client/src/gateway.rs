//! Keeps a working connection to one URL.
//!
//! The URL may be a proxy's, with a sound gateway behind it and one that is frozen, is cut off or has missed a ledger.
//! Only a new connection can reach the other.

use std::sync::{
    Mutex as SyncMutex,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use crate::{CallError, Connection, TlsConfig, api::Method, connection::SILENCE};

/// What an attempt does first about a connection whose gateway could not serve a call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Renewal {
    /// It opens another, unless one was opened in the last second or is being opened.
    Paced,
    /// It waits for another, since it has only a few turns.
    AtOnce,
}

#[derive(Debug)]
pub(crate) struct Gateway {
    url: String,
    connection: Mutex<Option<Connection>>,
    /// Whether a call could not be served since the last renewal.
    is_doubted: AtomicBool,
    /// When the last renewal ended. It is locked during one, while other calls go on over the old connection.
    renewed_at: Mutex<Option<Instant>>,
    /// Why its last call got no answer, if it got none.
    trouble: SyncMutex<Option<String>>,
}

impl Gateway {
    pub(crate) fn new(url: String) -> Self {
        Self {
            url,
            connection: Mutex::default(),
            is_doubted: false.into(),
            renewed_at: Mutex::default(),
            trouble: None.into(),
        }
    }

    /// Where it is, and why its last call got no answer.
    pub(crate) fn trouble(&self) -> Option<String> {
        // What comes before an `@` is a password.
        let place = self.url.rsplit('@').next().unwrap_or_default();
        Some(format!("{place}: {}", self.trouble.lock().expect("nothing panics while it is held").as_ref()?))
    }

    /// Notes that it could not serve a call which another gateway might.
    pub(crate) fn doubt(&self) {
        self.is_doubted.store(true, Relaxed);
    }

    /// Replaces a connection that is doubted. The old one's calls go on, and it stays if no other can be opened.
    pub(crate) async fn renew(&self, renewal: Renewal, tls: Option<&TlsConfig>) {
        if !self.is_doubted.load(Relaxed) {
            return;
        }
        let turn = match renewal {
            Renewal::Paced => {
                self.renewed_at.try_lock().ok().filter(|at| at.is_none_or(|it| it.elapsed() >= SILENCE))
            }
            Renewal::AtOnce => Some(self.renewed_at.lock().await),
        };
        let Some(mut renewed_at) = turn.filter(|_| self.is_doubted.load(Relaxed)) else { return };
        if let Some(newer) = self.open(tls).await {
            *self.connection.lock().await = Some(newer);
        }
        self.is_doubted.store(false, Relaxed);
        *renewed_at = Some(Instant::now());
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

    /// See [`Connection::drained`].
    pub(crate) async fn drained(&self) {
        let connection = self.connection.try_lock().ok().and_then(|it| it.clone());
        if let Some(connection) = connection {
            connection.drained().await;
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

    /// Returns once `old` has fallen silent, and another connection has taken its place.
    async fn successor(&self, old: &Connection, tls: Option<&TlsConfig>) -> Connection {
        loop {
            old.falls_silent().await;
            let newer = async || self.connection.lock().await.clone().filter(|it| !it.is_same(old));
            if newer().await.is_none() {
                self.doubt();
                self.renew(Renewal::AtOnce, tls).await;
            }
            if let Some(newer) = newer().await {
                return newer;
            }
        }
    }

    fn note(&self, error: Option<&CallError>) {
        let trouble = if let Some(CallError::NoAnswer(cause)) = error { Some(cause.clone()) } else { None };
        *self.trouble.lock().expect("nothing panics while it is held") = trouble;
    }
}
