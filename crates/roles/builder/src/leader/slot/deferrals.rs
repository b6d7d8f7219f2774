//! Keeps a bundle from failing for lack of funds that another pending bundle may bring.
//!
//! That *lender* may wait for a silent ledger, for room, or for a single that tops it up. Its borrowers wait for as long as
//! it is pending, and so do theirs. Only a lender that was saved when the borrower began to wait counts, so each wait ends.
//!
//! A lender that seems to fail counts until its ledger has said that no single can help it. The ledger is asked about all
//! bundles of such a chain at once, so a hopeless chain of any length fails in two rounds.
//!
//! Turns here are those that bundles had when they were saved, since a lender that is void may go to the back of the line.
//!
//! Whom a bundle pays is told from its steps alone, so it may never pay. That only puts off a failure.

use hashbrown::{HashMap, HashSet};
use sb_protocol::{
    Address, Bundle, BundleId, Name, Step,
    action::{CREATE_ITEM, DELIST, EARN, REFUND_TICKET, RELEASE_SEATS, RETURN_TICKET, SELL_TICKET},
};

/// The most weight that waits in this way. Anyone can make a bundle look as if it were about to be paid for.
/// Those with a silent ledger of their own do not count, since that ledger's backlog has its own bound.
const MAX_REPRIEVED_WEIGHT: usize = 8192;
/// After so many slots a wait is *long*. Long waits have a bound of the same size, so they take no room from new ones.
const LONG_WAIT_SLOTS: u64 = 5;

/// An account on a ledger.
pub(crate) type Account = (Name, Address);

/// A bundle that has stopped at a step for which an account may not have enough.
pub(crate) struct Short<'a> {
    pub(crate) id: BundleId,
    pub(crate) turn: u64,
    pub(crate) bundle: &'a Bundle,
    pub(crate) account: Account,
    /// Whether it surely fails as things stand. Otherwise it depends on an open part.
    pub(crate) fails: bool,
    /// Whether the round's own credits would make up for that, and only something else has kept it from being chained.
    pub(crate) is_covered: bool,
    /// Whether one of its own ledgers is silent, so that it would wait even if it had the funds.
    pub(crate) is_stranded: bool,
}

/// The accounts to which `bundle` may bring something: whom it pays, and who buys or earns.
pub(crate) fn credited(bundle: &Bundle) -> impl Iterator<Item = Account> {
    bundle.steps.iter().filter_map(|step| match step.action {
        REFUND_TICKET | RETURN_TICKET | RELEASE_SEATS => None,
        SELL_TICKET => Some((step.ledger, step.to)),
        CREATE_ITEM | DELIST => Some((step.ledger, step.from)),
        _ => Some((step.ledger, if step.payment == 0 { step.to } else { step.from })),
    })
}

/// The account whose money, tickets or items a `step` of `bundle` may lack.
pub(crate) fn debited(bundle: &Bundle, step: &Step) -> Account {
    let owner = match step.action {
        REFUND_TICKET | RELEASE_SEATS => step.to,
        EARN => bundle.payment_of(step).map_or(step.from, |it| it.payee),
        _ => step.from,
    };
    (step.ledger, owner)
}

/// The accounts from which `bundle` spends.
pub(crate) fn payers(bundle: &Bundle) -> impl Iterator<Item = Account> {
    let spends =
        |step: &&Step| step.payment == 0 || matches!(step.action, REFUND_TICKET | RETURN_TICKET | EARN);
    bundle.steps.iter().filter(spends).map(|step| debited(bundle, step))
}

/// For each account that is short, the earliest turn among the bundles that credit it.
pub(crate) struct Lenders(HashMap<Account, Option<u64>>);

impl Lenders {
    /// None yet, to the accounts of these bundles.
    pub(crate) fn to(short: &[Short]) -> Self {
        Self(short.iter().map(|it| (it.account, None)).collect())
    }

    pub(crate) fn add(&mut self, turn: u64, bundle: &Bundle) {
        for account in credited(bundle) {
            if let Some(first) = self.0.get_mut(&account) {
                *first = Some(first.map_or(turn, |it| it.min(turn)));
            }
        }
    }

    pub(crate) fn first_for(&self, account: &Account) -> Option<u64> {
        *self.0.get(account)?
    }
}

/// When a round has been simulated.
#[derive(Clone, Copy)]
pub(crate) struct Time {
    pub(crate) slot: u64,
    /// The first turn that no draft has looked at.
    pub(crate) next_turn: u64,
}

struct Wait {
    since: Time,
    /// Whether its ledger has said that it fails even with the saved singles.
    needs_lender: bool,
}

/// Why a bundle must not fail yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Deferral {
    /// It waits for a lender that may land.
    Waits,
    /// The same, and it has for long.
    WaitsLong,
    /// It waits to hear whether a lender can land at all.
    Doubts,
}

#[derive(Default)]
pub(crate) struct Deferrals {
    /// Those of the pending bundles that have ever had one.
    waits: HashMap<BundleId, Wait>,
    /// Those of the last round.
    now: HashMap<BundleId, Deferral>,
    /// The weight of their new waits, and of their long ones.
    weights: [usize; 2],
}

