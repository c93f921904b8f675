//! The Rust client, paying without a break while the cluster changes under it.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use client::{Client, PayError, Wait, new_transfer_id};
use ledger::{AccountId, Rejection, Transfer};
use rustix::process::Signal;

use crate::up::{NODES, Up, eventually};

const ACCOUNTS: usize = 200;

/// Keeps books of its own until `stop`. After each round of settled payments, the ledger's must be the same.
#[tokio::main(flavor = "current_thread")]
async fn pay_and_reconcile(up: &Up, rounds: &AtomicU64, stop: &AtomicBool) {
    let timeout = Duration::from_secs(30);
    let client =
        Client::new(vec![up.addr(0).into()], up.credentials()).with_timeout(timeout).with_settle_timeout(timeout);
    let ids: Vec<AccountId> = (1..=ACCOUNTS as u128).map(AccountId::from).collect();
    let mut books = vec![100; ACCOUNTS];
    while !stop.load(Relaxed) {
        let payees = (0..ACCOUNTS).map(|from| (from, (from + rand::random_range(1..ACCOUNTS)) % ACCOUNTS));
        let plan: Vec<_> = payees.map(|(from, to)| (from, to, rand::random_range(1..60u32))).collect();
        let transfer = |&(from, to, amount): &(usize, usize, u32)| Transfer {
            id: new_transfer_id(),
            from: ids[from],
            to: ids[to],
            amount: u64::from(amount).try_into().unwrap(),
        };
        let outcomes = client.transfer_batch(&plan.iter().map(transfer).collect::<Vec<_>>(), Wait::Settled).await;
        for ((from, to, amount), outcome) in plan.into_iter().zip(outcomes) {
            match outcome {
                Ok(commit) if commit.settled => {
                    books[from] -= i64::from(amount);
                    books[to] += i64::from(amount);
                }
                Err(PayError::Rejected { reason: Rejection::InsufficientFunds { .. }, .. }) => {}
                other => panic!("{other:?}"),
            }
        }
        let accounts = client.account_batch(&ids).await.into_iter();
        assert_eq!(accounts.map(|account| account.unwrap().unwrap().balance as i64).collect::<Vec<_>>(), books);
        rounds.fetch_add(1, Relaxed);
    }
}

/// Runs `story` beside the payments. Its argument waits until more of them have gone through.
fn while_paying(up: &Up, story: impl FnOnce(&dyn Fn()) + Send) {
    let (rounds, stop) = (AtomicU64::new(0), AtomicBool::new(false));
    let more_payments = || {
        let enough = rounds.load(Relaxed) + 3;
        eventually("payments go through", || (rounds.load(Relaxed) >= enough).then_some(()));
    };
    thread::scope(|scope| {
        scope.spawn(|| pay_and_reconcile(up, &rounds, &stop));
        let told = scope.spawn(|| story(&more_payments)).join();
        stop.store(true, Relaxed);
        told.unwrap();
    });
}

#[test]
fn the_books_balance_through_splits_and_merges() {
    let up = Up::with_accounts(1, ACCOUNTS as u64);
    while_paying(&up, |more_payments| {
        for (how, prefix, prefixes) in [
            ("split", "", &["0", "1"][..]),
            ("split", "0", &["00", "01", "1"]),
            ("merge", "00", &["0", "1"]),
            ("merge", "1", &[""]),
            ("split", "", &["0", "1"]),
        ] {
            more_payments();
            up.reshape(how, prefix, prefixes);
        }
        more_payments();
    });
}

#[test]
#[ignore = "long"]
fn the_books_balance_when_nodes_pause_and_the_only_seed_dies() {
    let up = Up::with_accounts(4, ACCOUNTS as u64);
    while_paying(&up, |more_payments| {
        for node in 0..NODES {
            more_payments();
            up.signal(node, Signal::STOP);
            more_payments();
            up.signal(node, Signal::CONT);
        }
        more_payments();
        up.signal(0, Signal::KILL);
        more_payments();
    });
}
