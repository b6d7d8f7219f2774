//! A node as a child process, which never outlives its parent.

use std::fs::OpenOptions;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};

use rustix::process::{self, Pid, Signal};
use sb_protocol::NodeId;

use crate::{HostFolder, Memento};

/// A running `superbuilder node`. Dropping it kills the process.
#[derive(Debug)]
pub struct NodeProcess(Child);

type Order = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel kills a child when the *thread* that started it ends, so one that never ends starts them all.
static SPAWNER: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
    let (sender, orders) = mpsc::channel::<Order>();
    std::thread::spawn(move || {
        orders.iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())))
    });
    sender
});

impl NodeProcess {
    /// Starts the node `id` of `host`, with its output added to its log file. Without a `memento`, it starts as after a reboot.
    pub fn start(
        binary: &Path,
        host: &HostFolder,
        id: NodeId,
        memento: Option<&Memento>,
    ) -> io::Result<Self> {
        let input = memento.map_or(Ok(Stdio::null()), Memento::hand_over)?;
        let log = OpenOptions::new().create(true).append(true).open(host.log_file(id))?;
        let mut command = Command::new(binary);
        command.arg("node").arg("--config").arg(host.config_file(id));
        command.arg("--parent").arg(std::process::id().to_string());
        // In a group of its own, so that Ctrl-C reaches only the parent.
        command.stdin(input).stdout(log.try_clone()?).stderr(log).process_group(0);
        let (reply, child) = mpsc::channel();
        SPAWNER.send((command, reply)).expect("the spawner never ends");
        child.recv().expect("the spawner always answers").map(Self)
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// SIGKILL, without waiting for the process to be gone.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
    }

    /// SIGSTOP.
    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
    }

    /// SIGCONT.
    pub fn resume(&mut self) {
        self.signal(Signal::CONT);
    }

    /// Whether a SIGSTOP has taken effect.
    pub fn is_paused(&self) -> bool {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.pid())).unwrap_or_default();
        stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('T'))
    }

    fn signal(&mut self, signal: Signal) {
        // Once the child is reaped, its id may be another process's.
        if self.exit_status().is_none() {
            process::kill_process(Pid::from_child(&self.0), signal).expect("a parent may signal its child");
        }
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.kill();
        let _ = self.0.wait();
    }
}

/// Has the kernel kill this process, even while it is paused, when `parent` ends.
///
/// The child asks for this itself. Asking between fork and exec would need a real fork, which stalls
/// a parent that holds gigabytes, as a load driver does.
pub fn die_with(parent: u32) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if std::os::unix::process::parent_id() == parent {
        Ok(())
    } else {
        Err(io::Error::other("the parent has ended"))
    }
}
