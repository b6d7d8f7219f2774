//! One history store, as a process keeps it open.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hashlink::LruCache;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use sb_host::{HistoryObject, HistoryStore, HistoryUse};
use sb_protocol::Hash;
use tokio::runtime::{Builder, Runtime};

use crate::looks::Looks;
use crate::object::{FOLDER, Table};
use crate::visit::Visit;
use crate::{Credentials, Location, briefly};

/// 32 MiB of pieces, and 3 MiB of tables.
const CACHED_PIECES: usize = 128;
const CACHED_TABLES: usize = 256;

/// The old history at one [`Location`]. Nothing is opened until it is first used.
pub struct History {
    pub(crate) location: Location,
    credentials: Credentials,
    variables: &'static str,
    objects: OnceLock<Box<dyn ObjectStore>>,
    pub(crate) tables: Mutex<LruCache<HistoryObject, Arc<Table>>>,
    pub(crate) pieces: Mutex<LruCache<Hash, Bytes>>,
    /// When a request last went unanswered, unless one has been answered since.
    pub(crate) silent_since: Mutex<Option<Instant>>,
    /// How long its last short read took, if that was long.
    pub(crate) slow_read: Mutex<Option<Duration>>,
    /// See [`History::is_frozen`].
    pub(crate) is_frozen: OnceLock<bool>,
    /// For a folder. Each call that hangs keeps a thread, so it must not use up those of the other places.
    own_runtime: OnceLock<Runtime>,
    pub(crate) looks: Looks,
}

/// How a place has answered of late, from best to worst.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lag {
    None,
    Slow(Duration),
    Silent,
}

impl History {
    /// It does no I/O.
    pub fn new(location: Location, credentials: Credentials) -> Arc<Self> {
        Self::with_variables(location, credentials, "")
    }

    /// See [`Location::open_with`].
    pub(crate) fn with_variables(
        location: Location,
        credentials: Credentials,
        variables: &'static str,
    ) -> Arc<Self> {
        Arc::new(Self {
            location,
            credentials,
            variables,
            objects: OnceLock::new(),
            tables: LruCache::new(CACHED_TABLES).into(),
            pieces: LruCache::new(CACHED_PIECES).into(),
            silent_since: Mutex::default(),
            slow_read: Mutex::default(),
            is_frozen: OnceLock::new(),
            own_runtime: OnceLock::new(),
            looks: Looks::new(),
        })
    }

    /// The store for one job, whose time begins now. It does no I/O.
    pub fn visit(self: &Arc<Self>, purpose: HistoryUse) -> Arc<dyn HistoryStore> {
        Arc::new(Visit::new(self.clone(), purpose))
    }

    /// Makes its folder, if it is one. No node may: where a mount is missing, it would make one on its own disk.
    pub fn create(&self) -> Result<()> {
        self.look(|place| place.create(&[FOLDER])).with_context(|| format!("cannot create {}", self.location))
    }

    /// Every direct call to a folder goes through this, so that none hangs.
    pub(crate) fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Location) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let place = self.location.clone();
        if let Location::Folder(_) = place { self.looks.run(move || look(&place)) } else { look(&place) }
    }

    pub(crate) fn lag(&self) -> Lag {
        match *lock(&self.silent_since) {
            Some(_) => Lag::Silent,
            None => lock(&self.slow_read).map_or(Lag::None, Lag::Slow),
        }
    }

    /// What a node's requests run on.
    pub(crate) fn runtime(&self) -> Result<&Runtime> {
        if let Location::Folder(_) = self.location { started(&self.own_runtime) } else { runtime() }
    }

    pub(crate) fn is_open(&self) -> bool {
        self.objects.get().is_some()
    }

    /// Whether it is a folder within `directory`.
    pub fn is_within(&self, directory: &std::path::Path) -> bool {
        matches!(&self.location, Location::Folder(path) if path.starts_with(directory))
    }

    /// Whether its folder is missing, as one is that is not mounted. It is an error if the folder does not say.
    pub fn lacks_folder(&self) -> Result<bool> {
        self.look(|place| Ok(matches!(place, Location::Folder(path) if !path.join(FOLDER).is_dir())))
            .with_context(|| format!("cannot look at {}", self.location))
    }

    /// Fails unless its folder is there.
    pub fn check_folder(&self) -> Result<()> {
        ensure!(
            !self.lacks_folder()?,
            "{}/{FOLDER} is missing on this machine: mount it, or make it once",
            self.location
        );
        Ok(())
    }

    /// Stores these `parts` as the object with this `hash`. It never makes the store's folder.
    pub(crate) async fn write(&self, objects: &dyn ObjectStore, hash: Hash, parts: Vec<Bytes>) -> Result<()> {
        let path = crate::path(hash);
        let Location::Folder(folder) = &self.location else {
            return objects.put(&path, PutPayload::from_iter(parts)).await.map(drop).map_err(briefly);
        };
        let file = folder.join(path.as_ref());
        Ok(tokio::task::spawn_blocking(move || crate::folder::write(&file, &parts)).await??)
    }

    pub(crate) fn objects(&self) -> Result<&dyn ObjectStore> {
        if let Some(objects) = self.objects.get() {
            return Ok(objects);
        }
        self.check_folder()?;
        let (credentials, variables) = (self.credentials, self.variables);
        let opened = self.look(move |place| place.open_with(credentials, variables));
        let opened = opened.with_context(|| format!("cannot open {}", self.location))?;
        Ok(self.objects.get_or_init(|| opened))
    }
}

