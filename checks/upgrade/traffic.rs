//! Recorded traffic that lasts for as long as a test needs, and the audit of it.

use sb_client::api::{GetBalance, GetEvent};
use sb_lab::drive::{self, Options};
use sb_lab::scenario::Scenario;
use sb_protocol::{Genesis, Name};
use sb_testkit::fleet::Fleet;
use sb_testkit::load::{LIFETIME_S, SEED, USERS, merchant};
use sb_testkit::{PAYMENTS, TICKETING, eventually};
use tokio::{sync::oneshot, task::JoinHandle};

const EVM_MONEY: Name = Name::new("payments-1");

/// Built-in and EVM ledgers, with singles on both, and bundles within and across the two kinds.
pub(crate) fn scenario() -> String {
    let stream = |(name, steps, on, rate)| {
        format!(
            "[[traffic]]\nname = '{name}'\nsteps = {steps}\non = {on}\nrate = {rate}\nexpires_s = {LIFETIME_S}\nwatch = 0.1\n"
        )
    };
    let streams = [
        ("checkout", "['pay', 'ticket']", "['payments-0', 'ticketing-0']", 100),
        ("single", "['pay']", "['payments-0']", 100),
        ("evm-checkout", "['pay', 'ticket']", "['payments-1', 'ticketing-1']", 10),
        ("mixed-checkout", "['pay', 'ticket']", "['payments-1', 'ticketing-0']", 10),
        ("evm-single", "['pay']", "['payments-1']", 10),
    ];
    format!(
        "seed = {SEED}\nduration_s = 1200\n[network]\npayments = 2\nticketing = 2\nevm = ['payments-1', 'ticketing-1']\n\
         gateways = 2\naccounts = 20000\nusers = {USERS}\nmerchants = 2\n{}",
        streams.map(stream).concat()
    )
}

pub(crate) struct Traffic {
    stop: oneshot::Sender<()>,
    driving: JoinHandle<()>,
}

impl Traffic {
    /// Returns once it flows.
    pub(crate) async fn start(fleet: &Fleet) -> Self {
        let scenario = Scenario::parse(&scenario(), &Default::default()).unwrap();
        let options = Options {
            entrances: sb_lab::Entrances::at(&fleet.file().gateway_urls()),
            share: "0/1".parse().unwrap(),
            start_at_s: None,
            directory: fleet.path("record"),
        };
        let (stop, stopped) = oneshot::channel();
        let driving =
            tokio::spawn(async move { drive::drive_until(&scenario, &options, stopped).await.unwrap() });
        let traffic = Self { stop, driving };
        traffic.flows(fleet).await;
        traffic
    }

    /// Waits until another ticket has been sold, and the EVM ledger's money has moved.
    pub(crate) async fn flows(&self, fleet: &Fleet) {
        let (client, event) = (fleet.client(), Genesis::merchant_asset(0));
        let seats_left = async || {
            client.call(GetEvent { ledger: TICKETING, event }).await.unwrap().value.unwrap().seats_left
        };
        let (_, account) = merchant(PAYMENTS);
        let takings = async || client.call(GetBalance { ledger: EVM_MONEY, account }).await.unwrap().value;
        let before = (seats_left().await, takings().await);
        eventually("a ticket is sold", async || (seats_left().await < before.0).then_some(())).await;
        eventually("a merchant is paid", async || (takings().await > before.1).then_some(())).await;
    }

    /// Ends it, and checks all that its clients sent and were told against the chains and the promises.
    pub(crate) async fn audit(self, fleet: &Fleet) {
        self.stop.send(()).expect("the traffic has lasted until now");
        self.driving.await.unwrap();
        let check = format!("check record --gateway {}", fleet.file().gateway_urls().join(","));
        println!("{}", fleet.run(&check).await.unwrap());
    }
}
