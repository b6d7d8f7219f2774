//! A builder group restarts on its own disks, sleeps or has its clocks set, again and again and mostly just after an
//! instalment, while ledgers go down and come back. `STORY_SEEDS=0..300` tells more of these stories.

use sb_client::api::{Cancel, GetPart, GetSettledCertificate, GetStatuses, SendBundle};
use sb_host::{MemoryDisk, Point};
use sb_protocol::{BundleId, Decision, Name, Network, PartStatus, SignedBundle, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, PAYMENTS,
    chance::{Dice, marker},
    is_certificate, is_offer,
    machines::{boot, kill},
    tell_all,
};

struct Sent {
    id: BundleId,
    payer: u64,
    signed: SignedBundle,
    ledgers: [Name; 2],
    /// Each different status that was told, but for pending and pruned.
    told: Vec<Status>,
}

struct Run {
    story: Story,
    dice: Dice,
    network: Network,
    ledgers: Vec<Name>,
    sent: Vec<Sent>,
}

impl Run {
    fn start(seed: u64) -> Self {
        let (mut dice, mut network) = (Dice(seed), Story::network(&[0, 1, 2, 3].map(|it| (PAYMENTS, it))));
        network.retention_s = dice.pick(&[None, None, Some(3)]);
        network.builders[0].members = (0..dice.pick(&[1, 3, 3, 5])).collect();
        let ledgers = network.ledgers.iter().map(|it| it.name).collect();
        let story = Story::start(seed, network.clone(), Story::genesis(5, 10_000));
        Self { story, dice, network, ledgers, sent: Vec::new() }
    }

    /// If it `has_gifts`, payers that have nothing get something to spend, so links have chains.
    fn trade(&mut self, for_ms: u64, has_gifts: bool) {
        let end_ms = self.story.now_ms() + for_ms;
        while self.story.now_ms() < end_ms {
            let [payer, payee] = [(); 2].map(|()| 1 + self.dice.below(if has_gifts { 8 } else { 4 }));
            let (wallet, first) = (Story::user(payer), self.dice.below(4) as usize);
            let ledgers = [first, (first + 1 + self.dice.below(3) as usize) % 4].map(|it| self.ledgers[it]);
            let pay = |to, amount| ledgers.map(|it| Step::transfer(it, wallet.address(), to, amount));
            let mut steps = Vec::from(pay(marker(self.sent.len()), 1));
            if has_gifts && payer != payee {
                steps.extend(pay(Story::user(payee).address(), 2));
            }
            let signed = self.story.sign(&wallet, 5 + self.dice.below(25) as u32, steps);
            self.story.begin(0, SendBundle { bundle: signed.clone().into() });
            let id = signed.bundle.id(&self.network).unwrap();
            self.sent.push(Sent { id, payer, signed, ledgers, told: Vec::new() });
            self.story.wait_ms(1 + self.dice.below(120));
        }
    }

    fn note_statuses(&mut self) {
        for chunk in self.sent.chunks_mut(200) {
            let call = self.story.begin(0, GetStatuses { ids: chunk.iter().map(|it| it.id).collect() });
            self.story.wait_ms(60);
            let items = self.story.answer_so_far::<GetStatuses>(call).into_iter().flatten().flatten();
            for (sent, status) in chunk.iter_mut().zip(items.map(|it| it.0.map(|it| it.status))) {
                if let Ok(status @ (Status::Applied { .. } | Status::Failed(_))) = status
                    && !sent.told.contains(&status)
                {
                    sent.told.push(status);
                }
            }
        }
    }

    /// One ledger gets no offers and another no certificates, until just after an instalment. Returns those two.
    fn decide_a_link_in_part(&mut self, has_gifts: bool) -> [Name; 2] {
        let [late, deaf] = [(); 2].map(|()| self.dice.pick(&self.ledgers));
        self.story.wait_until_slot_age(100);
        self.story.close_slot();
        self.trade(800, has_gifts);
        self.story.lose(move |_, _, to, message| {
            to.group == late && is_offer(message) || to.group == deaf && is_certificate(message)
        });
        let (before, until_ms) = (self.story.times_reached(Point::Instalment), self.story.now_ms() + 1000);
        while self.story.times_reached(Point::Instalment) == before && self.story.now_ms() < until_ms {
            self.story.wait_ms(1);
        }
        self.story.wait_ms(self.dice.pick(&[0, 0, 3, 20, 200]));
        [late, deaf]
    }

    fn upset_the_builder(&mut self) {
        let mut members = self.story.members(BUILDER);
        let count = members.len();
        members.rotate_left(self.dice.below(count as u64) as usize);
        members.truncate(self.dice.pick(&[count, count, count / 2 + 1]));
        match self.dice.below(4) {
            0 => members.iter().for_each(|&id| self.story.move_clock(id, 2100)),
            1 => {
                members.iter().for_each(|&id| self.story.stall_for(id, 1, 2500));
                self.story.wait_ms(2500);
            }
            _ => {
                members.iter().for_each(|&id| self.story.kill(id));
                self.story.wait_ms(100);
                members.iter().for_each(|&id| self.story.boot(id));
            }
        }
    }

