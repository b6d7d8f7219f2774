//! Builder groups go back to backups of any age, again and again, while ledgers are down or cut off. The operator vouches
//! for them, and overrides one that stops. `STORY_SEEDS=0..300` tells more of these stories.

use sb_client::api::{GetStatuses, SendBundle};
use sb_host::MemoryDisk;
use sb_protocol::{BundleId, Name, Network, Status, Step};
use sb_replica::Operation;
use sb_sim::Story;

use crate::{
    BUILDER, GATEWAYS, PAYMENTS,
    chance::{Dice, marker},
    is_certificate,
    machines::{boot, kill},
    messages::{is_vote, is_witness_message},
    tell_all,
};

struct Run {
    story: Story,
    dice: Dice,
    network: Network,
    ledgers: Vec<Name>,
    /// Each bundle, its ledgers, and whether it was told as failed or unknown after the last restart.
    sent: Vec<(BundleId, Vec<Name>, bool)>,
}

impl Run {
    fn some_ledgers(&mut self, one_in: u64) -> Vec<Name> {
        self.ledgers.clone().into_iter().filter(|_| self.dice.below(one_in) == 0).collect()
    }

    /// Half of the payers have only what others give them, so links have chains.
    fn trade(&mut self, for_ms: u64) {
        let end_ms = self.story.now_ms() + for_ms;
        while self.story.now_ms() < end_ms {
            let [payer, payee] = [(); 2].map(|()| Story::user(1 + self.dice.below(8)));
            let (from, first) = (payer.address(), self.dice.below(4) as usize);
            let ledgers = [first, (first + 1 + self.dice.below(3) as usize) % 4].map(|it| self.ledgers[it]);
            let mut steps = Vec::from(ledgers.map(|it| Step::transfer(it, from, marker(self.sent.len()), 1)));
            let gifts = ledgers.map(|ledger| Step::transfer(ledger, from, payee.address(), 2));
            steps.extend(gifts.into_iter().filter(|it| it.to != from));
            let signed = self.story.sign(&payer, 3 + self.dice.below(20) as u32, steps);
            self.sent.push((signed.bundle.id(&self.network).unwrap(), ledgers.into(), false));
            self.story.begin(0, SendBundle { bundle: signed.into() });
            self.story.wait_ms(1 + self.dice.below(200));
        }
    }

    /// From now on, some ledgers hear nothing of the builder groups, some get no certificates and some lose their votes.
    fn cut_off(&mut self) -> Vec<Name> {
        let [apart, deaf, mute] = [3, 4, 8].map(|one_in| self.some_ledgers(one_in));
        let (unseen, is_unwitnessed) = (apart.clone(), self.dice.below(2) == 0);
        self.story.lose(move |_, from, to, message| {
            from.group == BUILDER && unseen.contains(&to.group)
                || deaf.contains(&to.group) && is_certificate(message)
                || mute.contains(&from.group) && is_vote(message)
                || is_unwitnessed && is_witness_message(message)
        });
        apart
    }

    /// With `is_old`, the group's disks go back. Without, it is a power cut.
    fn restart(&mut self, is_old: bool) {
        let (members, age_ms) = (self.story.members(BUILDER), self.dice.pick(&[0, 0, 0, 350, 900]));
        self.story.wait_until_slot_age(age_ms + self.dice.below(30));
        let backups: Vec<MemoryDisk> = members.iter().map(|&id| self.story.back_up(id)).collect();
        let apart = self.cut_off();
        let for_ms = self.dice.pick(&[0, 20, 500, 3000, 12_000]);
        self.trade(for_ms);
        let mut down = self.some_ledgers(3);
        let spares_only_the_unaware = self.dice.below(2) == 0;
        down.extend(self.ledgers.iter().filter(|it| spares_only_the_unaware && !apart.contains(it)));
        kill(&mut self.story, &[&[BUILDER, GATEWAYS], &down[..]].concat());
        self.story.wait_ms(100);
        for (&id, disk) in members.iter().zip(&backups).filter(|_| is_old) {
            self.story.swap_disk(id, disk);
        }
        boot(&mut self.story, &[BUILDER, GATEWAYS]);
        self.cut_off();
        self.story.wait_ms(1000);
        members.iter().for_each(|&id| _ = self.story.operate(id, Operation::Vouch));
        let for_ms = self.dice.pick(&[100, 700, 4000, 30_000]);
        self.trade(for_ms);
        let back = self.some_ledgers(2);
        boot(&mut self.story, &back);
        self.trade(3000);
    }

    fn note_statuses(&mut self) {
        for chunk in self.sent.chunks_mut(200) {
            let call = self.story.begin(0, GetStatuses { ids: chunk.iter().map(|it| it.0).collect() });
            self.story.wait_ms(100);
            let items = self.story.answer_so_far::<GetStatuses>(call).into_iter().flatten().flatten();
            for (sent, item) in chunk.iter_mut().zip(items) {
                sent.2 = matches!(
                    item.0.map(|it| it.status),
                    Ok(Status::Failed(_) | Status::Unknown | Status::Never)
                );
            }
        }
    }
}

fn tell(seed: u64) {
    let (mut dice, mut network) =
        (Dice(seed), Story::network(&[0, 1, 2, 3].map(|number| (PAYMENTS, number))));
    network.retention_s = dice.pick(&[None, Some(3), Some(15)]);
    network.builders[0].members = (0..dice.pick(&[1, 3, 3, 5])).collect();
    let ledgers: Vec<_> = network.ledgers.iter().map(|it| it.name).collect();
    let story = Story::start(seed, network.clone(), Story::genesis(5, 10_000));
    let mut run = Run { story, dice, network, ledgers: ledgers.clone(), sent: Vec::new() };
    run.trade(3000);
    let mut has_gone_back = false;
    for _ in 0..1 + run.dice.below(3) {
        let is_old = !seed.is_multiple_of(3) && run.dice.below(4) > 0;
        has_gone_back |= is_old;
        run.restart(is_old);
    }
    run.story.wait_ms(1500);
    run.note_statuses();

    run.story.heal();
    boot(&mut run.story, &ledgers);
    run.story.wait_ms(8000);
    let members = run.story.members(BUILDER);
    if members.iter().any(|&id| run.story.replica(id).unwrap().stoppage.is_some()) {
        assert!(has_gone_back, "intact disks have stopped");
        members[1..].iter().for_each(|&id| run.story.kill(id));
        run.story.wait_ms(3000);
        run.story.begin_recovery(members[0]);
    }
    run.story.wait_ms(70_000);
    let Run { mut story, sent, .. } = run;
    for (number, (id, ledgers, was_denied)) in sent.into_iter().enumerate() {
        let paid = ledgers.iter().map(|&it| story.balance(it, marker(number)).expect("no hold stays"));
        let (paid, status) = (paid.collect::<Vec<_>>(), story.status(id));
        let has_landed = paid == [1, 1];
        assert!(has_landed || paid == [0, 0], "{number} is half applied");
        assert!(!has_landed || !was_denied, "{number} has landed, and was told as failed or unknown");
        let is_applied = matches!(status, Status::Applied { .. });
        assert!(
            status == Status::Pruned || has_landed == is_applied,
            "{number} has paid {paid:?}, and is {status:?}"
        );
        assert!(!matches!(status, Status::Pending(_)), "{number} stays pending");
    }
}

#[test]
fn after_random_restarts_on_backups_each_bundle_is_whole_and_reads_as_it_has_ended() {
    tell_all(0..6, tell);
}
