//! The form of an order's reference.

use sb_protocol::{
    Address, BYTES_PER_WEIGHT, BadReference, Bundle, Name, Reference, Refusal, Salt, Step, action::kind, wire,
};

use crate::sample::network;

const BUYER: Address = Address([1; 20]);

fn order(reference: &str) -> Bundle {
    let network = network();
    let [money, tickets] = [0, 1].map(|place| network.ledgers[place].name);
    let steps = vec![
        Step::transfer(money, BUYER, Address([2; 20]), 5),
        Step::buy_ticket(tickets, BUYER, Name::new("gala"), 1, 1),
    ];
    let plain = Bundle { network: network.name, steps, expires_at: 1, salt: Salt::default() };
    plain.with_reference(&reference.parse().unwrap(), &network).unwrap()
}

#[test]
fn the_text_alone_says_which_ledger_keeps_it() {
    let mut network = network();
    let [first, second] = [0, 1].map(|place| network.ledgers[place].name);
    let keeper = |text: &str, network: &_| text.parse::<Reference>()?.keeper(network);
    assert_eq!(keeper("Order/17@shop", &network), Ok(first));
    assert_eq!(keeper(&format!("@{second}/17"), &network), Ok(second));
    for text in ["", "two words", "é", &"x".repeat(101)] {
        assert_eq!(keeper(text, &network), Err(BadReference::Text));
    }
    for text in ["@17", "@/17", "@Shop/17"] {
        assert_eq!(keeper(text, &network), Err(BadReference::Prefix));
    }
    network.ledgers[0].kind = kind::EVM;
    assert_eq!(keeper("17", &network), Ok(second));
    network.ledgers.truncate(1);
    assert_eq!(keeper("17", &network), Err(BadReference::NoKeeper));
}

#[test]
fn it_is_the_first_step_of_several_on_its_keeper() {
    assert_eq!(order("17").check_form(&network()), Ok(()));
    let mistakes: [fn(&mut Vec<Step>); 5] = [
        |steps| steps[0].ledger = steps[2].ledger,
        |steps| steps[0].amount = 1,
        |steps| steps[0].data = vec![0xff].into(),
        |steps| steps.truncate(1),
        |steps| steps.push(steps[0].clone()),
    ];
    for mistake in mistakes {
        let mut bundle = order("17");
        mistake(&mut bundle.steps);
        assert!(matches!(bundle.check_form(&network()), Err(Refusal::InvalidStep { .. })), "{bundle:?}");
    }
}

#[test]
fn the_longest_fits_in_one_unit_of_weight() {
    let reference = "x".repeat(Reference::MAX_BYTES).parse().unwrap();
    let step = Step::reference(Name::new(&"x".repeat(23)), BUYER, &reference);
    assert_eq!(step.weight(), 1);
    assert!(wire::encode(&(step, sb_protocol::Signature::default())).len() <= BYTES_PER_WEIGHT);
}
