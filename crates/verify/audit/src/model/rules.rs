//! What each action needs, and what it does.

use std::{ops::Range, sync::Arc};

use sb_protocol::{
    Address, Bundle, MAX_AMOUNT, Name, Network, Payment, Reason, Step,
    action::kind,
    action::{
        ANYONE, BECOME_ISSUER, BUY_ITEM, BUY_TICKET, CLOSE_SALE, CREATE_EVENT, CREATE_ITEM,
        CREATE_NUMBERED_EVENT, DELIST, EARN, GIVE_TICKET, GRANT, ISSUE, LIST, MAX_ADJACENT_SEATS,
        NAME_ISSUER, OPEN_SALE, RECORD_PRICES, REDEEM_TICKET, REFERENCE, REFUND_TICKET, RELEASE_SEATS,
        RESERVE_SEATS, RETURN_TICKET, REVOKE, RUN_PROGRAMME, SELL_TICKET, SET_CAP, SET_LIMIT, SET_PRICE,
        TRANSFER,
    },
};
use smallvec::SmallVec;

use super::{Key, Note, Sale, Terms, Value, size};

/// What a step does with a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Use {
    /// Its value can make the step fail.
    Needs,
    /// It is only added to or overwritten: its value can cause no failure but `overflow`, `over_limit` and `state_full`.
    Fills,
}

/// The keys that `step` may touch.
pub(crate) fn keys(bundle: &Bundle, step: &Step) -> Vec<(Key, Use)> {
    use {Key::*, Use::*};
    let Step { from, to, asset, .. } = *step;
    let payee = bundle.payment_of(step).map(|payment| payment.payee).unwrap_or_default();
    let mut keys = match step.action {
        TRANSFER => vec![(Balance(from), Needs), (Balance(to), Fills)],
        ISSUE => vec![(Balance(to), Fills)],
        RUN_PROGRAMME => vec![(Programme(from), Fills)],
        EARN => vec![(Programme(payee), Needs), (Balance(payee), Needs), (Balance(from), Fills)],
        CREATE_EVENT | CREATE_NUMBERED_EVENT => vec![(Event(asset), Needs), (SeatsLeft(asset), Fills)],
        BUY_TICKET => vec![(Event(asset), Needs), (SeatsLeft(asset), Needs), (Tickets(asset, from), Fills)],
        SELL_TICKET => vec![(Event(asset), Needs), (SeatsLeft(asset), Needs), (Tickets(asset, to), Fills)],
        GIVE_TICKET => {
            vec![(Event(asset), Needs), (Tickets(asset, from), Needs), (Tickets(asset, to), Fills)]
        }
        CREATE_ITEM => vec![(Item(asset), Needs), (Owned(asset, from), Fills)],
        LIST => {
            vec![(Owned(asset, from), Needs), (Listed(asset, from), Fills), (Listing(asset, from), Fills)]
        }
        DELIST => {
            vec![(Listed(asset, from), Needs), (Owned(asset, from), Fills), (Listing(asset, from), Fills)]
        }
        BUY_ITEM => {
            vec![(Listing(asset, to), Needs), (Listed(asset, to), Needs), (Owned(asset, from), Fills)]
        }
        GRANT | REVOKE => vec![(Grant(to), Fills)],
        REFERENCE => vec![(Key::of_reference(step), Needs), (References, Needs), (Cap, Needs)],
        SET_CAP => vec![(Cap, Fills)],
        NAME_ISSUER => vec![(NextIssuer, Fills)],
        BECOME_ISSUER => vec![(NextIssuer, Needs), (Issuer, Fills)],
        REFUND_TICKET => vec![(Event(asset), Needs), (Tickets(asset, to), Needs), (SeatsLeft(asset), Fills)],
        RETURN_TICKET => {
            vec![(Event(asset), Needs), (Tickets(asset, from), Needs), (SeatsLeft(asset), Fills)]
        }
        REDEEM_TICKET => {
            vec![(Event(asset), Needs), (Tickets(asset, from), Needs), (Redeemed(asset, from), Fills)]
        }
        RESERVE_SEATS | RELEASE_SEATS => vec![(Event(asset), Needs)],
        _ if manages_a_sale(step) => vec![(Event(asset), Needs)],
        _ => Vec::new(),
    };
    keys.extend(is_the_issuers(step).then_some((Issuer, Needs)));
    if creates(step) {
        keys.extend([(Grant(from), Needs), (Grant(ANYONE), Needs)]);
    }
    keys.extend(seats(step).flat_map(|seat| [(Seat(asset, seat), Needs), (Note(asset, seat), Needs)]));
    keys
}

