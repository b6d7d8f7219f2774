//! Recorded traffic that lasts for as long as a test needs, and the audit of it.

use sb_client::api::GetEvent;
use sb_lab::drive::{self, Options};
use sb_lab::scenario::Scenario;
use sb_protocol::Genesis;
use sb_testkit::fleet::Fleet;
use sb_testkit::load::{LIFETIME_S, SEED, USERS};
use sb_testkit::{TICKETING, eventually};
use tokio::{sync::oneshot, task::JoinHandle};

pub(crate) struct Traffic {
    stop: oneshot::Sender<()>,
    driving: JoinHandle<()>,
}

impl Traffic {
    /// Returns once it flows.
    pub(crate) async fn start(fleet: &Fleet) -> Self {
        let stream = |name, steps| {
            format!(
                "[[traffic]]\nname = '{name}'\nsteps = {steps}\nrate = 100\nexpires_s = {LIFETIME_S}\nwatch = 0.1\n"
            )
        };
        let text = format!(
            "seed = {SEED}\nduration_s = 1200\n\
             network = {{ payments = 1, ticketing = 1, accounts = 20000, users = {USERS} }}\n{}{}",
            stream("checkout", "['pay', 'ticket']"),
            stream("single", "['pay']")
        );
        let scenario = Scenario::parse(&text, &Default::default()).unwrap();
        let options = Options {
            gateway_urls: fleet.file().gateway_urls(),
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

    /// Waits until another ticket has been sold.
    pub(crate) async fn flows(&self, fleet: &Fleet) {
        let (client, event) = (fleet.client(), Genesis::merchant_asset(0));
        let seats_left = async || {
            client.call(GetEvent { ledger: TICKETING, event }).await.unwrap().value.unwrap().seats_left
        };
        let before = seats_left().await;
        eventually("a ticket is sold", async || (seats_left().await < before).then_some(())).await;
    }

    /// Ends it, and checks all that its clients sent and were told against the chains and the promises.
    pub(crate) async fn audit(self, fleet: &Fleet) {
        self.stop.send(()).expect("the traffic has lasted until now");
        self.driving.await.unwrap();
        let check = format!("check record --gateway {}", fleet.file().gateway_urls().join(","));
        println!("{}", fleet.run(&check).await.unwrap());
    }
}
