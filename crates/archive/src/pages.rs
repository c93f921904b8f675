//! Encodes one column of a row group as one Parquet page, after its dictionary if it has one.
//!
//! The `parquet` library writes the headers and the footer, and reads all of this back. Its own encoders take a value at a time,
//! and count a reference for each text, which made them most of the cost of a file.

use std::hash::Hash;

use bytes::Bytes;
use parquet::{
    basic::{Compression, Encoding, ZstdLevel},
    column::{
        page::{CompressedPage, Page, PageWriter},
        writer::ColumnCloseResult,
    },
    errors::Result,
    file::{
        metadata::ColumnChunkMetaData,
        statistics::Statistics,
        writer::{SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite},
    },
    schema::types::ColumnDescPtr,
};
use zstd::bulk::Compressor;

/// In the delta encoding, a block's differences share a least value, and those of a miniblock share a width.
const BLOCK: usize = 256;
const MINIBLOCK: usize = 64;
/// The hybrid encoding packs values in groups of this many.
const GROUP: usize = 8;
/// A run of equal values is counted instead of packed if packing would take this many bytes.
const MIN_RUN_BYTES: usize = 4;

/// The cells of one column, which are null unless they are set. There are fewer than 2^16.
pub struct Cells<T> {
    values: Vec<T>,
    /// For each row, 1 if it has a value.
    levels: Vec<u16>,
}

/// A column that lacks only its headers.
pub struct Encoded {
    levels: Vec<u16>,
    encoding: Encoding,
    values: Vec<u8>,
    /// The number of its entries, and their bytes.
    dictionary: Option<(usize, Vec<u8>)>,
    statistics: Option<Statistics>,
}

impl<T> Cells<T> {
    pub fn new(rows: usize) -> Cells<T> {
        assert!(u16::try_from(rows).is_ok(), "a row group is too large");
        Cells { values: Vec::with_capacity(rows), levels: vec![0; rows] }
    }

    /// Rows must be set in order.
    #[inline(always)]
    pub fn set(&mut self, row: usize, cell: impl Into<Option<T>>) {
        if let Some(value) = cell.into() {
            self.values.push(value);
            self.levels[row] = 1;
        }
    }

    /// For a column with few different values. `write` appends one in the plain encoding.
    pub fn with_dictionary(self, write: impl Fn(T, &mut Vec<u8>)) -> Encoded
    where
        T: Copy + Eq + Hash,
    {
        #[expect(clippy::disallowed_types, reason = "a row group is small, and no payer chooses these values")]
        let (mut places, mut entries) = (rustc_hash::FxHashMap::default(), Vec::new());
        let indexes = Vec::from_iter(self.values.iter().map(|&value| {
            let next = places.len() as u16;
            *places.entry(value).or_insert_with(|| {
                write(value, &mut entries);
                next
            })
        }));
        let Some(last) = places.len().checked_sub(1) else { return self.encoded(Encoding::PLAIN, Vec::new()) };
        let width = bit_width(last as u64).max(1);
        let mut values = vec![width as u8];
        write_hybrid(&indexes, width, &mut values);
        Encoded { dictionary: Some((places.len(), entries)), ..self.encoded(Encoding::RLE_DICTIONARY, values) }
    }

    fn encoded(self, encoding: Encoding, values: Vec<u8>) -> Encoded {
        Encoded { levels: self.levels, encoding, values, dictionary: None, statistics: None }
    }
}

impl Cells<[u8; 16]> {
    pub fn plain(mut self) -> Encoded {
        let values = std::mem::take(&mut self.values).into_flattened();
        self.encoded(Encoding::PLAIN, values)
    }
}

impl<T: AsRef<[u8]>> Cells<T> {
    pub fn texts(self) -> Encoded {
        let mut values = Vec::new();
        self.values.iter().for_each(|text| write_text(text, &mut values));
        self.encoded(Encoding::PLAIN, values)
    }
}

