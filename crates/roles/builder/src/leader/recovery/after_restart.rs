//! After a restart of half of the group, asks each ledger whether the group has forgotten anything.
//!
//! A ledger logs the group's mark with each seal and each settling. So if this log accounts for all its marks, it has
//! sealed and settled nothing that the log lacks. If not, it stays uncleared, and as a witness it stops the group.
//!
//! An overridden ledger may have lost marks with its parts, so it is cleared only after all that have lost nothing.
//!
//! A ledger with a newer network file is not cleared until the group has that too. It may list ledgers that have not been asked.

use std::collections::{BTreeMap, BTreeSet};

use sb_group::{Request, Response};
use sb_protocol::Name;

use crate::{
    BuilderCommand,
    leader::{Asked, Context, Ledgers},
};

/// A ledger that is busy is asked again after this long.
const RETRY_MS: u64 = 200;

#[derive(Default)]
pub(crate) struct RestartCheck {
    /// The uptime at which to ask each ledger, unless it has been asked.
    due_ms: BTreeMap<Name, Option<u64>>,
    /// The overridden ledgers that have shown no forgotten mark.
    recovering: BTreeSet<Name>,
}

impl RestartCheck {
    pub(crate) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        if cx.core().uncleared().all(|ledger| self.recovering.contains(&ledger)) {
            std::mem::take(&mut self.recovering)
                .into_iter()
                .for_each(|it| _ = cx.propose(BuilderCommand::Clear(it)));
        }
        for ledger in cx.core().uncleared().collect::<Vec<_>>() {
            let due_ms = self.due_ms.entry(ledger).or_insert(Some(0));
            if cx.network.ledger(ledger).is_none() {
                // It was withdrawn before it ever served.
                if due_ms.replace(u64::MAX) != Some(u64::MAX) {
                    cx.propose(BuilderCommand::Clear(ledger));
                }
            } else if due_ms.take_if(|due_ms| *due_ms <= cx.host.uptime_ms()).is_some() {
                ledgers.call(cx.host, ledger, Request::Marks, Asked::Marks);
            }
        }
    }

    pub(crate) fn answered(&mut self, cx: &mut Context, ledgers: &Ledgers, ledger: Name, response: Response) {
        let end = cx.core().resumed_from(ledger);
        let is_file_current = ledgers.pulse(ledger).is_some_and(|it| it.revision <= cx.network.revision);
        match response {
            Response::Marks { marks, .. } if marks.iter().any(|mark| cx.has_forgotten(mark, end)) => {
                tracing::error!(%ledger, "it has seen more of this group's log than this leader has");
            }
            Response::Marks { is_recovering: true, .. } if is_file_current => {
                self.recovering.insert(ledger);
            }
            Response::Marks { .. } if is_file_current => drop(cx.propose(BuilderCommand::Clear(ledger))),
            _ => drop(self.due_ms.insert(ledger, Some(cx.host.uptime_ms() + RETRY_MS))),
        }
    }
}
