//! One checkout's way through a small network. `docs/vectors.json` is made from it.

use sb_protocol::{
    BuilderInfo, Bundle, BundleId, Certificate, CommitProof, Decision, GroupKey, Hash, Header, LedgerInfo,
    LinkAt, Name, Network, OwnSection, PartProof, PlaceProof, Proof, Receipt, Salt, SealedLink, Share,
    SignedHeader, Step, Vote, Wallet, action::kind, root,
};

pub(crate) const NETWORK: Name = Name::new("example");
pub(crate) const PAYMENTS: Name = Name::new("payments-0");
pub(crate) const TICKETING: Name = Name::new("ticketing-0");
/// As the payments ledger knows it.
pub(crate) const LINK: LinkAt =
    LinkAt { height: 2, slot: 1_800_000_000, group: Name::new("builder-0"), number: 7 };
/// Another bundle of the link, which both ledgers accept but the builder declares void.
const VOID: BundleId = BundleId([0xff; 32]);

pub(crate) fn secret(group: Name) -> [u8; 32] {
    [group.as_bytes()[0]; 32]
}

pub(crate) fn key(group: Name) -> GroupKey {
    GroupKey::from_secret(secret(group))
}

pub(crate) fn wallet(number: u8) -> Wallet {
    Wallet::from_secret([number; 32]).unwrap()
}

pub(crate) fn network() -> Network {
    let ledger = |name, kind| LedgerInfo { name, kind, key: key(name).public(), members: vec![0, 1, 2] };
    let name = LINK.group;
    Network {
        name: NETWORK,
        revision: 1,
        slot_ms: 1000,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: vec![ledger(PAYMENTS, kind::PAYMENTS), ledger(TICKETING, kind::TICKETING)],
        builders: vec![BuilderInfo {
            name,
            key: key(name).public(),
            members: vec![0, 1, 2],
            from_expiry_s: 0,
        }],
        gateways: vec![0],
        key_changes: Default::default(),
        departures: Default::default(),
    }
}

pub(crate) fn checkout() -> Bundle {
    let (buyer, seller) = (wallet(1).address(), wallet(2).address());
    let ticket = Step::buy_ticket(TICKETING, buyer, Name::new("cup-final"), 1, 1);
    let steps = vec![Step::transfer(PAYMENTS, buyer, seller, 120), ticket];
    Bundle { network: NETWORK, steps, expires_at: 1_800_000_060, salt: Salt([1, 2, 3, 4, 5, 6, 7, 8]) }
}

pub(crate) fn single() -> Bundle {
    Bundle { steps: checkout().steps[..1].into(), ..checkout() }
}

pub(crate) fn id(bundle: &Bundle) -> BundleId {
    bundle.id(&network()).unwrap()
}

pub(crate) fn candidate() -> [BundleId; 2] {
    [VOID, id(&checkout())]
}

pub(crate) fn own_section(ledger: Name) -> Vec<BundleId> {
    if ledger == PAYMENTS { vec![id(&single())] } else { Vec::new() }
}

/// The ticketing ledger has the longer chain.
pub(crate) fn link_on(ledger: Name) -> LinkAt {
    if ledger == PAYMENTS { LINK } else { LinkAt { height: 5, ..LINK } }
}

pub(crate) fn seal(ledger: Name) -> SignedHeader {
    let header = Header {
        network: NETWORK,
        ledger,
        height: link_on(ledger).height,
        slot: LINK.slot,
        sealed_at_ms: LINK.slot * 1000 + 25,
        parent: Hash([0xaa; 32]),
        own: root(own_section(ledger)),
        links: vec![SealedLink { group: LINK.group, number: LINK.number, accepted: root(candidate()) }],
        settled: root([Hash([0xbb; 32])]),
        effects: Hash([0xcc; 32]),
    };
    signed(header)
}

pub(crate) fn signed(header: Header) -> SignedHeader {
    SignedHeader { hash: header.hash(), signature: key(header.ledger).sign(&header.hash()), header }
}

/// The ticketing ledger's.
pub(crate) fn vote() -> Vote {
    let share = Share { peer: PAYMENTS, accepted: root(candidate()) };
    Vote::sign(&key(TICKETING), (NETWORK, TICKETING, link_on(TICKETING)), Vec::new(), vec![share])
}

/// For the payments ledger.
pub(crate) fn certificate() -> Certificate {
    let unsigned = Certificate {
        link: LINK,
        ledger: PAYMENTS,
        parts: candidate().into_iter().zip([Decision::Void, Decision::Committed]).collect(),
        votes: vote()
            .for_peer(&vote().tree(), (TICKETING, link_on(TICKETING).height), PAYMENTS, vec![0, 1])
            .into_iter()
            .collect(),
        signature: Default::default(),
    };
    Certificate { signature: key(LINK.group).sign(&unsigned.digest(NETWORK)), ..unsigned }
}

pub(crate) fn checkout_receipt() -> Receipt {
    let part = |ledger| PartProof { block: seal(ledger), proof: Proof::new(candidate(), 1) };
    let proof = Proof::new([id(&checkout())], 0);
    let commit = CommitProof { link: LINK, proof, void: root([VOID]), signature: certificate().signature };
    Receipt { bundle: checkout(), parts: vec![part(PAYMENTS), part(TICKETING)], commit: Some(commit) }
}

pub(crate) fn single_receipt() -> Receipt {
    let part = PartProof { block: seal(PAYMENTS), proof: Proof::new(own_section(PAYMENTS), 0) };
    Receipt { bundle: single(), parts: vec![part], commit: None }
}

pub(crate) fn place_proof() -> PlaceProof {
    let section = OwnSection::of(&seal(PAYMENTS).header);
    PlaceProof::sign(&key(PAYMENTS), section, single(), Proof::new(own_section(PAYMENTS), 0))
}
