//! Where rounds overlap, a busy key may have an open part at every moment. Rule R11 says when a read can pass those.
//!
//! A bundle takes effect with the entry of the builder group's log that commits it, which a ledger hears of only later.
//! So the leader asks that group for a [`Tally`], and waits for the entry of its own log after which exactly those parts
//! have landed. Its settled state is then the one that all ledgers agree it had when the tally was made, but for the singles
//! since the question. That is a [`Moment`]. It serves every read that came before the question.
//!
//! Journal: journal/reading-busy-keys.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hashbrown::HashMap;
use sb_execution::Key;
use sb_group::{Message, Tally, TallyQuestion};
use sb_protocol::{LinkAt, NodeId, format::since};

use super::{Context, readers::patience_ms};
use crate::{LedgerState, state::RoundSoFar};

/// The least time between two questions. Each costs the builder group an entry, and both groups some instalments.
const GAP_MS: u64 = 40;

/// When a read came.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    /// The serial of the first question after it.
    serial: u64,
    /// The number of the last round that the ledger had voted on.
    last_round: u64,
}

struct Question {
    serial: u64,
    asked_ms: u64,
    /// The engine's [count](crate::engine::Engine::singles_followed) at that time.
    singles: u64,
    /// Whatever has had an open part since then.
    held: BTreeSet<LinkAt>,
    tally: Option<Tally>,
}

impl Question {
    /// Whether exactly the parts that its tally counts have landed. The `open` rounds come with their landed parts.
    fn is_met(&self, open: &BTreeMap<LinkAt, u32>) -> bool {
        let is_met = |tally: &Tally| {
            let is_as_counted =
                |round: &LinkAt| open.get(round).copied() == tally.committed_so_far(round.number);
            self.held.iter().all(|round| round.is_round() && is_as_counted(round))
        };
        self.tally.as_ref().is_some_and(is_met)
    }
}

#[derive(Default)]
pub(super) struct Tallies {
    /// The node that has last offered a round.
    builder: Option<NodeId>,
    /// The number of the last round that the ledger has voted on.
    last_round: u64,
    /// A token is this and its question's serial, so that no tally for another lead fits.
    first_token: Option<u64>,
    next_serial: u64,
    /// The uptime from which it may ask again.
    next_ms: u64,
    /// Those since the last cut that may yet serve a read, oldest first.
    questions: VecDeque<Question>,
}

impl Tallies {
    pub(super) fn new(chain: &LedgerState) -> Self {
        Self { last_round: chain.last_round_number(), ..Self::default() }
    }

    pub(super) fn arrival(&self) -> Arrival {
        Arrival { serial: self.next_serial, last_round: self.last_round }
    }

    pub(super) fn offered(&mut self, by: NodeId) {
        self.builder = Some(by);
    }

    pub(super) fn voted(&mut self, chain: &LedgerState) {
        self.last_round = chain.last_round_number();
        self.questions.iter_mut().for_each(|it| it.held.extend(chain.links_with_open_parts()));
    }

    /// A cut runs singles, and moves the time that reads show.
    pub(super) fn was_cut(&mut self) {
        self.questions.clear();
    }

    /// Asks if a round has come since the `oldest` waiting read did. Otherwise that read's parts are just the last ones, and
    /// it waits for those. Returns when to be called again.
    pub(super) fn advance(&mut self, cx: &mut Context, oldest: impl FnOnce() -> Option<Arrival>) -> u64 {
        let now_ms = cx.host.uptime_ms();
        while self.questions.pop_front_if(|it| it.asked_ms + patience_ms(cx) <= now_ms).is_some() {}
        let is_wanted =
            cx.format() >= since::TALLIES && oldest().is_some_and(|it| it.last_round < self.last_round);
        let Some(builder) = self.builder.filter(|_| is_wanted && cx.core().base().is_some()) else {
            return u64::MAX;
        };
        if now_ms >= self.next_ms {
            let first_token = *self.first_token.get_or_insert_with(|| cx.host.random());
            let (chain, serial) = (cx.core(), self.next_serial);
            let rounds = chain.rounds_so_far().filter(|it| it.is_open && it.landed > 0);
            let landed =
                rounds.take(TallyQuestion::MAX_ROUNDS).map(|it| (it.link.number, it.landed)).collect();
            let (singles, held) =
                (chain.engine().singles_followed(), chain.links_with_open_parts().collect());
            self.questions.push_back(Question { serial, asked_ms: now_ms, singles, held, tally: None });
            (self.next_serial, self.next_ms) = (serial + 1, now_ms + GAP_MS);
            let question = TallyQuestion { token: first_token.wrapping_add(serial), landed };
            cx.send_to_caller(builder, &Message::WantTally(question));
        }
        self.next_ms
    }

