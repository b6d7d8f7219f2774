//! Waiting for outcomes and for blocks, on behalf of clients.

use std::collections::{BTreeMap, BTreeSet};

use sb_client::{
    ApiError, Report,
    api::{MAX_WAIT_MS, Reply, WaitForHeight, WaitForOutcome},
};
use sb_group::{Message, Request, Response};
use sb_host::Host;
use sb_protocol::{BundleId, Name, Status};

use crate::{
    CallId, FeedId, Gateway, Origin,
    gateway::Purpose,
    group::Group,
    plans,
    watches::{Question, Sent, Watcher},
};

const HEIGHT_WAIT_MS: u64 = 5_000;
/// Only the home can say that a bundle is still pending, so a wait asks it this long before its time is up, plus two
/// round trips. That outlasts an election. A shorter wait asks at once, and gives its home as long to answer.
const LAST_READ_MS: u64 = 800;
/// However far the home is, the status with which a wait ends is no older. A read also takes memory while it is open.
const OLDEST_READ_MS: u64 = 5_000;

/// The calls that wait for an outcome.
#[derive(Default)]
pub(crate) struct Waits {
    by_due: BTreeSet<(u64, CallId)>,
    by_call: BTreeMap<CallId, Wait>,
}

struct Wait {
    id: BundleId,
    origin: Origin,
    deadline_ms: u64,
    /// When it next acts: by reading the status or, once it `has_asked`, by ending.
    due_ms: u64,
    has_asked: bool,
    read: Option<Result<Report, ApiError>>,
    /// For a call that sent the bundle itself: the status with which the home acknowledged it.
    saved_as: Option<Status>,
}

impl Waits {
    fn end(&mut self, call: CallId) -> Wait {
        let wait = self.by_call.remove(&call).expect("a call that waits");
        self.by_due.remove(&(wait.due_ms, call));
        wait
    }

    fn add(&mut self, call: CallId, wait: Wait) {
        self.by_due.insert((wait.due_ms, call));
        self.by_call.insert(call, wait);
    }
}

impl Wait {
    fn new(id: BundleId, origin: Origin, deadline_ms: u64, saved_as: Option<Status>) -> Self {
        Self { id, origin, deadline_ms, due_ms: deadline_ms, has_asked: false, read: None, saved_as }
    }

    /// A call that saved the bundle must not end in an error, which would say that it saved nothing. The status in
    /// the acknowledgement held at a moment within the call, so it is still a right answer.
    fn answer(&self, report: Result<Report, ApiError>) -> Result<Reply, ApiError> {
        match self.saved_as {
            Some(status) => Ok(Reply::SendAndWait(report.unwrap_or(Report { id: self.id, status }))),
            None => report.map(Reply::WaitForOutcome),
        }
    }
}

/// When a wait that begins now is over.
pub(crate) fn wait_deadline_ms(now_ms: u64, timeout_ms: Option<u64>) -> u64 {
    now_ms + timeout_ms.unwrap_or(MAX_WAIT_MS).min(MAX_WAIT_MS)
}

/// A call that waits for a block.
pub(crate) struct HeightWait {
    connection: u64,
    height: u64,
    deadline_ms: u64,
}

impl Gateway {
    /// Adds all the ids to a subscription, or none.
    pub(crate) fn watch_outcomes(
        &mut self,
        host: &dyn Host,
        origin: Origin,
        feed: FeedId,
        ids: &[BundleId],
    ) -> Result<(), ApiError> {
        let homes = ids.iter().map(|id| plans::known_home(&self.config.network, id));
        let homes = homes.collect::<Result<Vec<_>, _>>()?;
        let mut counts = BTreeMap::<Name, usize>::new();
        homes.iter().for_each(|&home| *counts.entry(home).or_default() += 1);
        counts.into_iter().try_for_each(|(home, count)| self.check_share(home, origin, count))?;
        let time_ms = host.wall_ms();
        for (&id, home) in ids.iter().zip(homes) {
            if self.group(home).watches.add(id, origin, Watcher::Feed(feed), time_ms) {
                self.feeds.expect(feed);
            }
        }
        Ok(())
    }

