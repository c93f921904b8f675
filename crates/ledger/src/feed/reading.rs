//! Answers a reader's queries as far as memory can.
//!
//! **Invariant:** events are read only before the present, so what a stretch holds never changes. Any leader that has reached
//! that present gives the same events, even one that has been deposed without knowing it.

use super::{
    replay::{Replay, SAMPLED_BUCKETS},
    share::{Lead, Share},
};
use crate::{
    FeedAnswer, FeedQuery, FeedTime, Key, KeyRange, Link, Prefix, Present, Shard, Stretch, Want, store::Bucket,
};

/// The most events in one answer. Collecting them takes the shard's thread about half a millisecond.
const MAX_EVENTS: u32 = 1024;
/// The most work for one answer, but for the rest of a bucket's millisecond. It is counted in records walked.
const MAX_COST: u32 = 4096;
/// What it adds to that to find a place in a bucket, and to copy, encode and send an event.
const BUCKET_COST: u32 = 1;
const EVENT_COST: u32 = 1;
/// An event costs that again for each so many bytes, which no ordinary payment has.
const BYTES_PER_COST: usize = 512;

pub enum FeedProgress {
    Done(FeedAnswer),
    /// The rest of the work needs only the archive.
    Unfinished(Box<Replay>),
    /// The shard does not serve the first key.
    NotHere,
    /// The shard's feed has not begun, or its present has not reached the end of the stretch.
    NotYet,
    /// Records of era 0 get their feed times from their files, and some are in none yet.
    Unarchived,
}

impl Shard {
    /// False only if it serves all the stretch's keys, and none has a record from its start on.
    pub fn may_have_news(&self, Stretch { keys, since, .. }: Stretch) -> bool {
        !self.serves(keys.first) || !self.serves(keys.last) || self.store.latest(keys) >= since
    }

    /// The stretch must be [possible](Stretch::is_possible), and `cluster` this shard's own. The work is added to `cost`.
    pub fn read_feed(&self, query: FeedQuery, cluster: u64, cost: &mut u32) -> FeedProgress {
        let stretch = query.stretch;
        let Some(served) = self.served().filter(|served| served.contains(stretch.keys.first)) else {
            return FeedProgress::NotHere;
        };
        let (Stretch { keys, since, .. }, _) = stretch.split_after(served.last());
        let limit = match query.want {
            Want::News => return FeedProgress::Done(FeedAnswer::News(self.may_have_news(stretch))),
            // The reader then asks for the present, which shows whether this leader was behind or the cursor is false.
            Want::Events { .. } if self.present.era() == 0 || self.present < stretch.until => {
                return FeedProgress::Done(FeedAnswer::OtherCluster);
            }
            _ if self.present.era() == 0 => return FeedProgress::NotYet,
            Want::Present => {
                let keys = self.with_one_ending(query.cluster, keys);
                let (latest, shared) =
                    (self.store.latest(keys), self.shared_with(query.cluster, Prefix::of(keys.first, 64)));
                let present = Present { last: keys.last, cluster, time: self.present, latest, shared };
                return FeedProgress::Done(FeedAnswer::Present(present));
            }
            Want::Inherited => {
                let keys = self.with_one_inheritance(query.cluster, keys);
                let shared = self.shared_with(query.cluster, Prefix::of(keys.first, 64));
                let end = self.inherited_from(query.cluster, keys.first);
                return FeedProgress::Done(FeedAnswer::Inherited { last: keys.last, shared, end });
            }
            _ if query.cluster != cluster => return FeedProgress::Done(FeedAnswer::OtherCluster),
            _ if self.present < stretch.until => return FeedProgress::NotYet,
            Want::Window => None,
            Want::Events { limit } => Some(limit.clamp(1, MAX_EVENTS) as usize),
        };
        let mut replay = Replay { stretch, last: keys.last, limit, shares: Vec::new(), has_gap: false };
        let mut room = limit.unwrap_or(0);
        for (key, bucket) in self.store.buckets_since(keys, if since.era() == 0 { FeedTime::START } else { since }) {
            let is_full = if limit.is_some() { room == 0 } else { replay.shares.len() == SAMPLED_BUCKETS };
            if is_full || *cost >= MAX_COST && key > keys.first {
                replay.last = Key(key.0 - 1);
                break;
            }
            let keys = KeyRange { first: key.max(keys.first), last: self.store.prefix_of(key).last().min(keys.last) };
            let part = Stretch { keys, head: stretch.head.filter(|_| keys.first == stretch.keys.first), ..stretch };
            let Some(share) = share_of(key, bucket, part, room, cost) else { return FeedProgress::Unarchived };
            let records = share.remembered.len() + share.leads.iter().map(Lead::least_records).sum::<u64>() as usize;
            room = room.saturating_sub(records.saturating_sub(share.start.passed as usize));
            let is_cut_short = share.until < stretch.until;
            if is_cut_short || !share.remembered.is_empty() || !share.leads.is_empty() {
                replay.shares.push(share);
            }
            if is_cut_short {
                break;
            }
        }
        match replay.shares.iter().all(|share| share.leads.is_empty()) {
            true => FeedProgress::Done(replay.finish()),
            false => FeedProgress::Unfinished(replay.into()),
        }
    }
}

/// The bucket's links to the stretch, and its remembered events there until it has `room` of them or more.
fn share_of(key: Key, bucket: &Bucket, stretch: Stretch, room: usize, cost: &mut u32) -> Option<Share> {
    let (start, held) = (stretch.start(), bucket.history.positions());
    let first = bucket.history.position_of(start.time.max(FeedTime::FIRST_ERA));
    if start.time.era() == 0 && first > bucket.header.archived {
        return None;
    }
    let mut share = Share {
        bucket: key,
        keys: stretch.keys,
        start,
        until: stretch.until,
        leads: Vec::new(),
        remembered: Vec::new(),
    };
    let last_archived = || bucket.catalogue.last().and_then(Link::feed_times).map(|(_, latest)| latest);
    if start.time.era() == 0 || first == held.start && last_archived() >= Some(start.time) {
        share.leads = Lead::all(&bucket.catalogue, FeedTime::START, bucket.header.archived)
            .filter(|lead| lead.link.start < first && share.overlaps(lead))
            .collect();
    }
    *cost += BUCKET_COST + share.leads.len() as u32;
    let mut last = None;
    for (position, stored, _) in bucket.history.range(first..if room > 0 { held.end } else { first }) {
        let time = stored.time();
        let has_enough = share.remembered.len() >= room + start.passed as usize || *cost >= MAX_COST;
        if time >= share.until || has_enough && last.is_some_and(|last| last < time) {
            share.until = share.until.min(time);
            break;
        }
        (last, *cost) = (Some(time), *cost + 1);
        if share.keys.contains(stored.account().key())
            && let record = bucket.history.record(position, &stored)
            && record.event_id().is_some()
        {
            *cost += EVENT_COST * (1 + record.bytes() / BYTES_PER_COST) as u32;
            share.remembered.push((time, record));
        }
    }
    Some(share)
}
