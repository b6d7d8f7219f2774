//! Takes the chain's calls: asks `sb-evm`, and keeps what it returns.

use std::sync::Arc;

use alloy_consensus::Transaction;
use alloy_primitives::{B256, KECCAK256_EMPTY};
use sb_eth::{BlockTime, RawTransaction, chain_id, to_eth};
use sb_evm::{Config, Decided, Evm, Failures, MAX_WEIGHT_PER_BLOCK, Settled, Verdict, World};
use sb_execution::{CellView, Key, Range, View};
use sb_group::Change;
use sb_ledger::engine::{
    Ahead, Authority, Chaining, Cut, Engine, EngineHead, EngineKind, Holding, HoldsShown, Landing,
    PartVerdict, Queried, Settling, Single, Turn, Usage,
};
use sb_protocol::{
    Address, Bundle, CheckedBundle, Failure, Genesis, Hash, Hasher, LinkAt, Name, Reason, action,
    format::Format, wire,
};
use sb_store::{Store, StoreError};

use crate::{
    Setup,
    blocks::{Blocks, Closing},
    format::{Checkpoint, HashedBlock, Head, Tip},
    links::Links,
    queries::{Cursors, FirstHolds},
    state::{
        Present, State,
        undo::{Author, Undo},
    },
    trie::StateTrie,
};

pub(crate) struct EvmEngine {
    pub(crate) evm: Evm,
    pub(crate) state: State,
    pub(crate) blocks: Blocks,
    pub(crate) links: Links,
    pub(crate) cursors: Cursors,
    pub(crate) first_holds: FirstHolds,
    pub(crate) slot_ms: u64,
    /// The hash of a block that this command has stored.
    stored: Option<B256>,
}

impl EngineKind for Setup {
    fn found(
        &self,
        ledger: Name,
        store: &mut Store,
        genesis: &Genesis,
    ) -> Result<Box<dyn Engine>, StoreError> {
        let mut state = State::open(store, Undo::new(0, false))?;
        let settings = state.load(store, (self.genesis)(genesis)?)?;
        let (trie, root) = state.build_trie();
        let tip = Tip::of_genesis(&settings, root);
        let latest = Arc::clone(&tip.genesis);
        let head = Head { settings, tip, links: Vec::new(), held: Vec::new(), owed: Vec::new() };
        let checkpoint = Checkpoint {
            head,
            new_signatures_from: None,
            low_nonces_from: None,
            undo: None,
            is_time_stale: false,
            reverts: Default::default(),
            other_failures: Default::default(),
            spent: Default::default(),
            cursors: Default::default(),
        };
        self.assemble(ledger, store, checkpoint, latest, state, trie)
    }

    fn restore(&self, ledger: Name, store: &mut Store, head: &[u8]) -> Result<Box<dyn Engine>, StoreError> {
        let (mut checkpoint, latest) =
            Checkpoint::decode(head).map_err(|_| StoreError::Malformed("EVM state"))?;
        let tip = &checkpoint.head.tip;
        let undo =
            checkpoint.undo.take().unwrap_or_else(|| Undo::new(tip.latest.number, !tip.settled.is_empty()));
        let state = State::open(store, undo)?;
        let (trie, _) = state.build_trie();
        self.assemble(ledger, store, checkpoint, latest, state, trie)
    }
}

