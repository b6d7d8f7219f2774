//! A round's second half: it is offered, its votes are logged, and its ledgers get the decisions.

use std::{cmp::Reverse, collections::BTreeMap, mem};

use sb_group::{BUNDLE_LOG, Request, Response, SLOT_LOG};
use sb_host::Point;
use sb_protocol::{BundleId, Certificate, LinkAt, Name, RoundVote, Veto, sabotage::Bug, split_round_number};

use super::{
    super::{Slot, World, votes::take_turns},
    Round, Rounds,
    questions::Question,
};
use crate::{
    BuilderCommand, CheckedVote, Offer,
    leader::{Asked, Context, Ledgers},
    link::whole_number,
};

/// How far the wait for votes has come.
#[derive(Clone, Copy)]
enum Wait {
    /// The round's entry, at this index, is not yet confirmed. If this leader has proposed it, it did so at that uptime.
    NotBegun { index: u64, proposed_ms: Option<u64> },
    /// The offers went out at this uptime.
    Since(u64),
    /// The entries that decide the rest are on their way through the log.
    Over,
}

/// One ledger's word on a round.
struct Answer {
    ledger: Name,
    /// `None` if it has missed the round, or gave no good vote.
    vote: Option<CheckedVote>,
    /// That vote as it came, unless the round is a whole link.
    round_vote: Option<RoundVote>,
}

pub(super) struct Voting {
    pub(super) number: u64,
    wait: Wait,
    /// Those that are not yet in the log, and the uptime at which the first came.
    answers: Vec<Answer>,
    first_answer_ms: u64,
    /// Its ledgers that keep taking longer to vote than the others. Nothing but their own bundles waits for them.
    slow: Vec<Name>,
    /// How many parts each ledger's last instalment has decided, and whether an entry has decided more since.
    instalments: BTreeMap<Name, usize>,
    has_news: bool,
    /// Whether every ledger so far has accepted all its parts.
    is_unanimous: bool,
}

impl Voting {
    /// For an open round, which is in the present state.
    pub(super) fn new(cx: &Context, number: u64, proposed_ms: Option<u64>, slow: Vec<Name>) -> Self {
        let wait = Wait::NotBegun { index: cx.applied_index(), proposed_ms };
        Self {
            number,
            wait,
            answers: Vec::new(),
            first_answer_ms: 0,
            slow,
            instalments: BTreeMap::new(),
            has_news: proposed_ms.is_none(),
            is_unanimous: true,
        }
    }

    /// Whether the votes that are on their way through the log commit every bundle.
    pub(super) fn is_sure(&self) -> bool {
        matches!(self.wait, Wait::Over) && self.is_unanimous
    }

    pub(super) fn hear(&mut self, cx: &Context, ledger: Name, response: Response) {
        let round = cx.core().recent(self.number).expect("the round is open");
        let has_voted = matches!(response, Response::RoundVote(_) | Response::Vote { .. });
        let (vote, round_vote) = match response {
            Response::RoundVote(vote) if round.is_round() => {
                let checked = round.check_round_vote(cx.network, ledger, (*vote).clone());
                let round_vote = checked.as_ref().map(|_| *vote);
                (checked, round_vote)
            }
            Response::Vote { vote, covers } if !round.is_round() => {
                (round.check_vote(cx.network, ledger, vote, covers), None)
            }
            _ => (None, None),
        };
        if has_voted && vote.is_none() {
            tracing::error!(%ledger, round = self.number, "refused a vote");
        }
        self.answers.push(Answer { ledger, vote, round_vote });
        if self.answers.len() == 1 {
            self.first_answer_ms = cx.host.uptime_ms();
        }
    }

