//! The kinds of message that stories lose.

use sb_group::{Message, Request, Response};

pub(crate) fn request(message: Option<&Message>) -> Option<&Request> {
    if let Some(Message::Call { request, .. }) = message { Some(request) } else { None }
}

pub(crate) fn is_offer(message: Option<&Message>) -> bool {
    matches!(request(message), Some(Request::Offer { .. } | Request::Round { .. }))
}

pub(crate) fn is_vote(message: Option<&Message>) -> bool {
    matches!(message, Some(Message::Answer { response: Response::Vote { .. } | Response::RoundVote(_), .. }))
}

pub(crate) fn is_certificate(message: Option<&Message>) -> bool {
    matches!(request(message), Some(Request::Settle(_) | Request::End { .. }))
}

/// Whether it brings the decision on one round.
pub(crate) fn is_decision(message: Option<&Message>) -> bool {
    matches!(request(message), Some(Request::Settle(certificate)) if certificate.link.is_round())
}

pub(crate) fn is_end(message: Option<&Message>) -> bool {
    matches!(request(message), Some(Request::End { .. }))
}

pub(crate) fn is_witness_message(message: Option<&Message>) -> bool {
    matches!(message, Some(Message::WitnessMessage(_)))
}

pub(crate) fn is_read(message: Option<&Message>) -> bool {
    matches!(request(message), Some(Request::Read { .. }))
}