/// The keys that the steps on `ledger` may touch, each once.
pub(crate) fn keys_of_part(bundle: &Bundle, ledger: Name) -> Vec<Key> {
    let mut found = Vec::new();
    for (key, _) in bundle.part(ledger).flat_map(|(_, step)| keys(bundle, step)) {
        if !found.contains(&key) {
            found.push(key);
        }
    }
    found
}

/// Whether `step` may write the cell `key`.
pub(crate) fn sets(bundle: &Bundle, step: &Step, key: &Key) -> bool {
    let is_set = |usage| match key {
        Key::Seat(..) | Key::Note(..) | Key::Item(_) | Key::NextIssuer => true,
        Key::Event(_) => creates(step) || manages_a_sale(step),
        _ => usage == Use::Fills,
    };
    keys(bundle, step).into_iter().any(|(own, usage)| own == *key && is_set(usage))
}

fn creates(step: &Step) -> bool {
    [CREATE_EVENT, CREATE_NUMBERED_EVENT, CREATE_ITEM, RUN_PROGRAMME].contains(&step.action)
}

pub(crate) fn manages_a_sale(step: &Step) -> bool {
    [SET_PRICE, SET_LIMIT, CLOSE_SALE, OPEN_SALE, RECORD_PRICES].contains(&step.action)
}

fn is_the_issuers(step: &Step) -> bool {
    [ISSUE, GRANT, REVOKE, SET_CAP, NAME_ISSUER].contains(&step.action)
}

fn seats(step: &Step) -> Range<u64> {
    let first = u64::from(step.seat);
    first..first + if first == 0 { 0 } else { step.amount.min(MAX_ADJACENT_SEATS) }
}

/// Runs the well-formed steps of one part, on top of a state that it only reads.
///
/// A step that fails goes on as far as it can. So it yields *every* reason that is true of it,
/// whatever the order in which a ledger checks them, and its writes show what it would hand out.
pub(crate) struct Run<S> {
    state: S,
    pub(crate) writes: SmallVec<[(Key, Value); 4]>,
    reasons: SmallVec<[Reason; 4]>,
    /// The ledger's time. Unless it is set, every reservation has ended.
    pub(crate) time_ms: u64,
    /// When the reservations end that others had of the seats which it has taken.
    pub(crate) reservations_met: Vec<u32>,
}

impl<S: Fn(&Key) -> Value> Run<S> {
    pub(crate) fn new(state: S) -> Self {
        Self {
            state,
            writes: SmallVec::new(),
            reasons: SmallVec::new(),
            time_ms: u64::MAX,
            reservations_met: Vec::new(),
        }
    }

