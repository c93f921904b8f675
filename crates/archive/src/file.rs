//! One file. Its rows are sorted by their account's key and cut into small row groups, so those of any account or
//! prefix lie in one span of bytes.
//!
//! It is plain Parquet, with two additions that other readers ignore. The footer lists each row group's keys and
//! checksum, which spares a column of keys. And the four bytes before the footer are the footer's checksum, so
//! nothing is parsed or believed before it has been checked.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use ledger::{Key, Prefix, Row};
use parquet::{
    column::reader::get_column_reader,
    errors::Result,
    file::{
        metadata::{KeyValue, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData},
        reader::{ChunkReader, Length},
        serialized_reader::SerializedPageReader,
        writer::SerializedFileWriter,
    },
    schema::parser::parse_message_type,
};

use crate::columns::{self, malformed};

/// What a look-up reads and decodes: 400 KB at most. Smaller groups compress worse.
const GROUP_ROWS: usize = 8192;

/// The key of the index in the footer. Its number is the format's version.
const INDEX: &str = "pennyrail.index.1";

/// The footer's length, and "PAR1".
const TRAILER: usize = 8;
const CHECKSUM: usize = 4;

pub fn encode(mut rows: Vec<Row>) -> Bytes {
    rows.sort_by_cached_key(|Row { record, .. }| {
        let sequence = columns::state(record).map(|(sequence, _)| sequence);
        (record.account().key(), record.account(), sequence, record.entry().is_none(), record.transfer.id)
    });
    let mut file = write(&rows).expect("rows fit the schema, and memory takes any write");
    let footer = file.len() + CHECKSUM - Footer::size(&file).expect("a file has a footer") as usize;
    file.splice(footer..footer, crc32fast::hash(&file[footer..]).to_le_bytes());
    file.into()
}

fn write(rows: &[Row]) -> Result<Vec<u8>> {
    let schema = parse_message_type(columns::SCHEMA)?;
    let mut writer = SerializedFileWriter::new(Vec::new(), schema.into(), columns::properties().into())?;
    let mut index = Vec::new();
    for rows in rows.chunks(GROUP_ROWS) {
        let mut group = writer.next_row_group()?;
        columns::write(&mut group, rows)?;
        let span = span(&*group.close()?);
        writer.flush()?;
        let checksum = crc32fast::hash(&writer.inner()[span.start as usize..span.end as usize]);
        let [first, last] = [0, rows.len() - 1].map(|at| rows[at].record.account().key());
        index.push(format!("{first}-{last}-{checksum:08x}"));
    }
    writer.append_key_value_metadata(KeyValue::new(INDEX.into(), index.join(" ")));
    writer.into_inner()
}

/// A row group's columns lie side by side.
fn span(group: &RowGroupMetaData) -> Range<u64> {
    let start = group.columns().first().map_or(0, |column| column.byte_range().0);
    start..start + group.compressed_size() as u64
}

pub struct Footer {
    metadata: ParquetMetaData,
    index: Vec<Indexed>,
}

struct Indexed {
    first: Key,
    last: Key,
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

    pub fn parse(tail: &[u8]) -> Result<Footer> {
        let start = tail.len().checked_sub(Footer::size(tail)? as usize).ok_or_else(|| malformed("it is cut short"))?;
        let (checksum, footer) = tail[start..].split_at(CHECKSUM);
        if checksum != crc32fast::hash(footer).to_le_bytes() {
            return Err(malformed("its footer fails its checksum"));
        }
        let metadata = ParquetMetaDataReader::decode_metadata(&footer[..footer.len() - TRAILER])?;
        let index = index(&metadata).filter(|index| index.len() == metadata.num_row_groups());
        Ok(Footer { index: index.ok_or_else(|| malformed("it has no index that this version can read"))?, metadata })
    }

    fn groups(&self, prefix: Prefix) -> impl Iterator<Item = (&RowGroupMetaData, &Indexed)> {
        let groups = self.metadata.row_groups().iter().zip(&self.index);
        groups.filter(move |(_, keys)| keys.first <= prefix.last() && prefix.first() <= keys.last)
    }

    /// The bytes that hold all rows under `prefix`, if there can be any.
    pub fn span(&self, prefix: Prefix) -> Option<Range<u64>> {
        self.groups(prefix).map(|(group, _)| span(group)).reduce(|first, last| first.start..last.end)
    }

    /// `bytes` start where the prefix's span does.
    pub fn decode(&self, prefix: Prefix, bytes: Bytes) -> Result<Vec<Row>> {
        let part = Arc::new(Part { start: self.span(prefix).map_or(0, |span| span.start), bytes });
        let mut rows = Vec::new();
        for (group, indexed) in self.groups(prefix) {
            let (span, count) = (span(group), group.num_rows() as usize);
            if crc32fast::hash(&part.get_bytes(span.start, (span.end - span.start) as usize)?) != indexed.checksum {
                return Err(malformed("a row group fails its checksum"));
            }
            let columns = group.columns().iter().map(|column| {
                let pages = SerializedPageReader::new(part.clone(), column, count, None)?;
                Ok(get_column_reader(column.column_descr_ptr(), Box::new(pages)))
            });
            rows.extend(columns::read(columns, count, |key| prefix.contains(key))?);
        }
        Ok(rows)
    }
}

fn index(metadata: &ParquetMetaData) -> Option<Vec<Indexed>> {
    let pair = metadata.file_metadata().key_value_metadata()?.iter().find(|pair| pair.key == INDEX)?;
    let indexed = |text: &str| {
        let mut numbers = text.split('-').map(|hex| u64::from_str_radix(hex, 16).ok());
        let (first, last, checksum) = (numbers.next()??, numbers.next()??, numbers.next()??);
        Some(Indexed { first: Key(first), last: Key(last), checksum: checksum.try_into().ok()? })
    };
    pair.value.as_deref()?.split_whitespace().map(indexed).collect()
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
