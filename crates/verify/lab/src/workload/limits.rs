//! The limits of a scenario's events. No genesis has any, so the organizers set them before the traffic.

use anyhow::{Result, ensure};
use sb_audit::{Answer, Call, Record, Seen, Sent};
use sb_protocol::{Bundle, Name, Salt, Status, Step, action::SET_LIMIT};

use super::cast::merchant;
use crate::{Entrances, clock::now_us, scenario::Scenario};

const LIFETIME_S: u64 = 60;

/// Doing so again changes nothing.
pub(crate) async fn set_limits(
    scenario: &Scenario,
    seed: u64,
    network: Name,
    entrances: &Entrances,
) -> Result<Record> {
    let mut record = Record::default();
    for (event, number) in scenario.events.iter().zip((0..scenario.network.merchants).cycle()) {
        let Some(limit) = event.limit else { continue };
        let (organizer, sent_ms) = (merchant(seed, number), now_us() / 1000);
        let step = Step::new(event.ledger, SET_LIMIT, organizer.address());
        let signed = organizer.sign(Bundle {
            network,
            steps: vec![Step { asset: event.name, amount: limit.get().into(), ..step }],
            expires_at: (sent_ms / 1000 + LIFETIME_S) as u32,
            salt: Salt(now_us().to_be_bytes()),
        });
        let report = entrances.client(0).send_and_wait(signed.clone()).await?;
        ensure!(matches!(report.status, Status::Applied { .. }), "cannot limit {}: {report:?}", event.name);
        record.sent(&Sent { id: report.id, sent_ms, flaw: None, signed });
        for seen in [Seen::Attempt(report.id, Answer::Acknowledged), Seen::Status(report.id, report.status)] {
            record.call(&Call { gateway: 0, asked_ms: sent_ms, answered_ms: now_us().div_ceil(1000), seen });
        }
    }
    Ok(record)
}
