use ledger::*;

use crate::support::*;

fn marker(bits: &str, epoch: u64, group: u64) -> Option<Marker> {
    Some(Marker { prefix: prefix(bits), epoch: Epoch(epoch), group: GroupId(group) })
}

#[test]
fn nobody_serves_the_moving_keys_between_the_seal_and_the_closing_parcel() {
    let (a, b) = (under("0", 0), under("1", 0));
    let mut low = funded(&[a, b]);
    let (handoff, mut high) = begin_split(&mut low, 2);
    assert_eq!(low.step(Step::Seal(handoff)), Err(Refusal::Stale), "nothing is packed yet");
    high.import(handoff, [low.pack(u32::MAX)]).unwrap();
    let (outcome, _) = low.pay(transfer(1, b, a, 40)).unwrap();
    low.step(Step::Seal(handoff)).unwrap();
    for shard in [&mut low, &mut high] {
        assert_eq!(shard.pay(transfer(2, b, a, 1)), Err(Refusal::NotOwner));
        assert_eq!(shard.pay(transfer(1, b, a, 40)), Err(Refusal::NotOwner));
        assert_eq!(shard.account(b), Err(Refusal::NotOwner));
    }
    assert_eq!((low.currency_of(b), high.currency_of(b)), (Some(pny()), None));
    let mut currencies = [None; 2];
    low.fill_currencies(&[a, b], &mut currencies);
    assert_eq!(currencies, [Some(pny()); 2], "a frozen account can still be named as a payee");
    assert_eq!(low.step(Step::Abort(handoff)), Err(Refusal::Stale));

    assert_eq!(high.import(handoff, low.parcels()), Ok(Applied::Done));
    assert_eq!((low.marker(), high.marker()), (marker("0", 2, 1), marker("1", 2, 2)));
    assert_eq!((high.pay(transfer(1, b, a, 40)), high.balance(b)), (Ok((outcome, true)), 60));
}

#[test]
fn frozen_records_go_only_on_proof_that_they_are_served_elsewhere() {
    let mut low = funded(&[under("0", 0), under("10", 0), under("11", 0)]);
    let (_, mut high) = begin_split(&mut low, 2);
    finish(&mut low, &mut high);
    for no_proof in [marker("", 1, 1), low.marker()] {
        assert_eq!(low.step(Step::Discard(no_proof.unwrap())), Err(Refusal::Stale));
    }
    assert_eq!(low.begin(Receiver::New(GroupId(4))), Err(Refusal::Busy));
    let top = split(&mut high, 3);
    low.step(Step::Discard(top.marker().unwrap())).unwrap();
    assert_eq!(low.accounts() + high.accounts() + top.accounts(), 4);
    assert!(low.giving().is_none());
}

#[test]
fn a_merge_outranks_both_halves_and_supersedes_the_giver() {
    let mut low = funded(&[]);
    let mut high = split(&mut low, 2);
    merge(split(&mut high, 3), &mut high);
    let before = low.marker().unwrap();
    begin_merge(&mut high, &mut low);
    finish(&mut high, &mut low);
    assert_eq!((low.marker(), high.marker(), high.served()), (marker("", 5, 1), marker("1", 4, 2), None));
    assert!(high.is_superseded_by(low.marker().unwrap()));
    assert!(!high.is_superseded_by(before) && !high.is_superseded_by(marker("", 1, 1).unwrap()));
}

#[test]
fn an_abort_is_visible_in_the_givers_marker() {
    let mut low = funded(&[under("1", 0)]);
    let (handoff, waiting) = begin_split(&mut low, 2);
    low.step(Step::Abort(handoff)).unwrap();
    assert!(waiting.is_superseded_by(low.marker().unwrap()));
    assert_eq!(low.step(Step::Begin { handoff, address: Default::default() }), Err(Refusal::Stale));

    let mut high = split(&mut low, 3);
    let before = low.digest();
    let handoff = begin_merge(&mut high, &mut low);
    low.import(handoff, [high.pack(u32::MAX)]).unwrap();
    assert_eq!(low.step(Step::Discard(high.marker().unwrap())), Err(Refusal::Stale));
    high.step(Step::Abort(handoff)).unwrap();
    low.step(Step::Discard(high.marker().unwrap())).unwrap();
    assert_eq!(low.digest(), before);
}

