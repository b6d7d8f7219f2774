//! The audit catches each lie that is planted in the record or the chains of a real run with EVM ledgers.

use std::{fs, io, path::Path, process::Command, sync::Arc};

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::{Decodable2718, Encodable2718};
use alloy_sol_types::{SolCall, SolEvent};
use sb_audit::{
    BothChains, Call, Chains, EthRead, EthSeen, Options, RawAnswer, Record, SavedChains, Seen, Sent, Setting,
};
use sb_contracts::{Tickets, tickets_address};
use sb_eth::{Included, Transactions, from_eth};
use sb_protocol::{CheckedBundle, Failure, Name, Reason, Status, Step};

const MONEY: Name = Name::new("payments-0");
const TICKETS: Name = Name::new("ticketing-0");
const SCENARIO: &str = "
duration_s = 2
network = { payments = 1, ticketing = 1, evm = ['payments-0', 'ticketing-0'], accounts = 1000, users = 400, merchants = 2 }
event = [{ name = 'premiere', ledger = 'ticketing-0', seats = 1000, price = 120 }]
traffic = [
    { name = 'transfers', steps = ['pay'], rate = 20, watch = 0.2 },
    { name = 'checkouts', steps = ['pay', 'ticket'], rate = 20, event = 'premiere', watch = 0.2 },
]";

#[derive(Clone)]
struct History {
    setting: Setting,
    record: Record,
    chains: BothChains,
}

type Lie = fn(&mut History);

/// Each with words that the verdict must then have.
const LIES: &[(&str, Lie)] = &[
    ("and no eth_ block", |it| drop(it.busy_block(TICKETS).remove(0))),
    ("is void, repeated or not yet", |it| it.first(TICKETS).executed.bundle.0[31] ^= 1),
    ("at another place than the signed block", |it| {
        it.chains.blocks.get_mut(&MONEY).unwrap().iter_mut().for_each(|block| block.own.reverse());
    }),
    ("a parent that the ledger did not sign", |it| {
        it.chains.eth.get_mut(&MONEY).unwrap()[1].head.header.parent_hash.0[0] ^= 1
    }),
    ("is not what was signed", |it| it.first(TICKETS).executed.step.as_mut().unwrap().payment = None),
    ("a receipt for it that the replay does not give", |it| it.first(TICKETS).executed.logs.clear()),
    ("has other receipts than its header", |it| it.first(MONEY).cumulative_gas_used += 1),
    ("a state root that the replay", |it| {
        it.chains.eth.get_mut(&MONEY).unwrap()[1].head.header.state_root.0[0] ^= 1
    }),
    ("which no state gives", |it| it.read_no_ticket(false)),
    ("which no state gives", |it| it.read_no_ticket(true)),
    ("had no receipt", |it| {
        let hash = it.first(TICKETS).hash;
        it.see_afterwards(Seen::Eth(TICKETS, EthSeen::Receipt { hash, block: None }));
    }),
    ("from a block that lacks it", |it| {
        let hash = it.first(TICKETS).hash;
        it.see_afterwards(Seen::Eth(TICKETS, EthSeen::Receipt { hash, block: Some(hash) }));
    }),
    ("which is in no block", |it| it.send_again(TICKETS, RawAnswer::Landed)),
    ("after it was seen to have landed", |it| it.send_again(MONEY, RawAnswer::Failed(Reason::AlreadyExists))),
    ("though it had reverted", |it| it.send_again(MONEY, RawAnswer::Failed(Reason::Reverted))),
    ("though it had failed for good", |it| {
        it.send_again(MONEY, RawAnswer::Failed(Reason::InsufficientFunds))
    }),
    // It lacked ether while its nonce was free, but the sending of that time failed for another reason.
    ("said Failed(InsufficientFunds)", |it| it.lack_ether_after(Reason::TooBusy)),
    // Format 11 remembers no such failure.
    ("said Failed(InsufficientFunds)", |it| {
        it.setting.allowances.all_before_format_12 = true;
        it.lack_ether_after(Reason::InsufficientFunds)
    }),
    ("was never true", |it| it.fail_another_checkout(Reason::Reverted)),
    ("was never true", |it| it.fail_another_checkout(Reason::InsufficientFunds)),
    ("was never true", |it| it.fail_another_checkout(Reason::NotFound)),
    ("was never true", |it| it.fail_another_checkout(Reason::RuleBroken)),
    // It would have reverted while its nonce was free, but nobody sent it then.
    ("was never true", |it| {
        let too_much = |it: &mut TxEip1559| it.input = [&it.input[..36], &[0xff; 32]].concat().into();
        it.fail_another_payment(too_much, it.end_ms(), Reason::Reverted)
    }),
    // It runs out of its own gas, which is a revert.
    ("was never true", |it| it.fail_another_payment(|it| it.gas_limit = 24_000, 0, Reason::RuleBroken)),
    ("was never true", History::miss_a_log_that_is_emitted),
    ("lacks a log that the bundle expects", |it| {
        it.rewrite_checkout(|steps| steps.push(expectation(&steps[1], [1; 32])))
    }),
    ("found no contract", |it| {
        it.rewrite_checkout(|steps| (steps[1].to, steps[1].payment) = (steps[1].from, 0))
    }),
    ("was never true", History::hold_another_payment),
];

