//! What is refused without looking at any state.

use sb_protocol::{
    Bundle, CheckedBundle, Checks, Hasher, MAX_AMOUNT, MAX_STEPS, Name, Refusal, Refusal::*, SignatureCode,
    SignedBundle, Step, Vectors, action, eip712, wire,
};

use crate::sample::{PAYMENTS, TICKETING, checkout, network, single, wallet};

const ELSEWHERE: Name = Name::new("elsewhere");

type Row = (fn(&mut Bundle), Result<(), Refusal>);

fn add_earn(bundle: &mut Bundle) {
    bundle.steps.push(Step { action: action::EARN, ..bundle.steps[1].clone() });
}

#[test]
#[rustfmt::skip]
fn each_fault_of_form_has_its_refusal() {
    let rows: [Row; _] = [
        (|_| {}, Ok(())),
        (|b| b.network = ELSEWHERE, Err(WrongNetwork)),
        (|b| b.steps.clear(), Err(Malformed { detail: "a bundle needs a step".into() })),
        (|b| b.steps.resize(MAX_STEPS, b.steps[0].clone()), Ok(())),
        (|b| b.steps.resize(MAX_STEPS + 1, b.steps[0].clone()), Err(TooLarge)),
        (|b| b.steps[1].accepts = vec![ELSEWHERE; 8], Ok(())),
        (|b| b.steps[1].accepts = vec![ELSEWHERE; 9], Err(TooLarge)),
        (|b| b.steps[1].ledger = ELSEWHERE, Err(UnknownLedger { step: 2, ledger: ELSEWHERE })),
        (|b| b.steps[0].amount = MAX_AMOUNT, Ok(())),
        (|b| b.steps[0].amount = MAX_AMOUNT + 1, Err(AmountOverflow { step: 1 })),
        (|b| (b.steps[1].amount, b.steps[1].price) = (0, MAX_AMOUNT + 1), Err(AmountOverflow { step: 2 })),
        (|b| (b.steps[1].amount, b.steps[1].price) = (1 << 32, 1 << 32), Err(AmountOverflow { step: 2 })),
        (|b| b.steps[1].payment = 3, Err(NoPayment { step: 2 })),
        (|b| b.steps[1].payment = 2, Err(NoPayment { step: 2 })),
        (|b| b.steps[0].action = action::ISSUE, Err(NoPayment { step: 2 })),
        (|b| b.steps[0].payment = 1, Err(NoPayment { step: 1 })),
        (|b| { b.steps.reverse(); b.steps[0].payment = 2 }, Ok(())),
        (|b| b.steps.push(b.steps[1].clone()), Err(PaymentReused { step: 3 })),
        (|b| b.steps.push(Step { action: action::BUY_ITEM, ..b.steps[1].clone() }), Err(PaymentReused { step: 3 })),
        (add_earn, Ok(())),
        (|b| { add_earn(b); add_earn(b) }, Err(PaymentReused { step: 4 })),
    ];
    for (number, (change, expected)) in rows.into_iter().enumerate() {
        let mut bundle = checkout();
        change(&mut bundle);
        assert_eq!(bundle.check_form(&network()), expected, "row {number}");
    }
}

/// Old logs are replayed through `check_form`, so a stricter rule would drop singles that were acknowledged, and a
/// laxer one would run singles that were not. The digest is of the verdicts of release 0.3.0. Never update it.
#[test]
fn the_verdicts_on_form_never_change() {
    let (network, mut digest, mut passed) = (network(), Hasher::new("verdicts").finish(), 0);
    let (ledgers, names) = ([PAYMENTS, TICKETING], [PAYMENTS, ELSEWHERE, Name::default()]);
    let actions =
        [action::TRANSFER, action::BUY_TICKET, action::EARN, action::REFERENCE, action::RAW, action::CALL];
    for number in 0..50_000 {
        let mut draws = 0;
        // Small numbers are the likeliest, so that most bundles have one fault or none.
        let mut draw = |count: usize| {
            draws += 1;
            let [luck, low, high, ..] = Hasher::new("draw").number(number).number(draws).finish().0;
            usize::from(u16::from_le_bytes([low, high])) % if luck < 40 { count } else { count.min(2) }
        };
        let mut bundle = checkout();
        let usual = bundle.steps[0].clone();
        bundle.steps = Vec::from_iter((0..[1, 2, 3, 0, 5, 16, 17, 33][draw(8)]).map(|_| Step {
            ledger: ledgers[draw(2)],
            action: actions[draw(6)],
            asset: names[2 - draw(3)],
            amount: [0, 1, 64, 65, 1 << 32, 1 << 53, 1 << 62, u64::MAX][draw(8)],
            price: [0, 1, 7, 1 << 32, 1 << 53, u64::MAX][draw(6)],
            seat: [0, 0, 1][draw(3)],
            payment: [0, 0, 1, 2, 3][draw(5)],
            accepts: vec![names[draw(3)]; [0, 0, 1, 8, 9][draw(5)]],
            data: vec![7; [0, 0, 1, 64, 65, 257, 49_152, 70_000][draw(8)]].into(),
            ..usual.clone()
        }));
        let is_good = bundle.check_form(&network).is_ok();
        digest = Hasher::new("verdicts").bytes(&digest.0).number(is_good.into()).finish();
        passed += u32::from(is_good);
    }
    assert_eq!(
        (passed, digest.to_string().as_str()),
        (30_574, "0x34d687062d9e18afe033237ed4a25c314c985586d347261ee62df877d51ebd5a")
    );
}

