//! The first pass over the record: sums it up for each transaction and for each ledger.

use std::{io, sync::Mutex};

use sb_protocol::{Address, AsOf, BundleId, Failure, Name, PartStatus, Reason, Status, action::SET_CAP};

use crate::{
    Answer, Call, EthSeen, Fact, Flaw, Map, Promise, RawAnswer, Seen, Sent,
    audit::Audit,
    evm,
    files::damaged,
    losses,
    model::{self, Key, Use},
    parallel::{self, lock},
    progress::Progress,
    record::Location,
    transactions::{NEVER, Transaction, fingerprint},
};

/// What the record asks of one ledger's replay.
#[derive(Default)]
pub(crate) struct Watch {
    /// The keys whose past is needed, each with how far reads of it had seen the chain, and when.
    pub(crate) keys: Map<Key, Progress>,
    /// Whether a single failed as `held`, so that it matters what was open when.
    pub(crate) holds: bool,
    /// Whether, besides, the state may have come near its cap. Then the past of every key is needed.
    pub(crate) room: bool,
    /// Whether one failed as `too_busy`. Then all that each part held is needed.
    pub(crate) busy: bool,
    /// When the block at each height was first seen whole.
    pub(crate) whole_blocks_ms: Map<u64, u64>,
    /// What reads and sightings show of the ledger's progress.
    pub(crate) progress: Progress,
    /// Empty unless it is an EVM ledger.
    pub(crate) evm: evm::Watch,
    /// The Ethereum transactions that clients have wrapped themselves, each with its sender, and when it was first sent.
    /// A liar that sees one can wrap it anew. It is empty if nobody has lied.
    pub(crate) wrapped_ms: Map<(Vec<u8>, Address), u64>,
}

/// Fills the audit's index, and says what to watch on each ledger.
pub(crate) fn build(audit: &Audit) -> io::Result<Vec<Watch>> {
    let watches = audit.network.ledgers.iter().map(|_| Mutex::default()).collect();
    let indexer = Indexer { audit, watches };
    parallel::run(audit.options.threads, audit.record.sent.segment_count(), |segment| {
        audit.record.sent.read_segment(segment, |location, sent| indexer.note_sent(location, &sent))
    })?;
    let calls = audit.each_call(|call| indexer.note_call(call))?;
    audit.findings.update(|verdict| verdict.calls = calls);
    audit.index.each_shard(|shard| shard.values().try_for_each(|known| indexer.watch_failure(known)))?;
    let mut watches: Vec<Watch> =
        indexer.watches.iter().map(|watch| std::mem::take(&mut *lock(watch))).collect();
    if watches.iter().any(|watch| watch.holds) {
        for (watch, is_in_reach) in watches.iter_mut().zip(caps_in_reach(audit)?) {
            watch.room = watch.holds && is_in_reach;
        }
    }
    Ok(watches)
}

/// For each ledger, whether all that was sent could together fill it to the lowest cap that it may have had.
fn caps_in_reach(audit: &Audit) -> io::Result<Vec<bool>> {
    let (ledgers, sent) = (&audit.network.ledgers, &audit.record.sent);
    let segments = parallel::run(audit.options.threads, sent.segment_count(), |segment| {
        let mut totals = vec![(0, audit.setting.genesis.state_cap_bytes); ledgers.len()];
        sent.read_segment(segment, |_, Sent { signed, .. }| {
            for step in &signed.bundle.steps {
                let Some(place) = audit.network.ledger_place(step.ledger) else { continue };
                let (added, cap) = &mut totals[place];
                *added += model::most_added(&signed.bundle, step);
                if step.action == SET_CAP {
                    *cap = step.amount.min(*cap);
                }
            }
            Ok(())
        })?;
        Ok(totals)
    })?;
    let is_in_reach = |(place, ledger)| {
        let totals = segments.iter().map(|totals: &Vec<(u64, u64)>| totals[place]);
        let opening = audit.opening.value(ledger, &Key::Size).count().unsigned_abs();
        let size = opening + totals.clone().map(|(added, _)| added).sum::<u64>();
        totals.into_iter().any(|(_, cap)| size > cap)
    };
    Ok(ledgers.iter().enumerate().map(is_in_reach).collect())
}

struct Indexer<'a> {
    audit: &'a Audit<'a>,
    watches: Vec<Mutex<Watch>>,
}

