//! Salvage: one sound ledger from what is left of a cluster in which some shards have lost their majority.
//!
//! [`pieces`] picks the latest state of each key. A key whose state may be out of date is *exposed*. [`replay`] brings those
//! keys up to the archive, [`pairing`] gives every debit its credits and every credit its debit, and [`losses`] books what
//! cannot be rebuilt. Nothing is guessed about [`gaps`] in history.
//!
//! **Invariant:** a key that is not exposed keeps every record that it had. No key of a payment is paid twice, no balance is
//! negative or below its holds, and each supply adds up, with nothing in flight.
//!
//! No clock decides what is read or kept. The [`baseline`] bounds that, and [`window`] says from when answers may be lost.

mod baseline;
mod captures;
mod claims;
mod closings;
mod doubt;
mod gaps;
mod legs;
mod losses;
mod order;
mod pairing;
mod pieces;
mod refunds;
mod replay;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use self::{baseline::Baseline, pieces::Pieces};
pub use self::{order::CausalOrder, window::Exposure};
use crate::{
    AccountId, BACKUP_CUT_STRIDE, Command, Contents, Currency, Excerpt, FeedTime, FileId, GroupId, HashSecret,
    Instruction, Invalid, Key, Link, Restore, Restored, Row, Shard, Timestamp, Wanted, store::Bucket,
};

/// Why a restored cluster cannot be salvaged. Only that backup has the records that had not been archived at its cut.
pub const NO_STATE: Invalid = Invalid(
    "some accounts have no replica left, the cluster has no intact backup, and the one that it was restored from is missing or \
     damaged. Put a backup back, or start a lost node. If you cannot, restore another backup, or give \
     --without-backup, which rebuilds those accounts from all of their history, or else moves their money to the loss account",
);

/// A copy of a shard that has survived.
pub struct Remnant {
    /// It has applied only committed entries.
    pub shard: Shard,
    /// The later entries of its log.
    pub tail: Vec<(Timestamp, Vec<Command>)>,
    pub provenance: Provenance,
}

/// Where a remnant comes from. The most reliable comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Provenance {
    /// It is a state that the shard once had, as in a backup or the shipped log. Its tail is not used.
    Past,
    /// It has the latest log of a minority, so it may lack committed entries, and its tail may have been overwritten.
    Minority,
    /// It has the latest log of a majority, and so every committed entry.
    Majority,
}

impl Provenance {
    /// That of the surviving replica with the latest log. A tail that may have been overwritten is not used, since its outcomes would
    /// displace those that callers were told.
    pub fn of_replica(has_majority: bool, may_be_overwritten: bool) -> Provenance {
        match (has_majority, may_be_overwritten) {
            (true, _) => Provenance::Majority,
            (false, false) => Provenance::Minority,
            (false, true) => Provenance::Past,
        }
    }
}

/// All the rows of one file of history, with its [era](crate::Contents::era) and its [mark](crate::Contents::mark).
pub struct WholeFile {
    pub era: u16,
    pub mark: u64,
    pub rows: Vec<Row>,
}

impl From<&Contents> for WholeFile {
    fn from(file: &Contents) -> WholeFile {
        WholeFile { era: file.era, mark: file.mark, rows: file.rows().cloned().collect() }
    }
}

impl WholeFile {
    /// The records that a shard has in memory, as if they had been archived after all others.
    /// Those of keys that it neither serves nor has sealed are left out, since a copy in part may lack their terms.
    pub fn remembered_by(shard: &Shard) -> Vec<WholeFile> {
        WholeFile::remembered_within(shard, FeedTime::START..=FeedTime(u64::MAX))
    }

    /// Those of them that have these times.
    pub fn remembered_within(shard: &Shard, times: RangeInclusive<FeedTime>) -> Vec<WholeFile> {
        let mut eras = BTreeMap::<_, Vec<_>>::new();
        for history in remembering(shard).map(|bucket| &bucket.history) {
            for (position, stored, _) in history.range(history.positions()).filter(|it| times.contains(&it.1.time())) {
                let row = Row { record: history.record(position, &stored), previous: None };
                eras.entry(stored.time().era()).or_default().push(row);
            }
        }
        eras.into_iter().map(|(era, rows)| WholeFile { era, mark: u64::MAX, rows }).collect()
    }

    /// Spans of time that cover those records, about so many each.
    pub fn remembered_spans(shard: &Shard, records: usize) -> Vec<RangeInclusive<FeedTime>> {
        let histories = remembering(shard).map(|bucket| &bucket.history);
        let mut times = Vec::from_iter(histories.flat_map(|it| it.range(it.positions())).map(|it| it.1.time()));
        times.sort_unstable();
        let mut starts = Vec::from_iter(times.iter().copied().step_by(records));
        starts.dedup();
        let ends = starts.iter().skip(1).map(|next| FeedTime(next.0 - 1)).chain(times.last().copied());
        starts.iter().zip(ends).map(|(&start, end)| start..=end).collect()
    }
}

