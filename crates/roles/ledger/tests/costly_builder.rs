//! Promise 5 and rule 10: what a faulty builder can cost a ledger is bounded by what an honest one can.
//!
//! Work takes no time on the tests' clock, so it is counted: in keys hashed, bytes allocated and lines written.
#![allow(dead_code, reason = "it uses only some of the other tests' modules")]

#[path = "ledger/cast.rs"]
mod cast;
#[path = "ledger/link.rs"]
mod link;
#[path = "ledger/net.rs"]
mod net;
#[path = "ledger/node.rs"]
mod node;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use sb_execution::{Access, BadStep, Halt, Key, Keys, Opening, Rulebook, Rules, kinds::Ticketing};
use sb_group::{Message, Request, Response, Trouble};
use sb_protocol::{
    Address, BundleId, Certificate, CheckedBundle, Decision, Genesis, Name, Payment, Step, Wallet, action,
};
use tracing::{Event, Level, Metadata, Subscriber, span};

use crate::{cast::*, link::signed, net::Net};

/// A bundle that weighs 196, from a key that owns nothing.
fn heavy(net: &mut Net) -> CheckedBundle {
    let nobody = Wallet::derive(0, "nobody", 0);
    let gift = Step::new(TICKETS, action::GIVE_TICKET, nobody.address());
    let gift = Step { to: Address([9; 20]), asset: GIG, seat: 1, amount: 64, ..gift };
    net.sign(&nobody, [vec![gift; 3], pay(&nobody, 1)].concat())
}

thread_local! {
    static KEYS_HASHED: Cell<usize> = const { Cell::new(0) };
    static BYTES_ALLOCATED: Cell<usize> = const { Cell::new(0) };
}

/// The rules of ticketing, which count the keys that they are asked for.
struct CountingKeys;

impl Rules for CountingKeys {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        Ticketing.check(step)
    }

    fn needs_grant(&self, step: &Step) -> bool {
        Ticketing.needs_grant(step)
    }

    fn keys(&self, step: &Step, payment: Option<Payment>) -> Keys {
        let keys = Ticketing.keys(step, payment);
        KEYS_HASHED.set(KEYS_HASHED.get() + keys.len());
        keys
    }

    fn execute(
        &self,
        step: &Step,
        payment: Option<Payment>,
        keys: &[Key],
        state: &mut Access,
    ) -> Result<(), Halt> {
        Ticketing.execute(step, payment, keys, state)
    }

    fn opening<'a>(&self, genesis: &'a Genesis, ledger: Name) -> Opening<'a> {
        Ticketing.opening(genesis, ledger)
    }
}

struct CountingBytes;

#[global_allocator]
static ALLOCATOR: CountingBytes = CountingBytes;

#[allow(unsafe_code, reason = "it passes each call on to the system's allocator")]
unsafe impl GlobalAlloc for CountingBytes {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        BYTES_ALLOCATED.set(BYTES_ALLOCATED.get() + layout.size());
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// How many keys the ticketing ledger hashes from the offer of `parts` to its vote.
fn keys_to_seal(net: &mut Net, parts: &[BundleId]) -> usize {
    net.next_slot();
    let (base, before) = (net.base(TICKETS), KEYS_HASHED.get());
    net.offer(TICKETS, base, parts).expect("a vote");
    KEYS_HASHED.get() - before
}

#[test]
fn a_candidate_that_repeats_one_heavy_bundle_costs_no_more_than_a_blocks_weight() {
    let mut net = Net::start_with(&Rulebook::standard().with(action::kind::TICKETING, CountingKeys));
    let light = net.sign(&ALICE, checkout(&ALICE, 1));
    let mut heavies = vec![heavy(&mut net)];
    while (heavies.len() + 1) * heavies[0].bundle.weight() <= Request::MAX_LINK_WEIGHT {
        heavies.push(heavy(&mut net));
    }
    for batch in heavies.chunks(20).chain([&[light.clone()][..]]) {
        let bundles = batch.iter().map(CheckedBundle::to_signed).collect();
        net.send(BUILDER, TICKETS, Request::Stage { bundles, forget: Vec::new() });
    }
    net.wait_ms(100);

    let heaviest = keys_to_seal(&mut net, &Vec::from_iter(heavies.iter().map(|it| it.id)));
    let longest = keys_to_seal(&mut net, &vec![light.id; Request::MAX_LINK_WEIGHT]);
    let repeated = keys_to_seal(&mut net, &vec![heavies[0].id; Request::MAX_LINK_WEIGHT]);
    assert!(
        repeated < heaviest + longest,
        "the seal hashed {repeated} keys; that of the heaviest candidate {heaviest}, and of the longest {longest}"
    );
}

/// How much the payments ledger allocates to refuse `certificate`. A list is laid out in memory to be hashed.
fn bytes_to_refuse(net: &mut Net, serial: u64, certificate: Certificate) -> usize {
    let call = Message::Call {
        serial,
        request: Request::Settle(signed(certificate)).into(),
        mark: None,
        shown: Vec::new(),
    };
    let before = BYTES_ALLOCATED.get();
    net.node(CASH).receive(BUILDER, &call);
    let taken = BYTES_ALLOCATED.get() - before;
    assert!(matches!(net.node(CASH).answer(serial), None | Some(Response::Trouble(Trouble::Rejected))));
    taken
}

#[test]
fn a_vote_that_lists_one_part_ten_million_times_is_refused_before_it_is_hashed() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let mut padded = net.link(&[&sale]).certificate(CASH, &[Decision::Void]);
    padded.votes[0].accepted = vec![0; 10_000_000];
    // This one is as long, and is refused at its first part. So it shows what decoding costs.
    let misplaced = Certificate { parts: vec![(BundleId([9; 32]), Decision::Void)], ..padded.clone() };
    let [decoding, checking] = [(1 << 30, misplaced), (1 << 31, padded)]
        .map(|(serial, certificate)| bytes_to_refuse(&mut net, serial, certificate));
    assert!(
        checking < decoding + (1 << 20),
        "it took {checking} bytes to refuse, of which {decoding} to decode"
    );
}

