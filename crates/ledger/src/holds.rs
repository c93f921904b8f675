//! Opens and closes holds, and says what an account may spend.
//!
//! **Invariant:** an account's open holds never add up to more than its balance, and each is closed once: by the debit that
//! captures it, by a release, or by its expiry. All three are commands in the account's own log, so the log orders them and
//! no clock decides a race. A hold moves no money, so no other shard and no audit needs to know of it.
//!
//! A closed hold leaves no trace but its records. That is enough: a duplicate of the opening finds its
//! outcome, in memory or in the archive, and is only a replay.
//!
//! A hold has a date and an end. From its date it is *overdue*, and decides no payment. It expires at its end, which is a count of
//! a [timeline](crate::timeline).

use std::time::Duration;

use crate::{
    AccountId, Applied, Fact, HoldEnd, HoldStart, Lifetime, Millis, Moment, Outcome, Refusal, Rejection, Terms,
    Transfer, TransferId,
    books::Books,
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
    /// Opens the hold that the transfer asks for. [`judge_spending`](crate::spending::judge_spending) must have allowed it.
    pub(crate) fn open_hold(
        &mut self,
        payer: &Found,
        transfer: Transfer,
        terms: &Terms,
        lifetime: Lifetime,
    ) -> Result<Outcome, Refusal> {
        let (current, expires) = (self.store.restrictions(payer), lifetime.end(self.at.date()));
        let end_of = |HoldStart { moment, date }| {
            let is_sound =
                self.timelines.covers(transfer.from, moment.timeline) && self.at.date() <= date.plus(MAX_OPENING_DELAY);
            let span = expires.0 - date.min(self.at.date()).0;
            is_sound.then_some(Moment { count: moment.count.saturating_add(span as Millis), ..moment })
        };
        let end = self.manner.hold_start.map(|start| end_of(start).ok_or(Refusal::Untimely)).transpose()?;
        let holder = self.manner.hold_limit.map(|it| it.holder);
        let hold = OpenHold { id: transfer.id, amount: transfer.amount, expires, delay_ms: 0, end, holder };
        let holds = [&current.holds[..], &[hold]].concat();
        let restrictions =
            Restrictions { holds, timers: current.timers.clone(), caps: current.caps.clone(), ..*current };
        let mut editor = self.store.edit(payer.key);
        editor.restrict(payer, restrictions);
        editor.append_with(&StoredRecord::new(self.at, transfer, Fact::Held, 0), terms);
        Ok(Outcome::Held { expires })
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
                    for hold in holds.iter_mut().filter(|hold| hold.id == id && hold.end.is_none()) {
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
