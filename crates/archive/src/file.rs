//! Writes one file. Its rows are sorted by their account's key and cut into small row groups, so those of any account
//! lie together.
//!
//! It is plain Parquet, with additions that other readers ignore: a [filter] after each row group, then
//! the forks in blocks, their [activity](crate::activity) filters, the [fingerprints](crate::fingerprints) of its keys and
//! references, and an [index](crate::index) of all these before the footer.

use std::{collections::BTreeMap, ops::RangeInclusive};

use bytes::Bytes;
use ledger::{Contents, FileId, Key, Link, Row};
use parquet::{errors::Result, file::writer::SerializedFileWriter};
use zstd::{bulk::Compressor, zstd_safe::CParameter};

use crate::{
    activity::{Activity, FILTER_KEYS},
    columns::{self, malformed},
    filter,
    fingerprints::Fingerprints,
    index::{Block, Extent, Group, Index, rank},
};

/// What is fetched to read one row: 200 KB of plain transfers. Smaller groups compress worse.
const GROUP_ROWS: usize = 4096;
/// Few files take more for each row, so few are copied as they grow.
const USUAL_ROW_BYTES: usize = 55;
const BLOCK_FORKS: usize = 128;
/// At 1 a transfer can take over 100 bytes.
const ZSTD_LEVEL: i32 = 2;

/// By each bucket's lowest key.
pub type Forks = BTreeMap<Key, Vec<Link>>;

type Writer = SerializedFileWriter<Vec<u8>>;

pub fn encode(id: FileId, Contents { pieces, forks, active, era, mark }: Contents) -> Bytes {
    let mut active = active.concat();
    active.sort_unstable();
    write(id, (era, mark), &pieces, &Vec::from_iter(forks), &active)
        .expect("rows could not be encoded as Parquet")
        .into()
}

/// Sorts the rows by key, and then by account. It is stable: the change feed relies on each account's rows staying in the order
/// of their commits.
///
/// Keys are spread evenly, so a counting sort by their leading bits leaves only a row or two in most bins.
fn in_order(pieces: &[Vec<Row>]) -> Vec<&Row> {
    let mut keyed = Vec::with_capacity(pieces.iter().map(Vec::len).sum());
    pieces.iter().for_each(|rows| keyed.extend(rows.iter().map(|row| (row.record.account().key().0, row))));
    let Some(keys) = extremes(keyed.iter().map(|&(key, _)| key)) else { return Vec::new() };
    let shift = (keys.end() - keys.start()).checked_ilog2().unwrap_or(0).saturating_sub(keyed.len().ilog2());
    let bin = |key: u64| ((key - keys.start()) >> shift) as usize;
    let mut places = vec![0u32; bin(*keys.end()) + 1];
    keyed.iter().for_each(|&(key, _)| places[bin(key)] += 1);
    places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
    let mut sorted = keyed.clone();
    for (key, row) in keyed {
        sorted[places[bin(key)] as usize] = (key, row);
        places[bin(key)] += 1;
    }
    for rows in sorted.chunk_by_mut(|one, next| bin(one.0) == bin(next.0)) {
        rows.sort_by(|one, other| {
            one.0.cmp(&other.0).then_with(|| one.1.record.account().cmp(&other.1.record.account()))
        });
    }
    sorted.into_iter().map(|(_, row)| row).collect()
}

