mod periods;
mod rounds;

use std::time::Duration;

use ledger::*;

use crate::support::*;

const WINDOW: Duration = Duration::from_secs(60);

fn file(number: u64) -> FileId {
    FileId(number.try_into().unwrap())
}

fn collect(shard: &Shard) -> Collecting {
    let mut collecting = Collecting::default();
    while collecting.step(shard, 3) {}
    collecting
}

fn archive(shard: &mut Shard, number: u64) -> Contents {
    let Collecting { contents, steps, .. } = collect(shard);
    steps.into_iter().for_each(|step| _ = shard.run(Command::Archived(file(number), step)));
    contents
}

fn forget(shard: &mut Shard, now: Timestamp, limit: u64) {
    let mut forgetting = Forgetting::new(shard, WINDOW, limit);
    while let Some(spans) = forgetting.step(shard, now, 3) {
        shard.run(Command::Forget(spans)).unwrap();
    }
}

fn forget_all(shard: &mut Shard) {
    forget(shard, NOW, 0);
}

fn start(shard: &Shard, query: Query) -> Search {
    let Ok(Ok(Progress::Unfinished(search))) = shard.search(query, Absence::default()) else {
        panic!("it needs no file")
    };
    search
}

/// What the search wants next. The files are numbered from 1.
fn read(files: &[Contents], search: &Search) -> Vec<Excerpt> {
    search.wants().into_iter().map(|(file, wanted)| files[file.0.get() as usize - 1].excerpt(wanted)).collect()
}

/// Runs a search to its end, and counts its reads.
pub fn search(shard: &Shard, files: &[Contents], query: Query, known: Absence) -> (Progress, u32) {
    let (mut progress, mut reads) = (shard.search(query, known).unwrap().unwrap(), 0);
    while let Progress::Unfinished(search) = progress {
        let excerpts = read(files, &search);
        reads += excerpts.len() as u32;
        progress = search.absorb(excerpts).unwrap();
    }
    (progress, reads)
}

fn find(shard: &Shard, files: &[Contents], query: Query) -> (QueryResult, u32) {
    match search(shard, files, query, Absence::default()) {
        (Progress::Found(result), reads) => (result, reads),
        (_, reads) => (QueryResult::Outcome(None), reads),
    }
}

/// The proof that the transfer's id is unused, or None if it has been used; and the number of reads.
fn prove(shard: &Shard, files: &[Contents], transfer: Transfer, known: Absence) -> (Option<Absence>, u32) {
    match search(shard, files, Query::Outcome { payer: transfer.from, id: transfer.id }, known) {
        (Progress::Absent(unused), reads) => (Some(unused.absence()), reads),
        (_, reads) => (None, reads),
    }
}

/// Whether it was a replay.
fn pay_late(shard: &mut Shard, transfer: Transfer, absence: Absence) -> Result<bool, Refusal> {
    match shard.run(Command::pay(transfer, Payee::Holds(pny()), absence))? {
        Applied::Paid { outcome: Outcome::Committed { .. }, replayed } => Ok(replayed),
        other => panic!("{other:?}"),
    }
}

/// Archives all that the shard holds in one more file, and forgets it.
pub fn retire(shard: &mut Shard, files: &mut Vec<Contents>) {
    files.push(archive(shard, files.len() as u64 + 1));
    forget_all(shard);
}

pub fn page(shard: &Shard, files: &[Contents], account: AccountId, from: Option<Bookmark>) -> (Page, u32) {
    match find(shard, files, Query::Statement { account, period: Period::ALL, limit: 20, from }) {
        (QueryResult::Statement(Some(page)), reads) => (page, reads),
        other => panic!("{other:?}"),
    }
}

#[test]
fn nothing_is_forgotten_before_it_is_archived() {
    let mut shard = funded(&[under("", 0)]);
    forget_all(&mut shard);
    collect(&shard).steps.into_iter().for_each(|step| _ = shard.run(Command::Forget(step.spans)));
    assert_eq!((shard.records(), shard.unarchived()), (3, 3));
}

#[test]
fn archived_records_go_after_the_window_or_when_there_are_too_many() {
    let (a, b) = (under("0", 0), under("1", 0));
    let mut shard = funded(&[a, b]);
    (0..100).for_each(|id| _ = [shard.pay(transfer(id, a, b, 1)), shard.pay(transfer(id, b, a, 1))]);
    archive(&mut shard, 1);
    forget(&mut shard, NOW.plus(WINDOW), 1000);
    assert_eq!((shard.records(), shard.unarchived()), (405, 0));

    forget(&mut shard, NOW, 200);
    assert!((197..=200).contains(&shard.records()));
    assert_eq!(shard.pay(transfer(0, a, b, 1)), Err(Refusal::Forgotten));
    assert!(matches!(shard.pay(transfer(99, a, b, 1)), Ok((_, true))));

    forget(&mut shard, NOW.minus(2 * WINDOW), 1000);
    assert_eq!(shard.records(), 0, "records from a clock that ran ahead are not kept for ever");
}

