//! The last mark that a leader had of another group before a silence.
//!
//! Meanwhile that group may have gone on from a snapshot, in the same lead, and outgrown the mark. A later mark
//! then does not stand for it, so it is kept and shown until the group has checked it. Nothing waits for that.

use std::collections::BTreeMap;

use sb_host::Host;
use sb_protocol::{Name, Network};
use sb_replica::Mark;

use crate::{
    Message, Route, SignedMark, Witness, WitnessMessage,
    witness::{MARK_EVERY_MS, Marks},
};

const SILENCE_MS: u64 = 2 * MARK_EVERY_MS;

/// The time before a lead counts as a silence too.
#[derive(Default)]
pub(crate) struct Silences {
    heard_ms: BTreeMap<Name, u64>,
    unchecked: Marks,
}

impl Silences {
    /// Notes that `group` has sent a mark, which `witness` has yet to keep.
    pub(crate) fn hear(&mut self, now_ms: u64, network: &Network, witness: &Witness, group: Name) {
        if self.heard_ms.insert(group, now_ms).is_none_or(|it| now_ms >= it + SILENCE_MS)
            && let Some(last) = witness.held(group).filter(|it| it.is_signed_by(network, group))
        {
            self.unchecked.entry(group).or_insert(last);
        }
    }

    /// Answers a [`WitnessMessage::Keep`], which may name a mark as `checked`.
    pub(crate) fn show(&mut self, host: &mut dyn Host, route: &Route, checked: Option<Mark>) {
        let Some(last) = self.unchecked(route.peer.group) else { return };
        match checked {
            None => route.send(host, &Message::WitnessMessage(WitnessMessage::Show(last))),
            Some(mark) if mark == last.mark => _ = self.unchecked.remove(&route.peer.group),
            Some(_) => {}
        }
    }

    pub(crate) fn unchecked(&self, group: Name) -> Option<SignedMark> {
        self.unchecked.get(&group).copied()
    }
}
