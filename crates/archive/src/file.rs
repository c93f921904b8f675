//! One file. Its rows are sorted by their account's key and cut into small row groups, so those of any account lie in
//! one span of bytes.
//!
//! It is plain Parquet, with additions that other readers ignore. The forks follow the last row group, in blocks. The
//! footer lists the keys, place and checksum of each group and block, which spares a column of keys; and the sequence
//! numbers and ids' dates in each group, so that a busy account's many groups need not all be read. The four bytes
//! before the footer are the footer's checksum, so nothing is parsed or believed before it has been checked.
//! The footer also names the file. One that was restored under another's name would otherwise be read without error,
//! and report that a key which has paid was never used.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use bytes::Bytes;
use ledger::{AccountId, Contents, Excerpt, FileId, Key, Link, Record, Row, Rows, Wanted};
use parquet::{
    errors::{ParquetError, Result},
    file::{
        metadata::{KeyValue, ParquetMetaData, ParquetMetaDataReader},
        reader::{ChunkReader, Length},
        serialized_reader::SerializedPageReader,
        writer::SerializedFileWriter,
    },
    schema::parser::parse_message_type,
};
use zstd::bulk::Compressor;

use crate::columns::{self, malformed};

/// What a look-up reads: 200 KB at most. Smaller groups compress worse.
const GROUP_ROWS: usize = 4096;
const BLOCK_FORKS: usize = 128;
/// At 1 a transfer can take over 100 bytes.
const ZSTD_LEVEL: i32 = 2;

/// The footer's keys for the file's id and the two indexes. The number is the format's version.
const ID: &str = "pennyrail.id.3";
const GROUPS: &str = "pennyrail.groups.3";
const BLOCKS: &str = "pennyrail.forks.3";

/// The footer's length, and "PAR1".
const TRAILER: usize = 8;
const CHECKSUM: usize = 4;

/// Where an account's rows come in a file: by its key, and then by the high half of its id. Those two determine the id.
/// The key alone would not do, because a caller can give any number of accounts the key of another.
type Rank = (Key, u64);

fn rank(account: AccountId) -> Rank {
    (account.key(), (u128::from(account) >> 64) as u64)
}

pub fn encode(id: FileId, Contents { pieces, forks }: Contents) -> Bytes {
    let mut file = write(id, &in_order(&pieces), &Vec::from_iter(forks)).expect("rows could not be encoded as Parquet");
    let footer = file.len() + CHECKSUM
        - Footer::size(&file).expect("a Parquet file that was just written has no footer") as usize;
    file.splice(footer..footer, crc32fast::hash(&file[footer..]).to_le_bytes());
    file.into()
}

/// Rows are large and seldom share a key, so this sorts pointers by key alone, and then looks closer at the ties.
fn in_order(pieces: &[Vec<Row>]) -> Vec<&Row> {
    let mut keyed = Vec::from_iter(pieces.iter().flatten().map(|row| (row.record.account().key(), row)));
    keyed.sort_by_key(|&(key, _)| key);
    for ties in keyed.chunk_by_mut(|one, next| one.0 == next.0) {
        ties.sort_by_key(|(_, Row { record, .. })| {
            let sequence = columns::state(record).map(|(sequence, _)| sequence);
            (record.account(), sequence, record.entry().is_none(), record.transfer.id)
        });
    }
    keyed.into_iter().map(|(_, row)| row).collect()
}

fn write(id: FileId, rows: &[&Row], forks: &[(Key, Vec<Link>)]) -> Result<Vec<u8>> {
    let schema = parse_message_type(columns::SCHEMA)?;
    let mut writer = SerializedFileWriter::new(Vec::new(), schema.into(), columns::properties().into())?;
    let (schema, mut zstd) = (writer.schema_descr().clone(), Compressor::new(ZSTD_LEVEL)?);
    let (mut groups, mut blocks) = (Vec::new(), Vec::new());
    let describe = |writer: &mut SerializedFileWriter<Vec<u8>>, ranks: [Rank; 2], start: usize, rows: &[&Row]| {
        writer.flush()?;
        let (end, checksum) = (writer.bytes_written(), crc32fast::hash(&writer.inner()[start..]));
        let sequences = extremes(rows, |record| Some(record.entry()?.sequence));
        let dates = extremes(rows, |record| record.outcome().map(|_| record.transfer.id.date().0));
        let [first, last] = ranks.map(|(key, high)| format!("{key}-{high:x}"));
        Ok::<_, ParquetError>(format!("{first}-{last}-{start:x}-{end:x}-{checksum:x}-{sequences}-{dates}"))
    };
    for rows in rows.chunks(GROUP_ROWS) {
        let start = writer.bytes_written();
        let mut group = writer.next_row_group()?;
        columns::write(&mut group, &schema, &mut zstd, rows)?;
        group.close()?;
        groups.push(describe(&mut writer, [0, rows.len() - 1].map(|at| rank(rows[at].record.account())), start, rows)?);
    }
    for forks in forks.chunks(BLOCK_FORKS) {
        let start = writer.bytes_written();
        writer.write_all(&zstd.compress(&postcard::to_stdvec(forks).expect("a file's links could not be encoded"))?)?;
        blocks.push(describe(&mut writer, [0, forks.len() - 1].map(|at| (forks[at].0, 0)), start, &[])?);
    }
    writer.append_key_value_metadata(KeyValue::new(ID.into(), id.to_string()));
    writer.append_key_value_metadata(KeyValue::new(GROUPS.into(), groups.join(" ")));
    writer.append_key_value_metadata(KeyValue::new(BLOCKS.into(), blocks.join(" ")));
    writer.into_inner()
}

