//! The fuzzer can fail: it catches each deliberate bug in the guards.
//!
//! A bug is planted for a whole process, so the test runs itself again in a child for each.

use std::{env, process::Command, thread};

use rayon::prelude::*;
use sb_evm_fuzz::{Breach, run_seed};
use sb_protocol::sabotage::{BUG_VARIABLE, Bug};

const MOST_SEEDS: u32 = 100_000;
const SEEDS_AT_ONCE: usize = 256;
const CAUGHT: &str = "caught by seed ";

#[test]
fn the_fuzzer_catches_each() {
    if env::var_os(BUG_VARIABLE).is_some() {
        // Only stock revm's word counts, and not the ledger's doubt of its own claims.
        let breach = |seed| run_seed(seed).err().filter(|breach| *breach != Breach::ClaimsDoNotHold);
        let (seed, breach) = (0..MOST_SEEDS)
            .into_par_iter()
            .map(u64::from)
            .by_uniform_blocks(SEEDS_AT_ONCE)
            .find_map_first(|seed| Some((seed, breach(seed)?)))
            .expect("the bug goes unnoticed");
        return println!("{CAUGHT}{seed}: {breach}");
    }
    let test = thread::current().name().unwrap().to_owned();
    for bug in Bug::IN_EVM_GUARDS.into_iter().chain([Bug::SinglesIgnoreHolds]) {
        let name = serde_json::to_value(bug).unwrap().as_str().unwrap().to_owned();
        let mut child = Command::new(env::current_exe().unwrap());
        let output = child.args(["--exact", &test, "--nocapture"]).env(BUG_VARIABLE, &name).output().unwrap();
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        let caught = said.lines().find_map(|line| line.split_once(CAUGHT)?.1.split_once(": "));
        let (seed, breach) = caught.unwrap_or_else(|| panic!("MISSED  {name}\n{said}"));
        assert_eq!(run_seed(seed.parse().unwrap()).err(), None, "seed {seed} fails without {name} too");
        println!("caught  {name} (history {seed})\n        {breach}");
    }
}
