//! Reads of statuses, parts, state, blocks and receipts, aimed at whatever is changing.

use sb_audit::{Fact, Seen, Sighting};
use sb_client::{
    ApiError,
    api::{
        Cancel, GetBalance, GetBlock, GetEvent, GetHead, GetHeader, GetItems, GetListing, GetPart,
        GetReceipt, GetSeatOwner, GetStatus, GetStatuses, GetTickets, Reading, Reply, Request,
    },
};
use sb_protocol::{AsOf, BundleId, Name, Status, Step, action::kind};

use super::{Clients, Errand, OpenCall, RETRY_MS};
use crate::{Check, world::World};

const READS_PER_S: u64 = 30;
/// The statuses that a longer read has not got are asked for once more, so many at a time.
const SHORT_READ_IDS: usize = 20;
const RECALL_GAP_MS: u64 = 100;

impl Clients {
    /// Makes the reads that are due in this millisecond.
    pub(crate) fn read_traffic(&mut self, world: &mut World) {
        if self.dice.below(1000) >= READS_PER_S || self.sent.is_empty() {
            return;
        }
        let age = self.dice.mostly_small(self.sent.len() as u64 - 1);
        let age = if self.dice.percent(70) { age % world.plan.transactions_per_s } else { age };
        let id = self.sent[self.sent.len() - 1 - age as usize];
        let step = self.dice.pick(&self.transactions[&id].signed.bundle.steps);
        let request = match self.dice.below(10) {
            0..=1 => GetStatus { id }.into(),
            2..=3 => self.part_read(world, step.ledger, id),
            4 => GetHead { ledger: step.ledger }.into(),
            5 => GetReceipt { id }.into(),
            _ => self.question_about(world, &step),
        };
        self.ask(world, request);
    }

    /// The moment at which one reader has heard an outcome is the best one for another to see half.
    pub(super) fn look_for_halves(&mut self, world: &World, id: BundleId) {
        let steps = self.transactions[&id].signed.bundle.steps.clone();
        for step in self.dice.some_of(steps, if id.single_on().is_some() { 5 } else { 25 }) {
            let request = if self.dice.percent(50) {
                self.part_read(world, step.ledger, id)
            } else {
                self.question_about(world, &step)
            };
            self.ask(world, request);
        }
    }

    /// Asks for the status of all that was ever sent, and sends some of it once more.
    pub(crate) fn recall_everything(&mut self, world: &World) {
        for ids in self.sent.clone().chunks(200) {
            self.ask(world, GetStatuses { ids: ids.to_vec() }.into());
        }
        let landed =
            self.transactions.iter().filter(|(_, it)| matches!(it.outcome, Some(Status::Applied { .. })));
        for id in self.dice.some_of(landed.map(|(&id, _)| id), 10) {
            self.put_off(world.now_ms, Errand::Send { id, notify: true });
        }
    }

    /// Reads again the singles of a `ledger` that is about to leave, if outcomes that were told may have been taken
    /// back. [`Self::recall_everything`] would come too late for them. Returns whether all have been read.
    pub(crate) fn recall_before_leaving(&mut self, world: &World, ledger: Name) -> bool {
        if world.given_up.restores_ms.is_empty() && world.given_up.recoveries.is_empty() {
            return true;
        }
        let singles = self.sent.iter().copied().filter(|id| world.network.home(id) == Some(ledger));
        let unrecalled = self.unrecalled.entry(ledger).or_insert_with(|| singles.collect());
        if unrecalled.is_empty() {
            return true;
        }
        if world.now_ms.is_multiple_of(RECALL_GAP_MS) {
            let ids = unrecalled.iter().copied().take(SHORT_READ_IDS).collect();
            self.ask(world, GetStatuses { ids }.into());
        }
        false
    }

    fn ask(&mut self, world: &World, request: Request) {
        self.put_off(world.now_ms, Errand::Read(request.into()));
    }

    /// A read of whether `ledger` has its part of the bundle `id`.
    fn part_read(&mut self, world: &World, ledger: Name, id: BundleId) -> Request {
        let is_by_receipt = is_evm(world, ledger) && self.dice.percent(60);
        is_by_receipt
            .then(|| self.receipt_read(world, ledger, id))
            .flatten()
            .unwrap_or_else(|| GetPart { ledger, id }.into())
    }

    /// A read of something that `step` would change.
    fn question_about(&mut self, world: &World, step: &Step) -> Request {
        let &Step { ledger, asset, seat, .. } = step;
        let account =
            if step.to == Default::default() { step.from } else { self.dice.pick(&[step.from, step.to]) };
        match (world.network.ledger(ledger).expect("a ledger of the network").kind, self.dice.percent(50)) {
            (kind::TICKETING, true) if seat > 0 => GetSeatOwner { ledger, event: asset, seat }.into(),
            (kind::TICKETING, true) => GetEvent { ledger, event: asset }.into(),
            (kind::TICKETING, false) => GetTickets { ledger, event: asset, account }.into(),
            (kind::MARKETPLACE, true) => GetListing { ledger, item: asset, seller: account }.into(),
            (kind::MARKETPLACE, false) => GetItems { ledger, item: asset, account }.into(),
            (kind::EVM, is_call) if is_call || !sb_contracts::has_money(ledger) => {
                self.holdings_read(world, step)
            }
            _ => GetBalance { ledger, account }.into(),
        }
    }

