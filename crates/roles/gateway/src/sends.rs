//! From a client's bundles to their acknowledgements.

use std::ops::RangeInclusive;

use sb_client::{ApiError, Item, Report, Submission, api::Reply};
use sb_group::{Request, Response};
use sb_host::{Host, Point};
use sb_protocol::{Bundle, Name, Network, Refusal, SignedBundle, Status};

use crate::{
    CallId, FeedId, Gateway, Origin,
    gateway::Purpose,
    group::Group,
    overload::{probation::Unproven, senders::Pass},
    watches::{Sent, Watcher},
};

/// The least time between two batches for a group.
const MIN_BATCH_GAP_MS: u64 = 2;
/// The same while the group has no leader, so that its backlog goes out in few messages.
const LEADERLESS_BATCH_GAP_MS: u64 = 50;
/// A batch of this many has little to gain by waiting.
const AMPLE_BATCH_BUNDLES: usize = 64;
/// The most unacknowledged weight for one group.
const MAX_SAVING: usize = 1 << 17;
/// The most acknowledged bundles whose outcomes are awaited. An honest group keeps fewer pending.
const MAX_UNDECIDED: usize = 1 << 20;
/// A single must be saved for a cut that begins within this time. With the cut itself and the way back,
/// on busy machines, that makes the promised 2 s.
const CUT_WITHIN_MS: u64 = 1_700;
/// So with slots of a second, it may wait for this long whenever it comes. In longer slots it may too.
const SINGLE_SLACK_MS: u64 = 700;
/// The bounds on the wait for an acknowledgement that this comes to.
const SINGLE_WAIT_MS: RangeInclusive<u64> = SINGLE_SLACK_MS..=900;
/// Bundles have no such promise, and their builder bounds its own line.
const BUNDLE_WAIT_MS: u64 = 1_100;
/// Heavy senders get only this much of each of these bounds.
const HEAVY_PERCENT: u64 = 75;
/// While all gateways together have less weight than this for a group, a long wait tells of a fault and not of overload.
const LEAST_OVERLOAD: usize = 4_096;
pub(crate) const CROWDED: Refusal = Refusal::Overloaded { retry_after_ms: 250 };

/// A client's call whose bundles are not all answered yet.
pub(crate) struct Sending {
    call: CallId,
    form: Form,
    /// For how long it waited for the gateway's thread.
    queued_ms: u64,
    items: Vec<Result<Report, ApiError>>,
    missing: usize,
}

/// Which method it is a call of.
enum Form {
    One,
    Array,
    /// One bundle, whose outcome is awaited until then.
    AndWait {
        deadline_ms: u64,
    },
}

impl Sending {
    pub(crate) fn one(call: CallId, queued_ms: u64) -> Self {
        Self { call, form: Form::One, queued_ms, items: Vec::new(), missing: 0 }
    }

    pub(crate) fn many(call: CallId, queued_ms: u64) -> Self {
        Self { form: Form::Array, ..Self::one(call, queued_ms) }
    }

    pub(crate) fn waiting(call: CallId, queued_ms: u64, deadline_ms: u64) -> Self {
        Self { form: Form::AndWait { deadline_ms }, ..Self::one(call, queued_ms) }
    }
}

/// Says whose bundle it is, and where the answer goes.
pub(crate) struct SendTag {
    call: CallId,
    index: usize,
    pub(crate) origin: Origin,
    feed: Option<FeedId>,
    pub(crate) arrived_ms: u64,
    queued_ms: u64,
    pub(crate) weight: usize,
    pass: Pass,
}

/// Bundles on their way to one group.
#[derive(Default)]
pub(crate) struct Batch {
    bundles: Vec<SignedBundle>,
    send_tags: Vec<SendTag>,
    weight: usize,
    /// When the batch before it left.
    last_sent_ms: u64,
}

