//! A benchmark: as many transfers as a cluster of its own will take, with every answer checked.
//!
//! A scenario offers load at a set rate. Here each client sends its next request when the last is answered, as the
//! benchmarks of other databases do, so the figure is the rate.

mod reconcile;

use std::{
    collections::BTreeMap,
    fmt,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use client::{Client, Commit, Wait, new_transfer_id};
use hdrhistogram::Histogram;
use ledger::{Amount, Prefix, Transfer, TransferId};
use rand::Rng;
use server::drill::Remote;
use tokio::task::JoinSet;
use wire::{Addr, Role};

use self::reconcile::Payment;
use crate::{
    Source,
    load::{Book, Picker},
    operator::{self, Operator},
    scenario::{Pick, Pool, Scenario},
    site::{Site, Usage},
};

/// What each account opens with. It covers every payment of any run, so that each does the whole work of a transfer.
const BALANCE: u64 = 100_000_000;
const LARGEST_AMOUNT: u16 = 600;

#[derive(Clone, Copy, Debug)]
pub struct Bench {
    pub nodes: u16,
    pub shards: u32,
    pub accounts: u32,
    /// Every payment goes to one of so many, by Zipf's law. With none, payees are drawn evenly from the accounts.
    pub merchants: u32,
    /// Each has its own connections, and one request under way.
    pub clients: u32,
    /// Transfers in a request.
    pub batch: u32,
    pub duration: Duration,
    pub seed: u64,
}

/// There are none unless every check passed.
pub struct Figures {
    transfers: usize,
    elapsed: Duration,
    /// Of each request, in microseconds.
    latencies: Histogram<u64>,
    /// The records that were not in the archive when the load ended.
    unarchived: u64,
    /// Until the last credit had arrived and the last entry was archived.
    usage: Usage,
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let transfers = self.transfers as f64;
        let latency = |quantile| self.latencies.value_at_quantile(quantile) as f64 / 1e3;
        writeln!(f, "transfers              {transfers}")?;
        writeln!(f, "transfers_per_second   {:.0}", transfers / self.elapsed.as_secs_f64())?;
        writeln!(f, "request_p50_ms         {:.1}", latency(0.5))?;
        writeln!(f, "request_p99_ms         {:.1}", latency(0.99))?;
        writeln!(f, "server_cpu_per_million {:.1}", self.usage.cpu_ms as f64 * 1e3 / transfers)?;
        writeln!(f, "server_peak_rss_mb     {}", self.usage.peak_rss_bytes >> 20)?;
        // A transfer adds two records.
        let behind = self.elapsed.as_secs_f64() * self.unarchived as f64 / (2.0 * transfers);
        write!(f, "archive_behind_s       {behind:.1}")
    }
}

/// What all the clients draw from.
struct Traffic {
    book: Book,
    payers: Picker,
    payees: Picker,
    batch: usize,
}

/// What one client sent and got back.
#[derive(Default)]
struct Log {
    payments: Vec<Payment>,
    latencies: Vec<Duration>,
    /// The first transfer of its last request, which is sent again afterwards.
    sample: Option<(Transfer, Commit)>,
}

impl Bench {
    /// `program` is the `pennyrail` binary.
    pub fn run(&self, program: &Path) -> Result<Figures> {
        ensure!(self.accounts >= 2 && self.batch >= 1, "it takes two accounts, and a transfer in each request");
        let scenario = self.scenario()?;
        let site = crate::start_site(program, &scenario, &crate::SiteOptions::default())?;
        let figures = self.run_on(&site, &scenario);
        drop(site.close(figures.is_err())?);
        figures
    }

    /// The cluster and its accounts, with no flows.
    fn scenario(&self) -> Result<Scenario> {
        let Bench { nodes, shards, accounts, merchants, clients, seed, .. } = self;
        let duration = self.duration.as_secs_f64();
        let text = format!(
            "name = 'bench'
            seed = 0
            duration = {duration}
            cluster = {{ nodes = {nodes}, replicas = 3, shards = {shards}, autoscale = false }}
            accounts = {{ riders = {accounts}, merchants = {merchants}, rider_balance = [{BALANCE}, {BALANCE}] }}
            clients = {{ count = {clients} }}"
        );
        Source { text, scale: 1.0, seed: Some(*seed), http: false, routed: false }
            .read()
            .context("the benchmark cannot be run")
    }

    fn run_on(&self, site: &Site, scenario: &Scenario) -> Result<Figures> {
        let nodes = operator::find_nodes(&site.urls(), site.credentials())?;
        let operator = Operator::new(nodes.keys().cloned().collect(), site.credentials().clone())?;
        operator.prepare(scenario, &nodes)?;
        let (traffic, runtime) = (Arc::new(self.traffic(scenario)?), tokio::runtime::Runtime::new()?);
        let clients = runtime.block_on(connect(&operator, self.clients))?;

        let (paid, usage) = Usage::during(site, || {
            let started = Instant::now();
            let logs = runtime.block_on(async {
                let pay = |(client, number)| keep_paying(client, number, traffic.clone(), started + self.duration);
                clients.into_iter().zip(0..).map(pay).collect::<JoinSet<_>>().join_all().await
            });
            let elapsed = started.elapsed();
            let replicas = operator::statuses(&nodes).into_iter().flat_map(|node| node.replicas);
            let unarchived = replicas.filter(|it| it.role == Role::Leader).map(|it| it.unarchived).sum();
            let logs: Vec<Log> = logs.into_iter().collect::<Result<_>>()?;
            operator::shards_at_rest(&nodes)?;
            until_archived(&nodes)?;
            anyhow::Ok((logs, elapsed, unarchived))
        });
        let (logs, elapsed, unarchived) = paid?;

        let mut latencies = Histogram::new(3)?;
        logs.iter()
            .flat_map(|log| &log.latencies)
            .try_for_each(|latency| latencies.record(latency.as_micros() as u64))?;
        let transfers = logs.iter().map(|log| log.payments.len()).sum();
        check(&operator, &traffic.book, logs)?;
        Ok(Figures { transfers, elapsed, latencies, unarchived, usage })
    }

