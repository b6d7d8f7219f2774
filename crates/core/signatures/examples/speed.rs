//! Prints what a signature and a hash cost, in each way and for several sizes of batch: the best of many tries.

#![allow(clippy::print_stdout, reason = "a benchmark may panic")]

use std::{hint::black_box, time::Instant};

use sb_signatures::{Claim, SignatureCode, all_hold, keccak};

fn best_us<T>(count: usize, work: impl Fn() -> T) -> f64 {
    let time = |_| {
        let began = Instant::now();
        black_box(work());
        began.elapsed()
    };
    (0..(4000 / count).clamp(10, 200)).map(time).min().unwrap_or_default().as_secs_f64() * 1e6 / count as f64
}

fn main() {
    let code = SignatureCode::new(true);
    let draw = |number: u32| {
        let half = keccak(number.to_le_bytes());
        let signature = std::array::from_fn(|at| half[at % 32] ^ at as u8);
        let claim = Claim { digest: keccak(half), signature, is_odd: false };
        Some((claim, claim.hint(claim.recover()?)?))
    };
    let all: Vec<_> = (0..).filter_map(draw).take(1024).collect();
    let (claim, hint) = all[0];
    println!("libsecp256k1: {:.1} µs a recovery", best_us(1, || claim.recover()));
    println!("and {:.1} µs more for its hint", best_us(1, || claim.hint(hint.key)));
    println!(
        "the last two columns are by {}",
        if code.is_vector() { "the vector code" } else { "the libraries" }
    );
    for count in [1, 3, 8, 12, 16, 32, 64, 256, 1024] {
        let claims: Vec<_> = all[..count].iter().map(|&(claim, _)| claim).collect();
        let inputs: Vec<_> = claims.iter().map(|claim| claim.signature).collect();
        let or_alone = |(found, claim): (Option<sb_signatures::Hint>, &Claim)| {
            found.map(|it| it.key).or_else(|| claim.recover())
        };
        let recover_all =
            || code.recover_ordinary(&claims).into_iter().zip(&claims).map(or_alone).collect::<Vec<_>>();
        let batch_us = best_us(count, || assert!(all_hold(&all[..count])));
        let (recovery_us, hash_us) =
            (best_us(count, recover_all), best_us(count, || code.keccak_all(&inputs)));
        println!(
            "{count:4} at once: {batch_us:5.1} µs on hints, {recovery_us:5.1} µs a recovery, {hash_us:.3} µs a hash"
        );
    }
}
