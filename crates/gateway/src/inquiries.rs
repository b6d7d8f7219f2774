//! Carries out [`Plan`]s.

use std::net::IpAddr;

use sb_client::{ApiError, api::Reply};
use sb_host::{Host, Lane, Point};
use sb_protocol::Name;
use sb_service::{FairQueue, Request, Response, Trouble};

use crate::{
    CallId, Gateway, Origin,
    gateway::Purpose,
    group::Group,
    plans::{Heard, Plan, Sequel},
};

/// The most reads that wait for their turn at one group. Beyond that, those with the longest wait ahead fail.
const MAX_QUEUED: usize = 8_192;

/// The reads of one group.
#[derive(Default)]
pub(crate) struct Reads {
    queued: FairQueue<IpAddr, Queued>,
    /// The cost of those that the leader has been asked and has not answered.
    under_way: usize,
}

struct Queued {
    request: Request,
    place: Place,
    deadline_ms: u64,
}

/// A plan that waits for leaders' answers.
pub(crate) struct Inquiry {
    origin: Origin,
    heard: Vec<Heard>,
    missing: usize,
    sequel: Sequel,
}

/// Where a leader's answer goes.
pub(crate) struct Place {
    call: CallId,
    index: usize,
    cost: usize,
}

/// What a gateway's job hands back.
pub(crate) struct Computed(pub(crate) CallId, pub(crate) Result<Reply, ApiError>);

impl Gateway {
    /// Takes the next step towards answering `call`.
    pub(crate) fn pursue(
        &mut self,
        host: &mut dyn Host,
        call: CallId,
        origin: Origin,
        plan: Result<Plan, ApiError>,
    ) {
        match plan {
            Err(error) => self.answer(call, Err(error)),
            Ok(Plan::Reply(reply)) => self.answer(call, Ok(*reply)),
            Ok(Plan::Compute(job)) => {
                host.spawn(Lane::Read, Box::new(move || Box::new(Computed(call, job()))))
            }
            Ok(Plan::Ask(questions, sequel)) => {
                let heard = questions.iter().map(|_| Err(ApiError::Unavailable)).collect();
                let inquiry = Inquiry { origin, heard, missing: questions.len(), sequel };
                for (index, (name, request)) in questions.into_iter().enumerate() {
                    let deadline_ms = self.groups[&name].deadline_ms(host.uptime_ms(), &self.config.network);
                    let cost = request.read_cost(host.wall_ms());
                    let read = Queued { request, place: Place { call, index, cost }, deadline_ms };
                    self.group(name).reads.queued.push(origin.address, origin.connection, cost, read);
                }
                self.resume(host, call, inquiry);
            }
        }
    }

    /// Puts to each leader the reads that its window has room for, and fails those that cannot wait.
    pub(crate) fn send_reads(&mut self, host: &mut dyn Host) {
        let (now_ms, mut sent, mut failed) = (host.uptime_ms(), Vec::new(), Vec::new());
        for (&name, Group { reads, reach, .. }) in &mut self.groups {
            let overdue = reads.queued.remove_where(|read| read.deadline_ms <= now_ms || reach.is_lost());
            while reads.under_way < Request::READ_WINDOW
                && let Some(read) = reads.queued.pop()
            {
                reads.under_way += read.place.cost;
                sent.push((name, read));
            }
            let excess = std::iter::from_fn(|| reads.queued.pop_excess(MAX_QUEUED));
            failed.extend(overdue.into_iter().chain(excess).map(|read| (name, read.place)));
        }
        for (name, Queued { request, place, .. }) in sent {
            self.ask(host, name, request, Purpose::Inquiry(place));
        }
        failed.into_iter().for_each(|(name, place)| self.take_answer(host, name, &place, None));
    }

    pub(crate) fn inquired(
        &mut self,
        host: &mut dyn Host,
        group: Name,
        place: Place,
        response: Option<Response>,
    ) {
        self.group(group).reads.under_way -= place.cost;
        self.take_answer(host, group, &place, response);
    }

    fn take_answer(&mut self, host: &mut dyn Host, group: Name, place: &Place, response: Option<Response>) {
        let mut inquiry = self.inquiries.remove(&place.call).expect("an inquiry waits for all its answers");
        inquiry.missing -= 1;
        inquiry.heard[place.index] = match response {
            None | Some(Response::Trouble(Trouble::Unavailable)) => Err(ApiError::Unavailable),
            Some(Response::Trouble(Trouble::InDoubt)) => Err(ApiError::InDoubt),
            Some(Response::Trouble(Trouble::NotFound)) => Err(ApiError::NotFound),
            Some(Response::Trouble(Trouble::Pruned)) => Err(ApiError::Pruned),
            Some(Response::Trouble(Trouble::Rejected)) => {
                Err(ApiError::InvalidRequest(format!("{group} rejected the request")))
            }
            Some(response) => Ok(response),
        };
        self.resume(host, place.call, inquiry);
    }

    fn resume(&mut self, host: &mut dyn Host, call: CallId, inquiry: Inquiry) {
        if inquiry.missing > 0 {
            self.inquiries.insert(call, inquiry);
            return;
        }
        let plan = (inquiry.sequel)(inquiry.heard);
        if matches!(plan, Err(ApiError::InDoubt)) {
            host.reach(Point::InDoubtRead);
        }
        self.pursue(host, call, inquiry.origin, plan);
    }
}
