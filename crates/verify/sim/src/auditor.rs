//! Puts a story to the same check of the record as a seed.

use std::collections::BTreeMap;

use sb_audit::{Allowances, Answer, BothChains, Call, Fact, Flaw, Options, Record, Seen, Sent, Setting};
use sb_client::{
    ApiError,
    api::{Cancel, GetBalance, GetBlock, GetHead, GetStatus, Reading, SendBundle, WaitForOutcome},
};
use sb_gateway::CallId;
use sb_protocol::{Address, Block, BundleId, Cancellation, Name, SignedBundle, Status};

use crate::{Breach, Story, evm::EthChains, story::PATIENCE_MS, world::EPOCH_MS};

/// A story's client that writes down what it sees. Every transaction of the story must be sent through it.
#[derive(Default)]
pub struct Auditor {
    /// Whether the check allows for what a lying gateway can do.
    pub has_lying_gateway: bool,
    record: Record,
    chains: BTreeMap<Name, Vec<Block>>,
    /// The calls whose answers have not been waited for.
    posted: BTreeMap<BundleId, (CallId, SignedBundle)>,
}

/// A read of a balance whose answer has yet to be taken.
pub struct OpenRead {
    /// For [`Story::has_answer`].
    pub call: CallId,
    ledger: Name,
    account: Address,
    asked_ms: u64,
}

impl Auditor {
    /// Sends a bundle, which must be acknowledged.
    pub fn send(&mut self, story: &mut Story, signed: SignedBundle) -> BundleId {
        let (id, sent_ms) = (Sent::id_of(&signed.bundle, &story.world.network), EPOCH_MS + story.now_ms());
        let answer = Answer::acknowledged(id, story.send(&signed).expect("it is acknowledged"));
        self.record.sent(&Sent { id, sent_ms, flaw: None, signed });
        self.note(story, sent_ms, Seen::Attempt(id, answer));
        id
    }

    /// Sends a bundle without letting time pass, so that the story can strike at its first steps.
    pub fn post(&mut self, story: &mut Story, signed: SignedBundle) -> BundleId {
        let (id, sent_ms) = (Sent::id_of(&signed.bundle, &story.world.network), EPOCH_MS + story.now_ms());
        let call = story.begin(0, SendBundle { bundle: signed.clone().into() });
        self.record.sent(&Sent { id, sent_ms, flaw: None, signed: signed.clone() });
        self.note(story, sent_ms, Seen::Attempt(id, Answer::Unknown));
        self.posted.insert(id, (call, signed));
        id
    }

    /// Waits for a bundle's outcome, as a client does while a group is away: it sends and asks again.
    #[track_caller]
    pub fn await_outcome(&mut self, story: &mut Story, id: BundleId) -> Status {
        let until_ms = story.now_ms() + PATIENCE_MS;
        loop {
            assert!(story.now_ms() < until_ms, "{id} has no outcome");
            if let Some((call, signed)) = self.posted.remove(&id)
                && story.answer::<SendBundle>(call).is_err()
            {
                self.post(story, signed);
                continue;
            }
            let asked_ms = EPOCH_MS + story.now_ms();
            if let Ok(report) = story.ask(0, WaitForOutcome { id, timeout_ms: None }) {
                self.note(story, asked_ms, Seen::Status(id, report.status));
                return report.status;
            }
        }
    }

    /// Reads a balance, and writes down the answer if there is one.
    pub fn read(
        &mut self,
        story: &mut Story,
        ledger: Name,
        account: Address,
    ) -> Result<Reading<u64>, ApiError> {
        let read = self.begin_read(story, ledger, account);
        self.finish_read(story, read)
    }

    /// The first half of that, in which no time passes.
    pub fn begin_read(&self, story: &mut Story, ledger: Name, account: Address) -> OpenRead {
        let asked_ms = EPOCH_MS + story.now_ms();
        OpenRead { call: story.begin(0, GetBalance { ledger, account }), ledger, account, asked_ms }
    }

    /// The second half, which waits for the answer.
    pub fn finish_read(&mut self, story: &mut Story, read: OpenRead) -> Result<Reading<u64>, ApiError> {
        let OpenRead { call, ledger, account, asked_ms } = read;
        story.answer::<GetBalance>(call).inspect(|it| {
            self.note(
                story,
                asked_ms,
                Seen::State(ledger, it.as_of, Fact::Balance { account, amount: it.value }),
            );
        })
    }

    /// Sends many bundles at once, and returns the ids that are acknowledged.
    pub fn send_all(&mut self, story: &mut Story, bundles: Vec<SignedBundle>) -> Vec<BundleId> {
        self.send_flawed(story, bundles.into_iter().map(|signed| (signed, None)).collect())
    }

