use std::time::Duration;

use ledger::*;

use crate::support::*;

pub fn key(id: u64) -> TransferId {
    TransferId::new(Timestamp(NOW.0 + id), 0)
}

fn instruct(shard: &mut Shard, instruction: Instruction) -> Result<(Outcome, bool), Refusal> {
    let payee = Payee::Holds(pny());
    match shard.run(Command::pay_with(
        instruction,
        payee,
        Absence::default(),
        Default::default(),
        Default::default(),
    ))? {
        Applied::Paid { outcome, replayed } => Ok((outcome, replayed)),
        other => panic!("{other:?}"),
    }
}

fn opening(id: u64, account: AccountId, amount: u64, seconds: u64) -> Instruction {
    Hold { id: key(id), account, amount: amount.try_into().unwrap(), expires_in: seconds.try_into().unwrap() }.into()
}

/// For a minute.
fn hold(shard: &mut Shard, id: u64, account: AccountId, amount: u64) -> Outcome {
    instruct(shard, opening(id, account, amount, 60)).unwrap().0
}

/// The rejection, if there is one.
fn capture(shard: &mut Shard, hold: u64, transfer: Transfer) -> Option<Rejection> {
    let terms = Terms { hold: Some(HoldTerm::Capture(key(hold))), ..Terms::default() };
    match instruct(shard, Instruction { transfer, terms }).unwrap().0 {
        Outcome::Rejected(rejection) => Some(rejection),
        _ => None,
    }
}

/// The balance, and how much of it is held.
fn funds(shard: &Shard, id: AccountId) -> (u64, u64) {
    let account = shard.account(id).unwrap().unwrap();
    (account.balance, account.held)
}

fn after(milliseconds: u64) -> Timestamp {
    Timestamp(NOW.0 + milliseconds)
}

#[test]
fn held_money_can_be_neither_spent_nor_held_again() {
    let (rider, gate) = (under("", 0), under("", 1));
    let mut shard = funded(&[rider, gate]);
    assert_eq!(hold(&mut shard, 1, rider, 70), Outcome::Held { expires: after(60_000) });
    let held = Outcome::Rejected(Rejection::FundsHeld { sequence: 1, balance: 100 });
    assert_eq!(shard.pay(transfer(2, rider, gate, 31)), Ok((held, false)));
    assert_eq!(hold(&mut shard, 3, rider, 31), held);
    shard.pay(transfer(4, rider, gate, 30)).unwrap();
    assert_eq!(funds(&shard, rider), (70, 70));
    assert_eq!(capture(&mut shard, 3, transfer(5, rider, gate, 1)), Some(Rejection::HoldNotOpen), "it was rejected");
}

#[test]
fn a_capture_frees_the_rest_and_happens_once() {
    let (rider, gate) = (under("", 0), under("", 1));
    let mut shard = funded(&[rider, gate]);
    let opened = hold(&mut shard, 1, rider, 70);
    assert_eq!(capture(&mut shard, 1, transfer(2, gate, rider, 1)), Some(Rejection::HoldNotOpen), "it is another's");
    assert_eq!(capture(&mut shard, 1, transfer(2, rider, gate, 20)), None);
    assert_eq!(capture(&mut shard, 1, transfer(2, rider, gate, 20)), None, "a retry is a replay");
    assert_eq!(capture(&mut shard, 1, transfer(3, rider, gate, 20)), Some(Rejection::HoldNotOpen));
    assert_eq!(instruct(&mut shard, opening(1, rider, 70, 60)), Ok((opened, true)));
    assert_eq!((funds(&shard, rider), shard.balance(gate)), ((80, 0), 120));

    let conflict = Ok((Outcome::Rejected(Rejection::IdempotencyConflict), false));
    assert_eq!(instruct(&mut shard, opening(1, rider, 70, 61)), conflict);
    assert_eq!(shard.pay(transfer(1, rider, gate, 70)), conflict);
    assert_eq!(shard.pay(transfer(2, rider, gate, 20)), conflict);
}

#[test]
fn a_capture_may_exceed_its_hold_from_free_funds_unless_the_account_is_frozen() {
    let (rider, gate) = (under("", 0), under("", 1));
    let mut shard = funded(&[rider, gate]);
    hold(&mut shard, 1, rider, 30);
    hold(&mut shard, 2, rider, 30);
    let held = Rejection::FundsHeld { sequence: 1, balance: 100 };
    assert_eq!(capture(&mut shard, 1, transfer(3, rider, gate, 71)), Some(held));
    assert_eq!(capture(&mut shard, 1, transfer(4, rider, gate, 60)), None, "a rejection leaves the hold open");

    shard.set_frozen(rider, true, 0).unwrap();
    assert_eq!(hold(&mut shard, 5, rider, 1), Outcome::Rejected(Rejection::AccountFrozen));
    assert_eq!(capture(&mut shard, 2, transfer(6, rider, gate, 31)), Some(Rejection::AccountFrozen));
    assert_eq!(capture(&mut shard, 2, transfer(7, rider, gate, 30)), None);
    assert_eq!(funds(&shard, rider), (10, 0));
}

