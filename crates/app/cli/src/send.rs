//! `superbuilder send`

use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use sb_client::{ApiError, Client, Report, api};
use sb_protocol::{
    Address, Bundle, BundleId, Failure, Network, Reference, Salt, SignedBundle, Status, Step, WaitingFor,
    Wallet, eip712,
};
use serde_json::{Value, json};

use crate::gateways::{Format, Gateways, NOT_KNOWN, failure_in_words};
use crate::key;
use crate::output::note;

const EXAMPLE: &str = "\
Example:
  superbuilder send --key alice.key \\
    'payments-0 transfer to=0x… amount=120' \\
    'ticketing-0 buy-ticket asset=cup-final amount=1 payment=1'

On an EVM ledger, `transfer` moves its money, and `call` calls a contract with `amount` gwei:
  superbuilder send --key alice.key \\
    'payments-evm transfer to=0x… amount=120' \\
    \"ticketing-evm call to=0x… payment=1 data=$(cast calldata 'buy(uint256)' 1)\"

The issuer says who may create events, items, programmes and contracts, and caps a ledger's state:
  superbuilder send --key issuer.key 'ticketing-0 grant to=0x…'
  superbuilder send --key issuer.key 'ticketing-0 revoke to=0x…'
  superbuilder send --key issuer.key 'ticketing-0 set-cap amount=2147483648'

Each run signs a new bundle. After exit status 1 nothing has happened. After 3 the bundle may
have landed, or may yet: ask `superbuilder status ID` before you repeat it. The same goes for a
command that is killed. With the same --reference, it is safe to repeat for a day.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub(crate) struct Arguments {
    /// Each is 'LEDGER ACTION FIELD=VALUE...', with a step's fields as in docs/reference/actions.md. `from` is the
    /// first key's address unless given, and `accepts` is a list with commas.
    #[arg(required = true, value_name = "STEP")]
    steps: Vec<String>,
    /// A file with a signer's key or, for a test key, the key itself. Give one for each signer.
    #[arg(
        long = "key",
        env = "SUPERBUILDER_KEY",
        hide_env_values = true,
        required = true,
        value_name = "KEY"
    )]
    keys: Vec<String>,
    /// An order's reference, which becomes step 1. Of the first signer's bundles with the same one, only one
    /// lands within a day. The others fail as reference_used.
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    /// For how long the bundle may land.
    #[arg(long, default_value_t = 60)]
    expires_s: u32,
    // Gain: shows whether it would fail, at no charge. Not measured. Off because nothing is sent then. Turn it on
    // to try a bundle first. It has no journal entry.
    /// Only show what it would do now.
    #[arg(long)]
    simulate: bool,
    // Gain: the command returns at the acknowledgement. The time saved was not measured. Off because a saved
    // bundle can still fail. Turn it on if you will ask for the outcome by its id. It has no journal entry.
    /// Print its id once it is saved, and do not wait for its outcome.
    #[arg(long, conflicts_with = "simulate")]
    no_wait: bool,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

/// The exit status is 1 if the bundle fails or would, and [`NOT_KNOWN`] if it may land. A refusal is an error.
pub(crate) async fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { steps, keys, reference, expires_s, format, .. } = &arguments;
    let wallets: Vec<_> = keys.iter().map(|source| key::read(source)).collect::<Result<_>>()?;
    let step = |text: &String| parse_step(text, wallets[0].address()).with_context(|| format!("in '{text}'"));
    let steps = steps.iter().map(step).collect::<Result<_>>()?;
    let client = arguments.gateways.client();
    let network = client.call(api::GetNetwork {}).await?.network;
    let expires_at = (SystemTime::UNIX_EPOCH.elapsed()?.as_secs() as u32).saturating_add(*expires_s);
    let mut bundle = Bundle { network: network.name, steps, expires_at, salt: Salt(rand::random()) };
    if let Some(reference) = reference {
        bundle = bundle.with_reference(reference, &network)?;
    }
    let order =
        reference.clone().map(|reference| api::GetReference { account: bundle.steps[0].from, reference });
    if arguments.simulate {
        return simulate(&client, bundle, *format).await;
    }
    // Without its id, whoever hears "outcome unknown" could only guess, or pay twice.
    let name = format!("bundle {}", find_id(&bundle, network, &arguments.gateways).await?);
    let signed = sign(bundle, &wallets)?;
    let saved = match arguments.no_wait {
        true => client.send(signed).await.map(|id| Report { id, status: Status::Pending(WaitingFor::Slot) }),
        false => client.send_and_wait_briefly(signed).await,
    };
    let report @ Report { id, .. } = match saved {
        Err(ApiError::OutcomeUnknown) => {
            return Ok(warn_of_repeating(&name, "may or may not have been saved"));
        }
        answer => answer.context(name.clone())?,
    };
    let printed = if arguments.no_wait {
        format.print(&json!({ "id": id }), id.to_string()).map(|()| ExitCode::SUCCESS)
    } else {
        match client.wait_on(report).await {
            Ok(report) => print_outcome(&client, &report, order, *format).await,
            Err(_) => Ok(warn_of_repeating(&name, "is saved, but its outcome is not known")),
        }
    };
    // The usual exit status of an error would tell a script that nothing was sent.
    Ok(printed
        .unwrap_or_else(|error| warn_of_repeating(&name, &format!("is saved, but this command {error:#}"))))
}

