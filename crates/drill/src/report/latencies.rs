//! How long operations waited. Every one counts from its scheduled start, and an unanswered one until the end.

use std::{
    ops::{Range, RangeInclusive},
    time::Duration,
};

use check::{Payment, Settlement, Time};
use ledger::{Outcome, Prefix};
use wire::Stage;

use super::{exercised::Exercised, failovers::Failover};
use crate::{
    conduct::Occurrence,
    fleet::Batch,
    histogram::{Latencies, Percentiles},
    load::Attempt,
    watch::Progress,
};

/// A gate that has waited this long has missed the tap.
pub const TAP: Duration = Duration::from_millis(300);

const AFTER_ACTIVATION: Duration = Duration::from_secs(2);
const AROUND_SEAL: Duration = Duration::from_secs(1);
const WINDOW_SECONDS: usize = 10;

/// All the waits of a run.
#[derive(Default)]
pub struct Tally {
    pub seconds: Vec<Second>,
    pub handoffs: Vec<Moving>,
    pub failovers: Vec<Failover>,
    /// The part of `commit` that was late resends, and first attempts with aged keys.
    pub late: Latencies,
    pub read: Latencies,
    /// The longest that any transfer waited for its commit or its rejection.
    pub longest_wait: Duration,
    pub generator_cpu: Duration,
    /// Of the transfers whose payer was moving, in any handoff: see [`Moving::whole`] and [`Moving::seal`].
    pub whole: Latencies,
    pub seal: Latencies,
    pub exercised: Exercised,
    missed_taps: u64,
    end: Time,
}

#[derive(Clone, Default)]
pub struct Second {
    /// Distinct transfers that were due in it, and that were committed in it.
    pub offered: u64,
    pub committed: u64,
    /// Of those due in it that asked for `committed`.
    pub commit: Latencies,
    /// The part of `commit` that was first attempts with keys dated now.
    pub fresh: Latencies,
    pub settle: Latencies,
    pub lag: Latencies,
}

/// One handoff's part.
pub struct Moving {
    prefix: Prefix,
    /// From `Begin` until 2 s after it ended.
    whole: RangeInclusive<Time>,
    /// Within 1 s of `Seal`.
    seal: Option<RangeInclusive<Time>>,
    open: RangeInclusive<Time>,
    pub commit: Latencies,
    /// When each write that waited in `whole` was answered, and when it began.
    writes: Vec<(Time, Time)>,
}

impl Tally {
    /// The load lasted `duration`, and the clients stopped waiting at `end`.
    pub fn of(
        batches: impl IntoIterator<Item = Batch>,
        handoffs: &[Progress],
        events: &[Occurrence],
        duration: Duration,
        end: Time,
    ) -> Tally {
        let seconds = vec![Second::default(); duration.as_secs_f64().ceil() as usize];
        let handoffs = handoffs.iter().map(Moving::new).collect();
        let failovers = events.iter().filter_map(Failover::of).collect();
        let mut tally = Tally { seconds, handoffs, failovers, end, ..Tally::default() };
        for batch in batches {
            // A batch is short, so few handoffs concern it.
            let payments = || batch.payments.iter().map(|(payment, _)| payment);
            let first = payments().map(|payment| payment.start).min().unwrap_or_default();
            let last = payments().map(|payment| tally.answered(payment)).max().unwrap_or_default();
            let near: Vec<_> =
                (0..tally.handoffs.len()).filter(|it| tally.handoffs[*it].is_near(first, last)).collect();

            for (payment, attempt) in &batch.payments {
                tally.time(payment, *attempt, &near);
                tally.exercised.note(payment);
                if attempt.is_first() {
                    tally.count(payment);
                }
            }
            for read in &batch.reads {
                tally.read.record(read.answer.map_or(end, |(at, _)| at).since(read.start));
            }
            for lag in batch.lags.iter().map(|&lag| Time(lag.into())) {
                tally.second(batch.ended.since(lag).into()).lag.record(lag.since(Time(0)));
            }
            tally.generator_cpu += batch.cpu;
        }
        tally
    }

    /// Adds the tally of other batches of the same run.
    pub fn join(mut self, other: Tally) -> Tally {
        for (own, other) in self.seconds.iter_mut().zip(other.seconds) {
            let Second { offered, committed, commit, fresh, settle, lag } = other;
            own.offered += offered;
            own.committed += committed;
            own.commit.add(&commit);
            own.fresh.add(&fresh);
            own.settle.add(&settle);
            own.lag.add(&lag);
        }
        for (own, other) in self.handoffs.iter_mut().zip(other.handoffs) {
            own.commit.add(&other.commit);
            own.writes.extend(other.writes);
        }
        self.failovers.iter_mut().zip(&other.failovers).for_each(|(own, other)| own.add(other));
        self.late.add(&other.late);
        self.read.add(&other.read);
        self.whole.add(&other.whole);
        self.seal.add(&other.seal);
        self.exercised.add(other.exercised);
        self.longest_wait = self.longest_wait.max(other.longest_wait);
        self.generator_cpu += other.generator_cpu;
        self.missed_taps += other.missed_taps;
        self
    }

