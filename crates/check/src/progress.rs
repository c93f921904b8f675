//! Doing nothing does not pass: a range with writes waiting must answer one within 2 seconds.
//!
//! A *range* is a shard, and during a handoff also each half and the whole, so a busy half cannot hide a stalled
//! one. A write belongs to its payer's range, and waits only until it is committed or rejected: settlement is the
//! payee's business. A write whose payee cannot be looked up does not count as waiting meanwhile.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use ledger::{Key, Prefix};

use crate::{Move, Outage, Payment, Promise, Run, Time, Verdict, Violation, spread};

const LIMIT: Duration = Duration::from_secs(2);
/// The limit for a majority that has just come back.
const GRACE: Duration = Duration::from_secs(5);

struct Write<'a> {
    key: Key,
    start: Time,
    /// From when it was owed an answer.
    due: Time,
    end: Time,
    payment: &'a Payment,
}

pub fn judge(payments: &[Payment], run: &Run) -> Verdict {
    let mut outages = run.outages.clone();
    outages.sort_by_key(|outage| outage.from);
    let mut writes: Vec<_> = payments.iter().map(|payment| Write::of(payment, run, &outages)).collect();
    spread::sort_by_key(&mut writes, |write| write.end);

    let ranges: Vec<_> = lifetimes(run).into_iter().collect();
    let mut verdict = Verdict::default();
    for range in
        spread::map(&ranges, writes.len(), |(prefix, lives)| judge_range(*prefix, lives, &writes, run, &outages))
    {
        verdict.absorb(range);
    }
    verdict
}

impl<'a> Write<'a> {
    fn of(payment: &'a Payment, run: &Run, outages: &[Outage]) -> Self {
        let (payee, start, end) = (payment.transfer.to, payment.start, payment.answered().min(run.end));
        // Any replica can say that the payee exists, but only a majority that it does not.
        let hides_payee =
            |outage: &&Outage| outage.prefix.contains(payee.key()) && (outage.total || (run.opening)(payee).is_none());
        let due = if end.since(start) > LIMIT {
            Time::from(deadline(start, outages.iter().filter(hides_payee)).since(LIMIT.into()))
        } else {
            start
        };
        Write { key: payment.transfer.from.key(), start, due, end, payment }
    }
}

/// By when a wait that began at `start` must end. `outages` are in the order in which they began.
fn deadline<'a>(start: Time, outages: impl Iterator<Item = &'a Outage>) -> Time {
    outages.fold(start.plus(LIMIT), |deadline, outage| {
        if outage.from <= deadline { deadline.max(outage.until.plus(GRACE)) } else { deadline }
    })
}

/// When each prefix was a range.
fn lifetimes(run: &Run) -> BTreeMap<Prefix, Vec<Range<Time>>> {
    let mut lives: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let mut since: BTreeMap<_, _> = run.shards.iter().map(|shard| (*shard, Time(0))).collect();
    let mut moves = run.moves.clone();
    moves.sort_by_key(|it| it.begun);
    for Move { handoff, begun, ended, aborted } in moves {
        let moving = handoff.moving();
        let (Some(whole), Some(staying)) = (moving.parent(), moving.sibling()) else { continue };
        for prefix in [whole, staying, moving] {
            since.entry(prefix).or_insert(begun);
        }
        let gone: &[Prefix] = if handoff.is_split() != aborted { &[whole] } else { &[staying, moving] };
        for prefix in gone {
            lives.entry(*prefix).or_default().extend(since.remove(prefix).map(|from| from..ended));
        }
    }
    since.into_iter().for_each(|(prefix, from)| lives.entry(prefix).or_default().push(from..Time::NEVER));
    lives
}

fn judge_range(prefix: Prefix, lives: &[Range<Time>], writes: &[Write], run: &Run, outages: &[Outage]) -> Verdict {
    let overlap = |a: &Range<Time>, b: &Range<Time>| a.start <= b.end && b.start <= a.end;
    let moves = run.moves.iter().filter(|it| it.handoff.moving() == prefix);
    let moving: Vec<_> = moves.map(|it| it.begun..it.ended).collect();
    let outages = outages.iter().filter(|outage| outage.prefix.overlaps(prefix));

    // Going back in time, the writes seen so far are those that wait, if they have started, for the next answer.
    let mut verdict = Verdict::default();
    let mut writes = writes.iter().rev().filter(|write| prefix.contains(write.key)).peekable();
    let Some(mut first_due) = writes.peek().copied() else { return verdict };
    let mut first_start = Time::NEVER;
    while let Some(write) = writes.next() {
        first_start = first_start.min(write.start);
        first_due = if write.due < first_due.due { write } else { first_due };
        let last_answer = writes.peek().map_or(Time(0), |earlier| earlier.end);

        let gap = last_answer.max(first_start)..write.end;
        if gap.end.since(gap.start) > verdict.longest_gap && moving.iter().any(|moving| overlap(moving, &gap)) {
            verdict.longest_gap = gap.end.since(gap.start);
        }
        let stall = last_answer.max(first_due.due)..write.end;
        if stall.end.since(stall.start) > LIMIT
            && stall.end > deadline(stall.start, outages.clone()).plus(run.clock_error)
            && lives.iter().any(|life| overlap(life, &stall))
        {
            let what = format!("range {prefix:?} had writes waiting and answered none in {stall:?}");
            verdict.report(Violation::new(Promise::Progress, what, [first_due.payment, write.payment]));
        }
    }
    verdict
}
