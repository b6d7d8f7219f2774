//! The way in to one group: a fair queue, before a short window of bundles that its leader has.
//!
//! A leader does not know who sent what, so the queue must form here. It also times the whole way: the
//! leader's socket, its thread, its checks and its log. All amounts are weights.

use std::net::IpAddr;

use sb_group::{Delay, FairQueue, Holding, Rule, Window, WindowSize, forecast_ms};
use sb_protocol::{Load, NodeId, Refusal, SignedBundle};

use super::{lull::Lull, surge::Surge, usual::UsualTime};
use crate::sends::SendTag;

/// The leader has as much as it answers in this time, which covers the pause in which it cuts and seals.
const WINDOW_MS: u64 = 300;
/// While a leader keeps up, it shows nothing of its rate, and may have this much: about 100 ms of one core's signature checks.
const FIRST_WINDOW: usize = 2_048;
const OF_SINGLES: Floors = Floors { behind: 256, queueless: 256 };
const OF_BUNDLES: Floors = Floors { behind: 64, queueless: 128 };
/// What an ordinary bundle weighs for its one signature.
const BUNDLE_WEIGHT: usize = 3;
/// A single may wait for so long before it goes to its ledger. With the window, that is what its 2 s can spare.
const SINGLE_PATIENCE_MS: u64 = 400;
/// Bundles have no such promise, so a burst of them is queued. With the window, that makes 3 s.
const BUNDLE_PATIENCE_MS: u64 = 3_000 - WINDOW_MS;
/// A leader must have worked on a queue for this long before its rate is held against those who wait in it.
const SHOWS_RATE_MS: u64 = 400;
/// No stall makes a queue look as long as this. It is a flood's, and to let it wait would only have its clients send again.
const FLOOD_WAIT_MS: u64 = 4_000;
/// A sender with so little pending has no queue of its own, in sockets or elsewhere, for which time must be kept.
const WALLET_WEIGHT: u32 = 16;
/// The most that may wait here, which takes about 70 MB.
const MAX_QUEUED: usize = 1 << 18;
/// How often the whole queue is searched for those that have waited too long.
const SWEEP_MS: u64 = 50;

/// The least sizes of a window, in ordinary transactions. Journal: journal/refusing-unread.md.
struct Floors {
    /// Once its leader's rate is known. On a machine that is short of processors answers are slow however few are asked for,
    /// and a smaller window would leave the leader's checks idle.
    behind: usize,
    /// Only with so few under way is an answer's time taken for the round trip. With more, a slow leader's queue would
    /// pass for distance, and widen the window that has caused it.
    queueless: usize,
}

/// A bundle that waits for its turn.
pub(crate) struct Queued {
    pub(crate) signed: SignedBundle,
    pub(crate) send_tag: SendTag,
    /// The uptime from which it waits for no election.
    pub(crate) deadline_ms: u64,
}

/// Notes how a batch left, to time its answer.
#[derive(Clone, Copy)]
pub(crate) struct Departure {
    led_ms: u64,
    weight: usize,
    bypassing: usize,
    had_no_queue: bool,
}

pub(crate) struct Intake {
    queue: FairQueue<IpAddr, Box<Queued>>,
    window: Window,
    delay: Delay,
    surge: Option<Surge>,
    lull: Lull,
    usual_time: UsualTime,
    takes_singles: bool,
    /// Whether an answer has taken longer than a window should, and none has been prompt with nothing queued since.
    is_behind: bool,
    /// When the leader first answered with the present queue before it. Until then it had too little to do, or was stalled.
    pressed_since_ms: Option<u64>,
    /// The weight that light senders have sent past a full window.
    bypassing: usize,
    /// The uptime at which the leader last answered for something that it had checked.
    pub(crate) served_ms: Option<u64>,
    /// For how long the group has had a leader. Waiting for an election is no overload, so this is the clock.
    led_ms: u64,
    /// The uptime at which that was last brought up to date, if it had a leader then.
    heard_ms: Option<u64>,
    /// Its last leader, and when that took over. Waits for an earlier one do not count either.
    last_leader: Option<(NodeId, u64)>,
    swept_ms: u64,
}

impl Intake {
    pub(crate) fn new(takes_singles: bool) -> Self {
        Self {
            queue: FairQueue::default(),
            window: Window::default(),
            delay: Delay::default(),
            surge: None,
            lull: Lull::default(),
            usual_time: UsualTime::default(),
            takes_singles,
            is_behind: false,
            served_ms: None,
            pressed_since_ms: None,
            bypassing: 0,
            led_ms: 0,
            heard_ms: None,
            last_leader: None,
            swept_ms: 0,
        }
    }