    /// Runs one step, and says why it fails: for no reason, if it succeeds.
    pub(crate) fn step(&mut self, bundle: &Bundle, step: &Step) -> SmallVec<[Reason; 4]> {
        let Step { from, to, asset, amount, .. } = *step;
        if creates(step) {
            let has_grant = |who| self.get(&Key::Grant(who)).count() > 0;
            self.require(has_grant(from) || has_grant(ANYONE), Reason::NotAuthorised);
        }
        if is_the_issuers(step) {
            self.require(self.get(&Key::Issuer) == Value::Owner(from.into()), Reason::NotIssuer);
        }
        match (step.action, bundle.payment_of(step)) {
            (TRANSFER, _) => {
                self.shift(Key::Balance(from), Key::Balance(to), amount, Reason::InsufficientFunds)
            }
            (ISSUE, _) => self.credit(Key::Balance(to), amount),
            (GRANT, _) => self.set(Key::Grant(to), Value::of(1)),
            (REVOKE, _) => self.set(Key::Grant(to), Value::of(0)),
            (SET_CAP, _) => self.set(Key::Cap, Value::of(amount)),
            (NAME_ISSUER, _) if to == Address::default() => self.set(Key::NextIssuer, Value::Nothing),
            (NAME_ISSUER, _) => self.set(Key::NextIssuer, Value::Owner(to.into())),
            (BECOME_ISSUER, _) => {
                self.require(self.get(&Key::NextIssuer) == Value::Owner(from.into()), Reason::NotIssuer);
                self.set(Key::NextIssuer, Value::Nothing);
                self.set(Key::Issuer, Value::Owner(from.into()));
            }
            (REFERENCE, _) => self.use_reference(Key::of_reference(step)),
            (RUN_PROGRAMME, _) => self.set(Key::Programme(from), terms_of(step)),
            (EARN, Some(payment)) => self.earn(from, payment),
            (CREATE_EVENT | CREATE_NUMBERED_EVENT, _) => {
                self.create(Key::Event(asset), terms_of(step));
                self.set(Key::SeatsLeft(asset), Value::of(amount));
            }
            (BUY_TICKET, Some(payment)) => self.buy_ticket(step, payment),
            (SELL_TICKET, payment) => self.sell_ticket(step, payment),
            (GIVE_TICKET, _) => self.give_ticket(step),
            (REFUND_TICKET, Some(payment)) => self.refund_ticket(step, payment),
            (RETURN_TICKET, payment) => self.return_ticket(step, payment),
            (REDEEM_TICKET, _) => self.redeem_ticket(step),
            (RESERVE_SEATS | RELEASE_SEATS, _) => self.change_cart(step, bundle.expires_at),
            _ if manages_a_sale(step) => self.manage_sale(step),
            (CREATE_ITEM, _) => {
                self.create(Key::Item(asset), Value::Owner(from.into()));
                self.credit(Key::Owned(asset, from), amount);
            }
            (LIST, _) => {
                self.shift(Key::Owned(asset, from), Key::Listed(asset, from), amount, Reason::NotOwned);
                self.set(Key::Listing(asset, from), terms_of(step));
            }
            (DELIST, _) => {
                self.shift(Key::Listed(asset, from), Key::Owned(asset, from), amount, Reason::NotOwned)
            }
            (BUY_ITEM, Some(payment)) => self.buy_item(step, payment),
            _ => self.reasons.push(Reason::RuleBroken),
        }
        std::mem::take(&mut self.reasons)
    }

    /// Ends the part: deletes the listings that it has emptied, and says whether the state still fits.
    pub(crate) fn finish(&mut self) -> bool {
        for at in 0..self.writes.len() {
            if let (Key::Listed(item, seller), Value::Count(0)) = self.writes[at] {
                self.set(Key::Listing(item, seller), Value::Nothing);
            }
        }
        let growth = self.growth();
        if growth == 0 {
            return true;
        }
        let size = (self.state)(&Key::Size).count() + growth;
        self.set(Key::Size, Value::Count(size));
        growth < 0 || size <= (self.state)(&Key::Cap).count()
    }

    /// By how many bytes the writes so far change the state's size.
    pub(crate) fn growth(&self) -> i64 {
        let change = |(key, value): &(Key, Value)| {
            size::bytes(key, value) as i64 - size::bytes(key, &(self.state)(key)) as i64
        };
        self.writes.iter().map(change).sum()
    }

    fn use_reference(&mut self, key: Key) {
        let room = size::room_for_references(&self.get(&Key::Cap));
        self.require(self.get(&key).count() == 0, Reason::ReferenceUsed);
        self.require(self.get(&Key::References).count() < room, Reason::TooManyReferences);
        self.credit(key, 1);
        self.credit(Key::References, 1);
    }

