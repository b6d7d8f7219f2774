//! What a few slow ledgers cost the bundles of the others, and their own, in simulated time.
//!
//! Work takes no time in the simulator, so a long turn is a freeze of all of a group's replicas.
//! Journal: journal/rounds-that-do-not-wait.md.
//!
//!     cargo run -p sb-sim --example slow_ledgers -- [WEATHER]...

#![allow(clippy::print_stdout, reason = "it is a benchmark")]

use std::{collections::BTreeMap, env};

use sb_client::api::SendAndWait;
use sb_protocol::{
    Name, Status,
    action::kind::{EVM, PAYMENTS},
};
use sb_sim::Story;

const LEDGERS: usize = 12;
const USERS: u64 = 2000;
const DURATION_MS: u64 = 10_000;
const SEEDS: u64 = 3;
/// So many bundles in a hundred are for the first two ledgers, which run the EVM.
const EVM_PERCENT: u64 = 7;
/// The place of the builder group among the groups.
const BUILDER: usize = LEDGERS;

/// When a group is frozen.
#[derive(Clone, Copy)]
enum Freeze {
    /// For so many ms from the start of each slot.
    AtCut(u64),
    /// For so many ms, so many times in a second, at random.
    Turns(u64, u64),
    /// Never, but all that it sends to the builder group takes so many ms longer.
    Far(u64),
    /// Never, but each of its writes takes so many ms.
    Disk(u64),
}

/// Each with the places of the groups that freeze. The ledgers after the first two are ever less busy.
fn weathers() -> [(&'static str, Vec<(usize, Freeze)>); 9] {
    use Freeze::{AtCut, Disk, Far, Turns};
    let busy = |more: &[(usize, Freeze)]| {
        let ledgers = (0..LEDGERS).flat_map(|it| [(it, AtCut(15)), (it, Turns(6, 30))]);
        ledgers.chain([(BUILDER, Turns(4, 100))]).chain(more.iter().copied()).collect()
    };
    [
        ("calm", vec![]),
        ("busy", busy(&[])),
        ("long-evm-turns", busy(&[(0, AtCut(137)), (0, Turns(24, 6)), (1, Turns(24, 10))])),
        ("robbed", busy(&[(6, Turns(40, 10)), (9, Turns(40, 10))])),
        ("robbed-busiest", busy(&[(2, Turns(40, 10))])),
        ("far", busy(&[(0, Far(30)), (9, Far(30))])),
        ("slow-disks", busy(&[(9, Disk(40)), (11, Disk(60))])),
        ("starved", busy(&[(9, Disk(250)), (11, Disk(350))])),
        ("stalls", busy(&[(5, Turns(120, 1)), (8, Turns(120, 1)), (11, Turns(120, 1))])),
    ]
}

/// Numbers that the seed fixes.
fn dice(mut seed: u64) -> impl FnMut(u64) -> u64 {
    move |bound| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (seed >> 33) % bound
    }
}

/// The wait of each bundle, and whether it has a part on a ledger that is slower than the rest.
fn run(seed: u64, freezes: &[(usize, Freeze)]) -> Vec<(u64, bool)> {
    let mut network = Story::network(&Vec::from_iter((0..LEDGERS).map(|it| (PAYMENTS, it))));
    network.ledgers[..2].iter_mut().for_each(|it| it.kind = EVM);
    let builder = network.builders[0].name;
    let groups: Vec<Name> = network.ledgers.iter().map(|it| it.name).chain([builder]).collect();
    let mut story = Story::start(seed, network, Story::genesis(USERS, 1_000_000));
    story.nodes().into_iter().for_each(|id| story.slow_disk(id, 2));
    let far = |&(place, freeze): &(usize, _)| {
        if let Freeze::Far(ms) = freeze { Some((groups[place], ms)) } else { None }
    };
    let far_ms = BTreeMap::from_iter(freezes.iter().filter_map(far));
    story.delay_by(move |from, to| 1 + far_ms.get(&from.group).filter(|_| to.group == builder).unwrap_or(&0));
    for &(place, freeze) in freezes {
        if let Freeze::Disk(ms) = freeze {
            story.members(groups[place]).into_iter().for_each(|id| story.slow_disk(id, ms));
        }
    }
    let is_slow = |place| place < 2 || freezes.iter().filter(|it| it.0 == place).count() > 2;
    let (mut below, mut frozen_until_ms) = (dice(seed), [0; LEDGERS + 1]);
    let (mut calls, mut waits, until_ms) = (Vec::new(), Vec::new(), story.now_ms() + DURATION_MS);
    while story.now_ms() < until_ms || !calls.is_empty() {
        let now_ms = story.now_ms();
        for &(place, freeze) in freezes {
            let (duration_ms, begins) = match freeze {
                Freeze::AtCut(ms) => (ms, now_ms % 1000 == 2),
                Freeze::Turns(ms, times) => (ms, below(1000) < times),
                Freeze::Far(_) | Freeze::Disk(_) => continue,
            };
            if begins {
                frozen_until_ms[place] = frozen_until_ms[place].max(now_ms + duration_ms);
            }
        }
        for (&group, until_ms) in groups.iter().zip(frozen_until_ms) {
            story.members(group).into_iter().for_each(|id| story.freeze(id, now_ms < until_ms));
        }
        if now_ms < until_ms && below(2) == 0 {
            let (is_evm, mut places) = (below(100) < EVM_PERCENT, [0, 0]);
            while places[0] == places[1] {
                let mut skewed = || 2 + (below(100).pow(2) * (LEDGERS as u64 - 2) / 10_000) as usize;
                places = if is_evm { [0, 1] } else { [skewed(), skewed()] };
            }
            let bundle = story.sign_payment(&Story::user(below(USERS)), 60, &places.map(|it| groups[it]));
            let call = story.begin(below(2) as u16, SendAndWait { bundle: bundle.into(), timeout_ms: None });
            calls.push((call, now_ms, places.into_iter().any(is_slow)));
        }
        story.wait_ms(1);
        calls.retain(|&(call, sent_ms, is_slow)| {
            let Some(answer) = story.answer_so_far::<SendAndWait>(call) else { return true };
            assert!(matches!(answer.expect("it is taken").status, Status::Applied { .. }));
            waits.push((story.now_ms() - sent_ms, is_slow));
            false
        });
    }
    waits
}

fn main() {
    let chosen = Vec::from_iter(env::args().skip(1));
    println!(
        "| half / 99% / longest, ms | all | the others | on a slow or an EVM ledger |\n| --- | --- | --- | --- |"
    );
    for (name, freezes) in
        weathers().into_iter().filter(|it| chosen.is_empty() || chosen.contains(&it.0.into()))
    {
        let mut waits = Vec::from_iter((0..SEEDS).flat_map(|seed| run(seed, &freezes)));
        waits.sort_unstable();
        let cells = [None, Some(false), Some(true)].map(|kind| {
            let ms =
                Vec::from_iter(waits.iter().filter(|it| kind.is_none_or(|kind| kind == it.1)).map(|it| it.0));
            format!("{} / {} / {}", ms[ms.len() / 2], ms[ms.len() * 99 / 100], ms[ms.len() - 1])
        });
        println!("| {name} | {} |", cells.join(" | "));
    }
}
