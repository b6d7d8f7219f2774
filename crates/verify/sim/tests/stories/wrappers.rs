//! The audit's view of an Ethereum transaction that lands in a wrapper which no client has sent.

use sb_protocol::{SignedBundle, action::kind::EVM};
use sb_sim::{Auditor, RawCall, Story};

use crate::{CASH, SHOP, THREE_LEDGERS, chance::tell_each};

#[test]
fn the_audit_accepts_a_new_wrapper_only_from_a_liar_and_of_the_same_transaction() {
    let cases = [(true, (1, 0), true), (false, (1, 0), false), (true, (1, 1), false), (true, (0, 0), false)];
    tell_each(cases, |(has_lying_gateway, landed, is_accepted)| {
        let mut network = Story::network(&THREE_LEDGERS[..1]);
        network.ledgers[0].kind = EVM;
        let (name, mut auditor) = (network.name, Auditor::default());
        let mut story = Story::start(0, network, Story::genesis(2, 1));
        let [unsent, sent] = [landed, (1, 0)].map(|(user, input)| {
            let (user, call) = (Story::user(user), RawCall { nonce: 0, to: Some(SHOP), input: vec![input] });
            let signed = story.sign(&user, 60, vec![call.sign(&user, name, CASH)]);
            SignedBundle { signatures: Default::default(), ..signed }
        });
        story.wait_until_slot_age(500);
        let id = story.send(&unsent).unwrap();
        let own = auditor.send(&mut story, sent);
        story.wait_ms(2000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into());
        auditor.ask_status(&mut story, own);
        auditor.has_lying_gateway = has_lying_gateway;
        let breaches = auditor.check(&mut story);
        let is_unsent = breaches.iter().any(|it| it.detail.contains("nobody sent it"));
        assert_eq!((breaches.is_empty(), is_unsent), (is_accepted, !is_accepted), "{breaches:?}");
    });
}
