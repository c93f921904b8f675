//! Lets the feed's consumers rewind from a cluster that is not the restored one's ancestor. Say that A was restored as B, and C, from
//! another of A's backups, now replaces B. B and C have the same records up to the earlier of their two cuts.
//!
//! **Invariant:** no time that is given for a sibling is later than either cut. A sibling of which too little is known gets none.

use archive::{Archive, Error};
use ledger::{FeedTime, Prefix, Shard};
use wire::{ClusterId, Manifest, Origin};

use crate::copies::read_shards;

/// For each shard of a backup, up to when it has all of its cluster's records.
type Cuts = Vec<(Prefix, FeedTime)>;

#[derive(Default)]
pub(crate) struct Siblings {
    clusters: Vec<u64>,
    /// Those of both backups.
    cuts: Cuts,
}

impl Siblings {
    /// The `replaced` cluster, and its ancestors after the backup's own. No restore fails for their sake.
    pub async fn find(source: &Archive, backup: &Manifest, replaced: Option<ClusterId>) -> Siblings {
        let Some(ClusterId(replaced)) = replaced.filter(|it| it.0 != source.cluster()) else {
            return Siblings::default();
        };
        let found = Siblings::read(source, backup, replaced).await;
        let warn = |why: &Error| tracing::warn!("the feed's consumers of cluster {replaced:016x} get no rewind: {why}");
        found.inspect_err(warn).ok().flatten().unwrap_or_default()
    }

    async fn read(source: &Archive, backup: &Manifest, replaced: u64) -> Result<Option<Siblings>, Error> {
        let (mut next, mut clusters) = (source.successor().await?, Vec::new());
        while let Some(earlier) = next.take_if(|it| it.cluster() != replaced) {
            next = earlier.successor().await?;
        }
        // No cut of a cluster is before its own beginning, so only the eldest's backup counts.
        while let Some(sibling) = next {
            clusters.push(sibling.cluster());
            next = sibling.parent().await?;
            if let Some(parent) = next.as_ref().filter(|it| it.cluster() == source.cluster()) {
                let origin = sibling.newest_waybill().await?.1.map(|waybill| waybill.cluster_config.origin);
                let Some(Origin::Replacement(name)) = origin else { break };
                let cuts = [cuts_of(parent, &parent.manifest(name).await?).await?, cuts_of(source, backup).await?];
                return Ok(Some(Siblings { clusters, cuts: cuts.concat() }));
            }
        }
        Ok(None)
    }

    /// For a shard that has yet to be loaded.
    pub fn prepare(&self, shard: &mut Shard) {
        let keys = shard.loading().expect("the shard has been loaded").plan.marker.prefix;
        let shared = self.cuts.iter().filter(|(prefix, _)| prefix.overlaps(keys)).map(|&(_, cut)| cut).min();
        for &sibling in &self.clusters {
            shard.begin_sharing_with(sibling, shared.expect("a backup lacks some keys"));
        }
    }
}

async fn cuts_of(archive: &Archive, backup: &Manifest) -> Result<Cuts, Error> {
    let cluster = backup.cluster_config.cluster.0;
    let keep = move |mut shard: Shard| {
        shard.end_feed(cluster);
        shard.served().map_or((Prefix::ROOT, FeedTime::START), |keys| (keys, shard.shared_with(cluster, keys)))
    };
    read_shards(archive, backup, keep, &|_, _, _| ()).await
}
