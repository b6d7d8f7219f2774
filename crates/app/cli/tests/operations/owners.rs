//! A ledger that belongs to another party. Each party has a directory of its own, and only [`send`] crosses between them.

mod absences;
mod pairs;
mod wishes;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use sb_client::api;
use sb_lab::workload::user;
use sb_node::admin::{Admin, Operation};
use sb_node::{NetworkFile, OperatorFolder, OwnerCharter, Switches};
use sb_protocol::{Bundle, BundleId, GroupKey, Hash, Name, Salt, Status, Step, Wallet, action};
use sb_testkit::{assert_refused, copy, files_in, now_s};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::backups::{boot_restored, cut_in, lose_everything};
use crate::fleet::Fleet;
use crate::indexer::Indexer;
use crate::keys::verifies;
use crate::load::{LIFETIME_S, Load, SEED};
use crate::{ARCHIVES, BINARY, BUILDER, GIVE_UP, PAYMENTS, eventually, id};

const PARKING: Name = Name::new("parking-0");
const LOT: Name = Name::new("lot");
const SPACES: u64 = 1000;
const FEE: u64 = 5;

fn seller() -> Wallet {
    Wallet::derive(SEED, "parking", 0)
}

struct Owner {
    running: BTreeMap<u8, Child>,
    directory: TempDir,
}

/// Copies a file or a folder to the other party.
fn send(from: &Path, to: &Path) {
    let part = to.with_extension("part");
    copy(from, &part);
    fs::rename(part, to).unwrap();
}

impl Owner {
    /// Describes a ledger with three replicas, on four hosts from the `first` of the fleet's subnet.
    fn describe(fleet: &Fleet, name: &str, first: u8) -> Self {
        let owner = Self { running: BTreeMap::new(), directory: tempfile::tempdir().unwrap() };
        let issuer = seller().address();
        let mut text =
            format!("name = '{name}'\nkind = 'ticketing'\nissuer = '{issuer}'\ncreators = ['{issuer}']\n");
        text.push_str("hosts.expose = ['monitor']\n");
        text.extend(
            (0..4).map(|it| format!("[[host]]\nname = 'a{it}'\naddress = '{}'\n", fleet.address(first + it))),
        );
        fs::write(owner.path("parking.toml"), text).unwrap();
        owner.hear(fleet);
        owner
    }

    /// Follows the manual's section on joining.
    async fn join(fleet: &Fleet) -> Self {
        let mut owner = Self::describe(fleet, "parking-0", 10);
        owner.run("init parking.toml --out . --network network.toml").await.unwrap();
        owner.get_accepted(fleet, "finish --network network.toml", 1).await;
        let create = Step {
            asset: LOT,
            amount: SPACES,
            price: FEE,
            accepts: vec![PAYMENTS],
            ..Step::new(PARKING, action::CREATE_EVENT, seller().address())
        };
        land(fleet, &seller(), vec![create]).await;
        owner
    }

    fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments.split_whitespace()).current_dir(self.directory.path()).kill_on_drop(true);
        command
    }

    /// Runs `superbuilder owner`, and returns all that it printed, as an error if it failed.
    fn run(&self, arguments: &str) -> impl Future<Output = Result<String, String>> + use<> {
        let mut command = self.command(&format!("owner {arguments} --patience-s {}", GIVE_UP.as_secs()));
        let running = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        async {
            let output = running.wait_with_output().await.unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            if output.status.success() { Ok(text) } else { Err(text) }
        }
    }

    fn charter(&self) -> OwnerCharter {
        OwnerCharter::load(&self.path("owner/charter.toml")).unwrap()
    }

    fn admin(&self) -> Admin {
        OperatorFolder::open(&self.path("owner")).unwrap().admin().unwrap()
    }

    fn root_key(&self) -> GroupKey {
        let secret = fs::read_to_string(self.path("owner/root.key")).unwrap();
        GroupKey::from_secret(format!("0x{secret}").parse::<Hash>().unwrap().0)
    }

    fn hear(&self, fleet: &Fleet) {
        send(&fleet.path("operator/network.toml"), &self.path("network.toml"));
    }

    /// Runs a command until it has signed the next charter, and kills it there.
    async fn sign(&self, arguments: &str) {
        let before = self.charter().number;
        let is_signed = async || (self.charter().number > before).then_some(());
        tokio::select! {
            () = eventually(arguments, is_signed) => {}
            output = self.run(arguments) => assert!(self.charter().number > before, "{arguments}: {output:?}"),
        }
    }

    /// Sends the charter with this `number` to the operator, who accepts it. Meanwhile the owner runs a command, and brings new
    /// replicas to their hosts. With `--network`, it waits for the operator's file first.
    async fn get_accepted(&mut self, fleet: &Fleet, arguments: &str, number: u64) -> String {
        assert_eq!(self.charter().number, number);
        send(&self.path("owner/charter.toml"), &fleet.path("charter.toml"));
        let accepting = tokio::spawn(fleet.run_admin("accept charter.toml"));
        if arguments.contains("--network") {
            let is_taken = || fleet.file().owners.get(&PARKING).is_some_and(|it| it.number == number);
            eventually("it is accepted", async || (is_taken() || accepting.is_finished()).then_some(()))
                .await;
            self.hear(fleet);
        }
        let waiting = tokio::spawn(self.run(arguments));
        let mut brought = BTreeSet::new();
        while !waiting.is_finished() || !accepting.is_finished() {
            self.bring_new_replicas(&mut brought);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        match (accepting.await.unwrap(), waiting.await.unwrap()) {
            (Ok(_), Ok(said)) => said,
            outcomes => panic!("{arguments}: {outcomes:#?}"),
        }
    }

    fn bring_new_replicas(&mut self, brought: &mut BTreeSet<u16>) {
        let OwnerCharter { mut replicas, recovers_on, .. } = self.charter();
        replicas.retain(|id, _| recovers_on.is_none_or(|chosen| chosen == id.number));
        for (id, endpoint) in replicas {
            let host = endpoint.address.rsplit('.').next().unwrap().parse::<u8>().unwrap() - 11;
            let config = format!("nodes/{}.{}/node.toml", id.group, id.number);
            let is_new = !self.path(&format!("machine-{host}/{config}")).exists();
            if is_new && self.path(&format!("hosts/a{host}/{config}")).exists() && brought.insert(id.number) {
                let mut ship = std::process::Command::new("cp");
                ship.args(["-an", &format!("hosts/a{host}/."), &format!("machine-{host}")]);
                ship.current_dir(self.path("")).status().unwrap();
                // A host whose only replica is revoked has heard of no later one, and the manual's copy replaces its file.
                let files = ["hosts/a", "machine-"].map(|it| self.path(&format!("{it}{host}/network.toml")));
                if !NetworkFile::load(&files[1]).unwrap().nodes.contains_key(&id) {
                    send(&files[0], &files[1]);
                }
                if !self.running.contains_key(&host) {
                    self.boot(host);
                }
            }
        }
    }

    fn boot(&mut self, host: u8) {
        let mut boot = self.command(&format!("host machine-{host} --parent {}", std::process::id()));
        self.running.insert(host, boot.stderr(Stdio::null()).spawn().unwrap());
    }

    async fn stop_every_machine(&mut self) {
        let (admin, replicas) = (self.admin(), self.charter().replicas);
        self.running.clear();
        let are_gone = async || admin.statuses(replicas.keys().copied()).await.values().all(Result::is_err);
        eventually("the replicas have died", async || are_gone().await.then_some(())).await;
    }

    async fn lose_every_machine(&mut self) {
        let hosts = Vec::from_iter(self.running.keys().copied());
        self.stop_every_machine().await;
        hosts.iter().for_each(|host| fs::remove_dir_all(self.path(&format!("machine-{host}"))).unwrap());
    }

    async fn all_is_well(&self, fleet: &Fleet) {
        fleet.all_is_well().await;
        eventually("all is well", async || self.run("status").await.inspect_err(|it| eprintln!("{it}")).ok())
            .await;
    }
}

fn sign(fleet: &Fleet, signer: &Wallet, steps: Vec<Step>) -> sb_protocol::SignedBundle {
    let network = fleet.file().network.name;
    signer.sign(Bundle { network, steps, expires_at: now_s() + LIFETIME_S, salt: Salt(rand::random()) })
}

