//! `superbuilder host`

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use sb_node::{HostFolder, Memento, NetworkFile, Node, NodeProcess};
use sb_protocol::NodeId;

use crate::init::Recipe;
use crate::stop::until_stopped;

const POLL: Duration = Duration::from_millis(100);
const SCAN_GAP: Duration = Duration::from_secs(1);
/// The pause before starting a node that has failed doubles up to this, and is forgotten once it has run as long.
const MAX_RESTART_PAUSE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// This host's folder, as `init` wrote it.
    folder: PathBuf,
    // Gain: empty replicas begin a new history, and do not wait to be filled. Not measured. Off because on emptied
    // disks that could replace a network's history by its genesis. Turn it on at a network's very first start
    // only. Journal: journal/bugs/10-founded-again.md.
    /// First found the groups of its nodes. Give it at a new network's first start and never again: a
    /// host that has lost its disk is filled by the others.
    #[arg(long)]
    found: bool,
    // Gain: `--found` can be run once by hand, and stay out of a service's command line. Not measured. Off because
    // `host` is there to run the nodes. Turn it on when a service manager runs them. It has no journal entry.
    /// Do not go on to run the nodes. Without --found, this only checks that their data can be upgraded.
    #[arg(long)]
    no_start: bool,
}

pub(crate) async fn run(arguments: Arguments) -> Result<ExitCode> {
    let (folder, binary) = (HostFolder::at(&arguments.folder), installed_program()?);
    let _lock = folder.lock()?;
    // Once it runs, it bears with a later format, since its nodes may then be a later program.
    let file = NetworkFile::load(&folder.network_file())?;
    let nodes = nodes_to_run(&folder)?;
    nodes.iter().try_for_each(|&id| Node::check_upgrade(&folder.config_file(id)))?;
    make_genesis(&folder)?;
    if arguments.found {
        found(&folder, &nodes)?;
    }
    if arguments.no_start {
        return Ok(ExitCode::SUCCESS);
    }
    file.check_runnable().with_context(|| folder.network_file().display().to_string())?;
    until_stopped(supervise(&binary, &folder, nodes)).await
}

/// The path by which this program was started, with its symbolic links unresolved. A node that restarts then
/// picks up a new version, whether that has replaced the file or a link has been pointed at it.
fn installed_program() -> Result<PathBuf> {
    let running = std::env::current_exe()?;
    let name = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let candidates: Vec<PathBuf> = match name.components().count() {
        1 => std::env::split_paths(&search_path).map(|folder| folder.join(&name)).collect(),
        _ => vec![name],
    };
    // Whoever starts a program may call it anything.
    let installed = candidates.into_iter().find(|path| path.canonicalize().is_ok_and(|it| it == running));
    Ok(std::path::absolute(installed.unwrap_or(running))?)
}

/// Those that have a config here and have not been revoked.
fn nodes_to_run(folder: &HostFolder) -> Result<Vec<NodeId>> {
    let let_in = NetworkFile::nodes_at(&folder.network_file())?;
    Ok(folder.nodes()?.into_iter().filter(|id| let_in.contains(id)).collect())
}

fn make_genesis(folder: &HostFolder) -> Result<()> {
    let path = folder.recipe_file();
    if path.exists() && !folder.genesis_file().exists() {
        let read = || toml::from_str::<Recipe>(&sb_node::read_text(&path)?)?.genesis();
        folder.write_genesis(&read().with_context(|| path.display().to_string())?)?;
    }
    Ok(())
}

fn found(folder: &HostFolder, nodes: &[NodeId]) -> Result<()> {
    let file = NetworkFile::load(&folder.network_file())?;
    ensure!(
        file.network.revision == 1,
        "this network has been changed already: --found is for its very first start"
    );
    let mut replicas = Vec::new();
    for &id in nodes.iter().filter(|&&id| file.is_replica(id)) {
        let node = Node::open(&folder.config_file(id))?;
        ensure!(
            node.is_blank()?,
            "{id} has data already: --found is for a network's very first start. If that was made without it, or the data is an earlier network's, move the data directories away first"
        );
        replicas.push(node);
    }
    // A host with no replica founds nothing, and may well be started after the groups.
    ensure!(
        replicas.is_empty() || !folder.has_founded(&file)?,
        "this network has been founded already: --found is for its very first start, and a host that has lost its data is started without it. Only if the network has never served, remove {}",
        folder.founded_file().display()
    );
    folder.note_founding(&file)?;
    Ok(replicas.iter().try_for_each(Node::found)?)
}

/// Keeps the nodes running, and follows the folder as nodes are copied in or revoked.
async fn supervise(binary: &Path, folder: &HostFolder, mut nodes: Vec<NodeId>) -> Result<ExitCode> {
    let mut wards = BTreeMap::<NodeId, Ward>::new();
    let mut scanned = Instant::now();
    loop {
        wards
            .extract_if(.., |id, _| !nodes.contains(id))
            .for_each(|(id, _)| tracing::info!("{id} is revoked: stopped it"));
        for &id in &nodes {
            wards.entry(id).or_insert_with(Ward::new).tend(binary, folder, id);
        }
        tokio::time::sleep(POLL).await;
        if scanned.elapsed() >= SCAN_GAP {
            scanned = Instant::now();
            match nodes_to_run(folder) {
                Ok(found) => nodes = found,
                Err(error) => tracing::warn!("{error:#}"),
            }
        }
    }
}

/// One supervised node.
struct Ward {
    process: Option<NodeProcess>,
    /// When it was, or is to be, started.
    start_at: Instant,
    pause: Duration,
    /// By this its next process can tell that its disk is the one that the last had.
    memento: Option<Memento>,
}

impl Ward {
    fn new() -> Self {
        let memento = Memento::new().inspect_err(|error| {
            tracing::warn!(
                "a node that crashes will start as after a reboot, since it has no memento: {error}"
            );
        });
        Self { process: None, start_at: Instant::now(), pause: Duration::ZERO, memento: memento.ok() }
    }

    fn tend(&mut self, binary: &Path, folder: &HostFolder, id: NodeId) {
        if let Some(exit) = self.process.as_mut().and_then(NodeProcess::exit_status) {
            if exit.success() {
                self.restart_after(Duration::ZERO);
            } else {
                tracing::error!("{id} has stopped with {exit}: see {}", folder.log_file(id).display());
                self.fail();
            }
        }
        if self.process.is_none() && self.start_at <= Instant::now() {
            match NodeProcess::start(binary, folder, id, self.memento.as_ref()) {
                Ok(process) => {
                    tracing::info!(pid = process.pid(), "started {id}");
                    self.process = Some(process);
                }
                Err(error) => {
                    tracing::error!("cannot start {id}: {error}");
                    self.fail();
                }
            }
        }
    }

    fn fail(&mut self) {
        let was_steady = self.start_at.elapsed() > MAX_RESTART_PAUSE;
        let pause = if was_steady { POLL } else { (2 * self.pause).clamp(POLL, MAX_RESTART_PAUSE) };
        self.restart_after(pause);
    }

    fn restart_after(&mut self, pause: Duration) {
        (self.process, self.start_at, self.pause) = (None, Instant::now() + pause, pause);
    }
}
