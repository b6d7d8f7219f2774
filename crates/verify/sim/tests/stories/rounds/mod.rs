//! Links that are made of rounds. Journal: journal/rounds-in-the-model.md.

mod busy_keys;
mod carts;
mod changes;
mod cuts;
mod early;
mod funding;
mod late_messages;
mod overlaps;
mod places;
mod steps;
mod stragglers;
mod struck_singles;
mod waits;
mod writers;

use sb_client::api::{GetBlock, GetHead, GetPart, GetReceipt};
use sb_ledger::StandardPolicy;
use sb_protocol::{Block, BundleId, Genesis, Name, Network, PartStatus, Status, Step};
use sb_sim::{Auditor, Story};

use crate::{CASH, FEES, SHOP, THREE_LEDGERS, genesis};

const ROUND_MS: u64 = 40;
const BALANCE: u64 = 100;
const USERS: u64 = 8;
/// Longer than a round takes while nothing fails.
const PROMPT_MS: u64 = 100;

/// A network with rounds, and a client that writes down all that it sees.
struct Scene {
    story: Story,
    auditor: Auditor,
    sent: Vec<BundleId>,
}

impl Scene {
    fn new(seed: u64) -> Self {
        Self::on(seed, Story::network(&THREE_LEDGERS))
    }

    fn on(seed: u64, network: Network) -> Self {
        Self::founded(seed, network, genesis(USERS, BALANCE))
    }

    /// Returns 100 ms into a slot.
    fn founded(seed: u64, network: Network, genesis: Genesis) -> Self {
        let mut story = Story::start_with_rounds(seed, network, genesis, ROUND_MS);
        story.wait_until_slot_age(100);
        Self { story, auditor: Auditor::default(), sent: Vec::new() }
    }

    /// The same, but all singles on cash wait for the cut.
    fn without_early_singles(seed: u64) -> Self {
        let mut scene = Self::new(seed);
        scene.end_early_singles();
        scene.story.wait_ms(1000);
        scene
    }

    fn end_early_singles(&mut self) {
        for id in self.story.members(CASH) {
            self.story.change_policy(
                id,
                StandardPolicy { singles_wait_for_cut: true, ..StandardPolicy::default() },
            );
        }
    }

    /// Sends a transaction, and lets no time pass.
    fn post(&mut self, user: u64, steps: Vec<Step>) -> BundleId {
        let signed = self.story.sign(&Story::user(user), 60, steps);
        let id = self.auditor.post(&mut self.story, signed);
        self.sent.push(id);
        id
    }

    /// The same for one in which `user` pays `amount` to the shop on each of the `ledgers`.
    fn pay(&mut self, user: u64, amount: u64, ledgers: &[Name]) -> BundleId {
        let pay = |&ledger: &Name| Step::transfer(ledger, Story::user(user).address(), SHOP, amount);
        self.post(user, ledgers.iter().map(pay).collect())
    }

    /// The same for a seat that is paid for in cash. It has the buyer's number.
    fn buy(&mut self, user: u64) -> BundleId {
        self.post(user, crate::buy_seats(Story::user(user).address(), CASH, user as u32, 1))
    }

    #[track_caller]
    fn outcome_within(&mut self, id: BundleId, most_ms: u64) -> Status {
        let asked_ms = self.story.now_ms();
        let status = self.auditor.await_outcome(&mut self.story, id);
        let waited_ms = self.story.now_ms() - asked_ms;
        assert!(waited_ms <= most_ms, "{status:?} came after {waited_ms} ms");
        status
    }

    /// Returns the number of its link, or a single's height.
    #[track_caller]
    fn applied_within(&mut self, id: BundleId, most_ms: u64) -> u64 {
        match self.outcome_within(id, most_ms) {
            Status::Applied { at } => at,
            other => panic!("{id} ends as {other:?}"),
        }
    }

    /// Sends a bundle that touches cash and fees alone, and returns the number of its link.
    #[track_caller]
    fn lands_within(&mut self, most_ms: u64) -> u64 {
        let id = self.pay(0, 1, &[CASH, FEES]);
        self.applied_within(id, most_ms)
    }

    fn sealed_height(&mut self, ledger: Name) -> u64 {
        self.story.ask(0, GetHead { ledger }).unwrap().height
    }

    #[track_caller]
    fn block(&mut self, ledger: Name, height: u64) -> Block {
        self.story.ask(0, GetBlock { ledger, height }).expect("it is finalized")
    }

    #[track_caller]
    fn height_of(&mut self, ledger: Name, id: BundleId) -> u64 {
        match self.story.ask(0, GetPart { ledger, id }) {
            Ok(PartStatus::Included { height }) => height,
            other => panic!("{ledger} says {other:?} of {id}"),
        }
    }

    /// Checks that every block is finalized, that all that has landed has a receipt, and the whole record.
    #[track_caller]
    fn audit(mut self) {
        self.story.heal();
        for id in self.sent.clone() {
            self.outcome_within(id, 5000);
        }
        self.story.wait_ms(1500);
        self.story.wait_until_slot_age(500);
        for id in self.sent.clone() {
            if matches!(self.story.status(id), Status::Applied { .. }) {
                let receipt = self.story.ask(0, GetReceipt { id }).expect("it has a receipt");
                assert_eq!(receipt.verify(self.story.newest_network()), Ok(id));
            }
        }
        assert_eq!(self.story.unfinalized(), []);
        assert_eq!(self.auditor.check(&mut self.story), []);
    }
}
