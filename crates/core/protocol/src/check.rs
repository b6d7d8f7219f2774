//! The check of users' signatures.
//!
//! Every no comes from `libsecp256k1`'s recovery. A batch on hints, or the vector code, can only spare it the work
//! of saying yes, and only for a caller that asks for them. Digests and addresses are always the library's hashes.

use sb_signatures::{Claim, Finding, MIN_BATCH, Secret, SignatureCode, all_hold, keccak, note_vectors_erred};

use crate::{Address, CheckedBundle, Hash, Hint, Network, Refusal, SignedBundle, eip712, raw, sabotage::Bug};

/// How signatures are checked. By default `libsecp256k1` recovers the key of each.
#[derive(Debug, Clone, Copy, Default)]
pub struct Checks {
    /// What the vector code may do.
    pub vectors: Vectors,
    /// Whether signatures that come with hints are confirmed in one batch, instead of being recovered.
    pub reads_hints: bool,
    /// Whether the checked bundles are to have hints, for those who will check them again.
    pub gives_hints: bool,
}

/// What the vector code may do in a check.
#[derive(Debug, Clone, Copy, Default)]
pub enum Vectors {
    /// Nothing.
    #[default]
    Unused,
    /// Say yes [twice](sb_signatures#two-yeses), which needs no trust in it. The secret is for this one check.
    Twice(SignatureCode, Secret),
    /// Say yes by itself. This is only for what another replica has checked in full.
    Once(SignatureCode),
}

impl Vectors {
    /// [`Vectors::Twice`], if `code` is the vector code. Only then is anything drawn from `random`.
    pub fn twice(code: SignatureCode, random: impl FnMut() -> u64) -> Self {
        if code.is_vector() { Self::Twice(code, Secret::draw(random)) } else { Self::Unused }
    }

    /// [`Vectors::Once`], if `code` is the vector code.
    pub fn once(code: SignatureCode) -> Self {
        if code.is_vector() { Self::Once(code) } else { Self::Unused }
    }

    fn confirm(self, pending: &mut [Pending]) {
        let (claims, signers): (Vec<_>, Vec<_>) =
            pending.iter().filter_map(|it| Some((it.claim?, it.signer))).unzip();
        let is_signer = |at: usize, key: &_| is_key_of(key, signers[at]);
        let findings = match self {
            Self::Unused => return,
            Self::Twice(code, secret) => code.check_twice(&claims, is_signer, &secret),
            Self::Once(code) => code.check_once(&claims, is_signer),
        };
        for (it, finding) in pending.iter_mut().filter(|it| it.claim.is_some()).zip(findings) {
            it.finding = finding;
        }
    }
}

/// One signature, on its way through the check.
struct Pending {
    /// `None` if its last byte is no parity.
    claim: Option<Claim>,
    signer: Address,
    /// What came with it.
    hint: Option<sb_signatures::Hint>,
    /// What the batch or the vector code has said.
    finding: Finding,
}

impl SignedBundle {
    /// Checks its form and its signatures. This is the costly step: about 40 µs a signature.
    pub fn check(self, network: &Network) -> Result<CheckedBundle, Refusal> {
        Checks::default().run(vec![self], network).pop().expect("a verdict for each")
    }

    /// Bounds the number of its signatures and hints, before any work is spent on them.
    pub fn check_counts(&self) -> Result<(), Refusal> {
        let wanted = if self.bundle.raw_transaction().is_some() { 0 } else { self.bundle.signers().len() };
        if self.signatures.len() != wanted {
            return Err(Refusal::BadSignature);
        }
        if !self.hints.is_empty() && self.hints.len() != self.signatures.len() {
            return Err(Refusal::Malformed {
                detail: "a bundle has no hints, or one for each signature".into(),
            });
        }
        Ok(())
    }

    /// The same bundle with [`SignedBundle::hints`], or with none if a signature is by no key at all. It takes as
    /// long as a check.
    pub fn with_hints(self) -> Self {
        let digest = eip712::bundle_digest(&self.bundle);
        let hints: Option<_> = self.signatures.iter().map(|signature| signature.hint(&digest)).collect();
        Self { hints: hints.unwrap_or_default(), ..self }
    }

