//! Rule 8: what a group hears of the time from its witnesses.
//!
//! A group most of whose clocks are wrong cannot tell that by itself. So gateways, and the leaders of its witness
//! groups, tell all its replicas their time. Only what a majority of all gateways says counts, or a majority of
//! all witness groups. That bears on expiry, and on which of two clocks in the middle the group keeps to.

use std::{cell::Cell, collections::BTreeMap};

use sb_host::Host;
use sb_protocol::{Name, Network, NodeId};
use sb_replica::Replica;
use serde::{Deserialize, Serialize};

use crate::{GroupMachine, Message, Recount, RoleState, rollback::witness::witness_groups};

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
    /// A group's time, less the steps forward that it doubts. From a gateway, a time that it once had in common with
    /// the group that it tells, plus its uptime since, or 0.
    pub believed_ms: u64,
}

impl TimeReading {
    /// What `replica` tells the groups that its own is a witness of.
    pub(crate) fn of<C: RoleState>(host: &dyn Host, replica: &Replica<GroupMachine<C>>) -> Option<Self> {
        let (time_ms, (machine, _)) = (replica.time_ms(host), replica.machine()?);
        Some(Self { time_ms, believed_ms: machine.running.believed_ms().min(time_ms) })
    }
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
    /// The time, if two of these agree on it: most gateways, most witness groups, and most archives. Or if only the
    /// archives have been heard.
    pub(crate) fn agreed_ms(&self, archives_ms: Option<u64>) -> Option<u64> {
        let (gateways_ms, groups_ms) = (self.gateways_until_ms, self.groups_until_ms);
        if gateways_ms.or(groups_ms).is_none() {
            return archives_ms;
        }
        let pairs = [gateways_ms.zip(groups_ms), groups_ms.zip(archives_ms), gateways_ms.zip(archives_ms)];
        let (one_ms, other_ms) = pairs.into_iter().flatten().find(|it| it.0.abs_diff(it.1) < AGREEMENT_MS)?;
        // Each was on its way for a while, so the later is nearer the truth.
        Some(one_ms.max(other_ms))
    }
}

/// Tells the time to the groups that a gateway, or a group's leader, is a witness of.
#[derive(Debug, Default)]
pub struct TimeTeller {
    due_ms: u64,
}

impl TimeTeller {
    /// Sends a reading to every replica of `groups`, if that is due. Any of them may lead next.
    pub fn advance(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        groups: impl Iterator<Item = Name>,
        reaches_leader: impl Fn(Name) -> bool,
        mut reading_for: impl FnMut(&dyn Host, Name) -> TimeReading,
    ) {
        if host.uptime_ms() < self.due_ms {
            return;
        }
        self.due_ms = host.uptime_ms() + TELL_EVERY_MS;
        for group in groups {
            let message =
                Message::Time { reading: reading_for(host, group), pass_on: !reaches_leader(group) };
            for &number in network.members(group).unwrap_or_default() {
                message.send(host, NodeId { group, number });
            }
        }
    }
}

/// A reading, and the uptime at which it came.
type Heard = (TimeReading, u64);

/// What most witness groups say of the time.
#[derive(Clone, Copy)]
struct GroupsWord {
    reached_ms: Option<u64>,
    /// The same without the steps that they doubt.
    believed_ms: Option<u64>,
    /// The same again, if those that are silent count too.
    last_believed_ms: Option<u64>,
    unpassed_ms: Option<u64>,
}

impl GroupsWord {
    fn after(self, elapsed_ms: u64) -> Self {
        let later = |time_ms: Option<u64>| Some(time_ms?.saturating_add(elapsed_ms));
        Self {
            reached_ms: later(self.reached_ms),
            believed_ms: later(self.believed_ms),
            last_believed_ms: later(self.last_believed_ms),
            unpassed_ms: later(self.unpassed_ms),
        }
    }
}

/// Their word as it was worked out at one uptime, by one revision of the network.
#[derive(Clone, Copy)]
struct Tally {
    word: GroupsWord,
    at_ms: u64,
    /// The uptime at which the next of them falls silent.
    stale_ms: u64,
    revision: u64,
}

/// The last reading of each gateway and each witness group.
#[derive(Default)]
pub(crate) struct Readings {
    gateways: BTreeMap<u16, Heard>,
    /// Most gateways' time when they were first heard, or last stepped back, and the uptime then.
    unstepped: Option<(u64, u64)>,
    groups: BTreeMap<Name, Heard>,
    recount: Recount,
    review_ms: u64,
    /// A builder has a witness group for each ledger, and asks what they say for each call that it saves.
    tally: Cell<Option<Tally>>,
}

impl Readings {
    pub(crate) fn hear(&mut self, network: &Network, from: NodeId, reading: TimeReading, now_ms: u64) {
        if from.is_gateway() {
            self.gateways.insert(from.number, (reading, now_ms));
            // A reading may have been on its way for a while, so only a large step back counts.
            if let Some(time_ms) = self.gateways_time(network, now_ms).gateways_from_ms
                && self.unstepped_ms(now_ms).is_none_or(|it| time_ms.saturating_add(STALE_MS) < it)
            {
                self.unstepped = Some((time_ms, now_ms));
            }
            self.review_ms = now_ms;
            return;
        }
        self.groups.insert(from.group, (reading, now_ms));
        if self.recount.is_due(self.groups.len()) {
            (*self.tally.get_mut(), self.review_ms) = (None, now_ms);
        }
    }

