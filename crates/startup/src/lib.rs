//! Starting a node from a disk. It joins `disk` to `node`, for the server, the simulator and the fuzzer.
//!
//! **Invariant:** a folder of any format up to this build's newest opens. One of a format before its oldest is raised to that.

use std::{collections::BTreeSet, thread};

use disk::{Disk, Error, Fault, File, Folder, Opened, Reader};
use ledger::{LoadPlan, Outline, Shard};
use node::{CaughtUp, Config, Damaged, Identity, Node, Now, Recovery, Replay, SnapshotId, SnapshotWrite};
use wire::{Addr, Boot, ClusterConfig, ClusterId, Format, Manifest, Policy, StoredCopy};

/// A replica with fewer entries to replay is replayed on the thread that opens the disk.
const MIN_ENTRIES_FOR_A_THREAD: usize = 256;

/// A folder of a format in which this build cannot serve, so that starting a node on it raises its format.
pub struct OldFolder {
    pub format: Format,
    pub cluster: ClusterId,
    /// The nodes that it knows of.
    pub nodes: BTreeSet<Addr>,
}

/// Makes a folder that was never used into the first node of a new cluster.
pub fn found<F: Folder>(
    disk: Disk<F>,
    config: &Config,
    cluster_config: ClusterConfig,
    policy: Policy,
) -> Result<(), Error> {
    disk.found_with(config.entropy, |identity| node::found(config, identity, cluster_config, policy))
}

/// The same, with an empty shard for each of a backup's, which its own nodes will load once `nodes` have joined.
/// The outlines are in the manifest's order. `prepare` may say how each shard is to begin.
pub fn found_restored<F: Folder>(
    disk: Disk<F>,
    config: &Config,
    cluster_config: ClusterConfig,
    manifest: &Manifest,
    outlines: &[Outline],
    nodes: Option<u32>,
    prepare: impl Fn(&mut Shard),
) -> Result<(), Error> {
    let groups = Vec::from_iter(outlines.iter().map(|it| (it.marker.group, SnapshotId(it.marker.group.0))));
    let (cluster, cut) = (manifest.cluster_config.cluster.0, manifest.cut);
    let shards = outlines.iter().zip(&manifest.shards).map(|(&Outline { marker, size, .. }, shard)| {
        let StoredCopy { id: copy, parts, .. } = manifest.copy(shard);
        let plan = LoadPlan { marker, size, cluster, cut, copy, parts, nodes };
        let mut shard = Shard::unloaded(plan, cluster_config.max_depth, config.hash_secret);
        prepare(&mut shard);
        shard
    });
    let files = groups.iter().map(|&(_, file)| file).collect();
    disk.found_with_snapshots(config.entropy, files, |identity, mut snapshots| {
        for (mut shard, &(_, file)) in shards.zip(&groups) {
            let (copy, mut is_whole) = (shard.start_copy(), false);
            while !is_whole {
                let slice = shard.next_slice(copy, config.limits.slice_records);
                snapshots.write(file, SnapshotWrite::Append(slice.contents))?;
                is_whole = slice.last;
            }
            snapshots.write(file, SnapshotWrite::Finish)?;
        }
        Ok(node::found_restored(config, identity, cluster_config, manifest, &groups))
    })
}

/// Whether the folder is that of a node which has never joined a cluster, and so holds no more than an empty one.
pub fn has_only_waited<F: Folder>(disk: &Disk<F>) -> bool {
    let mut recovery = Recovery::new(F::File::BLOCK_BYTES as u64);
    disk.read_whole_log(|write| {
        recovery.replay(write).map_err(rejected)?;
        recovery.cluster_config().map_or(Ok(()), |_| Err(Fault::Stop(Error::Used)))
    })
}

/// Starts the node that the folder holds, or a new one. With `cluster`, a folder of any other is an error.
pub fn open<F: Folder>(
    disk: Disk<F>,
    config: &Config,
    cluster: Option<ClusterId>,
    now: Now,
) -> Result<Opened<F, Node>, Error> {
    open_guarded(disk, config, cluster, now, &|_| Ok(()))
}

/// The same, but `may_raise` is asked before an old folder is raised. If it fails, nothing has been written.
pub fn open_guarded<F: Folder>(
    disk: Disk<F>,
    config: &Config,
    cluster: Option<ClusterId>,
    now: Now,
    may_raise: &dyn Fn(&OldFolder) -> Result<(), Error>,
) -> Result<Opened<F, Node>, Error> {
    disk.open_with(config.entropy, || Start {
        recovery: Recovery::new(F::File::BLOCK_BYTES as u64),
        config,
        cluster,
        now,
        may_raise,
    })
}

struct Start<'a> {
    recovery: Recovery,
    config: &'a Config,
    cluster: Option<ClusterId>,
    now: Now,
    may_raise: &'a dyn Fn(&OldFolder) -> Result<(), Error>,
}

impl Reader for Start<'_> {
    type Output = Node;

    fn replay(&mut self, write: &[u8]) -> Result<(), Fault> {
        let replayed = self.recovery.replay(write);
        // A later format explains what could not be read, and such files must stay where they are.
        if let Some(format) = self.recovery.format() {
            self.config.formats.check_stored(format).map_err(|later| Fault::Stop(Error::Format(later)))?;
        }
        replayed.map_err(rejected)?;
        match (self.recovery.cluster_config(), self.cluster) {
            (Some(ClusterConfig { cluster: found, .. }), Some(expected)) if found != expected => {
                Err(Fault::Stop(Error::Foreign { found, expected }))
            }
            _ => Ok(()),
        }
    }

    fn note_broken_log(&mut self, since: Option<Boot>) -> bool {
        self.recovery.note_broken_log(since)
    }

    fn snapshots(&self) -> Vec<SnapshotId> {
        self.recovery.snapshots()
    }

    fn load(&mut self, id: SnapshotId, slice: &[u8]) -> Result<(), Fault> {
        self.recovery.load(id, slice, self.config.hash_secret).map_err(rejected)
    }

    fn finish(self, identity: Identity) -> Result<Node, Fault> {
        if let Some(format) = self.recovery.format().filter(|&format| format < self.config.formats.oldest)
            && let Some(ClusterConfig { cluster, .. }) = self.recovery.cluster_config()
        {
            (self.may_raise)(&OldFolder { format, cluster, nodes: self.recovery.nodes() }).map_err(Fault::Stop)?;
        }
        Node::start(self.config.clone(), identity, self.recovery, self.now, apply_side_by_side).map_err(rejected)
    }
}

fn apply_side_by_side(backlogs: Vec<Replay>) -> Result<Vec<CaughtUp>, Damaged> {
    let (long, short): (Vec<_>, Vec<_>) = backlogs.into_iter().partition(|it| it.entries() >= MIN_ENTRIES_FOR_A_THREAD);
    thread::scope(|scope| {
        let threads = Vec::from_iter(long.into_iter().map(|backlog| scope.spawn(|| backlog.apply())));
        let long = threads.into_iter().map(|thread| thread.join().expect("another thread panicked"));
        short.into_iter().map(Replay::apply).chain(long).collect()
    })
}

fn rejected(damaged: Damaged) -> Fault {
    Fault::Rejected(damaged.to_string())
}