    /// Sends `honest` bundles and one whose signature is `forged` in one call, and returns the ids that are acknowledged.
    pub fn send_with_forgery(
        &mut self,
        story: &mut Story,
        honest: Vec<SignedBundle>,
        forged: SignedBundle,
    ) -> Vec<BundleId> {
        let ids = Vec::from_iter(honest.iter().map(|it| Sent::id_of(&it.bundle, &story.world.network)));
        let all = honest.into_iter().map(|signed| (signed, None)).chain([(forged, Some(Flaw::BadSignature))]);
        let saved = self.send_flawed(story, all.collect());
        assert!(ids.iter().all(|id| saved.contains(id)), "a forgery costs its neighbours nothing");
        saved
    }

    fn send_flawed(&mut self, story: &mut Story, all: Vec<(SignedBundle, Option<Flaw>)>) -> Vec<BundleId> {
        let sent_ms = EPOCH_MS + story.now_ms();
        let saved = story.send_all(&Vec::from_iter(all.iter().map(|it| it.0.clone())));
        for (signed, flaw) in all {
            let id = Sent::id_of(&signed.bundle, &story.world.network);
            self.record.sent(&Sent { id, sent_ms, flaw, signed });
            let answer = if saved.contains(&id) { Answer::Acknowledged } else { Answer::Unknown };
            self.note(story, sent_ms, Seen::Attempt(id, answer));
        }
        saved
    }

    /// Asks for a bundle to be cancelled, which must be answered.
    pub fn cancel(&mut self, story: &mut Story, cancellation: Cancellation) {
        let asked_ms = EPOCH_MS + story.now_ms();
        let report = story.ask(0, Cancel { cancellation }).expect("it is answered");
        self.note(story, asked_ms, Seen::Cancellation(report.id));
        self.note(story, asked_ms, Seen::Status(report.id, report.status));
    }

    /// Asks for a bundle's status, and writes down the answer if there is one.
    pub fn ask_status(&mut self, story: &mut Story, id: BundleId) {
        let asked_ms = EPOCH_MS + story.now_ms();
        if let Ok(report) = story.ask(0, GetStatus { id }) {
            self.note(story, asked_ms, Seen::Status(id, report.status));
        }
    }

    fn note(&mut self, story: &Story, asked_ms: u64, seen: Seen) {
        self.record.call(&Call { gateway: 0, asked_ms, answered_ms: EPOCH_MS + story.now_ms(), seen });
    }

    /// Fetches the blocks that are new. A story with a retention must do so before they are pruned.
    pub fn follow_chains(&mut self, story: &mut Story) {
        for ledger in story.world.network.clone().ledgers.iter().map(|it| it.name) {
            let blocks = self.chains.entry(ledger).or_default();
            // With rounds a call for the open block waits for it, so there would always be one more.
            let top =
                story.has_rounds().then(|| story.ask(0, GetHead { ledger }).map_or(0, |head| head.newest()));
            while let height = blocks.len() as u64 + 1
                && top.is_none_or(|top| height <= top)
                && let Ok(block) = story.ask(0, GetBlock { ledger, height })
            {
                blocks.push(block);
            }
        }
    }

    /// The promises that the record and the chains show to be broken.
    pub fn check(mut self, story: &mut Story) -> Vec<Breach> {
        self.follow_chains(story);
        let mut eth = EthChains::default();
        if !story.world.plan.evm_ledgers().is_empty() {
            // The last parts are in the `eth_` block of a later cut.
            story.wait_ms(2 * story.world.network.slot_ms);
            eth.follow(&story.world);
        }
        let chains = BothChains { blocks: self.chains, eth: eth.0 };
        let (network, genesis) = (story.world.network.clone(), story.world.plan.genesis.clone());
        let has_rounds = story.world.has_had_rounds;
        let formats = [story.world.plan.format, story.world.format];
        let allowances = Allowances {
            group_clocks_ms: 1000,
            before_format_11: false,
            before_format_12: formats.iter().any(|&it| it < 12),
            all_before_format_12: formats.iter().all(|&it| it < 12),
            has_rounds,
            ..Allowances::default()
        };
        let options =
            Options { threads: 1, window_ms: None, liar: None, has_lying_gateway: self.has_lying_gateway };
        let setting = Setting { network, genesis, allowances };
        let verdict = sb_audit::check(&setting, &self.record, &chains, &options).expect("all is in memory");
        verdict.violations.into_iter().map(Breach::from).collect()
    }
}
