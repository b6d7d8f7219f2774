//! The hashes, signatures and proofs, against other implementations and against tampering.

mod as_of;
mod eip712;
mod form;
mod merkle;
mod receipts;
mod reference;
mod sample;
mod text;
mod vectors;
mod weight;
