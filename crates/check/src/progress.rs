//! Doing nothing does not pass: a range with writes waiting must answer one within 2 seconds, and no write waits longer
//! without an excuse.
//!
//! A *range* is a shard, and during a handoff also each half and the whole, so a busy half cannot hide a stalled
//! one. A write belongs to its payer's range, and waits only until it is committed or rejected: settlement is the
//! payee's business. A write whose payee cannot be looked up does not count as waiting meanwhile.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use types::{Key, Prefix};

use crate::{History, Outage, Payment, Promise, Run, Time, TimedHandoff, Verdict, Violation, spread};

const LIMIT: Duration = Duration::from_secs(2);
/// The limit for a majority that has just come back.
pub const GRACE: Duration = Duration::from_secs(5);

struct Write<'a> {
    key: Key,
    start: Time,
    /// From when it was owed an answer.
    due: Time,
    end: Time,
    payment: &'a Payment,
}

/// Follows every range from the end of the run to its start.
pub struct Ranges<'a> {
    run: &'a Run<'a>,
    /// In the order in which they began.
    outages: Vec<Outage>,
    ranges: Vec<Followed>,
    /// Of each write by itself.
    waits: Verdict,
}

#[derive(Clone)]
struct Followed {
    prefix: Prefix,
    lives: Vec<Range<Time>>,
    moving: Vec<Range<Time>>,
    waiting: Option<Waiting<Payment>>,
    verdict: Verdict,
}

/// Going back in time, the writes seen so far are those that wait, if they have started, for the next answer.
#[derive(Clone)]
struct Waiting<P> {
    first_start: Time,
    first_due: (Time, P),
    first_end: (Time, P),
}

impl<P> Waiting<P> {
    fn map<'a, Q>(&'a self, convert: impl Fn(&'a P) -> Q) -> Waiting<Q> {
        let [first_due, first_end] = [&self.first_due, &self.first_end].map(|(time, it)| (*time, convert(it)));
        Waiting { first_start: self.first_start, first_due, first_end }
    }
}

impl<'a> Ranges<'a> {
    pub fn new(run: &'a Run<'a>) -> Ranges<'a> {
        let mut outages = run.outages.clone();
        outages.sort_by_key(|outage| outage.from);
        let follow = |(prefix, lives)| {
            let moving = run.handoffs.iter().filter(|it| it.handoff.moving() == prefix).map(|it| it.begun..it.ended);
            Followed { prefix, lives, moving: moving.collect(), waiting: None, verdict: Verdict::default() }
        };
        Ranges { run, outages, ranges: lifetimes(run).into_iter().map(follow).collect(), waits: Verdict::default() }
    }

    /// The payments that it takes must have ended before all that it has taken so far.
    pub fn go_back_through(&mut self, parts: &[History], takes: impl Fn(&&Payment) -> bool + Sync) {
        let mut writes = spread::gather(parts, spread::size(parts), |part| {
            part.payments.iter().filter(&takes).map(|payment| Write::of(payment, self.run, &self.outages))
        });
        writes.iter().for_each(|write| write.judge_wait(self.run, &self.outages, &mut self.waits));
        spread::sort_by_key(&mut writes, |write| write.key);
        self.ranges = spread::map(&self.ranges, writes.len(), |range| {
            let mut waiting = range.waiting.as_ref().map(|waiting| waiting.map(|payment| payment));
            let (mut range, prefix) = (range.clone(), range.prefix);
            let before = writes.partition_point(|write| write.key < prefix.first());
            let own = &writes[before..writes.partition_point(|write| write.key <= prefix.last())];
            let mut own = Vec::from_iter(own.iter().map(|write| (write.end, write)));
            spread::sort_by_key(&mut own, |&(end, _)| end);
            for (_, write) in own.into_iter().rev() {
                waiting.iter().for_each(|waiting| range.judge_silence(waiting, write.end, self.run, &self.outages));
                let (first_due, first_end) = ((write.due, write.payment), (write.end, write.payment));
                let waiting = waiting.get_or_insert(Waiting { first_start: write.start, first_due, first_end });
                (waiting.first_start, waiting.first_end) = (waiting.first_start.min(write.start), first_end);
                if write.due < waiting.first_due.0 {
                    waiting.first_due = first_due;
                }
            }
            range.waiting = waiting.map(|waiting| waiting.map(|&payment| payment.clone()));
            range
        });
    }

    pub fn finish(self) -> Verdict {
        let mut verdict = Verdict::default();
        for mut range in self.ranges {
            if let Some(waiting) = range.waiting.take() {
                range.judge_silence(&waiting.map(|payment| payment), Time(0), self.run, &self.outages);
            }
            verdict.absorb(range.verdict);
        }
        verdict.absorb(self.waits);
        verdict
    }
}

