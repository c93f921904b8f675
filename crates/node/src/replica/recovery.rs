//! Rebuilds a node's state from its log and snapshots.
//!
//! **Invariant:** a node starts with everything that it ever acknowledged, or not at all. Any inconsistency in its
//! files is reported as [`Damaged`], and the caller then starts as a new, empty node.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{HashSecret, MAX_DEPTH, Restore};
use wire::{Addr, Birth, Boot, ClusterConfig, Create, Format, Intent, MemoryQuota, NodeRecord, ReplicaId, Settings};

use super::replay::{Damaged, Loading, Recovered};
use crate::{
    Replay, SnapshotId, Tokens,
    cluster::lost_disks::{LostDisks, NOWHERE},
    consensus::Flaw,
    env::logged_time::LoggedTime,
    env::wal::Record,
};

/// A node's state, as it is rebuilt from its files.
#[derive(Default)]
pub struct Recovery {
    pub(crate) format: Option<Format>,
    pub(crate) cluster_config: Option<ClusterConfig>,
    pub(crate) nodes: Vec<Addr>,
    /// Oldest first.
    pub(crate) node_records: Vec<NodeRecord>,
    pub(crate) settings: Option<Settings>,
    /// The first settings that named a number of replicas.
    pub(crate) resizing: Option<Settings>,
    pub(crate) time: Option<LoggedTime>,
    pub(crate) jumps: wire::Jumps,
    pub(crate) stopwatch: Option<crate::env::logged_time::LoggedReading>,
    pub(crate) tokens: Tokens,
    pub(crate) quotas: BTreeMap<Addr, MemoryQuota>,
    pub(crate) replicas: BTreeMap<ReplicaId, Recovered>,
    pub(crate) posts: BTreeMap<wire::PostId, wire::Post>,
    pub(crate) lost_disks: LostDisks,
    pub(crate) rebuilds: crate::context::rebuilds::Rebuilds,
    pub(crate) tombstones: BTreeSet<ReplicaId>,
    pub(crate) log_bytes: u64,
    /// Each sync of the log takes whole blocks of this size.
    pub(crate) block_bytes: u64,
    pub(crate) is_fenced: bool,
    pub(crate) halted: Option<Format>,
}

impl Recovery {
    /// For a log whose syncs each take whole blocks of this size.
    pub fn new(block_bytes: u64) -> Recovery {
        Recovery { block_bytes, ..Recovery::default() }
    }

    pub fn cluster_config(&self) -> Option<ClusterConfig> {
        self.cluster_config
    }

    /// The latest that the log has named so far. If that is beyond this build, an unreadable record is no damage.
    pub fn format(&self) -> Option<Format> {
        self.format
    }

    /// The nodes that the log has named so far, but for those that it says have been removed.
    pub fn nodes(&self) -> BTreeSet<Addr> {
        let intents = BTreeMap::from_iter(self.node_records.iter().map(|it| (&it.addr, it.intent)));
        let named = self.nodes.iter().chain(intents.keys().copied());
        named.filter(|node| intents.get(node) != Some(&Intent::Removed)).cloned().collect()
    }

    /// Reads one write of the log. Call it for each, oldest first.
    pub fn replay(&mut self, mut write: &[u8]) -> Result<(), Damaged> {
        self.log_bytes += (write.len() as u64).next_multiple_of(self.block_bytes.max(1));
        while !write.is_empty() {
            let (record, rest) = postcard::take_from_bytes(write)
                .map_err(|error| Damaged(format!("a log record is unreadable: {error}")))?;
            check(&record)?;
            self.apply(record);
            write = rest;
        }
        Ok(())
    }