fn remembering(shard: &Shard) -> impl Iterator<Item = &Bucket> {
    let sealed = shard.giving().filter(|it| it.is_sealed()).map(|it| it.handoff().moving());
    let keys = shard.served().into_iter().chain(sealed.filter(|it| !shard.serves(it.first())));
    keys.flat_map(|prefix| shard.store.buckets(prefix))
}

/// What a salvage reads. Each call must give the same whenever it is repeated, or more records.
pub trait Evidence {
    type Error: From<Invalid>;

    /// One for each group that has a surviving replica. Before those come the states of the shipped log that are later than what their
    /// groups' survivors have applied, since the first of two that rank alike is taken.
    fn remnants(&mut self) -> Result<Vec<Remnant>, Self::Error>;

    /// The other states of the shipped log. They are asked for only if no remnant may have the last state of some keys: a surviving giver
    /// may have handed those to a group that was lost before it had shipped them.
    fn older_states(&mut self) -> Result<Vec<Shard>, Self::Error> {
        Ok(Vec::new())
    }

    /// Whether a [scan](Evidence::scan) goes back to the empty ledger: the cluster began so, or the scan shows what it has inherited too.
    fn has_whole_history(&self) -> bool;

    /// Whether the operator accepts that keys start from nothing, if they have no replica and that backup is gone.
    fn gives_up_backup(&self) -> bool;

    /// The shard that serves this key in the latest backup, if there is a backup.
    fn backed_up(&mut self, key: Key) -> Result<Option<Shard>, Self::Error>;

    /// Shows every file that this cluster has written, whether or not a shard has named it. It may leave out those that these
    /// buckets' links lead to. Any order is right, and that of their writing takes the least memory. Returns those that it
    /// has passed over, because they are damaged.
    fn scan(&mut self, known: &[(Key, Link)], each: &mut dyn FnMut(WholeFile)) -> Result<Vec<FileId>, Self::Error>;

    /// The files that the `linked` links lead to and the `known` ones do not, and that are not there. No scan comes across those.
    fn missing(&mut self, known: &[(Key, Link)], linked: &[(Key, Link)]) -> Result<Vec<FileId>, Self::Error>;

    /// Reads these parts of files, in the cluster's archive or its ancestors. For a file that is missing or damaged, it gives the name.
    fn read(&mut self, parts: Vec<(FileId, Wanted)>) -> Result<Vec<Result<Excerpt, FileId>>, Self::Error>;
}

/// The cluster that a salvage ends.
#[derive(Clone, Copy)]
pub struct Ending {
    pub cluster: u64,
    pub max_depth: u8,
    /// It dates the entries that the salvage makes.
    pub now: Timestamp,
}

pub struct Salvaged {
    pub ledger: Restored,
    /// A number for the backup's cut, which is above all that any shard has taken.
    pub cut: u64,
    pub report: SalvageReport,
}

/// What a salvage may have lost, and what it has made up for.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SalvageReport {
    /// In key order.
    pub exposed: Vec<Exposure>,
    /// How many entries were taken from the archive.
    pub replayed: u64,
    /// How many credits were made that were in flight or lost.
    pub credited: u64,
    /// The lost debits that were made again from their credits. They have no rule but that of a closed account's sweep.
    pub rebuilt: Vec<Instruction>,
    /// The payments to and from the loss accounts, in order.
    pub losses: Vec<Instruction>,
    /// The money whose owner is not known, which the loss account holds. If negative, the money whose source is not known, which it has paid.
    pub unexplained: BTreeMap<Currency, i128>,
    /// By how much a supply was raised, because its reserve and cashiers could not cover the losses.
    pub issued: BTreeMap<Currency, u64>,
    /// The currencies whose creation was lost. Each gets its supply when it is created again.
    pub lost_currencies: BTreeSet<Currency>,
    /// The files of history that it needed, and found missing or damaged.
    pub unreadable: BTreeSet<FileId>,
}

/// Why an attempt has been given up.
enum Setback<E> {
    /// The evidence shows that the remnant at this place deserves no more than this provenance.
    Demoted(usize, Provenance),
    /// The evidence cannot be one ledger's. An overwritten tail may explain that.
    Impossible(Invalid),
    Failed(E),
}

impl<E> From<Invalid> for Setback<E> {
    fn from(invalid: Invalid) -> Self {
        Setback::Impossible(invalid)
    }
}

