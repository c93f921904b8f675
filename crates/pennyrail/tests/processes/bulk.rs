//! A load beside accounts that are in use.

use client::{Bulk, Wait};
use ledger::{AccountId, Prefix, Transfer};

use crate::harness::{Bench, currency, eventually, top_up};

fn rider(number: u64) -> AccountId {
    u128::from(2000 + number).into()
}

/// It sends the payment of a load that has read the account just before its first top-up.
#[test]
fn a_loads_payment_moves_nothing_if_its_payee_has_been_used_meanwhile() {
    let (bench, distributor) = (Bench::start(1), AccountId::distributors(currency()).next().unwrap());
    let pay = |transfer| bench.runtime.block_on(bench.client.transfer_batch(&[transfer], Wait::Settled)).remove(0);
    bench.runtime.block_on(bench.client.open_batch(&[distributor, rider(0), rider(1)], currency()));
    [distributor, rider(0)].into_iter().for_each(|to| _ = pay(Transfer { to, ..top_up() }).unwrap());
    let fund = |to: AccountId| {
        pay(Transfer { id: ledger::TransferId::new(to.date_of_loads(), 1), from: distributor, to, ..top_up() })
    };
    // A rejection would end the load of 158f405f.
    assert_eq!([0, 0, 1].map(|number| fund(rider(number)).unwrap().paid(top_up().amount)), [0, 0, 1]);
    assert_eq!(bench.runtime.block_on(bench.client.account(rider(0))).unwrap().unwrap().balance, 1);
}

#[test]
#[ignore = "long"]
fn among_small_shards_a_load_pays_no_used_account_and_every_other_once() {
    const RIDERS: u64 = 1000;
    let (bench, used) = (Bench::start(1), rider(0));
    let is_beside = |id: AccountId, depth| Prefix::of(used.key(), depth).contains(id.key());
    let distributor = AccountId::distributors(currency()).find(|&id| is_beside(id, 6)).unwrap();
    for keys in (0..).take_while(|&depth| is_beside(distributor, depth)).map(|depth| Prefix::of(used.key(), depth)) {
        eventually(|| {
            _ = bench.runtime.block_on(bench.client.split(keys));
            let routes = bench.runtime.block_on(bench.client.routes(None)).ok()?;
            (routes.len() > usize::from(keys.depth()) + 1).then_some(())
        });
    }
    let pay = |transfer| bench.runtime.block_on(bench.client.transfer_batch(&[transfer], Wait::Settled)).remove(0);
    let balance = |id| bench.runtime.block_on(bench.client.account(id)).unwrap().unwrap().balance;
    let funds = balance(AccountId::reserve(currency()));
    bench.runtime.block_on(bench.client.open_batch(&[distributor, used], currency()));
    [distributor, used].into_iter().for_each(|to| _ = pay(Transfer { to, ..top_up() }).unwrap());
    let id = ledger::TransferId::new(used.date_of_loads(), 1);
    assert!(pay(Transfer { id, from: distributor, to: used, ..top_up() }).is_err(), "it paid a used account");

    for count in [RIDERS, 2 * RIDERS] {
        let bulk = Bulk { accounts: 2000..2000 + count, currency: currency(), balance: 7.try_into().ok() };
        bench.runtime.block_on(bench.client.load(bulk, |_| {})).unwrap();
        let others = bench.runtime.block_on(bench.client.account_batch(&Vec::from_iter((1..count).map(rider))));
        assert!(others.into_iter().all(|it| it.unwrap().unwrap().balance == 7));
        assert_eq!((balance(used), funds - balance(AccountId::reserve(currency()))), (1, 1 + 7 * (count - 1)));
        assert_eq!(balance(AccountId::couriers(currency()).next().unwrap()), 0);
    }
}
