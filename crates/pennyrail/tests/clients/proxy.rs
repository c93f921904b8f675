//! An HTTP proxy that passes every request on to a node, and then may spoil the answer.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use serde_json::{Value, json};

/// What the caller gets, after the node has acted on its request.
#[derive(Clone, Copy)]
pub enum Reply {
    Faithful,
    /// The connection closes.
    Lost,
    /// The connection stays open until the caller gives up.
    Withheld,
    /// The node's own answer, without its last byte.
    Truncated,
    /// The node's own answer, without its last byte, on a connection that stays open.
    Stalled,
    /// The node's own answer, a byte at a time, with pauses that are shorter than any timeout.
    Trickled,
    /// A batch's streamed outcomes, but for one that never comes. Other answers are faithful.
    OneSlow,
    /// A rejection that names another key.
    Crossed,
    /// This status and body.
    Forged(u16, &'static str),
}

pub const UNAVAILABLE: Reply =
    Reply::Forged(503, r#"{"status": 503, "code": "outcome_unknown", "detail": "the answer was lost"}"#);
pub const MALFORMED: Reply = Reply::Forged(400, r#"{"status": 400, "code": "invalid_request", "detail": "garbled"}"#);

/// `choose` is given each request's idempotency key, if it has one. Returns the proxy's URL.
pub fn proxy(node: &str, choose: impl FnMut(Option<&str>) -> Reply + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (node, choose) = (node.trim_start_matches("http://").to_owned(), Arc::new(Mutex::new(choose)));
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let (node, choose) = (node.clone(), choose.clone());
            thread::spawn(move || serve(caller, &node, |key| choose.lock().unwrap()(key)));
        }
    });
    url
}

/// Serves one request.
fn serve(mut caller: TcpStream, node: &str, choose: impl FnOnce(Option<&str>) -> Reply) -> io::Result<()> {
    let mut request = BufReader::new(&caller);
    let head = Vec::from_iter((&mut request).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let header = |name: &str| {
        let mut headers = head.iter().filter_map(|line| line.split_once(": "));
        headers.find(|(given, _)| given.eq_ignore_ascii_case(name)).map(|(_, value)| value)
    };
    let mut node = TcpStream::connect(node)?;
    write!(node, "{}\r\nConnection: close\r\n\r\n", head.join("\r\n"))?;
    let length = header("content-length").map_or(0, |length| length.parse().unwrap());
    io::copy(&mut request.take(length), &mut node)?;
    let mut answer = Vec::new();
    node.read_to_end(&mut answer)?;

    match choose(header("idempotency-key")) {
        Reply::OneSlow if head[0].contains("/batch") => {
            let lines = answer.lines().filter_map(|line| serde_json::from_str::<Value>(&line.ok()?).ok());
            let outcomes = lines.filter_map(|line| line["outcomes"].as_array().cloned()).flatten();
            let line = json!({ "outcomes": Vec::from_iter(outcomes.skip(1)) });
            write!(caller, "HTTP/1.1 200 OK\r\nContent-Type: application/x-ndjson\r\n\r\n{line}\n")?;
            caller.read_to_end(&mut Vec::new()).map(drop)
        }
        Reply::Faithful | Reply::OneSlow => caller.write_all(&answer),
        Reply::Lost => Ok(()),
        Reply::Withheld => caller.read_to_end(&mut Vec::new()).map(drop),
        Reply::Truncated => caller.write_all(&answer[..answer.len() - 1]),
        Reply::Stalled => caller.write_all(&answer[..answer.len() - 1]).and(caller.read_to_end(&mut answer).map(drop)),
        Reply::Trickled => answer.chunks(1).try_for_each(|byte| {
            thread::sleep(Duration::from_millis(100));
            caller.write_all(byte)
        }),
        Reply::Crossed => {
            let body = r#"{"status": 422, "code": "insufficient_funds", "detail": "another's"}"#;
            let (key, length) = (client::new_transfer_id(), body.len());
            write!(caller, "HTTP/1.1 422 Crossed\r\nIdempotency-Key: {key}\r\nContent-Length: {length}\r\n\r\n{body}")
        }
        Reply::Forged(status, body) => {
            let length = body.len();
            write!(caller, "HTTP/1.1 {status} Forged\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}")
        }
    }
}
