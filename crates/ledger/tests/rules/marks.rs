//! Telling a shard that has been rolled back from one that has not.

use ledger::*;

use crate::support::*;

fn mark(shard: &mut Shard) -> ArchiveMark {
    let mark = shard.next_mark(1).unwrap();
    shard.run(Command::Mark(mark)).unwrap();
    mark
}

#[test]
fn a_shard_that_is_behind_a_mark_refuses_everything_and_so_does_its_snapshot() {
    let accounts = [under("0", 0), under("1", 0)];
    let (mut old, mut live) = (funded(&accounts), funded(&accounts));
    // Only a half that the old copy has never heard of has written a file since.
    let ahead = mark(&mut split(&mut live, 2));

    live.run(Command::Compare(ahead)).unwrap();
    assert!(!live.is_outdated());
    old.run(Command::Compare(ahead)).unwrap();
    let copy = old.start_copy();
    let mut old = Restore::new(DEPTH, SECRET).absorb(&old.next_slice(copy, u32::MAX).contents).unwrap().unwrap();
    assert_eq!(old.pay(transfer(9, accounts[0], accounts[1], 1)), Err(Refusal::Outdated));
    assert_eq!(old.run(Command::Mark(ahead)), Err(Refusal::Outdated));
}

#[test]
fn a_merge_hides_no_old_half_behind_its_siblings_higher_number() {
    let mut lower = funded(&[]);
    let first = mark(&mut lower);
    let upper = split(&mut lower, 2);
    let lost = upper.next_mark(1).unwrap();
    let kept = [(); 3].map(|()| mark(&mut lower));
    merge(upper, &mut lower);
    assert!(lower.is_behind(lost));
    assert!(kept.into_iter().chain([first]).all(|mark| lower.has_committed(mark)));
    let next = lower.next_mark(1).unwrap();
    assert_eq!(next, ArchiveMark { prefix: Prefix::ROOT, number: (lower.marker().unwrap().epoch.0 << 40) + 1 });
    assert!(kept.iter().all(|mark| mark.number < next.number));
}

#[test]
fn a_mark_that_a_later_leader_overwrote_is_behind_that_leaders_own() {
    let (mut old, mut live) = (funded(&[]), funded(&[]));
    old.run(Command::Mark(old.next_mark(3).unwrap())).unwrap();
    let stored = live.next_mark(4).unwrap();
    live.run(Command::Mark(stored)).unwrap();
    assert!(old.is_behind(stored));
}

#[test]
fn an_overwritten_mark_is_behind_that_of_a_new_group_whose_terms_have_begun_again() {
    let (mut old, mut live) = (funded(&[]), funded(&[]));
    old.run(Command::Mark(old.next_mark(1000).unwrap())).unwrap();
    assert!(old.is_behind(mark(&mut split(&mut live, 2))));
}

#[test]
fn a_mark_that_meets_a_seal_is_not_committed() {
    let mut shard = funded(&[]);
    let late = shard.next_mark(1).unwrap();
    split(&mut shard, 2);
    assert_eq!(shard.run(Command::Mark(late)), Err(Refusal::NotOwner));
    mark(&mut shard);
    assert!(!shard.has_committed(late));
}

#[test]
fn a_new_group_has_missed_its_split_only_if_its_own_keys_have_a_later_mark() {
    let mut giver = funded(&[]);
    let handoff = Handoff { giver: giver.marker().unwrap(), receiver: Receiver::New(GroupId(2)) };
    let (waiting, before) = (Shard::waiting(handoff, DEPTH, SECRET), mark(&mut giver));
    let mut upper = split(&mut giver, 2);
    assert!(!waiting.has_missed_its_split(before));
    assert!(!waiting.has_missed_its_split(mark(&mut giver)));
    assert!(waiting.has_missed_its_split(mark(&mut split(&mut upper, 3))));
    assert!(waiting.has_missed_its_split(mark(&mut upper)));
}