impl Setup {
    fn assemble(
        &self,
        ledger: Name,
        store: &mut Store,
        checkpoint: Checkpoint,
        latest: Arc<HashedBlock>,
        state: State,
        trie: StateTrie,
    ) -> Result<Box<dyn Engine>, StoreError> {
        let Checkpoint {
            head,
            new_signatures_from,
            low_nonces_from,
            is_time_stale,
            reverts,
            other_failures: others,
            spent,
            cursors,
            ..
        } = checkpoint;
        let Head { settings, tip, links, held, owed } = head;
        let config = Config {
            ledger,
            chain_id: chain_id(self.network, ledger),
            settings,
            format: Format::FIRST,
            low_nonces_from,
            new_signatures_from,
            is_time_stale,
        };
        let blocks = Blocks::open(store, tip, latest, trie, self.workers.clone())?;
        Ok(Box::new(EvmEngine {
            links: Links::restore(links, owed, &config),
            evm: Evm::restore(
                config,
                &Present { state: &state, blocks: &blocks },
                held,
                Failures { reverts, others },
            )
            .with_spent(spent),
            state,
            blocks,
            cursors: Cursors::new(cursors),
            first_holds: FirstHolds::default(),
            slot_ms: self.slot_ms,
            stored: None,
        }))
    }
}

impl Engine for EvmEngine {
    fn set_format(&mut self, format: u16) {
        self.evm.set_format(format);
    }

    fn cut(&mut self, store: &mut Store, singles: &[Single], block: Cut) -> Vec<Landing> {
        assert_eq!(block.height, self.next_block().number, "each cut closes one block");
        self.evm.begin_cut(block.height);
        let start_ms = self.start_ms_of(block);
        self.blocks.advance_to(start_ms);
        self.evm.set_time_stale(start_ms < block.start_ms);
        self.retry_what_is_owed(store);

        // Those that fail take room too. Otherwise nothing would bound how many are run.
        let tried = singles.iter().take(block.max_landed);
        let tried = Vec::from_iter(tried.map(|single| single.bundle));
        let present = Present { state: &self.state, blocks: &self.blocks };
        // An Ethereum block is closed at once and whole. So if one single is deferred, all are.
        let before = (block.may_defer && !tried.is_empty()).then(|| self.evm.clone());
        let landed = self.evm.land(&present, self.blocks.tip().next, &tried);
        let depends = |(given, verdict)| verdict == &Verdict::Depends && !landed.early.contains(&given);
        if let Some(before) = before.filter(|_| landed.verdicts.iter().enumerate().any(depends)) {
            self.evm = before;
            return vec![Landing::Deferred; singles.len()];
        }
        self.state.apply(store, landed.changes, Author::Singles);

        let closing = Closing { singles: landed.landed, changes: self.state.take_unhashed() };
        self.stored = Some(self.blocks.close(store, &self.evm.config().settings, closing));
        self.state
            .undo
            .close_block(&Vec::from_iter(self.links.heights()), |it| self.blocks.tip().recent_time(it));
        self.blocks.advance_to(start_ms + self.slot_ms);

        let mut landings = vec![Landing::Waits; singles.len()];
        for (given, verdict) in landed.verdicts.into_iter().enumerate() {
            let failure = self.failure(&singles[given], verdict, landed.early.contains(&given));
            landings[given] = failure.map_or(Landing::Waits, Landing::Failed);
        }
        for (place, given) in landed.order.into_iter().enumerate() {
            landings[given] = Landing::Landed { place };
        }
        landings
    }

    fn rehearse(&self, bundles: &mut dyn Iterator<Item = &CheckedBundle>) -> usize {
        self.evm.rehearse(&self.present(), self.next_block(), bundles)
    }

    fn begin_batch(&mut self, link: LinkAt) {
        // A replica may have restarted since the cut.
        self.evm.set_time_stale(
            self.blocks.tip().latest.timestamp < link.slot.saturating_mul(self.slot_ms) / 1000,
        );
        self.links.begin_batch(link);
    }

    fn hold(&mut self, parts: &[&CheckedBundle], _: Option<Chaining>) -> Vec<Holding> {
        let present = Present { state: &self.state, blocks: &self.blocks };
        let verdicts = self.evm.hold(&present, self.blocks.tip().next, parts);
        let note = |(part, verdict): (&&CheckedBundle, Verdict)| {
            if verdict != Verdict::Yes {
                return Holding::NotNow;
            }
            self.links.hold(part, self.blocks.tip().next, self.evm.config());
            Holding::Held { lenders: Vec::new() }
        };
        parts.iter().zip(verdicts).map(note).collect()
    }

