//! When *overloaded* is an answer, and stops a single's clock: only where there really is overload.
//!
//! The traffic is far too light for any limit but a policy's small block. After any other such refusal
//! the client waits as it is told and sends again, with its clock running.

use sb_client::api::Request;
use sb_protocol::BundleId;

use super::{Clients, Errand, OpenCall, Transaction};
use crate::world::World;

impl Clients {
    /// Whether more singles wanted the block of the ledger of `id`, during `call`, than it holds.
    pub(super) fn is_overloaded(&self, world: &World, call: &OpenCall, id: BundleId) -> bool {
        let Some(ledger) = self.transactions[&id].signed.bundle.only_ledger() else { return false };
        // One that is cancelled keeps its room until the next cut.
        let cut_ms = call.asked_ms.saturating_sub(world.network.slot_ms);
        let wants_room = |it: &&Transaction| {
            let is_awaited = it.answered_ms.is_none_or(|at_ms| at_ms >= call.asked_ms);
            // What left the liar in the slot before may have been on its way at the cut.
            let since_ms = cut_ms.saturating_sub(world.network.slot_ms);
            let came_late = || {
                it.outcome.is_none()
                    && world.liar.as_ref().is_some_and(|liar| liar.has_passed_on(&it.signed, since_ms))
            };
            it.signed.bundle.only_ledger() == Some(ledger)
                && (it.attempted_ms >= cut_ms || is_awaited || came_late())
        };
        // A gateway makes a single of each of these.
        let is_wallet_send = |it: &&OpenCall| {
            let Errand::Read(request) = &it.errand else { return false };
            matches!(&**request, Request::Eth(call) if call.ledger == ledger && call.method.is_write())
        };
        let wrappers = self.open.values().filter(is_wallet_send).count()
            + self.wallet_sends.iter().filter(|&&(to, ended_ms)| to == ledger && ended_ms >= cut_ms).count();
        let singles = self.transactions.values().filter(wants_room).count() + wrappers;
        singles > world.plan.policy(ledger).block_size.singles as usize
    }
}
