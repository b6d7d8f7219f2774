//! From a config's `[policy]` table to a ledger's [`Policy`].

use sb_ledger::{Order, Policy, StandardPolicy};
use sb_protocol::Name;

/// Makes the named ledger's policy from the `[policy]` table of its config, or says which key is wrong.
pub type PolicyMaker = fn(Name, &toml::Table) -> Result<Box<dyn Policy>, String>;

/// The [`PolicyMaker`] for which the table is a [`StandardPolicy`].
pub fn standard_policy(_ledger: Name, table: &toml::Table) -> Result<Box<dyn Policy>, String> {
    Ok(Box::new(table.clone().try_into::<StandardPolicy>().map_err(|error| error.to_string())?))
}

/// All that decides a node's policy.
#[derive(Clone)]
pub(crate) struct PolicySource {
    pub(crate) ledger: Name,
    pub(crate) maker: PolicyMaker,
    pub(crate) table: toml::Table,
    /// A lab's veto switch, which takes the place of the table.
    pub(crate) veto_percent: Option<u8>,
}

impl PolicySource {
    pub(crate) fn make(&self) -> Result<Box<dyn Policy>, String> {
        let configured =
            (self.maker)(self.ledger, &self.table).map_err(|problem| format!("`policy`: {problem}"))?;
        Ok(self.veto_percent.map_or(configured, |not_now_percent| {
            Box::new(StandardPolicy { not_now_percent, order: Order::Reversed, ..StandardPolicy::default() })
        }))
    }
}
