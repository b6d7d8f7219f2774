//! JSON-RPC 2.0: from a message's text to typed calls, and from results to text.

use std::{borrow::Cow, fmt};

use jsonrpsee::types::{
    ErrorCode, ErrorObjectOwned,
    error::{reject_too_big_batch_request, reject_too_big_request},
};
use sb_client::{
    ApiError,
    api::{self, MAX_REQUEST_BYTES, Request},
    eth::{self, EthCall, EthError, EthMethod, EthSubscription, FilterCall},
};
use sb_group::Rule;
use sb_protocol::Name;
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{Error, IgnoredAny, MapAccess, SeqAccess, Visitor},
};
use serde_json::value::{RawValue, to_raw_value};

use super::subscription_calls::{Subscribe, Unsubscribe};

/// Recovering a transaction's sender takes as long as parsing so many bytes.
const RECOVERY_BYTES: usize = 2_500;
/// No call that sends a transaction is shorter.
const LEAST_SEND_BYTES: usize = 80;

pub(super) type Json = Box<RawValue>;
/// The outcome of one call.
pub(super) type Answer = Result<Json, ErrorObjectOwned>;

/// A message, as far as it could be understood.
pub(super) enum Parsed {
    One(Entry),
    Batch(Vec<Entry>),
}

/// One call.
pub(super) struct Entry {
    /// Exactly as it was written. A notification has none, and gets no answer.
    pub(super) id: Option<Json>,
    pub(super) action: Result<Action, ErrorObjectOwned>,
}

/// What a call asks for.
pub(super) enum Action {
    Call(Box<Request>),
    Eth(Box<EthCall>),
    Filter(Box<(Name, FilterCall)>),
    Discover,
    Subscribe(Subscribe),
    Unsubscribe(Unsubscribe),
}

/// Turns messages into calls, with all worked out that needs no state.
#[derive(Clone, Copy)]
pub(super) struct Parser {
    pub(super) batch_calls: usize,
    /// The ledger that Ethereum's methods go to. With none, they are not served.
    pub(super) eth_ledger: Option<Name>,
    /// Whether bundles are left unread, and their calls refused as overloaded.
    pub(super) refuses_sends: bool,
}

impl Parser {
    /// What parsing a message of this length may cost, in bytes.
    pub(super) fn cost(self, bytes: usize) -> usize {
        bytes
            + self.eth_ledger.map_or(0, |_| (bytes / LEAST_SEND_BYTES).min(self.batch_calls) * RECOVERY_BYTES)
    }

    /// With a `refusal`, it only finds the calls' ids, and that is the answer to each.
    pub(super) fn parse(self, text: &[u8], refusal: Option<&ApiError>) -> Parsed {
        let batch_calls = self.batch_calls;
        let invalid = |error: ErrorObjectOwned| Parsed::One(Entry::invalid(None, error));
        let Ok(text) = str::from_utf8(text) else { return invalid(ErrorCode::ParseError.into()) };
        let text = text.trim_start_matches('\u{feff}').trim_ascii_start();
        if !text.starts_with('[') {
            return Parsed::One(Entry::parse(text, self, refusal));
        }
        match whole(text, |json| json.deserialize_seq(Calls { most: batch_calls })) {
            Err(_) => invalid(ErrorCode::ParseError.into()),
            Ok(None) => invalid(reject_too_big_batch_request(batch_calls)),
            Ok(Some(calls)) if calls.is_empty() => invalid(ErrorCode::InvalidRequest.into()),
            Ok(Some(calls)) => {
                Parsed::Batch(calls.iter().map(|it| Entry::parse(it.get(), self, refusal)).collect())
            }
        }
    }
}

