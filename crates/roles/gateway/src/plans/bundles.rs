//! Questions for a bundle's home.

use std::{collections::BTreeMap, sync::Arc};

use sb_client::{ApiError, Item, Report, api::Reply};
use sb_group::{CancelOutcome, NoStatus, Request, Response};
use sb_protocol::{
    Bundle, BundleId, Cancellation, CommitProof, Name, Network, PartProof, Receipt, Refusal, Status,
    sabotage::Bug,
};

use super::{Heard, MISFIT, Plan, known_home, reply};

pub(super) fn status(network: &Network, id: BundleId) -> Plan {
    reports(network, vec![id], |mut items| reply(Reply::GetStatus(items.pop().expect("one id").0?)))
}

pub(crate) fn status_for_wait(network: &Network, id: BundleId) -> Plan {
    reports(network, vec![id], |mut items| Ok(Plan::ForWait(items.pop().expect("one id").0)))
}

pub(super) fn statuses(network: &Network, ids: Vec<BundleId>) -> Plan {
    reports(network, ids, |items| reply(Reply::GetStatuses(items)))
}

fn reports(
    network: &Network,
    ids: Vec<BundleId>,
    then: impl FnOnce(Vec<Item<Report>>) -> Result<Plan, ApiError> + Send + 'static,
) -> Plan {
    let mut places_by_home = BTreeMap::<Name, Vec<usize>>::new();
    for (place, id) in ids.iter().enumerate() {
        network.home(id).into_iter().for_each(|home| places_by_home.entry(home).or_default().push(place));
    }
    let question = |(&home, places): (&Name, &Vec<usize>)| {
        (home, Request::Status { ids: places.iter().map(|&place| ids[place]).collect(), watch: false })
    };
    let questions = places_by_home.iter().map(question).collect();
    let sequel = move |heard: Vec<Heard>| {
        let homeless = |&id| {
            let unknown =
                Bug::UnknownWithoutHome.is_planted().then_some(Report { id, status: Status::Unknown });
            Item(unknown.ok_or(ApiError::UnknownHome))
        };
        let mut items: Vec<_> = ids.iter().map(homeless).collect();
        for (places, heard) in places_by_home.into_values().zip(heard) {
            for (index, &place) in places.iter().enumerate() {
                let status = match &heard {
                    Ok(Response::Statuses(statuses)) if statuses.len() == places.len() => {
                        statuses[index].map_err(error_of)
                    }
                    Ok(_) => Err(MISFIT),
                    Err(error) => Err(error.clone()),
                };
                items[place] = Item(status.map(|status| Report { id: ids[place], status }));
            }
        }
        then(items)
    };
    Plan::Ask(questions, Box::new(sequel))
}

pub(crate) fn error_of(why: NoStatus) -> ApiError {
    match why {
        NoStatus::NotItsHome => ApiError::UnknownHome,
        NoStatus::InDoubt => ApiError::InDoubt,
        NoStatus::Unavailable => ApiError::Unavailable,
    }
}

pub(super) fn cancel(network: &Network, cancellation: Cancellation) -> Result<Plan, ApiError> {
    let id = cancellation.id;
    let report = move |status| reply(Reply::Cancel(Report { id, status }));
    Ok(Plan::ask(known_home(network, &id)?, Request::Cancel(cancellation), move |heard| match heard {
        Ok(Response::Cancelled(CancelOutcome::Status(status))) => report(status),
        Ok(Response::Cancelled(CancelOutcome::NotSigner)) => Err(Refusal::BadSignature.into()),
        Ok(_) | Err(ApiError::Unavailable) => Err(ApiError::OutcomeUnknown),
        Err(error) => Err(error),
    }))
}

pub(super) fn place_proof(network: &Network, id: BundleId) -> Result<Plan, ApiError> {
    if id.single_on().is_none() {
        return Err(ApiError::InvalidRequest("this id is not that of a single: use sb_getReceipt".into()));
    }
    Ok(Plan::ask(known_home(network, &id)?, Request::Place(id), |heard| match heard? {
        Response::Place(proof) => reply(Reply::GetPlaceProof(*proof)),
        _ => Err(MISFIT),
    }))
}

