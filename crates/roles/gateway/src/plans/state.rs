//! Questions about a ledger's state.

use std::collections::BTreeMap;

use sb_client::{
    ApiError,
    api::{
        Event, GetBalance, GetEvent, GetItems, GetListing, GetSeatOwner, GetTickets, GetValues, Hex, Listing,
        MayCreate, Reading, Reply, Simulation, Value,
    },
};
use sb_execution::{
    Authority, Footprint, Key, Verdict, View,
    kinds::{self, Marketplace, Money, Terms, Ticketing},
};
use sb_group::{Request, Response};
use sb_protocol::{
    Bundle, Failure, Name, Network, Reason,
    action::{
        ANYONE,
        kind::{LOYALTY, MARKETPLACE, PAYMENTS, TICKETING},
    },
    wire,
};
use serde::de::DeserializeOwned;

use super::{Heard, LedgerTimes, MISFIT, Plan, known_ledger, reply};
use crate::GatewayConfig;

pub(super) fn balance(network: &Network, call: &GetBalance) -> Result<Plan, ApiError> {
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
        |it| cell(&it[0]),
        Reply::GetSeatOwner,
    ))
}

pub(super) fn event(network: &Network, call: &GetEvent) -> Result<Plan, ApiError> {
    let ledger = of_kind(network, call.ledger, &[TICKETING])?;
    let read = |values: Vec<Value>| {
        let Some(event) = cell::<kinds::Event>(&values[0])? else { return Ok(None) };
        let (refund_price, seats_left) = (event.refund_price(), counter(&values[1])?);
        let kinds::Event { terms, seats, numbered, sale } = event;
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

pub(super) fn may_create(network: &Network, call: &MayCreate) -> Result<Plan, ApiError> {
    let keys = [ANYONE, call.account].map(Authority::grant).into();
    let read = |grants: Vec<Value>| Ok(cell::<bool>(&grants[0])?.or(cell(&grants[1])?).is_some());
    Ok(look(known_ledger(network, call.ledger)?.name, keys, read, Reply::MayCreate))
}

pub(super) fn values(network: &Network, call: &GetValues) -> Result<Plan, ApiError> {
    let keys: Result<Vec<_>, _> = call.keys.iter().map(|key| key.0.as_slice().try_into().map(Key)).collect();
    let mut keys =
        keys.map_err(|_| ApiError::InvalidRequest(format!("a key has {} bytes", size_of::<Key>())))?;
    // An open part that may empty a listing holds only its counter.
    let count = keys.len();
    keys.extend(keys.iter().filter_map(Marketplace::counter_of).collect::<Vec<_>>());
    let asked_for = move |values: Vec<Value>| Ok(values.into_iter().take(count).collect());
    Ok(look(known_ledger(network, call.ledger)?.name, keys, asked_for, Reply::GetValues))
}

/// One surely failing step settles the matter, whatever the other ledgers say or cannot say.
pub(super) fn simulate(config: &GatewayConfig, bundle: Bundle) -> Result<Plan, ApiError> {
    bundle.check_form(&config.network)?;
    config.rulebook.check(&config.network, &bundle)?;
    let expiry_ms = u64::from(bundle.expires_at) * 1000;
    let part = |ledger| {
        let rules = config.rulebook.of(&config.network, ledger).expect("the bundle was checked").clone();
        let mut footprint = Footprint::default();
        (ledger, footprint.add(&*rules, &bundle, ledger), footprint, rules)
    };
    let parts: Vec<_> = bundle.ledgers().into_iter().map(part).collect();
    let look = |footprint: &Footprint| Request::Look { keys: footprint.keys().to_vec(), patient: true };
    let questions = parts.iter().map(|(ledger, _, footprint, _)| (*ledger, look(footprint))).collect();
    let judge = move |heard: Vec<Heard>, time_ms: &LedgerTimes<'_>| {
        let (mut as_of, mut failures, mut trouble) = (BTreeMap::new(), Vec::new(), None);
        for ((ledger, keys, footprint, rules), heard) in parts.into_iter().zip(heard) {
            let verdict = heard.and_then(|response| {
                let Response::Seen { as_of: point, views, .. } = response else { return Err(MISFIT) };
                as_of.insert(ledger, point);
                if time_ms(ledger).ok_or(ApiError::Unavailable)? > expiry_ms {
                    return Ok(Verdict::No(Failure::whole(Reason::Expired)));
                }
                Ok(footprint.fill(views).ok_or(MISFIT)?.run(&*rules, &bundle, ledger, keys))
            });
            match verdict {
                Ok(Verdict::Yes(_)) => {}
                Ok(Verdict::No(failure)) => failures.push(failure),
                Ok(Verdict::Depends(_)) => trouble = Some(ApiError::InDoubt),
                Err(error) => trouble = Some(error),
            }
        }
        match (failures.into_iter().min_by_key(|failure| failure.step), trouble) {
            (None, Some(error)) => Err(error),
            (failure, _) => reply(Reply::Simulate(Simulation { failure, as_of })),
        }
    };
    let sequel = move |heard| Ok(Plan::Time(Box::new(move |time_ms| judge(heard, time_ms))));
    Ok(Plan::Ask(questions, Box::new(sequel)))
}

/// Another kind's rules may mean something else by the same keys.
fn of_kind(network: &Network, ledger: Name, kinds: &[Name]) -> Result<Name, ApiError> {
    match known_ledger(network, ledger)?.kind {
        kind if kinds.contains(&kind) => Ok(ledger),
        kind => Err(ApiError::InvalidRequest(format!("this method does not apply to a {kind} ledger"))),
    }
}

/// Reads `keys` at one point of the chain, or finds one of them in doubt.
fn look<T: 'static>(
    ledger: Name,
    keys: Vec<Key>,
    read: impl FnOnce(Vec<Value>) -> Result<T, ApiError> + Send + 'static,
    wrap: fn(Reading<T>) -> Reply,
) -> Plan {
    let count = keys.len();
    Plan::ask(ledger, Request::Look { keys, patient: true }, move |heard| match heard? {
        Response::Seen { as_of, views, .. } if views.len() == count => {
            let values = views.iter().map(certain).collect::<Option<_>>().ok_or(ApiError::InDoubt)?;
            reply(wrap(Reading { value: read(values)?, as_of }))
        }
        _ => Err(MISFIT),
    })
}

fn certain(view: &View) -> Option<Value> {
    view.is_certain().then(|| match view {
        View::Counter(range) => Value::Counter(range.low),
        View::Cell(cell) => Value::Cell(Hex(cell.value.to_vec())),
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
