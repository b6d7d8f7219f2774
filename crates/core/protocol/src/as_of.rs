//! Where in a ledger's chain a read was made.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The point in a ledger's chain at which a read was made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self", rename_all = "camelCase")]
pub struct AsOf {
    /// The newest block that had been cut, or 0.
    pub height: u64,
    /// Whether the read comes after that whole block. If not, it comes after the block's own section.
    pub sealed: bool,
    /// Present if that block is not sealed, and the read also comes after the parts that have landed in it so far.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub with_parts: bool,
}

/// The two flags between nodes. The first two are encoded as the one flag of format 10, which has no rounds.
#[derive(Serialize, Deserialize)]
enum Stage {
    Cut,
    Sealed,
    WithParts,
}

impl AsOf {
    /// The point after the whole block at `height` if it is `sealed`, and else just after its own section.
    pub const fn new(height: u64, sealed: bool) -> Self {
        Self { height, sealed, with_parts: false }
    }
}

impl Serialize for AsOf {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let stage = match (self.sealed, self.with_parts) {
            (true, _) => Stage::Sealed,
            (false, true) => Stage::WithParts,
            (false, false) => Stage::Cut,
        };
        (self.height, stage).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AsOf {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (height, stage) = Deserialize::deserialize(deserializer)?;
        Ok(Self {
            height,
            sealed: matches!(stage, Stage::Sealed),
            with_parts: matches!(stage, Stage::WithParts),
        })
    }
}
