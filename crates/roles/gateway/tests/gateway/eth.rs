//! Ethereum's methods, where the ledger's answers are late, lost or wrong. `e2e/eth.test.mjs` has the usual cases.

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Signature, U256};
use sb_client::{
    ApiError,
    api::{GetBlock, GetStatuses, Reply},
    eth::{EthCall, EthError, EthMethod, EthReply, EthResult, SignedTransaction},
};
use sb_eth::{Answer, At, Call, Detail, Heads, LogFilter, Outcome, Query, Unanswerable, chain_id, from_eth};
use sb_gateway::CallId;
use sb_group::{Request, Response, Trouble};
use sb_host::Host;
use sb_protocol::{AsOf, Failure, Hash, Name, Reason, Refusal, Status, Wallet, action::kind, wire};

use crate::stage::{APPLIED, Asked, MONEY, PENDING, Stage, id_of, network, payment};

const TARGET: Address = Address::repeat_byte(2);
const NONCE: u64 = 5;

fn sender() -> Wallet {
    Wallet::derive(0, "sender", 0)
}

fn transaction() -> SignedTransaction {
    transaction_with(NONCE)
}

fn transaction_with(nonce: u64) -> SignedTransaction {
    let chain_id = chain_id(Name::new("test"), MONEY);
    let fields = TxEip1559 { chain_id, nonce, to: TARGET.into(), ..TxEip1559::default() };
    let signature = Signature::from_raw(&sender().sign_digest(&Hash(fields.signature_hash().0)).0).unwrap();
    SignedTransaction::new(TxEnvelope::from(fields.into_signed(signature)).encoded_2718()).unwrap()
}

fn its_hash() -> Result<EthResult, ApiError> {
    Ok(Ok(EthReply::Word(transaction().decoded.hash)))
}

fn failed(reason: Reason, message: &str) -> Result<EthResult, ApiError> {
    Ok(Err(EthError::Failed { reason, message: message.into() }))
}

fn said(answer: &Answer) -> Response {
    Response::Queried { as_of: AsOf::new(7, true), answer: wire::encode(answer).into() }
}

/// What a ledger says of a transaction that had landed before the call came.
fn after_earlier_landing(query: Query) -> Response {
    said(&if matches!(query, Query::Nonce { .. }) { Answer::Word(U256::MAX) } else { Answer::Landed(true) })
}

/// Says of saved wrappers that none of their nonces is used, and returns all else that `MONEY` has been asked.
fn asked_beside_nonces(stage: &mut Stage) -> Vec<Asked> {
    let (nonces, rest): (Vec<_>, _) = stage.all_asked(MONEY).into_iter().partition(|asked| {
        let Request::Query { question, .. } = &asked.request else { return false };
        matches!(Query::decode(question), Some(Query::UsedNonces(_)))
    });
    nonces.iter().for_each(|asked| stage.respond(asked, said(&Answer::UsedNonces(Vec::new()))));
    rest
}

/// One call to a gateway whose ledger `MONEY` is an EVM ledger.
struct Scene {
    stage: Stage,
    call: CallId,
}

impl Scene {
    fn new(method: EthMethod) -> Self {
        let mut network = network(1);
        network.ledgers[0].kind = kind::EVM;
        let mut stage = Stage::of(network);
        let call = stage.request(0, sb_client::api::Request::Eth(EthCall { ledger: MONEY, method }));
        stage.pass_batch_gap();
        Self { stage, call }
    }

    fn sending() -> (Self, Asked) {
        let mut scene = Self::new(EthMethod::Send(transaction().into()));
        let save = scene.stage.asked(MONEY);
        (scene, save)
    }

    fn after_cut(method: EthMethod, status: Status) -> Self {
        let mut scene = Self::new(method);
        let save = scene.stage.asked(MONEY);
        scene.stage.judge(&save, &Ok(PENDING));
        scene.stage.pass(500);
        assert_eq!(scene.answer(), None, "nothing is acknowledged before the cut");
        scene.stage.notify(MONEY, vec![(id_of(&save.bundles()[0]), status)]);
        scene
    }

