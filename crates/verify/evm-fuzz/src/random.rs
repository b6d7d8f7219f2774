//! Draws a history from a seed.

use std::sync::Arc;

use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{B256, TxKind, U256};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use sb_eth::{Call, STEP_GAS, from_eth, to_eth};
use sb_evm::Key;
use sb_protocol::{
    CheckedBundle, Step, action,
    format::{Format, since},
};

use crate::{
    Breach, History, Stock, Tally,
    steps::{self, GWEI, SIGNERS, signer},
    stock::words_of,
    workloads::{self, Dice, Setup, Workload, generated::child_creation_code},
};

const COMMANDS: usize = 12;

/// Runs the history of `seed`.
pub fn run_seed(seed: u64) -> Result<Tally, Breach> {
    let mut dice = Dice(ChaCha8Rng::seed_from_u64(seed));
    let Setup { mut opening, workload } = workloads::draw(&mut dice);
    draw_fees(&mut opening, &mut dice);
    let mut of_format = Dice(ChaCha8Rng::seed_from_u64(seed));
    of_format.0.set_stream(1);
    let switch_at = of_format.pick(&[Some(0), Some(COMMANDS / 2), None, None]);
    let mut player = Player {
        of_format,
        history: History::new(opening, 1 + dice.below(8)),
        most_actions: dice.pick(&[1, 1, 2, 2, 3]),
        dice,
        workload,
    };
    for command in 0..COMMANDS {
        if switch_at == Some(command) {
            player.history.switch_to(Format::newest().number);
        }
        player.command()?;
    }
    player.settle(player.history.open().len())?;
    Ok(player.history.tally)
}

/// Sets the base fee and the signers' balances. Many have enough for only a few steps.
fn draw_fees(opening: &mut Stock, dice: &mut Dice) {
    let base_fee = dice.pick(&[0, 0, 1, 50_000]);
    Arc::make_mut(&mut opening.settings).base_fee = base_fee;
    let most_spare_gas = dice.pick(&[100_000, 200_000, 100_000_000]);
    for number in 0..SIGNERS {
        let wei = base_fee * (STEP_GAS + dice.below(most_spare_gas)) + dice.pick(&[0, 1, 2, 5]) * GWEI;
        opening.set(Key::Balance(signer(number)), U256::from(wei));
    }
}

struct Player {
    history: History,
    /// In one bundle.
    most_actions: u64,
    dice: Dice,
    /// Draws the format, and what only a later one has.
    of_format: Dice,
    workload: Box<dyn Workload>,
}

impl Player {
    fn command(&mut self) -> Result<(), Breach> {
        match self.dice.below(16) {
            0..=4 => {
                let parts = self.parts(2);
                self.history.hold(&parts).map(drop)
            }
            5 | 6 => {
                let parts = self.parts(5);
                self.history.check_and_hold(&parts, |accepted| {
                    accepted.shuffle(&mut self.dice.0);
                    accepted.retain(|_| !self.dice.one_in(3));
                })
            }
            7 => {
                let parts = self.parts(2);
                self.history.judge(&parts)
            }
            8..=11 => {
                let singles: Vec<_> = (0..=self.dice.below(5)).map(|_| self.single()).collect();
                self.history.cut(&singles).map(drop)
            }
            12 | 13 => {
                let count = self.dice.0.random_range(0..=self.history.open().len());
                self.settle(count)
            }
            14 => {
                let call = self.call();
                self.history.call(&call)?;
                self.history.estimate(&call)
            }
            _ => {
                self.history.restart();
                Ok(())
            }
        }
    }

    fn settle(&mut self, count: usize) -> Result<(), Breach> {
        let mut open = self.history.open();
        open.shuffle(&mut self.dice.0);
        let (void, committed): (Vec<_>, Vec<_>) = open[..count].iter().partition(|_| self.dice.one_in(3));
        self.history.settle(&committed, &void)
    }

