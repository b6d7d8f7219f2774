//! When each group's time may have been wrong, and how far, for the check of the record.
//!
//! It is worked out from the clocks that the simulator really set, by rule 8. No node is asked.

use std::{collections::BTreeSet, ops::Range};

use sb_audit::WrongTime;
use sb_protocol::{Name, NodeId};

use crate::{
    Change,
    operator::FOUNDERS,
    world::{EPOCH_MS, World},
    wrong_clocks::{HEARD_FOR_MS, NORMAL_WITHIN_MS},
};

pub(crate) fn wrong_times(world: &World) -> Vec<WrongTime> {
    world.network.groups().flat_map(|group| of_group(world, group)).collect()
}

/// When a group's only witness group has lied that the time is ahead, and most gateways' clocks bore that out.
/// While it goes by that lie, the group refuses what has expired by both: a known issue. It must, since it hears the same
/// after its own machines have stood still.
pub(crate) fn misled_by_the_liar(world: &World) -> Vec<WrongTime> {
    let (Some(liar), Some(lying)) = (&world.liar, world.plan.lying_group()) else { return Vec::new() };
    let is_only_witness = |group| {
        let builders = &world.plan.network.builders;
        world.network.ledger(group).is_some() && builders.iter().all(|it| it.name == lying)
    };
    let mut found = Vec::new();
    for (heard_ms, ahead_ms) in most_are_ahead(world, NodeId::GATEWAYS) {
        for &(group, told_ms, lie_ms) in liar.told_ahead.iter().filter(|it| is_only_witness(it.0)) {
            let during_ms = overlap(&heard_ms, &(EPOCH_MS + told_ms..EPOCH_MS + told_ms + HEARD_FOR_MS));
            if !during_ms.is_empty() {
                found.push(WrongTime { group, during_ms, ahead_ms: ahead_ms.min(lie_ms) });
            }
        }
    }
    found
}

/// When most gateways and most archives of a group were ahead together. It then refuses what has expired by both: a
/// known issue. It must, since it hears the same when its own clocks have come back behind.
pub(crate) fn misled_by_archives(world: &World) -> Vec<WrongTime> {
    let (gateways, mut found) = (most_are_ahead(world, NodeId::GATEWAYS), Vec::new());
    for set in &world.archives().0 {
        for (archives_ms, by_archives_ms) in most_are_ahead(world, set.name) {
            for (gateways_ms, by_gateways_ms) in &gateways {
                let (during_ms, ahead_ms) =
                    (overlap(&archives_ms, gateways_ms), by_archives_ms.min(*by_gateways_ms));
                let groups = set.groups.iter().filter(|_| !during_ms.is_empty());
                found.extend(groups.map(|&group| WrongTime {
                    group,
                    during_ms: during_ms.clone(),
                    ahead_ms,
                }));
            }
        }
    }
    found
}

/// Whether most gateways, or most builder groups, may have told a ledger a wrong time during a call.
pub(crate) fn were_witnesses_wrong(world: &World, call_ms: &Range<u64>) -> bool {
    let is_wrong = |id: &NodeId| {
        let moves = world.clock_moves.get(id).map_or(&[][..], Vec::as_slice);
        let is_off_at = |at_ms| [1, -1].into_iter().any(|sign| most_off_ms(moves, at_ms, sign) > 0);
        is_off_at(call_ms.start)
            || is_off_at(call_ms.end)
            || world.plan.liar.as_ref().is_some_and(|it| it.has(*id))
    };
    let wrong_in =
        |group| world.all_ids().into_iter().filter(|id| id.group == group).filter(is_wrong).count();
    let builders =
        world.network.builders.iter().filter(|it| wrong_in(it.name) >= clocks_needed(world, it.name));
    // A ledger may have missed the builder groups that were added.
    2 * builders.count() > world.plan.network.builders.len()
        || 2 * wrong_in(NodeId::GATEWAYS) > world.network.gateways.len()
}

