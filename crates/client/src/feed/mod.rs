//! The change feed: every change of every account under a prefix, from any time on.

mod cursor;
mod reading;
mod rewind;
mod unplaced;

use std::time::{Duration, SystemTime};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use types::{FeedAnswer, Want};

pub use self::{
    cursor::FeedCursor,
    reading::{Changes, FeedError, Reading},
    rewind::{ExactRewind, Rewind, RewindByRange},
};
use crate::{Ask, Client, Error, Reply, Unknown, ids};

/// The pause after a round or a call has failed, which a client that fails fast may do at once.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A call that may wait lets this much time pass beyond its cursor, since each page costs every shard two requests.
const MIN_WINDOW_MS: u64 = 10;

/// Reads one page of the change feed after another.
pub struct Follower {
    client: Client,
    cursor: FeedCursor,
    limit: u32,
    /// The task that reads the next page, if one has been asked for. It outlives a `next` that is dropped, but not the follower.
    reading: JoinSet<Result<Changes, FeedError>>,
}

impl Client {
    /// A handle that reads a rehearsal's feed and refuses a live ledger's, or else, like any new client, the other way round.
    /// Give a rehearsal only a copy of a consumer's cursor and results.
    pub fn with_rehearsal(&self, is_rehearsal: bool) -> Client {
        let mut client = self.clone();
        client.reads_rehearsal = is_rehearsal;
        client
    }

    async fn call_feed(&self, asks: Vec<Ask>) -> Vec<Reply> {
        let addressed = |ask| match ask {
            Ask::Feed(query) if self.reads_rehearsal => Ask::RehearsalFeed(query),
            ask => ask,
        };
        self.call(asks.into_iter().map(addressed).collect()).await
    }

    /// Up to `limit` events from the cursor on, and 10,000 at most. With none to give, it waits up to `wait` for one.
    pub async fn changes(&self, cursor: &FeedCursor, limit: u32, wait: Duration) -> Result<Changes, FeedError> {
        let (began, client) = (Instant::now(), self.with_timeout(Reading::ROUND_TIMEOUT));
        let mut reading = Reading::new(cursor.clone(), limit, wait, self.timeout);
        if let Some(until) = cursor.complete_until()
            && let age @ ..MIN_WINDOW_MS = ids::date(SystemTime::now()).0.saturating_sub(until.0)
            && !wait.is_zero()
        {
            sleep(wait.min(Duration::from_millis(MIN_WINDOW_MS - age))).await;
        }
        loop {
            let routes = self.driver.map(self.timeout).await.map_err(Error::from)?;
            let asks = reading.asks(&routes, began.elapsed());
            let is_watching = matches!(asks.first(), Some(Ask::Feed(query)) if query.want == Want::News);
            let replies = if is_watching { client.until_news(asks).await } else { client.call_feed(asks).await };
            if reading.absorb(replies, began.elapsed())? {
                return reading.finish();
            }
            if reading.is_in_trouble() {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// What to undo after [`FeedError::CursorLost`], and where to go on. None if this ledger was not restored from the cursor's.
    pub async fn rewind(&self, cursor: &FeedCursor) -> Result<Option<Rewind>, Error> {
        let ask = |query| async move {
            match self.call_feed(vec![Ask::Feed(Box::new(query))]).await.pop() {
                Some(Reply::Feed(answer)) => answer.map(|answer| *answer),
                _ => unreachable!("each ask has its own kind of reply"),
            }
        };
        Rewind::find(cursor, ask).await
    }

    /// About how many calls a page from this cursor has open at once, by the routes that are known so far.
    pub async fn calls_for_changes(&self, cursor: &FeedCursor) -> Result<usize, Error> {
        let (mut routes, prefix) = (self.driver.map(self.timeout).await?, cursor.prefix);
        if routes.spans().next().is_none() {
            self.routes(None).await?;
            routes = self.driver.map(self.timeout).await?;
        }
        Ok(cursor.stretches.len() + routes.spans().filter(|(span, _)| prefix.contains(span.first())).count())
    }

    /// Follows the change feed from this cursor, in pages of up to `limit` events.
    pub fn follow(&self, cursor: FeedCursor, limit: u32) -> Follower {
        Follower { client: self.clone(), cursor, limit, reading: JoinSet::new() }
    }

    async fn next_page(self, cursor: FeedCursor, limit: u32) -> Result<Changes, FeedError> {
        // A retry from `now` starts later than the first attempt did, so that one must not wait.
        let wait = if cursor.source == cursor::Source::Now { Duration::ZERO } else { self.timeout };
        loop {
            match self.changes(&cursor, limit, wait).await {
                Err(FeedError::Failed(
                    Error::Unknown(Unknown::Silence | Unknown::Unavailable(_))
                    | Error::Denied(wire::Denial::TooManyConnections),
                )) => sleep(RETRY_INTERVAL).await,
                page => return page,
            }
        }
    }

    /// The first reply that has news or has failed answers for all.
    async fn until_news(&self, asks: Vec<Ask>) -> Vec<Reply> {
        let (count, quiet) = (asks.len(), Reply::Feed(Ok(FeedAnswer::News(false).into())));
        let mut calls = FuturesUnordered::from_iter(asks.into_iter().map(|ask| self.call_feed(vec![ask])));
        while let Some(mut replies) = calls.next().await {
            if let Some(reply @ Reply::Feed(_)) = replies.pop().filter(|reply| *reply != quiet) {
                return vec![reply; count];
            }
        }
        vec![quiet; count]
    }
}

impl Follower {
    /// The next page. It is empty if there has been no event for as long as the client's timeout. From `now` the first is empty
    /// too, and comes at once, so that there is a cursor to store.
    /// It retries for as long as the ledger is unavailable. Dropping the future loses no event: the next call gives the same page.
    pub async fn next(&mut self) -> Result<Changes, FeedError> {
        let is_resumed = !self.reading.is_empty();
        if !is_resumed {
            self.reading.spawn(self.client.clone().next_page(self.cursor.clone(), self.limit));
        }
        let Some(Ok(page)) = self.reading.join_next().await else { return Err(Error::from(Unknown::Stopped).into()) };
        let mut page = page?;
        // A page that an earlier call began may lack events that were committed before this one.
        page.caught_up &= !is_resumed;
        self.cursor = page.cursor.clone();
        Ok(page)
    }
}
