//! What is said about backups, and what one consists of.

use std::{
    fmt,
    str::FromStr,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};
use types::{Invalid, Marker, Timestamp};

use crate::{ClusterConfig, Format, Policy, Token};

/// When a backup began, by the cluster's time. It is written like `20270105-061800-123`, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackupName(pub Timestamp);

/// The end of the year 9999, beyond which a date has no written form.
const LAST_DATE: u64 = 253_402_300_799_999;

impl fmt::Display for BackupName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(self.0.0.min(LAST_DATE)));
        f.pad(&time.to_string().replace(['-', ':', 'Z'], "").replace(['T', '.'], "-"))
    }
}

impl FromStr for BackupName {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<BackupName, Invalid> {
        let parse = || {
            let [year, month, day, hour, minute, second, milli] =
                [0..4, 4..6, 6..8, 9..11, 11..13, 13..15, 16..19].map(|range| text.get(range).unwrap_or_default());
            let time = humantime::parse_rfc3339(&format!("{year}-{month}-{day}T{hour}:{minute}:{second}.{milli}Z"));
            Some(BackupName(Timestamp(time.ok()?.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)))
        };
        parse().filter(|name| name.to_string() == text).ok_or(Invalid("a backup's name is like 20270105-061800-123"))
    }
}

/// How far a requested backup has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupProgress {
    /// The node is taking another, which may have begun too early for this request.
    Queued,
    /// So many of the shards have been copied, and wait for the others.
    Copying { ready: u32, shards: u32 },
    /// It is complete, and durable.
    Done(BackupName),
    /// It has been given up, for this reason.
    Failed(String),
}

/// How far one shard has got with its copy for a backup, and with the cut that it was asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyProgress {
    Copying,
    /// It does not have that cut, and will have the next.
    Ready,
    /// It has that cut, in which this was its marker. Not all of it is durable yet.
    Storing(Marker),
    Stored(ShardCopy),
    /// The copy has been dropped, for this reason. Asking again starts another.
    Failed(String),
}

/// One shard in a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCopy {
    pub marker: Marker,
    /// Drawn at random. It names the copy's parts.
    pub id: u64,
    /// How many of them, from 0 on, reach the backup's cut.
    pub parts: u32,
}

/// One object of a backup, which holds some slices of one shard's copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartId {
    pub backup: BackupName,
    pub copy: u64,
    pub number: u32,
}

/// One replica's copy in the archive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredCopy {
    pub backup: BackupName,
    pub id: u64,
    pub parts: u32,
}

impl StoredCopy {
    pub fn parts(self) -> impl Iterator<Item = PartId> {
        (0..self.parts).map(move |number| PartId { backup: self.backup, copy: self.id, number })
    }
}

/// It is written last, so a backup that has one is complete.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// No part is of a later one.
    pub format: Format,
    pub name: BackupName,
    pub cluster_config: ClusterConfig,
    pub cut: u64,
    pub shards: Vec<ShardCopy>,
    pub policy: Policy,
    /// Only fingerprints, like the nodes' own.
    pub tokens: Vec<Arc<Token>>,
}

impl Manifest {
    /// One shard's parts, in order.
    pub fn parts(&self, shard: &ShardCopy) -> impl Iterator<Item = PartId> + use<> {
        self.copy(shard).parts()
    }

    pub fn copy(&self, shard: &ShardCopy) -> StoredCopy {
        StoredCopy { backup: self.name, id: shard.id, parts: shard.parts }
    }
}

/// What one node knows of its cluster's backups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupStatus {
    /// The newest that it has taken or found, and its age.
    pub newest: Option<(BackupName, Duration)>,
    /// Why its last attempt failed, if it did.
    pub trouble: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_read_only_as_it_is_written() {
        let name = BackupName(Timestamp(1_799_129_880_123));
        assert_eq!((name.to_string().as_str(), "20270105-061800-123".parse()), ("20270105-061800-123", Ok(name)));
        for text in ["", "20270105-061800", "20270105/061800/123", "20271305-061800-123", "20270105-061800-123/.."] {
            assert!(text.parse::<BackupName>().is_err(), "{text}");
        }
    }
}
