//! Holds the certificates that the ledgers show against their blocks.
//!
//! Those certificates are the evidence against a builder group that lies. So one that disagrees with its block is a bug,
//! even if every other answer was right.

use std::{collections::BTreeMap, net::Ipv4Addr};

use sb_client::api::{GetSettledCertificate, Reply};
use sb_gateway::{CallId, Origin, Output};
use sb_protocol::{Block, Certificate, Decision, LinkedSection, Name};

use crate::{
    Check,
    world::{News, World},
};

/// Above those of the clients' calls.
const FIRST_CALL: u64 = 1 << 48;
const CALLS_AT_ONCE: usize = 64;
/// What has not been answered by then is left out, as is what was pruned.
const PATIENCE_MS: u64 = 2000;

/// Each link's last certificate must commit exactly the parts that landed, and disown no earlier one. Only a builder
/// group that has lied is excused. Call it once the network is at rest, and the clients are done.
pub(crate) fn check(world: &mut World, chains: &BTreeMap<Name, Vec<Block>>) {
    let mut questions = Vec::new();
    for block in chains.values().flatten() {
        let (ledger, height) = (block.seal.header.ledger, block.seal.header.height);
        let has_parts = |it: &&LinkedSection| !it.committed.is_empty() || !it.void.is_empty();
        for section in
            block.linked.iter().filter(has_parts).filter(|it| world.plan.lying_group() != Some(it.group))
        {
            let question = |disowned| {
                (GetSettledCertificate { group: section.group, height, ledger, disowned }, section)
            };
            questions.extend([false, true].map(question));
        }
    }
    let questions = Vec::from_iter((FIRST_CALL..).zip(questions));
    for batch in questions.chunks(CALLS_AT_ONCE) {
        for (call, (question, _)) in batch {
            world.call(
                0,
                CallId(*call),
                Origin::new(*call, Ipv4Addr::LOCALHOST.into()),
                question.clone().into(),
            );
        }
        let (mut open, until_ms) = (BTreeMap::from_iter(batch.iter().cloned()), world.now_ms + PATIENCE_MS);
        while !open.is_empty() && world.now_ms < until_ms {
            world.tick();
            for (_, news) in std::mem::take(&mut world.news) {
                if let News::Output(Output::Answer(CallId(call), answer)) = news
                    && let Some((question, section)) = open.remove(&call)
                    && let Ok(Reply::GetSettledCertificate(certificate)) = answer
                    && let Some(fault) = fault(&certificate, question.disowned, section)
                {
                    let GetSettledCertificate { group, height, ledger, .. } = question;
                    world.breach(
                        Check::Receipts,
                        format!("a certificate of {group} for block {height} of {ledger} {fault}"),
                    );
                }
            }
        }
    }
}

fn fault(certificate: &Certificate, is_disowned: bool, section: &LinkedSection) -> Option<&'static str> {
    let commits = |id| certificate.parts.contains(&(id, Decision::Committed));
    if is_disowned {
        Some("was disowned")
    } else if !section.committed.iter().all(|part| commits(part.id)) {
        Some("does not commit a part that has landed")
    } else {
        // With rounds a bundle may be void in one place of a section, and land in a later one.
        let has_landed = |id| section.committed.iter().any(|part| part.id == id);
        section
            .void
            .iter()
            .any(|&(_, id)| commits(id) && !has_landed(id))
            .then_some("commits a part that is void")
    }
}

#[cfg(test)]
mod tests {
    use sb_client::api::GetBlock;
    use sb_protocol::{Step, action::kind::PAYMENTS};

    use super::*;
    use crate::Story;

    #[test]
    fn a_certificate_that_disagrees_with_its_block_is_found() {
        let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
        let ledgers = [network.ledgers[0].name, network.ledgers[1].name];
        let (mut story, user) = (Story::start(0, network, Story::genesis(2, 1)), Story::user(1));
        let steps = ledgers.map(|it| Step::transfer(it, user.address(), Story::user(0).address(), 1));
        let signed = story.sign(&user, 60, steps.into());
        let id = story.send(&signed).unwrap();
        story.wait_ms(3000);
        let has_it = |block: &Block| block.linked.iter().any(|it| !it.committed.is_empty());
        let block = (1..)
            .map(|height| story.ask(0, GetBlock { ledger: ledgers[0], height }).unwrap())
            .find(has_it)
            .unwrap();

        let mut faults_of = |alter: &dyn Fn(&mut LinkedSection)| {
            let mut block = block.clone();
            alter(&mut block.linked[0]);
            check(&mut story.world, &[(ledgers[0], vec![block])].into());
            std::mem::take(&mut story.world.breaches).len()
        };
        assert_eq!(faults_of(&|_| {}), 0);
        assert_eq!(faults_of(&|it| (it.committed, it.void) = (Vec::new(), vec![(0, id)])), 1);
        assert_eq!(faults_of(&|it| std::sync::Arc::make_mut(&mut it.committed[0]).id.0[31] ^= 1), 1);
    }
}
