//! Questions whose answers cannot exist until their slot ends.
//!
//! With rounds, an outcome is told while its block is open, and many clients ask for a receipt at once. If those calls
//! waited at the leader, they would fill the window of reads for up to a slot. So they wait here, and are asked again.

use std::collections::BTreeMap;

use sb_group::Request;
use sb_protocol::Name;

use crate::queries::Place;

/// A question is put off so many times at most, for up to a slot each time. After that its answer is *in doubt*.
/// An early single's block takes two of them, and the third is for a question that comes back just too soon.
const MAX_TIMES: u8 = 3;
/// The most that wait at a time.
const MAX_WAITING: usize = 1 << 16;

/// A question that a leader may put off.
pub(crate) struct Postponable {
    request: Request,
    times: u8,
}

#[derive(Default)]
pub(crate) struct Postponed {
    /// By the uptime at which each is due.
    waiting: BTreeMap<(u64, Place), (Name, Request)>,
}

impl Postponable {
    /// `None` unless `request` is about a block or a link.
    pub(crate) fn of(request: &Request) -> Option<Self> {
        use Request::{Block, Certificate, CommitProof, Header, PartProof, SettledCertificate};
        let is_about_a_slot = matches!(
            request,
            Header(Some(_))
                | Block(_)
                | PartProof(_)
                | Request::Place(_)
                | SettledCertificate { .. }
                | Certificate { .. }
                | CommitProof(_)
        );
        is_about_a_slot.then(|| Self { request: request.clone(), times: 0 })
    }
}

impl Postponed {
    /// Keeps a `question` that `group` has put off by `after_ms`, unless that is beyond a bound.
    pub(crate) fn keep(
        &mut self,
        (group, question, place): (Name, &mut Postponable, Place),
        now_ms: u64,
        after_ms: u64,
        slot_ms: u64,
    ) -> bool {
        let may_wait = question.times < MAX_TIMES && self.waiting.len() < MAX_WAITING;
        if may_wait {
            question.times += 1;
            let due_ms = now_ms + after_ms.min(slot_ms).max(1);
            self.waiting.insert((due_ms, place), (group, question.request.clone()));
        }
        may_wait
    }

    /// The uptime at which the next is due.
    pub(crate) fn due_ms(&self) -> u64 {
        self.waiting.first_key_value().map_or(u64::MAX, |(&(due_ms, _), _)| due_ms)
    }

    pub(crate) fn take_due(&mut self, now_ms: u64) -> Option<(Name, Request, Place)> {
        let ((_, place), (group, request)) =
            self.waiting.first_entry().filter(|it| it.key().0 <= now_ms)?.remove_entry();
        Some((group, request, place))
    }
}
