//! Why the port turns clients away or loses them. Each case is counted, and some of each cause are logged.

use std::{
    fmt::Display,
    io,
    net::IpAddr,
    sync::Mutex,
    time::{Duration, Instant},
};

/// Strangers must not be able to fill the log, so each cause has one line in this time at most.
const LOG_GAP: Duration = Duration::from_secs(10);
/// An error may quote what a stranger sent.
const MAX_DETAIL_CHARACTERS: usize = 200;

/// The `cause` of the metric `client_faults_total`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    CannotAccept,
    Full,
    AddressFull,
    MadeWay,
    NoMemory,
    CallRefused,
    Handshake,
    BadHttp,
    BadFrame,
    BadProxyHeader,
    TooLong,
    Stalled,
    Silent,
    Broken,
}

/// Each cause, its label, and what the log says of it.
const CAUSES: [(Cause, &str, &str); 14] = [
    (Cause::CannotAccept, "cannot_accept", "cannot accept a client"),
    (Cause::Full, "full", "turned a client away: all `connections` are taken"),
    (
        Cause::AddressFull,
        "address_full",
        "turned a client away: its address has all its `connections_per_address`",
    ),
    (
        Cause::MadeWay,
        "made_way",
        "closed a connection to make way for others: `connections` are nearly all taken",
    ),
    (Cause::NoMemory, "no_memory", "cut a client off: it holds its share of the memory"),
    (
        Cause::CallRefused,
        "call_refused",
        "refused a call: its client holds its share of the memory or of a queue",
    ),
    (Cause::Handshake, "handshake", "a client's TLS handshake failed"),
    (Cause::BadHttp, "bad_http", "a client does not speak HTTP"),
    (Cause::BadFrame, "bad_frame", "a client sent a bad WebSocket frame"),
    (Cause::BadProxyHeader, "bad_proxy_header", "a trusted proxy's `client_header` is not an address"),
    (Cause::TooLong, "too_long", "refused a request that is too long"),
    (Cause::Stalled, "stalled", "cut a client off: it has read nothing for `stall_ms`"),
    (Cause::Silent, "silent", "cut a client off: it has fallen silent"),
    (Cause::Broken, "broken", "a client's connection broke"),
];

impl Cause {
    pub(super) fn because(self, detail: impl Display) -> Fault {
        Fault { cause: self, detail: detail.to_string().chars().take(MAX_DETAIL_CHARACTERS).collect() }
    }

    /// Whether it is a matter for the operator, and not only for that client.
    fn is_the_gateways(self) -> bool {
        matches!(
            self,
            Self::CannotAccept | Self::Full | Self::AddressFull | Self::MadeWay | Self::BadProxyHeader
        )
    }
}

/// What went wrong with one client.
#[derive(Debug, Clone, thiserror::Error)]
#[error("{cause:?}: {detail}")]
pub(super) struct Fault {
    pub(super) cause: Cause,
    detail: String,
}

impl Fault {
    /// The fault that a library's `error` wraps, or else one with this `cause` if the connection itself is sound.
    pub(super) fn behind(error: &(dyn std::error::Error + 'static), cause: Cause) -> Self {
        let mut chain = std::iter::successors(Some(error), |it| it.source());
        match chain.find_map(|it| it.downcast_ref::<io::Error>()) {
            Some(broken) => {
                let own = broken.get_ref().and_then(|it| it.downcast_ref::<Self>());
                own.cloned().unwrap_or_else(|| Cause::Broken.because(broken))
            }
            None => cause.because(error),
        }
    }
}

impl From<Cause> for Fault {
    fn from(cause: Cause) -> Self {
        Self { cause, detail: String::new() }
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::behind(&error, Cause::Broken)
    }
}

/// How often each cause has struck.
#[derive(Default)]
pub(super) struct Faults([Mutex<Tally>; CAUSES.len()]);

#[derive(Default)]
struct Tally {
    count: u64,
    logged_at: Option<Instant>,
}

impl Faults {
    pub(super) fn note(&self, client: Option<IpAddr>, fault: impl Into<Fault>) {
        let Fault { cause, detail } = fault.into();
        let place = CAUSES.iter().position(|it| it.0 == cause).expect("every cause is listed");
        let mut tally = self.0[place].lock().expect("a panic stops the process");
        tally.count += 1;
        if tally.logged_at.is_some_and(|at| at.elapsed() < LOG_GAP) {
            return;
        }
        tally.logged_at = Some(Instant::now());
        let ((_, label, words), so_far) = (CAUSES[place], tally.count);
        drop(tally);
        let (client, detail) =
            (client.map(tracing::field::display), Some(detail).filter(|it| !it.is_empty()));
        if cause.is_the_gateways() {
            tracing::warn!(cause = label, client, detail, so_far, "{words}");
        } else {
            tracing::info!(cause = label, client, detail, so_far, "{words}");
        }
    }

    /// Each count, by the name of its series.
    pub(super) fn metrics(&self) -> impl Iterator<Item = (String, u64)> {
        CAUSES.iter().zip(&self.0).map(|((_, label, _), tally)| {
            let count = tally.lock().expect("a panic stops the process").count;
            (format!("client_faults_total{{cause=\"{label}\"}}"), count)
        })
    }
}
