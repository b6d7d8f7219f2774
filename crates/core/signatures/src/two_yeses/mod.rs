//! Lets arithmetic that is not trusted spare the library its work. The crate's front page has the argument.
//!
//! All that a yes rests on is in this file, and each step of it is a call to `k256`, `libsecp256k1` or `blake3`.

#[cfg(test)]
pub(crate) mod tests;

use std::sync::OnceLock;

use k256::{
    AffinePoint, EncodedPoint, ProjectivePoint, Scalar, U256,
    elliptic_curve::{
        BatchNormalize,
        ops::Reduce,
        point::AffineCoordinates,
        sec1::{FromEncodedPoint, ToEncodedPoint},
    },
};
use secp256k1::{PublicKey, SECP256K1, SecretKey};

use crate::{Claim, Hint, Key, note_vectors_erred, scalar::Numbers};

/// The most claims in one equation. Each has two masks of its own.
const MAX_CLAIMS: usize = 256;

/// 256 random bits, drawn for one job, that no sender can know.
#[derive(Clone, Copy)]
pub struct Secret([u8; 32]);

impl Secret {
    /// From a source of 64 bits at a time.
    pub fn draw(mut random: impl FnMut() -> u64) -> Self {
        let words: [[u8; 8]; 4] = std::array::from_fn(|_| random().to_le_bytes());
        Self(*words.as_flattened().first_chunk().expect("they are as long"))
    }

    fn scalars(&self, purpose: &str) -> impl Iterator<Item = Scalar> + use<> {
        let mut stream = blake3::Hasher::new_derive_key(purpose).update(&self.0).finalize_xof();
        std::iter::repeat_with(move || {
            let mut bytes = [0; 32];
            stream.fill(&mut bytes);
            Scalar::reduce(U256::from_be_slice(&bytes))
        })
    }

    fn factors(&self) -> impl Iterator<Item = Scalar> + use<> {
        self.scalars("superbuilder: factors of two yeses")
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Secret")
    }
}

/// A multiple of a point.
#[derive(Clone, Copy)]
pub(crate) struct Term {
    pub(crate) point: Key,
    pub(crate) factor: Scalar,
}

/// Our own arithmetic. Either function may be wrong in any way, but neither keeps anything between calls.
pub(crate) trait Arithmetic {
    /// For each claim, what recovery would find. `None` says nothing about a claim.
    fn propose(&self, claims: &[Claim]) -> Vec<Option<Hint>>;

    /// A few points that add up to the sum of `terms`.
    fn sum(&self, terms: &[Term]) -> Vec<Key>;
}

/// What our own arithmetic has made of a claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    /// Recovery would find this, and it is the signer's key.
    Signed(Hint),
    /// It seems to be by another key. Only the library may say no.
    Doubted,
    /// Nothing.
    Unknown,
}

/// Our own arithmetic has been caught in an error.
#[derive(Debug, PartialEq, Eq)]
struct Disagreement;

/// Both yeses. If the second fails, nothing is found, and this process stops using vectors.
pub(crate) fn check(
    ours: &impl Arithmetic,
    claims: &[Claim],
    is_signer: impl Fn(usize, &Key) -> bool,
    secret: &Secret,
) -> Vec<Finding> {
    let mut findings = propose(ours, claims, is_signer);
    if confirm(ours, claims, &findings, secret).is_err() {
        note_vectors_erred();
        findings.fill(Finding::Unknown);
    }
    findings
}

/// The first yes alone. `is_signer` takes the place of a claim, and a key.
pub(crate) fn propose(
    ours: &impl Arithmetic,
    claims: &[Claim],
    is_signer: impl Fn(usize, &Key) -> bool,
) -> Vec<Finding> {
    let proposals = ours.propose(claims);
    let finding = |at: usize| match proposals.get(at) {
        Some(&Some(hint)) if is_signer(at, &hint.key) => Finding::Signed(hint),
        Some(Some(_)) => Finding::Doubted,
        _ => Finding::Unknown,
    };
    (0..claims.len()).map(finding).collect()
}