pub fn salvage<E: Evidence>(
    evidence: &mut E,
    ending: Ending,
    new_group: impl FnMut() -> GroupId,
) -> Result<Salvaged, E::Error> {
    let (mut demoted, mut baseline) = (BTreeMap::new(), Baseline::read(evidence)?);
    loop {
        let mut remnants = evidence.remnants()?;
        demoted.iter().for_each(|(&place, &provenance): (&usize, _)| remnants[place].provenance = provenance);
        let cut = remnants.iter().map(|it| it.shard.cut_number()).fold(baseline.cut, u64::max);
        let unproven = remnants.iter().position(|it| it.provenance == Provenance::Minority && !it.tail.is_empty());
        match attempt(remnants, evidence, ending, &mut baseline) {
            Ok((pieces, report)) => {
                let cut = (cut + 1).next_multiple_of(BACKUP_CUT_STRIDE);
                return Ok(Salvaged { ledger: Restored::new(pieces.into_shards(cut), new_group)?, cut, report });
            }
            Err(Setback::Demoted(place, provenance)) => _ = demoted.insert(place, provenance),
            Err(Setback::Impossible(why)) => _ = demoted.insert(unproven.ok_or(why)?, Provenance::Past),
            Err(Setback::Failed(error)) => return Err(error),
        }
    }
}

fn attempt<E: Evidence>(
    remnants: Vec<Remnant>,
    evidence: &mut E,
    ending @ Ending { now, .. }: Ending,
    baseline: &mut Baseline,
) -> Result<(Pieces, SalvageReport), Setback<E::Error>> {
    let mut pieces = Pieces::choose(remnants, evidence, ending, baseline)?;
    let archived = replay::gather(&pieces, evidence, baseline)?;
    pieces.allow_for_steps(archived.era, now);
    pairing::check_tails(&pieces, evidence)?;
    let doubts = doubt::find(&pieces, ending.cluster, &archived);
    let replayed = replay::replay(&mut pieces, &archived.late, evidence)?;
    doubt::end_inheritance(&mut pieces, ending.cluster, &doubts);
    let mut report = SalvageReport { replayed: replayed.len() as u64, ..SalvageReport::default() };
    report.unreadable.extend(archived.unreadable);
    gaps::allow_for(&report.unreadable, &mut pieces, baseline, now, evidence).map_err(Setback::Failed)?;
    let unpaired = (archived.late, archived.payments);
    let orphans = pairing::settle(&mut pieces, unpaired, &replayed, baseline, now, evidence, &mut report)?;
    let lost_openings = pieces.lost_openings(&orphans, evidence)?;
    report.exposed = pieces.all.iter().filter_map(|piece| piece.exposure).collect();
    report.unexplained = losses::unexplained(&pieces, &orphans);
    losses::book(&mut pieces, &orphans, lost_openings, now, evidence, &mut report)?;
    claims::restore(&mut pieces, archived.claims, now, evidence)?;
    for exposure in &mut report.exposed {
        let mut books = pieces.books(exposure.keys.first(), now);
        books.pause(now);
        exposure.undecided_before.into_iter().for_each(|date| books.leave_undecided(date));
        exposure.undecided_before = books.undecided_before();
    }
    report.unreadable.extend(pieces.unreadable.take());
    Ok((pieces, report))
}

impl SalvageReport {
    /// None if no answer about this account can be lost.
    pub fn exposure(&self, account: AccountId) -> Option<Exposure> {
        self.exposed.iter().copied().find(|it| it.keys.contains(account.key()))
    }
}

/// Reads a copy's slices. Those after its ending are the entries of its tail.
pub struct RemnantReader {
    restore: Restore,
    remnant: Option<Remnant>,
    provenance: Provenance,
}

impl RemnantReader {
    /// A backup's copy is read up to the ending of its `cut`. For any other that is 0.
    pub fn new(provenance: Provenance, cut: u64, max_depth: u8, secret: HashSecret) -> RemnantReader {
        RemnantReader { restore: Restore::at_cut(cut, max_depth, secret), remnant: None, provenance }
    }

    pub fn absorb(&mut self, slice: &[u8]) -> Result<(), Invalid> {
        match (&mut self.remnant, self.provenance) {
            (None, provenance) => {
                self.remnant = self.restore.absorb(slice)?.map(|shard| Remnant { shard, tail: Vec::new(), provenance })
            }
            (Some(_), Provenance::Past) => {}
            (Some(remnant), _) => {
                remnant.tail.push(postcard::from_bytes(slice).map_err(|_| Invalid("a log entry could not be decoded"))?)
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Result<Remnant, Invalid> {
        self.remnant.ok_or(Invalid("a shard's copy ends before the cut"))
    }
}
