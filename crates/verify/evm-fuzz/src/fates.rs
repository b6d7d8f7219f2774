//! The states that the open parts could leave.

use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use sb_eth::BlockTime;
use sb_protocol::CheckedBundle;

use crate::{Breach, Stock};

/// With up to so many open parts, every subset is tried in every order: 64 runs.
const MOST_TRIED_WHOLLY: usize = 4;
/// With more, so many random orders are tried. Each beginning of an order is a fate.
const RANDOM_ORDERS: usize = 8;

/// A held part, and the path that stock revm took when it was held.
#[derive(Debug, Clone)]
pub(crate) struct Open {
    pub(crate) bundle: CheckedBundle,
    pub(crate) block: BlockTime,
    pub(crate) path: u64,
}

/// The distinct states that `open` parts can make of `settled`, if each keeps its path on the way.
pub(crate) fn of(settled: &Stock, open: &[Open]) -> Result<Vec<Stock>, Breach> {
    let (mut fates, mut parts) = (Fates(vec![settled.clone()]), Vec::from_iter(open));
    if open.len() <= MOST_TRIED_WHOLLY {
        fates.try_every_order(settled, &parts)?;
    } else {
        let mut rng = ChaCha8Rng::from_seed(open[open.len() - 1].bundle.id.0);
        for _ in 0..RANDOM_ORDERS {
            parts.shuffle(&mut rng);
            parts.iter().try_fold(settled.clone(), |state, part| fates.land(&state, part))?;
        }
    }
    Ok(fates.0)
}

struct Fates(Vec<Stock>);

impl Fates {
    fn try_every_order(&mut self, state: &Stock, parts: &[&Open]) -> Result<(), Breach> {
        (0..parts.len()).try_for_each(|first| {
            let mut rest = parts.to_vec();
            let after = self.land(state, rest.remove(first))?;
            self.try_every_order(&after, &rest)
        })
    }

    fn land(&mut self, state: &Stock, part: &Open) -> Result<Stock, Breach> {
        let run = state.run(&part.bundle, part.block);
        let after = run.after.map_err(|_| Breach::HeldPartFails)?;
        Breach::HeldPartStrays.unless(run.path.digest == part.path)?;
        if self.0.iter().all(|known| known.words != after.words) {
            self.0.push(after.clone());
        }
        Ok(after)
    }
}
