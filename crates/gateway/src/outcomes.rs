//! Waiting for outcomes and for blocks, on behalf of clients.

use std::collections::{BTreeMap, BTreeSet};

use sb_client::{
    ApiError, Report,
    api::{MAX_WAIT_MS, Reply, WaitForHeight, WaitForOutcome},
};
use sb_host::Host;
use sb_protocol::{BundleId, Name, NodeId, Status};
use sb_service::{Message, Request, Response};

use crate::{
    CallId, FeedId, Gateway,
    gateway::Purpose,
    plans,
    watches::{Question, Sent, Watcher},
};

/// The most calls that wait for one ledger's next block.
const MAX_HEIGHT_WAITS: usize = 65_536;
const HEIGHT_WAIT_MS: u64 = 5_000;

/// The calls that wait for an outcome.
#[derive(Default)]
pub(crate) struct Waits {
    by_deadline: BTreeSet<(u64, CallId)>,
    by_call: BTreeMap<CallId, (u64, BundleId)>,
}

impl Waits {
    fn end(&mut self, call: CallId) -> BundleId {
        let (deadline_ms, id) = self.by_call.remove(&call).expect("a call that waits");
        self.by_deadline.remove(&(deadline_ms, call));
        id
    }
}

/// A call that waits for a block.
pub(crate) struct HeightWait {
    call: CallId,
    height: u64,
    deadline_ms: u64,
}

impl Gateway {
    /// Adds all the ids to a subscription, or none.
    pub(crate) fn watch_outcomes(&mut self, feed: FeedId, ids: &[BundleId]) -> Result<(), ApiError> {
        let homes: Vec<_> = ids.iter().map(|id| self.home_with_room(id)).collect::<Result<_, _>>()?;
        for (&id, home) in ids.iter().zip(homes) {
            if home.is_none_or(|home| self.group(home).watches.add(id, Watcher::Feed(feed))) {
                self.feeds.expect(feed);
            }
            if home.is_none() {
                self.feeds.tell(feed, Report { id, status: Status::Unknown });
            }
        }
        Ok(())
    }

    pub(crate) fn wait_for_outcome(
        &mut self,
        host: &dyn Host,
        call: CallId,
        wait: &WaitForOutcome,
    ) -> Result<(), ApiError> {
        let WaitForOutcome { id, timeout_ms } = *wait;
        let Some(home) = self.home_with_room(&id)? else {
            self.answer(call, Ok(Reply::WaitForOutcome(Report { id, status: Status::Unknown })));
            return Ok(());
        };
        self.check_reach(home)?;
        self.group(home).watches.add(id, Watcher::Call(call));
        let deadline_ms = host.uptime_ms() + timeout_ms.unwrap_or(MAX_WAIT_MS).min(MAX_WAIT_MS);
        self.waits.by_deadline.insert((deadline_ms, call));
        self.waits.by_call.insert(call, (deadline_ms, id));
        Ok(())
    }

    fn home_with_room(&self, id: &BundleId) -> Result<Option<Name>, ApiError> {
        match self.config.network.home(id) {
            Some(home) if !self.groups[&home].watches.has_room() => {
                Err(ApiError::OverLimit(format!("too many bundles of {home} are watched")))
            }
            home => Ok(home),
        }
    }

    /// Tells everyone who watches the bundle `id` that it is no longer pending.
    pub(crate) fn tell(&mut self, id: BundleId, status: Status) {
        let Some(home) = self.config.network.home(&id) else { return };
        let Some(watch) = self.group(home).watches.remove(&id) else { return };
        self.counts.end(&status);
        if let Some(Sent { origin, arrived_ms, weight }) = watch.sender {
            self.wait_counts.add(self.advanced_ms.saturating_sub(arrived_ms));
            self.senders.note_outcome(origin, weight, &status);
        }
        for watcher in watch.watchers {
            match watcher {
                Watcher::Feed(feed) => self.feeds.tell(feed, Report { id, status }),
                Watcher::Call(call) => {
                    self.waits.end(call);
                    self.answer(call, Ok(Reply::WaitForOutcome(Report { id, status })));
                }
            }
        }
    }

