//! A consumer's place in the change feed, and its text.
//!
//! It names keys and feed times, but no shard, node or file. Once a window has been read, one feed time stands for the whole prefix.

use std::{fmt, str::FromStr};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize};
use types::{FeedTime, Head, Invalid, Key, KeyRange, Prefix, Stretch, Timestamp};

pub(super) const ALTERED: Invalid = Invalid("give that of an earlier page, unchanged, or `now`");

/// Where a consumer of the change feed goes on. It works at any node, for ever. Store it as text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedCursor {
    pub(super) prefix: Prefix,
    pub(super) source: Source,
    /// The latest era that any shard has shown.
    pub(super) era: u16,
    /// Where a chain from `now` began. The chain has no event from before it.
    pub(super) start: FeedTime,
    /// The cluster of whose given-up files the consumer has been told, and whose gaps it passes.
    pub(super) passes_gaps_of: Option<u64>,
    /// The keys that a rewind has not yet taken back, in key order. Their stretches are still where the older ledger left them.
    pub(super) rewinding: Vec<Rewinding>,
    /// They cover the prefix in key order. Each is what is left to read of the last window.
    /// A stored cursor may have one for each shard, so any number is taken. A server charges for each.
    pub(super) stretches: Vec<Stretch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Source {
    Beginning,
    Now,
    /// This cluster has given it.
    Cluster(#[serde(with = "postcard::fixint::le")] u64),
}

/// The keys from `first` up to the next such, whose places the shards of the restored ledger will tell. A cursor has no room for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rewinding {
    pub first: Key,
    /// The cluster that they were read from, and the chain's start there.
    pub ancestor: u64,
    pub start: FeedTime,
}

/// Consumers store this, so it may only gain variants. The start of a chain from `now` follows it, where an earlier version
/// passes over it.
#[derive(Serialize, Deserialize)]
enum Packed {
    First {
        prefix: Prefix,
        source: Source,
        era: u16,
        stretches: Vec<PackedStretch>,
    },
    /// A cursor's `passes_gaps_of`. The rest of the cursor follows it.
    PassingGaps(u64),
    /// One of a cursor's `rewinding`, likewise.
    Rewinding(Rewinding),
}

/// Its numbers are made small: the key's bits are reversed, and each time is XORed with one that is close to it.
#[derive(Serialize, Deserialize)]
struct PackedStretch {
    first: u64,
    since: u64,
    until: u64,
    head: Option<(u64, u32)>,
}

impl FeedCursor {
    /// Before the first event of the accounts under this prefix.
    pub fn beginning(prefix: Prefix) -> FeedCursor {
        let all = Stretch { keys: prefix.into(), since: FeedTime::START, until: FeedTime::START, head: None };
        FeedCursor {
            prefix,
            source: Source::Beginning,
            era: 0,
            start: FeedTime::START,
            passes_gaps_of: None,
            rewinding: Vec::new(),
            stretches: vec![all],
        }
    }

    /// After the events that have been committed when it is used.
    pub fn now(prefix: Prefix) -> FeedCursor {
        FeedCursor { source: Source::Now, ..FeedCursor::beginning(prefix) }
    }

    /// Reads what a caller gives for this prefix: a cursor's text, `now`, or nothing for the beginning.
    pub fn given(prefix: Prefix, text: &str) -> Result<FeedCursor, Invalid> {
        let cursor = match text {
            "" => FeedCursor::beginning(prefix),
            "now" => FeedCursor::now(prefix),
            text => text.parse()?,
        };
        let other = Invalid("it was made for another prefix; give the same prefix as for the page before");
        (cursor.prefix == prefix).then_some(cursor).ok_or(other)
    }

    /// It has passed every event that is or ever will be dated before this. None while it is in history from before format 4, or
    /// from before the ledger's dates last stepped back, and for the first pages after some rewinds.
    pub fn complete_until(&self) -> Option<Timestamp> {
        let lowest = self.stretches.iter().map(|stretch| stretch.since).min()?;
        (lowest.era() > 0 && lowest.era() == self.era && self.rewinding.is_empty()).then(|| lowest.date())
    }

