//! Restoring cuts that catch a handoff half way.

use std::time::Duration;

use ledger::*;

use crate::{
    holds::{key, timed_hold},
    support::*,
};

/// Backs the shards up at cut 1, and restores them.
fn restore<const N: usize>(shards: [&mut Shard; N]) -> Result<Restored, Invalid> {
    let rebuild = |shard: &mut Shard| {
        let copy = shard.start_backup(1);
        shard.step_backup(copy, u32::MAX);
        shard.run(Command::Cut(1)).unwrap();
        let mut restore = Restore::at_cut(1, DEPTH, SECRET);
        shard.take_backup_slices(copy).iter().find_map(|slice| restore.absorb(&slice.contents).unwrap())
    };
    let mut groups = (100..).map(GroupId);
    Restored::new(shards.into_iter().filter_map(rebuild).collect(), || groups.next().unwrap())
}

#[test]
fn a_cut_between_a_seal_and_its_activation_is_refused() {
    let mut giver = funded(&[under("0", 0), under("1", 0)]);
    let (handoff, mut receiver) = begin_split(&mut giver, 2);
    giver.pack(u32::MAX);
    giver.step(Step::Seal(handoff)).unwrap();
    assert!(restore([&mut giver, &mut receiver]).is_err_and(|why| why.0.contains("every key exactly once")));
}

/// Bug 2503. A merge's giver serves nothing once it has sealed, and a split's may follow a step back of the clocks.
#[test]
fn a_shards_latest_date_covers_the_range_that_a_cut_takes_from_it() {
    for is_merge in [true, false] {
        let mut lower = funded(&[under("0", 0), under("1", 0)]);
        lower.run(Command::BeginEra(1)).unwrap();
        let (handoff, mut giver) = if is_merge {
            let mut upper = split(&mut lower, 2);
            (begin_merge(&mut upper, &mut lower), upper)
        } else {
            (begin_split(&mut lower, 2).0, lower)
        };
        giver.pack(u32::MAX);
        giver.step(Step::Seal(handoff)).unwrap();
        _ = giver.apply(NOW.minus(Duration::from_hours(1)), Command::Open { account: under("0", 1), currency: pny() });
        assert!(giver.present().date() < NOW);
        assert_eq!([giver.latest_date(), giver.sealed_range().unwrap().present().date()], [NOW; 2]);
    }
}

#[test]
fn a_giver_that_has_not_discarded_its_records_is_restored_without_what_it_gave() {
    let mut giver = funded(&[under("0", 0), under("1", 0)]);
    // This gives every key a cursor, which two shards must not both have when they merge.
    let mark = giver.next_mark(1).unwrap();
    giver.run(Command::Mark(mark)).unwrap();
    let (_, mut receiver) = begin_split(&mut giver, 2);
    finish(&mut giver, &mut receiver);

    let Ok([mut lower, upper]) = <[Shard; 2]>::try_from(restore([&mut giver, &mut receiver]).unwrap().into_shards())
    else {
        panic!("two shards were backed up");
    };
    assert_eq!(lower.accounts() + upper.accounts(), 3);
    merge(upper, &mut lower);
    assert!(lower.has_committed(mark));
    assert_eq!(lower.balance(under("1", 0)), 100);
}

#[test]
fn audits_add_nothing_to_a_copy() {
    let mut shard = funded(&[under("0", 0)]);
    let copy = shard.start_backup(BACKUP_CUT_STRIDE);
    shard.step_backup(copy, u32::MAX);
    shard.take_backup_slices(copy);
    (1..1000).for_each(|number| _ = shard.run(Command::Cut(number)).unwrap());
    assert!(shard.take_backup_slices(copy).is_empty());

    // An audit's number has overtaken the backup's on its way here.
    shard.run(Command::Cut(BACKUP_CUT_STRIDE + 1)).unwrap();
    let endings = Vec::from_iter(shard.take_backup_slices(copy).into_iter().filter_map(|slice| slice.ends));
    assert!(matches!(&endings[..], [cut] if cut.numbers.contains(&BACKUP_CUT_STRIDE)), "{endings:?}");
}

#[test]
fn a_hold_is_restored_with_its_timer() {
    let rider = under("", 0);
    let mut shard = funded(&[rider]);
    timed_hold(&mut shard, 1, rider, 10);
    shard.run(Command::TimeHolds(vec![(rider, key(1), Timing::Aged(Duration::from_secs(7)))])).unwrap();
    let restored = restore([&mut shard]).unwrap().into_shards().remove(0);
    let [before, after] = [&shard, &restored].map(|shard| Vec::from_iter(shard.timed_holds(None)));
    assert_eq!((&after, after[0].age.as_secs()), (&before, 7));
    assert_eq!(restored.with_expired_holds(after[0].expires).count(), 0);
}

