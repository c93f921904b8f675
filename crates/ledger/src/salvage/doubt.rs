//! Which of a salvaged ledger's events a consumer of the feed that began later can pass over.
//!
//! **Invariant:** an event of a minority's tail was committed if any consumer has begun after its time. That consumer saw the shard's
//! present beyond the event, so the shard had committed a later entry. And a tail is used only if nothing can have been
//! [committed in its place](super::Provenance::of_replica). So the tail counts as the old ledger's, even if it was never committed.
//!
//! That rests on the log marks, which an old copy or an overruled shard can get past. The archive may then show it, by having a later
//! record of an event's bucket without that event. Such an event is in *doubt*: it is news to every consumer, whatever its date. So are its
//! account's later events, since an account's come with no gap.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    pieces::{Piece, Pieces},
    replay::Archived,
};
use crate::{FeedTime, Key, Prefix};

/// For each account of one piece that has an event in doubt, the time of its first.
pub(super) type Doubt = BTreeMap<Key, FeedTime>;

/// For each piece with a minority's tail. A lost file explains any event that the archive lacks, so it leaves no doubt.
pub(super) fn find(pieces: &Pieces, cluster: u64, archived: &Archived) -> BTreeMap<Prefix, Doubt> {
    let doubt = |Piece { prefix, shard, .. }: &Piece| {
        let (mut proven, mut last_archived, mut doubt) = (BTreeSet::new(), BTreeMap::new(), Doubt::new());
        for (time, record) in archived.late.iter().filter(|(_, it)| prefix.contains(it.account().key())) {
            let last = last_archived.entry(shard.store.prefix_of(record.account().key()).first()).or_insert(*time);
            *last = *time.max(last);
            proven.extend(record.event_id());
        }
        // The records of era 0 are in no order, and are before any consumer's start.
        let cut = shard.shared_with(cluster, *prefix).max(FeedTime::FIRST_ERA);
        for (bucket, last) in last_archived.into_iter().filter(|&(_, last)| last > cut) {
            let Some(history) = shard.store.bucket(bucket).map(|it| &it.history) else { continue };
            for (position, stored, _) in history.range(history.position_of(cut)..history.position_of(last)) {
                if history.record(position, &stored).event_id().is_some_and(|id| !proven.contains(&id)) {
                    doubt.entry(stored.account().key()).or_insert(stored.time());
                }
            }
        }
        (*prefix, doubt)
    };
    let is_unproven = |piece: &&Piece| pieces.unproven_tails.contains(&piece.source) && archived.unreadable.is_empty();
    pieces.all.iter().filter(is_unproven).map(doubt).collect()
}

/// Notes that the records so far are the old cluster's, at their old feed times or later, but for those in doubt.
pub(super) fn end_inheritance(pieces: &mut Pieces, cluster: u64, doubts: &BTreeMap<Prefix, Doubt>) {
    for Piece { prefix, shard, .. } in &mut pieces.all {
        shard.end_inheritance(cluster);
        doubts.get(prefix).into_iter().for_each(|doubt| shard.end_inheritance_of(cluster, doubt));
    }
}
