//! Carries out [`Plan`]s.

use sb_client::ApiError;
use sb_group::{Request, Response, Trouble};
use sb_host::{Host, Point};
use sb_protocol::Name;

use crate::{
    CallId, Gateway, Origin,
    gateway::Purpose,
    group::Group,
    merged_reads::{Merged, Share},
    plans::{Heard, Plan, Sequel},
    postponed::Postponable,
    reads::{Lane, Question, Read, Topic},
};

/// A plan that waits for leaders' answers.
pub(crate) struct Query {
    call: CallId,
    origin: Origin,
    heard: Vec<Heard>,
    postponable: Vec<Option<Postponable>>,
    missing: usize,
    sequel: Sequel,
}

/// Where a leader's answer goes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    /// Its key. A call can have two queries, since a wait may end before its read does.
    query: u64,
    index: usize,
}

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
            Ok(Plan::Time(judge)) => {
                let pulse = |ledger| self.caller.leader(host, ledger).and(self.caller.pulse(ledger));
                let plan = judge(&|ledger| pulse(ledger).map(|it| it.time_ms));
                self.pursue(host, call, origin, plan);
            }
            Ok(Plan::Compute(work)) => self.work.push((call, work)),
            Ok(Plan::ForWait(report)) => self.take_status_for_wait(call, report),
            Ok(Plan::Ask(questions, sequel)) => {
                // The history of a ledger that has left has gone with it.
                let has_left = |name| self.config.network.departures.has_left(name);
                let silence = |name| if has_left(name) { ApiError::Pruned } else { ApiError::Unavailable };
                let heard = questions.iter().map(|&(name, _)| Err(silence(name))).collect();
                let postponable = questions.iter().map(|(_, request)| Postponable::of(request)).collect();
                let asked =
                    Vec::from_iter(questions.into_iter().enumerate().filter(|(_, it)| !has_left(it.0)));
                let query = Query { call, origin, heard, postponable, missing: asked.len(), sequel };
                self.queries_made += 1;
                for (index, (name, request)) in asked {
                    self.queue(host, origin, (name, request, Place { query: self.queries_made, index }));
                }
                self.resume(host, self.queries_made, query);
            }
        }
    }

    fn queue(&mut self, host: &dyn Host, origin: Origin, (name, request, place): (Name, Request, Place)) {
        let deadline_ms = self.groups[&name].deadline_ms(host.uptime_ms(), &self.config.network);
        let cost = request.read_cost(host.wall_ms());
        let topic = Topic::of(&request, self.sealed_height(name));
        let lane = Lane::of(&request, cost);
        let question = Question { request, topic, lane, cost, deadline_ms };
        self.group(name).reads[lane as usize].push(origin, question, place);
    }

    /// Puts to each leader the reads that its window has room for, and fails those that cannot wait.
    /// Returns when more are due.
    pub(crate) fn send_reads(&mut self, host: &mut dyn Host) -> u64 {
        let (now_ms, mut sent, mut failed) = (host.uptime_ms(), Vec::new(), Vec::new());
        let time_ms = host.wall_ms();
        while let Some((name, request, place)) = self.postponed.take_due(now_ms) {
            self.queue(host, self.queries[&place.query].origin, (name, request, place));
        }
        for (name, Group { reads, reach, .. }) in self.groups.stirred() {
            for reads in reads {
                let overdue = reads.remove_overdue(if reach.is_lost() { u64::MAX } else { now_ms });
                sent.extend(reads.start(now_ms, time_ms).into_iter().map(|started| (name, started)));
                failed.extend(overdue.into_iter().chain(reads.remove_excess()).map(|place| (name, place)));
            }
        }
        for (name, (request, purpose)) in sent {
            self.ask(host, name, request, purpose);
        }
        failed.into_iter().for_each(|(name, place)| self.take_answer(host, name, &place, None));
        self.groups
            .stirred()
            .map(|(_, group)| group.reads[Lane::Short as usize].flush_at_ms())
            .min()
            .unwrap_or(u64::MAX)
    }

    pub(crate) fn split_answer(
        &mut self,
        host: &mut dyn Host,
        group: Name,
        merged: Merged,
        response: Option<Response>,
    ) {
        self.group(group).reads[Lane::Short as usize].pace.note_answer(&merged, host.uptime_ms());
        for (read, share) in merged.split(response) {
            match share {
                Share::Answer(response) => self.inquired(host, group, read, response),
                Share::AskAlone(request) => self.ask(host, group, request, Purpose::Query(read)),
            }
        }
    }

    pub(crate) fn inquired(
        &mut self,
        host: &mut dyn Host,
        group: Name,
        read: Read,
        response: Option<Response>,
    ) {
        let places = self.group(group).reads[read.lane as usize].finish(read);
        for (response, place) in std::iter::repeat_n(response, places.len()).zip(places) {
            self.take_answer(host, group, &place, response);
        }
    }

    fn take_answer(&mut self, host: &mut dyn Host, group: Name, place: &Place, response: Option<Response>) {
        let mut query = self.queries.remove(&place.query).expect("an inquiry waits for all its answers");
        if let Some(Response::Later { after_ms }) = response
            && let Some(question) = &mut query.postponable[place.index]
            && self.postponed.keep(
                (group, question, *place),
                host.uptime_ms(),
                after_ms,
                self.config.network.slot_ms,
            )
        {
            return self.resume(host, place.query, query);
        }
        query.missing -= 1;
        query.heard[place.index] = match response {
            None | Some(Response::Trouble(Trouble::Unavailable)) => Err(ApiError::Unavailable),
            Some(Response::Trouble(Trouble::InDoubt) | Response::Later { .. }) => Err(ApiError::InDoubt),
            Some(Response::Trouble(Trouble::NotFound)) => Err(ApiError::NotFound),
            Some(Response::Trouble(Trouble::Pruned)) => Err(ApiError::Pruned),
            Some(Response::Trouble(Trouble::TooLong)) => {
                Err(ApiError::OverLimit("the answer is too long".into()))
            }
            Some(Response::Trouble(Trouble::Rejected)) => {
                Err(ApiError::InvalidRequest(format!("{group} rejected the request")))
            }
            Some(response) => Ok(response),
        };
        self.resume(host, place.query, query);
    }

    fn resume(&mut self, host: &mut dyn Host, key: u64, query: Query) {
        if query.missing > 0 {
            self.queries.insert(key, query);
            return;
        }
        let plan = (query.sequel)(query.heard);
        if matches!(plan, Err(ApiError::InDoubt)) {
            host.reach(Point::InDoubtRead);
        }
        self.pursue(host, query.call, query.origin, plan);
    }
}
