//! Finds out whether missing parts are only late, and gathers the proof if they are not.
//!
//! A ledger never calls an open part absent (rule 6). So a part that is absent, after another part of its bundle was
//! seen in a settled block, is split. No timeout decides that.

use hashbrown::HashSet;
use sb_client::{ApiError, Client, api};
use sb_protocol::{
    BundleId, Certificate, Decision, LinkAt, Name, Network, PartStatus, RoundDecision, SignedHeader,
};

use crate::api::{Alarm, Split};
use crate::cut::{Missing, parts};
use crate::event::Event;

/// Why `missing` will never come from `ledger`, unless it is only late.
pub(crate) async fn inquire(
    client: &Client,
    network: &Network,
    ledger: Name,
    missing: Missing,
) -> anyhow::Result<Option<Event>> {
    let Missing { block, ids: suspects } = missing;
    let (header, home) = (&block.header, suspects.first().and_then(|id| network.home(id)));
    let mut ids = Vec::new();
    for id in suspects.into_iter().filter(|id| network.home(id) == home) {
        match client.call(api::GetPart { ledger, id }).await? {
            PartStatus::Absent => ids.push(id),
            _ => break,
        }
    }
    if ids.is_empty() {
        return Ok(None);
    }
    // A restore takes whole bundles away, and then the parts that were read before it are gone too.
    if !still_holds(client, &block, &ids.iter().copied().collect()).await? {
        return Ok(Some(Event::Outdated));
    }

    let (mut certificates, mut rounds) = (Vec::new(), Vec::new());
    if let Some((link, _)) = home.and_then(|home| header.link_of(home)) {
        certificates = settled_by(client, header.ledger, link).await?;
        if let Some(other) = if_kept(find_link(client, ledger, link).await)?.flatten() {
            rounds = split_round(client, network, [(header.ledger, link), (ledger, other)]).await?;
            // A ledger takes no end that goes against its rounds, and so may never have a certificate.
            if rounds.is_empty() {
                certificates.extend(settled_by(client, ledger, other).await?);
            }
        }
    }
    let is_contradicted =
        |one: &&Certificate| certificates.iter().any(|other| one.contradiction(other, network).is_some());
    let lied_about = certificates.iter().find(is_contradicted).map(|certificate| certificate.link);
    let liar = lied_about.or(rounds.first().map(|round| round.link)).map(|link| link.group);
    let split = Split { ids, block, missing_from: ledger, certificates, rounds, liar };
    Ok(Some(Event::Alarm(Alarm::Split(split.into()))))
}

/// The proof that a builder group has told `ledger` and another one different things in a round of the block at `height`.
/// A ledger takes no end that goes against its rounds, so the one that was lied to never finalizes that block.
pub(crate) async fn find_split_round(
    client: &Client,
    network: &Network,
    ledger: Name,
    height: u64,
) -> Result<Option<Split>, ApiError> {
    let own = client.call(api::GetHeader { ledger, height }).await?;
    let Some((link, _)) = own.header.links.first().and_then(|it| own.header.link_of(it.group)) else {
        return Ok(None);
    };
    let compare_with = async |other: Name| -> Result<Option<Split>, ApiError> {
        let Some(others) = find_link(client, other, link).await? else { return Ok(None) };
        let rounds = split_round(client, network, [(ledger, link), (other, others)]).await?;
        let decisions = Vec::from_iter(rounds.iter().cloned().filter_map(RoundDecision::into_certificate));
        let [ours, theirs] = &decisions[..] else { return Ok(None) };
        let lacks = |commits: &Certificate, voids: &Certificate| {
            let void: HashSet<_> = voids.ids(Decision::Void).collect();
            Vec::from_iter(commits.ids(Decision::Committed).filter(|id| void.contains(id)).copied())
        };
        let (ids, block, missing_from) = match lacks(theirs, ours) {
            ids if ids.is_empty() => (lacks(ours, theirs), own.clone(), other),
            ids => (ids, client.call(api::GetHeader { ledger: other, height: others.height }).await?, ledger),
        };
        Ok(Some(Split { ids, block, missing_from, certificates: Vec::new(), rounds, liar: Some(link.group) }))
    };
    let others = network.serving_ledgers().map(|it| it.name).filter(|&other| other != ledger);
    let found = futures_util::future::join_all(others.map(compare_with)).await;
    Ok(found.into_iter().find_map(|split| split.ok().flatten()))
}

/// Two decisions on one round that contradict each other, one from each of these ledgers, or none.
async fn split_round(
    client: &Client,
    network: &Network,
    links: [(Name, LinkAt); 2],
) -> Result<Vec<RoundDecision>, ApiError> {
    let mut settled = [Vec::new(), Vec::new()];
    for (rounds, (ledger, LinkAt { group, height, .. })) in settled.iter_mut().zip(links) {
        let decisions = match client.call(api::GetSettledRounds { group, height, ledger }).await {
            // The network's format, or the gateway's release, has no rounds.
            Err(ApiError::InvalidRequest(_)) => None,
            answer => if_kept(answer)?,
        };
        rounds.extend(decisions.into_iter().flatten().filter_map(RoundDecision::into_certificate));
    }
    let [ones, others] = &settled;
    let mut pairs = ones.iter().flat_map(|one| others.iter().map(move |other| [one, other]));
    let lie = pairs.find(|[one, other]| one.contradiction(other, network).is_some());
    Ok(lie.into_iter().flatten().cloned().filter_map(RoundDecision::of).collect())
}

/// Whether the block of `seal` is still in its chain with these parts. Its header alone stays the same if they are voided.
pub(crate) async fn still_holds(
    client: &Client,
    seal: &SignedHeader,
    ids: &HashSet<BundleId>,
) -> anyhow::Result<bool> {
    let (ledger, height) = (seal.header.ledger, seal.header.height);
    let block = client.call(api::GetEncodedBlock { ledger, height }).await?.decode()?;
    Ok(block.seal.hash == seal.hash && ids.is_subset(&parts(&block).map(|part| part.id).collect()))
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
