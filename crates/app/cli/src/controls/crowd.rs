//! The users of a local network, and what they send when a button is pressed.

use std::time::{Duration, SystemTime};

use rand::seq::IndexedRandom;
use sb_client::{Client, api::SendBundles};
use sb_protocol::{
    Address, Bundle, Genesis, LedgerInfo, Name, Network, Salt, ScarceEvent, SignedBundle, Step, Wallet,
    action::{self, kind},
};
use tokio::{task::JoinSet, time::MissedTickBehavior};

use crate::showcase::{EVM_MONEY, MERCHANTS, USERS, buy_token, merchant, user};

const LIFETIME_S: u32 = 60;
const BATCHES_PER_S: u32 = 20;
/// With this many batches unanswered, the crowd holds back.
const MAX_BATCHES: usize = 100;
/// The share of errands outside the payments ledgers that come with a payment.
const LINKED_SHARE: f64 = 0.2;

pub(super) struct Crowd {
    pub(super) client: Client,
    network: Network,
    users: Vec<(Wallet, Address)>,
    merchants: Vec<Address>,
}

impl Crowd {
    pub(super) fn new(client: Client, network: Network) -> Self {
        let users = (0..USERS).map(user).map(|wallet| (wallet.clone(), wallet.address())).collect();
        let merchants = (0..MERCHANTS).map(|number| merchant(number).address()).collect();
        Self { client, network, users, merchants }
    }

    /// Sends what `draw` makes at a steady rate. The page shows what comes of it.
    pub(super) async fn rush(&self, per_s: u32, length: Duration, draw: impl Fn() -> SignedBundle) {
        let mut ticks = tokio::time::interval(Duration::from_secs(1) / BATCHES_PER_S);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (end, mut batches) = (ticks.tick().await + length, JoinSet::new());
        while ticks.tick().await <= end {
            if batches.len() == MAX_BATCHES {
                batches.join_next().await;
            }
            let bundles = (0..per_s / BATCHES_PER_S).map(|_| draw().into()).collect();
            let client = self.client.clone();
            batches.spawn(async move { client.call(SendBundles { bundles, notify: None }).await });
        }
    }

    /// The first merchant puts `event` on sale.
    pub(super) fn creation(&self, event: &ScarceEvent) -> SignedBundle {
        let &ScarceEvent { name: asset, ledger, organizer, seats: amount, price, .. } = event;
        let create = Step::new(ledger, action::CREATE_EVENT, organizer);
        self.sign(&merchant(0), vec![Step { asset, amount, price, accepts: vec![kind::PAYMENTS], ..create }])
    }

    /// Someone pays for a seat at `event`.
    pub(super) fn purchase(&self, event: &ScarceEvent) -> SignedBundle {
        let (wallet, buyer) = self.any_user();
        let pay = Step::transfer(self.any_payments(), *buyer, event.organizer, event.price);
        self.sign(wallet, vec![pay, Step::buy_ticket(event.ledger, *buyer, event.name, 1, 1)])
    }

    /// The same for an `event` on an EVM ledger. The money is an ERC-20, if the network has the usual one.
    pub(super) fn token_purchase(&self, event: &ScarceEvent) -> SignedBundle {
        let (wallet, buyer) = self.any_user();
        let money = self.network.ledger(EVM_MONEY).map_or_else(|| self.any_payments(), |it| it.name);
        let pay = Step::transfer(money, *buyer, event.organizer, event.price);
        self.sign(wallet, vec![pay, buy_token(event.ledger, *buyer, event.name)])
    }

    /// Someone does something on any one ledger, and now and then pays for it on another.
    pub(super) fn errand(&self) -> SignedBundle {
        let (wallet, from) = self.any_user();
        let ledger = self.network.ledgers.choose_weighted(&mut rand::rng(), |it| self.popularity(it));
        let ledger = ledger.expect("a network has a ledger");
        let number = rand::random_range(0..self.merchants.len());
        let (to, asset) = (self.merchants[number], Genesis::merchant_asset(number));
        let one = |action, asset| Step { asset, amount: 1, ..Step::new(ledger.name, action, *from) };
        let paid = |step| {
            let pay = Step::transfer(self.any_payments(), *from, to, Genesis::MERCHANT_PRICE);
            vec![pay, Step { payment: 1, ..step }]
        };
        let steps = match (ledger.kind, rand::random_bool(LINKED_SHARE)) {
            (kind::TICKETING, true) => paid(one(action::BUY_TICKET, asset)),
            (kind::MARKETPLACE, true) => paid(Step { to, ..one(action::BUY_ITEM, asset) }),
            (kind::LOYALTY, true) => paid(Step::new(ledger.name, action::EARN, *from)),
            (kind::EVM, _) if !sb_contracts::has_money(ledger.name) => {
                paid(buy_token(ledger.name, *from, asset))
            }
            (kind::TICKETING, false) => vec![Step { to, ..one(action::GIVE_TICKET, Genesis::SEASON_PASS) }],
            (kind::MARKETPLACE, false) => {
                let (price, accepts) = (Genesis::MERCHANT_PRICE, vec![kind::PAYMENTS]);
                vec![Step { price, accepts, ..one(action::LIST, Genesis::COLLECTIBLE) }]
            }
            _ => vec![Step::transfer(ledger.name, *from, to, 1)],
        };
        self.sign(wallet, steps)
    }

    /// Payments are the busiest, and each further ledger of a kind is quieter than the one before.
    fn popularity(&self, ledger: &LedgerInfo) -> f64 {
        let earlier = self.network.ledgers.iter().take_while(|it| it.name != ledger.name);
        let rank = 1 + earlier.filter(|it| it.kind == ledger.kind).count();
        (if ledger.kind == kind::PAYMENTS { 8.0 } else { 1.0 }) / rank.pow(2) as f64
    }

    fn any_user(&self) -> &(Wallet, Address) {
        self.users.choose(&mut rand::rng()).expect("there are users")
    }

    /// A network without one refuses the step, and says why.
    fn any_payments(&self) -> Name {
        let ledgers: Vec<_> = self.network.ledgers.iter().filter(|it| it.kind == kind::PAYMENTS).collect();
        ledgers.choose(&mut rand::rng()).map_or(kind::PAYMENTS, |ledger| ledger.name)
    }

    fn sign(&self, wallet: &Wallet, steps: Vec<Step>) -> SignedBundle {
        let expires_at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as u32 + LIFETIME_S;
        wallet.sign(Bundle { network: self.network.name, steps, expires_at, salt: Salt(rand::random()) })
    }
}
