//! Opens and closes holds, and says what an account may spend.
//!
//! **Invariant:** an account's open holds never add up to more than its balance, and each is closed once: by the debit that
//! captures its last unit or frees its rest, by the hold that replaces it, by a release, or by its expiry. All are commands in the account's own log, so the log orders them and
//! no clock decides a race. A hold moves no money, so no other shard and no audit needs to know of it.
//!
//! A closed hold leaves no trace but its records. That is enough: a duplicate of the opening finds its
//! outcome, in memory or in the archive, and is only a replay.
//!
//! A hold has a date and an end. From its date it is *overdue*, and decides no payment. It expires at its end, which is a count of
//! a [timeline](crate::timeline).

use std::time::Duration;

use crate::{
    AccountId, Applied, Effects, Fact, HoldEnd, HoldStart, Lifetime, Millis, Moment, Outcome, Refusal, Rejection,
    Ruling, Terms, Transfer, TransferId,
    books::Books,
    pockets,
    spending::judge_spending,
    store::{Found, OpenHold, Restrictions, StoredRecord},
};

/// An opening that is dated longer after its start is refused. The clocks may have stepped, and the hold would be late by that.
const MAX_OPENING_DELAY: Duration = Duration::from_secs(3);

types::extensible! {
    /// The most that one token may hold of an account in all. Each hold lowers what is available and costs nothing, so a token
    /// that is told no balance could otherwise work out one that is far beyond its largest amount.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct HoldLimit {
        /// The token's short id.
        pub holder: u32,
        pub most: u64,
    }
}

impl HoldLimit {
    /// It must be judged before the funds are, or the rejection would tell of them.
    pub(crate) fn judge(self, restrictions: &Restrictions, asked: u64) -> Result<(), Rejection> {
        let own = restrictions.holds.iter().filter(|hold| hold.holder == Some(self.holder));
        let total = own.map(|hold| hold.amount.get()).sum::<u64>() + asked;
        if total <= self.most { Ok(()) } else { Err(Rejection::TooManyHolds) }
    }
}

