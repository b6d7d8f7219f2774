//! Random appends, recoveries and faults. All that was ever archived must lie on the log that each recovery takes.

use rand::{Rng, seq::IndexedRandom};
use sb_protocol::NodeId;
use sb_replica::archive::{Choice, End, Report, Request, choose};

use crate::{
    appends::fence,
    history::{CASH, History},
    world::{ALL, World},
};

struct Storm {
    world: World,
    /// The last is of the present generation. The others are deposed, and go on writing.
    writers: Vec<History>,
    /// The furthest end that two archives have confirmed.
    archived: End,
    /// By archive, with the writer that it answered.
    last_reports: [Option<(usize, Report)>; 3],
    generation: u64,
    /// The archive that has lost data, until it is whole again.
    weak: Option<NodeId>,
    /// Whether all writers are one replica, whose disk is put back and forth.
    is_one_replica: bool,
}

impl Storm {
    fn archive(&mut self) -> NodeId {
        *ALL.choose(&mut self.world.random).unwrap()
    }

    fn speak_as(&mut self, writer: usize) {
        self.world.speaker = if self.is_one_replica { 0 } else { writer as u16 };
    }

    fn write(&mut self, writer: usize) {
        let (letter, count) =
            (self.world.random.random_range('a'..='z'), self.world.random.random_range(1..12));
        self.writers[writer] = self.writers[writer].with(letter, count);
        self.speak_as(writer);
        for _ in 0..2 {
            let (to, history) = (self.archive(), &self.writers[writer]);
            let Some(holding) = self.world.ask(to, Request::Report).map(|it| it.holding) else { continue };
            let shared = holding.end().filter(|&end| history.passes_through(end));
            let after = shared.map_or(holding.first, |end| end.index()).min(history.index());
            self.last_reports[usize::from(to.number)] =
                Some(writer).zip(self.world.ask(to, history.append_after(after)));
            self.count(writer);
        }
    }

    fn count(&mut self, writer: usize) {
        let history = &self.writers[writer];
        for (first, second) in [(0, 1), (0, 2), (1, 2)] {
            let report =
                |number: u16| self.last_reports[usize::from(number)].as_ref().filter(|it| it.0 == writer);
            let (Some((_, one)), Some((_, other))) = (report(first), report(second)) else { continue };
            let is_own =
                |end: &End| history.passes_through(*end) && end.generation == history.end().generation;
            if let [Some(a), Some(b)] = [one, other].map(|it| it.holding.end().filter(is_own))
                && one.archives.agree_with(first, &other.archives, second)
                && [one, other].iter().all(|it| it.holding.fence.generation == a.generation)
                && let Some(end) =
                    [a, b].into_iter().min_by_key(End::index).filter(|it| it.index() > self.archived.index())
            {
                assert!(history.passes_through(self.archived), "two histories are archived");
                assert!(
                    self.writers.last().unwrap().passes_through(end),
                    "a deposed writer has archived something"
                );
                self.archived = end;
            }
        }
    }

    fn recover(&mut self) {
        self.generation += 1;
        let left_out = self.archive();
        let asked = ALL.into_iter().filter(|&id| id != left_out);
        let granted = asked.filter_map(|id| Some((id.number, self.world.ask(id, fence(self.generation))?)));
        let [(first, one), (second, other)] = &Vec::from_iter(granted.filter(|it| it.1.is_granted))[..]
        else {
            return;
        };
        if !one.archives.agree_with(*first, &other.archives, *second) {
            return;
        }
        let holdings = [one.holding, other.holding];
        let log = |place: usize| {
            let end = holdings[place].end().unwrap();
            self.writers.iter().find(|it| it.passes_through(end)).unwrap().up_to(end.index())
        };
        let Choice::Take(place) = choose(&holdings, |place, index| Some(log(place).up_to(index).end()))
        else {
            panic!("no writer was put back, so no log can fork");
        };
        let taken = log(place);
        assert!(taken.passes_through(self.archived), "a recovery loses what was archived");
        self.writers.push(taken.with_generation(self.generation));
    }

    fn strike(&mut self) {
        let (id, world) = (self.archive(), &mut self.world);
        self.weak
            .take_if(|weak| world.status(*weak).troubles.is_empty() && world.read_back(*weak, CASH).is_ok());
        world.cut_power(id);
        let (disk, fault) = (world.machine(id).disk.clone(), world.random.random_range(0..4));
        if fault < 2 && *self.weak.get_or_insert(id) == id {
            if fault == 0 { disk.wipe() } else { drop(disk.flip_bytes(3, &mut || world.random.random())) }
        }
        world.boot(id);
    }

    fn step(&mut self) {
        let writers = self.writers.len();
        match self.world.random.random_range(0..20) {
            0..8 => self.write(writers - 1),
            8..11 => {
                let writer = self.world.random.random_range(writers.saturating_sub(3)..writers);
                self.write(writer);
            }
            11..13 => self.recover(),
            13..15 => self.strike(),
            15 => self.world.cut_off = [self.archive()].into(),
            16 => self.world.cut_off.clear(),
            17 => {
                let writer = self.world.random.random_range(writers.saturating_sub(2)..writers);
                self.speak_as(writer);
                self.world.offer(CASH, self.writers[writer].offer());
            }
            _ => {
                let duration_ms = self.world.random.random_range(0..3000);
                self.world.wait_ms(duration_ms);
            }
        }
    }
}

fn weather(seed: u64, is_one_replica: bool) {
    let (world, start) = World::seeded(seed);
    let (archived, last_reports) = (start.end(), Default::default());
    let mut storm = Storm {
        world,
        writers: vec![start],
        archived,
        last_reports,
        generation: 0,
        weak: None,
        is_one_replica,
    };
    (0..150).for_each(|_| storm.step());
    storm.world.cut_off.clear();
    storm.world.wait_ms(5000);
    let writers = storm.writers.len();
    storm.recover();
    assert_eq!(storm.writers.len(), writers + 1, "the archives serve again");
    (0..10).for_each(|_| storm.write(writers));
    storm.world.offer(CASH, storm.writers[writers].offer());
    storm.world.wait_ms(15_000);
    storm.world.assert_holds(&ALL, &storm.writers[writers]);
    assert!(ALL.iter().all(|&id| storm.world.status(id).troubles.is_empty()));
}

mod slow {
    /// `ARCHIVE_SEEDS=5000` runs more. The last four have failed once.
    fn weather_all(is_one_replica: bool) {
        let seeds = std::env::var("ARCHIVE_SEEDS").map_or(60, |count| count.parse().unwrap());
        let failed = Vec::from_iter(
            (0..seeds)
                .chain([371, 1272, 1507, 1730])
                .filter(|&seed| std::panic::catch_unwind(|| super::weather(seed, is_one_replica)).is_err()),
        );
        assert_eq!(failed, [0; 0]);
    }

    #[test]
    fn no_recovery_loses_what_was_archived() {
        weather_all(false);
    }

    #[test]
    fn nor_does_one_on_a_replica_that_also_speaks_from_the_histories_that_were_given_up() {
        weather_all(true);
    }
}
