//! Whether open parts decided if there was room for a single under the state's cap.

use sb_protocol::Bundle;

use super::{Judge, failures::Window, holds::Cut};
use crate::{
    Map,
    model::{self, Key, Run, Value},
    replay::OtherFate,
};

/// The least and the most that something may turn out to be.
#[derive(Clone, Copy)]
struct Bounds {
    low: i64,
    high: i64,
}

impl Bounds {
    fn exactly(value: i64) -> Self {
        Self { low: value, high: value }
    }

    fn include(&mut self, value: i64) {
        *self = Self { low: self.low.min(value), high: self.high.max(value) };
    }
}

impl Judge<'_> {
    /// Whether, during the `cut`, the single's steps succeed and grow the state, and it fits or not depending on
    /// the parts that may have been open then. If it `shares_a_key` with one, its growth is only bounded.
    pub(super) fn was_room_in_doubt(
        &self,
        window: &Window,
        cut: &Cut,
        single: &Bundle,
        shares_a_key: bool,
    ) -> bool {
        let trace = &self.traces[window.place];
        let parts = self.watches[window.place].room.then(|| cut.parts()).into_iter().flatten();
        let open: Vec<_> = parts.flat_map(|part| &trace.sealed[part].other_fate).collect();
        let most_added: u64 = single.steps.iter().map(|step| model::most_added(single, step)).sum();
        !open.is_empty()
            && cut.positions.clone().any(|position| {
                let state = |key: &Key| self.value(window.place, key, position);
                if !shares_a_key {
                    return is_room_in_doubt(single, &open, state);
                }
                let (size, cap) = size_and_cap(&open, &state);
                size.high + most_added as i64 > cap.low
            })
    }
}

fn is_room_in_doubt(single: &Bundle, open: &[&OtherFate], state: impl Fn(&Key) -> Value) -> bool {
    let mut run = Run::new(&state);
    if !single.steps.iter().all(|step| run.step(single, step).is_empty()) {
        return false;
    }
    run.finish();
    let (growth, (size, cap)) = (run.growth(), size_and_cap(open, &state));
    growth > 0 && size.high + growth > cap.low && size.low + growth <= cap.high
}

/// The state's size and its cap, whichever way the `open` parts go. Each key is bounded by itself.
fn size_and_cap(open: &[&OtherFate], state: &impl Fn(&Key) -> Value) -> (Bounds, Bounds) {
    let bytes = |key: &Key, value: &Value| model::bytes(key, value) as i64;
    let bytes_now = |key: &Key| Bounds::exactly(bytes(key, &state(key)));
    let mut cap = Bounds::exactly(state(&Key::Cap).count());
    let (mut counts, mut sizes) = (Map::<Key, Bounds>::default(), Map::<Key, Bounds>::default());
    for fate in open {
        match fate {
            OtherFate::Adds(key, change) => {
                let count = counts.entry(*key).or_insert_with(|| Bounds::exactly(state(key).count()));
                let bound = if *change < 0 { &mut count.low } else { &mut count.high };
                *bound = bound.saturating_add(*change);
            }
            OtherFate::Leaves(key, value) => {
                sizes.entry(*key).or_insert_with(|| bytes_now(key)).include(bytes(key, value));
                if *key == Key::Cap {
                    cap.include(value.count());
                }
            }
        }
    }
    for (key, count) in counts {
        let [low, high] = [count.low, count.high].map(|count| bytes(&key, &Value::Count(count.max(0))));
        sizes.insert(key, Bounds { low, high });
        // A listing goes with its last item.
        if let (Key::Listed(item, seller), 0) = (key, low) {
            let listing = Key::Listing(item, seller);
            sizes.entry(listing).or_insert_with(|| bytes_now(&listing)).include(0);
        }
    }
    let mut size = Bounds::exactly(state(&Key::Size).count());
    for (key, bounds) in sizes {
        let now = bytes(&key, &state(&key));
        size = Bounds { low: size.low + bounds.low - now, high: size.high + bounds.high - now };
    }
    (size, cap)
}
