//! What each button does. Every fault heals by itself.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use sb_client::Client;
use sb_lab::local::LocalNetwork;
use sb_protocol::{BundleId, Name, Status};
use serde::Serialize;
use tokio::{task::JoinHandle, time::sleep};

use super::crowd::Crowd;
use crate::output::note;
use crate::showcase::{cup_final, premiere};

const EVERYDAY_FOR: Duration = Duration::from_secs(120);
const EVERYDAY_PER_S: u32 = 500;
const ON_SALE_FOR: Duration = Duration::from_secs(12);
const ON_SALE_PER_S: u32 = 2_000;
/// They are gone before the buyers are.
const ON_SALE_SEATS: u64 = 20_000;
const FROZEN_FOR: Duration = Duration::from_secs(12);
const CRASHED_FOR: Duration = Duration::from_secs(8);

/// What the page is told of an action.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Started {
    message: String,
    /// For how long it goes on.
    for_ms: u128,
    /// The bundle to follow.
    id: Option<BundleId>,
}

pub(super) struct Actions {
    local: Arc<LocalNetwork>,
    crowd: Arc<Crowd>,
    /// By path. Each action runs once at a time.
    running: Mutex<BTreeMap<String, JoinHandle<()>>>,
}

impl Actions {
    pub(super) fn new(local: Arc<LocalNetwork>) -> Self {
        let crowd = Crowd::new(Client::new(local.gateway_urls()), local.network().clone());
        Self { local, crowd: Arc::new(crowd), running: Mutex::default() }
    }

    pub(super) async fn start(&self, path: &str) -> Result<Started> {
        match (path, path.strip_prefix("/freeze/")) {
            ("/buy-ticket", _) => self.buy_ticket().await,
            ("/buy-token", _) => self.buy_token().await,
            ("/everyday", _) => self.everyday(path),
            ("/on-sale", _) => self.on_sale(path),
            ("/crash-builder", _) => self.crash_builder(path).await,
            (_, Some(ledger)) => self.freeze(path, ledger.parse()?),
            _ => bail!("there is no action {path}"),
        }
    }

    async fn buy_ticket(&self) -> Result<Started> {
        let event = cup_final(0);
        let id = self.crowd.client.send(self.crowd.purchase(&event)).await?;
        let message = format!("A user pays {} for a seat at {}", event.price, event.name);
        Ok(Started { message, for_ms: 0, id: Some(id) })
    }

    async fn buy_token(&self) -> Result<Started> {
        let event = premiere(0);
        let id = self.crowd.client.send(self.crowd.token_purchase(&event)).await?;
        let message = format!("A user pays {} for an ERC-721 ticket to {}", event.price, event.name);
        Ok(Started { message, for_ms: 0, id: Some(id) })
    }

    fn everyday(&self, path: &str) -> Result<Started> {
        let (crowd, message) = (self.crowd.clone(), format!("Everyday traffic: {EVERYDAY_PER_S} a second"));
        self.go_on(path, message, EVERYDAY_FOR, async move {
            crowd.rush(EVERYDAY_PER_S, EVERYDAY_FOR, || crowd.errand()).await;
            Ok(())
        })
    }

    fn on_sale(&self, path: &str) -> Result<Started> {
        let (crowd, mut event) = (self.crowd.clone(), cup_final(ON_SALE_SEATS));
        ensure!(self.local.network().ledger(event.ledger).is_some(), "there is no ledger {}", event.ledger);
        event.name = Name::new(&format!("on-sale-{:08x}", rand::random::<u32>()));
        let message = format!("On sale: {ON_SALE_SEATS} seats on {}", event.ledger);
        self.go_on(path, message, ON_SALE_FOR, async move {
            let status = crowd.client.send_and_wait(crowd.creation(&event)).await?.status;
            ensure!(matches!(status, Status::Applied { .. }), "creating the event ended as {status:?}");
            crowd.rush(ON_SALE_PER_S, ON_SALE_FOR, || crowd.purchase(&event)).await;
            Ok(())
        })
    }

    fn freeze(&self, path: &str, ledger: Name) -> Result<Started> {
        ensure!(self.local.network().ledger(ledger).is_some(), "there is no ledger {ledger}");
        let local = self.local.clone();
        self.go_on(path, format!("Every replica of {ledger} is frozen"), FROZEN_FOR, async move {
            let replicas: Vec<_> = local.nodes().filter(|id| id.group == ledger).collect();
            replicas.iter().for_each(|&id| local.pause(id));
            sleep(FROZEN_FOR).await;
            for id in replicas {
                local.resume(id).await?;
            }
            Ok(())
        })
    }

    async fn crash_builder(&self, path: &str) -> Result<Started> {
        let (local, group) = (self.local.clone(), self.local.network().builders[0].name);
        let leader = local.leader(group).await.with_context(|| format!("{group} has no leader just now"))?;
        self.go_on(path, format!("The builder's leader, {leader}, is killed"), CRASHED_FOR, async move {
            local.kill(leader).await;
            sleep(CRASHED_FOR).await;
            local.restart(leader)
        })
    }

    /// Carries out `action` apart from the request, so that a page that goes away leaves nothing frozen.
    fn go_on(
        &self,
        path: &str,
        message: String,
        length: Duration,
        action: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<Started> {
        let mut running = self.running.lock().expect("nothing panics while it is held");
        ensure!(running.get(path).is_none_or(JoinHandle::is_finished), "that is under way already");
        let task = async move { action.await.unwrap_or_else(|error| note!("a button failed: {error:#}")) };
        running.insert(path.into(), tokio::spawn(task));
        Ok(Started { message, for_ms: length.as_millis(), id: None })
    }
}

impl Drop for Actions {
    fn drop(&mut self) {
        self.running.get_mut().iter().flat_map(|running| running.values()).for_each(JoinHandle::abort);
    }
}
