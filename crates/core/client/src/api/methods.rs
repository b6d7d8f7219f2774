//! The table of all methods and subscriptions.

use sb_protocol::{
    Address, Block, BlockSummary, Bundle, BundleId, Cancellation, Certificate, Name, PartStatus, PlaceProof,
    Receipt, Reference, RoundDecision, SignedHeader, text,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{
    EncodedBlock, Event, Head, Health, Hex, Item, Listing, Method, NetworkInfo, Reading, Report, Seat,
    Simulation, Submission, Subscription, Traffic, Value, bounded,
};
use crate::eth::{EthCall, EthResult};

macro_rules! parameters {
    ($(#[$doc:meta])* $call:ident { $($(#[$about:meta])* $field:ident: $type:ty,)* }) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
        #[serde(deny_unknown_fields, rename_all = "camelCase")]
        pub struct $call {
            $($(#[$about])* pub $field: $type,)*
        }
    };
}

macro_rules! methods {
    ($($(#[$doc:meta])* $name:literal: $call:ident $fields:tt -> $output:ty;)*) => {
        /// A call of any method, as a gateway takes it.
        #[derive(Debug, Clone)]
        pub enum Request {
            $(#[doc = $name] $call($call),)*
            /// Any of Ethereum's methods.
            Eth(EthCall),
        }

        impl Request {
            /// The call of `method` with these parameters in JSON, if there is such a method.
            pub fn parse(method: &str, params: &str) -> Option<serde_json::Result<Self>> {
                match method {
                    $($name => Some(serde_json::from_str(params).map(Self::$call)),)*
                    _ => None,
                }
            }
        }

        /// The result of the [`Request`] of the same name.
        #[derive(Debug, Clone, Serialize)]
        #[serde(untagged)]
        pub enum Reply {
            $(#[doc = $name] $call($output),)*
            /// Of any of Ethereum's methods.
            #[serde(serialize_with = "crate::eth::write_either")]
            Eth(EthResult),
        }

        $(
            parameters!($(#[$doc])* $call $fields);

            impl From<$call> for Request {
                fn from(call: $call) -> Self {
                    Self::$call(call)
                }
            }

            impl Method for $call {
                const NAME: &'static str = $name;
                type Output = $output;

                fn output(reply: Reply) -> $output {
                    let Reply::$call(output) = reply else { panic!("a reply that is not of {}", $name) };
                    output
                }

                fn reply(output: $output) -> Reply {
                    Reply::$call(output)
                }
            }
        )*

        /// Shows `visitor` every method, in the order of the reference.
        pub fn each_method(visitor: &mut impl MethodVisitor) {
            $(visitor.visit::<$call>();)*
        }
    };
}

macro_rules! subscriptions {
    ($($(#[$doc:meta])* $name:literal, $notification:literal, $unsubscribe:literal:
        $call:ident $fields:tt -> $item:ty;)*) => {$(
        parameters!($(#[$doc])* $call $fields);

        impl Subscription for $call {
            const NAME: &'static str = $name;
            const NOTIFICATION: &'static str = $notification;
            const UNSUBSCRIBE: &'static str = $unsubscribe;
            type Item = $item;
        }
    )*};
}

/// Something to do for [`each_method`], such as serving or describing it.
pub trait MethodVisitor {
    /// Does it for `M`.
    fn visit<M: Method>(&mut self);
}

methods! {
    /// Saves a bundle and returns its id. From then on it cannot be lost, and it ends applied on all
    /// its ledgers or failed on all. Sending it again is safe and gives the same id.
    "sb_sendBundle": SendBundle {
        /// The bundle and its signatures.
        bundle: Submission,
    } -> BundleId;

    /// Saves a bundle as `sb_sendBundle` does, with the same errors, and returns its status once it is no longer
    /// pending. The status is 100 if the time is up first, if this gateway loses touch with the bundle's group,
    /// or if it needs the room for other clients. The bundle is saved then: call `sb_waitForOutcome`, or this again.
    "sb_sendAndWait": SendAndWait {
        /// The bundle and its signatures.
        bundle: Submission,
        /// How long to wait: 30,000 at most, which is the default. The call waits for the saving in any case.
        #[serde(default, deserialize_with = "text::optional_number")]
        timeout_ms: Option<u64>,
    } -> Report;

    /// Saves many bundles. Each gets its own id or error, in order, unless an overloaded gateway refuses the call.
    "sb_sendBundles": SendBundles {
        /// The bundles and their signatures.
        #[serde(deserialize_with = "bounded::items")]
        bundles: Vec<Submission>,
        /// An outcome subscription of this connection, on which each saved bundle's outcome is to come.
        #[serde(default, deserialize_with = "text::optional_number")]
        notify: Option<u64>,
    } -> Vec<Item<BundleId>>;

    /// Runs a bundle on the present state of its ledgers, and neither saves it nor needs signatures.
    /// It fails as `expired` if one of those ledgers has passed its expiry. It does not foresee `state_full`,
    /// a ledger's policy, or a life that is too long.
    "sb_simulate": Simulate {
        /// The bundle.
        bundle: Bundle,
    } -> Simulation;

    /// Fails a pending bundle as `cancelled`, unless it lands first. Returns its status afterwards:
    /// only a final one says which happened. While the ledgers vote on it, or none of them has received it, it stays pending: call again.
    /// The signature is looked at, and a stranger's refused, only while the bundle is pending.
    "sb_cancel": Cancel {
        /// The bundle's id, and one of its signers' signature of the typed data `Cancel`.
        cancellation: Cancellation,
    } -> Report;

    /// A bundle's status, from the group that saves it.
    "sb_getStatus": GetStatus {
        /// The bundle.
        id: BundleId,
    } -> Report;

    /// Many bundles' statuses. Each gets its own status or error, in order.
    "sb_getStatuses": GetStatuses {
        /// The bundles.
        #[serde(deserialize_with = "bounded::items")]
        ids: Vec<BundleId>,
    } -> Vec<Item<Report>>;

    /// Returns a bundle's status once it is no longer pending, or else when the time is up. One that is not
    /// saved is 0 at once: unless `never` is set, ask again.
    "sb_waitForOutcome": WaitForOutcome {
        /// The bundle.
        id: BundleId,
        /// How long to wait: 30,000 at most, which is the default. The home gets 800 ms to answer in any case.
        #[serde(default, deserialize_with = "text::optional_number")]
        timeout_ms: Option<u64>,
    } -> Report;

    /// Adds bundles to an outcome subscription of this connection.
    "sb_watchOutcomes": WatchOutcomes {
        /// The subscription.
        #[serde(deserialize_with = "text::number")]
        subscription: u64,
        /// The bundles.
        #[serde(deserialize_with = "bounded::items")]
        ids: Vec<BundleId>,
    } -> ();

    /// An account's money or points. On an EVM ledger, its balance of the token that the genesis names as money, in the units of a step's `amount`.
    "sb_getBalance": GetBalance {
        /// A payments, loyalty or EVM ledger.
        ledger: Name,
        /// The account.
        account: Address,
    } -> Reading<u64>;

    /// How many tickets of an event an account has.
    "sb_getTickets": GetTickets {
        /// A ticketing ledger.
        ledger: Name,
        /// The event.
        event: Name,
        /// The account.
        account: Address,
    } -> Reading<u64>;

    /// Who has a numbered seat, if anyone.
    "sb_getSeatOwner": GetSeatOwner {
        /// A ticketing ledger.
        ledger: Name,
        /// The event.
        event: Name,
        /// The seat, counting from 1.
        #[serde(deserialize_with = "text::number")]
        seat: u32,
    } -> Reading<Option<Address>>;

    /// Whether a numbered seat is free, reserved, sold or redeemed, if there is such a seat. For many seats, ask an indexer.
    "sb_getSeat": GetSeat {
        /// A ticketing ledger.
        ledger: Name,
        /// The event.
        event: Name,
        /// The seat, counting from 1.
        #[serde(deserialize_with = "text::number")]
        seat: u32,
    } -> Reading<Option<Seat>>;

    /// An event's terms and the seats left, if there is such an event.
    "sb_getEvent": GetEvent {
        /// A ticketing ledger.
        ledger: Name,
        /// The event.
        event: Name,
    } -> Reading<Option<Event>>;

    /// How many of an item an account owns, without those that it has listed.
    "sb_getItems": GetItems {
        /// A marketplace ledger.
        ledger: Name,
        /// The item.
        item: Name,
        /// The account.
        account: Address,
    } -> Reading<u64>;

    /// A seller's listing of an item, if it has any listed.
    "sb_getListing": GetListing {
        /// A marketplace ledger.
        ledger: Name,
        /// The item.
        item: Name,
        /// The seller.
        seller: Address,
    } -> Reading<Option<Listing>>;

    /// The id of the applied bundle in which an account has used an order's reference, while that is remembered: for a day
    /// at least. A bundle that is pending or has failed does not count. `sb_getReceipt` shows what the bundle did.
    "sb_getReference": GetReference {
        /// The `from` of the reference's step.
        account: Address,
        /// The reference, as text.
        reference: Reference,
    } -> Reading<Option<BundleId>>;

    /// Whether an account may create events, items and programmes: it has a grant, or anyone has.
    "sb_mayCreate": MayCreate {
        /// The ledger.
        ledger: Name,
        /// The account.
        account: Address,
    } -> Reading<bool>;

    /// Raw keys of any kind of ledger, all read at one point.
    "sb_getValues": GetValues {
        /// The ledger.
        ledger: Name,
        /// The keys, of 24 bytes each.
        #[serde(deserialize_with = "bounded::items")]
        keys: Vec<Hex>,
    } -> Reading<Vec<Value>>;

    /// Whether a ledger's chain holds a bundle's part. An open part is *in doubt*, never absent.
    "sb_getPart": GetPart {
        /// The ledger.
        ledger: Name,
        /// The bundle.
        id: BundleId,
    } -> PartStatus;

    /// Where a ledger's chain ends. To read every block that holds an outcome so far, go up to `open` if that is given.
    "sb_getHead": GetHead {
        /// The ledger.
        ledger: Name,
    } -> Head;

    /// Returns the height of a ledger's last sealed block, as this gateway has heard it, once that is at
    /// least `height`, or else after a few seconds. It fails with 2002 once the gateway has heard no leader for 2 s.
    "sb_waitForHeight": WaitForHeight {
        /// The ledger.
        ledger: Name,
        /// The height to wait for.
        #[serde(deserialize_with = "text::number")]
        height: u64,
    } -> u64;

    /// The signed header of a sealed block, which need not be settled yet. For the block that is open, it waits for the seal.
    "sb_getHeader": GetHeader {
        /// The ledger.
        ledger: Name,
        /// The height, counting from 1.
        #[serde(deserialize_with = "text::number")]
        height: u64,
    } -> SignedHeader;

    /// A sealed and settled block. For the block that is open, it waits for the end of the slot.
    "sb_getBlock": GetBlock {
        /// The ledger.
        ledger: Name,
        /// The height, counting from 1.
        #[serde(deserialize_with = "text::number")]
        height: u64,
    } -> Block;

    /// The same block in the nodes' own encoding, which is a third of the size and far cheaper.
    "sb_getEncodedBlock": GetEncodedBlock {
        /// The ledger.
        ledger: Name,
        /// The height, counting from 1.
        #[serde(deserialize_with = "text::number")]
        height: u64,
    } -> EncodedBlock;

    /// How much each of a ledger's last blocks holds, oldest first. Its leader remembers 128 at most, and
    /// fewer after a restart. This is cheap however full the blocks are.
    "sb_getSummaries": GetSummaries {
        /// The ledger.
        ledger: Name,
        /// The lowest height that is wanted.
        #[serde(deserialize_with = "text::number")]
        from_height: u64,
    } -> Vec<BlockSummary>;

    /// A builder group's decisions on what it offered one ledger in one link. For a link of rounds, it waits for the end of the slot.
    "sb_getCertificate": GetCertificate {
        /// The builder group.
        group: Name,
        /// The link's number, as in an applied bundle's status.
        #[serde(deserialize_with = "text::number")]
        link: u64,
        /// The ledger.
        ledger: Name,
    } -> Certificate;

    /// The last certificate by which a ledger settled a link, without the votes. Two that decide one bundle in
    /// different ways are proof against the builder group.
    "sb_getSettledCertificate": GetSettledCertificate {
        /// The builder group.
        group: Name,
        /// The height of the block that sealed its link.
        #[serde(deserialize_with = "text::number")]
        height: u64,
        /// The ledger, which is the one that answers.
        ledger: Name,
        /// Asks instead for the instalment before the last. That is kept only if the last does not repeat it.
        #[serde(default)]
        disowned: bool,
    } -> Certificate;

    /// The decisions by which a ledger has so far settled a link's rounds, also if that link has not ended. Two of one round
    /// that decide one bundle in different ways are proof against the builder group. A link that was not made of rounds has none.
    "sb_getSettledRounds": GetSettledRounds {
        /// The builder group.
        group: Name,
        /// The height of the block that took its link.
        #[serde(deserialize_with = "text::number")]
        height: u64,
        /// The ledger, which is the one that answers.
        ledger: Name,
    } -> Vec<RoundDecision>;

    /// Proof that an applied bundle is in a block of each of its ledgers, which can be checked offline. An outcome comes
    /// before its blocks are sealed, so a call that follows it waits for the end of that slot.
    "sb_getReceipt": GetReceipt {
        /// The bundle.
        id: BundleId,
    } -> Receipt;

    /// Proof of an applied single's place in its ledger's chain, which can be checked offline. Unlike a receipt, it does
    /// not wait for the block to be sealed. It needs no builder group.
    "sb_getPlaceProof": GetPlaceProof {
        /// The single.
        id: BundleId,
    } -> PlaceProof;

    /// The network's ledgers, builder groups and public keys, and the EIP-712 domain and types to sign with.
    "sb_getNetwork": GetNetwork {} -> NetworkInfo;

    /// Each group's leader and pulse, as this gateway last heard them.
    "sb_getHealth": GetHealth {} -> Health;

    /// What has become of the bundles sent through this gateway since it started, and how long they waited.
    "sb_getTraffic": GetTraffic {} -> Traffic;

    /// The gateway's time in milliseconds since 1970. A result shows that it is neither frozen nor cut off:
    /// while it hears no leader at all, the answer is *unavailable*.
    "sb_ping": Ping {} -> u64;
}

subscriptions! {
    /// Sends the status of each watched bundle once it is no longer pending, many to a notification.
    /// An id that is not saved comes back as 0, and is no longer watched: unless `never` is set, watch it again.
    /// One that this gateway has been unable to tell for 2 s comes back with an `error`, and stays watched.
    /// `sb_sendBundles` and `sb_watchOutcomes` add ids.
    "sb_subscribeOutcomes", "sb_outcomes", "sb_unsubscribeOutcomes": SubscribeOutcomes {
        /// The bundles to watch from the start.
        #[serde(default)]
        #[serde(deserialize_with = "bounded::items")]
        ids: Vec<BundleId>,
    } -> Vec<super::Notice>;

    /// Sends a ledger's blocks in order and with no gap, each once it is settled.
    "sb_subscribeBlocks", "sb_block", "sb_unsubscribeBlocks": SubscribeBlocks {
        /// The ledger.
        ledger: Name,
        /// The first height to send. The default is the next block.
        #[serde(default, deserialize_with = "text::optional_number")]
        from_height: Option<u64>,
    } -> Block;

    /// Sends a ledger's signed headers in order and with no gap, each once it is sealed.
    "sb_subscribeHeaders", "sb_header", "sb_unsubscribeHeaders": SubscribeHeaders {
        /// The ledger.
        ledger: Name,
        /// The first height to send. The default is the next block.
        #[serde(default, deserialize_with = "text::optional_number")]
        from_height: Option<u64>,
    } -> SignedHeader;
}
