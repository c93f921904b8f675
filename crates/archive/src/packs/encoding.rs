//! The bytes of a pack.

use std::ops::Range;

use bytes::Bytes;
use ledger::{FileId, Timestamp};
use object_store::path::Path;
use parquet::{
    errors::Result,
    file::metadata::{
        ColumnChunkMetaData, FileMetaData, ParquetMetaData, ParquetMetaDataReader, ParquetMetaDataWriter,
        RowGroupMetaData,
    },
};

use super::Pack;
use crate::{index::Index, sealed};

const MAGIC: &[u8] = b"PAR1";

/// A pack's files, in the order of their ids.
pub(crate) struct Table(pub Vec<Member>);

pub(crate) struct Member {
    pub file: FileId,
    pub span: Range<u64>,
    /// The store's date for the loose file.
    pub written: Timestamp,
}

/// A file that is fit to be packed.
pub(super) struct Sound {
    file: FileId,
    written: Timestamp,
    bytes: Bytes,
    footer: ParquetMetaData,
}

/// What the table's checksum covers in place of the pack's name, which depends on the table.
fn seal_name(first: FileId, last: FileId) -> Path {
    format!("{first}-{last}").into()
}

impl Table {
    pub(super) fn decode(pack: &Pack, bytes: &[u8]) -> Option<Table> {
        let name = seal_name(*pack.files.start(), *pack.files.end());
        let rows: Vec<(FileId, u64, Timestamp)> = sealed::unseal(&name, bytes).ok()?;
        let place = |end: &mut u64, (file, size, written)| {
            *end += size;
            Some(Member { file, span: *end - size..*end, written })
        };
        Some(Table(rows.into_iter().scan(pack.table_spans()[1].end, place).collect()))
    }

    pub fn member(&self, file: FileId) -> Option<&Member> {
        self.0.binary_search_by_key(&file, |member| member.file).ok().map(|place| &self.0[place])
    }
}

impl Sound {
    /// None if it is damaged. It then stays loose, where an operator can replace it.
    pub fn check(file: FileId, written: Timestamp, bytes: Bytes) -> Option<Sound> {
        Index::parse(file, &bytes).ok()?.check_parts(&bytes).ok()?;
        let footer = ParquetMetaDataReader::new().parse_and_finish(&bytes).ok()?;
        Some(Sound { file, written, bytes, footer })
    }

    /// A Parquet file has one schema, and a later version's files may have more columns.
    pub fn fits_with(&self, other: &Sound) -> bool {
        self.footer.file_metadata().schema() == other.footer.file_metadata().schema()
    }
}

impl Pack {
    pub(super) fn table_spans(&self) -> [Range<u64>; 2] {
        let (start, length) = (MAGIC.len() as u64, u64::from(self.table_bytes));
        [start..start + length, start + length..start + 2 * length]
    }

    /// There must be a file at least, and they must fit together, in the order of their ids.
    pub(super) fn encode(files: Vec<Sound>) -> Result<(Pack, Bytes)> {
        let (first, last, model) =
            (files[0].file, files[files.len() - 1].file, files[0].footer.file_metadata().clone());
        let rows = Vec::from_iter(files.iter().map(|it| (it.file, it.bytes.len() as u64, it.written)));
        let table = sealed::seal(&seal_name(first, last), &rows);
        let (mut bytes, mut groups) = ([MAGIC, &table, &table].concat(), Vec::new());
        bytes.reserve(files.iter().map(|it| it.bytes.len() + it.bytes.len() / 4).sum());
        for file in files {
            for group in file.footer.row_groups() {
                groups.push(moved(group, bytes.len() as i64, groups.len() as i32)?);
            }
            bytes.extend_from_slice(&file.bytes);
        }
        let (rows, writer) =
            (groups.iter().map(RowGroupMetaData::num_rows).sum(), model.created_by().map(String::from));
        let all = FileMetaData::new(model.version(), rows, writer, None, model.schema_descr_ptr(), None);
        ParquetMetaDataWriter::new(&mut bytes, &ParquetMetaData::new(all, groups)).finish()?;
        let pack = Pack { files: first..=last, table_bytes: table.len() as u32, checksum: crc32fast::hash(&bytes) };
        Ok((pack, bytes.into()))
    }
}

/// The row group of a file that now starts at `offset`. The indexes of its pages are left out, since they hold offsets too.
fn moved(group: &RowGroupMetaData, offset: i64, ordinal: i32) -> Result<RowGroupMetaData> {
    let column = |column: &ColumnChunkMetaData| {
        (column.clone().into_builder())
            .set_data_page_offset(column.data_page_offset() + offset)
            .set_dictionary_page_offset(column.dictionary_page_offset().map(|it| it + offset))
            .set_offset_index_offset(None)
            .set_offset_index_length(None)
            .set_column_index_offset(None)
            .set_column_index_length(None)
            .build()
    };
    let columns = group.columns().iter().map(column).collect::<Result<Vec<_>>>()?;
    let start = columns[0].byte_range().0 as i64;
    group.clone().into_builder().set_column_metadata(columns).set_file_offset(start).set_ordinal(ordinal).build()
}
