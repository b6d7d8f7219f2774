//! Random histories. `examples/histories.rs` runs more of them.

use sb_evm_fuzz::{Tally, run_seed};

fn run(seeds: std::ops::Range<u64>) -> Tally {
    let run = |seed| run_seed(seed).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    seeds.map(run).fold(Tally::default(), Tally::merge)
}

#[test]
fn a_seed_gives_the_same_history_each_time() {
    assert_eq!(run(0..50), run(0..50));
}

#[test]
fn histories_pass_whose_revert_data_is_longer_than_a_failure_keeps() {
    for seed in [26_599, 2_007_175, 2_036_083, 2_153_782, 2_291_245] {
        run(seed..seed + 1);
    }
}

mod slow {
    #[test]
    fn random_histories_agree_with_stock_revm() {
        let tally = super::run(0..3000);
        for event in [
            "parts committed",
            "parts held on a word that another may change",
            "parts that draw from a counter that another may raise",
            "singles landed on a word in doubt",
            "raw transactions landed",
            "sure failures beside open parts",
            "calls answered beside open parts",
            "restarts beside open parts",
            "runs replayed",
        ] {
            assert!(tally.0[event] >= 300, "too few {event}: {tally:?}");
        }
        for event in [
            "switches beside open parts",
            "parts held that expect a log",
            "logs that are missing",
            "raw transactions refused for an earlier revert",
            "raw transactions refused for an earlier failure",
            "calls that find no contract",
        ] {
            assert!(tally.0[event] >= 50, "too few {event}: {tally:?}");
        }
    }
}
