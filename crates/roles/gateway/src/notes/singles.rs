//! What a ledger's answer or notice tells of singles.

use std::iter;

use sb_group::{CallEvent, CancelOutcome, NotedSingle, Request, Response};
use sb_protocol::{BundleId, PartStatus, Status};

/// The singles that `event` tells as saved or as final.
pub(super) fn told_by<T>(event: &CallEvent<T>) -> Vec<NotedSingle> {
    let mut singles = match event {
        CallEvent::Answer { request, response, .. } => in_answer(request, response),
        CallEvent::Outcomes { outcomes, .. } => {
            outcomes.iter().map(|&(id, status)| bare(id, status)).collect()
        }
        _ => Vec::new(),
    };
    singles.retain(|it| {
        it.id.single_on().is_some() && (it.status.is_final() || matches!(it.status, Status::Pending(_)))
    });
    singles
}

fn in_answer(request: &Request, response: &Response) -> Vec<NotedSingle> {
    match (request, response) {
        (
            Request::Save { bundles, .. },
            Response::Saved(verdicts) | Response::SavedAndRan { verdicts, .. },
        ) => iter::zip(bundles, verdicts)
            .filter_map(|(body, verdict)| {
                let &(id, status) = verdict.as_ref().ok()?;
                Some(NotedSingle { id, status, body: Some(body.clone()) })
            })
            .collect(),
        (Request::Status { ids, .. }, Response::Statuses(statuses)) => {
            iter::zip(ids, statuses).filter_map(|(&id, status)| Some(bare(id, status.ok()?))).collect()
        }
        (Request::Cancel(cancellation), &Response::Cancelled(CancelOutcome::Status(status))) => {
            vec![bare(cancellation.id, status)]
        }
        (&Request::Part(id), &Response::Part(PartStatus::Included { height })) => {
            vec![bare(id, Status::Applied { at: height })]
        }
        (&Request::PartProof(id), Response::PartProof(proof)) => {
            vec![bare(id, Status::Applied { at: proof.1.block.header.height })]
        }
        (&Request::Place(id), Response::Place(proof)) => {
            vec![bare(id, Status::Applied { at: proof.section.height })]
        }
        _ => Vec::new(),
    }
}

fn bare(id: BundleId, status: Status) -> NotedSingle {
    NotedSingle { id, status, body: None }
}
