//! Lists accounts, reads past balances, finds payments, and sets labels. All of it needs format 6.

mod listing;
mod seeking;

use std::{
    collections::BTreeSet,
    ops::ControlFlow,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, TryStreamExt, stream};
use types::{
    AccountDetails, AccountId, Currency, FindAnswer, FindQuery, Labels, ListCursor, Listed, PaymentPage, PaymentSearch,
    Period, SetLabels, Standing, Timestamp,
};

pub use self::{
    listing::{AccountList, AccountPage, Listing},
    seeking::Seeking,
};
use crate::{
    Ask, Client, Error, Reply, Unknown,
    client::{ask, ask_all},
    new_transfer_id,
};

/// The calls that one page has open at once, where it takes one for each account.
const MAX_CALLS: usize = 16;
/// A page that has taken this long ends where it is, with a cursor. A caller that gave up on it would begin it again, for ever.
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// An account as it stood at a past time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PastBalance {
    /// The account's id.
    pub account: AccountId,
    /// Its currency.
    pub currency: Currency,
    /// After its newest entry that is dated before that time, or 0 if it has none.
    pub balance: u64,
    /// That entry's sequence number, or 0.
    pub sequence: u64,
    /// Those that it has now.
    pub labels: Labels,
}

/// One page of past balances, in key order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BalancePage {
    /// Only the accounts that had an entry by then. So it may be short or empty, and still have a `next`.
    pub balances: Vec<PastBalance>,
    /// Where the next page starts.
    pub next: Option<ListCursor>,
}

impl Client {
    /// One page of accounts. Each is read linearizably, but not all at one moment.
    /// Following the cursors gives every account that existed before the first page exactly once.
    pub async fn accounts(&self, list: &AccountList) -> Result<AccountPage, Error> {
        self.list(list, None).await
    }

    /// An account with its labels and its open holds, from one linearizable read. None if there is no such account.
    pub async fn account_details(&self, id: AccountId) -> Result<Option<AccountDetails>, Error> {
        self.details(id, None).await
    }

    /// An account's open holds, oldest first, each with the terms that it was opened with. Unlike [`Client::account_details`], this
    /// needs the archive for a hold that is older than the retry window. None if there is no such account.
    pub async fn open_holds(&self, id: AccountId) -> Result<Option<Vec<(types::ListedHold, types::Terms)>>, Error> {
        let Some(AccountDetails { holds, .. }) = self.account_details(id).await? else { return Ok(None) };
        let asks =
            Vec::from_iter(holds.iter().map(|hold| Ask::Search(types::Query::Outcome { payer: id, id: hold.id })));
        let terms = ask_all!(self, asks, Reply::LookedUp).map(|found| match found {
            // A salvage has lost the opening, and kept the hold.
            Err(Error::Invalid(why)) if crate::is_of_salvage(&why) => Ok(types::Terms::default()),
            found => Ok(found?.map(|opening| opening.terms().clone()).unwrap_or_default()),
        });
        holds
            .into_iter()
            .zip(terms)
            .map(|(hold, terms)| terms.map(|terms| (hold, terms)))
            .collect::<Result<_, Error>>()
            .map(Some)
    }

    /// None if there is no such account. A time that has not come is [`Error::Invalid`], so the answer is final.
    pub async fn balance_at(&self, id: AccountId, at: Timestamp) -> Result<Option<PastBalance>, Error> {
        let Some(details) = self.details(id, Some(at)).await? else { return Ok(None) };
        self.past_balance(details.into(), at).await.map(Some)
    }

    /// One page of every account's balance at a past time. Its work grows with the entries that have been made since.
    pub async fn balances_at(&self, at: Timestamp, list: &AccountList) -> Result<BalancePage, Error> {
        let began = Instant::now();
        let AccountPage { accounts, next } = self.list(list, Some(at)).await?;
        // One whose balance is not known yet takes a statement.
        let (mut accounts, mut read) = (accounts.into_iter().peekable(), 0);
        let timely = std::iter::from_fn(|| {
            let is_late = read >= MAX_CALLS && began.elapsed() >= PAGE_TIMEOUT;
            accounts.next_if(|it| it.past.is_some() || !is_late).inspect(|it| read += usize::from(it.past.is_none()))
        });
        let balances = stream::iter(timely).map(|listed| self.past_balance(listed, at)).buffered(MAX_CALLS);
        let mut balances: Vec<_> = balances.try_collect().await?;
        let next = accounts.next().map(|it| ListCursor::of(it.account.id)).or(next);
        balances.retain(|balance| balance.sequence > 0);
        Ok(BalancePage { balances, next })
    }