    fn parts(&mut self, most: u64) -> Vec<CheckedBundle> {
        let steps: Vec<_> = (0..=self.dice.below(most)).map(|_| self.steps()).collect();
        steps.into_iter().map(|steps| self.history.part(steps)).collect()
    }

    fn single(&mut self) -> CheckedBundle {
        if let Some(again) = self.history.reverted().last().filter(|_| self.of_format.one_in(4)).cloned() {
            return self.history.single([again]);
        }
        if let Some(again) = self.history.last_failed().filter(|_| self.of_format.one_in(4)).cloned() {
            return self.history.single([again]);
        }
        let steps = if self.dice.one_in(4) { vec![self.raw()] } else { self.steps() };
        self.history.single(steps)
    }

    fn steps(&mut self) -> Vec<Step> {
        let mut steps = Vec::new();
        for _ in 0..=self.dice.below(self.most_actions) {
            let before = steps.len() as u8;
            let renumber = |step: Step| Step {
                payment: if step.payment == 0 { 0 } else { step.payment + before },
                ..step
            };
            steps.extend(self.workload.action(&mut self.dice).into_iter().map(renumber));
            self.expect_logs(&mut steps);
        }
        if self.dice.one_in(2) {
            let from = steps[0].from;
            steps.iter_mut().for_each(|step| step.from = from);
        }
        steps
    }

    /// Mostly expects the beginnings of some logs that the last step emits now, and now and then one that it does not.
    fn expect_logs(&mut self, steps: &mut Vec<Step>) {
        let (dice, from) = (&mut self.of_format, steps[0].from);
        let is_here = steps.last().is_some_and(|step| step.ledger == steps::LEDGER);
        if self.history.format() < since::EXPECTED_LOGS || !is_here || dice.one_in(3) {
            return;
        }
        for log in self.history.logs_of_last(steps).iter().take(3) {
            let mut words = words_of(log).as_chunks().0.to_vec();
            words.truncate(dice.pick(&[0, 1, 2, 3, 8, 8]));
            let Some(last) = words.last_mut() else { continue };
            last[31] ^= u8::from(dice.one_in(8));
            let step = Step::expect_log(steps::LEDGER, from, from_eth(log.address), &words);
            steps.extend(std::iter::repeat_n(step, 1 + usize::from(dice.one_in(16))));
        }
    }

    fn call(&mut self) -> Call {
        let mut steps = std::iter::repeat_with(|| self.workload.action(&mut self.dice)).flatten();
        let step = steps.find(|step| step.action == action::CALL).expect("there is no end of steps");
        let (value, input) = (U256::from(step.amount * GWEI), step.data.to_vec().into());
        Call { from: to_eth(step.from), to: Some(to_eth(step.to)), value, input, ..Call::default() }
    }

    fn raw(&mut self) -> Step {
        let Call { from, to, value, input, .. } = self.call();
        let (dice, settled) = (&mut self.dice, self.history.settled());
        let tip = dice.pick(&[0, 0, 1]);
        let warm = to.map(|address| AccessListItem { address, storage_keys: vec![B256::ZERO] });
        let (to, input) = if dice.one_in(8) {
            (TxKind::Create, child_creation_code().0.into())
        } else {
            (to.into(), input)
        };
        let fields = TxEip1559 {
            nonce: settled.nonce(from).saturating_add_signed(dice.pick(&[0, 0, 0, 0, 0, 1, 1, -1])),
            gas_limit: dice.pick(&[30_000, 60_000, 200_000, 1_000_000, STEP_GAS]),
            max_fee_per_gas: u128::from(settled.settings.base_fee) + tip * dice.pick(&[1, 2]),
            max_priority_fee_per_gas: tip,
            access_list: Vec::from_iter(warm.filter(|_| dice.one_in(4))).into(),
            to,
            value,
            input,
            ..TxEip1559::default()
        };
        steps::raw(from, fields)
    }
}
