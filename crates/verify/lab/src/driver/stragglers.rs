//! The last round of questions, about the transactions that their clients have stopped waiting for.
//!
//! An overloaded driver or gateway may never get round to an outcome that has long been there. Asking again once the
//! load is gone tells such a transaction, which is late, from one that is lost.

use std::{io, time::Duration};

use sb_audit::Seen;
use sb_client::{
    Item, Report,
    api::{GetStatuses, MAX_ITEMS},
};
use sb_protocol::{BundleId, Status};
use tokio::time::{Instant, sleep, timeout};

use super::{CONNECT_PATIENCE, Fate, Observations, Sample, Shared};
use crate::clock::now_us;

/// It asks until no straggler has ended for so long.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(500);

/// A transaction that had not ended when its client gave up.
#[derive(Debug)]
pub(crate) struct Straggler {
    pub(super) id: BundleId,
    /// With its fate if nothing more is heard. One that is invalid on purpose has none.
    pub(super) sample: Option<Sample>,
}

/// Asks the gateways about the `stragglers`, and gives their answers and samples.
pub(super) async fn ask_again(shared: &Shared, mut stragglers: Vec<Straggler>) -> io::Result<Observations> {
    let (mut recorder, mut gateway) = (shared.recorder(), 0);
    let mut round = Round::new(&mut stragglers);
    while let Some(ids) = round.next_ids().await {
        let asked_us = now_us();
        let ask = async {
            let connection = shared.assignment.entrances.connect(gateway).await?;
            connection.call(&GetStatuses { ids }).await
        };
        let items = timeout(CONNECT_PATIENCE, ask).await.ok().and_then(Result::ok).unwrap_or_default();
        for Report { id, status } in items.iter().filter_map(|item| item.0.as_ref().ok()) {
            recorder.call(gateway, asked_us..now_us(), Seen::Status(*id, *status));
        }
        round.hear(items);
        gateway = (gateway + 1) % shared.gateways.count();
    }
    let samples = vec![stragglers.into_iter().filter_map(|straggler| straggler.sample).collect()];
    Ok(Observations { record: recorder.finish().await?, samples, ..Observations::default() })
}

/// Whom to ask about next, and what to make of the answers. No I/O.
struct Round<'a> {
    /// Those to ask about in this pass, in the next, and those of the open call.
    due: Vec<&'a mut Straggler>,
    later: Vec<&'a mut Straggler>,
    asked: Vec<&'a mut Straggler>,
    deadline: Instant,
}

impl<'a> Round<'a> {
    fn new(stragglers: &'a mut [Straggler]) -> Self {
        let (due, deadline) = (stragglers.iter_mut().collect(), Instant::now() + PATIENCE);
        Self { due, later: Vec::new(), asked: Vec::new(), deadline }
    }

    async fn next_ids(&mut self) -> Option<Vec<BundleId>> {
        if self.due.is_empty() && !self.later.is_empty() {
            sleep(PAUSE).await;
            self.due.append(&mut self.later);
        }
        self.asked = self.due.split_off(self.due.len().saturating_sub(MAX_ITEMS));
        let ids = Vec::from_iter(self.asked.iter().map(|straggler| straggler.id));
        (!ids.is_empty() && Instant::now() < self.deadline).then_some(ids)
    }

    /// Takes the answer to the open call, which is empty if that failed.
    fn hear(&mut self, items: Vec<Item<Report>>) {
        let mut statuses = items.into_iter().map(|item| item.0.ok().map(|report| report.status));
        for straggler in self.asked.drain(..) {
            let Some(status) = statuses.next().flatten().filter(|it| !matches!(it, Status::Pending(_)))
            else {
                self.later.push(straggler);
                continue;
            };
            self.deadline = Instant::now() + PATIENCE;
            if let Some(sample) = straggler.sample.as_mut().filter(|_| status.is_final()) {
                sample.fate = Fate::Late;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use sb_client::ApiError;
    use sb_protocol::WaitingFor;

    use super::*;

    const APPLIED: Result<Status, ApiError> = Ok(Status::Applied { at: 1 });
    const PENDING: Result<Status, ApiError> = Ok(Status::Pending(WaitingFor::Slot));

    /// What becomes of `count` stragglers with this `fate`, if each gets these `answers` in turn, and the last for good.
    async fn fates(count: usize, fate: Fate, answers: &[Result<Status, ApiError>]) -> Vec<Fate> {
        let sample = Sample { due_us: 0, ack_us: None, wait_us: 0, stream: 0, fate, ledgers: [0][..].into() };
        let straggler = |_| Straggler { id: BundleId([0; 32]), sample: Some(sample.clone()) };
        let mut stragglers = Vec::from_iter((0..count).map(straggler));
        let (mut round, mut asked) = (Round::new(&mut stragglers), 0);
        while let Some(ids) = round.next_ids().await {
            assert!(ids.len() <= MAX_ITEMS);
            let answer = answers[(asked / count).min(answers.len() - 1)].clone();
            asked += ids.len();
            round.hear(
                ids.iter().map(|&id| Item(answer.clone().map(|status| Report { id, status }))).collect(),
            );
        }
        stragglers.into_iter().map(|straggler| straggler.sample.unwrap().fate).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn whatever_turns_out_to_be_final_is_late_whether_or_not_it_was_acknowledged() {
        for fate in [Fate::Lost, Fate::Unanswered, Fate::Refused] {
            let answers = [Err(ApiError::Unavailable), PENDING, APPLIED];
            assert_eq!(fates(2 * MAX_ITEMS + 1, fate, &answers).await, [Fate::Late; 2 * MAX_ITEMS + 1]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn what_is_denied_or_never_ends_stays_lost() {
        for last in [Ok(Status::Unknown), Ok(Status::Never), PENDING, Err(ApiError::InDoubt)] {
            assert_eq!(fates(1, Fate::Lost, &[PENDING, last]).await, [Fate::Lost]);
        }
        assert_eq!(fates(1, Fate::Unanswered, &[Ok(Status::Never)]).await, [Fate::Unanswered]);
    }
}
