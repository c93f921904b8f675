//! A top-up may survive while its key's claim, which another shard had, is lost. That key could then pay a second payee.
//!
//! **Invariant:** a top-up that a salvage keeps or rebuilds, and whose claim may have been lost, has a claim afterwards.

use super::{
    Evidence, Exposure, Setback, WholeFile,
    pieces::{Pieces, Recorded},
};
use crate::{Fact, FeedTime, Record, Timestamp, Transfer};

/// The claim of this record's key, if it is a top-up's outcome and the register's state may be from before that.
pub(super) fn at_stake(pieces: &Pieces, era: u16, record: &Record) -> Option<Transfer> {
    let claim = record.transfer.claim().filter(|_| record.outcome().is_some())?;
    let latest = FeedTime::new(era, record.at.plus(Exposure::MAX_DATE_ERROR));
    pieces.of(claim.from.key()).exposure.filter(|it| !it.has_passed(latest)).map(|_| claim)
}

/// `archived` has the claims that are at stake for the files' records.
pub(super) fn restore<E: Evidence>(
    pieces: &mut Pieces,
    mut archived: Vec<Transfer>,
    now: Timestamp,
    evidence: &mut E,
) -> Result<(), Setback<E::Error>> {
    for file in pieces.all.iter().flat_map(|piece| WholeFile::remembered_by(&piece.shard)) {
        archived.extend(file.rows.iter().filter_map(|row| at_stake(pieces, file.era, &row.record)));
    }
    for claim in archived {
        if let Recorded::No = pieces.look_up((claim.from, claim.id), evidence)? {
            pieces.books(claim.from.key(), now).decide_again(&Record::new(now, claim, Fact::Claimed));
        }
    }
    Ok(())
}