    /// What a send comes to if its wrapper fails, and the ledger then gives these answers, or none.
    fn of_failure(
        reason: Reason,
        has_landed: Option<bool>,
        details: Option<&Answer>,
    ) -> Result<EthResult, ApiError> {
        let status = Status::Failed(Failure::at(1, MONEY, reason));
        let mut scene = Self::after_cut(EthMethod::Send(transaction().into()), status);
        let response = |query: Query| match query {
            Query::HasLanded { .. } => has_landed.map(|it| said(&Answer::Landed(it))),
            Query::Nonce { at: At::Number(_), .. } => Some(after_earlier_landing(query)),
            _ => details.map(said),
        };
        // Details that do not come hold the next question up until they time out.
        for _ in 0..25 {
            scene.respond(response);
            scene.stage.pass(100);
        }
        scene.answer().unwrap()
    }

    fn respond(&mut self, response: impl Fn(Query) -> Option<Response>) {
        for asked in self.stage.all_asked(MONEY) {
            let Request::Query { question, .. } = &asked.request else { panic!("{:?}", asked.request) };
            if let Some(response) = response(Query::decode(question).unwrap()) {
                self.stage.respond(&asked, response);
            }
        }
    }

    fn answer(&mut self) -> Option<Result<EthResult, ApiError>> {
        self.stage.pass(1);
        Some(self.stage.reply(self.call)?.map(|reply| match reply {
            Reply::Eth(result) => result,
            other => panic!("{other:?}"),
        }))
    }
}

#[test]
fn a_send_is_answered_at_the_cut_and_costs_no_read_but_that_of_its_nonce() {
    let mut scene = Scene::after_cut(EthMethod::Send(transaction().into()), APPLIED);
    assert_eq!(scene.answer(), Some(its_hash()));
    let Request::Query { question, .. } = scene.stage.asked(MONEY).request else {
        panic!("it is saved once")
    };
    assert!(matches!(Query::decode(&question), Some(Query::UsedNonces(nonces)) if nonces.len() == 1));
}

#[test]
fn a_wrapper_passes_the_check_of_signatures_only_if_it_names_the_true_parties() {
    let wrapper = Scene::sending().1.bundles()[0].clone();
    let step = &wrapper.bundle.steps[0];
    assert_eq!([step.from, step.to], [sender().address(), from_eth(TARGET)]);
    assert!(wrapper.clone().check(&network(1)).is_ok());

    let mut forgeries = [(); 5].map(|()| wrapper.clone());
    forgeries[0].bundle.steps[0].from = step.to;
    forgeries[1].bundle.steps[0].to = step.from;
    forgeries[2].bundle.steps[0].data = [&step.data[..step.data.len() - 4], &[0; 4]].concat().into();
    forgeries[3].bundle.steps[0].action = sb_protocol::action::CALL;
    forgeries[4] = sender().sign(forgeries[2].bundle.clone());
    for forgery in forgeries {
        assert_eq!(forgery.check(&network(1)).err(), Some(Refusal::BadSignature));
    }
}

#[test]
fn a_transaction_that_has_landed_in_another_wrapper_gets_its_hash_whatever_became_of_this_one() {
    for &reason in Reason::ALL {
        let next_nonce = (reason == Reason::NotFound).then(|| Answer::Word(U256::from(NONCE + 1)));
        assert_eq!(Scene::of_failure(reason, Some(true), next_nonce.as_ref()), its_hash(), "{reason:?}");
    }
}