#[test]
fn every_signer_must_sign_the_whole_bundle_in_order() {
    let mut bundle = checkout();
    bundle.steps[1].from = wallet(2).address();
    let sign = |number, bundle: &Bundle| wallet(number).sign_digest(&eip712::bundle_digest(bundle));
    let (first, second) = (sign(1, &bundle), sign(2, &bundle));
    let check = |signatures: &[_]| SignedBundle::new(bundle.clone(), signatures.into()).check(&network());
    assert!(check(&[first, second]).is_ok());
    let wrong: [&[_]; _] = [
        &[],
        &[first],
        &[second, first],
        &[first, second, second],
        &[first, sign(3, &bundle)],
        &[first, sign(2, &checkout())],
        &[first, Default::default()],
    ];
    for signatures in wrong {
        assert_eq!(check(signatures), Err(BadSignature));
    }
}

#[test]
fn bundles_checked_together_get_the_verdicts_that_they_get_alone() {
    let flaws: [fn(&mut SignedBundle); _] = [
        |_| {},
        |signed| signed.bundle.network = ELSEWHERE,
        |signed| signed.bundle.steps.clear(),
        |signed| signed.bundle.expires_at += 1,
        |signed| signed.signatures.clear(),
        |signed| signed.signatures.reverse(),
        |signed| signed.signatures[0].0[64] = 2,
        |signed| signed.signatures[0].0[64] = 55 - signed.signatures[0].0[64],
        |signed| signed.signatures[0].0[..32].fill(0),
        |signed| signed.signatures[0].0[0] ^= 1,
    ];
    let draw = |number: usize| {
        let mut bundle = if number.is_multiple_of(3) { single() } else { checkout() };
        bundle.salt.0 = number.to_le_bytes();
        let signers = &[1, 2 + number as u8][..bundle.steps.len().min(2)];
        for (step, &signer) in bundle.steps.iter_mut().zip(signers.iter().cycle()) {
            step.from = wallet(signer).address();
        }
        let digest = eip712::bundle_digest(&bundle);
        let signatures = signers.iter().map(|&signer| wallet(signer).sign_digest(&digest)).collect();
        let mut signed = SignedBundle::new(bundle, signatures);
        flaws[number % 2 * (number / 2 % flaws.len())](&mut signed);
        signed
    };
    let (all, network): (Vec<_>, _) = ((0..70).map(draw).collect(), network());
    let alone: Vec<_> = all.iter().map(|signed| signed.clone().check(&network)).collect();
    assert!(alone.iter().step_by(2).all(Result::is_ok) && alone.contains(&Err(BadSignature)));
    for count in 0..=all.len() {
        let code = SignatureCode::new(true);
        for vectors in [Vectors::Unused, Vectors::once(code), Vectors::twice(code, || count as u64)] {
            let checks = Checks { vectors, ..Checks::default() };
            assert_eq!(checks.run(all[..count].to_vec(), &network), alone[..count]);
            assert!(!sb_protocol::have_vectors_erred());
        }
    }
}

/// Forty bundles of two signers each, with their hints.
fn hinted() -> Vec<SignedBundle> {
    let sign = |number: u8| {
        let mut bundle = checkout();
        bundle.salt.0[0] = number;
        let signers = [wallet(1), wallet(2 + number)];
        for (step, signer) in bundle.steps.iter_mut().zip(signers.iter().cycle()) {
            step.from = signer.address();
        }
        let digest = eip712::bundle_digest(&bundle);
        SignedBundle::new(bundle, signers.iter().map(|it| it.sign_digest(&digest)).collect()).with_hints()
    };
    (0..40).map(sign).collect()
}

