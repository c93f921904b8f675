//! Keeps every leader supplied with a load's chunks, and none with more than it admits.
//!
//! A chunk's accounts are neighbours, so it goes to one leader in one frame, and waits for no other. Each leader has its own
//! window of chunks, so a slow one holds up only its own keys.

use std::{collections::VecDeque, thread, time::Duration};

use tokio::task::JoinSet;

use super::{
    BulkError,
    distributors::{DISTRIBUTORS, Distributors},
};
use crate::Client;

/// The accounts in one chunk.
const CHUNK: usize = 1024;
/// So many chunks of one place follow each other, and find its buckets in the cache.
const RUN: usize = 16;
/// The chunks under way for one leader, which are three quarters of the requests that a node admits.
const MAX_WINDOW: usize = 12;
/// The chunks under way for all leaders together.
const MAX_CHUNKS: usize = 4 * DISTRIBUTORS;
/// A client works on one thread, and one is barely enough for a leader.
const CLIENTS_PER_LEADER: usize = 2;
const MAX_CLIENTS: usize = 12;
/// The routes are read again after this many chunks for each shard, since a load makes shards split.
const CHUNKS_PER_READING: usize = 128;

/// Loading is slow to give up, since nobody is waiting on any one call.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Something for each of some accounts, by the [place](Distributors::place) of their distributor.
pub type ByPlace<T> = [Vec<T>; DISTRIBUTORS];

pub struct Windows {
    /// The first is the caller's own.
    clients: Vec<Client>,
    /// For each place, the number of its leader. They count from 0.
    leaders: [usize; DISTRIBUTORS],
    window: usize,
    chunks_until_reading: usize,
}

impl Windows {
    pub fn new(client: &Client) -> Windows {
        let clients = vec![client.with_timeout(client.timeout.max(TIMEOUT))];
        Windows { clients, leaders: [0; DISTRIBUTORS], window: MAX_WINDOW, chunks_until_reading: 0 }
    }

    pub fn client(&self) -> Client {
        self.clients[0].clone()
    }

    /// Runs a task for each chunk of the items, and starts those of one place in order. Stops at the first error.
    pub async fn run<I: Clone, T: Send + 'static, Task: Future<Output = Result<T, BulkError>> + Send + 'static>(
        &mut self,
        items: &ByPlace<I>,
        task: impl Fn(Client, Vec<I>) -> Task,
        mut done: impl FnMut(T),
    ) -> Result<(), BulkError> {
        let mut turns = VecDeque::from_iter(items.iter().map(|items| items.chunks(CHUNK)).enumerate());
        let (mut running, mut under_way) = (JoinSet::new(), [0; DISTRIBUTORS]);
        loop {
            if self.chunks_until_reading == 0 {
                self.read_routes().await;
            }
            while let Some(turn) = turns.iter().position(|&(place, _)| under_way[self.leaders[place]] < self.window)
                && let Some((place, mut chunks)) = turns.remove(turn)
            {
                let (Some(chunk), leader) = (chunks.next(), self.leaders[place]) else { continue };
                let task = task(
                    self.clients[(leader * CLIENTS_PER_LEADER + place % CLIENTS_PER_LEADER) % self.clients.len()]
                        .clone(),
                    chunk.to_vec(),
                );
                running.spawn(async move { (leader, task.await) });
                under_way[leader] += 1;
                turns.insert(if chunks.len().is_multiple_of(RUN) { turns.len() } else { turn }, (place, chunks));
            }
            let Some(ended) = running.join_next().await else { return Ok(()) };
            let (leader, result) = ended.expect("a task panicked or was cancelled");
            under_way[leader] -= 1;
            self.chunks_until_reading -= 1;
            done(result?);
        }
    }

    /// Only speed depends on the routes, so it keeps the old ones if no node answers.
    async fn read_routes(&mut self) {
        self.chunks_until_reading = CHUNKS_PER_READING;
        let Ok(routes) = self.clients[0].routes(None).await else { return };
        let mut nodes = Vec::new();
        self.leaders = std::array::from_fn(|place| {
            let route = routes.iter().find(|route| route.marker.prefix.contains(Distributors::first_key(place)));
            let node = route.and_then(|route| Some(&route.leader()?.addr));
            nodes.iter().position(|&known| known == node).unwrap_or_else(|| {
                nodes.push(node);
                nodes.len() - 1
            })
        });
        self.window = MAX_WINDOW.min(MAX_CHUNKS / nodes.len());
        self.chunks_until_reading *= routes.len().max(1);
        let threads = thread::available_parallelism().map_or(1, |cores| cores.get() * 3 / 4);
        while self.clients.len() < (CLIENTS_PER_LEADER * nodes.len()).min(threads).min(MAX_CLIENTS) {
            self.clients.push(self.clients[0].twin());
        }
    }
}