/// The least and the greatest. With none, the greatest is below the least.
fn extremes(rows: &[&Row], number: fn(&Record) -> Option<u64>) -> String {
    let numbers = || rows.iter().filter_map(|row| number(&row.record));
    format!("{:x}-{:x}", numbers().min().unwrap_or(1), numbers().max().unwrap_or(0))
}

pub struct Footer {
    metadata: ParquetMetaData,
    groups: Vec<Indexed>,
    blocks: Vec<Indexed>,
}

/// A row group, or a block of forks.
struct Indexed {
    ranks: RangeInclusive<Rank>,
    sequences: RangeInclusive<u64>,
    dates: RangeInclusive<u64>,
    span: Range<u64>,
    checksum: u32,
}

impl Footer {
    /// How many bytes of the file's end `parse` needs.
    pub fn size(tail: &[u8]) -> Result<u64> {
        match tail.last_chunk() {
            Some(&[a, b, c, d, b'P', b'A', b'R', b'1']) => {
                Ok(u64::from(u32::from_le_bytes([a, b, c, d])) + (CHECKSUM + TRAILER) as u64)
            }
            _ => Err(malformed("it does not end as Parquet does")),
        }
    }

    /// `id` is the name under which the file was found.
    pub fn parse(id: FileId, tail: &[u8]) -> Result<Footer> {
        let start = tail.len().checked_sub(Footer::size(tail)? as usize).ok_or_else(|| malformed("it is cut short"))?;
        let (checksum, footer) = tail[start..].split_at(CHECKSUM);
        if checksum != crc32fast::hash(footer).to_le_bytes() {
            return Err(malformed("its footer fails its checksum"));
        }
        let metadata = ParquetMetaDataReader::decode_metadata(&footer[..footer.len() - TRAILER])?;
        let groups = index(&metadata, GROUPS).filter(|groups| groups.len() == metadata.num_row_groups());
        let indexes = groups.zip(index(&metadata, BLOCKS));
        let (groups, blocks) = indexes.ok_or_else(|| malformed("it has no index that this version can read"))?;
        match value(&metadata, ID) {
            Some(own) if own == id.to_string() => {}
            Some(own) => return Err(ParquetError::General(format!("it holds the contents of file {own}"))),
            None => return Err(malformed("it does not hold its own id")),
        }
        Ok(Footer { metadata, groups, blocks })
    }

    pub fn memory(&self) -> usize {
        self.metadata.memory_size()
    }

    /// The groups or blocks that may hold it, with their numbers.
    fn holders(&self, wanted: Wanted) -> impl Iterator<Item = (usize, &Indexed)> {
        let index = if matches!(wanted, Wanted::Fork(_)) { &self.blocks } else { &self.groups };
        index.iter().enumerate().filter(move |(_, Indexed { ranks, sequences, dates, .. })| match wanted {
            Wanted::Fork(bucket) => ranks.contains(&(bucket, 0)),
            Wanted::Rows(account, _) if !ranks.contains(&rank(account)) => false,
            Wanted::Rows(_, Rows::Entries(first, last)) => first <= *sequences.end() && *sequences.start() <= last,
            Wanted::Rows(_, Rows::Outcome(id)) => dates.contains(&id.date().0),
        })
    }

    /// The bytes that `decode` needs, if it needs any.
    pub fn span(&self, wanted: Wanted) -> Option<Range<u64>> {
        self.holders(wanted).map(|(_, holder)| holder.span.clone()).reduce(|first, last| first.start..last.end)
    }

