//! The maximum flow that finds how far a counter can move. A search that is cut short says too far, which is safe.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use hashbrown::HashMap;
use smallvec::SmallVec;

use super::MAX_STEPS;

/// The most steps of a cut's searches for how far counters can fall. Those decide whether a payment lands, and the others
/// mostly why it fails, so they get more. Journal: journal/bugs/20-false-held.md.
const MAX_STEPS_DOWN: usize = 1 << 22;

/// The search from each part has so many steps of its own first, which reach its nearest lenders. So others' searches
/// cannot fail a payment that plainly is covered. They cost about as much as listing that part does.
const OWN_STEPS: usize = 8;

#[derive(Debug, Clone, Copy)]
pub(super) enum Direction {
    Down,
    Up,
}

/// How far a counter can move in one direction.
pub(super) struct Reach {
    pub(super) amount: u64,
    pub(super) is_exact: bool,
}

/// The order among the open parts, and what all searches through it share.
#[derive(Debug, Default)]
pub(super) struct Flows {
    /// For each part, the open ones that it comes after.
    lenders: Vec<SmallVec<[u32; 2]>>,
    marks: RefCell<Marks>,
    /// Those taken so far, by [`Direction`].
    steps: [Cell<usize>; 2],
    /// Format 8 counted both directions together, had no [`OWN_STEPS`], and left out no part from a search.
    pub(super) is_of_format_8: bool,
}

/// What searches have noted of the parts. Each flow and each search has a new stamp, so nothing needs clearing.
#[derive(Debug, Default)]
struct Marks {
    parts: Vec<Mark>,
    queue: Vec<u32>,
    last_stamp: u32,
}

#[derive(Debug, Clone, Copy, Default)]
struct Mark {
    /// The last search that reached it, and from which part.
    reached_in: u32,
    came_from: u32,
    /// The last flow in which no loss could be reached from it any more.
    exhausted_in: u32,
    /// The last flow in which it had a loss, or lent to a gain.
    involved_in: u32,
}

impl Marks {
    fn new_stamp(&mut self) -> u32 {
        self.last_stamp += 1;
        self.last_stamp
    }
}

impl Flows {
    pub(super) fn new(is_of_format_8: bool) -> Self {
        Self { is_of_format_8, ..Self::default() }
    }

    /// Adds a part, and returns its number.
    pub(super) fn add(&mut self, lenders: impl IntoIterator<Item = u32>) -> u32 {
        self.lenders.push(lenders.into_iter().collect());
        self.lenders.len() as u32 - 1
    }

    pub(super) fn lenders_of(&self, part: u32) -> &[u32] {
        &self.lenders[part as usize]
    }

    /// If so, no search has been cut short.
    pub(super) fn has_steps_left(&self) -> bool {
        [Direction::Down, Direction::Up]
            .map(|it| self.steps(it))
            .iter()
            .all(|(taken, most)| taken.get() < *most)
    }

    pub(super) fn steps(&self, direction: Direction) -> (&Cell<usize>, usize) {
        match direction {
            Direction::Down if !self.is_of_format_8 => {
                (&self.steps[Direction::Down as usize], MAX_STEPS_DOWN)
            }
            _ => (&self.steps[Direction::Up as usize], MAX_STEPS),
        }
    }

    /// The most that `changes` move a counter in any fate: the gains, less as much of them as can be matched with the
    /// losses of parts that must land too. Each unit of a loss is matched once.
    pub(super) fn furthest(&self, changes: &[(u32, i64)], direction: Direction) -> Reach {
        let sign = if let Direction::Down = direction { -1 } else { 1 };
        let ((taken, most), marks) = (self.steps(direction), &mut *self.marks.borrow_mut());
        marks.parts.resize(self.lenders.len(), Mark::default());
        let first_loss = changes.iter().find(|it| it.1.signum() == -sign && !self.is_of_format_8);
        let mut flow = Flow {
            lenders: &self.lenders,
            stamp: marks.new_stamp(),
            marks,
            first_part: first_loss.map_or(0, |it| it.0),
            losses: HashMap::new(),
            amounts: BTreeMap::new(),
            steps_left: 0,
            is_cut_short: false,
        };
        // A search reaches no part after its start, so the losses can be added as they come.
        let mut amount = 0u64;
        for &(part, delta) in changes {
            if delta.signum() == -sign {
                flow.add_loss(part, delta.unsigned_abs());
                continue;
            }
            let mut gain = delta.unsigned_abs();
            flow.steps_left = most - taken.get() + if self.is_of_format_8 { 0 } else { OWN_STEPS };
            while gain > 0
                && (self.is_of_format_8 || !flow.losses.is_empty())
                && let Some(path) = flow.path_to_a_loss(part)
            {
                gain -= flow.push(&path, gain);
            }
            taken.set(taken.get().max(most.saturating_sub(flow.steps_left)));
            amount = amount.saturating_add(gain);
        }
        Reach { amount, is_exact: !flow.is_cut_short }
    }
}

