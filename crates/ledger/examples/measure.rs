//! Measures a steady load on one shard, on one core, with archiving and forgetting. Linux only.
//!
//! `cargo run --release -p ledger --example measure -- [ACCOUNTS] [TRANSFERS_AN_ENTRY] [random|counted] [SPLITS]`
//!
//! The ledger's ids are random or count up. After `SPLITS` splits the shard has only a part of the accounts, so it sends
//! receipts, and is delivered as many as it sends. Payers are even, and payees follow Zipf's law.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use ledger::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEPTH: u8 = 14;
const SECRET: HashSecret = HashSecret::new(0x243f_6a88_85a3_08d3_1319_8a2e_0370_7344);
const REMEMBERED: u64 = 4_000_000;
const FILE_ROWS: u64 = 1 << 18;
const STEP: u32 = 2560;
/// As many again come first, and are not timed.
const TRANSFERS: u64 = 3_000_000;

/// Once a split has walked its range, it packs so many more parcels. Each, and the closing one, is so many transfers behind.
const ROUNDS: u64 = 200;
const BEHIND: u64 = 4096;

/// How long each call of each kind took.
#[derive(Default)]
struct Watches(BTreeMap<&'static str, Vec<Duration>>);

impl Watches {
    fn time<T>(&mut self, what: &'static str, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = call();
        let took = start.elapsed();
        self.0.entry(what).or_default().push(took);
        result
    }

    fn report(&mut self, unit: &str, count: u64) {
        for (what, mut calls) in std::mem::take(&mut self.0) {
            calls.sort();
            let each = calls.iter().sum::<Duration>().as_nanos() / u128::from(count);
            let (p99, longest) = (calls[calls.len() * 99 / 100], calls[calls.len() - 1]);
            println!("{what:<12} {each:>5} ns {unit}; a call's p99 is {p99:.0?}, and the longest {longest:.0?}");
        }
    }
}

struct Load {
    shard: Shard,
    currency: Currency,
    /// The numbers of the accounts that the shard serves, among so many in all.
    served: Vec<u64>,
    accounts: u64,
    has_random_ids: bool,
    batch: usize,
    now: Timestamp,
    delivered: u64,
    collecting: Collecting,
    rng: SmallRng,
    watches: Watches,
}

fn main() {
    let number = |place, default| std::env::args().nth(place).map_or(default, |text| text.parse().expect("a number"));
    let mut load = Load {
        shard: Shard::root(GroupId(1), DEPTH, SECRET),
        currency: "PNY".parse().unwrap(),
        served: Vec::new(),
        accounts: number(1, 5_000_000),
        has_random_ids: std::env::args().nth(3).is_none_or(|ids| ids == "random"),
        batch: number(2, 32) as usize,
        now: Timestamp(1_800_000_000_000),
        delivered: 0,
        collecting: Collecting::default(),
        rng: SmallRng::seed_from_u64(1),
        watches: Watches::default(),
    };
    load.apply("era", vec![Command::BeginEra(1)]);
    (0..number(4, 0)).for_each(|_| load.split(false));
    load.watches = Watches::default();
    let before = resident_bytes();
    load.open();
    load.watches.report("an account", load.shard.accounts());
    load.pay(TRANSFERS);
    load.watches = Watches::default();
    load.pay(TRANSFERS);
    load.watches.report("a transfer", TRANSFERS);
    let (megabytes, digest) = ((resident_bytes() - before) >> 20, load.shard.digest());
    println!(
        "{} accounts and {} records in {megabytes} MiB: {digest:016x}",
        load.shard.accounts(),
        load.shard.records()
    );
    load.apply("cut", vec![Command::Cut(1)]);
    load.watches.report("in all", 1);
    let items = load.shard.accounts() + load.shard.records();
    load.snapshot();
    load.watches.report("an account or record", items);
    load.split(true);
    load.watches.report("a transfer during a split", ROUNDS * BEHIND);
    let holds = load.hold_and_expire();
    load.watches.report("a hold", holds);
}

impl Load {
    fn id(&self, number: u64) -> AccountId {
        let random = u128::from(mix(number)) << 64 | u128::from(mix(!number));
        AccountId::from(if self.has_random_ids { random } else { 1 << 32 | u128::from(number) })
    }

    fn apply(&mut self, what: &'static str, commands: Vec<Command>) {
        let check =
            |result| assert!(!matches!(result, Err(_) | Ok(Applied::Paid { outcome: Outcome::Rejected(_), .. })));
        self.watches.time(what, || self.shard.apply_all(self.now, commands, check));
    }

    fn open(&mut self) {
        self.served = (0..self.accounts).filter(|&number| self.shard.serves(self.id(number).key())).collect();
        for numbers in self.served.clone().chunks(self.batch) {
            let (ids, currency) = (Vec::from_iter(numbers.iter().map(|&number| self.id(number))), self.currency);
            self.apply("open", ids.iter().map(|&account| Command::Open { account, currency }).collect());
            self.deliver(&ids, 50_000);
            self.tidy();
        }
    }

    fn deliver(&mut self, payees: &[AccountId], amount: u64) {
        let (after, amount, currency) = (self.delivered, amount.try_into().unwrap(), self.currency);
        let receipts = payees.iter().zip(after + 1..).map(|(&to, number)| {
            let transfer = TransferId::new(self.now, self.rng.random());
            Receipt { number, transfer, from: self.id(number), to, amount, currency }
        });
        let (receipts, through) = (receipts.collect(), after + payees.len() as u64);
        let (stream, prefix, terms) = (Stream(Key(1 << 63)), Prefix::ROOT, BTreeMap::new());
        self.delivered = through;
        self.apply(
            "deliver",
            vec![Command::Deliver(Arc::new(Delivery { stream, prefix, after, through, receipts, terms }))],
        );
    }

    fn zipf(&mut self, count: usize) -> usize {
        (count as f64).powf(self.rng.random()) as usize - 1
    }

    fn pay(&mut self, transfers: u64) {
        for _ in 0..transfers / self.batch as u64 {
            self.now.0 += u64::from(self.rng.random_ratio(self.batch.min(1000) as u32, 1000));
            let commands = Vec::from_iter((0..self.batch).map(|_| {
                let (payer, payee) = (self.rng.random_range(0..self.served.len()), self.zipf(self.accounts as usize));
                let (from, to) = (self.id(self.served[payer]), self.id(payee as u64));
                let amount = self.rng.random_range(100..600).try_into().unwrap();
                let transfer = Transfer { id: TransferId::new(self.now, self.rng.random()), from, to, amount };
                Command::pay(transfer, Payee::Holds(self.currency), Absence::default())
            }));
            self.apply("pay", commands);
            let stream = Stream(Key(0));
            let numbers =
                Vec::from_iter(self.shard.outbox(stream).iter().flat_map(|it| it.after(0)).map(|it| it.number));
            if !numbers.is_empty() {
                let payees = Vec::from_iter(numbers.iter().map(|_| {
                    let place = self.zipf(self.served.len());
                    self.id(self.served[place])
                }));
                self.deliver(&payees, 300);
                self.apply("acknowledge", vec![Command::acknowledge_gaps(stream, numbers)]);
            }
            self.tidy();
        }
    }

    /// Opens a hold on some of its accounts, lets them all expire, and gives their number.
    fn hold_and_expire(&mut self) -> u64 {
        let (id, amount, expires_in) = (TransferId::new(self.now, 0), Amount::MIN, Lifetime::MAX);
        let accounts = self.served.iter().take(1 << 20).map(|&number| self.id(number));
        let holds = Vec::from_iter(accounts.filter(|account| self.shard.serves(account.key())).map(|account| {
            let instruction = Hold { id, account, amount, expires_in }.into();
            Command::pay_with(instruction, Payee::Unchecked, Absence::default(), Default::default(), Default::default())
        }));
        holds.chunks(self.batch).for_each(|holds| self.apply("hold", holds.to_vec()));
        self.now = expires_in.end(self.now);
        while self.shard.with_expired_holds(self.now).next().is_some() {
            self.apply(
                "expire",
                vec![Command::ExpireHolds(self.shard.with_expired_holds(self.now).take(1024).collect())],
            );
        }
        holds.len() as u64
    }

    /// Archives a file and forgets the excess, once a file's worth is waiting.
    fn tidy(&mut self) {
        if self.shard.unarchived() < FILE_ROWS {
            return;
        }
        while self.watches.time("(collect)", || self.collecting.step(&self.shard, STEP)) {}
        let (file, next) = (FileId(self.rng.random()), self.collecting.successor(&self.shard));
        for step in std::mem::replace(&mut self.collecting, next).steps {
            self.apply("archived", vec![Command::Archived(file, step)]);
        }
        let mut forgetting = Forgetting::new(&self.shard, Duration::from_secs(60), REMEMBERED);
        while let Some(spans) = self.watches.time("(walk)", || forgetting.step(&self.shard, self.now, STEP)) {
            self.apply("forget", vec![Command::Forget(spans)]);
        }
    }

    fn snapshot(&mut self) {
        let (copy, mut restore) = (self.shard.start_copy(), Restore::new(DEPTH, SECRET));
        loop {
            let slice = self.watches.time("copy out", || self.shard.next_slice(copy, STEP));
            if self.watches.time("copy in", || restore.absorb(&slice.contents)).unwrap().is_some() {
                break;
            }
        }
    }

    /// Gives the upper half away.
    fn split(&mut self, is_loaded: bool) {
        let marker = self.shard.marker().unwrap();
        let handoff = Handoff { giver: marker, receiver: Receiver::New(GroupId(1 + marker.epoch.0)) };
        let mut receiver = Shard::waiting(handoff, DEPTH, SECRET);
        self.apply("pack", vec![Step::Begin { handoff, address: Default::default() }.into()]);
        while !self.shard.giving().unwrap().is_packed() {
            self.send_parcel(&mut receiver, false);
        }
        if is_loaded {
            self.watches.report("an account or record", receiver.accounts() + receiver.records());
            for _ in 1..ROUNDS {
                self.pay(BEHIND);
                self.send_parcel(&mut receiver, false);
            }
            self.pay(BEHIND);
        }
        self.send_parcel(&mut receiver, true);
        self.apply("discard", vec![Step::Discard(receiver.marker().unwrap()).into()]);
        while self.watches.time("sweep", || self.shard.sweep()) {}
    }

    fn send_parcel(&mut self, receiver: &mut Shard, seals: bool) {
        let (handoff, imported) = self.shard.giving().map(|it| (it.handoff(), it.next_parcel())).unwrap();
        let step = if seals { Step::Seal(handoff) } else { Step::Pack { handoff, imported, records: STEP } };
        self.apply(if seals { "seal" } else { "pack" }, vec![step.into()]);
        for parcel in self.shard.giving().unwrap().parcels().iter().filter(|it| it.number >= imported).cloned() {
            let import = || receiver.apply(self.now, Step::Import { handoff, parcel }.into()).unwrap();
            self.watches.time(if seals { "activate" } else { "import" }, import);
        }
    }
}

fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux's /proc");
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
}
