//! `sb_simulate`: what each of a bundle's parts would do now.

use std::sync::Arc;

use sb_client::{
    ApiError,
    api::{Reply, Simulation},
};
use sb_execution::{Footprint, PartKeys, Rules, Verdict, kinds::review_refunds};
use sb_group::{Request, Response};
use sb_protocol::{AsOf, Bundle, Failure, Name, Network, Reason, Veto};

use super::{Heard, MISFIT, Plan, encoded_bytes, evm};
use crate::GatewayConfig;

/// Who runs a part.
enum Runner {
    /// The gateway, on the keys that the ledger shows.
    Gateway { rules: Arc<dyn Rules>, footprint: Footprint, keys: PartKeys },
    /// The ledger itself.
    Ledger,
}

struct Part {
    ledger: Name,
    runner: Runner,
}

/// What running a part came to.
struct Ran {
    as_of: AsOf,
    /// `None` if that hangs on an open part.
    result: Option<sb_eth::Simulation>,
}

pub(super) fn simulate(config: &GatewayConfig, bundle: Bundle) -> Result<Plan, ApiError> {
    bundle.check_form(&config.network)?;
    config.rulebook.check(&config.network, &bundle)?;
    bundle.check_new(&config.network)?;
    let parts: Vec<_> =
        bundle.ledgers().into_iter().map(|ledger| Part::new(config, &bundle, ledger)).collect();
    let questions = parts.iter().map(|part| (part.ledger, part.request(&bundle))).collect();
    let network = config.network.clone();
    let sequel = move |heard: Vec<Heard>| {
        Ok(Plan::Time(Box::new(move |time_ms| {
            let parts = parts.into_iter().map(|part| (time_ms(part.ledger), part)).collect();
            Plan::compute(heard.iter().map(encoded_bytes).sum(), move || {
                judge(&network, &bundle, parts, heard)
            })
        })))
    };
    Ok(Plan::Ask(questions, Box::new(sequel)))
}

/// One surely failing step settles the matter, whatever the other ledgers say or cannot say.
/// Each part comes with its ledger's time, if that is known.
fn judge(
    network: &Network,
    bundle: &Bundle,
    parts: Vec<(Option<u64>, Part)>,
    heard: Vec<Heard>,
) -> Result<Reply, ApiError> {
    let (mut whole, mut trouble) = (Simulation::default(), None);
    for ((time_ms, part), heard) in parts.into_iter().zip(heard) {
        let ledger = part.ledger;
        let result = heard.and_then(|response| {
            let Ran { as_of, result } = part.run(network, bundle, response)?;
            whole.as_of.insert(ledger, as_of);
            if time_ms.ok_or(ApiError::Unavailable)? > u64::from(bundle.expires_at) * 1000 {
                return Ok(failing(Failure::whole(Reason::Expired)));
            }
            result.ok_or(ApiError::InDoubt)
        });
        match result {
            Ok(result) => add(&mut whole, ledger, result),
            Err(error) => trouble = Some(error),
        }
    }
    match trouble {
        Some(error) if whole.failure.is_none() => Err(error),
        _ => Ok(Reply::Simulate(whole)),
    }
}

/// The bundle fails as its earliest failing step does.
fn add(whole: &mut Simulation, ledger: Name, part: sb_eth::Simulation) {
    if let Some(failure) = part.failure.filter(|it| whole.failure.is_none_or(|known| it.step < known.step)) {
        (whole.failure, whole.cause) = (Some(failure), part.cause);
        let has_reverted = failure.reason == Reason::Reverted || !part.revert_data.is_empty();
        whole.revert_data = has_reverted.then(|| part.revert_data.0.into());
    }
    if !part.not_shared.is_empty() {
        whole.not_shared.insert(ledger, part.not_shared);
    }
}

fn failing(failure: Failure) -> sb_eth::Simulation {
    sb_eth::Simulation { failure: Some(failure), ..Default::default() }
}

impl Part {
    fn new(config: &GatewayConfig, bundle: &Bundle, ledger: Name) -> Self {
        let rules = config.rulebook.of(&config.network, ledger).expect("the bundle was checked").clone();
        if rules.gives_verdicts() {
            return Self { ledger, runner: Runner::Ledger };
        }
        let mut footprint = Footprint::default();
        let keys = footprint.add(&*rules, bundle, ledger);
        Self { ledger, runner: Runner::Gateway { rules, footprint, keys } }
    }

    fn request(&self, bundle: &Bundle) -> Request {
        match &self.runner {
            Runner::Gateway { footprint, .. } => {
                Request::Look { keys: footprint.keys().to_vec(), patient: true }
            }
            Runner::Ledger => evm::simulation_request(bundle),
        }
    }

    fn run(self, network: &Network, bundle: &Bundle, response: Response) -> Result<Ran, ApiError> {
        let Runner::Gateway { rules, footprint, keys } = self.runner else {
            let (as_of, result) = evm::simulation(bundle, self.ledger, response)?;
            return Ok(Ran { as_of, result: Some(result) });
        };
        let Response::Seen { as_of, views, .. } = response else { return Err(MISFIT) };
        let view = |key| views.get(footprint.keys().iter().position(|&it| it == key)?).cloned();
        let is_vetoed = review_refunds(network, self.ledger, bundle, view) == Some(Veto::Never);
        let result = match footprint.fill(views).ok_or(MISFIT)?.run(&*rules, bundle, self.ledger, keys) {
            Verdict::Yes(_) if is_vetoed => {
                let (step, _) = bundle.part(self.ledger).next().expect("the ledger has a part");
                Some(failing(Failure::at(step, self.ledger, Reason::Vetoed)))
            }
            Verdict::Yes(_) => Some(sb_eth::Simulation::default()),
            Verdict::No(failure) => Some(failing(failure)),
            Verdict::Depends(_) => None,
        };
        Ok(Ran { as_of, result })
    }
}
