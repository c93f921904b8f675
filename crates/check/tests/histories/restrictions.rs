//! Short stories of one card, in which each operation ends before the next begins unless the story says otherwise.

use check::{Freeze, History, Paid, Payment, Promise, Read, Release, Run, Settlement, Time};
use types::{Account, Hold, HoldTerm, Instruction, Outcome, Rejection, SetFrozen, Terms, Timestamp, Transfer};

use crate::model::{self, check_both_ways};

/// In microseconds. Every hold expires a second after the start.
const EXPIRY: u64 = 1_000_000;

/// It records whatever answer it is told to, and keeps the balances true.
struct Story {
    history: History,
    card: Account,
    shop: Account,
    now: u64,
    /// The next operation starts when the last one did.
    overlaps: bool,
}

fn opening(number: u128) -> Account {
    Account::new(number.into(), model::currency(0.into()), 100, 1)
}

impl Story {
    fn span(&mut self) -> (Time, Time) {
        self.now += if std::mem::take(&mut self.overlaps) { 0 } else { 100 };
        (Time(self.now), Time(self.now + 10))
    }

    fn meanwhile(&mut self) -> &mut Story {
        self.overlaps = true;
        self
    }

    fn much_later(&mut self) -> &mut Story {
        self.now = EXPIRY;
        self
    }

    fn answer(&mut self, Instruction { transfer, terms }: Instruction, outcome: Outcome) -> &mut Story {
        let (start, at) = self.span();
        let (terms, answer) = (terms.boxed(), Some(Paid { at, outcome, replayed: false }));
        self.history.payments.push(Payment { transfer, terms, start, answer, settlement: Settlement::NotAsked });
        self
    }

    fn hold(&mut self, id: u128, amount: u64, rejection: Option<Rejection>) -> &mut Story {
        let (amount, expires_in) = (amount.try_into().unwrap(), 1.try_into().unwrap());
        let account = self.card.id;
        let held = Outcome::Held { expires: Timestamp(EXPIRY / 1000) };
        self.answer(
            Hold { id: id.into(), account, amount, expires_in }.into(),
            rejection.map_or(held, Outcome::Rejected),
        )
    }

    fn pay(&mut self, amount: u64, hold: Option<u128>, rejection: Option<Rejection>) -> &mut Story {
        let id = (1000 + self.history.payments.len() as u128).into();
        let transfer = Transfer { id, from: self.card.id, to: self.shop.id, amount: amount.try_into().unwrap() };
        let terms = Terms { hold: hold.map(|id| HoldTerm::Capture(id.into())), ..Terms::default() };
        if rejection.is_none() {
            (self.card.balance, self.card.sequence) = (self.card.balance - amount, self.card.sequence + 1);
            (self.shop.balance, self.shop.sequence) = (self.shop.balance + amount, self.shop.sequence + 1);
        }
        let committed = Outcome::Committed { sequence: self.card.sequence, balance: self.card.balance, receipt: None };
        self.answer(Instruction { transfer, terms }, rejection.map_or(committed, Outcome::Rejected))
    }

    fn release(&mut self, id: u128, was_open: bool) -> &mut Story {
        let (start, at) = self.span();
        self.history.releases.push(Release {
            is_abandoned: false,
            account: self.card.id,
            id: id.into(),
            start,
            answer: Some((at, was_open)),
        });
        self
    }

    fn set_frozen(&mut self, frozen: bool, version: u64) -> &mut Story {
        let (start, at) = self.span();
        let change = SetFrozen { account: self.card.id, frozen, version, nonce: start.0 };
        (self.card.frozen, self.card.version) = (frozen, version + 1);
        self.history.freezes.push(Freeze {
            change,
            start,
            answer: Some((at, Some(Ok(self.card)))),
            is_overtaken: false,
        });
        self
    }

    fn overtaken(&mut self) -> &mut Story {
        let freeze = self.history.freezes.last_mut().unwrap();
        (freeze.answer, freeze.is_overtaken) = (None, true);
        self
    }

    fn refuse_thaw(&mut self, version: u64) -> &mut Story {
        let (start, at) = self.span();
        let change = SetFrozen { account: self.card.id, frozen: false, version, nonce: start.0 };
        self.history.freezes.push(Freeze {
            change,
            start,
            answer: Some((at, Some(Err(self.card.version)))),
            is_overtaken: false,
        });
        self
    }

    fn read(&mut self, change: impl FnOnce(&mut Account)) -> &mut Story {
        let (start, at) = self.span();
        change(&mut self.card);
        self.history.reads.push(Read { account: self.card.id, start, answer: Some((at, Some(self.card))) });
        self
    }
}

#[track_caller]
fn breaks(expected: Option<Promise>, tell: impl FnOnce(&mut Story) -> &mut Story) {
    let mut story = Story { history: History::default(), card: opening(0), shop: opening(1), now: 0, overlaps: false };
    tell(&mut story);
    story.history.finals = vec![Account { held: 0, ..story.card }, story.shop];
    let opening = |id| Some(opening(u128::from(id)));
    let verdict = check_both_ways(&story.history, &Run { shards: Vec::new(), ..model::run(&opening) });
    assert_eq!(Vec::from_iter(verdict.broken.keys().copied()), Vec::from_iter(expected), "{:#?}", verdict.violations);
}

const OK: Option<Rejection> = None;
const FROZEN: Option<Rejection> = Some(Rejection::AccountFrozen);
const NOT_OPEN: Option<Rejection> = Some(Rejection::HoldNotOpen);
const FUNDS_HELD: Option<Rejection> = Some(Rejection::FundsHeld { sequence: 1, balance: 100 });

