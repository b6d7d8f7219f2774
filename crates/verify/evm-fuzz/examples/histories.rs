//! Runs many random histories on all cores.
//!
//!     cargo run --release -p sb-evm-fuzz --example histories -- COUNT [FIRST_SEED]
#![allow(clippy::print_stdout, reason = "a tool for developers")]

use std::{env, panic::catch_unwind, process::ExitCode};

use rayon::prelude::*;
use sb_evm_fuzz::{Tally, run_seed};

const FAILED: &str = "histories that failed";

fn main() -> ExitCode {
    let mut numbers = env::args().skip(1).map(|text| text.parse::<u64>().expect("the arguments are numbers"));
    let (count, first) = (numbers.next().unwrap_or(10_000), numbers.next().unwrap_or(0));
    let run = |seed| {
        let trouble = match catch_unwind(|| run_seed(seed)) {
            Ok(Ok(tally)) => return tally,
            Ok(Err(breach)) => breach.to_string(),
            Err(_) => "it panics".into(),
        };
        println!("seed {seed}: {trouble}");
        Tally([(FAILED, 1)].into())
    };
    let tally = (first..first + count).into_par_iter().map(run).reduce(Tally::default, Tally::merge);
    println!("{count:>12} histories");
    tally.0.iter().for_each(|(event, count)| println!("{count:>12} {event}"));
    if tally.0.contains_key(FAILED) { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
