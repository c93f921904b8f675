//! Gaps in service, in a ledger whose one shard splits from second 10 to second 11.

use std::{ops::Range, time::Duration};

use check::{History, Outage, Paid, Payment, Promise, Run, Settlement, Time, TimedHandoff, Verdict};
use types::{
    Account, AccountId, Epoch, GroupId, Handoff, Marker, Outcome, Prefix, Receiver, Rejection, Timestamp, Transfer,
    TransferId,
};

use crate::model;

fn ms(millis: u64) -> Time {
    Duration::from_millis(millis).into()
}

fn account_in(prefix: &str, nth: usize) -> AccountId {
    let prefix: Prefix = prefix.parse().unwrap();
    (0..).map(AccountId::from).filter(|id| prefix.contains(id.key())).nth(nth).unwrap()
}

fn outage(prefix: &str, millis: Range<u64>, total: bool) -> Outage {
    Outage { prefix: prefix.parse().unwrap(), from: ms(millis.start), until: ms(millis.end), total }
}

/// Each half pays the other ten times a second, but half 1 answers nothing during `stall`. Only the ranges are judged.
fn judge(stall: Range<u64>, outages: &[Outage]) -> Verdict {
    judge_answers(|start| if stall.contains(&start) { stall.end } else { start + 5 }, outages, Duration::MAX)
}

/// `end` gives the time at which half 1 answers a payment.
fn judge_answers(end: impl Fn(u64) -> u64, outages: &[Outage], excuse: Duration) -> Verdict {
    let opening = |id| Some(Account::new(id, model::currency(0.into()), 0, 0));
    let outcome = Outcome::Rejected(Rejection::InsufficientFunds { sequence: 0, balance: 0 });
    let mut history = History::default();
    for start in (0..30_000).step_by(100) {
        for (from, to) in [("0", "1"), ("1", "0")] {
            let id = TransferId::new(Timestamp(start), 0);
            let transfer =
                Transfer { id, from: account_in(from, 0), to: account_in(to, 1), amount: 1.try_into().unwrap() };
            let at = ms(if from == "1" { end(start) } else { start + 5 });
            let answer = Some(Paid { at, outcome, replayed: false });
            history.payments.push(Payment {
                transfer,
                terms: None,
                start: ms(start),
                answer,
                settlement: Settlement::NotAsked,
            });
        }
    }
    history.finals = history.touched().into_iter().filter_map(opening).collect();
    let giver = Marker { prefix: Prefix::ROOT, epoch: Epoch(1), group: GroupId(1) };
    let handoff = Handoff { giver, receiver: Receiver::New(GroupId(2)) };
    let handoffs = vec![TimedHandoff { handoff, begun: ms(10_000), ended: ms(11_000), aborted: false }];
    model::check_both_ways(
        &history,
        &Run { handoffs, outages: outages.to_vec(), excuse: &|_, _| excuse, ..model::run(&opening) },
    )
}

fn stalled(verdict: Verdict) -> bool {
    assert!(verdict.broken.keys().all(|promise| *promise == Promise::Progress), "{verdict:?}");
    !verdict.holds()
}

#[test]
fn one_payment_may_not_wait_long_though_the_others_are_answered() {
    let is_late = |wait, outages: &[Outage], excuse| {
        let end = |start| start + if start == 15_000 { wait } else { 5 };
        stalled(judge_answers(end, outages, Duration::from_millis(excuse)))
    };
    assert_eq!([is_late(2_100, &[], 0), is_late(1_900, &[], 0)], [true, false]);
    assert_eq!([is_late(8_000, &[], 5_900), is_late(8_000, &[], 6_100)], [true, false]);
    let lost = [outage("1", 16_000..18_000, false)];
    assert_eq!([is_late(8_100, &lost, 0), is_late(7_900, &lost, 0)], [true, false]);
}

#[test]
fn a_three_second_gap_in_the_moving_half() {
    let verdict = judge(10_500..13_500, &[]);
    assert_eq!(verdict.longest_gap, Duration::from_secs(3));
    assert!(stalled(verdict));
}

#[test]
fn a_shorter_gap_is_only_measured() {
    let verdict = judge(9_000..10_900, &[]);
    assert_eq!(verdict.longest_gap, Duration::from_millis(1_900));
    assert!(!stalled(verdict));
}

#[test]
fn one_shard_stalls_while_nothing_moves() {
    let verdict = judge(20_000..23_000, &[]);
    assert_eq!(verdict.longest_gap, Duration::from_millis(5));
    assert!(stalled(verdict));
}

#[test]
fn half_of_a_shard_that_answers_is_no_range() {
    assert!(!stalled(judge(1_000..4_000, &[])));
}

#[test]
fn a_majority_that_comes_back_gets_five_seconds() {
    let lost = [outage("1", 15_000..18_000, false)];
    assert!(!stalled(judge(15_000..22_900, &lost)));
    assert!(stalled(judge(15_000..23_100, &lost)));
    assert!(stalled(judge(12_000..18_000, &lost)), "it had stalled for 3 seconds before the fault");
}

#[test]
fn an_overrun_is_what_no_outage_excuses() {
    let lost = [outage("1", 15_000..18_000, false)];
    assert_eq!(judge(15_000..22_900, &lost).longest_overrun, Duration::ZERO);
    assert_eq!(judge(15_000..27_000, &lost).longest_overrun, Duration::from_secs(4));
    let one_waits = judge_answers(|start| start + if start == 15_000 { 2_500 } else { 5 }, &[], Duration::ZERO);
    assert_eq!(one_waits.longest_overrun, Duration::from_millis(500));
}

#[test]
fn another_shard_is_an_excuse_only_if_the_payee_cannot_be_looked_up() {
    assert!(stalled(judge(15_000..20_000, &[outage("0", 15_000..18_000, false)])));
    assert!(!stalled(judge(15_000..22_900, &[outage("0", 15_000..18_000, true)])));
    assert!(stalled(judge(15_000..23_100, &[outage("0", 15_000..18_000, true)])));
}
