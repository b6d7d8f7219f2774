//! Any replica tells a gateway that polls it which bundles are final.

use sb_host::Host;
use sb_protocol::{BundleId, NodeId, Status};
use sb_replica::Standing;

use super::Server;
use crate::{
    Leader, Message, SignedMark,
    rollback::{
        signed_mark::{OwnMarks, Tellable},
        unheard::is_failure,
    },
};

/// The most answers to polls that wait for a majority to confirm them. Gateways poll again.
const MAX_UNCONFIRMED_POLLS: usize = 64;

/// The answer to a gateway's poll.
pub(super) struct UnconfirmedPoll {
    /// Of the state that it was read from.
    index: u64,
    gateway: NodeId,
    outcomes: Vec<(BundleId, Status)>,
}

impl<L: Leader> Server<L> {
    pub(super) fn answer_poll(&mut self, gateway: NodeId, ids: &[BundleId], marks: &[SignedMark]) {
        // It may be merely behind, or in another history than the gateway has told of.
        let has_all = marks.iter().all(|it| it.is_in_the_past_of(&self.replica));
        let state = self.replica.machine().filter(|_| has_all && self.replica.standing() == Standing::Good);
        let Some(((machine, _), network)) = state.zip(self.network()) else { return };
        let own = ids.iter().take(Message::MAX_POLLED_IDS).filter(|id| network.home(id) == Some(self.group));
        let ending = |id| machine.status_in_memory(id).filter(Status::is_ending);
        let outcomes: Vec<_> = own.filter_map(|id| Some((*id, ending(id)?))).collect();
        if !outcomes.is_empty() && self.unconfirmed_polls.len() < MAX_UNCONFIRMED_POLLS {
            let index = self.replica.applied_index();
            self.unconfirmed_polls.push_back(UnconfirmedPoll { index, gateway, outcomes });
        }
    }

    /// Any one replica's answer to a poll is believed, so it waits until a majority has had the same state.
    pub(super) fn send_confirmed_polls(&mut self, host: &mut dyn Host) {
        if self.replica.machine().is_none() {
            self.unconfirmed_polls.clear();
        }
        let (network, mut marks) = (&self.newest.network, OwnMarks::default());
        let tellable = Tellable::of(network, &self.replica).to_gateways;
        while let Some(mut poll) = self.unconfirmed_polls.pop_front_if(|it| it.index <= tellable) {
            if let Some((_, resources)) = &self.lead {
                poll.outcomes.retain(|(id, status)| {
                    !is_failure(status) || !resources.failures.withholds(self.rollback.unheard(), id)
                });
            }
            marks.renew(&self.key, network, &self.replica);
            Message::Polled { outcomes: poll.outcomes, mark: marks.covering(poll.index) }
                .send(host, poll.gateway);
        }
    }
}
