//! Watches keys, or the answer to a query, for a moment, so that a simulation can tell that its part would have succeeded throughout.
//!
//! One look at keys in each turn is enough: nobody hears of a turn's changes before it has ended.
//! Journal: journal/bugs/817-a-simulation-saw-half-a-bundle.md.

use std::collections::BTreeMap;

use bytes::Bytes;
use sb_execution::{Key, View};
use sb_group::{Call, Response, Trouble};
use sb_protocol::NodeId;

use super::{Context, queries::Queries, readers::views_for};

/// Each costs a look-up in every turn. A gateway's own keys count twice, so that it leaves room for the others.
const MAX_WATCHED_KEYS: usize = 8192;
/// A query counts for so many keys, and for one more with each so many bytes.
const KEYS_PER_QUERY: usize = 8;
const QUESTION_BYTES_PER_KEY: usize = 128;
/// A watch ends by itself after this long and eight one-way delays, in which its gateway may ask other ledgers.
const LIFE_MS: u64 = 1000;

enum Subject {
    Keys(Keys),
    /// With no `answer` once that has changed, or could have.
    Query {
        question: Bytes,
        answer: Option<Bytes>,
    },
}

struct Keys {
    keys: Vec<Key>,
    views: Vec<View>,
}

struct Watch {
    subject: Subject,
    /// For how many keys it counts.
    weight: usize,
    until_ms: u64,
}

/// By gateway and token.
#[derive(Default)]
pub(super) struct Watches(BTreeMap<(NodeId, u64), Watch>);

impl Watches {
    pub(super) fn begin_on_keys(&mut self, cx: &mut Context, call: Call, token: u64, keys: Vec<Key>) {
        self.begin(cx, (call, token), keys.len().max(1), |cx| {
            Some(Subject::Keys(Keys { views: views_for(cx.core(), true, &keys), keys }))
        });
    }

    pub(super) fn begin_on_query(
        &mut self,
        cx: &mut Context,
        (call, token): (Call, u64),
        question: Bytes,
        queries: &mut Queries,
    ) {
        self.begin(cx, (call, token), KEYS_PER_QUERY + question.len() / QUESTION_BYTES_PER_KEY, |cx| {
            let answer = queries.ask_now(cx, &question);
            (answer != Err(Trouble::Unavailable)).then(|| Subject::Query { question, answer: answer.ok() })
        });
    }

    fn begin(
        &mut self,
        cx: &mut Context,
        (call, token): (Call, u64),
        weight: usize,
        look: impl FnOnce(&Context) -> Option<Subject>,
    ) {
        // A copy of the request that comes late must not begin it anew.
        if self.0.contains_key(&(call.from, token)) {
            return cx.answer(call, Response::Done);
        }
        let times = |gateway| if gateway == call.from { 2 } else { 1 };
        let taken: usize = self.0.iter().map(|(id, it)| times(id.0) * it.weight).sum();
        let Some(subject) = (taken + weight <= MAX_WATCHED_KEYS).then(|| look(cx)).flatten() else {
            return cx.answer(call, Response::Trouble(Trouble::Unavailable));
        };
        let until_ms = cx.host.uptime_ms() + LIFE_MS + 8 * cx.network.delay_ms;
        self.0.insert((call.from, token), Watch { subject, weight, until_ms });
        cx.answer(call, Response::Done);
    }

    pub(super) fn end(&mut self, cx: &mut Context, call: Call, token: u64) {
        let as_of = cx.core().as_of();
        let response = self.0.remove(&(call.from, token)).and_then(|watch| match watch.subject {
            Subject::Keys(mut keys) => {
                keys.look(cx);
                Some(Response::Seen { as_of, views: keys.views, checksums: Default::default() })
            }
            Subject::Query { answer, .. } => Some(Response::Queried { as_of, answer: answer? }),
        });
        cx.answer(call, response.unwrap_or(Response::Trouble(Trouble::InDoubt)));
    }

    /// Call it in every turn.
    pub(super) fn advance(&mut self, cx: &Context) {
        self.0.retain(|_, watch| cx.host.uptime_ms() < watch.until_ms);
        for watch in self.0.values_mut() {
            if let Subject::Keys(keys) = &mut watch.subject {
                keys.look(cx);
            }
        }
    }

    /// Call it after each entry that runs singles or holds parts. An answer holds whichever way the open parts go, so no
    /// other entry can change it.
    pub(super) fn ask_again(&mut self, cx: &Context, queries: &mut Queries) {
        for watch in self.0.values_mut() {
            if let Subject::Query { question, answer } = &mut watch.subject {
                answer.take_if(|first| queries.ask_now(cx, question).as_ref() != Ok(first));
            }
        }
    }
}

impl Keys {
    fn look(&mut self, cx: &Context) {
        for (seen, now) in self.views.iter_mut().zip(views_for(cx.core(), true, &self.keys)) {
            match (seen, now) {
                (View::Counter(seen), View::Counter(now)) => {
                    (seen.low, seen.high) = (seen.low.min(now.low), seen.high.max(now.high));
                }
                // A cell that has had another value shows as if an open part wrote that.
                (View::Cell(seen), View::Cell(now)) => {
                    let other = now.open_write.into_iter().chain([now.value]).find(|it| *it != seen.value);
                    seen.open_write = other.or(seen.open_write.take());
                }
                _ => unreachable!("a key says whether it is a cell's"),
            }
        }
    }
}
