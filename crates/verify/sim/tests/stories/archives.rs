//! The archives fail while their groups run on. `struck_archives` has them fail together with a group.

use std::{cell::Cell, collections::BTreeMap, rc::Rc};

use sb_archive::{GroupStatus, message::PeerMessage};
use sb_client::api::{GetBlock, GetPart, SendBundle, WaitForOutcome};
use sb_host::Bytes;
use sb_protocol::{ArchiveSet, Block, BundleId, Hash, Name, Network, NodeId, PartStatus, Status, Step, wire};
use sb_replica::{
    Operation, Protection, Transfer,
    archive::{FromArchive, Holding, Report, ToArchive},
};
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, CASH_AND_TICKETS, FEES, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    chance::{Dice, tell_each},
    genesis,
    machines::{back_up, boot, follower, kill, kill_all_but, put_back},
};

const SINGLE_MS: u64 = 2_000;
/// Bundles land again within this long of the archives' return.
const RETURN_MS: u64 = 5_000;
const BALANCE: u64 = 1_000;

fn archive(number: u16) -> NodeId {
    NodeId { group: ARCHIVES, number }
}

/// A story in which one user pays and buys, and all that it was told has landed.
struct Shop {
    story: Story,
    landed: Vec<BundleId>,
    seats: u32,
}

impl Shop {
    fn open(seed: u64, delay_ms: u64) -> Self {
        let network = Network { delay_ms, ..Story::network(&CASH_AND_TICKETS) };
        Self::open_in(Story::start(seed, network, genesis(2, BALANCE)))
    }

    fn open_in(story: Story) -> Self {
        let mut shop = Self { story, landed: Vec::new(), seats: 0 };
        shop.story.wait_ms(2000);
        shop.buy_within(RETURN_MS);
        shop
    }

    fn purchase(&mut self, buyer: u64) -> Vec<Step> {
        self.seats += 1;
        buy_seats(Story::user(buyer).address(), CASH, self.seats, 1)
    }

    /// Sends a bundle until it is acknowledged, and waits until it has landed.
    #[track_caller]
    fn land_within(&mut self, steps: Vec<Step>, limit_ms: u64, meanwhile: impl FnOnce(&mut Story)) {
        let story = &mut self.story;
        let (signed, sent_ms) = (story.sign(&Story::user(1), 60, steps), story.now_ms());
        let id = loop {
            match story.send(&signed) {
                Ok(id) => break id,
                Err(error) => assert!(story.now_ms() < sent_ms + limit_ms, "it is still refused: {error:?}"),
            }
            story.wait_ms(100);
        };
        meanwhile(story);
        let status = story.ask(0, WaitForOutcome { id, timeout_ms: None }).unwrap().status;
        assert!(matches!(status, Status::Applied { .. }), "{status:?}");
        assert!(story.now_ms() < sent_ms + limit_ms, "it took {} ms", story.now_ms() - sent_ms);
        self.landed.push(id);
    }

    #[track_caller]
    fn pay_while(&mut self, meanwhile: impl FnOnce(&mut Story)) {
        self.land_within(vec![Step::transfer(CASH, Story::user(1).address(), SHOP, 1)], SINGLE_MS, meanwhile);
    }

    #[track_caller]
    fn pay_for(&mut self, duration_ms: u64) {
        let end_ms = self.story.now_ms() + duration_ms;
        while self.story.now_ms() < end_ms {
            self.pay_while(|_| {});
        }
    }

    #[track_caller]
    fn buy_within(&mut self, limit_ms: u64) {
        let steps = self.purchase(1);
        self.land_within(steps, limit_ms, |_| {});
    }

    /// Makes so many blocks with a part each.
    fn buy_in_each_slot(&mut self, slots: usize) {
        for _ in 0..slots {
            self.story.close_slot();
            self.buy_within(RETURN_MS);
        }
    }

    /// Singles and bundles both land as fast as ever.
    #[track_caller]
    fn trade_for(&mut self, duration_ms: u64) {
        let end_ms = self.story.now_ms() + duration_ms;
        while self.story.now_ms() < end_ms {
            self.pay_while(|_| {});
            self.buy_within(SINGLE_MS);
            // At the pace of rounds the buyer would run out of money.
            self.story.wait_until_slot_age(100);
        }
    }

