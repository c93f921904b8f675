//! Consumers of the change feed, which follow it over HTTP all through the load, as a notifier would.
//!
//! They keep each page compressed, and parse its events only when the run is judged. So their lag is the ledger's own.

mod json;
mod judging;

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::Result;
use check::Time;
use client::Reading;
use ledger::{Key, Prefix};
use serde::{Deserialize, Serialize};
use server::drill::{ControlLink, Remote};

pub use self::judging::{Circumstances, judge};
use crate::{CALM, clock::Clock};

/// How long a request waits for an event.
const WAIT: Duration = Duration::from_millis(500);
/// After this a consumer asks another node. It outlasts a few rounds with a shard that is down.
const PAGE_TIMEOUT: Duration = Duration::from_secs(4);

/// All that one consumer was given.
#[derive(Serialize, Deserialize)]
pub struct Followed {
    prefix: Prefix,
    pages: Vec<KeptPage>,
}

#[derive(Serialize, Deserialize)]
struct KeptPage {
    asked: Time,
    answered: Time,
    compressed: Box<[u8]>,
}

/// Runs `count` consumers, which is a power of two, from now until they have caught up with the moment at which the run `is_over`.
pub fn run(count: u32, nodes: &[&Remote], clock: Clock, is_over: &AtomicBool) -> Result<Vec<Followed>> {
    let follow = |number: u32| {
        let prefix = Prefix::of(Key(u64::from(number).reverse_bits()), count.ilog2() as u8);
        let nodes = nodes.iter().copied().cycle().skip(number as usize);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(follow(prefix, nodes, clock, is_over))
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..count).map(|number| scope.spawn(move || follow(number))));
        threads.into_iter().map(|thread| thread.join().expect("a consumer panicked")).collect()
    })
}

async fn follow(
    prefix: Prefix,
    mut nodes: impl Iterator<Item = &Remote>,
    clock: Clock,
    is_over: &AtomicBool,
) -> Result<Followed> {
    let (mut pages, mut cursor, mut link) = (Vec::new(), String::from("now"), None::<ControlLink>);
    let (mut zstd, mut over_since) = (zstd::bulk::Compressor::new(1)?, None);
    loop {
        let asked = clock.now();
        over_since = over_since.or(is_over.load(Relaxed).then_some(asked));
        let (limit, wait_ms) = (Reading::MAX_LIMIT, if pages.is_empty() { 0 } else { WAIT.as_millis() });
        let path = format!("/v1/changes?prefix={prefix}&cursor={cursor}&limit={limit}&wait_ms={wait_ms}");
        let get = async {
            let mut own = match link.take() {
                Some(link) => link,
                None => nodes.next().expect("a drill has no nodes").connect().await?,
            };
            own.get(&path, PAGE_TIMEOUT).await.inspect(|_| link = Some(own))
        };
        let mut has_caught_up = false;
        match get.await {
            Ok(body) => {
                let (answered, ending) = (clock.now(), json::ending(&body)?);
                pages.push(KeptPage { asked, answered, compressed: zstd.compress(&body)?.as_slice().into() });
                (cursor, has_caught_up) = (ending.cursor, ending.caught_up);
            }
            Err(_) => tokio::time::sleep(WAIT / 10).await,
        }
        if over_since.is_some_and(|since| has_caught_up || clock.now() > since.plus(CALM)) {
            return Ok(Followed { prefix, pages });
        }
    }
}