impl Books<'_> {
    /// Opens the hold that the transfer asks for. [`judge_spending`] must have allowed it.
    pub(crate) fn open_hold(
        &mut self,
        payer: &Found,
        transfer: Transfer,
        terms: &Terms,
        lifetime: Lifetime,
    ) -> Result<Outcome, Refusal> {
        let expires = terms.extras().expires.unwrap_or(lifetime.end(self.at.date()));
        let end_of = |HoldStart { moment, date }| {
            let is_sound =
                self.timelines.covers(transfer.from, moment.timeline) && self.at.date() <= date.plus(MAX_OPENING_DELAY);
            let span = expires.0.saturating_sub(date.min(self.at.date()).0);
            is_sound.then_some(Moment { count: moment.count.saturating_add(span as Millis), ..moment })
        };
        let end = self.manner.hold_start.map(|start| end_of(start).ok_or(Refusal::Untimely)).transpose()?;
        let holder = self.manner.hold_limit.map(|it| it.holder);
        let hold = OpenHold { id: transfer.id, amount: transfer.amount, expires, delay_ms: 0, end, holder };
        if let Some(replaced) = terms.extras().replaces {
            self.close_holds(transfer.from, HoldEnd::Replaced, |hold| hold.id == replaced);
        }
        terms.effects().drawn.named().for_each(|(name, _)| self.ensure_pocket(payer, name));
        let current = self.store.restrictions(payer);
        let mut restrictions = Restrictions { holds: [&current.holds[..], &[hold]].concat(), ..current.clone() };
        restrictions.pockets.reserve(hold.id, terms.effects().drawn.clone());
        let mut editor = self.store.edit(payer.key);
        editor.restrict(payer, restrictions);
        editor.append_with(&StoredRecord::new(self.at, transfer, Fact::Held, 0).asked_by(self.token), terms);
        Ok(Outcome::Held { expires })
    }

    /// Judges and opens a hold that draws on pockets, or replaces another. It is judged as if that one had been released.
    pub(crate) fn hold_by_rules(
        &mut self,
        payer: &Found,
        transfer: Transfer,
        terms: &Terms,
        lifetime: Lifetime,
    ) -> Result<Applied, Refusal> {
        let (total, extras) = (transfer.amount.get(), terms.extras());
        let judge = |restrictions: &Restrictions| {
            let mut restrictions = restrictions.clone();
            if let Some(replaced) = extras.replaces.filter(|_| !restrictions.closed) {
                restrictions.holds.extract_if(.., |hold| hold.id == replaced).next().ok_or(Rejection::HoldNotOpen)?;
            }
            self.manner.hold_limit.map_or(Ok(()), |limit| limit.judge(&restrictions, total))?;
            judge_spending(&payer.account, &restrictions, total, terms.hold, &extras.draw)?;
            Ok(pockets::take(payer.account.balance, &restrictions, total, terms, &extras.draw, &crate::Shares::NONE))
        };
        match self.judge_unless_overdue(self.store.restrictions(payer), judge)? {
            Err(rejection) => Ok(Applied::Paid { outcome: self.reject(transfer, terms, rejection)?, replayed: false }),
            Ok(drawn) => {
                let terms = terms.clone().with_effects(Effects { drawn, ..Effects::NONE });
                Ok(Applied::paid(
                    self.open_hold(payer, transfer, &terms, lifetime)?,
                    false,
                    Ruling::NONE,
                    terms.effects(),
                ))
            }
        }
    }

    /// Ends the hold that a debit captures, or leaves what that has kept of it, given the terms of the debit's record.
    #[inline(always)]
    pub(crate) fn follow_capture(&mut self, account: AccountId, terms: &Terms) {
        if let Some(id) = terms.captures_hold() {
            self.draw_down(account, id, terms.effects().still_held, HoldEnd::Captured);
        }
    }

    /// Leaves at most this much of a hold, so a repeat changes nothing. With 0 it has this `end`.
    pub(crate) fn draw_down(&mut self, account: AccountId, id: TransferId, still_held: u64, end: HoldEnd) {
        if still_held == 0 {
            self.close_holds(account, end, |hold| hold.id == id);
        } else {
            self.change_restrictions(account, end, |restrictions| restrictions.draw_down(id, still_held));
        }
    }

    /// Gives the judge's verdict, unless that would differ without the holds that are overdue.
    /// Holds that have no end are left out, since the formats that made them had no such rule.
    #[inline(always)]
    pub(crate) fn judge_unless_overdue<T: PartialEq>(
        &self,
        restrictions: &Restrictions,
        judge: impl Fn(&Restrictions) -> T,
    ) -> Result<T, Refusal> {
        let is_overdue = |hold: &OpenHold| hold.end.is_some() && hold.expires <= self.at.date();
        let verdict = judge(restrictions);
        if restrictions.holds.iter().any(is_overdue) {
            let mut without = restrictions.clone();
            without.holds.retain(|hold| !is_overdue(hold));
            if judge(&without) != verdict {
                return Err(Refusal::Untimely);
            }
        }
        Ok(verdict)
    }

    pub(crate) fn expire(&mut self, holds: &[(AccountId, TransferId)]) {
        let served = self.served;
        for &(account, id) in holds.iter().filter(|(account, _)| served.contains(account.key())) {
            self.close_holds(account, HoldEnd::Expired, |hold| hold.id == id);
        }
    }

    pub(crate) fn count_holds(&mut self, ends: &[(AccountId, TransferId, Moment)]) {
        for &(account, id, end) in ends {
            if self.served.contains(account.key()) && self.timelines.covers(account, end.timeline) {
                self.change_restrictions(account, HoldEnd::Expired, |Restrictions { holds, timers, .. }| {
                    timers.retain(|timer| timer.id != id);
                    let is_elsewhere = |old: Moment| old.timeline != end.timeline;
                    for hold in holds.iter_mut().filter(|it| it.id == id && it.end.is_none_or(is_elsewhere)) {
                        (hold.end, hold.delay_ms) = (Some(end), 0);
                    }
                });
            }
        }
    }

    /// Any hold that the change closes is recorded with this `end`.
    pub(crate) fn change_restrictions(
        &mut self,
        account: AccountId,
        end: HoldEnd,
        change: impl FnOnce(&mut Restrictions),
    ) {
        let Some(account) = self.store.find(account) else { return };
        let mut restrictions = self.store.restrictions(&account).clone();
        change(&mut restrictions);
        restrictions.pockets.forget_closed(&restrictions.holds);
        let before = self.store.restrictions(&account);
        if restrictions != *before {
            let closed = Vec::from_iter(before.holds.iter().copied().filter(|it| restrictions.hold(it.id).is_none()));
            self.store.edit(account.key).restrict(&account, restrictions);
            closed.iter().for_each(|hold| self.record_change(&account, Fact::HoldClosed(end), hold.id, hold.amount));
        }
    }

    pub(crate) fn release_hold(&mut self, account: AccountId, id: TransferId) -> Result<Applied, Refusal> {
        self.check_owner(account.key())?;
        Ok(Applied::Released { was_open: self.close_holds(account, HoldEnd::Released, |hold| hold.id == id) })
    }

    /// Says whether it closed any.
    pub(crate) fn close_holds(
        &mut self,
        account: AccountId,
        end: HoldEnd,
        is_closed: impl Fn(&OpenHold) -> bool,
    ) -> bool {
        let mut has_closed = false;
        self.change_restrictions(account, end, |Restrictions { holds, timers, .. }| {
            for hold in holds.extract_if(.., |hold| is_closed(hold)) {
                timers.retain(|timer| timer.id != hold.id);
                has_closed = true;
            }
        });
        has_closed
    }
}
