//! One task that sends its share of the orders, and follows each to its end.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
use sb_audit::{Answer, Seen};
use sb_client::{ApiError, CallError, Item, Report};
use sb_protocol::{BundleId, Name};
use tokio::sync::mpsc;

use super::{
    CALL_PATIENCE_US, Observations, Shared,
    alarms::{Alarm, Alarms, Reason},
    flight::{Flight, Next, Phase},
    gateways::{Condition, SILENCE},
    line::{Line, News},
    logbook::Logbook,
    pacing::{self, Pacing},
    supply::{Ready, Supply},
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
    /// By their numbers, so the oldest is first.
    open_calls: BTreeMap<u64, OpenCall>,
    calls_made: u64,
    logbook: Logbook,
}

impl Lane {
    pub(super) fn new(shared: Arc<Shared>, home: usize, logbook: Logbook) -> Self {
        let (inbox, news) = mpsc::channel(MAX_NEWS_UNREAD);
        let line = |gateway| Line::open(shared.clone(), gateway, inbox.clone());
        Self {
            lines: (0..shared.gateways.count()).map(line).collect(),
            lost_groups: vec![Vec::new(); shared.gateways.count()],
            shared,
            home,
            news,
            usable: Vec::new(),
            leaderless: Vec::new(),
            flights: HashMap::default(),
            resends: HashMap::default(),
            alarms: Alarms::default(),
            pacing: Pacing::default(),
            open_calls: BTreeMap::new(),
            calls_made: 0,
            logbook,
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
            while let Some(call) =
                self.open_calls.first_entry().filter(|it| it.get().asked_us + CALL_PATIENCE_US < now_us)
            {
                let call = call.remove();
                self.give_up_on(&call, now_us);
            }
            self.leaderless = self.shared.gateways.leaderless();
            self.choose_gateways(now_us);
            supply.take_due(now_us, |ready, buffer| self.launch(ready, buffer, now_us));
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

    fn launch(&mut self, ready: Ready, buffer: &Bytes, now_us: u64) {
        let (id, resend_at_us) = (ready.id, ready.resend_after_us.map(|after_us| ready.due_us + after_us));
        let mut flight = self.logbook.launch(ready, buffer, now_us);
        self.pacing.launched();
        if let Some(at_us) = resend_at_us {
            self.resends.insert(id, flight.json.clone());
            self.alarms.set(at_us, Reason::Resend, id);
        }
        let gateway = self.usable_from(self.home, &id);
        if let Some(gateway) = gateway {
            flight.attempted();
            let is_leaderless = self.is_leaderless(&id);
            let line = &mut self.lines[gateway];
            if is_leaderless { &mut line.doubtful } else { &mut line.fresh }.push(id, flight.json.clone());
        }
        self.flights.insert(id, flight);
        self.await_gateway(id, gateway, now_us);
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
        flight.stop_sending_if_expired(&id, now_us);
        match gateway.map(|gateway| &mut self.lines[gateway]) {
            Some(line) if flight.phase == Phase::Sending => {
                flight.attempted();
                line.doubtful.push(id, flight.json.clone());
                self.logbook.effort.retried += 1;
            }
            Some(line) => {
                line.to_watch.push(id);
                self.logbook.effort.asked_again += 1;
            }
            None => {}
        }
        self.await_gateway(id, gateway, now_us);
    }

    fn resend(&mut self, id: BundleId) {
        let (Some(json), Some(gateway)) = (self.resends.remove(&id), self.usable_from(self.home + 1, &id))
        else {
            return;
        };
        if let Some(flight) = self.flights.get_mut(&id) {
            flight.attempted();
        }
        self.lines[gateway].is_relied_on = true;
        self.lines[gateway].doubtful.push(id, json);
        self.logbook.effort.resent += 1;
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
                let open: Vec<_> =
                    self.open_calls.extract_if(.., |_, call| call.gateway == gateway).collect();
                self.abandon(gateway, now_us());
                open.iter().for_each(|(_, call)| self.give_up_on(call, now_us()));
            }
            News::Answered { call, answer, at_us } => {
                if let Some(call) = self.open_calls.remove(&call) {
                    self.hear_answer(&call, answer, at_us);
                }
            }
            News::Outcomes { reports, span_us } => self.hear_outcomes(gateway, reports, span_us),
        }
    }

    fn give_up_on(&mut self, call: &OpenCall, now_us: u64) {
        self.hear_answer(call, Err(CallError::NoAnswer("the driver waits no longer".into())), now_us);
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
            self.logbook.recorder.call(call.gateway, call.asked_us..at_us, Seen::Attempt(id, answer));
        }
    }

    fn hear_outcomes(&mut self, gateway: usize, reports: Vec<Report>, span_us: Range<u64>) {
        self.lines[gateway].heard_us = span_us.end;
        for Report { id, status } in reports {
            self.logbook.recorder.call(gateway, span_us.clone(), Seen::Status(id, status));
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
                if !fate.is_final() {
                    self.resends.remove(&id);
                }
                self.logbook.end(flight, fate, now_us);
            }
        }
    }

    async fn finish(mut self) -> io::Result<Observations> {
        let now_us = now_us();
        for call in std::mem::take(&mut self.open_calls).values() {
            self.give_up_on(call, now_us);
        }
        for (id, flight) in self.flights {
            self.logbook.abandon(id, flight, now_us);
        }
        self.logbook.finish().await
    }
}
