//! Each group's [`LogMark`]s, as one small object for each number, with the newest first.
//!
//! **Invariant:** a mark counts as stored only if its number was free, and it was then found to be the newest. So this is a
//! compare-and-swap, though old numbers are freed again.
//!
//! An object holds its mark twice, since a bare majority must wait if it cannot read the newest.

use std::time::Duration;

use ledger::GroupId;
use object_store::path::Path;
use wire::LogMark;

use crate::{Archive, Error, sealed};

/// How many of a group's marks are kept. They fill a listing's first page, which so passes over no deleted versions.
const KEPT: u64 = 32;

/// A shard's payments wait for each mark, so one lost request must not cost its whole timeout. A sound store takes well under this.
const HEDGE_DELAY: Duration = Duration::from_millis(300);

impl Archive {
    pub async fn newest_log_mark(&self, group: GroupId) -> Result<Option<LogMark>, Error> {
        hedged(|| self.try_newest_log_mark(group)).await
    }

    async fn try_newest_log_mark(&self, group: GroupId) -> Result<Option<LogMark>, Error> {
        let (verified, newest) = tokio::join!(self.verify(), self.newest_number(group));
        let Some(number) = verified.and(newest)? else { return Ok(None) };
        let path = path(group, number);
        let contents = self.store.get(&path).await?.ok_or_else(|| Error::Unreachable(format!("{path} has gone")))?;
        let (first, second) = contents.split_at(contents.len() / 2);
        let mark = sealed::unseal(&path, first).or_else(|_| sealed::unseal(&path, second));
        mark.map(Some).map_err(|reason| Error::RuinedLogMark(number, reason))
    }

    /// Returns whether it is now the group's newest. It may be so after an error too.
    pub async fn put_log_mark(&self, group: GroupId, mark: LogMark) -> Result<bool, Error> {
        hedged(|| self.try_put_log_mark(group, mark)).await
    }

    async fn try_put_log_mark(&self, group: GroupId, mark: LogMark) -> Result<bool, Error> {
        let own = path(group, mark.number);
        let put = async {
            let contents = sealed::seal(&own, &mark).repeat(2).into();
            let is_ours = match mark.number {
                0 => self.store.probe(&own, contents).await?,
                _ => self.store.probe_again(&own, contents).await?,
            };
            // The listing also shows that no gateway has swallowed the write.
            Ok(is_ours && self.newest_number(group).await? == Some(mark.number))
        };
        let (verified, is_newest) = tokio::join!(self.verify(), put);
        let is_newest = verified.and(is_newest)?;
        if let Some(old) = mark.number.checked_sub(KEPT).filter(|_| is_newest) {
            let store = self.store.clone();
            // No payment waits for this, and one that is left behind does no harm.
            tokio::spawn(async move { store.delete(&path(group, old)).await });
        }
        Ok(is_newest)
    }

    async fn newest_number(&self, group: GroupId) -> Result<Option<u64>, Error> {
        self.store.first(&folder(group).into(), |name| u64::from_str_radix(name, 16).ok().map(|it| !it)).await
    }
}

/// Hedges an attempt that is late with a second, which counts only if it succeeds.
async fn hedged<T, F: Future<Output = Result<T, Error>>>(attempt: impl Fn() -> F) -> Result<T, Error> {
    let second = async {
        tokio::time::sleep(HEDGE_DELAY).await;
        attempt().await
    };
    tokio::select! {
        result = attempt() => result,
        Ok(value) = second => Ok(value),
    }
}

fn folder(group: GroupId) -> String {
    format!("marks/logs/{:016x}", group.0)
}

fn path(group: GroupId, number: u64) -> Path {
    format!("{}/{:016x}", folder(group), !number).into()
}
