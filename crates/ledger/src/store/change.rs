//! What a copy is made of. A change comes from another node, so it is checked before it is made.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    Guess, Header, Openers, PREFETCHED, Pockets, Restrictions, Sought, Store, StoredAccount, StoredRecord, Timer,
    accounts::{MAX_DATE, MAX_NUMBER},
    restrictions::{Additions, Delay, HoldAdditions},
};
use crate::{AccountId, Amount, Currency, Invalid, Key, Link, Prefix, Receipt, Stream, Terms, Timestamp, TransferId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Change {
    /// Replaces the header of this key's bucket, and drops the records that it calls forgotten.
    Header(Key, Header),
    /// Sets the last date of the bucket's span of forgotten dates that has this first date, or drops that span.
    Dates(Key, Timestamp, Option<Timestamp>),
    /// Puts a link in the catalogue of this key's bucket, in place of any with the same start.
    Link(Key, Link),
    Unlink(Key, u64),
    Supply(Currency, Amount),
    Account(StoredAccount),
    /// Appends the record at this position.
    Record(u64, StoredRecord),
    /// Sets the terms of the record at this position in this key's bucket.
    Terms(Key, u64, Box<Terms>),
    /// Replaces all of the account's restrictions.
    Restrictions(AccountId, Box<Restrictions>),
    /// Sets a stream's last number.
    Stream(Stream, u64),
    Receipt(Stream, Receipt, Option<Box<Terms>>),
    Acknowledged(Stream, u64),
    /// Drops everything under a prefix.
    Clear(Prefix),
    /// `Restrictions`, with the timers of the account's holds. Since format 3.
    TimedRestrictions(AccountId, Box<Restrictions>, Vec<Timer>),
    /// Replaces the openers of this key's bucket. Since format 3.
    Openers(Key, Openers),
    /// `TimedRestrictions`, with the delays of the account's holds too. Since format 4.
    DelayedRestrictions(AccountId, Box<Restrictions>, Box<(Vec<Timer>, Vec<Delay>)>),
    /// `DelayedRestrictions`, with the account's caps and whether it is closed. Since format 4.
    RuledRestrictions(AccountId, Box<Restrictions>, Box<Additions>),
    /// `Terms`, with those of the record at the second key and position. Since format 5.
    SameTerms(Key, u64, Key, u64),
    /// `RuledRestrictions`, with the ends and holders of the account's holds, and its pockets. Since format 6.
    CountedRestrictions(AccountId, Box<Restrictions>, Box<LaterAdditions>),
    /// Replaces the account's labels. Since format 6.
    Labels(AccountId, Box<super::StoredLabels>),
    /// This key's bucket keeps the fingerprints of ids after this date, or none, and drops the others. Since format 6.
    FingerprintsAfter(Key, Option<Timestamp>),
    /// Since format 6.
    Fingerprint(Key, u64),
    /// `CountedRestrictions`, with the token that made each name of a cap. Since format 7.
    OwnedRestrictions(AccountId, Box<Restrictions>, Box<(LaterAdditions, Vec<crate::TokenId>)>),
}

type LaterAdditions = (Additions, Vec<(TransferId, HoldAdditions)>, Pockets);

impl Change {
    /// The account whose row or history it changes.
    fn account(&self) -> Option<AccountId> {
        match self {
            Change::Account(account) => Some(account.id),
            Change::Record(_, record) => Some(record.account()),
            _ => None,
        }
    }

    pub fn key(&self) -> Key {
        match *self {
            Change::Header(key, _) | Change::Dates(key, ..) | Change::Link(key, _) | Change::Unlink(key, _) => key,
            Change::Supply(currency, _) => AccountId::reserve(currency).key(),
            Change::Account(StoredAccount { id, .. })
            | Change::Restrictions(id, _)
            | Change::TimedRestrictions(id, ..)
            | Change::RuledRestrictions(id, ..)
            | Change::CountedRestrictions(id, ..)
            | Change::OwnedRestrictions(id, ..)
            | Change::Labels(id, _)
            | Change::DelayedRestrictions(id, ..) => id.key(),
            Change::Record(_, ref record) => record.account().key(),
            Change::Terms(key, ..) | Change::SameTerms(key, ..) | Change::Openers(key, _) => key,
            Change::Stream(stream, _) | Change::Receipt(stream, ..) | Change::Acknowledged(stream, _) => stream.0,
            Change::FingerprintsAfter(key, _) | Change::Fingerprint(key, _) => key,
            Change::Clear(prefix) => prefix.first(),
        }
    }
}

impl Store {
    /// Makes up to [`PREFETCHED`] changes in turn, and stops at the first that is wrong.
    pub(super) fn apply_all(&mut self, changes: &[Change]) -> Result<(), Invalid> {
        let (mut accounts, mut ids) = (SmallVec::<[Sought; PREFETCHED]>::new(), SmallVec::<[_; PREFETCHED]>::new());
        let places = SmallVec::<[usize; PREFETCHED]>::from_iter(changes.iter().map(|change| {
            let Some(id) = change.account() else { return usize::MAX };
            // An entry is followed by the change of its account.
            if accounts.last().is_none_or(|last| last.id != id) {
                accounts.push(id.into());
            }
            if let Change::Record(_, record) = change
                && record.is_keyed()
            {
                ids.push((accounts.len() - 1, record.id()));
            }
            accounts.len() - 1
        }));
        self.prefetch_changes(&mut accounts, ids.into_iter());
        self.prefetch_forgetting(changes.iter().filter_map(|change| match *change {
            Change::Header(key, header) => Some((key, 0..header.forgotten)),
            _ => None,
        }));
        changes.iter().zip(places).try_for_each(|(change, place)| self.apply(change, accounts.get(place)))
    }

    /// `sought` is the change's [account](Change::account).
    #[inline(always)]
    fn apply(&mut self, change: &Change, sought: Option<&Sought>) -> Result<(), Invalid> {
        let key = sought.map_or_else(|| change.key(), |sought| sought.key);
        if let Some(problem) = self.problem(key, change) {
            return Err(Invalid(problem));
        }
        match *change {
            Change::Header(_, header) => self.edit(key).set_header(header),
            Change::Dates(_, first, last) => self.edit(key).set_dates(first, last),
            Change::Link(_, link) => self.edit(key).link(link),
            Change::Unlink(_, start) => self.edit(key).unlink(start),
            Change::Supply(currency, supply) => self.edit(key).set_supply(currency, supply),
            Change::Account(account) => match self.find_sought(sought.expect("a change of an account names none")) {
                Some(found) => self.edit(key).update(&found, &account),
                None => _ = self.edit(key).open(account),
            },
            Change::Record(_, ref record) => {
                _ = self.edit(key).append_for(sought.map_or(Guess::NONE, |it| it.guess), record, Terms::NONE)
            }
            Change::Terms(_, position, ref terms) => self.edit(key).set_terms(position, terms.clone()),
            Change::SameTerms(_, position, source, at) => {
                let terms = self.bucket(source).and_then(|bucket| bucket.history.terms.get(at));
                self.edit(key)
                    .set_terms(position, terms.ok_or(Invalid("terms are copied from a record that has none"))?)
            }
            Change::Restrictions(id, ref restrictions) => self.copy_restrictions(id, restrictions, &[], &[])?,
            Change::TimedRestrictions(id, ref restrictions, ref timers) => {
                self.copy_restrictions(id, restrictions, timers, &[])?
            }
            Change::DelayedRestrictions(id, ref restrictions, ref times) => {
                self.copy_restrictions(id, restrictions, &times.0, &times.1)?
            }
            Change::RuledRestrictions(id, ref rest, ref more) => {
                self.copy_additions(id, rest, more, &[], &Pockets::NONE)?
            }
            Change::CountedRestrictions(id, ref rest, ref more) => {
                self.copy_additions(id, rest, &more.0, &more.1, &more.2)?
            }
            Change::OwnedRestrictions(id, ref rest, ref more) => {
                let ((additions, holds, pockets), makers) = &**more;
                let additions = Additions { caps: additions.caps.clone().with_makers(makers), ..additions.clone() };
                self.copy_additions(id, rest, &additions, holds, pockets)?
            }
            Change::Stream(_, last) => self.edit(key).set_last(last),
            Change::Receipt(_, receipt, ref terms) => self.edit(key).put_receipt(receipt, terms.clone()),
            Change::Acknowledged(_, number) => self.edit(key).acknowledge([number]),
            Change::Labels(id, ref labels) => self.edit(key).label(id, (**labels).clone()),
            Change::FingerprintsAfter(_, after) => self.edit(key).set_fingerprints_after(after),
            Change::Fingerprint(_, fingerprint) => self.edit(key).add_fingerprint(fingerprint),
            Change::Clear(prefix) => self.clear(prefix),
            Change::Openers(_, ref openers) => self.edit(key).set_openers(openers.clone()),
        }
        Ok(())
    }

    #[inline(never)]
    fn copy_additions(
        &mut self,
        id: AccountId,
        rest: &Restrictions,
        more: &Additions,
        holds: &[(TransferId, HoldAdditions)],
        pockets: &Pockets,
    ) -> Result<(), Invalid> {
        if !(rest.is_possible()
            && rest.may_have(&more.timers)
            && more.caps.is_possible()
            && pockets.is_possible(&rest.holds))
        {
            return Err(Invalid("an account has restrictions that no ledger makes"));
        }
        let mut rest =
            Restrictions { closed: more.closed, caps: more.caps.clone(), pockets: pockets.clone(), ..rest.clone() };
        for &(id, HoldAdditions { end, holder }) in holds {
            let hold = rest.holds.iter_mut().find(|it| it.id == id).ok_or(Invalid("an end belongs to no hold"))?;
            (hold.end, hold.holder) = (end, holder);
        }
        self.copy_restrictions(id, &rest, &more.timers, &more.delays)
    }

    #[inline(never)]
    fn copy_restrictions(
        &mut self,
        id: AccountId,
        rest: &Restrictions,
        timers: &[Timer],
        delays: &[Delay],
    ) -> Result<(), Invalid> {
        let account = self.find(id).ok_or(Invalid("restrictions belong to no account"))?;
        let mut restrictions = Restrictions { timers: timers.to_vec(), ..rest.clone() };
        for delay in delays {
            let hold = restrictions.holds.iter_mut().find(|hold| hold.id == delay.id);
            hold.ok_or(Invalid("a delay belongs to no hold"))?.delay_ms = delay.ms;
        }
        self.edit(account.key).restrict(&account, restrictions);
        Ok(())
    }

    fn problem(&self, key: Key, change: &Change) -> Option<&'static str> {
        let held = || self.bucket(key).map_or(0..0, |bucket| bucket.history.positions());
        Some(match *change {
            Change::Header(_, header) if header.forgotten < self.header(key).forgotten => {
                "what is forgotten stays forgotten"
            }
            Change::Header(_, Header { forgotten: one, archived: other, floor })
            | Change::Account(StoredAccount { balance: one, sequence: other, floor, .. })
                if one.max(other) > MAX_NUMBER || floor.0 > MAX_DATE =>
            {
                "a number is larger than any ledger makes"
            }
            Change::Restrictions(_, ref restrictions)
            | Change::TimedRestrictions(_, ref restrictions, _)
            | Change::DelayedRestrictions(_, ref restrictions, _)
                if !restrictions.is_possible() =>
            {
                "a number is larger than any ledger makes"
            }
            Change::TimedRestrictions(_, ref restrictions, ref timers) if !restrictions.may_have(timers) => {
                "a timer belongs to no hold"
            }
            Change::DelayedRestrictions(_, ref restrictions, ref times) if !restrictions.may_have(&times.0) => {
                "a timer belongs to no hold"
            }
            Change::Openers(_, ref openers) if !openers.is_possible() => "a number is larger than any ledger makes",
            Change::Labels(id, ref labels) if !labels.is_possible() || self.find(id).is_none() => {
                "labels belong to no account, or have a version that no ledger makes"
            }
            Change::FingerprintsAfter(_, Some(after)) if after.0 > MAX_DATE => {
                "a number is larger than any ledger makes"
            }
            Change::Record(position, _) if position != held().end => "a history has no gaps",
            Change::Terms(_, position, _) | Change::SameTerms(_, position, ..) if !held().contains(&position) => {
                "terms belong to no record"
            }
            Change::Receipt(_, Receipt { number: 0, .. }, _) => "receipts are numbered from 1",
            Change::Receipt(stream, ..) | Change::Acknowledged(stream, _) if self.outbox(stream).is_none() => {
                "a receipt was added to a stream that has no outbox"
            }
            Change::Clear(prefix) if prefix.depth() > self.depth => "a prefix is deeper than the store's buckets",
            _ => return None,
        })
    }
}
