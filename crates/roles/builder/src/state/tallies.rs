//! The entry that says what is committed of some ledgers' parts, so that they can answer reads of busy keys.

use std::collections::BTreeMap;

use sb_group::{Tally, TallyQuestion};
use sb_protocol::{Certificate, MAX_ROUNDS, Name, round_number};
use serde::Serialize;

use super::BuilderState;
use crate::UnendedLink;

/// All that one ledger is sent for its question.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Tallied {
    pub(crate) ledger: Name,
    /// With these, and the last decisions that it has been sent already, it can land exactly what the tally counts.
    pub(crate) instalments: Vec<Certificate>,
    pub(crate) tally: Tally,
}

impl BuilderState {
    pub(super) fn tally(&self, ledger: Name, TallyQuestion { token, landed }: TallyQuestion) -> Tallied {
        let (mut undecided, mut instalments) = (BTreeMap::new(), Vec::new());
        for round in self.open_rounds().filter(|it| it.is_round()) {
            if round.decided_parts(ledger) < round.parts_of(ledger).len() {
                let committed = round.committed_parts(ledger);
                undecided.insert(round.number, committed);
                if committed > landed.get(&round.number).copied().unwrap_or(0) {
                    instalments.extend(round.sign(self.setup.network, &self.setup.key, ledger));
                }
            }
        }
        let last_round = self
            .unended()
            .map_or_else(|| round_number(self.last_number(), MAX_ROUNDS - 1), UnendedLink::last_round);
        Tallied { ledger, instalments, tally: Tally { token, last_round, undecided } }
    }
}
