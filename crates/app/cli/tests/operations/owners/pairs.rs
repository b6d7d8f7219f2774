//! Draws two commands of either party, kills each once it has begun, and puts a fault between them. Doing what
//! `status` and the refusals then advise must end well. `PAIR_SEEDS=0..100` runs other seeds.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sb_protocol::Name;

use super::{Owner, PARKING, park, send};
use crate::fleet::Fleet;
use crate::{BUILDER, GIVE_UP, PAYMENTS, TICKETING, eventually};

const COMMANDS: [&str; 13] = [
    "admin add-ledger payments-1 --kind payments",
    "admin grow payments-0 --replicas 4",
    "admin grow payments-0 --replicas 3",
    "admin replace-replica payments-0/1",
    "admin replace-replica builder-0/2",
    "admin change-key payments-0",
    "admin change-key builder-0",
    "admin leave ticketing-0 --even-if-down",
    "owner replace-replica parking-0/0 --on a3",
    "owner replace-replica parking-0/1",
    "owner grow --replicas 4",
    "owner grow --replicas 3",
    "owner change-key",
];

#[derive(Debug, Clone, Copy)]
enum Fault {
    None,
    /// It is down until the second command has been killed.
    DeadHost,
    /// The same for all the owner's hosts.
    AbsentOwner,
    /// All the replicas of this group lose their disks.
    LostDisks(Name),
}

struct Parties {
    fleet: Fleet,
    owner: Owner,
    /// The owner's replicas that have been copied to their hosts.
    brought: BTreeSet<u16>,
}

impl Parties {
    /// Runs `command` until it has recorded its change, or has been refused. One that only repeats another is killed as it waits.
    async fn begin(&self, command: &str, is_charter_sent: bool) {
        let (number, revision) = (self.owner.charter().number, self.fleet.file().network.revision);
        let has_begun = async || {
            (self.owner.charter().number > number || self.fleet.file().network.revision > revision)
                .then_some(())
        };
        let running = async {
            match command.split_once(' ').unwrap() {
                ("owner", arguments) => self.owner.run(arguments).await,
                (_, arguments) => self.fleet.run_admin(arguments).await,
            }
        };
        tokio::select! {
            () = eventually(command, has_begun) => eprintln!("{command}: killed"),
            () = tokio::time::sleep(Duration::from_secs(5)) => eprintln!("{command}: killed as it waited"),
            output = running => eprintln!("{command}: {output:?}"),
        }
        if is_charter_sent && self.owner.charter().number > number {
            send(&self.owner.path("owner/charter.toml"), &self.fleet.path("charter.toml"));
            Box::pin(self.begin("admin accept charter.toml", false)).await;
        }
    }

    async fn strike(&mut self, fault: Fault) {
        match fault {
            Fault::None => {}
            Fault::DeadHost => self.fleet.stop(1).await,
            Fault::AbsentOwner => self.owner.stop_every_machine().await,
            Fault::LostDisks(PARKING) => {
                self.owner.lose_every_machine().await;
                self.brought.clear();
            }
            Fault::LostDisks(group) => {
                let mut replicas = self.fleet.file().group(group);
                replicas.retain(|&id| self.fleet.path_of(id, "node.toml").exists());
                let rename =
                    |id, from, to| fs::rename(self.fleet.path_of(id, from), self.fleet.path_of(id, to));
                replicas.iter().for_each(|&id| rename(id, "node.toml", "stopped.toml").unwrap());
                let admin = self.fleet.admin();
                let are_gone = async || admin.statuses(replicas.clone()).await.values().all(Result::is_err);
                eventually("they have stopped", async || are_gone().await.then_some(())).await;
                for &id in &replicas {
                    fs::remove_dir_all(self.fleet.path_of(id, "data")).unwrap();
                    rename(id, "stopped.toml", "node.toml").unwrap();
                }
            }
        }
    }

    fn end(&mut self, fault: Fault) {
        match fault {
            Fault::DeadHost => self.fleet.boot(1, ""),
            Fault::AbsentOwner => (0..3).for_each(|host| self.owner.boot(host)),
            Fault::None | Fault::LostDisks(_) => {}
        }
    }