    fn start_batch_over(&mut self) {
        unreachable!("it never says that a part may not fit");
    }

    fn compare_held(&self, change: &mut Change, link: LinkAt, first: usize) {
        change.compare(&Vec::from_iter(self.links.parts(link, first).map(|id| self.evm.held(id))));
    }

    fn seal(&mut self) {
        self.links.drop_empty();
    }

    fn set_unfinalized(&mut self, heights: Vec<u64>) {
        self.links.unfinalized = heights;
    }

    fn foresee(&self, singles: &[&CheckedBundle], ahead: &mut Ahead) {
        crate::ahead::foresee(singles, ahead);
    }

    fn may_be_helped(&self, part: &CheckedBundle, ahead: &Ahead) -> bool {
        crate::ahead::may_be_helped(self.evm.config(), part, ahead)
    }

    fn settle(&mut self, store: &mut Store, link: LinkAt, parts: &[Settling]) {
        let (mut decided, mut hashes) = (Vec::with_capacity(parts.len()), Vec::with_capacity(parts.len()));
        for &Settling { number, bundle, is_committed } in parts {
            hashes.extend(self.links.release(link, number).into_iter().filter(|_| is_committed));
            decided.push(Decided { bundle, is_committed });
        }
        self.links.drop_empty();
        let settled = self.evm.settle(&Present { state: &self.state, blocks: &self.blocks }, &decided);
        for part in &settled.owed {
            let (id, trouble) = (part.bundle.id, &part.trouble);
            tracing::error!(%id, trouble, "a committed part has failed, so its bundle is half applied");
        }
        self.land_parts(store, settled, hashes);
    }

    fn flush(&mut self, _: &mut Store, effects: &mut Hash) {
        self.first_holds = FirstHolds::default();
        if let Some(block) = self.stored.take() {
            *effects = Hasher::new("effects").bytes(&effects.0).bytes(&block.0).finish();
        }
    }

    fn tidy(&mut self, store: &mut Store, pruned_below: u64) {
        self.state.tidy(store);
        self.blocks.prune_below(store, pruned_below);
    }

    fn head(&self) -> EngineHead {
        let head = Head {
            settings: self.evm.config().settings.clone(),
            tip: self.blocks.tip().clone(),
            links: self.links.open().to_vec(),
            held: self.evm.open().cloned().collect(),
            owed: self.links.owed().to_vec(),
        };
        let latest = self.blocks.latest().clone();
        let Config { format, new_signatures_from, low_nonces_from, is_time_stale, .. } = *self.evm.config();
        // Before the first cut of format 10, a restart may have cost one replica what another still has.
        let finalized = self.heads().finalized;
        let undo = new_signatures_from
            .filter(|&from| from <= finalized + 1)
            .and_then(|_| self.state.undo.back_to(finalized));
        let is_time_stale = is_time_stale && new_signatures_from.is_some();
        let checkpoint = Checkpoint {
            head,
            new_signatures_from,
            low_nonces_from,
            undo,
            is_time_stale,
            reverts: self.evm.failures().reverts.clone(),
            other_failures: self.evm.failures().others.clone(),
            spent: self.evm.spent(),
            cursors: self.cursors.logged.clone(),
        };
        Box::new(move || checkpoint.encode(latest.get(), format))
    }

    /// It has none of the built-in kinds' keys. Gateways and builders know that, and never ask.
    fn views(&self, keys: &[Key], _: HoldsShown) -> Vec<View> {
        let empty = |key: &Key| match key.is_cell() {
            true => View::Cell(CellView::default().into()),
            false => View::Counter(Range { low: 0, high: 0 }),
        };
        keys.iter().map(empty).collect()
    }

