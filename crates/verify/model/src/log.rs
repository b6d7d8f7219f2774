//! A group's log, and the machine that it gives.

use std::{rc::Rc, sync::Arc};

use sb_group::{Command, GroupMachine, RoleState, SealCheck};
use sb_host::MemoryDisk;
use sb_protocol::{BundleId, Network, Status, wire};
use sb_replica::Machine;
use sb_store::{Store, StoreConfig};

/// A machine cannot be copied, so each successor is made as a new replica would be: from the log.
pub(crate) struct Log<C: RoleState> {
    setup: Rc<(C::Setup, SealCheck)>,
    entries: Vec<Rc<[u8]>>,
    machine: GroupMachine<C>,
}

impl<C: RoleState> Log<C> {
    pub(crate) fn new(setup: C::Setup, network: &Network) -> Self {
        let configure = Command::Configure(Arc::new(Arc::new(network.clone()).into()));
        Self::replay(Rc::new((setup, SealCheck::accept_all())), Vec::new()).with(0, [configure])
    }

    fn replay(setup: Rc<(C::Setup, SealCheck)>, entries: Vec<Rc<[u8]>>) -> Self {
        let mut store = Store::create(Arc::new(MemoryDisk::new()), StoreConfig::TINY).expect("a sound disk");
        let mut machine = GroupMachine::genesis(&*setup, &mut store).expect("a sound disk");
        entries.iter().for_each(|entry| drop(machine.apply(&mut store, entry)));
        Self { setup, entries, machine }
    }

    /// This log with `commands` at its end.
    pub(crate) fn with(&self, time_ms: u64, commands: impl IntoIterator<Item = Command<C::Command>>) -> Self {
        let added = commands.into_iter().map(|command| wire::encode(&(time_ms, command)).into());
        Self::replay(self.setup.clone(), self.entries.iter().cloned().chain(added).collect())
    }

    pub(crate) fn core(&self) -> &C {
        &self.machine.core
    }

    pub(crate) fn status(&self, id: &BundleId) -> Status {
        self.machine.statuses.in_memory(id).expect("no id is retired so soon")
    }
}
