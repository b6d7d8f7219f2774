//! Ethereum's JSON-RPC for EVM ledgers. A read is one query of the ledger's leader, and a send is a single.

mod logs;
mod reads;
mod repeats;
mod sends;
mod views;

pub(crate) use reads::{answer_in, request};
pub(crate) use repeats::Inquiry;
use sb_client::{
    ApiError,
    api::Reply,
    eth::{EthCall, EthMethod, EthResult},
};
use sb_host::Host;
use sb_protocol::{Name, Network, action::kind};
pub(crate) use sends::RawSends;

use self::sends::{RawSend, Wanted};
use crate::{
    CallId, Gateway, Origin,
    plans::{Plan, known_ledger},
};

/// What a plan needs to know of an EVM ledger.
#[derive(Clone, Copy)]
struct Chain {
    ledger: Name,
    id: u64,
    slot_ms: u64,
    /// Whether its queries are to have room for an answer of any length.
    is_read_at_length: bool,
}

impl Chain {
    fn of(network: &Network, ledger: Name) -> Result<Self, ApiError> {
        if known_ledger(network, ledger)?.kind != kind::EVM {
            return Err(ApiError::InvalidRequest(format!("{ledger} is not an EVM ledger")));
        }
        Ok(Self {
            ledger,
            id: sb_eth::chain_id(network.name, ledger),
            slot_ms: network.slot_ms,
            is_read_at_length: false,
        })
    }
}

impl Gateway {
    pub(crate) fn start_eth(
        &mut self,
        host: &mut dyn Host,
        call: CallId,
        queued_ms: u64,
        origin: Origin,
        EthCall { ledger, method }: EthCall,
    ) -> Result<(), ApiError> {
        let chain = Chain::of(&self.config.network, ledger)?;
        let (transaction, wanted) = match method {
            EthMethod::Send(transaction) => (transaction, Wanted::Hash),
            EthMethod::SendForReceipt(transaction) => (transaction, Wanted::Receipt),
            read => {
                let plan = reads::plan(host, chain, read);
                self.pursue(host, call, origin, Ok(plan));
                return Ok(());
            }
        };
        let newest_cut = self.newest_cut_of(host, ledger);
        let send = RawSend { chain, origin, transaction, wanted, newest_cut, is_nonce_used: false };
        self.send_raw(host, call, queued_ms, send);
        Ok(())
    }
}

fn done(result: EthResult) -> Plan {
    Plan::Reply(Box::new(Reply::Eth(result)))
}