    /// Whether two different clusters have given them. In one chain, that means that a restore lies between.
    pub fn is_of_other_cluster_than(&self, other: &FeedCursor) -> bool {
        matches!((self.source, other.source), (Source::Cluster(one), Source::Cluster(other)) if one != other)
    }

    /// Where the last window ended for this key. Its shard's present had reached that, and never goes back.
    pub(super) fn window_end(&self, key: Key) -> Option<FeedTime> {
        let place = self.stretches.partition_point(|stretch| stretch.keys.last < key);
        self.stretches.get(place).map(|stretch| stretch.until)
    }

    fn unpack(bytes: &[u8]) -> Option<FeedCursor> {
        let (bytes, _) = bytes.split_last_chunk().filter(|(bytes, sum)| **sum == checksum(bytes))?;
        let (mut rest, mut passes_gaps_of, mut rewinding) = (bytes, None, Vec::new());
        let (prefix, source, era, packed) = loop {
            let part;
            (part, rest) = postcard::take_from_bytes(rest).ok()?;
            match part {
                Packed::PassingGaps(cluster) => passes_gaps_of = Some(cluster),
                Packed::Rewinding(keys) => rewinding.push(keys),
                Packed::First { prefix, source, era, stretches } => break (prefix, source, era, stretches),
            }
        };
        let start = if rest.is_empty() { FeedTime::START } else { postcard::from_bytes(rest).ok()? };
        let (mut stretches, mut since) = (Vec::<Stretch>::new(), 0);
        for it in packed {
            let keys = KeyRange { first: Key(it.first.reverse_bits() ^ prefix.first().0), last: prefix.last() };
            match stretches.last_mut() {
                Some(before) => before.keys.last = Key(keys.first.0.checked_sub(1)?),
                None if keys.first != prefix.first() => return None,
                None => {}
            }
            since ^= it.since;
            let head = it.head.map(|(time, passed)| Head { time: FeedTime(time ^ since), passed });
            stretches.push(Stretch { keys, since: FeedTime(since), until: FeedTime(it.until ^ since), head });
        }
        let is_possible = !stretches.is_empty() && stretches.iter().all(|stretch| stretch.is_possible());
        let is_in_order =
            rewinding.is_sorted_by_key(|it| it.first) && rewinding.iter().all(|it| prefix.contains(it.first));
        (is_possible && is_in_order).then_some(FeedCursor {
            prefix,
            source,
            era,
            start,
            passes_gaps_of,
            rewinding,
            stretches,
        })
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let &FeedCursor { prefix, source, era, start, .. } = self;
        let pack = |before: &mut u64, &Stretch { keys, since: FeedTime(since), until, head }| {
            Some(PackedStretch {
                first: (keys.first.0 ^ prefix.first().0).reverse_bits(),
                since: since ^ std::mem::replace(before, since),
                until: until.0 ^ since,
                head: head.map(|head| (head.time.0 ^ since, head.passed)),
            })
        };
        let packed = Packed::First { prefix, source, era, stretches: self.stretches.iter().scan(0, pack).collect() };
        let rewinding = self.rewinding.iter().copied().map(Packed::Rewinding);
        let parts = self.passes_gaps_of.map(Packed::PassingGaps).into_iter().chain(rewinding).chain([packed]);
        let start = (start != FeedTime::START).then(|| postcard::to_stdvec(&start));
        let encoded = parts.map(|it| postcard::to_stdvec(&it)).chain(start);
        let mut bytes = Vec::from_iter(encoded.flat_map(|it| it.expect("a cursor could not be encoded")));
        bytes.extend(checksum(&bytes));
        f.write_str(&BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for FeedCursor {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<FeedCursor, Invalid> {
        let cursor = BASE64_URL_SAFE_NO_PAD.decode(text).ok().and_then(|bytes| FeedCursor::unpack(&bytes));
        cursor.ok_or(ALTERED)
    }
}
