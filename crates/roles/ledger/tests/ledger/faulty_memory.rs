//! A ledger of three replicas, of which one errs in something that writes nothing.

use std::collections::BTreeSet;

use sb_execution::{Key, Range, Rulebook, View, kinds::Money};
use sb_group::{Change, Message, PartVerdict, Request, Response, Trouble};
use sb_ledger::{BuiltIn, engine::*};
use sb_protocol::{
    BundleId, CheckedBundle, Genesis, Hash, Hint, LinkAt, Name, NodeId, Reason, SignedBundle, format::Format,
    wire,
};
use sb_store::{Store, StoreError};

use crate::{
    cast::*,
    trio::{Trio, bundle_of, call},
};

/// An engine, or its kind, that applies the log rightly. If it `is_faulty`, it gets every read wrong.
/// A query that is a list of replicas' numbers is about state that those have forgotten.
struct Reader<T> {
    sound: T,
    is_faulty: bool,
    number: u8,
}

impl EngineKind for Reader<Box<dyn EngineKind>> {
    fn found(
        &self,
        ledger: Name,
        store: &mut Store,
        genesis: &Genesis,
    ) -> Result<Box<dyn Engine>, StoreError> {
        Ok(Box::new(Reader {
            sound: self.sound.found(ledger, store, genesis)?,
            is_faulty: self.is_faulty,
            number: self.number,
        }))
    }

    fn restore(&self, ledger: Name, store: &mut Store, head: &[u8]) -> Result<Box<dyn Engine>, StoreError> {
        Ok(Box::new(Reader {
            sound: self.sound.restore(ledger, store, head)?,
            is_faulty: self.is_faulty,
            number: self.number,
        }))
    }
}

impl Engine for Reader<Box<dyn Engine>> {
    fn views(&self, keys: &[Key], holds: HoldsShown) -> Vec<View> {
        if self.is_faulty { vec![counter(0); keys.len()] } else { self.sound.views(keys, holds) }
    }

    fn has_forgotten(&self, question: &[u8]) -> bool {
        question.contains(&self.number)
    }

    fn query(&self, _: &Store, question: &[u8], _: u64) -> Queried {
        if self.has_forgotten(question) {
            return Queried::from(Reply::Rejected);
        }
        Queried::from(Reply::Now(if self.is_faulty { "wrong" } else { "right" }.into()))
    }

    fn judge(&self, parts: &[&CheckedBundle]) -> Vec<PartVerdict> {
        let no = PartVerdict::No { step: 1, reason: Reason::InsufficientFunds };
        vec![if self.is_faulty { no } else { PartVerdict::Yes }; parts.len()]
    }

    fn cut(&mut self, store: &mut Store, singles: &[Single], block: Cut) -> Vec<Landing> {
        self.sound.cut(store, singles, block)
    }

    fn begin_batch(&mut self, link: LinkAt) {
        self.sound.begin_batch(link)
    }

    fn hold(&mut self, parts: &[&CheckedBundle], chained: Option<Chaining>) -> Vec<Holding> {
        self.sound.hold(parts, chained)
    }

    fn start_batch_over(&mut self) {
        self.sound.start_batch_over()
    }

    fn compare_held(&self, change: &mut Change, link: LinkAt, first: usize) {
        self.sound.compare_held(change, link, first)
    }

    fn seal(&mut self) {
        self.sound.seal()
    }

    fn settle(&mut self, store: &mut Store, link: LinkAt, parts: &[Settling]) {
        self.sound.settle(store, link, parts)
    }

    fn flush(&mut self, store: &mut Store, effects: &mut Hash) {
        self.sound.flush(store, effects)
    }

    fn tidy(&mut self, store: &mut Store, pruned_below: u64) {
        self.sound.tidy(store, pruned_below)
    }

    fn head(&self) -> EngineHead {
        self.sound.head()
    }

    fn usage(&self) -> Usage {
        self.sound.usage()
    }
}

fn counter(value: u64) -> View {
    View::Counter(Range { low: value, high: value })
}

/// No replica has this number.
const NOBODY: u16 = 9;

