//! Statements between two times, and files that each hold one day.

use super::*;

const DAY: u64 = 86_400_000;

/// A shard, its archive, and the time of each of the rider's entries. The rider shares a bucket with a till.
struct Past {
    shard: Shard,
    files: Vec<Contents>,
    rider: AccountId,
    till: AccountId,
    times: Vec<Timestamp>,
    payments: u64,
}

impl Past {
    fn new() -> Past {
        let (rider, till) = (under("1111", 0), under("1111", 1));
        Past { shard: funded(&[rider, till]), files: Vec::new(), rider, till, times: vec![NOW], payments: 100 }
    }

    fn top_up(&mut self, payee: AccountId, at: Timestamp) {
        self.payments += 1;
        let transfer = transfer(self.payments, AccountId::reserve(pny()), payee, 1);
        self.shard.apply(at, Command::pay(transfer, Payee::Unchecked, Absence::default())).unwrap();
        self.times.extend((payee == self.rider).then_some(at));
    }

    /// A file for each of these times. The till is in all of them, and the rider in those that `rides` picks.
    fn live(&mut self, times: impl Iterator<Item = Timestamp>, rides: impl Fn(usize) -> bool) {
        for (number, at) in times.enumerate() {
            self.top_up(self.till, at);
            if rides(number) {
                self.top_up(self.rider, at);
            }
            while self.shard.unarchived() > 0 {
                retire(&mut self.shard, &mut self.files);
            }
        }
    }

    /// Checks the rider's statement, and gives the reads that each page took.
    fn check(&self, period: Period, limit: u16) -> Vec<u32> {
        let (mut listed, mut costs, mut from) = (Vec::new(), Vec::new(), None);
        loop {
            let query = Query::Statement { account: self.rider, period, limit, from };
            let (QueryResult::Statement(Some(page)), reads) = find(&self.shard, &self.files, query) else { panic!() };
            listed.extend(page.entries.iter().map(|record| (record.entry().unwrap().sequence, record.at)));
            costs.push(reads);
            let Some(next) = page.next else { break };
            from = Some(next);
        }
        listed.reverse();
        let wanted = (1..).zip(self.times.iter().copied()).filter(|&(_, at)| period.since <= at && at < period.until);
        assert_eq!(listed, Vec::from_iter(wanted), "{period:?}");
        costs
    }
}

/// The time of the nth file, at one every ten seconds.
fn slot(number: u64) -> Timestamp {
    Timestamp(NOW.0 + 10_000 * number)
}

fn slots(since: u64, until: u64) -> Period {
    Period { since: slot(since), until: slot(until) }
}

#[test]
fn a_page_of_any_period_takes_few_reads_however_the_rider_rode() {
    const FILES: u64 = 20_000;
    const DEPTH: u32 = FILES.ilog(8) + 1;
    let habits: [fn(usize) -> bool; 5] =
        [|_| true, |n| n % 7 == 0, |n| n % 500 == 0, |n| !(100..15_000).contains(&n), |n| n > 15_000];
    for rides in habits {
        let mut past = Past::new();
        past.live((0..FILES).map(slot), rides);
        let periods = (0..FILES).step_by(997).flat_map(|since| [1, 60, 8_640].map(|files| slots(since, since + files)));
        let most = periods.flat_map(|period| past.check(period, 20)).max().unwrap();
        println!("{} entries: at most {most} reads", past.times.len());
        assert!(most <= 21 + 3 * (64 + 8 * DEPTH), "{most} reads");
    }
}

#[test]
fn entries_are_found_at_their_own_times_whatever_the_clocks_did() {
    let mut past = Past::new();
    // A year ahead for a while, later an hour behind, and once a single entry from 1970.
    let skewed = |number| match number {
        300..320 => Timestamp(slot(number).0 + 365 * DAY),
        900..1000 => slot(number - 360),
        1200 => Timestamp(0),
        _ => slot(number),
    };
    past.live((0..2000).map(skewed), |number| number % 3 == 0);
    let next_year = Period { since: Timestamp(NOW.0 + 300 * DAY), ..Period::ALL };
    let odd = [next_year, Period { until: Timestamp(1), ..Period::ALL }, slots(0, 2000)];
    for period in (0..2000).step_by(53).map(|since| slots(since, since + 80)).chain(odd) {
        for limit in [1, 20, 1000] {
            let most = past.check(period, limit).into_iter().max().unwrap();
            assert!(most <= 300, "{most} reads");
        }
    }
}

#[test]
fn a_busy_accounts_later_entries_are_passed_over_a_few_thousand_at_a_time() {
    let mut past = Past::new();
    (1..=10_000).for_each(|number| past.top_up(past.rider, Timestamp(NOW.0 + number)));
    let early = Period { since: Timestamp(NOW.0 + 5), until: Timestamp(NOW.0 + 10) };
    assert_eq!(past.check(early, 20), [0, 0, 0]);
    past.files.push(archive(&mut past.shard, 1));
    assert_eq!(past.check(early, 20).len(), 1, "the catalogue leads past them once they are archived");
}

#[test]
fn a_file_holds_one_day_and_todays_records_do_not_starve_yesterdays() {
    let (busy, quiet) = (under("0", 0), under("1111", 0));
    let mut past = Past::new();
    past.shard.run(Command::Open { account: busy, currency: pny() }).unwrap();
    retire(&mut past.shard, &mut past.files);
    past.top_up(quiet, NOW);
    let (mut collecting, mut days) = (Collecting::default(), Vec::new());
    for number in 2..6 {
        past.top_up(busy, Timestamp(NOW.0 + DAY));
        while collecting.step(&past.shard, 3) {}
        let next = collecting.successor(&past.shard);
        let Collecting { contents, steps, day, .. } = std::mem::replace(&mut collecting, next);
        assert!(contents.rows().all(|row| Some(Day::of(row.record.at)) == day));
        days.extend(contents.rows().filter(|row| row.record.account() == quiet).map(|_| day));
        steps.into_iter().for_each(|step| _ = past.shard.run(Command::Archived(file(number), step)));
    }
    assert_eq!(days, [Some(Day::of(NOW))]);
}