/// The second yes, for all that have had the first. A forgery gets no first yes, so it cannot spoil this for others.
fn confirm(
    ours: &impl Arithmetic,
    claims: &[Claim],
    findings: &[Finding],
    secret: &Secret,
) -> Result<(), Disagreement> {
    let signed = claims.iter().zip(findings).filter_map(|(claim, finding)| match finding {
        Finding::Signed(hint) => Some((claim, hint)),
        Finding::Doubted | Finding::Unknown => None,
    });
    let entries: Vec<_> = signed.zip(secret.factors()).collect();
    let holds = |entries| equation_holds(ours, entries, masks(secret)) == Some(true);
    entries.chunks(MAX_CLAIMS).all(holds).then_some(()).ok_or(Disagreement)
}

/// Whether the sum of `a s R - a r Q` is the sum of `a z G`, with `a` the factor of each entry.
fn equation_holds(
    ours: &impl Arithmetic,
    entries: &[((&Claim, &Hint), Scalar)],
    masks: &[[Mask; 2]; MAX_CLAIMS],
) -> Option<bool> {
    let (mut points, mut factors) = (Vec::new(), Vec::new());
    let mut of_generator = Scalar::ZERO;
    for (&((claim, hint), factor), masks) in entries.iter().zip(masks) {
        let Numbers { digest, r, s } = Numbers::of(claim)?;
        let own = on_curve(claim.signature.first_chunk()?, &hint.y)?;
        let key = on_curve(hint.key.first_chunk()?, hint.key.last_chunk()?)?;
        if bool::from(own.y_is_odd()) != claim.is_odd {
            return None;
        }
        of_generator += factor * digest;
        for ((point, factor), mask) in [(own, factor * s), (key, -(factor * r))].into_iter().zip(masks) {
            points.push(mask.point + point);
            factors.push(factor);
            of_generator += factor * mask.multiple;
        }
    }
    let points = <ProjectivePoint as BatchNormalize<[_]>>::batch_normalize(&points);
    let term = |(point, factor): (AffinePoint, Scalar)| {
        Some(Term { point: *point.to_encoded_point(false).as_bytes().last_chunk()?, factor })
    };
    let terms: Vec<_> = points.into_iter().zip(factors).map(term).collect::<Option<_>>()?;
    // Two calls, since one that had both factors of a claim would learn `r / s` from them.
    let sum_from = |first: usize| ours.sum(&Vec::from_iter(terms.iter().skip(first).step_by(2).copied()));
    let parts: Vec<_> = [sum_from(0), sum_from(1)].iter().flatten().map(parse).collect::<Option<_>>()?;
    let left = PublicKey::combine_keys(&Vec::from_iter(&parts)).ok()?;
    Some(left == times_generator(of_generator)?)
}

/// A secret point, that hides another when it is added to it.
struct Mask {
    /// Of the generator.
    multiple: Scalar,
    point: ProjectivePoint,
}

/// They take 10 ms to make, so the secret of a process's first job makes them for all its jobs.
fn masks(secret: &Secret) -> &'static [[Mask; 2]; MAX_CLAIMS] {
    static MASKS: OnceLock<Box<[[Mask; 2]; MAX_CLAIMS]>> = OnceLock::new();
    MASKS.get_or_init(|| make_masks(secret))
}

fn make_masks(secret: &Secret) -> Box<[[Mask; 2]; MAX_CLAIMS]> {
    let mut masks = secret.scalars("superbuilder: masks of two yeses").filter_map(|multiple| {
        let point = times_generator(multiple)?.serialize_uncompressed();
        Some(Mask { multiple, point: on_curve(point[1..].first_chunk()?, point.last_chunk()?)?.into() })
    });
    Box::new(std::array::from_fn(|_| [(); 2].map(|()| masks.next().expect("they never end"))))
}

/// `None` unless both coordinates are in range, and on the curve.
fn on_curve(x: &[u8; 32], y: &[u8; 32]) -> Option<AffinePoint> {
    let encoded = EncodedPoint::from_affine_coordinates(x.into(), y.into(), false);
    AffinePoint::from_encoded_point(&encoded).into_option()
}

fn parse(point: &Key) -> Option<PublicKey> {
    let mut tagged = [4; 65];
    tagged[1..].copy_from_slice(point);
    PublicKey::from_byte_array_uncompressed(tagged).ok()
}

fn times_generator(multiple: Scalar) -> Option<PublicKey> {
    Some(SecretKey::from_byte_array(multiple.to_bytes().into()).ok()?.public_key(SECP256K1))
}