/// The gains of one counter that have been matched with its losses.
struct Flow<'a> {
    lenders: &'a [SmallVec<[u32; 2]>],
    marks: &'a mut Marks,
    stamp: u32,
    /// No way to a loss goes through an earlier one.
    first_part: u32,
    /// What is left of each part's loss, if anything is.
    losses: HashMap<u32, u64>,
    /// What flows to a lender from a borrower, in that order. A lender's number is the lower.
    amounts: BTreeMap<(u32, u32), u64>,
    steps_left: usize,
    is_cut_short: bool,
}

impl Flow<'_> {
    fn add_loss(&mut self, part: u32, amount: u64) {
        self.losses.insert(part, amount);
        self.marks.parts[part as usize].involved_in = self.stamp;
    }

    /// The shortest way from `start` to a loss that is not wholly matched. It goes from a part to its lender, or
    /// back against what already flows, which matches that elsewhere.
    fn path_to_a_loss(&mut self, start: u32) -> Option<SmallVec<[u32; 8]>> {
        if self.lenders[start as usize].is_empty() {
            return None;
        }
        let search = self.marks.new_stamp();
        let Marks { parts: marks, queue, .. } = &mut *self.marks;
        marks[start as usize].reached_in = search;
        queue.clear();
        queue.push(start);
        let mut done = 0;
        while let Some(&part) = queue.get(done) {
            done += 1;
            let is_involved = marks[part as usize].involved_in == self.stamp;
            let flowing = is_involved.then(|| self.amounts.range((part, 0)..=(part, u32::MAX)));
            let borrowers = flowing.unwrap_or_default().map(|(&(_, borrower), _)| borrower);
            for next in self.lenders[part as usize].iter().copied().chain(borrowers) {
                self.is_cut_short |= self.steps_left == 0;
                self.steps_left = self.steps_left.checked_sub(1)?;
                let mark = &mut marks[next as usize];
                if next < self.first_part || mark.exhausted_in == self.stamp || mark.reached_in == search {
                    continue;
                }
                (mark.reached_in, mark.came_from) = (search, part);
                if mark.involved_in == self.stamp && self.losses.contains_key(&next) {
                    let back = |&part: &u32| (part != start).then(|| marks[part as usize].came_from);
                    return Some(std::iter::successors(Some(next), back).collect());
                }
                queue.push(next);
            }
        }
        queue.iter().for_each(|&part| marks[part as usize].exhausted_in = self.stamp);
        None
    }

    /// Matches up to `gain` along `path`, which begins at the loss. Returns how much.
    fn push(&mut self, path: &[u32], gain: u64) -> u64 {
        let hops = || path.windows(2).map(|pair| (pair[1], pair[0]));
        let loss = self.losses.remove(&path[0]).expect("a path ends at a loss");
        let taken_back = hops().filter(|(from, to)| from < to).map(|hop| self.amounts[&hop]);
        let amount = taken_back.fold(gain.min(loss), u64::min);
        self.losses.extend((amount < loss).then_some((path[0], loss - amount)));
        for (from, to) in hops() {
            let (lender, borrower) = (from.min(to), from.max(to));
            self.marks.parts[lender as usize].involved_in = self.stamp;
            let flowing = self.amounts.entry((lender, borrower)).or_default();
            *flowing = if from < to { *flowing - amount } else { *flowing + amount };
            if *flowing == 0 {
                self.amounts.remove(&(lender, borrower));
            }
        }
        amount
    }
}
