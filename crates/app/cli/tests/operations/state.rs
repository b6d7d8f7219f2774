//! Who may add to the state of a deployed network, and how much.

use sb_client::api::MayCreate;
use sb_protocol::{Address, Genesis, Name, Wallet};

use crate::backups::{boot_restored, lose_everything};
use crate::operators::{cut_off, open};
use crate::{PAYMENTS, TICKETING, eventually, fleet::Fleet, load::LIFETIME_S};

/// Sends a bundle from the command line, and returns what that printed.
async fn send(fleet: &Fleet, wallet: &Wallet, steps: &[&str]) -> String {
    let mut command = tokio::process::Command::new(crate::BINARY);
    command
        .args([
            "send",
            "--expires-s",
            &LIFETIME_S.to_string(),
            "--key",
            &const_hex::encode_prefixed(wallet.secret()),
        ])
        .args(steps);
    let output = command.args(["--gateway", &fleet.file().gateway_urls()[0]]).output().await.unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[track_caller]
fn says(output: String, words: &str) {
    assert!(output.contains(words), "expected `{words}` in: {output}");
}

#[tokio::test]
async fn a_key_with_nothing_creates_nothing_and_a_full_ledger_goes_on() {
    let [issuer, organiser] = [0, 1].map(|number| Wallet::derive(0, "state", number));
    let settings = format!(
        "issuer = '{}'\nstate_cap_bytes = 5000\nnetwork.slot_ms = 250\n\
         network.ledgers = {{ payments = 1, ticketing = 1 }}",
        issuer.address()
    );
    let mut fleet = Fleet::describe(3, &settings);
    fleet.run("init hosts.toml --out .").await.unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let account = organiser.address();
    let may_create =
        async || fleet.client().call(MayCreate { ledger: TICKETING, account }).await.unwrap().value;
    let event = |name| format!("ticketing-0 create-event asset={name} amount=9 price=1 accepts=payments");
    let grant = format!("ticketing-0 grant to={account}");

    says(send(&fleet, &organiser, &[&event("gig")]).await, "not_authorised");
    says(send(&fleet, &organiser, &[&grant]).await, "not_issuer");
    says(send(&fleet, &issuer, &[&grant]).await, "applied");
    assert!(may_create().await);
    says(send(&fleet, &organiser, &[&event("gig")]).await, "applied");
    says(send(&fleet, &issuer, &[&format!("ticketing-0 revoke to={account}")]).await, "applied");
    assert!(!may_create().await);
    says(send(&fleet, &organiser, &[&event("encore")]).await, "not_authorised");

    // The issuer's cell, its grant and the cap take 318 bytes, and an account 48.
    let issue = |to: Address| format!("payments-0 issue to={to} amount=5");
    says(send(&fleet, &issuer, &["payments-0 set-cap amount=420", &issue(account)]).await, "applied");
    let alarm = eventually("the alarm is raised", async || fleet.run("status").await.err()).await;
    says(alarm, "87% of its cap");
    says(send(&fleet, &issuer, &[&issue(issuer.address())]).await, "applied");
    let (pay_new, buy) = (
        format!("payments-0 transfer to={} amount=1", Address([1; 20])),
        "ticketing-0 buy-ticket asset=gig amount=1 payment=1",
    );
    let pay_organiser = format!("payments-0 transfer to={account} amount=1");
    says(send(&fleet, &issuer, &[&pay_new]).await, "state_full");
    says(send(&fleet, &issuer, &[&pay_new, &event("encore")]).await, "state_full");
    says(send(&fleet, &issuer, &[&pay_organiser, buy]).await, "applied");

    says(send(&fleet, &issuer, &["payments-0 set-cap amount=5000"]).await, "applied");
    says(send(&fleet, &issuer, &[&pay_new, &event("encore")]).await, "applied");
    fleet.all_is_well().await;
}

#[tokio::test]
async fn retired_keys_have_no_rights_on_added_ledgers_and_cannot_mint() {
    let [old, new, creator] = [0, 1, 2].map(|number| Wallet::derive(0, "retired", number));
    let settings = format!(
        "issuer = '{}'\ncreators = ['{}']\nnetwork.slot_ms = 250\nnetwork.ledgers = {{}}\n\
         network.evm.payments-evm.base_fee = 0",
        old.address(),
        creator.address()
    );
    let mut fleet = Fleet::describe(3, &settings);
    fleet.run("init hosts.toml --out .").await.unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    says(send(&fleet, &old, &[&format!("payments-evm name-issuer to={}", new.address())]).await, "applied");
    let revoke = format!("payments-evm revoke to={}", creator.address());
    says(send(&fleet, &new, &["payments-evm become-issuer", &revoke]).await, "applied");

    let mint = format!("payments-evm call to={:#x} data=0x40c10f19{:064x}{:064x}", sb_contracts::MONEY, 7, 5);
    says(send(&fleet, &old, &[&mint]).await, "reverted");
    says(send(&fleet, &new, &[&mint]).await, "applied");

    fleet.change("add-ledger payments-1 --kind payments").await;
    let issue = format!("payments-1 issue to={} amount=5", old.address());
    says(send(&fleet, &old, &[&issue]).await, "not_issuer");
    says(send(&fleet, &new, &[&issue, &mint]).await, "applied");
    let programme = "payments-1 run-programme amount=1 price=1 accepts=payments";
    for retired in [&old, &creator] {
        says(send(&fleet, retired, &[programme]).await, "not_authorised");
    }

    fleet.change("add-ledger payments-two --kind evm").await;
    let mint = mint.replace("payments-evm", "payments-two");
    let for_gas = format!("payments-two call to={} amount=1000000000000", old.address());
    says(send(&fleet, &new, &[&for_gas, &mint]).await, "applied");
    says(send(&fleet, &old, &[&mint]).await, "reverted");

    // The ledgers cannot tell any other key from one that was the issuer between the two.
    for named in [&old, &creator] {
        let stale = tempfile::NamedTempFile::new().unwrap();
        let genesis = Genesis { issuer: named.address(), ..Genesis::default() };
        sb_contracts::write_genesis(&genesis, Name::new("rollup"), 1, stale.as_file()).unwrap();
        let command = format!("add-ledger rollup --kind evm --genesis {}", stale.path().display());
        says(fleet.try_change(&command).await.unwrap_err(), "name the present issuer");
    }
}

#[tokio::test]
async fn a_creator_whom_a_down_ledger_has_revoked_gets_no_grant_on_an_added_one() {
    let [issuer, creator] = [0, 1].map(|number| Wallet::derive(0, "revoked", number));
    let settings = format!(
        "issuer = '{}'\ncreators = ['{}']\nnetwork.slot_ms = 250\nnetwork.ledgers = {{ payments = 1 }}",
        issuer.address(),
        creator.address()
    );
    let mut fleet = Fleet::describe(3, &settings);
    fleet.run("init hosts.toml --out .").await.unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    fleet.change("add-ledger ticketing-0 --kind ticketing --replicas 1 --on h2").await;
    says(send(&fleet, &issuer, &[&format!("ticketing-0 revoke to={}", creator.address())]).await, "applied");
    fleet.stop(2).await;
    fleet.change("add-ledger ticketing-1 --kind ticketing --replicas 1 --on h1").await;
    let event = "ticketing-1 create-event asset=gig amount=9 price=1 accepts=payments";
    says(send(&fleet, &creator, &[event]).await, "not_authorised");
    says(send(&fleet, &issuer, &[event]).await, "applied");
}

const PENDING: Name = Name::new("payments-1");

/// A payments and a ticketing ledger of the first wallet, and a third whose replicas are not yet on their hosts.
async fn with_a_pending_ledger() -> (Fleet, [Wallet; 2]) {
    let [old, new] = [0, 1].map(|number| Wallet::derive(0, "retired", number));
    let settings = format!(
        "issuer = '{}'\nnetwork.slot_ms = 250\nnetwork.ledgers = {{ payments = 1, ticketing = 1 }}\nhosts.lab = true",
        old.address()
    );
    let mut fleet = Fleet::describe(3, &settings);
    fleet.run("init hosts.toml --out .").await.unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let mut deployment = open(&fleet).await;
    deployment.inherit_authority(PENDING, None).await.unwrap();
    deployment.add_ledger(PENDING, Name::new("payments"), 3, &[]).unwrap();
    (fleet, [old, new])
}

async fn hand_over(fleet: &Fleet, [old, new]: &[Wallet; 2], ledger: Name) {
    says(send(fleet, old, &[&format!("{ledger} name-issuer to={}", new.address())]).await, "applied");
    says(send(fleet, new, &[&format!("{ledger} become-issuer")]).await, "applied");
}

/// Runs `admin finish` until the pending ledger's files are written, and starts its replicas.
async fn start_pending(fleet: &Fleet) {
    let added = fleet.file().group(PENDING);
    fleet.run_until("finish", async || added.iter().all(|&id| fleet.is_written(id))).await;
    (0..3).for_each(|host| fleet.ship(host));
}

#[tokio::test]
async fn a_ledger_that_was_being_added_during_a_handover_never_serves() {
    let (mut fleet, wallets) = with_a_pending_ledger().await;
    start_pending(&fleet).await;
    for ledger in [PAYMENTS, TICKETING] {
        hand_over(&fleet, &wallets, ledger).await;
        says(fleet.run_admin("finish").await.unwrap_err(), "the issuer has handed over");
    }
    fleet.change("withdraw-ledger payments-1").await;
    fleet.change("add-ledger payments-1 --kind payments").await;
    let [_, new] = &wallets;
    says(send(&fleet, new, &[&format!("payments-1 issue to={} amount=5", new.address())]).await, "applied");
}

#[tokio::test]
async fn a_ledger_that_must_not_serve_holds_up_no_change_of_another() {
    let (mut fleet, wallets) = with_a_pending_ledger().await;
    start_pending(&fleet).await;
    for ledger in [PAYMENTS, TICKETING] {
        hand_over(&fleet, &wallets, ledger).await;
    }
    says(fleet.run_admin("finish").await.unwrap_err(), "the issuer has handed over");

    fleet.try_change(&format!("replace-replica {}", fleet.node_on(2, PAYMENTS))).await.unwrap();

    assert_eq!(fleet.voters(PAYMENTS).await, fleet.file().network.members(PAYMENTS).unwrap());
    assert_eq!(fleet.file().new_ledger(), Some(PENDING));
}

#[tokio::test]
async fn a_new_ledger_waits_while_another_can_no_longer_say_who_the_issuer_is() {
    let (fleet, _) = with_a_pending_ledger().await;
    start_pending(&fleet).await;
    for id in fleet.file().group(TICKETING) {
        cut_off(&fleet, id).await;
    }

    eventually("it waits for that alone", async || {
        let (added, patience) = (fleet.file().group(PENDING), std::time::Duration::from_secs(3));
        let said = format!("{:#}", open(&fleet).await.finish(Some(&added), patience).await.unwrap_err());
        assert_eq!(fleet.file().new_ledger(), Some(PENDING));
        said.contains("to say who the issuer is").then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_restore_does_not_give_a_pending_ledger_to_a_retired_issuer() {
    let (mut fleet, wallets) = with_a_pending_ledger().await;
    start_pending(&fleet).await;
    for ledger in [PAYMENTS, TICKETING] {
        hand_over(&fleet, &wallets, ledger).await;
    }
    says(fleet.run_admin("finish").await.unwrap_err(), "the issuer has handed over");
    fleet.run("backup safe").await.unwrap();
    lose_everything(&mut fleet, 0..3).await;

    fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();
    boot_restored(&mut fleet);

    says(fleet.run_admin("finish").await.unwrap_err(), "the issuer has handed over");
}
