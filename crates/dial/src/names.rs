//! Looks a name up once for all who want it.
//!
//! **Invariant:** a look-up outlives a caller who gives up, and that caller's next attempt gets its answer. So a slow name server
//! delays a connection, but no timeout turns the delay into a failure that repeats for ever.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Mutex, MutexGuard},
    thread,
    time::Instant,
};

use tokio::sync::oneshot;

/// An answer is reused for this many times as long as it took. That covers a caller's pause between attempts, and with a quick name
/// server a host that has moved is still found at once.
const REUSE_FACTOR: u32 = 2;

type Answer = Result<Vec<SocketAddr>, String>;

static NAMES: Names = Names::new(|name| name.to_socket_addrs().map(Vec::from_iter).map_err(|error| error.to_string()));

/// The addresses of a `host:port`. Only the system's resolver limits how long this takes.
pub async fn resolve(name: &str) -> io::Result<Vec<SocketAddr>> {
    NAMES.ask(name)?.await.map_err(io::Error::other)?.map_err(io::Error::other)
}

/// The same as [`resolve`], for a thread without a runtime.
pub fn resolve_blocking(name: &str) -> io::Result<Vec<SocketAddr>> {
    NAMES.ask(name)?.blocking_recv().map_err(io::Error::other)?.map_err(io::Error::other)
}

struct Names {
    look_up: fn(&str) -> Answer,
    states: Mutex<BTreeMap<String, State>>,
}

enum State {
    Asked(Vec<oneshot::Sender<Answer>>),
    Known { addresses: Vec<SocketAddr>, until: Instant },
}

impl Names {
    const fn new(look_up: fn(&str) -> Answer) -> Names {
        Names { look_up, states: Mutex::new(BTreeMap::new()) }
    }

    fn ask(&'static self, name: &str) -> io::Result<oneshot::Receiver<Answer>> {
        let (caller, answer) = oneshot::channel();
        if let Ok(address) = name.parse() {
            _ = caller.send(Ok(vec![address]));
            return Ok(answer);
        }
        let (mut states, now) = (self.states(), Instant::now());
        states.retain(|_, state| !matches!(state, State::Known { until, .. } if *until <= now));
        match states.get_mut(name) {
            Some(State::Known { addresses, .. }) => _ = caller.send(Ok(addresses.clone())),
            Some(State::Asked(callers)) => callers.push(caller),
            None => {
                // A runtime would wait for a blocking task of its own before it let the program exit.
                let owned = name.to_owned();
                thread::Builder::new().name("look-up".into()).spawn(move || self.answer(owned))?;
                states.insert(name.into(), State::Asked(vec![caller]));
            }
        }
        Ok(answer)
    }

    fn answer(&self, name: String) {
        let began = Instant::now();
        let answer = (self.look_up)(&name);
        let mut states = self.states();
        if let Some(State::Asked(callers)) = states.remove(&name) {
            callers.into_iter().for_each(|caller| _ = caller.send(answer.clone()));
        }
        if let Ok(addresses) = answer {
            states.insert(name, State::Known { addresses, until: Instant::now() + REUSE_FACTOR * began.elapsed() });
        }
    }

    fn states(&self) -> MutexGuard<'_, BTreeMap<String, State>> {
        self.states.lock().expect("a thread panicked while it held this lock")
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicU16, Ordering::Relaxed},
        time::Duration,
    };

    use super::*;

    #[test]
    fn a_slow_answer_serves_later_attempts_and_then_expires() {
        static LOOK_UPS: AtomicU16 = AtomicU16::new(1);
        static SLOW: Names = Names::new(|_| {
            thread::sleep(Duration::from_millis(300));
            Ok(vec![([127, 0, 0, 1], LOOK_UPS.fetch_add(1, Relaxed)).into()])
        });
        let look_up = || SLOW.ask("slow.test:1").unwrap().blocking_recv().unwrap().unwrap()[0].port();
        drop(SLOW.ask("slow.test:1"));
        assert_eq!([look_up(), look_up()], [1, 1]);
        let began = Instant::now();
        while look_up() == 1 {
            assert!(began.elapsed() < Duration::from_secs(30), "the answer never expired");
            thread::sleep(Duration::from_millis(50));
        }
    }
}