#[test]
fn a_floor_is_its_payers_own_and_moves_with_it() {
    let (a, b) = (under("1", 0), under("1", 1));
    let mut low = funded(&[a, b]);
    low.pay(transfer(0, a, b, 1)).unwrap();
    low.pay(transfer(50, a, b, 1)).unwrap();
    archive(&mut low, 1);
    forget_all(&mut low);
    let mut high = split(&mut low, 2);
    assert_eq!([49, 50].map(|id| high.pay(transfer(id, a, b, 1))), [Err(Refusal::Forgotten); 2]);
    assert!(high.pay(transfer(51, a, b, 1)).is_ok() && high.pay(transfer(1, b, a, 1)).is_ok());
}

#[test]
fn an_id_from_a_wrong_clock_is_kept_apart_through_a_split_and_a_merge() {
    const YEAR: u64 = 365 * 86_400_000;
    let (rider, gate, ghost) = (under("1111", 0), under("1111", 1), under("1111", 2));
    let mut low = funded(&[rider, gate]);
    let early = [transfer(YEAR, rider, gate, 1), transfer(YEAR, ghost, gate, 1)];
    for transfer in early {
        low.pay(transfer).unwrap();
    }
    archive(&mut low, 1);
    forget_all(&mut low);
    low.run(Command::Open { account: ghost, currency: pny() }).unwrap();

    let check = |shard: &mut Shard, id| {
        for transfer in early {
            assert!(shard.needs_look_up(transfer.from, transfer.id, Absence::default()));
        }
        for payer in [rider, ghost] {
            assert!(matches!(shard.pay(transfer(id, payer, gate, 1)), Ok((_, false))));
        }
    };
    let mut high = split(&mut low, 2);
    check(&mut high, 100);
    merge(high, &mut low);
    check(&mut low, 101);
}

#[test]
fn a_late_id_is_applied_once_however_long_its_duplicate_keeps_its_proof() {
    let (a, b) = (under("1", 0), under("1", 1));
    let (mut low, mut files, late) = (funded(&[a, b]), Vec::new(), transfer(5, a, b, 10));
    [1, 9].into_iter().for_each(|id| _ = low.pay(transfer(id, a, b, 1)));
    retire(&mut low, &mut files);
    assert_eq!(low.pay(late), Err(Refusal::Forgotten));
    let absence = prove(&low, &files, late, Absence::default()).0.unwrap();

    let mut high = split(&mut low, 2);
    assert_eq!([(); 2].map(|()| pay_late(&mut high, late, absence)), [Ok(false), Ok(true)]);
    retire(&mut high, &mut files);
    assert_eq!(pay_late(&mut high, late, absence), Err(Refusal::Forgotten));
    merge(high, &mut low);
    assert_eq!(pay_late(&mut low, late, absence), Err(Refusal::Forgotten));
    assert_eq!((prove(&low, &files, late, absence), low.balance(a)), ((None, 1), 88));
}

#[test]
fn a_stream_of_late_ids_cannot_starve_a_slow_look_up() {
    let (a, b) = (under("1", 0), under("1", 1));
    let (mut shard, mut files, slow) = (funded(&[a, b]), Vec::new(), transfer(500, a, b, 1));
    [0, 1000].into_iter().for_each(|id| _ = shard.pay(transfer(id, a, b, 1)));
    retire(&mut shard, &mut files);
    // Each round leaves a file whose dates span that of the slow id, so none can be passed over.
    let stream = |shard: &mut Shard, files: &mut Vec<Contents>, round: u64| {
        for late in [1 + round, 999 - round].map(|id| transfer(id, a, b, 1)) {
            let absence = prove(shard, files, late, Absence::default()).0.unwrap();
            assert_eq!(pay_late(shard, late, absence), Ok(false));
        }
    };
    for round in 0..30 {
        stream(&mut shard, &mut files, round);
        retire(&mut shard, &mut files);
    }

    // Forgetting what was remembered when the look-up began does not outdate it.
    stream(&mut shard, &mut files, 30);
    let (absence, reads) = prove(&shard, &files, slow, Absence::default());
    retire(&mut shard, &mut files);
    assert!(reads >= 30 && shard.is_new(a, slow.id, absence.unwrap()), "{reads}");

    // Forgetting what came later does, but then only that is read.
    stream(&mut shard, &mut files, 31);
    retire(&mut shard, &mut files);
    assert_eq!(pay_late(&mut shard, slow, absence.unwrap()), Err(Refusal::Forgotten));
    let (absence, reads) = prove(&shard, &files, slow, absence.unwrap());
    assert_eq!((reads, pay_late(&mut shard, slow, absence.unwrap())), (1, Ok(false)));
}

