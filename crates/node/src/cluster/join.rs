//! Joins the cluster through the seed nodes.
//!
//! **Invariant:** a disk belongs to one cluster for life. An empty disk takes the `ClusterConfig` of a node that it was
//! told to join, and never founds a cluster. Packets from any other cluster are ignored.

use std::time::Duration;

use wire::{Addr, ClusterConfig, PeerMessage};

use super::gossip::Hints;
use crate::{
    Effect,
    env::{Env, wal::Record},
};

/// After one seed answers from another cluster, the node waits this long for a seed of its own cluster before it stops.
const WRONG_CLUSTER_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) enum Joining {
    /// No seed has answered.
    Asking,
    /// Only this seed has answered, and it belongs to a different cluster than this disk.
    WrongCluster {
        seed: Addr,
        since: Duration,
    },
    Done,
}

impl Joining {
    pub fn poll(&mut self, env: &mut Env) {
        let seeds: Vec<Addr> = env.config.seeds.iter().filter(|seed| **seed != env.config.addr).cloned().collect();
        let problem = match self {
            Joining::Done => return,
            Joining::Asking if seeds.is_empty() && env.cluster_config.is_none() => {
                "this data folder is empty: name a node of the cluster with --join, or found a new cluster with `pennyrail init`".into()
            }
            Joining::WrongCluster { seed, since } if env.now - *since > WRONG_CLUSTER_TIMEOUT => format!(
                "this data folder is from another cluster than the node at {seed}: join a node of its own cluster, or use an empty folder"
            ),
            _ => return seeds.iter().for_each(|seed| env.output.send(seed, PeerMessage::Join)),
        };
        env.output.effects.push(Effect::Stop(problem));
    }

    pub fn welcomed(&mut self, from: &Addr, cluster_config: ClusterConfig, hints: &mut Hints, env: &mut Env) {
        if matches!(self, Joining::Done) {
            return;
        }
        if env.cluster_config.is_none() {
            env.cluster_config = Some(cluster_config);
            env.wal.append(&Record::Format(env.format));
            env.wal.append(&Record::Joined(cluster_config));
        }
        if env.cluster_config == Some(cluster_config) {
            *self = Joining::Done;
            hints.introduce(env);
            hints.meet(from, env);
            hints.pull(from, env);
        } else if matches!(self, Joining::Asking) {
            *self = Joining::WrongCluster { seed: from.clone(), since: env.now };
        }
    }
}
