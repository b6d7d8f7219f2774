//! An order's reference. Two bundles of one signer with the same reference never both land while it is remembered.
//!
//! A bundle carries it as its first step, so it is signed, held and settled like any other. The text alone says which
//! ledger that step runs on. So rivals always meet there, whatever else they touch.

use std::{fmt, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Address, Bundle, Name, Network, Refusal, Step,
    action::{REFERENCE, kind},
};

/// Names an order, in 1 to 100 characters of ASCII without spaces. One that begins with `@LEDGER/` is kept by that
/// ledger, and any other by the network's first payments, loyalty, ticketing or marketplace ledger.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "String")]
pub struct Reference(String);

/// Why a text cannot be an order's reference.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadReference {
    #[error("a reference has 1 to 100 characters of ASCII, without spaces")]
    Text,
    #[error("a reference that begins with @ goes on with a ledger's name and a slash")]
    Prefix,
    #[error("references need a payments, loyalty, ticketing or marketplace ledger, and the network has none")]
    NoKeeper,
}

impl Reference {
    /// The length of the longest.
    pub const MAX_BYTES: usize = 100;

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The ledger that keeps it. Ledgers are only ever added at the end, so this never changes.
    pub fn keeper(&self, network: &Network) -> Result<Name, BadReference> {
        keeper(self.0.as_bytes(), network)
    }

    /// The ledger that keeps those which name none.
    pub fn usual_keeper(network: &Network) -> Option<Name> {
        network.ledgers.iter().find(|it| kind::ALL.contains(&it.kind)).map(|it| it.name)
    }
}

fn keeper(text: &[u8], network: &Network) -> Result<Name, BadReference> {
    named_keeper(text)?.or_else(|| Reference::usual_keeper(network)).ok_or(BadReference::NoKeeper)
}

fn named_keeper(text: &[u8]) -> Result<Option<Name>, BadReference> {
    let is_good = (1..=Reference::MAX_BYTES).contains(&text.len()) && text.iter().all(u8::is_ascii_graphic);
    let text = str::from_utf8(text).ok().filter(|_| is_good).ok_or(BadReference::Text)?;
    let Some(rest) = text.strip_prefix('@') else { return Ok(None) };
    let ledger = rest.split_once('/').and_then(|(ledger, _)| ledger.parse::<Name>().ok());
    ledger.filter(|ledger| !ledger.is_empty()).map(Some).ok_or(BadReference::Prefix)
}

impl TryFrom<String> for Reference {
    type Error = BadReference;

    fn try_from(text: String) -> Result<Self, BadReference> {
        named_keeper(text.as_bytes()).map(|_| Self(text))
    }
}

impl FromStr for Reference {
    type Err = BadReference;

    fn from_str(text: &str) -> Result<Self, BadReference> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl Step {
    /// A [`REFERENCE`] of `signer`. `keeper` must be its [`Reference::keeper`].
    pub fn reference(keeper: Name, signer: Address, reference: &Reference) -> Self {
        Self { data: reference.0.as_bytes().into(), ..Self::new(keeper, REFERENCE, signer) }
    }

    /// Whether it is a [`REFERENCE`]. Another kind's action of that name has no data.
    #[inline]
    pub fn is_reference(&self) -> bool {
        !self.data.is_empty() && self.action == REFERENCE
    }
}

impl Bundle {
    /// The same bundle, with a `reference` of its first signer. That becomes step 1, and the others move up by one.
    pub fn with_reference(self, reference: &Reference, network: &Network) -> Result<Self, BadReference> {
        Ok(self.with_reference_on(reference.keeper(network)?, reference))
    }

    /// The same, for a caller that knows its [`Reference::keeper`].
    pub fn with_reference_on(mut self, keeper: Name, reference: &Reference) -> Self {
        for step in self.steps.iter_mut().filter(|step| step.payment != 0) {
            step.payment = step.payment.saturating_add(1);
        }
        let signer = self.steps.first().map(|step| step.from).unwrap_or_default();
        self.steps.insert(0, Step::reference(keeper, signer, reference));
        self
    }

    /// The step with its order's reference, if it has one.
    pub fn reference(&self) -> Option<&Step> {
        self.steps.first().filter(|step| step.is_reference())
    }

    /// Checks the step with this `number`, which is a reference.
    pub(crate) fn check_reference(&self, number: u8, step: &Step, network: &Network) -> Result<(), Refusal> {
        let bare = Step { data: step.data.clone(), ..Step::new(step.ledger, REFERENCE, step.from) };
        let detail = match keeper(&step.data, network) {
            Err(bad) => bad.to_string(),
            Ok(keeper) if keeper != step.ledger => format!("this reference belongs on {keeper}"),
            // Alone, it would let a key that owns nothing use up the keeper's room.
            Ok(_) if number > 1 || self.steps.len() == 1 => {
                "a reference must be the first step, and not the only one".into()
            }
            Ok(_) if *step != bare => "reference takes only `data`".into(),
            Ok(_) => return Ok(()),
        };
        Err(Refusal::InvalidStep { step: number, detail })
    }
}
