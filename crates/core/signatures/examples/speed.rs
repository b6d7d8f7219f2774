//! Prints what a recovery and a hash cost, alone and in batches: the best of many tries.

#![allow(clippy::print_stdout, reason = "a benchmark may panic")]

use std::{hint::black_box, time::Instant};

use sb_signatures::{Claim, SignatureCode, keccak};

fn best_us<T>(count: usize, work: impl Fn() -> T) -> f64 {
    let time = |_| {
        let began = Instant::now();
        black_box(work());
        began.elapsed()
    };
    (0..200).map(time).min().unwrap_or_default().as_secs_f64() * 1e6 / count as f64
}

fn main() {
    let code = SignatureCode::new(true);
    println!("with {}", if code.is_vector() { "the vector code" } else { "the libraries alone" });
    let draw = |number: u32| {
        let half = keccak(number.to_le_bytes());
        Claim {
            digest: keccak(half),
            signature: std::array::from_fn(|at| half[at % 32] ^ at as u8),
            is_odd: false,
        }
    };
    let claims: Vec<_> = (0..).map(draw).filter(|claim| claim.recover().is_some()).take(64).collect();
    for count in [1, 2, 3, 8, 16, 64] {
        let claims = &claims[..count];
        let inputs: Vec<_> = claims.iter().map(|claim| claim.signature).collect();
        let or_alone = |(key, claim): (Option<_>, &Claim)| key.or_else(|| claim.recover());
        let recover_all =
            || code.recover_ordinary(claims).into_iter().zip(claims).map(or_alone).collect::<Vec<_>>();
        let recovery_us = best_us(count, recover_all);
        let hash_us = best_us(count, || code.keccak_all(&inputs));
        println!("{count:2} at once: {recovery_us:5.1} µs a recovery, {hash_us:.3} µs a hash");
    }
}
