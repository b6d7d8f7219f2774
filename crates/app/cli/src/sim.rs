//! `superbuilder sim`: whole networks under faults, in simulated time.

use std::{num::NonZero, process::ExitCode, thread};

use anyhow::Result;
use sb_sim::{Focus, Outcome, Tally};

use crate::output::say;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Run this one seed alone.
    #[arg(long)]
    seed: Option<u64>,
    /// How many seeds to run.
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    /// The first of them. The default is drawn afresh.
    #[arg(long)]
    from: Option<u64>,
    /// How many to run at once. The default is one for each core.
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    // Gain: shows the faults that led to a failure. Not measured. Off because a search of many seeds needs only
    // their results. Turn it on to trace one failed seed. It has no journal entry.
    /// Log the seed's faults. `--log debug` adds what nodes reach and clients see, `--log trace` each message.
    #[arg(long, requires = "seed")]
    verbose: bool,
    /// Print a checksum of each seed's messages and their times. A change that only moves code leaves all the same.
    #[arg(long)]
    traces: bool,
    #[command(flatten)]
    focus: Focus,
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { seed, seeds, from, jobs, verbose, traces, focus } = arguments;
    let first = seed.or(from).unwrap_or_else(|| rand::random::<u32>().into());
    let seeds = first..first.saturating_add(seed.map_or(seeds, |_| 1));
    let (mut tally, mut failed) = (Tally::default(), Vec::new());
    let mut printed = Ok(());
    let mut take = |outcome: Outcome| {
        if printed.is_ok() {
            printed = outcome.to_string().lines().try_for_each(|line| say!("{line}"));
        }
        if traces && printed.is_ok() {
            printed = say!("trace {} {:08x}", outcome.seed, outcome.trace);
        }
        failed.extend((!outcome.breaches.is_empty()).then_some(outcome.seed));
        tally.add(outcome.tally);
    };
    say!("running seeds {seeds:?}")?;
    if verbose {
        take(sb_sim::run(first, &focus));
    } else {
        sb_sim::run_many(seeds, &focus, jobs.map_or_else(thread::available_parallelism, Ok)?.get(), take);
    }
    printed?;
    say!("{tally}")?;
    failed.sort_unstable();
    let Some(seed) = failed.first() else {
        say!("all passed")?;
        return Ok(ExitCode::SUCCESS);
    };
    say!(
        "{} FAILED: {failed:?}\nto replay one, run this again with `--seed {seed} --verbose`",
        failed.len()
    )?;
    Ok(ExitCode::FAILURE)
}
