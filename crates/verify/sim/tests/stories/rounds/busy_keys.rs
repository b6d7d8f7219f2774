//! Reads of keys that have an open part at every moment. Journal: journal/reading-busy-keys.md.

use sb_client::api::{GetStatuses, GetValues, Hex, Value};
use sb_execution::kinds::Money;
use sb_gateway::CallId;
use sb_group::Message;
use sb_host::Point;
use sb_protocol::{Address, Name, Status, Step};
use sb_sim::Story;

use super::{Scene, USERS};
use crate::{BUILDER, CASH, FEES, SHOP, THREE_LEDGERS, chance::tell_each, genesis};

/// Only singles pay it.
const JAR: Address = Address([9; 20]);

/// What one answer has said of the bundles that had paid the shop, and of the singles that had paid the jar.
#[derive(Debug)]
struct Sight {
    asked_ms: u64,
    answered_ms: u64,
    counts: [Option<u64>; 2],
}

#[derive(Clone, Copy)]
enum Asked {
    Both,
    Jar,
    Statuses,
}

#[derive(Default)]
struct Record {
    open: Vec<(Asked, u64, CallId)>,
    sights: Vec<Sight>,
    doubts: usize,
}

impl Record {
    fn read(&mut self, story: &mut Story, asked: Asked, accounts: &[Address]) {
        let keys = accounts.iter().map(|&account| Hex(Money::balance(account).0.into())).collect();
        self.open.push((asked, story.now_ms(), story.begin(0, GetValues { ledger: CASH, keys })));
    }

    fn collect(&mut self, story: &mut Story) {
        for (asked, asked_ms, call) in Vec::from_iter(self.open.extract_if(.., |it| story.has_answer(it.2))) {
            let counts = if let Asked::Statuses = asked {
                let reports =
                    story.answer::<GetStatuses>(call).unwrap().into_iter().filter_map(|it| it.0.ok());
                [Some(reports.filter(|it| matches!(it.status, Status::Applied { .. })).count() as u64), None]
            } else {
                match story.answer::<GetValues>(call).map(|it| it.value).as_deref() {
                    Ok(&[Value::Counter(shop), Value::Counter(jar)]) => [Some(shop), Some(jar)],
                    Ok(&[Value::Counter(jar)]) => [None, Some(jar)],
                    _ => {
                        self.doubts += 1;
                        continue;
                    }
                }
            };
            self.sights.push(Sight { asked_ms, answered_ms: story.now_ms(), counts });
        }
    }

    /// Each answer must have an instant in its own wait, after all that showed less had been asked, and before any that
    /// showed more was answered.
    fn check_order(&self) {
        for sight in &self.sights {
            let pairs =
                |other: &Sight| [0, 1].map(|at| other.counts[at].zip(sight.counts[at])).into_iter().flatten();
            let less = self.sights.iter().filter(|other| pairs(other).any(|(its, own)| its < own));
            let more = self.sights.iter().filter(|other| pairs(other).any(|(its, own)| its > own));
            let after = less.chain([sight]).max_by_key(|it| it.asked_ms).unwrap();
            let before = more.chain([sight]).min_by_key(|it| it.answered_ms).unwrap();
            assert!(
                after.asked_ms <= before.answered_ms,
                "{sight:?} is after {after:?} and before {before:?}"
            );
        }
    }
}

impl Scene {
    fn with_slow_disks(seed: u64, disks_ms: &[(Name, u64)]) -> Self {
        let mut scene = Self::founded(seed, Story::network(&THREE_LEDGERS), genesis(USERS, 10_000));
        for &(group, disk_ms) in disks_ms {
            scene.story.members(group).into_iter().for_each(|id| scene.story.slow_disk(id, disk_ms));
        }
        scene.story.wait_ms(2000);
        scene
    }