#[test]
fn a_payment_must_fit_the_freezes_around_it() {
    breaks(None, |it| it.set_frozen(true, 0).pay(1, None, FROZEN).set_frozen(false, 1).pay(1, None, OK));
    breaks(None, |it| it.pay(1, None, OK).meanwhile().set_frozen(true, 0));
    breaks(Some(Promise::Frozen), |it| it.set_frozen(true, 0).pay(1, None, OK));
    breaks(Some(Promise::Frozen), |it| it.set_frozen(true, 0).hold(1, 1, OK));
    // The two overlap in time, but the freeze saw the account before the debit.
    breaks(Some(Promise::Frozen), |it| it.set_frozen(true, 0).meanwhile().pay(1, None, OK));
    breaks(Some(Promise::JustRejection), |it| it.pay(1, None, FROZEN).set_frozen(true, 0));
    breaks(Some(Promise::JustRejection), |it| it.set_frozen(true, 0).set_frozen(false, 1).pay(1, None, FROZEN));
}

#[test]
fn each_version_is_made_once_and_by_a_request() {
    breaks(Some(Promise::Frozen), |it| it.set_frozen(true, 0).set_frozen(true, 0));
    breaks(Some(Promise::Frozen), |it| it.set_frozen(true, 0).read(|card| card.frozen = false));
    breaks(Some(Promise::Frozen), |it| it.set_frozen(true, 0).read(|card| (card.frozen, card.version) = (false, 0)));
    breaks(Some(Promise::Frozen), |it| it.set_frozen(true, 0).read(|card| (card.frozen, card.version) = (false, 2)));
}

#[test]
fn a_change_that_was_refused_makes_no_version() {
    breaks(None, |it| it.refuse_thaw(1).set_frozen(true, 0).read(|_| ()));
    breaks(Some(Promise::Frozen), |it| {
        it.refuse_thaw(1).set_frozen(true, 0).read(|card| (card.frozen, card.version) = (false, 2))
    });
}

#[test]
fn only_a_later_change_excuses_an_unknown_outcome() {
    breaks(None, |it| it.set_frozen(true, 0).overtaken().set_frozen(false, 1));
    breaks(Some(Promise::Answered), |it| it.set_frozen(true, 0).overtaken());
}

#[test]
fn held_money_is_kept_until_its_hold_may_have_been_closed() {
    breaks(None, |it| it.hold(1, 70, OK).pay(31, None, FUNDS_HELD).pay(30, None, OK).read(|card| card.held = 70));
    breaks(None, |it| it.hold(1, 70, OK).pay(31, None, OK).meanwhile().release(1, false));
    breaks(None, |it| it.hold(1, 70, OK).much_later().pay(31, None, OK));
    breaks(Some(Promise::Held), |it| it.hold(1, 70, OK).pay(31, None, OK));
    breaks(Some(Promise::Held), |it| it.hold(1, 70, OK).hold(2, 31, OK).read(|card| card.held = 101));
    breaks(Some(Promise::Held), |it| it.hold(1, 70, OK).read(|card| card.held = 0));
    breaks(Some(Promise::Held), |it| it.hold(1, 70, OK).release(1, false).read(|card| card.held = 70));
    breaks(Some(Promise::JustRejection), |it| it.hold(1, 70, OK).pay(30, None, FUNDS_HELD));
}

#[test]
fn a_hold_lasts_from_when_it_was_asked_for_whatever_its_answer_says() {
    breaks(Some(Promise::Held), |it| it.much_later().hold(1, 70, OK).pay(31, None, OK));
    breaks(Some(Promise::JustRejection), |it| it.much_later().hold(1, 70, OK).pay(5, Some(1), NOT_OPEN));
}

#[test]
fn a_hold_is_closed_once() {
    breaks(None, |it| it.hold(1, 70, OK).pay(5, Some(1), OK).pay(5, Some(1), NOT_OPEN).release(1, false));
    breaks(None, |it| it.release(1, false).hold(1, 70, OK).pay(5, Some(1), OK));
    breaks(Some(Promise::Held), |it| it.hold(1, 70, OK).pay(5, Some(1), OK).meanwhile().pay(5, Some(1), OK));
    breaks(Some(Promise::Held), |it| it.hold(1, 70, OK).pay(5, Some(1), OK).meanwhile().release(1, true));
    breaks(Some(Promise::Held), |it| it.hold(1, 70, OK).release(1, false).pay(5, Some(1), OK));
    breaks(Some(Promise::Held), |it| it.hold(1, 70, OK).hold(2, 31, FUNDS_HELD).pay(5, Some(2), OK));
    breaks(Some(Promise::JustRejection), |it| it.hold(1, 70, OK).pay(5, Some(1), NOT_OPEN));
}

#[test]
fn a_frozen_account_pays_just_what_it_holds() {
    fn lost(story: &mut Story) -> &mut Story {
        story.hold(1, 70, OK).read(|card| card.held = 70).set_frozen(true, 0)
    }
    breaks(None, |it| lost(it).pay(71, Some(1), FROZEN).pay(70, Some(1), OK));
    breaks(Some(Promise::Frozen), |it| lost(it).pay(71, Some(1), OK));
    breaks(Some(Promise::JustRejection), |it| lost(it).pay(70, Some(1), FROZEN));
}

#[test]
fn an_account_has_just_so_many_holds() {
    fn open(story: &mut Story, count: usize) -> &mut Story {
        (0..count as u128).fold(story, |story, id| story.hold(id, 1, OK))
    }
    let too_many = Some(Rejection::TooManyHolds);
    breaks(None, |it| open(it, Hold::MAX_OPEN).hold(99, 1, too_many));
    breaks(Some(Promise::Held), |it| open(it, Hold::MAX_OPEN + 1));
    breaks(Some(Promise::JustRejection), |it| open(it, Hold::MAX_OPEN - 1).hold(99, 1, too_many));
}
