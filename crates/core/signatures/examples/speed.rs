//! Prints what a signature costs, in each way and for several sizes of batch: the best of many tries.

#![allow(clippy::print_stdout, reason = "a benchmark may panic")]

use std::{hint::black_box, time::Instant};

use ed25519_dalek::{Signer, SigningKey};
use sb_signatures::{Claim, Finding, PreparedKey, Secret, SignatureCode, all_hold, keccak};

fn best_us<T>(count: usize, work: impl Fn() -> T) -> f64 {
    let time = |_| {
        let began = Instant::now();
        black_box(work());
        began.elapsed()
    };
    (0..(4000 / count).clamp(10, 200)).map(time).min().unwrap_or_default().as_secs_f64() * 1e6 / count as f64
}

fn print_ed25519() {
    let secret = SigningKey::from_bytes(&[1; 32]);
    let (key, signature) = (secret.verifying_key(), secret.sign(&[2; 32]));
    let prepared = PreparedKey::new(&key).expect("it is not weak");
    let strict_us = best_us(1, || assert!(key.verify_strict(&[2; 32], &signature).is_ok()));
    let prepared_us = best_us(1, || assert!(prepared.signed(&[2; 32], &signature.to_bytes())));
    println!("Ed25519: {strict_us:.1} µs a check, and {prepared_us:.1} by a prepared key");
}

fn main() {
    print_ed25519();
    let code = SignatureCode::new(true);
    let draw = |number: u32| {
        let half = keccak(number.to_le_bytes());
        let signature = std::array::from_fn(|at| half[at % 32] ^ at as u8);
        let claim = Claim { digest: keccak(half), signature, is_odd: false };
        Some((claim, claim.hint(claim.recover()?)?))
    };
    let all: Vec<_> = (0..).filter_map(draw).take(256).collect();
    let (claim, hint) = all[0];
    println!("libsecp256k1: {:.1} µs a recovery", best_us(1, || claim.recover()));
    println!("and {:.1} µs more for its hint", best_us(1, || claim.hint(hint.key)));
    println!("the vector code {}", if code.is_vector() { "runs" } else { "cannot run here" });
    println!("µs a signature, with the hash of its key:\n  job  library  on hints  two yeses  one yes");
    let secret = Secret::draw(rand::random);
    for count in [1, 2, 3, 4, 5, 6, 8, 12, 16, 32, 64, 128, 256] {
        let claims: Vec<_> = all[..count].iter().map(|&(claim, _)| claim).collect();
        let signers: Vec<_> = all[..count].iter().map(|(_, hint)| keccak(hint.key)).collect();
        let is_signer = |at: usize, key: &[u8; 64]| keccak(key) == signers[at];
        let finish = |findings: Vec<Finding>| {
            for (at, finding) in findings.into_iter().enumerate() {
                let recover = || claims[at].recover().is_some_and(|key| is_signer(at, &key));
                assert!(matches!(finding, Finding::Signed(_)) || recover());
            }
        };
        let library_us = best_us(count, || finish(vec![Finding::Unknown; count]));
        let hints_us = best_us(count, || {
            assert!((0..count).all(|at| is_signer(at, &all[at].1.key)) && all_hold(&all[..count]));
        });
        let twice_us = best_us(count, || finish(code.check_twice(&claims, is_signer, &secret)));
        let once_us = best_us(count, || finish(code.check_once(&claims, is_signer)));
        println!("{count:5} {library_us:8.1} {hints_us:9.1} {twice_us:10.1} {once_us:8.1}");
    }
}
