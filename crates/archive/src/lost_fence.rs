//! What an archive knows of its fence's leases, for the day when the fence's place is lost.
//!
//! | object | is |
//! | --- | --- |
//! | `leases/N` | a copy of a link, which may come late |
//! | `backups/NAME/link` | a copy of the latest link when the backup was completed, so that it goes wherever the backup does |
//! | `leases/announced/N-MILLISECONDS` | a longer lease, which link N is about to give |
//!
//! **Invariant:** a lost fence's leases are taken to be as long as the archive records, and as long as the operator declares.
//!
//! The record alone is never enough. An archive may be a copy from before a lengthening, or the command may have been given another
//! copy, and nothing shows either. The record tells the operator what to declare, and overrules a word that is too short.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use object_store::path::Path;
use wire::BackupName;

use crate::{Archive, Error, FenceState, store::Overwrite::Same};

const ANNOUNCED: &str = "leases/announced";

impl Archive {
    pub(crate) async fn announce_lease(&self, link: u64, lease: Duration) -> Result<(), Error> {
        let path = format!("{ANNOUNCED}/{link}-{}", lease.as_nanos().div_ceil(1_000_000));
        self.store.replace(Same, &path.into(), Bytes::from("\n")).await
    }

    /// A backup does not wait for an operator to mend the fence.
    pub(crate) async fn back_up_link(&self, backup: BackupName) -> Result<(), Error> {
        match self.latest_link().await {
            Ok(Some(link)) => self.store.create(&in_backup(backup), self.encode(&link).into()).await.map(drop),
            Ok(None) | Err(Error::DamagedLink(..)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// What must be assumed of a fence that cannot be read: the latest sound link here, under the highest number that is taken, with
    /// the longest lease that a later one may have given. `declared` is the operator's word that no lease which still runs is longer.
    pub async fn presumed_link(&self, declared: Duration) -> Result<Option<FenceState>, Error> {
        let mut known = self.backed_up_link().await?;
        let numbers = self.link_numbers().await?;
        let Some(number) = numbers.last().copied().max(known.as_ref().map(|link| link.number)) else {
            return Ok(None);
        };
        for &earlier in numbers.iter().rev() {
            match self.link(earlier).await {
                Ok(None) | Err(Error::DamagedLink(..)) => {}
                sound => {
                    known = known.into_iter().chain(sound?).max_by_key(|link| link.number);
                    break;
                }
            }
        }
        let longest = declared.max(self.announced_after(known.as_ref().map_or(0, |link| link.number)).await?);
        let Some(link) = known else {
            // Nothing says that the wait for a replaced cluster has ended.
            let awaited = BTreeMap::from_iter(self.parent().await?.map(|parent| (parent.cluster, declared)));
            return Ok(Some(FenceState { number, longest, awaited, ..FenceState::late(self.describe().await?) }));
        };
        Ok(Some(FenceState { number, longest: link.longest.max(longest), ..link }))
    }

    /// Asks the operator for the word that [`Archive::presumed_link`] needs.
    pub async fn ask_for_longest_lease<T>(&self) -> Result<T, Error> {
        let recorded = self.presumed_link(Duration::ZERO).await?.map(|link| link.longest);
        let recorded = recorded.filter(|it| !it.is_zero()).map(humantime::format_duration);
        Err(Error::LeaseUnknown(recorded.map_or("none".into(), |it| it.to_string().replace(' ', ""))))
    }

    /// Names may be out of order after a wrong clock, so all are read.
    async fn backed_up_link(&self) -> Result<Option<FenceState>, Error> {
        let mut links = Vec::new();
        for backup in self.backups().await? {
            links.extend(self.store.get(&in_backup(backup)).await?.and_then(|bytes| self.decode(&bytes)));
        }
        Ok(links.into_iter().max_by_key(|link| link.number))
    }

    async fn announced_after(&self, link: u64) -> Result<Duration, Error> {
        let parse = |name: &String| {
            let (number, millis) = name.split_once('-')?;
            (number.parse::<u64>().ok()? > link).then_some(Duration::from_millis(millis.parse().ok()?))
        };
        Ok(self.store.names(&ANNOUNCED.into()).await?.iter().filter_map(parse).max().unwrap_or_default())
    }
}

fn in_backup(backup: BackupName) -> Path {
    format!("{}/{backup}/link", crate::backups::FOLDER).into()
}
