//! Brings the exposed keys up to the archive, which may have records that no survivor has.
//!
//! **Invariant:** only committed records are archived, so the archive wins over a tail. An entry is taken only if it follows
//! from its account's last, so it keeps its sequence number, and a statement has no gap.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Evidence, Provenance, Setback,
    order::{self, Timed},
    pairing,
    pieces::{EntryName, Pieces},
};
use crate::{
    AccountId, Fact, FeedTime, Hold, HoldEnd, Invalid, Record, SetFrozen, Timestamp,
    books::Books,
    store::{Found, StoredRecord},
};

/// The records of recent files that bear on exposed keys, with each event once. It demotes a remnant that one of them contradicts.
pub(super) fn gather<E: Evidence>(
    pieces: &Pieces,
    evidence: &mut E,
    since: Timestamp,
) -> Result<Vec<Timed>, Setback<E::Error>> {
    let (mut runs, mut demoted) = (Vec::new(), None);
    let mut take = |era, mut file: Vec<Record>| {
        file.sort_by_key(Record::account);
        for own in file.chunk_by(|a, b| a.account() == b.account()) {
            let (piece, mut run) = (pieces.of(own[0].account().key()), Vec::new());
            for record in own {
                if piece.exposed_since.is_none() && record.sequence() > Some(pieces.sequence(record.account())) {
                    demoted = Some(Setback::Demoted(piece.source, Provenance::Minority));
                } else if pairing::is_at_stake(pieces, record) {
                    run.push((FeedTime::new(era, record.at), record.clone()));
                }
            }
            runs.extend((!run.is_empty()).then(|| run.into_boxed_slice()));
        }
    };
    evidence.scan(since, &mut take).map_err(Setback::Failed)?;
    let records = order::join(runs);
    match demoted.or_else(|| Some(Setback::Demoted(contradicted_tail(pieces, &records)?, Provenance::Past))) {
        Some(setback) => Err(setback),
        None => Ok(records),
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

/// Demotes a tail after which the account is frozen, if the archive shows that it has spent next.
fn check_unfrozen<E>(pieces: &Pieces, next: &Record) -> Result<(), Setback<E>> {
    let piece = pieces.of(next.account().key());
    let spends = matches!(next.fact, Fact::Debited(..) | Fact::Held) && next.terms().captures_hold().is_none();
    let is_frozen = || pieces.find(next.account()).is_some_and(|it| piece.shard.store.restrictions(&it).frozen);
    // In era 0 a thaw leaves no record.
    match spends && pieces.unproven_tails.contains(&piece.source) && piece.shard.present().era() > 0 && is_frozen() {
        true => Err(Setback::Demoted(piece.source, Provenance::Past)),
        false => Ok(()),
    }
}

/// Adds the archived records that the exposed keys lack, and returns the entries among them.
pub(super) fn replay<E: Evidence>(
    pieces: &mut Pieces,
    archived: &[Timed],
    evidence: &mut E,
) -> Result<BTreeSet<EntryName>, Setback<E::Error>> {
    let has_feed = pieces.all.iter().any(|piece| piece.shard.present().era() > 0)
        || archived.iter().any(|(_, record)| matches!(record.fact, Fact::Opened(_)));
    for piece in pieces.all.iter_mut().filter(|_| has_feed) {
        _ = piece.shard.begin_era(1, Timestamp::default());
    }
    let mut replayed = BTreeSet::new();
    for (time, record) in
        order::for_replay(archived.iter().filter(|(_, it)| pieces.is_exposed(it.account().key())).collect())
    {
        let (id, at) = (record.account(), time.date());
        let is_late = FeedTime::new(time.era(), record.at) >= pieces.of(id.key()).latest;
        match record.fact {
            Fact::Issued(entry) | Fact::Debited(entry, _) | Fact::Credited(entry) => {
                let (sequence, balance) =
                    pieces.find(id).map_or((0, 0), |it| (it.account.sequence, it.account.balance));
                if (sequence + 1, balance.checked_add_signed(record.signed_amount()))
                    == (entry.sequence, Some(entry.balance))
                {
                    check_unfrozen(pieces, record)?;
                    let account = pieces.open(id, entry.currency, at)?;
                    pieces.books(id.key(), at).post_again(account, entry.balance, record)?;
                    replayed.insert((id, entry.sequence));
                }
            }
            Fact::Rejected(_) | Fact::Held => {
                if is_late && pieces.look_up((id, record.transfer.id), evidence)?.is_none() {
                    check_unfrozen(pieces, record)?;
                    pieces.books(id.key(), at).decide_again(record);
                }
            }
            Fact::Opened(currency) if pieces.find(id).is_none() => _ = pieces.open(id, currency, at)?,
            Fact::Frozen | Fact::Thawed | Fact::HoldClosed(_) if is_late => {
                pieces.books(id.key(), at).restrict_again(record)
            }
            // A refund's mark is made with its debit.
            Fact::Opened(_) | Fact::Frozen | Fact::Thawed | Fact::HoldClosed(_) | Fact::Refunded => {}
        }
    }
    Ok(replayed)
}

impl Books<'_> {
    fn post_again(&mut self, account: Found, balance: u64, record: &Record) -> Result<(), Invalid> {
        let (id, terms) = (record.account(), record.terms());
        self.close_holds(id, HoldEnd::Captured, |hold| Some(hold.id) == terms.captures_hold());
        self.post(account, balance, record.transfer, terms, |_| record.fact);
        match (record.fact, terms.refund_of) {
            (Fact::Issued(entry), _) => self.raise_supply(entry.currency, record.transfer.amount)?,
            (Fact::Debited(..), Some(payment)) => self.mark_refunded(record.transfer, payment),
            _ => {}
        }
        self.shed_holds(id);
        Ok(())
    }

    /// For a rejection, or the opening of a hold.
    fn decide_again(&mut self, record: &Record) {
        let (id, terms) = (record.account(), record.terms());
        if let (Fact::Held, Some(account), Some(lifetime)) = (record.fact, self.store.find(id), terms.opens_hold()) {
            self.open_hold(&account, record.transfer, terms, lifetime);
            self.shed_holds(id);
        } else {
            self.store.edit(id.key()).append_with(&StoredRecord::new(self.at, record.transfer, record.fact, 0), terms);
        }
    }

    /// For a freeze, a thaw or the end of a hold. It does nothing if the account has that already.
    fn restrict_again(&mut self, record: &Record) {
        let account = record.account();
        if let Fact::HoldClosed(end) = record.fact {
            self.close_holds(account, end, |hold| hold.id == record.transfer.id);
        } else if let Some(version) = record.version().and_then(|version| version.checked_sub(1)) {
            _ = self.set_frozen(SetFrozen { account, frozen: record.fact == Fact::Frozen, version, nonce: 0 });
        }
    }

    /// Closes the holds for which the account has no room, the first to expire first. The records of their ends are lost.
    fn shed_holds(&mut self, id: AccountId) {
        while let Some(found) = self.store.find(id)
            && let restrictions = self.store.restrictions(&found)
            && (restrictions.held() > found.account.balance || restrictions.holds.len() > Hold::MAX_OPEN)
            && let Some(&first) = restrictions.holds.iter().min_by_key(|hold| hold.deadline())
        {
            self.close_holds(id, HoldEnd::Released, |hold| hold.id == first.id);
        }
    }
}
