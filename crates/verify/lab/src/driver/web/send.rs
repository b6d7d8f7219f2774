//! One transaction, sent as the README's example does: `sb_sendAndWait`, and `sb_waitForOutcome` while it is pending.
//!
//! What it makes of each answer, and when it asks again, is the same as in a lane of arrays.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use parking_lot::Mutex;
use sb_audit::{Answer, Seen};
use sb_client::{ApiError, Method, Report, api::WaitForOutcome};
use sb_protocol::{BundleId, Refusal, Status};

use super::{
    Noted,
    caller::{Caller, Miss, Way},
};
use crate::{
    clock::{now_us, sleep_until},
    driver::{
        Effort, Fate, Shared,
        flight::{Flight, Next, Phase},
        json_rpc,
        logbook::Logbook,
        pacing::{self, Pacing},
    },
};

pub(super) struct Errand {
    pub(super) id: BundleId,
    pub(super) way: Way,
    /// When it is sent a second time, through another gateway.
    pub(super) resend_at_us: Option<u64>,
}

/// All that happened to one transaction.
pub(super) struct Trip {
    id: BundleId,
    flight: Flight,
    /// Its fate, and when that was known.
    end: Option<(Fate, u64)>,
    calls: Vec<Noted>,
    effort: Effort,
}

impl Trip {
    pub(super) fn write_in(self, logbook: &mut Logbook) {
        self.calls.into_iter().for_each(|call| call.write_in(logbook));
        logbook.effort.add(&self.effort);
        match self.end {
            Some((fate, at_us)) => logbook.end(self.flight, fate, at_us),
            None => logbook.abandon(self.id, self.flight, now_us()),
        }
    }

    fn follow(&mut self, next: Next, now_us: u64) {
        if let Next::End(fate) = next {
            self.end.get_or_insert((fate, now_us));
        }
    }

    fn hear_status(&mut self, gateway: usize, asked_us: u64, id: BundleId, status: Status) {
        let now_us = now_us();
        self.calls.push(Noted { gateway, span_us: asked_us..now_us, seen: Seen::Status(id, status) });
        self.follow(self.flight.reported(status), now_us);
    }

    fn hear_answer(&mut self, gateway: usize, asked_us: u64, id: BundleId, result: &Result<Report, Miss>) {
        let now_us = now_us();
        let answer = match result {
            Ok(report) => Answer::acknowledged(id, report.id),
            Err(Miss::Api(ApiError::Refused(refusal))) => Answer::Refused(refusal.clone()),
            Err(Miss::TurnedAway) => Answer::Refused(Refusal::Overloaded { retry_after_ms: 0 }),
            Err(_) => Answer::Unknown,
        };
        let next = match result {
            Err(Miss::Api(ApiError::Unavailable) | Miss::Unsent) => {
                self.flight.found_unavailable(gateway, now_us)
            }
            _ => self.flight.answered(gateway, &answer, now_us),
        };
        self.follow(next, now_us);
        self.calls.push(Noted { gateway, span_us: asked_us..now_us, seen: Seen::Attempt(id, answer) });
        if let Ok(report) = result {
            self.hear_status(gateway, asked_us, id, report.status);
        }
    }
}

pub(super) async fn run(shared: Arc<Shared>, errand: Errand, flight: Flight) -> Trip {
    let trip =
        Mutex::new(Trip { id: errand.id, flight, end: None, calls: Vec::new(), effort: Effort::default() });
    let (client, caller) = (
        Client { shared: &shared, id: errand.id, trip: &trip },
        Caller::new(&shared, &errand.way, &errand.id),
    );
    let first_gateway = caller.gateway;
    let resend = async {
        // Boxed, since few have one.
        Box::pin(client.resend(errand.resend_at_us?, &errand.way, first_gateway)).await;
        Some(())
    };
    tokio::join!(client.persist(caller), resend);
    trip.into_inner()
}

struct Client<'a> {
    shared: &'a Shared,
    id: BundleId,
    trip: &'a Mutex<Trip>,
}

impl Client<'_> {
    async fn persist(&self, mut caller: Caller<'_>) {
        loop {
            let is_pending = match self.begin_asking() {
                Phase::Sending => self.send(&mut caller).await,
                Phase::Inquiring(_) | Phase::Saved => self.ask(&mut caller).await,
            };
            if !is_pending {
                caller.move_past(caller.gateway);
            }
            self.pause().await;
            if self.is_over() {
                return;
            }
        }
    }

    async fn resend(&self, at_us: u64, way: &Way, first_gateway: usize) {
        sleep_until(at_us).await;
        if self.trip.lock().end.is_none_or(|(fate, _)| fate.is_final()) {
            let mut caller = Caller::new(self.shared, way, &self.id);
            caller.move_past(first_gateway);
            self.trip.lock().effort.resent += 1;
            self.send(&mut caller).await;
        }
    }

    fn begin_asking(&self) -> Phase {
        let (now_us, Trip { flight, effort, .. }) = (now_us(), &mut *self.trip.lock());
        if flight.asked_us > 0 {
            flight.stop_sending_if_expired(&self.id, now_us);
            *if flight.phase == Phase::Sending { &mut effort.retried } else { &mut effort.asked_again } += 1;
        }
        (flight.asked_us, flight.asks) = (now_us, flight.asks + 1);
        flight.phase
    }

    /// Returns whether the gateway said that it is pending.
    async fn send(&self, caller: &mut Caller<'_>) -> bool {
        let (asked_us, request) = (now_us(), json_rpc::send_and_wait(&self.trip.lock().flight.json));
        self.trip.lock().flight.attempted();
        let result = caller.call(request).await;
        self.trip.lock().hear_answer(caller.gateway, asked_us, self.id, &result);
        matches!(result, Ok(Report { status: Status::Pending(_), .. }))
    }

    /// Likewise.
    async fn ask(&self, caller: &mut Caller<'_>) -> bool {
        let (asked_us, wait) = (now_us(), WaitForOutcome { id: self.id, timeout_ms: None });
        let Ok(Report { status, .. }) = caller.call(json_rpc::request(0, WaitForOutcome::NAME, &wait)).await
        else {
            return false;
        };
        self.trip.lock().hear_status(caller.gateway, asked_us, self.id, status);
        matches!(status, Status::Pending(_))
    }

    /// Waits until it is time to ask again.
    async fn pause(&self) {
        let network = &self.shared.assignment.network;
        let mut wake_us = Some(pacing::retry_at_us(&self.trip.lock().flight));
        while let Some(at_us) = wake_us.filter(|_| !self.is_over()) {
            sleep_until(at_us).await;
            let is_leaderless =
                network.home(&self.id).is_some_and(|home| self.shared.gateways.leaderless().contains(&home));
            let flight = &mut self.trip.lock().flight;
            flight.is_stranded = true;
            wake_us = Pacing::default().put_off(flight, is_leaderless, network, now_us());
        }
    }

    fn is_over(&self) -> bool {
        self.trip.lock().end.is_some() || self.shared.give_up.load(Relaxed)
    }
}
