//! Fills a shard with each thing that a caller can make it hold, and compares what the shard counts with what the allocator has
//! given it, with its snapshot, and with its parcels.
#![expect(unsafe_code, reason = "an allocator is unsafe")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

use ledger::*;

use crate::{history::retire, holds::key, pockets::make, support::*};

const ACCOUNTS: u64 = 3000;
/// What a node allows for each record, in bytes.
const RECORD_BYTES: u64 = 90;

thread_local!(static ALLOCATED: Cell<i64> = const { Cell::new(0) });

/// Adds up each thread's blocks, in the sizes that the node's allocator would round them to.
struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn rounded(layout: Layout) -> i64 {
    layout.size().next_multiple_of((layout.size().next_power_of_two() / 8).max(16)) as i64
}

// SAFETY: it passes each call on.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.set(ALLOCATED.get() + rounded(layout));
        // SAFETY: the caller's promises hold for this call too.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        ALLOCATED.set(ALLOCATED.get() - rounded(layout));
        // SAFETY: likewise.
        unsafe { System.dealloc(block, layout) }
    }
}

fn freed_with(shard: Shard) -> u64 {
    let before = ALLOCATED.get();
    drop(shard);
    (before - ALLOCATED.get()) as u64
}

/// It serves the 0-half, so a payment to the other leaves a receipt.
fn lower_half() -> Shard {
    let mut shard = funded(&[]);
    split(&mut shard, 2);
    shard
}

fn timeline() -> TimelineId {
    TimelineId(1.try_into().unwrap())
}

fn pay(instruction: Instruction) -> Command {
    let start = HoldStart { moment: Moment { timeline: timeline(), count: 0 }, date: NOW };
    let (terms, payee) = (&instruction.terms, Payee::Holds(pny()));
    let findings = Findings { fee_payees: vec![payee; terms.fees.len()], ..Findings::default() };
    let (hold_start, keeps_breakdown) = (terms.opens_hold().map(|_| start), !terms.fees.is_empty());
    let manner = Manner { hold_start, keeps_breakdown, ..Manner::default() };
    Command::pay_with(instruction, payee, Absence::default(), findings, manner)
}

fn pay_away(id: u64, from: AccountId, terms: Terms) -> Command {
    pay(Instruction { transfer: transfer(id, from, under("1", 0), 1), terms })
}

fn pay_here(id: u64, from: AccountId, terms: Terms) -> Command {
    pay(Instruction { transfer: transfer(id, from, till(), 1), terms })
}

/// It has money for everybody.
fn till() -> AccountId {
    (u128::from(u32::MAX)..).map(AccountId::from).find(|id| !Prefix::of(id.key(), 1).is_upper()).unwrap()
}

fn hold(id: u64, account: AccountId, pockets: usize) -> Command {
    let amount = (1 + pockets as u64).try_into().unwrap();
    let draw = (0..pockets).map(|n| format!("p{n}").parse().unwrap()).chain([PocketName::MAIN]);
    let options = HoldOptions { draw: draw.filter(|_| pockets > 0).collect(), ..HoldOptions::default() };
    pay(Hold { id: key(id), account, amount, expires_in: Lifetime::MAX }.with(options))
}

fn capped(id: u64, account: AccountId) -> Command {
    let cap = Cap { name: format!("{id:032}").parse().unwrap(), period: 1, max: Amount::MAX };
    pay_here(id, account, Terms::default().with(Rules { cap: Some(cap), ..Rules::default() }))
}

fn labelled(account: AccountId, count: usize, bytes: usize) -> Command {
    let labels = Labels::new((0..count).map(|n| Label::new(&format!("note{n}"), &"v".repeat(bytes)).unwrap())).unwrap();
    Command::SetLabels(SetLabels { account, labels, version: 0, nonce: u64::MAX }.into())
}

fn holds_on_pockets(account: AccountId) -> Vec<Command> {
    let grant = |n: u64| {
        let terms = Terms::default().with_extras(Extras { into: format!("p{n}").parse().ok(), ..Extras::default() });
        let id = TransferId::new(NOW, u128::from(account) << 8 | u128::from(n + 1));
        [
            make(account, &format!("p{n}")),
            pay(Instruction { transfer: Transfer { id, ..transfer(0, till(), account, 1) }, terms }),
        ]
    };
    (0..7).flat_map(grant).chain([hold(1, account, 7)]).collect()
}