    pub(crate) fn wait_for_outcome(
        &mut self,
        host: &dyn Host,
        call: CallId,
        origin: Origin,
        wait: &WaitForOutcome,
    ) -> Result<(), ApiError> {
        let WaitForOutcome { id, timeout_ms } = *wait;
        let home = plans::known_home(&self.config.network, &id)?;
        if self.config.network.departures.has_left(home) {
            return Err(ApiError::Pruned);
        }
        self.check_reach(home)?;
        self.check_share(home, origin, 1)?;
        let deadline_ms = wait_deadline_ms(host.uptime_ms(), timeout_ms);
        self.begin_wait(call, Wait::new(id, origin, deadline_ms, None), host.wall_ms());
        Ok(())
    }

    /// Makes a call wait for the bundle that it has just saved, and that the leader therefore watches already.
    pub(crate) fn wait_after_saving(
        &mut self,
        call: CallId,
        origin: Origin,
        saved: Report,
        deadline_ms: u64,
    ) {
        let wait = Wait::new(saved.id, origin, deadline_ms, Some(saved.status));
        match self.config.network.home(&saved.id) {
            Some(_) if deadline_ms > self.advanced_ms => {
                self.begin_wait(call, wait, 0);
                self.note_saved(call, saved.id);
            }
            _ => self.answer(call, Ok(Reply::SendAndWait(saved))),
        }
    }

    fn begin_wait(&mut self, call: CallId, mut wait: Wait, time_ms: u64) {
        let home = self.config.network.home(&wait.id).expect("a watched id has a home");
        let watcher = Watcher::Call { call, connection: wait.origin.connection };
        self.group(home).watches.add(wait.id, wait.origin, watcher, time_ms);
        let read_at_ms = wait.deadline_ms.saturating_sub(self.last_read_ms().min(OLDEST_READ_MS));
        // An acknowledgement that has just come is as good as a read.
        wait.has_asked = wait.saved_as.is_some() && read_at_ms <= self.advanced_ms;
        if !wait.has_asked {
            wait.due_ms = read_at_ms;
        }
        self.waits.add(call, wait);
    }

    fn last_read_ms(&self) -> u64 {
        LAST_READ_MS + 4 * self.config.network.delay_ms
    }

    /// Has a call that waits for an outcome or a block end as if its time were up. Other calls are not affected.
    pub fn hurry(&mut self, call: CallId) {
        if let Some(sending) = self.sendings.get_mut(&call) {
            return sending.hurry();
        }
        match self.waits.by_call.get(&call) {
            // What its home has said within the call will do, and costs no read.
            Some(wait) if wait.saved_as.is_some() || wait.read.is_some() => self.end_wait(call),
            Some(_) => {
                let wait = self.waits.end(call);
                let due_ms = if wait.has_asked { wait.due_ms } else { 0 };
                self.waits.add(call, Wait { deadline_ms: 0, due_ms, ..wait });
            }
            None => {
                let has_call = |name: &&Name| self.groups[name].height_waits.contains_key(&call);
                if let Some(&ledger) = self.groups.names().iter().find(has_call)
                    && let Some(wait) = self.group(ledger).height_waits.remove(&call)
                {
                    self.group(ledger).height_shares.give_back(wait.connection, 1);
                    self.answer(call, Ok(Reply::WaitForHeight(self.sealed_height(ledger))));
                }
            }
        }
    }

    /// Ends a wait whose bundle is still watched, with what it has read.
    fn end_wait(&mut self, call: CallId) {
        let mut wait = self.waits.end(call);
        let home = self.config.network.home(&wait.id).expect("a watched id has a home");
        let watcher = Watcher::Call { call, connection: wait.origin.connection };
        self.group(home).watches.remove_watcher(&wait.id, watcher);
        let read = wait.read.take().unwrap_or(Err(ApiError::Unavailable));
        self.answer(call, wait.answer(read));
    }

    fn check_share(&self, home: Name, origin: Origin, more: usize) -> Result<(), ApiError> {
        if self.groups[&home].watches.has_room(origin, more) {
            return Ok(());
        }
        Err(ApiError::OverLimit(format!("this client watches too many bundles of {home}")))
    }

