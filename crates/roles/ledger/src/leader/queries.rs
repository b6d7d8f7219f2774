//! Gateways' questions for the engine. They may run contracts on the node's thread, so they share a budget of its time.
//!
//! Like any read, one that hangs on an open part waits briefly, and then hears *in doubt*.

use std::{collections::VecDeque, mem};

use bytes::Bytes;
use sb_group::{Call, FairQueue, Request, Response, Trouble};
use sb_host::Point;
use sb_protocol::{Address, NodeId};
use sb_replica::ProposalId;

use super::{
    Context,
    nonces::SavedNonces,
    readers::patience_ms,
    tallies::{Arrival, Moment},
};
use crate::{
    LedgerCommand,
    engine::{Queried, Reply},
};

/// Queries get so many microseconds of each millisecond...
const US_PER_MS: u64 = 250;
/// ...and may take this much at a stretch.
const BURST_US: u64 = 20_000;
/// Look-ups do not queue, unless the budget is overdrawn by this much. Only a gateway that passes other questions off as
/// look-ups can bring that about.
const MAX_OVERDRAFT_US: u64 = 150_000;
/// A query first gets this long, so that endless loops take little time from ordinary calls, whoever sends them.
const FIRST_TRY_US: u64 = 150;
/// What one that needs longer counts for in the queue. So a gateway's whole window of others goes before each.
const SLOW_COST: usize = Request::READ_WINDOW;

/// The time for trying a sender's saved singles, while other queries need the budget.
const FORESIGHT_US: u64 = 1_000;
/// The same while they do not. It is enough for the heaviest single.
const IDLE_FORESIGHT_US: u64 = 25_000;

/// How often it looks for queries whose patience has ended.
const SWEEP_MS: u64 = 25;

struct Query {
    call: Call,
    question: Bytes,
    cost: u16,
    arrival: Arrival,
    /// Whether its first try was too short.
    is_slow: bool,
    /// The uptime at which its patience ends.
    until_ms: u64,
}

#[derive(Default)]
pub(super) struct Queries {
    /// Those that wait for the budget. Their callers' allowances bound these, and the next two.
    queued: FairQueue<NodeId, Query>,
    /// Those that wait for a change of the state, each with what it hears if none frees it.
    waiting: Vec<(Query, Trouble)>,
    /// Those whose notes are being logged, in order.
    noting: VecDeque<(ProposalId, Query)>,
    /// The uptime at which to look for overdue ones, while there may be any queries.
    due_ms: Option<u64>,
    /// The work that the budget had yet to make up for at the uptime `counted_ms`.
    owed_us: u64,
    counted_ms: u64,
    saved_nonces: SavedNonces,
    /// Present only while queries are asked at one.
    moment: Option<Moment>,
}

impl Queries {
    pub(super) fn take(
        &mut self,
        cx: &mut Context,
        call: Call,
        question: Bytes,
        cost: u16,
        arrival: Arrival,
    ) {
        let until_ms = cx.host.uptime_ms() + patience_ms(cx);
        self.due_ms.get_or_insert(until_ms);
        self.start(cx, Query { call, question, cost, arrival, is_slow: false, until_ms });
    }

    /// The questions that wait for open parts, each with the uptime at which its patience ends.
    pub(super) fn in_doubt(&self) -> impl Iterator<Item = (u64, Call, &[u8])> {
        let in_doubt = self.waiting.iter().filter(|(_, trouble)| *trouble == Trouble::InDoubt);
        in_doubt.map(|(query, _)| (query.until_ms, query.call, &query.question[..]))
    }

    /// When the first of those came.
    pub(super) fn oldest_in_doubt(&self) -> Option<Arrival> {
        let in_doubt = self.waiting.iter().filter(|(_, trouble)| *trouble == Trouble::InDoubt);
        in_doubt.map(|(query, _)| query).min_by_key(|query| query.until_ms).map(|query| query.arrival)
    }

    pub(super) fn was_cut(&mut self, cx: &mut Context) {
        self.saved_nonces = SavedNonces::default();
        self.retry(cx);
    }

