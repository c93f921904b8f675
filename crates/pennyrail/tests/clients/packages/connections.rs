//! The connections that a package keeps between its calls.

use std::{
    io::{self, BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use serde_json::{Value, json};

use super::{Driver, Language, gathering::at_once};

in_each_language![one_dead_connection_discredits_the_idle_ones];

/// A balancer whose standby knows none of the connections from before the failover, and ends each at its next use.
fn balance(mut caller: TcpStream, has_failed_over: &AtomicBool) -> io::Result<()> {
    const BODY: &str = r#"{"status": 404, "code": "account_not_found", "detail": ""}"#;
    let is_standbys = has_failed_over.load(SeqCst);
    for line in BufReader::new(caller.try_clone()?).lines().take_while(|_| is_standbys == has_failed_over.load(SeqCst))
    {
        if line?.is_empty() {
            thread::sleep(Duration::from_millis(500));
            write!(caller, "HTTP/1.1 404 Not Found\r\nContent-Length: {}\r\n\r\n{BODY}", BODY.len())?;
        }
    }
    Ok(())
}

fn one_dead_connection_discredits_the_idle_ones(language: Language) {
    let (listener, has_failed_over) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicBool::new(false)));
    let (url, shared) = (format!("http://{}", listener.local_addr().unwrap()), has_failed_over.clone());
    thread::spawn(move || {
        thread::scope(|scope| listener.incoming().flatten().for_each(|it| _ = scope.spawn(|| balance(it, &shared))))
    });
    let (mut package, read) =
        (Driver::start(language, &[&url], "token", Duration::from_secs(10)), json!(["account", "1"]));
    at_once(&mut package, &vec![read.clone(); 100]);
    has_failed_over.store(true, SeqCst);
    assert_eq!(package.call(read), Value::Null);
}
