//! Applies the commands by which holds ended in format 5 and earlier. Old logs have them.
//!
//! Such a hold expires by its deadline, unless it has a *timer*. That counts for how long the hold has surely been open, and only
//! the leader's word closes it. None of these commands touches a hold that has an end on a timeline.

use std::time::Duration;

use crate::{
    Absence, AccountId, Applied, Findings, HoldEnd, Lifetime, Outcome, Payee, Refusal, Terms, Timestamp, Timing,
    Transfer, TransferId,
    books::Books,
    store::{Restrictions, Timer},
};

/// An open hold, with its timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimedHold {
    pub account: AccountId,
    pub id: TransferId,
    /// Its [deadline](crate::OpenHold::deadline).
    pub expires: Timestamp,
    /// The age that it must reach. None if `expires` is known to cover its lifetime.
    pub lifetime: Option<Lifetime>,
    pub age: Duration,
}

impl Books<'_> {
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
            terms.opens_hold().into_iter().for_each(|lifetime| self.give_timer(transfer.from, transfer.id, lifetime));
        }
        Ok(applied)
    }

    /// For a hold that has just been opened with no end.
    pub(crate) fn give_timer(&mut self, account: AccountId, id: TransferId, lifetime: Lifetime) {
        let timer = Timer { id, lifetime: Some(lifetime), age: Duration::ZERO };
        self.change_restrictions(account, HoldEnd::Expired, |restrictions| restrictions.timers.push(timer));
    }

    /// An account that is served elsewhere is left to its owner.
    pub(crate) fn time_holds(&mut self, timings: &[(AccountId, TransferId, Timing)]) -> Result<Applied, Refusal> {
        let served = self.served;
        for &(account, id, timing) in timings.iter().filter(|(account, ..)| served.contains(account.key())) {
            self.change_restrictions(account, HoldEnd::Expired, |Restrictions { holds, timers, .. }| {
                let Some(place) = holds.iter().position(|hold| hold.id == id && hold.end.is_none()) else { return };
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

    /// An account that is served elsewhere is left to its owner.
    pub(crate) fn expire_holds(&mut self, accounts: &[AccountId], now: Timestamp) -> Result<Applied, Refusal> {
        let served = self.served;
        for &account in accounts.iter().filter(|account| served.contains(account.key())) {
            self.change_restrictions(account, HoldEnd::Expired, |Restrictions { holds, timers, .. }| {
                holds.retain(|hold| {
                    hold.end.is_some() || hold.deadline() > now || timers.iter().any(|timer| timer.id == hold.id)
                })
            });
        }
        Ok(Applied::Done)
    }
}