    fn check(&self, parts: &[&CheckedBundle]) -> Vec<PartVerdict> {
        self.for_builder(parts, self.evm.check(&self.present(), self.next_block(), parts))
    }

    fn judge(&self, parts: &[&CheckedBundle]) -> Vec<PartVerdict> {
        self.for_builder(parts, self.evm.judge(&self.present(), self.next_block(), parts))
    }

    fn query(&self, store: &Store, question: &[u8], max_work_us: u64) -> Queried {
        self.answer(&self.evm, store, question, max_work_us)
    }

    fn query_awaiting(&self, store: &Store, question: &[u8], max_work_us: u64, last_round: u64) -> Queried {
        self.answer_awaiting(store, question, max_work_us, last_round)
    }

    fn can_answer_beside(&self, store: &Store, questions: &[&[u8]], links: &[LinkAt]) -> Vec<bool> {
        self.are_answered_beside(store, questions, links)
    }

    fn apply_note(&mut self, note: &[u8]) {
        self.cursors.apply(note);
    }

    fn went_back(&mut self) {
        if self.evm.config().format >= sb_protocol::format::since::LOGGED_CURSORS {
            self.cursors.mark_replaced(self.blocks.tip().latest);
        }
    }

    fn tells_of_state(&self, answer: &[u8]) -> bool {
        use sb_eth::Answer::{Code, Ran, Simulated, SimulatedWithCause, UsedNonces, Word};
        match wire::decode(answer) {
            // If none is used, gateways do nothing.
            Ok(UsedNonces(places)) => !places.is_empty(),
            answer => {
                matches!(answer, Ok(Word(_) | Code(_) | Ran(_) | Simulated(_) | SimulatedWithCause(..)))
            }
        }
    }

    fn denial(&self, question: &[u8]) -> Option<bytes::Bytes> {
        crate::queries::denial(question)
    }

    fn has_forgotten(&self, question: &[u8]) -> bool {
        use sb_eth::Query::{self, Balance, Call, Code, Nonce, Storage};
        matches!(
            Query::decode(question),
            Some(Balance { at, .. } | Nonce { at, .. } | Code { at, .. } | Storage { at, .. } | Call { at, .. })
                if self.lacks_recent_state(at)
        )
    }

    fn turn_of(&self, single: &CheckedBundle) -> Option<Turn> {
        let raw = single.bundle.steps.first().filter(|step| step.action == action::RAW)?;
        let nonce = RawTransaction::check_form(&raw.data, self.evm.config().chain_id).ok()?.nonce();
        let next_nonce = self.present().account(to_eth(raw.from)).map_or(0, |account| account.nonce);
        Some(Turn { sender: raw.from, nonce, next_nonce })
    }

    fn would_one_fail(&self, singles: &[&CheckedBundle], max_work_us: u64) -> (bool, u64) {
        let reading = self.evm.would_one_fail(&self.present(), self.next_block(), singles, max_work_us);
        (reading.answer == Some(true), reading.work_us)
    }

    fn is_funded(&self, single: &Bundle) -> bool {
        single.steps.first().is_some_and(|step| self.evm.can_pay_for_gas(&self.present(), to_eth(step.from)))
    }

    fn may_loop(&self, single: &Bundle) -> bool {
        let money = self.evm.config().settings.money.map(|money| money.token);
        let calls = single.steps.iter().filter(|step| matches!(step.action, action::CALL | action::RAW));
        calls.map(|step| to_eth(step.to)).filter(|&target| Some(target) != money).any(|target| {
            let is_creation_or_precompile = target[..18] == [0; 18];
            is_creation_or_precompile
                || self.present().account(target).is_some_and(|account| account.code_hash != KECCAK256_EMPTY)
        })
    }

    fn block_time_s(&self) -> Option<u64> {
        Some(self.blocks.tip().latest.timestamp)
    }

