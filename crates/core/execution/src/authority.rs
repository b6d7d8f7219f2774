//! What the issuer decides on a ledger of any kind: who may create things, the cap on the state, and who is next.

use bytes::Bytes;
use sb_protocol::{
    Address, Genesis, Name, Payment, Reason, Step,
    action::{ANYONE, BECOME_ISSUER, GRANT, NAME_ISSUER, REVOKE, SET_CAP},
    wire,
};
use smallvec::smallvec;

use crate::{Access, BadStep, Field, Halt, Key, Keys, Opening, References, Rules};

/// The cells that every ledger has.
#[derive(Debug, Clone, Copy)]
pub struct Authority;

impl Authority {
    /// The cell with the issuer's [`Address`].
    pub fn issuer() -> Key {
        Key::of_asset(128, Name::default())
    }

    /// The cell that holds `true` while `account`, which may be [`ANYONE`], may create things.
    pub fn grant(account: Address) -> Key {
        Key::of_account(134, account)
    }

    /// The cell with the cap, as eight big-endian bytes: its size is fixed so that a full ledger can raise it.
    pub fn cap() -> Key {
        Key::of_asset(135, Name::default())
    }

    /// The cell with the [`Address`] that may become the issuer. It must sign for that, so a mistyped one loses nothing.
    pub fn next_issuer() -> Key {
        Key::of_asset(136, Name::default())
    }

    /// Fails unless the step is the issuer's.
    pub fn check_issuer(step: &Step, state: &mut Access) -> Result<(), Halt> {
        (state.read(Self::issuer())? == Some(step.from)).then_some(()).ok_or(Reason::NotIssuer.into())
    }
}

/// A kind's own rules, under the [`Authority`]. A [`crate::Rulebook`] puts every kind under it.
#[derive(Debug, Clone, Copy)]
pub struct Governed<R>(pub R);

fn governs(step: &Step) -> bool {
    matches!(step.action, GRANT | REVOKE | SET_CAP | NAME_ISSUER | BECOME_ISSUER)
}

impl<R: Rules> Rules for Governed<R> {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        match step.action {
            GRANT | REVOKE => Field::check(step, &[Field::To], &[]),
            SET_CAP => Field::check(step, &[Field::Amount], &[]),
            NAME_ISSUER => Field::check(step, &[], &[Field::To]),
            BECOME_ISSUER => Field::check(step, &[], &[]),
            _ if step.is_reference() && self.gives_verdicts() => {
                Err(BadStep::Invalid("an EVM ledger keeps no references".into()))
            }
            _ if step.is_reference() => Ok(()),
            // Rules that were written before steps had data would ignore it.
            _ if !step.data.is_empty() && !self.gives_verdicts() => {
                Err(BadStep::Invalid("only a reference or a step on an EVM ledger takes `data`".into()))
            }
            _ => self.0.check(step),
        }
    }

    fn allows_early_singles(&self) -> bool {
        self.0.allows_early_singles()
    }

    fn gives_verdicts(&self) -> bool {
        self.0.gives_verdicts()
    }

    fn needs_grant(&self, step: &Step) -> bool {
        !governs(step) && !step.is_reference() && self.0.needs_grant(step)
    }

    fn keys(&self, step: &Step, payment: Option<Payment>) -> Keys {
        let mut keys = match step.action {
            GRANT | REVOKE => smallvec![Authority::issuer(), Authority::grant(step.to)],
            SET_CAP => smallvec![Authority::issuer(), Authority::cap()],
            NAME_ISSUER | BECOME_ISSUER => smallvec![Authority::issuer(), Authority::next_issuer()],
            _ if step.is_reference() => References::keys(step.from, &step.data),
            _ => self.0.keys(step, payment),
        };
        if self.needs_grant(step) {
            keys.extend([ANYONE, step.from].map(Authority::grant));
        }
        keys
    }

    fn execute(
        &self,
        step: &Step,
        payment: Option<Payment>,
        keys: &[Key],
        state: &mut Access,
    ) -> Result<(), Halt> {
        if step.is_reference() {
            return References::take(keys, state);
        }
        if step.action == BECOME_ISSUER {
            if state.read(Authority::next_issuer())? != Some(step.from) {
                return Err(Reason::NotIssuer.into());
            }
            state.delete(Authority::next_issuer())?;
            return state.write(Authority::issuer(), &step.from);
        }
        if governs(step) {
            Authority::check_issuer(step, state)?;
            return match step.action {
                GRANT => state.write(keys[1], &true),
                REVOKE => state.delete(keys[1]),
                NAME_ISSUER if step.to == Address::default() => state.delete(keys[1]),
                NAME_ISSUER => state.write(keys[1], &step.to),
                _ => state.write(keys[1], &step.amount.to_be_bytes()),
            };
        }
        if !self.0.needs_grant(step) {
            return self.0.execute(step, payment, keys, state);
        }
        let (keys, &[anyone, own]) = keys.split_last_chunk().expect("the grants come last");
        if state.read::<bool>(anyone)?.is_none() && state.read::<bool>(own)?.is_none() {
            return Err(Reason::NotAuthorised.into());
        }
        self.0.execute(step, payment, keys, state)
    }

    fn opening<'a>(&self, genesis: &'a Genesis, ledger: Name) -> Opening<'a> {
        let Genesis { issuer, merchants, creators, state_cap_bytes, .. } = genesis;
        let (mut opening, granted) = (self.0.opening(genesis, ledger), Bytes::from(wire::encode(&true)));
        let creators = [issuer].into_iter().chain(merchants).chain(creators);
        opening.cells.extend(creators.map(|&creator| (Authority::grant(creator), granted.clone())));
        opening.cells.push((Authority::issuer(), wire::encode(issuer).into()));
        opening.cells.push((Authority::cap(), wire::encode(&state_cap_bytes.to_be_bytes()).into()));
        opening
    }
}
