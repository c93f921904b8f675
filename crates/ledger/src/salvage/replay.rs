//! Brings the exposed keys up to the archive, which may have records that no survivor has.
//!
//! **Invariant:** only committed records are archived, so the archive wins over a tail. An entry is taken only if it follows
//! from its account's last, so it keeps its sequence number, and a statement has no gap.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{
    Evidence, Provenance, Setback, pairing,
    pieces::{PaymentKey, Pieces},
};
use crate::{
    AccountId, Fact, Hold, HoldEnd, Invalid, Record, Timestamp,
    store::{Found, StoredRecord},
};

/// An account and a sequence number.
pub(super) type EntryName = (AccountId, u64);

/// The records of recent files that bear on exposed keys, with repeats. It demotes a remnant that one of them contradicts.
pub(super) fn gather<E: Evidence>(
    pieces: &Pieces,
    evidence: &mut E,
    since: Timestamp,
) -> Result<Vec<Record>, Setback<E::Error>> {
    let (mut records, mut demoted) = (Vec::new(), None);
    let mut take = |record: Record| {
        let piece = pieces.of(record.account().key());
        if piece.exposed_since.is_none() && record.sequence() > Some(pieces.sequence(record.account())) {
            demoted = Some(Setback::Demoted(piece.source, Provenance::Minority));
        } else if pairing::is_at_stake(pieces, &record) {
            records.push(record);
        }
    };
    evidence.scan(since, &mut take).map_err(Setback::Failed)?;
    match demoted.or_else(|| Some(Setback::Demoted(contradicted_tail(pieces, &records)?, Provenance::Past))) {
        Some(setback) => Err(setback),
        None => Ok(records),
    }
}

fn contradicted_tail(pieces: &Pieces, archived: &[Record]) -> Option<usize> {
    let unproven = pieces.all.iter().filter(|piece| pieces.unproven_tails.contains(&piece.source));
    let remembered = unproven.flat_map(|piece| pairing::remembered(&piece.shard));
    let entries = BTreeMap::from_iter(remembered.filter_map(|it| Some(((it.account(), it.sequence()?), it))));
    archived.iter().find_map(|record| {
        let (account, piece) = (record.account(), pieces.of(record.account().key()));
        let entry = record.sequence().and_then(|sequence| entries.get(&(account, sequence)).cloned());
        let outcome = record.outcome().and_then(|_| piece.shard.store.outcome(account, record.transfer.id));
        let differs = [entry, outcome].iter().flatten().any(|own| own != record);
        (differs && pieces.unproven_tails.contains(&piece.source)).then_some(piece.source)
    })
}

/// Adds the archived records that the exposed keys lack, and returns the entries among them.
pub(super) fn replay<E: Evidence>(
    pieces: &mut Pieces,
    archived: &[Record],
    evidence: &mut E,
) -> Result<BTreeSet<EntryName>, Setback<E::Error>> {
    let mut records = Vec::from_iter(archived.iter().filter(|it| pieces.is_exposed(it.account().key())));
    records.sort_by_key(|it| (it.account(), it.sequence().is_none(), it.sequence(), Reverse(it.at)));
    let mut replayed = BTreeSet::new();
    for records in records.chunk_by(|a, b| a.account() == b.account()) {
        let account = records[0].account();
        let (entries, others) = records.split_at(records.partition_point(|it| it.entry().is_some()));
        for record in entries {
            if post(pieces, record)? {
                replayed.extend(record.sequence().map(|sequence| (account, sequence)));
            }
        }
        shed_holds(pieces, account);
        let captured = BTreeSet::from_iter(entries.iter().filter_map(|it| it.terms().captures_hold()));
        for record in others {
            let key = (account, record.transfer.id);
            // To remember a rejection twice does no harm, which saves a search of the archive.
            let is_new = match record.fact {
                Fact::Rejected(_) => !is_remembered(pieces, key),
                Fact::Held => pieces.look_up(key, evidence)?.is_none(),
                _ => false,
            };
            if is_new && (captured.contains(&key.1) || !reopen(pieces, record)) {
                let books = pieces.books(account.key(), record.at);
                let stored = StoredRecord::new(books.at, record.transfer, record.fact, 0);
                books.store.edit(account.key()).append_with(&stored, record.terms());
            }
        }
    }
    Ok(replayed)
}

fn is_remembered(pieces: &Pieces, (payer, id): PaymentKey) -> bool {
    pieces.of(payer.key()).shard.store.outcome(payer, id).is_some()
}

/// Makes the entry again if it is its account's next, and says whether it was.
fn post(pieces: &mut Pieces, record: &Record) -> Result<bool, Invalid> {
    let (id, Some(entry)) = (record.account(), record.entry()) else { return Ok(false) };
    let (sequence, balance) = pieces.find(id).map_or((0, 0), |it| (it.account.sequence, it.account.balance));
    if (sequence + 1, balance.checked_add_signed(record.signed_amount())) != (entry.sequence, Some(entry.balance)) {
        return Ok(false);
    }
    let account = pieces.open(id, entry.currency, record.at)?;
    let (mut books, terms) = (pieces.books(id.key(), record.at), record.terms());
    books.post(account, entry.balance, record.transfer, terms, |_| record.fact);
    match record.fact {
        Fact::Issued(_) => books.raise_supply(entry.currency, record.transfer.amount)?,
        Fact::Debited(..) => {
            books.close_holds(id, HoldEnd::Captured, |hold| Some(hold.id) == terms.captures_hold());
            terms.refund_of.into_iter().for_each(|payment| books.mark_refunded(record.transfer, payment));
        }
        _ => {}
    }
    Ok(true)
}

/// Closes the holds that the account's balance cannot cover, the first to expire first. They were closed in the lost entries.
fn shed_holds(pieces: &mut Pieces, id: AccountId) {
    let mut books = pieces.books(id.key(), Timestamp::default());
    while let Some(found) = books.store.find(id)
        && let restrictions = books.store.restrictions(&found)
        && restrictions.held() > found.account.balance
        && let Some(&first) = restrictions.holds.iter().min_by_key(|hold| hold.deadline())
    {
        books.close_holds(id, HoldEnd::Released, |hold| hold.id == first.id);
    }
}

/// Opens the record's hold, if it has one and the account has the room, and says whether it has.
fn reopen(pieces: &mut Pieces, record: &Record) -> bool {
    let mut books = pieces.books(record.account().key(), record.at);
    let fits = |found: &Found| {
        let restrictions = books.store.restrictions(found);
        restrictions.holds.len() < Hold::MAX_OPEN
            && restrictions.held() + record.transfer.amount.get() <= found.account.balance
    };
    let lifetime = record.terms().opens_hold().filter(|_| record.fact == Fact::Held);
    let opening = lifetime.zip(books.store.find(record.account()).filter(fits));
    opening.map(|(lifetime, account)| books.open_hold(&account, record.transfer, record.terms(), lifetime)).is_some()
}