    /// For 3 s a bundle pays the shop every 20 ms, and a single pays the jar every `single_ms`. Then all is read and checked.
    fn read_beside_a_sale(&mut self, single_ms: u64, mut each_ms: impl FnMut(&mut Story, u64)) -> Record {
        let (mut record, mut ids) = (Record::default(), Vec::new());
        for now_ms in 0..4500 {
            if now_ms < 3000 && now_ms % 20 == 0 {
                ids.push(self.pay(1 + now_ms % (USERS - 1), 1, &[CASH, FEES]));
            }
            if now_ms < 3000 && now_ms % single_ms == 0 {
                self.post(0, vec![Step::transfer(CASH, Story::user(0).address(), JAR, 1)]);
            }
            let story = &mut self.story;
            if now_ms < 3000 && now_ms % 5 == 0 {
                record.read(story, Asked::Jar, &[JAR]);
                record.open.push((
                    Asked::Statuses,
                    story.now_ms(),
                    story.begin(0, GetStatuses { ids: ids.clone() }),
                ));
            }
            if now_ms < 2500 && now_ms % 25 == 0 {
                record.read(story, Asked::Both, &[SHOP, JAR]);
            }
            each_ms(story, now_ms);
            story.wait_ms(1);
            record.collect(story);
        }
        record.check_order();
        record
    }
}

#[test]
fn a_busy_key_is_read_without_a_pause_of_the_rounds() {
    let all = [(BUILDER, 15), (CASH, 15), (FEES, 15)];
    tell_each([&[(FEES, 50)][..], &[(FEES, 100)], &all], |disks_ms| {
        let mut scene = Scene::with_slow_disks(0, disks_ms);
        assert_eq!(scene.read_beside_a_sale(u64::MAX, |_, _| ()).doubts, 0);
        assert!(scene.story.times_reached(Point::ReadByTally) > 20);
        assert_eq!(scene.story.times_reached(Point::PausedForRead), 0);
        scene.audit();
    });
}

/// Tallies and decisions are slow to reach the ledger, so many singles land between a question and its answer.
#[test]
fn a_read_of_a_busy_key_has_its_place_in_real_time_among_bundles_and_singles() {
    tell_each([(0, 30), (1, 70), (2, 130), (3, 270)], |(seed, single_ms)| {
        let mut scene = Scene::with_slow_disks(seed, &[(BUILDER, 10), (FEES, 60)]);
        scene.story.delay_by(|from, to| if (from.group, to.group) == (BUILDER, CASH) { 50 } else { 0 });
        scene.read_beside_a_sale(single_ms, |_, _| ());
        assert!(single_ms < 100 || scene.story.times_reached(Point::ReadByTally) > 0);
        scene.audit();
    });
}

#[test]
fn it_keeps_that_place_while_messages_are_lost_and_leaders_change() {
    tell_each([(0, BUILDER), (1, BUILDER), (2, CASH), (3, CASH)], |(seed, group)| {
        let mut scene = Scene::with_slow_disks(seed, &[(FEES, 60)]);
        let mut count = 0;
        scene.story.lose(move |_, from, to, message| {
            let is_call =
                (from.group, to.group) == (BUILDER, CASH) && matches!(message, Some(Message::Call { .. }));
            count += u64::from(is_call);
            is_call && count % 7 == 0
        });
        let leader = scene.story.leader(group);
        scene.read_beside_a_sale(270, |story, now_ms| {
            if now_ms == 700 + 130 * seed {
                story.pause(leader, 600);
            }
        });
        assert!(scene.story.times_reached(Point::ReadByTally) > 0);
        scene.audit();
    });
}

#[test]
fn with_no_tally_a_pause_of_the_rounds_frees_a_busy_key() {
    let mut scene = Scene::with_slow_disks(0, &[(FEES, 50)]);
    scene.story.lose(|_, _, _, message| matches!(message, Some(Message::WantTally(_))));
    assert_eq!(scene.read_beside_a_sale(u64::MAX, |_, _| ()).doubts, 0);
    assert!(scene.story.times_reached(Point::PausedForRead) > 0);
    scene.audit();
}