    /// A gateway that had missed a builder group has been watching that group's ids at the others.
    pub(crate) fn move_watches_home(&mut self) {
        let network = self.config.network.clone();
        for group in network.builders.iter().map(|builder| builder.name) {
            let moved = self.group(group).watches.take_moved(|id| network.home(id) != Some(group));
            for (id, origin, watcher) in moved {
                let home = network.home(&id).expect("a watched id has a home");
                self.group(home).watches.add(id, origin, watcher, 0);
            }
        }
    }

    /// Counts how a bundle has ended that was `sent` through this gateway.
    pub(crate) fn count_outcome(
        &mut self,
        host: &mut dyn Host,
        at: (BundleId, Name),
        sent: Sent,
        status: Status,
    ) {
        self.counts.end(&status);
        self.note_wait(host, at, sent, status);
        self.waste.note_outcome(sent, &status);
    }

    /// Tells everyone who watches the bundle `id` that it is no longer pending.
    pub(crate) fn tell(&mut self, host: &mut dyn Host, id: BundleId, status: Status) {
        let Some(home) = self.config.network.home(&id) else { return };
        let Some(watch) = self.group(home).watches.remove(&id) else { return };
        if let Some(sent) = watch.sender {
            self.count_outcome(host, (id, home), sent, status);
        }
        for watcher in watch.watchers() {
            match watcher {
                Watcher::Feed(feed) => self.feeds.tell(feed, Report { id, status }),
                Watcher::Call { call, .. } => {
                    let answer = self.waits.end(call).answer(Ok(Report { id, status }));
                    self.answer(call, answer);
                }
            }
        }
    }

    /// Puts to each leader the watched ids that it may not know. These calls are never given up.
    pub(crate) fn renew_watches(&mut self, host: &mut dyn Host) {
        let (now_ms, network) = (host.uptime_ms(), &self.config.network);
        let sweep = self.feeds.take_sweep(now_ms);
        if sweep {
            self.groups.sweep();
        }
        for (name, group) in self.groups.stirred() {
            if sweep {
                let is_there = |watcher| !matches!(watcher, Watcher::Feed(id) if !self.feeds.is_open(id));
                group.watches.keep_watchers(is_there);
            }
            let is_unheard = group.is_unheard(now_ms, network);
            let has_left = network.departures.has_left(name);
            for (feed, warning) in group.watches.take_warnings(is_unheard, has_left, now_ms) {
                self.feeds.notify(feed, warning);
            }
            for question in group.watches.next_round(now_ms, host.wall_ms(), 4 * network.delay_ms) {
                let request = Request::Status { ids: question.ids.clone(), watch: true };
                self.caller.call(host, name, request, Purpose::Watch(question));
            }
            let leader = self.caller.leader(host, name);
            if let Some((ids, replicas)) = group.polls.next(host, (network, name), leader, &group.watches) {
                let poll = Message::Poll { ids, marks: self.caller.shown_marks(name).to_vec() };
                replicas.into_iter().for_each(|it| poll.send(host, it));
            }
        }
    }

    pub(crate) fn watched(
        &mut self,
        host: &mut dyn Host,
        home: Name,
        question: &Question,
        response: Option<Response>,
    ) {
        let watches = &mut self.group(home).watches;
        match response {
            Some(Response::Statuses(statuses)) if statuses.len() == question.ids.len() => {
                watches
                    .answered(question, statuses, (host.uptime_ms(), host.wall_ms()))
                    .into_iter()
                    .for_each(|(id, status)| self.tell(host, id, status));
            }
            _ => watches.unanswered(question, host.uptime_ms()),
        }
    }

    pub(crate) fn take_status_for_wait(&mut self, call: CallId, read: Result<Report, ApiError>) {
        if !self.waits.by_call.contains_key(&call) {
            return;
        }
        let wait = self.waits.end(call);
        let is_over = wait.deadline_ms <= self.advanced_ms
            || read.as_ref().is_ok_and(|it| !matches!(it.status, Status::Pending(_)));
        self.waits.add(call, Wait { due_ms: wait.deadline_ms, read: Some(read), ..wait });
        if is_over {
            self.end_wait(call);
        }
    }

