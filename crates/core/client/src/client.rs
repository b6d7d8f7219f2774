//! A client of several gateways.

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use sb_protocol::{Address, BundleId, Network, Reference, Refusal, SignedBundle, Status};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    CallError, TlsConfig,
    api::{
        ApiError, Cancel, GetNetwork, GetReference, GetStatuses, Item, Method, Report, SendAndWait,
        SendBundle, SendBundles, WaitForOutcome,
    },
    backoff::Backoff,
    gateway::{Gateway, Renewal},
};

const DEFAULT_PATIENCE: Duration = Duration::from_secs(30);
/// A frozen gateway looks like a slow one, so after this long the next one is asked as well.
const DEFAULT_ASK_ANOTHER_AFTER: Duration = Duration::from_millis(500);
/// One round of waiting for an outcome. It ends before [`DEFAULT_ASK_ANOTHER_AFTER`] unless the gateway froze.
const WAIT_ROUND_MS: u64 = 400;
/// So many new connections all but surely reach another gateway behind a proxy.
pub const PROXY_TURNS: usize = 12;
/// For how long after its expiry a bundle that is not saved is asked about.
const RULED_OUT_WITHIN: Duration = Duration::from_secs(30);

/// Calls whichever of its gateways answers. Clones share their connections.
#[derive(Debug, Clone)]
pub struct Client {
    gateways: Arc<[Gateway]>,
    /// The gateway that last gave an answer.
    preferred: Arc<AtomicUsize>,
    patience: Duration,
    ask_another_after: Duration,
    tls: Option<Arc<TlsConfig>>,
}

/// How a call ended, and whether some attempt at it may have taken effect unseen.
struct Ending<T> {
    result: Result<T, ApiError>,
    unsure: bool,
}

impl Client {
    /// A client of these gateways, in order of preference. It connects when it needs to.
    /// Panics if there is none.
    pub fn new(urls: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let gateways: Arc<[_]> = urls.into_iter().map(|url| Gateway::new(url.into())).collect();
        assert!(!gateways.is_empty(), "a client needs a gateway");
        Self {
            gateways,
            preferred: Arc::default(),
            patience: DEFAULT_PATIENCE,
            ask_another_after: DEFAULT_ASK_ANOTHER_AFTER,
            tls: None,
        }
    }

    /// Sets how the gateways' certificates are checked: against the system's authorities by default.
    pub fn with_tls(self, tls: Option<Arc<TlsConfig>>) -> Self {
        Self { tls, ..self }
    }

    /// Sets for how long one call is tried: 30 s by default. An answer that is arriving by then is waited for.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Sets for how long one gateway may be silent before another is asked as well.
    pub fn with_ask_another_after(self, ask_another_after: Duration) -> Self {
        Self { ask_another_after, ..self }
    }

    /// Makes a call, and again while it gets no answer or a [transient](ApiError::is_transient) error.
    /// An error that [may be stale](ApiError::may_be_stale) is passed on once every gateway has had a turn.
    /// After one that may be the gateway's own fault a new connection is opened, in case the URL is a proxy's.
    /// The items of an array are not tried again, but if the gateway could not serve one, the next call begins with another.
    /// A send or a cancellation that some attempt may have
    /// carried out unseen is [`ApiError::OutcomeUnknown`].
    pub async fn call<M: Method>(&self, call: M) -> Result<M::Output, ApiError> {
        let Ending { mut result, unsure } = self.persist(&call).await;
        if unsure && [SendBundle::NAME, SendAndWait::NAME, SendBundles::NAME, Cancel::NAME].contains(&M::NAME)
        {
            match &mut result {
                Err(error) => doubt(error),
                Ok(output) => {
                    let items = (output as &mut dyn Any).downcast_mut::<Vec<Item<BundleId>>>();
                    items.into_iter().flatten().filter_map(|item| item.0.as_mut().err()).for_each(doubt);
                }
            }
        }
        result
    }

    /// Why each gateway that did not answer its last call failed to. An [`ApiError`] cannot say that.
    pub fn troubles(&self) -> Vec<String> {
        self.gateways.iter().filter_map(Gateway::trouble).collect()
    }

    /// Saves a bundle. After any error but [`ApiError::OutcomeUnknown`], this has not saved it.
    pub async fn send(&self, bundle: SignedBundle) -> Result<BundleId, ApiError> {
        self.call(SendBundle { bundle: bundle.into() }).await
    }

