//! Opens and closes holds, and says what an account may spend.
//!
//! **Invariant:** an account's open holds never add up to more than its balance, and each is closed once: by the debit that
//! captures it, by a release, or by its expiry. All three are commands in the account's own log, so the log orders them and
//! no clock decides a race. A hold moves no money, so no other shard and no audit needs to know of it.
//!
//! A closed hold leaves no trace but its records. That is enough: a duplicate of the opening finds its
//! outcome, in memory or in the archive, and is only a replay.
//!
//! A hold expires by its deadline, unless it has a *timer*. That counts for how long the hold has surely been open, and only
//! the leader's word closes such a hold.

use std::time::Duration;

use crate::{
    Absence, AccountId, Applied, Fact, Findings, HoldEnd, Lifetime, Outcome, Payee, Refusal, Terms, Timestamp, Timing,
    Transfer, TransferId,
    books::Books,
    store::{Found, OpenHold, Restrictions, StoredRecord, Timer},
};

/// An open hold, with its timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimedHold {
    pub account: AccountId,
    pub id: TransferId,
    /// Its [deadline](OpenHold::deadline).
    pub expires: Timestamp,
    /// The age that it must reach. None if `expires` is known to cover its lifetime.
    pub lifetime: Option<Lifetime>,
    pub age: Duration,
}

impl Books<'_> {
    /// Opens the hold that the transfer asks for. [`judge_spending`](crate::spending::judge_spending) must have allowed it.
    pub(crate) fn open_hold(
        &mut self,
        payer: &Found,
        transfer: Transfer,
        terms: &Terms,
        lifetime: Lifetime,
    ) -> Outcome {
        let (current, expires) = (self.store.restrictions(payer), lifetime.end(self.at.date()));
        let holds =
            [&current.holds[..], &[OpenHold { id: transfer.id, amount: transfer.amount, expires, delay_ms: 0 }]]
                .concat();
        let restrictions =
            Restrictions { holds, timers: current.timers.clone(), caps: current.caps.clone(), ..*current };
        let mut editor = self.store.edit(payer.key);
        editor.restrict(payer, restrictions);
        editor.append_with(&StoredRecord::new(self.at, transfer, Fact::Held, 0), terms);
        Outcome::Held { expires }
    }

    pub(crate) fn open_timed_hold(
        &mut self,
        transfer: Transfer,
        terms: &Terms,
        absence: Absence,
    ) -> Result<Applied, Refusal> {
        let applied = self.pay(transfer, terms, Payee::Unchecked, absence, Findings::NONE)?;
        // A reinstated hold may have ended already.
        if let Applied::Paid { outcome: Outcome::Held { .. }, replayed: false } = applied
            && self.store.restrictions_of(transfer.from).hold(transfer.id).is_some()
        {
            let timer = Timer { id: transfer.id, lifetime: terms.opens_hold(), age: Duration::ZERO };
            self.change_restrictions(transfer.from, HoldEnd::Expired, |restrictions| restrictions.timers.push(timer));
        }
        Ok(applied)
    }

    /// An account that is served elsewhere is left to its owner.
    pub(crate) fn time_holds(&mut self, timings: &[(AccountId, TransferId, Timing)]) -> Result<Applied, Refusal> {
        let served = self.served;
        for &(account, id, timing) in timings.iter().filter(|(account, ..)| served.contains(account.key())) {
            self.change_restrictions(account, HoldEnd::Expired, |Restrictions { holds, timers, .. }| {
                let Some(place) = holds.iter().position(|hold| hold.id == id) else { return };
                let timer = timers.extract_if(.., |timer| timer.id == id).next();
                match timing {
                    Timing::Aged(age) => {
                        let timer = timer.unwrap_or(Timer { id, lifetime: None, age });
                        timers.push(Timer { age: timer.age.max(age), ..timer });
                    }
                    Timing::Dated(end) => holds[place].expires = holds[place].expires.max(end),
                    Timing::Left(left) => {
                        let (lifetime, age) = Lifetime::covering(left);
                        let new = Timer { id, lifetime: Some(lifetime), age };
                        timers.push(timer.filter(|timer| timer.lifetime.is_some()).unwrap_or(new));
                    }
                    Timing::Due(end) => {
                        let hold = &mut holds[place];
                        hold.delay_ms = hold.delay_ms.max(end.0.saturating_sub(hold.expires.0));
                    }
                    Timing::Expired => _ = holds.remove(place),
                }
            });
        }
        Ok(Applied::Done)
    }

    /// Any hold that the change closes is recorded with this `end`.
    fn change_restrictions(&mut self, account: AccountId, end: HoldEnd, change: impl FnOnce(&mut Restrictions)) {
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

    /// An account that is served elsewhere is left to its owner.
    pub(crate) fn expire_holds(&mut self, accounts: &[AccountId], now: Timestamp) -> Result<Applied, Refusal> {
        let served = self.served;
        for &account in accounts.iter().filter(|account| served.contains(account.key())) {
            self.change_restrictions(account, HoldEnd::Expired, |Restrictions { holds, timers, .. }| {
                holds.retain(|hold| hold.deadline() > now || timers.iter().any(|timer| timer.id == hold.id))
            });
        }
        Ok(Applied::Done)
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
