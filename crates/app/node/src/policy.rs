//! From a config's `[policy]` table to a ledger's [`Policy`].

use sb_ledger::{Order, Policy, StandardPolicy};
use sb_protocol::{Hasher, LedgerInfo, Name, Network, wire};

/// Makes a ledger's policy from the `[policy]` table of its config, or says which key is wrong.
/// Choose by its `kind`: its name may be anything.
pub type PolicyMaker = fn(&LedgerInfo, &toml::Table) -> Result<Box<dyn Policy>, String>;

/// The [`PolicyMaker`] for which the table is a [`StandardPolicy`].
pub fn standard_policy(_ledger: &LedgerInfo, table: &toml::Table) -> Result<Box<dyn Policy>, String> {
    standard(table)
}

fn standard(table: &toml::Table) -> Result<Box<dyn Policy>, String> {
    Ok(Box::new(table.clone().try_into::<StandardPolicy>().map_err(|error| error.to_string())?))
}

/// All that decides a node's policy.
#[derive(Clone)]
pub(crate) struct PolicySource {
    pub(crate) group: Name,
    pub(crate) maker: PolicyMaker,
    pub(crate) table: toml::Table,
    /// A lab's veto switch, which takes the place of the table.
    pub(crate) veto_percent: Option<u8>,
}

impl PolicySource {
    /// The same for tables that say the same, so that replicas can be compared. A gauge can hold it.
    pub(crate) fn checksum(&self) -> u32 {
        let standard = self.table.clone().try_into::<StandardPolicy>();
        let meaning = standard.map_or_else(|_| self.table.to_string().into_bytes(), |it| wire::encode(&it));
        let [a, b, c, d, ..] = Hasher::new("policy").bytes(&meaning).finish().0;
        u32::from_le_bytes([a, b, c, d])
    }

    pub(crate) fn make(&self, network: &Network) -> Result<Box<dyn Policy>, String> {
        // Other nodes have no use for a policy, but hear of a mistake in the table all the same.
        let configured = match network.ledger(self.group) {
            Some(ledger) => (self.maker)(ledger, &self.table),
            None => standard(&self.table),
        };
        let configured = configured.map_err(|problem| format!("`policy`: {problem}"))?;
        let waits_for_archives = configured.waits_for_archives();
        let singles_wait_for_cut = !configured.runs_singles_early();
        Ok(self.veto_percent.map_or(configured, |not_now_percent| {
            Box::new(StandardPolicy {
                not_now_percent,
                order: Order::Reversed,
                waits_for_archives,
                singles_wait_for_cut,
                ..StandardPolicy::default()
            })
        }))
    }
}
