//! What a consumer must undo after a restore or a salvage.
//!
//! Beyond the cut the two ledgers differ. A payment from there may be lost, or be made again with another date, sequence number and
//! balance. No id can make up for either, so the consumer goes back to a time that both ledgers share.
//!
//! **Invariant:** of the events that the old chain gave, those dated before `since` are exactly the events before the new cursor.

use types::{FeedAnswer, FeedQuery, FeedTime, Prefix, Stretch, Timestamp, Want};

use super::cursor::{FeedCursor, Source};
use crate::{Error, Unknown};

/// Takes a consumer from the feed of an ended cluster to that of the one that was restored from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewind {
    /// Every event of the old chain that is dated this or later is withdrawn. Drop or undo those.
    pub since: Timestamp,
    /// It gives what this ledger has in their place, and no event that is kept. The old cluster takes it too.
    pub cursor: FeedCursor,
}

impl Rewind {
    /// [`Client::rewind`](crate::Client::rewind), with no sockets. `ask` has each query answered by its shard.
    pub async fn find<F: Future<Output = Result<FeedAnswer, Error>>>(
        old: &FeedCursor,
        mut ask: impl FnMut(FeedQuery) -> F,
    ) -> Result<Option<Rewind>, Error> {
        let (prefix, Source::Cluster(ancestor)) = (old.prefix, old.source) else { return Ok(None) };
        let (mut cluster, mut shared) = (ancestor, FeedTime(u64::MAX));
        let mut unasked = Some(whole(prefix, FeedTime::START, FeedTime::START));
        while let Some(stretch) = unasked {
            let query = FeedQuery { cluster: ancestor, stretch, want: Want::Present };
            let FeedAnswer::Present(present) = ask(query).await? else { return Err(Unknown::Misunderstood.into()) };
            if present.shared == FeedTime::START {
                return Ok(None);
            }
            (cluster, shared) = (present.cluster, shared.min(present.shared));
            unasked = stretch.split_after(present.last).1;
        }
        let time = old.stretches.iter().map(|stretch| stretch.since).fold(shared, FeedTime::min);

        // An event shows its date and not its era. If some date is on the wrong side of this one, only the beginning is safe.
        let to_the_beginning = Ok(Some(Rewind { since: Timestamp(0), cursor: FeedCursor::beginning(prefix) }));
        if time.era() == 0 || old.stretches.iter().any(|stretch| stretch.reach().era() > time.era()) {
            return to_the_beginning;
        }
        for era in 0..time.era() {
            let mut unread = Some(whole(prefix, FeedTime::new(era, time.date()), FeedTime::new(era + 1, Timestamp(0))));
            while let Some(stretch) = unread {
                unread = match ask(FeedQuery { cluster, stretch, want: Want::Events { limit: 1 } }).await? {
                    FeedAnswer::Events { events, rest } if events.is_empty() => rest,
                    FeedAnswer::Events { .. } => return to_the_beginning,
                    // That leader is behind.
                    _ => return Err(Unknown::Silence.into()),
                };
            }
        }
        let (source, stretches) = (old.source, vec![whole(prefix, time, time)]);
        Ok(Some(Rewind { since: time.date(), cursor: FeedCursor { prefix, source, era: time.era(), stretches } }))
    }
}

fn whole(prefix: Prefix, since: FeedTime, until: FeedTime) -> Stretch {
    Stretch { keys: prefix.into(), since, until, head: None }
}