    fn authority(&self, creators: &[Address]) -> Option<Authority> {
        use sb_eth::authority::{ADDRESS, ISSUER, is_revoked};
        let mut is_certain = true;
        let mut slot = |slot| {
            is_certain &= !self.evm.may_change(sb_evm::Key::Slot(ADDRESS, slot));
            self.present().slot(ADDRESS, slot)
        };
        let issuer = sb_eth::from_eth(alloy_primitives::Address::from_word(slot(ISSUER).into()));
        let revoked = creators.iter().copied().filter(|&it| is_revoked(to_eth(it), &mut slot)).collect();
        is_certain.then_some(Authority { issuer, revoked })
    }

    fn max_weight(&self) -> usize {
        MAX_WEIGHT_PER_BLOCK
    }

    fn usage(&self) -> Usage {
        Usage {
            keys_stored: self.state.keys_stored(),
            keys_held: self.evm.keys_held(),
            bytes: self.present().state_bytes(),
            reference_bytes: 0,
            cap_bytes: self.evm.cap_bytes(&self.present()),
        }
    }

    fn trouble(&self) -> Option<String> {
        self.links.alarm()
    }
}

impl EvmEngine {
    pub(crate) fn present(&self) -> Present<'_> {
        Present { state: &self.state, blocks: &self.blocks }
    }

    pub(crate) fn next_block(&self) -> BlockTime {
        self.blocks.tip().next
    }

    /// The time that `block` gets. While its slot's is too far ahead to be believed, it comes one slot after the last.
    fn start_ms_of(&self, block: Cut) -> u64 {
        let unbroken_ms = self.next_block().timestamp * 1000 + block.start_ms % 1000;
        if block.start_ms.saturating_sub(unbroken_ms) <= block.max_leap_ms {
            block.start_ms
        } else {
            unbroken_ms
        }
    }

    fn retry_what_is_owed(&mut self, store: &mut Store) {
        if !self.links.owed().is_empty() {
            let settled =
                self.evm.retry(&Present { state: &self.state, blocks: &self.blocks }, self.links.owed());
            let hashes = self.links.release_owed();
            self.land_parts(store, settled, hashes);
        }
    }

    /// Keeps what came of running committed parts, whose steps have these `hashes`.
    fn land_parts(&mut self, store: &mut Store, settled: Settled, mut hashes: Vec<B256>) {
        if !settled.owed.is_empty() {
            self.links.owe(settled.owed, self.evm.config());
            hashes.retain(|hash| !self.links.is_in_doubt(hash));
        }
        self.state.apply(store, settled.changes, Author::Parts);
        self.blocks.add_parts(settled.landed, hashes);
    }

    fn failure(&self, single: &Single, verdict: Verdict, is_early: bool) -> Option<Failure> {
        let failed = |step, reason| Some(Failure::at(step, self.evm.config().ledger, reason));
        match verdict {
            Verdict::Yes => None,
            Verdict::No(rejection) => {
                failed(rejection.step, rejection.fault.reason(self.evm.config().format))
            }
            _ if single.may_wait => None,
            Verdict::Depends if is_early => failed(1, Reason::NotFound),
            Verdict::Depends => failed(1, Reason::Held),
            Verdict::Busy => failed(1, Reason::TooBusy),
        }
    }

    fn for_builder(&self, parts: &[&CheckedBundle], verdicts: Vec<Verdict>) -> Vec<PartVerdict> {
        let convert = |(part, verdict): (&&CheckedBundle, Verdict)| match verdict {
            Verdict::Yes => PartVerdict::Yes,
            Verdict::No(rejection) => PartVerdict::No {
                step: rejection.step,
                reason: rejection.fault.reason(self.evm.config().format),
            },
            Verdict::Depends => {
                let first = part.bundle.part(self.evm.config().ledger).next();
                first.map_or(PartVerdict::Untried, |(step, _)| PartVerdict::Depends { step })
            }
            Verdict::Busy => PartVerdict::Busy,
        };
        parts.iter().zip(verdicts).map(convert).collect()
    }
}
