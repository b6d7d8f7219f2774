//! What a server needs to know of a call before it carries it out.

use sb_protocol::{MAX_STEPS, Name, SignedBundle, eip712, text};
use serde::{Deserialize, Deserializer, de::DeserializeSeed};

use super::{MAX_ITEMS, Method, Request, SendAndWait, SendBundle, SendBundles, Submission, bounded};

impl Request {
    /// How many bundles, ids or keys it has.
    pub fn items(&self) -> usize {
        match self {
            Self::SendBundles(it) => it.bundles.len(),
            Self::GetStatuses(it) => it.ids.len(),
            Self::WatchOutcomes(it) => it.ids.len(),
            Self::GetValues(it) => it.keys.len(),
            _ => 1,
        }
    }

    /// Whether it can change anything on a ledger.
    pub fn is_write(&self) -> bool {
        matches!(self, Self::SendBundle(_) | Self::SendAndWait(_) | Self::SendBundles(_) | Self::Cancel(_))
            || matches!(self, Self::Eth(it) if it.method.is_write())
    }

    /// Whether it may wait for an outcome or a block.
    pub fn is_wait(&self) -> bool {
        matches!(self, Self::SendAndWait(_) | Self::WaitForOutcome(_) | Self::WaitForHeight(_))
    }

    /// The group that it asks, if its result can be far longer than any request.
    pub fn long_read_of(&self) -> Option<Name> {
        match self {
            Self::GetBlock(it) => Some(it.ledger),
            Self::GetEncodedBlock(it) => Some(it.ledger),
            Self::Eth(it) if it.method.is_long_read() => Some(it.ledger),
            Self::GetCertificate(it) => Some(it.group),
            Self::GetSettledCertificate(it) => Some(it.ledger),
            Self::GetSettledRounds(it) => Some(it.ledger),
            _ => None,
        }
    }

    /// Works out the digests of the bundles that it sends. That needs no state, and costs more than all else that a
    /// gateway does for a bundle, so any thread may do it beforehand.
    pub fn digest_bundles(&mut self) {
        let submissions = match self {
            Self::SendBundle(SendBundle { bundle }) | Self::SendAndWait(SendAndWait { bundle, .. }) => {
                std::slice::from_mut(bundle)
            }
            Self::SendBundles(it) if it.bundles.len() <= MAX_ITEMS => &mut it.bundles[..],
            _ => return,
        };
        // One that is too large will be refused, and must not cost its size in hashes first.
        let is_small = |signed: &SignedBundle| {
            signed.bundle.steps.len() <= MAX_STEPS
                && signed.bundle.steps.iter().all(|step| step.accepts.len() <= MAX_STEPS)
        };
        for submission in submissions {
            match submission {
                Submission::Signed(signed, digest) if is_small(signed) => {
                    digest.0 = Some(eip712::bundle_digest(&signed.bundle))
                }
                _ => {}
            }
        }
    }
}

/// Reads the parameters of a send in one scan, and fails if any of its bundles is malformed. The methods' own types
/// scan each bundle twice, so that a malformed one does not fail its neighbours: read it again by those then.
#[derive(Debug, Clone, Copy)]
pub struct StrictSend(&'static str);

impl StrictSend {
    /// The reader for `method`, if that is a send.
    pub fn of(method: &str) -> Option<Self> {
        [SendBundle::NAME, SendAndWait::NAME, SendBundles::NAME]
            .into_iter()
            .find(|&it| it == method)
            .map(Self)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct One {
    bundle: SignedBundle,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Awaited {
    bundle: SignedBundle,
    #[serde(default, deserialize_with = "text::optional_number")]
    timeout_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Many {
    #[serde(deserialize_with = "bounded::items")]
    bundles: Vec<SignedBundle>,
    #[serde(default, deserialize_with = "text::optional_number")]
    notify: Option<u64>,
}

impl<'de> DeserializeSeed<'de> for StrictSend {
    type Value = Request;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<Request, D::Error> {
        Ok(match self.0 {
            SendBundle::NAME => SendBundle { bundle: One::deserialize(from)?.bundle.into() }.into(),
            SendAndWait::NAME => {
                let Awaited { bundle, timeout_ms } = Awaited::deserialize(from)?;
                SendAndWait { bundle: bundle.into(), timeout_ms }.into()
            }
            _ => {
                let Many { bundles, notify } = Many::deserialize(from)?;
                SendBundles { bundles: bundles.into_iter().map(Into::into).collect(), notify }.into()
            }
        })
    }
}