fn start(faulty: u16) -> Trio {
    let rules = Rulebook::standard().of(&network(), CASH).unwrap().clone();
    Trio::start(Format::newest().number, |number, config| {
        config.engine = Some(Box::new(Reader {
            sound: BuiltIn::kind(rules.clone()),
            is_faulty: number == faulty,
            number: number as u8,
        }));
    })
}

/// The answers to a `caller` who makes the call `first`, and from the next slot on asks `question` ten times.
fn answers(
    trio: &mut Trio,
    (caller, first, question): (NodeId, Option<Request>, Request),
    pass_on: impl FnMut(Message) -> Option<Message>,
) -> Vec<Response> {
    let speak = |uptime_ms, _: &[_]| {
        let request = match uptime_ms {
            1500 => first.clone(),
            2500..3500 if uptime_ms % 100 == 0 => Some(question.clone()),
            _ => None,
        };
        Vec::from_iter(request.map(|it| (caller, call(uptime_ms, it))))
    };
    let answer = |(_, message)| match message {
        Message::Answer { serial: 2500.., response, .. } => Some(response),
        _ => None,
    };
    trio.run(speak, pass_on).into_iter().filter_map(answer).collect()
}

/// Whichever replica is faulty, all answers are right. A leader that is costs one of them, and its operator is told.
#[track_caller]
fn assert_right_answers(calls: &(NodeId, Option<Request>, Request), is_right: fn(&Response) -> bool) {
    for faulty in [0, 1, 2] {
        let mut trio = start(faulty);
        let answers = answers(&mut trio, calls.clone(), Some);
        assert!(answers.len() >= 9 && answers.iter().all(is_right), "replica {faulty}: {answers:?}");
        let blames_memory =
            |&number: &u16| trio.status(number).troubles.iter().any(|it| it.contains("memory"));
        assert!((0..3).filter(blames_memory).eq((faulty == 0).then_some(0)));
        assert!(!trio.status(faulty).replica.leading);
    }
}

fn look() -> (NodeId, Option<Request>, Request) {
    (gateway(), None, Request::Look { keys: vec![Money::balance(ALICE.address())], patient: false })
}

fn is_her_balance(response: &Response) -> bool {
    matches!(response, Response::Seen { views, .. } if *views == [counter(100)])
}

#[test]
fn no_balance_that_one_replica_has_misread_is_told() {
    assert_right_answers(&look(), is_her_balance);
}

#[test]
fn no_answer_that_one_replicas_engine_has_got_wrong_is_told() {
    let query = Request::Query { question: "balance".into(), cost: Request::LOOK_UP_COST };
    assert_right_answers(
        &(gateway(), None, query),
        |it| matches!(it, Response::Queried { answer, .. } if answer == "right"),
    );
}

fn forgotten_by(replicas: &'static [u8]) -> (NodeId, Option<Request>, Request) {
    (gateway(), None, Request::Query { question: replicas.into(), cost: Request::LOOK_UP_COST })
}

fn count_queried(told: &[Response]) -> usize {
    told.iter().filter(|it| matches!(it, Response::Queried { .. })).count()
}

#[test]
fn state_that_followers_have_forgotten_is_told() {
    for replicas in [&[1][..], &[1, 2]] {
        assert_eq!(count_queried(&answers(&mut start(NOBODY), forgotten_by(replicas), Some)), 10);
    }
}

#[test]
fn no_misread_state_is_told_while_one_healthy_follower_has_not_forgotten_it() {
    for is_heard in [true, false] {
        // Each question gets the finding of follower 1, and then that of follower 2.
        let mut findings = 0;
        let told = answers(&mut start(0), forgotten_by(&[1]), |message| {
            let is_finding = matches!(message, Message::Found(_));
            findings += usize::from(is_finding);
            (is_heard || !is_finding || findings % 2 == 1).then_some(message)
        });
        assert!(!told.is_empty() && count_queried(&told) == 0, "{told:?}");
    }
}

