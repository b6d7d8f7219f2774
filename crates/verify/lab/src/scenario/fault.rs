//! The `[[fault]]` tables.

use std::{fmt, str::FromStr};

use sb_protocol::Name;
use serde::{Deserialize, Serialize};

use super::{BadScenario, Shape, require, require_span, require_time};

/// How old a rolled-back disk is, unless the fault says.
const USUAL_AGE_S: f64 = 10.0;
/// Repeats closer than this could not be told apart.
const SHORTEST_REPEAT_S: f64 = 0.01;
/// A longer freeze is a `pause`.
const MAX_BURST_MS: i64 = 1000;

/// What a fault does to the nodes that it strikes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    /// SIGKILL; restarted on its own disk.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// Frozen for `percent` of the time, in bursts of `ms`.
    Steal,
    /// Loses its traffic with other nodes.
    Cut,
    /// Adds `ms` to all that it sends to other nodes.
    Delay,
    /// Drops `percent` of what it sends to other nodes.
    Loss,
    /// Adds `ms` to each of its fsyncs.
    SlowDisk,
    /// Killed; restarted with a few bytes of its files flipped.
    Corrupt,
    /// Killed; restarted on an empty disk.
    Wipe,
    /// Killed; restarted on a copy of its disk from `age_s` earlier.
    Rollback,
    /// Its clock is off by `ms`.
    Skew,
    /// Its policy says *not now* to `percent` of the parts offered, and reverses the rest.
    Veto,
    /// A builder leader dies when half of a slot's candidates have been handed out.
    CrashMidSlot,
    /// If its group has stopped, the operator's command brings it back on this replica, and grows it to its old size.
    Override,
}

impl fmt::Display for Effect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// The step of a slot at which a fault strikes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Moment {
    /// A ledger has sent a builder the keys of its base.
    AfterRead,
    /// A ledger holds a round, and has not voted on it.
    AfterHold,
    /// A ledger has sealed a link, and not yet voted.
    AfterSeal,
    /// A ledger has voted.
    AfterVote,
    /// A builder has logged a later round of its link, and not offered it.
    AfterBatch,
    /// A builder has decided a round, and not told its ledgers.
    AfterDecide,
}

impl Moment {
    /// Whether it is a ledger that comes to it, and not a builder group.
    pub fn is_a_ledgers(self) -> bool {
        !matches!(self, Self::AfterBatch | Self::AfterDecide)
    }
}

/// The groups in which a fault strikes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Groups {
    /// This ledger, builder group or set of archives.
    Named(Name),
    /// One ledger, drawn.
    AnyLedger,
    /// Each ledger and builder group.
    Everything,
    /// Those, the archives and the gateways.
    EveryNode,
}

/// The replicas of a group that a fault strikes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Who {
    /// The leader.
    Leader,
    /// One follower.
    Follower,
    /// Any one.
    Any,
    /// The one with this number. After an override, the one in this place among the members.
    Replica(u16),
    /// The leader, and as many followers as make a majority.
    Majority,
    /// All of them.
    All,
}

/// Whom a fault strikes: `GROUP:WHO` or `gateway-N`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Target {
    /// Replicas.
    Replicas(Groups, Who),
    /// The gateway with this number.
    Gateway(u16),
}

