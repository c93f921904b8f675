//! A pretend node, for what no proxy in front of a real one can stage. It keeps its connections, and forbids every call.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::Instant,
};

use serde_json::{Value, json};

pub struct Asked {
    pub is_greeting: bool,
    /// When its connection was accepted.
    pub connected: Instant,
}

pub enum Act {
    /// A greeting succeeds, and any other request is forbidden, which every kind of call takes as final.
    Answer,
    /// The same, and this node is named as the leader of every key.
    NameLeader(&'static str),
    /// As a node that reaches no majority.
    Refuse,
    /// As a node whose search of the archive goes on.
    Search,
    Ignore,
}

/// Returns its URL.
pub fn node(id: &'static str, script: impl Fn(Asked) -> Act + Send + Sync + 'static) -> String {
    let (listener, script) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(script));
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let (script, connected) = (script.clone(), Instant::now());
            thread::spawn(move || serve(&caller, id, |is_greeting| script(Asked { is_greeting, connected })));
        }
    });
    url
}

pub fn is_forbidden(result: &Value) -> bool {
    result["error"] == "forbidden" || result["cause"] == "forbidden"
}

fn serve(mut caller: &TcpStream, id: &str, script: impl Fn(bool) -> Act) -> io::Result<()> {
    let mut input = BufReader::new(caller);
    loop {
        let head = Vec::from_iter((&mut input).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        if head.is_empty() {
            return Ok(());
        }
        let length = head.iter().find_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
        let is_greeting = io::read_to_string((&mut input).take(length.unwrap_or(0)))? == r#"{"requests":[]}"#;
        let act = script(is_greeting);
        let detail = match act {
            Act::Search => {
                client::Error::Unknown(client::Unknown::Unavailable(wire::Unavailable::Searching)).to_string()
            }
            _ => "staged".into(),
        };
        let problem = |status: u16, code: &str| (status, json!({ "status": status, "code": code, "detail": detail }));
        let (status, body) = match act {
            Act::Ignore => continue,
            Act::Refuse | Act::Search => problem(503, "unavailable"),
            _ if is_greeting => (200, json!({ "outcomes": [] })),
            _ => problem(403, "forbidden"),
        };
        let leader = if let Act::NameLeader(id) = act { format!("Pennyrail-Leader: {id};\r\n") } else { String::new() };
        let (body, headers) = (body.to_string(), format!("Pennyrail-Node: {id};\r\n{leader}Retry-After: 0"));
        let length = body.len();
        caller.write_all(
            format!("HTTP/1.1 {status} Staged\r\n{headers}\r\nContent-Length: {length}\r\n\r\n{body}").as_bytes(),
        )?;
    }
}