impl Cells<i64> {
    pub fn deltas(self) -> Encoded {
        let (mut out, first) = (Vec::new(), self.values.first().copied().unwrap_or(0));
        for number in [BLOCK as u64, (BLOCK / MINIBLOCK) as u64, self.values.len() as u64, zigzag(first)] {
            write_varint(number, &mut out);
        }
        let deltas = Vec::from_iter(self.values.windows(2).map(|pair| pair[1].wrapping_sub(pair[0])));
        for deltas in deltas.chunks(BLOCK) {
            let (least, mut block) = (deltas.iter().copied().fold(i64::MAX, i64::min), [0; BLOCK]);
            block.iter_mut().zip(deltas).for_each(|(excess, delta)| *excess = delta.wrapping_sub(least) as u64);
            // The miniblocks beyond the last value have the width 0, and so take no bytes.
            let miniblocks = block.as_chunks::<MINIBLOCK>().0;
            let widths: [u32; BLOCK / MINIBLOCK] =
                std::array::from_fn(|place| bit_width(miniblocks[place].iter().fold(0, |all, excess| all | excess)));
            write_varint(zigzag(least), &mut out);
            out.extend(widths.map(|width| width as u8));
            miniblocks.iter().zip(widths).for_each(|(excesses, width)| pack(excesses, width, &mut out));
        }
        self.encoded(Encoding::DELTA_BINARY_PACKED, out)
    }

    /// Likewise, with the least and the greatest value in the footer.
    pub fn deltas_with_extremes(self) -> Encoded {
        let (least, greatest) = (self.values.iter().copied().min(), self.values.iter().copied().max());
        let nulls = (self.levels.len() - self.values.len()) as u64;
        Encoded { statistics: Some(Statistics::int64(least, greatest, None, Some(nulls), false)), ..self.deltas() }
    }
}