#[test]
fn no_hint_changes_a_verdict_and_those_that_are_given_are_true() {
    fn forged(signed: &SignedBundle) -> SignedBundle {
        let signature = wallet(99).sign_digest(&eip712::bundle_digest(&signed.bundle));
        SignedBundle::new(signed.bundle.clone(), [signed.signatures[0], signature].into_iter().collect())
            .with_hints()
    }
    type Flaw = fn(&mut SignedBundle);
    let flaws: [(Flaw, bool); _] = [
        (|_| {}, true),
        (|it| it.hints.clear(), true),
        (|it| it.hints.reverse(), true),
        (|it| it.hints[1].0.fill(0), true),
        (|it| it.hints[1].0[70] ^= 1, true),
        (|it| it.bundle.expires_at += 1, false),
        (|it| it.signatures[1].0[40] ^= 1, false),
        (|it| it.signatures[1].0[64] = 2, false),
        (|it| it.signatures[1].0[64] = 55 - it.signatures[1].0[64], false),
        // A forger gives its own key, or its victim's.
        (|it| *it = forged(it), false),
        (
            |it| {
                let mut forged = forged(it);
                forged.hints[1].0[..64].copy_from_slice(&it.hints[1].0[..64]);
                *it = forged;
            },
            false,
        ),
    ];
    let (honest, network) = (hinted(), network());
    for (at, (flaw, is_good)) in flaws.into_iter().enumerate() {
        let mut all = honest.clone();
        flaw(&mut all[at]);
        let alone: Vec<_> = all.iter().map(|signed| signed.clone().check(&network)).collect();
        assert_eq!(alone[at].as_ref().err(), (!is_good).then_some(&BadSignature), "flaw {at}");
        for (reads_hints, wants_vectors) in [(true, false), (false, false), (true, true)] {
            let checks = Checks {
                vectors: Vectors::twice(SignatureCode::new(wants_vectors), || at as u64),
                reads_hints,
                gives_hints: true,
            };
            let verdicts = checks.run(all.clone(), &network);
            assert_eq!(verdicts, alone, "flaw {at}, {checks:?}");
            for (verdict, honest) in verdicts.iter().zip(&honest) {
                assert!(
                    verdict.iter().all(|checked| checked.to_signed() == *honest),
                    "flaw {at}, {checks:?}"
                );
            }
        }
    }
}

#[test]
fn a_bundle_has_no_hints_or_one_for_each_signature() {
    for count in [1, 3] {
        let mut signed = hinted().remove(0);
        signed.hints.resize(count, Default::default());
        assert!(matches!(signed.check(&network()), Err(Malformed { .. })));
    }
}

#[test]
fn hints_travel_with_a_signed_bundle_and_never_reach_a_log() {
    let (signed, network) = (hinted().remove(0), network());
    let plain = SignedBundle::new(signed.bundle.clone(), signed.signatures.clone());
    for signed in [&signed, &plain] {
        let json = serde_json::to_string(signed).unwrap();
        assert_eq!(json.contains("hints"), !signed.hints.is_empty());
        assert_eq!(serde_json::from_str::<SignedBundle>(&json).unwrap(), *signed);
        assert_eq!(wire::decode::<SignedBundle>(&wire::encode(signed)).unwrap(), *signed);
    }
    let checked =
        Checks { gives_hints: true, ..Checks::default() }.run(vec![plain], &network).remove(0).unwrap();
    assert_eq!(checked.hints(), signed.hints);
    let logged = wire::encode(&checked);
    assert_eq!(logged, wire::encode(&(checked.id, &signed.bundle, &signed.signatures)));
    let read: CheckedBundle = wire::decode(&logged).unwrap();
    assert_eq!((read.weight(), read.ledgers()), (signed.bundle.weight(), &signed.bundle.ledgers()[..]));
    assert!(read.hints().is_empty() && read == checked);
}

#[test]
fn a_wallet_gives_the_hint_that_recovery_finds() {
    let mut bundle = single();
    bundle.steps[0].from = wallet(1).address();
    let signed = wallet(1).sign(bundle.clone()).with_hints();
    assert_eq!(
        signed.hints,
        [wallet(1).hint(&signed.signatures[0], &eip712::bundle_digest(&bundle)).unwrap()]
    );
    assert_eq!(signed.check(&network()).unwrap().ledgers(), &bundle.ledgers()[..]);
}

#[test]
fn no_new_bundle_takes_a_seat_whose_number_has_over_32_bits() {
    use sb_protocol::action::{BUY_TICKET, REFUND_TICKET, RESERVE_SEATS, SELL_TICKET};
    let is_new = |action, seat| {
        let steps = vec![Step { action, seat, amount: 2, ..checkout().steps[1].clone() }];
        Bundle { steps, ..checkout() }.check_new(&network()).is_ok()
    };
    for action in [BUY_TICKET, SELL_TICKET, RESERVE_SEATS] {
        assert_eq!([u32::MAX - 1, u32::MAX].map(|seat| is_new(action, seat)), [true, false]);
    }
    assert!(is_new(REFUND_TICKET, u32::MAX), "those that an earlier release has sold can come back");
}

#[test]
fn an_expected_log_follows_a_call_on_its_ledger() {
    let [pay, buy] = &checkout().steps[..] else { panic!("a checkout has two steps") };
    let call = Step::call(buy.ledger, buy.from, pay.to, vec![1]);
    let log = Step::expect_log(buy.ledger, buy.from, pay.to, &[[1; 32]]);
    let ragged = Step { data: vec![1; 33].into(), ..log.clone() };
    let bundle = |steps: &[&Step]| Bundle { steps: steps.iter().copied().cloned().collect(), ..checkout() };
    let good = bundle(&[pay, &call, &log, &log]);
    assert_eq!((good.check_expected_logs(buy.ledger), good.check_new(&network())), (Ok(()), Ok(())));
    for steps in [&[&log][..], &[&call, pay, &log], &[pay, buy, &log], &[&call, &ragged]] {
        let refusal = bundle(steps).check_expected_logs(buy.ledger);
        assert!(
            matches!(refusal, Err(InvalidStep { step, .. }) if usize::from(step) == steps.len()),
            "{steps:?}"
        );
    }
}
