//! What is wrong with a bundle whatever the state and the time.

use sb_protocol::{
    Address, Bundle, Name, Network, Step,
    action::{
        BECOME_ISSUER, BUY_ITEM, BUY_TICKET, CALL, CLOSE_SALE, CREATE_EVENT, CREATE_ITEM,
        CREATE_NUMBERED_EVENT, DELIST, EARN, EXPECT_LOG, GIVE_TICKET, GRANT, ISSUE, LIST, MAX_ADJACENT_SEATS,
        NAME_ISSUER, OPEN_SALE, RAW, RECORD_PRICES, REDEEM_TICKET, REFERENCE, REFUND_TICKET, RELEASE_SEATS,
        RESERVE_SEATS, RETURN_TICKET, REVOKE, RUN_PROGRAMME, SELL_TICKET, SET_CAP, SET_LIMIT, SET_PRICE,
        TRANSFER,
        kind::{EVM, LOYALTY, MARKETPLACE, PAYMENTS, TICKETING},
    },
};

use crate::Promise;

const TO: u8 = 1;
const ASSET: u8 = 2;
const SEAT: u8 = 4;
const PAYMENT: u8 = 8;
const PRICE: u8 = 16;
const ACCEPTS: u8 = 32;
const DATA: u8 = 64;
const TERMS: u8 = PRICE | ACCEPTS;

/// Whether the model knows the rules of this kind of ledger.
pub(crate) fn is_built_in(kind: Name) -> bool {
    [PAYMENTS, LOYALTY, TICKETING, MARKETPLACE].contains(&kind)
}

/// Whether it is known which steps this kind of ledger takes.
pub(crate) fn has_known_form(kind: Name) -> bool {
    kind == EVM || is_built_in(kind)
}

/// The promise that would be broken if `bundle` were taken, and why. Signatures are not looked at.
pub(crate) fn defect(bundle: &Bundle, network: &Network) -> Option<(Promise, &'static str)> {
    // The nodes run `check_form` too, so the rules that matter most are stated again here.
    if uses_a_payment_twice(bundle) {
        return Some((Promise::Once, "uses one payment twice"));
    }
    if bundle.steps.iter().any(|step| step.is_reference() && !is_on_its_keeper(step, network)) {
        return Some((Promise::Once, "has a reference on another ledger than its keeper"));
    }
    if bundle.check_form(network).is_err()
        || bundle.ledgers().into_iter().any(|it| bundle.check_expected_logs(it).is_err())
    {
        return Some((Promise::Validity, "is malformed"));
    }
    let breaks_rules = |step: &Step| {
        network
            .ledger(step.ledger)
            .is_some_and(|ledger| has_known_form(ledger.kind) && !fits(step, ledger.kind))
    };
    bundle
        .steps
        .iter()
        .any(breaks_rules)
        .then_some((Promise::Validity, "has a step that its ledger does not know"))
}

fn uses_a_payment_twice(bundle: &Bundle) -> bool {
    let usage = |step: &Step| (step.payment, step.action == EARN);
    let mut paid = bundle.steps.iter().enumerate().filter(|(_, step)| step.payment != 0);
    paid.any(|(at, step)| bundle.steps[..at].iter().any(|earlier| usage(earlier) == usage(step)))
}

fn is_on_its_keeper(step: &Step, network: &Network) -> bool {
    match step.data.strip_prefix(b"@") {
        Some(rest) => matches!(rest.strip_prefix(step.ledger.as_bytes()), Some([b'/', ..])),
        None => {
            network.ledgers.iter().find(|it| is_built_in(it.kind)).is_some_and(|it| it.name == step.ledger)
        }
    }
}

fn fits(step: &Step, kind: Name) -> bool {
    let fields = match (kind, step.action) {
        (EVM, CALL) if step.payment != 0 => TO | DATA | PAYMENT,
        (EVM, CALL | RAW) => TO | DATA,
        (EVM, EXPECT_LOG) if !step.data.is_empty() => TO | DATA,
        (PAYMENTS | LOYALTY, TRANSFER | ISSUE) | (EVM, TRANSFER) => TO,
        (PAYMENTS | LOYALTY, RUN_PROGRAMME) => TERMS,
        (PAYMENTS | LOYALTY, EARN) => PAYMENT,
        (TICKETING, CREATE_EVENT | CREATE_NUMBERED_EVENT) | (MARKETPLACE, LIST) => ASSET | TERMS,
        (TICKETING, BUY_TICKET) => ASSET | SEAT | PAYMENT,
        (TICKETING, SELL_TICKET) if step.price != 0 => TO | ASSET | SEAT | PRICE | PAYMENT,
        (TICKETING, GIVE_TICKET | SELL_TICKET) => TO | ASSET | SEAT,
        (TICKETING, REFUND_TICKET) => TO | ASSET | SEAT | PAYMENT,
        (TICKETING, RETURN_TICKET) if step.price != 0 => ASSET | SEAT | PRICE | PAYMENT,
        (TICKETING, RETURN_TICKET | REDEEM_TICKET) => ASSET | SEAT,
        (TICKETING, RESERVE_SEATS | RELEASE_SEATS) if step.seat != 0 => TO | ASSET | SEAT,
        (TICKETING, SET_PRICE) => ASSET | PRICE,
        (TICKETING, SET_LIMIT | CLOSE_SALE | OPEN_SALE | RECORD_PRICES)
        | (MARKETPLACE, CREATE_ITEM | DELIST) => ASSET,
        (MARKETPLACE, BUY_ITEM) => TO | ASSET | PAYMENT,
        (_, REFERENCE) if kind != EVM && !step.data.is_empty() => DATA,
        (_, GRANT | REVOKE | NAME_ISSUER) => TO,
        (_, SET_CAP | BECOME_ISSUER) => 0,
        _ => return false,
    };
    let uses = |field: u8| fields & field != 0;
    (uses(TO) || step.to == Address::default())
        && (uses(DATA) || step.data.is_empty())
        && (uses(ASSET) || step.asset.is_empty())
        && (step.seat == 0 || uses(SEAT) && step.amount <= MAX_ADJACENT_SEATS)
        && uses(PAYMENT) == (step.payment != 0)
        && uses(PRICE) == (step.price != 0)
        && uses(ACCEPTS) != step.accepts.is_empty()
        && match step.action {
            GRANT | REVOKE | NAME_ISSUER | BECOME_ISSUER | SET_PRICE | CLOSE_SALE | OPEN_SALE | RAW
            | RECORD_PRICES | REFERENCE | EXPECT_LOG => step.amount == 0,
            EARN | SET_LIMIT | CALL => true,
            _ => step.amount != 0,
        }
}
