//! Which gateways are worth talking to.
//!
//! Each is pinged over a connection that carries no load, so that one which is merely busy is not
//! taken for frozen.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use sb_client::{Connection, api::GetHealth};
use tokio::time::{sleep, timeout};

use super::Shared;

const PING_EVERY: Duration = Duration::from_millis(100);
/// A gateway that takes longer than this to answer a ping is taken for frozen.
pub(super) const SILENCE: Duration = Duration::from_millis(300);

/// What pings show of a gateway.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Condition {
    Fit,
    /// It is dead or frozen.
    Silent,
    /// It answers, but hears from no group at all.
    CutOff,
}

pub(super) struct Gateways(Vec<Gateway>);

struct Gateway {
    url: String,
    condition: Mutex<Condition>,
    /// For pings and reads.
    connection: Mutex<Option<Connection>>,
}

impl Gateways {
    pub(super) fn new(urls: &[String]) -> Self {
        let gateway = |url: &String| Gateway {
            url: url.clone(),
            condition: Mutex::new(Condition::Fit),
            connection: Mutex::default(),
        };
        Self(urls.iter().map(gateway).collect())
    }

    pub(super) fn count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn url(&self, gateway: usize) -> &str {
        &self.0[gateway].url
    }

    pub(super) fn condition(&self, gateway: usize) -> Condition {
        *self.0[gateway].condition.lock().expect("no holder panics")
    }

    /// A connection for reads, unless the gateway is silent.
    pub(super) fn reader(&self, gateway: usize) -> Option<Connection> {
        let connection = self.0[gateway].connection.lock().expect("no holder panics").clone();
        connection.filter(|_| self.condition(gateway) != Condition::Silent)
    }
}

pub(super) async fn keep_pinging(shared: Arc<Shared>, number: usize) {
    let gateway = &shared.gateways.0[number];
    loop {
        if let Ok(connection) = Connection::open(&gateway.url).await {
            *gateway.connection.lock().expect("no holder panics") = Some(connection.clone());
            while gateway.ping(&connection).await.is_some() {
                sleep(PING_EVERY).await;
            }
        }
        gateway.set(Condition::Silent);
        sleep(PING_EVERY).await;
    }
}

impl Gateway {
    /// `None` if the connection is of no more use.
    async fn ping(&self, connection: &Connection) -> Option<()> {
        let mut ping = std::pin::pin!(connection.call(&GetHealth {}));
        let health = match timeout(SILENCE, &mut ping).await {
            Ok(answer) => answer,
            Err(_) => {
                self.set(Condition::Silent);
                ping.await
            }
        };
        let hears = health.ok()?.groups.iter().any(|group| group.leader.is_some());
        self.set(if hears { Condition::Fit } else { Condition::CutOff });
        Some(())
    }

    fn set(&self, condition: Condition) {
        *self.condition.lock().expect("no holder panics") = condition;
    }
}
