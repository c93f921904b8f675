//! Joins the cluster through the seed nodes.
//!
//! **Invariant:** a disk belongs to one cluster for life. An empty disk takes the `ClusterConfig` of a node that it was
//! told to join, but only once its own archive has been found to belong to that cluster, and never founds a cluster.
//! Packets from any other cluster are ignored.
//!
//! The seeds alone cannot say which cluster is meant: a rehearsal's machines have the live ledger's credentials, and may
//! have its addresses too. So an empty disk waits for as long as its archive is out of reach, or belongs to nobody.

use std::time::Duration;

use wire::{Addr, ClusterConfig, ClusterId, PeerMessage};

use super::gossip::Hints;
use crate::{
    ArchiveTask, Effect,
    env::{Env, wal::Record},
};

/// After one seed answers from another cluster, the node waits this long for a seed of its own cluster before it stops.
const WRONG_CLUSTER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Joining {
    stage: Stage,
    /// Only an empty disk asks for it.
    archive_owner: Owner,
}

#[derive(Default)]
enum Stage {
    /// No seed has answered.
    #[default]
    Asking,
    /// Only this seed has answered, and it belongs to a different cluster than this disk, or than its archive.
    WrongCluster {
        seed: Addr,
        since: Duration,
    },
    Done,
}

#[derive(Default, PartialEq)]
enum Owner {
    #[default]
    Unknown,
    Sought,
    Found(ClusterId),
}

impl Joining {
    pub fn poll(&mut self, env: &mut Env) {
        let seeds: Vec<Addr> = env.config.seeds.iter().filter(|seed| **seed != env.config.addr).cloned().collect();
        let problem = match &self.stage {
            Stage::Done => return,
            Stage::Asking if seeds.is_empty() && env.cluster_config.is_none() => {
                "this data folder is empty: name a node of the cluster with --join, or found a new cluster with `pennyrail init`".into()
            }
            Stage::WrongCluster { seed, since } if env.now - *since > WRONG_CLUSTER_TIMEOUT => match env.cluster_config {
                Some(_) => format!(
                    "this data folder is from another cluster than the node at {seed}: join a node of its own cluster, or use an empty folder"
                ),
                None => format!(
                    "this node's archive belongs to another cluster than the node at {seed}: give --join and --archive of one cluster"
                ),
            },
            _ => return seeds.iter().for_each(|seed| env.output.send(seed, PeerMessage::Join)),
        };
        env.output.effects.push(Effect::Stop(problem));
    }

    /// Whether an empty disk may become this cluster's.
    pub fn may_join(&self, cluster: ClusterId) -> bool {
        self.archive_owner == Owner::Found(cluster)
    }

    /// The archive has said whose it is, or has failed to. After a failure, the next welcome asks it again.
    pub fn found_owner(&mut self, owner: Option<ClusterId>, env: &mut Env) {
        self.archive_owner = owner.map_or(Owner::Unknown, Owner::Found);
        if owner.is_some() {
            self.poll(env);
        }
    }

    pub fn welcomed(&mut self, from: &Addr, cluster_config: ClusterConfig, hints: &mut Hints, env: &mut Env) {
        if matches!(self.stage, Stage::Done) {
            return;
        }
        if env.cluster_config.is_none() {
            match self.archive_owner {
                Owner::Unknown => {
                    self.archive_owner = Owner::Sought;
                    return env.output.effects.push(Effect::Archive(cluster_config.cluster, ArchiveTask::FindOwner));
                }
                Owner::Sought => return,
                Owner::Found(owner) if owner != cluster_config.cluster => {}
                Owner::Found(_) => {
                    env.cluster_config = Some(cluster_config);
                    env.wal.append(&Record::Format(env.format));
                    env.wal.append(&Record::Joined(cluster_config));
                }
            }
        }
        if env.cluster_config == Some(cluster_config) {
            self.stage = Stage::Done;
            hints.introduce(env);
            hints.meet(from, env);
            hints.pull(from, env);
        } else if matches!(self.stage, Stage::Asking) {
            self.stage = Stage::WrongCluster { seed: from.clone(), since: env.now };
        }
    }
}
