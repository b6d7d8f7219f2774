//! Whether a group's answer is about what it was asked. All answers pass here before anyone acts on them.

use std::iter;

use sb_protocol::{BundleId, Network, Refusal, SignatureCode, SignedBundle, Status, eip712};

use crate::{Request, Response};

impl Response {
    /// Whether it can be an answer to `request`. It may still be untrue, but only of what was asked.
    pub(crate) fn fits(&self, request: &Request, network: &Network, code: SignatureCode) -> bool {
        match (request, self) {
            (Request::Save { bundles, .. }, Self::Saved(verdicts)) => {
                verdicts.len() == bundles.len() && has_true_ids(bundles, verdicts, network, code)
            }
            _ => true,
        }
    }
}

/// A gateway goes on to believe the group about each id that it says it has saved.
fn has_true_ids(
    bundles: &[SignedBundle],
    verdicts: &[Result<(BundleId, Status), Refusal>],
    network: &Network,
    code: SignatureCode,
) -> bool {
    let saved =
        iter::zip(bundles, verdicts).filter_map(|(it, verdict)| Some((&it.bundle, verdict.as_ref().ok()?.0)));
    let (bundles, ids): (Vec<_>, Vec<_>) = saved.unzip();
    let digests = eip712::bundle_digests(&bundles, code);
    iter::zip(bundles, &digests)
        .map(|(bundle, digest)| bundle.id_from(digest, network))
        .eq(ids.into_iter().map(Some))
}
