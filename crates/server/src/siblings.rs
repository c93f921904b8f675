//! Lets the feed's consumers rewind from a cluster that is not the restored one's ancestor. Say that A was restored as B, and C, from
//! another of A's backups, now replaces B. B and C have the same records up to the earlier of their two cuts.
//!
//! **Invariant:** no time that is given for a sibling is later than either cut. A sibling of which too little is known gets none.

use std::collections::BTreeMap;

use archive::{Archive, Error};
use ledger::{FeedTime, Prefix, Shard};
use wire::{ClusterId, Manifest, Origin};

use crate::restore::read_shards;

/// For each shard of a backup, up to when it has all of its cluster's records.
type Cuts = Vec<(Prefix, FeedTime)>;

/// Each with the cuts that bound what it shares with the new cluster.
#[derive(Default)]
pub(crate) struct Siblings(BTreeMap<u64, Cuts>);

impl Siblings {
    /// Those from the first that replaced the backup's cluster to the `last`. No restore fails for their sake.
    pub async fn find(source: &Archive, backup: &Manifest, last: Option<ClusterId>) -> Siblings {
        let mut siblings = Siblings::default();
        if let Some(ClusterId(last)) = last.filter(|last| last.0 != source.cluster())
            && let Err(why) = siblings.add_up_to(last, source, backup).await
        {
            tracing::warn!("the feed's consumers of cluster {last:016x} may get no rewind: {why}");
        }
        siblings
    }

    async fn add_up_to(&mut self, last: u64, source: &Archive, backup: &Manifest) -> Result<(), Error> {
        let (own, mut next) = (cuts_of(source, backup).await?, source.successor().await?);
        while let Some(sibling) = next {
            let origin = sibling.newest_waybill().await?.1.map(|waybill| waybill.cluster_config.origin);
            if let Some((Origin::Replacement(name), parent)) = origin.zip(sibling.parent().await?) {
                let cuts = match parent.cluster() == source.cluster() {
                    true => Some([own.clone(), cuts_of(&parent, &parent.manifest(name).await?).await?].concat()),
                    // A later cut is never before its cluster's own beginning.
                    false => self.0.get(&parent.cluster()).cloned(),
                };
                self.0.extend(cuts.map(|cuts| (sibling.cluster(), cuts)));
            }
            next = if sibling.cluster() == last { None } else { sibling.successor().await? };
        }
        Ok(())
    }

    /// For a shard that has yet to be loaded.
    pub fn prepare(&self, shard: &mut Shard) {
        let keys = shard.loading().expect("the shard has been loaded").plan.marker.prefix;
        for (&sibling, cuts) in &self.0 {
            let shared = cuts.iter().filter(|(prefix, _)| prefix.overlaps(keys)).map(|&(_, cut)| cut).min();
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
