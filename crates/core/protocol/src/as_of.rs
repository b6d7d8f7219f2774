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
    /// Present if the read also shows the singles that have run early, and will be in the next block.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub with_singles: bool,
}

/// The flags between nodes. The first two are encoded as the one flag of format 10, which has no rounds.
#[derive(Serialize, Deserialize)]
enum Stage {
    Cut,
    Sealed,
    WithParts,
    WithSingles { sealed: bool, with_parts: bool },
}

impl AsOf {
    /// The point after the whole block at `height` if it is `sealed`, and else just after its own section.
    pub const fn new(height: u64, sealed: bool) -> Self {
        Self { height, sealed, with_parts: false, with_singles: false }
    }
}

impl Serialize for AsOf {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let stage = match (self.sealed, self.with_parts) {
            (sealed, with_parts) if self.with_singles => Stage::WithSingles { sealed, with_parts },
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
        Ok(match stage {
            Stage::Cut => Self::new(height, false),
            Stage::Sealed => Self::new(height, true),
            Stage::WithParts => Self { with_parts: true, ..Self::new(height, false) },
            Stage::WithSingles { sealed, with_parts } => {
                Self { height, sealed, with_parts, with_singles: true }
            }
        })
    }
}
