//! Reading what format 8 has stored.

use std::fmt;

use bytes::Bytes;
use sb_protocol::{Name, wire};

use crate::{Command, RoleState, state::format::Head};

/// Asks the role whether it can open a directory of format 8.
pub(crate) fn check<C: RoleState>(head: &[u8], epoch: u64, commands: &[Bytes]) -> Result<(), Unfinished> {
    let Ok(Head { core: Some(head), .. }) = Head::decode(head) else { return Ok(()) };
    let decode = |bytes: &Bytes| wire::decode::<(u64, _)>(bytes).expect("a command that a leader wrote").1;
    C::check_format_8(&Format8 { head: &head, commands: commands.iter().map(decode).collect(), epoch })
}

/// What a data directory of format 8 holds of a role whose commands are `C`.
pub struct Format8<'a, C> {
    /// The role's head in the checkpoint.
    pub head: &'a [u8],
    /// The commands that the log has after it.
    pub commands: Vec<Command<C>>,
    /// The group's last epoch. Each override raised it.
    pub epoch: u64,
}

/// What only the release that wrote a data directory of format 8 can finish.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum Unfinished {
    /// An override that had not ended by the last checkpoint.
    Override,
    /// A builder group has restarted, and has not heard from this `ledger` since.
    Restart { ledger: Name },
}

impl fmt::Display for Unfinished {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (what, until) = match self {
            Self::Override => (
                "an override that had not ended by its last checkpoint".into(),
                "wait until `status` shows no trouble but lost parts that cannot land yet (if `retentionS` is set, also until 10 minutes after the override)",
            ),
            Self::Restart { ledger } => (
                format!("a restart since which its builder group has not heard from {ledger}"),
                "give every host the newest network file, wait until `status` shows no trouble with that group",
            ),
        };
        write!(
            f,
            "this data directory has {what}, which only the release that wrote it can finish. Nothing in it was \
             changed. Start every node with that release, {until}, let them run for one more minute, stop them, and \
             upgrade again. If the rest of this group already runs the new release, replace this replica instead"
        )
    }
}
