use std::num::NonZeroU32;

use ledger::*;

use crate::{holds::key, support::*};

const FIRST: TimelineId = TimelineId(NonZeroU32::MIN);
const SECOND: TimelineId = TimelineId(NonZeroU32::MAX);

fn time(step: TimeStep) -> Command {
    Command::Time(Box::new(step))
}

fn timeline(id: TimelineId, count: Millis) -> Timeline {
    Timeline { id, anchor: Anchor { count, ..Anchor::default() }, earlier: None }
}

fn pay(instruction: Instruction, manner: Manner) -> Command {
    Command::pay_with(instruction, Payee::Holds(pny()), Absence::default(), Findings::default(), manner)
}

/// Holds 10 for a minute, counted from 500.
fn opening(id: u64, account: AccountId, timeline: TimelineId) -> Command {
    let hold = Hold { id: key(id), account, amount: 10.try_into().unwrap(), expires_in: 60.try_into().unwrap() };
    let hold_start = Some(HoldStart { moment: Moment { timeline, count: 500 }, date: NOW });
    pay(hold.into(), Manner { hold_start, ..Manner::default() })
}

fn with_holds(accounts: &[AccountId]) -> Shard {
    let mut shard = funded(accounts);
    shard.run(time(TimeStep::Anchor(Prefix::ROOT, timeline(FIRST, 0)))).unwrap();
    accounts.iter().for_each(|&account| _ = shard.run(opening(1, account, FIRST)).unwrap());
    shard
}

fn ended(shard: &Shard, timeline: TimelineId, count: Millis) -> usize {
    shard.ended_holds(shard.served().unwrap(), Moment { timeline, count }).count()
}

fn counts(shard: &Shard) -> Vec<(Prefix, Millis)> {
    shard.timelines().under(shard.served().unwrap()).map(|(keys, it)| (keys, it.anchor.count)).collect()
}

#[test]
fn a_hold_ends_on_its_own_timeline_a_lifetime_after_its_entry() {
    let rider = under("", 0);
    let mut shard = with_holds(&[rider]);
    assert_eq!(shard.run(opening(2, rider, SECOND)), Err(Refusal::Untimely), "there is no such timeline");
    shard.run(time(TimeStep::Anchor(Prefix::ROOT, timeline(SECOND, 0)))).unwrap();
    assert_eq!(shard.apply(Timestamp(NOW.0 + 3001), opening(2, rider, SECOND)), Err(Refusal::Untimely));
    shard.apply(Timestamp(NOW.0 + 70), opening(2, rider, SECOND)).unwrap();
    assert_eq!([60_499, 60_500, Millis::MAX].map(|count| ended(&shard, FIRST, count)), [0, 1, 1]);
    assert_eq!([60_569, 60_570].map(|count| ended(&shard, SECOND, count)), [0, 1]);

    shard.apply(Timestamp(u64::from(u32::MAX) << 10), Command::ExpireHolds(vec![rider])).unwrap();
    assert_eq!(shard.open_holds(rider).len(), 2, "a date has closed a hold");
    assert_eq!(shard.run(time(TimeStep::Retire(Prefix::ROOT, FIRST))), Err(Refusal::Busy));
    shard.run(time(TimeStep::Expire(vec![(rider, key(1))]))).unwrap();
    shard.run(time(TimeStep::Retire(Prefix::ROOT, FIRST))).unwrap();
    assert_eq!((ended(&shard, SECOND, Millis::MAX), counts(&shard).len()), (1, 1));
}

