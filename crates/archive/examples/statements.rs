//! What history costs as a ledger ages: `cargo run --release -p archive --example statements [ENTRIES]`.
//!
//! One shard pays, archives to a temporary folder and forgets. At a tenth of its age and at the end, it reads
//! statements and looks up old ids, on one thread.

use std::time::{Duration, Instant};

use archive::{Archive, Location};
use ledger::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};

const ACCOUNTS: u64 = 1_000_000;
/// It is paid one transfer in ten.
const TILL: u64 = 0;
const TRANSFERS_A_FILE: u64 = 1 << 17;
const STEP: u32 = 512;

struct Ledger {
    shard: Shard,
    archive: Archive,
    rng: SmallRng,
    now: Timestamp,
    transfers: u64,
    bytes: u64,
    /// One transfer in a thousand.
    samples: Vec<Transfer>,
    /// On the shard's thread: paying, collecting, applying `Archived`, and finding and applying `Forget`.
    spent: [Duration; 4],
}

fn account(number: u64) -> AccountId {
    u128::from(number).into()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let entries = std::env::args().nth(1).map_or(100_000_000, |text| text.parse().expect("a number of entries"));
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::new(Location::Folder(folder.path().into()), 1).unwrap();
    archive.claim().await.unwrap();
    let (shard, rng, now) = (
        Shard::root(GroupId(1), 14, ledger::HashSecret::new(1)),
        SmallRng::seed_from_u64(1),
        Timestamp(1_800_000_000_000),
    );
    let mut ledger =
        Ledger { shard, archive, rng, now, transfers: 0, bytes: 0, samples: Vec::new(), spent: Default::default() };

    let currency = "PNY".parse().unwrap();
    ledger.apply(Command::Issue { currency, supply: Amount::MAX });
    for number in 0..ACCOUNTS {
        ledger.apply(Command::Open { account: account(number), currency });
        ledger.pay(AccountId::reserve(currency), account(number), 1_000_000).await;
    }
    for age in [entries / 10, entries] {
        while 2 * ledger.transfers < age {
            let [from, to] = [(); 2].map(|()| ledger.rng.random_range(1..ACCOUNTS));
            let (to, amount) = (if to % 10 == 0 || to == from { TILL } else { to }, ledger.rng.random_range(100..600));
            ledger.pay(account(from), account(to), amount).await;
        }
        ledger.retire_history().await;
        let each = ledger.spent.map(|spent| spent.as_nanos() as u64 / ledger.transfers);
        let bytes = ledger.bytes / ledger.transfers;
        println!(
            "{age} entries; a transfer takes {bytes} archived bytes, and {each:?} ns to pay, collect, mark, forget"
        );
        let sampled = |share: usize| ledger.samples[ledger.samples.len() * share / 100].id.date();
        for (when, period) in
            [("", Period::ALL), (", 30% to 40% of its age", Period { since: sampled(30), until: sampled(40) })]
        {
            ledger.read_statements(&format!("riders{when}"), 1..101, period, 5).await;
            ledger.read_statements(&format!("the till{when}"), TILL..TILL + 1, period, 100).await;
        }
        ledger.look_up("ids of any age", 0).await;
        ledger.look_up("ids that were never used", 1).await;
    }
}

impl Ledger {
    fn apply(&mut self, command: Command) {
        self.shard.apply(self.now, command).unwrap();
    }

    fn timed<T>(&mut self, what: usize, work: impl FnOnce(&mut Ledger) -> T) -> T {
        let start = Instant::now();
        let result = work(self);
        self.spent[what] += start.elapsed();
        result
    }

    async fn pay(&mut self, from: AccountId, to: AccountId, amount: u64) {
        self.now.0 += u64::from(self.transfers.is_multiple_of(16));
        let id = TransferId::new(self.now, self.rng.random());
        let transfer = Transfer { id, from, to, amount: amount.try_into().unwrap() };
        self.timed(0, |ledger| ledger.apply(Command::pay(transfer, Payee::Unchecked, Absence::default())));
        self.samples.extend(self.transfers.is_multiple_of(1000).then_some(transfer));
        self.transfers += 1;
        if self.transfers.is_multiple_of(TRANSFERS_A_FILE) {
            self.retire_history().await;
        }
    }

    async fn retire_history(&mut self) {
        let mut collecting = Collecting::default();
        self.timed(1, |ledger| while collecting.step(&ledger.shard, STEP) {});
        let file = FileId::new(Day::of(self.now), self.rng.random());
        self.bytes += self.archive.write(file, collecting.contents).await.unwrap();
        for step in collecting.steps {
            self.timed(2, |ledger| ledger.apply(Command::Archived(file, step)));
        }
        self.now.0 += 1;
        self.timed(3, |ledger| {
            let mut forgetting = Forgetting::new(&ledger.shard, Duration::ZERO, 0);
            while let Some(spans) = forgetting.step(&ledger.shard, ledger.now, STEP) {
                ledger.apply(Command::Forget(spans));
            }
        });
        self.now.0 += 1;
    }

    async fn read_statements(&self, who: &str, accounts: std::ops::Range<u64>, period: Period, pages: usize) {
        let (mut latencies, mut most_reads) = (Vec::new(), 0);
        for account in accounts.map(account) {
            let mut from = None;
            for _ in 0..pages {
                let start = Instant::now();
                let (found, reads) = self.find(Query::Statement { account, period, limit: 20, from }).await;
                let QueryResult::Statement(Some(page)) = found else { panic!("{found:?}") };
                latencies.push(start.elapsed());
                (most_reads, from) = (reads.max(most_reads), page.next);
                if from.is_none() {
                    break;
                }
            }
        }
        latencies.sort();
        let (count, median, longest) =
            (latencies.len(), latencies[latencies.len() / 2], latencies[latencies.len() - 1]);
        println!(
            "  {who}: {count} pages of 20, at most {most_reads} reads each, median {median:.0?}, longest {longest:.0?}"
        );
    }

    /// `spoil` is what each id is made to differ by.
    async fn look_up(&mut self, what: &str, spoil: u128) {
        const COUNT: u32 = 2000;
        let (start, mut most_reads) = (Instant::now(), 0);
        for _ in 0..COUNT {
            let Transfer { id, from: payer, .. } = self.samples[self.rng.random_range(0..self.samples.len())];
            let (found, reads) = self.find(Query::Outcome { payer, id: (u128::from(id) ^ spoil).into() }).await;
            assert_eq!(found == QueryResult::Outcome(None), spoil != 0);
            most_reads = most_reads.max(reads);
        }
        println!("  {what}: at most {most_reads} reads each, {:.0?} on average", start.elapsed() / COUNT);
    }

    async fn find(&self, query: Query) -> (QueryResult, u32) {
        let (mut progress, mut reads) = (self.shard.search(query, Absence::default()).unwrap(), 0);
        loop {
            match progress.unwrap() {
                Progress::Undecided(_) | Progress::GivenUp(_) => unreachable!("nothing was salvaged"),
                Progress::PartlyRefunded(_) => unreachable!("no refund was looked up"),
                Progress::Found(finding) => return (finding, reads),
                Progress::Absent(_) => return (QueryResult::Outcome(None), reads),
                Progress::Unfinished(search) => {
                    let excerpts = self.archive.read_all(search.wants()).await.unwrap();
                    reads += excerpts.len() as u32;
                    progress = search.absorb(excerpts);
                }
            }
        }
    }
}