    pub(super) fn hear(&mut self, tally: Tally) {
        let serial = self.first_token.map(|first| tally.token.wrapping_sub(first));
        if let Some(question) = self.questions.iter_mut().find(|it| Some(it.serial) == serial) {
            question.tally = Some(tally);
        }
    }

    /// Call it as a tally comes, and after each entry that settles parts. The next such entry ends the moment.
    pub(super) fn moment(&mut self, chain: &LedgerState) -> Option<Moment> {
        self.questions.iter().find(|it| it.tally.is_some())?;
        let (height, rounds) = (chain.base()?.height, Vec::from_iter(chain.rounds_so_far()));
        let open = rounds.iter().filter(|it| it.is_open).map(|it| (it.link, it.landed)).collect();
        let place = self.questions.iter().rposition(|it| it.is_met(&open))?;
        let Question { serial, singles, .. } = self.questions.drain(..=place).next_back()?;
        let last = |is: &dyn Fn(&RoundSoFar) -> bool| {
            rounds
                .iter()
                .filter(|it| it.link.is_round() && is(it))
                .map(|it| it.link.number)
                .max()
                .unwrap_or(0)
        };
        Some(Moment {
            serial,
            singles,
            last_sealed: last(&|it| it.link.height != height),
            last_landed: last(&|it| it.landed > 0),
            first_open: None,
        })
    }
}

/// The ledger has landed exactly what a tally counts.
///
/// An answer must also be a point of the chain, and no earlier one than has been told. So a read passes only open parts that
/// come after all that it shows, and after all that had landed when it came.
pub(super) struct Moment {
    /// Of its question.
    serial: u64,
    singles: u64,
    /// The numbers of the last round in a sealed block, and of the last in which a part has landed. Either may be too low
    /// if no open round comes before it.
    last_sealed: u64,
    last_landed: u64,
    /// The first round with an open part that changes each key. All reads share this one walk through the parts.
    first_open: Option<HashMap<Key, u64>>,
}

impl Moment {
    /// The number of the last round whose open parts a read must wait for, if it came before the question.
    pub(super) fn awaited_by(&self, arrival: Arrival) -> Option<u64> {
        (arrival.serial <= self.serial)
            .then(|| self.last_sealed.max(self.last_landed.min(arrival.last_round)))
    }

    /// Whether a read may show the settled values of these `keys`. The engine has followed them since its `arrival`.
    pub(super) fn shows(&mut self, chain: &LedgerState, arrival: Arrival, keys: &[Key]) -> bool {
        let Some(mut awaited) = self.awaited_by(arrival) else { return false };
        for key in keys {
            match chain.engine().changes_of(key) {
                Some(it) if it.last_single <= self.singles => awaited = awaited.max(it.last_round),
                _ => return false,
            }
        }
        let first_open = self.first_open.get_or_insert_with(|| {
            let mut first_open = HashMap::new();
            for round in chain.links_with_open_parts() {
                for key in chain.engine().keys_changed_by(&[round]) {
                    first_open.entry(key).or_insert(round.number);
                }
            }
            first_open
        });
        keys.iter().filter_map(|key| first_open.get(key)).all(|&round| round > awaited)
    }
}