pub(super) fn receipt(network: &Arc<Network>, id: BundleId) -> Result<Plan, ApiError> {
    let home = known_home(network, &id)?;
    if id.single_on().is_some() {
        return Ok(part_proofs(id, &[home], None, Vec::new()));
    }
    let network = network.clone();
    Ok(Plan::ask(home, Request::CommitProof(id), move |heard| {
        let (ledgers, commit, kept) = match heard? {
            Response::CommitProof(proof) => (proof.0, proof.1, Vec::new()),
            Response::LateProof(proof) => *proof,
            Response::CommittedInLostLink => return Ok(receipt_from_ledgers(&network, home, id)),
            _ => return Err(MISFIT),
        };
        ledgers.iter().try_for_each(|&ledger| network.ledger(ledger).map(drop).ok_or(MISFIT))?;
        Ok(part_proofs(id, &ledgers, Some(commit), kept))
    }))
}

/// The bundle's home has lost its link. Any of its ledgers can say which they are, and the first that has not lost it too
/// has the certificate. If all have, the first has the one by which its part was restored.
fn receipt_from_ledgers(network: &Arc<Network>, group: Name, id: BundleId) -> Plan {
    let (names, network): (Vec<_>, _) = (network.ledgers.iter().map(|it| it.name).collect(), network.clone());
    let questions = names.iter().map(|&ledger| (ledger, Request::PartProof(id))).collect();
    let sequel = move |heard: Vec<Heard>| {
        let heard: BTreeMap<_, _> = names.into_iter().zip(heard).collect();
        let is_its_body = |body: &Bundle| !body.steps.is_empty() && body.id(&network) == Some(id);
        let proof_of = |ledger: &Name| match heard.get(ledger) {
            Some(Ok(Response::PartProof(proof))) if is_its_body(&proof.0) => Ok(&**proof),
            // An overridden ledger may lack its part for good, so asking again is no use.
            Some(Err(error @ (ApiError::Pruned | ApiError::NotFound))) => Err(error.clone()),
            _ => Err(MISFIT),
        };
        let none_has_it = heard.values().all(|it| matches!(it, Err(ApiError::Pruned | ApiError::NotFound)));
        let is_pruned = heard.values().any(|it| matches!(it, Err(ApiError::Pruned)));
        let gone = if is_pruned { ApiError::Pruned } else { ApiError::NotFound };
        let found = heard.keys().find_map(|ledger| proof_of(ledger).ok());
        let bundle = found.ok_or(if none_has_it { gone } else { MISFIT })?.0.clone();
        let ledgers = bundle.ledgers();
        let parts: Vec<_> =
            ledgers.iter().map(|it| Ok(proof_of(it)?.1.clone())).collect::<Result<_, ApiError>>()?;
        let place = parts.iter().position(|part| !part.is_in_own_section(&id));
        let request = place.map_or(Request::RestoredBy(id), |place| Request::SettledCertificate {
            height: parts[place].block.header.height,
            group,
            disowned: false,
        });
        Ok(Plan::ask(ledgers[place.unwrap_or(0)], request, move |heard| {
            let Response::Certificate(certificate) = heard? else { return Err(MISFIT) };
            super::chain::of_certificate(*certificate, move |certificate| {
                let commit = Some(CommitProof::of(&certificate, id).ok_or(MISFIT)?);
                Ok(Reply::GetReceipt(Receipt { bundle, parts, commit }))
            })
        }))
    };
    Plan::Ask(questions, Box::new(sequel))
}

/// If one ledger has settled the bundle late, its home has `kept` the proofs that the others may have pruned.
fn part_proofs(
    id: BundleId,
    ledgers: &[Name],
    commit: Option<CommitProof>,
    kept: Vec<Option<PartProof>>,
) -> Plan {
    let sequel = |heard: Vec<Heard>| {
        let (mut bundle, mut parts) = (None, Vec::new());
        let mut kept = kept.into_iter();
        for heard in heard {
            match (heard, kept.next().flatten()) {
                (Err(ApiError::Pruned), Some(proof)) => parts.push(proof),
                (heard, _) => {
                    let Response::PartProof(proof) = heard? else { return Err(MISFIT) };
                    bundle = Some(proof.0);
                    parts.push(proof.1);
                }
            }
        }
        let lacking = if parts.is_empty() { MISFIT } else { ApiError::Pruned };
        reply(Reply::GetReceipt(Receipt { bundle: bundle.ok_or(lacking)?, parts, commit }))
    };
    Plan::Ask(ledgers.iter().map(|&ledger| (ledger, Request::PartProof(id))).collect(), Box::new(sequel))
}
