//! Clocks that are far off, and a network that is off for a week, which to its nodes looks the same.
//!
//! Some seeds have one such episode, on top of their other faults. Until [`NORMAL_WITHIN_MS`] after its end,
//! nothing is timed but the singles of ledgers that are left a majority of right clocks. If every group is, all is timed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use sb_audit::WrongTime;
use sb_protocol::{BundleId, Name, NodeId};

use crate::{
    Focus,
    dice::Dice,
    monitor::LOOK_EVERY_MS,
    world::{EPOCH_MS, World},
    wrong_times::{clocks_needed, misled_by_archives, misled_by_the_liar, were_witnesses_wrong, wrong_times},
};

/// How soon after the clocks are right again service must be normal.
pub(crate) const NORMAL_WITHIN_MS: u64 = 30_000;

/// Rule 8's step of 10 s, less the second by which a ledger's gauge of its steps may lag.
const LEAST_OUTAGE_MS: u64 = 9000;
/// That gauge shows an outage this long after the group's return at most.
const GAUGE_LAG_MS: u64 = 2000;
/// A group goes by a gateway's last word on the time for this long.
pub(crate) const HEARD_FOR_MS: u64 = 3000;

const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;
const WEEK_MS: u64 = 7 * DAY_MS as u64;
const ERRORS_MS: [i64; 10] =
    [700, 2500, 9000, 14_000, 45_000, 300_000, 3 * HOUR_MS, 8 * DAY_MS, 365 * DAY_MS, 50 * 365 * DAY_MS];

/// The steps of a staircase. Each is left for just long enough to be believed (rule 8).
const STAIRS: u64 = 8;
const STAIR_MS: u64 = 21_000;

/// What a seed draws.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Episode {
    /// After the other faults, every machine is off for a week.
    WeekOff,
    Wrong {
        /// At 0 the network is founded on the wrong clocks.
        from_ms: u64,
        for_ms: u64,
        error_ms: i64,
        /// Whether the machines start anew on the wrong clocks, and on the right ones.
        reboots: (bool, bool),
        /// Whether some wallets are as wrong.
        wallets_too: bool,
    },
    /// Clocks take several small steps forward, and are then put right.
    Staircase { from_ms: u64, step_ms: i64 },
}

impl Episode {
    pub(crate) fn draw(dice: &mut Dice, storm_ms: u64, for_s: Option<u64>) -> Self {
        if for_s.is_none() && dice.percent(12) {
            return Self::WeekOff;
        }
        let from_ms = if dice.percent(20) { 0 } else { dice.within(1..=storm_ms) };
        let drawn_ms = dice.pick(&[3000, 5000, 19_000, 25_000, 70_000]) + dice.below(3000);
        Self::Wrong {
            from_ms,
            for_ms: for_s.map_or(drawn_ms, |seconds| seconds * 1000),
            error_ms: dice.pick(&ERRORS_MS) * dice.pick(&[-1, 1, 1]),
            reboots: (from_ms == 0 || dice.percent(60), dice.percent(25)),
            wallets_too: dice.percent(30),
        }
    }

    /// That has dice of its own, so that the other seeds keep their episodes.
    pub(crate) fn or_staircase(self, seed: u64, focus: &Focus) -> Self {
        let dice = &mut Dice::new(seed, "staircase");
        let staircase =
            Self::Staircase { from_ms: dice.within(1..=10_000), step_ms: dice.within(700..=9500) as i64 };
        if focus.staircase || focus.wrong_for_s.is_none() && dice.percent(10) { staircase } else { self }
    }

    /// For how long the clocks are wrong while the machines run.
    pub(crate) fn lasts_ms(self) -> u64 {
        match self {
            Self::WeekOff => 0,
            Self::Wrong { for_ms, .. } => for_ms,
            Self::Staircase { .. } => STAIRS * STAIR_MS,
        }
    }
}

/// Carries out a seed's episode, if it has one.
#[derive(Default)]
pub(crate) struct WrongClocks {
    nodes: Vec<NodeId>,
    /// The groups of which those are a majority. Fewer cannot move a group's time (rule 8).
    misled: Vec<Name>,
    /// The groups that had logged a time before any clock went wrong.
    founded_right: BTreeSet<Name>,
    /// When each group was first seen to have witnesses that were founded ahead.
    outvoted_ms: BTreeMap<Name, u64>,
    ended_ms: Option<u64>,
    /// How far some wallets' clocks are ahead now.
    pub(crate) wallets_ahead_ms: i64,
    /// The time that passed with every machine off.
    pub(crate) skipped_ms: u64,
}