    pub(crate) fn end_overdue_waits(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        while let Some(&(due_ms, call)) = self.waits.by_due.first()
            && due_ms <= now_ms
        {
            if self.waits.by_call[&call].has_asked {
                self.end_wait(call);
                continue;
            }
            let wait @ Wait { id, origin, .. } = self.waits.end(call);
            self.waits.add(call, Wait { has_asked: true, due_ms: now_ms + self.last_read_ms(), ..wait });
            self.pursue(host, call, origin, Ok(plans::status_for_wait(&self.config.network, id)));
        }
        // The chain may be going on under a leader that this gateway has never heard of.
        let is_in_vain = |it: &Group| !it.height_waits.is_empty() && it.is_down(now_ms, &self.config.network);
        let down = self.groups.stirred().filter(|(_, group)| is_in_vain(group));
        for ledger in down.map(|(name, _)| name).collect::<Vec<_>>() {
            self.end_height_waits(ledger, |_| true, &Err(ApiError::Unavailable));
        }
        let is_overdue =
            |it: &Group| it.height_waits.values().next().is_some_and(|wait| wait.deadline_ms <= now_ms);
        let overdue = self.groups.stirred().filter(|(_, group)| is_overdue(group));
        for ledger in overdue.map(|(name, _)| name).collect::<Vec<_>>() {
            self.answer_height_waits(host, ledger);
        }
    }

    pub(crate) fn wait_for_height(
        &mut self,
        host: &dyn Host,
        call: CallId,
        origin: Origin,
        wait: &WaitForHeight,
    ) -> Result<(), ApiError> {
        let WaitForHeight { ledger, height } = *wait;
        plans::known_ledger(&self.config.network, ledger)?;
        let sealed = self.sealed_height(ledger);
        if sealed < height {
            self.check_reach(ledger)?;
        }
        let Group { height_waits: waits, height_shares: shares, .. } = self.group(ledger);
        if sealed >= height {
            self.answer(call, Ok(Reply::WaitForHeight(sealed)));
        } else if shares.has_room(origin.address, origin.connection, 1) {
            shares.take(origin.address, origin.connection, 1);
            waits.insert(
                call,
                HeightWait {
                    connection: origin.connection,
                    height,
                    deadline_ms: host.uptime_ms() + HEIGHT_WAIT_MS,
                },
            );
        } else {
            return Err(ApiError::OverLimit(format!("too many of this client's calls wait for {ledger}")));
        }
        Ok(())
    }

    pub(crate) fn answer_height_waits(&mut self, host: &dyn Host, ledger: Name) {
        let (sealed, now_ms) = (self.sealed_height(ledger), host.uptime_ms());
        let is_over = |wait: &mut HeightWait| wait.height <= sealed || wait.deadline_ms <= now_ms;
        self.end_height_waits(ledger, is_over, &Ok(Reply::WaitForHeight(sealed)));
    }

    fn end_height_waits(
        &mut self,
        ledger: Name,
        is_over: impl Fn(&mut HeightWait) -> bool,
        answer: &Result<Reply, ApiError>,
    ) {
        for (call, wait) in
            self.group(ledger).height_waits.extract_if(.., |_, wait| is_over(wait)).collect::<Vec<_>>()
        {
            self.group(ledger).height_shares.give_back(wait.connection, 1);
            self.answer(call, answer.clone());
        }
    }

    fn check_reach(&self, group: Name) -> Result<(), ApiError> {
        if self.groups[&group].reach.is_lost() { Err(ApiError::Unavailable) } else { Ok(()) }
    }

    /// Ends the calls that wait for an outcome or a block from any of `groups`.
    pub(crate) fn fail_waits(&mut self, groups: &[Name]) {
        let is_lost = |wait: &Wait| self.config.network.home(&wait.id).is_some_and(|it| groups.contains(&it));
        let lost = self.waits.by_call.iter().filter(|(_, wait)| is_lost(wait)).map(|(&call, _)| call);
        for call in lost.collect::<Vec<_>>() {
            self.end_wait(call);
        }
        groups.iter().for_each(|&group| self.end_height_waits(group, |_| true, &Err(ApiError::Unavailable)));
    }

    pub(crate) fn sealed_height(&self, ledger: Name) -> u64 {
        self.caller.pulse(ledger).map_or(0, |pulse| pulse.height)
    }
}
