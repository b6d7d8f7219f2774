//! The format that a node sends in, and the notice by which it tells its peers so.

use sb_host::Bytes;
use sb_protocol::{PublicKey, wire};

use crate::FormatSwitch;

/// Opens a notice, in every format. No message begins so.
const NOTICE_LEAD: [u8; 12] = [0xff; 12];

#[derive(Clone, Copy)]
pub(super) struct Dialect {
    /// The key that seals the network file.
    pub(super) operator: Option<PublicKey>,
    /// The latest that this node has heard of.
    pub(super) switch: Option<FormatSwitch>,
}

impl Dialect {
    pub(super) fn new(operator: Option<PublicKey>) -> Self {
        Self { operator, switch: None }
    }

    /// Takes a later `switch` if it is the operator's. A stolen node must not be able to stop the older programs.
    pub(super) fn follow(&mut self, switch: FormatSwitch) {
        if switch.number > self.number() && self.operator.is_some_and(|key| switch.is_signed_by(key)) {
            self.switch = Some(switch);
        }
    }

    pub(super) fn number(&self) -> u16 {
        FormatSwitch::number_after(self.switch)
    }

    /// What a peer must be sent before any message.
    pub(super) fn notice(&self) -> Option<Bytes> {
        Some(notice_of(self.switch?))
    }

    /// The message in a `frame`, unless it is a notice.
    pub(super) fn read(&mut self, frame: Bytes) -> Option<Bytes> {
        if let Some(notice) = frame.strip_prefix(&NOTICE_LEAD) {
            self.follow(wire::decode(notice).ok()?);
            return None;
        }
        Some(frame)
    }
}

pub(super) fn notice_of(switch: FormatSwitch) -> Bytes {
    wire::encode(&(NOTICE_LEAD, switch)).into()
}