#[test]
fn no_damage_to_a_parcel_hides_a_used_id() {
    let (a, b) = (under("1", 0), under("0", 0));
    let (mut low, mut files, paid) = (funded(&[a, b]), Vec::new(), transfer(1, a, b, 1));
    low.pay(paid).unwrap();
    retire(&mut low, &mut files);
    let (handoff, _) = begin_split(&mut low, 2);
    let opening = low.pack(u32::MAX);
    low.step(Step::Seal(handoff)).unwrap();
    for bit in 0..opening.contents.len() * 8 {
        let (mut high, mut parcels, mut contents) =
            (Shard::waiting(handoff, DEPTH, SECRET), low.parcels(), opening.contents.to_vec());
        contents[bit / 8] ^= 1 << (bit % 8);
        parcels[0].contents = contents.into();
        if high.import(handoff, parcels) == Ok(Applied::Done) {
            assert_eq!(prove(&high, &files, paid, Absence::default()).0, None, "bit {bit}");
        }
    }
}

#[test]
fn a_payer_that_did_not_exist_keeps_its_rejection_whenever_it_is_opened() {
    let (payee, early, late) = (under("0", 0), under("10", 0), under("11", 0));
    let mut shard = funded(&[payee]);
    [early, late].into_iter().for_each(|payer| _ = shard.pay(transfer(5, payer, payee, 1)));
    shard.run(Command::Open { account: early, currency: pny() }).unwrap();
    let files = [archive(&mut shard, 1)];
    forget_all(&mut shard);
    assert_eq!(shard.pay(transfer(5, late, payee, 1)), Err(Refusal::Forgotten));
    shard.run(Command::Open { account: late, currency: pny() }).unwrap();
    for payer in [early, late] {
        let retry = transfer(5, payer, payee, 1);
        assert_eq!(shard.pay(retry), Err(Refusal::Forgotten));
        let (found, _) = find(&shard, &files, Query::Outcome { payer, id: retry.id });
        let QueryResult::Outcome(Some(first)) = found else { panic!("it is in the file") };
        assert_eq!(first.answer(&retry, Terms::NONE), (Outcome::Rejected(Rejection::UnknownPayer), true));
    }
}

#[test]
fn a_file_without_what_its_link_promised_is_an_error_and_not_an_answer() {
    let (a, b) = (under("", 0), under("", 1));
    let mut shard = funded(&[a, b]);
    let mut last = Contents::default();
    for number in 1..10 {
        (0..2).for_each(|half| _ = shard.pay(transfer(2 * number + half, a, b, 1)));
        last = archive(&mut shard, number);
    }
    forget_all(&mut shard);
    let fails = |query, contents: &Contents| {
        let search = start(&shard, query);
        let excerpts = search.wants().into_iter().map(|(_, wanted)| contents.excerpt(wanted)).collect();
        search.absorb(excerpts).is_err()
    };
    let outcome = Query::Outcome { payer: a, id: transfer(5, a, b, 1).id };
    let statement = Query::Statement { account: a, period: Period::ALL, limit: 20, from: None };
    assert!(!fails(outcome, &last) && !fails(statement, &last));
    assert!(fails(outcome, &Contents::default()) && fails(statement, &Contents::default()));
    last.pieces.iter_mut().for_each(|rows| rows.retain(|row| row.record.transfer.id != transfer(19, a, b, 1).id));
    assert!(fails(statement, &last));
}

#[test]
fn rejections_cost_a_page_nothing() {
    let (a, b) = (under("", 0), under("", 1));
    let mut shard = funded(&[a, b]);
    let mut files = vec![archive(&mut shard, 1)];
    for number in 2..100 {
        shard.pay(transfer(number, a, b, 500)).unwrap();
        files.push(archive(&mut shard, number));
    }
    forget_all(&mut shard);
    let (page, reads) = page(&shard, &files, a, None);
    assert_eq!((page.entries.len(), page.next, reads), (1, None, 1));
}

#[test]
fn reads_grow_with_the_logarithm_of_the_ledgers_age() {
    const FILES: u64 = 5000;
    const DEPTH: u32 = FILES.ilog(8);
    let (a, b) = (under("", 0), under("", 1));
    let mut shard = funded(&[a, b]);
    let (mut files, mut early_cursor) = (Vec::new(), None);
    for number in 1..=FILES {
        for (id, from, to) in
            [(10 * number, a, b), (10 * number + 2, a, b), (10 * number, b, a), (10 * number + 2, b, a)]
        {
            shard.pay(transfer(id, from, to, 1)).unwrap();
        }
        files.push(archive(&mut shard, number));
        if number == 30 {
            early_cursor = page(&shard, &files, a, None).0.next;
        }
    }
    forget_all(&mut shard);

    for id in 1..10 * FILES {
        let (found, reads) = find(&shard, &files, Query::Outcome { payer: a, id: transfer(id, a, b, 1).id });
        assert_eq!(found != QueryResult::Outcome(None), id >= 10 && [0, 2].contains(&(id % 10)), "{id}");
        assert!(reads <= DEPTH + 1, "{reads}");
    }
    let (page, reads) = page(&shard, &files, a, early_cursor);
    assert_eq!(
        Vec::from_iter(page.entries.iter().map(|it| it.entry().unwrap().sequence)),
        Vec::from_iter((82..=101).rev())
    );
    assert!(reads <= DEPTH + 6, "{reads}");
}