    /// Asks again those that a cut, a seal or a certificate may have freed.
    pub(super) fn retry(&mut self, cx: &mut Context) {
        mem::take(&mut self.waiting).into_iter().for_each(|(query, _)| self.start(cx, query));
    }

    /// The same at a `moment`. That ends with the next entry, so the queue gets its turn now.
    pub(super) fn pass(&mut self, cx: &mut Context, moment: Moment) {
        self.moment = Some(moment);
        self.retry(cx);
        self.ask_queued(cx);
        self.moment = None;
    }

    pub(super) fn noted(&mut self, cx: &mut Context, proposal_id: Option<ProposalId>) {
        if let Some((_, query)) = self.noting.pop_front_if(|(logged, _)| Some(*logged) == proposal_id) {
            self.ask(cx, query);
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Context) -> u64 {
        let Some(due_ms) = self.due_ms else { return u64::MAX };
        self.ask_queued(cx);
        if due_ms <= self.counted_ms {
            self.give_up_overdue(cx);
        }
        let refilled_ms = self.counted_ms + self.owed_us.saturating_sub(BURST_US) / US_PER_MS + 1;
        self.due_ms.unwrap_or(u64::MAX).min(if self.queued.is_empty() { u64::MAX } else { refilled_ms })
    }

    /// Answers a `question` out of turn, unless an open part could change the answer. It is no use later, so it may overdraw
    /// the budget by one more burst.
    pub(super) fn ask_now(&mut self, cx: &Context, question: &[u8]) -> Result<Bytes, Trouble> {
        self.count_budget(cx);
        if self.owed_us >= 2 * BURST_US {
            return Err(Trouble::Unavailable);
        }
        let Queried { reply, work_us, .. } = cx.core().engine().query(cx.store(), question, u64::MAX);
        self.owed_us += work_us;
        match reply {
            Reply::Now(answer) if answer.len() <= Request::answer_bytes_for(Request::LOOK_UP_COST) => {
                Ok(answer)
            }
            _ => Err(Trouble::InDoubt),
        }
    }

    fn ask_queued(&mut self, cx: &mut Context) {
        self.count_budget(cx);
        while self.owed_us < BURST_US
            && let Some(query) = self.queued.pop()
        {
            self.ask(cx, query);
        }
    }

    fn count_budget(&mut self, cx: &Context) {
        let now_ms = cx.host.uptime_ms();
        let passed_ms = now_ms - mem::replace(&mut self.counted_ms, now_ms);
        self.owed_us = self.owed_us.saturating_sub(passed_ms * US_PER_MS);
    }

    fn start(&mut self, cx: &mut Context, query: Query) {
        self.count_budget(cx);
        if query.is_slow {
            self.queued.push(query.call.from, u64::MAX, SLOW_COST, query);
        } else if query.cost <= Request::LOOK_UP_COST && self.owed_us < MAX_OVERDRAFT_US {
            self.ask(cx, query);
        } else {
            self.queued.push(
                query.call.from,
                query.cost.into(),
                query.cost.max(Request::LOOK_UP_COST).into(),
                query,
            );
        }
    }

    fn ask(&mut self, cx: &mut Context, query: Query) {
        let max_work_us = if query.is_slow { u64::MAX } else { FIRST_TRY_US };
        let (engine, awaited) =
            (cx.core().engine(), self.moment.as_ref().and_then(|it| it.awaited_by(query.arrival)));
        let Queried { reply, work_us, has_read_time } = match awaited {
            Some(last_round) => engine.query_awaiting(cx.store(), &query.question, max_work_us, last_round),
            None => engine.query(cx.store(), &query.question, max_work_us),
        };
        self.owed_us += work_us;
        // It could pass a deadline that ended during an outage. The next cut brings the time up to date, or marks it stale.
        if has_read_time && is_last_cut_old(cx) {
            return self.waiting.push((query, Trouble::Unavailable));
        }
        if let Reply::Now(answer) = &reply
            && cx.core().engine().tells_of_state(answer)
        {
            let request = Request::Query { question: query.question.clone(), cost: query.cost };
            let found = Response::Queried { as_of: cx.core().compared_as_of(), answer: answer.clone() };
            let question = awaited.map_or(request.clone(), |last_round| {
                cx.host.reach(Point::ReadByTally);
                Request::QueryAwaiting { question: query.question.clone(), last_round }
            });
            cx.cross_check(query.call, question, &found, Some(request));
        }
        self.act_on(cx, query, reply);
    }

    fn act_on(&mut self, cx: &mut Context, query: Query, reply: Reply) {
        let as_of = cx.core().as_of();
        let most_bytes = Request::answer_bytes_for(query.cost);
        let denial = cx.may_have_gone_back().then(|| cx.core().engine().denial(&query.question)).flatten();
        let response = move |answer: Bytes| match answer.len() <= most_bytes {
            _ if denial.as_ref() == Some(&answer) => Response::Trouble(Trouble::Unavailable),
            true => Response::Queried { as_of, answer },
            false => Response::Trouble(Trouble::TooLong),
        };
        match reply {
            Reply::Now(answer) | Reply::Unchecked(answer) => cx.answer(query.call, response(answer)),
            Reply::AfterNote(note) => {
                self.noting.extend(cx.propose_unhurried(LedgerCommand::Note(note)).map(|it| (it, query)));
            }
            Reply::FromDisk(read) => cx.answer_from_disk(query.call, move || read().map(&response)),
            Reply::InDoubt => self.waiting.push((query, Trouble::InDoubt)),
            Reply::NotYet => self.waiting.push((query, Trouble::NotFound)),
            Reply::NeedsLonger => self.start(cx, Query { is_slow: true, ..query }),
            Reply::BySavedNonces(sender, reply) => {
                let nonce = self.saved_nonces.after(cx.core(), sender);
                let is_doubtful = nonce.is_some_and(|nonce| self.would_leave_gap(cx, sender, nonce));
                // A lower nonce would be no safer, since another's single may yet make these succeed.
                let reply = if is_doubtful { Reply::NotYet } else { reply(nonce) };
                self.act_on(cx, query, reply);
            }
            Reply::Rejected => cx.answer(query.call, Response::Trouble(Trouble::Rejected)),
        }
    }

    /// Whether a saved single of `sender` with a lower `nonce` is likely to fail, as far as the budget lets it find out.
    fn would_leave_gap(&mut self, cx: &Context, sender: Address, nonce: u64) -> bool {
        if self.owed_us >= BURST_US {
            return false;
        }
        let singles = self.saved_nonces.before(cx.core(), sender, nonce);
        let is_idle = self.queued.is_empty() && self.owed_us < BURST_US / 4;
        let max_work_us = if is_idle { IDLE_FORESIGHT_US } else { FORESIGHT_US };
        let (would_fail, work_us) = cx.core().engine().would_one_fail(&singles, max_work_us);
        self.owed_us += work_us;
        would_fail
    }

    fn give_up_overdue(&mut self, cx: &mut Context) {
        let now_ms = self.counted_ms;
        for query in self.queued.remove_where(|query| query.until_ms <= now_ms) {
            cx.answer(query.call, Response::Trouble(Trouble::Unavailable));
        }
        for (query, trouble) in self.waiting.extract_if(.., |(query, _)| query.until_ms <= now_ms) {
            if trouble == Trouble::InDoubt {
                cx.host.reach(Point::InDoubtRead);
            }
            cx.answer(query.call, Response::Trouble(trouble));
        }
        let is_idle = self.queued.is_empty() && self.waiting.is_empty();
        self.due_ms = (!is_idle).then_some(now_ms + SWEEP_MS);
    }
}

fn is_last_cut_old(cx: &Context) -> bool {
    let slot = cx.core().base().map_or(cx.core().sealed_slot(), |base| base.slot);
    cx.time_ms() > slot * cx.network.slot_ms + cx.network.timing().present_ms
}
