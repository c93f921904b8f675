use std::time::Duration;

use ledger::*;

use crate::support::*;

const WINDOW: Duration = Duration::from_secs(60);

fn file(number: u64) -> FileId {
    FileId(number.try_into().unwrap())
}

fn gather(shard: &Shard) -> Gathering {
    let mut gathering = Gathering::default();
    while gathering.step(shard, 3) {}
    gathering
}

/// Gives the file's rows.
fn archive(shard: &mut Shard, number: u64) -> Vec<Row> {
    let Gathering { rows, steps, .. } = gather(shard);
    steps.into_iter().for_each(|spans| _ = shard.run(Command::Archived { file: file(number), spans }));
    rows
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

fn start(shard: &Shard, question: Question) -> Search {
    let Ok(Ok(Progress::Unfinished(search))) = shard.search(question) else { panic!("it needs no file") };
    search
}

#[test]
fn nothing_is_forgotten_before_it_is_archived() {
    let mut shard = funded(&[under("", 0)]);
    forget_all(&mut shard);
    gather(&shard).steps.into_iter().for_each(|spans| _ = shard.run(Command::Forget(spans)));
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
    low.pay(transfer(50, a, b, 1)).unwrap();
    archive(&mut low, 1);
    forget_all(&mut low);
    let mut high = split(&mut low, 2);
    assert_eq!([49, 50].map(|id| high.pay(transfer(id, a, b, 1))), [Err(Refusal::Forgotten); 2]);
    assert!(high.pay(transfer(51, a, b, 1)).is_ok() && high.pay(transfer(1, b, a, 1)).is_ok());
}

#[test]
fn a_payer_that_did_not_exist_keeps_its_rejection_whenever_it_is_opened() {
    let (payee, early, late) = (under("0", 0), under("10", 0), under("11", 0));
    let mut shard = funded(&[payee]);
    [early, late].into_iter().for_each(|payer| _ = shard.pay(transfer(5, payer, payee, 1)));
    shard.run(Command::Open { account: early, currency: pny() }).unwrap();
    let rows = archive(&mut shard, 1);
    forget_all(&mut shard);
    assert_eq!(shard.pay(transfer(5, late, payee, 1)), Err(Refusal::Forgotten));
    shard.run(Command::Open { account: late, currency: pny() }).unwrap();
    for payer in [early, late] {
        let retry = transfer(5, payer, payee, 1);
        assert_eq!(shard.pay(retry), Err(Refusal::Forgotten));
        let found = start(&shard, Question::Outcome { payer, id: retry.id }).absorb(rows.clone());
        let Ok(Progress::Found(Finding::Outcome(Some(first)))) = found else { panic!("it is in the file") };
        assert_eq!(first.answer(&retry), (Outcome::Rejected(Rejection::UnknownPayer), true));
    }
}

#[test]
fn a_file_without_the_promised_rows_is_an_error_and_not_an_answer() {
    let (a, b) = (under("", 0), under("", 1));
    let mut shard = funded(&[a, b]);
    shard.pay(transfer(5, a, b, 1)).unwrap();
    let mut rows = archive(&mut shard, 1);
    forget_all(&mut shard);
    assert!(start(&shard, Question::Outcome { payer: a, id: transfer(5, a, b, 1).id }).absorb(Vec::new()).is_err());
    rows.retain(|row| row.record.signed_amount() > 0);
    assert!(start(&shard, Question::Statement { account: a, limit: 20, from: None }).absorb(rows).is_err());
}

#[test]
fn a_page_stops_short_rather_than_read_through_years_of_rejections() {
    let (a, b) = (under("", 0), under("", 1));
    let mut shard = funded(&[a, b]);
    let mut files = vec![archive(&mut shard, 1)];
    for number in 2..100 {
        shard.pay(transfer(number, a, b, 500)).unwrap();
        files.push(archive(&mut shard, number));
    }
    forget_all(&mut shard);
    let (mut search, mut reads) = (start(&shard, Question::Statement { account: a, limit: 20, from: None }), 1);
    let page = loop {
        let rows = files[search.wants().0.0.get() as usize - 1].clone();
        match search.absorb(rows).unwrap() {
            Progress::Unfinished(further) => (search, reads) = (further, reads + 1),
            Progress::Found(Finding::Statement(page)) => break page.unwrap(),
            Progress::Found(other) => panic!("{other:?}"),
        }
    };
    assert_eq!((reads, page.entries.len()), (36, 0));
    let next = start(&shard, Question::Statement { account: a, limit: 20, from: page.next });
    assert_eq!(next.wants().0, file(99 - 36));
}
