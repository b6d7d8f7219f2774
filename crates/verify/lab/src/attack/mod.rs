//! Strangers who try to harm the honest clients of a run, through the public API alone.
//!
//! An attack is a `Plan`: what its strangers do for each number 0, 1, 2, … at the attack's rate.
//! To add a kind, name it in [`AttackKind`](crate::scenario::AttackKind) and give it a plan in `kinds`.
//!
//! The strangers have threads of their own, so that the honest driver keeps its pace. Every transaction
//! that they send is in the record, so the check makes no allowance for them.

mod bare;
mod kinds;
mod stranger;
mod strike;
mod tally;

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kinds::Plan;
use sb_audit::Record;
use sb_protocol::Network;
use stranger::Stranger;
pub use tally::AttackFigures;
use tokio::runtime::{Builder, Runtime};

use crate::{clock::Schedule, progress::say, scenario::Scenario};

/// Enough to sign about 50,000 transactions a second.
const THREADS: usize = 4;

/// All the attacks of a run. Dropping it stops them.
pub(crate) struct Attacks {
    /// `None` if there are no attacks.
    threads: Option<Runtime>,
    plans: Vec<(Arc<Stranger>, Arc<Plan>)>,
}

impl Attacks {
    /// Gets the strangers what they need beforehand, such as money and seats.
    pub(crate) async fn prepare(
        scenario: &Scenario,
        seed: u64,
        network: &Arc<Network>,
        gateway_urls: &[String],
    ) -> Result<Self> {
        if scenario.attacks.is_empty() {
            return Ok(Self { threads: None, plans: Vec::new() });
        }
        say("preparing the attacks");
        let prepare = |place| async move {
            let stranger = Arc::new(Stranger::new(scenario, place, seed, network, gateway_urls));
            let plan = kinds::plan(&stranger).await;
            let plan = plan.with_context(|| format!("cannot prepare attack {}", stranger.attack.name))?;
            anyhow::Ok((stranger, Arc::new(plan)))
        };
        let plans = try_join_all((0..scenario.attacks.len()).map(prepare)).await?;
        let threads = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        Ok(Self { threads: Some(threads), plans })
    }

    /// Has each attack strike at its time.
    pub(crate) fn start(&self, schedule: Schedule) {
        let Some(threads) = &self.threads else { return };
        for (stranger, plan) in &self.plans {
            threads.spawn(strike::run(stranger.clone(), plan.clone(), schedule));
        }
    }

    /// Asks what has become of the strangers' transactions by now, and adds them to `record`.
    pub(crate) async fn finish(mut self, record: &mut Record) -> BTreeMap<String, AttackFigures> {
        self.stop();
        let mut figures = BTreeMap::new();
        for (stranger, _) in &self.plans {
            let tally = std::mem::take(&mut *stranger.tally());
            figures.insert(stranger.attack.name.clone(), tally.finish(&stranger.client, record).await);
        }
        figures
    }

    fn stop(&mut self) {
        if let Some(threads) = self.threads.take() {
            threads.shutdown_background();
        }
    }
}

impl Drop for Attacks {
    fn drop(&mut self) {
        self.stop();
    }
}