async fn land(fleet: &Fleet, signer: &Wallet, steps: Vec<Step>) -> BundleId {
    let report = fleet.client().send_and_wait(sign(fleet, signer, steps)).await.unwrap();
    assert!(matches!(report.status, Status::Applied { .. }), "{report:?}");
    report.id
}

fn purchase() -> Vec<Step> {
    let buyer = user(SEED, 0).address();
    vec![
        Step::transfer(PAYMENTS, buyer, seller().address(), FEE),
        Step::buy_ticket(PARKING, buyer, LOT, 1, 1),
    ]
}

/// Buys a space on the owner's ledger with the operator's money, and checks that both ledgers then show so many `sales`.
async fn park(fleet: &Fleet, sales: u64) -> BundleId {
    let (id, client) = (land(fleet, &user(SEED, 0), purchase()).await, fleet.client());
    let have_both = async || {
        let takings =
            client.call(api::GetBalance { ledger: PAYMENTS, account: seller().address() }).await.ok()?.value;
        let lot = client.call(api::GetEvent { ledger: PARKING, event: LOT }).await.ok()?.value?;
        ((takings, lot.seats_left) == (sales * FEE, SPACES - sales)).then_some(())
    };
    eventually("both ledgers show the sales", have_both).await;
    id
}

/// Asserts that no file under `there` has a line of any private key under `here`. No node may run in either.
fn assert_no_secret_crosses(here: &Path, there: &Path) {
    let mut secrets = BTreeSet::new();
    for (path, bytes) in files_in(here) {
        let text = String::from_utf8_lossy(&bytes);
        let pem = text.split("PRIVATE KEY-----\n").nth(1);
        if let Some(secret) = pem.or(path.extension().is_some_and(|it| it == "key").then_some(&text)) {
            secrets.extend(secret.lines().filter(|it| it.len() == 64).map(|it| it.as_bytes().to_vec()));
        }
    }
    assert!(secrets.len() > 5, "{secrets:?}");
    for (path, bytes) in files_in(there) {
        let mut words = bytes.split(|it| !it.is_ascii_graphic()).flat_map(|it| it.windows(64));
        assert!(!words.any(|it| secrets.contains(it)), "{} has the other party's secret", path.display());
    }
}