#[test]
fn no_part_is_judged_to_fail_by_one_replica() {
    let (id, purchase) = bundle_of(checkout(&ALICE, 1));
    let builder = NodeId { group: network().home(&id).unwrap(), number: 0 };
    let stage = Request::Stage { bundles: vec![purchase].into(), forget: Vec::new() };
    assert_right_answers(
        &(builder, Some(stage), Request::Judge { ids: vec![id], patient: false }),
        |it| matches!(it, Response::Judged(verdicts) if *verdicts == [PartVerdict::Yes]),
    );
}

fn save(single: SignedBundle) -> Request {
    Request::Save { bundles: vec![single], watch: false, within_ms: Vec::new(), senders: Vec::new() }
}

#[test]
fn no_status_is_told_that_no_follower_has_found() {
    let (id, single) = bundle_of(pay(&ALICE, 1));
    for question in [Request::Status { ids: vec![id], watch: false }, Request::Part(id), save(single.clone())]
    {
        let calls = (gateway(), Some(save(single.clone())), question);
        let is_unavailable = |it: &Response| matches!(it, Response::Trouble(Trouble::Unavailable));
        let told = answers(&mut start(NOBODY), calls.clone(), Some);
        assert!(told.len() == 10 && !told.iter().any(is_unavailable), "{told:?}");
        let told = answers(&mut start(NOBODY), calls, |it| (!matches!(it, Message::Found(_))).then_some(it));
        assert!(!told.is_empty() && told.iter().all(is_unavailable), "{told:?}");
    }
}

#[test]
fn a_read_outlasts_the_loss_of_its_first_cross_checks() {
    let mut sent = 0;
    let told = answers(&mut start(NOBODY), look(), |message| {
        sent += 1;
        (sent > 4 || !matches!(message, Message::CrossCheck(_))).then_some(message)
    });
    assert!(told.len() == 10 && told.iter().all(is_her_balance), "{told:?}");
}

/// Twelve long questions come at once, and no finding gets through for 300 ms.
#[test]
fn long_questions_do_not_pile_up_on_a_slow_line_nor_hold_up_shorter_ones() {
    const LONG_BYTES: usize = 100_000;
    let query = |bytes| Request::Query { question: vec![b'?'; bytes].into(), cost: Request::LOOK_UP_COST };
    let (now_ms, mut on_the_line) = (std::cell::Cell::new(0), Vec::new());
    let speak = |uptime_ms, _: &[_]| {
        now_ms.set(uptime_ms);
        let request = match uptime_ms {
            2500..2512 => query(LONG_BYTES),
            2520 => look().2,
            2521 => query(2000),
            _ => return Vec::new(),
        };
        vec![(gateway(), call(uptime_ms, request))]
    };
    let heard = start(NOBODY).run(speak, |message| match message {
        Message::CrossCheck(_) if now_ms.get() < 2800 => {
            on_the_line.push(wire::encode(&message).len());
            Some(message)
        }
        Message::Found(_) if now_ms.get() < 2800 => None,
        _ => Some(message),
    });
    assert_eq!(on_the_line.iter().filter(|&&it| it > LONG_BYTES).count(), 4, "two fill a follower's window");
    let (mut answered, mut given_up) = (BTreeSet::new(), BTreeSet::new());
    for (_, message) in heard {
        let Message::Answer { serial, response, .. } = message else { continue };
        match response {
            Response::Queried { .. } | Response::Seen { .. } => answered.insert(serial),
            Response::Trouble(Trouble::Unavailable) => given_up.insert(serial),
            _ => false,
        };
    }
    assert_eq!((answered, given_up), ([2500, 2501, 2520, 2521].into(), (2502..2512).collect()));
}

