//! How the parts of a run agree on when its load starts.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader, ErrorKind, Write},
    net::{TcpListener, TcpStream},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Part, Source};

/// Time for the last threads and processes of one machine to get ready.
const LEAD: Duration = Duration::from_millis(300);
/// The same for many machines, which must hear of the start first, and whose clocks differ.
const SHARED_LEAD: Duration = Duration::from_secs(2);
/// A part that is ready waits this long for the others.
const MEETING_TIMEOUT: Duration = Duration::from_mins(10);
/// A part says who it is as soon as it has connected.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub enum Start {
    /// As soon as this machine's clients are ready.
    Ready,
    At(SystemTime),
    /// As soon as every part's are. The first part listens at this address, and the others call it.
    Meet(String),
}

impl Start {
    /// Call it once the part's clients are ready.
    pub(crate) fn settle(&self, source: &Source, part: Part) -> Result<SystemTime> {
        let start = match self {
            Start::Ready => SystemTime::now() + LEAD,
            Start::At(start) => *start,
            Start::Meet(address) if part.index == 0 => host(address, source, part.count)?,
            Start::Meet(address) => attend(address, source, part)?,
        };
        match (start.elapsed(), self) {
            (Err(_), _) => Ok(start),
            (Ok(late), Start::Meet(_)) => bail!("the start was {late:.1?} ago by this machine's clock; set the clocks"),
            (Ok(late), _) => {
                bail!("the clients were ready {late:.1?} after the start; give a later --start, or --meet")
            }
        }
    }
}

fn host(address: &str, source: &Source, count: u32) -> Result<SystemTime> {
    let listener = TcpListener::bind(address).with_context(|| format!("cannot listen at {address}"))?;
    listener.set_nonblocking(true)?;
    let (began, mut guests) = (Instant::now(), BTreeMap::new());
    while guests.len() + 1 < count as usize {
        match listener.accept() {
            Ok((guest, _)) => guests.extend(admit(guest, source, count)),
            Err(error) if error.kind() == ErrorKind::WouldBlock => thread::sleep(RETRY_INTERVAL),
            Err(error) => return Err(error.into()),
        }
        let absent = Vec::from_iter((1..count).filter(|index| !guests.contains_key(index)).map(|index| index + 1));
        ensure!(began.elapsed() < MEETING_TIMEOUT, "parts {absent:?} did not come, so nothing was played");
    }
    let start = SystemTime::now() + SHARED_LEAD;
    // One that has died since is judged as unfinished.
    guests.values().for_each(|guest| _ = say(guest, &Ok::<_, String>(start)));
    Ok(start)
}

/// Gives a guest of this run, with its part's index. One that comes again takes its own place.
fn admit(guest: TcpStream, source: &Source, count: u32) -> Option<(u32, TcpStream)> {
    let (theirs, part): (Source, Part) = hear(&guest, GREETING_TIMEOUT).ok()?;
    if theirs == *source && part.count == count && (1..count).contains(&part.index) {
        return Some((part.index, guest));
    }
    _ = say(
        &guest,
        &Err::<SystemTime, _>("the first part has another scenario, --scale, --seed, --http or number of parts"),
    );
    None
}

fn attend(address: &str, source: &Source, part: Part) -> Result<SystemTime> {
    let began = Instant::now();
    let host = loop {
        match TcpStream::connect(address) {
            Err(_) if began.elapsed() < MEETING_TIMEOUT => thread::sleep(RETRY_INTERVAL),
            host => break host.with_context(|| format!("cannot reach the first part at {address}"))?,
        }
    };
    say(&host, &(source, part))?;
    let start: Result<_, String> = hear(&host, MEETING_TIMEOUT).context("the first part gave no start")?;
    start.map_err(|refusal| anyhow!(refusal))
}

fn say(mut other: &TcpStream, message: &impl Serialize) -> Result<()> {
    Ok(other.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
}

fn hear<T: DeserializeOwned>(other: &TcpStream, timeout: Duration) -> Result<T> {
    other.set_read_timeout(Some(timeout))?;
    Ok(serde_json::from_str(&BufReader::new(other).lines().next().context("it hung up")??)?)
}
