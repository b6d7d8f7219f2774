//! What a step on a parking ledger means.

use sb_execution::{Access, BadStep, Field, Halt, Key, Keys, Rules, kinds::Terms};
use sb_protocol::{Address, Name, Payment, Reason, Step};

/// `from` opens the garage `asset`, with `amount` bays at `price` a stay, for money that it `accepts`.
pub const OPEN_GARAGE: Name = Name::new("open-garage");
/// `from` takes a bay in the garage `asset`, with `payment`. A driver has one car.
pub const PARK: Name = Name::new("park");
/// `from` leaves the garage `asset`.
pub const LEAVE: Name = Name::new("leave");

/// The counter of a garage's free bays. As a counter, any number of drivers can share it in one slot.
pub fn free_bays(garage: Name) -> Key {
    Key::of_asset(64, garage)
}

/// The cell with a garage's [`Terms`].
fn terms(garage: Name) -> Key {
    Key::of_asset(192, garage)
}

/// The cell with the garage that a driver is in, if any.
fn whereabouts(driver: Address) -> Key {
    Key::of_account(193, driver)
}

/// The rules of a parking ledger.
pub struct Parking;

impl Rules for Parking {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        let required: &[Field] = match step.action {
            OPEN_GARAGE => &[Field::Asset, Field::Amount, Field::Price, Field::Accepts],
            PARK => &[Field::Asset, Field::Payment],
            LEAVE => &[Field::Asset],
            other => return Err(BadStep::Invalid(format!("there is no action {other}"))),
        };
        Field::check(step, required, &[])
    }

    fn needs_grant(&self, step: &Step) -> bool {
        step.action == OPEN_GARAGE
    }

    fn keys(&self, step: &Step, _: Option<Payment>) -> Keys {
        let mut keys = Keys::from_slice(&[terms(step.asset), free_bays(step.asset)]);
        keys.extend((step.action != OPEN_GARAGE).then(|| whereabouts(step.from)));
        keys
    }

    fn execute(
        &self,
        step: &Step,
        payment: Option<Payment>,
        keys: &[Key],
        state: &mut Access,
    ) -> Result<(), Halt> {
        let (terms, free_bays) = (keys[0], keys[1]);
        match (step.action, state.read::<Terms>(terms)?) {
            (OPEN_GARAGE, Some(_)) => Err(Reason::AlreadyExists.into()),
            (OPEN_GARAGE, None) => {
                state.write(terms, &Terms::set_by(step))?;
                state.credit(free_bays, step.amount)
            }
            (_, None) => Err(Reason::NotFound.into()),
            (PARK, Some(terms)) => {
                terms.check_purchase(payment, 1)?;
                drive(state, keys[2], None, Some(step.asset))?;
                state.debit(free_bays, 1, Reason::SoldOut)
            }
            (LEAVE, Some(_)) => {
                drive(state, keys[2], Some(step.asset), None)?;
                state.credit(free_bays, 1)
            }
            _ => unreachable!("the step was checked"),
        }
    }
}

/// Moves a driver between the street, which is `None`, and a garage.
fn drive(state: &mut Access, whereabouts: Key, from: Option<Name>, to: Option<Name>) -> Result<(), Halt> {
    if state.read::<Name>(whereabouts)? != from {
        return Err(Reason::RuleBroken.into());
    }
    match to {
        Some(garage) => state.write(whereabouts, &garage),
        None => state.delete(whereabouts),
    }
}
