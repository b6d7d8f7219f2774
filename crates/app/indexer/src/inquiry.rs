//! Finds out whether missing parts are only late, and gathers the proof if they are not.
//!
//! A ledger never calls an open part absent (rule 6). So a part that is absent, after another part of its bundle was
//! seen in a settled block, is split. No timeout decides that.

use sb_client::{ApiError, Client, api};
use sb_protocol::{Certificate, LinkAt, Name, Network, PartStatus};

use crate::api::Split;
use crate::cut::Missing;

/// The split that keeps `missing` from `ledger`, if there is one.
pub(crate) async fn inquire(
    client: &Client,
    network: &Network,
    ledger: Name,
    missing: Missing,
) -> Result<Option<Split>, ApiError> {
    let Missing { block, ids: suspects } = missing;
    let (header, home) = (&block.header, suspects.first().and_then(|id| network.home(id)));
    let mut ids = Vec::new();
    for id in suspects.into_iter().filter(|id| network.home(id) == home) {
        match client.call(api::GetPart { ledger, id }).await? {
            PartStatus::Absent => ids.push(id),
            _ => break,
        }
    }
    // A restore takes whole bundles away, and then the block that was read before it is gone too.
    let again = api::GetHeader { ledger: header.ledger, height: header.height };
    if ids.is_empty() || client.call(again).await?.hash != block.hash {
        return Ok(None);
    }

    let mut certificates = Vec::new();
    if let Some((link, _)) = home.and_then(|home| header.link_of(home)) {
        certificates = settled_by(client, header.ledger, link).await?;
        if let Some(link) = if_kept(find_link(client, ledger, link).await)?.flatten() {
            certificates.extend(settled_by(client, ledger, link).await?);
        }
    }
    let is_contradicted =
        |one: &&Certificate| certificates.iter().any(|other| one.contradiction(other, network).is_some());
    let liar = certificates.iter().find(is_contradicted).map(|certificate| certificate.link.group);
    Ok(Some(Split { ids, block, missing_from: ledger, certificates, liar }))
}

/// Where `ledger` has sealed the same link. This searches by slot, so it can miss one near a step back of its time.
async fn find_link(client: &Client, ledger: Name, link: LinkAt) -> Result<Option<LinkAt>, ApiError> {
    let mut heights = 1..client.call(api::GetHead { ledger }).await?.height.saturating_add(1);
    while !heights.is_empty() {
        let height = heights.start.midpoint(heights.end);
        match if_kept(client.call(api::GetHeader { ledger, height }).await)?.map(|signed| signed.header) {
            Some(header) if header.slot == link.slot => {
                return Ok(header.link_of(link.group).map(|(at, _)| at).filter(|at| at.is_same_link(&link)));
            }
            Some(header) if header.slot > link.slot => heights.end = height,
            _ => heights.start = height + 1,
        }
    }
    Ok(None)
}

async fn settled_by(client: &Client, ledger: Name, link: LinkAt) -> Result<Vec<Certificate>, ApiError> {
    let (LinkAt { group, height, .. }, mut certificates) = (link, Vec::new());
    for disowned in [false, true] {
        let call = api::GetSettledCertificate { group, height, ledger, disowned };
        certificates.extend(if_kept(client.call(call).await)?);
    }
    Ok(certificates)
}

fn if_kept<T>(answer: Result<T, ApiError>) -> Result<Option<T>, ApiError> {
    match answer {
        Err(ApiError::NotFound | ApiError::Pruned) => Ok(None),
        answer => answer.map(Some),
    }
}
