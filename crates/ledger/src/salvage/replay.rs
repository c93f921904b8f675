//! Brings the exposed keys up to the archive, which may have records that no survivor has.
//!
//! **Invariant:** only committed records are archived, so the archive wins over a tail. An entry is taken only if it follows
//! from its account's last, so it keeps its sequence number, and a statement has no gap.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Evidence, Provenance, Setback, WholeFile,
    baseline::Baseline,
    claims,
    order::{self, Timed},
    pairing::{self, Payments},
    pieces::{EntryName, Pieces},
};
use crate::{
    AccountId, Fact, FeedTime, FileId, Hold, HoldEnd, Invalid, Key, Link, Record, Row, Shares, Timestamp, Transfer,
    TransferId,
    books::Books,
    store::{Found, StoredRecord},
};

/// What the files since the baseline add to the pieces.
pub(super) struct Archived {
    /// The records that exposed keys may lack, with each event once.
    pub late: Vec<Timed>,
    pub payments: Payments,
    /// The claims that exposed keys may lack.
    pub claims: Vec<Transfer>,
    /// The latest era of any file.
    pub era: u16,
    pub unreadable: Vec<FileId>,
}

/// It demotes a remnant that an archived record contradicts.
pub(super) fn gather<E: Evidence>(
    pieces: &Pieces,
    evidence: &mut E,
    baseline: &Baseline,
) -> Result<Archived, Setback<E::Error>> {
    let (mut late, mut payments, mut latest_era, mut demoted) = (Vec::new(), Payments::default(), 0, None);
    let (mut chained, mut claims) = (BTreeSet::new(), Vec::new());
    let mut take = |WholeFile { era, mark, rows }| {
        latest_era = era.max(latest_era);
        for Row { record, previous } in rows {
            let (piece, time) = (pieces.of(record.account().key()), FeedTime::new(era, record.at));
            let is_lacking = record.sequence() > Some(pieces.sequence(record.account()));
            chained.extend(previous.filter(|_| is_lacking));
            claims.extend(claims::at_stake(pieces, era, &record));
            match piece.exposure {
                None if is_lacking || era > 0 && time > piece.shard.present() => {
                    demoted = Some(Setback::Demoted(piece.source, Provenance::Minority))
                }
                Some(exposure) if is_lacking || !exposure.has_passed(time) => late.push((mark, (time, record))),
                _ => payments.add_committed(pieces, record),
            }
        }
    };
    let mut unreadable = evidence.scan(&baseline.links, &mut take).map_err(Setback::Failed)?;
    // No piece leads to a file from after its state, but the account's next entry does.
    let chained = chained.into_iter().map(|file| (Key(0), Link { file, level: 0, start: 0, dates: None, times: None }));
    let linked = Vec::from_iter(pieces.all.iter().flat_map(|piece| piece.shard.links()).chain(chained));
    unreadable.extend(evidence.missing(&baseline.links, &linked).map_err(Setback::Failed)?);
    let late = order::join(late);
    match demoted.or_else(|| Some(Setback::Demoted(contradicted_tail(pieces, &late)?, Provenance::Past))) {
        Some(setback) => Err(setback),
        None => Ok(Archived { late, payments, claims, era: latest_era, unreadable }),
    }
}

fn contradicted_tail(pieces: &Pieces, archived: &[Timed]) -> Option<usize> {
    let unproven = pieces.all.iter().filter(|piece| pieces.unproven_tails.contains(&piece.source));
    let remembered = unproven.flat_map(|piece| pairing::remembered(&piece.shard));
    let events = BTreeMap::from_iter(remembered.filter_map(|it| Some((it.event_id()?.without_date(), it))));
    archived.iter().find_map(|(_, record)| {
        let (account, piece) = (record.account(), pieces.of(record.account().key()));
        let event = record.event_id().and_then(|id| events.get(&id.without_date()).cloned());
        let outcome = record.outcome().and_then(|_| piece.shard.store.outcome(account, record.transfer.id));
        let differs = [event, outcome].iter().flatten().any(|own| own != record);
        (differs && pieces.unproven_tails.contains(&piece.source)).then_some(piece.source)
    })
}

