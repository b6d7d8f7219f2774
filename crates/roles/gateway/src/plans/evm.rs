//! The `sb_` methods on an EVM ledger. It has no keys to read, so it works the answers out itself.

use sb_client::{
    ApiError,
    api::{GetBalance, Reading, Reply},
};
use sb_eth::{Answer, Query, Simulation, Unanswerable, to_eth};
use sb_group::{Request, Response};
use sb_protocol::{AsOf, Bundle, MAX_AMOUNT, Name};

use super::{MISFIT, Plan, reply};
use crate::eth::{answer_in, request};

pub(super) fn balance(call: &GetBalance) -> Plan {
    let (ledger, query) = (call.ledger, Query::MoneyBalance { account: to_eth(call.account) });
    Plan::ask(ledger, request(&query), move |heard| match decode(heard?)? {
        (as_of, Answer::Word(balance)) => {
            let value =
                u64::try_from(balance).ok().filter(|&value| value <= MAX_AMOUNT).ok_or_else(|| {
                    ApiError::InvalidRequest(format!(
                        "this balance is above 2^53 - 1: use eth_call at /eth/{ledger}"
                    ))
                })?;
            reply(Reply::GetBalance(Reading { value, as_of }))
        }
        (_, Answer::Unanswerable(Unanswerable::NoMoney)) => {
            Err(ApiError::InvalidRequest(format!("{ledger} has no token as its money")))
        }
        _ => Err(MISFIT),
    })
}

/// Asks a ledger what would become of its part.
pub(super) fn simulation_request(bundle: &Bundle) -> Request {
    request(&Query::Simulate { bundle: bundle.clone() })
}

/// The answer to that. A ledger is believed only about its own steps.
pub(super) fn simulation(
    bundle: &Bundle,
    ledger: Name,
    response: Response,
) -> Result<(AsOf, Simulation), ApiError> {
    let (as_of, answer) = decode(response)?;
    let simulation = answer.into_simulation().ok_or(MISFIT)?;
    let is_own = simulation.failure.is_none_or(|failure| {
        failure.ledger == Some(ledger) && bundle.part(ledger).any(|(number, _)| failure.step == Some(number))
    });
    is_own.then_some((as_of, simulation)).ok_or(MISFIT)
}

fn decode(response: Response) -> Result<(AsOf, Answer), ApiError> {
    let Response::Queried { as_of, .. } = response else { return Err(MISFIT) };
    Ok((as_of, answer_in(Ok(response))?))
}
