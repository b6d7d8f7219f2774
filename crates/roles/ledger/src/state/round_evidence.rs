//! The builder group's signed decisions on a block's rounds.
//!
//! Parts land by these, before the link's end. A group that tells two ledgers different things could withhold the end
//! from one of them, so the ends alone would not prove it.

use sb_protocol::{BundleId, LinkAt, Name, RoundDecision};
use serde::{Deserialize, Serialize};

use super::{Evidence, LedgerState, Section};

/// What a block lacks of one round's decision.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeptRound {
    round: LinkAt,
    /// Each accepted part's place in the round's offer, in the block's order.
    places: Vec<u32>,
    /// Of any instalment that was disowned, and of the last. There is none if only the link's end has settled the round.
    evidence: Vec<Evidence>,
}

impl Section {
    pub(super) fn as_kept_round(&self) -> KeptRound {
        let places = self.parts.iter().map(|part| part.index).collect();
        KeptRound {
            round: self.link,
            places,
            evidence: self.disowned.iter().chain(&self.evidence).cloned().collect(),
        }
    }
}

/// The decisions on these `rounds` of a block of `ledger`, whose places have these `ids`.
pub(super) fn decisions(rounds: &[KeptRound], ledger: Name, mut ids: &[BundleId]) -> Vec<RoundDecision> {
    let mut decisions = Vec::new();
    for KeptRound { round, places, evidence } in rounds {
        let ids = ids.split_off(..places.len()).expect("the block lists each round's places");
        let accepted = || places.iter().copied().zip(ids.iter().copied());
        decisions.extend(
            evidence.iter().filter_map(|it| RoundDecision::of(it.certificate(*round, ledger, accepted()))),
        );
    }
    decisions
}

impl LedgerState {
    /// The decisions so far on the rounds of `group` at `height`, unless the history has them or there are none.
    pub(crate) fn unshelved_rounds(&self, height: u64, group: Name) -> Option<Vec<RoundDecision>> {
        let link = self.rounds.links.get(&height).filter(|it| it.link.group == group)?;
        let others = self.rounds_at(height).iter().map(Section::as_kept_round);
        let rounds = Vec::from_iter(link.kept.iter().map(|round| (**round).clone()).chain(others));
        let ids = Vec::from_iter(self.places_in_rounds(link.link).into_iter().map(|(id, _)| id));
        Some(decisions(&rounds, self.ledger, &ids))
    }
}
