//! `docs/reference/api.md`, made from the OpenRPC document.

use serde_json::Value;

use super::{MAX_ITEMS, MAX_REQUEST_BYTES, openrpc};

/// The API's reference, in Markdown.
pub fn reference() -> String {
    let document = openrpc();
    let introduction = include_str!("introduction.md")
        .replace("{MAX_ITEMS}", &MAX_ITEMS.to_string())
        .replace("{MAX_REQUEST_MIB}", &(MAX_REQUEST_BYTES >> 20).to_string());
    let mut types: Vec<_> = entries(&document["components"]["schemas"]).collect();
    types.sort_by_key(|&(name, _)| name);
    let mut sections = vec![introduction, "## Methods\n".into()];
    sections.extend(items(&document["methods"]).map(method));
    sections.extend(["## Errors\n".into(), errors(&document["components"]["errors"]), "## Types\n".into()]);
    sections.extend(types.into_iter().map(|(name, schema)| definition(name, schema)));
    sections.join("\n")
}

fn method(method: &Value) -> String {
    let rows = items(&method["params"]).map(|parameter| {
        field(text(&parameter["name"]), parameter["required"] == true, &parameter["schema"])
    });
    let result = match method.get("x-notification") {
        None => format!("Returns {}.", kind(&method["result"]["schema"])),
        Some(notification) => format!(
            "Returns the subscription's id. Each `{}` notification carries {}. `{}` ends it.",
            text(&notification["name"]),
            kind(&notification["schema"]),
            text(&method["x-unsubscribe"]),
        ),
    };
    let parameters = table("| parameter | type | |", rows);
    format!("### {}\n\n{}\n{parameters}\n{result}\n", text(&method["name"]), description(method))
}

fn errors(errors: &Value) -> String {
    let rows = entries(errors)
        .map(|(code, error)| format!("| {code} | `{}` | {} |", error["data"], text(&error["message"])));
    table("| code | `data`, for example | `message` |", rows).trim_start().to_owned()
}

fn definition(name: &str, schema: &Value) -> String {
    let body = if schema.get("properties").is_some() {
        let rows = entries(&schema["properties"])
            .map(|(name, property)| field(name, is_required(schema, name), property));
        table("| field | type | |", rows)
    } else if let Some(choices) = schema.get("oneOf") {
        let rows = items(choices).map(|choice| format!("| {} | {} |", kind(choice), description(choice)));
        table("| one of | |", rows)
    } else if let Some(pattern) = schema.get("pattern") {
        format!("\nA string: `{}`.\n", text(pattern))
    } else {
        String::new()
    };
    format!("### {name}\n\n{}\n{body}", description(schema))
}

fn field(name: &str, required: bool, schema: &Value) -> String {
    let optional = if required { "" } else { ", optional" };
    format!("| `{name}` | {}{optional} | {} |", kind(schema), description(schema))
}

fn table(heading: &str, rows: impl Iterator<Item = String>) -> String {
    let rows: String = rows.map(|row| row + "\n").collect();
    let rule = "| --- ".repeat(heading.matches('|').count() - 1);
    if rows.is_empty() { rows } else { format!("\n{heading}\n{rule}|\n{rows}") }
}

/// A schema in a few words.
fn kind(schema: &Value) -> String {
    let join = |values: &Value, each: fn(&Value) -> String, with| {
        items(values).map(each).collect::<Vec<_>>().join(with)
    };
    if let Some((_, name)) = text(&schema["$ref"]).rsplit_once('/') {
        return format!("[{name}](#{})", name.to_lowercase());
    }
    if let Some(choices) = ["oneOf", "anyOf", "allOf"].iter().find_map(|key| schema.get(key)) {
        return join(choices, kind, " or ");
    }
    if let Some(constant) = schema.get("const") {
        return format!("`{constant}`");
    }
    if let Some(constants) = schema.get("enum") {
        return join(constants, |constant| format!("`{constant}`"), " or ");
    }
    if let Some(properties) = schema.get("properties") {
        let fields: Vec<_> =
            entries(properties).map(|(name, it)| format!("`{name}`: {}", kind(it))).collect();
        return format!("{{ {} }}", fields.join(", "));
    }
    if let Some((_, values)) = entries(&schema["patternProperties"]).next() {
        return format!("an object of {}", kind(values));
    }
    match (&schema["type"], schema.get("prefixItems").or(schema.get("items"))) {
        (_, Some(tuple @ Value::Array(_))) => format!("[{}]", join(tuple, kind, ", ")),
        (_, Some(each)) => format!("an array of {}", kind(each)),
        (names @ Value::Array(_), _) => join(names, |name| text(name).to_owned(), " or "),
        (Value::String(name), _) => name.clone(),
        _ => "JSON".into(),
    }
}

/// The doc comment on one line, without the brackets of its links into the Rust code.
fn description(schema: &Value) -> String {
    let words: Vec<_> = text(&schema["description"]).split_whitespace().collect();
    words.join(" ").replace("[`", "`").replace("`]", "`")
}

fn is_required(schema: &Value, name: &str) -> bool {
    items(&schema["required"]).any(|required| required == name)
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn items(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

fn entries(value: &Value) -> impl Iterator<Item = (&String, &Value)> {
    value.as_object().into_iter().flatten()
}