#[test]
fn only_one_of_two_calls_that_overlap_gets_the_hash() {
    let another = Ok(Err(EthError::LandedByAnother(transaction().decoded.hash)));
    // The block that it landed in, if the ledger can tell. This call's wrapper fails at the cut of block 7.
    for (landed_in, expected) in
        [(Some(0), its_hash()), (Some(5), another.clone()), (Some(7), another.clone()), (None, another)]
    {
        let too_low = Status::Failed(Failure::at(1, MONEY, Reason::AlreadyExists));
        let mut scene = Scene::after_cut(EthMethod::Send(transaction().into()), too_low);
        let response = |query| match query {
            Query::Nonce { at: At::Number(number), .. } => {
                landed_in.map(|it| said(&Answer::Word(U256::from(NONCE + u64::from(number >= it)))))
            }
            query => Some(after_earlier_landing(query)),
        };
        (0..2).for_each(|_| scene.respond(response));
        scene.stage.pass(2_100);
        assert_eq!(scene.answer(), Some(expected));
    }
}

/// The gateway is paused, so block 7 has been cut by the time that it asks.
#[test]
fn a_call_that_came_before_the_cut_gets_no_hash_however_late_it_hears_of_that() {
    let another = Ok(Err(EthError::LandedByAnother(transaction().decoded.hash)));
    for (slots_since_seal, expected) in [(0, another), (1, its_hash())] {
        let mut scene = Scene::new(EthMethod::ChainId);
        let (stage, slot_ms) = (&mut scene.stage, network(1).slot_ms);
        stage.seal(MONEY, 4);
        stage.seal_in(MONEY, stage.host.wall_ms() / slot_ms + 1 - slots_since_seal);
        stage.pass(slot_ms);
        scene.call = send_nonce(stage, NONCE);
        stage.pass_batch_gap();
        let save = stage.asked(MONEY);
        stage.judge(&save, &Ok(PENDING));
        let too_low = Status::Failed(Failure::at(1, MONEY, Reason::AlreadyExists));
        stage.notify(MONEY, vec![(id_of(&save.bundles()[0]), too_low)]);
        let landed_in_5 = |query| match query {
            Query::Nonce { at: At::Number(number), .. } => {
                Some(said(&Answer::Word(U256::from(NONCE + u64::from(number >= 5)))))
            }
            query => Some(after_earlier_landing(query)),
        };
        (0..2).for_each(|_| scene.respond(landed_in_5));
        assert_eq!(scene.answer(), Some(expected));
    }
}

/// The stage's random number is always 42.
#[test]
fn estimates_vary_upwards_but_not_for_a_plain_payment_nor_beyond_the_callers_limit() {
    for (gas, limit, expected) in
        [(50_000, None, 50_042), (50_000, Some(50_007), 50_007), (21_000, None, 21_000)]
    {
        let mut scene = Scene::new(EthMethod::EstimateGas(Call { gas: limit, ..Call::default() }.into()));
        scene.respond(|_| Some(said(&Answer::Ran(Outcome::Returned { output: Bytes::new(), gas }))));
        assert_eq!(scene.answer(), Some(Ok(Ok(EthReply::Quantity(U256::from(expected))))));
    }
}

fn send_nonce(stage: &mut Stage, nonce: u64) -> CallId {
    let method = EthMethod::Send(transaction_with(nonce).into());
    stage.request(0, sb_client::api::Request::Eth(EthCall { ledger: MONEY, method }))
}

#[test]
fn a_failure_behind_a_gap_is_told_without_a_search() {
    let answer = Scene::of_failure(Reason::NotFound, None, Some(&Answer::Word(U256::ONE)));
    assert_eq!(answer, failed(Reason::NotFound, "nonce too high: next nonce 1, tx nonce 5"));
}