    fn have_ordinary_faults(&mut self) {
        let has_gifts = self.dice.below(2) == 0;
        for _ in 0..1 + self.dice.below(4) {
            let [late, deaf] = self.decide_a_link_in_part(has_gifts);
            let down = self.dice.pick(&[&[deaf][..], &[deaf], &[late], &[late, deaf], &[]]).to_vec();
            kill(&mut self.story, &down);
            for _ in 0..self.dice.pick(&[1, 1, 2, 3]) {
                self.upset_the_builder();
                self.story.heal();
                let for_ms = self.dice.pick(&[50, 400, 900, 2500]);
                self.trade(for_ms, has_gifts);
                self.note_statuses();
            }
            let back: Vec<_> = self.ledgers.clone().into_iter().filter(|_| self.dice.below(2) == 0).collect();
            boot(&mut self.story, &back);
            self.story.wait_ms(self.dice.pick(&[0, 700, 3000]));
        }
    }

    /// The ledgers that are down stay so for a while, and clients send their bundles again or cancel them.
    fn override_on(&mut self, backup: &MemoryDisk) {
        let (survivor, silent) = (self.story.members(BUILDER)[0], self.dice.pick(&self.ledgers));
        kill(&mut self.story, &[BUILDER, silent]);
        self.story.wait_ms(100);
        self.story.swap_disk(survivor, backup);
        self.story.boot(survivor);
        self.story.wait_ms(3000);
        self.story.begin_recovery(survivor);
        for _ in 0..6 {
            for Sent { id, payer, signed, .. } in &self.sent {
                match self.dice.below(6) {
                    0 | 1 => _ = self.story.begin(0, SendBundle { bundle: signed.clone().into() }),
                    2 => {
                        let cancellation = Story::user(*payer).cancel(self.network.name, *id);
                        self.story.begin(0, Cancel { cancellation });
                    }
                    _ => {}
                }
            }
            self.story.wait_ms(self.dice.pick(&[5, 100, 1000, 8000]));
            self.note_statuses();
        }
    }

    fn assert_all_has_ended(mut self) {
        boot(&mut self.story, &self.ledgers);
        self.story.wait_ms(35_000);
        self.note_statuses();
        let Self { mut story, sent, network, ledgers, .. } = self;
        for (number, Sent { id, ledgers, told, .. }) in sent.into_iter().enumerate() {
            let paid = ledgers.map(|it| story.balance(it, marker(number)).expect("no hold stays"));
            assert_eq!(paid[0], paid[1], "{number} is half applied");
            let (has_landed, status) = (paid[0] == 1, story.status(id));
            let is_true = |it: &Status| matches!(it, Status::Applied { .. }) == has_landed;
            assert!(told.iter().all(is_true), "{number} has paid {paid:?}, and was told as {told:?}");
            assert!(status == Status::Pruned || is_true(&status), "{number} has paid {paid:?}: {status:?}");
            assert!(!matches!(status, Status::Pending(_)), "{number} stays pending");
            assert!(told.len() <= 1, "{number} was told as {told:?}");
            for ledger in ledgers.into_iter().filter(|_| has_landed && network.retention_s.is_none()) {
                let Ok(PartStatus::Included { height }) = story.ask(0, GetPart { ledger, id }) else {
                    panic!("{number} has no part on {ledger}");
                };
                let query = |disowned| GetSettledCertificate { group: BUILDER, height, ledger, disowned };
                let certificate = story.ask(0, query(false)).unwrap();
                assert!(certificate.parts.contains(&(id, Decision::Committed)), "{number} has no proof");
                assert!(story.ask(0, query(true)).is_err(), "{number} was disowned");
            }
        }
        let payer = Story::user(1);
        let steps = ledgers.iter().map(|&it| Step::transfer(it, payer.address(), marker(0), 1)).collect();
        let signed = story.sign(&payer, 20, steps);
        let id = story.send(&signed).unwrap();
        story.wait_ms(2000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    }
}

#[test]
fn after_random_restarts_in_mid_link_each_bundle_ends_whole_and_has_its_proof() {
    tell_all(0..4, |seed| {
        let mut run = Run::start(seed);
        run.have_ordinary_faults();
        run.assert_all_has_ended();
    });
}

#[test]
fn an_override_after_random_restarts_splits_no_bundle_and_fails_none_that_has_landed() {
    tell_all(0..4, |seed| {
        let mut run = Run::start(seed);
        run.trade(1500, false);
        let backup = run.story.back_up(run.story.members(BUILDER)[0]);
        run.have_ordinary_faults();
        run.override_on(&backup);
        run.assert_all_has_ended();
    });
}