    /// A crash while trimming can leave records of a replica without its `Created`. They are skipped: the
    /// checkpoint that allowed the trim restates all that still matters.
    fn apply(&mut self, record: Record) {
        match record {
            Record::Joined(cluster_config) => self.cluster_config = Some(cluster_config),
            Record::Met(nodes) => self.nodes.extend(nodes),
            Record::Node(node_record) => self.node_records.push(node_record),
            Record::Policy(version, policy) => self.apply(Record::Settings((version, policy).into())),
            Record::Settings(settings) => {
                self.settings = Some(settings);
                self.resizing = self.resizing.or(settings.choices.replicas.and(self.settings));
            }
            Record::Token(token) => _ = self.tokens.merge(&token),
            Record::Lapsed(until) => _ = self.tokens.merge_lapse(until),
            Record::Inherited => self.tokens.has_inherited = true,
            Record::Format(format) => self.format = self.format.max(Some(format)),
            Record::Time(time) => self.time = Some(LoggedTime { time, ..LoggedTime::default() }),
            Record::Clocks(time) => self.time = Some(time),
            Record::Stopwatch(reading) => self.stopwatch = Some(reading),
            Record::Jumps(jumps) => self.jumps = jumps,
            Record::Archive(_) => {}
            Record::MemoryQuota(node, quota) if node.as_str() == NOWHERE => self.lost_disks.merge_quota(quota),
            Record::MemoryQuota(node, quota) => _ = self.quotas.insert(node, quota),
            Record::Fenced => self.is_fenced = true,
            Record::Halted(format) => self.halted = Some(format),
            Record::Rebuilt(rebuilt) => _ = self.rebuilds.merge(rebuilt),
            Record::DiskFate(fate) => _ = self.lost_disks.merge(fate),
            Record::Created(origin) => {
                self.replicas.entry(origin.member.replica).or_insert_with(|| Recovered::new(origin));
            }
            Record::Dropped(replica) => {
                self.replicas.remove(&replica);
                self.tombstones.insert(replica);
            }
            Record::Vouched { replica, boot } => {
                let Some(replica) = self.replicas.get_mut(&replica) else { return };
                (replica.vouched_in, replica.boots.flaw) = (boot, Flaw::None);
            }
            Record::Boots { replica, latest } => {
                let Some(replica) = self.replicas.get_mut(&replica) else { return };
                replica.boots.latest = latest;
            }
            Record::Caveat { replica, caveat } => {
                let Some(replica) = self.replicas.get_mut(&replica) else { return };
                replica.caveat = caveat;
            }
            Record::Contradicted(replica) => {
                let Some(replica) = self.replicas.get_mut(&replica) else { return };
                replica.is_contradicted = true;
            }
            Record::SnapshotTip(replica, tip) => {
                let Some(replica) = self.replicas.get_mut(&replica) else { return };
                replica.snapshot_tip = tip;
            }
            Record::SnapshotScribes(replica, scribes) => {
                let Some(saved) = self.replicas.get_mut(&replica).and_then(|it| it.snapshot.as_mut()) else { return };
                saved.end.scribes = scribes;
            }
            Record::Post(post) => _ = self.posts.insert(post.id, post),
            Record::PostDeleted(post) => _ = self.posts.remove(&post),
            Record::OldCopy(replica) => {
                let Some(replica) = self.replicas.get_mut(&replica) else { return };
                replica.boots.flaw = Flaw::OldCopy;
            }
            Record::Appended { replica, hard_state, entries } => {
                let Some(replica) = self.replicas.get_mut(&replica) else { return };
                replica.hard_state = hard_state;
                for entry in entries {
                    while replica.entries.pop_back_if(|last| last.index >= entry.index).is_some() {}
                    replica.entries.push_back(entry);
                }
            }
            Record::Saved { replica, snapshot, replaces_log } => {
                let Some(replica) = self.replicas.get_mut(&replica) else { return };
                replica.entries.retain(|entry| !replaces_log && entry.index > snapshot.end.index);
                replica.snapshot = Some(snapshot);
            }
        }
    }

    /// Says that a broken record has been dropped from the end of the log, which any replica may have acknowledged, unless
    /// it was made or vouched for in the boot `since`. Call it after the last write. Returns whether there is such a replica.
    pub fn note_broken_log(&mut self, since: Option<Boot>) -> bool {
        let may_lack_it = |replica: &Recovered| Some(replica.vouched_in) != since;
        for replica in self.replicas.values_mut().filter(|replica| may_lack_it(replica)) {
            replica.boots.flaw = replica.boots.flaw.max(Flaw::BrokenLog);
        }
        self.replicas.values().any(may_lack_it)
    }

    /// The snapshot files that the log refers to. Any other is left over from a crash.
    pub fn snapshots(&self) -> Vec<SnapshotId> {
        self.replicas.values().filter_map(|replica| Some(replica.snapshot.as_ref()?.file)).collect()
    }

    /// Reads one slice of a file that [`snapshots`](Recovery::snapshots) names. Call it for each slice, in order.
    pub fn load(&mut self, file: SnapshotId, slice: &[u8], secret: HashSecret) -> Result<(), Damaged> {
        let damaged = |problem: &str| Damaged(format!("snapshot {:016x}: {problem}", file.0));
        let max_depth = self.cluster_config.ok_or_else(|| damaged("the log names no cluster"))?.max_depth;
        let uses_file = |replica: &&mut Recovered| replica.snapshot.as_ref().is_some_and(|saved| saved.file == file);
        let replica = self.replicas.values_mut().find(uses_file).ok_or_else(|| damaged("no replica uses it"))?;
        let mut restore = match std::mem::replace(&mut replica.loading, Loading::Unread) {
            Loading::Unread => Box::new(Restore::new(max_depth, secret)),
            Loading::Partial(restore) => restore,
            Loading::Whole(_) => return Err(damaged("it goes on after its end")),
        };
        replica.loading = match restore.absorb(slice).map_err(|invalid| damaged(invalid.0))? {
            Some(shard) => Loading::Whole(Box::new(shard)),
            None => Loading::Partial(restore),
        };
        Ok(())
    }

