//! Fills a page of accounts from the slices that shards give.

use std::ops::ControlFlow;

use types::{
    AccountFilter, AccountId, AccountScan, AccountSlice, FindAnswer, FindQuery, ListCursor, Listed, Prefix, Timestamp,
};

use crate::{Ask, Error, Reply, Unknown};

/// After so many slices a page ends short. A filter that few accounts pass has then been tried on about two million.
const MAX_SLICES: u32 = 64;
/// So it does once its accounts have so many bytes of labels.
const MAX_LABEL_BYTES: usize = 1 << 20;

/// Which page of accounts is wanted. The default is the first 100 of all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountList {
    /// Only the accounts whose keys start with this, so that several callers can share the work.
    pub prefix: Prefix,
    /// Only those with a currency or a label.
    pub filter: AccountFilter,
    /// Only these. A token that is limited to some accounts must name them.
    pub among: Option<Vec<AccountId>>,
    /// The `next` of the page before.
    pub cursor: Option<ListCursor>,
    /// At most this many, and never over 4,000.
    pub limit: u16,
}

/// One page of accounts, in key order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountPage {
    /// It may be short or empty, and still have a `next`.
    pub accounts: Vec<Listed>,
    /// Where the next page starts. No split or merge disturbs it.
    pub next: Option<ListCursor>,
}

/// The calls of [`Client::accounts`](crate::Client::accounts), for whoever drives a [`Session`](crate::Session).
pub struct Listing {
    /// That of its latest call, but with the limit of the whole page.
    scan: AccountScan,
    found: Vec<Listed>,
    /// The slices so far of a crowded bucket, merged.
    crowded: Option<AccountPage>,
    slices: u32,
    is_hurried: bool,
}

impl Default for AccountList {
    fn default() -> AccountList {
        AccountList { prefix: Prefix::ROOT, filter: AccountFilter::default(), among: None, cursor: None, limit: 100 }
    }
}

impl AccountList {
    /// The first call's query. `at` is the time whose balances are wanted too.
    pub fn scan(&self, at: Option<Timestamp>) -> AccountScan {
        let start = ListCursor::before(self.prefix.first());
        let (from, limit) = (self.cursor.unwrap_or(start).max(start), self.limit.clamp(1, AccountScan::MAX_LIMIT));
        AccountScan { from, last: self.prefix.last(), slot: 0, filter: self.filter.clone(), limit, at }
    }
}

impl AccountPage {
    /// Leaves whatever is beyond so many accounts to the next page.
    pub(super) fn cut(mut self, limit: u16) -> AccountPage {
        self.next = self.accounts.get(usize::from(limit)).map(place).or(self.next);
        self.accounts.truncate(limit.into());
        self
    }

    /// For two scans from one place, of different slots. Only what comes before the end of both is complete.
    fn merge(mut self, other: AccountPage) -> AccountPage {
        self.next = self.next.into_iter().chain(other.next).min();
        self.accounts.extend(other.accounts);
        self.accounts.retain(|listed| self.next.is_none_or(|next| place(listed) < next));
        self.accounts.sort_by_key(place);
        self
    }
}

fn place(listed: &Listed) -> ListCursor {
    ListCursor::of(listed.account.id)
}

impl Listing {
    /// It has made no call yet.
    pub fn new(scan: AccountScan) -> Listing {
        Listing { scan, found: Vec::new(), crowded: None, slices: 0, is_hurried: false }
    }

    /// Has the page end as soon as it has a cursor to give.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// The first call.
    pub fn ask(&self) -> Ask {
        Ask::Find(FindQuery::Accounts(AccountScan { limit: self.room(), ..self.scan.clone() }).into())
    }

    /// Takes the reply to its latest call. Gives the next call, or else the page.
    pub fn hear(&mut self, reply: Reply) -> ControlFlow<Result<AccountPage, Error>, Ask> {
        let Reply::Find(answer) = reply else { unreachable!("each ask has its own kind of reply, but got {reply:?}") };
        let AccountSlice { accounts, next, more_slots } = match answer.map(|answer| *answer) {
            Ok(FindAnswer::Accounts(slice)) => slice,
            other => return ControlFlow::Break(other.and(Err(Unknown::Misunderstood.into()))),
        };
        let page = AccountPage { accounts, next };
        let page = if let Some(earlier) = self.crowded.take() { earlier.merge(page) } else { page }.cut(self.room());
        self.scan.slot = more_slots.unwrap_or(0);
        if more_slots.is_some() {
            self.crowded = Some(page);
            return ControlFlow::Continue(self.ask());
        }
        self.found.extend(page.accounts);
        self.slices += 1;
        // A slice of past balances may have taken long, and would be lost if the next one failed.
        let has_enough = self.room() == 0 || self.scan.at.is_some() && !self.found.is_empty();
        let label_bytes: usize = self.found.iter().map(|it| it.labelling.labels.bytes()).sum();
        let must_end = self.is_hurried || self.slices == MAX_SLICES || label_bytes >= MAX_LABEL_BYTES;
        match page.next {
            Some(next) if !has_enough && !must_end => self.scan.from = next,
            next => return ControlFlow::Break(Ok(AccountPage { accounts: std::mem::take(&mut self.found), next })),
        }
        ControlFlow::Continue(self.ask())
    }

    fn room(&self) -> u16 {
        self.scan.limit - self.found.len() as u16
    }
}
