//! What an archive knows of its fence's leases, for the day when the fence's place is lost.
//!
//! | object | is |
//! | --- | --- |
//! | `leases/N` | a copy of a link, which may come late |
//! | `backups/NAME/link` | a copy of the latest link when the backup was completed, so that it goes wherever the backup does |
//! | `leases/announced/N-MILLISECONDS` | a longer lease, which link N is about to give |
//!
//! **Invariant:** a lease is announced in the archive before any link makes it longer. So no lease is longer than some link that the
//! archive has, and all that was announced after that one. A copy of the archive knows as much up to the time of its making.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use object_store::path::Path;
use wire::BackupName;

use crate::{Archive, Error, FenceState};

const ANNOUNCED: &str = "leases/announced";

impl Archive {
    pub(crate) async fn announce_lease(&self, link: u64, lease: Duration) -> Result<(), Error> {
        let path = format!("{ANNOUNCED}/{link}-{}", lease.as_nanos().div_ceil(1_000_000));
        self.store.replace(&path.into(), Bytes::from("\n")).await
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
    /// the longest lease that a later one may have given.
    pub async fn presumed_link(&self) -> Result<Option<FenceState>, Error> {
        let (backed_up, unknown) = (self.backed_up_link().await?, *wire::LEASES.end());
        let numbers = self.link_numbers().await?;
        let Some(number) = numbers.last().copied().max(backed_up.as_ref().map(|link| link.number)) else {
            return Ok(None);
        };
        // Format 5's program puts no link in a backup, and announces nothing.
        let (is_announcing, mut known) = (backed_up.is_some(), backed_up);
        for &earlier in numbers.iter().rev() {
            match self.link(earlier).await {
                Ok(None) | Err(Error::DamagedLink(..)) => {}
                sound => {
                    known = known.into_iter().chain(sound?).max_by_key(|link| link.number);
                    break;
                }
            }
        }
        let Some(link) = known else {
            // Nothing says that the wait for a replaced cluster has ended.
            let awaited = BTreeMap::from_iter(self.parent().await?.map(|parent| (parent.cluster, unknown)));
            return Ok(Some(FenceState {
                number,
                longest: unknown,
                awaited,
                ..FenceState::late(self.describe().await?)
            }));
        };
        let later =
            if is_announcing || link.number == number { self.announced_after(link.number).await? } else { unknown };
        Ok(Some(FenceState { number, longest: link.longest.max(later), ..link }))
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
