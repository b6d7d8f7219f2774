//! What a wallet signs.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeStruct};
use smallvec::SmallVec;

use crate::{
    Address, Data, Hash, Hint, MAX_WEIGHT, Name, Network, Refusal, Signature, action, byte_string, eip712,
    intact, sabotage::Bug, text,
};

/// The most steps in a bundle.
pub const MAX_STEPS: usize = 16;
/// The most ledgers that a bundle may touch.
pub const MAX_PARTS: usize = 16;
/// The largest amount, price or balance: every JSON reader holds it exactly.
pub const MAX_AMOUNT: u64 = (1 << 53) - 1;
const MAX_ACCEPTS: usize = 8;

byte_string!(
    /// Random bytes that tell two otherwise equal bundles apart.
    Salt,
    8
);

byte_string!(
    /// Names a bundle's body, and says where to find it: four bytes of expiry, two of home (a
    /// single's ledger by its place in the [`Network`], or `0xffff`), and the last 26 of the
    /// EIP-712 digest.
    BundleId,
    32
);

impl BundleId {
    const LINKED: u16 = u16::MAX;

    /// When the bundle expires, in seconds since 1970.
    pub fn expiry_s(&self) -> u32 {
        u32::from_be_bytes([self.0[0], self.0[1], self.0[2], self.0[3]])
    }

    /// For a single, its ledger's place in the network's list.
    pub fn single_on(&self) -> Option<usize> {
        let home = u16::from_be_bytes([self.0[4], self.0[5]]);
        (home != Self::LINKED).then_some(home.into())
    }

    /// Whether the bundle may no longer be saved or sealed at `time_ms`.
    pub fn is_expired_at(&self, time_ms: u64) -> bool {
        time_ms > u64::from(self.expiry_s()) * 1000
    }
}

/// One action on one ledger. [`action`] says which fields each action uses.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
// The derived code serves only for JSON: see `step_format`.
#[serde(deny_unknown_fields, remote = "Self")]
#[schemars(rename = "Step")]
pub struct Step {
    /// Where it runs.
    pub ledger: Name,
    /// What it does.
    pub action: Name,
    /// Who acts, and must sign.
    pub from: Address,
    /// The other party.
    #[serde(default)]
    pub to: Address,
    /// The event or item.
    #[serde(default)]
    pub asset: Name,
    /// How much, or how many.
    #[serde(default, deserialize_with = "text::number")]
    pub amount: u64,
    /// The price of one.
    #[serde(default, deserialize_with = "text::number")]
    pub price: u64,
    /// The first numbered seat, counting from 1.
    #[serde(default, deserialize_with = "text::number")]
    pub seat: u32,
    /// The number, counting from 1, of the transfer in this bundle that pays for this step.
    #[serde(default, deserialize_with = "text::number")]
    pub payment: u8,
    /// The money that a seller takes: ledgers (`payments-0`) or families of them (`payments`).
    #[serde(default)]
    pub accepts: Vec<Name>,
    /// What a contract is called with, the words of an expected log, or the text of a reference. If any step has some, each step is signed with this field.
    #[serde(default, skip_serializing_if = "Data::is_empty")]
    pub data: Data,
}

/// A transfer, as seen by the step that it pays for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Payment {
    /// Whose money it is in.
    pub ledger: Name,
    /// Who is paid.
    pub payee: Address,
    /// How much.
    pub amount: u64,
}

/// Steps that take effect together or not at all.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct Bundle {
    /// The only network on which it may land.
    pub network: Name,
    /// The steps. Those on one ledger run in this order.
    pub steps: Vec<Step>,
    /// The last moment at which it may land, in seconds since 1970.
    #[serde(deserialize_with = "text::number")]
    pub expires_at: u32,
    /// Makes it unique.
    pub salt: Salt,
}

/// A step's first seat has 32 bits. One of those that follow it could have more, and then no step or read could name that.
fn takes_a_seat_without_a_number(step: &Step) -> bool {
    step.seat != 0
        && step.amount > u64::from(u32::MAX - step.seat) + 1
        && [action::BUY_TICKET, action::SELL_TICKET, action::RESERVE_SEATS].contains(&step.action)
}

impl Bundle {
    /// The ledgers that it touches, in order of first appearance.
    pub fn ledgers(&self) -> SmallVec<[Name; 4]> {
        distinct(self.steps.iter().map(|step| step.ledger))
    }

    /// Who must sign, in the order of the signatures: that of first appearance.
    pub fn signers(&self) -> SmallVec<[Address; 4]> {
        distinct(self.steps.iter().map(|step| step.from))
    }

    /// For a single, its one ledger.
    pub fn only_ledger(&self) -> Option<Name> {
        let ledger = self.steps.first()?.ledger;
        self.steps.iter().all(|step| step.ledger == ledger).then_some(ledger)
    }

    /// The steps on `ledger`, each with its number, counting from 1.
    pub fn part(&self, ledger: Name) -> impl Iterator<Item = (u8, &Step)> {
        (1..=u8::MAX).zip(&self.steps).filter(move |(_, step)| step.ledger == ledger)
    }

