//! Following one ledger's tail: the committed entries that its archives lack.

use sb_group::{KeptTail, Message, Route, SignedMark, TailAnswer, TailQuestion};
use sb_host::Host;
use sb_protocol::{Name, Network, NodeId};
use sb_replica::{Pace, Stretch, Tries};

use super::lag::Lag;

/// An unanswered question goes to the next replica after this long and a round trip...
const REPEAT_MS: u64 = 30;
/// ...times the rounds in which every replica has been asked, up to this many.
const MAX_SLOWDOWN: u64 = 5;
/// After a stretch of this size with more entries left than it had, the next will be long too...
const LONG_STRETCH_BYTES: u64 = 256 << 10;
/// ...and has this long to come. Each repeat would put another copy on a link that is full already.
const LONG_REPEAT_MS: u64 = 1000;
/// No single waits for a tail that lags, and its next stretch may be long.
const LAGGING_REPEAT_MS: u64 = 400;

/// A mark that no answer waits for is asked about for this long. The ledger sends a newer one sooner.
const FOLLOW_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Tail {
    /// With what is still being written.
    kept: Option<KeptTail>,
    /// A mark, perhaps of an earlier lead, that is known to be of the same log.
    confirmed: Option<SignedMark>,
    /// The last that the ledger has sent unasked, and when.
    announced: Option<(SignedMark, u64)>,
    /// The way by which the last unprotected answer came, or the first mark of a new lead.
    route: Option<Route>,
    /// How often the open question has been put, and when it is due again.
    tries: Tries,
    ask_at_ms: u64,
    /// No question is repeated before the link could have brought its answer.
    pace: Pace,
    /// While it is far behind, the way by which the last stretch came. The leader may lack those entries.
    source: Option<Route>,
    pub(super) lag: Lag,
}

impl Tail {
    pub(super) fn new(kept: KeptTail) -> Self {
        Self { kept: Some(kept), ..Self::default() }
    }

    /// Whether each entry up to `mark` is in the journal, or is archived.
    pub(super) fn covers(&self, mark: &SignedMark) -> bool {
        let follows = |it: &SignedMark| {
            it.mark() == mark.mark() || it.lead() == mark.lead() && it.position() > mark.position()
        };
        self.kept.is_some_and(|kept| {
            kept.index >= mark.position().index && self.confirmed.iter().chain([&kept.mark]).any(follows)
        })
    }

    /// A replica that speaks in place of another is asked as soon as the pace allows, since the other may be dead. But long stretches
    /// fill the link, and that alone makes routes change.
    pub(super) fn hear_by(&mut self, route: &Route) {
        if self.route.replace(route.clone()).is_some_and(|last| last != *route) && self.source.is_none() {
            let asked_ms = std::mem::take(&mut self.tries).last_ms();
            self.ask_at_ms = asked_ms.map_or(self.ask_at_ms, |it| it + self.pace.allowance_ms());
        }
    }

    /// A gateway keeps up even while it has nothing to tell, or its next answer would wait for the whole tail.
    pub(super) fn follow(&mut self, route: &Route, mark: SignedMark, now_ms: u64) {
        if self.announced.is_none_or(|(last, _)| last.lead() != mark.lead()) {
            self.hear_by(route);
        }
        self.announced = Some((mark, now_ms));
    }

    pub(super) fn followed(&self, now_ms: u64) -> Option<SignedMark> {
        self.announced.filter(|&(_, at_ms)| now_ms < at_ms + FOLLOW_MS).map(|(mark, _)| mark)
    }

    pub(super) fn question(&self, wanted: SignedMark) -> TailQuestion {
        TailQuestion {
            wanted,
            kept: self.kept.filter(|it| it.mark.unprotected_in() == wanted.unprotected_in()),
        }
    }