#[tokio::test]
async fn an_owner_joins_changes_recovers_consents_and_leaves_and_no_secret_crosses() {
    let mut fleet = Fleet::found(3).await;
    let load = Load::start(fleet.client()).await;
    let mut owner = Owner::join(&fleet).await;
    owner.all_is_well(&fleet).await;
    let id = park(&fleet, 1).await;
    let receipt = fleet.client().call(api::GetReceipt { id }).await.unwrap();

    // Each of these is killed once it has signed.
    owner.sign("replace-replica parking-0/1 --on a3").await;
    assert_refused(owner.run("change-key").await, "the operator to accept charter 2");
    owner.get_accepted(&fleet, "finish", 2).await;
    assert_eq!(fleet.voters(PARKING).await, [0, 2, 3]);
    owner.sign("change-key").await;
    owner.get_accepted(&fleet, "finish", 3).await;
    assert!(fleet.file().network.key_changes.of(PARKING)[0].is_done() && verifies(&fleet, &receipt).await);
    owner.run("restart").await.unwrap();
    park(&fleet, 2).await;

    owner.lose_every_machine().await;
    assert_refused(fleet.run_admin("override parking-0/0").await, "only its owner can");
    assert_refused(owner.run("override --on a0").await, "add `--network FILE`");
    owner.get_accepted(&fleet, "override --on a0 --network network.toml", 4).await;
    owner.sign("grow --replicas 3").await;
    owner.get_accepted(&fleet, "finish", 5).await;
    owner.all_is_well(&fleet).await;
    park(&fleet, 3).await;
    load.check().await;
    let indexer = Indexer::start(&fleet, "machine-0").await;
    let has_all = async || {
        let held = indexer.holdings(user(SEED, 0).address()).await.value.holdings;
        let parked =
            Vec::from_iter(held.iter().filter(|it| it.ledger == PARKING).map(|it| (it.asset, it.amount)));
        (parked == [(LOT, 3)]).then_some(())
    };
    eventually("an index has the owner's blocks", has_all).await;
    indexer.kill().await;

    fleet.run_admin("change-key authority").await.unwrap();
    fleet.run_admin(&format!("change-key {BUILDER}")).await.unwrap();
    park(&fleet, 4).await;
    // A backup's cut is a little before its start.
    tokio::time::sleep(Duration::from_secs(3)).await;
    fleet.run("backup safe").await.unwrap();
    park(&fleet, 5).await;
    // The restore gives this up too.
    owner.sign("leave").await;
    owner.lose_every_machine().await;
    lose_everything(&mut fleet, 0..3).await;
    fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();
    send(&fleet.path("restored/owners/parking-0"), &owner.path("share"));
    boot_restored(&mut fleet);
    assert_refused(fleet.run("status").await, "parking-0 waits for its owner to consent");
    assert_refused(fleet.run_admin("accept charter.toml").await, "consents to one with");
    owner.hear(&fleet);
    assert_refused(owner.run("finish --network network.toml").await, "a restore lies between");
    assert_refused(owner.run("restore share").await, "give --accept-data-loss");
    fleet.pay(false).await;
    owner.run("restore share --accept-data-loss").await.unwrap();
    owner.get_accepted(&fleet, "finish --network network.toml", 7).await;
    owner.all_is_well(&fleet).await;
    park(&fleet, 5).await;
    fleet.run("backup safe").await.unwrap();

    owner.sign("leave").await;
    send(&owner.path("owner/charter.toml"), &fleet.path("charter.toml"));
    for _ in ["first", "repeated"] {
        fleet.run_admin("accept charter.toml").await.unwrap();
    }
    owner.hear(&fleet);
    owner.run("finish --network network.toml").await.unwrap();
    fleet.all_is_well().await;
    fleet.pay(true).await;
    assert!(fleet.file().network.departures.has_left(PARKING) && verifies(&fleet, &receipt).await);

    owner.running.clear();
    fleet.stop_all(0..3).await;
    assert_no_secret_crosses(&owner.path(""), &fleet.path(""));
    assert_no_secret_crosses(&fleet.path(""), &owner.path(""));
}

#[tokio::test]
async fn the_operator_goes_on_without_an_owner_who_stays_away() {
    let mut fleet = Fleet::found(3).await;
    let idler = Owner::describe(&fleet, "laundry-0", 20);
    idler.run("init parking.toml --out . --network network.toml").await.unwrap();
    send(&idler.path("owner/charter.toml"), &fleet.path("charter.toml"));
    fleet.run_until("accept charter.toml", async || !fleet.file().owners.is_empty()).await;
    fleet.run_admin("withdraw-ledger laundry-0").await.unwrap();
    assert_refused(fleet.run_admin("accept charter.toml").await, "has been withdrawn");

    let mut owner = Owner::join(&fleet).await;
    park(&fleet, 1).await;
    owner.lose_every_machine().await;
    assert_refused(fleet.run("status").await, "have its owner start or override it");
    fleet.change("add-ledger payments-1 --kind payments").await;
    fleet.change(&format!("replace-replica {}", fleet.node_on(0, BUILDER))).await;
    fleet.pay(true).await;

    fleet.run("backup safe").await.unwrap();
    lose_everything(&mut fleet, 0..3).await;
    fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();
    boot_restored(&mut fleet);
    fleet.pay(false).await;
    let is_stuck = async || {
        fleet
            .run("admin leave parking-0 --even-if-down --patience-s 1")
            .await
            .err()
            .filter(|it| it.contains("vouch builder-0"))
    };
    eventually("it names the way on", is_stuck).await;
    fleet.run_admin("vouch builder-0 --no-disk-is-old").await.unwrap();
    assert_refused(fleet.run_admin("leave parking-0 --even-if-down").await, "any bundle after its cut");
    fleet.run_admin("leave parking-0 --even-if-down --accept-data-loss").await.unwrap();
    fleet.all_is_well().await;
    fleet.pay(true).await;
}