    /// Whether any step has [`Step::data`].
    pub fn has_data(&self) -> bool {
        self.steps.iter().any(|step| !step.data.is_empty())
    }

    /// The transfer that `step` names as its payment.
    pub fn payment_of(&self, step: &Step) -> Option<Payment> {
        let paying = self.steps.get(usize::from(step.payment).checked_sub(1)?)?;
        (paying.action == action::TRANSFER).then_some(Payment {
            ledger: paying.ledger,
            payee: paying.to,
            amount: paying.amount,
        })
    }

    /// Its id on `network`, if the network has the ledger of a single.
    pub fn id(&self, network: &Network) -> Option<BundleId> {
        self.id_from(&eip712::bundle_digest(self), network)
    }

    /// Counts its salt up until the builder group `home` is its home, and returns its digest. That must come before signing.
    /// It changes nothing if the bundle is a single, or that group takes no bundles of its expiry.
    pub fn choose_home(&mut self, home: Name, network: &Network) -> Hash {
        let can_be = self.only_ledger().is_none()
            && network.builder(home).is_some_and(|it| it.from_expiry_s <= self.expires_at);
        loop {
            let digest = crate::eip712::bundle_digest(self);
            if !can_be || self.id_from(&digest, network).and_then(|id| network.home(&id)) == Some(home) {
                return digest;
            }
            self.salt.0 = u64::from_be_bytes(self.salt.0).wrapping_add(1).to_be_bytes();
        }
    }

    /// As [`Bundle::id`], for a caller that already has the digest.
    pub fn id_from(&self, digest: &Hash, network: &Network) -> Option<BundleId> {
        let home = match self.only_ledger() {
            Some(ledger) => network.ledger_place(ledger)? as u16,
            None => BundleId::LINKED,
        };
        let mut id = digest.0;
        id[..4].copy_from_slice(&self.expires_at.to_be_bytes());
        id[4..6].copy_from_slice(&home.to_be_bytes());
        Some(BundleId(id))
    }

    /// Checks all that needs neither state, signatures, the time nor a ledger's own rules.
    ///
    /// **Its verdicts must never change.** Replicas run it as they replay old logs, and it judges old receipts, old blocks
    /// and bundles that are sent again. A stricter rule belongs in [`Bundle::check_new`].
    pub fn check_form(&self, network: &Network) -> Result<(), Refusal> {
        if self.network != network.name {
            return Err(Refusal::WrongNetwork);
        }
        if self.steps.is_empty() {
            return Err(Refusal::Malformed { detail: "a bundle needs a step".into() });
        }
        if self.steps.len() > MAX_STEPS || self.steps.iter().any(|step| step.accepts.len() > MAX_ACCEPTS) {
            return Err(Refusal::TooLarge);
        }
        for (number, step) in (1..).zip(&self.steps) {
            if network.ledger(step.ledger).is_none() {
                return Err(Refusal::UnknownLedger { step: number, ledger: step.ledger });
            }
            if u128::from(step.amount) * u128::from(step.price.max(1)) > u128::from(MAX_AMOUNT)
                || step.price > MAX_AMOUNT
            {
                return Err(Refusal::AmountOverflow { step: number });
            }
            self.check_payment(number, step)?;
            if step.is_reference() {
                self.check_reference(number, step, network)?;
            }
            // Its sender has signed for no other step. Another kind's action of this name has no data.
            if !step.data.is_empty() && step.action == action::RAW && self.steps.len() > 1 {
                return Err(Refusal::InvalidStep {
                    step: number,
                    detail: "raw must be the only step".into(),
                });
            }
        }
        if self.weight() > MAX_WEIGHT { Err(Refusal::TooLarge) } else { Ok(()) }
    }

    /// The further rules for a bundle that has never been saved. Only its home knows that, so nobody else may refuse a
    /// bundle by them.
    pub fn check_new(&self, network: &Network) -> Result<(), Refusal> {
        network.departures.check(self)?;
        for (number, step) in (1..).zip(&self.steps) {
            let detail = if step.accepts.iter().any(|name| name.is_empty()) {
                "`accepts` has an empty name"
            } else if takes_a_seat_without_a_number(step) {
                "no seat after 4294967295 can be sold or reserved"
            } else {
                continue;
            };
            return Err(Refusal::InvalidStep { step: number, detail: detail.into() });
        }
        Ok(())
    }

    /// A payment pays for at most one purchase, and earns points at most once.
    fn check_payment(&self, number: u8, step: &Step) -> Result<(), Refusal> {
        if step.payment == 0 {
            return Ok(());
        }
        if self.payment_of(step).is_none() || step.action == action::TRANSFER {
            return Err(Refusal::NoPayment { step: number });
        }
        let earns = |step: &Step| step.action == action::EARN;
        let mut earlier = self.steps[..usize::from(number) - 1].iter();
        let reused = earlier.any(|other| other.payment == step.payment && earns(other) == earns(step));
        if reused && !Bug::PaymentBuysTwice.is_planted() {
            return Err(Refusal::PaymentReused { step: number });
        }
        Ok(())
    }
}