#[test]
fn a_handoff_must_fit_both_groups_as_they_are_now() {
    let mut low = funded(&[]);
    let mut high = split(&mut low, 2);
    assert_eq!(low.begin(Receiver::Sibling(high.marker().unwrap())), Err(Refusal::Stale), "the 1-sibling gives");
    let late = high.begin(Receiver::Sibling(low.marker().unwrap())).unwrap();
    let (own, mut quarter) = begin_split(&mut low, 3);
    assert_eq!(low.step(Step::Expect(late)), Err(Refusal::Busy));
    finish(&mut low, &mut quarter);
    assert_eq!(quarter.step(Step::Expect(own)), Err(Refusal::Stale));
    assert_eq!(quarter.import(own, low.parcels()), Err(Refusal::Stale));

    low.step(Step::Discard(quarter.marker().unwrap())).unwrap();
    begin_merge(&mut quarter, &mut low);
    assert_eq!(low.begin(Receiver::New(GroupId(4))), Err(Refusal::Busy));
    finish(&mut quarter, &mut low);
    assert_eq!(low.step(Step::Expect(late)), Err(Refusal::Stale), "the same prefix, in a later epoch");
}

#[test]
fn a_bucket_is_never_split() {
    let mut shard = funded(&[]);
    (0..DEPTH).for_each(|depth| drop(split(&mut shard, 2 + u64::from(depth))));
    assert_eq!(shard.begin(Receiver::New(GroupId(9))), Err(Refusal::TooDeep));
}

#[test]
fn parcels_are_staged_in_order() {
    let mut low = funded(&[under("1", 0), under("1", 1)]);
    let (handoff, mut high) = begin_split(&mut low, 2);
    let parcels = [low.pack(1), low.pack(1), low.pack(1)];
    for (sent, next) in [(1, 0), (0, 1), (2, 1), (1, 2), (0, 2), (2, 3)] {
        assert_eq!(high.import(handoff, [parcels[sent].clone()]), Ok(Applied::Staged { next }));
    }
}

#[test]
fn no_damage_to_a_parcel_gets_into_service_and_a_repack_recovers_even_after_the_seal() {
    let (a, b) = (under("0", 0), under("1", 0));
    let sealed = || {
        let mut low = funded(&[a, b]);
        let (handoff, high) = begin_split(&mut low, 2);
        low.pack(u32::MAX);
        low.pay(transfer(1, b, a, 40)).unwrap();
        low.step(Step::Seal(handoff)).unwrap();
        (low, handoff, high)
    };
    let (low, handoff, mut sound) = sealed();
    sound.import(handoff, low.parcels()).unwrap();

    let mut repacks = 0;
    for parcel in low.parcels() {
        for bit in 0..parcel.contents.len() * 8 {
            let (mut low, handoff, mut high) = sealed();
            let (mut parcels, mut contents) = (low.parcels(), parcel.contents.to_vec());
            contents[bit / 8] ^= 1 << (bit % 8);
            parcels[parcel.number as usize].contents = contents.into();
            if let Err(Refusal::Spoiled { parcel: spoiled }) = high.import(handoff, parcels) {
                assert_eq!(high.import(handoff, low.parcels()), Err(Refusal::Spoiled { parcel: spoiled }));
                low.step(Step::Repack { handoff, spoiled }).unwrap();
                assert_eq!(low.step(Step::Repack { handoff, spoiled }), Err(Refusal::Stale));
                assert_eq!(high.import(handoff, [low.pack(2), low.pack(u32::MAX)]), Ok(Applied::Done));
                repacks += 1;
            }
            assert_eq!(high.digest(), sound.digest(), "bit {bit} of parcel {}", parcel.number);
        }
    }
    assert!(repacks > 1000);
}

