//! Which gateways are worth talking to, and which groups.
//!
//! Each gateway is pinged over a connection that carries no load, so that one which is merely busy
//! is not taken for frozen. Its answer also says which groups' leaders it hears.

use std::{
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use sb_client::{
    Connection,
    api::{GetHealth, Health},
};
use sb_protocol::Name;
use tokio::time::{sleep, timeout};

use super::Shared;

const PING_EVERY: Duration = Duration::from_millis(100);
/// A gateway that does not answer for this long is taken for frozen.
pub(super) const SILENCE: Duration = Duration::from_millis(300);
/// Silence is timed in steps, so that a stall of the driver itself counts as only one.
const SILENCE_STEPS: u32 = 3;
/// A gateway that hears fewer leaders than another for this many pings is not just late to an election.
const PINGS_BEHIND_IF_CUT_OFF: u32 = 3;

/// What pings show of a gateway.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Condition {
    #[default]
    Fit,
    /// It is dead or frozen.
    Silent,
    /// It answers, but does not hear all the leaders that there are.
    CutOff,
}

pub(super) struct Gateways {
    urls: Vec<String>,
    pinged: Mutex<Vec<Pinged>>,
}

#[derive(Clone, Default)]
struct Pinged {
    condition: Condition,
    /// The groups whose leaders it does not hear.
    leaderless: Vec<Name>,
    pings_behind: u32,
    /// For pings and reads.
    connection: Option<Connection>,
}

impl Gateways {
    pub(super) fn new(urls: &[String]) -> Self {
        Self { urls: urls.to_vec(), pinged: Mutex::new(vec![Pinged::default(); urls.len()]) }
    }

    pub(super) fn count(&self) -> usize {
        self.urls.len()
    }

    pub(super) fn url(&self, gateway: usize) -> &str {
        &self.urls[gateway]
    }

    pub(super) fn condition(&self, gateway: usize) -> Condition {
        self.pinged()[gateway].condition
    }

    /// The groups whose leaders not even the best informed gateway hears.
    pub(super) fn leaderless(&self) -> Vec<Name> {
        let pinged = self.pinged();
        let answering = pinged.iter().filter(|gateway| gateway.condition != Condition::Silent);
        answering
            .map(|gateway| &gateway.leaderless)
            .min_by_key(|groups| groups.len())
            .cloned()
            .unwrap_or_default()
    }

    /// A connection for reads, unless the gateway is silent.
    pub(super) fn reader(&self, gateway: usize) -> Option<Connection> {
        let Pinged { connection, condition, .. } = &self.pinged()[gateway];
        connection.clone().filter(|_| *condition != Condition::Silent)
    }

    /// `None` if the connection is of no more use.
    async fn ping(&self, gateway: usize, connection: &Connection) -> Option<Health> {
        let mut ping = pin!(connection.call(&GetHealth {}));
        for _ in 0..SILENCE_STEPS {
            if let Ok(answer) = timeout(SILENCE / SILENCE_STEPS, &mut ping).await {
                return answer.ok();
            }
        }
        self.pinged()[gateway].condition = Condition::Silent;
        ping.await.ok()
    }

    fn note(&self, gateway: usize, health: &Health) {
        let unheard = health.groups.iter().filter(|group| group.leader.is_none());
        self.pinged()[gateway].leaderless = unheard.map(|group| group.name).collect();
        let fewest = self.leaderless().len();
        let pinged = &mut self.pinged()[gateway];
        pinged.pings_behind = if pinged.leaderless.len() > fewest { pinged.pings_behind + 1 } else { 0 };
        let hears_nobody = pinged.leaderless.len() == health.groups.len();
        let is_cut_off = hears_nobody || pinged.pings_behind >= PINGS_BEHIND_IF_CUT_OFF;
        pinged.condition = if is_cut_off { Condition::CutOff } else { Condition::Fit };
    }

    fn pinged(&self) -> MutexGuard<'_, Vec<Pinged>> {
        self.pinged.lock().expect("no holder panics")
    }
}

pub(super) async fn keep_pinging(shared: Arc<Shared>, gateway: usize) {
    let gateways = &shared.gateways;
    loop {
        if let Ok(connection) = Connection::open(gateways.url(gateway)).await {
            gateways.pinged()[gateway].connection = Some(connection.clone());
            while let Some(health) = gateways.ping(gateway, &connection).await {
                gateways.note(gateway, &health);
                sleep(PING_EVERY).await;
            }
        }
        gateways.pinged()[gateway].condition = Condition::Silent;
        sleep(PING_EVERY).await;
    }
}
