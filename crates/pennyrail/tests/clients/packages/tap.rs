//! A proxy that passes bytes on and keeps its connections, so that a test can see how a package uses a node.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

pub struct Tap {
    pub url: String,
    /// All that has passed either way.
    passed: Arc<Mutex<String>>,
}

impl Tap {
    /// Its connections go to these nodes in turn. Each node is made to name this zone.
    pub fn new(nodes: &[&str], zone: &'static str) -> Tap {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let tap = Tap { url: format!("http://{}", listener.local_addr().unwrap()), passed: Arc::default() };
        let nodes = Vec::from_iter(nodes.iter().map(|url| url.trim_start_matches("http://").to_owned()));
        let passed = tap.passed.clone();
        thread::spawn(move || {
            for (caller, node) in listener.incoming().flatten().zip(nodes.iter().cycle()) {
                let (caller, Ok(node)) = (Arc::new(caller), TcpStream::connect(node).map(Arc::new)) else { continue };
                for (from, to) in [(caller.clone(), node.clone()), (node, caller)] {
                    let passed = passed.clone();
                    thread::spawn(move || (pass(&from, &to, zone, &passed), to.shutdown(Shutdown::Both)));
                }
            }
        });
        tap
    }

    /// How often this text has passed since the last time.
    pub fn take(&self, text: &str) -> usize {
        self.take_all().matches(text).count()
    }

    pub fn take_all(&self) -> String {
        std::mem::take(&mut *self.passed.lock().unwrap())
    }
}

fn pass(mut from: &TcpStream, mut to: &TcpStream, zone: &str, passed: &Mutex<String>) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 20];
    to.set_nodelay(true)?;
    while let count @ 1.. = from.read(&mut buffer)? {
        // Only a node that has no zone ends a line so.
        let text = String::from_utf8_lossy(&buffer[..count]).replacen(";\r\n", &format!(";{zone}\r\n"), 1);
        passed.lock().unwrap().push_str(&text);
        to.write_all(text.as_bytes())?;
    }
    Ok(())
}
