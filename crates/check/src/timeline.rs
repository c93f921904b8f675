//! Checks that one order of changes explains everything seen of one account.
//!
//! Reads, debits and rejections each name a sequence number and a balance, so their order is given and needs no
//! search. They must agree with each other and with real time. What lies between two of them, other than a debit
//! that was answered, is a *window*: so many changes, of such a sum, made between two times. Credits carry no
//! sequence number, and [`matching`] looks for a way to fill the windows with them.

use types::{Account, Amount, Outcome, Rejection};

use crate::{
    Promise, Run, Time, Verdict, Violation,
    matching::{self, Change, Window},
    mention::Mention,
};

/// The account was in this state at some moment between `start` and `end`.
#[derive(Clone, Copy)]
struct Sighting<'a> {
    sequence: u64,
    balance: u64,
    start: Time,
    end: Time,
    /// The operation made this state.
    debit: bool,
    /// `None` for the opening state.
    by: Option<Mention<'a>>,
}

/// A credit, or a transfer either way that was never answered.
struct Unnumbered<'a> {
    amount: i64,
    start: Time,
    end: Time,
    certain: bool,
    /// It was never answered, and the ledger decides its amount: `amount` is then the most that it can be.
    may_be_less: bool,
    by: Mention<'a>,
}

/// What could not be explained, and the operations that show it.
type Mismatch<'a> = (String, Vec<Mention<'a>>);

pub struct Timeline<'a> {
    opening: Account,
    /// By sequence number.
    sightings: Vec<Sighting<'a>>,
    unnumbered: Vec<Unnumbered<'a>>,
}

impl<'a> Timeline<'a> {
    /// One of the mentions must be the final read, unless the account could not be read.
    pub fn new(opening: Account, mentions: impl Iterator<Item = Mention<'a>>, run: &Run) -> Self {
        let clock_error = run.clock_error;
        let Account { sequence, balance, .. } = opening;
        let mut sightings = vec![Sighting { sequence, balance, start: Time(0), end: Time(0), debit: false, by: None }];
        let mut unnumbered = Vec::new();
        for by in mentions {
            let (start, end) = by.span();
            let end = end.plus(clock_error);
            let mut see = |sequence, balance, debit| {
                sightings.push(Sighting { sequence, balance, start, end, debit, by: Some(by) });
            };
            let (Mention::Payer(fate) | Mention::Payee(fate) | Mention::FeePayee(fate, _)) = by else {
                by.found().into_iter().for_each(|found| see(found.sequence, found.balance, false));
                continue;
            };
            let amount = match by {
                Mention::Payer(_) => fate.payment.total(),
                Mention::FeePayee(_, place) => fate.payment.terms().fees[usize::from(place)].amount.get(),
                _ => fate.payment.transfer.amount.get(),
            };
            match (by, fate.outcome()) {
                (Mention::Payer(_), Some(Outcome::Committed { sequence, balance, .. })) => {
                    see(sequence.saturating_sub(1), balance.saturating_add(amount), false);
                    see(sequence, balance, true);
                }
                (
                    Mention::Payer(_),
                    Some(Outcome::Rejected(
                        Rejection::InsufficientFunds { sequence, balance } | Rejection::FundsHeld { sequence, balance },
                    )),
                ) => {
                    see(sequence, balance, false);
                }
                (Mention::Payer(_), Some(Outcome::NothingSwept { sequence })) => see(sequence, 0, false),
                (_, Some(Outcome::Rejected(_) | Outcome::NothingSwept { .. })) => {}
                _ if fate.payment.terms().opens_hold().is_some() => {}
                (_, outcome) => unnumbered.push(Unnumbered {
                    amount: if matches!(by, Mention::Payer(_)) { -(amount as i64) } else { amount as i64 },
                    start,
                    end: fate.settled.plus(clock_error),
                    // Its receipt may still be in a shard that is gone, or far behind.
                    certain: outcome.is_some()
                        && (fate.settled < Time::NEVER || run.has_settled(fate.payment.transfer.from)),
                    may_be_less: outcome.is_none() && fate.payment.terms().may_pay_less(),
                    by,
                }),
            }
        }
        if !run.is_readable(opening.id) {
            let last_start = sightings.iter().map(|sighting| sighting.start).max();
            unnumbered.iter_mut().for_each(|it| it.certain &= Some(it.end) < last_start);
        }
        sightings.sort_by_key(|sighting| sighting.sequence);
        Timeline { opening, sightings, unnumbered }
    }

