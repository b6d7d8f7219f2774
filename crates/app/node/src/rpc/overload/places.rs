//! The count of open connections, in all and by address.
//!
//! Those who came first cannot keep a new client out. Once seven eighths of the places are taken, the connections
//! with the weakest [`Standing`] make way, and clients that only wait are the first of them. What is left goes by
//! the rule of space.

use std::{
    cmp::Reverse,
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use sb_group::leaves_enough;
use tokio::sync::Notify;

use crate::rpc::{
    Limits,
    faults::Cause,
    session::{Activity, Session},
};

/// One place in this many is kept for newcomers while others are making way, which takes them a moment.
const KEPT_PART: usize = 8;
/// A search looks at every connection, so it frees one place in this many.
const FREED_PART: usize = 64;
/// An address with more than one place in this many has more than clients that merely share it would.
const HOARD_PART: usize = 256;
/// Whatever needs only healthy ledgers is over in this time.
const PROMPT: Duration = Duration::from_secs(2);
/// The pause after a search that found nobody to make way.
const SEARCH_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Why a connection may be asked to make way. The first in this order go first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// It waits for something that is held up.
    Stuck { since: Instant },
    /// It is a kept HTTP connection, which its client opens again when it needs one.
    Idle { since: Instant },
    /// Its address has a great many.
    Hoarded { held: Reverse<usize> },
    /// It waits, and may be answered soon. Waits that are begun again and again look like this, so they cannot be spared.
    Waiting { since: Instant },
    /// Its address has more than the newcomer's.
    Surplus { held: Reverse<usize> },
    /// It has an outcome subscription, and has heard nothing of late.
    Listening { since: Instant },
}

/// Who is connected.
pub(crate) struct Places {
    total: usize,
    of_address: usize,
    taken: Mutex<Taken>,
    freed: Notify,
}

#[derive(Default)]
struct Taken {
    open: usize,
    /// Those of them that have not been asked to make way.
    staying: usize,
    /// The same, by address and number.
    by_address: HashMap<IpAddr, HashMap<u64, Arc<Session>>>,
    /// When a search last found nobody, and how many places its newcomer's address had.
    searched_in_vain: Option<(Instant, usize)>,
}

/// One connection's place, which is free again when this is dropped.
pub(crate) struct Place {
    places: Arc<Places>,
    pub(crate) session: Arc<Session>,
}

impl Places {
    pub(crate) fn new(limits: &Limits) -> Arc<Self> {
        let (total, of_address) = (limits.connections, limits.connections_per_address);
        Arc::new(Self { total, of_address, taken: Mutex::default(), freed: Notify::new() })
    }

    pub(crate) fn open(&self) -> usize {
        self.taken().open
    }

    /// Waits while all places are taken and some are about to be free. Meanwhile newcomers wait in the kernel's backlog.
    pub(crate) async fn until_settled(&self) {
        let is_clearing = |taken: &Taken| taken.open == self.total && taken.staying < taken.open;
        while is_clearing(&self.taken()) {
            self.freed.notified().await;
        }
    }

    pub(crate) fn take(self: &Arc<Self>, session: Arc<Session>, now: Instant) -> Result<Place, Cause> {
        let (mut taken, address) = (self.taken(), session.origin.address);
        let is_bounded = !session.is_proxy && !address.is_loopback();
        if is_bounded && taken.held_by(address) >= self.of_address {
            taken.clear(Search { newcomer: address, only: Some(address), bound: self.of_address, now });
            if taken.held_by(address) >= self.of_address {
                return Err(Cause::AddressFull);
            }
        }
        let crowded = self.total - self.total / KEPT_PART;
        if taken.staying >= crowded {
            taken.clear(Search { newcomer: address, only: None, bound: self.total, now });
        }
        let has_its_share = !leaves_enough(taken.held_by(address), taken.staying + 1, self.total);
        if taken.open == self.total || (taken.staying >= crowded && has_its_share && !session.is_proxy) {
            return Err(Cause::Full);
        }
        taken.open += 1;
        taken.staying += 1;
        taken.by_address.entry(address).or_default().insert(session.origin.connection, session.clone());
        Ok(Place { places: self.clone(), session })
    }

    fn taken(&self) -> MutexGuard<'_, Taken> {
        self.taken.lock().expect("a panic stops the process")
    }
}

/// A search for connections that can make way.
struct Search {
    newcomer: IpAddr,
    /// The address whose own bound has been reached, if it is not the gateway's.
    only: Option<IpAddr>,
    bound: usize,
    now: Instant,
}

impl Taken {
    fn held_by(&self, address: IpAddr) -> usize {
        self.by_address.get(&address).map_or(0, HashMap::len)
    }

    fn clear(&mut self, Search { newcomer, only, bound, now }: Search) {
        let its_own = self.held_by(newcomer);
        if self.searched_in_vain.is_some_and(|(at, held)| now < at + SEARCH_AGAIN_AFTER && its_own >= held) {
            return;
        }
        let addresses: Vec<_> = match only {
            Some(address) => self.by_address.get(&address).into_iter().collect(),
            None => self.by_address.values().collect(),
        };
        let mut candidates = Vec::new();
        for sessions in addresses {
            let (held, is_hoard) = (sessions.len(), sessions.len() > bound / HOARD_PART);
            // They are interchangeable, and the address must be left with as many as the newcomer's.
            let mut surplus = held.saturating_sub(its_own + 1);
            for session in sessions.values() {
                let is_surplus = surplus > 0 && !session.is_proxy && now >= session.opened_at + PROMPT;
                let held = Reverse(its_own + 1 + surplus);
                let standing = match session.activity() {
                    Activity::Waiting { since } if now >= since + PROMPT => Standing::Stuck { since },
                    Activity::Idle { since } if now >= since + PROMPT => Standing::Idle { since },
                    _ if is_surplus && is_hoard => Standing::Hoarded { held },
                    Activity::Waiting { since } => Standing::Waiting { since },
                    _ if is_surplus => Standing::Surplus { held },
                    Activity::Listening { since } if now >= since + PROMPT => Standing::Listening { since },
                    _ => continue,
                };
                surplus -=
                    usize::from(matches!(standing, Standing::Hoarded { .. } | Standing::Surplus { .. }));
                candidates.push((standing, session));
            }
        }
        let wanted = bound.div_ceil(FREED_PART);
        if candidates.len() > wanted {
            candidates.select_nth_unstable_by(wanted, |one, other| one.0.cmp(&other.0));
        }
        let leaving: Vec<_> =
            candidates.into_iter().take(wanted).map(|(_, session)| session.clone()).collect();
        self.searched_in_vain = leaving.is_empty().then_some((now, its_own));
        for session in leaving {
            self.unlist(&session);
            session.make_way();
        }
    }

    fn unlist(&mut self, session: &Session) {
        let Some(sessions) = self.by_address.get_mut(&session.origin.address) else { return };
        self.staying -= usize::from(sessions.remove(&session.origin.connection).is_some());
        if sessions.is_empty() {
            self.by_address.remove(&session.origin.address);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut taken = self.places.taken();
        taken.unlist(&self.session);
        taken.open -= 1;
        if taken.open + 1 == self.places.total {
            self.places.freed.notify_one();
        }
    }
}