    fn kept(&self, id: NodeId, group: Name) -> GroupStatus {
        self.story.archive(id).unwrap().groups[&group].clone()
    }

    /// Waits until the archive has no trouble, and has all that its groups have committed by now.
    #[track_caller]
    fn await_full(&mut self, id: NodeId) {
        for group in self.story.archive(id).unwrap().groups.into_keys() {
            let leader = self.story.leader(group);
            let commit = self.story.replica(leader).unwrap().commit_index;
            self.story.wait_for("the archive to fill", |story| {
                story
                    .archive(id)
                    .is_some_and(|it| it.troubles.is_empty() && it.groups[&group].end >= Some(commit))
            });
        }
    }

    /// Destroys every disk of both ledgers in turn, recovers them, and finds that nothing is lost.
    #[track_caller]
    fn survive_total_loss(&mut self) {
        let story = &mut self.story;
        for ledger in [CASH, TICKETS] {
            kill(story, &[ledger]);
            let members = story.members(ledger);
            members.iter().for_each(|&id| story.wipe(id));
            story.boot(members[0]);
            story.wait_ms(1000);
            story.recover(members[0]);
        }
        self.assert_nothing_is_lost();
    }

    #[track_caller]
    fn assert_nothing_is_lost(&mut self) {
        self.buy_within(RETURN_MS);
        self.story.wait_ms(2000);
        assert_eq!(self.story.tally(&self.landed), [("applied", self.landed.len())].into());
        assert_eq!(
            self.story.balance(CASH, Story::user(1).address()),
            Ok(BALANCE - self.landed.len() as u64)
        );
    }

