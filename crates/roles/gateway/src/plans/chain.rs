//! Questions about blocks and certificates.

use std::sync::Arc;

use sb_client::{
    ApiError,
    api::{
        EncodedBlock, GetBlock, GetCertificate, GetEncodedBlock, GetHeader, GetPart, GetSettledCertificate,
        GetSettledRounds, GetSummaries, Head, Reply,
    },
};
use sb_group::{Request, Response};
use sb_protocol::{BYTES_PER_WEIGHT, Certificate, Name, Network, wire};

use super::{Heard, MISFIT, Plan, known_ledger, reply};

/// A unit of weight is encoded in fewer than 64 [pieces](wire::decode_within), and a block fits in one message.
const MAX_BLOCK_PIECES: usize = 64 * sb_host::MAX_MESSAGE_BYTES / BYTES_PER_WEIGHT;

fn ask_ledger(
    network: &Network,
    ledger: Name,
    request: Request,
    sequel: impl FnOnce(Heard) -> Result<Plan, ApiError> + Send + 'static,
) -> Result<Plan, ApiError> {
    Ok(Plan::ask(known_ledger(network, ledger)?.name, request, sequel))
}

pub(super) fn part(network: &Network, call: &GetPart) -> Result<Plan, ApiError> {
    ask_ledger(network, call.ledger, Request::Part(call.id), |heard| match heard? {
        Response::Part(status) => reply(Reply::GetPart(status)),
        _ => Err(MISFIT),
    })
}

pub(super) fn head(network: &Network, ledger: Name) -> Result<Plan, ApiError> {
    ask_ledger(network, ledger, Request::Header(None), |heard| {
        let (tip, open) = match heard {
            Ok(Response::Header(tip)) => (Some(tip), None),
            Ok(Response::OpenBlock { height, tip }) => (tip, Some(height)),
            Ok(_) => return Err(MISFIT),
            Err(ApiError::NotFound) => (None, None),
            Err(error) => return Err(error),
        };
        let (height, slot) = tip.map_or((0, 0), |tip| (tip.header.height, tip.header.slot));
        reply(Reply::GetHead(Head { height, slot, open }))
    })
}

pub(super) fn header(network: &Network, call: &GetHeader) -> Result<Plan, ApiError> {
    ask_ledger(network, call.ledger, Request::Header(Some(call.height)), |heard| match heard? {
        Response::Header(header) => reply(Reply::GetHeader(*header)),
        _ => Err(MISFIT),
    })
}

pub(super) fn block(network: &Network, call: &GetBlock) -> Result<Plan, ApiError> {
    ask_ledger(network, call.ledger, Request::Block(call.height), |heard| match heard? {
        Response::Block(bytes) => Plan::compute(bytes.len(), move || {
            wire::decode_within(&bytes, MAX_BLOCK_PIECES).map(Reply::GetBlock).or(Err(MISFIT))
        }),
        _ => Err(MISFIT),
    })
}

pub(super) fn encoded_block(network: &Network, call: &GetEncodedBlock) -> Result<Plan, ApiError> {
    ask_ledger(network, call.ledger, Request::Block(call.height), |heard| match heard? {
        // Many calls may share these bytes, and each gets a copy.
        Response::Block(bytes) => {
            Plan::compute(bytes.len(), move || Ok(Reply::GetEncodedBlock(EncodedBlock(bytes.into()))))
        }
        _ => Err(MISFIT),
    })
}

pub(super) fn summaries(network: &Network, call: &GetSummaries) -> Result<Plan, ApiError> {
    ask_ledger(network, call.ledger, Request::Summaries { from_height: call.from_height }, |heard| {
        match heard? {
            Response::Summaries(summaries) => reply(Reply::GetSummaries(summaries)),
            _ => Err(MISFIT),
        }
    })
}

pub(super) fn certificate(network: &Arc<Network>, call: &GetCertificate) -> Result<Plan, ApiError> {
    let GetCertificate { group, link: number, ledger } = *call;
    known_ledger(network, ledger)?;
    network
        .builder(group)
        .ok_or_else(|| ApiError::InvalidRequest(format!("there is no builder group {group:?}")))?;
    let network = network.clone();
    Ok(Plan::ask(group, Request::Certificate { number, ledger }, move |heard| {
        let Ok(Response::AskLedgerAt(height)) = heard else {
            return of_certificate(certificate_in(heard)?, |it| Ok(Reply::GetCertificate(it)));
        };
        Ok(Plan::ask(ledger, Request::SettledCertificate { height, group, disowned: false }, move |heard| {
            let certificate = certificate_in(heard)?;
            if (certificate.link.group, certificate.link.number, certificate.ledger)
                != (group, number, ledger)
            {
                return Err(ApiError::NotFound);
            }
            // The caller asked for the builder group's word, and a ledger may lie.
            of_certificate(certificate, move |certificate| {
                certificate.verify(&network).ok_or(MISFIT)?;
                Ok(Reply::GetCertificate(certificate))
            })
        }))
    }))
}

pub(super) fn settled_certificate(network: &Network, call: &GetSettledCertificate) -> Result<Plan, ApiError> {
    let GetSettledCertificate { group, height, ledger, disowned } = *call;
    ask_ledger(network, ledger, Request::SettledCertificate { height, group, disowned }, |heard| {
        of_certificate(certificate_in(heard)?, |it| Ok(Reply::GetSettledCertificate(it)))
    })
}

pub(super) fn settled_rounds(network: &Network, call: &GetSettledRounds) -> Result<Plan, ApiError> {
    let GetSettledRounds { group, height, ledger } = *call;
    ask_ledger(network, ledger, Request::SettledRounds { height, group }, |heard| {
        let Response::Rounds(rounds) = heard? else { return Err(MISFIT) };
        let bytes = rounds.iter().map(|round| size_of_val(round) + size_of_val(&round.parts[..])).sum();
        Plan::compute(bytes, move || Ok(Reply::GetSettledRounds(rounds)))
    })
}

/// Has `job` make the reply of a certificate, which is about as long as its parts.
pub(super) fn of_certificate(
    certificate: Certificate,
    job: impl FnOnce(Certificate) -> Result<Reply, ApiError> + Send + 'static,
) -> Result<Plan, ApiError> {
    Plan::compute(size_of_val(&certificate.parts[..]), move || job(certificate))
}

fn certificate_in(heard: Heard) -> Result<Certificate, ApiError> {
    let Response::Certificate(certificate) = heard? else { return Err(MISFIT) };
    Ok(*certificate)
}
