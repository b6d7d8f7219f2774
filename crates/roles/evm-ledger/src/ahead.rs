//! Guesses which failing parts a saved single may help, so that only those wait for the cut.
//!
//! Running the singles twice would halve what a ledger can take. So this goes by the addresses that they name. Help that
//! comes by way of some third contract is missed, and the bundle then fails on the state before that single.

use sb_eth::to_eth;
use sb_evm::Config;
use sb_ledger::engine::Ahead;
use sb_protocol::{Address, CheckedBundle, Step, action};

/// In a call's data an address follows so many zero bytes.
const PADDING: usize = 12;

pub(crate) fn foresee(singles: &[&CheckedBundle], ahead: &mut Ahead) {
    for step in singles.iter().flat_map(|single| &single.bundle.steps) {
        ahead.addresses.extend([step.from, step.to].into_iter().chain(addresses_in(&step.data)));
    }
}

/// Whether a single names one of the senders of `part`, or one of its contracts.
pub(crate) fn may_be_helped(config: &Config, part: &CheckedBundle, ahead: &Ahead) -> bool {
    part.bundle.part(config.ledger).any(|(_, step)| {
        let is_named = |address| ahead.addresses.contains(&address);
        is_named(step.from) || contract_of(config, step).is_some_and(is_named)
    })
}

/// The contract that `step` calls. The ledger's money does not count, since its state goes by account.
fn contract_of(config: &Config, step: &Step) -> Option<Address> {
    let is_money = config.settings.money.is_some_and(|money| money.token == to_eth(step.to));
    (matches!(step.action, action::CALL | action::RAW) && !is_money).then_some(step.to)
}

/// The words of `data` that may be addresses. In a raw transaction they can begin at any byte.
fn addresses_in(data: &[u8]) -> impl Iterator<Item = Address> {
    let is_address = |word: &&[u8]| word[..PADDING] == [0; PADDING] && word[PADDING..PADDING + 4] != [0; 4];
    data.windows(32).filter(is_address).filter_map(|word| word[PADDING..].try_into().ok()).map(Address)
}
