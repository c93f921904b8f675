//! Until an upgrade, a shard's leader may not know `Query::Placed`. So only one change of a balance is looked for, in a statement.

use ledger::{Bookmark, Page, Period, PlacedRecord, Query, Shard, Timestamp};

/// So many of a bucket's last records are searched. A bulk load may have left millions that change no balance.
const MAX_SEARCHED: usize = 64;

pub(super) fn last_entry(shard: &Shard) -> Vec<PlacedRecord> {
    Vec::from_iter(shard.last_unarchived(MAX_SEARCHED, |record| record.entry().is_some()).pop())
}

pub(super) fn query(entry: &PlacedRecord, from: Option<Bookmark>) -> Query {
    let (account, at) = (entry.record.account(), entry.record.at);
    let period = Period { since: at, until: Timestamp(at.0.saturating_add(1)) };
    Query::Statement { account, period, limit: Query::MAX_LIMIT, from }
}

/// The query for the next page, if the entry may be on a later one than this.
pub(super) fn next_query(entry: &PlacedRecord, page: &Page) -> Option<Query> {
    let may_lead_to_it = |next: &Bookmark| Some(next.sequence) >= entry.record.sequence();
    let next = page.next.filter(|next| may_lead_to_it(next) && !page.entries.iter().any(|it| entry.is(it)))?;
    Some(query(entry, Some(next)))
}