    fn traffic(&self, scenario: &Scenario) -> Result<Traffic> {
        let book = Book::new(scenario);
        let picker = |pool, zipf| {
            Picker::new(&book, Pick { pool, prefix: Prefix::ROOT, count: None, zipf }).map_err(anyhow::Error::msg)
        };
        let payers = picker(Pool::Riders, 0.0)?;
        let payees = if self.merchants == 0 { picker(Pool::Riders, 0.0) } else { picker(Pool::Merchants, 1.001) }?;
        Ok(Traffic { book, payers, payees, batch: self.batch as usize })
    }
}

fn until_archived(nodes: &BTreeMap<Addr, Remote>) -> Result<()> {
    let began = Instant::now();
    for node in nodes.values() {
        while node.status()?.replicas.iter().any(|replica| replica.unarchived > 0) {
            ensure!(began.elapsed() < 2 * crate::CALM, "the archive does not catch up");
            thread::sleep(Duration::from_millis(100));
        }
    }
    Ok(())
}

async fn connect(like: &Operator, count: u32) -> Result<Vec<Client>> {
    let mut clients = Vec::new();
    for _ in 0..count {
        clients.push(
            Client::connect(like.client.seeds().to_vec(), like.credentials.clone()).await?.with_timeout(crate::CALM),
        );
    }
    Ok(clients)
}

async fn keep_paying(client: Client, number: u32, traffic: Arc<Traffic>, until: Instant) -> Result<Log> {
    let Traffic { book, payers, payees, batch } = &*traffic;
    let (mut random, mut log) = (book.random(("client", number)), Log::default());
    while Instant::now() < until {
        let (date, first) = (new_transfer_id().date(), log.payments.len());
        let mut transfers = Vec::with_capacity(*batch);
        for _ in 0..*batch {
            let payer = payers.draw(&mut random);
            let payee = payees.draw_other(payer, &mut random).expect("there are two accounts or more");
            let amount = random.random_range(1..=LARGEST_AMOUNT);
            log.payments.push(Payment { payer, payee, amount, sequence: 0, balance: 0 });
            let (id, amount) = (TransferId::new(date, random.random()), Amount::try_from(u64::from(amount))?);
            transfers.push(Transfer { id, from: book.id(payer), to: book.id(payee), amount });
        }
        let sent = Instant::now();
        let outcomes = client.transfer_batch(&transfers, Wait::Committed).await;
        log.latencies.push(sent.elapsed());
        log.sample = outcomes[0].clone().ok().map(|commit| (transfers[0], commit));
        for ((outcome, payment), transfer) in outcomes.into_iter().zip(&mut log.payments[first..]).zip(transfers) {
            let commit = outcome.with_context(|| format!("{transfer:?} should have been committed"))?;
            (payment.sequence, payment.balance) =
                (commit.sequence.try_into()?, commit.balance.context("no balance is shown")?);
        }
    }
    Ok(log)
}

/// Retries get their first outcomes, the audit balances, and the answers fit the accounts as they are now.
fn check(operator: &Operator, book: &Book, logs: Vec<Log>) -> Result<()> {
    let (again, firsts): (Vec<_>, Vec<_>) = logs.iter().filter_map(|log| log.sample.clone()).unzip();
    let outcomes = operator.block_on(operator.client.transfer_batch(&again, Wait::Committed));
    for (outcome, first) in outcomes.into_iter().zip(firsts) {
        ensure!(outcome == Ok(Commit { replayed: true, ..first.clone() }), "a retry of {first:?} got {outcome:?}");
    }

    let totals = operator.block_on(operator.client.audit()).context("cannot audit")?;
    let is_sound = matches!(&totals[..], [total] if total.excess() == 0 && total.in_flight == 0);
    ensure!(is_sound, "the audit found {totals:?}");

    let ids: Vec<_> = (0..book.numbers(Pool::Reserve).start).map(|number| book.id(number)).collect();
    let opening: Vec<_> = ids.iter().copied().filter_map(book.opening()).collect();
    let (batches, unreadable) = crate::balances::read_accounts(ids, operator)?;
    ensure!(unreadable.is_empty(), "the accounts under {unreadable:?} could not be read");
    let mut closing = Vec::from_iter(batches.iter().flat_map(|batch| batch.unpack()).flat_map(|batch| batch.finals));
    closing.sort_unstable_by_key(|account| account.id);
    reconcile::check(&opening, logs.into_iter().flat_map(|log| log.payments).collect(), &closing)
}
