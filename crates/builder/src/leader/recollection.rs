//! After a restart of half of the group, asks each ledger whether the group has forgotten anything.
//!
//! A ledger logs the group's mark with each seal and each settling. So if this log accounts for all its marks, it has
//! sealed and settled nothing that the log lacks. If not, it stays uncleared, and as a witness it stops the group.

use std::collections::BTreeMap;

use sb_protocol::Name;
use sb_service::{Request, Response};

use super::{Asked, Context, Ledgers};
use crate::QueueCommand;

/// A ledger that is busy is asked again after this long.
const RETRY_MS: u64 = 200;

/// The uptime at which to ask each ledger, unless it has been asked.
#[derive(Default)]
pub(super) struct Recollection(BTreeMap<Name, Option<u64>>);

impl Recollection {
    pub(super) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        for ledger in cx.core().uncleared().collect::<Vec<_>>() {
            let due_ms = self.0.entry(ledger).or_insert(Some(0));
            if cx.network.ledger(ledger).is_none() {
                // It was withdrawn before it ever served.
                if due_ms.replace(u64::MAX) != Some(u64::MAX) {
                    cx.propose(QueueCommand::Clear(ledger));
                }
            } else if due_ms.take_if(|due_ms| *due_ms <= cx.host.uptime_ms()).is_some() {
                ledgers.call(cx.host, ledger, Request::Marks, Asked::Marks);
            }
        }
    }

    pub(super) fn answered(&mut self, cx: &mut Context, ledger: Name, response: Response) {
        match response {
            Response::Marks(marks) if marks.iter().any(|mark| cx.has_forgotten(mark)) => {
                tracing::error!(%ledger, "it has seen more of this group's log than this leader has");
            }
            Response::Marks(_) => drop(cx.propose(QueueCommand::Clear(ledger))),
            _ => drop(self.0.insert(ledger, Some(cx.host.uptime_ms() + RETRY_MS))),
        }
    }
}
