//! Archives that lie to replicas and to each other. They have no group's key, nor the operator's.

use sb_archive::message::PeerMessage;
use sb_group::Message;
use sb_host::{Bytes, Channel};
use sb_protocol::wire;
use sb_replica::archive::FromArchive;

use super::{MAX_STUDIED_BYTES, field::Field, forger::Forger};
use crate::dice::Dice;

/// How one archive lies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Lying {
    /// In how many of its messages.
    pub(crate) percent: u64,
    /// What makes it the same lie each time, if it is.
    pub(crate) habit: Option<u64>,
}

pub(crate) struct LyingArchives {
    forger: Forger,
    dice: Dice,
}

impl LyingArchives {
    pub(crate) fn new(seed: u64) -> Self {
        Self { forger: Forger::default(), dice: Dice::new(seed, "lying archives") }
    }

    /// What is sent in the place of `honest`.
    pub(crate) fn tell(
        &mut self,
        lying: Lying,
        (channel, is_to_archive): (Channel, bool),
        honest: Bytes,
    ) -> Bytes {
        if honest.len() > MAX_STUDIED_BYTES || !self.dice.percent(lying.percent) {
            return honest;
        }
        let fields = if channel == Channel::Service {
            wire::decode(&honest).map(|message: Message| Field::of("", &message))
        } else if is_to_archive {
            wire::decode(&honest).map(|message: PeerMessage| Field::of("", &message))
        } else {
            wire::decode(&honest).map(|message: FromArchive| Field::of("", &message))
        };
        let mut fields = fields.expect("an honest archive sent it");
        if fields.variant == "Configuration" {
            // Simulated nodes check no seal. A real one drops a network file that was altered.
            return Bytes::new();
        }
        self.forger.overhear(&fields);
        self.forger.alter(&mut fields, lying.habit.unwrap_or_else(|| self.dice.roll()));
        Some(fields.encode()).filter(|lie| lie.len() <= MAX_STUDIED_BYTES).map_or(honest, Bytes::from)
    }
}