/// A name, the first id, and the commands for each account once it is open and has money.
type Filling = (&'static str, u128, fn(AccountId) -> Vec<Command>);

fn fillings() -> Vec<Filling> {
    fn reference() -> Terms {
        Terms { reference: "r".repeat(64).parse().ok(), ..Terms::default() }
    }
    fn fees() -> Terms {
        Terms { fees: vec![Fee { to: under("1", 1), amount: Amount::MIN }; Terms::MAX_FEES], ..reference() }
    }
    vec![
        ("accounts", 1, |_| Vec::new()),
        ("long ids", 1 << 127, |_| Vec::new()),
        ("a hold", 1, |it| vec![hold(1, it, 0)]),
        ("all holds", 1, |it| (1..=8).map(|id| hold(id, it, 0)).collect()),
        ("a cap", 1, |it| vec![capped(1, it)]),
        ("all caps", 1, |it| (1..=16).map(|id| capped(id, it)).collect()),
        ("a pocket", 1, |it| vec![make(it, "a")]),
        ("a hold on pockets", 1, holds_on_pockets),
        ("a freeze", 1, |account| {
            vec![Command::SetFrozen(SetFrozen { account, frozen: true, version: 0, nonce: u64::MAX })]
        }),
        ("a closing", 1, |account| vec![pay(Closing { id: key(1), account, sweep_to: till() }.into())]),
        ("no labels", 1, |it| vec![labelled(it, 0, 0)]),
        ("short labels", 1, |it| vec![labelled(it, 4, 4)]),
        ("all labels", 1, |it| vec![labelled(it, 8, 128)]),
        ("receipts", 1, |it| (1..=8).map(|id| pay_away(id, it, Terms::default())).collect()),
        ("receipts with references", 1, |it| (1..=4).map(|id| pay_away(id, it, reference())).collect()),
        ("receipts with fees", 1, |it| vec![pay_away(1, it, fees())]),
    ]
}

/// It also checks that no command adds more than its cost.
fn filled((name, first, commands): Filling) -> Shard {
    let mut shard = lower_half();
    let anchor = Timeline { id: timeline(), anchor: Anchor::default(), earlier: None };
    shard.run(Command::Time(TimeStep::Anchor(prefix("0"), anchor).into())).unwrap();
    shard.run(Command::Open { account: till(), currency: pny() }).unwrap();
    let (stream, amount) = (Stream(Key(1 << 63)), Amount::MAX);
    let gift = Receipt { number: 1, transfer: key(0), from: under("1", 0), to: till(), amount, currency: pny() };
    let (receipts, terms) = (vec![gift], Default::default());
    shard
        .run(Command::Deliver(Delivery { stream, prefix: prefix("0"), after: 0, through: 1, receipts, terms }.into()))
        .unwrap();

    let scattered =
        |n: u128| if first > 1 { first | n.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835) } else { n };
    let accounts = (1..).map(|n| AccountId::from(scattered(n))).filter(|id| prefix("0").contains(id.key()));
    for (number, account) in (1..=ACCOUNTS).zip(accounts) {
        let funding = pay(transfer(number, till(), account, 100).into());
        for command in [Command::Open { account, currency: pny() }, funding].into_iter().chain(commands(account)) {
            let (cost, size, records, receipts) =
                (shard.cost(&command), shard.size(), shard.unarchived(), shard.weighed_receipts());
            let applied = shard.run(command).unwrap();
            assert!(!matches!(applied.outcome(), Some((Outcome::Rejected(_), _))), "{name}: {applied:?}");
            assert!(cost.lasts || shard.size() <= size, "{name} has added to the size at no cost");
            let added = (shard.unarchived() - records).max(shard.weighed_receipts() - receipts);
            assert!(added <= cost.records, "{name} has added {added} records, at a cost of {}", cost.records);
        }
    }
    shard
}

/// Each filling with its history, and once that has been forgotten.
fn all_filled() -> impl Iterator<Item = (String, Shard)> {
    fillings().into_iter().flat_map(|filling| {
        let (whole, mut retired) = (filled(filling), filled(filling));
        retire(&mut retired, &mut Vec::new());
        while retired.sweep() {}
        [(format!("{} and their history", filling.0), whole), (filling.0.into(), retired)]
    })
}