impl FromStr for Target {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let Some((groups, who)) = text.split_once(':') else {
            let number = text.strip_prefix("gateway-").and_then(|number| number.parse().ok());
            return number.map(Self::Gateway).ok_or(format!("{text:?} is neither GROUP:WHO nor gateway-N"));
        };
        let groups = match groups {
            "any-ledger" => Groups::AnyLedger,
            "everything" => Groups::Everything,
            "every-node" if who == "all" => Groups::EveryNode,
            "every-node" => return Err("every-node goes only with all".into()),
            name => Groups::Named(name.parse().map_err(|_| format!("there is no group {name:?}"))?),
        };
        let who = match who {
            "leader" => Who::Leader,
            "follower" => Who::Follower,
            "any" => Who::Any,
            "majority" => Who::Majority,
            "all" => Who::All,
            number => Who::Replica(number.parse().map_err(|_| {
                format!("{number:?} is none of leader, follower, any, majority, all or a replica's number")
            })?),
        };
        Ok(Self::Replicas(groups, who))
    }
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl Target {
    fn check(self, key: &str, shape: &Shape) -> Result<(), BadScenario> {
        let (groups, who) = match self {
            Self::Replicas(groups, who) => (groups, who),
            Self::Gateway(number) => {
                return require(number < shape.gateways, key, format!("there is no gateway-{number}"));
            }
        };
        let is_archive = self.is_archive(shape);
        if let Groups::Named(name) = groups {
            let known = is_archive || shape.has_ledger(name) || shape.builders().contains(&name);
            require(known, key, format!("there is no group {name}"))?;
        }
        let size = if is_archive { Shape::ARCHIVES_IN_A_SET } else { shape.replicas };
        match who {
            Who::Replica(number) => require(number < size, key, format!("no replica {number}")),
            Who::Leader | Who::Follower if is_archive => require(false, key, "archives have no leader"),
            Who::Follower => require(shape.replicas > 1, key, "a group of one has no follower"),
            _ => Ok(()),
        }
    }

    fn is_archive(self, shape: &Shape) -> bool {
        matches!(self, Self::Replicas(Groups::Named(name), _) if shape.archives().contains(&name))
    }

    fn includes_ledger(self, shape: &Shape) -> bool {
        match self {
            Self::Replicas(Groups::Named(name), _) => shape.has_ledger(name),
            Self::Replicas(Groups::AnyLedger | Groups::Everything | Groups::EveryNode, _) => true,
            Self::Gateway(_) => false,
        }
    }

    fn includes_builder_leader(self, shape: &Shape) -> bool {
        match self {
            Self::Replicas(Groups::AnyLedger, _) | Self::Replicas(_, Who::Follower) | Self::Gateway(_) => {
                false
            }
            Self::Replicas(Groups::Named(name), _) => shape.builders().contains(&name),
            Self::Replicas(Groups::Everything | Groups::EveryNode, _) => true,
        }
    }
}

/// One fault, which may repeat.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When it first strikes.
    pub at_s: f64,
    /// What it does.
    #[serde(rename = "do")]
    pub effect: Effect,
    /// Whom it strikes.
    pub target: Target,
    /// How long after striking it is undone, if before traffic ends.
    pub for_s: Option<f64>,
    /// The step of the slot that it waits for.
    pub when: Option<Moment>,
    /// The time between repeats.
    pub every_s: Option<f64>,
    /// No repeat starts at or after this.
    pub until_s: Option<f64>,
    /// For `cut`: from whom, if not from everyone.
    pub from: Option<Target>,
    /// For `cut`: whether only what the target sends is lost.
    pub one_way: Option<bool>,
    /// For `delay`, `slow_disk` and `skew`: by how much. For `steal`: the length of a burst.
    pub ms: Option<i64>,
    /// For `loss`, `steal` and `veto`: what share.
    pub percent: Option<f64>,
    /// For `rollback`: how old the disk is.
    pub age_s: Option<f64>,
}

impl Fault {
    /// When it is due, repeats included, in a run of `duration_s`.
    pub fn times_s(&self, duration_s: f64) -> impl Iterator<Item = f64> {
        let repeats_end_s = self.until_s.unwrap_or(duration_s);
        let repeats = (1..).map_while(|round| Some(self.at_s + f64::from(round) * self.every_s?));
        let times_s = [self.at_s].into_iter().chain(repeats.take_while(move |&at_s| at_s < repeats_end_s));
        times_s.take_while(move |&at_s| at_s < duration_s)
    }

    /// For `rollback`: how long before it strikes the disk is copied.
    pub fn disk_age_s(&self) -> Option<f64> {
        (self.effect == Effect::Rollback).then(|| self.age_s.unwrap_or(USUAL_AGE_S))
    }