/// When a group may have heard a time that is ahead from most gateways, or most of a set of archives, and how far ahead.
fn most_are_ahead(world: &World, witnesses: Name) -> Vec<(Range<u64>, i64)> {
    let clocks = world.clock_moves.iter().filter(|(id, _)| id.group == witnesses).map(|(_, moves)| moves);
    let changes_ms = Vec::from_iter(BTreeSet::from_iter(clocks.clone().flatten().map(|&(at_ms, _)| at_ms)));
    let period = |(at, &from_ms): (usize, &u64)| {
        let error_ms =
            |moves: &Vec<(u64, i64)>| moves.iter().filter(|it| it.0 <= from_ms).map(|it| it.1).sum();
        let mut errors_ms: Vec<i64> = clocks.clone().map(error_ms).collect();
        errors_ms.sort_unstable();
        let ahead_ms =
            errors_ms.into_iter().nth_back(world.members(witnesses).len() / 2).filter(|&it| it > 0)?;
        let until_ms = changes_ms.get(at + 1).map_or(u64::MAX, |next_ms| EPOCH_MS + next_ms + HEARD_FOR_MS);
        Some((EPOCH_MS + from_ms..until_ms, ahead_ms))
    };
    changes_ms.iter().enumerate().filter_map(period).collect()
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

fn of_group(world: &World, group: Name) -> Vec<WrongTime> {
    let clocks = world.clock_moves.iter().filter(|(id, _)| id.group == group).map(|(_, moves)| moves);
    let changes_ms = clocks.clone().flatten().flat_map(|&(at_ms, _)| [at_ms, at_ms + NORMAL_WITHIN_MS]);
    let changes_ms = Vec::from_iter(changes_ms.collect::<BTreeSet<_>>());
    let (needed, mut found) = (clocks_needed(world, group), Vec::new());
    for (at, &from_ms) in changes_ms.iter().enumerate() {
        let until_ms = changes_ms.get(at + 1).map_or(u64::MAX, |next_ms| EPOCH_MS + next_ms);
        for sign in [1, -1] {
            let mut errors_ms: Vec<_> =
                clocks.clone().map(|moves| most_off_ms(moves, from_ms, sign)).collect();
            errors_ms.sort_unstable();
            if let Some(error_ms) =
                errors_ms.into_iter().nth_back(needed - 1).filter(|&error_ms| error_ms > 0)
            {
                found.push(WrongTime {
                    group,
                    during_ms: EPOCH_MS + from_ms..until_ms,
                    ahead_ms: sign * error_ms,
                });
            }
        }
    }
    found
}

/// How many wrong clocks it takes to move the group's time: a majority, unless it has been short of voters.
pub(crate) fn clocks_needed(world: &World, group: Name) -> usize {
    let members = world.network.members(group).expect("it is a group");
    let founders = world.plan.network.members(group).unwrap_or(&FOUNDERS);
    let has_shrunk = founders.iter().any(|founder| !members.contains(founder))
        || world.plan.changes.contains(&Change::Override);
    if has_shrunk { 1 } else { founders.len() / 2 + 1 }
}

/// How far ahead a replica's clock may be at `now_ms`, or with a `sign` of -1 how far behind. It may still
/// show any error that its wall clock has had since that was last left alone for long enough.
fn most_off_ms(moves: &[(u64, i64)], now_ms: u64, sign: i64) -> i64 {
    let (mut wall_ms, mut most_ms, mut steady_from_ms) = (0, 0, 0);
    for &(at_ms, by_ms) in moves.iter().take_while(|&&(at_ms, _)| at_ms <= now_ms) {
        if at_ms >= steady_from_ms {
            most_ms = wall_ms;
        }
        wall_ms += sign * by_ms;
        (most_ms, steady_from_ms) = (most_ms.max(wall_ms), at_ms + NORMAL_WITHIN_MS);
    }
    if now_ms >= steady_from_ms { wall_ms } else { most_ms }
}

#[cfg(test)]
mod tests {
    use sb_protocol::action::kind::PAYMENTS;

    use super::*;
    use crate::{FaultKind, Focus, Plan, Story, liar::LiarRole, world::Conditions};

    const LEDGER: Name = Name::new("payments-0");
    const BUILDER: Name = Name::new("builder-0");
    const HOUR_MS: i64 = 3_600_000;

    /// So many of the ledger's three clocks are an hour ahead from 1 s to 5 s, in a storm of 20 s with jumps.
    fn after_episode(wrong: u16) -> World {
        let calm = Plan::calm(0, Story::network(&[(PAYMENTS, 0)]), Story::genesis(1, 1));
        let mut world =
            World::new(Plan { faults: vec![FaultKind::ClockJump], storm_ms: 20_000, ..calm }.into());
        for (at_ms, by_ms) in [(1000, HOUR_MS), (5000, -HOUR_MS)] {
            world.now_ms = at_ms;
            (0..wrong).for_each(|number| world.move_clock(NodeId { group: LEDGER, number }, by_ms));
        }
        world
    }

    /// When the last excuse for being an hour ahead ends.
    fn excused_until_ms(world: &World) -> Option<u64> {
        let ahead = wrong_times(world).into_iter().filter(|it| it.group == LEDGER && it.ahead_ms >= HOUR_MS);
        ahead.map(|it| it.during_ms.end - EPOCH_MS).max()
    }

    #[test]
    fn one_wrong_clock_of_three_excuses_nothing() {
        assert_eq!(wrong_times(&after_episode(1)), []);
        assert_eq!(excused_until_ms(&after_episode(2)), Some(35_000));
    }

    #[test]
    fn a_liar_excuses_a_refusal_only_while_it_has_just_told_a_time_that_most_gateways_bear_out() {
        let excuses = |wrong_gateways: usize, told: Option<(u64, i64)>| {
            let focus = Focus { liar: Some(LiarRole::Builder), ..Focus::default() };
            let mut plans = (0..).map(|seed| Plan::draw(seed, &focus));
            let plan = plans.find(|it| it.network.builders.len() == 1 && it.network.gateways.len() == 3);
            let mut world = World::new(plan.unwrap().into());
            let ledger = world.network.ledgers[0].name;
            world
                .liar
                .as_mut()
                .unwrap()
                .told_ahead
                .extend(told.map(|(at_ms, ahead_ms)| (ledger, at_ms, ahead_ms)));
            for (at_ms, by_ms) in [(1000, HOUR_MS), (5000, -HOUR_MS)] {
                world.now_ms = at_ms;
                let wrong = world.members(NodeId::GATEWAYS).into_iter().take(wrong_gateways);
                wrong.for_each(|id| world.move_clock(id, by_ms));
            }
            Vec::from_iter(
                misled_by_the_liar(&world)
                    .into_iter()
                    .map(|it| (it.during_ms.start - EPOCH_MS..it.during_ms.end - EPOCH_MS, it.ahead_ms)),
            )
        };
        assert_eq!(excuses(2, Some((2000, 4000))), [(2000..5000, 4000)]);
        assert_eq!(excuses(2, Some((6000, i64::MAX))), [(6000..8000, HOUR_MS)]);
        assert_eq!(
            [excuses(1, Some((2000, 4000))), excuses(2, None), excuses(2, Some((9000, 4000)))].concat(),
            []
        );
    }

    #[test]
    fn only_jumps_of_the_same_clocks_prolong_the_excuse() {
        for (jumping, until_ms) in [(BUILDER, 35_000), (LEDGER, 42_000)] {
            let mut world = after_episode(2);
            for (at_ms, skew_ms) in [(10_000, 500), (12_000, 0)] {
                world.now_ms = at_ms;
                for id in world.members(jumping) {
                    world.impose(id, Conditions { skew_ms, ..Conditions::default() });
                }
            }
            assert_eq!(excused_until_ms(&world), Some(until_ms));
        }
    }
}