#[test]
fn failures_behind_gaps_are_waste_only_if_next_to_nothing_lands() {
    for (lands_one_in, is_waste) in [(50, false), (1000, true)] {
        let (Scene { mut stage, .. }, first) = Scene::sending();
        stage.judge(&first, &Ok(APPLIED));
        let (mut nonces, mut admitted) = (NONCE + 1.., 0);
        for _ in 0..10 {
            nonces.by_ref().take(500).for_each(|nonce| _ = send_nonce(&mut stage, nonce));
            stage.pass(100);
            for asked in stage.all_asked(MONEY) {
                if matches!(asked.request, Request::Query { .. }) {
                    stage.respond(&asked, said(&Answer::Word(U256::ZERO)));
                    continue;
                }
                stage.judge(&asked, &Ok(PENDING));
                let end = |bundle| {
                    admitted += 1;
                    let gap = Status::Failed(Failure::at(1, MONEY, Reason::NotFound));
                    (id_of(bundle), if admitted % lands_one_in == 0 { APPLIED } else { gap })
                };
                stage.notify(MONEY, asked.bundles().iter().map(end).collect());
            }
        }
        assert_eq!(admitted < 5000, is_waste, "{admitted} were admitted");
    }
}

/// Known issue 45. Journal: journal/bugs/many-open-nonces.md.
#[test]
#[should_panic(expected = "the only nonce that can land was turned back")]
fn a_full_queue_turns_back_a_senders_highest_nonces_first() {
    let (Scene { mut stage, .. }, _) = Scene::sending();
    let calls = Vec::from_iter((0..20_000).rev().map(|nonce| send_nonce(&mut stage, nonce)));
    for _ in 0..4 {
        stage.pass(300);
        asked_beside_nonces(&mut stage).iter().for_each(|save| stage.judge(save, &Ok(PENDING)));
    }
    assert!(stage.reply(calls[2100]).is_none(), "a higher nonce has queued and gone on");
    assert!(stage.reply(calls[19_999]).is_none(), "the only nonce that can land was turned back");
}

#[test]
fn no_failure_is_told_unless_the_transaction_is_known_not_to_have_landed() {
    for reason in [Reason::AlreadyExists, Reason::Expired, Reason::TooBusy, Reason::Held] {
        assert_eq!(Scene::of_failure(reason, None, None), Err(ApiError::OutcomeUnknown), "{reason:?}");
    }
}

#[test]
fn a_failure_has_the_details_that_the_ledger_adds() {
    let fail = |reason, details| Scene::of_failure(reason, Some(false), Some(&details));
    let (data, next) = (Bytes::from([1, 2]), |nonce: u64| Answer::Word(U256::from(nonce)));
    assert_eq!(
        fail(Reason::Reverted, Answer::Ran(Outcome::Reverted(data.clone()))),
        Ok(Err(EthError::Reverted(data)))
    );
    assert_eq!(
        fail(Reason::AlreadyExists, next(6)),
        failed(Reason::AlreadyExists, "nonce too low: next nonce 6, tx nonce 5")
    );
    assert_eq!(fail(Reason::Held, next(4)), failed(Reason::Held, "nonce too high: next nonce 4, tx nonce 5"));
    assert!(
        matches!(fail(Reason::Held, next(NONCE)), Ok(Err(it)) if it.to_string().contains("undecided bundle"))
    );
}

#[test]
fn a_revert_stands_though_a_second_run_succeeds_or_cannot_be_had() {
    let success = Answer::Ran(Outcome::Returned { output: Bytes::new(), gas: 21_000 });
    let bare = Ok(Err(EthError::Reverted(Bytes::new())));
    assert_eq!(
        Scene::of_failure(Reason::Reverted, Some(false), Some(&success)),
        Ok(Err(EthError::RevertedEarlier))
    );
    let json = serde_json::to_value(EthError::RevertedEarlier).unwrap();
    assert_eq!((&json["code"], &json["data"]), (&3.into(), &"0x".into()));
    assert_eq!(Scene::of_failure(Reason::Reverted, None, None), bare);
}