impl Gateway {
    pub(crate) fn send(
        &mut self,
        host: &mut dyn Host,
        mut sending: Sending,
        origin: Origin,
        submissions: Vec<Submission>,
        feed: Option<FeedId>,
    ) {
        sending.items.reserve_exact(submissions.len());
        let (call, queued_ms, arrived_ms) = (sending.call, sending.queued_ms, host.uptime_ms());
        for (index, submission) in submissions.into_iter().enumerate() {
            let send_tag =
                SendTag { call, index, origin, feed, arrived_ms, queued_ms, weight: 0, pass: Pass::Paid };
            let error = match self.enqueue(host, submission, send_tag) {
                Ok(()) => {
                    sending.missing += 1;
                    ApiError::OutcomeUnknown
                }
                Err(ApiError::Refused(refusal)) => {
                    self.counts.refuse(&refusal);
                    refusal.into()
                }
                Err(error) => error,
            };
            sending.items.push(Err(error));
        }
        if sending.missing == 0 {
            self.finish_sending(sending, origin);
        } else {
            self.sendings.insert(sending.call, sending);
        }
    }

    fn enqueue(
        &mut self,
        host: &mut dyn Host,
        submission: Submission,
        mut send_tag: SendTag,
    ) -> Result<(), ApiError> {
        let signed = submission.parse()?;
        let home = self.check(&signed)?;
        // Clients retry this quickly, which must not use up the credit that they need for other groups.
        if self.groups[&home].reach.is_lost() {
            return Err(ApiError::Unavailable);
        }
        send_tag.weight = signed.bundle.weight();
        let max_wait_ms = max_wait_ms(&self.config.network, home, host.wall_ms());
        let has_room = self.has_room(home, &send_tag, max_wait_ms);
        let group = self.groups.get_mut(&home).expect("a group of the network");
        if !has_room {
            group.saving.note_refusal();
        }
        let admitted =
            if has_room { self.senders.admit(send_tag.origin, send_tag.weight) } else { Err(CROWDED) };
        send_tag.pass = admitted.inspect_err(|_| host.reach(Point::Overloaded))?;
        group.saving.add(&send_tag);
        match send_tag.pass {
            Pass::Paid => self.add_to_batch(host, home, signed, send_tag),
            Pass::Unproven => {
                let deadline_ms = group.deadline_ms(send_tag.arrived_ms, &self.config.network);
                group.probation.add(Unproven { signed, send_tag, deadline_ms, max_wait_ms });
            }
        }
        Ok(())
    }

    fn has_room(&self, home: Name, send_tag: &SendTag, max_wait_ms: u64) -> bool {
        let Group { saving, probation, watches, .. } = &self.groups[&home];
        let is_light = self.senders.is_light(send_tag.origin);
        let percent = if is_light { 100 } else { HEAVY_PERCENT };
        // A light sender mostly has credit, and goes past those on probation.
        let ahead = saving.load().total() - if is_light { probation.waiting_weight } else { 0 };
        let is_loaded =
            saving.is_overloaded() || ahead * self.config.network.gateways.len() >= LEAST_OVERLOAD;
        saving.load().has_room(send_tag.weight, MAX_SAVING * percent as usize / 100)
            && watches.len() < MAX_UNDECIDED
            && !(is_loaded
                && saving.is_too_long(
                    ahead,
                    saving.shorten(max_wait_ms * percent / 100),
                    send_tag.arrived_ms,
                ))
    }

    pub(crate) fn add_to_batch(
        &mut self,
        host: &mut dyn Host,
        home: Name,
        signed: SignedBundle,
        send_tag: SendTag,
    ) {
        if self.group(home).batch.weight + send_tag.weight > Request::MAX_BATCH_WEIGHT {
            self.send_batch(host, home);
        }
        let batch = &mut self.group(home).batch;
        batch.weight += send_tag.weight;
        batch.bundles.push(signed);
        batch.send_tags.push(send_tag);
    }

    /// Makes the checks that are cheap, and returns the bundle's home. Expiry is not one of them:
    /// only the home knows whether it saved the bundle in time.
    fn check(&self, SignedBundle { bundle, signatures }: &SignedBundle) -> Result<Name, Refusal> {
        bundle.check_form(&self.config.network)?;
        self.config.rulebook.check(&self.config.network, bundle)?;
        if signatures.len() != bundle.signers().len() {
            return Err(Refusal::BadSignature);
        }
        self.home_of(bundle).ok_or_else(|| Refusal::Malformed { detail: "no builder group takes it".into() })
    }

