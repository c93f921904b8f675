//! What a *gap* may hide: records that a piece has forgotten, and whose file cannot be read.
//!
//! **Invariant:** if a gap may hold the only trace of a lost debit, that debit's key is left [undecided](crate::undecided).

use std::collections::{BTreeSet, HashSet};

use super::{Evidence, baseline::Baseline, pieces::Pieces};
use crate::{Excerpt, FileId, Key, Link, Shard, Timestamp, Wanted};

/// The forks that are read at once.
const MAX_FORKS: usize = 64;

/// A piece has the debit of each credit that it made to itself. So its gaps bear only on the other pieces.
pub(super) fn allow_for<E: Evidence>(
    unreadable: &BTreeSet<FileId>,
    pieces: &mut Pieces,
    baseline: &Baseline,
    now: Timestamp,
    evidence: &mut E,
) -> Result<(), E::Error> {
    if unreadable.is_empty() {
        return Ok(());
    }
    let known = HashSet::from_iter(baseline.links.iter().copied());
    for place in 0..pieces.all.len() {
        let Some(end) = end_of_gaps(&pieces.all[place].shard, unreadable, &known, now, evidence)? else { continue };
        let others = pieces.all.iter_mut().enumerate().filter(|(other, _)| *other != place);
        others.filter_map(|(_, piece)| piece.exposure.as_mut()).for_each(|it| it.allow_for_credits_until(end, now));
    }
    Ok(())
}

/// The date of the shard's latest entry that is in a gap, leaving out what the `known` links lead to.
fn end_of_gaps<E: Evidence>(
    shard: &Shard,
    unreadable: &BTreeSet<FileId>,
    known: &HashSet<(Key, Link)>,
    now: Timestamp,
    evidence: &mut E,
) -> Result<Option<Timestamp>, E::Error> {
    let (mut pending, mut lost) = (Vec::from_iter(shard.links()), Vec::new());
    while !pending.is_empty() {
        let mut links = pending.split_off(pending.len().saturating_sub(MAX_FORKS));
        links.retain(|it @ (bucket, link)| link.start < shard.store.header(*bucket).forgotten && !known.contains(it));
        let (leaves, forks): (Vec<_>, Vec<_>) = links.into_iter().partition(|(_, link)| link.level == 0);
        lost.extend(leaves.into_iter().map(|(_, link)| link).filter(|link| unreadable.contains(&link.file)));
        let read = evidence.read(forks.iter().map(|&(bucket, link)| (link.file, Wanted::Fork(bucket))).collect())?;
        for ((bucket, link), excerpt) in forks.into_iter().zip(read) {
            match excerpt {
                Ok(Excerpt::Fork(lower)) => pending.extend(lower.into_iter().map(|link| (bucket, link))),
                _ => lost.push(link),
            }
        }
    }
    let end = |link: &Link| {
        let (first, last) = link.feed_times()?;
        Some(if first.era() == last.era() { last.date() } else { now.max(first.date()).max(last.date()) })
    };
    Ok(lost.iter().filter_map(end).max())
}
