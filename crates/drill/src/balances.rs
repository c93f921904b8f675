//! Every account of a scenario, as it was once the run had ended. With these a run can be judged without its cluster.

use std::{
    fs::File,
    sync::{Mutex, MutexGuard},
    time::SystemTime,
};

use anyhow::Result;
use client::{Client, Routes};
use ledger::{AccountId, Prefix};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    fleet::{Batch, Packed, read_file, write_file},
    load::Book,
    operator::{self, Operator},
    scenario::Source,
};

/// Accounts that are asked for together.
const READ_BATCH: usize = 4096;

/// Batches under way for each client.
const READ_WINDOW: usize = 4;

pub struct Balances {
    pub reading: Reading,
    pub batches: Vec<Packed>,
}

#[derive(Serialize, Deserialize)]
pub struct Reading {
    pub source: Source,
    pub began: SystemTime,
    /// The ranges in which a read got no answer.
    pub unreadable: Vec<Prefix>,
}

impl Balances {
    pub fn fetch(source: &Source, operator: &Operator) -> Result<Balances> {
        let began = SystemTime::now();
        let (batches, unreadable) = read_accounts(Book::new(&source.read()?).ids().collect(), operator)?;
        Ok(Balances { reading: Reading { source: source.clone(), began, unreadable }, batches })
    }

    pub fn write(&self, file: File) -> Result<()> {
        write_file(file, &self.reading, &self.batches)
    }

    pub fn read(file: File) -> Result<Balances> {
        read_file(file).map(|(reading, batches)| Balances { reading, batches })
    }
}

/// Gives those that were found, and the ranges that did not answer. Each of these costs one timeout, however many
/// accounts it has.
pub fn read_accounts(mut ids: Vec<AccountId>, operator: &Operator) -> Result<(Vec<Packed>, Vec<Prefix>)> {
    // In order of key, each batch is for few shards.
    ids.par_sort_unstable_by_key(|id| id.key());
    let (bar, unreadable) = (operator::progress_bar("Reading accounts", ids.len() as u64), Unreadable::default());
    let clients = operator.bulk_clients();
    // These threads mostly wait. Each takes its own stretch of the keys, which keeps many shards busy.
    let readers = rayon::ThreadPoolBuilder::new().num_threads(clients.len() * READ_WINDOW).build()?;
    let read = |ids: &[AccountId]| {
        let client = &clients[readers.current_thread_index().unwrap_or(0) % clients.len()];
        let batch = operator.block_on(read_batch(client, ids, &unreadable));
        bar.inc(ids.len() as u64);
        Packed::new(&batch)
    };
    let batches = readers.install(|| ids.par_chunks(READ_BATCH).map(read).collect());
    operator::finish(&bar);
    Ok((batches, unreadable.ranges().clone()))
}

#[derive(Default)]
struct Unreadable(Mutex<Vec<Prefix>>);

impl Unreadable {
    fn ranges(&self) -> MutexGuard<'_, Vec<Prefix>> {
        self.0.lock().expect("a thread panicked while it held this lock")
    }
}

async fn read_batch(client: &Client, ids: &[AccountId], unreadable: &Unreadable) -> Batch {
    let is_in = |ranges: &[Prefix], id: AccountId| ranges.iter().any(|range| range.contains(id.key()));
    let known = unreadable.ranges().clone();
    let ids = Vec::from_iter(ids.iter().copied().filter(|&id| !is_in(&known, id)));
    let mut batch = Batch::default();
    for (answer, &id) in client.account_batch(&ids).await.into_iter().zip(&ids) {
        match answer {
            Ok(account) => batch.finals.extend(account),
            Err(_) if is_in(&unreadable.ranges(), id) => {}
            Err(_) => {
                let mut map = Routes::default();
                client.routes(None).await.into_iter().flatten().for_each(|route| _ = map.learn(route));
                let (range, mut ranges) = (map.span_of(id.key()), unreadable.ranges());
                if !ranges.contains(&range) {
                    ranges.push(range);
                }
            }
        }
    }
    batch
}