/// Demotes a tail after which the account is frozen or closed, if the archive shows that it has spent next.
fn check_may_spend<E>(pieces: &Pieces, next: &Record) -> Result<(), Setback<E>> {
    let piece = pieces.of(next.account().key());
    let spends = matches!(next.fact, Fact::Debited(..) | Fact::Held) && !next.terms().rules().closes;
    let is_stopped = pieces.find(next.account()).map(|it| piece.shard.store.restrictions(&it)).is_some_and(|it| {
        // In era 0 a thaw leaves no record.
        it.closed || it.frozen && next.terms().captures_hold().is_none() && piece.shard.present().era() > 0
    });
    match spends && is_stopped && pieces.unproven_tails.contains(&piece.source) {
        true => Err(Setback::Demoted(piece.source, Provenance::Past)),
        false => Ok(()),
    }
}

/// Follows a replayed record, which shows that the account's holds fitted at that time. If they do not, either a tail has opened one
/// that was never committed, or the end of one is not recorded. A hold from before the replay is closed only if it must have ended.
/// The loss account funds any other for which there is no room. `opened` has the holds that the replay has opened.
fn fit_holds<E>(
    pieces: &mut Pieces,
    id: AccountId,
    at: Timestamp,
    opened: &BTreeSet<(AccountId, TransferId)>,
) -> Result<(), Setback<E>> {
    let balance = pieces.find(id).map_or(0, |found| found.account.balance);
    let holds = |pieces: &Pieces| pieces.of(id.key()).shard.open_holds(id).to_vec();
    let (piece, open) = (pieces.of(id.key()), holds(pieces));
    if open.len() <= Hold::MAX_OPEN
        && piece.shard.store.restrictions_of(id).shortfalls(balance, &Shares::NONE).is_empty()
    {
        return Ok(());
    }
    let source = piece.source;
    let of_tail =
        Vec::from_iter(open.iter().map(|it| it.id).filter(|&it| pieces.unproven.contains_key(&((id, it), source))));
    // In era 0 a release leaves no record.
    if !of_tail.is_empty() && piece.shard.present().era() > 0 {
        return Err(Setback::Demoted(source, Provenance::Past));
    }
    pieces.books(id.key(), at).close_holds(id, HoldEnd::Released, |hold| hold.amount.get() > balance);
    _ = pieces.books(id.key(), at).expire_holds(&[id], at);
    let open = holds(pieces);
    let recent = open.iter().filter(|hold| opened.contains(&(id, hold.id)) || of_tail.contains(&hold.id));
    let excess = Vec::from_iter(recent.take(open.len().saturating_sub(Hold::MAX_OPEN)));
    pieces.books(id.key(), at).close_holds(id, HoldEnd::Released, |hold| excess.contains(&hold));
    pieces.overheld.insert(id);
    Ok(())
}

