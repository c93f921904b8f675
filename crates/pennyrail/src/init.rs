//! `pennyrail init`

use std::time::Duration;

use anyhow::{Result, anyhow};
use archive::{Archive, Location};
use server::{
    DataFolder, FencePlan,
    restore::{Opening, Successor},
};
use wire::{BackupName, ClusterId, Policy};

use crate::{
    restore::{self, Source},
    serve::{Whereabouts, cluster_id},
};

pub const REPLICAS: u8 = 3;
/// A salvage replays history from any backup, so rare ones are enough for it, and they take little room until they are pruned.
const BACKUP_INTERVAL: Duration = Duration::from_hours(24);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: Whereabouts,
    /// Copies of each shard. The cluster serves once it has nodes on this many machines [default: 3, or the backup's]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=9))]
    replicas: Option<u8>,
    // This keeps the shards where an operator or a test has put them. It is off because a ledger that never splits
    // cannot follow its load. Turn it on to split and merge by hand. The gain has not been measured.
    // journal/decisions/placement.md explains the policy that it stops.
    /// Split and merge only when told to
    #[arg(long)]
    no_autoscale: bool,
    // This saves the room of a backup each day, and the seconds for which one slows payments. It is off because a shard that loses
    // every replica can be salvaged only from a backup. Give it for a cluster that holds no real money. See
    // journal/bugs/401-backups-are-off-by-default.md.
    /// Take backups only when told to, and not once a day
    #[arg(long, env = "PENNYRAIL_NO_BACKUPS", hide_env = true, value_parser = crate::typed::switch)]
    no_backups: bool,
    #[command(flatten)]
    source: Source,
    /// Load the backup once this many nodes have joined, so that each loads only its share [default: once none has joined for 3 s]
    #[arg(long, requires = "restore", value_parser = clap::value_parser!(u32).range(1..))]
    nodes: Option<u32>,
    // This keeps new payments from taking the money of lost ones before those are sent again. It is off because nothing is then paid
    // until an operator has acted. Give it if you will send the lost requests again. See journal/decisions/restoring-paused.md.
    /// Take no new payment or hold until `pennyrail resume`, so that the lost requests can be sent again first
    #[arg(long, requires = "restore")]
    paused: bool,
    // This saves a script the `resume` after a replacement. It is off because a lost key may then pay another amount than its caller was
    // told, or be rejected for good. Give it if you will not send the lost requests again. See journal/decisions/restoring-paused.md.
    /// Judge a retry of a lost key afresh at once, and not only after `pennyrail resume`
    #[arg(long, requires = "replace", conflicts_with = "paused")]
    judge_afresh: bool,
    // This fences the old cluster, so that only one ledger is live. It is off because a fence cannot be undone, and a
    // restore without one is a harmless rehearsal. Give it only when the old cluster is lost.
    // See journal/decisions/backups.md.
    /// Make the restored cluster the live ledger, and fence this one for good. The new one serves once the old one's leases have ended
    #[arg(long, value_name = "CLUSTER_ID", requires = "restore", value_parser = cluster_id)]
    replace: Option<ClusterId>,
    // This lets a cluster be replaced whose nodes take no leases. It is off because nothing can stop one of those that still runs. Give
    // it once you have stopped every one yourself. See journal/decisions/always-wait.md.
    /// Declare that no node of these clusters runs, or will. Only one from before leases needs it, and it shortens no wait
    #[arg(long, value_name = "CLUSTER_ID", requires = "replace", value_delimiter = ',', value_parser = cluster_id)]
    stopped: Vec<ClusterId>,
    // This lets a ledger be restored that has no fence left. It is off because only the fence stops the old nodes, and keeps restores
    // from two copies of an archive from both serving. Give it only once the fence's place is deleted. See
    // journal/bugs/301-two-restores-leave-two-ledgers.md.
    /// Declare that the old fence is gone for good or never existed, and that no other restore has replaced its cluster
    #[arg(long, requires = "replace")]
    without_fence: bool,
    /// Declare that no old node holds a longer lease than this. --without-fence needs it, and tells you what the archive records
    #[arg(long, value_name = "TIME", requires = "without_fence", value_parser = crate::fence::lease)]
    longest_lease: Option<Duration>,
    /// How long the cluster serves without reaching its fence. A replacement waits this long, and a tenth more [default: 15min,
    /// or the replaced cluster's]
    #[arg(long, value_name = "TIME", value_parser = crate::fence::lease)]
    lease: Option<Duration>,
    /// For a parent that must know the id beforehand. No two clusters may share one
    #[arg(long, hide = true, conflicts_with = "replace", value_parser = cluster_id)]
    cluster: Option<ClusterId>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let config = self.node.config()?;
        // A parent, such as `up`, takes the number from its backup or its nodes, which all share one machine.
        let chosen = self.replicas.filter(|_| self.cluster.is_none());
        if let Some(why) = config.domain.zone().and(chosen).and_then(wire::Spread::why_not_in_zones) {
            anyhow::bail!(why);
        }
        let folder = self.node.lock()?;
        let places = (self.node.archive(), &self.node.fence, self.lease);
        let wishes = format!("{:?}", (places, self.source.get(), self.replace));
        match self.cluster {
            Some(cluster) => self.found(&folder, &config, cluster),
            None => folder.found_with(&config.addr, &wishes, |cluster| self.found(&folder, &config, cluster)),
        }
    }

    fn found(&self, folder: &DataFolder, config: &node::Config, cluster: ClusterId) -> Result<()> {
        let (archive, replicas) = (&self.node.archive(), self.replicas);
        let fence = &FencePlan { place: self.node.fence.clone(), lease: self.lease };
        if let Some((name, from)) = self.source.get() {
            let successor = Successor {
                folder,
                config,
                archive,
                fence,
                cluster,
                replicas,
                nodes: self.nodes,
                opening: if self.paused { Opening::ToNone } else { Opening::ToAll },
                replaces: self.replace,
                stopped: &self.stopped,
                without_fence: self.without_fence,
                longest_lease: self.longest_lease,
                drained_link: None,
            };
            tokio::runtime::Runtime::new()?.block_on(self.restore(successor, name, from))?;
        } else {
            let backup_every = (!self.no_backups).then_some(BACKUP_INTERVAL);
            let policy = Policy { autoscale: !self.no_autoscale, backup_every, ..Policy::default() };
            server::found(folder, config, archive, fence, cluster, replicas.unwrap_or(REPLICAS), policy)?;
        }
        println!("Founded cluster {:016x}.", cluster.0);
        println!(
            "Run `pennyrail node` here with the same folder and address, and elsewhere with `--join {}`.",
            config.addr
        );
        Ok(())
    }

    async fn restore(&self, mut successor: Successor<'_>, name: BackupName, from: Location) -> Result<()> {
        let source = Archive::open(from.clone()).await?;
        let mut backup = restore::audit(&source, name).await?;
        if !self.source.skip_history_check {
            source.check_ancestors().await.map_err(|why| anyhow!("{why}. If it is lost, give --skip-history-check"))?;
            crate::backups::check_before_restore(&source, &backup).await?;
        }
        println!("{}", restore::summary(&backup));
        backup.manifest.policy.autoscale &= !self.no_autoscale;
        backup.manifest.policy.backup_every.take_if(|_| self.no_backups);
        let replicas = self.replicas.unwrap_or(backup.manifest.cluster_config.replicas);
        let or_most = if self.replace.is_some() { ", or after a wait on most of them" } else { "" };
        println!(
            "Copies of each shard: {replicas}. The cluster serves once it has nodes on that many machines{or_most}."
        );
        self.nodes.inspect(|nodes| println!("No shard is loaded until {nodes} nodes have joined."));
        let is_salvaged = source.is_salvaged(name).await?;
        // A salvage has paused the ranges in which its own cluster may have lost anything. It knows nothing of a later cluster.
        let is_covered = is_salvaged && self.replace == Some(ClusterId(source.cluster()));
        if self.replace.is_some() && !(self.paused || self.judge_afresh || is_covered) {
            successor.opening = Opening::ToNewKeys;
        }
        let wait = successor.found(&source, &backup).await?;
        match self.replace {
            Some(old) if wait.is_zero() => {
                println!("Cluster {:016x} is fenced. Make sure that none of its nodes still runs.", old.0)
            }
            Some(old) => println!(
                "Cluster {:016x} is fenced. The new one serves {} after its first node has started, when the old nodes' leases \
                 have ended.",
                old.0,
                humantime::format_duration(wait)
            ),
            None => println!(
                "This is a rehearsal: the live ledger is untouched, and the money here is only a copy.\n\
                 Its nodes need --credentials. It takes no admin token but that of `up`, so use the nodes' secret, or make a token with that."
            ),
        }
        match is_salvaged {
            true => println!("What may be lost is in backups/{name}/salvage.json at {from}."),
            false => println!(
                "Payments, holds, freezes and tokens made after the backup's cut are lost here.\n\
                 To list the archived ones: pennyrail backups lost {name} --from {from}"
            ),
        }
        match successor.opening {
            Opening::ToNone => println!("New payments and holds wait until you run `pennyrail resume`."),
            Opening::ToNewKeys => println!("{}", restore::OLD_KEYS_WAIT),
            Opening::ToAll if is_salvaged => {}
            Opening::ToAll => println!("Outside a pause, a retry of such a key is judged afresh."),
        }
        println!("Keep that archive: the older history is read from it.");
        Ok(())
    }
}
