//! Goes through an EVM ledger's `eth_` blocks, in step with its sealed ones.

use std::io;

use alloy_primitives::{Address, B256, Log};
use alloy_sol_types::SolEvent;
use sb_contracts::{Tickets, tickets_address, write_genesis_in};
use sb_eth::{BlockHead, BlockTime, Included, StepForm, Transactions, chain_id, genesis};
use sb_protocol::{Block, Bundle, BundleId, Hasher, Name};

use super::{Chain, End, History, Landed, Machine, Mark, Message, Rules, roots, ties::Ties, transactions_of};
use crate::{EthBlocks, Map, Promise, audit::Audit, files::damaged, findings::Gap, index::Watch};

/// The state root is worked out from nothing. Up to so many words that is done for every block that changes any.
const SMALL_STATE_WORDS: usize = 20_000;
/// For a larger state it is done once there has been a transaction for so many words, and for the last block.
const WORDS_PER_TRANSACTION: usize = 8;

pub(crate) struct Replay<'a> {
    audit: &'a Audit<'a>,
    ledger: Name,
    watch: &'a Watch,
    blocks: EthBlocks<'a>,
    chain: Chain,
    ties: Ties,
    /// The last sealed block that was taken in.
    sealed_height: u64,
    /// The position at which the state root was last worked out, and that root.
    root: (u64, B256),
    last_head: BlockHead,
    /// The scarce events, by their tickets' contracts.
    events: Map<Address, Name>,
    mints: Vec<Mint>,
}

/// One seat of a scarce event that a log shows to be sold.
pub(crate) struct Mint {
    pub(crate) event: Name,
    pub(crate) bundle: BundleId,
}

impl<'a> Replay<'a> {
    /// `None`, with a finding, unless `blocks` begin with the block 0 of the network's own genesis.
    pub(crate) fn start(
        audit: &'a Audit<'a>,
        ledger: Name,
        watch: &'a Watch,
        mut blocks: EthBlocks<'a>,
    ) -> io::Result<Option<Self>> {
        let skip = |why| audit.findings.skipped(Gap::Unknown, format_args!("the replay of {ledger}: {why}"));
        let Some(first) = blocks.next().transpose()? else {
            skip("its eth_ blocks are missing");
            return Ok(None);
        };
        let (base_fee, root) =
            (first.head.header.base_fee_per_gas.unwrap_or(0), first.head.header.state_root);
        let opening_in = |format: &sb_protocol::format::Format| {
            let mut history = History::default();
            let file = write_genesis_in(format.number, &audit.setting.genesis, ledger, base_fee, Vec::new())?;
            let settings = genesis::read(&file[..], |entry| history.open(entry)).map_err(damaged)?;
            io::Result::Ok((roots::of_state(&history) == root).then_some((settings, history)))
        };
        let mut formats = sb_protocol::format::Format::all().iter().rev();
        let Some((settings, history)) = formats.find_map(|it| opening_in(it).transpose()).transpose()? else {
            skip("its block 0 does not have the state of the network's genesis");
            return Ok(None);
        };
        let oldest_step_form =
            if audit.setting.allowances.before_format_11 { StepForm::Format9 } else { StepForm::Format11 };
        let rules = Rules { chain_id: chain_id(audit.network.name, ledger), settings, oldest_step_form };
        let (marks, transactions, places, holds) = Default::default();
        let events = audit.setting.genesis.events.iter().filter(|event| event.ledger == ledger);
        let mut replay = Self {
            audit,
            ledger,
            watch,
            blocks,
            chain: Chain { rules, history, blocks: marks, transactions, places, holds },
            ties: Ties::default(),
            sealed_height: 0,
            root: (0, root),
            last_head: first.head.clone(),
            events: events.map(|event| (tickets_address(event.name), event.name)).collect(),
            mints: Vec::new(),
        };
        replay.eth_block(first)?;
        Ok(Some(replay))
    }

