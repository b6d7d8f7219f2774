//! The stream under a WebSocket. Its bytes are watched, since only they tell a slow line from a frozen gateway.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustls_platform_verifier::ConfigVerifierExt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::{net::TcpStream, time::Instant};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{crypto::ring, pki_types::ServerName};
use tokio_util::either::Either;
use tokio_util::io::{InspectReader, InspectWriter};
use url::Url;

use crate::TlsConfig;

/// The system takes bytes long before it has sent them. So they get as long as a line this slow would need.
const SLOW_LINE_BYTES_PER_MS: u64 = 16;
/// So many bytes with no answer complete are the start of a long one.
const LONG_ANSWER_BYTES: usize = 4 << 10;
const LONGEST_UPLOAD: Duration = Duration::from_secs(15);

/// What has passed over one stream. Clones share it.
#[derive(Debug, Clone, Default)]
pub(crate) struct Traffic(Arc<Mutex<Passed>>);

#[derive(Debug, Default)]
struct Passed {
    heard_at: Option<Instant>,
    written_since_bytes: u64,
    read_since_answer_bytes: usize,
}

impl Traffic {
    pub(crate) fn hear(&self, bytes: usize) {
        let mut passed = self.passed();
        let read_since_answer_bytes = passed.read_since_answer_bytes + bytes;
        *passed = Passed { heard_at: Some(Instant::now()), written_since_bytes: 0, read_since_answer_bytes };
    }

    pub(crate) fn note_answer(&self) {
        self.passed().read_since_answer_bytes = 0;
    }

    pub(crate) fn is_amid_long_answer(&self) -> bool {
        self.passed().read_since_answer_bytes >= LONG_ANSWER_BYTES
    }

    pub(crate) fn has_heard_since(&self, moment: Instant) -> bool {
        self.passed().heard_at >= Some(moment)
    }

    /// For how long what has been written since anything was heard may still be on its way.
    pub(crate) fn upload_time(&self) -> Duration {
        Duration::from_millis(self.passed().written_since_bytes / SLOW_LINE_BYTES_PER_MS).min(LONGEST_UPLOAD)
    }

    fn passed(&self) -> MutexGuard<'_, Passed> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

/// Connects to the host of a `ws` or `wss` URL.
pub(crate) async fn connect(
    url: &str,
    tls: Option<&TlsConfig>,
    traffic: &Traffic,
) -> io::Result<impl AsyncRead + AsyncWrite + Unpin + Send + use<>> {
    let url = Url::parse(url).map_err(io::Error::other)?;
    let ("ws" | "wss", Some(host), Some(port)) = (url.scheme(), url.host_str(), url.port_or_known_default())
    else {
        return Err(io::Error::other("the URL must begin with http, https, ws or wss"));
    };
    let host = host.trim_matches(['[', ']']);
    let stream = TcpStream::connect((host, port)).await?;
    stream.set_nodelay(true)?;
    let (reads, writes) = (traffic.clone(), traffic.clone());
    let stream = InspectReader::new(stream, move |bytes: &[u8]| reads.hear(bytes.len()));
    let stream = InspectWriter::new(stream, move |bytes: &[u8]| {
        writes.passed().written_since_bytes += bytes.len() as u64
    });
    if url.scheme() == "ws" {
        return Ok(Either::Left(stream));
    }
    // This fails if the program has chosen a provider, which is then used.
    #[allow(deprecated, reason = "it is the provider that jsonrpsee installs")]
    let _ = ring::default_provider().install_default();
    let connector =
        TlsConnector::from(Arc::new(tls.cloned().unwrap_or_else(TlsConfig::with_platform_verifier)));
    let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    Ok(Either::Right(Box::new(connector.connect(name, stream).await?)))
}
