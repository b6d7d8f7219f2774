//! What the builder knows of one ledger's base, as far as the slot's bundles touch it.
//!
//! Only this module knows that a ledger is asked for the values of keys. The slot adds parts, sends one question to each
//! ledger for each batch, and asks how the parts that are known would run. So a ledger that answers with verdicts
//! needs only another kind of copy.

use std::sync::Arc;

use sb_execution::{Chained, Effects, PartKeys, Reading, Rules, Scratch, Verdict};
use sb_group::{Request, Response};
use sb_protocol::{Base, Bundle, Name};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Contact {
    /// No question is out.
    Idle,
    /// It has been asked for so many keys.
    Asked(usize),
    /// It takes no more parts in this slot.
    Ended,
}

/// It lasts from batch to batch, with the holds and the credits of all that has been linked.
pub(crate) struct LedgerCopy {
    pub(crate) ledger: Name,
    rules: Arc<dyn Rules>,
    state: Scratch,
    contact: Contact,
    /// Its first answer, whose values have none of this slot's holds.
    first: Option<(Base, Reading)>,
}

impl LedgerCopy {
    pub(crate) fn new(ledger: Name, rules: Arc<dyn Rules>) -> Self {
        Self { ledger, rules, state: Scratch::default(), contact: Contact::Idle, first: None }
    }

    /// Adds the ledger's part of `bundle`, to be asked about next time.
    pub(crate) fn add(&mut self, bundle: &Bundle) -> PartKeys {
        self.state.add(&*self.rules, bundle, self.ledger)
    }

    pub(crate) fn has_parts(&self) -> bool {
        self.state.has_parts()
    }

    /// What to ask the ledger now, unless there is nothing new, or it has yet to answer the last question.
    pub(crate) fn ask(&mut self, slot: u64, close_ms: u64) -> Option<Request> {
        let keys = self.state.unread();
        (self.contact == Contact::Idle && (self.first.is_none() || !keys.is_empty())).then(|| {
            self.contact = Contact::Asked(keys.len());
            Request::Read { slot, keys: keys.to_vec(), close_ms }
        })
    }

    /// Takes the ledger's answer, and says whether it is of use. If not, the ledger is not asked again in this `slot`.
    pub(crate) fn hear(&mut self, slot: u64, response: Response) -> bool {
        let is_good = match response {
            Response::Base { base, views, checksums }
                if self.contact == Contact::Asked(views.len())
                    && base.slot == slot
                    && self.base().is_none_or(|own| own == base) =>
            {
                self.first.get_or_insert_with(|| (base, Reading { views: views.clone(), checksums }));
                self.state.take_in(views)
            }
            _ => false,
        };
        self.contact = if is_good { Contact::Idle } else { Contact::Ended };
        is_good
    }

    /// Has no more parts on this ledger be linked.
    pub(crate) fn end(&mut self) {
        self.contact = Contact::Ended;
    }

    /// The base that the ledger has shown.
    pub(crate) fn base(&self) -> Option<Base> {
        self.first.as_ref().map(|&(base, _)| base)
    }

    /// Whether it has answered, and may take parts.
    pub(crate) fn is_live(&self) -> bool {
        self.first.is_some() && self.contact != Contact::Ended
    }

    /// Whether the part can be run.
    pub(crate) fn knows(&self, part: PartKeys) -> bool {
        self.is_live() && self.state.has_read(part)
    }

    /// Runs the part of `bundle` with all that has been held as open.
    pub(crate) fn run(&self, bundle: &Bundle, part: PartKeys) -> Verdict {
        self.state.run(&*self.rules, bundle, self.ledger, part)
    }

    /// Whether anything that has been held credits one of the part's keys. This is much quicker than running it.
    pub(crate) fn may_lend_to(&self, part: PartKeys) -> bool {
        self.knows(part) && self.state.has_credit(part)
    }

    /// Runs it as if those credits land.
    pub(crate) fn run_chained(&self, bundle: &Bundle, part: PartKeys) -> Option<Chained> {
        self.state.run_chained(&*self.rules, bundle, self.ledger, part)
    }

    pub(crate) fn hold(&mut self, part: PartKeys, effects: &Effects) {
        self.state.hold(part, effects);
    }

    pub(crate) fn hold_chained(&mut self, part: PartKeys, chained: &Chained) {
        self.state.hold_chained(part, chained);
    }

    /// What the ledger has shown of a part of the first batch, by which the group can run that again.
    pub(crate) fn evidence(&self, part: PartKeys) -> Reading {
        self.state.share_of(&self.first.as_ref().expect("it has answered").1, part)
    }
}