    /// Finds payments, rejections and holds of any age, whoever their payer is. It needs every shard, and the archive.
    /// The pages have all that were decided before the first was asked for, unless one has [`PaymentPage::unsearched`].
    pub async fn find_payments(&self, search: &PaymentSearch) -> Result<PaymentPage, Error> {
        let mut seeking = Seeking::new(search.clone(), nonce());
        loop {
            if let Some(page) = seeking.hear(self.call(seeking.asks()).await)? {
                return Ok(page);
            }
        }
    }

    /// The files of history that any bucket links to, for the node that builds the index of searches. It needs format 7.
    #[doc(hidden)]
    pub async fn linked_files(&self) -> Result<BTreeSet<types::FileId>, Error> {
        let (mut all, mut next) = (BTreeSet::new(), Some(types::Key(0)));
        while let Some(from) = next {
            let FindAnswer::Files(files, rest) = *ask!(self, Ask::Find(FindQuery::Files(from).into()), Reply::Find)?
            else {
                return Err(Unknown::Misunderstood.into());
            };
            all.extend(files);
            next = rest;
        }
        Ok(all)
    }

    /// Replaces all of an account's labels, if they are at `version`, and gives their new version. None if there is no such account.
    pub async fn set_labels(&self, account: AccountId, labels: Labels, version: u64) -> Result<Option<u64>, Error> {
        self.change_labels(SetLabels { account, labels, version, nonce: nonce() }).await
    }

    /// Like [`Client::set_labels`], for a caller that repeats the change itself, with the same nonce.
    pub async fn change_labels(&self, change: SetLabels) -> Result<Option<u64>, Error> {
        let named = change.version;
        let reached = match self.labels_version(change.account).await? {
            // A change that was sent now could arrive after that version had been reached.
            Some(reached) if reached < named => return Err(Error::OtherVersion(reached)),
            Some(reached) => reached,
            None => return Ok(None),
        };
        match self.version_from(Ask::SetLabels(change.into())).await {
            // An account remembers only who made its latest change.
            Err(Error::OtherVersion(now)) if reached == named && now > named + 1 => Err(Unknown::Overtaken.into()),
            result => result,
        }
    }

    /// None if there is no such account. Unlike the labels themselves, this is shown to a token that may only set them.
    pub async fn labels_version(&self, account: AccountId) -> Result<Option<u64>, Error> {
        self.version_from(Ask::Find(FindQuery::LabelsVersion(account).into())).await
    }

    async fn version_from(&self, ask: Ask) -> Result<Option<u64>, Error> {
        match *ask!(self, ask, Reply::Find)? {
            FindAnswer::LabelsVersion(version) => Ok(version),
            _ => Err(Unknown::Misunderstood.into()),
        }
    }

    async fn details(&self, id: AccountId, at: Option<Timestamp>) -> Result<Option<AccountDetails>, Error> {
        match *ask!(self, Ask::Find(FindQuery::Account(id, at).into()), Reply::Find)? {
            FindAnswer::Account(details) => Ok(details),
            _ => Err(Unknown::Misunderstood.into()),
        }
    }

    async fn list(&self, list: &AccountList, at: Option<Timestamp>) -> Result<AccountPage, Error> {
        let scan = list.scan(at);
        if let Some(among) = &list.among {
            let places = among.iter().map(|&id| ListCursor::of(id));
            let mut places = Vec::from_iter(places.filter(|place| scan.from <= *place && place.key <= scan.last));
            places.sort();
            places.dedup();
            let read = stream::iter(places).map(|place| self.details(place.id, at)).buffered(MAX_CALLS);
            let all = read.try_collect::<Vec<_>>().await?.into_iter().flatten().map(Listed::from);
            let accounts = all.filter(|it| list.filter.admits(it.account.currency, &it.labelling)).collect();
            return Ok(AccountPage { accounts, next: None }.cut(scan.limit));
        }
        let (mut listing, began) = (Listing::new(scan), Instant::now());
        let mut ask = listing.ask();
        loop {
            if began.elapsed() >= PAGE_TIMEOUT {
                listing.hurry();
            }
            match listing.hear(self.call(vec![ask]).await.pop().expect("a request got no reply")) {
                ControlFlow::Continue(next) => ask = next,
                ControlFlow::Break(page) => return page,
            }
        }
    }

    async fn past_balance(
        &self,
        Listed { account, labelling, past, .. }: Listed,
        at: Timestamp,
    ) -> Result<PastBalance, Error> {
        let Standing { balance, sequence } = match past {
            Some(standing) => standing,
            None => {
                let page = self.statement_in(account.id, Period { until: at, ..Period::ALL }, 1, None).await?;
                let entry = page.and_then(|page| page.entries.first()?.entry());
                entry.map(|it| Standing { balance: it.balance, sequence: it.sequence }).unwrap_or_default()
            }
        };
        Ok(PastBalance { account: account.id, currency: account.currency, balance, sequence, labels: labelling.labels })
    }
}

/// The low half of an id is random.
fn nonce() -> u64 {
    u128::from(new_transfer_id()) as u64
}
