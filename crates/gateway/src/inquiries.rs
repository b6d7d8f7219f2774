//! Carries out [`Plan`]s.

use sb_client::{ApiError, api::Reply};
use sb_host::{Host, Lane, Point};
use sb_protocol::Name;
use sb_service::{Response, Trouble};

use crate::{
    CallId, Gateway,
    gateway::Purpose,
    plans::{Heard, Plan, Sequel},
};

/// The most unanswered reads for one group.
const MAX_ASKING: usize = 8_192;

/// A plan that waits for leaders' answers.
pub(crate) struct Inquiry {
    heard: Vec<Heard>,
    missing: usize,
    sequel: Sequel,
}

/// Where a leader's answer goes.
pub(crate) struct Place {
    call: CallId,
    index: usize,
}

/// What a gateway's job hands back.
pub(crate) struct Computed(pub(crate) CallId, pub(crate) Result<Reply, ApiError>);

impl Gateway {
    /// Takes the next step towards answering `call`.
    pub(crate) fn pursue(&mut self, host: &mut dyn Host, call: CallId, plan: Result<Plan, ApiError>) {
        match plan {
            Err(error) => self.answer(call, Err(error)),
            Ok(Plan::Reply(reply)) => self.answer(call, Ok(*reply)),
            Ok(Plan::Compute(job)) => {
                host.spawn(Lane::Read, Box::new(move || Box::new(Computed(call, job()))))
            }
            Ok(Plan::Ask(questions, sequel)) => {
                let heard = questions.iter().map(|_| Err(ApiError::Unavailable)).collect();
                let mut inquiry = Inquiry { heard, missing: 0, sequel };
                for (index, (name, request)) in questions.into_iter().enumerate() {
                    if self.groups[&name].asking < MAX_ASKING {
                        self.group(name).asking += 1;
                        inquiry.missing += 1;
                        self.ask(host, name, request, Purpose::Inquiry(Place { call, index }));
                    }
                }
                self.resume(host, call, inquiry);
            }
        }
    }

    pub(crate) fn inquired(
        &mut self,
        host: &mut dyn Host,
        group: Name,
        place: Place,
        response: Option<Response>,
    ) {
        self.group(group).asking -= 1;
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
        self.pursue(host, call, plan);
    }
}
