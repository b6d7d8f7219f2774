//! A rush: so many bundles in one slot that their link is drafted in several steps.
//!
//! They go in arrays, and are asked about in arrays. Following each by itself would take most of the run's time.

use sb_audit::{Answer, Seen};
use sb_client::{
    ApiError,
    api::{GetStatuses, Reply, Request, SendBundles},
};
use sb_protocol::{BundleId, Refusal};

use super::{Clients, Errand, OpenCall, RETRY_MS};
use crate::world::{EPOCH_MS, World};

/// A rush then has 13,000 bundles.
const BUNDLES_PER_MS: u64 = 52;
/// They are asked about at some time from their acknowledgement until so long after it, and at the end of the run.
const ASKED_WITHIN_MS: u64 = 2000;

impl Clients {
    /// Sends this millisecond's share of the rush, if there is one.
    pub(crate) fn send_rush(&mut self, world: &mut World) {
        if world.plan.rush_ms.as_ref().is_some_and(|it| it.contains(&world.now_ms)) {
            let one = |_| {
                let signed = self.workload.of_a_rush(&world.network, EPOCH_MS + world.now_ms);
                self.begin(world, signed, None)
            };
            let ids = (0..BUNDLES_PER_MS).map(one).collect();
            self.run(world, Errand::Rush(ids), None);
        }
    }

    pub(super) fn request_to_rush(&self, ids: &[BundleId]) -> Request {
        let bundles = ids.iter().map(|id| self.transactions[id].signed.clone().into()).collect();
        SendBundles { bundles, notify: None }.into()
    }

    pub(super) fn rushed(
        &mut self,
        world: &World,
        call: &OpenCall,
        ids: &[BundleId],
        answer: Result<Reply, ApiError>,
    ) {
        let items: Vec<_> = match answer {
            Ok(Reply::SendBundles(items)) => items.into_iter().map(|item| item.0).collect(),
            Ok(other) => panic!("{other:?} answers a send"),
            Err(error) => vec![Err(error); ids.len()],
        };
        assert_eq!(items.len(), ids.len(), "an item for each bundle");
        let (mut saved, mut again, mut pause_ms) = (Vec::new(), Vec::new(), RETRY_MS);
        for (&id, item) in ids.iter().zip(items) {
            let answer = match item {
                Ok(given) => {
                    saved.push(id);
                    Answer::acknowledged(id, given)
                }
                Err(ApiError::Refused(refusal)) => {
                    if let Refusal::Overloaded { retry_after_ms } = refusal {
                        pause_ms = pause_ms.max(retry_after_ms);
                        again.push(id);
                    }
                    Answer::Refused(refusal)
                }
                Err(ApiError::Unavailable) => {
                    again.push(id);
                    continue;
                }
                Err(ApiError::OutcomeUnknown) => {
                    again.push(id);
                    Answer::Unknown
                }
                Err(ApiError::InDoubt) if world.given_up.may_leave_in_doubt(&world.network, &id) => {
                    Answer::Unknown
                }
                Err(other) => panic!("{other:?} answers a send"),
            };
            self.note(world, call, Seen::Attempt(id, answer));
        }
        if !saved.is_empty() {
            let ask_ms = world.now_ms + self.dice.below(ASKED_WITHIN_MS);
            self.put_off(ask_ms, Errand::Read(Box::new(GetStatuses { ids: saved }.into())));
        }
        if !again.is_empty() {
            self.put_off(world.now_ms + pause_ms, Errand::Rush(again));
        }
    }
}