    /// Asks for the next stretch on the way to the mark that is `wanted`, if that is due. Returns when to be called again.
    pub(super) fn ask(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        ledger: Name,
        wanted: Option<SignedMark>,
    ) -> u64 {
        let Some(wanted) = wanted else {
            // The ledger's marks may only be queued behind a long stretch.
            if self.source.is_none() || host.uptime_ms() >= self.ask_at_ms + MAX_SLOWDOWN * LONG_REPEAT_MS {
                (self.tries, self.ask_at_ms, self.source) = (Tries::default(), 0, None);
            }
            return u64::MAX;
        };
        if host.uptime_ms() >= self.ask_at_ms {
            let members = network.members(ledger).unwrap_or_default().iter();
            let others = members.map(|&number| Route::direct(NodeId { group: ledger, number }));
            let first = self.source.as_ref().or(self.route.as_ref());
            let others = others.filter(|it| Some(it) != first);
            let routes = Vec::from_iter(first.cloned().into_iter().chain(others));
            let Some(rounds) = self.tries.count().checked_div(routes.len()) else { return u64::MAX };
            let question = Message::WantTail(Box::new(self.question(wanted)));
            let route = &routes[self.tries.count() % routes.len()];
            route.send(host, &question);
            self.tries.add(route.peer, host.uptime_ms());
            let repeat_ms = if self.source.is_some() {
                LONG_REPEAT_MS * MAX_SLOWDOWN.min(self.tries.count() as u64)
            } else if self.lag.is_too_long() {
                LAGGING_REPEAT_MS
            } else {
                REPEAT_MS * MAX_SLOWDOWN.min(1 + rounds as u64)
            };
            self.ask_at_ms =
                host.uptime_ms() + self.pace.allowance_ms().max(repeat_ms + 2 * network.delay_ms);
        }
        self.ask_at_ms
    }

    /// Whether it has more of the log that another gateway asks for.
    pub(super) fn can_add_to(&self, theirs: &TailQuestion) -> bool {
        let index = theirs.kept.map_or(0, |it| it.index);
        self.kept.is_some_and(|own| own.mark.lead() == theirs.wanted.lead() && own.index > index)
    }

    /// Takes the next `page` of another gateway's stretches, with `None` for what is damaged. After that, the copy
    /// `is_broken` until a stretch joins what is kept. Returns those that must go to the journal.
    pub(super) fn take_copy(
        &mut self,
        page: Vec<Option<(SignedMark, Stretch)>>,
        is_broken: &mut bool,
    ) -> Vec<(SignedMark, Stretch)> {
        let is_kept = |(mark, stretch): &(SignedMark, Stretch)| {
            self.kept.is_some_and(|it| {
                it.mark.lead() == mark.lead() && it.index >= KeptTail::after(*mark, stretch).index
            })
        };
        let known = page.iter().rposition(|it| it.as_ref().is_some_and(is_kept)).map_or(0, |place| place + 1);
        let mut taken = Vec::new();
        for record in page.into_iter().skip(known) {
            let follows = |(mark, stretch): &(_, _)| {
                !*is_broken || self.kept.is_some_and(|it| it.is_joined_by(mark, stretch))
            };
            let next = record.filter(follows);
            *is_broken = next.is_none();
            if let Some((mark, stretch)) = next {
                (self.kept, self.confirmed) = (Some(KeptTail::after(mark, &stretch)), None);
                taken.push((mark, stretch));
            }
        }
        taken
    }

    /// Takes an answer that goes on from what it has, and says whether it did. The stretch must then go to the journal.
    pub(super) fn take(
        &mut self,
        network: &Network,
        route: &Route,
        answer: &TailAnswer,
        now_ms: u64,
    ) -> bool {
        let &TailAnswer { question, mark, ref stretch } = answer;
        // A gateway that has missed a change of the key must still serve. The route shows that the ledger has sent this.
        let is_next =
            question == self.question(question.wanted) && mark.may_be_signed_by(network, route.peer.group);
        if is_next {
            (self.kept, self.confirmed) = (Some(KeptTail::after(mark, stretch)), Some(question.wanted));
            let bytes = stretch.entries.iter().map(|entry| entry.bytes()).sum();
            self.pace.learn(&self.tries, route.peer, bytes, now_ms);
            (self.tries, self.ask_at_ms) = (Tries::default(), 0);
            let left = question.wanted.position().index.saturating_sub(self.kept.map_or(0, |it| it.index));
            let is_far_behind = left > stretch.entries.len() as u64 && bytes >= LONG_STRETCH_BYTES;
            self.source = is_far_behind.then(|| route.clone());
        }
        is_next
    }
}
