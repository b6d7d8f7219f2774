//! Notices that a tail comes too slowly for a single to be final in time, or does not come at all.
//!
//! It takes a lead that goes on speaking to show that. A tail also stands still during an election, which every other
//! gateway must wait for too.

use sb_group::SignedMark;
use sb_protocol::Network;

/// The longest that the tail may take to reach a mark, besides two round trips. A replica holds a long tail back for
/// 400 ms, and a single needs most of the promised 2 s for its slot.
const MAX_LAG_MS: u64 = 700;

#[derive(Default, Clone, Copy)]
pub(super) struct Lag {
    /// The mark that is being timed, and since when.
    timed: Option<(SignedMark, u64)>,
    is_too_long: bool,
    /// Whether that has yet to be seen.
    is_presumed: bool,
}

impl Lag {
    /// That of a gateway which has just started, and may have missed any amount.
    pub(super) const UNKNOWN: Self = Self { timed: None, is_too_long: true, is_presumed: true };

    pub(super) fn is_too_long(self) -> bool {
        self.is_too_long
    }

    pub(super) fn is_seen_too_long(self) -> bool {
        self.is_too_long && !self.is_presumed
    }

    fn is_overdue(self, network: &Network, now_ms: u64) -> bool {
        self.timed.is_some_and(|(_, since_ms)| now_ms >= since_ms + MAX_LAG_MS + 4 * network.delay_ms)
    }

    /// Notes that the ledger has sent this unprotected `mark`.
    pub(super) fn hear(&mut self, network: &Network, mark: &SignedMark, now_ms: u64) {
        let is_of_same_lead = self.timed.is_some_and(|(it, _)| it.lead() == mark.lead());
        if is_of_same_lead && self.is_overdue(network, now_ms) {
            (self.is_too_long, self.is_presumed) = (true, false);
        }
        self.timed = self.timed.map(|timed| if is_of_same_lead { timed } else { (*mark, now_ms) });
    }

    /// Goes on to time the mark that is `wanted`, once the last one `is_reached`.
    pub(super) fn review(
        self,
        network: &Network,
        wanted: Option<SignedMark>,
        is_reached: impl Fn(&SignedMark) -> bool,
        now_ms: u64,
    ) -> Self {
        let Some(wanted) = wanted else { return Self::default() };
        let is_too_long = match self.timed {
            Some((mark, _)) if !is_reached(&mark) => return self,
            Some(_) => self.is_too_long && self.is_overdue(network, now_ms),
            None => self.is_too_long,
        };
        Self { timed: Some((wanted, now_ms)), is_too_long, ..self }
    }
}
