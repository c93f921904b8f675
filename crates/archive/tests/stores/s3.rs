//! A real S3 server. The first run builds it into the target folder.

use std::{
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

const VERSION: &str = "0.14.1";

pub const CREDENTIALS: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")];

pub struct Server {
    process: Child,
    pub port: u16,
}

impl Server {
    /// Serves the bucket `ledger` from `root`.
    pub fn start(root: &Path, port: Option<u16>) -> Server {
        let program = install();
        std::fs::create_dir_all(root.join("ledger")).unwrap();
        let is_free = |port: &u16| TcpListener::bind(("127.0.0.1", *port)).is_ok();
        let port = port.or_else(|| (20_000 + (std::process::id() % 10_000) as u16..32_768).find(is_free)).unwrap();
        let mut command = Command::new(program);
        command.args([
            "--host",
            "127.0.0.1",
            "--port",
            &port.to_string(),
            "--access-key",
            "test",
            "--secret-key",
            "test",
        ]);
        let mut server = Server { process: command.arg(root).stdout(Stdio::null()).spawn().unwrap(), port };
        while TcpStream::connect(("127.0.0.1", port)).is_err() {
            assert!(server.process.try_wait().unwrap().is_none(), "s3s-fs did not start");
            std::thread::sleep(Duration::from_millis(20));
        }
        server
    }

    pub fn url(&self, prefix: &str) -> String {
        format!("http://127.0.0.1:{}/ledger/{prefix}", self.port)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[test]
#[ignore = "`.ci/run` builds the server this way beforehand, so that no other test runs beside that build"]
fn build_the_server() {
    assert!(install().exists());
}

fn install() -> PathBuf {
    let root = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("s3s-fs-{VERSION}"));
    let program = root.join("bin/s3s-fs");
    if !program.exists() {
        let mut cargo = Command::new(env!("CARGO"));
        cargo.args([
            "install",
            "s3s-fs",
            "--version",
            VERSION,
            "--locked",
            "--debug",
            "--features",
            "binary",
            "--root",
        ]);
        assert!(cargo.arg(&root).status().unwrap().success(), "s3s-fs could not be installed");
    }
    program
}