/// A failure is printed with the id of the bundle that has landed its `order`, if one has. Its reason does not tell:
/// a repeat can fail on the seat that the first bundle has bought.
async fn print_outcome(
    client: &Client,
    report: &Report,
    order: Option<api::GetReference>,
    format: Format,
) -> Result<ExitCode> {
    if let Status::Failed(Failure { step: Some(step @ 2..), .. }) = report.status
        && order.is_some()
    {
        note!(
            "note: the reference is step 1, so step {step} is the one that you gave as number {}",
            step - 1
        );
    }
    if let Status::Failed(failure) = report.status
        && let Some(order) = order
        && let Ok(api::Reading { value: Some(winner), .. }) = client.call(order).await
    {
        let (mut value, reason) = (serde_json::to_value(report)?, failure_in_words(&failure));
        value["usedBy"] = json!(winner);
        format.print(
            &value,
            format!("{} failed: {reason}\nthis order has landed already, as {winner}", report.id),
        )?;
        return Ok(ExitCode::FAILURE);
    }
    format.print_report(report)
}

/// A single's id has its ledger's place in the network, and a gateway may have missed a new ledger.
async fn find_id(bundle: &Bundle, network: Network, gateways: &Gateways) -> Result<BundleId> {
    if let Some(id) = bundle.id(&network) {
        return Ok(id);
    }
    let ledger = bundle.steps[0].ledger;
    for _ in 0..sb_client::PROXY_TURNS {
        let mut silent = 0;
        for client in gateways.each() {
            match client.call(api::GetNetwork {}).await.map(|info| bundle.id(&info.network)) {
                Ok(Some(id)) => return Ok(id),
                Ok(None) => {}
                Err(_) => silent += 1,
            }
        }
        if silent > 0 {
            bail!(
                "nothing was sent: no gateway that answered knows the ledger {ledger}, but {silent} did not answer"
            );
        }
    }
    bail!("unknown ledger {ledger}")
}

/// The API's own advice, to call again, is for those who still have the signed bundle.
fn warn_of_repeating(name: &str, doubt: &str) -> ExitCode {
    note!(
        "error: {name} {doubt}. This command signs a new bundle each time, so do not repeat it until \
         `superbuilder status ID` says that this one has failed, or never can be saved."
    );
    NOT_KNOWN.into()
}

async fn simulate(client: &Client, bundle: Bundle, format: Format) -> Result<ExitCode> {
    let simulation = client.call(api::Simulate { bundle }).await?;
    let (mut text, code) = match &simulation.failure {
        None => ("it would succeed".into(), ExitCode::SUCCESS),
        Some(failure) => (format!("it would fail: {}", failure_in_words(failure)), ExitCode::FAILURE),
    };
    text.extend(simulation.cause.iter().map(|cause| format!("\ncause: {cause}")));
    text.extend(simulation.revert_data.iter().map(|data| format!("\nrevert data: {data}")));
    for (ledger, reasons) in &simulation.not_shared {
        text += &format!("\nonly one such bundle can land on {ledger} at a time: {}", reasons.join("; "));
    }
    format.print(&simulation, text)?;
    Ok(code)
}

fn parse_step(text: &str, from: Address) -> Result<Step> {
    let [ledger, action, fields @ ..] = &text.split_whitespace().collect::<Vec<_>>()[..] else {
        bail!("a step begins with its ledger and its action");
    };
    let mut step = json!({ "ledger": ledger, "action": action, "from": from });
    for field in fields {
        let (name, value) = field.split_once('=').context("expected FIELD=VALUE")?;
        step[name] = match name {
            "amount" | "price" | "seat" | "payment" => value.parse::<u64>().context(name.to_owned())?.into(),
            "accepts" => value.split(',').collect(),
            _ => Value::from(value),
        };
    }
    Ok(serde_json::from_value(step)?)
}

fn sign(bundle: Bundle, wallets: &[Wallet]) -> Result<SignedBundle> {
    if bundle.raw_transaction().is_some() {
        return Ok(SignedBundle::new(bundle, Default::default()));
    }
    let digest = eip712::bundle_digest(&bundle);
    let signature = |signer| {
        let wallet = wallets.iter().find(|wallet| wallet.address() == signer);
        Ok(wallet
            .with_context(|| format!("{signer} must sign, and no --key is its key"))?
            .sign_digest(&digest))
    };
    let signatures = bundle.signers().into_iter().map(signature).collect::<Result<_>>()?;
    Ok(SignedBundle::new(bundle, signatures))
}