    /// Reports at most one violation: after the first, nothing more about the account can be trusted.
    pub fn judge(&self, verdict: &mut Verdict) {
        let explained = self.check_sightings().and_then(|()| self.check_windows(verdict));
        if let Err((what, shown_by)) = explained {
            let rejected = |by: &Mention| matches!(by, Mention::Payer(fate) if matches!(fate.outcome(), Some(Outcome::Rejected(_))));
            let promise = self.diagnose().unwrap_or(if shown_by.iter().take(2).any(rejected) {
                Promise::JustRejection
            } else {
                Promise::Linearizable
            });
            let Account { id, balance, sequence, .. } = self.opening;
            let what = format!("account {id}, which began with {balance} at sequence {sequence}: {what}");
            verdict.report(Violation::new(promise, what, shown_by));
        }
    }

    fn states(&self) -> impl DoubleEndedIterator<Item = &[Sighting<'a>]> + Clone {
        self.sightings.chunk_by(|a, b| a.sequence == b.sequence)
    }

    fn check_sightings(&self) -> Result<(), Mismatch<'a>> {
        let mismatch = |what: &str, a: &Sighting<'a>, b: &Sighting<'a>| {
            Err((format!("at sequence {}, {what}", b.sequence), a.by.into_iter().chain(b.by).collect()))
        };
        let mut last_to_start = &self.sightings[0];
        for state in self.states() {
            let first = &state[0];
            let mut debits = state.iter().filter(|sighting| sighting.debit);
            if let (Some(a), Some(b)) = (debits.next(), debits.next()) {
                return mismatch("there are two debits", a, b);
            }
            for sighting in state {
                if sighting.sequence < self.opening.sequence || sighting.balance > Amount::MAX.get() {
                    return mismatch("it had a state that it could never have", first, sighting);
                } else if sighting.balance != first.balance {
                    return mismatch("it had two balances", first, sighting);
                } else if last_to_start.sequence < sighting.sequence && sighting.end < last_to_start.start {
                    return mismatch("it was later seen in an earlier state", last_to_start, sighting);
                } else if last_to_start.start == Time::NEVER {
                    return mismatch("it was beyond its final state", last_to_start, sighting);
                } else if sighting.had_enough() {
                    return mismatch("it had enough for a transfer that was rejected", sighting, first);
                }
            }
            last_to_start = state.iter().fold(last_to_start, |a, b| if b.start > a.start { b } else { a });
        }
        Ok(())
    }

    fn check_windows(&self, verdict: &mut Verdict) -> Result<(), Mismatch<'a>> {
        // A window opens with the last operation to start that saw an earlier state,
        // and closes with the first to end that saw a later one.
        let mut closers: Vec<&Sighting> = Vec::new();
        for state in self.states().rev() {
            closers.extend(state.iter().chain(closers.last().copied()).min_by_key(|sighting| sighting.end));
        }
        closers.pop();
        let (mut windows, mut edges) = (Vec::new(), Vec::new());
        let mut opener = &self.sightings[0];
        for ((before, after), closer) in self.states().zip(self.states().skip(1)).zip(closers.into_iter().rev()) {
            opener = before.iter().fold(opener, |a, b| if b.start > a.start { b } else { a });
            if !after.iter().any(|sighting| sighting.debit) {
                let sum = i128::from(after[0].balance) - i128::from(before[0].balance);
                windows.push(Window { count: after[0].sequence - before[0].sequence, sum });
                edges.push(Edges { opener, closer, before: &before[0], after: &after[0] });
            }
        }

        let mut changes = Vec::with_capacity(self.unnumbered.len());
        let mut first_vague = windows.len();
        for it in &self.unnumbered {
            let first = edges.partition_point(|edges| edges.closer.end < it.start);
            let end = edges.partition_point(|edges| edges.opener.start <= it.end);
            if first < end {
                first_vague = if it.may_be_less { first_vague.min(first) } else { first_vague };
                changes.push(Change { amount: it.amount, first, last: if it.certain { end - 1 } else { usize::MAX } });
            } else if it.certain {
                let missed_by = self.sightings.iter().filter(|seen| seen.start > it.end).min_by_key(|seen| seen.start);
                let missed_by = missed_by.unwrap_or(&self.sightings[self.sightings.len() - 1]).by;
                return Err(("it has no room for a credit".into(), missed_by.into_iter().chain([it.by]).collect()));
            }
        }

        matching::fill_despite_vague(&windows, first_vague, changes, verdict).map_err(|unfilled| {
            let (Window { count, sum }, edges) = (windows[unfilled], &edges[unfilled]);
            let next_opens = self.sightings.iter().filter(|seen| seen.sequence == edges.after.sequence);
            let latest = next_opens.max_by_key(|seen| seen.start).unwrap_or(edges.after);
            let fits = |it: &&Unnumbered| it.start <= latest.end && it.end >= edges.opener.start;
            let candidates = self.unnumbered.iter().filter(fits).map(|it| it.by);
            let (from, to) = (edges.before.sequence, edges.after.sequence);
            let what = format!("no credits explain the {count} changes of {sum} in all from sequence {from} to {to}");
            (what, [latest.by, edges.closer.by, edges.before.by].into_iter().flatten().chain(candidates).collect())
        })
    }

    /// Names the gravest promise that the totals alone show to be broken.
    fn diagnose(&self) -> Option<Promise> {
        let last = self.sightings.iter().find(|sighting| sighting.start == Time::NEVER)?;
        let debits = self.sightings.iter().filter_map(|sighting| Some((sighting, sighting.debited()?)));
        let certain = self.unnumbered.iter().filter(|it| it.certain);
        let changes = i128::from(last.sequence) - i128::from(self.opening.sequence);
        let at_least = (debits.clone().count() + certain.clone().count()) as i128;
        let at_most = (debits.clone().count() + self.unnumbered.len()) as i128;
        let expected = i128::from(self.opening.balance) + certain.map(|it| i128::from(it.amount)).sum::<i128>()
            - debits.clone().map(|(_, amount)| amount).sum::<i128>();

        let mut credits: Vec<_> = self.unnumbered.iter().filter(|it| it.amount > 0).collect();
        credits.sort_by_key(|credit| credit.start);
        let (mut credits, mut funds) = (credits.into_iter().peekable(), i128::from(self.opening.balance));
        let overdrawn = debits.clone().any(|(debit, amount)| {
            while let Some(credit) = credits.next_if(|credit| credit.start <= debit.end) {
                funds += i128::from(credit.amount);
            }
            funds -= amount;
            funds < 0
        });

        if changes > at_most {
            Some(Promise::AtMostOnce)
        } else if overdrawn || self.sightings.iter().any(|sighting| sighting.balance > Amount::MAX.get()) {
            Some(Promise::NoOverdraft)
        } else if changes < at_least {
            Some(Promise::Durable)
        } else {
            (at_least == at_most && expected != last.balance.into()).then_some(Promise::Conserved)
        }
    }
}

/// The sightings around one window: those that bound it in time, and those that bound it in sequence.
struct Edges<'t, 'a> {
    opener: &'t Sighting<'a>,
    closer: &'t Sighting<'a>,
    before: &'t Sighting<'a>,
    after: &'t Sighting<'a>,
}

impl Sighting<'_> {
    fn debited(&self) -> Option<i128> {
        let Mention::Payer(fate) = self.by? else { return None };
        self.debit.then(|| fate.payment.total().into())
    }

    fn had_enough(&self) -> bool {
        matches!(self.by, Some(Mention::Payer(fate))
            if matches!(fate.outcome(), Some(Outcome::Rejected(Rejection::InsufficientFunds { .. }))) && self.balance >= fate.payment.least_total())
    }
}
