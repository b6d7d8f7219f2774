//! Transcripts between a gateway, its clients, and leaders whom each test plays itself.

mod bursts;
mod crowds;
mod detours;
mod eth;
mod faulty_groups;
mod floods;
mod notes;
mod open_blocks;
mod outcomes;
mod overload;
mod partitions;
mod reads;
mod sends;
mod sharing;
mod slowness;
mod stage;
mod subscribers;