    /// Takes in the next sealed block, with the `eth_` block of its cut.
    pub(crate) fn block(&mut self, sealed: &Block) -> io::Result<()> {
        self.sealed_height = sealed.seal.header.height;
        self.ties.expect(&sealed.own, self.sealed_height);
        if let Some(block) = self.blocks.next() {
            let first = self.chain.transactions.len();
            self.eth_block(block?)?;
            self.check_order_of_own(sealed, &self.chain.transactions[first..]);
            self.check_effects(sealed);
        }
        for section in &sealed.linked {
            self.ties.expect(&section.committed, self.sealed_height);
            if self.watch.holds {
                section.committed.iter().for_each(|part| self.note_hold(&part.bundle));
                for body in section.void.iter().filter_map(|&(_, id)| self.audit.index.with(id, |it| it.body))
                {
                    self.note_hold(&self.audit.record.sent.get(body)?.signed.bundle);
                }
            }
        }
        Ok(())
    }

    /// Only the `eth_` blocks say where a part ran, so the ledger must have signed them: each in the next header.
    fn check_effects(&self, sealed: &Block) {
        let signed =
            Hasher::new("effects").bytes(&[0; 32]).bytes(&self.last_head.header.parent_hash.0).finish();
        if sealed.seal.header.effects != signed {
            self.broken(Promise::Sovereignty, None, "has a parent that the ledger did not sign");
        }
    }

    /// The API says to replay `own` in order. What `ran` in the `eth_` block is that replay only if the orders agree.
    fn check_order_of_own(&self, sealed: &Block, ran: &[Landed]) {
        let singles = ran.chunk_by(|one, next| one.bundle == next.bundle).map(|steps| steps[0].bundle);
        let mut pairs = singles.filter(|id| id.single_on().is_some()).zip(&sealed.own);
        if let Some((id, _)) = pairs.find(|(id, listed)| *id != listed.id)
            && !self.audit.setting.allowances.has_format_9
        {
            self.broken(
                Promise::NoReverts,
                Some(id),
                "runs it at another place than the signed block lists it",
            );
        }
    }

    /// Takes in the `eth_` blocks that are left, which hold the last sealed parts.
    pub(crate) fn finish(mut self) -> io::Result<(Chain, Vec<Mint>)> {
        while let Some(block) = self.blocks.next() {
            self.eth_block(block?)?;
        }
        if self.root.0 < self.position() {
            self.check_state_root();
        }
        let (findings, ledger) = (&self.audit.findings, self.ledger);
        for (id, height) in self.ties.unmet() {
            if self.last_head.header.number <= self.sealed_height {
                findings.skipped(Gap::Unknown, "transactions past the end of their eth_ blocks");
                continue;
            }
            let promise = if id.single_on().is_some() { Promise::Saved } else { Promise::NeverHalf };
            findings.broken(
                promise,
                id,
                format_args!("block {height} of {ledger} has it, and no eth_ block"),
            );
            self.note_reverted(id);
        }
        self.watch.evm.note_what_reads_saw(self.audit, &self.chain);
        Ok((self.chain, self.mints))
    }

    fn eth_block(&mut self, block: sb_eth::Block) -> io::Result<()> {
        let sb_eth::Block { head, transactions: Transactions::Full(transactions) } = block else {
            return Err(damaged("an eth_ block has only the hashes of its transactions"));
        };
        self.last_head = head.clone();
        for fault in roots::faults(&head, &transactions, self.chain.blocks.last()) {
            self.broken(Promise::Sovereignty, None, fault);
        }
        let end = self.position() + transactions.len() as u64;
        self.chain.blocks.push(Mark { time: head.time(), hash: head.hash, end });
        transactions.iter().for_each(|included| self.transaction(included, head.time()));
        let (words, unchecked) = (self.chain.history.key_count(), (end - self.root.0) as usize);
        if words <= SMALL_STATE_WORDS || unchecked == 0 || words <= unchecked * WORDS_PER_TRANSACTION {
            self.check_state_root();
        }
        Ok(())
    }