impl<'a> Write<'a> {
    fn of(payment: &'a Payment, run: &Run, outages: &[Outage]) -> Self {
        let (start, end) = (payment.start, payment.answered().min(run.end));
        let hides_payee = |outage: &&Outage| hides_a_payee(outage, payment, run);
        let due = if end.since(start) > LIMIT {
            Time::from(deadline(start, outages.iter().filter(hides_payee)).since(LIMIT.into()))
        } else {
            start
        };
        Write { key: payment.transfer.from.key(), start, due, end, payment }
    }

    fn judge_wait(&self, run: &Run, outages: &[Outage], verdict: &mut Verdict) {
        let Write { key, start, end, payment, .. } = *self;
        let needed = outages.iter().filter(|it| it.prefix.contains(key) || hides_a_payee(it, payment, run));
        if end.since(start) > LIMIT
            && let due = deadline(start.plus((run.excuse)(payment, end)), needed).plus(run.clock_error)
            && end > due
        {
            let what = format!("a write waited for {:?}", end.since(start));
            verdict.report_late(end.since(due), Violation::new(Promise::Progress, what, [payment]));
        }
    }
}

/// Any replica can say that the payee exists, but only a majority that it does not, or what it has paid.
fn hides_a_payee(outage: &Outage, payment: &Payment, run: &Run) -> bool {
    payment.payees().any(|payee| {
        let needs_majority = (run.opening)(payee).is_none() || payment.terms().refund_of.is_some();
        outage.prefix.contains(payee.key()) && (outage.total || needs_majority)
    })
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
    let mut handoffs = run.handoffs.clone();
    handoffs.sort_by_key(|it| it.begun);
    for TimedHandoff { handoff, begun, ended, aborted } in handoffs {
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

impl Followed {
    /// Judges the time from one answer to the next.
    fn judge_silence(&mut self, waiting: &Waiting<&Payment>, last_answer: Time, run: &Run, outages: &[Outage]) {
        let Waiting { first_start, first_due: (due, longest), first_end: (end, answered) } = waiting;
        let overlap = |a: &Range<Time>, b: &Range<Time>| a.start <= b.end && b.start <= a.end;
        let (prefix, verdict) = (self.prefix, &mut self.verdict);

        let gap = last_answer.max(*first_start)..*end;
        if gap.end.since(gap.start) > verdict.longest_gap && self.moving.iter().any(|moving| overlap(moving, &gap)) {
            verdict.longest_gap = gap.end.since(gap.start);
        }
        let stall = last_answer.max(*due)..*end;
        let outages = outages.iter().filter(|outage| outage.prefix.overlaps(prefix));
        if stall.end.since(stall.start) > LIMIT
            && let due = deadline(stall.start, outages).plus(run.clock_error)
            && stall.end > due
            && self.lives.iter().any(|life| overlap(life, &stall))
        {
            let what = format!("range {prefix:?} had writes waiting and answered none in {stall:?}");
            verdict.report_late(stall.end.since(due), Violation::new(Promise::Progress, what, [longest, answered]));
        }
    }
}
