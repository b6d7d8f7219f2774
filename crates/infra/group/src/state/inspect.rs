//! What can be read of a group's log without its role's rules, and without applying it.

use std::sync::Arc;

use sb_host::HistoryObject;
use sb_protocol::wire;

use crate::{Command, Configuration, state::command::has_sheets, time::running::RunningTime};

/// The place of [`Command::Save`], which is most of a log and so is not decoded.
const SAVE: u32 = 0;

/// How far a log has brought its group.
#[derive(Debug, Clone)]
pub struct Reached {
    /// The time of the last command that has one, since 1970.
    pub time_ms: u64,
    /// The revisions of the network that it has logged of late. Only a seal shows that one is the operator's.
    pub revisions: Vec<Arc<Configuration>>,
    /// The objects to which the commands after the checkpoint have moved history.
    pub moved: Vec<HistoryObject>,
}

impl Reached {
    /// By the `head` of a checkpoint, and the encoded `commands` after it.
    pub fn by<'a>(head: &[u8], commands: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let (time_ms, _, configuration): (_, RunningTime, Option<Arc<Configuration>>) =
            wire::split_version(head).and_then(|(_, head)| wire::decode_start(head)).unwrap_or_default();
        let mut reached = Self { time_ms, revisions: Vec::from_iter(configuration), moved: Vec::new() };
        for command in commands {
            let Ok((time_ms, place)) = wire::decode_start::<(u64, u32)>(command) else { continue };
            match (place != SAVE && !has_sheets(command)).then(|| wire::decode::<(u64, Command<()>)>(command))
            {
                Some(Ok((_, Command::Configure(next)))) => reached.revisions.push(next),
                Some(Ok((_, Command::Moved(stored)))) => reached.moved.push(stored.moved.object()),
                Some(Ok((
                    _,
                    Command::Lost { .. }
                    | Command::Unfenced(_)
                    | Command::TrustArchives(_)
                    | Command::OldHashes(_),
                ))) => {}
                _ => reached.time_ms = time_ms,
            }
        }
        reached
    }
}