#[test]
fn the_audit_catches_each_lie_about_an_evm_ledger() {
    let folder = tempfile::tempdir().unwrap();
    let honest = History::of_a_run(folder.path());
    let mut missed = Vec::new();
    for (number, (complaint, lie)) in LIES.iter().enumerate() {
        let mut history = honest.clone();
        lie(&mut history);
        let verdict = history.verdict();
        if !verdict.contains(complaint) {
            missed.push(format!("lie {number}: {verdict}"));
        }
    }
    assert!(missed.is_empty(), "{}", missed.join("\n"));

    let mut repeated = honest;
    repeated.lack_ether_after(Reason::InsufficientFunds);
    let verdict = repeated.verdict();
    assert!(!verdict.contains("said Failed"), "a failure stands: {verdict}");
}

fn expectation(purchase: &Step, topic: [u8; 32]) -> Step {
    let tickets = from_eth(tickets_address(Name::new("premiere")));
    Step::expect_log(TICKETS, purchase.from, tickets, &[topic])
}

impl History {
    fn of_a_run(folder: &Path) -> Self {
        fs::write(folder.join("scenario.toml"), SCENARIO).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_superbuilder"));
        let run =
            command.args(["run", "scenario.toml", "--keep", "run"]).current_dir(folder).output().unwrap();
        assert!(run.status.success(), "{}", String::from_utf8_lossy(&[run.stderr, run.stdout].concat()));
        let directory = folder.join("run/record");
        let (saved, mut chains) = (SavedChains::in_directory(&directory), BothChains::default());
        for ledger in [MONEY, TICKETS] {
            chains.blocks.insert(ledger, saved.blocks(ledger).and_then(io::Result::from_iter).unwrap());
            chains.eth.insert(ledger, saved.eth_blocks(ledger).and_then(io::Result::from_iter).unwrap());
        }
        Self {
            setting: Setting::load(&directory).unwrap(),
            record: Record::load(&directory).unwrap(),
            chains,
        }
    }

    fn verdict(&self) -> String {
        let options = Options { threads: 1, ..Options::default() };
        sb_audit::check(&self.setting, &self.record, &self.chains, &options).unwrap().to_string()
    }

    fn busy_block(&mut self, ledger: Name) -> &mut Vec<Included> {
        let mut blocks = self.chains.eth.get_mut(&ledger).unwrap().iter_mut();
        let busy = blocks.find_map(|block| match &mut block.transactions {
            Transactions::Full(all) if !all.is_empty() => Some(all),
            _ => None,
        });
        busy.unwrap()
    }

    fn first(&mut self, ledger: Name) -> &mut Included {
        &mut self.busy_block(ledger)[0]
    }

    fn checkout(&self) -> Arc<CheckedBundle> {
        let sections = self.chains.blocks[&TICKETS].iter().flat_map(|block| &block.linked);
        sections.flat_map(|section| &section.committed).next().unwrap().clone()
    }

    fn end_ms(&self) -> u64 {
        self.chains.blocks[&TICKETS].last().unwrap().seal.header.sealed_at_ms + 10_000
    }

    fn see_afterwards(&mut self, seen: Seen) {
        self.record.call(&Call { gateway: 0, asked_ms: self.end_ms(), answered_ms: self.end_ms() + 1, seen });
    }

    fn read_no_ticket(&mut self, is_finalized: bool) {
        let input = Tickets::balanceOfCall { owner: self.first(TICKETS).executed.from }.abi_encode().into();
        let read = EthRead {
            to: tickets_address(Name::new("premiere")),
            input,
            is_finalized,
            output: [0; 32].into(),
        };
        self.see_afterwards(Seen::Eth(TICKETS, EthSeen::Call(read.into())));
    }

