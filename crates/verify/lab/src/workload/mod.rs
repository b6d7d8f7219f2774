//! What a scenario's clients send, and when. No I/O: the seed fixes all of it.
//!
//! Time is cut into windows, each drawn by itself. Poisson arrivals have no memory, so this changes
//! nothing in them, and it lets many cores, or many machines, draw and sign one workload.

mod cast;
mod contracts;
mod flaw;
mod limits;
mod ranks;
mod stream;

use std::{ops::Range, str::FromStr, sync::Arc};

pub use cast::{genesis, issuer, user};
pub use contracts::raw_transaction;
pub(crate) use contracts::shop_settings;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use sb_audit::{Flaw, Record};
use sb_protocol::{
    Address, Bundle, BundleId, Genesis, Hasher, Name, Network, Salt, SignedBundle, Wallet, eip712,
};
use stream::Stream;

use crate::Entrances;
use crate::clock::microseconds;
use crate::scenario::{Scenario, Traffic, Via};

/// The length of a window.
pub const WINDOW_US: u64 = 50_000;
/// The longest time until a client sends a transaction a second time, for no reason.
const MAX_RESEND_US: u64 = 2_000_000;
/// The longest-lived transaction stays this far from the limit, which a group measures by its own clock.
const LIFETIME_MARGIN_S: u64 = 2;

/// One of several equal shares of a workload, written `0/4` to `3/4`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Share {
    /// Which, from 0.
    pub index: u32,
    /// Of how many.
    pub count: u32,
}

impl Share {
    /// All of the workload.
    pub const WHOLE: Self = Self { index: 0, count: 1 };
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let read = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let share = text.split_once('/').and_then(read).filter(|share| share.index < share.count);
        share.ok_or("a share is I/N, with I from 0 to N - 1")
    }
}

/// One transaction, and what its client does with it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Order {
    /// When it is due to be sent, counted from the start of warm-up.
    pub due_us: u64,
    /// Its stream's place in the scenario.
    pub stream: usize,
    /// The number of the user who signs.
    pub signer: u32,
    /// What is signed.
    pub bundle: Bundle,
    /// Why it must be turned down, if it was made so on purpose.
    pub flaw: Option<Flaw>,
    /// How long after it is due it is sent a second time, if it is.
    pub resend_after_us: Option<u64>,
    /// Whether its status, parts and balances are polled through every gateway.
    pub watched: bool,
    /// Whether it goes as a raw transaction, which is signed only when it is due.
    pub is_raw: bool,
}

/// What a stream sends, while it runs.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Rates {
    /// The orders a second that the report counts.
    pub valid: f64,
    /// Those that must be turned down.
    pub invalid: f64,
    /// How they travel.
    pub via: Via,
    /// How many reads go with each valid one.
    pub reads: u32,
    /// Whether any go as raw transactions.
    pub sends_raw: bool,
    /// The gateway that they go through, if not any.
    pub gateway: Option<u16>,
}

/// A scenario's traffic.
pub struct Workload {
    seed: u64,
    share: Share,
    network: Name,
    genesis: Arc<Genesis>,
    streams: Vec<Stream>,
    length_us: u64,
    pub(crate) sends_hints: bool,
}

impl Workload {
    /// One share of the traffic of `scenario`, for the network named `network`, which began with
    /// the [`genesis`] of the same scenario and seed.
    pub fn new(scenario: &Scenario, seed: u64, share: Share, network: Name, genesis: Arc<Genesis>) -> Self {
        let streams = scenario.traffic.iter().map(|traffic| Stream::new(traffic, scenario)).collect();
        let length_us = microseconds(scenario.warmup_s + scenario.duration_s);
        Self { seed, share, network, genesis, streams, length_us, sends_hints: scenario.network.client_hints }
    }

    /// How many windows there are.
    pub fn windows(&self) -> u64 {
        self.length_us.div_ceil(WINDOW_US)
    }

    /// How many orders these windows hold on average.
    pub fn expected_orders(&self, windows: Range<u64>) -> f64 {
        let expected = |stream: &Stream| {
            let span_us = stream.active_within(windows.start * WINDOW_US..windows.end * WINDOW_US);
            self.arrivals_per_us(stream) * span_us.end.saturating_sub(span_us.start) as f64
        };
        self.streams.iter().map(expected).sum()
    }

    /// This share's rates, for each stream.
    pub fn rates(&self) -> impl Iterator<Item = Rates> {
        self.streams.iter().map(|stream| {
            let valid = stream.traffic.rate / f64::from(self.share.count);
            let Traffic { invalid, via, reads, gateway, .. } = stream.traffic;
            Rates { valid, invalid: valid * invalid, via, reads, sends_raw: stream.sends_raw, gateway }
        })
    }

    /// The most orders a second that are due at any time, on average.
    pub fn peak_rate(&self) -> f64 {
        let windows = (0..self.windows()).map(|window| self.expected_orders(window..window + 1));
        windows.fold(0.0, f64::max) * 1e6 / WINDOW_US as f64
    }