#[test]
fn a_send_whose_leader_dies_is_unknown_and_never_refused() {
    let (mut saved, save) = Scene::sending();
    saved.stage.judge(&save, &Ok(PENDING));
    saved.stage.kill_leader(MONEY);
    saved.stage.pass(8_000);
    assert_eq!(saved.answer(), Some(Err(ApiError::OutcomeUnknown)));

    let (mut unanswered, first) = Scene::sending();
    unanswered.stage.elect(MONEY);
    unanswered.stage.pass(1_000);
    let second = unanswered.stage.asked(MONEY);
    assert_eq!(second.bundles(), first.bundles());
    unanswered.stage.judge(&second, &Err(Refusal::Overloaded { retry_after_ms: 1 }));
    assert_eq!(unanswered.answer(), Some(Err(ApiError::OutcomeUnknown)));
}

#[test]
fn a_send_that_wants_a_receipt_and_gets_none_still_says_that_it_has_landed() {
    let mut scene = Scene::after_cut(EthMethod::SendForReceipt(transaction().into()), APPLIED);
    scene.stage.pass(2_100);
    assert_eq!(scene.answer(), Some(Ok(Err(EthError::NoReceiptYet(transaction().decoded.hash)))));
}

#[test]
fn a_receipt_is_null_only_if_the_ledger_says_that_there_is_none() {
    let cases = [
        (said(&Answer::Unanswerable(Unanswerable::NotFound)), Ok(Ok(EthReply::Null))),
        (Response::Trouble(Trouble::InDoubt), Err(ApiError::InDoubt)),
        // Its block is yet to come.
        (Response::Trouble(Trouble::NotFound), Err(ApiError::Unavailable)),
        (said(&Answer::Landed(false)), Err(ApiError::Unavailable)),
    ];
    for (response, expected) in cases {
        let mut scene = Scene::new(EthMethod::Receipt(B256::ZERO));
        (0..10).for_each(|_| scene.respond(|_| Some(response.clone())));
        assert_eq!(scene.answer(), Some(expected));
    }
}

#[test]
fn a_ledger_may_be_silent_for_as_long_as_its_cut_takes_and_no_longer() {
    for (singles, silent_ms, is_given_up) in [(24_000, 900, false), (24_000, 1_300, true), (1, 900, true)] {
        let (mut scene, save) = Scene::sending();
        scene.stage.judge(&save, &Ok(PENDING));
        *scene.stage.pending(MONEY) = singles;
        scene.stage.pass(500);
        scene.stage.cut_off(MONEY, &[0, 1, 2]);
        scene.stage.pass(silent_ms);
        assert_eq!(scene.answer(), is_given_up.then_some(Err(ApiError::OutcomeUnknown)));
    }
}

#[test]
fn a_cut_is_over_only_once_its_leader_hears_a_majority_again() {
    for (has_heard_majority, is_given_up) in [(false, false), (true, true)] {
        let (mut scene, save) = Scene::sending();
        scene.stage.judge(&save, &Ok(PENDING));
        *scene.stage.pending(MONEY) = 24_000;
        scene.stage.cut_off(MONEY, &[2]);
        scene.stage.pass(500);
        *scene.stage.pending(MONEY) = 0;
        scene.stage.pass(if has_heard_majority { 100 } else { 0 });
        *scene.stage.hears_majority(MONEY) = false;
        scene.stage.pass(700);
        assert_eq!(scene.answer(), is_given_up.then_some(Err(ApiError::OutcomeUnknown)));
    }
}

#[test]
fn a_repeat_costs_its_ledger_two_questions() {
    let too_low = Status::Failed(Failure::at(1, MONEY, Reason::AlreadyExists));
    let mut scene = Scene::after_cut(EthMethod::Send(transaction().into()), too_low);
    let questions = std::cell::Cell::new(0);
    let response = |query| {
        questions.set(questions.get() + u32::from(!matches!(query, Query::UsedNonces(_))));
        Some(after_earlier_landing(query))
    };
    (0..3).for_each(|_| scene.respond(response));
    assert_eq!((scene.answer(), questions.get()), (Some(its_hash()), 2));
}

