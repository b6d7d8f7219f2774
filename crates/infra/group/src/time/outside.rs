//! Rule 8: what a group hears of the time from its witnesses.
//!
//! A group most of whose clocks are wrong cannot tell that by itself. So gateways, and the leaders of its witness
//! groups, tell all its replicas their time. Only what a majority of all gateways says counts, or a majority of
//! all witness groups. That bears on expiry, and on which of two clocks in the middle the group keeps to.

use std::collections::BTreeMap;

use sb_host::Host;
use sb_protocol::{Name, Network, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Message, witness::witness_groups};

/// Between a witness's readings.
const TELL_EVERY_MS: u64 = 500;
/// A witness that has not been heard for this long is silent.
const STALE_MS: u64 = 3000;
/// Gateways and witness groups that are closer than this agree.
const AGREEMENT_MS: u64 = 300;

/// One witness's word on the time.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct TimeReading {
    /// A gateway's clock, or a group's time.
    pub time_ms: u64,
    /// A group's time, less the steps forward that it doubts. 0 from a gateway, which cannot tell.
    pub believed_ms: u64,
}

/// What most witnesses say of the time at one moment. Each is `None` if too few were heard.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutsideTime {
    /// Most gateways have reached this time.
    pub gateways_from_ms: Option<u64>,
    /// Most gateways have not passed this one.
    pub gateways_until_ms: Option<u64>,
    /// Most witness groups have reached this time, without any step that they doubt.
    pub groups_from_ms: Option<u64>,
    /// Most witness groups have not passed this one.
    pub groups_until_ms: Option<u64>,
}

impl OutsideTime {
    /// The time, if most gateways and most witness groups agree on it.
    pub(crate) fn agreed_ms(&self) -> Option<u64> {
        let (gateways_ms, groups_ms) = self.gateways_until_ms.zip(self.groups_until_ms)?;
        // Each was on its way for a while, so the later is nearer the truth.
        (gateways_ms.abs_diff(groups_ms) < AGREEMENT_MS).then_some(gateways_ms.max(groups_ms))
    }
}

/// Tells the time to the groups that a gateway, or a group's leader, is a witness of.
#[derive(Debug, Default)]
pub struct TimeTeller {
    due_ms: u64,
}

impl TimeTeller {
    /// Sends `reading` to every replica of `groups`, if that is due. Any of them may lead next.
    pub fn advance(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        groups: impl Iterator<Item = Name>,
        reading: TimeReading,
    ) {
        if host.uptime_ms() < self.due_ms {
            return;
        }
        self.due_ms = host.uptime_ms() + TELL_EVERY_MS;
        for group in groups {
            for &number in network.members(group).unwrap_or_default() {
                Message::Time(reading).send(host, NodeId { group, number });
            }
        }
    }
}

/// A reading, and the uptime at which it came.
type Heard = (TimeReading, u64);

/// The last reading of each gateway and each witness group.
#[derive(Default)]
pub(crate) struct Readings {
    gateways: BTreeMap<u16, Heard>,
    groups: BTreeMap<Name, Heard>,
}

impl Readings {
    pub(crate) fn hear(&mut self, from: NodeId, reading: TimeReading, now_ms: u64) {
        if from.is_gateway() {
            self.gateways.insert(from.number, (reading, now_ms));
        } else {
            self.groups.insert(from.group, (reading, now_ms));
        }
    }

    /// What the witnesses of `group` say at the uptime `now_ms`.
    pub(crate) fn outside_time(&self, network: &Network, group: Name, now_ms: u64) -> OutsideTime {
        let gateways: Vec<_> = network.gateways.iter().map(|number| self.gateways.get(number)).collect();
        let groups: Vec<_> = witness_groups(network, group).map(|(name, _)| self.groups.get(&name)).collect();
        OutsideTime {
            gateways_from_ms: reached_by_most(&gateways, now_ms, |reading| reading.time_ms),
            gateways_until_ms: unpassed_by_most(&gateways, now_ms),
            groups_from_ms: reached_by_most(&groups, now_ms, |reading| reading.believed_ms),
            groups_until_ms: unpassed_by_most(&groups, now_ms),
        }
    }

    /// What they would say if the witness groups that have fallen silent were heard again, and had not changed.
    pub(crate) fn by_last_words(&self, network: &Network, group: Name, now_ms: u64) -> OutsideTime {
        let groups: Vec<_> = witness_groups(network, group).map(|(name, _)| self.groups.get(&name)).collect();
        let heard = groups.iter().flatten().copied();
        let groups_from_ms = reached_by(heard, groups.len(), now_ms, |reading| reading.believed_ms);
        OutsideTime { groups_from_ms, ..self.outside_time(network, group, now_ms) }
    }

    /// The time that most witness groups of `group` have reached. It can take `group` ahead, so half are too few.
    pub(crate) fn groups_time_ms(&self, network: &Network, group: Name, now_ms: u64) -> Option<u64> {
        let groups: Vec<_> = witness_groups(network, group).map(|(name, _)| self.groups.get(&name)).collect();
        reached_by_most(&groups, now_ms, |reading| reading.time_ms)
    }
}

/// This can get a transaction refused, so a witness that has fallen silent does not count towards it.
fn reached_by_most(witnesses: &[Option<&Heard>], now_ms: u64, pick: fn(&TimeReading) -> u64) -> Option<u64> {
    let recent = witnesses.iter().flatten().filter(|(_, at_ms)| now_ms < at_ms + STALE_MS);
    reached_by(recent.copied(), witnesses.len(), now_ms, pick)
}

/// The time that most of `count` witnesses have reached, if enough of them are `heard`.
fn reached_by<'a>(
    heard: impl Iterator<Item = &'a Heard>,
    count: usize,
    now_ms: u64,
    pick: fn(&TimeReading) -> u64,
) -> Option<u64> {
    let mut times_ms: Vec<_> =
        heard.map(|(reading, at_ms)| pick(reading).saturating_add(now_ms - at_ms)).collect();
    times_ms.sort_unstable();
    times_ms.into_iter().nth_back(count / 2)
}

/// This can only put off what cannot be undone, so a witness's last word counts however old it is.
fn unpassed_by_most(witnesses: &[Option<&Heard>], now_ms: u64) -> Option<u64> {
    let heard = witnesses.iter().flatten();
    let mut times_ms: Vec<_> =
        heard.map(|(reading, at_ms)| reading.time_ms.saturating_add(now_ms - at_ms)).collect();
    times_ms.sort_unstable();
    times_ms.into_iter().nth(witnesses.len() / 2)
}