impl Deferrals {
    /// Forgets the last round's, and defers those of `short` that are covered, or that a lender may pay for.
    /// `first_lender` gives the earliest turn among the bundles that may yet land and that credit an account.
    pub(crate) fn grant(
        &mut self,
        time: Time,
        short: &[Short],
        first_lender: impl Fn(&Account) -> Option<u64>,
    ) {
        self.now.clear();
        self.weights = [0; 2];
        let is_first = |it: &&Short| it.is_covered || self.counts(time, it, first_lender(&it.account));
        let first = short.iter().filter(is_first).collect();
        self.spread(time, first, short.iter(), Deferral::Waits);
    }

    /// Also defers those that fail, and that one of the `doubtful` lenders may pay for.
    pub(crate) fn grant_in_doubt(&mut self, time: Time, short: &[Short], doubtful: &Lenders) {
        let failing = Vec::from_iter(short.iter().filter(|it| it.fails && !self.has(&it.id)));
        let is_first = |it: &&Short| {
            self.counts(time, it, doubtful.first_for(&it.account).filter(|&turn| turn != it.turn))
        };
        let first = failing.iter().copied().filter(is_first).collect();
        self.spread(time, first, failing.into_iter(), Deferral::Doubts);
    }

    /// The lenders before this turn count for the `borrower`.
    fn horizon(&self, time: Time, borrower: &Short) -> u64 {
        self.waits.get(&borrower.id).map_or(time, |it| it.since).next_turn
    }

    fn counts(&self, time: Time, borrower: &Short, lender_turn: Option<u64>) -> bool {
        lender_turn.is_some_and(|turn| turn < self.horizon(time, borrower))
    }

    /// Gives the `deferral` to the `first`, and to all among the `rest` that those may pay for, at any remove.
    fn spread<'a>(
        &mut self,
        time: Time,
        first: Vec<&'a Short<'a>>,
        rest: impl Iterator<Item = &'a Short<'a>>,
        deferral: Deferral,
    ) {
        if first.is_empty() {
            return;
        }
        let mut by_account = HashMap::<Account, Vec<(u64, &Short)>>::new();
        rest.for_each(|it| by_account.entry(it.account).or_default().push((self.horizon(time, it), it)));
        by_account.values_mut().for_each(|borrowers| borrowers.sort_by_key(|&(horizon, _)| horizon));
        let mut next = Vec::from_iter(first.into_iter().rev());
        while let Some(lender) = next.pop() {
            if self.has(&lender.id) || !self.defer(time, lender, deferral) {
                continue;
            }
            for account in credited(lender.bundle) {
                let Some(borrowers) = by_account.get_mut(&account) else { continue };
                let from = borrowers.partition_point(|&(horizon, _)| horizon <= lender.turn);
                next.extend(borrowers.drain(from..).map(|(_, it)| it));
            }
        }
    }

    /// Defers one bundle, and says whether there was room for it.
    fn defer(&mut self, time: Time, short: &Short, deferral: Deferral) -> bool {
        let is_long =
            self.waits.get(&short.id).is_some_and(|it| it.since.slot + LONG_WAIT_SLOTS <= time.slot);
        if !short.is_stranded {
            let weight = &mut self.weights[usize::from(is_long)];
            if *weight >= MAX_REPRIEVED_WEIGHT {
                return false;
            }
            *weight += short.bundle.weight();
        }
        self.waits.entry(short.id).or_insert(Wait { since: time, needs_lender: false });
        self.now.insert(
            short.id,
            if is_long && deferral == Deferral::Waits { Deferral::WaitsLong } else { deferral },
        );
        true
    }

    /// Why the bundle must not be failed yet, if so.
    pub(crate) fn of(&self, id: &BundleId) -> Option<Deferral> {
        self.now.get(id).copied()
    }

    pub(crate) fn has(&self, id: &BundleId) -> bool {
        self.now.contains_key(id)
    }

    /// Its ledger has said that the bundle `id` fails even with the saved singles.
    pub(crate) fn note_needs_lender(&mut self, id: &BundleId) {
        self.waits.get_mut(id).into_iter().for_each(|wait| wait.needs_lender = true);
    }

    pub(crate) fn needs_lender(&self, id: &BundleId) -> bool {
        self.waits.get(id).is_some_and(|wait| wait.needs_lender)
    }

    pub(crate) fn finished(&mut self, id: &BundleId) {
        self.waits.remove(id);
    }
}

/// Takes out of `bundles`, which a ledger has vetoed, those that may only have lost their lender among them.
pub(crate) fn drop_borrowers(bundles: &mut Vec<(BundleId, &Bundle)>) {
    let mut credits = HashSet::new();
    bundles.retain(|(_, bundle)| {
        let borrows = payers(bundle).any(|account| credits.contains(&account));
        credits.extend(credited(bundle));
        !borrows
    });
}
