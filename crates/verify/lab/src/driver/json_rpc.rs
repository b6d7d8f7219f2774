//! The driver's requests and their answers, as JSON. No I/O.
//!
//! The driver shares its cores with the nodes. So bundles are written out when they are signed and only
//! copied afterwards, and each answer is parsed once.

use bytes::Bytes;
use sb_client::{
    ApiError, CallError, Method,
    api::{SendAndWait, SendBundles},
};
use serde::{Deserialize, Serialize};

/// More than all that surrounds a request's bundles.
const ENVELOPE_BYTES: usize = 160;

pub(super) fn request(number: u64, method: &str, parameters: &impl Serialize) -> String {
    let parameters = serde_json::to_string(parameters).expect("parameters are plain data");
    format!(r#"{{"jsonrpc":"2.0","id":{number},"method":"{method}","params":{parameters}}}"#)
}

/// [`SendBundles`] of bundles that are JSON already.
pub(super) fn send_bundles(number: u64, bundles: &[Bytes], notify: u64) -> String {
    let opening = format!(r#"{{"notify":{notify},"bundles":["#);
    around(number, SendBundles::NAME, &opening, bundles, "]}")
}

/// [`SendAndWait`] of a bundle that is JSON already.
pub(super) fn send_and_wait(bundle: &Bytes) -> String {
    around(0, SendAndWait::NAME, r#"{"bundle":"#, std::slice::from_ref(bundle), "}")
}

fn around(number: u64, method: &str, opening: &str, bundles: &[Bytes], closing: &str) -> String {
    let mut text = Vec::with_capacity(ENVELOPE_BYTES + bundles.iter().map(|it| it.len() + 1).sum::<usize>());
    text.extend(format!(r#"{{"jsonrpc":"2.0","id":{number},"method":"{method}","params":{opening}"#).bytes());
    for (place, bundle) in bundles.iter().enumerate() {
        text.extend((place > 0).then_some(b','));
        text.extend_from_slice(bundle);
    }
    text.extend(closing.bytes().chain([b'}']));
    String::from_utf8(text).expect("the driver wrote it")
}

/// An answer with a result of type `R`, or a notification that carries an `N`.
#[derive(Deserialize)]
pub(super) struct Message<R, N = ()> {
    /// The number of the call that it answers.
    pub(super) id: Option<u64>,
    result: Option<R>,
    error: Option<Error>,
    pub(super) params: Option<Notification<N>>,
}

#[derive(Deserialize)]
pub(super) struct Notification<N> {
    /// Without one, the subscription has ended.
    pub(super) result: Option<N>,
}

#[derive(Deserialize)]
struct Error {
    message: String,
    data: Option<serde_json::Value>,
}

impl<R, N> Message<R, N> {
    /// An error that is not one of the API's own does not say whether the call took effect.
    pub(super) fn answer(self) -> Result<R, CallError> {
        let Some(Error { message, data }) = self.error else {
            return self.result.ok_or_else(|| CallError::NoAnswer("the answer has no result".into()));
        };
        let typed = data.and_then(|data| serde_json::from_value::<ApiError>(data).ok());
        Err(typed.map_or(CallError::NoAnswer(message), CallError::Api))
    }
}

#[cfg(test)]
mod tests {
    use sb_protocol::Refusal;
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn bundles_that_were_written_beforehand_make_the_same_requests() {
        let parsed = |text: String| serde_json::from_str::<Value>(&text).unwrap();
        let bundles = [Bytes::from(r#"{"a":1}"#), Bytes::from(r#"{"b":2}"#)];
        let many = json!({ "bundles": [{ "a": 1 }, { "b": 2 }], "notify": 3 });
        assert_eq!(parsed(send_bundles(7, &bundles, 3)), parsed(request(7, SendBundles::NAME, &many)));
        let one = json!({ "bundle": { "a": 1 } });
        assert_eq!(parsed(send_and_wait(&bundles[0])), parsed(request(0, SendAndWait::NAME, &one)));
    }

    #[test]
    fn only_an_error_of_the_api_is_taken_as_the_gateways_word() {
        let answer = |error| {
            serde_json::from_value::<Message<u64>>(json!({ "id": 1, "error": error })).unwrap().answer()
        };
        let refusal = ApiError::Refused(Refusal::Overloaded { retry_after_ms: 5 });
        assert_eq!(answer(json!({ "message": "", "data": refusal })), Err(CallError::Api(refusal)));
        assert_eq!(answer(json!({ "message": "odd", "data": 502 })), Err(CallError::NoAnswer("odd".into())));
    }
}
