//! The network and its traffic: payments from many users to a few busy merchants, a fifth of them with a ticket.

use std::{collections::BTreeSet, sync::Arc};

use hashbrown::HashMap;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use rayon::prelude::*;
use sb_protocol::{
    Address, BuilderInfo, Bundle, Genesis, GroupKey, Hasher, LedgerInfo, Name, Network, NodeId, Salt,
    SignedBundle, Step, Wallet, action::kind,
};

pub(crate) const SLOT_MS: u64 = 1000;
pub(crate) const SLOT_SINGLES: usize = 100_800;
pub(crate) const SLOT_BUNDLES: usize = 25_200;
const ACCOUNTS: u64 = 4_200_000;
const USERS: f64 = 3_000_000.0;
const MERCHANTS: u64 = 10_000;
const LIFETIME_S: u64 = 3;

pub(crate) const NETWORK: Name = Name::new("bench");
pub(crate) const CASH: Name = Name::new("payments-0");
pub(crate) const TICKETS: Name = Name::new("ticketing-0");
pub(crate) const BUILDER: NodeId = NodeId { group: Name::new("builder-0"), number: 0 };

pub(crate) fn key_of(group: Name) -> GroupKey {
    GroupKey::from_secret(Hasher::new("key").name(group).finish().0)
}

pub(crate) fn network(gateways: u16) -> Arc<Network> {
    let ledger = |(name, kind)| LedgerInfo { name, kind, key: key_of(name).public(), members: vec![0] };
    let name = BUILDER.group;
    Arc::new(Network {
        name: NETWORK,
        revision: 1,
        slot_ms: SLOT_MS,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: [(CASH, kind::PAYMENTS), (TICKETS, kind::TICKETING)].map(ledger).into(),
        builders: vec![BuilderInfo { name, key: key_of(name).public(), members: vec![0], from_expiry_s: 0 }],
        gateways: (0..gateways).collect(),
        key_changes: Default::default(),
        departures: Default::default(),
    })
}

/// What arrives in one slot.
pub(crate) struct Traffic {
    pub(crate) singles: Vec<SignedBundle>,
    pub(crate) bundles: Vec<SignedBundle>,
}

struct Payment {
    user: u64,
    merchant: u64,
}

pub(crate) struct Load {
    payments: Vec<Payment>,
    wallets: HashMap<u64, Wallet>,
}

fn merchant(number: u64) -> Address {
    Address(*Hasher::new("merchant").number(number).finish().0.first_chunk().expect("20 bytes"))
}

impl Load {
    pub(crate) fn draw(slots: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(slots);
        let mut rank =
            |count, skew| random.sample(Zipf::new(count, skew).expect("a distribution")) as u64 - 1;
        let payments: Vec<_> = (0..slots as usize * (SLOT_SINGLES + SLOT_BUNDLES))
            .map(|_| Payment { user: rank(USERS, 0.6), merchant: rank(MERCHANTS as f64, 1.0) })
            .collect();
        let users: BTreeSet<_> = payments.iter().map(|payment| payment.user).collect();
        let wallets: Vec<_> =
            users.into_par_iter().map(|user| (user, Wallet::derive(0, "user", user))).collect();
        Self { payments, wallets: wallets.into_iter().collect() }
    }

    pub(crate) fn genesis(&self) -> Genesis {
        let mut users: Vec<_> = self.wallets.values().map(Wallet::address).collect();
        users.sort_unstable();
        Genesis {
            users,
            merchants: (0..MERCHANTS).map(merchant).collect(),
            balance: 1_000_000_000,
            accounts_per_ledger: ACCOUNTS,
            least_balance: 1,
            ..Genesis::default()
        }
    }

    /// The traffic of the slot with this `number` in the run, which begins at `start_s`.
    pub(crate) fn sign(&self, number: u64, start_s: u64) -> Traffic {
        let first = number as usize * (SLOT_SINGLES + SLOT_BUNDLES);
        let sign = |place: usize| {
            let payment = &self.payments[first + place];
            let wallet = &self.wallets[&payment.user];
            let mut steps = vec![Step::transfer(CASH, wallet.address(), merchant(payment.merchant), 20)];
            if place >= SLOT_SINGLES {
                let event = Genesis::merchant_asset(payment.merchant as usize);
                steps.push(Step::buy_ticket(TICKETS, wallet.address(), event, 1, 1));
            }
            let (expires_at, salt) = ((start_s + LIFETIME_S) as u32, Salt((place as u64).to_be_bytes()));
            wallet.sign(Bundle { network: NETWORK, steps, expires_at, salt })
        };
        let mut singles: Vec<_> = (0..SLOT_SINGLES + SLOT_BUNDLES).into_par_iter().map(sign).collect();
        Traffic { bundles: singles.split_off(SLOT_SINGLES), singles }
    }
}
