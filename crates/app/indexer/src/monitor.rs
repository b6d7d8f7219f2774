//! `/healthz` and `/metrics`, on the port of the methods.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::SystemTime;

use anyhow::Result;
use futures_util::{FutureExt, TryFutureExt, future::BoxFuture};
use jsonrpsee::server::{HttpRequest, HttpResponse};
use prometheus::{GaugeVec, Opts, Registry, TextEncoder};
use tower::{BoxError, Service};

use crate::api::Answer;
use crate::writer::ITSELF;

/// An index that is further behind asks for attention.
const BEHIND_MS: u64 = 30_000;
const OK: u16 = 200;
const DEGRADED: u16 = 206;
const DOWN: u16 = 503;

/// Reads how the index stands. It blocks.
pub(crate) type Look = Arc<dyn Fn() -> Result<Answer<()>> + Send + Sync>;

/// Answers a request for one of the pages, and passes any other on to the `calls`.
#[derive(Clone)]
pub(crate) struct WithPages<S> {
    pub(crate) calls: S,
    pub(crate) look: Look,
}

impl<S, B> Service<HttpRequest<B>> for WithPages<S>
where
    S: Service<
            HttpRequest<B>,
            Response = HttpResponse,
            Error: Into<BoxError> + 'static,
            Future: Send + 'static,
        >,
{
    type Response = HttpResponse;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<HttpResponse, BoxError>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        self.calls.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, request: HttpRequest<B>) -> Self::Future {
        let page = match (request.method().as_str(), request.uri().path()) {
            ("GET" | "HEAD", "/healthz") => |state: &_, now_ms| Ok(health(state, now_ms)),
            ("GET" | "HEAD", "/metrics") => |state: &_, now_ms| Ok((OK, metrics(state, now_ms)?)),
            _ => return self.calls.call(request).map_err(Into::into).boxed(),
        };
        let look = self.look.clone();
        let read =
            move || -> Result<_> { page(&look()?, SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64) };
        Box::pin(async move {
            let page = tokio::task::spawn_blocking(read).await?;
            let (status, text) = page.unwrap_or_else(|error| (DOWN, format!("down: {error:#}\n")));
            let response = HttpResponse::<()>::builder().status(status);
            Ok(response.header("content-type", prometheus::TEXT_FORMAT).body(text.into())?)
        })
    }
}

/// `None` while some ledger has no block in it.
fn lag_ms(state: &Answer<()>, now_ms: u64) -> Option<u64> {
    (state.as_of.time_ms > 0).then(|| now_ms.saturating_sub(state.as_of.time_ms))
}

fn health(state: &Answer<()>, now_ms: u64) -> (u16, String) {
    if let Some(trouble) = state.troubles.get(&ITSELF) {
        return (DOWN, format!("down: {trouble}\n"));
    }
    let behind = match lag_ms(state, now_ms) {
        None => Some("it has yet to store a block of every ledger".into()),
        Some(lag_ms) => (lag_ms > BEHIND_MS).then(|| format!("it is {} s behind", lag_ms / 1000)),
    };
    let waits = state.troubles.iter().map(|(subject, trouble)| format!("it waits for {subject}: {trouble}"));
    match Vec::from_iter(behind.into_iter().chain(waits)).join("; ") {
        reasons if reasons.is_empty() => (OK, "good\n".into()),
        reasons => (DEGRADED, format!("degraded: {reasons}\n")),
    }
}

fn metrics(state: &Answer<()>, now_ms: u64) -> Result<String> {
    let registry = Registry::new_custom(Some("superbuilder_indexer".into()), None)?;
    let gauge = |name: &str, help: &str, labels: &[&str]| -> Result<GaugeVec> {
        let gauge = GaugeVec::new(Opts::new(name, help), labels)?;
        registry.register(Box::new(gauge.clone()))?;
        Ok(gauge)
    };
    let health = match health(state, now_ms).0 {
        OK => 2,
        status => u64::from(status == DEGRADED),
    };
    for (name, help, value) in [
        ("health", "2 if good, 1 if degraded, 0 if down.", Some(health)),
        ("lag_ms", "How long ago the oldest of its last blocks was sealed.", lag_ms(state, now_ms)),
        ("alarms", "How many alarms it has ever raised.", Some(state.alarms)),
        ("database_bytes", "The size of its database.", Some(state.disk.used_bytes)),
        ("disk_free_bytes", "What is free on its disk.", Some(state.disk.free_bytes)),
    ] {
        if let Some(value) = value {
            gauge(name, help, &[])?.with_label_values::<&str>(&[]).set(value as f64);
        }
    }
    let heights = gauge("height", "The last block of each ledger that it has stored.", &["ledger"])?;
    for (ledger, &height) in &state.as_of.heights {
        heights.with_label_values(&[ledger.as_str()]).set(height as f64);
    }
    Ok(TextEncoder::new().encode_to_string(&registry.gather())?)
}

#[cfg(test)]
mod tests {
    use sb_protocol::Name;

    use super::*;
    use crate::api::{AsOf, Disk};

    #[test]
    fn an_index_is_degraded_while_it_lags_or_waits_and_down_once_it_has_stopped() {
        let table = [
            (99_000, None, OK),
            (0, None, DEGRADED),
            (60_000, None, DEGRADED),
            (99_000, Some(Name::new("payments-0")), DEGRADED),
            (99_000, Some(ITSELF), DOWN),
        ];
        for (time_ms, subject, status) in table {
            let state = Answer {
                value: (),
                as_of: AsOf { time_ms, heights: Default::default() },
                alarms: 0,
                troubles: subject.into_iter().map(|it| (it, "a trouble".into())).collect(),
                disk: Disk { used_bytes: 0, free_bytes: 0, days_left: None },
            };
            assert_eq!(health(&state, 100_000).0, status, "{state:?}");
        }
    }
}
