//! Traffic that goes on while its network is lost, and the check of what a restore has left of it.

use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use sb_client::{ApiError, Client, api};
use sb_protocol::{BundleId, Genesis, Status};
use tokio::task::{JoinHandle, JoinSet};

use crate::fleet::Fleet;
use crate::load::{merchant, transaction};
use crate::{PAYMENTS, TICKETING, eventually};

const GAP: Duration = Duration::from_millis(10);

/// What one client was told, and when.
#[derive(Clone)]
struct Told {
    id: BundleId,
    saved_at: Option<SystemTime>,
    outcome: Option<(SystemTime, Status)>,
}

/// 100 transactions a second: singles that pay a merchant, and bundles that buy one of its tickets.
pub(super) struct Buyers {
    told: Arc<Mutex<Vec<Told>>>,
    sending: JoinHandle<()>,
}

impl Buyers {
    /// Returns once the traffic is flowing, and every group has logged a time, so that no backup is cut at the founding.
    pub(super) async fn start(fleet: &Fleet) -> Self {
        let (client, network, told) =
            (fleet.client(), fleet.file().network, Arc::<Mutex<Vec<Told>>>::default());
        let record = told.clone();
        let sending = tokio::spawn(async move {
            let mut clients = JoinSet::new();
            for place in 0.. {
                let bundle = transaction(network.name, PAYMENTS, place % 2 == 0);
                let id = bundle.bundle.id(&network).unwrap();
                record.lock().unwrap().push(Told { id, saved_at: None, outcome: None });
                let (client, record) = (client.clone(), record.clone());
                clients.spawn(async move {
                    client.send(bundle).await?;
                    record.lock().unwrap()[place].saved_at = Some(SystemTime::now());
                    let status = client.wait(id).await?.status;
                    record.lock().unwrap()[place].outcome = Some((SystemTime::now(), status));
                    Ok::<_, ApiError>(())
                });
                tokio::time::sleep(GAP).await;
            }
        });
        let buyers = Self { told, sending };
        buyers.buy().await;
        super::await_first_times(fleet).await;
        buyers
    }

    /// Waits until a purchase that is sent after this call has been applied.
    pub(super) async fn buy(&self) -> BundleId {
        let first = self.told.lock().unwrap().len();
        let is_bought = |it: &&Told| {
            it.id.single_on().is_none() && matches!(it.outcome, Some((_, Status::Applied { .. })))
        };
        eventually("a ticket is bought", async || {
            self.told.lock().unwrap()[first..].iter().find(is_bought).map(|it| it.id)
        })
        .await
    }

    pub(super) fn stop(&self) {
        self.sending.abort();
    }

    /// Checks that all that was told before `cut` stands, that no id reads as unknown, that the ledgers show just
    /// what the statuses say, and that the network serves. Returns how many acknowledged ids are in doubt.
    pub(super) async fn check(&self, fleet: &Fleet, cut: SystemTime) -> usize {
        assert_ne!(cut, SystemTime::UNIX_EPOCH, "a cut at the founding demands nothing");
        let (client, told) = (fleet.client(), self.told.lock().unwrap().clone());
        let statuses = eventually("nothing is pending", async || final_statuses(&client, &told).await).await;
        let (mut payments, mut tickets, mut in_doubt) = (0, 0, 0);
        for (Told { id, saved_at, outcome }, status) in told.into_iter().zip(statuses) {
            if let Some((_, outcome)) = outcome.filter(|&(at, _)| at < cut) {
                assert_eq!(status, Ok(outcome), "{id} was told before the cut");
            }
            match status {
                Ok(Status::Applied { .. }) => {
                    (payments, tickets) = (payments + 1, tickets + u64::from(id.single_on().is_none()))
                }
                Ok(Status::Failed(_)) => {}
                Err(ApiError::InDoubt) => {
                    assert!(saved_at.is_none_or(|at| at >= cut), "{id} was saved before the cut");
                    in_doubt += usize::from(saved_at.is_some());
                }
                other => panic!("{id} may have been saved, and reads as {other:?}"),
            }
        }
        assert!(tickets > 0, "the cut is before all traffic");
        let purchase = transaction(fleet.file().network.name, PAYMENTS, true);
        let status = client.send_and_wait(purchase).await.unwrap().status;
        assert!(matches!(status, Status::Applied { .. }), "{status:?}");
        let (event, account) = merchant(PAYMENTS);
        let takings = client.call(api::GetBalance { ledger: PAYMENTS, account }).await.unwrap().value;
        let event = client.call(api::GetEvent { ledger: TICKETING, event }).await.unwrap().value.unwrap();
        // A scenario's merchant opens with 1.
        assert_eq!(
            (takings, event.seats - event.seats_left),
            (1 + (payments + 1) * Genesis::MERCHANT_PRICE, tickets + 1)
        );
        in_doubt
    }
}

async fn final_statuses(client: &Client, told: &[Told]) -> Option<Vec<Result<Status, ApiError>>> {
    let mut statuses = Vec::new();
    for chunk in told.chunks(api::MAX_ITEMS) {
        let items =
            client.call(api::GetStatuses { ids: chunk.iter().map(|it| it.id).collect() }).await.unwrap();
        statuses.extend(items.into_iter().map(|item| item.0.map(|report| report.status)));
    }
    (!statuses.iter().any(|it| matches!(it, Ok(Status::Pending(_)) | Err(ApiError::Unavailable))))
        .then_some(statuses)
}