    fn transaction(&mut self, Included { executed, hash, .. }: &Included, block: BlockTime) {
        let (id, position) = (executed.bundle, self.position());
        let sent_ms = self.audit.index.with(id, |known| known.sent_ms);
        let last_sent_ms = self.chain.transactions.last().map_or(0, |it| it.last_sent_ms).max(sent_ms);
        self.chain.transactions.push(Landed { bundle: id, last_sent_ms });
        if let Some(watched) = self.watch.evm.transactions.get(hash) {
            self.audit.index.with(id, |it| it.seen_landed_ms = it.seen_landed_ms.min(watched.seen_landed_ms));
            self.chain.places.insert(*hash, position as usize);
        }
        let ran_with = executed.step.as_ref().map_or(block, |step| step.ran_with);
        // The sealed blocks end first. What lies beyond them is run as it is shown.
        let is_beyond = ran_with.number > self.sealed_height + u64::from(id.single_on().is_none());
        let message = match is_beyond && !self.ties.awaits(&id) && block.number > self.sealed_height {
            true => Message::as_shown(executed).ok_or("is no transaction"),
            false => self.ties.meet(executed, block.number, self.ledger, &self.chain.rules),
        };
        let message = message.or_else(|fault| {
            self.broken(Promise::NeverHalf, Some(id), &format!("has a transaction of it that {fault}"));
            Message::as_shown(executed).ok_or(())
        });
        let mut machine = Machine::new(&self.chain, position, ran_with);
        let Ok(End::Succeeded { gas_used, logs, .. }) = message.map(|message| machine.send(message)) else {
            self.note_reverted(id);
            return self.broken(Promise::NoReverts, Some(id), "has a transaction of it that fails on replay");
        };
        if machine.liberties().found_no_code && !self.audit.setting.allowances.before_format_11 {
            self.broken(Promise::NeverHalf, Some(id), "has a call of it that found no contract");
        }
        let state = machine.overlay_mut();
        let (writes, codes) = (std::mem::take(&mut state.writes), std::mem::take(&mut state.codes));
        drop(machine);
        writes.into_iter().for_each(|(key, value)| self.chain.history.write(key, value, position + 1));
        self.chain.history.codes.extend(codes);
        if (gas_used, &logs) != (executed.gas_used, &executed.logs) {
            self.broken(Promise::NoReverts, Some(id), "has a receipt for it that the replay does not give");
        }
        logs.iter().for_each(|log| self.note_mint(id, log));
    }

    fn note_mint(&mut self, bundle: BundleId, log: &Log) {
        if let Some(&event) = self.events.get(&log.address)
            && Tickets::Transfer::decode_log(log).is_ok_and(|transfer| transfer.from.is_zero())
        {
            self.mints.push(Mint { event, bundle });
        }
    }

    /// Runs a part that was sealed just now, as it ran when it was held.
    fn note_hold(&mut self, bundle: &Bundle) {
        let mut footprint = self.chain.holds.remove(&self.sealed_height).unwrap_or_default();
        let mut machine = self.chain.machine_at(self.position());
        let has_succeeded = transactions_of(bundle, self.ledger).all(|(_, step)| {
            let end = Message::of_step(bundle, step, &self.chain.rules).map(|message| machine.send(message));
            matches!(end, Ok(End::Succeeded { .. }))
        });
        footprint.add(&machine, has_succeeded);
        drop(machine);
        self.chain.holds.insert(self.sealed_height, footprint);
    }

    fn check_state_root(&mut self) {
        if self.root.0 < self.position() {
            self.root = (self.position(), roots::of_state(&self.chain.history));
        }
        if self.root.1 != self.last_head.header.state_root {
            self.broken(Promise::NoReverts, None, "has a state root that the replay does not give");
        }
    }

    fn position(&self) -> u64 {
        self.chain.transactions.len() as u64
    }

    fn note_reverted(&self, id: BundleId) {
        self.audit.index.with(id, |known| known.reverted = known.reverted.saturating_add(1));
    }

    fn broken(&self, promise: Promise, id: Option<BundleId>, fault: &str) {
        let detail = format_args!("eth_ block {} of {} {fault}", self.last_head.header.number, self.ledger);
        self.audit.findings.broken(promise, id, detail);
    }
}
