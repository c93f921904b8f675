//! The admins' tokens that a rehearsal must refuse, beside those in its backup. A node learns the first admin's token from its
//! credentials, and the live ledger may have been given the same credentials since that backup.

use std::collections::BTreeSet;

use ledger::Timestamp;
use wire::{Fingerprint, Origin, Scope, TokenList};

use crate::{Archive, Error, shipped::if_sound};

impl Archive {
    /// Those that this cluster has now, and every cluster that came before it or has replaced it, unless it is a rehearsal. It writes
    /// nothing, and fails only without this archive: the others may be gone for good.
    pub async fn live_admins(&self) -> Result<BTreeSet<Fingerprint>, Error> {
        let (mut admins, mut locations) = (self.latest_admins().await?, vec![self.location.clone()]);
        _ = self.gather_lineage(&mut BTreeSet::new(), &mut locations).await;
        for location in locations.into_iter().skip(1) {
            let read = async { Archive::open_with(location, &self.variables).await?.latest_admins().await };
            admins.extend(read.await.unwrap_or_default());
        }
        Ok(admins)
    }

    /// By the shipped log, which lists the tokens at each change, and by the newest backup, since the log may be damaged or turned off.
    async fn latest_admins(&self) -> Result<BTreeSet<Fingerprint>, Error> {
        let mut lists = Vec::new();
        if let Some(newest) = self.waybill_at(Timestamp(u64::MAX)).await?
            && let Some(listing) = if_sound(self.waybill(newest.tokens_in()).await)?
            && let TokenList::Here(tokens) = listing.tokens
        {
            lists.push((listing.cluster_config.origin, tokens));
        }
        for name in self.backups().await?.into_iter().rev() {
            if let Ok(manifest) = self.manifest(name).await {
                lists.push((manifest.cluster_config.origin, manifest.tokens));
                break;
            }
        }
        let live = lists.into_iter().filter(|(origin, _)| !matches!(origin, Origin::Rehearsal(_))).flat_map(|it| it.1);
        Ok(live.filter(|token| token.grant.has(Scope::Admin)).map(|token| token.fingerprint).collect())
    }
}