    /// Waits until a bundle's status can no longer change, which its expiry bounds while its group is up.
    /// One that is not saved ends as [`Status::Never`], or as [`ApiError::OutcomeUnknown`] if its home has not
    /// said so 30 s after its expiry. An outage is waited out for as long. No error means that it has failed.
    /// The report has another id if this one was computed before a restore gave its ledger another place.
    pub async fn wait(&self, mut id: BundleId) -> Result<Report, ApiError> {
        let give_up_at = Instant::now() + life_left(&id) + RULED_OUT_WITHIN;
        loop {
            let report = match self.call(WaitForOutcome { id, timeout_ms: Some(WAIT_ROUND_MS) }).await {
                Err(error) if error.is_transient() || matches!(error, ApiError::OverLimit(_)) => {
                    Report { id, status: Status::Unknown }
                }
                Ok(Report { status: Status::Never, .. }) => self.look_elsewhere(id).await,
                answer => answer?,
            };
            match report.status {
                Status::Pending(_) => id = report.id,
                Status::Unknown if Instant::now() >= give_up_at => return Err(ApiError::OutcomeUnknown),
                Status::Unknown => sleep(Duration::from_millis(WAIT_ROUND_MS)).await,
                _ => return Ok(report),
            }
        }
    }

    /// An id that was computed from an outdated network may name the wrong ledger, which says *never* of a single that
    /// has landed on the right one. So the other ledgers are asked too. No restore moves the first.
    async fn look_elsewhere(&self, id: BundleId) -> Report {
        let (never, unknown) = (Report { id, status: Status::Never }, Report { id, status: Status::Unknown });
        let Some(named @ 1..) = id.single_on() else { return never };
        let Ok(info) = self.call(GetNetwork {}).await else { return unknown };
        let others = (1..info.network.ledgers.len()).filter(|&place| place != named);
        let ids = others.clone().map(|place| alias(id, place)).collect();
        let Ok(items) = self.call(GetStatuses { ids }).await else { return unknown };
        let mut verdict = never;
        for (place, item) in others.zip(items) {
            let may_have_moved = info.fixed_places.is_some_and(|fixed| fixed <= place.min(named));
            match item.0 {
                Ok(
                    saved @ Report {
                        status: Status::Pending(_) | Status::Applied { .. } | Status::Failed(_),
                        ..
                    },
                ) => {
                    return saved;
                }
                Ok(Report { status: Status::Never, .. }) => {}
                _ if may_have_moved => verdict = unknown,
                _ => {}
            }
        }
        verdict
    }

    /// Saves a bundle and waits for its outcome. A bundle that fails is an outcome, not an error.
    pub async fn send_and_wait(&self, bundle: SignedBundle) -> Result<Report, ApiError> {
        let report = self.send_and_wait_briefly(bundle).await?;
        self.wait_on(report).await.map_err(|_| ApiError::OutcomeUnknown)
    }

    /// Saves a bundle, and waits for its outcome for one round. It has the errors of [`Client::send`].
    pub async fn send_and_wait_briefly(&self, bundle: SignedBundle) -> Result<Report, ApiError> {
        self.call(SendAndWait { bundle: bundle.into(), timeout_ms: Some(WAIT_ROUND_MS) }).await
    }

    /// Goes on as [`Client::wait`] does, unless the status in `report` can no longer change.
    pub async fn wait_on(&self, report: Report) -> Result<Report, ApiError> {
        match report.status {
            Status::Pending(_) | Status::Unknown => self.wait(report.id).await,
            _ => Ok(report),
        }
    }

    /// The bundle that has landed [with this `reference`](sb_protocol::Bundle::with_reference) of `account`, if one is remembered.
    pub async fn order(&self, account: Address, reference: Reference) -> Result<Option<BundleId>, ApiError> {
        Ok(self.call(GetReference { account, reference }).await?.value)
    }

