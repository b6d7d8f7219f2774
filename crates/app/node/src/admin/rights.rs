//! What the operator may ask of a replica that belongs to another party.

use sb_protocol::NodeId;

use super::{Operation, Request};
use crate::OwnerCharter;

/// Refuses all but what the operator needs to run the network, and to carry out the `charter` on the replica `own`.
pub(super) fn check_operators_request(
    request: &Request,
    own: NodeId,
    charter: &OwnerCharter,
) -> Result<(), String> {
    let ledger = own.group;
    let by_charter = |is_agreed: bool, what: String| {
        is_agreed
            .then_some(())
            .ok_or(format!("charter {} of {ledger} does not let the operator {what}", charter.number))
    };
    match request {
        // A file is held to the charter. The archives have the log anyway. Only the owner can prepare a recovery.
        Request::Status
        | Request::Publish(_)
        | Request::Operate(Operation::Seed | Operation::ConfirmOverride) => Ok(()),
        &Request::Operate(Operation::AddMember(number)) => {
            by_charter(charter.wants(number), format!("add replica {number}"))
        }
        &Request::Operate(Operation::RemoveMember(number) | Operation::Ignore(number)) => {
            by_charter(charter.dropped.contains(&number), format!("remove replica {number}"))
        }
        Request::Operate(Operation::HandOver(None)) => {
            by_charter(charter.dropped.contains(&own.number), format!("take the lead from {own}"))
        }
        _ => Err(format!("{ledger} belongs to another party, and only its owner may ask that")),
    }
}
