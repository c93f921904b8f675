//! Measures one shard on one core: `cargo run --release -p ledger --example measure [ACCOUNTS]`. Linux only.

use std::time::{Duration, Instant};

use ledger::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// As in a node. The system's allocator adds 40 ns an account to a copy of a shard that has been used.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEPTH: u8 = 14;
const SECRET: HashSecret = HashSecret::new(1);
const NOW: Timestamp = Timestamp(1_800_000_000_000);
const TRANSFERS: u64 = 2_000_000;

/// The total and the longest of many calls.
#[derive(Default)]
struct Watch {
    total: Duration,
    longest: Duration,
}

impl Watch {
    fn time<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = call();
        let took = start.elapsed();
        (self.total, self.longest) = (self.total + took, self.longest.max(took));
        result
    }

    fn report(self, what: &str, count: u64) {
        let each = self.total.as_nanos() / u128::from(count);
        println!("{what:<34} {each:>6} ns each, {:>9.2?} in all, longest call {:.0?}", self.total, self.longest);
    }
}

fn main() {
    let accounts = std::env::args().nth(1).map_or(10_000_000, |text| text.parse().expect("a number of accounts"));
    let currency: Currency = "PNY".parse().unwrap();
    let id = |number: u64| AccountId::from(u128::from(number));
    let mut rng = SmallRng::seed_from_u64(1);
    let mut shard = Shard::root(GroupId(1), DEPTH, SECRET);
    shard.apply(NOW, Command::Issue { currency, supply: Amount::MAX }).unwrap();

    run(&mut shard, "open", accounts, |number| Command::Open { account: id(number), currency });
    snapshot(&mut shard, "new");
    let mut pay = |from, to, amount: u64| {
        let transfer =
            Transfer { id: TransferId::new(NOW, rng.random()), from, to, amount: amount.try_into().unwrap() };
        Command::Pay { transfer, payee: Payee::Unchecked, absence: Absence::default() }
    };
    let funded = TRANSFERS.min(accounts);
    run(&mut shard, "pay from one account", funded, |number| pay(AccountId::reserve(currency), id(number), 1 << 24));
    run(&mut shard, "pay between two accounts", TRANSFERS, |number| pay(id(number % 2), id(1 - number % 2), 1));
    let scattered = |number: u64, limit| id(id(number).key().0 % limit);
    run(&mut shard, "pay between any accounts", TRANSFERS, |n| pay(scattered(n, funded), scattered(!n, accounts), 1));
    let mut pay_unheld = |n| pay(scattered(n, funded / 2), scattered(!n, accounts), 1);
    run(&mut shard, "pay, where nobody holds", TRANSFERS, &mut pay_unheld);
    run(&mut shard, "hold", funded / 2, |number| hold(id(funded / 2 + number)));
    run(&mut shard, "pay, where others hold", TRANSFERS, &mut pay_unheld);
    expire(&mut shard, funded / 2);
    let mut cutting = Watch::default();
    cutting.time(|| shard.apply(NOW, Command::Cut(1)).unwrap());
    cutting.report("take a cut", 1);
    split(&mut shard);
    archive_and_forget(&mut shard);
    snapshot(&mut shard, "used");
}

fn hold(account: AccountId) -> Command {
    let (amount, expires_in) = (1.try_into().unwrap(), Lifetime::MAX);
    let instruction = Box::new(Hold { id: TransferId::new(NOW, 0), account, amount, expires_in }.into());
    Command::PayWith { instruction, payee: Payee::Unchecked, absence: Absence::default(), findings: Box::default() }
}

fn expire(shard: &mut Shard, holds: u64) {
    let (mut watch, end) = (Watch::default(), Lifetime::MAX.end(NOW));
    while shard.with_expired_holds(end).next().is_some() {
        watch.time(|| {
            shard.apply(end, Command::ExpireHolds(shard.with_expired_holds(end).take(1024).collect())).unwrap()
        });
    }
    watch.report("expire a hold", holds);
}