    /// Runs a command of each party at once, for a few seconds. Meanwhile they exchange files, and copy new nodes to their hosts.
    async fn run(&mut self, of_operator: &str, of_owner: &str) -> String {
        send(&self.owner.path("owner/charter.toml"), &self.fleet.path("charter.toml"));
        self.owner.hear(&self.fleet);
        let operator = tokio::spawn(self.fleet.run(&format!("admin {of_operator} --patience-s 6")));
        let mut owner =
            self.owner.command(&format!("owner {of_owner} --network network.toml --patience-s 6"));
        let owner = tokio::spawn(async move { owner.output().await.unwrap() });
        while !operator.is_finished() || !owner.is_finished() {
            self.owner.hear(&self.fleet);
            self.owner.bring_new_replicas(&mut self.brought);
            for id in self.fleet.file().members().into_iter().filter(|id| id.group != PARKING) {
                let is_listed = self.fleet.file().nodes.contains_key(&id);
                if is_listed && self.fleet.is_written(id) && !self.fleet.path_of(id, "node.toml").exists() {
                    self.fleet.ship(self.fleet.host_of(id));
                }
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        let said = operator.await.unwrap().unwrap_or_else(|refusal| refusal);
        let owner_said = String::from_utf8(owner.await.unwrap().stderr).unwrap();
        let last = |text: &str| text.lines().last().unwrap_or_default().to_owned();
        eprintln!("admin {of_operator}: {}\nowner {of_owner}: {}", last(&said), last(&owner_said));
        said
    }

    async fn follow_the_advice(&mut self) {
        let (deadline, mut refusal) = (Instant::now() + 3 * GIVE_UP, String::new());
        loop {
            self.owner.hear(&self.fleet);
            let (status, owners) =
                tokio::join!(self.fleet.run("status"), self.owner.run("status --network network.toml"));
            if status.is_ok() && owners.is_ok() {
                return;
            }
            let (status, owners) = (status.err().unwrap_or_default(), owners.err().unwrap_or_default());
            assert!(Instant::now() < deadline, "{status}{owners}{refusal}");
            let has_no_disk = !(0..4).any(|host| self.owner.path(&format!("machine-{host}")).exists());
            let is_recovering = self.owner.charter().recovers_on.is_some() && owners.contains("It waits for");
            let of_owner = if has_no_disk || is_recovering {
                "override --on a0 --accept-data-loss"
            } else {
                let advised = owners.split_once("must run `superbuilder owner ");
                advised.and_then(|(_, rest)| rest.split('`').next()).unwrap_or("finish")
            };
            if has_no_disk && !is_recovering {
                self.owner.sign("override --on a0").await;
                continue;
            }
            let of_operator = match advised(&status, "override").or(advised(&status, "leave")) {
                Some(command) => format!("{command} --accept-data-loss"),
                None if owners.contains("the operator to accept") => "accept charter.toml".into(),
                None => "finish".into(),
            };
            refusal = self.run(&of_operator, of_owner).await;
        }
    }
}

/// The first `admin` command in `text` that begins with `verb`.
fn advised(text: &str, verb: &str) -> Option<String> {
    let (_, rest) = text.split_once(&format!("`superbuilder admin {verb} "))?;
    Some(format!("{verb} {}", rest.split('`').next()?.replace("HOST", "h0")))
}

async fn run(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let lost = [BUILDER, PAYMENTS, TICKETING, PARKING].map(Fault::LostDisks);
    let fault = *[&[Fault::None, Fault::DeadHost, Fault::AbsentOwner], &lost[..]]
        .concat()
        .choose(&mut random)
        .unwrap();
    let [first, second] = [(); 2].map(|()| (*COMMANDS.choose(&mut random).unwrap(), random.random()));
    eprintln!("seed {seed}: {first:?}, {fault:?}, {second:?}");
    let fleet = Fleet::found(4).await;
    let owner = Owner::join(&fleet).await;
    let mut parties = Parties { fleet, owner, brought: BTreeSet::new() };
    parties.fleet.pay(true).await;
    park(&parties.fleet, 1).await;

    parties.begin(first.0, first.1).await;
    parties.strike(fault).await;
    parties.begin(second.0, second.1).await;
    parties.end(fault);
    parties.follow_the_advice().await;

    park(&parties.fleet, 2).await;
}

#[tokio::test]
async fn the_advice_ends_well_after_any_two_commands_and_a_fault() {
    let seeds = std::env::var("PAIR_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        run(seed).await;
    }
}
