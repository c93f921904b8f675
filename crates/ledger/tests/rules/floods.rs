//! Ids that a caller chose to collide cost no more than any others.
//!
//! These tests compare times, so that they notice any part of the store that is slow on such ids. A flooded table is
//! over a hundred times slower at this size, and the limit is ten.

use std::time::{Duration, Instant};

use ledger::*;

use crate::support::*;

const IDS: u64 = 20_000;

/// One step of SplitMix64, from the documented formula of [`AccountId::key`].
fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

fn join(high: u64, low: u64) -> u128 {
    u128::from(high) << 64 | u128::from(low)
}

/// How long it takes to apply the commands, and then to restore the shard from a snapshot. The best of three tries.
fn cost(commands: &[Command]) -> Duration {
    let once = |_| {
        let (mut shard, start) = (funded(&[under("", 0), under("", 1)]), Instant::now());
        shard.apply_all(NOW, commands.to_vec(), |result| _ = result.unwrap());
        let copy = shard.start_copy();
        Restore::new(DEPTH, SECRET).absorb(&shard.next_slice(copy, u32::MAX).contents).unwrap().unwrap();
        start.elapsed()
    };
    (0..3).map(once).min().unwrap()
}

fn assert_no_dearer(chosen: &[Command], ordinary: &[Command]) {
    let (chosen, ordinary) = (cost(chosen), cost(ordinary));
    assert!(chosen < 10 * ordinary, "chosen ids took {chosen:?}, and ordinary ones {ordinary:?}");
}

#[test]
fn accounts_that_share_one_key_are_no_slower() {
    let sharing = Vec::from_iter((1..=IDS).map(|high| AccountId::from(join(high, mix(high)))));
    assert!(sharing.iter().all(|account| account.key() == sharing[0].key()));
    let open = |account| Command::Open { account, currency: pny() };
    let ordinary = Vec::from_iter((1..=IDS).map(|high| open(join(high, 0).into())));
    assert_no_dearer(&Vec::from_iter(sharing.into_iter().map(open)), &ordinary);
}

/// The index of outcomes once hashed the payer and the id with these steps, and the id's last word can undo them.
#[test]
fn transfer_ids_that_collide_in_an_unkeyed_hash_are_no_slower() {
    let step =
        |state: u64, word: u64| (state.rotate_left(29) ^ word).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let (from, to) = (under("", 0), under("", 1));
    let after_payer = step(step(0, 0), u128::from(from) as u64);
    let pay = |id: u128| {
        let transfer = Transfer { id: id.into(), ..transfer(0, from, to, 1) };
        Command::pay(transfer, Payee::Holds(pny()), Absence::default())
    };
    let highs = (0..IDS).map(|number| (NOW.0 + number) << 16 | 0x7000);
    let colliding = highs.clone().map(|high| pay(join(high, step(after_payer, high).rotate_left(29))));
    assert_no_dearer(&Vec::from_iter(colliding), &Vec::from_iter(highs.map(|high| pay(join(high, mix(high))))));
}