#[test]
fn each_repeat_gets_its_hash_though_one_cut_ends_more_than_the_queue_of_reads_holds() {
    let (mut scene, first) = Scene::sending();
    scene.stage.judge(&first, &Ok(PENDING));
    let (mut calls, mut ids) = (Vec::new(), Vec::new());
    for wave in 0..24 {
        calls.extend((0..500).map(|place| {
            let method = EthMethod::Send(transaction_with(500 * wave + place).into());
            scene.stage.request(0, sb_client::api::Request::Eth(EthCall { ledger: MONEY, method }))
        }));
        scene.stage.pass(100);
        for save in asked_beside_nonces(&mut scene.stage) {
            ids.extend(save.bundles().iter().map(id_of));
            scene.stage.judge(&save, &Ok(PENDING));
        }
    }
    let too_low = Status::Failed(Failure::at(1, MONEY, Reason::AlreadyExists));
    scene.stage.notify(MONEY, ids.into_iter().map(|id| (id, too_low)).collect());
    (0..40).for_each(|_| scene.respond(|query| Some(after_earlier_landing(query))));
    assert!(calls.into_iter().all(|call| matches!(scene.stage.reply(call), Some(Ok(Reply::Eth(Ok(_)))))));
}

#[test]
fn a_send_is_answered_though_others_have_filled_the_queue_of_reads() {
    let (mut scene, save) = Scene::sending();
    scene.stage.judge(&save, &Ok(PENDING));
    scene.stage.origin.address = [192, 0, 2, 99].into();
    for number in 0..8_000_u64 {
        let method = EthMethod::Receipt(U256::from(number).into());
        scene.stage.request(0, sb_client::api::Request::Eth(EthCall { ledger: MONEY, method }));
    }
    let too_low = Status::Failed(Failure::at(1, MONEY, Reason::AlreadyExists));
    scene.stage.notify(MONEY, vec![(id_of(&save.bundles()[0]), too_low)]);
    (0..6).for_each(|_| scene.respond(|query| Some(after_earlier_landing(query))));
    assert_eq!(scene.answer(), Some(its_hash()));
}

fn is_long(asked: &Asked) -> bool {
    matches!(asked.request, Request::Query { cost: Request::LONG_READ_COST, .. })
}

#[test]
fn a_read_at_length_does_not_join_an_equal_short_one() {
    let mut scene = Scene::new(EthMethod::ChainId);
    let mut read = |method| {
        scene.stage.request(0, sb_client::api::Request::Eth(EthCall { ledger: MONEY, method }));
    };
    let receipt = |number: usize| EthMethod::Receipt(U256::from(number).into());
    let at_length = |number| EthMethod::AtLength(receipt(number).into());
    // The last of these is still queued, so that another could join it.
    let last = Request::READ_WINDOW / usize::from(Request::LOOK_UP_COST);
    (0..=last).map(receipt).chain([at_length(last)]).for_each(&mut read);

    let mut asked = scene.stage.all_asked(MONEY);
    while !asked.iter().any(is_long) {
        assert!(!asked.is_empty(), "it was told that its answer is too long");
        asked.iter().for_each(|it| scene.stage.respond(it, Response::Trouble(Trouble::TooLong)));
        asked = scene.stage.all_asked(MONEY);
    }
}

#[test]
fn statuses_and_blocks_do_not_wait_behind_searches_of_logs() {
    let Scene { mut stage, .. } = Scene::new(EthMethod::ChainId);
    let read = |stage: &mut Stage, method| {
        stage.request(0, sb_client::api::Request::Eth(EthCall { ledger: MONEY, method }));
    };
    for number in 0..40 {
        let filter = LogFilter { addresses: vec![Address::repeat_byte(number)], ..LogFilter::default() };
        read(&mut stage, EthMethod::Logs(filter.into()));
    }
    assert!(stage.all_asked(MONEY).len() < 40, "they have not filled a window");

    read(&mut stage, EthMethod::Block { at: At::Latest, detail: Detail::Hashes });
    assert!(is_long(&stage.asked(MONEY)));
    stage.call(GetBlock { ledger: MONEY, height: 1 });
    assert!(matches!(stage.asked(MONEY).request, Request::Block(1)));
    let mut expired = payment(1);
    expired.bundle.expires_at = 1;
    stage.call(GetStatuses { ids: vec![id_of(&expired); 300] });
    assert!(matches!(stage.asked(MONEY).request, Request::Status { .. }));
}

