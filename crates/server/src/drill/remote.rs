//! The drill's end of the controls. Calls block, and fail within a few seconds if the node is paused or dead.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpStream, ToSocketAddrs},
    time::Duration,
};

use access::Credentials;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Deserializer;
use socket2::{SockRef, TcpKeepalive};
use wire::{Addr, Failpoint, NodeStatus};

use super::{Faults, Noted};

const TIMEOUT: Duration = Duration::from_secs(2);

/// A machine that has lost power closes nothing: only a probe draws the reset that ends a connection to it.
/// One that is merely cut off gets two minutes, so that its notes are late and not lost.
const PROBES: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(1)).with_interval(Duration::from_secs(1)).with_retries(120);

#[derive(Clone, Debug)]
pub struct Remote {
    /// As `host:port`.
    http: String,
    credentials: Credentials,
}

impl Remote {
    /// `http` is like `http://127.0.0.1:7101`. Whether it is TLS goes by the credentials, which must be an admin's.
    pub fn new(http: &str, credentials: Credentials) -> Remote {
        Remote { http: http.rsplit("://").next().unwrap_or(http).trim_end_matches('/').into(), credentials }
    }

    /// The HTTP port.
    pub fn addr(&self) -> Addr {
        self.http.as_str().into()
    }

    pub fn set_faults(&self, faults: &Faults) -> Result<()> {
        self.put("faults", faults)
    }

    pub fn set_holds(&self, holds: &[Failpoint]) -> Result<()> {
        self.put("holds", holds)
    }

    pub fn status(&self) -> Result<NodeStatus> {
        let body = self.call("GET", "status", "", Some(TIMEOUT))?;
        Ok(NodeStatus::deserialize(&mut Deserializer::from_reader(body))?)
    }

    /// Blocks for each note, and ends with the node's process or its machine.
    pub fn notes(&self) -> Result<impl Iterator<Item = Noted> + Send + use<>> {
        Ok(Deserializer::from_reader(self.call("GET", "notes", "", None)?).into_iter().map_while(Result::ok))
    }

    fn put(&self, control: &str, value: impl Serialize) -> Result<()> {
        self.call("PUT", control, &serde_json::to_string(&value)?, Some(TIMEOUT)).map(drop)
    }

    /// By hand, because HTTP libraries hide the socket that needs the probes. In HTTP/1.0 the body is simply all that
    /// follows the head.
    fn call(&self, method: &str, control: &str, body: &str, timeout: Option<Duration>) -> Result<impl Read + use<>> {
        let socket = self.http.to_socket_addrs()?.find_map(|addr| TcpStream::connect_timeout(&addr, TIMEOUT).ok());
        let socket = socket.with_context(|| format!("cannot connect to {}", self.http))?;
        SockRef::from(&socket).set_tcp_keepalive(&PROBES)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(timeout)?;
        let (mut stream, token) = (self.credentials.wrap(socket)?, self.credentials.secret().reveal());
        let head = format!(
            "Authorization: Bearer {token}\r\nContent-Type: application/json\r\nContent-Length: {}",
            body.len()
        );
        stream.write_all(format!("{method} /drill/{control} HTTP/1.0\r\n{head}\r\n\r\n{body}").as_bytes())?;

        let (mut reader, mut status) = (BufReader::new(stream), String::new());
        reader.read_line(&mut status)?;
        ensure!(
            status.contains(" 200 "),
            "the node answered {:?}; check PENNYRAIL_TOKEN and PENNYRAIL_CA",
            status.trim()
        );
        reader.by_ref().lines().map_while(Result::ok).find(String::is_empty).context("the node did not answer")?;
        Ok(reader)
    }
}