impl Entry {
    /// A well-formed send is scanned once. Anything else is scanned for its envelope, and then for its parameters.
    fn parse(text: &str, parser: Parser, refusal: Option<&ApiError>) -> Self {
        let scan = |reads_sends| {
            whole(text, |json| json.deserialize_map(Envelope { reads_sends, ..Envelope::default() }))
        };
        let Ok(envelope) = scan(refusal.is_none() && !parser.refuses_sends).or_else(|_| scan(false)) else {
            let is_json = serde_json::from_str::<IgnoredAny>(text).is_ok();
            return Self::invalid(
                None,
                if is_json { ErrorCode::InvalidRequest } else { ErrorCode::ParseError }.into(),
            );
        };
        let Envelope { version, id, method, params, send, .. } = envelope;
        let has_valid_id =
            id.is_none_or(|id| matches!(id.get().as_bytes()[0], b'"' | b'-' | b'0'..=b'9' | b'n'));
        let (Some("2.0"), Some(method), true) = (version.as_deref(), method, has_valid_id) else {
            return Self::invalid(id.filter(|_| has_valid_id), ErrorCode::InvalidRequest.into());
        };
        let params = params.map(RawValue::get).filter(|&it| it != "null");
        let eth_ledger = parser.eth_ledger.filter(|_| !method.starts_with("sb_") && method != "rpc.discover");
        let mut action = match (refusal, send, eth_ledger) {
            (Some(refusal), _, None) => Err(refusal.clone().into()),
            (Some(refusal), _, Some(_)) => {
                Err(eth::error_object(refusal.clone(), method.starts_with("eth_send")))
            }
            (None, ..) if parser.refuses_sends && api::StrictSend::of(&method).is_some() => {
                Err(ApiError::from(Rule::Delay.refusal()).into())
            }
            (None, Some(send), _) => Ok(Action::Call(send.into())),
            (None, None, None) => Action::parse(&method, params.unwrap_or("{}")),
            (None, None, Some(ledger)) => {
                Action::parse_eth(ledger, &method, params.unwrap_or("[]")).map_err(Into::into)
            }
        };
        if let Ok(Action::Call(request)) = &mut action {
            request.digest_bundles();
        }
        Self { id: id.map(ToOwned::to_owned), action }
    }

    /// What is not a call at all is answered even if it has no id.
    fn invalid(id: Option<&RawValue>, error: ErrorObjectOwned) -> Self {
        Self { id: Some(id.unwrap_or(RawValue::NULL).to_owned()), action: Err(error) }
    }
}

impl Action {
    fn parse(method: &str, params: &str) -> Result<Self, ErrorObjectOwned> {
        let action = Request::parse(method, params)
            .map(|request| request.map(|it| Self::Call(it.into())))
            .or_else(|| (method == "rpc.discover").then_some(Ok(Self::Discover)))
            .or_else(|| Subscribe::parse(method, params).map(|it| it.map(Self::Subscribe)))
            .or_else(|| Unsubscribe::parse(method, params).map(|it| Ok(Self::Unsubscribe(it))));
        let action = action.ok_or_else(|| match method.starts_with("eth_") {
            true => ErrorObjectOwned::from(EthError::NoLedgerInPath),
            false => ErrorCode::MethodNotFound.into(),
        })?;
        action.map_err(|error| ApiError::InvalidRequest(api::complaint(&error)).into())
    }

    fn parse_eth(ledger: Name, method: &str, params: &str) -> Result<Self, EthError> {
        if let Some(call) = FilterCall::parse(method, params) {
            return Ok(Self::Filter((ledger, call?).into()));
        }
        Ok(match method {
            "eth_subscribe" => {
                Self::Subscribe(Subscribe::Eth { ledger, wanted: EthSubscription::parse(params)? })
            }
            "eth_unsubscribe" => Self::Unsubscribe(Unsubscribe::eth(EthSubscription::number_in(params))),
            _ => Self::Eth(EthCall { ledger, method: EthMethod::parse(method, params)? }.into()),
        })
    }
}

type Scanner<'a> = serde_json::Deserializer<serde_json::de::StrRead<'a>>;