#[test]
fn a_send_that_waits_for_a_long_receipt_asks_for_it_at_length() {
    let mut scene = Scene::after_cut(EthMethod::SendForReceipt(transaction().into()), APPLIED);
    scene.respond(|_| Some(Response::Trouble(Trouble::TooLong)));
    assert_eq!(scene.answer(), None);
    assert!(is_long(&scene.stage.asked(MONEY)));
}

#[test]
fn a_denial_is_told_only_of_a_transaction_that_is_known_not_to_have_landed() {
    let cases = [
        (Some(true), its_hash()),
        (Some(false), Err(Refusal::Denied.into())),
        (None, Err(ApiError::Unavailable)),
    ];
    for (has_landed, expected) in cases {
        let (mut scene, save) = Scene::sending();
        scene.stage.judge(&save, &Err(Refusal::Denied));
        scene.stage.pass(1);
        scene.respond(|_| has_landed.map(|it| said(&Answer::Landed(it))));
        scene.stage.pass(2_100);
        assert_eq!(scene.answer(), Some(expected));
    }
}

/// What a search comes to, if the ledger answers each of its ranges so.
fn search(filter: LogFilter, answer: impl Fn(At) -> Answer) -> Result<EthReply, String> {
    let mut scene = Scene::new(EthMethod::Logs(filter.into()));
    for _ in 0..10 {
        scene.respond(|query| match query {
            Query::Logs(filter) => Some(said(&answer(filter.from))),
            _ => Some(said(&Answer::Heads(Heads { latest: 0x30, finalized: 0x20, oldest: 0x10 }))),
        });
    }
    scene.answer().unwrap().unwrap().map_err(|error| error.to_string())
}

#[test]
fn a_search_that_is_too_large_is_refused_in_words_that_indexers_know() {
    for (to, words) in [
        (
            At::Number(0x11),
            "more than 20000 results, or must read too much. Try with this block range [0x10, 0x10].",
        ),
        (At::Latest, "Try with this block range [0x10, 0x20]."),
        (At::Number(0x10 + 10_000), "query exceeds max block range 10000"),
        (At::Number(0x10), "fewer kinds of log"),
    ] {
        let filter = LogFilter { from: At::Number(0x10), to, ..LogFilter::default() };
        let refusal = search(filter, |_| Answer::Unanswerable(Unanswerable::TooLarge)).unwrap_err();
        assert!(refusal.ends_with(words), "{refusal}");
    }
}

#[test]
fn a_search_from_earliest_begins_at_the_oldest_block_that_is_kept_though_that_moves_on() {
    let kept_from_0x11 = |from| match from {
        At::Number(0x11) => Answer::Logs(Vec::new()),
        _ => Answer::Unanswerable(Unanswerable::Pruned { oldest: 0x11 }),
    };
    let search = |range: &str| {
        let Ok(EthMethod::Logs(filter)) = EthMethod::parse("eth_getLogs", &format!("[{{{range}}}]")) else {
            panic!()
        };
        search(*filter, kept_from_0x11)
    };
    assert_eq!(search(r#""fromBlock": "earliest""#), Ok(EthReply::Logs(Vec::new())));
    for range in [r#""fromBlock": "0x0""#, r#""fromBlock": "earliest", "toBlock": "0x5""#] {
        assert!(search(range).unwrap_err().starts_with("pruned"));
    }
}
