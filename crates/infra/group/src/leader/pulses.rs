//! What a leader says of itself: its announcements, and its answers to pings.

use super::Leadership;
use crate::{Context, Leader, Pulse, Route, rpc::early_calls::callers};

/// A new leader tells everyone of itself this many times, this far apart, in case one is lost.
const ANNOUNCEMENTS: u32 = 3;
const ANNOUNCE_MS: u64 = 60;

/// The core's pulse at `index`.
pub(super) struct NextPulse {
    pulse: Pulse,
    index: u64,
    pub(super) since_ms: u64,
}

impl<L: Leader> Leadership<L> {
    pub(super) fn announce(&mut self, cx: &mut Context<L>) -> u64 {
        let (count, due_ms) = self.announced;
        if count < ANNOUNCEMENTS && cx.host.uptime_ms() >= due_ms {
            self.announced = (count + 1, cx.host.uptime_ms() + ANNOUNCE_MS);
            callers(cx.network, cx.group).for_each(|caller| self.pong(cx, &caller, Vec::new(), false));
        }
        if self.announced.0 < ANNOUNCEMENTS { self.announced.1 } else { u64::MAX }
    }

    pub(crate) fn pong(&self, cx: &mut Context<L>, to: &Route, awaited: Vec<u64>, can_serve: bool) {
        let healthy = cx.replica.healthy_members();
        let mut pulse =
            Pulse { time_ms: cx.time_ms(), revision: cx.network.revision, healthy, ..L::pulse(cx.core()) };
        // A builder lets go of a link once a pulse shows its block with nothing of it open. A majority must bear that out.
        if !to.peer.is_gateway() {
            let Pulse { height, ref open, .. } = self.confirmed_pulse;
            let just_settled = Vec::from_iter(open.iter().filter(|link| !pulse.open.contains(link)));
            pulse.open.extend(just_settled);
            pulse.height = height;
        }
        cx.renew_mark();
        cx.resources.responder.pong(cx.host, to, awaited, (cx.replica.term(), can_serve), pulse);
    }

    pub(super) fn confirm_pulse(&mut self, cx: &Context<L>) {
        let (applied, confirmed) = (cx.applied_index(), cx.confirmed_index());
        if confirmed >= applied {
            (self.confirmed_pulse, self.next_pulse) = (L::pulse(cx.core()), None);
            return;
        }
        if let Some(NextPulse { pulse, .. }) = self.next_pulse.take_if(|it| it.index <= confirmed) {
            self.confirmed_pulse = pulse;
        }
        self.next_pulse.get_or_insert_with(|| NextPulse {
            pulse: L::pulse(cx.core()),
            index: applied,
            since_ms: cx.host.uptime_ms(),
        });
    }
}
