//! A real S3 server. The first run builds it into the target folder.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpStream},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use socket2::{Domain, Socket, Type};

const VERSION: &str = "0.14.1";

pub const CREDENTIALS: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")];

/// A port that the system has chosen, so it is none that a local cluster reserves. On Linux it stays bound, without
/// listening, so that nothing else is given it while the server is down.
pub struct Port {
    pub number: u16,
    _socket: Option<Socket>,
}

impl Port {
    pub fn reserve() -> Port {
        let socket = bind(0).unwrap();
        socket.set_reuse_address(true).unwrap();
        let number = socket.local_addr().unwrap().as_socket().unwrap().port();
        Port { number, _socket: cfg!(target_os = "linux").then_some(socket) }
    }
}

fn bind(port: u16) -> std::io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())?;
    Ok(socket)
}

pub struct Server {
    process: Child,
    port: u16,
}

impl Server {
    /// Serves the bucket `ledger` from `root`.
    pub fn start(root: &Path, port: &Port) -> Server {
        let (program, port) = (install(), port.number);
        std::fs::create_dir_all(root.join("ledger")).unwrap();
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
#[cfg(target_os = "linux")]
fn a_servers_port_is_reserved_while_nothing_listens_on_it() {
    let port = Port::reserve();
    drop(std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port.number)).unwrap());
    assert!(bind(port.number).is_err());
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
