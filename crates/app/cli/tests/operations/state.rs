//! Who may add to the state of a deployed network, and how much.

use sb_client::api::MayCreate;
use sb_protocol::{Address, Wallet};

use crate::{TICKETING, eventually, fleet::Fleet, load::LIFETIME_S};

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
