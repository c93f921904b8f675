//! Single slow calls, in a ledger of four shards whose last is out from second 10 to second 100.

use std::time::Duration;

use check::{History, Outage, Paid, Payment, Promise, Read, Run, Settlement, Time, Verdict};
use types::{Account, AccountId, Outcome, Prefix, Rejection, Timestamp, Transfer, TransferId};

use crate::model;

fn ms(millis: u64) -> Time {
    Duration::from_millis(millis).into()
}

fn account_in(prefix: &str) -> AccountId {
    let prefix: Prefix = prefix.parse().unwrap();
    (10..).map(AccountId::from).find(|id| prefix.contains(id.key())).unwrap()
}

fn opening(id: AccountId) -> Option<Account> {
    Some(Account::new(id, model::currency(id), 0, 0))
}

fn judge(mut history: History) -> Verdict {
    history.finals = history.touched().into_iter().filter_map(opening).collect();
    let outages = vec![Outage { prefix: "11".parse().unwrap(), from: ms(10_000), until: ms(100_000), total: true }];
    let verdict = model::check_both_ways(&history, &Run { outages, owes_isolation: true, ..model::run(&opening) });
    assert!(verdict.broken.keys().all(|promise| *promise == Promise::Isolated), "{verdict:?}");
    verdict
}

fn pay(to: &str, start: u64, wait: u64) -> Verdict {
    let (id, amount) = (TransferId::new(Timestamp(start), 0), 1.try_into().unwrap());
    let transfer = Transfer { id, from: account_in("00"), to: account_in(to), amount };
    let outcome = Outcome::Rejected(Rejection::InsufficientFunds { sequence: 0, balance: 0 });
    let answer = Some(Paid { at: ms(start + wait), outcome, replayed: false });
    let payment = Payment { transfer, terms: None, start: ms(start), answer, settlement: Settlement::NotAsked };
    judge(History { payments: vec![payment], ..History::default() })
}

fn read(prefix: &str, start: u64, wait: u64) -> Verdict {
    let account = account_in(prefix);
    let read = Read { account, start: ms(start), answer: Some((ms(start + wait), opening(account))) };
    judge(History { reads: vec![read], ..History::default() })
}

#[test]
fn one_slow_call_among_healthy_shards_breaks_isolation() {
    assert!(pay("01", 50_000, 1000).holds() && read("10", 50_000, 1000).holds());
    assert!(!pay("01", 50_000, 1001).holds() && !read("10", 50_000, 1001).holds());
    assert_eq!(read("10", 50_000, 4000).longest_overrun, Duration::from_secs(3));
}

#[test]
fn a_call_that_names_the_dead_shard_or_meets_no_outage_is_not_judged() {
    for verdict in
        [pay("11", 50_000, 50_000), read("11", 50_000, 50_000), pay("01", 5000, 1500), read("01", 200_000, 1500)]
    {
        assert!(verdict.holds() && verdict.calls_beside_outages == 0);
    }
}