#[test]
fn a_patch_mends_any_damage_to_a_closing_parcel_and_carries_only_the_buckets_that_differ() {
    let accounts = Vec::from_iter((0..20).map(|nth| under("1", nth)));
    let (a, b) = (under("0", 0), accounts[0]);
    let sealed = || {
        let mut low = funded(&[&accounts[..], &[a]].concat());
        let (handoff, mut high) = begin_split(&mut low, 2);
        high.import(handoff, [low.pack(u32::MAX)]).unwrap();
        low.pay(transfer(100, b, a, 40)).unwrap();
        let early = Step::PackPatch { handoff, imported: 0, records: 1, sound: Default::default() };
        assert_eq!(low.step(early), Err(Refusal::Stale));
        low.step(Step::Seal(handoff)).unwrap();
        (low, handoff, high)
    };
    let (low, handoff, mut whole) = sealed();
    whole.import(handoff, low.parcels()).unwrap();
    let (closing, mut patches) = (low.parcels().pop().unwrap(), 0);

    for bit in 0..closing.contents.len() * 8 {
        let ((mut low, handoff, mut high), mut contents) = (sealed(), closing.contents.to_vec());
        contents[bit / 8] ^= 1 << (bit % 8);
        let mut result = high.import(handoff, [Parcel { contents: contents.into(), ..closing }]);
        // The first patch wrongly takes every bucket for sound.
        for is_mistaken in [true, false] {
            let Err(Refusal::Spoiled { parcel: spoiled }) = result else { break };
            let staged = high.staged_digests();
            let sound = if is_mistaken { (0..1 << DEPTH).collect() } else { low.sound_buckets(&staged) };
            assert!(sound.len() + 2 >= staged.len(), "bit {bit} spoiled over two buckets");
            low.step(Step::Repack { handoff, spoiled }).unwrap();
            while !low.giving().unwrap().is_packed() {
                low.step(Step::PackPatch { handoff, imported: 0, records: 3, sound: sound.clone() }).unwrap();
            }
            for parcel in low.parcels() {
                result = high.step(Step::Patch { handoff, parcel });
            }
            patches += usize::from(!is_mistaken);
        }
        assert_eq!((result, high.digest()), (Ok(Applied::Done), whole.digest()), "bit {bit}");
        assert_eq!(
            (high.size(), high.records(), high.unarchived()),
            (whole.size(), whole.records(), whole.unarchived())
        );
        assert!(accounts.iter().all(|&id| high.account(id) == whole.account(id)), "bit {bit}");
    }
    assert!(patches > 300);
}

#[test]
fn parcels_stay_small_however_big_the_bucket_or_the_backlog() {
    let (till, a) = (under("1", 0), under("0", 0));
    let mut low = funded(&[till, a]);
    let churn = |shard: &mut Shard, ids: std::ops::Range<u64>| {
        for id in ids {
            shard.pay(transfer(id, till, a, 1)).unwrap();
            shard.pay(transfer(id, a, till, 1)).unwrap();
        }
    };
    churn(&mut low, 0..20_000);
    let (handoff, mut high) = begin_split(&mut low, 2);
    while !low.giving().unwrap().is_packed() {
        assert!(low.pack(1000).contents.len() < 100_000);
    }
    low.step(Step::Seal(handoff)).unwrap();
    assert!(low.parcels().last().unwrap().contents.len() < 100, "the closing parcel holds only what changed");
    high.import(handoff, low.parcels()).unwrap();
    low.step(Step::Discard(high.marker().unwrap())).unwrap();
    assert!(low.sweep(), "one sweep does not free it all");

    let mut low = funded(&[till, a]);
    let (handoff, mut high) = begin_split(&mut low, 2);
    low.pack(u32::MAX);
    churn(&mut low, 0..40_000);
    low.step(Step::Seal(handoff)).unwrap();
    assert!(low.parcels().len() > 3 && low.parcels().iter().all(|parcel| parcel.contents.len() < 3 << 20));
    assert_eq!(high.import(handoff, low.parcels()), Ok(Applied::Done));
}

#[test]
fn a_busy_payers_merge_carries_only_its_records_and_its_open_receipts_whichever_replica_packs() {
    let (payer, payee) = (under("1", 0), under("0", 0));
    let mut low = funded(&[payer, payee]);
    let mut high = split(&mut low, 2);
    let (handoff, stream) = (begin_merge(&mut high, &mut low), Stream(prefix("1").first()));
    high.step(Step::PackTersely { handoff, imported: 0, records: u32::MAX }).unwrap();
    let pay = |shard: &mut Shard, numbers: std::ops::RangeInclusive<u64>| {
        numbers.clone().for_each(|number| _ = shard.pay(transfer(100 + number, payer, payee, 1)).unwrap());
        shard.run(Command::Acknowledge { stream, numbers: numbers.filter(|it| it % 10 > 0).collect() }).unwrap();
    };
    pay(&mut high, 1..=50);
    let mut restored = high.duplicate();
    for replica in [&mut high, &mut restored] {
        pay(replica, 51..=100);
        assert_eq!(
            replica.giving().unwrap().unpacked_changes(),
            100 + 10 + 2,
            "with the payer's and the stream's first"
        );
        replica.pack(0);
        replica.run(Command::Acknowledge { stream, numbers: vec![10, 100] }).unwrap();
    }
    assert_eq!((high.digest(), high.parcels()), (restored.digest(), restored.parcels()));
    finish(&mut restored, &mut low);
    assert_eq!((low.balance(payer), low.receipts()), (0, 8));
}
