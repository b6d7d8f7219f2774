//! A ledger of three replicas, of which one runs another rule.

use std::collections::BTreeMap;

use sb_execution::{Access, BadStep, Halt, Key, Keys, Opening, Rulebook, Rules, kinds::Money};
use sb_group::{Message, Request, Response};
use sb_ledger::LedgerConfig;
use sb_protocol::{Genesis, Name, NodeId, Payment, Status, Step, action::kind, format::Format};
use sb_replica::Standing;

use crate::{
    cast::*,
    trio::{Trio, bundle_of, call},
};

/// Money whose transfers succeed, and move nothing.
struct Lenient;

impl Rules for Lenient {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        Money::Currency.check(step)
    }

    fn keys(&self, step: &Step, payment: Option<Payment>) -> Keys {
        Money::Currency.keys(step, payment)
    }

    fn execute(&self, _: &Step, _: Option<Payment>, _: &[Key], _: &mut Access) -> Result<(), Halt> {
        Ok(())
    }

    fn allows_early_singles(&self) -> bool {
        true
    }

    fn opening<'a>(&self, genesis: &'a Genesis, ledger: Name) -> Opening<'a> {
        Money::Currency.opening(genesis, ledger)
    }
}

fn make_lenient(odd: u16) -> impl Fn(u16, &mut LedgerConfig) {
    move |number, config| {
        if number == odd {
            config.rulebook = Rulebook::standard().with(kind::PAYMENTS, Lenient);
        }
    }
}

/// Returns all that has been heard, and how the `odd` one stands.
fn run(
    odd: u16,
    speak: impl FnMut(u64, &[(u16, Message)]) -> Vec<(NodeId, Message)>,
) -> (Vec<(u16, Message)>, Standing) {
    let mut trio = Trio::start(Format::newest().number, make_lenient(odd));
    (trio.run(speak, Some), trio.status(odd).replica.standing)
}

struct Heard {
    /// The last outcome that each replica gave to a poll.
    polled: Vec<(u16, Status)>,
    /// All that leaders have said of the status, in answers and in notices.
    statuses: Vec<Status>,
    odd_one: Standing,
}

/// What a gateway hears of an overdraft which replica `odd` lets through.
fn outcomes_of_an_overdraft(odd: u16) -> Heard {
    let (id, overdraft) = bundle_of(pay(&ALICE, 777));
    let save =
        Request::Save { bundles: vec![overdraft], watch: true, within_ms: Vec::new(), senders: Vec::new() };
    let (heard, odd_one) = run(odd, |uptime_ms, _| {
        let poll = Message::Poll { ids: vec![id], marks: Vec::new() };
        let first = if uptime_ms == 2500 { call(1, save.clone()) } else { poll };
        let ask = call(2 + uptime_ms, Request::Status { ids: vec![id], watch: false });
        vec![(gateway(), first), (gateway(), ask)]
    });
    let (mut polled, mut statuses) = (BTreeMap::new(), Vec::new());
    for (number, message) in heard {
        match message {
            Message::Polled { outcomes, .. } => polled.extend([(number, outcomes[0].1)]),
            Message::Notice { outcomes, .. } => statuses.push(outcomes[0].1),
            Message::Answer { response: Response::Statuses(all), .. } => statuses.extend(all[0]),
            _ => {}
        }
    }
    Heard { polled: Vec::from_iter(polled), statuses, odd_one }
}

#[test]
fn a_follower_with_another_rule_never_tells_its_outcome() {
    let heard = outcomes_of_an_overdraft(2);
    assert!(matches!(heard.polled[..], [(0, Status::Failed(_)), (1, Status::Failed(_))]));
    assert_eq!(heard.odd_one, Standing::Diverged);
}

#[test]
fn a_leader_with_another_rule_never_tells_its_outcome() {
    let heard = outcomes_of_an_overdraft(0);
    assert_eq!(heard.odd_one, Standing::Diverged);
    let is_applied = |status: &Status| matches!(status, Status::Applied { .. });
    assert!(!heard.statuses.iter().any(is_applied), "the overdraft is reported as applied");
    assert!(matches!(heard.statuses.last(), Some(Status::Failed(_))));
}

/// What a gateway's one call to save a payment of this `amount` is answered, in a network with rounds.
fn acknowledged(odd: u16, amount: u64, watch: bool) -> Vec<Status> {
    let bundles = vec![bundle_of(pay(&ALICE, amount)).1];
    let save = Request::Save { bundles, watch, within_ms: Vec::new(), senders: Vec::new() };
    let speak =
        |uptime_ms, _: &[_]| Vec::from_iter((uptime_ms == 3500).then(|| (gateway(), call(1, save.clone()))));
    let status = |(_, message)| match message {
        Message::Answer { response, .. } => Some(response.saved()?[0].as_ref().unwrap().1),
        _ => None,
    };
    Trio::start_with_rounds(make_lenient(odd)).run(speak, Some).into_iter().filter_map(status).collect()
}

/// An acknowledgement has no cross-check of its own entry's outcomes. It waits until a majority has had the same state.
#[test]
fn a_leader_with_another_rule_never_acknowledges_a_single_that_it_alone_has_run() {
    for watch in [true, false] {
        assert!(matches!(acknowledged(2, 7, watch)[..], [Status::Applied { .. }]));
        assert_eq!(acknowledged(0, 777, watch), [], "the overdraft is acknowledged");
    }
}

/// Who votes on Alice's purchase of so many `seats`, and with how many vetoes, when the leader is the odd one.
fn votes_on(seats: u64) -> Vec<(u16, usize)> {
    let (id, purchase) = bundle_of(checkout(&ALICE, seats));
    let (heard, odd_one) = run(0, |uptime_ms, heard| {
        let base = heard.iter().find_map(|(_, message)| match message {
            Message::Answer { response: Response::Base { base, .. }, .. } => Some(*base),
            _ => None,
        });
        let request = match (uptime_ms, base) {
            (2500, _) => Request::Stage { bundles: vec![purchase.clone()].into(), forget: Vec::new() },
            (3000, _) => {
                Request::Read { slot: START_MS / 1000 + 3, keys: Vec::new(), close_ms: 0, unconfirmed: false }
            }
            (3100 | 4900, Some(base)) => {
                Request::Offer { number: 1, base, first: 0, parts: vec![id], chained: 0, last: true }
            }
            _ => return Vec::new(),
        };
        vec![(NodeId { group: network().home(&id).unwrap(), number: 0 }, call(uptime_ms, request))]
    });
    assert_eq!(odd_one, Standing::Diverged);
    let vote = |(number, message)| match message {
        Message::Answer { response: Response::Vote { vote, .. }, .. } => Some((number, vote.vetoes.len())),
        _ => None,
    };
    heard.into_iter().filter_map(vote).collect()
}

#[test]
fn a_leader_with_another_rule_never_votes_for_what_its_followers_veto() {
    assert!(matches!(votes_on(9)[..], [(1 | 2, 1)]));
}

/// Its block is the same as theirs, but it would show the money as free to spend.
#[test]
fn a_leader_that_holds_less_than_its_followers_stops_before_it_votes() {
    assert!(matches!(votes_on(1)[..], [(1 | 2, 0)]));
}
