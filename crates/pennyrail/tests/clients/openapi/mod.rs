//! The description is valid OpenAPI, and Schemathesis holds the API to it, with requests that fit it and requests that do not.

use std::process::{Command, Stdio};

use crate::{
    python::python_with,
    up::{PROGRAM, Up},
};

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
