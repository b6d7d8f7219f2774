//! Carries out a call of one of Ethereum's methods.
//!
//! A contract decides how much it returns or logs. So most reads are first made as short ones, and again as long ones,
//! which take turns, if the ledger finds the answer too long.

use std::time::Duration;

use jsonrpsee::types::ErrorObjectOwned;
use sb_client::{
    ApiError,
    api::{Reply, Request},
    eth::{self, EthCall, EthError, EthMethod},
};

use super::{
    arrival::Arrival,
    json_rpc::{Answer, Json},
    port::NO_ROOM,
    session::{Client, Patience},
};

/// ethers remembers a nonce for 250 ms. If a payment were confirmed sooner, the next would get the same nonce. An equal
/// one would then be the same transaction, and be confirmed without happening.
const MIN_SEND_TIME: Duration = Duration::from_millis(300);
/// How long a read that goes with a send waits for a leader. With slots of a second it outlasts the send, whose own
/// answer a tool then shows, and ends within the 10 s that viem allows.
const OUTAGE_PATIENCE: Duration = Duration::from_millis(7500);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Why a call has no result.
pub(super) enum CallError {
    Api(ApiError),
    Eth(EthError),
}

impl CallError {
    pub(super) fn into_object(self, is_write: bool) -> ErrorObjectOwned {
        match self {
            Self::Api(error) => eth::error_object(error, is_write),
            Self::Eth(error) => error.into(),
        }
    }
}

impl From<EthError> for CallError {
    fn from(error: EthError) -> Self {
        Self::Eth(error)
    }
}

impl From<ApiError> for CallError {
    fn from(error: ApiError) -> Self {
        Self::Api(error)
    }
}

pub(super) async fn carry_out(client: &Client, call: Box<EthCall>, arrival: Arrival) -> Answer {
    let is_write = call.method.is_write();
    let answer = if is_write {
        send(client, *call, arrival).await
    } else if call.method.is_long_read() {
        result(client, *call, arrival, Patience::Clients).await
    } else if matches!(
        call.method,
        EthMethod::BlockNumber | EthMethod::Receipt(_) | EthMethod::Transaction(_)
    ) {
        Box::pin(read_patiently(client, *call, arrival)).await
    } else {
        read(client, *call, arrival, Patience::Clients).await
    };
    answer.map_err(|error| error.into_object(is_write))
}

async fn send(client: &Client, call: EthCall, arrival: Arrival) -> Result<Json, CallError> {
    let arrived_at = arrival.at;
    // An error in place of its answer would say that it had done nothing, so that always has room.
    let result = result(client, call, arrival, Patience::Clients).await?;
    tokio::time::sleep(MIN_SEND_TIME.saturating_sub(arrived_at.elapsed())).await;
    Ok(result)
}

/// For the reads that stock tools make beside a send or just after it, and whose failure they report as the send's.
pub(super) async fn read_patiently(
    client: &Client,
    call: EthCall,
    arrival: Arrival,
) -> Result<Json, CallError> {
    let arrived_at = arrival.at;
    let is_final = |answer: &Result<Json, CallError>| {
        !matches!(answer, Err(CallError::Api(ApiError::Unavailable)))
            || arrived_at.elapsed() >= OUTAGE_PATIENCE
    };
    let first = read(client, call.clone(), arrival, Patience::Clients).await;
    if is_final(&first) {
        return first;
    }
    let retries = async {
        loop {
            tokio::time::sleep(RETRY_PAUSE).await;
            // As the client's own call, each failure would count as progress of its connection.
            let answer = read(client, call.clone(), Arrival::now(), Patience::Own).await;
            if is_final(&answer) {
                return answer;
            }
        }
    };
    client.wait_for(Box::pin(retries)).await.unwrap_or(first)
}

async fn read(
    client: &Client,
    call: EthCall,
    arrival: Arrival,
    patience: Patience,
) -> Result<Json, CallError> {
    match result(client, call.clone(), arrival, patience).await {
        Ok(result) => Ok(client.check_room_for(&result).map(|()| result)?),
        Err(CallError::Eth(error)) => {
            ErrorObjectOwned::from(error.clone())
                .data()
                .map_or(Ok(()), |data| client.check_room_for(data))?;
            Err(CallError::Eth(error))
        }
        Err(CallError::Api(ApiError::OverLimit(why))) if why != NO_ROOM => {
            let call = EthCall { ledger: call.ledger, method: EthMethod::AtLength(call.method.into()) };
            result(client, call, Arrival::now(), patience).await
        }
        Err(error) => Err(error),
    }
}

pub(super) async fn result(
    client: &Client,
    call: EthCall,
    arrival: Arrival,
    patience: Patience,
) -> Result<Json, CallError> {
    client.result(Request::Eth(call).into(), arrival, (patience, false), result_in).await
}

fn result_in(reply: Reply) -> Result<Reply, CallError> {
    if let Reply::Eth(Err(error)) = reply { Err(error.into()) } else { Ok(reply) }
}
