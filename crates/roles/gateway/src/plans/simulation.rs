//! `sb_simulate`: what each of a bundle's parts would do now.
//!
//! Ledgers answer at different moments, so one may show a bundle that another does not yet. A part's failure was true at its
//! moment. But a success on several ledgers must hold at one moment. So the ledgers then watch their parts' keys or
//! verdicts, and each watched part must succeed throughout. One ledger that gives verdicts is only asked again meanwhile.
//! Before format 12 no ledger watches, and all are asked again.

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

/// A simulation whose keys change under it begins again, so many times in all. Then it is in doubt.
const MAX_TRIES: u64 = 3;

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

/// With no `token`, no ledger is asked to watch.
pub(crate) fn simulate(config: &GatewayConfig, bundle: Bundle, token: Option<u64>) -> Result<Plan, ApiError> {
    bundle.check_form(&config.network)?;
    config.rulebook.check(&config.network, &bundle)?;
    bundle.check_new(&config.network)?;
    let (config, looks) = (config.clone(), Vec::new());
    Ok(Simulator { config, bundle, token, tries_left: MAX_TRIES, looks, success: None }.begin())
}

struct Simulator {
    config: GatewayConfig,
    bundle: Bundle,
    token: Option<u64>,
    tries_left: u64,
    /// Those that have yet to be judged.
    looks: Vec<Look>,
    /// What the first has come to, if it is judged.
    success: Option<Simulation>,
}

/// What some ledgers have answered once. Each part comes with its ledger's time, if that is known.
struct Look {
    parts: Vec<(Option<u64>, Part)>,
    heard: Vec<Heard>,
}

impl Simulator {
    fn parts(&self) -> impl Iterator<Item = Part> {
        self.bundle.ledgers().into_iter().map(|it| Part::new(&self.config, &self.bundle, it))
    }

    /// The parts that are watched, each with the token of this try.
    ///
    /// A watch fails on any open part that is in the way, while a question can wait for that. So the ledgers that give
    /// verdicts take turns to be the one that is asked.
    fn watched(&self) -> impl Iterator<Item = (Part, u64)> {
        let judges = Vec::from_iter(self.parts().filter(|part| matches!(part.runner, Runner::Ledger)));
        let asked = judges.iter().cycle().nth(self.tries_left as usize).map(|part| part.ledger);
        let others = self.parts().filter(move |part| Some(part.ledger) != asked);
        others.filter_map(|part| Some((part, self.token?.wrapping_add(self.tries_left))))
    }

    fn begin(mut self) -> Plan {
        (self.tries_left, self.success) = (self.tries_left - 1, None);
        let questions = self.parts().map(|part| (part.request(&self.bundle), part)).collect();
        self.look(questions, Self::watch)
    }

    /// Puts each question to the ledger of its part, and goes on by the `sequel`.
    fn look(mut self, questions: Vec<(Request, Part)>, sequel: fn(Self) -> Result<Plan, ApiError>) -> Plan {
        let (questions, parts): (_, Vec<_>) =
            questions.into_iter().map(|(it, part)| ((part.ledger, it), part)).unzip();
        let sequel = move |heard: Vec<Heard>| {
            Ok(Plan::Time(Box::new(move |time_ms| {
                let parts = parts.into_iter().map(|part| (time_ms(part.ledger), part)).collect();
                self.looks.push(Look { parts, heard });
                sequel(self)
            })))
        };
        Plan::Ask(questions, Box::new(sequel))
    }

    /// Follows the first look.
    fn watch(mut self) -> Result<Plan, ApiError> {
        if self.bundle.only_ledger().is_some() {
            return self.conclude();
        }
        if self.bytes() <= SHORT_ANSWER_BYTES {
            let first = self.judge()?;
            if first.failure.is_some() {
                return reply(Reply::Simulate(first));
            }
            self.success = Some(first);
        }
        let watch = |(part, token): (Part, u64)| (part.ledger, part.watch(&self.bundle, token));
        let questions = self.watched().map(watch).collect();
        let sequel = move |heard: Vec<Heard>| {
            // One that has not said so may begin to watch too late.
            if !heard.iter().all(|it| matches!(it, Ok(Response::Done))) {
                return Ok(self.abandon_watches(&heard));
            }
            let watched = Vec::from_iter(self.watched().map(|(part, _)| part.ledger));
            let unwatched = self.parts().filter(|part| !watched.contains(&part.ledger));
            let questions = unwatched.map(|part| (part.request(&self.bundle), part)).collect();
            Ok(self.look(questions, Self::end_watches))
        };
        Ok(Plan::Ask(questions, Box::new(sequel)))
    }

    /// Ends those that have begun, so that they take nobody's room.
    fn abandon_watches(self, heard: &[Heard]) -> Plan {
        let begun = self.watched().zip(heard).filter(|(_, it)| matches!(it, Ok(Response::Done)));
        let questions = begun.map(|((part, token), _)| (part.ledger, Request::Watched(token))).collect();
        Plan::Ask(questions, Box::new(|_| self.give_up(ApiError::Unavailable)))
    }

    fn end_watches(self) -> Result<Plan, ApiError> {
        let questions = self.watched().map(|(part, token)| (Request::Watched(token), part)).collect();
        Ok(self.look(questions, |mut simulator| {
            let watched = simulator.looks.pop().expect("it has just looked");
            let result = judge(&simulator.config.network, &simulator.bundle, watched);
            // No second replica has checked those answers, so no failure is told by them.
            if result.is_ok_and(|it| it.failure.is_none()) {
                simulator.conclude()
            } else {
                simulator.try_again()
            }
        }))
    }

    fn try_again(mut self) -> Result<Plan, ApiError> {
        if self.tries_left > 0 {
            self.looks.clear();
            return Ok(self.begin());
        }
        self.give_up(ApiError::InDoubt)
    }

    fn give_up(mut self, error: ApiError) -> Result<Plan, ApiError> {
        // A long answer has not been judged, and may be a sure failure.
        Plan::compute(self.bytes(), move || {
            Some(self.judge()?).filter(|it| it.failure.is_some()).map(Reply::Simulate).ok_or(error)
        })
    }

    fn conclude(mut self) -> Result<Plan, ApiError> {
        Plan::compute(self.bytes(), move || self.judge().map(Reply::Simulate))
    }

    fn bytes(&self) -> usize {
        self.looks.iter().flat_map(|look| &look.heard).map(encoded_bytes).sum()
    }

    /// What the first look that has not succeeded comes to. Otherwise the success, as of each ledger's last of those looks.
    fn judge(&mut self) -> Result<Simulation, ApiError> {
        let mut whole = self.success.take().unwrap_or_default();
        for look in self.looks.drain(..) {
            let result = judge(&self.config.network, &self.bundle, look)?;
            whole.as_of.extend(result.as_of.clone());
            if result.failure.is_some() {
                return Ok(Simulation { as_of: whole.as_of, ..result });
            }
            whole.not_shared.extend(result.not_shared);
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

    fn watch(&self, bundle: &Bundle, token: u64) -> Request {
        match self.request(bundle) {
            Request::Look { keys, .. } => Request::Watch { token, keys },
            Request::Query { question, .. } => Request::WatchQuery { token, question },
            _ => unreachable!("a part is asked about in one of these ways"),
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