/// An empty shard that is to load this one's backup, and the portions of that, of one byte each.
fn unloaded(shard: &mut Shard) -> (Shard, Vec<Command>) {
    let copy = shard.start_backup(1);
    shard.step_backup(copy, u32::MAX);
    let cut = shard.cut_number() + 1;
    shard.run(Command::Cut(cut)).unwrap();
    let mut portions = Vec::new();
    for mut slice in shard.take_backup_slices(copy).into_iter().map(|slice| slice.contents) {
        while !slice.is_empty() {
            let [from, to] = [0, 1].map(|step| LoadPlace { part: 0, offset: portions.len() as u64 + step });
            let mut rest = slice.split_to(1);
            let ends = Vec::from_iter(slice.is_empty().then(|| std::mem::take(&mut rest)));
            portions.push(Command::Load(Box::new(Portion { from, to, ends, rest })));
        }
    }
    let (marker, size) = (shard.marker().unwrap(), shard.size());
    let plan = LoadPlan { marker, size, cluster: 1, cut, copy: 1, parts: 1, nodes: None };
    (Shard::unloaded(plan, DEPTH, SECRET), portions)
}

#[test]
fn a_shard_serves_nothing_until_its_last_portion_and_takes_none_twice_or_early() {
    let mut original = funded(&[under("0", 0), under("1", 0)]);
    let (mut shard, portions) = unloaded(&mut original);
    assert_eq!(shard.run(portions[1].clone()), Err(Refusal::Stale));
    for portion in portions {
        assert_eq!((shard.account(under("0", 0)), shard.size()), (Err(Refusal::NotOwner), original.size()));
        shard.run(portion.clone()).unwrap();
        assert_eq!(shard.run(portion), Err(Refusal::Stale));
        let copy = shard.start_copy();
        shard = Restore::new(DEPTH, SECRET).absorb(&shard.next_slice(copy, u32::MAX).contents).unwrap().unwrap();
    }
    assert_eq!(shard.digest(), original.digest());
}

#[test]
fn an_old_copy_from_before_the_end_of_its_load_does_not_load_again() {
    let mut served = funded(&[under("0", 0)]);
    let (mut old_copy, portions) = unloaded(&mut served);
    old_copy.run(Command::Compare(served.next_mark(1).unwrap())).unwrap();
    assert_eq!(old_copy.run(portions[0].clone()), Err(Refusal::Outdated));
}

#[test]
fn a_cut_of_the_shipped_log_is_counted_only_if_it_may_stand_for_an_audits() {
    let (mut shard, mut highest) = (Shard::root(GroupId(0), DEPTH, SECRET), 0);
    for audits in [0, 1, 0, 0, 200, 0] {
        let audited = std::iter::successors(Some(highest), |&it| Some(next_audited_cut(it)));
        let audited = Vec::from_iter(audited.skip(1).take(audits));
        highest = next_shipped_cut(audited.last().copied().unwrap_or(highest));
        shard.run(Command::Cut(highest)).unwrap();
        assert_eq!(shard.cut(highest).is_some(), audits > 0);
        assert!(audited.iter().all(|&number| !number.is_multiple_of(CUT_STRIDE) && shard.cut(number).is_some()));
    }
}

pub fn replaced(shard: &mut Shard, random: u64) -> Shard {
    let (mut restored, portions) = unloaded(shard);
    restored.begin_above_lost_versions(random);
    portions.into_iter().for_each(|portion| _ = restored.run(portion).unwrap());
    restored
}

/// Bug 2242. Two ledgers are restored from backups of the first, and one from the second.
#[test]
fn no_restored_ledger_makes_a_version_that_another_has_made() {
    let card = under("", 0);
    let first = || funded(&[card]);
    let mut ledgers = [first(), replaced(&mut first(), 5_000), replaced(&mut first(), 9_000)];
    let grandchild = replaced(&mut replaced(&mut first(), 5_000), 5_000);
    let mut made = std::collections::BTreeSet::new();
    for ledger in ledgers.iter_mut().chain(&mut [grandchild]) {
        let frozen = ledger.set_frozen(card, true, 0).unwrap();
        assert_eq!(ledger.set_frozen(card, false, frozen), Ok(frozen + 1));
        assert!(made.insert(frozen) && made.insert(frozen + 1) && frozen < 1 << 53, "{frozen} among {made:?}");
    }
}

#[test]
fn a_change_whose_version_has_leapt_can_be_repeated() {
    let card = under("", 0);
    let mut shard = replaced(&mut funded(&[card]), 0);
    let label = |nonce| {
        Command::SetLabels(SetLabels { account: under("", 0), labels: Labels::default(), version: 0, nonce }.into())
    };
    let freeze = |nonce| Command::SetFrozen(SetFrozen { account: under("", 0), frozen: true, version: 0, nonce });
    for change in [label as fn(u64) -> Command, freeze] {
        let made = shard.run(change(1));
        assert!(made.is_ok() && made == shard.run(change(1)));
        assert_eq!(shard.run(change(2)), Err(Refusal::OtherVersion(1 << 32)));
    }
}
