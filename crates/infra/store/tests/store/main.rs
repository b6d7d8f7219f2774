//! The store against a plain model, through crashes, damage and fetching.

mod crashes;
mod damage;
mod fetching;
mod formats;
mod hashes;
mod machine;
mod replica;
mod steps;
mod structures;
