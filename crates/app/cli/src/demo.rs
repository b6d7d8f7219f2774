//! `superbuilder demo`

use std::process::ExitCode;
use std::time::{Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use sb_client::{Client, Report, api};
use sb_lab::local::{LocalNetwork, Shape, Site};
use sb_protocol::{
    Bundle, BundleId, Failure, Name, PartStatus, Reason, Salt, ScarceEvent, Status, Step, Wallet,
};

use crate::output::say;
use crate::stop::until_stopped;
use crate::up::{self, READY_PATIENCE};

const MONEY: Name = Name::new("payments-0");
const LIFETIME_S: u32 = 60;

pub(crate) async fn run() -> Result<ExitCode> {
    until_stopped(async {
        let directory = tempfile::Builder::new().prefix("superbuilder-demo-").tempdir()?;
        let shape = Shape { archives: Some(1), ..Shape::default() };
        let (event, started) = (up::cup_final(1), Instant::now());
        let site = Site::new(directory.path(), std::env::current_exe()?);
        let local = LocalNetwork::create(site, &shape, &up::genesis(event.clone()))?;
        let (ledgers, processes) = (local.network().ledgers.len(), local.nodes().count());
        say!(
            "Starting {ledgers} ledgers and a builder, {} replicas each, and a gateway ...",
            shape.replicas
        )?;
        local.ready(READY_PATIENCE).await?;
        local.protected(READY_PATIENCE).await?;
        say!("{processes} processes are ready after {:.1} s.", started.elapsed().as_secs_f64())?;

        let demo = Demo { client: Client::new(local.gateway_urls()), network: shape.name, event };
        demo.buy_the_last_seat().await?;
        demo.come_too_late().await?;
        say!("\n`superbuilder up` keeps such a network running.")?;
        Ok(ExitCode::SUCCESS)
    })
    .await
}

struct Demo {
    client: Client,
    network: Name,
    event: ScarceEvent,
}

impl Demo {
    async fn buy_the_last_seat(&self) -> Result<()> {
        let ScarceEvent { name, ledger, price, .. } = self.event;
        say!("\n1. Alice pays {price} on {MONEY} for the last seat of {name} on {ledger}.\n")?;
        let alice = up::user(0);
        let (money, _) = self.show_holdings("before", &alice).await?;
        let Report { id, status } = self.buy(&alice).await?;
        let Status::Applied { at: link } = status else { bail!("the purchase ended as {status:?}") };
        ensure!(
            self.show_holdings("after", &alice).await? == (money - price, 1),
            "only half of it was applied"
        );

        say!("\n2. Both ledgers hold their part in a block, and link {link} ties the two.\n")?;
        self.show_block(MONEY, id).await?;
        self.show_block(ledger, id).await
    }

    async fn come_too_late(&self) -> Result<()> {
        say!("\n3. Bob tries the same. His payment would succeed by itself, but no seat is left.\n")?;
        let bob = up::user(1);
        let before = self.show_holdings("before", &bob).await?;
        let status = self.buy(&bob).await?.status;
        ensure!(
            matches!(status, Status::Failed(Failure { reason: Reason::SoldOut, .. })),
            "it ended as {status:?}"
        );
        ensure!(self.show_holdings("after", &bob).await? == before, "a failure changed something");
        say!("\n   It is in no block, and has cost him nothing.")?;
        Ok(())
    }

    async fn buy(&self, buyer: &Wallet) -> Result<Report> {
        let ScarceEvent { name, ledger, organizer, price, .. } = self.event;
        let bundle = buyer.sign(Bundle {
            network: self.network,
            steps: vec![
                Step::transfer(MONEY, buyer.address(), organizer, price),
                Step::buy_ticket(ledger, buyer.address(), name, 1, 1),
            ],
            expires_at: SystemTime::UNIX_EPOCH.elapsed()?.as_secs() as u32 + LIFETIME_S,
            salt: Salt(rand::random()),
        });
        let sent = Instant::now();
        let id = self.client.send(bundle).await?;
        say!("   saved    after {} ms, as {id}", sent.elapsed().as_millis())?;
        let report = self.client.wait(id).await?;
        let waited_ms = sent.elapsed().as_millis();
        match report.status {
            Status::Applied { .. } => say!("   applied  after {waited_ms} ms, on both ledgers")?,
            Status::Failed(Failure { reason, step: Some(step), ledger: Some(ledger) }) => {
                say!("   failed   after {waited_ms} ms: step {step} on {ledger} is {}", reason.name())?;
            }
            status => bail!("the bundle ended as {status:?}"),
        }
        Ok(report)
    }

    /// Returns the money and the tickets.
    async fn show_holdings(&self, when: &str, wallet: &Wallet) -> Result<(u64, u64)> {
        let (account, ScarceEvent { name: event, ledger, .. }) = (wallet.address(), &self.event);
        let money = self.client.call(api::GetBalance { ledger: MONEY, account }).await?.value;
        let tickets =
            self.client.call(api::GetTickets { ledger: *ledger, event: *event, account }).await?.value;
        say!("   {when:<8} money {money}, tickets {tickets}")?;
        Ok((money, tickets))
    }

    async fn show_block(&self, ledger: Name, id: BundleId) -> Result<()> {
        let PartStatus::Included { height } = self.client.call(api::GetPart { ledger, id }).await? else {
            bail!("{ledger} lacks its part");
        };
        let block = self.client.call(api::GetBlock { ledger, height }).await?;
        say!("   {ledger}, block {}, hash {}", block.seal.header.height, block.seal.hash)?;
        for section in &block.linked {
            for part in section.committed.iter().filter(|part| part.id == id) {
                for (number, step) in part.bundle.part(ledger) {
                    say!("     linked by {}: step {number}, {} {}", section.group, step.action, step.amount)?;
                }
            }
        }
        Ok(())
    }
}