    pub(super) fn check(&self, shape: &Shape) -> Result<(), BadScenario> {
        self.check_times()?;
        self.check_settings()?;
        self.target.check("target", shape)?;
        self.from.map_or(Ok(()), |from| from.check("from", shape))?;
        if self.target == Target::Replicas(Groups::EveryNode, Who::All) {
            require(self.when.is_none(), "when", "archives and gateways have no such step")?;
            require(self.effect != Effect::CrashMidSlot, "target", "must be a builder's leader")?;
        }
        let ledger = self.target.includes_ledger(shape);
        match self.when.map(Moment::is_a_ledgers) {
            Some(true) => require(ledger, "when", "only a ledger has such a step")?,
            Some(false) => require(
                self.target.includes_builder_leader(shape),
                "when",
                "only a builder's leader has such a step",
            )?,
            None => {}
        }
        require(ledger || self.effect != Effect::Veto, "target", "only a ledger vetoes")?;
        if self.effect == Effect::Override {
            let is_one = matches!(self.target, Target::Replicas(_, Who::Any | Who::Replica(_)));
            let problem = "must be `any` or a numbered replica of a ledger or builder group";
            require(is_one && !self.target.is_archive(shape), "target", problem)?;
            require(self.when.is_none(), "when", "a stopped group comes to no step")?;
            require(self.for_s.is_none(), "for_s", "an override is never undone")?;
        }
        if self.effect == Effect::CrashMidSlot {
            require(self.target.includes_builder_leader(shape), "target", "must be a builder's leader")?;
            require(self.when.is_none(), "when", "`crash_mid_slot` has a moment of its own")?;
        }
        Ok(())
    }

    fn check_times(&self) -> Result<(), BadScenario> {
        require_time("at_s", self.at_s)?;
        self.for_s.map_or(Ok(()), |for_s| require_time("for_s", for_s))?;
        self.age_s.map_or(Ok(()), |age_s| require_span("age_s", age_s))?;
        let apart = self.every_s.is_none_or(|every_s| every_s >= SHORTEST_REPEAT_S);
        require(apart, "every_s", format!("must be at least {SHORTEST_REPEAT_S}"))?;
        require(self.until_s.is_none() || self.every_s.is_some(), "until_s", "ends repeats: give every_s")?;
        require(self.until_s.is_none_or(|until_s| until_s > self.at_s), "until_s", "must be after at_s")
    }

    fn check_settings(&self) -> Result<(), BadScenario> {
        use Effect::{Cut, Delay, Loss, Rollback, Skew, SlowDisk, Steal, Veto};
        let settings: [(&str, bool, &[Effect], bool); 5] = [
            ("from", self.from.is_some(), &[Cut], false),
            ("one_way", self.one_way.is_some(), &[Cut], false),
            ("age_s", self.age_s.is_some(), &[Rollback], false),
            ("ms", self.ms.is_some(), &[Delay, SlowDisk, Skew, Steal], true),
            ("percent", self.percent.is_some(), &[Loss, Steal, Veto], true),
        ];
        for (key, given, effects, needed) in settings {
            let applies = effects.contains(&self.effect);
            require(applies || !given, key, "means nothing to this kind of fault")?;
            require(given || !(applies && needed), key, "this kind of fault needs it")?;
        }
        require(self.effect == Skew || self.ms.is_none_or(|ms| ms >= 0), "ms", "must not be negative")?;
        if self.effect == Steal {
            require(
                self.ms.is_some_and(|ms| (1..=MAX_BURST_MS).contains(&ms)),
                "ms",
                format!("must be from 1 to {MAX_BURST_MS}"),
            )?;
            require(
                self.percent.is_some_and(|it| it > 0.0 && it < 100.0),
                "percent",
                "must be between 0 and 100",
            )?;
        }
        let share = self.percent.is_none_or(|percent| (0.0..=100.0).contains(&percent));
        require(share, "percent", "must be from 0 to 100")
    }
}
