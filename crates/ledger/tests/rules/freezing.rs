use ledger::*;

use crate::support::*;

const FROZEN: Outcome = Outcome::Rejected(Rejection::AccountFrozen);

#[test]
fn a_frozen_account_is_credited_and_replays_its_past_but_pays_nothing_new() {
    let (card, shop) = (under("", 0), under("", 1));
    let mut shard = funded(&[card, shop]);
    let (earlier, _) = shard.pay(transfer(1, card, shop, 30)).unwrap();
    assert_eq!(shard.set_frozen(card, true, 0), Ok(1));

    assert_eq!(shard.pay(transfer(1, card, shop, 30)), Ok((earlier, true)));
    assert_eq!(shard.pay(transfer(2, card, shop, 30)), Ok((FROZEN, false)));
    shard.pay(transfer(3, shop, card, 5)).unwrap();
    assert_eq!(shard.balance(card), 75);

    assert_eq!(shard.set_frozen(card, false, 1), Ok(2));
    assert_eq!(shard.pay(transfer(2, card, shop, 30)), Ok((FROZEN, true)));
    assert!(matches!(shard.pay(transfer(4, card, shop, 30)), Ok((Outcome::Committed { balance: 45, .. }, false))));
}

#[test]
fn a_delayed_thaw_undoes_no_later_freeze() {
    let card = under("", 0);
    let mut shard = funded(&[card]);
    for (version, frozen) in [(0, true), (1, false), (2, true)] {
        shard.set_frozen(card, frozen, version).unwrap();
    }
    assert_eq!(shard.set_frozen(card, false, 1), Err(Refusal::OtherVersion(3)));

    // A thaw from version 3 is still on its way, and freezing again fences it off.
    assert_eq!(shard.set_frozen(card, true, 3), Ok(4));
    assert_eq!(shard.set_frozen(card, false, 3), Err(Refusal::OtherVersion(4)));
    assert_eq!(shard.set_frozen(card, false, u64::MAX), Err(Refusal::OtherVersion(4)));
    assert!(shard.account(card).unwrap().unwrap().frozen);
}

#[test]
fn a_retry_is_told_that_it_succeeded_and_a_rival_is_not() {
    let account = under("", 0);
    let mut shard = funded(&[account]);
    let freeze = |account, nonce| Command::SetFrozen(SetFrozen { account, frozen: true, version: 0, nonce });
    let first = shard.run(freeze(account, 7));
    assert_eq!(shard.run(freeze(account, 7)), first);
    assert_eq!(shard.run(freeze(account, 8)), Err(Refusal::OtherVersion(1)));
    assert_eq!(shard.run(freeze(under("", 1), 7)), Ok(Applied::Frozen(None)));
}

#[test]
fn a_freeze_at_any_moment_of_a_handoff_moves_with_its_account() {
    let cards: Vec<_> = (0..12).map(|nth| under("11", nth)).collect();
    for parcels in 0..40 {
        let mut giver = funded(&cards);
        cards[..6].iter().for_each(|&card| _ = giver.set_frozen(card, true, 0).unwrap());
        let (_, mut receiver) = begin_split(&mut giver, 2);
        (0..parcels).for_each(|_| _ = giver.pack(2));
        cards[..3].iter().for_each(|&card| _ = giver.set_frozen(card, false, 1).unwrap());
        cards[6..9].iter().for_each(|&card| _ = giver.set_frozen(card, true, 0).unwrap());
        let read = |shard: &Shard| Vec::from_iter(cards.iter().map(|&card| shard.account(card).unwrap()));
        let before = read(&giver);

        finish(&mut giver, &mut receiver);
        assert_eq!(read(&receiver), before);
        assert_eq!(giver.set_frozen(cards[9], true, 0), Err(Refusal::NotOwner));
    }
}