impl WrongClocks {
    pub(crate) fn has_ended(&self) -> bool {
        self.ended_ms.is_some()
    }

    /// Whether the episode excuses nothing now.
    pub(crate) fn is_normal(&self, world: &World) -> bool {
        self.misled.is_empty()
            || self.ended_ms.is_some_and(|ended_ms| world.now_ms >= ended_ms + NORMAL_WITHIN_MS)
    }

    /// Whether the episode's time is up, but not that of `group`: enough of the clocks that misled it have jumped since.
    /// The promise counts from when they are right again.
    pub(crate) fn is_prolonged_for(&self, world: &World, group: Name) -> bool {
        let has_moved_lately = |id: &&NodeId| {
            let last = world.clock_moves.get(id).and_then(|moves| moves.last());
            id.group == group && last.is_some_and(|&(at_ms, _)| world.now_ms < at_ms + NORMAL_WITHIN_MS)
        };
        self.is_normal(world)
            && self.misled.contains(&group)
            && self.nodes.iter().filter(has_moved_lately).count() >= clocks_needed(world, group)
    }

    /// Whether it leaves most clocks of the home of `id` alone.
    pub(crate) fn spares(&self, world: &World, id: &BundleId) -> bool {
        self.misled.iter().all(|&group| world.network.home(id) != Some(group))
    }

    /// Whether the single `id` may have expired by some clocks and not by others, during a call. It is then refused: a known issue.
    pub(crate) fn disagree_on(&self, world: &World, id: &BundleId, call_ms: &Range<u64>) -> bool {
        let was_ledger_wrong = most_ahead_ms(world, &wrong_times(world), id, call_ms).is_some();
        is_near_expiry(world, id, call_ms) && (was_ledger_wrong || were_witnesses_wrong(world, call_ms))
            || self.has_expired_by_witnesses(world, id, call_ms)
    }

    /// Whether any time that its home goes by may have been near the expiry of `id`. Right clocks seem to disagree on
    /// that too, to a leader that gets their readings late.
    pub(crate) fn may_have_expired(&self, world: &World, id: &BundleId, call_ms: &Range<u64>) -> bool {
        is_near_expiry(world, id, call_ms) || self.has_expired_by_witnesses(world, id, call_ms)
    }

    /// Whether enough witnesses of its home were past the expiry of `id`, during a call or at its home's founding.
    pub(crate) fn has_expired_by_witnesses(
        &self,
        world: &World,
        id: &BundleId,
        call_ms: &Range<u64>,
    ) -> bool {
        let answered_ms = EPOCH_MS + call_ms.end;
        let is_of_home = |it: &WrongTime| world.network.home(id) == Some(it.group);
        let has_run_through = |it: &WrongTime| {
            let passed_ms = (u64::from(id.expiry_s()) * 1000).saturating_add_signed(-it.ahead_ms);
            is_of_home(it) && it.during_ms.contains(&passed_ms) && passed_ms <= answered_ms
        };
        let heard =
            [self.witnesses_ahead(world), misled_by_the_liar(world), misled_by_archives(world)].concat();
        most_ahead_ms(world, &heard, id, call_ms)
            .is_some_and(|it| id.is_expired_at(answered_ms.saturating_add_signed(it)))
            || self.founded_ahead(world).iter().any(has_run_through)
    }

