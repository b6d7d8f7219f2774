//! Signature checks and reads of the disk, which run on other threads.

use std::sync::Arc;

use sb_host::Host;
use sb_protocol::{NodeId, SignedBundle};

use super::Server;
use crate::{
    Leader, Message, Passed, Response, Trouble,
    leader::{
        checker::{CheckJob, CheckedHere, Purpose},
        context::ReadDone,
    },
};

impl<L: Leader> Server<L> {
    /// Takes a [`Message::Check`]. The leader takes back a job that is not done.
    pub(super) fn check_for_leader(
        &self,
        host: &mut dyn Host,
        leader: NodeId,
        (job, revision, bundles): (u64, u64, Arc<[SignedBundle]>),
    ) {
        let Some(network) = self.network().filter(|network| network.revision == revision) else { return };
        let purpose = Purpose::of(job, self.group, &network);
        CheckJob { number: job, purpose, bundles, asked_by: Some(leader) }.start(host, &network, None);
    }

    pub(super) fn checked_here(
        &mut self,
        host: &mut dyn Host,
        CheckedHere { job, checked, asked_by }: CheckedHere,
    ) {
        if let Some(leader) = asked_by {
            let verdicts = checked
                .verdicts
                .into_iter()
                .map(|verdict| verdict.map(|bundle| Passed::of(&bundle)))
                .collect();
            return Message::Checked { job, verdicts }.send(host, leader);
        }
        self.as_leader(host, |lead, cx| {
            if let Some((purpose, checked)) = cx.resources.checkers.of_job(job).checked_here(job, checked) {
                lead.checked(cx, purpose, checked);
            }
        });
    }

    pub(super) fn read_done(
        &mut self,
        host: &mut dyn Host,
        ReadDone { call, result, lane, cost, again }: ReadDone,
    ) {
        let response = result.unwrap_or_else(|error| {
            self.replica.report(error);
            Response::Trouble(Trouble::Unavailable)
        });
        self.as_leader(host, |_, cx| {
            cx.resources.reads.on(lane).end(cx.host, cost);
            match again {
                Some(again) => cx.answer_from_history(call, again),
                None => cx.answer(call, response),
            }
        });
    }
}
