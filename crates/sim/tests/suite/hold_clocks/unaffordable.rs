//! A payment that exceeds its payer's whole balance does not wait for an overdue hold.

use rand::{SeedableRng, rngs::SmallRng};

use super::*;

fn payment(world: &World, from: AccountId, to: u128, amount: u64) -> Ask {
    let id = TransferId::new(world.date(), 100 + world.calls().len() as u128);
    Ask::Pay(Transfer { id, from, to: to.into(), amount: amount.try_into().unwrap() }, Wait::Committed)
}

fn lacks_funds(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Rejected(Rejection::InsufficientFunds { .. }))
}

#[test]
fn a_payment_beyond_the_whole_balance_is_rejected_though_a_restored_hold_is_overdue() {
    let mut old = cluster(0, 3);
    let (id, amount) = (TransferId::new(old.date(), 1), 900.try_into().unwrap());
    outcome(&mut old, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 60.try_into().unwrap() }));
    // The step gives the hold a timer, which stands still in the backup.
    set_clocks(&mut old, &[0, 1, 2], 20_000);
    old.run_for(2 * SECOND).unwrap();
    old.ask(0, Ask::Backup(Party::Node(0).addr(), 1)).and_then(|_| old.run_for(70 * SECOND)).unwrap();
    let backup = old.backups().next().unwrap();
    let mut world = World::restore(&old, backup, old.shape().clone(), &mut SmallRng::seed_from_u64(0)).unwrap();
    world.run_for(5 * SECOND).unwrap();

    let calls = [1000, 1001].map(|amount| world.ask(0, payment(&world, RIDER.into(), GATE, amount)).unwrap());
    world.run_for(2 * SECOND).unwrap();
    let [within, beyond] = calls.map(|call| world.calls()[call].paid().map(|paid| paid.outcome));
    assert_eq!(within, None, "a payment that needs the hold's money must wait");
    assert!(beyond.is_some_and(lacks_funds), "{beyond:?}");
}

/// The payment exceeds the balance as it arrives. When it is applied, only the hold stands in its way.
#[test]
fn an_overdue_hold_rejects_no_payment_that_is_just_behind_a_credit() {
    let half = |account: u128| Prefix::of(AccountId::from(account).key(), 1);
    for is_local in [true, false] {
        let friend = (10..1000).find(|&account| (half(account) == half(RIDER)) == is_local).unwrap();
        let mut waited = 0;
        for lag in 0..20 {
            let (mut world, currency) = (cluster(0, 3), "PNY".parse().unwrap());
            let top_up = payment(&world, AccountId::reserve(currency), friend, 500);
            for ask in [Ask::Split(Prefix::ROOT), Ask::Open(friend.into(), currency), top_up] {
                world.ask(0, ask).and_then(|_| world.settle()).unwrap();
            }
            // Each shard learns of the other's account, so that no later payment waits for a look-up.
            for (from, to) in [(RIDER, friend), (friend, RIDER)] {
                world.ask(0, payment(&world, from.into(), to, 1)).and_then(|_| world.settle()).unwrap();
            }
            (0..3).for_each(|node| _ = world.inject(Fault::Distant { node, delay: 2 * MS }).unwrap());
            tap_in(&mut world);
            set_clocks(&mut world, &[0, 1, 2], 3 * HOUR_MS);
            world.run_for(2 * SECOND).unwrap();

            world.ask(0, payment(&world, friend.into(), RIDER, 500)).and_then(|_| world.run_for(lag * 3 * MS)).unwrap();
            let call = world.ask(0, payment(&world, RIDER.into(), friend, 1200)).unwrap();
            world.run_for(SECOND).unwrap();
            match world.calls()[call].paid() {
                Some(paid) => assert!(lacks_funds(paid.outcome), "{:?} at lag {lag}", paid.outcome),
                None => waited += 1,
            }
        }
        assert!(waited > 0, "no payment came after the credit");
    }
}