fn write(
    file: FileId,
    (era, mark): (u16, u64),
    pieces: &[Vec<Row>],
    forks: &[(Key, Vec<Link>)],
    active: &[Key],
) -> Result<Vec<u8>> {
    let rows = in_order(pieces);
    let bytes = Vec::with_capacity(rows.len() * USUAL_ROW_BYTES);
    let mut writer = Writer::new(bytes, columns::SCHEMA.root_schema_ptr(), Default::default())?;
    let mut zstd = Compressor::new(ZSTD_LEVEL)?;
    // Many ids share only the first bytes of their dates.
    zstd.set_parameter(CParameter::MinMatch(4))?;
    let mut fingerprints = Fingerprints::default();
    let write = |rows: &[&Row]| {
        let group = write_group(&mut writer, &mut zstd, rows);
        // The group's records are still in the processor's cache.
        fingerprints.add_group(rows.iter().map(|row| &row.record));
        group
    };
    let groups = rows.chunks(GROUP_ROWS).map(write).collect::<Result<_>>()?;
    let blocks =
        forks.chunks(BLOCK_FORKS).map(|forks| write_block(&mut writer, &mut zstd, forks)).collect::<Result<_>>()?;
    let filter = |keys: &[Key]| Ok((keys[0]..=keys[keys.len() - 1], append(&mut writer, &Activity::encode(keys))?));
    let activity = active.chunks(FILTER_KEYS).map(filter).collect::<Result<_>>()?;
    let fingerprints = (!rows.is_empty()).then(|| append(&mut writer, &fingerprints.encode())).transpose()?;
    let mut bytes = writer.into_inner()?;
    Index { file, groups, blocks, activity, era, mark, fingerprints }.insert_into(&mut bytes);
    Ok(bytes)
}

fn write_group(writer: &mut Writer, zstd: &mut Compressor, rows: &[&Row]) -> Result<Group> {
    let start = writer.bytes_written();
    let layout = columns::write(writer.next_row_group()?, zstd, rows)?;
    let extent = extent_from(writer, start)?;
    let records = rows.iter().map(|row| &row.record);
    let (ids, bloom_filter) = filter::build(records.clone());
    let times = extremes(records.clone().map(|record| record.at)).expect("a row group is empty").into_inner();
    Ok(Group {
        ranks: rank(rows[0].record.account())..=rank(rows[rows.len() - 1].record.account()),
        sequences: extremes(records.filter_map(|record| Some(record.entry()?.sequence))),
        times,
        ids,
        bloom_filter: append(writer, &bloom_filter)?,
        rows: extent,
        layout,
    })
}

fn write_block(writer: &mut Writer, zstd: &mut Compressor, forks: &[(Key, Vec<Link>)]) -> Result<Block> {
    let bytes = zstd.compress(&postcard::to_stdvec(forks).expect("a file's links could not be encoded"))?;
    Ok(Block { buckets: forks[0].0..=forks[forks.len() - 1].0, forks: append(writer, &bytes)? })
}

pub fn decode_forks(block: &[u8]) -> Result<Forks> {
    postcard::from_bytes(&zstd::decode_all(block)?).map_err(|_| malformed("its forks make no sense"))
}

fn append(writer: &mut Writer, bytes: &[u8]) -> Result<Extent> {
    let start = writer.bytes_written();
    writer.write_all(bytes)?;
    extent_from(writer, start)
}

fn extent_from(writer: &mut Writer, start: usize) -> Result<Extent> {
    writer.flush()?;
    Ok(Extent::new(writer.inner(), start))
}

fn extremes<T: Ord>(numbers: impl Iterator<Item = T> + Clone) -> Option<RangeInclusive<T>> {
    Some(numbers.clone().min()?..=numbers.max()?)
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use ledger::{AccountId, Amount, Fact, Record, Rejection, Rows, Timestamp, Transfer, TransferId};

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
            let record = Record::new(Timestamp(1), transfer, Fact::Rejected(Rejection::UnknownPayer));
            Row { record, previous: None }
        };
        let rows = Vec::from_iter((0..4 * GROUP_ROWS as u64).map(row));
        assert!(rows.iter().all(|row| row.record.account().key() == rows[0].record.account().key()));
        let name = FileId(NonZeroU64::MIN);
        let file = encode(name, Contents { pieces: vec![rows.clone()], ..Contents::default() });
        let index = Index::parse(name, &file).unwrap();
        assert_eq!(index.era, 0);

        for row in [0, GROUP_ROWS - 1, GROUP_ROWS, rows.len() - 1].map(|at| rows[at].clone()) {
            let account = row.record.account();
            let [group] = index.groups_of(account) else { panic!("it is not in just one group") };
            let bytes = file.slice(group.rows.span.start as usize..group.rows.span.end as usize);
            let opened = columns::RowGroup::open(&bytes, &group.layout).unwrap();
            assert_eq!(columns::read(&opened, account, Rows::Outcome(id)).unwrap(), [row]);
        }
    }
}