    fn home_of(&self, bundle: &Bundle) -> Option<Name> {
        let network = &self.config.network;
        bundle.only_ledger().or_else(|| match &network.builders[..] {
            // The id costs more than all else that a gateway does for a bundle.
            [only] => Some(only.name),
            _ => network.home(&bundle.id(network)?),
        })
    }

    /// Returns when the next batch is due.
    pub(crate) fn send_due_batches(&mut self, host: &mut dyn Host) -> u64 {
        let (now_ms, mut next_due_ms, mut due) = (host.uptime_ms(), u64::MAX, Vec::new());
        let usual_gap_ms = batch_gap_ms(&self.config.network, host.wall_ms());
        for (&name, group) in self.groups.iter().filter(|(_, group)| !group.batch.bundles.is_empty()) {
            let gap_ms = match self.caller.leader(host, name) {
                None if group.reach.is_lost() => 0,
                None => LEADERLESS_BATCH_GAP_MS,
                Some(_) if group.batch.bundles.len() >= AMPLE_BATCH_BUNDLES => MIN_BATCH_GAP_MS,
                Some(_) => usual_gap_ms,
            };
            match group.batch.last_sent_ms + gap_ms {
                due_ms if due_ms <= now_ms => due.push(name),
                due_ms => next_due_ms = next_due_ms.min(due_ms),
            }
        }
        due.into_iter().for_each(|name| self.send_batch(host, name));
        next_due_ms
    }

    fn send_batch(&mut self, host: &mut dyn Host, home: Name) {
        let next = Batch { last_sent_ms: host.uptime_ms(), ..Batch::default() };
        let Batch { bundles, send_tags, .. } = std::mem::replace(&mut self.group(home).batch, next);
        host.observe("batch_bundles", bundles.len() as u64);
        let are_singles = self.config.network.ledger(home).is_some();
        let singles = send_tags.iter().filter(|_| are_singles);
        let within_ms =
            singles.map(|send_tag| self.cut_within_ms(home, send_tag, host.uptime_ms())).collect();
        // Every bundle is watched, because its outcome tells on its sender.
        self.ask(
            host,
            home,
            Request::Save { bundles, watch: true, within_ms, senders: Vec::new() },
            Purpose::Save(send_tags),
        );
    }

    /// How soon a single's cut must come, after all that it has waited here. In an overload less is left for it,
    /// since there are waits that no node can time: in sockets, and for an earlier attempt at another gateway.
    fn cut_within_ms(&self, home: Name, send_tag: &SendTag, now_ms: u64) -> u32 {
        let (network, saving) = (&self.config.network, &self.groups[&home].saving);
        let slot_ms = network.slot_ms.max(CUT_WITHIN_MS - SINGLE_SLACK_MS);
        let allowed_ms = slot_ms + saving.shorten(SINGLE_SLACK_MS) + 8 * network.delay_ms;
        let waited_ms = send_tag.queued_ms + saving.waited_ms(send_tag.arrived_ms, now_ms);
        allowed_ms.saturating_sub(waited_ms).try_into().unwrap_or(u32::MAX)
    }

    /// Takes the answer to a batch. `unsure` says that some other attempt may have saved it.
    pub(crate) fn saved(
        &mut self,
        home: Name,
        send_tags: Vec<SendTag>,
        response: Option<Response>,
        unsure: bool,
    ) {
        let group = self.groups.get_mut(&home).expect("a group of the network");
        send_tags.iter().for_each(|send_tag| group.saving.remove(send_tag));
        group.probation.let_through -= send_tags
            .iter()
            .filter(|send_tag| send_tag.pass == Pass::Unproven)
            .map(|send_tag| send_tag.weight)
            .sum::<usize>();
        match response {
            Some(Response::Saved(verdicts)) => {
                send_tags.iter().for_each(|send_tag| group.saving.note_answer(send_tag));
                for (send_tag, verdict) in send_tags.into_iter().zip(verdicts) {
                    if matches!(verdict, Err(Refusal::Overloaded { .. })) {
                        self.group(home).saving.note_refusal();
                    } else {
                        let is_new = matches!(verdict, Ok((id, Status::Pending(_))) if !self.groups[&home].watches.was_sent(&id));
                        self.senders.note_verdict(send_tag.origin, send_tag.weight, is_new);
                    }
                    let item = match verdict {
                        Ok((_, Status::Unknown)) => Err(ApiError::InDoubt),
                        Ok((id, status)) => Ok(self.follow(home, &send_tag, Report { id, status })),
                        Err(refusal) if unsure && !refusal.is_timeless() => Err(ApiError::OutcomeUnknown),
                        Err(refusal) => {
                            self.counts.refuse(&refusal);
                            Err(refusal.into())
                        }
                    };
                    self.fill(&send_tag, item);
                }
            }
            _ => {
                let never_sent = response.is_none() && !unsure;
                let error = if never_sent { ApiError::Unavailable } else { ApiError::OutcomeUnknown };
                send_tags.iter().for_each(|send_tag| self.fill(send_tag, Err(error.clone())));
            }
        }
    }

