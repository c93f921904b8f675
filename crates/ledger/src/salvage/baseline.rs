//! The latest backup, as the state from which the archive is read.
//!
//! **Invariant:** a backup is one consistent cut, and every piece is a state from that cut on. So a payment is either complete in
//! the backup, or has its open legs in the backup's outboxes, or has all its records in files that the backup does not lead to.

use super::{Evidence, legs::Leg};
use crate::{FeedTime, Invalid, Key, Link, Prefix, Record, Shard};

/// With no backup it is the ledger with which the cluster began.
#[derive(Default)]
pub(super) struct Baseline {
    /// Every shard of the backup has taken this cut.
    pub cut: u64,
    pub links: Vec<(Key, Link)>,
    pub unacknowledged: Vec<Leg>,
    /// Whether that was a backup which is gone. Its payments then have records in ancestors' files, which only a look-up finds.
    pub is_lost: bool,
    /// Each of its shards' keys, with their present and the digest of their records.
    states: Vec<(Prefix, FeedTime, u64)>,
    /// The few shards that had to be read again.
    consulted: Vec<Shard>,
}

impl Baseline {
    /// It holds one shard at a time.
    pub fn read<E: Evidence>(evidence: &mut E) -> Result<Baseline, E::Error> {
        let (mut baseline, mut cuts, mut next) = (Baseline::default(), Vec::new(), Some(Key(0)));
        while let Some(shard) = next.map_or(Ok(None), |key| evidence.backed_up(key))? {
            let served = shard.served().ok_or(Invalid("a shard of the backup serves no keys"))?;
            next = served.last().0.checked_add(1).map(Key);
            cuts.push(shard.cut_number());
            baseline.states.push((served, shard.present(), shard.digest_of_records()));
            baseline.links.extend(shard.links().filter(|(bucket, _)| served.contains(*bucket)));
            baseline.unacknowledged.extend(Leg::unacknowledged(&shard));
        }
        let is_lost = cuts.is_empty() && !evidence.has_whole_history();
        Ok(Baseline { cut: cuts.into_iter().min().unwrap_or(0), is_lost, ..baseline })
    }

    /// Gives the shard the backup's cut, if it is shown to be no earlier than that. A roll's cut is in no idle shard's log, and once
    /// every node has restarted, busy shards may log lower numbers too. A shard that `is_latest` has every committed entry, so a tie
    /// in the dates will do for it.
    pub fn pass_cut_on(&self, shard: &mut Shard, is_latest: bool) {
        let (Some(served), present) = (shard.served(), shard.present()) else { return };
        let is_passed = |&(keys, then, digest): &(Prefix, FeedTime, u64)| {
            let is_same = || keys == served && digest == shard.digest_of_records();
            !keys.overlaps(served) || present > then || present == then && then.era() > 0 && (is_latest || is_same())
        };
        if shard.cut_number() < self.cut && self.states.iter().all(is_passed) {
            shard.cuts.number = self.cut;
        }
    }

    /// Whether the entry was made before the cut.
    pub fn has<E: Evidence>(&mut self, entry: &Record, evidence: &mut E) -> Result<bool, E::Error> {
        let (id, key) = (entry.account(), entry.account().key());
        if !self.consulted.iter().any(|shard| shard.serves(key)) {
            self.consulted.extend(evidence.backed_up(key)?);
        }
        let account = self.consulted.iter().find(|shard| shard.serves(key)).and_then(|shard| shard.store.account(id));
        Ok(account.is_some_and(|account| Some(account.sequence) >= entry.sequence()))
    }
}
