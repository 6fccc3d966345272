//! Holds the API to its description. Every answer that any test here gets passes through this.

use std::sync::LazyLock;

use serde_json::Value;

use crate::network::Network;

const TEXT: &str = include_str!("../../../rhizome-node/src/api/openapi.json");
static DESCRIPTION: LazyLock<Value> = LazyLock::new(|| serde_json::from_str(TEXT).unwrap());

pub fn assert_described(method: &str, path: &str, status: u16, body: &[u8]) {
    let parts: Vec<_> = path.split('?').next().unwrap().split('/').collect();
    let fits = |pattern: &str| {
        pattern.split('/').count() == parts.len()
            && pattern
                .split('/')
                .zip(&parts)
                .all(|(part, given)| part == *given || part.starts_with('{'))
    };
    let item = DESCRIPTION["paths"].as_object().unwrap().iter().find(|(pattern, _)| fits(pattern));
    let Some((_, item)) = item else { return assert_eq!(status, 404, "{path} is not described") };
    let Some(operation) = item.get(method.to_lowercase()) else {
        return assert_eq!(status, 405, "{method} {path} is not described");
    };
    let what = format!("{status} to {method} {path}");
    let response = resolve(&operation["responses"][status.to_string()]);
    assert!(response.is_object(), "{what} is not described");
    if let Some(schema) = response.pointer("/content/application~1json/schema") {
        assert_fits(&serde_json::from_slice(body).unwrap(), schema, &what);
    }
}

pub fn assert_event_described(name: &str, data: &str) {
    let schemas = DESCRIPTION["components"]["schemas"].as_object().unwrap();
    let (_, schema) = schemas.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).unwrap();
    assert_fits(&serde_json::from_str(data).unwrap(), schema, name);
}

/// What the last release lacks. `rolling.rs` may run it.
const NEW_FIELDS: &[&str] = &["position_note", "young_limit"];

fn resolve(value: &Value) -> &Value {
    value["$ref"].as_str().map_or(value, |to| DESCRIPTION.pointer(&to[1..]).unwrap())
}

/// The part of JSON Schema that the description uses, but stricter: no field may go unmentioned.
fn assert_fits(value: &Value, schema: &Value, what: &str) {
    if let Some(names) = schema.pointer("/properties/error/enum").and_then(Value::as_array) {
        assert!(names.contains(&value["error"]), "{what}: {value} is not described");
    }
    let schema = resolve(schema);
    let is = |kind: &Value| match kind.as_str() {
        Some("object") => value.is_object(),
        Some("array") => value.is_array(),
        Some("string") => value.is_string(),
        Some("integer") => value.is_u64(),
        Some("number") => value.is_number(),
        Some("boolean") => value.is_boolean(),
        Some("null") => value.is_null(),
        _ => false,
    };
    let kind = &schema["type"];
    assert!(is(kind) || list(kind).any(is), "{what}: openapi.json has {kind} for {value}");
    for name in list(&schema["required"]).filter(|_| !value.is_null()) {
        let name = name.as_str().unwrap();
        let may_lack = NEW_FIELDS.contains(&name) && std::env::var_os("RHIZOME_PREVIOUS").is_some();
        assert!(value.get(name).is_some() || may_lack, "{what} lacks {name}");
    }
    for (name, field) in value.as_object().into_iter().flatten() {
        let described = schema["properties"].get(name).unwrap_or(&schema["additionalProperties"]);
        assert_fits(field, described, &format!("{what}, {name}"));
    }
    list(value).for_each(|item| assert_fits(item, &schema["items"], what));
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

#[test]
fn a_node_serves_its_description_and_takes_exactly_the_methods_in_it() {
    let network = Network::ready(2);
    network.spread([1]);
    let node = &network.nodes[0];
    assert_eq!(node.get("/openapi.json").json(), *DESCRIPTION);
    for pattern in DESCRIPTION["paths"].as_object().unwrap().keys() {
        let path = pattern.replace("{height}", "1").replace("{key}", &"0".repeat(64));
        for method in ["GET", "PUT", "POST", "DELETE", "PATCH"] {
            // Without a bad cursor the deliveries would be a stream, of which only the status is checked.
            node.request(method, &path, &[("last-event-id", "bad")], &[]);
        }
    }
}
