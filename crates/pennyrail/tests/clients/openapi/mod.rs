//! The description is valid OpenAPI, and Schemathesis holds the API to it, with requests that fit it and requests that do not.

use std::process::{Command, Stdio};

use serde_json::Value;

use crate::{
    python::python_with,
    up::{PROGRAM, Up, new_key},
};

const GENERATOR: &str = "7.26.0";
const SCHEMATHESIS: &str = "4.32.5";
const VALIDATOR: &str = "0.9.0";
const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/openapi");

#[test]
#[ignore = "needs Python and pip, with which it installs the validator into the target folder"]
fn the_description_is_valid_openapi() {
    let mut validator = python_with("openapi_spec_validator", VALIDATOR);
    let mut program = Command::new(PROGRAM).arg("openapi").stdout(Stdio::piped()).spawn().unwrap();
    validator.args(["-B", "-m", "openapi_spec_validator", "-"]).stdin(program.stdout.take().unwrap());
    assert!(validator.status().unwrap().success() && program.wait().unwrap().success());
}

#[test]
#[ignore = "needs Python and pip, with which it installs Schemathesis into the target folder"]
fn schemathesis_finds_no_fault() {
    // The description's examples pay from 1001 to 1002.
    let up = Up::with_accounts(2, 1002);
    up.says("pay reserve:PNY 1001 1000000");

    let mut schemathesis = python_with("schemathesis", SCHEMATHESIS);
    schemathesis.args([
        "-B",
        "-m",
        "schemathesis.cli",
        "--config-file",
        &format!("{HERE}/schemathesis.toml"),
        "run",
        "--checks",
        "all",
    ]);
    schemathesis.arg(format!("{}/openapi.json", up.url(0))).current_dir(up.path(""));
    // It revokes the tokens that it finds listed. The nodes' secret is not among them.
    let secret = std::fs::read_to_string(up.path("credentials/node/secret")).unwrap();
    schemathesis.env("PENNYRAIL_TOKEN", secret.trim());
    schemathesis.env("SCHEMATHESIS_HOOKS", format!("{HERE}/hooks.py"));
    assert!(schemathesis.status().unwrap().success());
    assert!(up.command("audit").env("PENNYRAIL_TOKEN", secret).status().unwrap().success());
}

fn description() -> Value {
    serde_json::from_slice(&Command::new(PROGRAM).arg("openapi").output().unwrap().stdout).unwrap()
}

/// Bug 2300. Schemathesis leaves a given parameter of an otherwise valid request empty only now and then.
#[test]
fn a_node_takes_an_empty_parameter_exactly_where_the_description_allows_one() {
    let (up, description, mut tried) = (Up::with_accounts(1, 1), description(), 0);
    let needed = [("at", "2020-01-01T00:00:00Z"), ("reference", "fare"), ("rejected", "1")];
    for (path, item) in description["paths"].as_object().unwrap() {
        let all = item["get"]["parameters"].as_array().into_iter().flatten();
        let parameters = Vec::from_iter(all.filter(|it| it["in"] == "query"));
        for empty in &parameters {
            let name = empty["name"].as_str().unwrap();
            let other = needed.iter().find(|it| it.0 != name && parameters.iter().any(|taken| taken["name"] == it.0));
            let other = other.map_or(String::new(), |(name, value)| format!("&{name}={value}"));
            let target = format!("{}?{name}={other}", path.replace("{id}", "1"));
            assert_eq!(up.get(&target).status, if empty["allowEmptyValue"] == true { 200 } else { 400 }, "{target}");
            tried += 1;
        }
    }
    assert!(tried > 25);
}

/// The fields under this part of the description that take an integer of any size.
fn unbounded<'a>(description: &'a Value, part: &'a Value) -> Vec<&'a Value> {
    let named = part["$ref"].as_str().and_then(|name| description.pointer(&name[1..]));
    let inner = part.as_object().into_iter().flat_map(|it| it.values()).chain(part.as_array().into_iter().flatten());
    let takes_integers = part["type"] == "integer" || part["type"][0] == "integer";
    let own = (takes_integers && part["maximum"].is_null()).then_some(part);
    inner.chain(named).flat_map(|inner| unbounded(description, inner)).chain(own).collect()
}

/// A node refuses one that does not fit in 64 bits. Schemathesis draws such a number only now and then.
#[test]
fn every_integer_in_a_request_has_a_maximum() {
    let description = description();
    let operations = description["paths"].as_object().unwrap().values().flat_map(|it| it.as_object().unwrap().values());
    let inputs = operations.flat_map(|operation| [&operation["requestBody"], &operation["parameters"]]);
    assert_eq!(Vec::from_iter(inputs.flat_map(|input| unbounded(&description, input))), [&Value::Null; 0]);
}

/// The schemas of integers, anywhere under this part of the description.
fn integers(part: &Value) -> Vec<&Value> {
    let inner = part.as_object().into_iter().flat_map(|it| it.values()).chain(part.as_array().into_iter().flatten());
    let mut kinds = part["type"].as_array().into_iter().flatten().chain([&part["type"]]);
    inner.flat_map(integers).chain(kinds.any(|kind| kind == "integer").then_some(part)).collect()
}

#[test]
fn every_integer_in_the_description_is_an_int64() {
    let description = description();
    assert!(integers(&description).len() > 50);
    for integer in integers(&description) {
        assert!(integer["format"] == "int64" && integer.get("maximum").is_none_or(Value::is_i64), "{integer}");
    }
}

#[test]
#[ignore = "needs Go 1.23, Java, and Python and pip, with which it installs openapi-generator into the target folder"]
fn a_generated_go_client_compiles_and_pays_beyond_32_bits() {
    let up = Up::start(1);
    let (description, module) = (up.path("openapi.json"), up.path("go"));
    std::fs::write(&description, Command::new(PROGRAM).arg("openapi").output().unwrap().stdout).unwrap();
    let mut generator = python_with("openapi_generator_cli", GENERATOR);
    generator.args(["-B", "-c", "from openapi_generator_cli import cli; cli()", "generate", "-g", "go", "-i"]);
    let generated = generator.arg(description).arg("-o").arg(&module).output().unwrap();
    assert!(module.join("go.mod").exists(), "{generated:?}");

    let mut go = Command::new("go");
    go.args(["run", &format!("{HERE}/wallet.go"), up.url(0), &up.token, &new_key()]);
    let ran = go.current_dir(module).env("GOPROXY", "off").stderr(Stdio::inherit()).output().unwrap();
    let (supply, paid) = ((1i64 << 53) - 1, 1i64 << 40);
    assert_eq!(String::from_utf8(ran.stdout).unwrap(), format!("{} -{paid}\n", supply - paid));
}