    /// Has what is decided so far signed for each ledger that has voted, and waits for a peer with its other parts.
    fn propose_instalments(&mut self, cx: &mut Context) {
        self.has_news = false;
        let round = cx.core().recent(self.number).expect("the round is open");
        let awaited = Vec::from_iter(round.awaited_ledgers());
        let has_more = |&(ledger, _): &(Name, LinkAt)| {
            let decided = round.decided_parts(ledger);
            !awaited.contains(&ledger)
                && !Bug::NoInstalments.is_planted()
                && decided < round.parts_of(ledger).len()
                && self.instalments.insert(ledger, decided).unwrap_or(0) < decided
        };
        for (ledger, link) in Vec::from_iter(round.ledgers().filter(has_more)) {
            cx.propose(BuilderCommand::Certify { ledger, link });
        }
    }
}

impl Rounds {
    /// Offers an open round to the ledgers whose votes could still decide something.
    fn offer(&mut self, World { cx, ledgers, .. }: &mut World, number: u64) {
        let mut offers = Vec::from_iter(cx.core().recent(number).expect("the round is open").offers());
        // The largest takes longest to run.
        offers.sort_by_key(|offer| Reverse(offer.parts.len()));
        let half = offers.len().div_ceil(2);
        let (link, round) = (whole_number(number), split_round_number(number).map(|(_, index)| index));
        for (count, Offer { ledger, base, parts, chained }) in (1..).zip(offers) {
            for id in &parts {
                tracing::debug!(target: BUNDLE_LOG, %id, %ledger, link, round, "offered");
            }
            let weight = parts.len();
            let request = match round {
                Some(_) => Request::Round { number, base, parts, chained },
                // A ledger skips the batches that it has had from an earlier release's leader.
                None => Request::Offer { number, base, first: 0, parts, chained, last: true },
            };
            let call = ledgers.call(cx.host, ledger, request, Asked::Round(Question::Offer(number)));
            self.questions.ask(cx, (ledger, Question::Offer(number)), call, weight);
            if count == half {
                cx.host.reach(Point::MidOffer);
            }
        }
    }

    /// Sends a `decision` once the present state is confirmed. If it never arrives, the link's end brings it.
    pub(crate) fn send_decision(&mut self, cx: &mut Context, ledgers: &mut Ledgers, decision: Certificate) {
        self.decided_index = cx.applied_index();
        let asked = Asked::Decision(decision.link.number);
        let settle = (decision.ledger, Request::Settle(decision));
        let call = ledgers.call_once_confirmed(cx.host, self.decided_index, settle, asked);
        self.decisions.add(cx, ledgers, call);
    }

    /// How many open rounds await the vote of a ledger that is neither slow nor late with it.
    pub(super) fn young_rounds(&self, cx: &Context) -> usize {
        let is_young = |(round, voting): &&(Round, Voting)| {
            let mut awaited = self.questions.awaited(Question::Offer(voting.number));
            (matches!(voting.wait, Wait::NotBegun { .. }) || awaited.any(|it| !voting.slow.contains(&it)))
                && cx.host.uptime_ms() < round.proposed_ms + self.patience.young_ms(cx)
        };
        self.open.values().filter(is_young).count()
    }

    /// Whether the next draft has a bundle that the awaited ledgers have no part in.
    fn has_others_waiting(&self, question: Question) -> bool {
        let is_awaited =
            Vec::from_iter(self.next.lanes.iter().map(|it| self.questions.awaits(question, it.copy.ledger)));
        self.next.bundles.iter().any(|it| !it.is_on(&is_awaited))
    }
}