    /// Asks the gateways in turn, each at most once at a time, until one gives a lasting answer.
    async fn persist<M: Method>(&self, call: &M) -> Ending<M::Output> {
        let mut next_attempt_at = Instant::now();
        let give_up_at = next_attempt_at + self.patience;
        let mut overdue = std::pin::pin!(async {
            sleep_until(give_up_at).await;
            futures_util::future::join_all(self.gateways.iter().map(Gateway::drained)).await;
        });
        let (first, count) = (self.preferred.load(Relaxed), self.gateways.len());
        let mut idle: Vec<usize> = (first..count).chain(0..first).collect();
        let (unanswered, mut attempts) = (&AtomicUsize::new(0), FuturesUnordered::new());
        let mut ending = Ending { result: Err(ApiError::Unavailable), unsure: false };
        let (mut backoff, mut was_turned_down) = (Backoff::among(count), false);
        let (mut spare_turns, mut renewals) = (PROXY_TURNS, vec![Renewal::Paced; count]);
        loop {
            tokio::select! {
                biased;
                Some((place, answer)) = attempts.next() => {
                    let (place, answer): (usize, Option<_>) = (place, answer);
                    let is_silent = matches!(answer, None | Some(Err(CallError::NoAnswer(_))));
                    let turns_down = matches!(&answer, Some(Err(CallError::Api(it))) if it.may_be_stale());
                    let lacks_ledger = matches!(&answer, Some(Err(CallError::Api(it))) if it.lacks_ledger());
                    let is_unserved = answer.as_ref().is_some_and(is_unserved);
                    if lacks_ledger || is_unserved {
                        self.gateways[place].doubt();
                    }
                    let Some(mut pause) = ending.take_in(answer, &mut backoff) else {
                        self.preferred.store((place + usize::from(is_unserved)) % count, Relaxed);
                        break;
                    };
                    // Once one has turned the call down, only those that answer otherwise get more turns.
                    was_turned_down |= turns_down;
                    if lacks_ledger && spare_turns > 0 {
                        (spare_turns, renewals[place], pause) = (spare_turns - 1, Renewal::AtOnce, Duration::ZERO);
                        idle.push(place);
                    } else if !(turns_down || is_silent && was_turned_down) {
                        idle.push(place);
                    } else if idle.is_empty() && attempts.is_empty() {
                        break;
                    }
                    next_attempt_at = Instant::now() + pause;
                }
                () = &mut overdue => break,
                // A timer would hold even the first attempt until its next tick.
                () = async { if next_attempt_at > Instant::now() { sleep_until(next_attempt_at).await } },
                    if !idle.is_empty() && next_attempt_at <= give_up_at =>
                {
                    let place = idle.remove(0);
                    let (gateway, tls) = (&self.gateways[place], self.tls.as_deref());
                    let renewal = std::mem::replace(&mut renewals[place], Renewal::Paced);
                    attempts.push(async move {
                        gateway.renew(renewal, tls).await;
                        (place, gateway.call(call, tls, unanswered).await)
                    });
                    next_attempt_at = Instant::now() + self.ask_another_after;
                }
            }
        }
        ending.unsure |= unanswered.load(Relaxed) > 0;
        ending
    }
}

/// Whether another gateway may be able to serve the call, or an item of it.
fn is_unserved<T: 'static>(answer: &Result<T, CallError>) -> bool {
    match answer {
        Ok(output) => has_unserved::<Report>(output) || has_unserved::<BundleId>(output),
        Err(error) => matches!(error, CallError::Api(it) if it.is_unserved()),
    }
}

fn has_unserved<T: 'static>(output: &dyn Any) -> bool {
    let mut items = output.downcast_ref::<Vec<Item<T>>>().into_iter().flatten();
    items.any(|item| item.0.as_ref().is_err_and(ApiError::is_unserved))
}

/// The id of the same single if its ledger has that `place`.
fn alias(mut id: BundleId, place: usize) -> BundleId {
    id.0[4..6].copy_from_slice(&(place as u16).to_be_bytes());
    id
}

/// By this machine's clock, which decides only for how long to ask.
fn life_left(id: &BundleId) -> Duration {
    let expiry = SystemTime::UNIX_EPOCH + Duration::from_secs(id.expiry_s().into());
    let left = expiry.duration_since(SystemTime::now()).unwrap_or_default();
    left.min(Duration::from_secs(Network::LONGEST_LIFETIME_S.into()))
}

/// Only a refusal that every attempt would have met says anything of an attempt that got no answer.
fn doubt(error: &mut ApiError) {
    if !matches!(error, ApiError::Refused(refusal) if refusal.is_timeless()) {
        *error = ApiError::OutcomeUnknown;
    }
}

impl<T: 'static> Ending<T> {
    /// Takes in what came of one attempt. Returns the pause before the next, unless this is the end.
    fn take_in(&mut self, answer: Option<Result<T, CallError>>, backoff: &mut Backoff) -> Option<Duration> {
        match answer {
            None => {}
            Some(Err(CallError::NoAnswer(_))) => self.unsure = true,
            Some(Err(CallError::Api(error))) => self.result = Err(error),
            Some(Ok(output)) => self.result = Ok(output),
        }
        self.unsure |= matches!(self.result, Err(ApiError::OutcomeUnknown));
        match &self.result {
            Err(ApiError::Refused(Refusal::Overloaded { retry_after_ms })) => {
                Some(backoff.after_overload(*retry_after_ms))
            }
            Err(error) if error.is_transient() || error.may_be_stale() => Some(backoff.after_failure()),
            _ => None,
        }
    }
}
