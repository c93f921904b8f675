//! The connections that a package keeps between its calls.

use std::{
    io::{self, BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use serde_json::{Value, json};

use super::{Driver, Language, gathering::at_once};
use crate::up::eventually;

in_each_language![one_dead_connection_discredits_the_idle_ones, a_short_stall_does_not_grow_a_pool];

fn find_nothing(caller: &mut TcpStream) -> io::Result<()> {
    const BODY: &str = r#"{"status": 404, "code": "account_not_found", "detail": ""}"#;
    caller.write_all(format!("HTTP/1.1 404 Not Found\r\nContent-Length: {}\r\n\r\n{BODY}", BODY.len()).as_bytes())
}

/// A balancer whose standby knows none of the connections from before the failover, and ends each at its next use.
fn balance(mut caller: TcpStream, has_failed_over: &AtomicBool) -> io::Result<()> {
    let is_standbys = has_failed_over.load(SeqCst);
    for line in BufReader::new(caller.try_clone()?).lines().take_while(|_| is_standbys == has_failed_over.load(SeqCst))
    {
        if line?.is_empty() {
            thread::sleep(Duration::from_millis(500));
            find_nothing(&mut caller)?;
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
        (Driver::start(language, &[&url], "token", Duration::from_secs(10)), json!(["labels", "1"]));
    at_once(&mut package, &vec![read.clone(); 100]);
    has_failed_over.store(true, SeqCst);
    assert_eq!(package.call(read), Value::Null);
}

/// A busy machine may make the usual answer slow, or the stall long, so this need only hold once.
fn a_short_stall_does_not_grow_a_pool(language: Language) {
    eventually("32 calls have shared three connections", || {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let [connections, stall_ms] = [(); 2].map(|()| Arc::new(AtomicU64::new(0)));
        let (accepted, stall) = (connections.clone(), stall_ms.clone());
        thread::spawn(move || {
            for mut caller in listener.incoming().flatten() {
                let (lines, stall) = (BufReader::new(caller.try_clone().unwrap()).lines(), stall.clone());
                accepted.fetch_add(1, SeqCst);
                thread::spawn(move || {
                    lines.map_while(Result::ok).filter(String::is_empty).try_for_each(|_| {
                        thread::sleep(Duration::from_millis(stall.load(SeqCst)));
                        stall.store(0, SeqCst);
                        find_nothing(&mut caller)
                    })
                });
            }
        });
        let (mut package, read) =
            (Driver::start(language, &[&url], "token", Duration::from_secs(60)), json!(["labels", "1"]));
        (0..100).for_each(|_| _ = package.call(read.clone()));
        thread::sleep(Duration::from_secs(1));
        stall_ms.store(100, SeqCst);
        assert_eq!(at_once(&mut package, &vec![read; 32]), vec![Value::Null; 32]);
        (connections.load(SeqCst) <= 3).then_some(())
    });
}