/// Each part pays Alice her own money, so it holds nothing, and always succeeds.
#[test]
fn the_parts_that_one_group_leaves_open_are_bounded() {
    const LINKS: usize = 6;
    let (mut net, mut open_weight) = (Net::start(), 0);
    // The other steps make it heavy, so that few signatures fill a link. Their ledger never hears of it.
    let gift = Step::new(TICKETS, action::GIVE_TICKET, ALICE.address());
    let gift = Step { to: SHOP, asset: GIG, seat: 1, amount: 64, ..gift };
    let steps = [vec![Step::transfer(CASH, ALICE.address(), ALICE.address(), 1)], vec![gift; 3]].concat();
    for _ in 0..LINKS {
        let link: Vec<_> =
            (0..Request::MAX_LINK_WEIGHT / 196).map(|_| net.sign(&ALICE, steps.clone())).collect();
        for batch in link.chunks(20) {
            let bundles = batch.iter().map(CheckedBundle::to_signed).collect();
            net.send(BUILDER, CASH, Request::Stage { bundles, forget: Vec::new() });
        }
        net.wait_ms(100);
        net.offer_next([(CASH, link.iter().map(|it| it.id).collect())]);
        let open = link.iter().filter(|it| net.chain(CASH).is_open(&it.id));
        open_weight += open.map(|it| it.bundle.weight()).sum::<usize>();
        let forget = link.iter().map(|it| it.id).collect();
        net.send(BUILDER, CASH, Request::Stage { bundles: Vec::new().into(), forget });
    }
    assert!(
        open_weight <= 4 * Request::MAX_LINK_WEIGHT,
        "{} full links of one group are open, and weigh {open_weight}",
        net.chain(CASH).open_links().count()
    );
}

/// Counts the lines that a node would write at its usual level.
struct Lines(Arc<AtomicUsize>);

impl Subscriber for Lines {
    fn enabled(&self, metadata: &Metadata) -> bool {
        *metadata.level() <= Level::INFO
    }

    fn event(&self, _: &Event) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

/// Void parts stay staged, so a builder can offer them again in every slot, and lose every link.
#[test]
fn a_lost_link_does_not_write_a_line_for_each_of_its_parts() {
    const PARTS: usize = 2000;
    const LINKS: usize = 5;
    let mut net = Net::start();
    let steps = [CASH, POINTS].map(|ledger| Step::transfer(ledger, ALICE.address(), ALICE.address(), 1));
    let bundles: Vec<_> = (0..PARTS).map(|_| net.sign(&ALICE, steps.to_vec())).collect();
    let signed = bundles.iter().map(CheckedBundle::to_signed).collect();
    net.ask(BUILDER, CASH, Request::Stage { bundles: signed, forget: Vec::new() });

    let lines = Arc::new(AtomicUsize::new(0));
    let _counting = tracing::subscriber::set_default(Lines(lines.clone()));
    for _ in 0..LINKS {
        let link = net.offer_next([(CASH, bundles.iter().map(|it| it.id).collect())]);
        assert_eq!(link.vetoes(CASH), []);
        let lost = Certificate::of_lost_link(NETWORK, &key_of(BUILDER.group), link.at(CASH), CASH);
        assert_eq!(net.settle(CASH, lost), Ok(()));
    }
    let lines = lines.load(Ordering::Relaxed);
    assert!(lines <= 100 * LINKS, "{LINKS} certificates of 200 bytes wrote {lines} lines");
}

#[test]
fn a_flood_of_bad_messages_does_not_write_a_line_for_each() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let forged =
        Certificate { votes: Vec::new(), ..net.link(&[&sale]).certificate(CASH, &[Decision::Committed]) };

    let lines = Arc::new(AtomicUsize::new(0));
    let _counting = tracing::subscriber::set_default(Lines(lines.clone()));
    for _ in 0..1000 {
        assert_eq!(net.settle(CASH, forged.clone()), Err(Trouble::Rejected));
        net.node(CASH).receive_bytes(BUILDER, vec![0xff]);
    }
    assert_eq!(lines.load(Ordering::Relaxed), 2, "one of each kind");
}

/// An honest group whose certificates are lost for a while reaches the bound too.
#[test]
fn a_group_that_has_left_four_links_open_is_served_again_once_it_settles_one() {
    let mut net = Net::start();
    let steps = [CASH, POINTS].map(|ledger| Step::transfer(ledger, ALICE.address(), ALICE.address(), 1));
    let [first, others @ .., last] = [(); 5].map(|()| net.sign(&ALICE, steps.to_vec()));
    let oldest = net.link(&[&first]);
    others.iter().for_each(|bundle| drop(net.link(&[bundle])));
    assert_eq!(net.link(&[&last]).vetoes(CASH).len(), 1);

    net.decide(&oldest, &[Decision::Committed]);
    assert_eq!(net.link(&[&last]).vetoes(CASH), []);
}
