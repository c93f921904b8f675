//! Searches every shard's memory, and then the archive.
//!
//! **Invariant:** the archive is asked only once every key has been scanned. A record only ever moves from the first place to the
//! second, so no search can miss one between the two.

use types::{
    FindAnswer, FindQuery, Key, KeyRange, Matches, PaymentPage, PaymentSearch, Prefix, RecordScan, SearchTerm,
};

use crate::{Ask, Error, Reply, Unknown};

/// The most scans that are under way at once.
const MAX_SCANS: usize = 32;
/// What a scan has left is cut into so many, while there is room for them.
const FAN_OUT: u128 = 8;
/// No cluster has narrower buckets, so cutting finer would only scan some twice.
const BUCKET_DEPTH: u8 = types::AccountId::COURIER_DEPTH;

/// The calls of [`Client::find_payments`](crate::Client::find_payments), for whoever drives a [`Session`](crate::Session).
pub struct Seeking {
    search: PaymentSearch,
    nonce: u64,
    /// What is left to scan. It starts as one, since a small ledger needs no more.
    scans: Vec<RecordScan>,
    matches: Matches,
}

impl Seeking {
    /// No other search may have the same `nonce`.
    pub fn new(search: PaymentSearch, nonce: u64) -> Seeking {
        let keys = match search.term {
            SearchTerm::Rejected(payer) => KeyRange { first: payer.key(), last: payer.key() },
            SearchTerm::Key(_) | SearchTerm::Reference(_) => Prefix::ROOT.into(),
        };
        let scans = vec![RecordScan { keys, position: 0 }];
        Seeking { matches: Matches::new(&search), search, nonce, scans }
    }

    /// The calls to make next, all at once.
    pub fn asks(&self) -> Vec<Ask> {
        let scans = self.scans.iter().map(|&scan| FindQuery::Unarchived(self.search.clone(), scan));
        let archive = self.scans.is_empty().then(|| FindQuery::Archived(self.search.clone(), self.nonce));
        scans.chain(archive).map(|query| Ask::Find(query.into())).collect()
    }

    /// Takes a reply to each of those, in any order. None if it has more to ask.
    pub fn hear(&mut self, replies: Vec<Reply>) -> Result<Option<PaymentPage>, Error> {
        let mut left = Vec::new();
        for reply in replies {
            let Reply::Find(answer) = reply else { unreachable!("each ask has its own kind of reply") };
            match *answer? {
                FindAnswer::Unarchived(payments, rest) => {
                    self.matches.extend(payments);
                    left.extend(rest);
                }
                FindAnswer::Archived(PaymentPage { payments, next, unsearched }) => {
                    let mut matches = std::mem::replace(&mut self.matches, Matches::new(&self.search));
                    matches.extend(payments);
                    return Ok(Some(matches.into_page(next, unsearched)));
                }
                _ => return Err(Unknown::Misunderstood.into()),
            }
        }
        let parts = (MAX_SCANS / left.len().max(1)) as u128;
        self.scans = left.into_iter().flat_map(|scan| cut(scan, parts.clamp(1, FAN_OUT))).collect();
        Ok(None)
    }
}

/// Into about so many parts, at the edges of buckets.
fn cut(RecordScan { keys, position }: RecordScan, parts: u128) -> impl Iterator<Item = RecordScan> {
    let width = (u128::from(keys.last.0 - keys.first.0) / parts) as u64;
    let from = move |first: Key, position| {
        let last = Prefix::of(Key(first.0.saturating_add(width)), BUCKET_DEPTH).last().min(keys.last);
        RecordScan { keys: KeyRange { first, last }, position }
    };
    let next = move |scan: &RecordScan| (scan.keys.last < keys.last).then(|| from(Key(scan.keys.last.0 + 1), 0));
    std::iter::successors(Some(from(keys.first, position)), next)
}