    /// The orders due in one window, earliest first. `start_ms` is the start of warm-up since 1970;
    /// only the expiries depend on it.
    pub fn orders(&self, window: u64, start_ms: u64) -> Vec<Order> {
        let mut orders = Vec::new();
        for (place, stream) in self.streams.iter().enumerate() {
            let mut hasher = Hasher::new("orders");
            hasher.number(self.seed).number(self.share.index.into()).number(place as u64).number(window);
            let mut rng = ChaCha8Rng::from_seed(hasher.finish().0);
            let span_us = stream.active_within(window * WINDOW_US..(window + 1) * WINDOW_US);
            let mut due_us = span_us.start as f64;
            loop {
                due_us += rng.sample::<f64, _>(Exp1) / self.arrivals_per_us(stream);
                if due_us >= span_us.end as f64 {
                    break;
                }
                orders.push(self.order(place, due_us as u64, start_ms, &mut rng));
            }
        }
        orders.sort_by_key(|order| order.due_us);
        orders
    }

    /// The order's bundle as its client sends it, and its id. This takes about 40 µs.
    pub fn sign(&self, order: &Order, network: &Network) -> (BundleId, SignedBundle) {
        let mut bundle = order.bundle.clone();
        let digest = match self.streams[order.stream].traffic.home {
            Some(home) => bundle.choose_home(home, network),
            None => eip712::bundle_digest(&bundle),
        };
        let id = bundle.id_from(&digest, network).expect("the network has the scenario's ledgers");
        if order.is_raw {
            return (id, SignedBundle::new(bundle, Default::default()));
        }
        let forged = order.flaw == Some(Flaw::BadSignature);
        let wallet = if forged { cast::forger(self.seed) } else { user(self.seed, order.signer) };
        let signature = wallet.sign_digest(&digest);
        // A forger uses the same software as everybody, so its hint names its own key.
        let hints = Vec::from_iter(self.sends_hints.then(|| wallet.hint(&signature, &digest)).flatten());
        (id, SignedBundle { bundle, signatures: [signature].into(), hints })
    }

    /// The wallet and the address of the user with this number.
    pub(crate) fn signer(&self, number: u32) -> (Wallet, Address) {
        (user(self.seed, number), self.genesis.users[number as usize])
    }

    /// A user's number, drawn as the stream at `place` draws its signers.
    pub(crate) fn another_signer(&self, place: usize, rng: &mut impl Rng) -> u32 {
        self.streams[place].draw_signer(rng) as u32
    }

    fn arrivals_per_us(&self, stream: &Stream) -> f64 {
        stream.traffic.rate * (1.0 + stream.traffic.invalid) / f64::from(self.share.count) / 1e6
    }

    fn order(&self, place: usize, due_us: u64, start_ms: u64, rng: &mut ChaCha8Rng) -> Order {
        let stream = &self.streams[place];
        let traffic = &stream.traffic;
        let (signer, steps) = stream.draw(&self.genesis, rng);
        let due_ms = start_ms + due_us / 1000;
        let latest_s = due_ms / 1000 + u64::from(Network::LONGEST_LIFETIME_S) - LIFETIME_MARGIN_S;
        let expires_at = (due_ms + (traffic.expires_s * 1e3) as u64).div_ceil(1000).min(latest_s) as u32;
        let mut bundle = Bundle { network: self.network, steps, expires_at, salt: Salt(rng.random()) };
        let invalid = rng.random_bool(traffic.invalid / (1.0 + traffic.invalid));
        let flaw = invalid.then(|| flaw::plant(&mut bundle, due_ms, rng));
        if traffic.references > 0.0 && rng.random_bool(traffic.references) {
            let keeper = bundle.steps[0].ledger;
            let reference = format!("@{keeper}/{:032x}", rng.random::<u128>());
            bundle =
                bundle.with_reference_on(keeper, &reference.parse().expect("it is short, and has no spaces"));
        }
        let resend_after_us = rng.random_bool(traffic.resend).then(|| rng.random_range(0..=MAX_RESEND_US));
        let watched = rng.random_bool(traffic.watch);
        let is_raw = stream.sends_raw && flaw.is_none() && stream.evm.contains(&bundle.steps[0].ledger);
        Order { due_us, stream: place, signer, bundle, flaw, resend_after_us, watched, is_raw }
    }
}

/// Sends what must have landed before the traffic. Doing so again changes nothing.
pub(crate) async fn set_up(
    scenario: &Scenario,
    seed: u64,
    network: Name,
    entrances: &Entrances,
) -> anyhow::Result<Record> {
    let mut record = contracts::deploy_loops(scenario, seed, network, entrances).await?;
    record.merge(limits::set_limits(scenario, seed, network, entrances).await?);
    Ok(record)
}
