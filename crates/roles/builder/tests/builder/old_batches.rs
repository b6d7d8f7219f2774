//! A new leader finishes the link of several batches that a leader of release 0.3.0 has left open.

use std::sync::Arc;

use sb_builder::{BuilderCommand, BuilderEvent, BuilderState, Opening};
use sb_group::{Admitted, Applicant, Call, Context, Leader, Pulse, Request, Response, Rule, Sheet};
use sb_protocol::{
    Base, BundleId, CheckedBundle,
    Decision::{self, Committed, Void},
    LinkAt, Name, Refusal, WaitingFor,
};
use sb_replica::ProposalId;

use crate::stage::{BUILDER, LEDGERS, Stage};

/// Makes an entry of the log, from the state that those before it have left.
pub(crate) type Entry = Box<dyn FnOnce(&BuilderState) -> BuilderCommand>;

/// Logs the entries of its settings, last first, and does nothing else.
pub(crate) struct OldLeader {
    is_logging: bool,
}

impl Leader for OldLeader {
    type RoleState = BuilderState;
    type Settings = Vec<Entry>;

    fn new(_: &mut Context<Self>) -> Self {
        Self { is_logging: false }
    }

    fn advance(&mut self, cx: &mut Context<Self>) -> u64 {
        let (state, entries) = cx.core_and_settings();
        if let Some(command) = entries.pop_if(|_| !self.is_logging).map(|entry| entry(state)) {
            self.is_logging = cx.propose(command).is_some();
        }
        u64::MAX
    }

    fn applied(&mut self, _: &mut Context<Self>, _: BuilderEvent, _: Option<ProposalId>) {
        self.is_logging = false;
    }

    fn find_room(&mut self, _: &Context<Self>, _: Applicant) -> Result<(), Rule> {
        Err(Rule::Space)
    }

    fn admit(
        &mut self,
        _: &mut Context<Self>,
        _: &CheckedBundle,
        _: Option<(&sb_group::Sheet, usize)>,
    ) -> Result<(), Refusal> {
        unreachable!("it has no room")
    }

    fn flush(&mut self, _: &mut Context<Self>, _: &[Admitted], _: &[Arc<Sheet>]) {}

    fn has_gathered(&self) -> bool {
        false
    }

    fn request(&mut self, _: &mut Context<Self>, _: Call, _: Request) {}

    fn waiting_for(&self, _: &Context<Self>, _: &BundleId) -> WaitingFor {
        WaitingFor::Slot
    }

    fn pulse(_: &BuilderState) -> Pulse {
        Pulse::default()
    }
}

/// Four bundles in two batches. The last is on the second and third ledgers, and the others on the first two.
struct Scene {
    stage: Stage,
    ids: Vec<BundleId>,
    base: Base,
    entries: Vec<Entry>,
}

impl Scene {
    /// The old leader's slot has just begun. Each ledger holds so many places of its candidate.
    fn new(covers: [usize; 3]) -> Self {
        let ([a, b, c], mut stage) = (LEDGERS, Stage::start_without_rounds());
        let ids = Vec::from_iter([[a, b], [a, b], [a, b], [b, c]].map(|it| stage.save(it).unwrap()));
        stage.wait_until(995);
        let base = Base { slot: stage.wall_ms() / 1000 + 1, ..Base::default() };
        for ((ledger, parts), covers) in
            [(a, &ids[..3]), (b, &ids[..]), (c, &ids[3..])].into_iter().zip(covers)
        {
            stage.ledger(ledger).held = (1, parts[..covers].to_vec());
        }
        let batch = |ids: &[BundleId], ledgers: &[Name]| {
            let (ids, bases) = (ids.to_vec(), ledgers.iter().map(|&it| (it, base)).collect());
            move |state: &BuilderState| {
                let turns = ids.iter().map(|id| state.turn(id).unwrap()).collect();
                Opening { slot: base.slot, turns, chained: Vec::new(), bases }
            }
        };
        let (first, second) = (batch(&ids[..2], &[a, b]), batch(&ids[2..], &[a, b, c]));
        let entries: Vec<Entry> = vec![
            Box::new(|state| BuilderCommand::Open(first(state))),
            Box::new(|state| BuilderCommand::Extend { number: 1, batch: second(state) }),
        ];
        Self { stage, ids, base, entries }
    }

    /// Has the old leader log the votes of these `ledgers`, tell what they commit, and not book it.
    fn tell(&mut self, ledgers: &[Name]) {
        let (network, at) = (self.stage.network.clone(), LinkAt::on(&self.base, BUILDER.group, 1));
        let votes = Vec::from_iter(ledgers.iter().map(|&it| (it, self.stage.ledger(it).vote(&network, at))));
        self.entries.push(Box::new(move |state| {
            let check = |(ledger, response)| {
                let Response::Vote { vote, covers } = response else { unreachable!("it is a vote") };
                (ledger, Some(state.undecided().unwrap().check_vote(&network, ledger, vote, covers).unwrap()))
            };
            BuilderCommand::Votes {
                number: 1,
                votes: votes.into_iter().map(check).collect(),
                tells_first: true,
            }
        }));
    }

    /// Lets a new leader take over so far into the slot. Returns what it decides of the link, and sees all bundles land.
    fn finish(mut self, at_ms: u64) -> Vec<Decision> {
        let ([_, b, c], stage) = (LEDGERS, &mut self.stage);
        stage.log_by_old_leader(self.entries);
        stage.freeze_ms((1000 + at_ms - stage.wall_ms() % 1000) % 1000);
        stage.replace_builder();
        assert_eq!(stage.pending(), 4);
        stage.wait_until(995);
        let certificate = stage.ledger(b).certificates.last().expect("the link is decided").clone();
        assert!(certificate.verify(&stage.network).is_some() && certificate.link.number == 1);
        assert_eq!(Vec::from_iter(certificate.parts.iter().map(|&(id, _)| id)), self.ids);
        let decisions = Vec::from_iter(certificate.parts.iter().map(|&(_, decision)| decision));
        assert_eq!(stage.pending(), decisions.iter().filter(|&&it| it == Void).count());

        stage.ledger(c).elect();
        stage.wait_ms(2000);
        assert!(self.ids.iter().all(|&id| stage.has_commit_proof(id)));
        decisions
    }
}

#[test]
fn ledgers_that_hold_only_its_start_get_the_rest() {
    assert_eq!(Scene::new([2, 3, 0]).finish(200), [Committed; 4]);
}

#[test]
fn what_a_ledger_has_sealed_without_is_void_and_goes_round_again() {
    assert_eq!(Scene::new([2, 4, 1]).finish(600), [Committed, Committed, Void, Committed]);
}

#[test]
fn outcomes_that_were_told_are_booked() {
    let mut scene = Scene::new([3, 4, 1]);
    scene.tell(&LEDGERS);
    assert_eq!(scene.finish(200), [Committed; 4]);
}

#[test]
fn outcomes_that_were_told_are_booked_though_another_ledger_never_votes() {
    let ([a, b, c], mut scene) = (LEDGERS, Scene::new([3, 4, 1]));
    scene.tell(&[a, b]);
    scene.stage.ledger(c).is_up = false;
    assert_eq!(scene.finish(200), [Committed, Committed, Committed, Void]);
}