fn slices(shard: &mut Shard, records: u32) -> Vec<usize> {
    let copy = shard.start_copy();
    let first = shard.next_slice(copy, records);
    let all = std::iter::successors(Some(first), |it| (!it.last).then(|| shard.next_slice(copy, records)));
    all.map(|it| it.contents.len()).collect()
}

#[test]
fn a_shard_counts_the_memory_and_the_snapshot_that_it_takes() {
    let mut wrong = Vec::new();
    for (name, mut shard) in all_filled() {
        let counted = ACCOUNT_BYTES * shard.size() + RECORD_BYTES * (shard.records() + shard.weighed_receipts());
        let snapshot = slices(&mut shard, 1000).into_iter().sum::<usize>() as f64 / shard.copy_bytes() as f64;
        let memory = freed_with(shard) as f64 / counted as f64;
        if !(0.6..=1.1).contains(&memory) || !(0.1..=1.0).contains(&snapshot) {
            wrong.push(format!("{name}: {memory:.2}, {snapshot:.2}"));
        }
    }
    assert!(wrong.is_empty(), "these take so many times what is counted, in memory and in a snapshot: {wrong:?}");
}

#[test]
fn it_counts_each_buckets_sums_of_many_currencies() {
    let mut shard = Shard::root(GroupId(1), 6, SECRET);
    for id in 1..20_000u32 {
        let code = String::from_iter([1, 26, 676].map(|place| char::from(b'A' + (id % 1000 / place % 26) as u8)));
        shard.run(Command::Open { account: u128::from(id).into(), currency: code.parse().unwrap() }).unwrap();
    }
    retire(&mut shard, &mut Vec::new());
    while shard.sweep() {}
    let counted = ACCOUNT_BYTES * shard.size() + RECORD_BYTES * shard.records();
    let memory = freed_with(shard) as f64 / counted as f64;
    assert!((0.6..=1.1).contains(&memory), "{memory}");
}

#[test]
fn a_step_of_a_copy_is_about_as_long_whatever_the_shard_holds() {
    const RECORDS: u32 = 1000;
    for (name, mut shard) in all_filled() {
        let slice = slices(&mut shard, RECORDS).into_iter().max().unwrap();
        let (_, mut parcels) = (begin_split(&mut shard, 3), Vec::new());
        while !shard.giving().unwrap().is_packed() {
            parcels.push(shard.pack(shard.records_to_pack(RECORDS)).contents.len());
        }
        let longest = parcels.into_iter().fold(slice, usize::max);
        assert!(longest <= 256 * RECORDS as usize, "{name}: a step has {longest} bytes");
    }
}

/// The mean says nothing of one bucket into which a caller has crowded its largest accounts.
#[test]
fn no_parcel_can_outgrow_a_frame() {
    let mut shard = funded(&[till()]);
    shard.run(labelled(till(), 8, 128)).unwrap();
    (1..=ACCOUNTS).for_each(|id| _ = shard.run(Command::Open { account: u128::from(id).into(), currency: pny() }));
    let most = u64::from(shard.records_to_pack(u32::MAX)) * 8 * (Label::MAX_NAME_BYTES + Label::MAX_VALUE_BYTES) as u64;
    assert!(most <= 32 << 20, "a parcel may have {most} bytes");
}

#[test]
fn a_shard_takes_no_memory_for_the_buckets_of_others() {
    let mut shard = Shard::root(GroupId(1), 14, SECRET);
    (1..1000).for_each(|id| _ = shard.run(Command::Open { account: id.into(), currency: pny() }).unwrap());
    for group in 2..12 {
        let handoff = shard.begin(Receiver::New(GroupId(group))).unwrap();
        let mut receiver = Shard::waiting(handoff, 14, SECRET);
        finish(&mut shard, &mut receiver);
        shard.step(Step::Discard(receiver.marker().unwrap())).unwrap();
    }
    while shard.sweep() {}
    let bytes = freed_with(shard);
    assert!(bytes < 16 << 10, "a shard of 16 buckets takes {bytes} bytes");
}