    fn follow(&mut self, home: Name, send_tag: &SendTag, report: Report) -> Report {
        self.counts.saved += 1;
        if let Status::Pending(_) = report.status {
            let watches = &mut self.groups.get_mut(&home).expect("a group of the network").watches;
            let sent =
                Sent { origin: send_tag.origin, arrived_ms: send_tag.arrived_ms, weight: send_tag.weight };
            let is_new = watches.add_saved(report.id, sent, send_tag.feed.map(Watcher::Feed));
            send_tag.feed.filter(|_| is_new).inspect(|&feed| self.feeds.expect(feed));
        } else if let Some(feed) = send_tag.feed {
            self.feeds.expect(feed);
            self.feeds.tell(feed, report);
        }
        report
    }

    pub(crate) fn fill(&mut self, send_tag: &SendTag, item: Result<Report, ApiError>) {
        self.senders.note_answered(send_tag.origin, send_tag.weight);
        let sending = self.sendings.get_mut(&send_tag.call).expect("a call waits for all its bundles");
        sending.items[send_tag.index] = item;
        sending.missing -= 1;
        if sending.missing == 0 {
            let sending = self.sendings.remove(&send_tag.call).expect("just seen");
            self.finish_sending(sending, send_tag.origin);
        }
    }

    /// Answers a call whose bundles are all saved or refused, unless it goes on to wait for an outcome.
    fn finish_sending(&mut self, Sending { call, form, mut items, .. }: Sending, origin: Origin) {
        let id_of = |item: Result<Report, ApiError>| item.map(|report| report.id);
        let answer = match form {
            Form::Array => Ok(Reply::SendBundles(items.into_iter().map(id_of).map(Item).collect())),
            Form::One => id_of(items.remove(0)).map(Reply::SendBundle),
            Form::AndWait { deadline_ms } => match items.remove(0) {
                Ok(report @ Report { status: Status::Pending(_), .. }) => {
                    return self.wait_after_saving(call, origin, report, deadline_ms);
                }
                item => item.map(Reply::SendAndWait),
            },
        };
        self.answer(call, answer);
    }
}

/// For how long a bundle that arrives at `time_ms` may wait for `home` to save it.
fn max_wait_ms(network: &Network, home: Name, time_ms: u64) -> u64 {
    let (least_ms, most_ms) = SINGLE_WAIT_MS.into_inner();
    let last_cut_ms = (time_ms + CUT_WITHIN_MS) / network.slot_ms * network.slot_ms;
    let single_ms = last_cut_ms.saturating_sub(time_ms).clamp(least_ms, most_ms);
    network.ledger(home).map_or(BUNDLE_WAIT_MS, |_| single_ms) + 8 * network.delay_ms
}

/// A message costs far more than a bundle in it, and signatures are cheaper to check many at a time.
/// Waiting costs a bundle nothing unless it misses the slot, so the gap shrinks as that comes near.
fn batch_gap_ms(network: &Network, time_ms: u64) -> u64 {
    let until_slot_ms = (network.slot_ms - time_ms % network.slot_ms).saturating_sub(4 * network.delay_ms);
    network.batch_gap_ms(until_slot_ms / 8).max(MIN_BATCH_GAP_MS)
}