    /// Sends to `ledger` a raw transaction that has landed on the money's.
    fn send_again(&mut self, ledger: Name, answer: RawAnswer) {
        let step =
            &self.chains.blocks[&MONEY].iter().flat_map(|block| &block.own).next().unwrap().bundle.steps[0];
        let send = EthSeen::Send { from: step.from, transaction: step.data.to_bytes().into(), answer };
        self.see_afterwards(Seen::Eth(ledger, send));
    }

    /// Sends a variant of the first raw transaction that has landed. It is answered after the end.
    fn fail_another_payment(&mut self, change: fn(&mut TxEip1559), asked_ms: u64, reason: Reason) {
        let step =
            &self.chains.blocks[&MONEY].iter().flat_map(|block| &block.own).next().unwrap().bundle.steps[0];
        let landed = TxEnvelope::decode_2718_exact(&step.data).unwrap();
        let mut fields = landed.as_eip1559().unwrap().tx().clone();
        change(&mut fields);
        let transaction = TxEnvelope::from(fields.into_signed(*landed.signature())).encoded_2718().into();
        let send = EthSeen::Send { from: step.from, transaction, answer: RawAnswer::Failed(reason) };
        let (answered_ms, seen) = (self.end_ms() + 1, Seen::Eth(MONEY, send));
        self.record.call(&Call { gateway: 0, asked_ms, answered_ms, seen });
    }

    /// A payment of too much ether fails for `first_reason`, and for lack of ether long after its nonce was used.
    fn lack_ether_after(&mut self, first_reason: Reason) {
        let too_much = |it: &mut TxEip1559| it.value = !it.value >> 8;
        self.fail_another_payment(too_much, 0, first_reason);
        self.fail_another_payment(too_much, self.end_ms(), Reason::InsufficientFunds);
    }

    fn fail_another_checkout(&mut self, reason: Reason) {
        self.fail_afterwards(self.checkout().to_signed(), Failure::at(2, TICKETS, reason));
    }

    fn miss_a_log_that_is_emitted(&mut self) {
        let mut signed = self.checkout().to_signed();
        signed.bundle.steps.push(expectation(&signed.bundle.steps[1], Tickets::Transfer::SIGNATURE_HASH.0));
        self.fail_afterwards(signed, Failure::at(3, TICKETS, Reason::Reverted));
    }

    /// Changes the first checkout that has landed, and its transaction to match.
    fn rewrite_checkout(&mut self, change: fn(&mut Vec<Step>)) {
        let sections = self.chains.blocks.get_mut(&TICKETS).unwrap().iter_mut().flat_map(|it| &mut it.linked);
        let checkout = sections.flat_map(|section| &mut section.committed).next().unwrap();
        let mut bundle = checkout.bundle.clone();
        change(&mut bundle.steps);
        *checkout = Arc::new(CheckedBundle::new(checkout.id, bundle, checkout.signatures.clone()));
        let (id, step, settings) =
            (checkout.id, checkout.bundle.steps[1].clone(), sb_eth::Settings::default());
        let chain_id = sb_eth::chain_id(self.setting.network.name, TICKETS);
        let (call, form) = (sb_eth::StepCall::of(&step, &settings).unwrap(), sb_eth::StepForm::Format11);
        let executed = &mut self.first(TICKETS).executed;
        executed.transaction = call.transaction(id, 2, chain_id, &settings, form);
        executed.step.as_mut().unwrap().payment.take_if(|_| step.payment == 0);
    }

    /// Its payer has sent nothing else, so no part has held anything of theirs.
    fn hold_another_payment(&mut self) {
        let mut signed = self.checkout().to_signed();
        signed.bundle.steps.truncate(1);
        signed.bundle.steps[0].from = from_eth([7; 20].into());
        self.fail_afterwards(signed, Failure::at(1, MONEY, Reason::Held));
    }

    fn fail_afterwards(&mut self, mut signed: sb_protocol::SignedBundle, failure: Failure) {
        signed.bundle.expires_at = (self.end_ms() / 1000 + 30) as u32;
        let id = Sent::id_of(&signed.bundle, &self.setting.network);
        self.record.sent(&Sent { id, sent_ms: self.end_ms(), flaw: None, signed });
        self.see_afterwards(Seen::Status(id, Status::Failed(failure)));
    }
}