    fn earn(&mut self, earner: Address, payment: Payment) {
        let Some(programme) = self.terms(Key::Programme(payment.payee)) else { return };
        self.require(programme.accepts(payment.ledger), Reason::MoneyNotAccepted);
        let points = (payment.amount / programme.price).saturating_mul(programme.amount).min(MAX_AMOUNT + 1);
        self.require(points <= MAX_AMOUNT, Reason::Overflow);
        self.shift(Key::Balance(payment.payee), Key::Balance(earner), points, Reason::InsufficientFunds);
    }

    fn buy_ticket(&mut self, step: &Step, payment: Payment) {
        let Some(event) = self.terms(Key::Event(step.asset)) else { return };
        self.pay(&event, step.amount, payment);
        self.require(!event.sale.is_closed, Reason::SaleClosed);
        self.take_seats(&event, step, step.from, event.price);
    }

    fn sell_ticket(&mut self, step: &Step, payment: Option<Payment>) {
        let Some(event) = self.terms(Key::Event(step.asset)) else { return };
        self.require(step.from == event.seller, Reason::NotOrganizer);
        self.require(step.price <= event.sale.peak.unwrap_or(event.price), Reason::WrongAmount);
        if let Some(payment) = payment {
            self.pay(&Terms { price: step.price, ..Terms::clone(&event) }, step.amount, payment);
        }
        self.take_seats(&event, step, step.to, step.price);
    }

    fn take_seats(&mut self, event: &Terms, step: &Step, buyer: Address, price: u64) {
        let Step { asset, amount, .. } = *step;
        self.move_seats(event, step, None, Some(buyer));
        self.check_reservations(step, buyer);
        self.set_notes(step, event.sale.records_prices.then_some(Note::Paid(price)));
        self.shift(Key::SeatsLeft(asset), Key::Tickets(asset, buyer), amount, Reason::SoldOut);
        self.keep_limit(event, Key::Tickets(asset, buyer));
    }

    fn give_ticket(&mut self, step: &Step) {
        let Step { from, to, asset, amount, .. } = *step;
        let Some(event) = self.terms(Key::Event(asset)) else { return };
        self.move_seats(&event, step, Some(from), Some(to));
        self.shift(Key::Tickets(asset, from), Key::Tickets(asset, to), amount, Reason::NotOwned);
        self.keep_limit(&event, Key::Tickets(asset, to));
    }

    fn keep_limit(&mut self, event: &Terms, tickets: Key) {
        let held = self.get(&tickets).count();
        self.require(event.sale.limit.is_none_or(|limit| held <= limit as i64), Reason::OverLimit);
    }

    fn refund_ticket(&mut self, step: &Step, payment: Payment) {
        let Step { from, to, asset, amount, .. } = *step;
        let Some(event) = self.terms(Key::Event(asset)) else { return };
        self.require(from == event.seller, Reason::NotOrganizer);
        let price = event.sale.peak.unwrap_or(event.price);
        let paid = |note| if let Some(Note::Paid(paid)) = note { paid } else { price };
        let sum = match step.seat {
            0 => price.saturating_mul(amount),
            _ => self.notes(step).into_iter().map(paid).sum(),
        };
        self.pay(&Terms { seller: to, price: sum, ..Terms::clone(&event) }, 1, payment);
        self.put_on_sale(&event, step, to);
    }

    /// Whether `step` is a refund that its ledger must veto: its holder has not signed, and would lose a seat that it had
    /// for nothing, or could be paid in another money.
    pub(crate) fn lacks_consent(&self, network: &Network, bundle: &Bundle, step: &Step) -> bool {
        if step.action != REFUND_TICKET || bundle.steps.iter().any(|it| it.from == step.to) {
            return false;
        }
        let Value::Terms(event) = self.get(&Key::Event(step.asset)) else { return false };
        let was_free = |seat| (self.state)(&Key::Note(step.asset, seat)) == Value::Note(Note::Paid(0).into());
        let is_money = |family: &&Name| {
            let mut ledgers = network.ledgers.iter().filter(|it| it.name.is_in_family(**family));
            ledgers.any(|it| ![kind::TICKETING, kind::MARKETPLACE].contains(&it.kind))
        };
        let mut monies = event.accepts.iter().filter(is_money);
        monies.next().is_some_and(|first| monies.any(|it| it != first)) || seats(step).any(was_free)
    }