    pub fn decode(&self, wanted: Wanted, bytes: Bytes) -> Result<Excerpt> {
        let part = Arc::new(Part { start: self.span(wanted).map_or(0, |span| span.start), bytes });
        let (mut rows, mut fork) = (Vec::new(), Vec::new());
        for (number, Indexed { span, checksum, .. }) in self.holders(wanted) {
            let bytes = part.get_bytes(span.start, (span.end - span.start) as usize)?;
            if crc32fast::hash(&bytes) != *checksum {
                return Err(malformed("a part of it fails its checksum"));
            }
            match wanted {
                Wanted::Fork(bucket) => {
                    let block = postcard::from_bytes::<Vec<(Key, Vec<Link>)>>(&zstd::decode_all(&bytes[..])?);
                    let block = block.map_err(|_| malformed("its forks make no sense"))?;
                    fork.extend(block.into_iter().filter(|(key, _)| *key == bucket).flat_map(|(_, links)| links));
                }
                Wanted::Rows(account, which) => {
                    let group = self.metadata.row_group(number);
                    let count = group.num_rows() as usize;
                    let column = |at: usize| {
                        let column = group.columns().get(at).ok_or_else(|| malformed("a column is missing"))?;
                        let pages = SerializedPageReader::new(part.clone(), column, count, None)?;
                        Ok((column.column_descr_ptr(), Box::new(pages) as _))
                    };
                    rows.extend(columns::read(column, count, account, which)?);
                }
            }
        }
        Ok(if matches!(wanted, Wanted::Fork(_)) { Excerpt::Fork(fork) } else { Excerpt::Rows(rows) })
    }
}

fn value<'a>(metadata: &'a ParquetMetaData, name: &str) -> Option<&'a str> {
    metadata.file_metadata().key_value_metadata()?.iter().find(|pair| pair.key == name)?.value.as_deref()
}

fn index(metadata: &ParquetMetaData, name: &str) -> Option<Vec<Indexed>> {
    let indexed = |text: &str| {
        let numbers: Option<Vec<_>> = text.split('-').map(|hex| u64::from_str_radix(hex, 16).ok()).collect();
        let [first, first_high, last, last_high, start, end, checksum, lowest, highest, oldest, newest] =
            numbers?.try_into().ok()?;
        let ranks = (Key(first), first_high)..=(Key(last), last_high);
        let (sequences, dates) = (lowest..=highest, oldest..=newest);
        Some(Indexed { ranks, sequences, dates, span: start..end, checksum: checksum.try_into().ok()? })
    };
    value(metadata, name)?.split_whitespace().map(indexed).collect()
}

/// Some of a file's bytes, at their places in it.
struct Part {
    start: u64,
    bytes: Bytes,
}

impl Length for Part {
    fn len(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

impl ChunkReader for Part {
    type T = <Bytes as ChunkReader>::T;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        self.bytes.get_read(start - self.start)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        self.bytes.get_bytes(start - self.start, length)
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use ledger::{Amount, Fact, Rejection, Timestamp, Transfer, TransferId};

    use super::*;

    /// The formula of a key is public, so a caller can give its own accounts the key of someone else's.
    #[test]
    fn accounts_that_share_a_key_do_not_lengthen_each_others_reads() {
        let mix = |word: u64| {
            let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
            let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            word ^ word >> 31
        };
        let id = TransferId::new(Timestamp(1), 0);
        let row = |high: u64| {
            let from = AccountId::from(u128::from(high) << 64 | u128::from(mix(high)));
            let transfer = Transfer { id, from, to: 1.into(), amount: Amount::MAX };
            let record = Record { at: Timestamp(1), transfer, fact: Fact::Rejected(Rejection::UnknownPayer) };
            Row { record, previous: None }
        };
        let rows = Vec::from_iter((0..4 * GROUP_ROWS as u64).map(row));
        assert!(rows.iter().all(|row| row.record.account().key() == rows[0].record.account().key()));
        let name = FileId(NonZeroU64::MIN);
        let file = encode(name, Contents { pieces: vec![rows.clone()], ..Contents::default() });
        let footer = Footer::parse(name, &file).unwrap();

        for row in [0, GROUP_ROWS - 1, GROUP_ROWS, rows.len() - 1].map(|at| rows[at]) {
            let wanted = Wanted::Rows(row.record.account(), Rows::Outcome(id));
            assert_eq!(footer.holders(wanted).count(), 1);
            let Range { start, end } = footer.span(wanted).unwrap();
            let bytes = file.slice(start as usize..end as usize);
            assert_eq!(footer.decode(wanted, bytes).unwrap(), Excerpt::Rows(vec![row]));
        }
    }
}
