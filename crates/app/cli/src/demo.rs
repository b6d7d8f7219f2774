//! `superbuilder demo`

use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use alloy_sol_types::SolCall;
use anyhow::{Result, bail, ensure};
use jsonrpsee::{
    core::{ClientError, client::ClientT},
    rpc_params,
    ws_client::WsClientBuilder,
};
use sb_client::{ApiError, Client, Report, api, websocket_url};
use sb_contracts::{Tickets, tickets_address};
use sb_eth::to_eth;
use sb_lab::local::{LocalNetwork, Site};
use sb_protocol::{
    Bundle, BundleId, Data, Failure, Name, PartStatus, Reason, Salt, ScarceEvent, Status, Step, Wallet,
};
use serde_json::json;
use tokio::time::sleep;

use crate::output::say;
use crate::showcase::{self, EVM_MONEY};
use crate::stop::until_stopped;
use crate::up::READY_PATIENCE;

const MONEY: Name = Name::new("payments-0");
const RETRY_GAP: Duration = Duration::from_millis(100);
const LIFETIME_S: u32 = 60;

pub(crate) async fn run() -> Result<ExitCode> {
    until_stopped(async {
        let directory = tempfile::Builder::new().prefix("superbuilder-demo-").tempdir()?;
        let shape = showcase::usual_shape();
        let (event, started) = (showcase::cup_final(1), Instant::now());
        let site = Site::new(directory.path(), std::env::current_exe()?);
        let local = LocalNetwork::create(site, &shape, &showcase::genesis(1))?;
        let (ledgers, processes) = (local.network().ledgers.len(), local.nodes().count());
        say!(
            "Starting {ledgers} ledgers and a builder, {} replicas each, and a gateway ...",
            shape.replicas
        )?;
        local.ready(READY_PATIENCE).await?;
        local.protected(READY_PATIENCE).await?;
        say!("{processes} processes are ready after {:.1} s.", started.elapsed().as_secs_f64())?;

        let gateway = local.gateway_urls().remove(0);
        let demo = Demo { client: Client::new([&gateway]), gateway, network: shape.name, event };
        demo.buy_the_last_seat().await?;
        demo.come_too_late().await?;
        demo.buy_the_last_token().await?;
        say!("\n`superbuilder up` keeps such a network running.")?;
        Ok(ExitCode::SUCCESS)
    })
    .await
}

struct Demo {
    client: Client,
    gateway: String,
    network: Name,
    event: ScarceEvent,
}

impl Demo {
    async fn buy_the_last_seat(&self) -> Result<()> {
        let ScarceEvent { name, ledger, price, .. } = self.event;
        say!("\n1. Alice pays {price} on {MONEY} for the last seat of {name} on {ledger}.\n")?;
        let alice = showcase::user(0);
        let (money, _) = self.show_holdings("before", &alice).await?;
        let Report { id, status } = self.buy(&alice).await?;
        let Status::Applied { at: link } = status else { bail!("the purchase ended as {status:?}") };
        ensure!(
            self.show_holdings("after", &alice).await? == (money - price, 1),
            "only half of it was applied"
        );

        say!(
            "\n2. When the slot ends, both ledgers seal their part in a block, and link {link} ties the two.\n"
        )?;
        self.show_block(MONEY, id).await?;
        self.show_block(ledger, id).await
    }

    async fn come_too_late(&self) -> Result<()> {
        say!("\n3. Bob tries the same. His payment would succeed by itself, but no seat is left.\n")?;
        let bob = showcase::user(1);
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

    async fn buy_the_last_token(&self) -> Result<()> {
        let ScarceEvent { name, ledger, organizer, price, .. } = showcase::premiere(1);
        let buy = async |buyer: &Wallet| {
            let pay = Step::transfer(EVM_MONEY, buyer.address(), organizer, price);
            self.send(buyer, vec![pay, showcase::buy_token(ledger, buyer.address(), name)]).await
        };
        let (alice, bob) = (showcase::user(0), showcase::user(1));

        say!(
            "\n4. Alice pays {price} of an ERC-20 on {EVM_MONEY} to mint the last ERC-721 of {name} on {ledger}.\n"
        )?;
        let (money, _) = self.show_tokens("before", &alice).await?;
        buy(&alice).await?;
        ensure!(self.show_tokens("after", &alice).await? == (money - price, 1), "it was not wholly applied");

        say!(
            "\n5. Bob tries the same. The contract reverts on one ledger, so he pays nothing on the other.\n"
        )?;
        let before = self.show_tokens("before", &bob).await?;
        let status = buy(&bob).await?.status;
        ensure!(
            matches!(status, Status::Failed(Failure { reason: Reason::Reverted, .. })),
            "it ended as {status:?}"
        );
        ensure!(self.show_tokens("after", &bob).await? == before, "a failure changed something");
        Ok(())
    }

    /// As [`Self::show_holdings`], on the EVM ledgers.
    async fn show_tokens(&self, when: &str, wallet: &Wallet) -> Result<(u64, u64)> {
        let (account, ScarceEvent { name, ledger, .. }) = (wallet.address(), showcase::premiere(1));
        let money = self.client.call(api::GetBalance { ledger: EVM_MONEY, account }).await?.value;
        let question = Tickets::balanceOfCall::new((to_eth(account),)).abi_encode();
        let call = json!({ "to": tickets_address(name), "data": Data::from(question) });
        let ethereum =
            WsClientBuilder::new().build(websocket_url(&format!("{}/eth/{ledger}", self.gateway))).await?;
        let answer: Data = loop {
            match ethereum.request("eth_call", rpc_params![&call, "latest"]).await {
                // The ledger may not have heard the outcome yet.
                Err(ClientError::Call(error)) if ApiError::from(error.clone()).is_transient() => {
                    sleep(RETRY_GAP).await
                }
                answer => break answer?,
            }
        };
        let tickets = Tickets::balanceOfCall::abi_decode_returns(&answer)?.try_into()?;
        say!("   {when:<8} money {money}, tickets {tickets}")?;
        Ok((money, tickets))
    }

    async fn buy(&self, buyer: &Wallet) -> Result<Report> {
        let ScarceEvent { name, ledger, organizer, price, .. } = self.event;
        let pay = Step::transfer(MONEY, buyer.address(), organizer, price);
        self.send(buyer, vec![pay, Step::buy_ticket(ledger, buyer.address(), name, 1, 1)]).await
    }

    async fn send(&self, buyer: &Wallet, steps: Vec<Step>) -> Result<Report> {
        let bundle = buyer.sign(Bundle {
            network: self.network,
            steps,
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
