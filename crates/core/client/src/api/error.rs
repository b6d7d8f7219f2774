//! Typed errors with stable codes.

use jsonrpsee::types::{ErrorCode, ErrorObject, ErrorObjectOwned, error::TOO_MANY_SUBSCRIPTIONS_CODE};
use sb_protocol::{BundleId, Name, Refusal};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Report;

/// Why a call, or one item of it, has no result. This is the `data` of the JSON-RPC error.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ApiError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(
        "it may or may not have been saved: send the same signed bundle again, and do not sign a new one"
    )]
    OutcomeUnknown,
    #[error(
        "no leader could be reached in time, or its group waits for nodes that are down. This call changed nothing: make the same call again"
    )]
    Unavailable,
    #[error(
        "in doubt: an undecided bundle touches this, so ask again shortly; or a restore may have given it up"
    )]
    InDoubt,
    #[error("this is older than the history that is kept")]
    Pruned,
    #[error("not found")]
    NotFound,
    #[error("over a limit: {0}")]
    OverLimit(String),
    #[error(
        "this gateway does not know which group that id belongs to: it may have missed a new one, so try another"
    )]
    UnknownHome,
    #[error(
        "the ledger was overridden, and has lost blocks that this subscription has passed: read its chain again"
    )]
    Forked,
    #[error("invalid request: {0}")]
    InvalidRequest(String),
}

impl ApiError {
    /// Its JSON-RPC error code. Codes never change; refusals have 1001 to 1999.
    pub fn code(&self) -> i32 {
        match self {
            Self::Refused(refusal) => refusal.code(),
            Self::OutcomeUnknown => 2001,
            Self::Unavailable => 2002,
            Self::InDoubt => 2003,
            Self::Pruned => 2004,
            Self::NotFound => 2005,
            Self::OverLimit(_) => 2006,
            Self::UnknownHome => 2007,
            Self::Forked => 2008,
            Self::InvalidRequest(_) => ErrorCode::InvalidParams.code(),
        }
    }

    /// One error of each code, for the reference.
    pub fn examples() -> Vec<Self> {
        let (step, ledger, detail) = (2, Name::new("payments-9"), || "…".to_owned());
        let refusals = [
            Refusal::Malformed { detail: detail() },
            Refusal::TooLarge,
            Refusal::WrongNetwork,
            Refusal::UnknownLedger { step, ledger },
            Refusal::InvalidStep { step, detail: detail() },
            Refusal::AmountOverflow { step },
            Refusal::NoPayment { step },
            Refusal::PaymentReused { step },
            Refusal::BadSignature,
            Refusal::Expired,
            Refusal::LivesTooLong,
            Refusal::Denied,
            Refusal::Overloaded { retry_after_ms: 500 },
            Refusal::NotSwitched { step, format: 11 },
            Refusal::LedgerClosed { step, ledger: sb_protocol::Name::new("parking-0") },
        ];
        let others = [
            Self::OutcomeUnknown,
            Self::Unavailable,
            Self::InDoubt,
            Self::Pruned,
            Self::NotFound,
            Self::OverLimit(detail()),
            Self::UnknownHome,
            Self::Forked,
            Self::InvalidRequest(detail()),
        ];
        refusals.into_iter().map(Self::Refused).chain(others).collect()
    }

    /// Whether it is what a gateway says of a ledger that it has missed, so that another may do better.
    pub fn may_be_stale(&self) -> bool {
        matches!(self, Self::Refused(Refusal::UnknownLedger { .. }) | Self::InvalidRequest(_))
    }

    /// Whether it says in so many words that the gateway does not know a ledger.
    pub(crate) fn lacks_ledger(&self) -> bool {
        matches!(self, Self::Refused(Refusal::UnknownLedger { .. }))
            || matches!(self, Self::InvalidRequest(detail) if detail.contains("knows no ledger"))
    }

    /// Whether it is what a gateway says that is cut off, or has missed a group.
    pub(crate) fn is_unserved(&self) -> bool {
        matches!(self, Self::Unavailable | Self::UnknownHome | Self::OutcomeUnknown)
    }

    /// Whether the same call may well succeed a moment later, or through another gateway.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::OutcomeUnknown
                | Self::Unavailable
                | Self::InDoubt
                | Self::UnknownHome
                | Self::Refused(Refusal::Overloaded { .. })
        )
    }
}

impl From<ApiError> for ErrorObjectOwned {
    fn from(error: ApiError) -> Self {
        ErrorObject::owned(error.code(), error.to_string(), Some(error))
    }
}

impl From<ErrorObject<'_>> for ApiError {
    /// An error without our `data` comes from the JSON-RPC layer, which found fault with the request.
    fn from(object: ErrorObject<'_>) -> Self {
        let typed = object.data().and_then(|data| serde_json::from_str(data.get()).ok());
        typed.unwrap_or_else(|| match object.code() {
            TOO_MANY_SUBSCRIPTIONS_CODE => Self::OverLimit(object.message().to_owned()),
            _ => Self::InvalidRequest(object.message().to_owned()),
        })
    }
}

/// The answer for one item of an array: `{"result": …}`, or `{"error": …}` as in JSON-RPC.
#[derive(Debug, Clone, PartialEq, Eq, JsonSchema)]
#[schemars(with = "ItemJson<T>", bound = "T: JsonSchema", inline)]
pub struct Item<T>(pub Result<T, ApiError>);

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
#[schemars(inline)]
enum ItemJson<T> {
    Result(T),
    Error(ErrorJson),
}

/// A JSON-RPC error.
#[derive(Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Error")]
struct ErrorJson {
    /// Stable.
    code: i32,
    /// For people.
    message: String,
    /// The same, typed.
    data: ApiError,
}

impl From<ApiError> for ErrorJson {
    fn from(error: ApiError) -> Self {
        Self { code: error.code(), message: error.to_string(), data: error }
    }
}

/// What an outcome subscription says of one bundle.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
#[schemars(inline)]
pub enum Notice {
    /// It is not pending, and is no longer watched.
    Report(Report),
    /// This gateway cannot tell for now, though another may. It is still watched.
    Untold {
        /// The bundle.
        id: BundleId,
        /// What `sb_getStatus` would answer.
        #[serde(serialize_with = "write_error", deserialize_with = "read_error")]
        #[schemars(with = "ErrorJson")]
        error: ApiError,
    },
}

impl Notice {
    /// The status, if it gives one.
    pub fn report(self) -> Option<Report> {
        match self {
            Self::Report(report) => Some(report),
            Self::Untold { .. } => None,
        }
    }
}

fn write_error<S: Serializer>(error: &ApiError, serializer: S) -> Result<S::Ok, S::Error> {
    ErrorJson::from(error.clone()).serialize(serializer)
}

fn read_error<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ApiError, D::Error> {
    ErrorJson::deserialize(deserializer).map(|error| error.data)
}

impl<T: Serialize> Serialize for Item<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Ok(result) => ItemJson::Result(result),
            Err(error) => ItemJson::Error(error.clone().into()),
        }
        .serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Item<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(match ItemJson::deserialize(deserializer)? {
            ItemJson::Result(result) => Ok(result),
            ItemJson::Error(error) => Err(error.data),
        }))
    }
}
