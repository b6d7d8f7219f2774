use sb_protocol::{
    Address, BYTES_PER_WEIGHT, Bundle, CheckedBundle, Load, MAX_AMOUNT, MAX_DATA_BYTES, MAX_STEPS,
    MAX_WEIGHT, Name, Refusal, Step, action, wire,
};

use crate::sample::*;

fn gifts_of_64_seats(count: usize) -> Bundle {
    let ledger = single().steps[0].ledger;
    let gift = Step { seat: 1, amount: 64, ..Step::new(ledger, action::GIVE_TICKET, Address([1; 20])) };
    Bundle { steps: vec![gift; count], ..single() }
}

#[test]
fn a_bundle_of_a_thousand_keys_is_refused() {
    assert_eq!(gifts_of_64_seats(3).check_form(&network()), Ok(()));
    assert_eq!(gifts_of_64_seats(4).check_form(&network()), Err(Refusal::TooLarge));
    assert_eq!(gifts_of_64_seats(15).check_form(&network()), Err(Refusal::TooLarge));
}

#[test]
fn weight_bounds_the_longest_encoding() {
    let name = Name::new(&"x".repeat(23));
    for (steps, accepts) in (1..=MAX_STEPS).flat_map(|steps| (0..=8).map(move |accepts| (steps, accepts))) {
        let step = Step {
            asset: name,
            amount: MAX_AMOUNT,
            price: MAX_AMOUNT,
            accepts: vec![name; accepts],
            ..Step::new(name, name, Address::default())
        };
        let bundle = Bundle { network: name, steps: vec![step; steps], expires_at: u32::MAX, ..single() };
        let (weight, signatures) = (bundle.weight(), vec![Default::default(); steps].into());
        let bytes = wire::encode(&CheckedBundle::new(Default::default(), bundle, signatures)).len();
        assert!(bytes <= weight * BYTES_PER_WEIGHT, "{steps} steps that accept {accepts} take {bytes} bytes");
    }
}

#[test]
fn weight_bounds_data() {
    let call = |bytes: usize| {
        let step = Step { data: vec![7; bytes].into(), ..single().steps.remove(0) };
        Bundle { steps: vec![step], ..single() }
    };
    let size = |bundle: &Bundle| wire::encode(bundle).len();
    for bundle in [1, 256, 257, MAX_DATA_BYTES].map(call) {
        assert_eq!(bundle.check_form(&network()), Ok(()));
        assert!(size(&bundle) - size(&call(0)) <= (bundle.weight() - 1) * BYTES_PER_WEIGHT);
    }
    assert_eq!(call(MAX_DATA_BYTES + 1).check_form(&network()), Err(Refusal::TooLarge));
}

#[test]
fn weight_bounds_the_signatures_that_the_whole_network_checks() {
    for (signers, ledgers) in (1..=16).flat_map(|signers| (1..=16).map(move |ledgers| (signers, ledgers))) {
        let step = |at: u8| {
            let ledger = Name::new(&format!("payments-{}", at % ledgers));
            Step::transfer(ledger, Address([at % signers; 20]), Address([7; 20]), 1)
        };
        let bundle = Bundle { steps: (0..signers.max(ledgers)).map(step).collect(), ..single() };
        // Each of its ledgers checks them all, and so does its builder.
        let checks = usize::from(signers) * usize::from(ledgers + u8::from(ledgers > 1));
        assert!(checks <= 2 * bundle.weight(), "{signers} signers on {ledgers} ledgers");
    }
}

#[test]
fn no_mix_of_heavy_transactions_fills_a_queue_for_ordinary_ones() {
    let (bound, mut load) = (100_000, Load::<4>::default());
    for weight in (5..=MAX_WEIGHT).rev() {
        while load.has_room(weight, bound) {
            load.insert(weight);
        }
        assert!(load.has_room(weight / 2, bound), "those of {weight} leave room for lighter ones");
    }
    assert!((80_000..80_005).contains(&load.total()));
    assert!(load.has_room(4, bound));
}

#[test]
fn decoding_is_bounded_by_pieces_and_not_by_bytes() {
    let names = |count| wire::encode(&vec![Name::default(); count]);
    assert!(wire::decode_within::<Vec<Name>>(&names(4_900), 10_000).is_ok());
    assert!(wire::decode_within::<Vec<Name>>(&names(5_100), 10_000).is_err());
    let text = wire::encode(&"x".repeat(1 << 20));
    assert!(wire::decode_within::<String>(&text, 10_000).is_ok());
    assert!(wire::decode_within::<String>(&[&text[..], &[0]].concat(), 10_000).is_err());
}
