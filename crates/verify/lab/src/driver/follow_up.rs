//! What a wallet does after sending: it waits for the outcome, and fetches the receipt.
//!
//! It has one try at each, so that a gateway which turns it away shows in the report.

use std::time::Duration;

use sb_client::{
    ApiError, CallError, Connection,
    api::{GetReceipt, WaitForOutcome},
};
use sb_protocol::{BundleId, Status};
use tokio::time::{Instant, sleep};

use super::Effort;

/// A transaction may be asked for before it is saved, and a receipt before its blocks are settled.
const TOO_EARLY_FOR: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

pub(super) async fn run(connection: Connection, id: BundleId) -> Effort {
    let mut effort = Effort { waits: 1, ..Effort::default() };
    let wait = || async {
        let report = connection.call(&WaitForOutcome { id, timeout_ms: None }).await;
        report.map(|report| report.status)
    };
    match once_ready(wait, |status| *status == Ok(Status::Unknown)).await {
        Ok(Status::Applied { .. }) => {}
        Ok(Status::Failed(_)) => return effort,
        _ => return Effort { waits_failed: 1, ..effort },
    }
    let (call, asked) = (GetReceipt { id }, Instant::now());
    let is_early = |receipt: &_| matches!(receipt, Err(CallError::Api(ApiError::InDoubt)));
    effort.receipts = 1;
    effort.receipts_failed = once_ready(|| connection.call(&call), is_early).await.is_err().into();
    effort.slowest_receipt_ms = asked.elapsed().as_millis() as u64;
    effort
}

async fn once_ready<T, F: Future<Output = T>>(ask: impl Fn() -> F, is_early: impl Fn(&T) -> bool) -> T {
    let deadline = Instant::now() + TOO_EARLY_FOR;
    loop {
        let answer = ask().await;
        if !is_early(&answer) || Instant::now() > deadline {
            return answer;
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}