/// Adds the archived records that the exposed keys lack, and returns the entries among them.
pub(super) fn replay<E: Evidence>(
    pieces: &mut Pieces,
    archived: &[Timed],
    evidence: &mut E,
) -> Result<BTreeSet<EntryName>, Setback<E::Error>> {
    let has_feed = pieces.all.iter().any(|piece| piece.shard.present().era() > 0)
        || archived.iter().any(|(time, _)| time.era() > 0);
    for piece in pieces.all.iter_mut().filter(|_| has_feed) {
        _ = piece.shard.begin_era(1, Timestamp::default());
    }
    let mut replayed = BTreeSet::new();
    let (mut opened, mut captured) = (BTreeSet::new(), BTreeSet::new());
    for (time, record) in order::for_replay(archived.iter().collect()) {
        let (id, at) = (record.account(), time.date());
        pieces.enter_era_of(id.key(), time);
        match record.fact {
            Fact::Issued(entry) | Fact::Debited(entry, _) | Fact::Credited(entry) => {
                let (sequence, balance) =
                    pieces.find(id).map_or((0, 0), |it| (it.account.sequence, it.account.balance));
                if (sequence + 1, balance.checked_add_signed(record.signed_amount()))
                    == (entry.sequence, Some(entry.balance))
                {
                    check_may_spend(pieces, record)?;
                    let account = pieces.open(id, entry.currency, at)?;
                    pieces.books(id.key(), at).post_again(account, entry.balance, record)?;
                    pieces.widen_window(id.key(), record.at);
                    replayed.insert((id, entry.sequence));
                    let ended = record.terms().captures_hold().filter(|_| record.effects().still_held == 0);
                    captured.extend(ended.map(|hold| (id, hold)));
                    fit_holds(pieces, id, at, &opened)?;
                }
            }
            Fact::Rejected(_) | Fact::Held | Fact::NothingSwept { .. } | Fact::Claimed => {
                if pieces.look_up((id, record.transfer.id), evidence)?.record().is_none() {
                    check_may_spend(pieces, record)?;
                    pieces.widen_window(id.key(), record.at);
                    let mut books = pieces.books(id.key(), at);
                    books.decide_again(record);
                    // The files of era 0 have no marks, so there a hold may come after its capture.
                    books.close_holds(id, HoldEnd::Captured, |hold| captured.contains(&(id, hold.id)));
                    if record.fact == Fact::Held {
                        opened.insert((id, record.transfer.id));
                        fit_holds(pieces, id, at, &opened)?;
                    }
                    // The file with the closure's own record may not have been written.
                    if let Fact::NothingSwept { sequence } = record.fact {
                        match pieces.find(id).filter(|it| it.account.sequence >= sequence) {
                            Some(account) => pieces.books(id.key(), at).close_account(&account),
                            None => _ = pieces.postponed_closings.insert(id),
                        }
                    }
                }
            }
            Fact::Opened(currency) if pieces.find(id).is_none() => _ = pieces.open(id, currency, at)?,
            // Its sweep has closed the account already, unless entries are missing.
            Fact::Closed => _ = pieces.postponed_closings.insert(id),
            Fact::PocketMade => {
                let made = pieces.find(id).zip(record.terms().extras().into);
                made.into_iter().for_each(|(account, name)| pieces.books(id.key(), at).ensure_pocket(&account, name));
            }
            // A refund's mark, and the end of a captured hold, are made with their debit.
            Fact::Opened(_) | Fact::HoldClosed(HoldEnd::Captured) | Fact::Refunded => {}
            Fact::Labelled => pieces.books(id.key(), at).label_again(record),
            Fact::Frozen | Fact::Thawed | Fact::HoldClosed(_) => pieces.books(id.key(), at).restrict_again(record),
        }
    }
    Ok(replayed)
}

impl Books<'_> {
    fn post_again(&mut self, account: Found, balance: u64, record: &Record) -> Result<(), Invalid> {
        let (id, terms) = (record.account(), record.terms());
        self.token = record.token;
        self.follow_capture(id, terms);
        self.post(account, balance, record.transfer, terms, |_| record.fact);
        match record.fact {
            Fact::Issued(entry) => {
                self.raise_supply(entry.currency, record.transfer.amount)?;
                self.set_awaits_supply(entry.currency, false);
            }
            Fact::Debited(..) => self.follow_debit(&account, record.transfer, terms),
            _ => {}
        }
        Ok(())
    }

    /// For a rejection, a claim, the opening of a hold, or the closing of an empty account.
    pub(super) fn decide_again(&mut self, record: &Record) {
        let (id, terms) = (record.account(), record.terms());
        self.token = record.token;
        if let (Fact::Held, Some(account), Some(lifetime)) = (record.fact, self.store.find(id), terms.opens_hold()) {
            self.open_hold(&account, record.transfer, terms, lifetime).expect("a hold with no start was refused");
            // History has only dates, and the clocks may have jumped since. So the whole lifetime is counted again.
            self.give_timer(id, record.transfer.id, lifetime);
        } else {
            let stored = StoredRecord::new(self.at, record.transfer, record.fact, 0).asked_by(self.token);
            self.store.edit(id.key()).append_with(&stored, terms);
        }
    }

    /// For a freeze, a thaw or the end of a hold. It does nothing if the account has that already.
    fn restrict_again(&mut self, record: &Record) {
        let account = record.account();
        if let Fact::HoldClosed(end) = record.fact {
            self.close_holds(account, end, |hold| hold.id == record.transfer.id);
        } else if let Some((version, found)) = record.version().zip(self.store.find(account))
            && version > self.store.restrictions(&found).version
        {
            // The versions before it may be missing, since era 0 records none.
            self.change_version(&found, record.fact == Fact::Frozen, version, 0);
            self.note_replayed_version(version);
        }
    }
}
