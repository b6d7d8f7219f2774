//! A vote that would spoil another ledger's certificate is a miss, and costs only the voter's bundles.

use sb_group::{Request, Response};
use sb_protocol::{Decision, Hash, LinkAt, Name, Share, Veto, Vote};

use crate::stage::{BUILDER, LEDGERS, NETWORK, Stage, key};

/// One link has a bundle of `a` and `b`, and one of `b` and `c`. The ledger `a` sends what `spoil`
/// makes of its vote. Then `b` must get a certificate that it can accept, which commits the second.
#[track_caller]
fn is_a_miss(spoil: fn(&mut Vote, LinkAt)) {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(a).lie = Box::new(move |request, response| {
        let (Request::Offer { number, base, .. } | Request::Round { number, base, .. }) = request else {
            return;
        };
        let vote = match response {
            Response::Vote { vote, .. } => vote,
            Response::RoundVote(it) => &mut it.vote,
            _ => return,
        };
        spoil(vote, LinkAt::on(base, BUILDER.group, *number));
        vote.checksum = vote.true_checksum();
    });
    let (own, other) = (stage.save([a, b]).unwrap(), stage.save([b, c]).unwrap());
    stage.wait_until(0);
    stage.wait_until(100);

    let certificate = stage.ledger(b).certificates.first().expect("the first round is decided").clone();
    assert!(certificate.verify(&stage.network).is_some());
    assert_eq!(certificate.parts, [(own, Decision::Void), (other, Decision::Committed)]);
    assert!(stage.has_commit_proof(other));

    stage.ledger(a).lie = Box::new(|_, _| {});
    assert!(stage.waits_ms(own) < 1000);
}

fn sign_again(vote: &mut Vote, link: LinkAt) {
    *vote = Vote::sign(&key(), (NETWORK, LEDGERS[0], link), vote.vetoes.clone(), vote.shares.clone());
}

#[test]
fn a_vote_with_a_bad_signature_is_a_miss() {
    is_a_miss(|vote, _| vote.signature.0[5] ^= 1);
    is_a_miss(|vote, link| sign_again(vote, LinkAt { number: link.number + 1, ..link }));
    is_a_miss(|vote, link| sign_again(vote, LinkAt { slot: link.slot - 1, ..link }));
    is_a_miss(|vote, link| sign_again(vote, LinkAt { height: link.height - 1, ..link }));
}

#[test]
fn a_well_signed_vote_with_the_wrong_shares_is_a_miss() {
    is_a_miss(|vote, link| {
        vote.shares.clear();
        sign_again(vote, link);
    });
    is_a_miss(|vote, link| {
        vote.shares[0].accepted = Hash::default();
        sign_again(vote, link);
    });
    is_a_miss(|vote, link| {
        vote.shares.push(Share { peer: Name::new("c"), accepted: Hash::default() });
        sign_again(vote, link);
    });
}

#[test]
fn a_vote_whose_vetoes_do_not_fit_is_a_miss() {
    is_a_miss(|vote, _| vote.vetoes = vec![(0, Veto::Never)]);
    is_a_miss(|vote, _| vote.vetoes = vec![(1, Veto::Never)]);
    is_a_miss(|vote, link| {
        (vote.vetoes, vote.shares) = (vec![(0, Veto::Never); 2], Vec::new());
        sign_again(vote, link);
    });
}

#[test]
fn a_vote_that_chains_what_was_not_offered_as_chained_is_a_miss() {
    is_a_miss(|vote, _| vote.after = vec![(0, 0)]);
    is_a_miss(|vote, _| vote.after = vec![(1, 0)]);
}
