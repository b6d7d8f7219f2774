//! A link that its builder group has lost, as one may in an override. No decision on it will ever come.

use sb_protocol::{Certificate, Decision, Hash, LinkId, Network};
use sb_service::Change;

use super::{BadCertificate, Chain, ChainCommand, ChainEvent, Section};

impl Chain {
    /// The command that voids what is open of `section`, if this is its [`Certificate::of_lost_link`].
    pub(super) fn check_lost(
        &self,
        section: &Section,
        certificate: &Certificate,
        network: &Network,
    ) -> Result<Option<ChainCommand>, BadCertificate> {
        let mut open = section.parts.iter().filter(|part| part.decision == Decision::Open).peekable();
        if open.peek().is_none() {
            return Ok(None);
        }
        let &Certificate { link, ledger, signature, .. } = certificate;
        let digest = certificate.verify(network).filter(|_| ledger == self.ledger).ok_or(BadCertificate)?;
        for part in open {
            tracing::error!(
                id = %part.bundle.id, group = %link.group, link.slot, %signature,
                "its link was lost, so this part is void, and the bundle may be half applied"
            );
        }
        Ok(Some(ChainCommand::VoidLost { link, digest }))
    }

    pub(super) fn void_lost(&mut self, change: &mut Change, link: LinkId, digest: Hash) -> ChainEvent {
        let event = self.settle_with(change, link, |_| Decision::Void);
        if matches!(event, ChainEvent::Settled { void: 1.., .. }) {
            self.head.settled.push(digest);
        }
        event
    }
}
