//! The users' nonces. Each has one raw transaction at a time on a ledger. No I/O.

use foldhash::HashMap;
use parking_lot::Mutex;
use sb_protocol::Name;

/// One user on one ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Sender {
    pub(super) ledger: Name,
    pub(super) user: u32,
}

#[derive(Default)]
struct Account {
    nonce: u64,
    is_busy: bool,
}

#[derive(Default)]
pub(in crate::driver) struct Nonces(Mutex<HashMap<Sender, Account>>);

impl Nonces {
    /// The sender's next nonce, unless it is busy. It is then busy until it is released.
    pub(super) fn claim(&self, sender: Sender) -> Option<u64> {
        let mut accounts = self.0.lock();
        let account = accounts.entry(sender).or_default();
        (!std::mem::replace(&mut account.is_busy, true)).then_some(account.nonce)
    }

    /// Call it only once it is certain whether the sender's transaction has landed.
    pub(super) fn release(&self, sender: Sender, has_landed: bool) {
        let mut accounts = self.0.lock();
        let account = accounts.get_mut(&sender).expect("it was claimed");
        *account = Account { nonce: account.nonce + u64::from(has_landed), is_busy: false };
    }
}