    /// One kind of wait, over every second.
    pub fn overall(&self, kind: impl Fn(&Second) -> &Latencies) -> Percentiles {
        Latencies::sum(self.seconds.iter().map(kind)).in_ms()
    }

    pub fn commit(&self) -> Percentiles {
        self.overall(|second| &second.commit)
    }

    pub fn commit_in(&self, seconds: Range<usize>) -> Percentiles {
        Latencies::sum(self.seconds.iter().take(seconds.end).skip(seconds.start).map(|second| &second.commit)).in_ms()
    }

    pub fn fresh(&self) -> Percentiles {
        self.overall(|second| &second.fresh)
    }

    /// The worse of the two windows, figure by figure.
    pub fn handoff(&self) -> Percentiles {
        let (whole, seal) = (self.whole.in_ms(), self.seal.in_ms());
        Percentiles {
            p50: whole.p50.max(seal.p50),
            p99: whole.p99.max(seal.p99),
            p999: whole.p999.max(seal.p999),
            max: whole.max.max(seal.max),
            count: if whole.p99 >= seal.p99 { whole.count } else { seal.count },
        }
    }

    pub fn worst_window_p99_ms(&self) -> f64 {
        let windows = self.seconds.windows(WINDOW_SECONDS.min(self.seconds.len()));
        windows.map(|window| Latencies::sum(window.iter().map(|second| &second.commit)).in_ms().p99).fold(0.0, f64::max)
    }

    pub fn missed_taps_per_million(&self) -> f64 {
        self.missed_taps as f64 * 1e6 / self.commit().count.max(1) as f64
    }

    fn answered(&self, payment: &Payment) -> Time {
        payment.answer.map_or(self.end, |paid| paid.at)
    }

    /// What ends after the load counts in its last second.
    fn second(&mut self, time: Time) -> &mut Second {
        let last = self.seconds.len() - 1;
        &mut self.seconds[last.min(time.since(Time(0)).as_secs() as usize)]
    }

    fn count(&mut self, payment: &Payment) {
        self.second(payment.start).offered += 1;
        if let Some(paid) = payment.answer.filter(|paid| matches!(paid.outcome, Outcome::Committed { .. })) {
            self.second(paid.at).committed += 1;
        }
    }

    fn time(&mut self, payment: &Payment, attempt: Attempt, near: &[usize]) {
        let (start, answered, key) = (payment.start, self.answered(payment), payment.transfer.from.key());
        let (wait, is_commit) = (answered.since(start), payment.settlement == Settlement::NotAsked);
        let is_rejected = payment.answer.is_some_and(|paid| matches!(paid.outcome, Outcome::Rejected(_)));
        let end = self.end;
        match payment.settlement {
            Settlement::NotAsked => self.second(start).commit.record(wait),
            Settlement::Known(at) => self.second(start).settle.record(at.since(start)),
            Settlement::Awaited if is_rejected => self.second(start).settle.record(wait),
            Settlement::Awaited | Settlement::Abandoned => self.second(start).settle.record(end.since(start)),
        }
        match attempt {
            Attempt::Fresh if is_commit => self.second(start).fresh.record(wait),
            Attempt::Aged | Attempt::LateResend if is_commit => self.late.record(wait),
            _ => {}
        }
        self.longest_wait = self.longest_wait.max(wait);
        self.missed_taps += u64::from(is_commit && wait > TAP);
        self.failovers.iter_mut().for_each(|failover| failover.time(payment, wait));

        let (mut in_whole, mut in_seal) = (false, false);
        for index in near {
            let moving = &mut self.handoffs[*index];
            if !moving.prefix.contains(key) {
                continue;
            }
            if start <= *moving.whole.end() && moving.whole.start() <= &answered.plus(AFTER_ACTIVATION) {
                moving.writes.push((answered, start));
            }
            if is_commit && moving.whole.contains(&start) {
                moving.commit.record(wait);
                in_whole = true;
            }
            in_seal |= is_commit && moving.seal.as_ref().is_some_and(|seal| seal.contains(&start));
        }
        if in_whole {
            self.whole.record(wait);
        }
        if in_seal {
            self.seal.record(wait);
        }
    }
}

impl Moving {
    fn new(progress: &Progress) -> Moving {
        let (begun, ended) = (progress.begun(), progress.ended().unwrap_or(Time::NEVER));
        let sealed = progress.at(Stage::Sealed).or(progress.at(Stage::Activated));
        Moving {
            prefix: progress.handoff.moving(),
            whole: begun..=ended.plus(AFTER_ACTIVATION),
            seal: sealed.map(|at| Time::from(at.since(AROUND_SEAL.into()))..=at.plus(AROUND_SEAL)),
            open: begun..=ended,
            commit: Latencies::default(),
            writes: Vec::new(),
        }
    }

    fn is_near(&self, first: Time, last: Time) -> bool {
        first <= *self.whole.end() && *self.whole.start() <= last.plus(AFTER_ACTIVATION)
    }