    pub(crate) fn take_replays(&mut self, secret: HashSecret) -> Result<Vec<Replay>, Damaged> {
        let replay = |recovered| match self.cluster_config {
            Some(ClusterConfig { max_depth, .. }) => Ok(Replay { recovered, max_depth, secret }),
            None => Err(Damaged("the log has replicas but names no cluster".into())),
        };
        std::mem::take(&mut self.replicas).into_values().map(replay).collect()
    }
}

/// Rejects a record that would cause a panic later. After start-up there is no way left to set the disk aside.
fn check(record: &Record) -> Result<(), Damaged> {
    match record {
        Record::Joined(cluster_config) if cluster_config.max_depth > MAX_DEPTH => {
            Err(Damaged("the cluster's configuration makes no sense".into()))
        }
        Record::Created(origin) if !is_possible(origin) => Err(Damaged("the birth of a replica makes no sense".into())),
        Record::Saved { snapshot, .. } if !snapshot.end.roster.is_well_formed() => {
            Err(Damaged("the roster of a snapshot makes no sense".into()))
        }
        _ => Ok(()),
    }
}

fn is_possible(Create { member, roster, birth, .. }: &Create) -> bool {
    let is_born_in_a_merge = matches!(birth, Birth::Split(handoff) if !handoff.is_split());
    roster.is_well_formed() && roster.member(member.replica).is_some() && !is_born_in_a_merge
}

#[cfg(test)]
mod tests {
    use ledger::{Command, Delivery, Key, Prefix, Receipt, Stream};
    use wire::RaftEntry;
    use wire::{ClusterId, Policy, Roster};

    use super::*;
    use crate::env::wal::HardState;
    use crate::{
        Effect, Node, Now,
        env::wal::encode,
        found,
        group::Batch,
        testing::{self, IDENTITY},
    };

    /// Starts a founder whose log ends in this entry.
    fn start(data: Vec<u8>, changes_roster: bool, is_committed: bool) -> Result<Node, Damaged> {
        let (config, cluster_config) = (testing::config("n"), ClusterConfig::new(ClusterId(1), 1, 0));
        let mut recovery = Recovery::default();
        recovery.replay(&found(&config, IDENTITY, cluster_config, Policy::default()))?;
        let replica = *recovery.replicas.keys().next().unwrap();
        let hard_state = HardState { term: 1, vote: 0, commit: 1 + u64::from(is_committed) };
        let entries = vec![RaftEntry { term: 1, index: 2, data: data.into(), changes_roster }];
        recovery.replay(&encode(&Record::Appended { replica, hard_state, entries }))?;
        testing::start(config, recovery)
    }

    fn first_effect(data: Vec<u8>, changes_roster: bool) -> Option<Effect> {
        start(data, changes_roster, true).unwrap().turn(Now::default()).next()
    }

    #[test]
    fn a_log_that_is_well_formed_and_false_stops_the_node_before_it_says_anything() {
        let (currency, amount) = ("PNY".parse().unwrap(), 1.try_into().unwrap());
        let receipts = vec![Receipt { number: 1, transfer: 1.into(), from: 1.into(), to: 2.into(), amount, currency }];
        let delivery =
            Delivery { stream: Stream(Key(0)), prefix: Prefix::ROOT, after: 0, through: 1, receipts, terms: [].into() };
        let credit_to_nobody = Batch { at: ledger::Timestamp(0), commands: vec![Command::Deliver(delivery.into())] };
        assert!(matches!(first_effect(encode(&credit_to_nobody), false), Some(Effect::Stop(_))));
        assert!(matches!(first_effect(encode(&Roster::default()), true), Some(Effect::Stop(_))));
        assert!(!matches!(first_effect(Vec::new(), false), Some(Effect::Stop(_))));
    }

    #[test]
    fn what_could_not_be_used_later_is_damage_now() {
        for is_committed in [false, true] {
            assert!(start(Vec::new(), false, is_committed).is_ok());
            assert!(start(encode(&Roster::default()), true, is_committed).is_ok());
            assert!(start(vec![0xff], false, is_committed).is_err());
            assert!(start(vec![0xff], true, is_committed).is_err());
        }

        let is_damage = |record| Recovery::default().replay(&encode(&record)).is_err();
        let joined = |max_depth| Record::Joined(ClusterConfig::new(ClusterId(1), 3, max_depth));
        assert!(!is_damage(joined(14)));
        assert!(is_damage(joined(255)));
    }
}
