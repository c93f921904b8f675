//! One HTTP connection, by hand, so that a test knows when it is the same one.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
};

use access::{Credentials, Stream};
use serde_json::Value;

use crate::harness::TEST_TIMEOUT;

pub struct Web {
    stream: BufReader<Box<dyn Stream>>,
    pub token: String,
    /// The last response said that it was the connection's last.
    pub is_ended: bool,
    /// The seconds that the last response asked its caller to wait.
    pub retry_after: Option<u32>,
}

impl Web {
    pub fn connect(url: &str, credentials: &Credentials) -> Web {
        let socket = TcpStream::connect(url.rsplit('/').next().unwrap()).unwrap();
        socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        Web {
            stream: BufReader::new(credentials.wrap(socket).unwrap()),
            token: credentials.secret().reveal().into(),
            is_ended: false,
            retry_after: None,
        }
    }

    /// `request` is a method and a path. Gives the status and any JSON, or None if the connection has closed.
    pub fn send(&mut self, request: &str, body: &str) -> Option<(u16, Value)> {
        self.ask(request, body)?;
        self.answer()
    }

    pub fn ask(&mut self, request: &str, body: &str) -> Option<()> {
        self.ask_with_key(request, body, client::new_transfer_id())
    }

    pub fn ask_with_key(&mut self, request: &str, body: &str, key: ledger::TransferId) -> Option<()> {
        let bearer =
            if self.token.is_empty() { String::new() } else { format!("Authorization: Bearer {}\r\n", self.token) };
        let length = body.len();
        let text =
            format!("{request} HTTP/1.1\r\n{bearer}Idempotency-Key: {key}\r\nContent-Length: {length}\r\n\r\n{body}");
        self.stream.get_mut().write_all(text.as_bytes()).ok()
    }

    pub fn answer(&mut self) -> Option<(u16, Value)> {
        let lines = self.stream.by_ref().lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        self.is_ended = head.iter().any(|line| line == "connection: close");
        self.retry_after = head.iter().find_map(|line| line.strip_prefix("retry-after: ")?.parse().ok());
        let status = head.first()?.split(' ').nth(1)?.parse().unwrap();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; if status == 204 { 0 } else { length?.parse().unwrap() }];
        self.stream.read_exact(&mut body).ok()?;
        Some((status, serde_json::from_slice(&body).unwrap_or_default()))
    }
}