    /// The groups that were founded ahead, together with most gateways. Such a group may refuse what expires
    /// in the seconds that it has run through, even once all clocks are right: a known issue.
    fn founded_ahead(&self, world: &World) -> Vec<WrongTime> {
        match world.plan.episode {
            Some(Episode::Wrong { from_ms, for_ms, error_ms: ahead_ms @ 1.., .. })
                if self.has_most_gateways(world) =>
            {
                let during_ms = EPOCH_MS + from_ms..EPOCH_MS + from_ms + for_ms + NORMAL_WITHIN_MS;
                let of_group = |&group| WrongTime { group, during_ms: during_ms.clone(), ahead_ms };
                self.misled.iter().filter(|it| !self.founded_right.contains(it)).map(of_group).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The groups whose witness groups were mostly founded ahead, together with most gateways.
    /// Such a group refuses what has expired by their time: a known issue.
    fn witnesses_ahead(&self, world: &World) -> Vec<WrongTime> {
        let Some(Episode::Wrong { from_ms, for_ms, error_ms: ahead_ms, .. }) = world.plan.episode else {
            return Vec::new();
        };
        let until_ms = EPOCH_MS + from_ms + for_ms + HEARD_FOR_MS;
        let of_group = |(&group, &seen_ms): (&Name, &u64)| {
            let since_ms = seen_ms.saturating_sub(GAUGE_LAG_MS).max(from_ms);
            WrongTime { group, during_ms: EPOCH_MS + since_ms..until_ms, ahead_ms }
        };
        self.outvoted_ms.iter().map(of_group).collect()
    }

    /// Notes what those two go by.
    fn look(&mut self, world: &World) {
        let Some(Episode::Wrong { from_ms, for_ms, .. }) = world.plan.episode else { return };
        if world.now_ms <= from_ms {
            let unsure = world.network.groups().filter(|it| !self.founded_right.contains(it));
            let founded: Vec<_> = unsure.filter(|&it| has_kept_time(world, it)).collect();
            self.founded_right.extend(founded);
        } else if world.now_ms <= from_ms + for_ms + GAUGE_LAG_MS
            && world.now_ms.is_multiple_of(LOOK_EVERY_MS)
        {
            let (ahead, network) = (self.founded_ahead(world), &world.network);
            for group in network.groups() {
                let is_witness = |it: &Name| network.ledger(*it).is_some() != network.ledger(group).is_some();
                let wrong = ahead.iter().map(|it| it.group).filter(is_witness).count();
                if 2 * wrong > network.groups().filter(is_witness).count() {
                    self.outvoted_ms.entry(group).or_insert(world.now_ms);
                }
            }
        }
    }

    /// Whether the single `id` has expired, and may stay pending all the same: a known issue. That takes most
    /// gateways to be behind, and a second source (rule 8): the builder groups, or an outage of its ledger.
    pub(crate) fn may_linger(&self, world: &World, id: &BundleId, sent_ms: u64) -> bool {
        let builders = &world.network.builders;
        let misled_builders = builders.iter().filter(|it| self.misled.contains(&it.name)).count();
        matches!(world.plan.episode, Some(Episode::Wrong { error_ms: ..-1000, .. }))
            && self.has_most_gateways(world)
            && self.ended_ms.is_none_or(|ended_ms| sent_ms < ended_ms)
            && id.is_expired_at(EPOCH_MS + world.now_ms)
            && (2 * misled_builders >= builders.len()
                || world.network.home(id).is_some_and(|it| has_stepped(world, it)))
    }

    /// Whether a lying witness group and most gateways have told the ledger of the single `id` that it has expired,
    /// between its saving and the next cut. It then waits for its true expiry: a known issue.
    pub(crate) fn is_overtaken_by_the_liar(world: &World, id: &BundleId, saved_ms: u64) -> bool {
        let cut_ms = (EPOCH_MS + saved_ms + 1).next_multiple_of(world.network.slot_ms);
        misled_by_the_liar(world).iter().any(|it| {
            world.network.home(id) == Some(it.group)
                && (EPOCH_MS + saved_ms..=cut_ms).contains(&it.during_ms.start)
                && id.is_expired_at(cut_ms.saturating_add_signed(it.ahead_ms))
        })
    }

    fn has_most_gateways(&self, world: &World) -> bool {
        2 * self.nodes.iter().filter(|node| node.is_gateway()).count() > world.network.gateways.len()
    }

    /// Call it before each millisecond.
    pub(crate) fn tick(&mut self, world: &mut World) {
        self.look(world);
        match world.plan.episode {
            Some(Episode::WeekOff) if world.now_ms > world.plan.storm_ms && !self.has_ended() => {
                self.strike(world, world.all_ids());
                self.nodes.iter().for_each(|&id| world.stop(id));
                world.now_ms += WEEK_MS;
                reboot(world, &self.nodes);
                (self.ended_ms, self.skipped_ms) = (Some(world.now_ms), WEEK_MS);
            }
            Some(Episode::Wrong { from_ms, error_ms, reboots, wallets_too, .. })
                if world.now_ms == from_ms =>
            {
                self.strike(world, draw_nodes(world));
                // A group that has never known the right time takes its wallets' word for it (rule 8).
                if wallets_too && world.network.groups().all(|group| has_kept_time(world, group)) {
                    self.wallets_ahead_ms = error_ms;
                }
                self.move_clocks(world, error_ms, reboots.0);
            }
            Some(Episode::Wrong { from_ms, for_ms, error_ms, reboots, .. })
                if world.now_ms == from_ms + for_ms =>
            {
                (self.wallets_ahead_ms, self.ended_ms) = (0, Some(world.now_ms));
                self.move_clocks(world, -error_ms, reboots.1);
            }
            Some(Episode::Staircase { from_ms, step_ms }) if world.now_ms % STAIR_MS == from_ms => {
                match world.now_ms / STAIR_MS {
                    0 => {
                        self.strike(world, draw_nodes(world));
                        self.move_clocks(world, step_ms, false);
                    }
                    1..STAIRS => self.move_clocks(world, step_ms, false),
                    STAIRS => {
                        self.ended_ms = Some(world.now_ms);
                        self.move_clocks(world, -step_ms * STAIRS as i64, false);
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn strike(&mut self, world: &World, nodes: Vec<NodeId>) {
        let is_misled = |&group: &Name| {
            2 * nodes.iter().filter(|node| node.group == group).count() > world.members(group).len()
        };
        self.misled = world.network.groups().filter(is_misled).collect();
        self.nodes = nodes;
    }

    fn move_clocks(&self, world: &mut World, by_ms: i64, reboots: bool) {
        tracing::info!("{} ms: the clocks of {:?} move by {by_ms} ms", world.now_ms, self.nodes);
        self.nodes.iter().for_each(|&id| world.move_clock(id, by_ms));
        if reboots {
            reboot(world, &self.nodes);
        }
    }
}

/// The furthest ahead of the `times` that bear on the home of `id` during a call.
fn most_ahead_ms(world: &World, times: &[WrongTime], id: &BundleId, call_ms: &Range<u64>) -> Option<i64> {
    let (asked_ms, answered_ms) = (EPOCH_MS + call_ms.start, EPOCH_MS + call_ms.end);
    let is_then = |it: &&WrongTime| it.during_ms.start <= answered_ms && asked_ms < it.during_ms.end;
    times
        .iter()
        .filter(|it| world.network.home(id) == Some(it.group))
        .filter(is_then)
        .map(|it| it.ahead_ms)
        .max()
}

/// Whether `id` may have had under two slots left during a call, by its home's own clocks.
fn is_near_expiry(world: &World, id: &BundleId, call_ms: &Range<u64>) -> bool {
    let ahead_ms = most_ahead_ms(world, &wrong_times(world), id, call_ms).unwrap_or(0).max(0).unsigned_abs();
    id.is_expired_at(EPOCH_MS + call_ms.end + ahead_ms + 2 * world.network.slot_ms)
}

/// One, a majority or all of the machines of one group or of several. A real host runs a replica of each.
fn draw_nodes(world: &World) -> Vec<NodeId> {
    let dice = &mut Dice::new(world.plan.seed, "machines with wrong clocks");
    let sets = world.archives().0.iter().map(|set| set.name);
    let all: Vec<Name> = world.network.groups().chain([NodeId::GATEWAYS]).collect();
    let groups = match dice.below(5) {
        0 | 1 => vec![dice.pick(&all)],
        2 => dice.some_of(all, 50),
        _ => all,
    };
    let share = dice.below(5);
    let of_group = |group| {
        let members = world.members(group);
        let count = match share {
            0 => 1,
            1 | 2 => members.len() / 2 + 1,
            _ => members.len(),
        };
        members.into_iter().take(count)
    };
    groups.into_iter().chain(dice.some_of(sets, 50)).flat_map(of_group).collect()
}

fn has_kept_time(world: &World, group: Name) -> bool {
    let status = world.leader(group).and_then(|leader| world.node(leader).role()?.status());
    status.is_some_and(|status| status.pulse.time_ms > 0)
}

fn has_stepped(world: &World, group: Name) -> bool {
    let statuses = world.members(group).into_iter().filter_map(|id| world.node(id).role()?.status());
    let mut gauges = statuses.flat_map(|status| status.gauges);
    gauges.any(|it| it.name == "doubted_time_ms" && it.value > LEAST_OUTAGE_MS)
}

fn reboot(world: &mut World, nodes: &[NodeId]) {
    for &id in nodes {
        world.stop(id);
        world.impose(id, world.node(id).conditions.clone());
    }
}

#[cfg(test)]
mod tests {
    use sb_audit::Sent;
    use sb_protocol::{Network, Step, action::kind::PAYMENTS};

    use super::*;
    use crate::{Plan, Story, liar::LiarRole};

    #[test]
    fn an_episode_is_prolonged_only_by_jumps_of_most_clocks_of_a_group_that_it_misled() {
        let (ledger, builder) = (Name::new("payments-0"), Name::new("builder-0"));
        for (group, jumping, is_prolonged) in [(ledger, 2, true), (ledger, 1, false), (builder, 3, false)] {
            let mut story = Story::found(0, Story::network(&[(PAYMENTS, 0)]), Story::genesis(1, 1));
            let (world, mut clocks) = (&mut story.world, WrongClocks::default());
            clocks.strike(world, world.members(ledger));
            (clocks.ended_ms, world.now_ms) = (Some(0), 10_000);
            (0..jumping).for_each(|number| world.move_clock(NodeId { group, number }, 2000));
            for (now_ms, expected) in [(29_000, false), (30_000, is_prolonged), (40_000, false)] {
                world.now_ms = now_ms;
                assert_eq!(clocks.is_prolonged_for(world, group), expected, "{group} at {now_ms} ms");
            }
        }
    }

    #[test]
    fn only_most_clocks_of_its_ledger_or_its_witnesses_excuse_a_single_near_its_expiry() {
        let [ledger, other, builder] = ["payments-0", "payments-1", "builder-0"].map(Name::new);
        for (group, wrong, is_excused) in [
            (ledger, 2, true),
            (ledger, 1, false),
            (other, 3, false),
            (builder, 2, true),
            (builder, 1, false),
            (NodeId::GATEWAYS, 2, true),
            (NodeId::GATEWAYS, 1, false),
        ] {
            let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
            let (mut story, user) = (Story::found(0, network, Story::genesis(2, 1)), Story::user(1));
            let [near, far] = [1, 60].map(|lifetime_s| {
                Sent::id_of(&story.sign_payment(&user, lifetime_s, &[ledger]).bundle, &story.world.network)
            });
            let (world, clocks) = (&mut story.world, WrongClocks::default());
            for (at_ms, by_ms) in [(1000, -5000), (4000, 5000)] {
                world.now_ms = at_ms;
                (0..wrong).for_each(|number| world.move_clock(NodeId { group, number }, by_ms));
            }
            assert_eq!(clocks.disagree_on(world, &near, &(2000..2010)), is_excused, "{wrong} of {group}");
            assert!(!clocks.disagree_on(world, &near, &(40_000..40_010)), "all have long been right");
            assert!(!clocks.may_have_expired(world, &far, &(2000..2010)));
        }
    }

    #[test]
    fn a_liar_excuses_only_a_single_whose_expiry_it_passes_by_the_cut_together_with_most_gateways() {
        let is_excused = |wrong_gateways: usize, told_ms: u64, expiry_s: u64| {
            let focus = Focus { liar: Some(LiarRole::Builder), ..Focus::default() };
            let fits = |it: &Network| it.builders.len() == 1 && it.gateways.len() == 3 && it.slot_ms == 1000;
            let plan = (0..).map(|seed| Plan::draw(seed, &focus)).find(|it| fits(&it.network));
            let mut world = World::new(plan.unwrap().into());
            let ledger = world.network.ledgers[0].name;
            world.liar.as_mut().unwrap().told_ahead.push((ledger, told_ms, i64::MAX));
            world.now_ms = 1000;
            let wrong = world.members(NodeId::GATEWAYS).into_iter().take(wrong_gateways);
            wrong.for_each(|id| world.move_clock(id, 8000));
            // An id begins with its expiry, and goes on with the place of its ledger.
            let mut id = BundleId([0; 32]);
            id.0[..4].copy_from_slice(&u32::try_from(EPOCH_MS / 1000 + expiry_s).unwrap().to_be_bytes());
            WrongClocks::is_overtaken_by_the_liar(&world, &id, 5200)
        };
        assert!(is_excused(2, 5500, 10));
        assert!(!is_excused(1, 5500, 10), "most gateways are right");
        assert!(!is_excused(2, 5100, 10), "the lie came before it was saved");
        assert!(!is_excused(2, 6100, 10), "the lie came after its cut");
        assert!(!is_excused(2, 5500, 20), "the gateways have not passed its expiry");
    }

    #[test]
    fn a_ledger_is_timed_unless_most_of_its_clocks_are_wrong() {
        let mut story = Story::start(0, Story::network(&[(PAYMENTS, 0)]), Story::genesis(2, 1));
        let (ledger, user) = (story.world.network.ledgers[0].name, Story::user(1));
        let single =
            story.sign(&user, 60, vec![Step::transfer(ledger, user.address(), Story::user(0).address(), 1)]);
        let (world, mut clocks) = (&story.world, WrongClocks::default());
        let id = Sent::id_of(&single.bundle, &world.network);
        for (wrong, is_timed) in [(1, true), (2, false)] {
            clocks
                .strike(world, [&world.members(ledger)[..wrong], &world.members(NodeId::GATEWAYS)].concat());
            assert_eq!((clocks.spares(world, &id), clocks.is_normal(world)), (is_timed, is_timed));
        }
    }
}