    fn return_ticket(&mut self, step: &Step, payment: Option<Payment>) {
        let Some(event) = self.terms(Key::Event(step.asset)) else { return };
        if let Some(payment) = payment {
            let terms = Terms { seller: step.from, price: step.price, ..Terms::clone(&event) };
            self.pay(&terms, step.amount, payment);
        }
        self.put_on_sale(&event, step, step.from);
    }

    fn put_on_sale(&mut self, event: &Terms, step: &Step, holder: Address) {
        self.move_seats(event, step, Some(holder), None);
        self.set_notes(step, None);
        self.shift(
            Key::Tickets(step.asset, holder),
            Key::SeatsLeft(step.asset),
            step.amount,
            Reason::NotOwned,
        );
    }

    fn redeem_ticket(&mut self, step: &Step) {
        let Step { from, asset, amount, .. } = *step;
        let Some(event) = self.terms(Key::Event(asset)) else { return };
        self.move_seats(&event, step, Some(from), Some(from));
        self.set_notes(step, Some(Note::Redeemed));
        self.shift(Key::Tickets(asset, from), Key::Redeemed(asset, from), amount, Reason::NotOwned);
    }

    fn change_cart(&mut self, step: &Step, expires_at: u32) {
        let Some(event) = self.terms(Key::Event(step.asset)) else { return };
        self.require(step.from == event.seller, Reason::NotOrganizer);
        if step.action == RESERVE_SEATS {
            self.move_seats(&event, step, None, None);
            self.check_reservations(step, step.to);
            return self.set_notes(step, Some(Note::Reserved(step.to, expires_at)));
        }
        self.check_seats(&event, step);
        let is_in_cart = |note| matches!(note, Some(Note::Reserved(buyer, _)) if buyer == step.to);
        self.require(self.notes(step).into_iter().all(is_in_cart), Reason::NotOwned);
        self.set_notes(step, None);
    }

    fn check_reservations(&mut self, step: &Step, buyer: Address) {
        for note in self.notes(step) {
            if let Some(Note::Reserved(other, until_s)) = note
                && other != buyer
            {
                self.require(u64::from(until_s) * 1000 <= self.time_ms, Reason::SeatTaken);
                self.reservations_met.push(until_s);
            }
        }
    }

    fn notes(&self, step: &Step) -> Vec<Option<Note>> {
        let note = |value| if let Value::Note(note) = value { Some(*note) } else { None };
        seats(step).map(|seat| note(self.get(&Key::Note(step.asset, seat)))).collect()
    }

    fn set_notes(&mut self, step: &Step, note: Option<Note>) {
        for (seat, _) in seats(step).zip(self.notes(step)).filter(|&(_, before)| before != note) {
            self.set(Key::Note(step.asset, seat), note.map_or(Value::Nothing, |it| Value::Note(it.into())));
        }
    }

    fn manage_sale(&mut self, step: &Step) {
        let Some(mut event) = self.terms(Key::Event(step.asset)) else { return };
        self.require(step.from == event.seller, Reason::NotOrganizer);
        self.require(step.action != RECORD_PRICES || event.numbered, Reason::NoSuchSeat);
        let Terms { price, sale, .. } = Arc::make_mut(&mut event);
        match step.action {
            SET_PRICE => {
                (sale.peak, *price) = (sale.peak.or(Some(*price)).filter(|&it| it > step.price), step.price)
            }
            SET_LIMIT => sale.limit = (step.amount > 0).then_some(step.amount),
            RECORD_PRICES => sale.records_prices = true,
            action => sale.is_closed = action == CLOSE_SALE,
        }
        self.set(Key::Event(step.asset), Value::Terms(event));
    }

