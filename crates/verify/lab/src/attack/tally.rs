//! What an attack sent, and what became of it.

use std::{collections::BTreeMap, time::Duration};

use sb_audit::Record;
use sb_client::{
    ApiError, CallError, Client, Item,
    api::{GetStatuses, MAX_ITEMS},
};
use sb_protocol::{BundleId, Status};
use serde::Serialize;
use serde_json::Value;
use tokio::time::{Instant, timeout_at};

/// For how long the strangers ask what became of their transactions. The rest count as pending.
const ASKING_TIME: Duration = Duration::from_secs(20);

/// An attack's entry in the report. It counts transactions, or else calls.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct AttackFigures {
    /// How many its rate called for.
    pub due: u64,
    /// How many were sent: fewer if the strangers could not keep up, and more with calls to watch.
    pub sent: u64,
    /// How many of them were acknowledged, or answered.
    pub accepted: u64,
    /// How many got an error.
    pub refused: u64,
    /// Those, by the error.
    pub refusals: BTreeMap<String, u64>,
    /// How many of the acknowledged transactions had succeeded when the run ended.
    pub applied: u64,
    /// How many had failed.
    pub failed: u64,
    /// Those, by the reason.
    pub failures: BTreeMap<&'static str, u64>,
    /// How many were not known to have done either.
    pub pending: u64,
}

#[derive(Default)]
pub(super) struct Tally {
    pub(super) figures: AttackFigures,
    pub(super) record: Record,
    /// The acknowledged transactions, in the order of their acknowledgements.
    pub(super) saved: Vec<BundleId>,
}

impl Tally {
    /// Counts the answer to a transaction or a call.
    pub(super) fn answered<T>(&mut self, answer: &Result<T, CallError>) {
        match answer {
            Ok(_) => self.figures.accepted += 1,
            Err(CallError::Api(error)) => {
                self.figures.refused += 1;
                *self.figures.refusals.entry(name_of(error)).or_default() += 1;
            }
            Err(CallError::NoAnswer(_)) => {}
        }
    }

    pub(super) async fn finish(self, client: &Client, record: &mut Record) -> AttackFigures {
        let Self { mut figures, record: own_record, mut saved } = self;
        record.merge(own_record);
        saved.sort_unstable();
        saved.dedup();
        let deadline = Instant::now() + ASKING_TIME;
        for ids in saved.chunks(MAX_ITEMS) {
            let asking = timeout_at(deadline, client.call(GetStatuses { ids: ids.to_vec() }));
            let Ok(Ok(reports)) = asking.await else { break };
            for report in reports.into_iter().filter_map(|Item(report)| report.ok()) {
                match report.status {
                    Status::Applied { .. } => figures.applied += 1,
                    Status::Failed(failure) => {
                        *figures.failures.entry(failure.reason.name()).or_default() += 1
                    }
                    Status::Pending(_) | Status::Unknown | Status::Never | Status::Pruned => {}
                }
            }
        }
        figures.failed = figures.failures.values().sum();
        figures.pending = saved.len() as u64 - figures.applied - figures.failed;
        figures
    }
}

/// Its name in the API, such as `overloaded`.
fn name_of(error: &ApiError) -> String {
    let json = match error {
        ApiError::Refused(refusal) => serde_json::to_value(refusal),
        other => serde_json::to_value(other),
    };
    match json.expect("an error is JSON") {
        Value::String(name) => name,
        Value::Object(fields) => fields.into_iter().map(|(name, _)| name).collect(),
        other => other.to_string(),
    }
}
