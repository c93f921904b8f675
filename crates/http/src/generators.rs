//! Adjusts the derived OpenAPI description, so that the clients which tools generate from it compile and read every answer.
//!
//! A client that cannot read an answer reports an error for a payment that was made.

use serde_json::{Map, Value, json};

use crate::finding::FILTERS;

/// The enums that requests take. A node refuses any other value, so these stay closed.
const ASKED: [&str; 2] = ["Scope", "Wait"];

pub(crate) fn suit(description: &mut Value) {
    // A licence without a name is invalid, and is what a crate without one is given.
    if description["info"]["license"]["name"] == "" {
        description["info"].as_object_mut().and_then(|info| info.remove("license"));
    }
    // The query of a page may leave an optional value empty, unless that would list more accounts.
    // A union with the empty string would become a type of its own.
    for path in ["/v1/accounts/{id}/entries", "/v1/accounts", "/v1/balances", "/v1/transfers/search", "/v1/changes"] {
        let parameters = description["paths"][path]["get"]["parameters"].as_array_mut().into_iter().flatten();
        let optional = parameters.filter(|it| it["in"] == "query" && it["required"] != true);
        for parameter in optional.filter(|it| FILTERS.iter().all(|&filter| it["name"] != filter)) {
            parameter["allowEmptyValue"] = json!(true);
        }
    }
    adjust_all(description);
    if let Value::Object(schemas) = &mut description["components"]["schemas"] {
        *schemas = std::mem::take(schemas).into_iter().map(adjust_named).collect();
    }
}

fn adjust_all(part: &mut Value) {
    match part {
        Value::Array(items) => items.iter_mut().for_each(adjust_all),
        Value::Object(fields) => {
            if fields.get("type").is_some_and(|kind| kind == "integer" || kind[0] == "integer") {
                widen(fields);
            }
            if let Some(Value::String(target)) = fields.get_mut("$ref")
                && let Some((folder, name)) = target.rsplit_once('/')
            {
                *target = format!("{folder}/{}", public_name(name));
            }
            fields.values_mut().for_each(adjust_all);
        }
        _ => {}
    }
}

/// Generators give 32 bits to an integer of any format but `int64`, even to a `uint64`.
fn widen(integer: &mut Map<String, Value>) {
    integer.insert("format".into(), json!("int64"));
    if let Some(maximum) = integer.get_mut("maximum").filter(|maximum| !maximum.is_i64()) {
        *maximum = json!(i64::MAX);
    }
}

fn adjust_named((name, mut schema): (String, Value)) -> (String, Value) {
    // An upgrade may add a value to an answer, and a generated client fails a whole page or batch on one that `enum` lacks.
    if !ASKED.contains(&&*name)
        && let Some(values) = schema.as_object_mut().and_then(|it| it.remove("enum"))
    {
        (schema["examples"], schema["x-extensible-enum"]) = (values.clone(), values);
    }
    // In Go the values of all enums share one namespace.
    if let Some(values) = schema["enum"].as_array() {
        let constant = |value| format!("{name}_{value}").to_uppercase();
        schema["x-enum-varnames"] = values.iter().filter_map(Value::as_str).map(constant).collect();
    }
    // An upgrade may add a field to an answer, and generated clients refuse one unless the schema expressly allows it.
    let is_object = schema["type"] == "object" || schema["allOf"].is_array();
    if is_object && schema["additionalProperties"].is_null() {
        schema["additionalProperties"] = json!(true);
    }
    (public_name(&name), schema)
}

/// In Go `NewHold` is the constructor of `Hold`, so a type of that name is published as `HoldRequest`.
fn public_name(name: &str) -> String {
    name.strip_prefix("New").map_or_else(|| name.into(), |made| format!("{made}Request"))
}
