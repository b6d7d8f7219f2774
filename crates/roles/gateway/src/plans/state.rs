//! Questions about a ledger's state.

use sb_client::{
    ApiError,
    api::{
        Event, GetBalance, GetEvent, GetItems, GetListing, GetReference, GetSeat, GetSeatOwner, GetTickets,
        GetValues, Hex, Listing, MayCreate, Reading, Reply, Seat, Value,
    },
};
use sb_execution::{
    Authority, Key, References, View,
    kinds::{self, Marketplace, Money, Standing, Terms, Ticketing},
};
use sb_group::{Request, Response};
use sb_protocol::{
    Name, Network,
    action::{
        ANYONE,
        kind::{EVM, LOYALTY, MARKETPLACE, PAYMENTS, TICKETING},
    },
    wire,
};
use serde::de::DeserializeOwned;

use super::{MISFIT, Plan, evm, known_ledger, reply};

pub(super) fn balance(network: &Network, call: &GetBalance) -> Result<Plan, ApiError> {
    if known_ledger(network, call.ledger)?.kind == EVM {
        return Ok(evm::balance(call));
    }
    let ledger = of_kind(network, call.ledger, &[PAYMENTS, LOYALTY])?;
    Ok(look(ledger, vec![Money::balance(call.account)], |it| counter(&it[0]), Reply::GetBalance))
}

pub(super) fn tickets(network: &Network, call: &GetTickets) -> Result<Plan, ApiError> {
    let ledger = of_kind(network, call.ledger, &[TICKETING])?;
    Ok(look(
        ledger,
        vec![Ticketing::tickets(call.event, call.account)],
        |it| counter(&it[0]),
        Reply::GetTickets,
    ))
}

pub(super) fn seat_owner(network: &Network, call: &GetSeatOwner) -> Result<Plan, ApiError> {
    let ledger = of_kind(network, call.ledger, &[TICKETING])?;
    Ok(look(
        ledger,
        vec![Ticketing::seat(call.event, call.seat.into())],
        |it| Ok(cell::<kinds::Seat>(&it[0])?.and_then(|seat| seat.owner())),
        Reply::GetSeatOwner,
    ))
}

pub(super) fn seat(network: &Network, call: &GetSeat) -> Result<Plan, ApiError> {
    let (ledger, number) = (of_kind(network, call.ledger, &[TICKETING])?, u64::from(call.seat));
    let read = move |values: Vec<Value>| {
        let has_it = |event: &kinds::Event| event.numbered && (1..=event.seats).contains(&number);
        let Some(event) = cell(&values[0])?.filter(has_it) else { return Ok(None) };
        let Some(kinds::Seat { account, standing }) = cell(&values[1])? else { return Ok(Some(Seat::Free)) };
        Ok(Some(match standing {
            Standing::Lapsed { .. } => Seat::Free,
            Standing::Reserved { until_s } => Seat::Reserved { account, until: until_s },
            Standing::Sold { paid } => {
                Seat::Sold { account, paid, refund_price: paid.unwrap_or(event.refund_price()) }
            }
            Standing::Redeemed => Seat::Redeemed { account },
        }))
    };
    let keys = vec![Ticketing::event(call.event), Ticketing::seat(call.event, number)];
    Ok(look(ledger, keys, read, Reply::GetSeat))
}

pub(super) fn event(network: &Network, call: &GetEvent) -> Result<Plan, ApiError> {
    let ledger = of_kind(network, call.ledger, &[TICKETING])?;
    let read = |values: Vec<Value>| {
        let Some(event) = cell::<kinds::Event>(&values[0])? else { return Ok(None) };
        let (refund_price, seats_left) = (event.refund_price(), counter(&values[1])?);
        let kinds::Event { terms, seats, numbered, sale, records_prices } = event;
        let (closed, limit) = (sale.is_closed, Some(sale.limit).filter(|&limit| limit > 0));
        let Terms { payee: organizer, price, accepts } = terms;
        Ok(Some(Event {
            organizer,
            price,
            accepts,
            numbered,
            seats,
            seats_left,
            closed,
            limit,
            refund_price,
            records_prices,
        }))
    };
    Ok(look(
        ledger,
        vec![Ticketing::event(call.event), Ticketing::seats_left(call.event)],
        read,
        Reply::GetEvent,
    ))
}

pub(super) fn items(network: &Network, call: &GetItems) -> Result<Plan, ApiError> {
    let ledger = of_kind(network, call.ledger, &[MARKETPLACE])?;
    Ok(look(ledger, vec![Marketplace::owned(call.item, call.account)], |it| counter(&it[0]), Reply::GetItems))
}

