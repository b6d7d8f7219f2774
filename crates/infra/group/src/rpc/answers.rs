//! What a caller checks of another group's answers and pulses, before anyone acts on them.

use std::collections::BTreeMap;

use sb_protocol::{MAX_AMOUNT, MAX_PARTS, Network, Pulse};

use crate::{Request, Response};

/// No chain gets this high, and every JSON reader holds it exactly.
const MAX_HEIGHT: u64 = MAX_AMOUNT;
/// Of a pulse's open links, the oldest so many of each builder group are kept.
const MAX_OPEN_LINKS: usize = 64;
/// Far more than any group has.
const MAX_REPLICAS: usize = 64;

impl Response {
    /// Whether it can be an answer to `request`. It may still be untrue, but only of what was asked.
    pub(crate) fn fits(&self, request: &Request, network: &Network) -> bool {
        match (request, self) {
            (Request::Save { bundles, .. }, Self::Saved(verdicts)) => verdicts.len() == bundles.len(),
            (Request::Save { bundles, .. }, Self::SavedAndRan { verdicts, ran }) => {
                verdicts.len() == bundles.len() && ran.len() == bundles.len()
            }
            (Request::Block(height), Self::Block(_)) => *height <= MAX_HEIGHT,
            (_, Self::Header(seal)) => seal.header.height <= MAX_HEIGHT,
            (_, Self::Base { base, .. } | Self::Checked { base, .. }) => base.height <= MAX_HEIGHT,
            (_, Self::CommitProof(proof)) => proof.0.len() <= MAX_PARTS,
            (_, Self::LateProof(proof)) => proof.0.len() <= MAX_PARTS && proof.0.len() == proof.2.len(),
            (_, Self::Places(places)) => places.ids.len() <= Request::MAX_LINK_WEIGHT,
            (_, Self::OpenLinks(shown)) => shown.links.len() <= MAX_OPEN_LINKS * network.builders.len(),
            _ => true,
        }
    }
}

/// Cuts a pulse down to what is worth keeping. Its numbers stay as they are, and may be anything.
pub(crate) fn trim(pulse: &mut Pulse, network: &Network) {
    let mut counts: BTreeMap<_, _> = network.builders.iter().map(|builder| (builder.name, 0)).collect();
    pulse.open.retain(|link| {
        counts.get_mut(&link.group).is_some_and(|count| {
            *count += 1;
            *count <= MAX_OPEN_LINKS
        })
    });
    pulse.open.shrink_to_fit();
    pulse.healthy.truncate(MAX_REPLICAS);
    pulse.healthy.shrink_to_fit();
}