impl Encoded {
    /// A column that is compressed must have no dictionary.
    pub fn append_to(
        self,
        group: &mut SerializedRowGroupWriter<Vec<u8>>,
        column: ColumnDescPtr,
        zstd: Option<&mut Compressor>,
    ) -> Result<()> {
        let Encoded { levels, encoding, mut values, dictionary, statistics } = self;
        if column.max_def_level() > 0 {
            let mut runs = Vec::new();
            write_hybrid(&levels, 1, &mut runs);
            values = [&(runs.len() as u32).to_le_bytes()[..], &runs, &values].concat();
        }
        let (mut metadata, plain_bytes) = (ColumnChunkMetaData::builder(column), values.len());
        if let Some(zstd) = zstd {
            (metadata, values) =
                (metadata.set_compression(Compression::ZSTD(ZstdLevel::default())), zstd.compress(&values)?);
        }
        if let Some(statistics) = statistics {
            metadata = metadata.set_statistics(statistics);
        }

        let (mut bytes, mut encodings) = (TrackedWrite::new(Vec::new()), vec![encoding, Encoding::RLE]);
        if let Some((count, entries)) = dictionary {
            let (size, num_values) = (entries.len(), count as u32);
            let page =
                Page::DictionaryPage { buf: entries.into(), num_values, encoding: Encoding::PLAIN, is_sorted: false };
            SerializedPageWriter::new(&mut bytes).write_page(CompressedPage::new(page, size))?;
            metadata = metadata.set_dictionary_page_offset(Some(0));
            encodings.push(Encoding::PLAIN);
        }
        let page = Page::DataPage {
            buf: values.into(),
            num_values: levels.len() as u32,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let data = SerializedPageWriter::new(&mut bytes).write_page(CompressedPage::new(page, plain_bytes))?;
        let (bytes_written, rows_written) = (bytes.bytes_written() as u64, levels.len() as u64);
        let metadata = metadata
            .set_encodings(encodings)
            .set_num_values(levels.len() as i64)
            .set_data_page_offset(data.offset as i64)
            .set_total_compressed_size(bytes_written as i64)
            .set_total_uncompressed_size(data.offset as i64 + data.uncompressed_size as i64)
            .build()?;
        let (bloom_filter, column_index, offset_index) = (None, None, None);
        let close =
            ColumnCloseResult { bytes_written, rows_written, metadata, bloom_filter, column_index, offset_index };
        group.append_column(&Bytes::from(bytes.into_inner()?), close)
    }
}

pub fn write_text(text: impl AsRef<[u8]>, out: &mut Vec<u8>) {
    out.extend((text.as_ref().len() as u32).to_le_bytes());
    out.extend(text.as_ref());
}

pub fn write_number(number: u64, out: &mut Vec<u8>) {
    out.extend(number.to_le_bytes());
}

/// Parquet's hybrid of run lengths and bit packing. Its runs start and end only at the edges of groups.
fn write_hybrid(values: &[u16], width: u32, out: &mut Vec<u8>) {
    let write_packed = |values: &[u16], out: &mut Vec<u8>| {
        if !values.is_empty() {
            let groups = values.len().div_ceil(GROUP);
            write_varint((groups << 1 | 1) as u64, out);
            let end = out.len() + groups * width as usize;
            pack(values, width, out);
            out.resize(end, 0);
        }
    };
    let groups = values.as_chunks::<GROUP>().0;
    let (mut written, mut next) = (0, 0);
    while let Some(&[value, ..]) = groups.get(next) {
        let run = groups[next..].iter().take_while(|&&group| group == [value; GROUP]).count();
        if run * width as usize >= MIN_RUN_BYTES {
            write_packed(groups[written..next].as_flattened(), out);
            write_varint(((run * GROUP) << 1) as u64, out);
            out.extend(&value.to_le_bytes()[..width.div_ceil(8) as usize]);
            written = next + run;
        }
        next += run.max(1);
    }
    write_packed(&values[written * GROUP..], out);
}

/// Appends each value in `width` bits, lowest first. Each must fit.
fn pack<T: Copy + Into<u64>>(values: &[T], width: u32, out: &mut Vec<u8>) {
    let (mut word, mut filled) = (0, 0);
    for value in values.iter().map(|&value| value.into()) {
        word |= value << filled;
        filled += width;
        if filled >= u64::BITS {
            out.extend_from_slice(&u64::to_le_bytes(word));
            filled -= u64::BITS;
            word = value.unbounded_shr(width - filled);
        }
    }
    out.extend_from_slice(&word.to_le_bytes()[..filled.div_ceil(8) as usize]);
}

fn write_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

fn bit_width(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

#[cfg(test)]
mod tests {
    use parquet::{
        file::{
            reader::{FileReader, SerializedFileReader},
            writer::SerializedFileWriter,
        },
        record::RowAccessor,
        schema::parser::parse_message_type,
    };
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    fn read_back(column: Encoded) -> Vec<Option<i64>> {
        let schema = parse_message_type("message test { optional int64 number; }").unwrap();
        let mut writer = SerializedFileWriter::new(Vec::new(), schema.into(), Default::default()).unwrap();
        let (descriptor, mut group) = (writer.schema_descr().column(0), writer.next_row_group().unwrap());
        column.append_to(&mut group, descriptor, None).and_then(|()| group.close()).unwrap();
        let reader = SerializedFileReader::new(Bytes::from(writer.into_inner().unwrap())).unwrap();
        reader.get_row_iter(None).unwrap().map(|row| row.unwrap().get_long(0).ok()).collect()
    }

    #[test]
    fn the_library_reads_back_numbers_of_any_width_with_any_runs_and_nulls() {
        let mut random = SmallRng::seed_from_u64(0);
        for case in 0..1_500 {
            let (rows, longest_run) =
                (1 + if case < 600 { case } else { random.random_range(0..1_100) }, 1 << (case % 8));
            let (shift, presence) = (random.random_range(0..64), [0.0, 0.5, 0.98, 1.0, 1.0][case % 5]);
            let mut column = Vec::new();
            while column.len() < rows {
                let number = if case % 7 == 0 {
                    [i64::MIN, i64::MAX, 0][random.random_range(0..3)]
                } else {
                    random.random::<i64>() >> shift
                };
                let cell = random.random_bool(presence).then_some(number);
                column.resize(rows.min(column.len() + random.random_range(1..=longest_run)), cell);
            }
            let cells = || {
                let mut cells = Cells::<i64>::new(rows);
                column.iter().enumerate().for_each(|(row, &cell)| cells.set(row, cell));
                cells
            };
            assert_eq!(read_back(cells().deltas()), column);
            assert_eq!(read_back(cells().with_dictionary(|number, out| write_number(number as u64, out))), column);
        }
    }
}
