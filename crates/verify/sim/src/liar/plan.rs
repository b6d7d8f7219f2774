//! What a seed draws of its liar. It has dice of its own, and leaves the rest of the plan as it was.

use std::fmt;

use clap::ValueEnum;
use sb_protocol::{Name, Network, NodeId};

use crate::{Focus, dice::Dice};

/// Who lies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
#[allow(missing_docs, reason = "the names say it")]
pub enum LiarRole {
    Nobody,
    Ledger,
    Builder,
    Gateway,
}

/// A kind of lie. Each seed with a liar draws some of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Lie {
    /// Some fields of a message are changed.
    Alter,
    /// One list in it is as long as the transport will carry.
    Inflate,
    /// It is not sent.
    Withhold,
    /// It is sent late.
    Delay,
    /// It is sent again later, perhaps to someone else.
    Replay,
    /// With it goes any message that was overheard, altered, to anyone.
    Invent,
    /// It claims to be relayed from, or to, anyone.
    Pose,
    /// A message about the liar's own Raft log goes to another group too.
    Meddle,
    /// Another group's bundle is said to be saved here, and then to be applied.
    ClaimSuccess,
    /// A read shows wrong balances and records, such as a price of zero. Or a check gives any verdicts.
    FalsifyState,
    /// A vote is sound and well signed, and is not what the block holds.
    VoteAtRandom,
    /// A well signed certificate has other decisions than the other ledgers get.
    DecideBothWays,
    /// A builder group asks each ledger for the longest grace, and then offers nothing.
    Stall,
    /// A builder group never sends a last batch or the end of a link, or a ledger keeps asking for batches again and never votes.
    NeverEnd,
}

impl Lie {
    /// Whether it knows for itself which messages it is told in.
    pub(super) fn is_scripted(self) -> bool {
        self >= Self::Meddle
    }
}

/// One seed's liar.
#[derive(Debug, Clone)]
pub(crate) struct LiarPlan {
    pub(super) role: LiarRole,
    /// Its group, and if that is the gateways, which of them it is.
    pub(super) group: Name,
    gateway: Option<u16>,
    pub(super) lies: Vec<Lie>,
    /// The mean time between the beginnings of two lies.
    pub(super) gap_ms: u64,
}

impl LiarPlan {
    /// A lying gateway is one more, so that clients have an honest one.
    pub(crate) fn draw(seed: u64, focus: &Focus, network: &mut Network) -> Option<Self> {
        use LiarRole::{Builder, Gateway, Ledger, Nobody};
        let dice = &mut Dice::new(seed, "liar's plan");
        let is_narrowed = focus.faults.is_some() || focus.fault_kinds.is_some();
        let drawn =
            dice.pick(&[Nobody, Nobody, Nobody, Nobody, Nobody, Nobody, Ledger, Ledger, Builder, Gateway]);
        let role = focus.liar.unwrap_or(if is_narrowed { Nobody } else { drawn });
        let (group, gateway) = match role {
            Nobody => return None,
            Ledger => (dice.pick(&network.ledgers).name, None),
            Builder => (dice.pick(&network.builders).name, None),
            Gateway => (NodeId::GATEWAYS, Some(network.gateways.len() as u16)),
        };
        network.gateways.extend(gateway);
        let mut lies =
            dice.some_of(Lie::value_variants().iter().copied().filter(|&it| it != Lie::Inflate), 60);
        lies.extend([Lie::Alter; 4].into_iter().chain(dice.some_of([Lie::Inflate], 10)));
        Some(Self {
            role,
            group,
            gateway,
            lies: focus.lies.clone().unwrap_or(lies),
            gap_ms: dice.pick(&[60, 200, 700]),
        })
    }

    /// The lying ledger or builder group.
    pub(crate) fn group(&self) -> Option<Name> {
        self.gateway.is_none().then_some(self.group)
    }

    pub(crate) fn has(&self, id: NodeId) -> bool {
        id.group == self.group && self.gateway.is_none_or(|number| number == id.number)
    }
}

impl fmt::Display for LiarPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.gateway.map_or(self.group.to_string(), |number| NodeId::gateway(number).to_string());
        write!(f, "{name} lies: {:?} every {} ms", self.lies, self.gap_ms)
    }
}
