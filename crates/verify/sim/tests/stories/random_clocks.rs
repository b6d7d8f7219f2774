//! Steps of the clocks at random, while the same transactions are sent again, cancelled and asked about.

use sb_client::{
    ApiError,
    api::{Cancel, GetStatuses, SendBundle},
};
use sb_protocol::{Address, BundleId, Name, Network, NodeId, Refusal, SignedBundle, Status, Step};
use sb_replica::{Operation, Standing};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, THREE_LEDGERS, TICKETS,
    chance::Dice,
    clocks::{HOUR_MS, pay_on},
    genesis,
    machines::nodes,
    tell_all,
};

const ALL: [Name; 5] = [CASH, FEES, TICKETS, BUILDER, NodeId::GATEWAYS];

struct Payment {
    id: BundleId,
    signed: SignedBundle,
    /// No other payment goes to it.
    payee: Address,
    is_acknowledged: bool,
    outcome: Option<Status>,
}

impl Payment {
    /// From a wallet whose clock is `ahead_ms` ahead.
    fn new(story: &mut Story, dice: &mut Dice, number: u64, ahead_ms: i64) -> Self {
        let (payer, payee) = (Story::user(1), Story::user(1000 + number).address());
        let ledgers = dice.pick(&[&[CASH][..], &[CASH, FEES]]);
        let steps = ledgers.iter().map(|&it| Step::transfer(it, payer.address(), payee, 1)).collect();
        let mut bundle = story.sign(&payer, dice.pick(&[3, 10, 40, 300]), steps).bundle;
        bundle.expires_at = bundle.expires_at.saturating_add_signed((ahead_ms / 1000) as i32);
        let id = bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
        Self { id, signed: payer.sign(bundle), payee, is_acknowledged: false, outcome: None }
    }

    fn send(&mut self, story: &mut Story, may_be_pruned: bool) {
        let call = story.begin(0, SendBundle { bundle: self.signed.clone().into() });
        story.wait_ms(100);
        match story.answer_so_far::<SendBundle>(call) {
            Some(Ok(_)) => self.is_acknowledged = true,
            Some(Err(ApiError::Refused(refusal @ (Refusal::Expired | Refusal::LivesTooLong)))) => {
                assert!(!self.is_acknowledged || may_be_pruned, "{} was saved, and is {refusal:?}", self.id)
            }
            _ => {}
        }
    }

    fn hear(&mut self, status: Status) {
        match status {
            Status::Applied { .. } | Status::Failed(_) | Status::Never => {
                assert_eq!(*self.outcome.get_or_insert(status), status, "the outcome of {}", self.id)
            }
            Status::Pending(_) => assert_eq!(self.outcome, None, "{} is pending again", self.id),
            Status::Unknown => {
                assert!(!self.is_acknowledged, "{} is unknown, after {:?}", self.id, self.outcome)
            }
            Status::Pruned => {}
        }
    }
}

fn ask_about(story: &mut Story, payments: &mut [Payment]) {
    let call = story.begin(0, GetStatuses { ids: payments.iter().map(|it| it.id).collect() });
    story.wait_ms(100);
    let items = story.answer_so_far::<GetStatuses>(call).into_iter().flatten().flatten();
    for (payment, item) in payments.iter_mut().zip(items) {
        item.0.into_iter().for_each(|report| payment.hear(report.status));
    }
}

#[test]
fn no_steps_of_the_clocks_change_an_outcome_or_land_anything_twice() {
    tell_all(0..3, |seed| {
        let dice = &mut Dice(seed);
        let retention_s = dice.pick(&[None, Some(8)]);
        let network = Network { retention_s, ..Story::network(&THREE_LEDGERS) };
        let mut story = Story::start(seed, network, genesis(2, 100_000));
        let nodes = nodes(&story, &ALL);
        let (mut errors_ms, mut payments) = (vec![0; nodes.len()], Vec::new());
        for _ in 0..5 {
            let error_ms = dice.pick(&[0, 3000, 15_000, 100_000, 700_000, HOUR_MS]) * dice.pick(&[1, -1]);
            let (are_all, is_rebooted) = (dice.below(2) == 0, dice.below(2) == 0);
            let groups = Vec::from_iter(ALL.into_iter().filter(|_| are_all || dice.below(2) == 0));
            let spared = dice.below(6) as u16;
            for (&id, old_ms) in nodes.iter().zip(&mut errors_ms) {
                if groups.contains(&id.group) && (id.is_gateway() || id.number != spared) {
                    story.move_clock(id, error_ms - std::mem::replace(old_ms, error_ms));
                    if is_rebooted {
                        story.kill(id);
                        story.boot(id);
                    }
                }
            }
            let is_cut = dice.below(3) == 0;
            story.lose(move |_, from, to, _| is_cut && (from.group, to.group) == (BUILDER, FEES));
            for _ in 0..dice.pick(&[5, 16, 24]) {
                let ahead_ms = if dice.below(2) == 0 { 0 } else { dice.pick(&errors_ms) };
                payments.push(Payment::new(&mut story, dice, payments.len() as u64, ahead_ms));
                let count = payments.len();
                for number in
                    [count - 1, dice.below(count as u64) as usize, dice.below(count as u64) as usize]
                {
                    if dice.below(5) > 0 {
                        payments[number].send(&mut story, retention_s.is_some());
                    }
                }
                match dice.below(12) {
                    0 => {
                        let id = dice.pick(&nodes);
                        story.kill(id);
                        story.boot(id);
                    }
                    1 => _ = story.operate(dice.pick(&nodes[..12]), Operation::HandOver(None)),
                    2 | 3 => {
                        let id = payments[dice.below(count as u64) as usize].id;
                        let cancellation = Story::user(1).cancel(Story::network(&THREE_LEDGERS).name, id);
                        story.begin(0, Cancel { cancellation });
                    }
                    _ => {}
                }
                ask_about(&mut story, &mut payments);
                story.wait_ms(dice.below(1500));
            }
        }
        story.heal();
        nodes.iter().zip(errors_ms).for_each(|(&id, error_ms)| story.move_clock(id, -error_ms));
        story.wait_ms(30_000);
        let good = [&[CASH][..], &[CASH, FEES]].map(|ledgers| pay_on(&mut story, ledgers, 10));
        let ids = story.send_all(&good);
        story.wait_ms(3000);
        assert_eq!(story.tally(&ids), [("applied", 2)].into());

        payments.iter_mut().for_each(|it| it.send(&mut story, retention_s.is_some()));
        story.wait_ms(3000);
        ask_about(&mut story, &mut payments);
        for Payment { id, signed, payee, outcome, .. } in payments {
            for ledger in signed.bundle.ledgers() {
                let paid = story.balance(ledger, payee).expect("no hold stays");
                let is_applied = outcome.map(|it| matches!(it, Status::Applied { .. }));
                assert!(paid <= 1 && paid == story.balance(CASH, payee).unwrap(), "{id} has paid {paid}");
                assert!(
                    is_applied.is_none_or(|it| it == (paid == 1)),
                    "{id} has paid {paid}, and is {outcome:?}"
                );
            }
        }
        for id in nodes.into_iter().filter(|id| !id.is_gateway()) {
            assert_eq!(story.replica(id).unwrap().standing, Standing::Good);
        }
    });
}
