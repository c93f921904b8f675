//! A file's index, which says where its parts are and what each may hold. It is all that a reader needs, so Parquet's own
//! footer, which takes ten times the memory, is never parsed.
//!
//! A file ends with the index, its length, a checksum, and Parquet's footer. The checksum covers the other three, so
//! nothing is parsed or believed before it has been checked. The index has a checksum for every other part.
//! It also names the file. One that was restored under another's name would otherwise be read without error, and report
//! that a key which has paid was never used.

use std::ops::{Range, RangeInclusive};

use ledger::{AccountId, FileId, Key, Timestamp};
use parquet::errors::{ParquetError, Result};
use serde::{Deserialize, Serialize};

use crate::{
    columns::{self, malformed},
    filter::Ids,
};

/// Of a history file: its index, and all that the index points to.
pub const VERSION: u8 = 7;

/// Parquet's footer ends with its length and "PAR1".
const TRAILER_BYTES: usize = 8;
/// The index's length, and the checksum.
const SEAL_BYTES: usize = 8;

/// Where an account's rows come in a file: by its key, and then by the high half of its id. Those two determine the id.
/// The key alone would not do, because a caller can give any number of accounts the key of another.
pub type Rank = (Key, u64);

pub fn rank(account: AccountId) -> Rank {
    (account.key(), (u128::from(account) >> 64) as u64)
}

#[derive(Serialize, Deserialize)]
pub struct Index {
    pub file: FileId,
    /// In the order of their ranks.
    pub groups: Vec<Group>,
    pub blocks: Vec<Block>,
    /// The [activity](crate::activity) filters, each with the keys that it answers for. No other key is active.
    pub activity: Vec<(RangeInclusive<Key>, Extent)>,
    /// That of all its rows. Unless it is 0, it follows the other fields, where a program of format 3 does not look.
    #[serde(skip)]
    pub era: u16,
    /// The file's [mark](ledger::Contents::mark), which follows the era.
    #[serde(skip)]
    pub mark: u64,
    /// The file's [fingerprints](crate::fingerprints), which follow the mark. Since format 6.
    #[serde(skip)]
    pub fingerprints: Option<Extent>,
}

/// A Parquet row group.
#[derive(Serialize, Deserialize)]
pub struct Group {
    pub ranks: RangeInclusive<Rank>,
    /// Those of its entries, so that a busy account's many groups need not all be read.
    pub sequences: Option<RangeInclusive<u64>>,
    /// The earliest and the latest time of its rows, for the same reason.
    pub times: (Timestamp, Timestamp),
    pub ids: Ids,
    pub bloom_filter: Extent,
    pub rows: Extent,
    pub layout: columns::Layout,
}

/// The forks of some buckets.
#[derive(Serialize, Deserialize)]
pub struct Block {
    pub buckets: RangeInclusive<Key>,
    pub forks: Extent,
}

/// Where a part lies in its file, and its checksum.
#[derive(Clone, Serialize, Deserialize)]
pub struct Extent {
    pub span: Range<u64>,
    checksum: u32,
}

impl Extent {
    /// From `start` to the end of what has been written.
    pub fn new(written: &[u8], start: usize) -> Extent {
        Extent { span: start as u64..written.len() as u64, checksum: crc32fast::hash(&written[start..]) }
    }

    /// The part, out of its file's bytes from `start` on.
    pub fn checked_in<'a>(&self, bytes: &'a [u8], start: u64) -> Result<&'a [u8]> {
        let part = bytes.get((self.span.start - start) as usize..(self.span.end - start) as usize).unwrap_or_default();
        self.check(part).map(|()| part)
    }

    pub fn check(&self, bytes: &[u8]) -> Result<()> {
        (crc32fast::hash(bytes) == self.checksum).then_some(()).ok_or_else(|| malformed("a part fails its checksum"))
    }
}

impl Index {
    /// Puts the index into a finished Parquet file.
    pub fn insert_into(&self, file: &mut Vec<u8>) {
        let footer = file.len() - footer_bytes(file).expect("a Parquet file that was just written has no footer");
        let mut index = postcard::to_stdvec(&(VERSION, self)).expect("a file's index could not be encoded");
        if self.era > 0 || self.fingerprints.is_some() {
            index.extend(self.era.to_le_bytes());
            index.extend(self.mark.to_le_bytes());
            let extent = self.fingerprints.as_ref().map(postcard::to_stdvec);
            index.extend(extent.into_iter().flat_map(|it| it.expect("an extent could not be encoded")));
        }
        index.extend((index.len() as u32).to_le_bytes());
        index.extend(checksum(&index, &file[footer..]));
        file.splice(footer..footer, index);
    }

