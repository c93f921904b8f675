//! Measures the merge of a shard whose one payer pays other shards' accounts all the while, on one core.
//!
//! `cargo run --release -p ledger --example busy_payer -- [RECORDS] [PAYMENTS_A_PARCEL]`

use std::time::{Duration, Instant};

use ledger::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEPTH: u8 = 14;
const SECRET: HashSecret = HashSecret::new(1);
const NOW: Timestamp = Timestamp(1_800_000_000_000);
const ENTRY: u64 = 500;
const STEP: u32 = 81_920;

struct Payer {
    shard: Shard,
    account: AccountId,
    payees: Vec<AccountId>,
    paid: u64,
}

impl Payer {
    /// Each entry's receipts are acknowledged by the next.
    fn pay(&mut self, payments: u64) {
        for _ in 0..payments / ENTRY {
            let numbers = self.paid..self.paid + ENTRY;
            let mut commands = Vec::from_iter(numbers.clone().map(|number| {
                let (id, to) = (TransferId::new(NOW, number.into()), self.payees[number as usize % self.payees.len()]);
                let transfer = Transfer { id, from: self.account, to, amount: Amount::MIN };
                Command::pay(transfer, Payee::Holds(currency()), Absence::default())
            }));
            let stream = Stream(self.shard.served().unwrap().first());
            commands
                .push(Command::Acknowledge { stream, numbers: (self.paid.saturating_sub(ENTRY)..self.paid).collect() });
            self.shard.apply_all(NOW, commands, |result| _ = result.unwrap());
            self.paid = numbers.end;
        }
    }
}

fn currency() -> Currency {
    "PNY".parse().unwrap()
}

fn step(shard: &mut Shard, step: Step) {
    shard.apply(NOW, step.into()).unwrap();
}

/// Gives how long the giver took to pack, and the receiver to import, and how many bytes that was.
fn carry(giver: &mut Shard, receiver: &mut Shard, handoff: Handoff, next: Step) -> (Duration, Duration, usize) {
    let (first, began) = (giver.giving().unwrap().next_parcel(), Instant::now());
    step(giver, next);
    let (packing, began) = (began.elapsed(), Instant::now());
    let parcels = || giver.giving().unwrap().parcels().iter().filter(|parcel| parcel.number >= first);
    parcels().for_each(|parcel| step(receiver, Step::Import { handoff, parcel: parcel.clone() }));
    (packing, began.elapsed(), parcels().map(|parcel| parcel.contents.len()).sum())
}

fn main() {
    let argument = |nth, usual| std::env::args().nth(nth).map_or(usual, |it| it.parse().unwrap());
    let (records, behind): (u64, u64) = (argument(1, 2_000_000), argument(2, 10_000));
    let under = |bits: &str| {
        let prefix: Prefix = bits.parse().unwrap();
        (1..).map(AccountId::from).filter(move |id| prefix.contains(id.key()))
    };
    let (account, mut lower) = (under("1").next().unwrap(), Shard::root(GroupId(1), DEPTH, SECRET));
    let (id, from) = (TransferId::new(NOW, 1), AccountId::reserve(currency()));
    let funding = Transfer { id, from, to: account, amount: Amount::MAX };
    let (issue, open) =
        (Command::Issue { currency: currency(), supply: Amount::MAX }, Command::Open { account, currency: currency() });
    let commands = vec![issue, open, Command::pay(funding, Payee::Unchecked, Absence::default())];
    lower.apply_all(NOW, commands, |result| _ = result.unwrap());

    let handoff = Handoff { giver: lower.marker().unwrap(), receiver: Receiver::New(GroupId(2)) };
    let mut shard = Shard::waiting(handoff, DEPTH, SECRET);
    step(&mut lower, Step::Begin { handoff, address: Default::default() });
    carry(&mut lower, &mut shard, handoff, Step::Pack { handoff, imported: 0, records: STEP });
    carry(&mut lower, &mut shard, handoff, Step::Seal(handoff));
    step(&mut lower, Step::Discard(shard.marker().unwrap()));

    let (mut payer, began) =
        (Payer { shard, account, payees: under("0").take(1000).collect(), paid: 0 }, Instant::now());
    payer.pay(records);
    println!("at rest, {} ns a payment", began.elapsed().as_nanos() / u128::from(records));

    let handoff =
        Handoff { giver: payer.shard.marker().unwrap(), receiver: Receiver::Sibling(lower.marker().unwrap()) };
    step(&mut payer.shard, Step::Begin { handoff, address: Default::default() });
    step(&mut lower, Step::Expect(handoff));
    for phase in ["walk", "rounds"] {
        let (mut times, mut bytes, mut steps) = ([Duration::ZERO; 3], 0, 0);
        while if phase == "walk" { !payer.shard.giving().unwrap().is_packed() } else { steps < 100 } {
            let began = Instant::now();
            payer.pay(behind);
            times[0] += began.elapsed();
            let imported = payer.shard.giving().unwrap().next_parcel();
            let took =
                carry(&mut payer.shard, &mut lower, handoff, Step::PackTersely { handoff, imported, records: STEP });
            (times[1], times[2], bytes, steps) = (times[1] + took.0, times[2] + took.1, bytes + took.2, steps + 1);
        }
        let [pay, pack, import] = times.map(|it| it / steps);
        let size = bytes / steps as usize / 1000;
        println!(
            "{phase}: {steps} steps of {size} kB; paying took {pay:.1?}, packing {pack:.1?}, importing {import:.1?}"
        );
    }
}
