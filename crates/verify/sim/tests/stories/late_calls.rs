//! A builder group goes back to backups. What its forgotten leader sent arrives late, in any order, while the ledgers
//! fail over. `STORY_SEEDS=0..300` tells more of these stories.

use std::{cell::RefCell, rc::Rc};

use sb_group::Message;
use sb_protocol::{BundleId, Name, NodeId, Status, Step};
use sb_sim::Story;

use self::Event::{Failover, Late, Question, Single};
use crate::{
    BUILDER, CASH, FEES, GATEWAYS, PAYMENTS,
    chance::{Dice, marker},
    is_certificate, is_offer,
    messages::{is_vote, is_witness_message},
    tell_all,
};

const LEDGERS: [Name; 3] = [CASH, FEES, Name::new("payments-2")];

#[derive(Default)]
struct Wires {
    /// All that the builder group has sent to ledgers since it was switched on.
    kept: Option<Vec<(NodeId, NodeId, Message)>>,
    /// The ledgers whose votes are lost.
    mute: Vec<Name>,
    /// Those that hear only pings, and the offers that are kept.
    deaf: Vec<Name>,
    /// Whether those hear the questions to its witnesses too.
    are_asked: bool,
}

/// What happens next to the ledger that the restarted group cannot reach.
#[derive(Clone, Copy)]
enum Event {
    /// These messages of the forgotten leader arrive.
    Late(fn(Option<&Message>) -> bool),
    Question,
    Single,
    Failover,
}

fn some_ledgers(dice: &mut Dice, percent: u64) -> Vec<Name> {
    LEDGERS.into_iter().filter(|_| dice.below(100) < percent).collect()
}

fn connect(story: &mut Story, wires: &Rc<RefCell<Wires>>) {
    let wires = wires.clone();
    story.lose(move |_, from, to, message| {
        let Wires { kept, mute, deaf, are_asked } = &mut *wires.borrow_mut();
        let is_news = from.group == BUILDER && !matches!(message, None | Some(Message::Ping { .. }));
        if let Some(kept) = kept.as_mut().filter(|_| is_news && LEDGERS.contains(&to.group)) {
            kept.extend(message.map(|it| (from, to, it.clone())));
        }
        let gets_through = kept.is_some() && is_offer(message) || *are_asked && is_witness_message(message);
        is_news && deaf.contains(&to.group) && !gets_through || mute.contains(&from.group) && is_vote(message)
    });
}

fn tell(seed: u64) {
    let (dice, network) = (&mut Dice(seed), Story::network(&[0, 1, 2].map(|number| (PAYMENTS, number))));
    let mut story = Story::start(seed, network, Story::genesis(5, 10_000));
    let (payer, members, wires) = (Story::user(1), story.members(BUILDER), Rc::<RefCell<Wires>>::default());
    story.wait_until_slot_age(500);
    story.close_slot();
    let pairs = [[0, 1], [1, 2], [0, 2]].map(|pair| pair.map(|it| LEDGERS[it]));
    let mut ids: Vec<BundleId> = Vec::new();
    for (number, pair) in pairs.iter().enumerate() {
        let steps = pair.map(|ledger| Step::transfer(ledger, payer.address(), marker(number), 1));
        let bundle = story.sign(&payer, 20, steps.into());
        ids.push(story.send(&bundle).unwrap());
    }

    *wires.borrow_mut() =
        Wires { kept: Some(Vec::new()), mute: vec![dice.pick(&LEDGERS)], ..Wires::default() };
    connect(&mut story, &wires);
    story.wait_until_slot_age(dice.pick(&[0, 5, 100, 100, 100]));
    let backups: Vec<_> = members.iter().map(|&id| story.back_up(id)).collect();
    (wires.borrow_mut().mute, wires.borrow_mut().deaf) = (some_ledgers(dice, 10), some_ledgers(dice, 95));
    for _ in 0..dice.pick(&[0, 0, 1, 2]) {
        let leader = story.leader(BUILDER);
        story.make_leader(NodeId { number: (leader.number + 1) % 3, ..leader });
    }
    story.wait_until_slot_age(750);
    let restarted = [members.clone(), story.members(GATEWAYS)].concat();
    restarted.iter().for_each(|&id| story.kill(id));
    story.wait_ms(100);
    members.iter().zip(&backups).for_each(|(&id, disk)| drop(story.swap_disk(id, disk)));
    let late = wires.borrow_mut().kept.take().unwrap();
    let target = dice.pick(&LEDGERS);
    wires.borrow_mut().mute = some_ledgers(dice, 20);
    wires.borrow_mut().deaf = [some_ledgers(dice, 10), vec![target]].concat();
    restarted.iter().for_each(|&id| story.boot(id));
    story.wait_ms(2000 + dice.below(2000));

    let mut plan = [Late(is_offer), Question, Single, Failover, Late(is_certificate)].to_vec();
    for _ in 0..dice.below(5) {
        let event =
            dice.pick(&[Late(is_offer), Late(is_certificate), Late(|_| true), Question, Single, Failover]);
        plan.insert(dice.below(plan.len() as u64 + 1) as usize, event);
    }
    for event in plan {
        let leader = story.leader(target);
        match event {
            Late(is_chosen) => {
                story.heal();
                for (from, to, message) in &late {
                    if to.group == target && is_chosen(Some(message)) {
                        let mut message = message.clone();
                        // A copy of a call that was answered would be ignored.
                        if let Message::Call { serial, .. } = &mut message {
                            *serial += 1000 * (1 + dice.below(1000));
                        }
                        story.forge(*from, leader, &message);
                    }
                }
                connect(&mut story, &wires);
            }
            Question => {
                wires.borrow_mut().are_asked = true;
                story.wait_ms(dice.pick(&[100, 300, 1000]));
                wires.borrow_mut().are_asked = false;
            }
            Single => {
                let single = story.sign_payment(&payer, 20, &[target]);
                let _may_be_refused = story.send(&single);
                story.wait_until_slot_age(dice.pick(&[5, 20, 300]));
            }
            Failover => {
                story.kill(leader);
                story.wait_ms(dice.pick(&[300, 1000]));
                story.boot(leader);
            }
        }
        story.wait_ms(dice.pick(&[1, 10, 10, 100]));
    }
    story.wait_ms(dice.pick(&[0, 1000]));

    story.heal();
    story.wait_ms(8000);
    if members.iter().any(|&id| story.replica(id).unwrap().stoppage.is_some()) {
        members[1..].iter().for_each(|&id| story.kill(id));
        story.wait_ms(3000);
        story.begin_recovery(members[0]);
    }
    story.wait_ms(25_000);
    for (number, (id, pair)) in ids.into_iter().zip(pairs).enumerate() {
        let paid = pair.map(|it| story.balance(it, marker(number)).expect("no hold stays"));
        let status = story.status(id);
        assert_eq!(paid[0], paid[1], "{number} is half applied");
        assert!(status.is_final(), "{number} is {status:?}");
        assert_eq!(paid[0] == 1, matches!(status, Status::Applied { .. }), "{number} is {status:?}");
    }
}

#[test]
fn late_calls_of_a_forgotten_leader_split_no_bundle_however_the_ledgers_fail_over() {
    tell_all(0..8, tell);
}