#[tokio::test]
async fn a_restored_network_is_backed_up_and_restored_again_before_an_owner_has_consented() {
    let mut fleet = Fleet::found(3).await;
    let mut owner = Owner::join(&fleet).await;
    back_up_with(&fleet, park(&fleet, 1).await).await;
    owner.lose_every_machine().await;
    let mut paid = Vec::new();

    for source in ["safe", "safe", "archive --operator newest"] {
        lose_everything(&mut fleet, 0..3).await;
        fleet.run(&format!("restore {source} --out restored --accept-data-loss")).await.unwrap();
        let _is_replaced = fs::remove_dir_all(owner.path("share"));
        send(&fleet.path("restored/owners/parking-0"), &owner.path("share"));
        boot_restored(&mut fleet);
        paid.push(fleet.pay(false).await);
        back_up_with(&fleet, *paid.last().unwrap()).await;
        fleet.stop(0).await;
        for (from, to) in [
            (fleet.path_of(fleet.node_on(0, ARCHIVES), "data"), "archive"),
            (fleet.path("operator"), "newest"),
        ] {
            let _is_replaced = fs::remove_dir_all(fleet.path(to));
            copy(&from, &fleet.path(to));
        }
        fleet.boot(0, "");
    }

    owner.run("restore share --accept-data-loss").await.unwrap();
    owner.get_accepted(&fleet, "finish --network network.toml", 2).await;
    owner.all_is_well(&fleet).await;
    park(&fleet, 2).await;
    for id in paid {
        fleet.assert_applied(id).await;
    }
    fleet.run("backup safe").await.unwrap();
}

/// Takes backups until one is cut after the transaction `id` was applied.
async fn back_up_with(fleet: &Fleet, id: BundleId) {
    fleet.assert_applied(id).await;
    let applied_by = std::time::SystemTime::now();
    let has_it = async || (cut_in(&fleet.run("backup safe").await.unwrap()) > applied_by).then_some(());
    eventually("a backup has it", has_it).await;
}

#[tokio::test]
async fn a_restore_to_before_an_owner_joined_asks_before_it_splits_its_bundles() {
    let mut fleet = Fleet::found(3).await;
    back_up_with(&fleet, fleet.pay(true).await).await;
    let said = fleet.run("restore safe --out restored").await.unwrap_err();
    assert!(said.contains("No bundle is split"), "{said}");
    let owner = Owner::join(&fleet).await;
    let split = park(&fleet, 1).await;
    fleet.stop_all(0..3).await;

    let unchecked = fleet.run("restore safe --out restored --operator lost").await.unwrap_err();
    assert!(
        unchecked.contains("has joined since") && !unchecked.contains("No bundle is split"),
        "{unchecked}"
    );
    let restore = "restore safe --out restored --accept-data-loss";
    assert_refused(fleet.run(restore).await, "parking-0 belongs to another party, joined after the cut");
    assert!(!fleet.path("restored").exists());
    fleet.run(&format!("{restore} --accept-split-bundles")).await.unwrap();
    send(&fleet.path("restored/operator/network.toml"), &owner.path("restored.toml"));
    assert_eq!(listed_in(&owner.run("restore restored.toml").await.unwrap()), [split]);
}

fn listed_in(said: &str) -> Vec<BundleId> {
    said.lines().filter_map(|line| line.strip_prefix("  ")?.parse().ok()).collect()
}