impl Slot {
    /// Offers the round, logs the votes that have come, and closes it at its deadline. Returns when to look again.
    pub(super) fn collect_round_votes(
        &mut self,
        world: &mut World,
        rounds: &mut Rounds,
        round: &Round,
        voting: &mut Voting,
    ) -> u64 {
        let (now_ms, number) = (world.cx.host.uptime_ms(), voting.number);
        if let Wait::NotBegun { index, proposed_ms } = voting.wait
            && index <= world.cx.confirmed_index()
        {
            // A ledger misses a round that a later one has overtaken, so offers never leave together.
            if rounds.offered_ms.replace(now_ms) == Some(now_ms) {
                return now_ms + 1;
            }
            if let Some(proposed_ms) = proposed_ms {
                rounds.patience.note_commit(now_ms - proposed_ms);
                world.cx.host.observe("round_logged_ms", now_ms - proposed_ms);
            }
            rounds.offer(world, number);
            voting.wait = Wait::Since(now_ms);
        }
        let Wait::Since(offered_ms) = voting.wait else { return u64::MAX };
        let (cx, Rounds { patience, questions, .. }, question) =
            (&*world.cx, &*rounds, Question::Offer(number));
        let (asked, work) = ((questions, question, offered_ms), || round.work(cx, questions, question));
        let until_ms = match round.whole {
            _ if !questions.awaits_any(question) => 0,
            Some(_) if Bug::LinkOpenBundle.is_planted() => u64::MAX,
            Some(deadlines) => deadlines.votes_end_ms(cx, round.slot, offered_ms),
            None if rounds.overlaps(cx) && !round.runs_alone && !self.next_runs_alone(rounds) => {
                patience.overlapping_deadline_ms(cx, asked, work)
            }
            None => patience.deadline_ms(cx, asked, work, || rounds.has_others_waiting(question)),
        };
        let awaits_only_slow =
            round.whole.is_none() && questions.awaited(question).all(|it| voting.slow.contains(&it));
        let mut wake_ms = until_ms;
        if voting.has_news && rounds.overlaps(cx) && until_ms > now_ms {
            let due_ms =
                offered_ms + cx.network.round_timing(cx.round_ms()).vote_ms + 2 * patience.commit_ms();
            // Votes that have yet to be applied would soon need another.
            let is_complete = || {
                let logged = cx.core().recent(number).expect("the round is open");
                logged.awaited_ledgers().all(|it| voting.slow.contains(&it))
            };
            // A void bundle is tried again at once, and would meet its own parts.
            if now_ms >= due_ms || !voting.is_unanimous || awaits_only_slow && is_complete() {
                voting.propose_instalments(world.cx);
            } else {
                wake_ms = wake_ms.min(due_ms);
            }
        }
        if !voting.answers.is_empty() {
            let share_ms = if awaits_only_slow { 0 } else { world.cx.network.timing().straggler_ms };
            let log_at_ms = until_ms.min(voting.first_answer_ms + share_ms);
            if now_ms >= log_at_ms {
                self.log_round_votes(world, rounds, (round, offered_ms), voting);
            } else {
                wake_ms = wake_ms.min(log_at_ms);
            }
        }
        if now_ms < until_ms {
            return wake_ms;
        }
        voting.wait = Wait::Over;
        if !rounds.overlaps(world.cx) {
            rounds.length.note(now_ms - round.begun_ms);
        }
        rounds.patience.note_votes_proposed(world.cx);
        world.cx.host.observe("round_voted_ms", now_ms - offered_ms);
        let late = rounds.questions.stop_waiting(world.ledgers, question, true);
        // An earlier release's leader may have told outcomes, and left their booking to a later entry.
        if !late.is_empty() || world.cx.core().has_unbooked() {
            voting.is_unanimous = false;
            for ledger in late {
                let parts = world.cx.core().recent(number).map_or(0, |it| it.parts_of(ledger).len());
                rounds.shares.entry(ledger).or_default().offered += parts;
                self.liveness.missed(world.cx, ledger);
                if round.whole.is_some() {
                    rounds.whole.missed(ledger, parts);
                }
            }
            world.cx.propose(BuilderCommand::Close { number });
        }
        u64::MAX
    }

