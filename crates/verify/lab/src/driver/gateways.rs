//! Which gateways are worth talking to, and which groups.
//!
//! Each gateway is pinged over a connection that carries no load, so that one which is merely busy
//! is not taken for frozen. Its answer also says which groups' leaders it hears. A partition may leave
//! some groups on each side, so a gateway that is of no use for one group may be the only way to another.

use std::{
    collections::BTreeMap,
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
/// A gateway that for this many pings misses a leader which another hears is not just late to an election.
const PINGS_BEHIND_IF_CUT_OFF: u32 = 3;

/// What pings show of a gateway.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Condition {
    #[default]
    Fit,
    /// It is dead or frozen.
    Silent,
    /// It answers, but hears no leader.
    CutOff,
}

pub(super) struct Gateways {
    count: usize,
    pinged: Mutex<Vec<Pinged>>,
}

#[derive(Clone, Default)]
struct Pinged {
    condition: Condition,
    /// The groups whose leaders it does not hear.
    leaderless: Vec<Name>,
    /// For how many pings in a row another gateway has heard each of those.
    pings_behind: BTreeMap<Name, u32>,
    /// For pings and reads.
    connection: Option<Connection>,
}

impl Gateways {
    pub(super) fn new(count: usize) -> Self {
        Self { count, pinged: Mutex::new(vec![Pinged::default(); count]) }
    }

    pub(super) fn count(&self) -> usize {
        self.count
    }

    /// The first gateway that is fit from the one that `turn` comes to, going round. If none is, that one.
    pub(super) fn fit_from(&self, turn: usize) -> usize {
        let (pinged, mut round) = (self.pinged(), (turn..turn + self.count).map(|turn| turn % self.count));
        round.find(|&gateway| pinged[gateway].condition == Condition::Fit).unwrap_or(turn % self.count)
    }

    /// The same, but one that has lost `group` is not fit either.
    pub(super) fn fit_for(&self, turn: usize, group: Name) -> usize {
        let is_fit = |&gateway: &usize| {
            self.condition(gateway) == Condition::Fit && !self.lost_groups(gateway).contains(&group)
        };
        (turn..turn + self.count).map(|turn| turn % self.count).find(is_fit).unwrap_or(turn % self.count)
    }

    pub(super) fn condition(&self, gateway: usize) -> Condition {
        self.pinged()[gateway].condition
    }

    /// The groups whose leaders no gateway hears.
    pub(super) fn leaderless(&self) -> Vec<Name> {
        let pinged = self.pinged();
        let mut answering = pinged.iter().filter(|gateway| gateway.condition != Condition::Silent);
        let mut groups = answering.next().map(|first| first.leaderless.clone()).unwrap_or_default();
        answering.for_each(|gateway| groups.retain(|group| gateway.leaderless.contains(group)));
        groups
    }

    /// The groups that `gateway` is cut off from, though another is not.
    pub(super) fn lost_groups(&self, gateway: usize) -> Vec<Name> {
        let behind = &self.pinged()[gateway].pings_behind;
        behind.iter().filter(|(_, pings)| **pings >= PINGS_BEHIND_IF_CUT_OFF).map(|(&name, _)| name).collect()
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
        let heard_by_none = self.leaderless();
        let pinged = &mut self.pinged()[gateway];
        let behind = pinged.leaderless.iter().filter(|group| !heard_by_none.contains(group));
        pinged.pings_behind = behind
            .map(|&group| (group, pinged.pings_behind.get(&group).map_or(1, |pings| pings + 1)))
            .collect();
        let hears_nobody = pinged.leaderless.len() == health.groups.len();
        pinged.condition = if hears_nobody { Condition::CutOff } else { Condition::Fit };
    }

    fn pinged(&self) -> MutexGuard<'_, Vec<Pinged>> {
        self.pinged.lock().expect("no holder panics")
    }
}

pub(super) async fn keep_pinging(shared: Arc<Shared>, gateway: usize) {
    let gateways = &shared.gateways;
    loop {
        if let Ok(connection) = shared.assignment.entrances.connect(gateway).await {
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

#[cfg(test)]
mod tests {
    use sb_client::api::GroupHealth;

    use super::*;

    const GROUPS: [Name; 4] = [Name::new("a"), Name::new("b"), Name::new("c"), Name::new("down")];

    fn hearing(heard: &[Name]) -> Health {
        let group = |name| GroupHealth {
            name,
            leader: heard.contains(&name).then_some(0),
            silent_ms: 0,
            pulse: None,
        };
        Health { gateway: 0, revision: 1, time_ms: 0, groups: GROUPS.map(group).into() }
    }

    #[test]
    fn each_side_of_a_partition_is_asked_about_the_groups_that_it_has() {
        let gateways = Gateways::new(2);
        for _ in 0..=PINGS_BEHIND_IF_CUT_OFF {
            gateways.note(0, &hearing(&GROUPS[..2]));
            gateways.note(1, &hearing(&GROUPS[2..3]));
        }
        assert_eq!(gateways.leaderless(), GROUPS[3..]);
        assert_eq!([0, 1].map(|gateway| gateways.condition(gateway)), [Condition::Fit; 2]);
        assert_eq!([0, 1].map(|gateway| gateways.lost_groups(gateway)), [&GROUPS[2..3], &GROUPS[..2]]);
    }
}