#[test]
fn an_overdue_hold_decides_no_payment() {
    let (rider, gate) = (under("", 0), under("", 1));
    let capture = Terms { hold: Some(HoldTerm::Capture(key(1))), ..Terms::default() };
    let up_to = Terms::default().with(Rules { up_to: true, ..Rules::default() });
    let up_to_capture = Terms { hold: Some(HoldTerm::Capture(key(2))), ..up_to.clone() };
    let cases = [
        (5, capture, true),
        (85, Terms::default(), true),
        (95, up_to.clone(), true),
        (95, up_to_capture, true),
        (80, up_to, false),
        (80, Terms::default(), false),
        (101, Terms::default(), false),
    ];
    let payments =
        cases.map(|(amount, terms, waits)| (Instruction { transfer: transfer(9, rider, gate, amount), terms }, waits));
    let closing = Closing { id: key(9), account: gate, sweep_to: rider };
    for (payment, waits) in payments.into_iter().chain([(closing.into(), true)]) {
        for (age_ms, is_overdue) in [(59_999, false), (60_000, true)] {
            let mut shard = with_holds(&[rider, gate]);
            shard.apply(Timestamp(NOW.0 + 1000), opening(2, rider, FIRST)).unwrap();
            let records = shard.appended();
            let result = shard.apply(Timestamp(NOW.0 + age_ms), pay(payment.clone(), Manner::default()));
            assert_eq!(result == Err(Refusal::Untimely), waits && is_overdue, "{payment:?} gave {result:?}");
            assert_eq!(shard.appended() == records, result.is_err());
        }
    }
}

#[test]
fn timelines_and_ends_move_with_their_keys_at_any_moment_of_a_handoff() {
    let riders = [under("0", 0), under("11", 0), under("11", 1), under("10", 0)];
    for parcels in 0..20 {
        let mut giver = with_holds(&riders);
        let (_, mut receiver) = begin_split(&mut giver, 2);
        (0..parcels).for_each(|_| _ = giver.pack(2));
        giver.run(time(TimeStep::Anchor(Prefix::ROOT, timeline(FIRST, 7)))).unwrap();
        giver.run(opening(2, riders[1], FIRST)).unwrap();
        finish(&mut giver, &mut receiver);
        assert_eq!([&giver, &receiver].map(|it| ended(it, FIRST, 60_500)), [1, 4]);

        // A step that was proposed before the split changes only the half that stays.
        giver.run(time(TimeStep::Anchor(Prefix::ROOT, timeline(FIRST, 9)))).unwrap();
        giver.run(Step::Discard(receiver.marker().unwrap()).into()).unwrap();
        merge(receiver, &mut giver);
        assert_eq!(counts(&giver), [(prefix("0"), 9), (prefix("1"), 7)]);
        assert_eq!(ended(&giver, FIRST, 60_500), 5);
    }
}

#[test]
fn a_snapshot_has_them_and_shows_any_damage_to_them() {
    let mut shard = with_holds(&[under("", 0), under("", 1)]);
    let copy = shard.start_copy();
    let slice = shard.next_slice(copy, u32::MAX).contents;
    let restore = |slice: &[u8]| Restore::new(DEPTH, SECRET).absorb(slice);
    let restored = restore(&slice).unwrap().unwrap();
    assert_eq!((restored.digest(), restored.timelines()), (shard.digest(), shard.timelines()));
    assert_eq!(ended(&restored, FIRST, 60_500), 2);
    assert!((1..30).all(|lost| restore(&slice[..slice.len() - lost]).is_err()));
}

#[test]
fn a_hold_of_an_earlier_format_gets_an_end_once_in_place_of_its_deadline_or_timer() {
    let rider = under("", 0);
    let mut shard = with_holds(&[rider]);
    for (id, is_timed_hold) in [(2, false), (3, true)] {
        let hold =
            Hold { id: key(id), account: rider, amount: 1.try_into().unwrap(), expires_in: 5.try_into().unwrap() };
        shard.run(pay(hold.into(), Manner { is_timed_hold, ..Manner::default() })).unwrap();
    }
    for (timeline, count, uncounted) in [(SECOND, 1, 2), (FIRST, 100, 0), (FIRST, 1, 0)] {
        let ends = Vec::from_iter((1..=3).map(|id| (rider, key(id), Moment { timeline, count })));
        shard.run(time(TimeStep::Count(ends))).unwrap();
        assert_eq!(shard.uncounted_holds().count(), uncounted);
    }
    assert_eq!([99, 100, 60_500].map(|count| ended(&shard, FIRST, count)), [0, 2, 3]);
}
