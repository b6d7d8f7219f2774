//! A ledger's last word on what is in its blocks.

use std::collections::BTreeSet;

use sb_protocol::{Address, BundleId, CheckedBundle, Hasher, LinkAt, Name, Veto, action::EARN};
use serde::{Deserialize, Serialize};

/// How much one block may hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BlockSize {
    /// Singles. More are refused as overload.
    pub singles: u32,
    /// Parts of bundles. More are vetoed as *not now*.
    pub parts: u32,
}

impl Default for BlockSize {
    fn default() -> Self {
        Self { singles: 320_000, parts: 128_000 }
    }
}

/// Only the leader asks its policy, and logs the answers, so a policy may depend on anything.
/// It runs inside the slot, so it must be quick.
pub trait Policy: Send {
    /// Whether to save this single on `ledger`.
    fn allows(&mut self, ledger: Name, single: &CheckedBundle) -> bool;

    /// Whether to keep the part of this bundle out of the block of `ledger`.
    fn review(&mut self, ledger: Name, link: LinkAt, bundle: &CheckedBundle) -> Option<Veto>;

    /// Sorts `order`, which holds indices into the `parts` of one batch, into the order in which to run them. Chained
    /// parts are not among them: they come last, as offered.
    fn order(&mut self, _parts: &[BundleId], _order: &mut [u32]) {}

    /// How much the next block may hold.
    fn block_size(&self) -> BlockSize {
        BlockSize::default()
    }

    /// Whether, under rounds, a single that succeeds may run as it is saved, and not at the next cut. Then it is final in a
    /// few commits, and can no longer be cancelled. It is asked at each cut.
    fn runs_singles_early(&self) -> bool {
        true
    }

    /// Whether the ledger answers its clients only with what its archives have, however long they take. Then no loss of
    /// its own disks or the gateways' can take back a single, but its singles and reads stop while two archives are down.
    /// Followers are asked this too, since they tell outcomes.
    fn waits_for_archives(&self) -> bool {
        false
    }
}

/// The order of each batch's parts in a block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// The builder's, which is that of arrival.
    #[default]
    Offered,
    /// The other way round.
    Reversed,
    /// By id, which puts those that expire soonest first.
    ById,
}

/// The policy that a config file can describe. By default it takes everything, as offered.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StandardPolicy {
    /// Steps on this ledger from or to these accounts are refused, or vetoed as *never*.
    pub deny: BTreeSet<Address>,
    /// Likewise, steps about these events or items.
    pub deny_assets: BTreeSet<Name>,
    /// If set, a bundle that touches any other ledger than these is vetoed as *never*.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partners: Option<BTreeSet<Name>>,
    /// How much a block may hold.
    pub block_size: BlockSize,
    /// The order of the parts in each batch of a link.
    pub order: Order,
    // Gain: shows how the network copes with a ledger that vetoes at random. Not measured. Off because it only
    // delays good bundles. Turn it on in tests and rehearsals. It has no journal entry.
    /// The share of parts to veto as *not now*, drawn anew for each link.
    pub not_now_percent: u8,
    // Gain: no single that was told can be lost with the ledger's and the gateways' disks. Off because the ledger then stops
    // while two archives are down, against promise 5. Turn it on where a lost single costs more than an outage. Journal:
    // journal/bugs/a-builder-group-kept-a-loss-to-itself.md.
    /// See [`Policy::waits_for_archives`].
    pub waits_for_archives: bool,
    // Gain: each single can be cancelled until the cut, and no bundle ever waits for one that came after the cut. Off because
    // singles then take up to a slot, and not 60 ms. Turn it on where bundles must always win. Journal: journal/early-singles.md.
    /// The opposite of [`Policy::runs_singles_early`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub singles_wait_for_cut: bool,
}

impl Policy for StandardPolicy {
    fn allows(&mut self, ledger: Name, bundle: &CheckedBundle) -> bool {
        (self.deny.is_empty() && self.deny_assets.is_empty())
            || bundle.bundle.part(ledger).all(|(_, step)| {
                // `earn` takes from the payee of its payment, which may be on another ledger.
                let payment = bundle.bundle.payment_of(step).filter(|_| step.action == EARN);
                !(self.deny.contains(&step.from)
                    || payment.is_some_and(|it| self.deny.contains(&it.payee))
                    || self.deny.contains(&step.to)
                    || self.deny_assets.contains(&step.asset))
            })
    }

    fn review(&mut self, ledger: Name, link: LinkAt, bundle: &CheckedBundle) -> Option<Veto> {
        let are_partners = |partners: &BTreeSet<Name>| {
            bundle.ledgers().iter().all(|it| *it == ledger || partners.contains(it))
        };
        if !self.allows(ledger, bundle) || !self.partners.as_ref().is_none_or(are_partners) {
            return Some(Veto::Never);
        }
        let draw = || Hasher::new("draw").name(ledger).number(link.height).bytes(&bundle.id.0).finish().0;
        let percentile = |[high, low, ..]: [u8; 32]| u16::from_be_bytes([high, low]) % 100;
        (self.not_now_percent > 0 && percentile(draw()) < self.not_now_percent.into()).then_some(Veto::NotNow)
    }

    fn order(&mut self, parts: &[BundleId], order: &mut [u32]) {
        match self.order {
            Order::Offered => {}
            Order::Reversed => order.reverse(),
            Order::ById => order.sort_unstable_by_key(|&index| parts[index as usize]),
        }
    }

    fn block_size(&self) -> BlockSize {
        self.block_size
    }

    fn runs_singles_early(&self) -> bool {
        !self.singles_wait_for_cut
    }

    fn waits_for_archives(&self) -> bool {
        self.waits_for_archives
    }
}