    /// How many bytes of the file's end `parse` needs, as far as this much of it tells.
    pub fn tail_bytes(tail: &[u8]) -> Result<usize> {
        let known = footer_bytes(tail)? + SEAL_BYTES;
        let length = tail.len().checked_sub(known).and_then(|at| tail[at..].first_chunk());
        Ok(known + length.map_or(0, |length| u32::from_le_bytes(*length) as usize))
    }

    /// `file` is the name under which the file was found.
    pub fn parse(file: FileId, tail: &[u8]) -> Result<Index> {
        let start = tail.len().checked_sub(Index::tail_bytes(tail)?).ok_or_else(|| malformed("it is cut short"))?;
        let (sealed, footer) = tail[start..].split_at(tail.len() - start - footer_bytes(tail)?);
        let (index, sum) = sealed.split_last_chunk().expect("the tail is long enough for a checksum");
        if *sum != checksum(index, footer) {
            return Err(malformed("its index or footer fails its checksum"));
        }
        match postcard::take_from_bytes::<(u8, Index)>(index) {
            Ok(((VERSION, index), _)) if index.file != file => {
                Err(ParquetError::General(format!("it holds the contents of file {}", index.file)))
            }
            // The last four bytes are the index's length.
            Ok(((VERSION, index), &[low, high, ref rest @ .., _, _, _, _])) => {
                let mark = rest.first_chunk().map_or(0, |mark| u64::from_le_bytes(*mark));
                let fingerprints = rest.get(size_of::<u64>()..).and_then(|rest| postcard::from_bytes(rest).ok());
                Ok(Index { era: u16::from_le_bytes([low, high]), mark, fingerprints, ..index })
            }
            Ok(((VERSION, index), _)) => Ok(index),
            _ => Err(malformed("it has no index that this version can read")),
        }
    }

    /// The groups among which the account's rows lie, if it has any.
    pub fn groups_of(&self, account: AccountId) -> &[Group] {
        self.groups_between(rank(account), rank(account))
    }

    pub fn groups_between(&self, lowest: Rank, highest: Rank) -> &[Group] {
        let first = self.groups.partition_point(|group| *group.ranks.end() < lowest);
        &self.groups[first..self.groups.partition_point(|group| *group.ranks.start() <= highest)]
    }

    pub fn block_of(&self, bucket: Key) -> Option<&Block> {
        self.blocks.iter().find(|block| block.buckets.contains(&bucket))
    }

    pub fn activity_of(&self, key: Key) -> Option<&Extent> {
        self.activity.iter().find(|(keys, _)| keys.contains(&key)).map(|(_, filter)| filter)
    }

    /// Every part of the file.
    pub fn extents(&self) -> impl Iterator<Item = &Extent> {
        let groups = self.groups.iter().flat_map(|group| [&group.rows, &group.bloom_filter]);
        groups
            .chain(self.blocks.iter().map(|block| &block.forks))
            .chain(self.activity.iter().map(|(_, filter)| filter))
            .chain(&self.fingerprints)
    }

    /// Compares every part of the file with its checksum.
    pub fn check_parts(&self, file: &[u8]) -> Result<()> {
        self.extents().try_for_each(|extent| extent.checked_in(file, 0).map(drop))
    }

    pub fn memory(&self) -> usize {
        let late_ids: usize = self.groups.iter().map(|group| group.ids.memory()).sum();
        size_of_val(&self.groups[..]) + size_of_val(&self.blocks[..]) + size_of_val(&self.activity[..]) + late_ids
    }
}

/// The length of Parquet's footer, with its trailer.
fn footer_bytes(tail: &[u8]) -> Result<usize> {
    match tail.last_chunk() {
        Some(&[a, b, c, d, b'P', b'A', b'R', b'1']) => Ok(u32::from_le_bytes([a, b, c, d]) as usize + TRAILER_BYTES),
        _ => Err(malformed("it does not end as Parquet does")),
    }
}

fn checksum(index: &[u8], footer: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(index);
    hasher.update(footer);
    hasher.finalize().to_le_bytes()
}
