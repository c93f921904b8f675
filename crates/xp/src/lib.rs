//! Switches and time marks for experiments. Not for release: some switches break safety.
//!
//! `$XP` names a folder. Each process reads `$XP/switches` (`name=number ...`) 25 times a second, and appends its marks to
//! `$XP/marks.NAME` as five little-endian u64: microseconds since 1970, kind, a, b, c.

use std::{
    fs,
    io::Write,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

macro_rules! switches {
    ($($name:ident)*) => {
        #[allow(non_camel_case_types)]
        #[derive(Clone, Copy)]
        pub enum S { $($name),* }
        const NAMES: &[&str] = &[$(stringify!($name)),*];
    };
}
switches!(trace beat nolong nolinger gather edge rest erest syncgap lazy noship wake near slice slot onbeat vt a b c d e f g h i j k l m n o p q r s t u v w x y z);

static VALUES: [AtomicU64; 64] = [const { AtomicU64::new(0) }; 64];
thread_local!(static OWN: &'static Mutex<Vec<[u64; 5]>> = {
    let own = &*Box::leak(Box::default());
    ALL.lock().unwrap().push(own);
    own
});
static ALL: Mutex<Vec<&'static Mutex<Vec<[u64; 5]>>>> = Mutex::new(Vec::new());

#[inline]
pub fn get(switch: S) -> u64 {
    VALUES[switch as usize].load(Relaxed)
}

#[inline]
pub fn on(switch: S) -> bool {
    get(switch) > 0
}

pub fn micros(switch: S) -> Option<Duration> {
    on(switch).then(|| Duration::from_micros(get(switch)))
}

#[inline]
pub fn mark(kind: u64, a: u64, b: u64, c: u64) {
    if on(S::trace) {
        let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap().as_micros() as u64;
        OWN.with(|own| own.lock().unwrap().push([now, kind, a, b, c]));
    }
}

/// The switch is how many payments there are for each that is timed: a power of two.
#[inline]
pub fn pay(kind: u64, id: u128, b: u64, c: u64) {
    if id as u64 & get(S::trace).wrapping_sub(1) == 0 && id != 0 {
        mark(kind, id as u64, b, c)
    }
}

pub fn word(name: &str) -> u64 {
    name.bytes().take(8).rev().fold(0, |word, byte| word << 8 | u64::from(byte))
}

pub fn start() {
    let Ok(dir) = std::env::var("XP") else { return };
    let args = Vec::from_iter(std::env::args());
    let node = args.iter().position(|it| it == "--name").map(|at| args[at + 1].clone());
    let name = node.unwrap_or_else(|| format!("g{}", std::process::id()));
    let mut out = fs::OpenOptions::new().create(true).append(true).open(format!("{dir}/marks.{name}")).unwrap();
    let path = format!("{dir}/switches");
    let read = move || {
        let Ok(text) = fs::read_to_string(&path) else { return };
        for (name, value) in NAMES.iter().zip(&VALUES) {
            let found = text.split_whitespace().find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
            value.store(found.unwrap_or(0), Relaxed);
        }
    };
    read();
    let work = move || {
        for round in 0u64.. {
            std::thread::sleep(Duration::from_millis(40));
            read();
            if round % 5 == 0 {
                let all = ALL.lock().unwrap().clone();
                for own in all {
                    let marks = std::mem::take(&mut *own.lock().unwrap());
                    _ = out.write_all(&Vec::from_iter(marks.into_iter().flatten().flat_map(u64::to_le_bytes)));
                }
            }
        }
    };
    std::thread::Builder::new().name("xp".into()).spawn(work).unwrap();
}

/// The start of a value's debug text.
pub fn head(value: &impl std::fmt::Debug) -> String {
    struct Short(String);
    impl std::fmt::Write for Short {
        fn write_str(&mut self, text: &str) -> std::fmt::Result {
            self.0.push_str(text);
            if self.0.len() > 120 { Err(std::fmt::Error) } else { Ok(()) }
        }
    }
    let mut short = Short(String::new());
    _ = std::fmt::Write::write_fmt(&mut short, format_args!("{value:?}"));
    short.0
}