    fn log_round_votes(
        &mut self,
        world: &mut World,
        rounds: &mut Rounds,
        (round, offered_ms): (&Round, u64),
        voting: &mut Voting,
    ) {
        let (mut answers, number) = (mem::take(&mut voting.answers), voting.number);
        voting.is_unanimous &=
            answers.iter().all(|it| it.vote.as_ref().is_some_and(|it| it.vetoes().is_empty()));
        take_turns(&mut answers, number, |it| it.ledger);
        world.cx.propose(if round.whole.is_some() {
            let votes = answers.iter().map(|it| (it.ledger, it.vote.clone())).collect();
            BuilderCommand::Votes { number, votes, tells_first: false }
        } else {
            let votes = answers.iter().map(|it| (it.ledger, it.round_vote.clone())).collect();
            BuilderCommand::RoundVotes { number, votes }
        });
        for Answer { ledger, vote, round_vote } in answers {
            let logged = world.cx.core().recent(number).expect("the round is open");
            let (parts, base) =
                (logged.parts_of(ledger).len(), logged.base_of(ledger).expect("one of its ledgers"));
            let Some(vote) = vote else {
                if round.whole.is_some() {
                    self.whole_missed(world.cx, &mut rounds.whole, ledger, parts);
                } else if round.slot == rounds.slot {
                    rounds.refused(world.cx, ledger, (round.slot, offered_ms));
                    rounds.shares.entry(ledger).or_default().offered += parts;
                }
                continue;
            };
            let vetoed = self.note_vetoes(world, (number, ledger), vote.vetoes(), vote.covers as usize);
            if round.is_review && round_vote.is_none_or(|it| it.oldest_open == number) {
                self.fail_if_held(world, ledger, base);
            }
            if round.whole.is_some() {
                self.whole_voted(
                    world,
                    &mut rounds.whole,
                    ledger,
                    vetoed.iter().map(|&(id, _)| id).collect(),
                );
                continue;
            }
            let share = rounds.shares.entry(ledger).or_default();
            (share.offered, share.decided) = (share.offered + parts, share.decided + parts);
            for (id, _) in vetoed.into_iter().filter(|&(_, veto)| veto == Veto::NotNow) {
                share.decided -= 1;
                rounds.line.note_put_off(id, ledger);
                rounds.contention.note_retried(1);
            }
        }
    }

    /// An entry has decided bundles of the round with this `number`, and all of them on the `settled` ledgers. Some
    /// void ones may have `kept_turns`.
    pub(crate) fn round_decided(
        &mut self,
        world: &mut World,
        number: u64,
        settled: &[(Name, LinkAt)],
        kept_turns: &[BundleId],
    ) {
        let (World { cx, ledgers, .. }, rounds) = (&mut *world, &mut self.rounds);
        let Some((_, voting)) = rounds.open.get_mut(&number) else { return };
        voting.has_news = true;
        let is_decided = cx.core().open_round(number).is_none();
        if is_decided {
            // A ledger may still be awaited, if the others' vetoes have decided all its parts.
            rounds.questions.stop_waiting(ledgers, Question::Offer(number), false);
        }
        // A whole link's certificates are its decisions.
        for &(ledger, _) in settled.iter().filter(|_| split_round_number(number).is_some()) {
            let decision = cx.core().recent(number).and_then(|round| round.certificate(ledger));
            let decision = decision.expect("the entry has signed it");
            rounds.questions.keep_for_late_vote(&decision);
            rounds.send_decision(cx, ledgers, decision);
        }
        if !kept_turns.is_empty() {
            rounds.redraft(cx);
            kept_turns.iter().for_each(|id| rounds.line.retry(cx, id));
        }
        if !is_decided {
            return;
        }

        let (round, _) = rounds.open.remove(&number).expect("it was just there");
        let took_ms = cx.host.uptime_ms() - round.begun_ms;
        let (since_ms, weight, pending) = (cx.since_ms(round.slot), round.weight(), cx.core().weight());
        tracing::debug!(target: SLOT_LOG, since_ms, took_ms, weight, pending, "decided a round");
        cx.host.observe("round_ms", took_ms);
        cx.host.reach(Point::AfterDecide);
        if round.is_review {
            self.end_last_tries(world, number, &round.draft);
        }
        self.rounds.decided.push_back((world.cx.host.uptime_ms(), round));
    }
}
