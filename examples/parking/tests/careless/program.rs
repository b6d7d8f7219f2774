//! The parking program as a careless team might write it, for the tests. A garage's name picks the mistake.
//! `CARELESS_KIND` gives its rules to another kind.

use parking::{
    PARKING,
    rules::{OPEN_GARAGE, Parking, free_bays},
};
use sb_execution::{Access, BadStep, Halt, Key, Keys, Rules};
use sb_protocol::{Name, Payment, Step};

struct Careless;

impl Rules for Careless {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        assert_ne!(step.asset.as_str(), "check-panics");
        Parking.check(step)
    }

    fn needs_grant(&self, step: &Step) -> bool {
        Parking.needs_grant(step)
    }

    fn keys(&self, step: &Step, payment: Option<Payment>) -> Keys {
        assert_ne!(step.asset.as_str(), "keys-panics");
        let copies = if step.asset.as_str() == "too-many-keys" { 1000 } else { 1 };
        Parking.keys(step, payment).repeat(copies).into()
    }

    fn execute(
        &self,
        step: &Step,
        payment: Option<Payment>,
        keys: &[Key],
        state: &mut Access,
    ) -> Result<(), Halt> {
        match step.asset.as_str() {
            "execute-panics" => panic!("no such garage"),
            "undeclared-key" => state.credit(free_bays(Name::new("next-door")), 1),
            _ if step.action == OPEN_GARAGE => Parking.execute(step, payment, keys, state),
            _ => Ok(()),
        }
    }
}

fn main() -> std::process::ExitCode {
    let mut extensions = parking::extensions();
    let kind = std::env::var("CARELESS_KIND").map_or(PARKING, |kind| Name::new(&kind));
    extensions.rulebook = extensions.rulebook.with(kind, Careless);
    superbuilder::main(extensions)
}