pub(super) fn listing(network: &Network, call: &GetListing) -> Result<Plan, ApiError> {
    let ledger = of_kind(network, call.ledger, &[MARKETPLACE])?;
    let keys =
        vec![Marketplace::listing(call.item, call.seller), Marketplace::listed(call.item, call.seller)];
    let read = |values: Vec<Value>| {
        let Some(Terms { price, accepts, .. }) = cell(&values[0])? else { return Ok(None) };
        Ok(Some(Listing { price, accepts, items_left: counter(&values[1])? }))
    };
    Ok(look(ledger, keys, read, Reply::GetListing))
}

/// An open part holds only the counter, so that is read too.
pub(super) fn reference(network: &Network, call: &GetReference) -> Result<Plan, ApiError> {
    let keeper = call.reference.keeper(network).map_err(|bad| ApiError::InvalidRequest(bad.to_string()))?;
    let uses = References::uses(call.account, call.reference.as_str().as_bytes());
    let keys = vec![References::user(&uses), uses];
    Ok(look(with_keys(network, keeper)?, keys, |it| cell(&it[0]), Reply::GetReference))
}

pub(super) fn may_create(network: &Network, call: &MayCreate) -> Result<Plan, ApiError> {
    let keys = [ANYONE, call.account].map(Authority::grant).into();
    let read = |grants: Vec<Value>| Ok(cell::<bool>(&grants[0])?.or(cell(&grants[1])?).is_some());
    Ok(look(with_keys(network, call.ledger)?, keys, read, Reply::MayCreate))
}

pub(super) fn values(network: &Network, call: &GetValues) -> Result<Plan, ApiError> {
    let keys: Result<Vec<_>, _> = call.keys.iter().map(|key| key.0.as_slice().try_into().map(Key)).collect();
    let mut keys =
        keys.map_err(|_| ApiError::InvalidRequest(format!("a key has {} bytes", size_of::<Key>())))?;
    // An open part that may empty a listing, or use a reference, holds only its counter.
    let count = keys.len();
    let counter_of = |key| Marketplace::counter_of(key).or(References::used_by(key));
    keys.extend(keys.iter().filter_map(counter_of).collect::<Vec<_>>());
    let asked_for = move |values: Vec<Value>| Ok(values.into_iter().take(count).collect());
    Ok(look(with_keys(network, call.ledger)?, keys, asked_for, Reply::GetValues))
}

/// Another kind's rules may mean something else by the same keys.
fn of_kind(network: &Network, ledger: Name, kinds: &[Name]) -> Result<Name, ApiError> {
    match known_ledger(network, with_keys(network, ledger)?)?.kind {
        kind if kinds.contains(&kind) => Ok(ledger),
        kind => Err(ApiError::InvalidRequest(format!("this method does not apply to a {kind} ledger"))),
    }
}

fn with_keys(network: &Network, ledger: Name) -> Result<Name, ApiError> {
    match known_ledger(network, ledger)?.kind {
        EVM => Err(ApiError::InvalidRequest(format!(
            "this method does not apply to an EVM ledger: read its contracts with eth_call at /eth/{ledger}"
        ))),
        _ => Ok(ledger),
    }
}

/// Reads `keys` at one point of the chain, or finds one of them in doubt.
fn look<T: 'static>(
    ledger: Name,
    keys: Vec<Key>,
    read: impl FnOnce(Vec<Value>) -> Result<T, ApiError> + Send + 'static,
    wrap: fn(Reading<T>) -> Reply,
) -> Plan {
    Plan::ask(ledger, Request::Look { keys: keys.clone(), patient: true }, move |heard| match heard? {
        Response::Seen { as_of, views, .. } if views.len() == keys.len() => {
            let values =
                keys.iter().zip(&views).map(certain).collect::<Option<_>>().ok_or(ApiError::InDoubt)?;
            reply(wrap(Reading { value: read(values)?, as_of }))
        }
        _ => Err(MISFIT),
    })
}

fn certain((key, view): (&Key, &View)) -> Option<Value> {
    view.is_certain().then(|| match view {
        View::Counter(range) => Value::Counter(range.low),
        View::Cell(cell) => Value::Cell(Hex(kinds::Seat::without_end(key, cell.value.clone()).to_vec())),
    })
}

fn counter(value: &Value) -> Result<u64, ApiError> {
    match value {
        Value::Counter(count) => Ok(*count),
        Value::Cell(_) => Err(MISFIT),
    }
}

fn cell<T: DeserializeOwned>(value: &Value) -> Result<Option<T>, ApiError> {
    match value {
        Value::Cell(Hex(bytes)) if bytes.is_empty() => Ok(None),
        Value::Cell(Hex(bytes)) => wire::decode(bytes).map(Some).or(Err(MISFIT)),
        Value::Counter(_) => Err(MISFIT),
    }
}
