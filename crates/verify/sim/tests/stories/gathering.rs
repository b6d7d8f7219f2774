//! What keeps the cost of a transaction down: hints, and few large messages.

use std::{cell::RefCell, rc::Rc};

use sb_client::api::SendBundles;
use sb_group::{Message, Request};
use sb_protocol::{Address, Name, Status, Step, action::kind::PAYMENTS};
use sb_sim::Story;

const CASH: Name = Name::new("payments-0");
const FEES: Name = Name::new("payments-1");

#[derive(Default)]
struct Seen {
    stage_calls: usize,
    save_calls: usize,
    staged: usize,
    without_true_hints: usize,
}

impl Seen {
    fn note(&mut self, request: &Request) {
        match request {
            Request::Stage { bundles, .. } => {
                self.stage_calls += 1;
                self.staged += bundles.len();
                self.without_true_hints +=
                    bundles.iter().filter(|&it| it.clone().with_hints() != *it).count();
            }
            Request::Save { .. } => self.save_calls += 1,
            _ => {}
        }
    }
}

fn watch_calls_to_cash(story: &mut Story) -> Rc<RefCell<Seen>> {
    let seen = Rc::new(RefCell::new(Seen::default()));
    let noted = seen.clone();
    story.lose(move |_, _, to, message| {
        if let Some(Message::Call { request, .. }) = message.filter(|_| to.group == CASH) {
            noted.borrow_mut().note(request);
        }
        false
    });
    seen
}

/// For two slots, a single and a bundle come every 2 ms.
#[test]
fn a_ledger_gets_few_calls_and_every_staged_bundle_has_its_hints() {
    let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
    let mut story = Story::start(0, network.clone(), Story::genesis(2, 10_000));
    story.wait_ms(2000);
    let seen = watch_calls_to_cash(&mut story);
    let (alice, mut ids) = (Story::user(1), Vec::new());
    let pay = |ledger| Step::transfer(ledger, alice.address(), Address([7; 20]), 1);
    for _ in 0..1000 {
        for steps in [vec![pay(CASH)], vec![pay(CASH), pay(FEES)]] {
            let signed = story.sign(&alice, 60, steps);
            ids.push(signed.bundle.id(&network).unwrap());
            story.begin(0, SendBundles { bundles: vec![signed.into()], notify: None });
        }
        story.wait_ms(2);
    }
    story.wait_ms(1200);

    assert!(ids.iter().step_by(37).all(|&id| matches!(story.status(id), Status::Applied { .. })));
    let Seen { stage_calls, save_calls, staged, without_true_hints } = *seen.borrow();
    assert_eq!((staged, without_true_hints), (1000, 0));
    // A call every 16 ms, and more near each slot's end, would make about 160 of each.
    // With rounds, each of those has a call too.
    let most_to_stage = 70 + if story.has_rounds() { 2000 / Story::ROUND_MS as usize + 10 } else { 0 };
    assert!(
        stage_calls <= most_to_stage && save_calls <= 80,
        "{stage_calls} calls to stage, and {save_calls} to save"
    );
}

#[test]
fn followers_that_check_for_their_leader_give_it_the_hints() {
    let mut story = Story::start(0, Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]), Story::genesis(2, 100));
    let (leader, alice) = (story.leader(Name::new("builder-0")), Story::user(1));
    story.starve_checks(leader, 60_000);
    let seen = watch_calls_to_cash(&mut story);
    let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, alice.address(), Address([7; 20]), 1));
    let bundles = Vec::from_iter((0..20).map(|_| story.sign(&alice, 30, steps.to_vec())));
    let ids = story.send_all(&bundles);
    story.wait_ms(2500);

    assert!(ids.iter().all(|&id| matches!(story.status(id), Status::Applied { .. })));
    assert_eq!(story.leader(leader.group), leader);
    assert_eq!((ids.len(), seen.borrow().staged, seen.borrow().without_true_hints), (20, 20, 0));
}
