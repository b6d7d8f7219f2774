//! The gateway's end of the hand-over from the port's workers, whose end is [`errands`](super::errands).

use std::collections::{BTreeMap, HashMap};

use sb_client::ApiError;
use sb_gateway::{CallId, FeedId, Gateway, Origin, Output};
use sb_group::Rule;
use sb_host::{Bytes, Channel, Done, Fatal, Host, Process};
use sb_protocol::NodeId;
use tokio::sync::mpsc;

use super::{
    errands::{Answer, Caller, Errand, Fetched, Notification, Queued},
    faults::Cause,
    overload::call_queue::{CallQueue, cost_of},
    proxies::{Forwarded, is_forwarded},
    server::Server,
    workers::Worker,
};

/// A gateway, the calls that queue for it, and the way back to each of its callers.
pub(super) struct Bridge {
    pub(super) gateway: Gateway,
    pub(super) server: Server,
    queue: CallQueue<Queued>,
    callers: HashMap<CallId, Caller>,
    answers: BTreeMap<Worker, Vec<(Caller, Answer)>>,
    feeds: HashMap<FeedId, (Origin, mpsc::Sender<Notification>)>,
    forwarded: Forwarded,
}

impl Bridge {
    pub(super) fn new(gateway: Gateway, server: Server) -> Self {
        Self {
            gateway,
            server,
            queue: CallQueue::new(),
            callers: HashMap::new(),
            answers: BTreeMap::new(),
            feeds: HashMap::new(),
            forwarded: Forwarded::default(),
        }
    }

    pub(super) fn open_calls(&self) -> usize {
        self.callers.len()
    }

    pub(super) fn run(&mut self, host: &mut dyn Host, errand: Errand) {
        match errand {
            Errand::Call(caller, queued) => self.arrive(host, caller, queued),
            Errand::Hurry(call) => self.hurry(call),
            Errand::OpenFeed(feed, origin, reader) => {
                self.feeds.insert(feed, (origin, reader));
                self.gateway.open_feed(feed);
            }
            Errand::CloseFeed(feed) => self.close_feed(feed),
            Errand::HangUp(origin) => self.gateway.hang_up(origin),
        }
    }

    fn arrive(&mut self, host: &mut dyn Host, caller: Caller, queued: Queued) {
        let (origin, cost) = (caller.origin, cost_of(&queued.request));
        self.callers.insert(queued.call, caller);
        if let Some(queued) = self.queue.offer(origin, cost, queued) {
            self.start(host, queued);
        }
        while let Some(Queued { call, .. }) = self.queue.pop_excess() {
            let refusal = Rule::FairQueue.refusal();
            self.server
                .port
                .faults
                .note(Some(self.callers[&call].origin.address), Cause::CallRefused.because(&refusal));
            self.answer(call, Err(refusal.into()));
        }
    }

    fn start(&mut self, host: &mut dyn Host, Queued { call, request, arrival }: Queued) {
        let Caller { mut origin, is_hurried, .. } = self.callers[&call];
        if is_forwarded(origin) && request.is_write() {
            origin = self.forwarded.greet(origin.address, host.uptime_ms());
        }
        self.gateway.queued_call(host, (call, arrival.at.elapsed().as_millis() as u64), origin, *request);
        if is_hurried {
            self.gateway.hurry(call);
        }
    }

    fn hurry(&mut self, call: CallId) {
        if let Some(caller) = self.callers.get_mut(&call) {
            caller.is_hurried = true;
            self.gateway.hurry(call);
        }
    }

    fn answer(&mut self, call: CallId, answer: Answer) {
        let caller = self.callers.remove(&call).expect("a call is answered once");
        self.answers.entry(caller.worker).or_default().push((caller, answer));
    }

    /// Waking a task from this thread may cost a system call, and a slot's outcomes come by the thousand. So one
    /// task is woken on each worker, and it wakes the others.
    fn deliver(&mut self) {
        for (call, work) in self.gateway.take_work() {
            let Caller { origin, is_write, .. } = self.callers[&call];
            let held = self.server.port.memory.fetched.take_for_answer(origin, work.bytes());
            let held = held.ok_or_else(|| self.server.port.no_room_for_result(origin, is_write));
            self.answer(call, held.map(|held| Fetched::Work(work, held)));
        }
        for output in self.gateway.take_outputs() {
            match output {
                Output::Answer(call, answer) => self.answer(call, answer.map(Fetched::Reply)),
                Output::Outcomes(feed, reports) => {
                    let Some((origin, reader)) = self.feeds.get(&feed) else { continue };
                    let held = self.server.port.memory.unanswered.take(*origin, size_of_val(&reports[..]));
                    if held.is_none_or(|held| reader.try_send(Ok((reports, held))).is_err()) {
                        self.close_feed(feed);
                    }
                }
            }
        }
        for (worker, answers) in std::mem::take(&mut self.answers) {
            // A caller may have hung up.
            let hand_out =
                async { answers.into_iter().for_each(|(to, answer)| drop(to.answer.send(answer))) };
            self.server.workers.spawn(worker, hand_out);
        }
    }

    fn close_feed(&mut self, feed: FeedId) {
        self.feeds.remove(&feed);
        self.gateway.close_feed(feed);
    }
}

impl Process for Bridge {
    fn receive(&mut self, host: &mut dyn Host, from: NodeId, channel: Channel, message: Bytes) {
        self.gateway.receive(host, from, channel, message);
    }

    fn complete(&mut self, host: &mut dyn Host, done: Done) -> Result<(), Fatal> {
        self.gateway.complete(host, done)
    }

    fn advance(&mut self, host: &mut dyn Host) -> Result<u64, Fatal> {
        while let Some(queued) = self.queue.pop() {
            self.start(host, queued);
        }
        while let Some(origin) = self.forwarded.take_gone(host.uptime_ms()) {
            self.gateway.hang_up(origin);
        }
        let wake_at_ms = self.gateway.advance(host)?;
        self.deliver();
        for feed in self.gateway.stranded_feeds() {
            // A reader with no room for the reason still sees the end.
            let _ = self.feeds[&feed].1.try_send(Err(ApiError::Unavailable));
            self.close_feed(feed);
        }
        Ok(if self.queue.is_empty() { wake_at_ms } else { 0 })
    }
}