    fn buy_item(&mut self, step: &Step, payment: Payment) {
        let Step { from, to, asset, amount, .. } = *step;
        let Value::Terms(listing) = self.get(&Key::Listing(asset, to)) else {
            return self.require(false, Reason::SoldOut);
        };
        self.pay(&listing, amount, payment);
        self.shift(Key::Listed(asset, to), Key::Owned(asset, from), amount, Reason::SoldOut);
    }

    fn pay(&mut self, terms: &Terms, quantity: u64, payment: Payment) {
        self.require(payment.payee == terms.seller, Reason::WrongPayee);
        self.require(terms.accepts(payment.ledger), Reason::MoneyNotAccepted);
        self.require(terms.price.checked_mul(quantity) == Some(payment.amount), Reason::WrongAmount);
    }

    fn move_seats(&mut self, event: &Terms, step: &Step, from: Option<Address>, to: Option<Address>) {
        let [holder, next] = [from, to].map(|it| it.map_or(Value::Nothing, |who| Value::Owner(who.into())));
        let otherwise = if from.is_some() { Reason::NotOwned } else { Reason::SeatTaken };
        self.check_seats(event, step);
        self.require(from.is_none() || !self.notes(step).contains(&Some(Note::Redeemed)), Reason::Redeemed);
        for key in seats(step).map(|seat| Key::Seat(step.asset, seat)) {
            self.require(self.get(&key) == holder, otherwise);
            self.set(key, next.clone());
        }
    }

    fn check_seats(&mut self, event: &Terms, step: &Step) {
        let exist = event.numbered == (step.seat != 0) && seats(step).all(|seat| seat <= event.amount);
        self.require(exist, Reason::NoSuchSeat);
    }

    fn terms(&mut self, key: Key) -> Option<Arc<Terms>> {
        let terms = if let Value::Terms(terms) = self.get(&key) { Some(terms) } else { None };
        self.require(terms.is_some(), Reason::NotFound);
        terms
    }

    fn create(&mut self, key: Key, value: Value) {
        self.require(self.get(&key) == Value::Nothing, Reason::AlreadyExists);
        self.set(key, value);
    }

    fn shift(&mut self, from: Key, to: Key, amount: u64, if_short: Reason) {
        let left = self.get(&from).count().saturating_sub_unsigned(amount);
        self.require(left >= 0, if_short);
        self.set(from, Value::Count(left));
        self.credit(to, amount);
    }

    fn credit(&mut self, key: Key, amount: u64) {
        let total = self.get(&key).count().saturating_add_unsigned(amount);
        self.require(total <= MAX_AMOUNT as i64, Reason::Overflow);
        self.set(key, Value::Count(total));
    }

    fn require(&mut self, holds: bool, otherwise: Reason) {
        if !holds && !self.reasons.contains(&otherwise) {
            self.reasons.push(otherwise);
        }
    }

    fn get(&self, key: &Key) -> Value {
        let written = self.writes.iter().find(|(written, _)| written == key);
        written.map_or_else(|| (self.state)(key), |(_, value)| value.clone())
    }

    fn set(&mut self, key: Key, value: Value) {
        match self.writes.iter_mut().find(|(written, _)| *written == key) {
            Some(write) => write.1 = value,
            None => self.writes.push((key, value)),
        }
    }
}

fn terms_of(step: &Step) -> Value {
    let Step { from: seller, price, amount, .. } = *step;
    let numbered = step.action == CREATE_NUMBERED_EVENT;
    Value::Terms(Arc::new(Terms {
        seller,
        price,
        amount,
        numbered,
        accepts: step.accepts.clone(),
        sale: Sale::default(),
    }))
}

impl Terms {
    fn accepts(&self, ledger: Name) -> bool {
        let rest = |accepted: &Name| ledger.as_bytes().strip_prefix(accepted.as_bytes());
        self.accepts.iter().any(|accepted| matches!(rest(accepted), Some([] | [b'-', ..])))
    }
}
