//! Who attacks: their keys, their connections, and how they get what they need beforehand.

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use sb_audit::{Flaw, Sent};
use sb_client::{Client, Connection};
use sb_protocol::{
    Address, Bundle, BundleId, Name, Network, Salt, SignedBundle, Status, Step, Wallet, action, eip712,
};
use tokio::net::{TcpSocket, TcpStream};

use super::tally::Tally;
use crate::{
    clock::now_us,
    scenario::{Attack, Scenario},
    workload::issuer,
};

pub(super) const TICK: Duration = Duration::from_millis(20);

/// How many transactions are under way at a time while an attack is prepared.
const LANDING_AT_ONCE: usize = 5_000;

/// Several attacks may prepare at once, and a block has little room for their heavy transactions.
const PATIENCE: Duration = Duration::from_secs(60);

/// So many keys are worked out once. An attack with more works the rest out at each turn.
const KEPT_KEYS: u32 = 1_024;

/// The strangers of one attack.
pub(super) struct Stranger {
    pub(super) scenario: Scenario,
    pub(super) attack: Attack,
    /// The attack's place in the scenario.
    pub(super) place: usize,
    /// A polite client, for before and after the attack.
    pub(super) client: Client,
    pub(super) network: Arc<Network>,
    seed: u64,
    keys: Vec<Key>,
    gateway_urls: Vec<String>,
    tally: Mutex<Tally>,
}

/// A wallet with its address, which is slow to work out.
#[derive(Clone)]
pub(super) struct Key {
    pub(super) wallet: Wallet,
    pub(super) address: Address,
}

impl From<Wallet> for Key {
    fn from(wallet: Wallet) -> Self {
        Self { address: wallet.address(), wallet }
    }
}

fn derive_key(seed: u64, place: usize, number: u64) -> Key {
    Wallet::derive(seed, &format!("stranger-{place}"), number).into()
}

impl Stranger {
    pub(super) fn new(
        scenario: &Scenario,
        place: usize,
        seed: u64,
        network: &Arc<Network>,
        gateway_urls: &[String],
    ) -> Self {
        let attack = scenario.attacks[place].clone();
        let client = Client::new(gateway_urls).with_patience(PATIENCE);
        Self {
            keys: (0..attack.keys.min(KEPT_KEYS))
                .map(|number| derive_key(seed, place, number.into()))
                .collect(),
            scenario: scenario.clone(),
            attack,
            place,
            client,
            network: network.clone(),
            seed,
            gateway_urls: gateway_urls.to_vec(),
            tally: Mutex::default(),
        }
    }

    pub(super) fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("no holder panics")
    }

    /// The attack's keys take turns.
    pub(super) fn key(&self, number: u64) -> Key {
        let number = number % u64::from(self.attack.keys);
        self.keys.get(number as usize).cloned().unwrap_or_else(|| derive_key(self.seed, self.place, number))
    }

    /// Opens the attack's connection `number`. They take turns at the gateways and at the addresses.
    pub(super) async fn connect(&self, number: u16) -> Result<Connection> {
        let stream = self.dial(number).await?;
        stream.set_nodelay(true)?;
        Ok(Connection::over(&stream.peer_addr()?.to_string(), stream).await?)
    }

    /// The same, with nothing said on it yet.
    pub(super) async fn dial(&self, number: u16) -> Result<TcpStream> {
        let url = &self.gateway_urls[usize::from(number) % self.gateway_urls.len()];
        let socket = TcpSocket::new_v4()?;
        if let Some([high, low]) = number.checked_rem(self.attack.addresses).map(u16::to_be_bytes) {
            socket.bind((Ipv4Addr::new(127, 1 + (self.place % 250) as u8, high, low), 0).into())?;
        }
        let gateway: SocketAddr = url.rsplit('/').next().unwrap_or(url).parse()?;
        Ok(socket.connect(gateway).await?)
    }

    /// A bundle that is unlike any other.
    pub(super) fn bundle(&self, steps: Vec<Step>) -> Bundle {
        let expires_at = (now_us() / 1_000_000) as u32 + self.attack.expires_s;
        Bundle { network: self.network.name, steps, expires_at, salt: Salt(rand::random()) }
    }

    /// Signs a bundle, and puts it in the record.
    pub(super) fn sign(&self, signer: &Key, bundle: Bundle) -> Sent {
        self.sign_jointly(std::slice::from_ref(signer), bundle)
    }

    /// The same with several `signers`, in the order of their steps.
    pub(super) fn sign_jointly(&self, signers: &[Key], bundle: Bundle) -> Sent {
        let is_forged = !bundle.signers().into_iter().eq(signers.iter().map(|signer| signer.address));
        let digest = eip712::bundle_digest(&bundle);
        let signatures = signers.iter().map(|signer| signer.wallet.sign_digest(&digest)).collect();
        let sent = Sent {
            id: Sent::id_of(&bundle, &self.network),
            sent_ms: now_us() / 1000,
            flaw: is_forged.then_some(Flaw::BadSignature),
            signed: SignedBundle::new(bundle, signatures),
        };
        self.tally().record.sent(&sent);
        sent
    }

    /// Sends singles politely, each of which must succeed. Returns their heights and ids.
    pub(super) async fn land(&self, signer: &Key, all: Vec<Vec<Step>>) -> Result<Vec<(u64, BundleId)>> {
        let land = |steps| async move {
            let report = self.client.send_and_wait(self.sign(signer, self.bundle(steps)).signed).await?;
            let Status::Applied { at } = report.status else { bail!("it ended as {:?}", report.status) };
            Ok((at, report.id))
        };
        stream::iter(all).map(land).buffer_unordered(LANDING_AT_ONCE).try_collect().await
    }

    /// Has the issuer give each of the first `keys` this `amount` on each of `ledgers`.
    pub(super) async fn fund(&self, keys: u32, ledgers: &[Name], amount: u64) -> Result<()> {
        self.favour(keys, ledgers, action::ISSUE, amount).await
    }

    /// Has the issuer let so many keys create events, items and programmes on each of `ledgers`.
    pub(super) async fn grant(&self, keys: u32, ledgers: &[Name]) -> Result<()> {
        self.favour(keys, ledgers, action::GRANT, 0).await
    }

    async fn favour(&self, keys: u32, ledgers: &[Name], action: Name, amount: u64) -> Result<()> {
        let issuer = Key::from(issuer(self.seed));
        let favour = |to, ledger| vec![Step { to, amount, ..Step::new(ledger, action, issuer.address) }];
        let owners = (0..keys.into()).map(|number| self.key(number).address);
        let favours = owners.flat_map(|owner| ledgers.iter().map(move |&ledger| favour(owner, ledger)));
        self.land(&issuer, favours.collect()).await.map(drop)
    }
}