    /// The ledgers die, and the other two archives are emptied and copy everything from `id`. Nobody can tell that
    /// `id` was up to date, so an override is refused. A restore from one of the copies then loses nothing.
    #[track_caller]
    fn survive_on(&mut self, id: NodeId) {
        self.await_full(id);
        kill(&mut self.story, &[CASH, TICKETS]);
        let others = Vec::from_iter(self.story.archives().into_iter().filter(|&it| it != id));
        for &other in &others {
            self.story.kill(other);
            self.story.wipe(other);
        }
        others.iter().for_each(|&other| self.story.boot(other));
        self.story.wait_for("the others to fill", |story| {
            others.iter().all(|&it| story.archive(it).unwrap().is_serving)
        });
        let (story, survivor) = (&mut self.story, NodeId { group: CASH, number: 0 });
        story.wipe(survivor);
        story.boot(survivor);
        story.wait_ms(1000);
        story.begin_recovery(survivor);
        let status = story.await_recovery(survivor);
        assert!(
            matches!(&status, sb_group::RecoveryStatus::Refused(why) if why.contains("restore")),
            "{status:?}"
        );
        story.restore(&[story.back_up(others[0])]).unwrap();
        self.assert_nothing_is_lost();
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Lie {
    Noise,
    LongerLog,
    OtherHash,
    LaterFence,
    NoLog,
    /// It keeps saying what it first said, which its groups did sign.
    OldTruth,
    OtherIncarnations,
    LaterFile,
    Tomorrow,
    Yesterday,
}

impl Lie {
    const ALL: [Self; 10] = [
        Self::Noise,
        Self::LongerLog,
        Self::OtherHash,
        Self::LaterFence,
        Self::NoLog,
        Self::OldTruth,
        Self::OtherIncarnations,
        Self::LaterFile,
        Self::Tomorrow,
        Self::Yesterday,
    ];

    /// From now on `liars` tell it to replicas, and to other archives too.
    fn tell(self, story: &mut Story, liars: Vec<NodeId>) {
        let (mut first, mut dice) = (BTreeMap::new(), Dice(0));
        story.lie(move |from, to, bytes| {
            let mut alter =
                |group: Name, it: &mut Holding| self.alter(it, *first.entry((from, group)).or_insert(*it));
            if !liars.contains(&from) {
                bytes
            } else if self == Self::Noise {
                Bytes::from_iter(bytes.iter().map(|&byte| if dice.below(50) == 0 { !byte } else { byte }))
            } else if let (ARCHIVES, Ok(PeerMessage::Hello(mut hello))) = (to.group, wire::decode(&bytes)) {
                hello.holdings.iter_mut().for_each(|(&group, holding)| alter(group, holding));
                wire::encode(&PeerMessage::Hello(hello)).into()
            } else if let (false, Ok(FromArchive::Report(mut report))) =
                (to.group == ARCHIVES, wire::decode(&bytes))
            {
                alter(to.group, &mut report.holding);
                self.alter_report(&mut report, &mut dice);
                wire::encode(&FromArchive::Report(report)).into()
            } else {
                bytes
            }
        });
    }

    fn alter(self, holding: &mut Holding, first: Holding) {
        match (self, &mut holding.end) {
            (Self::LongerLog, Some(signed)) => signed.end.position.index += 1_000_000,
            (Self::OtherHash, Some(signed)) => signed.end.hash = Hash([1; 32]),
            (Self::LaterFence, _) => holding.fence.generation += 1,
            (Self::NoLog, _) => *holding = Holding::NOTHING,
            (Self::OldTruth, _) => *holding = first,
            _ => {}
        }
    }

    fn alter_report(self, report: &mut Report, dice: &mut Dice) {
        const DAY_MS: u64 = 86_400_000;
        match self {
            Self::OtherIncarnations => {
                report.archives.0.values_mut().for_each(|it| *it = dice.below(u64::MAX))
            }
            Self::LaterFile => report.revision = u64::MAX,
            Self::Tomorrow => report.wall_ms += DAY_MS,
            Self::Yesterday => report.wall_ms -= DAY_MS,
            _ => {}
        }
    }
}

#[derive(Debug, Clone, Copy)]
enum Fault {
    Dead,
    Frozen,
    /// Each write takes so many milliseconds longer.
    Slow(u64),
    Full,
    CutOff,
    Lying(Lie),
}

impl Fault {
    fn set(self, story: &mut Story, struck: &[NodeId], is_on: bool) {
        for &id in struck {
            let struck = struck.to_vec();
            match self {
                Self::Dead if is_on => story.kill(id),
                Self::Dead => story.boot(id),
                Self::Frozen => story.freeze(id, is_on),
                Self::Slow(extra_ms) => story.slow_disk(id, if is_on { extra_ms } else { 0 }),
                Self::Full => story.fill_disk(id, is_on),
                Self::CutOff if is_on => {
                    story.lose(move |_, from, to, _| struck.contains(&from) || struck.contains(&to))
                }
                Self::Lying(lie) if is_on => lie.tell(story, struck),
                Self::CutOff | Self::Lying(_) => story.heal(),
            }
        }
    }

    /// Singles are in time throughout, and bundles soon after. What was told meanwhile is then archived too.
    fn strike_all(self) {
        let mut shop = Shop::open(0, 10);
        let all = shop.story.archives();
        shop.pay_while(|story| self.set(story, &all, true));
        let steps = shop.purchase(2);
        let waiting = shop.story.sign(&Story::user(2), 60, steps);
        shop.story.begin(0, SendBundle { bundle: waiting.into() });
        shop.pay_for(20_000);
        self.set(&mut shop.story, &all, false);
        shop.buy_within(RETURN_MS);
        shop.survive_total_loss();
    }

    /// Nobody notices, and the archive then catches up.
    fn strike_one(self) {
        let mut shop = Shop::open(0, 10);
        shop.pay_while(|story| self.set(story, &[archive(0)], true));
        shop.trade_for(8_000);
        self.set(&mut shop.story, &[archive(0)], false);
        shop.trade_for(2_000);
        shop.survive_on(archive(0));
    }
}

#[test]
fn singles_go_on_while_all_archives_are_dead() {
    Fault::Dead.strike_all();
}

#[test]
fn singles_go_on_while_all_archives_are_frozen() {
    Fault::Frozen.strike_all();
}

#[test]
fn singles_go_on_while_all_archives_are_slow() {
    tell_each([80, 400, 3000], |extra_ms| Fault::Slow(extra_ms).strike_all());
}

#[test]
fn singles_go_on_while_all_archives_are_full() {
    Fault::Full.strike_all();
}

#[test]
fn singles_go_on_while_all_archives_are_cut_off() {
    Fault::CutOff.strike_all();
}

#[test]
fn singles_go_on_while_all_archives_lie() {
    tell_each(Lie::ALL, |lie| Fault::Lying(lie).strike_all());
}

#[test]
fn one_archive_that_fails_delays_nothing_and_catches_up() {
    tell_each([Fault::Dead, Fault::Frozen, Fault::Slow(3000), Fault::Full, Fault::CutOff], Fault::strike_one);
}

#[test]
fn one_archive_that_lies_delays_nothing() {
    tell_each(Lie::ALL, |lie| Fault::Lying(lie).strike_one());
}

#[test]
fn one_archive_that_lies_hinders_no_failover_and_no_recovery() {
    tell_each(Lie::ALL, |lie| {
        let mut shop = Shop::open(0, 1);
        lie.tell(&mut shop.story, vec![archive(0)]);
        shop.trade_for(2_000);
        let leader = shop.story.leader(BUILDER);
        shop.story.kill(leader);
        shop.buy_within(RETURN_MS);
        shop.survive_total_loss();
    });
}

#[test]
fn a_single_is_in_time_whenever_all_archives_fail() {
    let faults = [(Fault::Dead, false), (Fault::Slow(3000), false), (Fault::Dead, true)];
    let cases =
        faults.into_iter().flat_map(|fault| (100..1000).step_by(99).map(move |age_ms| (fault, age_ms)));
    tell_each(cases, |((fault, kills_leader), age_ms)| {
        let mut shop = Shop::open(age_ms, 10);
        shop.story.wait_until_slot_age(1);
        shop.pay_while(|story| {
            story.wait_until_slot_age(age_ms);
            fault.set(story, &story.archives(), true);
            if kills_leader {
                let leader = story.leader(CASH);
                story.kill(leader);
            }
        });
        shop.pay_while(|_| {});
    });
}

/// A purchase needs a gift that is told unprotected. An override begins on the replica that has missed it.
fn override_while_a_purchase_waits_for_a_gift(shop: &mut Shop) -> (NodeId, [BundleId; 2]) {
    shop.story.kill(archive(0));
    shop.buy_within(SINGLE_MS);
    let survivor = follower(&mut shop.story, CASH);
    shop.story.lose(move |_, from, to, _| {
        [from, to].contains(&survivor) || (from.group, to.group) == (CASH, ARCHIVES)
    });
    let buyer = Story::user(9);
    shop.land_within(
        vec![Step::transfer(CASH, Story::user(1).address(), buyer.address(), 1)],
        SINGLE_MS,
        |_| {},
    );
    let (gift, steps) = (shop.landed.pop().unwrap(), shop.purchase(9));
    let story = &mut shop.story;
    let purchase = story.sign(&buyer, 60, steps);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(5000);
    assert!(matches!(story.status(id), Status::Pending(_)));

    kill_all_but(story, survivor);
    story.begin_recovery(survivor);
    (survivor, [gift, id])
}

#[test]
fn a_bundle_that_rests_on_an_unprotected_single_waits_and_lands_after_an_override() {
    let mut shop = Shop::open(0, 1);
    let (survivor, ids @ [_, id]) = override_while_a_purchase_waits_for_a_gift(&mut shop);
    shop.story.finish_recovery(survivor);
    shop.story.wait_ms(5000);
    assert_eq!(shop.story.tally(&ids), [("applied", 2)].into());
    for ledger in [CASH, TICKETS] {
        assert!(matches!(shop.story.ask(0, GetPart { ledger, id }), Ok(PartStatus::Included { .. })));
    }
}

#[test]
fn a_bundle_that_rests_on_an_unprotected_single_waits_and_is_not_split_when_that_is_lost() {
    let mut shop = Shop::open_in(Story::start_with_damaged_tails(
        0,
        Story::network(&CASH_AND_TICKETS),
        genesis(2, BALANCE),
    ));
    let (survivor, [gift, id]) = override_while_a_purchase_waits_for_a_gift(&mut shop);
    let (story, buyer) = (&mut shop.story, Story::user(9));
    story.await_recovery(survivor);
    assert!(story.operate(survivor, Operation::AcceptLoss));
    story.wait_ms(100);
    story.finish_recovery(survivor);
    story.wait_ms(5000);
    assert_eq!(story.balance(CASH, buyer.address()), Ok(0));
    assert_eq!(story.tally(&[gift, id]), [("lost", 1), ("insufficient_funds", 1)].into());
    for ledger in [CASH, TICKETS] {
        assert_eq!(story.ask(0, GetPart { ledger, id }), Ok(PartStatus::Absent));
    }
    shop.buy_within(SINGLE_MS);
}

#[test]
fn an_archive_that_is_emptied_fills_again() {
    let mut shop = Shop::open(0, 1);
    shop.story.kill(archive(1));
    shop.story.wipe(archive(1));
    shop.story.boot(archive(1));
    shop.trade_for(3_000);
    shop.survive_on(archive(1));
}

#[test]
fn an_archive_that_is_put_back_catches_up_though_the_others_have_dropped_what_it_missed() {
    let mut shop = Shop::open(0, 1);
    let (old, old_end) = (shop.story.back_up(archive(1)), shop.kept(archive(1), CASH).end);
    while [0, 2].iter().any(|&number| Some(shop.kept(archive(number), CASH).first) <= old_end) {
        assert!(shop.story.now_ms() < 200_000, "they drop nothing");
        shop.trade_for(1_000);
    }
    shop.story.kill(archive(1));
    shop.story.swap_disk(archive(1), &old);
    shop.story.boot(archive(1));
    shop.trade_for(3_000);
    shop.survive_on(archive(1));
}

#[test]
fn a_replacement_fills_while_the_old_archive_runs_on_and_another_has_missed_the_change() {
    let mut shop = Shop::open(0, 1);
    shop.story.kill(archive(2));
    shop.story.revise_archives(|sets| sets.0[0].members = vec![0, 2, 3]);
    shop.story.boot(archive(2));
    shop.buy_within(RETURN_MS);
    shop.trade_for(3_000);
    shop.survive_on(archive(3));
}

#[test]
fn a_restarted_archive_waits_for_a_dead_one_until_the_operator_vouches() {
    let mut shop = Shop::open(0, 1);
    [0, 1].into_iter().for_each(|number| shop.story.kill(archive(number)));
    shop.story.boot(archive(1));
    shop.pay_for(5_000);
    let (status, leader) = (shop.story.archive(archive(1)).unwrap(), shop.story.leader(CASH));
    assert_eq!((status.is_serving, status.silent_peers, status.troubles.len()), (false, vec![0], 1));
    assert_eq!(shop.story.replica(leader).unwrap().protection, Protection::Unprotected);
    assert!(shop.story.operate(archive(1), Operation::Vouch));
    shop.buy_within(RETURN_MS);
    shop.survive_total_loss();
}

#[test]
fn a_paused_archive_goes_on_without_a_dead_one() {
    let mut shop = Shop::open(0, 1);
    shop.story.kill(archive(0));
    shop.story.pause(archive(1), 5_000);
    shop.buy_within(RETURN_MS);
}

#[test]
fn groups_fill_their_archives_again_after_all_were_emptied_or_put_back() {
    tell_each([(true, 3_000), (false, 3_000), (false, 100_000)], |(is_emptied, age_ms)| {
        let mut shop = Shop::open(0, 1);
        let old = back_up(&shop.story, &[ARCHIVES]);
        shop.trade_for(age_ms);
        kill(&mut shop.story, &[ARCHIVES]);
        put_back(&mut shop.story, &old);
        old.iter().filter(|_| is_emptied).for_each(|(id, _)| shop.story.wipe(*id));
        boot(&mut shop.story, &[ARCHIVES]);
        shop.buy_within(RETURN_MS);
        shop.survive_on(archive(2));
    });
}

#[test]
fn a_ledger_with_a_set_of_its_own_trades_with_the_rest_and_both_sets_prune() {
    let mut shop = Shop::open(0, 1);
    let second = NodeId { group: Name::new("archive-1"), number: 0 };
    let set = ArchiveSet { name: second.group, members: vec![0, 1, 2], groups: vec![FEES] };
    shop.story.revise_archives(|sets| sets.0.push(set));
    shop.story.revise(|network| network.ledgers.extend(Story::network(&THREE_LEDGERS).ledger(FEES).cloned()));
    shop.story.wait_ms(5_000);
    let firsts = |shop: &Shop| [shop.kept(second, FEES).first, shop.kept(archive(0), BUILDER).first];
    let before = firsts(&shop);
    while firsts(&shop).iter().zip(before).any(|(now, before)| *now == before) {
        assert!(shop.story.now_ms() < 200_000, "a set drops nothing");
        shop.trade_for(1_000);
    }
    assert!(shop.story.archive(archive(0)).unwrap().heard.contains_key(&FEES));
    assert!(!shop.story.archive(archive(0)).unwrap().groups.contains_key(&FEES));
    kill(&mut shop.story, &[second.group]);
    shop.buy_within(RETURN_MS);
    shop.trade_for(5_000);
}

/// The liar alters the frames that it gives to replicas once the group serves again, and keeps their checksums right.
#[test]
fn a_recovered_ledger_takes_no_false_history_from_an_archive() {
    // Adding this to any five bytes of a frame leaves its CRC-32 as it was.
    const POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];
    let forgeries = Rc::new(Cell::new(0));
    for liar in (0..3).map(archive) {
        let story = Story::found_with_tiny_files(0, Story::network(&CASH_AND_TICKETS), genesis(2, BALANCE));
        let mut shop = Shop { story, landed: Vec::new(), seats: 0 };
        shop.story.wait_ms(5000);
        (0..20).for_each(|_| shop.buy_within(RETURN_MS));
        let (mut story, survivor) = (shop.story, NodeId { group: CASH, number: 0 });
        let before = first_blocks(&mut story);
        kill(&mut story, &[CASH]);
        story.wipe(survivor);
        story.boot(survivor);
        story.wait_ms(1000);
        story.begin_recovery(survivor);
        story.wait_for("its state", |story| story.replica(survivor).is_some_and(|it| it.lacks_history));
        let count = forgeries.clone();
        story.lie(move |from, to, bytes| match wire::decode(&bytes) {
            Ok(FromArchive::Transfer(Transfer::Range(range, frames))) if (from, to) == (liar, survivor) => {
                let mut frames = frames.to_vec();
                frames.iter_mut().zip(POLYNOMIAL).for_each(|(byte, change)| *byte ^= change);
                count.set(count.get() + 1);
                wire::encode(&FromArchive::Transfer(Transfer::Range(range, frames.into()))).into()
            }
            _ => bytes,
        });
        story.finish_recovery(survivor);
        story.wait_for("its history", |story| story.replica(survivor).is_some_and(|it| !it.lacks_history));
        story.wait_ms(1000);
        assert_eq!(first_blocks(&mut story), before);
    }
    assert!(forgeries.get() > 0);
}

/// The others keep an older checkpoint and all the log since, because no replica's offer reaches them.
#[test]
fn a_recovered_ledger_gets_its_history_though_the_only_archive_with_the_newest_checkpoint_is_emptied() {
    for ahead in (0..3).map(archive) {
        let story = Story::found_with_tiny_files(0, Story::network(&CASH_AND_TICKETS), genesis(2, BALANCE));
        let mut shop = Shop { story, landed: Vec::new(), seats: 0 };
        shop.story.wait_ms(5000);
        shop.buy_in_each_slot(8);
        shop.story.lie(move |from, to, bytes| match wire::decode(&bytes) {
            Ok(ToArchive::Transfer(_)) if from.group == CASH && to.group == ARCHIVES && to != ahead => {
                Bytes::new()
            }
            _ => bytes,
        });
        shop.buy_in_each_slot(20);
        let behind = archive((ahead.number + 1) % 3);
        assert!(shop.kept(ahead, CASH).first > shop.kept(behind, CASH).checkpoint);
        let (story, survivor) = (&mut shop.story, NodeId { group: CASH, number: 0 });
        let before = first_blocks(story);
        kill(story, &[CASH]);
        story.heal();
        story.wipe(survivor);
        story.boot(survivor);
        story.wait_ms(1000);
        story.begin_recovery(survivor);
        story.wait_for("its state", |story| story.replica(survivor).is_some_and(|it| it.lacks_history));

        story.kill(ahead);
        story.wipe(ahead);
        story.boot(ahead);
        story.finish_recovery(survivor);

        story.wait_for("its history", |story| story.replica(survivor).is_some_and(|it| !it.lacks_history));
        story.wait_ms(1000);
        assert_eq!(first_blocks(story), before);
        (0..3).for_each(|number| shop.await_full(archive(number)));
        shop.assert_nothing_is_lost();
    }
}

#[track_caller]
fn first_blocks(story: &mut Story) -> Vec<Block> {
    (1..20).map(|height| story.ask(0, GetBlock { ledger: CASH, height }).unwrap()).collect()
}
