//! The records from after a backup: in files of history, and in the memory of the shards that the shipped log leads to. They may be far
//! too many to hold, so each source is read once for what the list must know beforehand, and again in its turn.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use archive::{Archive, Error};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use ledger::{AccountId, EventId, Fact, FeedTime, FileId, HoldEnd, Record, Shard, TransferId, WholeFile};

use super::Counter;

/// The remembered records that are unpacked together. They take some tens of megabytes, as a full file does.
const RECORDS_PER_SPAN: usize = 100_000;
const READ_AHEAD: usize = 2;

#[derive(Clone)]
pub enum Source<'a> {
    File(FileId),
    Memory(&'a Shard, RangeInclusive<FeedTime>),
}

/// What a first reading finds.
#[derive(Default)]
pub struct Survey<'a> {
    /// Each with the time of its earliest record, in that order.
    sources: Vec<(FeedTime, Source<'a>)>,
    /// The files that records name as their accounts' earlier ones.
    pub named: BTreeSet<FileId>,
    /// The [openings](rank_of_opening), in their order.
    pub openings: Vec<Record>,
    pub ends: BTreeMap<(AccountId, TransferId), HoldEnd>,
    pub last_versions: BTreeMap<Counter, u64>,
}

/// A payment needs its currency, its payee and its pocket, which only their dates would put before it. So those come first, in this order.
pub fn rank_of_opening(record: &Record) -> Option<u8> {
    match record.fact {
        Fact::Issued(_) => Some(0),
        Fact::Opened(_) => Some(1),
        Fact::PocketMade => Some(2),
        _ => None,
    }
}

impl<'a> Source<'a> {
    pub fn memory_of(shard: &'a Shard) -> impl Iterator<Item = Source<'a>> {
        WholeFile::remembered_spans(shard, RECORDS_PER_SPAN).into_iter().map(move |times| Source::Memory(shard, times))
    }

    async fn read(&self, archive: &Archive) -> Result<Vec<WholeFile>, Error> {
        Ok(match self {
            Source::File(file) => vec![archive.whole_file(*file).await?],
            Source::Memory(shard, times) => WholeFile::remembered_within(shard, times.clone()),
        })
    }
}

impl<'a> Survey<'a> {
    pub async fn of(sources: Vec<Source<'a>>, archive: &Archive) -> Result<Survey<'a>, Error> {
        let (mut survey, mut opened) = (Survey::default(), BTreeSet::<Option<EventId>>::new());
        let read = async |source: Source<'a>| Ok::<_, Error>((source.read(archive).await?, source));
        let mut reads = stream::iter(sources).map(&read).buffered(READ_AHEAD);
        while let Some((files, source)) = reads.try_next().await? {
            let times = files.iter().flat_map(|it| it.rows.iter().map(|row| FeedTime::new(it.era, row.record.at)));
            survey.sources.extend(times.min().map(|earliest| (earliest, source)));
            for ledger::Row { record, previous } in files.into_iter().flat_map(|file| file.rows) {
                survey.named.extend(previous);
                if let Fact::HoldClosed(end) = record.fact {
                    survey.ends.insert((record.transfer.from, record.transfer.id), end);
                } else if let Some((counter, version)) = Counter::version_in(&record) {
                    let last = survey.last_versions.entry(counter).or_default();
                    *last = version.max(*last);
                } else if rank_of_opening(&record).is_some() && opened.insert(record.event_id()) {
                    survey.openings.push(record);
                }
            }
        }
        survey.sources.sort_by_key(|(earliest, _)| *earliest);
        survey.openings.sort_by_key(|record| (rank_of_opening(record), record.at));
        Ok(survey)
    }

    /// Each source's files, with the time before which no later one has a record.
    pub fn read_again(&self, archive: &Archive) -> impl Stream<Item = Result<(Vec<WholeFile>, FeedTime), Error>> {
        let ends = self.sources.iter().skip(1).map(|(earliest, _)| *earliest).chain([FeedTime::START]);
        let reads =
            self.sources.iter().zip(ends).map(move |((_, it), end)| async move { Ok((it.read(archive).await?, end)) });
        stream::iter(reads).buffered(READ_AHEAD)
    }
}