    pub(crate) fn advance(&mut self, leader: Option<NodeId>, now_ms: u64) {
        let passed_ms = leader.and(self.heard_ms).map_or(0, |heard_ms| now_ms - heard_ms);
        self.led_ms += passed_ms;
        // A builder group can hold seconds of bundles in its window, so there an empty queue shows nothing.
        if self.takes_singles && self.delay.is_overloaded() && self.lull.advance(passed_ms, self.has_queue())
        {
            self.delay.end_overload();
        }
        self.heard_ms = leader.map(|_| now_ms);
        let new = leader.filter(|&it| self.last_leader.is_none_or(|(last, _)| last != it));
        self.last_leader = new.map(|it| (it, self.led_ms)).or(self.last_leader);
        let is_standing = self.has_queue() && new.is_none();
        self.delay.advance(self.led_ms, is_standing);
        self.pressed_since_ms.take_if(|_| !is_standing);
        self.surge.take_if(|_| new.is_some());
        self.follow_surge(now_ms);
        self.window.advance(self.led_ms);
    }

    fn follow_surge(&mut self, now_ms: u64) {
        // After a pause the whole queue may fit in the window, and is then no nearer its answers.
        let waiting = self.weight().saturating_sub(self.weight_of(FIRST_WINDOW));
        if self.has_queue() {
            self.surge.get_or_insert_with(|| Surge::new(now_ms, self.led_ms));
        } else {
            self.surge.take_if(|surge| surge.is_over(now_ms, waiting));
        }
        if self.surge.as_mut().is_some_and(|surge| surge.advance(now_ms, self.led_ms, waiting)) {
            self.delay.note_overload();
        }
    }

    /// The time on its own clock, by which [`Intake::waited_ms`] counts.
    pub(crate) fn led_ms(&self) -> u64 {
        self.led_ms
    }

    /// How long something that came at `led_ms` has waited for the present leader.
    pub(crate) fn waited_ms(&self, led_ms: u64) -> u64 {
        self.led_ms - led_ms.max(self.last_leader.map_or(0, |(_, since_ms)| since_ms))
    }

    /// All that is not yet answered.
    pub(crate) fn weight(&self) -> usize {
        self.queue.cost() + self.window.unanswered()
    }

    /// What is left now of the time that a single of this `sender` has to spare.
    pub(crate) fn slack_ms(&self, sender: Holding) -> u64 {
        let of_a_burst_ms = SINGLE_PATIENCE_MS + WINDOW_MS;
        // Behind a standing queue, clients soon ask a second gateway, which cannot know of their first half second.
        let is_crowded = self.delay.has_stood_for(SINGLE_PATIENCE_MS) || self.delay.is_overloaded();
        let slack_ms = of_a_burst_ms / if is_crowded { 2 } else { 1 };
        if sender.flow <= WALLET_WEIGHT { slack_ms } else { slack_ms.min(self.delay.allowed(of_a_burst_ms)) }
    }

    /// An overload has no burst to wait for the end of, so bundles then wait no longer than singles.
    fn patience_ms(&self) -> u64 {
        if self.delay.is_overloaded() || self.takes_singles { SINGLE_PATIENCE_MS } else { BUNDLE_PATIENCE_MS }
    }

    /// What so many ordinary transactions weigh.
    fn weight_of(&self, transactions: usize) -> usize {
        transactions * if self.takes_singles { 1 } else { BUNDLE_WEIGHT }
    }

    fn floors(&self) -> Floors {
        if self.takes_singles { OF_SINGLES } else { OF_BUNDLES }
    }

    fn window_size(&self) -> WindowSize {
        let behind = self.floors().behind;
        let least =
            self.weight_of(if self.is_behind || self.delay.is_overloaded() { behind } else { FIRST_WINDOW });
        let unevenness_ms = self.usual_time.get_ms().saturating_sub(self.window.round_trip_ms());
        WindowSize { queue_ms: WINDOW_MS.min(self.delay.allowed(WINDOW_MS) + unevenness_ms), least }
    }

    pub(crate) fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Whether a bundle that comes now need not queue.
    pub(crate) fn is_open(&self) -> bool {
        self.queue.is_empty() && self.window.has_room(self.window_size())
    }

    /// Whether a light sender's bundle may go past others' queue and a full window. It never overtakes one of its own.
    pub(crate) fn may_bypass(&self, send_tag: &SendTag) -> bool {
        // A builder group holds back the calls of busy senders, so its window can stay full for a second.
        !self.takes_singles
            && self.has_queue()
            && self.bypassing + send_tag.weight <= self.window.limit(self.window_size())
            && !self.queue.has_flow(send_tag.origin.address, flow_of(send_tag))
    }

    pub(crate) fn push(&mut self, queued: Queued) {
        let SendTag { origin, weight, .. } = queued.send_tag;
        self.queue.push(origin.address, flow_of(&queued.send_tag), weight, Box::new(queued));
    }

    /// The bundle whose turn it is, if the window has room.
    pub(crate) fn pop(&mut self) -> Option<Box<Queued>> {
        self.window.has_room(self.window_size()).then(|| self.queue.pop())?
    }

    /// Counts a bundle into the window.
    pub(crate) fn pass(&mut self, send_tag: &SendTag) {
        self.window.add(send_tag.weight);
        self.bypassing += send_tag.bypassing_weight();
    }

