//! Which answers a liar has a say in. Those stay out of the record, and all others must be true.

use sb_audit::{Answer, Seen};
use sb_client::{
    ApiError,
    api::{Cancel, GetReceipt, Request},
};
use sb_protocol::{BundleId, Name, Network};

use super::{Clients, Errand, OpenCall, RETRY_MS};
use crate::world::World;

impl Clients {
    /// Whether only a liar knows the status of `id`. One that nobody sent is its invention. A gateway that
    /// has missed a builder group takes an older one for the home, and has only that one's word.
    pub(super) fn has_lying_home(&self, world: &World, known: &Network, id: &BundleId) -> bool {
        let sent_ms = self.transactions.get(id).map_or(0, |it| it.sent_ms);
        [&*world.network, known]
            .iter()
            .filter_map(|it| it.home(id))
            .any(|home| was_lying(world, home, sent_ms))
    }

    /// Statuses are sorted one by one, as they are told.
    pub(super) fn may_be_a_lie(&self, world: &World, call: &OpenCall) -> bool {
        let lies = |ledger| was_lying(world, ledger, call.asked_ms);
        world.plan.is_lying_gateway(call.gateway)
            || match &call.errand {
                Errand::Send { id, .. } | Errand::Wait(id) => self.has_lying_home(world, &call.known, id),
                // A seed with a rush has no liar.
                Errand::Rush(_) => false,
                &Errand::Fetch(ledger) => lies(ledger),
                Errand::Read(request) => match &**request {
                    Request::GetReceipt(GetReceipt { id }) => {
                        let ledgers = self.transactions[id].signed.bundle.ledgers();
                        self.has_lying_home(world, &call.known, id) || ledgers.into_iter().any(lies)
                    }
                    request => ledger_asked(request).is_some_and(lies),
                },
            }
    }

    /// Goes on as if no answer had come. After a lying gateway, that is through an honest one.
    pub(super) fn disbelieve(&mut self, world: &World, call: &OpenCall) {
        match call.errand {
            Errand::Send { id, .. } | Errand::Wait(id) if world.plan.is_lying_gateway(call.gateway) => {
                self.go_on(world, call, (id, call.errand.clone()), RETRY_MS);
            }
            // A gateway that has missed a builder group has asked the liar, and the true home has heard nothing.
            Errand::Send { id, .. } if call.known.home(&id) != world.network.home(&id) => {
                self.go_on(world, call, (id, call.errand.clone()), RETRY_MS);
            }
            // Its wait keeps the gateway asking the liar.
            Errand::Send { id, notify: false } => self.go_on(world, call, (id, Errand::Wait(id)), 0),
            Errand::Read(_) if world.plan.is_lying_gateway(call.gateway) => {
                self.put_off(world.now_ms, call.errand.clone());
            }
            Errand::Fetch(_) => self.put_off(world.now_ms + RETRY_MS, call.errand.clone()),
            _ => {}
        }
        match &call.errand {
            &Errand::Send { id, .. } => self.note(world, call, Seen::Attempt(id, Answer::Unknown)),
            Errand::Read(request) => {
                if let Request::Cancel(Cancel { cancellation }) = &**request {
                    self.note(world, call, Seen::Cancellation(cancellation.id));
                } else if let Request::Eth(asked) = &**request {
                    self.eth_answered(world, call, asked, Err(ApiError::OutcomeUnknown));
                }
            }
            _ => {}
        }
    }
}

fn was_lying(world: &World, group: Name, since_ms: u64) -> bool {
    world.plan.lying_group() == Some(group)
        && world.liar.as_ref().is_some_and(|it| it.was_lying_after(since_ms))
}

fn ledger_asked(request: &Request) -> Option<Name> {
    Some(match request {
        Request::Eth(it) => it.ledger,
        Request::GetPart(it) => it.ledger,
        Request::GetHead(it) => it.ledger,
        Request::GetHeader(it) => it.ledger,
        Request::GetBlock(it) => it.ledger,
        Request::GetBalance(it) => it.ledger,
        Request::GetTickets(it) => it.ledger,
        Request::GetSeatOwner(it) => it.ledger,
        Request::GetEvent(it) => it.ledger,
        Request::GetItems(it) => it.ledger,
        Request::GetListing(it) => it.ledger,
        _ => return None,
    })
}