    /// Whether `reading` is well behind a recent one of the same witness. If another replica has passed it on, it was held up there.
    pub(crate) fn is_outdated(&self, from: NodeId, reading: TimeReading, now_ms: u64) -> bool {
        let held =
            if from.is_gateway() { self.gateways.get(&from.number) } else { self.groups.get(&from.group) };
        reached_by_most(&[held], now_ms, |it| it.time_ms)
            .is_some_and(|it| it > reading.time_ms.saturating_add(TELL_EVERY_MS))
    }

    /// Says whether it is worth working out anew what most witnesses say. The archives' time comes with no reading.
    pub(crate) fn is_review_due(&mut self, now_ms: u64) -> bool {
        let is_due = now_ms >= self.review_ms;
        if is_due {
            self.review_ms = now_ms + TELL_EVERY_MS;
        }
        is_due
    }

    fn groups_word(&self, network: &Network, group: Name, now_ms: u64) -> GroupsWord {
        if let Some(Tally { word, at_ms, stale_ms, revision }) = self.tally.get()
            && (at_ms..stale_ms).contains(&now_ms)
            && revision == network.revision
        {
            return word.after(now_ms - at_ms);
        }
        let groups: Vec<_> = witness_groups(network, group).map(|(name, _)| self.groups.get(&name)).collect();
        let heard = || groups.iter().flatten().copied();
        let word = GroupsWord {
            reached_ms: reached_by_most(&groups, now_ms, |reading| reading.time_ms),
            believed_ms: reached_by_most(&groups, now_ms, |reading| reading.believed_ms),
            last_believed_ms: reached_by(heard(), groups.len(), now_ms, |reading| reading.believed_ms),
            unpassed_ms: unpassed_by_most(&groups, now_ms),
        };
        let stale_ms =
            heard().map(|(_, at_ms)| at_ms + STALE_MS).filter(|&it| it > now_ms).min().unwrap_or(u64::MAX);
        self.tally.set(Some(Tally { word, at_ms: now_ms, stale_ms, revision: network.revision }));
        word
    }

    /// What the witnesses of `group` say at the uptime `now_ms`.
    pub(crate) fn outside_time(&self, network: &Network, group: Name, now_ms: u64) -> OutsideTime {
        let GroupsWord { believed_ms, unpassed_ms, .. } = self.groups_word(network, group, now_ms);
        OutsideTime {
            groups_from_ms: believed_ms,
            groups_until_ms: unpassed_ms,
            ..self.gateways_time(network, now_ms)
        }
    }

    /// The same for the gateways alone.
    pub(crate) fn gateways_time(&self, network: &Network, now_ms: u64) -> OutsideTime {
        let gateways = self.of_gateways(network);
        OutsideTime {
            gateways_from_ms: reached_by_most(&gateways, now_ms, |reading| reading.time_ms),
            gateways_until_ms: unpassed_by_most(&gateways, now_ms),
            ..OutsideTime::default()
        }
    }

    /// The time that most gateways have reached, less any step forward since they were first heard.
    pub(crate) fn unstepped_gateways_ms(&self, network: &Network, now_ms: u64) -> Option<u64> {
        self.gateways_time(network, now_ms).gateways_from_ms.min(self.unstepped_ms(now_ms))
    }

    fn unstepped_ms(&self, now_ms: u64) -> Option<u64> {
        self.unstepped.map(|(time_ms, at_ms)| time_ms.saturating_add(now_ms - at_ms))
    }

    /// The group's own earlier time, as far as most gateways have kept it going.
    pub(crate) fn kept_by_gateways_ms(&self, network: &Network, now_ms: u64) -> Option<u64> {
        reached_by_most(&self.of_gateways(network), now_ms, |reading| reading.believed_ms)
    }

    fn of_gateways(&self, network: &Network) -> Vec<Option<&Heard>> {
        network.gateways.iter().map(|number| self.gateways.get(number)).collect()
    }

    /// What all would say if the witnesses that have fallen silent were heard again, and had not changed.
    pub(crate) fn by_last_words(&self, network: &Network, group: Name, now_ms: u64) -> OutsideTime {
        let groups_from_ms = self.groups_word(network, group, now_ms).last_believed_ms;
        let heard = self.of_gateways(network).into_iter().flatten();
        let gateways_from_ms = reached_by(heard, network.gateways.len(), now_ms, |reading| reading.time_ms);
        OutsideTime { gateways_from_ms, groups_from_ms, ..self.outside_time(network, group, now_ms) }
    }

    /// The time that most witness groups of `group` have reached. It can take `group` ahead, so half are too few.
    pub(crate) fn groups_time_ms(&self, network: &Network, group: Name, now_ms: u64) -> Option<u64> {
        self.groups_word(network, group, now_ms).reached_ms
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
