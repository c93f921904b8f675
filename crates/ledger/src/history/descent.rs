//! Tells which files of its ancestors a restored ledger has, when the links that said so are lost. An ancestor went on after the
//! backup's cut, and its later files have records that the restore has lost.
//!
//! **Invariant:** a file's rows of one bucket count only if one of these proves that they were collected before the cut. None uses a clock.
//!
//! - Their feed times are before that at which the bucket [left the ancestor](Shard::shared_with). Formats 1 to 3 noted no such time.
//! - An account, or a row that counts, names the file as that of the account's previous entry.
//! - They have an entry that comes before such a previous entry, or is it.
//! - A link names the file, or its rows of another bucket count. That holds only if all keys left at one cut, which a salvage's do not.

use std::collections::{BTreeMap, BTreeSet};

use crate::{AccountId, FeedTime, FileId, Key, Prefix, Row, Shard, WholeFile};

/// Pairs of a file and a bucket's lowest key, whose rows are this ledger's.
pub type Heirlooms = BTreeSet<(FileId, Key)>;

/// The account's entries before `sequence` had been archived, the last of them in `previous`.
#[derive(Clone, Copy)]
struct Chain {
    account: AccountId,
    sequence: u64,
    previous: Option<FileId>,
}

/// One bucket's rows in one file of an ancestor.
struct Part {
    file: FileId,
    bucket: Key,
    latest: FeedTime,
    chains: Vec<Chain>,
}

/// It is shown the cluster's own files, and then those of each ancestor, from the parent back.
pub struct Descent<'a> {
    shards: &'a [Shard],
    depth: u8,
    buckets: BTreeSet<Key>,
    /// The files that intact links name, and that are so known to be from before the cut in some bucket.
    named: BTreeSet<FileId>,
    /// This ledger's chains that may lead to the ancestor that is being shown, or to an earlier one.
    open: Vec<Chain>,
    parts: Vec<Part>,
}

/// Where each account's rows begin. They are in a file's order.
fn chains(rows: &[Row]) -> impl Iterator<Item = Chain> {
    rows.chunk_by(|one, next| one.record.account() == next.record.account()).filter_map(|own| {
        let (sequence, first) = own.iter().filter_map(|it| Some((it.record.sequence()?, it))).min_by_key(|it| it.0)?;
        Some(Chain { account: first.record.account(), sequence, previous: first.previous })
    })
}

impl<'a> Descent<'a> {
    /// For these buckets of a whole ledger.
    pub fn new(shards: &'a [Shard], depth: u8, buckets: BTreeSet<Key>, named: BTreeSet<FileId>) -> Descent<'a> {
        let mut open = Vec::new();
        let held = shards.iter().flat_map(|shard| shard.store.keyed_buckets()).filter(|(key, _)| buckets.contains(key));
        for (_, bucket) in held {
            let mut unarchived = BTreeMap::new();
            for (_, stored, _) in bucket.history.range(bucket.header.archived..bucket.history.positions().end) {
                stored.record().sequence().map(|sequence| unarchived.entry(stored.account()).or_insert(sequence));
            }
            for account in bucket.accounts_in(0..bucket.account_count() as u32).map(|found| found.account) {
                let sequence = unarchived.get(&account.id).copied().unwrap_or(account.sequence + 1);
                open.push(Chain { account: account.id, sequence, previous: account.file });
            }
        }
        Descent { shards, depth, buckets, named, open, parts: Vec::new() }
    }

    fn bucket_of(&self, account: AccountId) -> Key {
        Prefix::of(account.key(), self.depth).first()
    }

    /// Takes a file of the cluster itself, of which `own` are all.
    pub fn see_own(&mut self, file: &WholeFile, own: &BTreeSet<FileId>) {
        for chain in chains(&file.rows).filter(|it| it.previous.is_some_and(|file| !own.contains(&file))) {
            self.open.extend(self.buckets.contains(&self.bucket_of(chain.account)).then_some(chain));
        }
    }

    pub fn see_ancestors(&mut self, file: FileId, WholeFile { era, rows, .. }: &WholeFile) {
        let depth = self.depth;
        let bucket_of = |row: &Row| Prefix::of(row.record.account().key(), depth).first();
        for rows in rows.chunk_by(|one, next| bucket_of(one) == bucket_of(next)) {
            let (bucket, latest) = (bucket_of(&rows[0]), rows.iter().map(|it| FeedTime::new(*era, it.record.at)).max());
            if let Some(latest) = latest.filter(|_| self.buckets.contains(&bucket)) {
                self.parts.push(Part { file, bucket, latest, chains: chains(rows).collect() });
            }
        }
    }

    /// What this ledger has of the ancestor whose files it has just been shown. `known` are files that are that cluster's or
    /// older, though they may be lost.
    pub fn settle(&mut self, cluster: u64, mut known: BTreeSet<FileId>) -> Heirlooms {
        let mut parts = std::mem::take(&mut self.parts);
        // Proofs run from later files to earlier ones.
        parts.sort_by_key(|part| std::cmp::Reverse(part.latest));
        known.extend(parts.iter().flat_map(|part| part.chains.iter().filter_map(|it| it.previous).chain([part.file])));
        let mut proofs = Proofs::default();
        for &chain in self.open.iter().filter(|it| it.previous.is_some_and(|file| known.contains(&file))) {
            proofs.add(chain, self.bucket_of(chain.account));
        }
        self.named.extend(proofs.heirlooms.iter().map(|&(file, _)| file));
        loop {
            let unproved = parts.len();
            parts.retain(|Part { file, bucket, latest, chains }| {
                let owner = self.shards.iter().find(|shard| shard.serves(*bucket));
                let cut = owner.map_or(FeedTime::START, |it| it.shared_with(cluster, Prefix::of(*bucket, self.depth)));
                let counts = *latest < cut
                    || proofs.heirlooms.contains(&(*file, *bucket))
                    || chains.iter().any(|it| Some(&it.sequence) < proofs.archived_before.get(&it.account))
                    || latest.era() == 0 && cut == FeedTime::START && self.named.contains(file);
                if counts {
                    proofs.heirlooms.insert((*file, *bucket));
                    chains.iter().for_each(|&chain| proofs.add(chain, *bucket));
                    self.named.extend(chains.iter().filter_map(|it| it.previous).chain([*file]));
                    self.open.extend(chains);
                }
                !counts
            });
            if parts.len() == unproved {
                return proofs.heirlooms;
            }
        }
    }
}

#[derive(Default)]
struct Proofs {
    heirlooms: Heirlooms,
    /// Before these sequence numbers, the accounts' entries had been archived by the cut.
    archived_before: BTreeMap<AccountId, u64>,
}

impl Proofs {
    fn add(&mut self, Chain { account, sequence, previous }: Chain, bucket: Key) {
        self.heirlooms.extend(previous.map(|file| (file, bucket)));
        let bound = self.archived_before.entry(account).or_default();
        *bound = sequence.max(*bound);
    }
}
