//! Who may ask what, and how much. Together these keep every message short enough to send, and the
//! work that it causes short enough for one turn of a node's thread.

use sb_execution::{Key, MAX_CELL_BYTES};
use sb_host::MAX_MESSAGE_BYTES;
use sb_protocol::{
    KEYS_PER_WEIGHT, MAX_AMOUNT, Network, NodeId, SignedBundle, sabotage::Bug, split_round_number, wire,
};

use crate::{Message, Request};

/// The most keys that a gateway reads at once. A cell counts twice, since it takes more to show.
/// A client may ask for 2,000 listings, each of which is read with its counter.
const MAX_GATEWAY_KEYS: usize = 6000;
/// The same for a builder, which reads a ledger's side of a whole link.
const MAX_BUILDER_KEYS: usize = Request::MAX_LINK_WEIGHT / 2 * KEYS_PER_WEIGHT;
// A cell is shown with its value, and with what an open part would write.
const _: () = assert!(MAX_BUILDER_KEYS / 2 * (2 * MAX_CELL_BYTES + 12) < MAX_MESSAGE_BYTES);

/// The most parts that all builder groups together offer a ledger in one slot.
const MAX_OFFERED_PARTS: usize = 1 << 20;
/// The most weight that a ledger keeps staged, for all builder groups together.
const MAX_STAGED_WEIGHT: usize = 1_200_000;

/// The most [pieces](wire::decode_within) in a gateway's message, and in anyone else's. The largest honest
/// ones are a batch to save, and the answer to a builder's read.
const MAX_GATEWAY_PIECES: usize = Request::MAX_BATCH_WEIGHT * 128;
const MAX_PIECES: usize = MAX_BUILDER_KEYS * 20;

impl Message {
    /// Decodes what `origin` has sent, unless it is larger than anything that it has reason to send.
    pub fn decode(bytes: &[u8], origin: NodeId) -> Result<Self, wire::Undecodable> {
        if Bug::LookWithoutBound.is_planted()
            && let Ok(Self::Call { serial, request, mark, shown }) = wire::decode(bytes)
            && matches!(*request, Request::Look { .. })
        {
            return Ok(Self::Call { serial, request, mark, shown });
        }
        wire::decode_within(bytes, if origin.is_gateway() { MAX_GATEWAY_PIECES } else { MAX_PIECES })
    }
}

impl Request {
    /// The most that the bundles of one [`Request::Save`] or [`Request::Stage`] may weigh.
    pub const MAX_BATCH_WEIGHT: usize = 4096;
    /// The most weight that a builder may have asked one ledger to stage, and has no answer for.
    pub const MAX_STAGING_WEIGHT: usize = 4 * Self::MAX_BATCH_WEIGHT;
    /// The most that the bundles of one link may weigh.
    pub const MAX_LINK_WEIGHT: usize = 1 << 18;
    /// A builder group with so many links open in a ledger's earlier blocks has all its parts put off until it settles one.
    pub const MAX_UNSETTLED_LINKS: usize = 4;
    /// The most ids in one [`Request::Status`], [`Request::Recall`] or [`Request::Stage`].
    pub const MAX_IDS: usize = 16_384;
    /// The longest question of a [`Request::Query`].
    pub const MAX_QUESTION_BYTES: usize = 1 << 18;

    /// How much weight a ledger keeps staged for each builder group, so that none crowds out another.
    pub fn staged_share(network: &Network) -> usize {
        MAX_STAGED_WEIGHT / network.builders.len().max(1)
    }

    /// Whether `caller`'s role may ask this, and the request is within its bounds.
    pub(crate) fn is_allowed_from(&self, caller: NodeId, network: &Network) -> bool {
        let (is_gateway, is_builder) = (caller.is_gateway(), network.builder(caller.group).is_some());
        match self {
            Self::Save { bundles, within_ms, senders, .. } => {
                is_gateway && is_one_batch(bundles) && within_ms.len().max(senders.len()) <= bundles.len()
            }
            Self::Status { ids, .. } => is_gateway && ids.len() <= Self::MAX_IDS,
            Self::Look { .. } if Bug::LookWithoutBound.is_planted() => true,
            Self::Look { keys, .. } if is_gateway => are_at_most(keys, MAX_GATEWAY_KEYS),
            Self::Watch { keys, .. } => is_gateway && are_at_most(keys, MAX_GATEWAY_KEYS),
            Self::Look { keys, .. } | Self::LookAhead { keys } | Self::Read { keys, .. } => {
                is_builder && are_at_most(keys, MAX_BUILDER_KEYS)
            }
            Self::Stage { bundles, forget } => {
                is_builder && is_one_batch(bundles) && forget.len() <= Self::MAX_IDS
            }
            Self::Rerun(parts) => {
                let weights = parts.iter().map(|(bundle, _)| bundle.weight().max(1));
                is_builder && weights.sum::<usize>() <= Self::MAX_BATCH_WEIGHT
            }
            Self::Check { ids, .. } | Self::Judge { ids, .. } | Self::JudgeAhead { ids } => {
                is_builder && ids.len() <= Self::MAX_LINK_WEIGHT
            }
            Self::Query { question, .. } | Self::WatchQuery { question, .. } => {
                is_gateway && question.len() <= Self::MAX_QUESTION_BYTES
            }
            Self::Recall(ids) => is_builder && ids.len() <= Self::MAX_IDS,
            // The number goes into a header, and every JSON reader must hold it exactly.
            Self::Offer { number, first, parts, .. } => {
                is_builder && *number <= MAX_AMOUNT && *first as usize + parts.len() <= max_parts(network)
            }
            Self::Settle(certificate) => is_builder && certificate.parts.len() <= Self::MAX_LINK_WEIGHT,
            Self::Round { number, parts, .. } => {
                is_builder && split_round_number(*number).is_some() && parts.len() <= max_parts(network)
            }
            Self::End { certificate, rounds } => {
                let in_rounds: usize = rounds.iter().map(|round| round.parts.len().max(1)).sum();
                is_builder && certificate.parts.len().max(in_rounds) <= MAX_OFFERED_PARTS
            }
            Self::Pass { .. } | Self::OpenLinks | Self::Tally(_) | Self::Places { .. } => is_builder,
            Self::LookSettled(_) | Self::QueryAwaiting { .. } => false,
            _ => is_gateway,
        }
    }
}

fn is_one_batch(bundles: &[SignedBundle]) -> bool {
    bundles.iter().map(|signed| signed.bundle.weight()).sum::<usize>() <= Request::MAX_BATCH_WEIGHT
}

fn are_at_most(keys: &[Key], most: usize) -> bool {
    keys.len() + keys.iter().filter(|key| key.is_cell()).count() <= most
}

/// The most parts in one builder group's candidate.
fn max_parts(network: &Network) -> usize {
    Request::MAX_LINK_WEIGHT.min(MAX_OFFERED_PARTS / network.builders.len())
}
