//! The events that only a minority's tail has. The old cluster may never have committed them, so they are news to a consumer of the feed
//! that began later, whatever their dates. So are their accounts' later events, since an account's come with no gap.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use super::{
    order::Timed,
    pieces::{Piece, Pieces},
};
use crate::{FeedTime, Key, Prefix};

/// From when one piece's events are in doubt.
#[derive(Default)]
pub(super) struct Doubt {
    /// The first such event after all that the archive has.
    of_all: Option<FeedTime>,
    /// For each account with an earlier one, its first.
    of_keys: BTreeMap<Key, FeedTime>,
}

/// For each piece with a tail that may have been overwritten.
pub(super) fn find(pieces: &Pieces, cluster: u64, archived: &[Timed]) -> BTreeMap<Prefix, Doubt> {
    let proven = LazyCell::new(|| BTreeSet::from_iter(archived.iter().filter_map(|(_, it)| it.event_id())));
    let doubt = |Piece { prefix, shard, .. }: &Piece| {
        let cut = shard.shared_with(cluster, *prefix);
        // The records of era 0 get their feed times from their files.
        if cut.era() == 0 {
            return (*prefix, Doubt { of_all: Some(cut), ..Doubt::default() });
        }
        let own = archived.iter().filter(|(_, it)| prefix.contains(it.account().key()));
        let (last_archived, mut doubt) = (own.map(|&(time, _)| time).max(), Doubt::default());
        for history in shard.store.buckets(Prefix::ROOT).map(|bucket| &bucket.history) {
            for (position, stored, _) in history.range(history.position_of(cut)..history.positions().end) {
                let time = stored.time();
                if history.record(position, &stored).event_id().is_some_and(|id| !proven.contains(&id)) {
                    let first = match Some(time) > last_archived {
                        true => doubt.of_all.get_or_insert(time),
                        false => doubt.of_keys.entry(stored.account().key()).or_insert(time),
                    };
                    *first = time.min(*first);
                }
            }
        }
        (*prefix, doubt)
    };
    pieces.all.iter().filter(|piece| pieces.unproven_tails.contains(&piece.source)).map(doubt).collect()
}

/// Notes that the records so far are the old cluster's, at their old feed times or later, but for those in doubt.
pub(super) fn end_inheritance(pieces: &mut Pieces, cluster: u64, doubts: &BTreeMap<Prefix, Doubt>) {
    for Piece { prefix, shard, .. } in &mut pieces.all {
        let doubt = doubts.get(prefix);
        match doubt.and_then(|it| it.of_all) {
            Some(time) => shard.end_inheritance_at(cluster, time),
            None => shard.end_inheritance(cluster),
        }
        doubt.into_iter().for_each(|it| shard.end_inheritance_of(cluster, &it.of_keys));
    }
}
