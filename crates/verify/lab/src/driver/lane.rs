//! One task that sends its share of the orders, and follows each to its end.

use std::{
    io,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
use sb_audit::{Answer, Seen, Sent};
use sb_client::{ApiError, CallError, Item, Report};
use sb_protocol::{BundleId, Name};
use tokio::sync::mpsc;

use super::{
    Effort, Fate, Observations, Sample, Shared,
    alarms::{Alarm, Alarms, Reason},
    flight::{Flight, Next, Phase},
    gateways::{Condition, SILENCE},
    line::{Line, News},
    pacing::{self, Pacing},
    recorder::Recorder,
    supply::{Ready, Supply, decode_signed},
};
use crate::clock::now_us;

const MAX_NEWS_UNREAD: usize = 16_384;

/// A call that sent bundles, and has no answer yet.
struct OpenCall {
    gateway: usize,
    asked_us: u64,
    ids: Vec<BundleId>,
}

pub(super) struct Lane {
    shared: Arc<Shared>,
    /// The gateway that it uses while it can.
    home: usize,
    lines: Vec<Line>,
    news: mpsc::Receiver<(usize, News)>,
    /// The gateways that may be asked in this tick, in order.
    usable: Vec<usize>,
    /// The groups that have no leader in this tick.
    leaderless: Vec<Name>,
    /// For each gateway, the groups that only others reach in this tick.
    lost_groups: Vec<Vec<Name>>,
    flights: HashMap<BundleId, Flight>,
    /// Bundles that are yet to be sent a second time. They may have ended by then.
    resends: HashMap<BundleId, Bytes>,
    alarms: Alarms,
    pacing: Pacing,
    open_calls: HashMap<u64, OpenCall>,
    calls_made: u64,
    watched: mpsc::Sender<Sent>,
    recorder: Recorder,
    samples: Vec<Sample>,
    effort: Effort,
}

impl Lane {
    pub(super) fn new(shared: Arc<Shared>, home: usize, watched: mpsc::Sender<Sent>) -> Self {
        let (inbox, news) = mpsc::channel(MAX_NEWS_UNREAD);
        let line = |gateway| Line::open(shared.clone(), gateway, inbox.clone());
        Self {
            lines: (0..shared.gateways.count()).map(line).collect(),
            lost_groups: vec![Vec::new(); shared.gateways.count()],
            recorder: shared.recorder(),
            shared,
            home,
            news,
            usable: Vec::new(),
            leaderless: Vec::new(),
            flights: HashMap::default(),
            resends: HashMap::default(),
            alarms: Alarms::default(),
            pacing: Pacing::default(),
            open_calls: HashMap::default(),
            calls_made: 0,
            watched,
            samples: Vec::new(),
            effort: Effort::default(),
        }
    }

    pub(super) async fn run(mut self, mut supply: Supply) -> io::Result<Observations> {
        while !(self.shared.give_up.load(Relaxed) || supply.has_ended() && self.is_idle()) {
            let tick_us = pacing::until_tick_us(&self.shared.assignment.network, now_us());
            tokio::time::sleep(Duration::from_micros(tick_us)).await;
            self.pacing.tick(tick_us);
            // News carries the time of its arrival, so reading it once a tick adds to no wait.
            while let Ok((gateway, news)) = self.news.try_recv() {
                self.hear(gateway, news);
            }
            let now_us = now_us();
            self.leaderless = self.shared.gateways.leaderless();
            self.choose_gateways(now_us);
            supply.take_due(now_us, |ready, buffer| self.launch(&ready, buffer, now_us));
            self.ring_alarms(now_us);
            self.flush(now_us);
        }
        self.finish().await
    }

    fn is_idle(&self) -> bool {
        self.flights.is_empty() && self.resends.is_empty() && self.open_calls.is_empty()
    }

    /// Finds the usable gateways, and takes away from the others all that waits on them.
    fn choose_gateways(&mut self, now_us: u64) {
        let connected = || (0..self.lines.len()).filter(|&gateway| self.lines[gateway].socket.is_some());
        let is_fit = |&gateway: &usize| match self.shared.gateways.condition(gateway) {
            Condition::Fit => true,
            Condition::Silent => now_us < self.lines[gateway].heard_us + SILENCE.as_micros() as u64,
            Condition::CutOff => false,
        };
        self.usable.clear();
        self.usable.extend(connected().filter(is_fit));
        if self.usable.is_empty() {
            self.usable.extend(connected());
        }
        for gateway in 0..self.lines.len() {
            if self.lines[gateway].is_relied_on && !self.usable.contains(&gateway) {
                self.abandon(gateway, now_us);
            }
            let mut lost = self.shared.gateways.lost_groups(gateway);
            let before = std::mem::replace(&mut self.lost_groups[gateway], lost.clone());
            lost.retain(|group| !before.contains(group));
            if !lost.is_empty() {
                self.strand(gateway, now_us, |home| home.is_some_and(|home| lost.contains(&home)));
            }
        }
    }

    fn abandon(&mut self, gateway: usize, now_us: u64) {
        self.lines[gateway].is_relied_on = false;
        self.strand(gateway, now_us, |_| true);
    }

    /// Has the flights that wait on `gateway` ask another, if `picks` their home.
    fn strand(&mut self, gateway: usize, now_us: u64, picks: impl Fn(Option<Name>) -> bool) {
        let network = &self.shared.assignment.network;
        let flights = self.flights.iter_mut();
        for (&id, flight) in flights.filter(|(id, it)| it.gateway == gateway && picks(network.home(id))) {
            (flight.is_stranded, flight.wake_us) = (true, now_us);
            self.alarms.set(now_us, Reason::Wake, id);
        }
    }

    /// The first usable gateway from `gateway` on, going round. One that has lost the home of `id` comes last.
    fn usable_from(&self, gateway: usize, id: &BundleId) -> Option<usize> {
        let is_home = |&group: &Name| self.shared.assignment.network.home(id) == Some(group);
        let rank = |&usable: &usize| (self.lost_groups[usable].iter().any(is_home), usable < gateway);
        self.usable.iter().copied().min_by_key(rank)
    }

    fn launch(&mut self, ready: &Ready, buffer: &Bytes, now_us: u64) {
        let sent = ready.to_sent(now_us);
        self.recorder.sent(&sent);
        self.pacing.launched();
        self.shared.counters.sent.fetch_add(1, Relaxed);
        self.effort.most_late_ms = self.effort.most_late_ms.max((now_us - ready.due_us) / 1000);
        self.effort.invalid += u64::from(ready.flaw.is_some());
        if ready.watched && self.watched.try_send(sent.clone()).is_err() {
            self.effort.unwatched += 1;
        }
        let signed = buffer.slice_ref(ready.signed);
        if let Some(after_us) = ready.resend_after_us {
            self.resends.insert(ready.id, signed.clone());
            self.alarms.set(ready.due_us + after_us, Reason::Resend, ready.id);
        }
        let network = &self.shared.assignment.network;
        let places = sent.signed.bundle.steps.iter().filter_map(|step| network.ledger_place(step.ledger));
        let (due_us, stream, ledgers) = (ready.due_us, ready.stream, places.map(|at| at as u16).collect());
        let sample = Sample { due_us, ack_us: None, wait_us: 0, stream, fate: Fate::Lost, ledgers };
        let mut flight = Flight::new(signed, ready.flaw.is_some(), sample);
        let gateway = self.usable_from(self.home, &ready.id);
        if let Some(gateway) = gateway {
            flight.attempted();
            let is_leaderless = self.is_leaderless(&ready.id);
            let line = &mut self.lines[gateway];
            if is_leaderless { &mut line.doubtful } else { &mut line.fresh }.push(ready.id, sent.signed);
        }
        self.flights.insert(ready.id, flight);
        self.await_gateway(ready.id, gateway, now_us);
    }

    /// Notes that `gateway` was just asked about the flight, or that there was none to ask.
    fn await_gateway(&mut self, id: BundleId, gateway: Option<usize>, now_us: u64) {
        let flight = self.flights.get_mut(&id).expect("only flights are asked about");
        (flight.asked_us, flight.asks, flight.is_stranded) = (now_us, flight.asks + 1, false);
        let Some(gateway) = gateway else { return self.follow(id, Next::TryAgain, now_us) };
        (flight.gateway, self.lines[gateway].is_relied_on) = (gateway, true);
        flight.wake_us = pacing::overdue_at_us(flight, &self.shared.assignment.network);
        self.alarms.set(flight.wake_us, Reason::Wake, id);
    }

    fn ring_alarms(&mut self, now_us: u64) {
        while let Some(due) = self.alarms.take_due(now_us) {
            for Alarm { at_us, reason, id } in due {
                match reason {
                    Reason::Wake => self.wake(id, at_us, now_us),
                    Reason::Resend => self.resend(id),
                }
            }
        }
    }

    fn wake(&mut self, id: BundleId, alarm_us: u64, now_us: u64) {
        let is_leaderless = self.is_leaderless(&id);
        let Some(flight) = self.flights.get_mut(&id).filter(|flight| flight.wake_us == alarm_us) else {
            return;
        };
        match self.pacing.put_off(flight, is_leaderless, &self.shared.assignment.network, now_us) {
            Some(wake_us) => {
                flight.wake_us = wake_us;
                self.alarms.set(wake_us, Reason::Wake, id);
            }
            None => self.ask_another(id, now_us),
        }
    }

    fn is_leaderless(&self, id: &BundleId) -> bool {
        let home = || self.shared.assignment.network.home(id);
        !self.leaderless.is_empty() && home().is_some_and(|group| self.leaderless.contains(&group))
    }

    fn ask_another(&mut self, id: BundleId, now_us: u64) {
        let gateway = self.usable_from(self.flights[&id].gateway + 1, &id);
        let flight = self.flights.get_mut(&id).expect("it was just seen");
        if flight.phase == Phase::Sending && id.is_expired_at(now_us / 1000) {
            (flight.phase, flight.asks) = (Phase::Inquiring(Fate::Unanswered), 0);
        }
        match gateway.map(|gateway| &mut self.lines[gateway]) {
            Some(line) if flight.phase == Phase::Sending => {
                flight.attempted();
                line.doubtful.push(id, decode_signed(&flight.signed));
                self.effort.retried += 1;
            }
            Some(line) => {
                line.to_watch.push(id);
                self.effort.asked_again += 1;
            }
            None => {}
        }
        self.await_gateway(id, gateway, now_us);
    }

    fn resend(&mut self, id: BundleId) {
        let (Some(signed), Some(gateway)) = (self.resends.remove(&id), self.usable_from(self.home + 1, &id))
        else {
            return;
        };
        if let Some(flight) = self.flights.get_mut(&id) {
            flight.attempted();
        }
        self.lines[gateway].is_relied_on = true;
        self.lines[gateway].doubtful.push(id, decode_signed(&signed));
        self.effort.resent += 1;
    }

    fn flush(&mut self, asked_us: u64) {
        for (gateway, line) in self.lines.iter_mut().enumerate() {
            line.flush(|ids| {
                self.calls_made += 1;
                self.open_calls.insert(self.calls_made, OpenCall { gateway, asked_us, ids });
                self.calls_made
            });
        }
    }

    fn hear(&mut self, gateway: usize, news: News) {
        match news {
            News::Connected(socket) => self.lines[gateway].socket = Some(socket),
            News::Disconnected => {
                self.lines[gateway].socket = None;
                self.abandon(gateway, now_us());
            }
            News::Answered { call, answer, at_us } => {
                let call = self.open_calls.remove(&call).expect("a call is answered once");
                self.hear_answer(&call, answer, at_us);
            }
            News::Outcomes { reports, span_us } => self.hear_outcomes(gateway, reports, span_us),
        }
    }

    fn hear_answer(&mut self, call: &OpenCall, answer: Result<Vec<Item<BundleId>>, CallError>, at_us: u64) {
        if matches!(answer, Ok(_) | Err(CallError::Api(ApiError::Refused(_)))) {
            let line = &mut self.lines[call.gateway];
            (line.heard_us, line.is_relied_on) = (at_us, true);
        }
        let items = match answer {
            Err(CallError::Api(whole @ ApiError::Refused(_))) => vec![Item(Err(whole)); call.ids.len()],
            answer => answer.unwrap_or_default(),
        };
        let mut items = items.into_iter();
        for &id in &call.ids {
            let item = items.next();
            let is_unavailable = matches!(item, Some(Item(Err(ApiError::Unavailable))));
            let answer = match item {
                Some(Item(Ok(given))) => Answer::acknowledged(id, given),
                Some(Item(Err(ApiError::Refused(refusal)))) => Answer::Refused(refusal),
                _ => Answer::Unknown,
            };
            if let Some(flight) = self.flights.get_mut(&id) {
                let next = match is_unavailable {
                    true => flight.found_unavailable(call.gateway, at_us),
                    false => flight.answered(call.gateway, &answer, at_us),
                };
                self.follow(id, next, at_us);
            }
            self.recorder.call(call.gateway, call.asked_us..at_us, Seen::Attempt(id, answer));
        }
    }

    fn hear_outcomes(&mut self, gateway: usize, reports: Vec<Report>, span_us: Range<u64>) {
        self.lines[gateway].heard_us = span_us.end;
        for Report { id, status } in reports {
            self.recorder.call(gateway, span_us.clone(), Seen::Status(id, status));
            if let Some(next) = self.flights.get(&id).map(|flight| flight.reported(status)) {
                self.follow(id, next, span_us.end);
            }
        }
    }

    fn follow(&mut self, id: BundleId, next: Next, now_us: u64) {
        match next {
            Next::Wait => {}
            Next::TryAgain => {
                let flight = self.flights.get_mut(&id).expect("only flights are followed");
                (flight.is_stranded, flight.wake_us) = (true, pacing::retry_at_us(flight));
                self.alarms.set(flight.wake_us, Reason::Wake, id);
            }
            Next::End(fate) => {
                let flight = self.flights.remove(&id).expect("only flights are followed");
                let counters = &self.shared.counters;
                if fate.is_final() {
                    counters.finals.fetch_add(1, Relaxed);
                } else {
                    counters.refused.fetch_add(1, Relaxed);
                    self.resends.remove(&id);
                }
                if !flight.is_flawed {
                    self.samples.push(flight.end(fate, now_us));
                }
            }
        }
    }

    async fn finish(mut self) -> io::Result<Observations> {
        let now_us = now_us();
        for call in std::mem::take(&mut self.open_calls).values() {
            self.hear_answer(call, Err(CallError::NoAnswer("the run has ended".into())), now_us);
        }
        for flight in self.flights.into_values().filter(|flight| !flight.is_flawed) {
            let fate = flight.fate_so_far();
            self.samples.push(flight.end(fate, now_us));
        }
        Ok(Observations {
            record: self.recorder.finish().await?,
            samples: vec![self.samples],
            effort: self.effort,
        })
    }
}
