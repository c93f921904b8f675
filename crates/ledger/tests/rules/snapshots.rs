use ledger::*;

use crate::support::*;

/// Two shards in the middle of a merge, with receipts and cursors.
fn merging() -> (Shard, Shard) {
    let (a, b) = (under("0", 0), under("1", 0));
    let mut low = funded(&[a, b, under("1", 1)]);
    let mut high = split(&mut low, 2);
    low.pay(transfer(1, a, b, 5)).unwrap();
    high.pay(transfer(1, b, a, 500)).unwrap();
    high.pay(transfer(2, b, a, 7)).unwrap();
    high.run(Command::Deliver(low.delivery("1").into())).unwrap();
    let handoff = begin_merge(&mut high, &mut low);
    low.import(handoff, [high.pack(4)]).unwrap();
    (low, high)
}

fn whole(shard: &mut Shard) -> Slice {
    let copy = shard.start_copy();
    shard.next_slice(copy, u32::MAX)
}

/// As on another node, which has another secret.
fn restored(shard: &mut Shard) -> Shard {
    Restore::new(DEPTH, HashSecret::new(2)).absorb(&whole(shard).contents).unwrap().unwrap()
}

#[test]
fn a_handoff_carries_on_from_snapshots_of_both_sides() {
    let (mut low, mut high) = merging();
    let (mut low_again, mut high_again) = (restored(&mut low), restored(&mut high));
    finish(&mut high, &mut low);
    finish(&mut high_again, &mut low_again);
    assert_eq!(high.parcels(), high_again.parcels());
    assert_eq!(low.digest(), low_again.digest());
}

#[test]
fn a_snapshot_does_not_depend_on_the_hash_secret() {
    let mut shard = funded(&Vec::from_iter((0..100).map(|nth| under("", nth))));
    assert_eq!(whole(&mut restored(&mut shard)).contents, whole(&mut shard).contents);
}

#[test]
fn changes_that_are_cut_into_small_slices_all_arrive_once() {
    let (a, b) = (under("0", 0), under("1", 0));
    for limit in [1, 100, 1000] {
        let (mut shard, mut restore) = (funded(&[a, b]), Restore::new(DEPTH, SECRET));
        let copy = shard.start_copy();
        for id in 1..100 {
            shard.pay(transfer(id, a, b, 1)).unwrap();
            if id == 50 {
                assert!(restore.absorb(&shard.next_slice(copy, 100).contents).unwrap().is_none());
            }
        }
        let restored = loop {
            let changes = shard.unsent_changes(copy);
            shard.limit_next_slice(copy, limit);
            assert_eq!(shard.unsent_changes(copy), changes);
            let slice = shard.next_slice(copy, if changes == 0 { u32::MAX } else { 0 });
            assert!(changes == 0 || slice.contents.len() < limit + 200, "{} bytes", slice.contents.len());
            if let Some(restored) = restore.absorb(&slice.contents).unwrap() {
                break restored;
            }
        };
        assert_eq!(restored.digest(), shard.digest());
    }
}

#[test]
fn a_damaged_slice_is_an_error_or_harmless() {
    let (_, mut shard) = merging();
    let slice = whole(&mut shard).contents;
    for bit in 0..slice.len() * 8 {
        let mut damaged = slice.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        if let Ok(Some(restored)) = Restore::new(DEPTH, SECRET).absorb(&damaged) {
            assert_eq!(restored.digest(), shard.digest(), "bit {bit}");
        }
        assert!(Restore::new(DEPTH, SECRET).absorb(&slice[..bit / 8]).is_err());
    }
}

#[test]
fn a_missing_slice_is_an_error() {
    let (_, mut shard) = merging();
    let copy = shard.start_copy();
    shard.next_slice(copy, 2);
    assert!(Restore::new(DEPTH, SECRET).absorb(&shard.next_slice(copy, u32::MAX).contents).is_err());
}

/// If this fails, snapshots on disk can no longer be read: the files' version must change with it.
#[test]
fn the_digest_never_changes() {
    assert_eq!(merging().1.digest(), 15_831_908_912_400_946_513);
}