/// Has `scan` read `text`, which must hold nothing more.
fn whole<'a, T>(
    text: &'a str,
    scan: impl FnOnce(&mut Scanner<'a>) -> serde_json::Result<T>,
) -> serde_json::Result<T> {
    let mut scanner = serde_json::Deserializer::from_str(text);
    let value = scan(&mut scanner)?;
    scanner.end().map(|()| value)
}

/// The members of a request object.
#[derive(Default)]
struct Envelope<'a> {
    /// Whether to parse a send's parameters on the way, which needs the method to come before them.
    reads_sends: bool,
    version: Option<Cow<'a, str>>,
    id: Option<&'a RawValue>,
    method: Option<Cow<'a, str>>,
    params: Option<&'a RawValue>,
    send: Option<Request>,
}

#[derive(Deserialize)]
#[serde(field_identifier, rename_all = "lowercase")]
enum Member {
    Jsonrpc,
    Id,
    Method,
    Params,
    #[serde(other)]
    Other,
}

/// A member that should be a string, or `None` if it is not.
fn text_of(json: &RawValue) -> Option<Cow<'_, str>> {
    let json = json.get();
    serde_json::from_str(json).map(Cow::Borrowed).or_else(|_| serde_json::from_str(json).map(Cow::Owned)).ok()
}

impl<'de> Visitor<'de> for Envelope<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a request object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<Self, A::Error> {
        while let Some(member) = members.next_key()? {
            let send = self.method.as_deref().filter(|_| self.reads_sends).and_then(api::StrictSend::of);
            match (member, send) {
                (Member::Jsonrpc, _) => self.version = text_of(members.next_value()?),
                (Member::Id, _) if self.id.is_none() => self.id = Some(members.next_value()?),
                (Member::Method, _) if self.method.is_none() => self.method = text_of(members.next_value()?),
                (Member::Params, _) if self.params.is_some() || self.send.is_some() => {
                    return Err(Error::duplicate_field("params"));
                }
                (Member::Params, Some(send)) => self.send = Some(members.next_value_seed(send)?),
                (Member::Params, None) => self.params = Some(members.next_value()?),
                // A proxy that judges calls by their method may have read the other one.
                (Member::Id | Member::Method, _) => return Err(Error::custom("a member comes twice")),
                (Member::Other, _) => drop(members.next_value::<IgnoredAny>()?),
            }
        }
        Ok(self)
    }
}

/// Splits a batch into its calls, unless it has too many.
struct Calls {
    most: usize,
}

impl<'de> Visitor<'de> for Calls {
    type Value = Option<Vec<&'de RawValue>>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Self::Value, A::Error> {
        let mut calls = Some(Vec::new());
        while let Some(call) = array.next_element()? {
            calls.take_if(|it| it.len() == self.most);
            calls.iter_mut().for_each(|it| it.push(call));
        }
        Ok(calls)
    }
}

pub(super) fn json(value: &impl Serialize) -> Json {
    to_raw_value(value).expect("the API's types are JSON")
}

/// The member that has an answer's result or its error.
fn outcome(answer: Answer) -> (&'static str, Json) {
    answer.map_or_else(|error| (r#","error":"#, json(&error)), |result| (r#","result":"#, result))
}

pub(super) fn response(id: &RawValue, answer: Answer) -> String {
    let (name, value) = outcome(answer);
    [r#"{"jsonrpc":"2.0","id":"#, id.get(), name, value.get(), "}"].concat()
}

pub(super) fn notification(method: &str, subscription: &RawValue, item: Answer) -> String {
    let (name, value) = outcome(item);
    format!(
        r#"{{"jsonrpc":"2.0","method":"{method}","params":{{"subscription":{subscription}{name}{value}}}}}"#
    )
}

/// The answer to a request that is too long to be read.
pub(super) fn too_long() -> String {
    response(RawValue::NULL, Err(reject_too_big_request(MAX_REQUEST_BYTES)))
}