    fn pending(&self, digest: &Hash) -> impl Iterator<Item = Pending> {
        self.bundle.signers().into_iter().enumerate().map(|(at, signer)| Pending {
            claim: match self.signatures.get(at) {
                Some(signature) => signature.claim(digest),
                // Its counts were checked, so it wraps a raw transaction.
                None => raw::claim_in(&self.bundle.steps[0]),
            },
            signer,
            hint: self.hints.get(at).map(Hint::parts),
            finding: Finding::Unknown,
        })
    }
}

impl Checks {
    /// Checks the form and the signatures of each bundle. No verdict depends on the way in which it is reached.
    pub fn run(self, all: Vec<SignedBundle>, network: &Network) -> Vec<Result<CheckedBundle, Refusal>> {
        let forms: Vec<_> = all
            .iter()
            .map(|signed| signed.bundle.check_form(network).and_then(|()| signed.check_counts()))
            .collect();
        let formed = || all.iter().zip(&forms).filter(|(_, form)| form.is_ok()).map(|(signed, _)| signed);
        let digests: Vec<_> = formed().map(|it| eip712::bundle_digest(&it.bundle)).collect();
        let mut pending = Vec::with_capacity(digests.len());
        formed().zip(&digests).for_each(|(signed, digest)| pending.extend(signed.pending(digest)));
        // The vector code finds a key as fast as the batch confirms one, and no forger can spoil it for the others.
        match self.vectors {
            Vectors::Unused if self.reads_hints => confirm_by_hints(&mut pending),
            Vectors::Unused => {}
            vectors => vectors.confirm(&mut pending),
        }
        let (mut pending, mut digests) = (pending.as_slice(), digests.iter());
        let judge = |(signed, form): (SignedBundle, Result<(), Refusal>)| {
            form?;
            let own = pending.split_off(..signed.signatures.len().max(1)).expect("one for each signature");
            let digest = digests.next().expect("one for each of good form");
            let hints = self.judge(own).ok_or(Refusal::BadSignature)?;
            let id = signed.bundle.id_from(digest, network).expect("the form was checked");
            Ok(CheckedBundle::new(id, signed.bundle, signed.signatures).with_hints(hints))
        };
        all.into_iter().zip(forms).map(judge).collect()
    }

    /// Recovers those of one bundle's signatures that are not confirmed. If all are good, returns any hints to give.
    fn judge(self, signatures: &[Pending]) -> Option<Vec<Hint>> {
        let mut hints = Vec::with_capacity(if self.gives_hints { signatures.len() } else { 0 });
        for &Pending { claim, signer, finding, .. } in signatures {
            let claim = claim?;
            let confirmed = if let Finding::Signed(hint) = finding { Some(hint) } else { None };
            let recover = || claim.recover().filter(|key| is_key_of(key, signer));
            let key = confirmed.map(|it| it.key).or_else(recover)?;
            if finding == Finding::Doubted {
                note_vectors_erred();
            }
            if self.gives_hints {
                hints.push(
                    confirmed.or_else(|| claim.hint(key)).expect("a good signature has a point").into(),
                );
            }
        }
        Some(hints)
    }
}

/// Confirms all whose hints name the signer's key, or none. Halving a bad batch costs more than recovering all of it.
fn confirm_by_hints(pending: &mut [Pending]) {
    if pending.len() < MIN_BATCH {
        return;
    }
    for it in &mut *pending {
        let fits =
            |hint: &sb_signatures::Hint| is_key_of(&hint.key, it.signer) || Bug::BelieveAnyKey.is_planted();
        it.hint = it.hint.filter(|hint| it.claim.is_some() && fits(hint));
    }
    let batch: Vec<_> = pending.iter().filter_map(|it| it.claim.zip(it.hint)).collect();
    if batch.len() >= MIN_BATCH && (all_hold(&batch) || Bug::BelieveHints.is_planted()) {
        pending.iter_mut().for_each(|it| it.finding = it.hint.map_or(Finding::Unknown, Finding::Signed));
    }
}

fn is_key_of(key: &sb_signatures::Key, signer: Address) -> bool {
    Address::from_hash_of_key(&keccak(key)) == signer
}

#[cfg(test)]
#[path = "check_tests.rs"]
mod tests;