/// Leaves the accounts as a busy day does: each names a file of the archive, and each payer has a floor.
fn archive_and_forget(shard: &mut Shard) {
    let (mut collecting, mut rng) = (Collecting::default(), SmallRng::seed_from_u64(2));
    while shard.unarchived() > 0 {
        while collecting.step(shard, 4096) && collecting.rows < 1 << 18 {}
        let (file, next) = (FileId(rng.random()), collecting.successor(shard));
        for step in std::mem::replace(&mut collecting, next).steps {
            shard.apply(NOW, Command::Archived(file, step)).unwrap();
        }
    }
    let mut forgetting = Forgetting::new(shard, Duration::ZERO, 0);
    while let Some(spans) = forgetting.step(shard, NOW.plus(Duration::from_secs(1)), 4096) {
        shard.apply(NOW, Command::Forget(spans)).unwrap();
    }
    assert_eq!(shard.records(), 0);
}

fn run(shard: &mut Shard, what: &str, count: u64, mut command: impl FnMut(u64) -> Command) {
    let (mut watch, before) = (Watch::default(), resident_bytes());
    for first in (0..count).step_by(100) {
        let commands: Vec<_> = (first..count.min(first + 100)).map(&mut command).collect();
        watch.time(|| shard.apply_all(NOW, commands, |result| _ = result.unwrap()));
    }
    watch.report(&format!("{what}, {} B", resident_bytes().saturating_sub(before) / count), count);
}

fn snapshot(shard: &mut Shard, kind: &str) {
    let (mut cutting, mut restoring, mut bytes) = (Watch::default(), Watch::default(), 0);
    let (copy, mut restore) = (shard.start_copy(), Restore::new(DEPTH, SECRET));
    let restored = loop {
        let slice = cutting.time(|| shard.next_slice(copy, 4096));
        bytes += slice.contents.len() as u64;
        if let Some(restored) = restoring.time(|| restore.absorb(&slice.contents).unwrap()) {
            break restored;
        }
    };
    cutting.report(&format!("copy a {kind} account out, {} B", bytes / shard.accounts()), shard.accounts());
    restoring.report(&format!("copy a {kind} account in"), shard.accounts());
    // Freed memory would be used again, and hide what the transfers take.
    std::mem::forget(restored);
}

fn split(giver: &mut Shard) {
    let handoff = Handoff { giver: giver.marker().unwrap(), receiver: Receiver::New(GroupId(2)) };
    let mut receiver = Shard::waiting(handoff, DEPTH, SECRET);
    let [mut packing, mut importing, mut sealing, mut activating, mut discarding, mut sweeping] = Default::default();
    let step = |watch: &mut Watch, shard: &mut Shard, step: Step| watch.time(|| shard.apply(NOW, step.into()));
    let import =
        |giver: &Shard| Step::Import { handoff, parcel: giver.giving().unwrap().parcels().back().unwrap().clone() };

    step(&mut packing, giver, Step::Begin { handoff, address: Default::default() }).unwrap();
    let mut parcels = 0;
    while !giver.giving().unwrap().is_packed() {
        step(&mut packing, giver, Step::Pack { handoff, imported: parcels, records: 4096 }).unwrap();
        step(&mut importing, &mut receiver, import(giver)).unwrap();
        parcels += 1;
    }
    step(&mut sealing, giver, Step::Seal(handoff)).unwrap();
    step(&mut activating, &mut receiver, import(giver)).unwrap();
    step(&mut discarding, giver, Step::Discard(receiver.marker().unwrap())).unwrap();
    while Watch::time(&mut sweeping, || giver.sweep()) {}

    let records = parcels * 4096;
    packing.report("split: pack a record", records);
    importing.report("split: import a record", records);
    sealing.report("split: seal", 1);
    activating.report("split: activate", 1);
    discarding.report("split: discard", 1);
    sweeping.report("split: sweep a record", records);
}

fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux's /proc");
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
}
