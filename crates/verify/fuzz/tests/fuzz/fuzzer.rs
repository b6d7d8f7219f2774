//! Runs seeded episodes until enough inputs have been tried, and gathers their panics.

use std::{
    cell::Cell,
    collections::BTreeMap,
    env,
    panic::{self, AssertUnwindSafe},
    time::Instant,
};

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const DEFAULT_INPUTS: u64 = 5_000;
/// For a decoder that keeps no state.
const INPUTS_PER_EPISODE: usize = 500;
const MAX_PANICS: usize = 100;

pub(crate) struct Fuzzer {
    pub(crate) random: ChaCha8Rng,
    inputs: Cell<u64>,
    accepted: Cell<u64>,
}

impl Fuzzer {
    /// Counts one input, and whether it got past the decoder's first line of defence.
    pub(crate) fn count(&self, accepted: bool) {
        self.inputs.update(|inputs| inputs + 1);
        self.accepted.update(|count| count + u64::from(accepted));
    }

    pub(crate) fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    pub(crate) fn below(&mut self, bound: usize) -> usize {
        self.random.random_range(0..bound.max(1))
    }

    pub(crate) fn pick<'a, T>(&mut self, choices: &'a [T]) -> &'a T {
        choices.choose(&mut self.random).expect("there is something to pick")
    }
}

fn variable(name: &str) -> Option<u64> {
    Some(env::var(name).ok()?.parse().expect("a number"))
}

/// Runs `episode`, which [counts](Fuzzer::count) its own inputs, as often as it takes.
pub(crate) fn episodes(mut episode: impl FnMut(&mut Fuzzer)) {
    let (start, wanted) = (Instant::now(), variable("FUZZ_INPUTS").unwrap_or(DEFAULT_INPUTS));
    let mut fuzzer = Fuzzer { random: SeedableRng::seed_from_u64(0), inputs: 0.into(), accepted: 0.into() };
    let (mut panics, mut panic_count) = (BTreeMap::new(), 0);
    for number in variable("FUZZ_EPISODE").unwrap_or(0).. {
        fuzzer.random = SeedableRng::seed_from_u64(number);
        if let Err(cause) = panic::catch_unwind(AssertUnwindSafe(|| episode(&mut fuzzer))) {
            let message =
                cause.downcast_ref::<String>().map(String::as_str).or(cause.downcast_ref().copied());
            panics.entry(message.unwrap_or("?").replace(char::is_numeric, "")).or_insert(number);
            panic_count += 1;
        }
        if fuzzer.inputs.get() >= wanted || panic_count == MAX_PANICS {
            break;
        }
    }
    let (thread, inputs, accepted) = (std::thread::current(), fuzzer.inputs.get(), fuzzer.accepted.get());
    println!(
        "{}: {inputs} inputs, {accepted} accepted, in {:.0?}",
        thread.name().unwrap_or("?"),
        start.elapsed()
    );
    assert!(panics.is_empty(), "{panic_count} panics, each kind with its first FUZZ_EPISODE: {panics:#?}");
    assert!(accepted > inputs / 100, "the mutations are too wild to reach anything");
}

/// Runs `input`, which makes one input, tries it and says whether it was accepted.
pub(crate) fn inputs(mut input: impl FnMut(&mut Fuzzer) -> bool) {
    episodes(|fuzzer| {
        for _ in 0..INPUTS_PER_EPISODE {
            let accepted = input(fuzzer);
            fuzzer.count(accepted);
        }
    });
}