/// The leader reads just before a cut, and its followers hear of that only after it.
#[test]
fn a_leader_whose_followers_have_moved_on_reads_again_and_keeps_the_lead() {
    let (mut trio, mut sent) = (start(NOBODY), 0);
    let speak = |uptime_ms, _: &[_]| match uptime_ms {
        2500 => vec![(gateway(), call(1, save(bundle_of(pay(&ALICE, 1)).1)))],
        2990 => vec![(gateway(), call(2, look().2))],
        _ => Vec::new(),
    };
    let heard = trio.run(speak, |message| {
        sent += usize::from(matches!(message, Message::CrossCheck(_)));
        (sent > 2).then_some(message)
    });
    let seen = |(_, message)| match message {
        Message::Answer { response: Response::Seen { views, .. }, .. } => Some(views),
        _ => None,
    };
    assert_eq!(Vec::from_iter(heard.into_iter().filter_map(seen)), [[counter(99)]]);
    assert!(trio.status(0).replica.leading && trio.status(0).troubles.is_empty());
}

/// Sends so many well signed overdrafts, and then `forged`. The first check passes them all, that one as `id`.
#[track_caller]
fn assert_no_forgery_lands(good: u64, forgery: (BundleId, SignedBundle)) {
    assert_no_forgery_lands_on(start(NOBODY), good, forgery);
}

#[track_caller]
fn assert_no_forgery_lands_on(mut trio: Trio, good: u64, (id, forged): (BundleId, SignedBundle)) {
    trio.are_first_checks_stuck = true;
    let mut singles = Vec::from_iter((0..good).map(|it| bundle_of(pay(&ALICE, 1000 + it)).1));
    singles.push(forged.clone());
    let speak = |uptime_ms: u64, _: &[_]| {
        let turn = uptime_ms.checked_sub(2100).filter(|it| it % 70 == 0).map(|it| it as usize / 70);
        let request = match turn.and_then(|it| singles.chunks(250).nth(it)) {
            Some(bundles) => Request::Save {
                bundles: bundles.into(),
                watch: false,
                within_ms: Vec::new(),
                senders: Vec::new(),
            },
            None if uptime_ms == 4500 => look().2,
            None => return Vec::new(),
        };
        vec![(gateway(), call(uptime_ms, request))]
    };
    let heard = trio.run(speak, |mut message| {
        if let Message::Checked { verdicts, .. } = &mut message {
            let passed = || wire::decode(&wire::encode(&(id, Vec::<Hint>::new()))).unwrap();
            verdicts.iter_mut().filter(|it| it.is_err()).for_each(|it| *it = Ok(passed()));
        }
        Some(message)
    });
    let mut answers = heard.into_iter().rev().filter_map(|(_, message)| match message {
        Message::Answer { response, .. } => Some(response),
        _ => None,
    });
    assert!(is_her_balance(&answers.next().unwrap()), "she has paid what she never signed");
    assert!(matches!(answers.next(), Some(Response::Saved(verdicts)) if verdicts.last().unwrap().is_err()));
}

fn badly_signed() -> (BundleId, SignedBundle) {
    let (id, single) = bundle_of(pay(&ALICE, 50));
    (id, SignedBundle { signatures: bundle_of(pay(&BOB, 50)).1.signatures, ..single })
}

#[test]
fn no_single_lands_whose_bad_signature_one_replica_has_passed() {
    assert_no_forgery_lands(499, badly_signed());
}

/// The leader's first checks never run, so only its second can enter the vector code.
#[test]
fn a_second_check_by_the_vector_code_agrees_with_the_librarys_on_other_replicas() {
    assert_no_forgery_lands_on(start(NOBODY).with_vector_code_on(0), 499, badly_signed());
    assert_eq!(sb_protocol::vector_calls() > 0, sb_protocol::SignatureCode::new(true).is_vector());
    assert!(!sb_protocol::have_vectors_erred());
}

#[test]
fn no_single_lands_whose_amount_has_changed_since_its_check() {
    let (id, mut single) = bundle_of(pay(&ALICE, 1));
    single.bundle.steps[0].amount ^= 64;
    assert_no_forgery_lands(0, (id, single));
}

// Known issue 6: beyond 2,000 signatures a second, one replica alone checks them.
#[test]
#[should_panic(expected = "she has paid what she never signed")]
fn no_single_lands_whose_bad_signature_one_replica_of_a_very_busy_ledger_has_passed() {
    assert_no_forgery_lands(1999, badly_signed());
}