fn distinct<T: PartialEq>(items: impl Iterator<Item = T>) -> SmallVec<[T; 4]> {
    let mut seen = SmallVec::new();
    for item in items {
        if !seen.contains(&item) {
            seen.push(item);
        }
    }
    seen
}

/// A bundle as a client sends it.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedBundle {
    /// What is signed.
    pub bundle: Bundle,
    /// One for each of [`Bundle::signers`]. A `raw` step has its signature in its data, and none here.
    pub signatures: SmallVec<[Signature; 1]>,
    /// None, or one for each signature. They make the check cheaper on nodes that have `client_hints`. A wrong one
    /// changes no answer.
    #[serde(default)]
    pub hints: Vec<Hint>,
}

impl SignedBundle {
    /// One without hints.
    pub fn new(bundle: Bundle, signatures: SmallVec<[Signature; 1]>) -> Self {
        Self { bundle, signatures, hints: Vec::new() }
    }
}

/// JSON has no `hints` unless there are some, since a gateway of version 0.1 refuses that field.
impl Serialize for SignedBundle {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let shows_hints = !(self.hints.is_empty() && serializer.is_human_readable());
        let mut fields = serializer.serialize_struct("SignedBundle", 2 + usize::from(shows_hints))?;
        fields.serialize_field("bundle", &self.bundle)?;
        fields.serialize_field("signatures", &self.signatures)?;
        if shows_hints {
            fields.serialize_field("hints", &self.hints)?;
        }
        fields.end()
    }
}

/// A bundle that passed [`SignedBundle::check`], as logs and blocks hold it.
#[derive(Debug, Clone, Serialize, JsonSchema)]
pub struct CheckedBundle {
    /// Its id.
    pub id: BundleId,
    /// Its body.
    pub bundle: Bundle,
    /// Its signatures.
    pub signatures: SmallVec<[Signature; 1]>,
    /// Queues ask for these two many times, and by then the steps have left the processor's cache.
    #[serde(skip)]
    weight: usize,
    /// Empty for a single, which so needs no allocation.
    #[serde(skip)]
    ledgers: Box<[Name]>,
    /// What this node's own check found out. They are never logged.
    #[serde(skip)]
    hints: Box<[Hint]>,
    /// Of what a log holds of it, when this was made.
    #[serde(skip)]
    checksum: u64,
}

impl CheckedBundle {
    /// The caller vouches for the check.
    pub fn new(id: BundleId, bundle: Bundle, signatures: SmallVec<[Signature; 1]>) -> Self {
        // A faulty group's block may hold any number of steps, and the search is quadratic.
        let ledgers = distinct(bundle.steps.iter().take(MAX_STEPS).map(|step| step.ledger));
        let ledgers = if ledgers.len() > 1 { ledgers.as_slice().into() } else { Box::default() };
        let checksum = intact::checksum((&id, &bundle, &signatures[..]));
        Self { id, weight: bundle.weight(), ledgers, bundle, signatures, hints: Box::default(), checksum }
    }

    /// Encodes it for a checkpoint, and panics if it has changed since it was made, as an [`Intact`](crate::Intact) does.
    pub fn serialize_intact<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = self.serialize(serializer);
        intact::assert_intact(self.stored(), self.checksum);
        encoded
    }

    /// The same, with hints to pass on.
    pub fn with_hints(self, hints: Vec<Hint>) -> Self {
        Self { hints: hints.into(), ..self }
    }

    /// [`Bundle::weight`], as it was when this was made.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// [`Bundle::ledgers`], as they were when this was made.
    pub fn ledgers(&self) -> &[Name] {
        match self.bundle.steps.first() {
            Some(step) if self.ledgers.is_empty() => std::slice::from_ref(&step.ledger),
            _ => &self.ledgers,
        }
    }

    /// Its hints. One that was read from a log has none.
    pub fn hints(&self) -> &[Hint] {
        &self.hints
    }

    /// The bundle with any hints, for someone who will check it again.
    pub fn to_signed(&self) -> SignedBundle {
        SignedBundle {
            bundle: self.bundle.clone(),
            signatures: self.signatures.clone(),
            hints: self.hints.to_vec(),
        }
    }

    /// What a log holds of it.
    fn stored(&self) -> (&BundleId, &Bundle, &[Signature]) {
        (&self.id, &self.bundle, &self.signatures)
    }
}

impl PartialEq for CheckedBundle {
    fn eq(&self, other: &Self) -> bool {
        self.stored() == other.stored()
    }
}

impl Eq for CheckedBundle {}

impl std::hash::Hash for CheckedBundle {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.stored().hash(hasher);
    }
}

impl<'de> Deserialize<'de> for CheckedBundle {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(rename = "CheckedBundle")]
        struct Stored {
            id: BundleId,
            bundle: Bundle,
            signatures: SmallVec<[Signature; 1]>,
        }
        Stored::deserialize(deserializer).map(|it| Self::new(it.id, it.bundle, it.signatures))
    }
}

/// A signer's wish that a pending bundle should not land.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Cancellation {
    /// The bundle.
    pub id: BundleId,
    /// Any one of its signers' signature over [`eip712::cancel_digest`].
    pub signature: Signature,
}
