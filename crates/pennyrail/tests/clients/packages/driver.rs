//! Makes calls through a package as it is installed, by way of the small program in that package's `tests` folder.

use std::{
    io::{BufRead, BufReader, Lines, Write},
    process::{Child, ChildStdout, Command, Stdio},
    sync::LazyLock,
    time::Duration,
};

use serde_json::{Value, json};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The folder in which the packages have been installed, once for all the tests.
static INSTALLED: LazyLock<String> = LazyLock::new(|| {
    assert!(Command::new(format!("{ROOT}/clients/build")).status().unwrap().success(), "the packages do not build");
    format!("{ROOT}/target/clients")
});

/// Waits for the build.
pub fn installed() -> &'static str {
    &INSTALLED
}

#[derive(Clone, Copy)]
pub enum Language {
    Python,
    Asyncio,
    TypeScript,
    Go,
}

/// Python, with the wheel installed, about to run this file of the repository.
pub fn python(script: &str) -> Command {
    let mut python = Command::new(format!("{}/python/bin/python", *INSTALLED));
    python.args(["-u", "-B"]).arg(format!("{ROOT}/{script}"));
    python
}

/// Node.js, with the tarball installed, about to run this code.
pub fn node(code: &str) -> Command {
    let mut node = Command::new("node");
    node.args(["--input-type=module", "--eval", code]).current_dir(format!("{}/node", *INSTALLED));
    node
}

pub struct Driver {
    child: Child,
    results: Lines<BufReader<ChildStdout>>,
}

impl Driver {
    pub fn start(language: Language, nodes: &[&str], token: &str, timeout: Duration) -> Driver {
        Driver::start_with(language, nodes, token, timeout, json!({}))
    }

    /// `more` may have `attempt_timeout_ms` and `zone`.
    pub fn start_with(language: Language, nodes: &[&str], token: &str, timeout: Duration, more: Value) -> Driver {
        let mut command = match language {
            Language::Python => python("clients/python/tests/driver.py"),
            Language::Asyncio => {
                let mut python = python("clients/python/tests/driver.py");
                python.arg("--asyncio");
                python
            }
            Language::Go => {
                let mut go = Command::new(format!("{}/go-driver", *INSTALLED));
                go.env("GORACE", "halt_on_error=1");
                go
            }
            Language::TypeScript => {
                let mut node = Command::new("node");
                node.arg("--expose-gc").arg(format!("{}/node/driver.mjs", *INSTALLED));
                node
            }
        };
        command.arg(
            json!({ "nodes": nodes, "token": token, "timeout_ms": timeout.as_millis(), "more": more }).to_string(),
        );
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let results = BufReader::new(child.stdout.take().unwrap()).lines();
        Driver { child, results }
    }

    /// A call is a list: the method's name, as Python spells it, and then its arguments.
    pub fn call(&mut self, call: Value) -> Value {
        self.begin(&[call]);
        self.finish().remove(0)
    }

    /// Starts these calls side by side.
    pub fn begin(&mut self, calls: &[Value]) {
        writeln!(self.child.stdin.as_ref().unwrap(), "{}", json!(calls)).unwrap();
    }

    /// Waits for the results of the calls that were begun.
    pub fn finish(&mut self) -> Vec<Value> {
        serde_json::from_str(&self.results.next().expect("the driver has stopped").unwrap()).unwrap()
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
