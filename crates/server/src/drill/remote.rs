//! The drill's end of the controls. Calls block, and fail within a few seconds if the node is paused or dead.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpStream, ToSocketAddrs},
    time::Duration,
};

use anyhow::{Context, Result};
use serde::Serialize;
use socket2::{SockRef, TcpKeepalive};
use ureq::Agent;
use wire::{Hold, NodeStatus};

use super::{Faults, Noted};

const TIMEOUT: Duration = Duration::from_secs(2);

/// A machine that has lost power closes nothing: only a probe draws the reset that ends a connection to it.
/// One that is merely cut off gets two minutes, so that its notes are late and not lost.
const PROBES: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(1)).with_interval(Duration::from_secs(1)).with_retries(120);

#[derive(Clone, Debug)]
pub struct Remote {
    agent: Agent,
    http: String,
}

impl Remote {
    /// `http` is like `http://127.0.0.1:7101`.
    pub fn new(http: &str) -> Remote {
        // A kept connection would fail the first call after each restart of the node.
        let config = Agent::config_builder().proxy(None).max_idle_connections(0).timeout_global(Some(TIMEOUT));
        Remote { agent: config.build().into(), http: http.into() }
    }

    pub fn set_faults(&self, faults: &Faults) -> Result<()> {
        self.put("faults", faults)
    }

    pub fn set_holds(&self, holds: &[Hold]) -> Result<()> {
        self.put("holds", holds)
    }

    pub fn status(&self) -> Result<NodeStatus> {
        Ok(self.agent.get(self.url("status")).call()?.body_mut().read_json()?)
    }

    /// Blocks for each note, and ends with the node's process or its machine.
    pub fn notes(&self) -> Result<impl Iterator<Item = Noted> + Send + use<>> {
        // `ureq` does not expose its socket. In HTTP/1.0 the body is simply all that follows the head.
        let mut addrs = self.http.trim_start_matches("http://").to_socket_addrs()?;
        let stream = addrs.find_map(|addr| TcpStream::connect_timeout(&addr, TIMEOUT).ok());
        let mut stream = stream.with_context(|| format!("cannot connect to {}", self.http))?;
        SockRef::from(&stream).set_tcp_keepalive(&PROBES)?;
        stream.write_all(b"GET /drill/notes HTTP/1.0\r\n\r\n")?;
        let mut lines = BufReader::new(stream);
        lines.by_ref().lines().map_while(Result::ok).find(String::is_empty).context("the node did not answer")?;
        Ok(serde_json::Deserializer::from_reader(lines).into_iter().map_while(Result::ok))
    }

    fn put(&self, control: &str, value: impl Serialize) -> Result<()> {
        self.agent.put(self.url(control)).send_json(value)?;
        Ok(())
    }

    fn url(&self, control: &str) -> String {
        format!("{}/drill/{control}", self.http)
    }
}
