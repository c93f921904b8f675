//! Lets the feed's consumers rewind from a cluster that is not the restored one's ancestor. Say that A was restored as B, and C, from
//! another of A's backups, now replaces B. B and C have the same records up to the earlier of their two cuts.
//!
//! **Invariant:** no time that is given for a sibling is later than either cut. A sibling of which too little is known gets none.

use archive::{Archive, Error};
use ledger::{FeedTime, Prefix, Shard};
use wire::{ClusterId, Manifest, Origin};

use crate::copies::{read_shards, usable};

/// For each shard of a backup, up to when it has all of its cluster's records.
type Cuts = Vec<(Prefix, FeedTime)>;

#[derive(Default)]
pub(crate) struct Siblings {
    /// Each with the cuts until which it has the records of the backup's cluster.
    clusters: Vec<(u64, Cuts)>,
    /// Those of the backup that is restored.
    own: Cuts,
}

impl Siblings {
    /// The `replaced` cluster, and its ancestors after the backup's own. No restore fails for their sake.
    pub async fn find(source: &Archive, backup: &Manifest, replaced: Option<ClusterId>) -> Siblings {
        let Some(ClusterId(replaced)) = replaced.filter(|it| it.0 != source.cluster()) else {
            return Siblings::default();
        };
        let found = Siblings::read(source, backup, replaced).await;
        found.inspect_err(|why| warn(replaced, why)).unwrap_or_default()
    }

    async fn read(source: &Archive, backup: &Manifest, replaced: u64) -> Result<Siblings, Error> {
        let mut clusters = Vec::new();
        for sibling in last_to_serve(source, replaced).await? {
            let id = sibling.cluster();
            clusters.extend(cuts_of_line(sibling, source).await.inspect_err(|why| warn(id, why)).unwrap_or_default());
        }
        let own = if clusters.is_empty() { Cuts::new() } else { cuts_of(source, backup, source.cluster()).await? };
        Ok(Siblings { clusters, own })
    }

    /// For a shard that has yet to be loaded.
    pub fn prepare(&self, shard: &mut Shard) {
        let keys = shard.loading().expect("the shard has been loaded").plan.marker.prefix;
        for (sibling, cuts) in &self.clusters {
            let cuts = cuts.iter().chain(&self.own).filter(|(prefix, _)| prefix.overlaps(keys));
            shard.begin_sharing_with(*sibling, cuts.map(|&(_, cut)| cut).min().expect("a backup lacks some keys"));
        }
    }
}

/// The `replaced` cluster's archive. If an earlier attempt at this restore has closed the fence, the source leads only to the cluster of
/// that attempt. This then gives those that it has replaced, since the source's own time.
async fn last_to_serve(source: &Archive, replaced: u64) -> Result<Vec<Archive>, Error> {
    let Some(mut last) = source.successor().await? else { return Ok(Vec::new()) };
    while last.cluster() != replaced
        && let Some(next) = last.successor().await?
    {
        last = next;
    }
    if last.cluster() == replaced && last.newest_waybill().await?.0 > 0 {
        return Ok(vec![last]);
    }
    let (older, mut later) = (source.replaced_archives().await?, last.replaced_archives().await?);
    later.retain(|cluster, _| *cluster != source.cluster() && !older.contains_key(cluster));
    Ok(later.into_values().chain(Some(last).filter(|it| it.cluster() == replaced)).collect())
}

fn warn(cluster: u64, why: &Error) {
    tracing::warn!("the feed's consumers of cluster {cluster:016x} get no rewind: {why}");
}

async fn cuts_of_line(sibling: Archive, source: &Archive) -> Result<Vec<(u64, Cuts)>, Error> {
    let line = line_of(sibling, source).await?;
    let cuts = match cuts_at_founding(&line, source).await {
        Ok(Some(cuts)) => Some(cuts),
        failed => cuts_in_own_backup(&line[0], source).await?.map_or(failed, |cuts| Ok(Some(cuts)))?,
    };
    Ok(cuts.iter().flat_map(|cuts| line.iter().map(|it| (it.cluster(), cuts.clone()))).collect())
}

/// The sibling, and then its ancestors after the source, if it descends from that.
async fn line_of(sibling: Archive, source: &Archive) -> Result<Vec<Archive>, Error> {
    let (mut next, mut line) = (sibling.parent().await?, vec![sibling]);
    while let Some(ancestor) = next.take_if(|it| it.cluster() != source.cluster()) {
        next = ancestor.parent().await?;
        line.push(ancestor);
    }
    line.truncate(if next.is_some() { line.len() } else { 1 });
    Ok(line)
}

/// No cut of a cluster is before its own beginning, so only the backup that the eldest was restored from counts.
async fn cuts_at_founding(line: &[Archive], source: &Archive) -> Result<Option<Cuts>, Error> {
    let eldest = line.last().expect("a line has no cluster");
    let origin = eldest.newest_waybill().await?.1.map(|waybill| waybill.cluster_config.origin);
    let parent = eldest.parent().await?.filter(|it| it.cluster() == source.cluster());
    let Some((parent, Origin::Replacement(name))) = parent.zip(origin) else { return Ok(None) };
    cuts_of(&parent, &parent.manifest(name).await?, source.cluster()).await.map(Some)
}

/// A cluster's shards keep their cuts for ever, of its ancestors and of its own siblings.
async fn cuts_in_own_backup(sibling: &Archive, source: &Archive) -> Result<Option<Cuts>, Error> {
    for name in sibling.backups().await?.into_iter().rev() {
        if let Some(backup) = usable(sibling.manifest(name).await)? {
            return cuts_of(sibling, &backup, source.cluster()).await.map(Some);
        }
    }
    Ok(None)
}

/// Up to when the backup has all of this cluster's records.
async fn cuts_of(archive: &Archive, backup: &Manifest, cluster: u64) -> Result<Cuts, Error> {
    let own = backup.cluster_config.cluster.0;
    let keep = move |mut shard: Shard| {
        shard.end_feed(own);
        shard.served().map_or((Prefix::ROOT, FeedTime::START), |keys| (keys, shard.shared_with(cluster, keys)))
    };
    read_shards(archive, backup, keep, &|_, _, _| ()).await
}
