//! The last mark that a witness had of another group before a silence.
//!
//! Meanwhile that group may have gone on from a snapshot, in the same lead, and outgrown the mark. A later mark
//! then does not stand for it, so it is logged, and shown until the group has checked it. Nothing waits for that.

use std::collections::BTreeMap;

use sb_host::Host;
use sb_protocol::{Name, Network};
use sb_replica::Mark;

use crate::{Message, Route, Witness, WitnessMessage, rollback::marking::MARK_EVERY_MS};

const SILENCE_MS: u64 = 2 * MARK_EVERY_MS;

/// When a leader last heard each group. The time before its lead counts as a silence too.
#[derive(Default)]
pub(crate) struct Silences(BTreeMap<Name, u64>);

impl Silences {
    /// Notes that `group` has sent a mark, and says whether that ends a silence.
    pub(crate) fn is_ended_by(&mut self, now_ms: u64, group: Name) -> bool {
        self.0.insert(group, now_ms).is_none_or(|it| now_ms >= it + SILENCE_MS)
    }
}

impl Witness {
    /// Sets its latest mark of `group` aside, unless an earlier one is. Says whether it did.
    pub(crate) fn set_aside(&mut self, network: &Network, group: Name) -> bool {
        let last = self
            .held(group)
            .filter(|it| !self.aside.contains_key(&group) && it.may_be_signed_by(network, group));
        self.aside.extend(last.map(|it| (group, it)));
        last.is_some()
    }

    /// Answers a [`WitnessMessage::Keep`], which may name a mark as `checked`.
    pub(crate) fn show_aside(&mut self, host: &mut dyn Host, route: &Route, checked: Option<Mark>) {
        let Some(&last) = self.aside.get(&route.peer.group) else { return };
        match checked {
            None => route.send(host, &Message::WitnessMessage(WitnessMessage::Show(last))),
            Some(mark) if mark == last.mark => _ = self.aside.remove(&route.peer.group),
            Some(_) => {}
        }
    }
}