#[test]
fn a_captures_fees_count_against_its_hold() {
    let (rider, gate, bank) = (under("", 0), under("", 1), under("", 2));
    let mut shard = funded(&[rider, gate, bank]);
    hold(&mut shard, 1, rider, 30);
    shard.set_frozen(rider, true, 0).unwrap();
    for (id, fee, balance) in [(2, 6, 100), (3, 5, 70)] {
        let fees = vec![Fee { to: bank, amount: fee.try_into().unwrap() }];
        let terms = Terms { fees, hold: Some(HoldTerm::Capture(key(1))), ..Terms::default() };
        instruct(&mut shard, Instruction { transfer: transfer(id, rider, gate, 25), terms }).unwrap();
        assert_eq!(shard.balance(rider), balance);
    }
}

#[test]
fn an_opening_names_no_payee_and_has_no_other_terms() {
    let Instruction { transfer, terms } = opening(1, under("", 0), 5, 60);
    assert_eq!(terms.validate(transfer), Ok(()));
    assert!(terms.validate(Transfer { to: under("", 1), ..transfer }).is_err());
    assert!(Terms { refund_of: Some(key(0)), ..terms }.validate(transfer).is_err());
}

#[test]
fn an_account_has_only_a_few_holds_and_a_release_makes_room() {
    let account = under("", 0);
    let mut shard = funded(&[account]);
    (0..Hold::MAX_OPEN as u64).for_each(|id| _ = hold(&mut shard, id, account, 1));
    assert_eq!(hold(&mut shard, 100, account, 1), Outcome::Rejected(Rejection::TooManyHolds));
    for was_open in [true, false] {
        assert_eq!(shard.run(Command::ReleaseHold { account, id: key(3) }), Ok(Applied::Released { was_open }));
    }
    assert!(matches!(hold(&mut shard, 101, account, 1), Outcome::Held { .. }));
    assert_eq!(funds(&shard, account), (100, Hold::MAX_OPEN as u64));
}

#[test]
fn only_a_command_of_a_late_enough_time_expires_a_hold() {
    let rider = under("", 0);
    let mut shard = funded(&[rider]);
    instruct(&mut shard, opening(1, rider, 10, 2)).unwrap();
    instruct(&mut shard, opening(2, rider, 20, 1)).unwrap();
    for (now, due, held) in [(999, 0, 30), (1000, 1, 10), (1999, 0, 10), (5000, 1, 0), (9000, 0, 0)] {
        assert_eq!(shard.with_expired_holds(after(now)).count(), due, "at {now}");
        shard.apply(after(now), Command::ExpireHolds(vec![rider])).unwrap();
        assert_eq!(funds(&shard, rider), (100, held), "at {now}");
    }
}

#[test]
fn holds_move_with_their_accounts_at_any_moment_of_a_handoff_and_expire_only_there() {
    let riders: Vec<_> = (0..9).map(|nth| under("11", nth)).collect();
    let expire = |shard: &mut Shard| shard.apply(after(60_000), Command::ExpireHolds(riders.clone())).unwrap();
    for parcels in 0..40 {
        let mut giver = funded(&riders);
        riders[..6].iter().for_each(|&rider| _ = hold(&mut giver, 1, rider, 10));
        let (_, mut receiver) = begin_split(&mut giver, 2);
        (0..parcels).for_each(|_| _ = giver.pack(2));
        riders[..3].iter().for_each(|&account| _ = giver.run(Command::ReleaseHold { account, id: key(1) }));
        riders[5..].iter().for_each(|&rider| _ = hold(&mut giver, 2, rider, 5));
        finish(&mut giver, &mut receiver);

        let sealed = giver.digest();
        expire(&mut giver);
        assert_eq!((giver.digest(), giver.with_expired_holds(after(60_000)).count()), (sealed, 0));
        let held = |shard: &Shard| Vec::from_iter(riders.iter().map(|&rider| funds(shard, rider).1));
        assert_eq!(held(&receiver), [0, 0, 0, 10, 10, 15, 5, 5, 5]);
        assert_eq!(receiver.with_expired_holds(after(60_000)).count(), 6);
        expire(&mut receiver);
        assert_eq!(held(&receiver), [0; 9]);
    }
}

/// For a minute.
pub fn timed_hold(shard: &mut Shard, id: u64, account: AccountId, amount: u64) {
    let instruction = opening(id, account, amount, 60);
    let manner = ledger::Manner { is_timed_hold: true, ..Default::default() };
    shard
        .run(Command::pay_with(instruction, Payee::Unchecked, Absence::default(), Default::default(), manner))
        .unwrap();
}

fn time(shard: &mut Shard, account: AccountId, id: u64, timing: Timing) {
    shard.run(Command::TimeHolds(vec![(account, key(id), timing)])).unwrap();
}

fn ages(shard: &Shard) -> Vec<u64> {
    shard.timed_holds(None).map(|hold| hold.age.as_secs()).collect()
}