    /// Puts to each leader the watched ids that it may not know. These calls are never given up.
    pub(crate) fn renew_watches(&mut self, host: &mut dyn Host) {
        let (now_ms, network) = (host.uptime_ms(), &self.config.network);
        let sweep = self.feeds.take_sweep(now_ms);
        for (&name, group) in &mut self.groups {
            if sweep {
                let is_there = |watcher| !matches!(watcher, Watcher::Feed(id) if !self.feeds.is_open(id));
                group.watches.keep_watchers(is_there);
            }
            for question in group.watches.next_round(now_ms, 4 * network.delay_ms) {
                let request = Request::Status { ids: question.ids.clone(), watch: true };
                self.caller.call(host, name, request, Purpose::Watch(question));
            }
            if let Some(poll) = group.watches.next_poll(now_ms).map(|ids| Message::Poll { ids }) {
                let members = network.members(name).unwrap_or_default();
                members.iter().for_each(|&number| poll.send(host, NodeId { group: name, number }));
            }
        }
    }

    pub(crate) fn watched(
        &mut self,
        host: &dyn Host,
        home: Name,
        question: &Question,
        response: Option<Response>,
    ) {
        let watches = &mut self.group(home).watches;
        match response {
            Some(Response::Statuses(statuses)) if statuses.len() == question.ids.len() => {
                watches
                    .answered(question, statuses)
                    .into_iter()
                    .for_each(|(id, status)| self.tell(id, status));
            }
            _ => watches.unanswered(question, host.uptime_ms()),
        }
    }

    /// A wait that runs out reads the status afresh, since only the home can say that it is still pending.
    pub(crate) fn end_overdue_waits(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        while let Some(&(deadline_ms, call)) = self.waits.by_deadline.first()
            && deadline_ms <= now_ms
        {
            let id = self.waits.end(call);
            let home = self.config.network.home(&id).expect("an id keeps its home");
            self.group(home).watches.remove_watcher(&id, Watcher::Call(call));
            self.pursue(host, call, Ok(plans::status(&self.config.network, id, Reply::WaitForOutcome)));
        }
        let is_overdue = |waits: &[HeightWait]| waits.first().is_some_and(|wait| wait.deadline_ms <= now_ms);
        let overdue = self.groups.iter().filter(|(_, group)| is_overdue(&group.height_waits));
        for ledger in overdue.map(|(&name, _)| name).collect::<Vec<_>>() {
            self.answer_height_waits(host, ledger);
        }
    }

    pub(crate) fn wait_for_height(
        &mut self,
        host: &dyn Host,
        call: CallId,
        wait: &WaitForHeight,
    ) -> Result<(), ApiError> {
        let WaitForHeight { ledger, height } = *wait;
        plans::known_ledger(&self.config.network, ledger)?;
        let sealed = self.sealed_height(ledger);
        if sealed < height {
            self.check_reach(ledger)?;
        }
        let waits = &mut self.group(ledger).height_waits;
        if sealed >= height {
            self.answer(call, Ok(Reply::WaitForHeight(sealed)));
        } else if waits.len() < MAX_HEIGHT_WAITS {
            waits.push(HeightWait { call, height, deadline_ms: host.uptime_ms() + HEIGHT_WAIT_MS });
        } else {
            return Err(ApiError::OverLimit(format!("too many calls wait for {ledger}")));
        }
        Ok(())
    }

    pub(crate) fn answer_height_waits(&mut self, host: &dyn Host, ledger: Name) {
        let (sealed, now_ms) = (self.sealed_height(ledger), host.uptime_ms());
        let is_over = |wait: &mut HeightWait| wait.height <= sealed || wait.deadline_ms <= now_ms;
        let over: Vec<_> = self.group(ledger).height_waits.extract_if(.., is_over).collect();
        over.into_iter().for_each(|wait| self.answer(wait.call, Ok(Reply::WaitForHeight(sealed))));
    }

    fn check_reach(&self, group: Name) -> Result<(), ApiError> {
        if self.groups[&group].reach.is_lost() { Err(ApiError::Unavailable) } else { Ok(()) }
    }

    /// Ends the calls that wait for an outcome or a block from any of `groups`.
    pub(crate) fn fail_waits(&mut self, groups: &[Name]) {
        let mut calls = Vec::new();
        for (call, (_, id)) in self.waits.by_call.clone() {
            if let Some(home) = self.config.network.home(&id).filter(|home| groups.contains(home)) {
                self.waits.end(call);
                self.group(home).watches.remove_watcher(&id, Watcher::Call(call));
                calls.push(call);
            }
        }
        for &group in groups {
            calls.extend(self.group(group).height_waits.drain(..).map(|wait| wait.call));
        }
        calls.into_iter().for_each(|call| self.answer(call, Err(ApiError::Unavailable)));
    }

    fn sealed_height(&self, ledger: Name) -> u64 {
        self.caller.pulse(ledger).map_or(0, |pulse| pulse.height)
    }
}
