//! How each read is answered: whom to ask what, and what to make of the answers.

mod bundles;
mod chain;
mod evm;
mod simulation;
mod state;

pub(crate) use bundles::{error_of, status_for_wait};
use sb_client::{
    ApiError, Report,
    api::{Reply, Request as Call},
};
use sb_group::{Request, Response};
use sb_protocol::{BundleId, LedgerInfo, Name, Network};
pub(crate) use simulation::simulate;

use crate::GatewayConfig;

/// A leader's answer, or why there is none.
pub(crate) type Heard = Result<Response, ApiError>;
/// Takes one answer for each question, in order.
pub(crate) type Sequel = Box<dyn FnOnce(Vec<Heard>) -> Result<Plan, ApiError> + Send>;
/// A ledger's time in milliseconds, if its leader is being heard.
pub(crate) type LedgerTimes<'a> = dyn Fn(Name) -> Option<u64> + 'a;
pub(crate) type TimedSequel = Box<dyn FnOnce(&LedgerTimes<'_>) -> Result<Plan, ApiError> + Send>;

/// A leader's answer that does not fit the question is as good as none.
pub(crate) const MISFIT: ApiError = ApiError::Unavailable;

/// A reply that is made of no more than this takes about as much memory as its call did.
const SHORT_ANSWER_BYTES: usize = 2 << 10;

/// The next step towards a reply.
pub(crate) enum Plan {
    Reply(Box<Reply>),
    /// Put these questions to these groups, all at once.
    Ask(Vec<(Name, Request)>, Sequel),
    /// Go on by the times that the ledgers' leaders have just told. The gateway's own clock may be wrong.
    Time(TimedSequel),
    /// Work that is too slow for the gateway's thread.
    Compute(Work),
    /// Give this status to the call's wait, if that has not ended meanwhile.
    ForWait(Result<Report, ApiError>),
}

/// All that is left to do for a call: making its reply of a leader's long answer, which other calls may share.
pub struct Work {
    bytes: usize,
    job: Box<dyn FnOnce() -> Result<Reply, ApiError> + Send>,
}

impl Work {
    /// The length of that answer. The time and the memory that the work takes are in proportion.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Does it. Any thread may.
    pub fn run(self) -> Result<Reply, ApiError> {
        (self.job)()
    }
}

/// The length of an answer that is still encoded.
pub(crate) fn encoded_bytes(heard: &Heard) -> usize {
    match heard {
        Ok(Response::Block(bytes) | Response::Queried { answer: bytes, .. }) => bytes.len(),
        _ => 0,
    }
}

impl Plan {
    /// Has `job` make the reply of an answer of so many `bytes`: at once if they are few.
    pub(crate) fn compute(
        bytes: usize,
        job: impl FnOnce() -> Result<Reply, ApiError> + Send + 'static,
    ) -> Result<Self, ApiError> {
        if bytes <= SHORT_ANSWER_BYTES {
            reply(job()?)
        } else {
            Ok(Self::Compute(Work { bytes, job: Box::new(job) }))
        }
    }

    pub(crate) fn ask(
        group: Name,
        request: Request,
        sequel: impl FnOnce(Heard) -> Result<Self, ApiError> + Send + 'static,
    ) -> Self {
        Self::Ask(vec![(group, request)], Box::new(|mut heard| sequel(heard.pop().expect("one answer"))))
    }
}

fn reply(reply: Reply) -> Result<Plan, ApiError> {
    Ok(Plan::Reply(Box::new(reply)))
}

pub(crate) fn known_ledger(network: &Network, name: Name) -> Result<&LedgerInfo, ApiError> {
    if network.departures.has_left(name) {
        return Err(ApiError::InvalidRequest(format!("{name} has left the network")));
    }
    network
        .ledger(name)
        .ok_or_else(|| ApiError::InvalidRequest(format!("this gateway knows no ledger {name:?}")))
}

/// A gateway cannot know that it has missed a new ledger, so an id with no home may well have been saved.
pub(crate) fn known_home(network: &Network, id: &BundleId) -> Result<Name, ApiError> {
    network.home(id).ok_or(ApiError::UnknownHome)
}

/// The first step for a call that needs nothing of the gateway's own state.
pub(crate) fn plan(config: &GatewayConfig, call: Call) -> Result<Plan, ApiError> {
    let network = &config.network;
    match call {
        Call::GetStatus(it) => Ok(bundles::status(network, it.id)),
        Call::GetStatuses(it) => Ok(bundles::statuses(network, it.ids)),
        Call::Cancel(it) => bundles::cancel(network, it.cancellation),
        Call::GetReceipt(it) => bundles::receipt(network, it.id),
        Call::GetPlaceProof(it) => bundles::place_proof(network, it.id),
        Call::GetBalance(it) => state::balance(network, &it),
        Call::GetTickets(it) => state::tickets(network, &it),
        Call::GetSeatOwner(it) => state::seat_owner(network, &it),
        Call::GetSeat(it) => state::seat(network, &it),
        Call::GetEvent(it) => state::event(network, &it),
        Call::GetItems(it) => state::items(network, &it),
        Call::GetListing(it) => state::listing(network, &it),
        Call::GetReference(it) => state::reference(network, &it),
        Call::MayCreate(it) => state::may_create(network, &it),
        Call::GetValues(it) => state::values(network, &it),
        Call::GetPart(it) => chain::part(network, &it),
        Call::GetHead(it) => chain::head(network, it.ledger),
        Call::GetHeader(it) => chain::header(network, &it),
        Call::GetBlock(it) => chain::block(network, &it),
        Call::GetEncodedBlock(it) => chain::encoded_block(network, &it),
        Call::GetSummaries(it) => chain::summaries(network, &it),
        Call::GetCertificate(it) => chain::certificate(network, &it),
        Call::GetSettledCertificate(it) => chain::settled_certificate(network, &it),
        Call::GetSettledRounds(it) => chain::settled_rounds(network, &it),
        Call::SendBundle(_)
        | Call::SendAndWait(_)
        | Call::SendBundles(_)
        | Call::WatchOutcomes(_)
        | Call::WaitForOutcome(_)
        | Call::WaitForHeight(_)
        | Call::Simulate(_)
        | Call::GetNetwork(_)
        | Call::GetHealth(_)
        | Call::GetTraffic(_)
        | Call::Eth(_)
        | Call::Ping(_) => unreachable!("the gateway answers these itself"),
    }
}