#[test]
fn no_date_expires_a_hold_while_it_has_a_timer() {
    let rider = under("", 0);
    let mut shard = funded(&[rider]);
    timed_hold(&mut shard, 1, rider, 10);
    timed_hold(&mut shard, 2, rider, 20);
    hold(&mut shard, 3, rider, 40);
    let expire = |shard: &mut Shard, now| {
        shard.apply(after(now), Command::ExpireHolds(vec![rider])).unwrap();
        (funds(shard, rider).1, shard.with_expired_holds(after(now)).count())
    };
    assert_eq!(expire(&mut shard, 900_000), (30, 0));
    time(&mut shard, rider, 1, Timing::Dated(after(70_000)));
    time(&mut shard, rider, 2, Timing::Dated(after(50_000)));
    assert_eq!([59_999, 60_000, 69_999, 70_000].map(|now| expire(&mut shard, now).0), [30, 10, 10, 0]);
}

#[test]
fn a_timer_never_runs_back_and_ends_with_its_hold() {
    let rider = under("", 0);
    let mut shard = funded(&[rider]);
    (1..=2).for_each(|id| timed_hold(&mut shard, id, rider, 10));
    hold(&mut shard, 3, rider, 10);
    let before = shard.digest();
    [(1, 9), (1, 5), (4, 5)]
        .into_iter()
        .for_each(|(id, age)| time(&mut shard, rider, id, Timing::Aged(Duration::from_secs(age))));
    assert_ne!(shard.digest(), before);
    (1..=3).for_each(|replay| timed_hold(&mut shard, replay, rider, 10));
    assert_eq!(ages(&shard), [0, 9]);
    time(&mut shard, rider, 1, Timing::Expired);
    shard.run(Command::ReleaseHold { account: rider, id: key(2) }).unwrap();
    assert_eq!((ages(&shard), funds(&shard, rider).1), (vec![], 10));
}

#[test]
fn timers_move_with_their_accounts_at_any_moment_of_a_handoff() {
    let riders: Vec<_> = (0..6).map(|nth| under("11", nth)).collect();
    for parcels in 0..30 {
        let mut giver = funded(&riders);
        riders[..4].iter().for_each(|&rider| timed_hold(&mut giver, 1, rider, 10));
        let (_, mut receiver) = begin_split(&mut giver, 2);
        (0..parcels).for_each(|_| _ = giver.pack(2));
        time(&mut giver, riders[0], 1, Timing::Aged(Duration::from_secs(7)));
        time(&mut giver, riders[1], 1, Timing::Dated(NOW));
        timed_hold(&mut giver, 1, riders[5], 10);
        finish(&mut giver, &mut receiver);

        let sealed = giver.digest();
        time(&mut giver, riders[0], 1, Timing::Expired);
        assert_eq!((giver.digest(), ages(&giver)), (sealed, vec![]));
        assert_eq!((ages(&receiver).len(), ages(&receiver).iter().sum()), (4, 7));
        assert_eq!(
            Vec::from_iter(receiver.expired_holds(after(60_000)).map(|it| (it.0, it.1.id))),
            [(riders[1], key(1))]
        );
    }
}

#[test]
fn a_deadline_leaves_a_hold_its_date_and_moves_with_it_at_any_moment_of_a_handoff() {
    let riders: Vec<_> = (0..2).map(|nth| under("11", nth)).collect();
    for parcels in 0..15 {
        let mut giver = funded(&riders);
        riders.iter().for_each(|&rider| timed_hold(&mut giver, 1, rider, 10));
        timed_hold(&mut giver, 2, riders[0], 5);
        time(&mut giver, riders[0], 1, Timing::Due(after(50_000)));
        let undelayed = giver.digest();
        time(&mut giver, riders[0], 1, Timing::Due(after(70_000)));
        assert_ne!(giver.digest(), undelayed);
        let (_, mut receiver) = begin_split(&mut giver, 2);
        (0..parcels).for_each(|_| _ = giver.pack(2));
        [70_000, 65_000].into_iter().for_each(|end| time(&mut giver, riders[1], 1, Timing::Due(after(end))));
        finish(&mut giver, &mut receiver);

        assert!(riders.iter().all(|&rider| receiver.open_holds(rider)[0].expires == after(60_000)));
        for (now, due, held) in [(69_999, 0, [15, 10]), (70_000, 2, [5, 0])] {
            assert_eq!(receiver.with_expired_holds(after(now)).count(), due);
            receiver.apply(after(now), Command::ExpireHolds(riders.clone())).unwrap();
            assert_eq!([0, 1].map(|nth| funds(&receiver, riders[nth]).1), held);
        }
    }
}

/// A payment's command and its result are moved many times, so nothing that holds and freezes need may enlarge them.
#[test]
fn a_plain_payment_is_no_larger_for_them() {
    assert_eq!(
        [size_of::<Transfer>(), size_of::<Outcome>(), size_of::<Result<Applied, Refusal>>(), size_of::<Command>()],
        [56, 40, 48, 72]
    );
}
