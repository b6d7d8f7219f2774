//! The OpenRPC document that `rpc.discover` returns.

use schemars::{JsonSchema, SchemaGenerator, generate::SchemaSettings};
use serde_json::{Value, json};

use super::{
    ApiError, Method, MethodVisitor, SubscribeBlocks, SubscribeHeaders, SubscribeOutcomes, Subscription,
    each_method,
};

/// Describes every method, subscription, type and error.
///
/// OpenRPC has no word for subscriptions, so they carry `x-notification` and `x-unsubscribe`.
pub fn openrpc() -> Value {
    let settings = SchemaSettings::draft07().with(|it| it.definitions_path = "/components/schemas".into());
    let mut document = Document { schemas: settings.into_generator(), methods: Vec::new() };
    each_method(&mut document);
    document.add_subscription::<SubscribeOutcomes>();
    document.add_subscription::<SubscribeBlocks>();
    document.add_subscription::<SubscribeHeaders>();
    let describe = |error: ApiError| {
        (
            error.code().to_string(),
            json!({ "code": error.code(), "message": error.to_string(), "data": error }),
        )
    };
    json!({
        "openrpc": "1.3.2",
        "info": { "title": "superbuilder", "version": env!("CARGO_PKG_VERSION") },
        "methods": document.methods,
        "components": {
            "schemas": document.schemas.take_definitions(true),
            "errors": ApiError::examples().into_iter().map(describe).collect::<Value>(),
        },
    })
}

struct Document {
    schemas: SchemaGenerator,
    methods: Vec<Value>,
}

impl Document {
    fn describe<Call: JsonSchema, Output: JsonSchema>(&mut self, name: &str) -> Value {
        let call = Call::json_schema(&mut self.schemas).to_value();
        let fields = call["properties"].as_object().into_iter().flatten();
        let parameters = fields.map(|(name, schema)| {
            let required = call["required"].as_array().is_some_and(|names| names.contains(&json!(name)));
            json!({ "name": name, "description": schema["description"], "required": required, "schema": schema })
        });
        json!({
            "name": name,
            "description": call["description"],
            "params": parameters.collect::<Value>(),
            "result": { "name": "result", "schema": self.schemas.subschema_for::<Output>() },
        })
    }

    fn add_subscription<S: Subscription>(&mut self) {
        let mut method = self.describe::<S, u64>(S::NAME);
        let schema = self.schemas.subschema_for::<S::Item>();
        method["x-notification"] = json!({ "name": S::NOTIFICATION, "schema": schema });
        method["x-unsubscribe"] = S::UNSUBSCRIBE.into();
        self.methods.push(method);
    }
}

impl MethodVisitor for Document {
    fn visit<M: Method>(&mut self) {
        let method = self.describe::<M, M::Output>(M::NAME);
        self.methods.push(method);
    }
}