impl Indexer<'_> {
    fn note_sent(&self, location: Location, sent: &Sent) -> io::Result<()> {
        let bundle = &sent.signed.bundle;
        let is_invalid = matches!(sent.flaw, Some(Flaw::BadSignature | Flaw::Unpaid | Flaw::Malformed))
            || model::defect(bundle, self.audit.network).is_some();
        if !is_invalid && sent.id != Sent::id_of(bundle, self.audit.network) {
            return Err(damaged(format!("the record has a transaction under the wrong id {}", sent.id)));
        }
        let has_any_lied = self.audit.options.liar.is_some() || self.audit.options.has_lying_gateway;
        if let Some(raw) = bundle.raw_transaction().filter(|_| !is_invalid) {
            let mut watch = lock(self.watch(bundle.steps[0].ledger)?);
            watch.evm.note_wrapper(raw, sent.sent_ms);
            if has_any_lied {
                let first_ms = watch.wrapped_ms.entry((raw.to_vec(), bundle.steps[0].from)).or_insert(NEVER);
                *first_ms = sent.sent_ms.min(*first_ms);
            }
        }
        let fingerprint = fingerprint(bundle, &sent.signed.signatures);
        self.audit.index.with(sent.id, |known| {
            let is_new = known.body.is_none();
            known.weight = sent.signed.bundle.weight() as u16;
            known.sent_ms = if is_new { sent.sent_ms } else { known.sent_ms.min(sent.sent_ms) };
            known.is_refusable |= is_invalid || sent.flaw.is_some();
            // A forgery shares its id with the real thing, which is the one that counts.
            if is_new || known.is_invalid {
                (known.body, known.fingerprint) = (Some(location), fingerprint);
                (known.flaw, known.is_invalid) = (sent.flaw, is_invalid);
            }
        });
        Ok(())
    }

    fn note_call(&self, call: &Call) -> io::Result<()> {
        let (index, time_ms) = (&self.audit.index, call.answered_ms);
        match &call.seen {
            Seen::Eth(ledger, seen) => {
                let mut watch = lock(self.watch(*ledger)?);
                watch.holds |= matches!(seen, EthSeen::Send { answer: RawAnswer::Failed(Reason::Held), .. });
                watch.evm.note(call, seen, self.audit.is_taken_back(call));
            }
            seen if self.audit.is_taken_back(call) => {
                if let Some(id) = losses::shown_as_saved(seen) {
                    index.with(id, |known| {
                        known.may_be_saved = true;
                        known.taken_back_ms = known.taken_back_ms.min(time_ms);
                    });
                }
            }
            Seen::Attempt(id, answer) => index.with(*id, |known| match answer {
                Answer::Refused(_) => known.was_refused = true,
                Answer::Unknown => known.may_be_saved = true,
                Answer::Acknowledged | Answer::Misnamed(_) => {
                    known.may_be_saved = true;
                    known.saved_ms = known.saved_ms.min(time_ms);
                }
            }),
            Seen::Status(id, status) => self.note_status(*id, *status, time_ms),
            Seen::Part(id, _, PartStatus::Included { .. }) => {
                index.with(*id, |known| known.seen_landed_ms = known.seen_landed_ms.min(time_ms));
            }
            Seen::Part(..) => {}
            Seen::Cancellation(id) => index.note_cancellation(*id, call.asked_ms),
            Seen::State(ledger, as_of, fact) => {
                let mut watch = lock(self.watch(*ledger)?);
                watch.progress.note(*as_of, time_ms);
                watch.keys.entry(fact.entry().0).or_default().note(*as_of, time_ms);
                if let (true, &Fact::Balance { account, amount }) = (self.audit.is_evm(*ledger), fact) {
                    watch.evm.note_balance(call, *as_of, account, amount);
                }
            }
            Seen::Block(sighting) => {
                let mut watch = lock(self.watch(sighting.ledger)?);
                watch.progress.note(AsOf::new(sighting.height, true), time_ms);
                if sighting.contents.is_some() {
                    let first_ms = watch.whole_blocks_ms.entry(sighting.height).or_insert(NEVER);
                    *first_ms = time_ms.min(*first_ms);
                }
            }
        }
        Ok(())
    }

    fn note_status(&self, id: BundleId, status: Status, time_ms: u64) {
        if status == Status::Pruned && self.audit.network.retention_s.is_none() {
            self.audit.findings.broken(Promise::Saved, id, "pruned, on a network that keeps everything");
        }
        self.audit.index.with(id, |known| {
            known.was_pruned |= status == Status::Pruned;
            if status.is_final() || matches!(status, Status::Pending(_)) {
                known.saved_ms = known.saved_ms.min(time_ms);
            }
            if status.is_final() && time_ms < known.outcome_ms {
                (known.outcome, known.outcome_ms) = (Some(status), time_ms);
            }
            if matches!(status, Status::Applied { .. }) {
                known.seen_landed_ms = known.seen_landed_ms.min(time_ms);
            }
        });
    }

    /// Watches the keys on which the truth of a failure depends.
    fn watch_failure(&self, known: &Transaction) -> io::Result<()> {
        let (Some(Status::Failed(Failure { reason, ledger, .. })), Some(body)) = (known.outcome, known.body)
        else {
            return Ok(());
        };
        if matches!(reason, Reason::Expired | Reason::Cancelled | Reason::Lost) {
            return Ok(());
        }
        let bundle = self.audit.record.sent.get(body)?.signed.bundle;
        let blamed = bundle.only_ledger().or(ledger);
        let Some((ledger, Ok(watch))) = blamed.map(|ledger| (ledger, self.watch(ledger))) else {
            return Ok(());
        };
        let keys = bundle.part(ledger).flat_map(|(_, step)| model::keys(&bundle, step));
        let hangs_on_holds = matches!(reason, Reason::Held | Reason::TooBusy);
        let hangs_on_size = hangs_on_holds || reason == Reason::StateFull;
        let all_matter = hangs_on_size
            || matches!(reason, Reason::Overflow | Reason::OverLimit)
            || bundle.part(ledger).count() > 1;
        let mut watch = lock(watch);
        watch.holds |= hangs_on_holds;
        watch.busy |=
            reason == Reason::TooBusy && bundle.only_ledger().is_some() && !self.audit.is_evm(ledger);
        let size = [(Key::Size, Use::Needs), (Key::Cap, Use::Needs)].into_iter().filter(|_| hangs_on_size);
        for (key, usage) in keys.chain(size) {
            if usage == Use::Needs || all_matter {
                watch.keys.entry(key).or_default();
            }
        }
        Ok(())
    }

    fn watch(&self, ledger: Name) -> io::Result<&Mutex<Watch>> {
        let place = self.audit.network.ledger_place(ledger);
        place
            .map(|place| &self.watches[place])
            .ok_or_else(|| damaged(format!("the record reads the unknown ledger {ledger}")))
    }
}