    /// Notes that a batch of those is being sent.
    pub(crate) fn depart(&self, send_tags: &[SendTag]) -> Departure {
        let weight = send_tags.iter().map(|it| it.weight).sum();
        let bypassing = send_tags.iter().map(SendTag::bypassing_weight).sum();
        let had_no_queue = self.window.unanswered() <= self.weight_of(self.floors().queueless);
        Departure { led_ms: self.led_ms, weight, bypassing, had_no_queue }
    }

    /// Counts that batch out again. The leader has checked so much of it, and has had no time for the rest.
    pub(crate) fn arrive(&mut self, departure: Departure, checked: usize) {
        let Departure { led_ms, weight, bypassing, had_no_queue } = departure;
        self.bypassing -= bypassing;
        self.window.remove(weight, checked);
        self.surge.iter_mut().for_each(|surge| surge.count_answer(weight));
        if checked > 0 {
            self.served_ms = self.heard_ms;
            self.pressed_since_ms = self.pressed_since_ms.or(self.has_queue().then_some(self.led_ms));
            let took_ms = self.waited_ms(led_ms);
            self.window.time(took_ms, had_no_queue);
            if !self.has_queue() && !self.delay.is_overloaded() {
                self.usual_time.note(took_ms, self.led_ms);
            }
            self.is_behind =
                took_ms > self.window.round_trip_ms() + WINDOW_MS || self.is_behind && self.has_queue();
        }
    }

    /// Counts a leader's answer, which may be a `refusal`. One for lack of space says nothing of this queue.
    pub(crate) fn count(&mut self, refusal: Option<&Refusal>) {
        let is_late = refusal == Some(&Rule::Delay.refusal());
        self.delay.count(!is_late);
        if is_late {
            self.lull.note_refusal();
        }
    }

    /// Takes out those that are to be turned back, each with the rule that says so. One with no rule has waited
    /// in vain for a leader, as all have if the group `is_lost`.
    ///
    /// A call is answered as a whole, so a bundle that waits here `delays_refusal` of others in its call. Their client would
    /// send those again meanwhile, and get them taken late. Such a bundle waits no longer than in an overload.
    pub(crate) fn shed(
        &mut self,
        now_ms: u64,
        is_lost: bool,
        delays_refusal: impl Fn(&SendTag) -> bool,
    ) -> Vec<(Box<Queued>, Option<Rule>)> {
        let mut shed = Vec::new();
        if is_lost || now_ms >= self.swept_ms + SWEEP_MS {
            self.swept_ms = now_ms;
            let allowed_ms = self.delay.allowed(self.patience_ms()) + WINDOW_MS;
            let has_leader = self.heard_ms.is_some() && !is_lost;
            let (led_ms, longest_ms, takes_singles) = (self.led_ms, self.waited_ms(0), self.takes_singles);
            let is_late = |send_tag: &SendTag| {
                let waited_ms = longest_ms.min(led_ms - send_tag.led_ms);
                waited_ms > allowed_ms || !takes_singles && waited_ms > WINDOW_MS && delays_refusal(send_tag)
            };
            let overdue = self.queue.remove_where(|it| match has_leader {
                true => is_late(&it.send_tag),
                false => is_lost || it.deadline_ms <= now_ms,
            });
            shed.extend(overdue.into_iter().map(|it| (it, has_leader.then_some(Rule::Delay))));
        }
        while let Some(rule) = self.overflow() {
            shed.push((self.queue.pop_furthest().expect("it is not empty"), Some(rule)));
        }
        for (queued, rule) in &shed {
            // One that ends in a wait for a leader tells of overload too, if it had a leader for long before that.
            if rule.is_some() || self.waited_ms(queued.send_tag.led_ms) > SINGLE_PATIENCE_MS + WINDOW_MS {
                self.delay.count(false);
            }
        }
        shed
    }

    /// The rule by which the queue is too long, if it is.
    fn overflow(&self) -> Option<Rule> {
        let queued = self.queue.cost();
        if queued > MAX_QUEUED {
            return Some(Rule::FairQueue);
        }
        // A leader that pauses has no rate, and light senders must keep their places through that.
        let beyond_least = queued.saturating_sub(self.window_size().least);
        let wait_ms = forecast_ms(beyond_least, self.window.rate_per_s(), 1000);
        let has_shown_rate = self.delay.is_overloaded()
            || wait_ms > FLOOD_WAIT_MS
            || self.pressed_since_ms.is_some_and(|since_ms| self.led_ms >= since_ms + SHOWS_RATE_MS);
        (self.heard_ms.is_some() && has_shown_rate && self.delay.is_too_long(wait_ms, self.patience_ms()))
            .then_some(Rule::Delay)
    }
}

/// Behind a proxy, a connection's ordinary bundles must not wait for its heavy ones.
fn flow_of(send_tag: &SendTag) -> u64 {
    send_tag.origin.connection << 1 | u64::from(<Load>::is_heavy(send_tag.weight))
}

impl SendTag {
    fn bypassing_weight(&self) -> usize {
        if self.is_bypassing { self.weight } else { 0 }
    }
}