impl Drop for History {
    fn drop(&mut self) {
        self.own_runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Drives the sockets of all stores. It is never dropped, since that would wait for any call that hangs.
pub(crate) fn runtime() -> Result<&'static Runtime> {
    static RUNTIME: OnceLock<Runtime> = OnceLock::new();
    started(&RUNTIME)
}

fn started(runtime: &OnceLock<Runtime>) -> Result<&Runtime> {
    if let Some(runtime) = runtime.get() {
        return Ok(runtime);
    }
    let new = Builder::new_multi_thread().worker_threads(1).thread_name("history").enable_all().build()?;
    Ok(runtime.get_or_init(|| new))
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the process")
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;
    use crate::Copies;

    /// A store and a mirror in which each read takes so long, and an object that both have.
    fn delayed(delays_ms: [u64; 2]) -> (Copies, HistoryObject) {
        let copies = Copies(Vec::from(delays_ms.map(Duration::from_millis).map(|wait_get_per_call| {
            let place = History::new("s3://in-memory".parse().unwrap(), Credentials::Environment);
            let config = ThrottleConfig { wait_get_per_call, ..ThrottleConfig::default() };
            place.objects.get_or_init(|| Box::new(ThrottledStore::new(InMemory::new(), config)));
            place
        })));
        let object = copies.visit(HistoryUse::Move).put(b"block").unwrap();
        (copies, object)
    }

    #[test]
    fn a_namesake_is_another_place_only_if_it_has_what_the_store_lacks() {
        let (Copies(places), _) = delayed([0, 0]);
        let (store, namesake) = (Copies(places[..1].into()), &places[1]);
        let put = |place: &Arc<History>| crate::path(place.visit(HistoryUse::Move).put(b"new").unwrap().hash);
        assert!(store.include(namesake, "nowhere"));
        assert!(!store.include(namesake, put(namesake).as_ref()));
        assert!(store.include(namesake, put(&places[0]).as_ref()));
    }

    #[test]
    fn a_command_asks_a_frozen_store_after_its_mirror() {
        let (copies, object) = delayed([3_600_000, 0]);

        let Copies(places) = copies.frozen_last(&[object]);

        assert!(Arc::ptr_eq(&places[0], &copies.0[1]) && Arc::ptr_eq(&places[1], &copies.0[0]));
    }

    #[test]
    fn the_mirror_answers_a_client_while_the_store_is_slow() {
        let (copies, object) = delayed([2_500, 0]);
        assert_eq!(copies.0[1].visit(HistoryUse::Probe).read(object, 0..5).unwrap(), b"block");

        let read = copies.visit(HistoryUse::Answer).read(object, 0..5);

        assert_eq!(read.expect("the slow store hides its mirror"), b"block");
    }

    #[test]
    fn of_two_slow_places_the_quicker_comes_to_be_asked_first() {
        let (copies, object) = delayed([1_500, 450]);
        copies.visit(HistoryUse::Probe).read_every_copy(object, 0..1).unwrap();

        assert!(copies.0[1].lag() < copies.0[0].lag() && copies.0[1].lag() != Lag::None);
    }

    #[test]
    fn a_store_that_is_too_slow_for_any_client_fails_its_probe() {
        let (copies, object) = delayed([2_500, 0]);

        let probed = copies.visit(HistoryUse::Probe).read_every_copy(object, 0..1);

        assert!(probed.unwrap_err().to_string().contains("does not answer in time"));
    }
}
