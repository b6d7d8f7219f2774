//! The calls that open and close subscriptions.

use sb_client::{
    api::{SubscribeBlocks, SubscribeHeaders, SubscribeOutcomes, Subscription},
    eth::EthSubscription,
};
use sb_protocol::{Name, text};
use serde::Deserialize;
use serde_json::from_str;

/// A call that opens a subscription.
pub(super) enum Subscribe {
    Outcomes(SubscribeOutcomes),
    Blocks(SubscribeBlocks),
    Headers(SubscribeHeaders),
    Eth { ledger: Name, wanted: EthSubscription },
}

impl Subscribe {
    /// `None` if `method` is not one of these.
    pub(super) fn parse(method: &str, params: &str) -> Option<serde_json::Result<Self>> {
        Some(match method {
            SubscribeOutcomes::NAME => from_str(params).map(Self::Outcomes),
            SubscribeBlocks::NAME => from_str(params).map(Self::Blocks),
            SubscribeHeaders::NAME => from_str(params).map(Self::Headers),
            _ => return None,
        })
    }
}

/// A call that closes one. Its result says whether there was such a subscription.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Unsubscribe {
    pub(super) method: &'static str,
    pub(super) subscription: Option<u64>,
}

impl Unsubscribe {
    pub(super) fn eth(subscription: Option<u64>) -> Self {
        Self { method: "eth_unsubscribe", subscription }
    }

    /// `None` if `method` is not one of these.
    pub(super) fn parse(method: &str, params: &str) -> Option<Self> {
        #[derive(Deserialize)]
        struct Params {
            #[serde(deserialize_with = "text::number")]
            subscription: u64,
        }
        let methods =
            [SubscribeOutcomes::UNSUBSCRIBE, SubscribeBlocks::UNSUBSCRIBE, SubscribeHeaders::UNSUBSCRIBE];
        let method = methods.into_iter().find(|&it| it == method)?;
        Some(Self { method, subscription: from_str(params).ok().map(|it: Params| it.subscription) })
    }
}
