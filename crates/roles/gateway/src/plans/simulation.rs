//! `sb_simulate`: what each of a bundle's parts would do now.
//!
//! Ledgers answer at different moments, so one may show a bundle that another does not yet. A part's failure was true at its
//! moment. But a success on several ledgers counts only if all of them repeat it, when asked after the last first answer.

use std::sync::Arc;

use sb_client::{
    ApiError,
    api::{Reply, Simulation},
};
use sb_execution::{Footprint, PartKeys, Rules, Verdict, kinds::review_refunds};
use sb_group::{Request, Response};
use sb_protocol::{AsOf, Bundle, Failure, Name, Network, Reason, Veto};

use super::{Heard, MISFIT, Plan, SHORT_ANSWER_BYTES, encoded_bytes, evm, reply};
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
    let parts = || Vec::from_iter(bundle.ledgers().into_iter().map(|it| Part::new(config, &bundle, it)));
    let first = parts();
    let again = (first.len() > 1).then(parts);
    Ok(Simulator { network: config.network.clone(), bundle, unjudged: Vec::new() }.look(first, again))
}

struct Simulator {
    network: Arc<Network>,
    bundle: Bundle,
    /// The looks so far, but for one that is known to have succeeded.
    unjudged: Vec<Look>,
}

/// What each ledger has answered once. Each part comes with its ledger's time, if that is known.
struct Look {
    parts: Vec<(Option<u64>, Part)>,
    heard: Vec<Heard>,
}

impl Simulator {
    /// Asks about the `parts`, and then about those to try `again`, unless one has failed.
    fn look(mut self, parts: Vec<Part>, again: Option<Vec<Part>>) -> Plan {
        let questions = parts.iter().map(|part| (part.ledger, part.request(&self.bundle))).collect();
        let sequel = move |heard: Vec<Heard>| {
            Ok(Plan::Time(Box::new(move |time_ms| {
                let parts = parts.into_iter().map(|part| (time_ms(part.ledger), part)).collect();
                self.unjudged.push(Look { parts, heard });
                self.go_on(again)
            })))
        };
        Plan::Ask(questions, Box::new(sequel))
    }

    fn go_on(mut self, again: Option<Vec<Part>>) -> Result<Plan, ApiError> {
        let bytes = self.unjudged.iter().flat_map(|look| &look.heard).map(encoded_bytes).sum();
        let Some(parts) = again else {
            return Plan::compute(bytes, move || self.judge().map(Reply::Simulate));
        };
        if bytes <= SHORT_ANSWER_BYTES {
            let first = self.judge()?;
            if first.failure.is_some() {
                return reply(Reply::Simulate(first));
            }
        }
        Ok(self.look(parts, None))
    }

    /// What the first look that has not succeeded comes to, or else the last.
    fn judge(&mut self) -> Result<Simulation, ApiError> {
        let mut whole = Simulation::default();
        for look in self.unjudged.drain(..) {
            whole = judge(&self.network, &self.bundle, look)?;
            if whole.failure.is_some() {
                break;
            }
        }
        Ok(whole)
    }
}

/// One surely failing step settles the matter, whatever the other ledgers say or cannot say.
fn judge(network: &Network, bundle: &Bundle, Look { parts, heard }: Look) -> Result<Simulation, ApiError> {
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
        _ => Ok(whole),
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