    /// The longest that writes waited and none was answered, of the gaps that touch the handoff.
    pub fn gap(&mut self) -> Duration {
        self.writes.sort_unstable();
        let (mut longest, mut first_start) = (Duration::ZERO, Time::NEVER);
        for (index, &(answered, start)) in self.writes.iter().enumerate().rev() {
            first_start = first_start.min(start);
            let since = first_start.max(index.checked_sub(1).map_or(Time(0), |earlier| self.writes[earlier].0));
            if since <= *self.open.end() && *self.open.start() <= answered {
                longest = longest.max(answered.since(since));
            }
        }
        longest
    }
}

#[cfg(test)]
mod tests {
    use check::Paid;
    use ledger::{AccountId, GroupId, Handoff, Receiver, Rejection, Transfer};

    use super::*;
    use crate::watch::sample::ROOT;

    fn ms(ms: u64) -> Time {
        Duration::from_millis(ms).into()
    }

    /// The root is split: begun at 10 s, sealed at 20 s and activated 100 ms later. Each write is
    /// `(payer moves, start, wait)`, in milliseconds.
    fn tally(writes: impl IntoIterator<Item = (bool, u64, Option<u64>)>) -> Tally {
        let handoff = Handoff { giver: ROOT, receiver: Receiver::New(GroupId(2)) };
        let stages = [(Stage::Begun, ms(10_000)), (Stage::Sealed, ms(20_000)), (Stage::Activated, ms(20_100))].into();
        let payment = |(moves, start, wait): (bool, u64, Option<u64>)| {
            let from = (0..).map(AccountId::from).find(|id| handoff.moving().contains(id.key()) == moves).unwrap();
            let transfer = Transfer { id: 1.into(), from, to: 99.into(), amount: 1.try_into().unwrap() };
            let outcome = Outcome::Rejected(Rejection::UnknownPayee);
            let answer = wait.map(|wait| Paid { at: ms(start + wait), outcome, replayed: false });
            (
                Payment { transfer, terms: None, start: ms(start), answer, settlement: Settlement::NotAsked },
                Attempt::Fresh,
            )
        };
        let handoffs = [Progress { handoff, stages, accounts: 0 }];
        let tally = |payments: &[_]| {
            let batch = Batch { payments: payments.to_vec(), ..Batch::default() };
            Tally::of([batch], &handoffs, &[], Duration::from_secs(40), ms(70_000))
        };
        Vec::from_iter(writes.into_iter().map(payment)).chunks(70).map(tally).reduce(Tally::join).unwrap()
    }

    #[test]
    fn a_long_copy_does_not_dilute_the_wait_at_the_seal() {
        let wait = |start| if (20_000..20_100).contains(&start) { 20_101 - start } else { 1 };
        let moving = (0..40_000).map(|start| (true, start, Some(wait(start))));
        let mut tally = tally(moving.chain([(false, 20_000, Some(900)), (true, 22_101, Some(900))]));
        assert_eq!((tally.whole.in_ms().p99, tally.handoff().p99.floor()), (1.0, 81.0));
        assert_eq!(tally.handoff().max.floor(), 101.0);
        assert_eq!(tally.handoffs[0].gap(), Duration::from_millis(101));
    }

    #[test]
    fn fresh_and_late_attempts_are_timed_apart() {
        let payment = |(attempt, start, wait): (Attempt, u64, u64)| {
            let transfer = Transfer { id: 1.into(), from: 1.into(), to: 2.into(), amount: 1.try_into().unwrap() };
            let outcome = Outcome::Rejected(Rejection::UnknownPayee);
            let answer = Some(Paid { at: ms(start + wait), outcome, replayed: false });
            (Payment { transfer, terms: None, start: ms(start), answer, settlement: Settlement::NotAsked }, attempt)
        };
        let attempts = [
            (Attempt::Fresh, 0, 1),
            (Attempt::Fresh, 1_000, 2),
            (Attempt::Aged, 0, 10),
            (Attempt::LateResend, 0, 20),
            (Attempt::Resend, 0, 30),
        ];
        let batch = Batch { payments: attempts.map(payment).into(), ..Batch::default() };
        let tally = Tally::of([batch], &[], &[], Duration::from_secs(2), ms(30_000));
        let count_and_max = |figures: Percentiles| (figures.count, figures.max.floor());
        assert_eq!(count_and_max(tally.commit()), (5, 30.0));
        assert_eq!(count_and_max(tally.fresh()), (2, 2.0));
        assert_eq!(count_and_max(tally.late.in_ms()), (2, 20.0));
        assert_eq!((count_and_max(tally.seconds[0].fresh.in_ms()), tally.seconds[0].offered), ((1, 1.0), 2));
    }

    #[test]
    fn an_unanswered_transfer_waits_until_the_end() {
        let tally = tally((0..99).map(|_| (false, 0, Some(1))).chain([(false, 30_000, None)]));
        assert_eq!(tally.commit().p99, 1.0);
        assert!((40_000.0..40_040.0).contains(&tally.commit().max));
        assert_eq!(tally.worst_window_p99_ms(), tally.commit().max);
        assert_eq!(tally.missed_taps_per_million(), 10_000.0);
    }
}
