//! Versions of the format in which nodes write their logs, snapshots, packets and backups.
//!
//! **Invariant:** a later format only adds variants to the ends of enums, and fields to the ends of
//! [extensible records](types::extensible!). So one set of types reads every format up to its own,
//! and bytes of a later one are either read rightly or not at all. CONTRIBUTING.md says how to add a format.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Serialize};

/// A cluster writes one format at a time, and only an operator raises it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    pub const V1: Format = Format(1);
    /// A shard logs the receipts that have been credited by the gaps between their numbers.
    pub const V2: Format = Format(2);
    /// The format of version 0.1.0.
    pub const V3: Format = Format(3);
    /// It brought the lease on the fence, the change feed and rules on payments.
    pub const V4: Format = Format(4);
    /// It chained the entries of a log by their digests, and brought the pause after a salvage.
    pub const V5: Format = Format(5);
    /// The format of version 0.3.0. Its new records can gain fields.
    pub const V6: Format = Format(6);
    /// The format of version 0.4.0.
    pub const V7: Format = Format(7);
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The formats that a build can write. It can serve in a cluster that uses any of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Formats {
    pub oldest: Format,
    pub newest: Format,
}

impl Formats {
    pub const OF_THIS_BUILD: Formats = Formats { oldest: Format::V6, newest: Format::V7 };

    pub fn check(self, found: Format) -> Result<(), Unsupported> {
        (self.oldest..=self.newest).contains(&found).then_some(()).ok_or(Unsupported { found, supported: self })
    }

    /// A build reads the folders and backups of every format up to its newest.
    pub fn check_stored(self, found: Format) -> Result<(), Unsupported> {
        self.check(found.max(self.oldest))
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Formats { oldest, newest } if oldest == newest => write!(f, "format {oldest}"),
            Formats { oldest, newest } => write!(f, "formats {oldest} to {newest}"),
        }
    }
}

/// From `1-2`, or from `1` alone.
impl FromStr for Formats {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Formats, ParseIntError> {
        let (oldest, newest) = text.split_once('-').unwrap_or((text, text));
        Ok(Formats { oldest: Format(oldest.parse()?), newest: Format(newest.parse()?) })
    }
}

/// A format that is too far from a build's own. Its text follows the name of whatever is in that format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Unsupported {
    pub found: Format,
    pub supported: Formats,
}

impl fmt::Display for Unsupported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Unsupported { found, supported } = self;
        write!(f, "is in format {found}, and this program supports {supported}; ")?;
        if *found > supported.newest {
            write!(f, "run a build that supports format {found}")
        } else {
            write!(f, "stop every node of that cluster, and then start each with this program")
        }
    }
}
