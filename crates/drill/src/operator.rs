//! What a drill does as an ordinary client and operator: setting up, and reading the accounts at the end.

use std::{
    collections::BTreeMap,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use client::{Client, Credentials};
use indicatif::{ProgressBar, ProgressStyle};
use ledger::{AccountId, Amount, Marker};
use server::drill::Remote;
use tokio::runtime::Runtime;
use wire::{Addr, NodeStatus, Policy, Role};

use crate::{
    load::{Book, CASHIER_BALANCE, SUPPLY},
    scenario::{Pool, Scenario},
};

const TIMEOUT: Duration = Duration::from_secs(10);

/// How long the set-up waits for a round of splits, or for the last receipts.
const REST_WITHIN: Duration = Duration::from_secs(60);

/// Bulk work is shared among this many clients at most, each with its own thread's worth of work.
const BULK_CLIENTS: usize = 12;

/// Nodes whose status is asked for at once.
const ASKING_THREADS: usize = 32;

pub struct Operator {
    runtime: Runtime,
    pub client: Client,
    pub credentials: Credentials,
}

/// Asks each node's HTTP port for the address that clients use. Those that do not answer are passed over.
pub fn find_nodes(urls: &[String], credentials: &Credentials) -> Result<BTreeMap<Addr, Remote>> {
    let find = |url: &String| {
        let remote = Remote::new(url, credentials.clone());
        let status =
            remote.status().with_context(|| format!("{url} is not the HTTP port of a node run with --drill"))?;
        Ok((status.addr, remote))
    };
    let answers: Vec<Result<_>> = ask_each(urls, find);
    if answers.iter().all(Result::is_err) {
        return answers.into_iter().collect();
    }
    let found = answers.into_iter().flat_map(|it| it.inspect_err(|error| eprintln!("Passing over a node: {error:#}")));
    Ok(found.collect())
}

/// Asks several nodes at a time, since a thousand in turn would take seconds.
fn ask_each<N: Sync, T: Send>(nodes: &[N], ask: impl Fn(&N) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let shares = nodes.chunks(nodes.len().div_ceil(ASKING_THREADS).max(1));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(|| Vec::from_iter(share.iter().map(&ask)))));
        threads.into_iter().flat_map(|thread| thread.join().expect("a thread that asked a node panicked")).collect()
    })
}

/// A node that has no file descriptor left closes the connection without a word.
pub fn turned_away(node: &Addr) -> String {
    format!(
        "cannot reach {node}; if it is up, it may be short of open files: raise its `ulimit -Hn`, or run fewer clients"
    )
}

/// Of the nodes that answer.
pub fn statuses(nodes: &BTreeMap<Addr, Remote>) -> Vec<NodeStatus> {
    ask_each(&Vec::from_iter(nodes.values()), |remote| remote.status()).into_iter().flatten().collect()
}

/// Waits until every key has a leader, and there is no handoff and no receipt. Gives the shards.
pub fn shards_at_rest(nodes: &BTreeMap<Addr, Remote>) -> Result<Vec<Marker>> {
    let began = Instant::now();
    loop {
        let statuses = statuses(nodes);
        let leaders = statuses.iter().flat_map(|status| &status.replicas).filter(|it| it.role == Role::Leader);
        let markers: Option<Vec<_>> =
            leaders.map(|it| it.marker.filter(|_| it.handoff.is_none() && it.receipts == 0)).collect();
        let keys = |markers: &Vec<Marker>| markers.iter().map(|it| 1u128 << (64 - it.prefix.depth())).sum::<u128>();
        if let Some(markers) = markers.filter(|markers| keys(markers) == 1 << 64) {
            return Ok(markers);
        }
        ensure!(began.elapsed() < REST_WITHIN, "the shards do not come to rest; is every node listed, and idle?");
        thread::sleep(Duration::from_millis(50));
    }
}

impl Operator {
    pub fn new(seeds: Vec<Addr>, credentials: Credentials) -> Result<Operator> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(bulk_clients() + 1).enable_all().build()?;
        let client = runtime.block_on(async { Client::new(seeds, credentials.clone()).with_timeout(TIMEOUT) });
        Ok(Operator { runtime, client, credentials })
    }

    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(work)
    }

    pub fn set_policy(&self, policy: Policy) -> Result<()> {
        self.block_on(self.client.edit_policy(policy.into())).map(drop).context("cannot set the scaling policy")
    }

    /// Stops the cluster from scaling, splits it to the scenario's shards, and opens and funds the accounts.
    /// Gives how many of those it opened a second.
    pub fn prepare(&self, scenario: &Scenario, nodes: &BTreeMap<Addr, Remote>) -> Result<f64> {
        self.set_policy(Policy { autoscale: false, ..scenario.policy() })?;
        let (book, wanted) = (Book::new(scenario), scenario.cluster.shards as usize);
        let mut grown = (0, Instant::now());
        loop {
            let shards = shards_at_rest(nodes)?;
            if shards.len() >= wanted {
                break;
            }
            grown = if shards.len() > grown.0 { (shards.len(), Instant::now()) } else { grown };
            let depth = shards.iter().map(|shard| shard.prefix.depth()).min();
            for shard in shards.iter().filter(|it| Some(it.prefix.depth()) == depth).take(wanted - shards.len()) {
                let answer = self.block_on(self.client.split(shard.prefix));
                ensure!(
                    grown.1.elapsed() < REST_WITHIN,
                    "cannot split {:?}; the last answer was {answer:?}",
                    shard.prefix
                );
            }
        }

        self.block_on(self.client.issue(book.currency, SUPPLY)).context("cannot create the currency")?;
        let reserve = self.block_on(self.client.account(AccountId::reserve(book.currency)))?;
        ensure!(
            reserve.is_some_and(|reserve| reserve.sequence == 1),
            "this cluster already has the accounts of this seed; give another --seed"
        );
        if book.has_cashiers {
            let refill = self.client.refill_cashiers(book.currency, CASHIER_BALANCE);
            self.block_on(refill).context("cannot fill the cashiers")?;
        }
        self.open_accounts(book)
    }

    fn open_accounts(&self, book: Book) -> Result<f64> {
        let (first, count) = (book.first_id(), u64::from(book.numbers(Pool::Reserve).start));
        let (bar, currency, book) = (progress_bar("Opening accounts", count), book.currency, Arc::new(book));
        let balance = move |id: u64| Amount::try_from(book.opening_balance((id - first) as u32)).ok();
        self.block_on(self.client.load_each(first..first + count, currency, balance, |done| bar.set_position(done)))?;
        finish(&bar);
        Ok(count as f64 / bar.elapsed().as_secs_f64())
    }

    /// Each has its own connections, and a thread's worth of work.
    pub fn bulk_clients(&self) -> Vec<Client> {
        self.block_on(async { (0..bulk_clients()).map(|_| self.client.twin()).collect() })
    }
}

fn bulk_clients() -> usize {
    thread::available_parallelism().map_or(1, |cores| (cores.get() / 2).clamp(1, BULK_CLIENTS))
}

pub fn progress_bar(title: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len}, {eta} left");
    ProgressBar::new(length).with_message(title).with_style(style.expect("the template is valid"))
}

/// Leaves a plain line, which a log that is no terminal gets too.
pub fn finish(bar: &ProgressBar) {
    bar.finish_and_clear();
    eprintln!("{}: {} in {:.1} s", bar.message(), bar.position(), bar.elapsed().as_secs_f64());
}
