//! Carries out a call of one of Ethereum's methods.
//!
//! A contract decides how much it returns or logs. So most reads are first made as short ones, and again as long ones,
//! which take turns, if the ledger finds the answer too long.

use jsonrpsee::types::ErrorObjectOwned;
use sb_client::{
    ApiError,
    api::{Reply, Request},
    eth::{self, EthCall, EthMethod},
};

use super::{
    bridge::Arrival,
    json_rpc::{Answer, Json, json},
    session::{Client, Patience},
};

/// Why a call has no result.
enum CallError {
    Api(ApiError),
    Eth(ErrorObjectOwned),
}

impl From<ApiError> for CallError {
    fn from(error: ApiError) -> Self {
        Self::Api(error)
    }
}

pub(super) async fn carry_out(client: &Client, call: Box<EthCall>, arrival: Arrival) -> Answer {
    let answer = if call.method.is_write() {
        // An error in place of its answer would say that it had done nothing, so that always has room.
        call_short(client, *call, arrival).await
    } else if call.method.is_long_read() {
        read_long(client, *call, arrival).await
    } else {
        read(client, *call, arrival).await
    };
    answer.map_err(|error| match error {
        CallError::Api(error) => eth::error_object(error),
        CallError::Eth(error) => error,
    })
}

async fn read(client: &Client, call: EthCall, arrival: Arrival) -> Result<Json, CallError> {
    match call_short(client, call.clone(), arrival).await {
        Ok(result) => Ok(client.check_room_for(&result).map(|()| result)?),
        Err(CallError::Eth(error)) => {
            error.data().map_or(Ok(()), |data| client.check_room_for(data))?;
            Err(CallError::Eth(error))
        }
        Err(CallError::Api(ApiError::OverLimit(_))) => {
            let call = EthCall { ledger: call.ledger, method: EthMethod::AtLength(call.method.into()) };
            read_long(client, call, Arrival::now()).await
        }
        Err(error) => Err(error),
    }
}

async fn call_short(client: &Client, call: EthCall, arrival: Arrival) -> Result<Json, CallError> {
    let reply = client.call(Request::Eth(call).into(), arrival, Patience::Clients).await?;
    result_in(reply).map(|result| json(&result))
}

async fn read_long(client: &Client, call: EthCall, arrival: Arrival) -> Result<Json, CallError> {
    Box::pin(client.read_long(call.ledger, false, Request::Eth(call).into(), arrival, result_in)).await
}

fn result_in(reply: Reply) -> Result<Reply, CallError> {
    if let Reply::Eth(Err(error)) = reply { Err(CallError::Eth(error.into())) } else { Ok(reply) }
}