#[tokio::test]
async fn an_owner_is_shown_just_the_bundles_that_its_refusal_of_a_restore_would_split() {
    let mut fleet = Fleet::found(3).await;
    let owner = Owner::join(&fleet).await;
    let whole = park(&fleet, 1).await;
    // Its link has then ended.
    eventually("it has a receipt", async || fleet.client().call(api::GetReceipt { id: whole }).await.ok())
        .await;
    back_up_with(&fleet, whole).await;
    let finalized = park(&fleet, 2).await;
    eventually("it has a receipt", async || {
        fleet.client().call(api::GetReceipt { id: finalized }).await.ok()
    })
    .await;
    let last = park(&fleet, 3).await;
    lose_everything(&mut fleet, 0..3).await;

    let said = fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();
    send(&fleet.path("restored/owners/parking-0"), &owner.path("share"));
    let shown = owner.run("restore share").await.unwrap_err();

    assert!(said.contains("parking-0 goes back only if") && !(said + &shown).contains("No bundle is split"));
    assert_eq!(listed_in(&shown), [finalized, last], "{shown}");
    let saved = Vec::from_iter(files_in(&owner.path("owner/split")).into_values().flatten());
    let read = |line| serde_json::from_str::<sb_protocol::CheckedBundle>(line).unwrap().bundle.steps;
    assert_eq!(Vec::from_iter(str::from_utf8(&saved).unwrap().lines().map(read)), [purchase(), purchase()]);
}

/// Known issue 712a.
#[tokio::test]
#[should_panic(expected = "the space is not paid for")]
async fn a_bundle_stays_whole_though_its_owner_does_not_consent_to_a_restore() {
    let mut fleet = Fleet::found(3).await;
    let _owner = Owner::join(&fleet).await;
    back_up_with(&fleet, park(&fleet, 1).await).await;
    park(&fleet, 2).await;
    lose_everything(&mut fleet, 0..3).await;
    fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();
    boot_restored(&mut fleet);

    let read = async || {
        fleet.client().call(api::GetBalance { ledger: PAYMENTS, account: seller().address() }).await.ok()
    };
    assert_eq!(eventually("the ledger serves", read).await.value, 2 * FEE, "the space is not paid for");
}

async fn offer(fleet: &Fleet, charter: &OwnerCharter) -> Result<String, String> {
    fs::write(fleet.path("offer.toml"), toml::to_string(charter).unwrap()).unwrap();
    fleet.run_admin("accept offer.toml").await
}