    pub(super) fn read(
        &mut self,
        world: &mut World,
        call: &OpenCall,
        request: &Request,
        answer: Result<Reply, ApiError>,
    ) {
        if let Request::Cancel(Cancel { cancellation }) = request {
            self.note(world, call, Seen::Cancellation(cancellation.id));
        }
        if let Request::Eth(asked) = request {
            return self.eth_answered(world, call, asked, answer);
        }
        let Ok(reply) = answer else { return };
        match (request, reply) {
            (_, Reply::GetStatus(report) | Reply::Cancel(report)) => self.told(world, call, report),
            (Request::GetStatuses(GetStatuses { ids }), Reply::GetStatuses(items)) => {
                for (id, item) in ids.iter().zip(&items) {
                    if matches!(item.0, Ok(_) | Err(ApiError::InDoubt)) {
                        self.unrecalled.values_mut().for_each(|ids| _ = ids.remove(id));
                    }
                }
                // A group turns away a long read that its gateway has no allowance left for.
                let refused = ids.iter().zip(&items).filter(|(_, item)| item.0 == Err(ApiError::Unavailable));
                let refused =
                    Vec::from_iter(refused.map(|(&id, _)| id).filter(|_| ids.len() > SHORT_READ_IDS));
                for (turn, ids) in (1..).zip(refused.chunks(SHORT_READ_IDS)) {
                    let again = Request::from(GetStatuses { ids: ids.to_vec() });
                    self.put_off(world.now_ms + turn * RETRY_MS, Errand::Read(again.into()));
                }
                items.into_iter().flat_map(|item| item.0).for_each(|report| self.told(world, call, report));
            }
            (&Request::GetPart(GetPart { ledger, id }), Reply::GetPart(part)) => {
                self.note(world, call, Seen::Part(id, ledger, part));
            }
            (&Request::GetHead(GetHead { ledger }), Reply::GetHead(head)) => {
                let height = head.height + self.dice.below(2);
                self.ask(world, GetHeader { ledger, height }.into());
                self.ask(world, GetBlock { ledger, height }.into());
            }
            (_, Reply::GetHeader(seal)) => self.note(world, call, Seen::Block(Sighting::of_header(&seal))),
            (_, Reply::GetBlock(block)) => self.note(world, call, Seen::Block(Sighting::of_block(&block))),
            (&Request::GetReceipt(GetReceipt { id }), Reply::GetReceipt(receipt)) => {
                let proven = receipt.verify(&world.network);
                if proven != Ok(id) {
                    world.breach(Check::Receipts, format!("the receipt of {id} proves {proven:?}"));
                }
            }
            (request, reply) => {
                let (ledger, as_of, fact) = fact_in(request, reply);
                self.note(world, call, Seen::State(ledger, as_of, fact));
            }
        }
    }
}

fn is_evm(world: &World, ledger: Name) -> bool {
    world.network.ledger(ledger).is_some_and(|it| it.kind == kind::EVM)
}

fn fact_in(request: &Request, reply: Reply) -> (Name, AsOf, Fact) {
    match (request.clone(), reply) {
        (Request::GetBalance(it), Reply::GetBalance(Reading { value, as_of })) => {
            (it.ledger, as_of, Fact::Balance { account: it.account, amount: value })
        }
        (Request::GetTickets(it), Reply::GetTickets(Reading { value, as_of })) => {
            (it.ledger, as_of, Fact::Tickets { event: it.event, owner: it.account, count: value })
        }
        (Request::GetSeatOwner(it), Reply::GetSeatOwner(Reading { value, as_of })) => {
            (it.ledger, as_of, Fact::SeatOwner { event: it.event, seat: it.seat, owner: value })
        }
        (Request::GetEvent(it), Reply::GetEvent(Reading { value, as_of })) => (
            it.ledger,
            as_of,
            Fact::Event { event: it.event, seats_left: value.map(|event| event.seats_left) },
        ),
        (Request::GetItems(it), Reply::GetItems(Reading { value, as_of })) => {
            (it.ledger, as_of, Fact::Owned { item: it.item, owner: it.account, count: value })
        }
        (Request::GetListing(it), Reply::GetListing(Reading { value, as_of })) => {
            let count = value.map_or(0, |listing| listing.items_left);
            (it.ledger, as_of, Fact::Listing { item: it.item, seller: it.seller, count })
        }
        (request, reply) => panic!("{reply:?} answers {request:?}"),
    }
}
