//! A group's log, and the machine that it gives.

use std::{rc::Rc, sync::Arc};

use sb_group::{Command, GroupMachine, RoleState, SealCheck};
use sb_host::MemoryDisk;
use sb_protocol::{BundleId, Network, Status, wire};
use sb_replica::Machine;
use sb_store::{Store, StoreConfig};

use crate::Promise;

/// A machine cannot be copied, so each successor is made as a new replica would be: from the log.
pub(crate) struct Log<C: RoleState> {
    setup: Rc<(C::Setup, SealCheck)>,
    entries: Vec<Rc<[u8]>>,
    machine: GroupMachine<C>,
    store_digest: u64,
}

impl<C: RoleState> Log<C> {
    pub(crate) fn new(setup: C::Setup, network: &Network) -> Self {
        let configure = Command::Configure(Arc::new(Arc::new(network.clone()).into()));
        Self::replay(Rc::new((setup, SealCheck::accept_all())), Vec::new(), None).with(0, [configure])
    }

    /// With `restart_before`, the replica restarts from a checkpoint just before that entry.
    fn replay(
        setup: Rc<(C::Setup, SealCheck)>,
        entries: Vec<Rc<[u8]>>,
        restart_before: Option<usize>,
    ) -> Self {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = Store::create(disk.clone(), StoreConfig::TINY).expect("a sound disk");
        let mut machine = GroupMachine::genesis(&*setup, &mut store).expect("a sound disk");
        for (index, entry) in entries.iter().enumerate() {
            if restart_before == Some(index) {
                let (head, written) =
                    (machine.head()(), store.checkpoint("", "").run().expect("a sound disk"));
                let manifest = written.manifest().expect("it was written");
                store = Store::open(disk.clone(), StoreConfig::TINY, manifest).expect("a sound disk");
                machine = GroupMachine::restore(&*setup, &mut store, &head).expect("a sound disk");
            }
            machine.apply(&mut store, entry);
        }
        Self { setup, entries, machine, store_digest: store.digest() }
    }

    /// This log with `commands` at its end.
    pub(crate) fn with(&self, time_ms: u64, commands: impl IntoIterator<Item = Command<C::Command>>) -> Self {
        let added = commands.into_iter().map(|command| wire::encode(&(time_ms, command)).into());
        Self::replay(self.setup.clone(), self.entries.iter().cloned().chain(added).collect(), None)
    }

    /// Checks that a replica which restarts just before the last entry comes to the same state, of which `shown`
    /// is what its checkpoints leave out.
    pub(crate) fn check_restart<T: PartialEq>(&self, shown: impl Fn(&C) -> T) -> Result<(), Promise> {
        let restarted = Self::replay(self.setup.clone(), self.entries.clone(), Some(self.entries.len() - 1));
        let state = |it: &Self| (it.machine.digest(), it.store_digest, it.machine.head()(), shown(it.core()));
        (state(self) == state(&restarted)).then_some(()).ok_or(Promise::RestartsAlike)
    }

    pub(crate) fn core(&self) -> &C {
        &self.machine.core
    }

    pub(crate) fn status(&self, id: &BundleId) -> Status {
        self.machine.statuses.in_memory(id).expect("no id is retired so soon")
    }
}