#[tokio::test]
async fn neither_party_can_act_for_the_other() {
    let fleet = Fleet::found(3).await;
    for (name, first, cause) in [
        ("payments-7", 10, "no other ledger can be in its family"),
        ("payments-0", 10, "has a group payments-0 already"),
        ("parking-0", 2, "belongs to another party"),
    ] {
        let owner = Owner::describe(&fleet, name, first);
        assert_refused(owner.run("init parking.toml --out . --network network.toml").await, cause);
    }
    let mut owner = Owner::join(&fleet).await;
    let (first, replica) = (owner.charter(), id("parking-0/0"));
    owner.sign("change-key").await;
    owner.get_accepted(&fleet, "finish", 2).await;

    let commands =
        ["replace-replica parking-0/0", "grow parking-0", "change-key parking-0", "override parking-0/0"];
    let upkeep =
        ["restart parking-0", "lead parking-0/0", "rebuild parking-0/0", "vouch parking-0 --no-disk-is-old"];
    for command in commands.into_iter().chain(upkeep) {
        assert_refused(fleet.run_admin(command).await, "only its owner can");
    }
    assert_refused(fleet.run_admin("add-ledger parking-1 --kind ticketing").await, "in its family");
    assert_refused(fleet.run_admin(&format!("add-host h9 {}", fleet.address(10))).await, "parking-0/0 is at");
    assert_refused(owner.run("restart payments-0").await, "is not this owner's");

    // The replicas refuse too, whatever the operator's program does.
    let admin = fleet.admin();
    for (operation, cause) in [
        (Operation::AddMember(9), "does not let the operator add replica 9"),
        (Operation::RemoveMember(1), "does not let the operator remove replica 1"),
        (Operation::Ignore(1), "does not let the operator remove replica 1"),
        (Operation::HandOver(None), "take the lead from"),
        (Operation::HandOver(Some(1)), "only its owner"),
        (Operation::Rebuild, "only its owner"),
        (Operation::Vouch, "only its owner"),
        (Operation::AcceptLoss, "only its owner"),
        (Operation::CallForged(1), "only its owner"),
        (Operation::PrepareOverride, "only its owner"),
        (Operation::RenewOverride, "only its owner"),
    ] {
        assert_refused(said(admin.operate(replica, operation).await), cause);
    }
    let others = [
        admin.exit(replica).await,
        admin.reload(replica).await,
        admin.switch(replica, Switches::default()).await,
    ];
    others.into_iter().for_each(|outcome| assert_refused(said(outcome), "only its owner"));
    let credentials = sb_node::Credentials::load(
        fleet.file().network.name,
        &fleet.path("operator/authority.pem"),
        &owner.path("owner/identity.pem"),
    );
    let outcome = Admin::new(credentials.unwrap(), fleet.file().nodes).exit(fleet.node_on(0, PAYMENTS)).await;
    assert_refused(said(outcome), "the owner of parking-0 may not administer");

    let thief = GroupKey::from_secret([7; 32]);
    let mut altered = OwnerCharter { number: 3, ..owner.charter() };
    altered.later_keys.push(thief.public());
    let (mut usurped, mut refounded, mut foreign) = (altered.clone(), altered.clone(), altered.clone());
    usurped.founding.root = thief.public();
    usurped.sign(&thief);
    refounded.founding.issuer = user(SEED, 0).address();
    refounded.sign(&owner.root_key());
    foreign.founding.network = thief.public();
    foreign.sign(&owner.root_key());
    let mut swollen = altered.clone();
    swollen.later_keys.resize(500, thief.public());
    swollen.sign(&owner.root_key());
    let charters = [
        (altered, "is not as its root key has signed it"),
        (usurped, "is not from the owner of parking-0"),
        (refounded, "changes what parking-0 was founded with"),
        (foreign, "is for another network"),
        (swollen, "a charter may have at most"),
    ];
    assert_refused(offer(&fleet, &first).await, "is stale");
    for (charter, cause) in charters {
        assert_refused(offer(&fleet, &charter).await, cause);
        assert_forgery_refused(&fleet, cause, |file| drop(file.owners.insert(PARKING, charter))).await;
    }
    assert_forgery_refused(&fleet, "stays with the party", |file| file.owners.clear()).await;
    assert_forgery_refused(&fleet, "has not agreed to a later key", |file| {
        drop(file.owners.insert(PARKING, first))
    })
    .await;
    assert_forgery_refused(&fleet, "has not agreed to a later key", |file| {
        file.network.key_changes.announce(PARKING, thief.public(), file.network.revision);
    })
    .await;
    assert_forgery_refused(&fleet, "has not agreed to the replica 9", |file| {
        file.network.members_mut(PARKING).unwrap().push(9);
        let endpoint = sb_node::Endpoint { address: fleet.address(30), ..file.nodes[&replica].clone() };
        file.nodes.insert(id("parking-0/9"), endpoint);
    })
    .await;
    park(&fleet, 1).await;

    // The operator can stop it.
    fleet.run_admin("leave parking-0").await.unwrap();
    fleet.all_is_well().await;
}

fn said(outcome: Result<(), sb_node::admin::AdminError>) -> Result<String, String> {
    outcome.map(|()| String::new()).map_err(|error| error.to_string())
}

/// Seals an edit as the operator, and offers it to a node of each party.
async fn assert_forgery_refused(fleet: &Fleet, cause: &str, edit: impl FnOnce(&mut NetworkFile)) {
    let mut file = fleet.file();
    file.network.revision += 1;
    edit(&mut file);
    OperatorFolder::open(&fleet.path("operator")).unwrap().seal(&mut file).unwrap();
    for node in [id("parking-0/0"), fleet.node_on(0, BUILDER)] {
        assert_refused(said(fleet.admin().publish(node, &file).await), cause);
    }
}

#[tokio::test]
async fn an_owners_ledger_does_not_become_the_keeper_of_references() {
    let issuer = seller().address();
    let fleet =
        Fleet::describe(3, &format!("issuer = '{issuer}'\nnetwork.ledgers = {{}}\nnetwork.evm.chain = {{}}"));
    fleet.run("init hosts.toml --out .").await.unwrap();
    let owner = Owner::describe(&fleet, "parking-0", 10);
    owner.run("init parking.toml --out . --network network.toml").await.unwrap();
    send(&owner.path("owner/charter.toml"), &fleet.path("charter.toml"));

    assert_refused(fleet.run_admin("accept charter.toml").await, "first add a payments ledger of your own");
}
