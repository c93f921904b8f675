//! The operator's `trust`, and the return of a disk that it has given up.

use std::time::Duration;

use client::{Ask, Revival};
use ledger::Prefix;
use wire::{Member, NodeStatus, ReplicaStatus, Trust};

use super::{Party, World};
use crate::Failure;

impl World {
    fn statuses(&self) -> Vec<NodeStatus> {
        self.hosts.iter().flat_map(|host| &host.process).map(|it| it.node.status()).collect()
    }

    /// Tells one node to trust its replicas, even those that the command would leave alone. It gives up the disks that the
    /// command would.
    pub fn trust(&self, node: usize, prefix: Prefix, broken_logs: bool) -> Ask {
        let (addr, revivals) = (Party::Node(node).addr(), Revival::all(&self.statuses(), prefix, broken_logs));
        let lost = revivals.into_iter().filter(|it| it.nodes.contains(&addr)).flat_map(|it| it.trust.lost).collect();
        Ask::TrustWithout(addr, Box::new(Trust { prefix, broken_logs, lost }))
    }

    /// The first step of `trust --without-archive --lost`, for each voter that this node's waiting leaders miss. Unlike the command,
    /// it also gives up a disk whose node still runs.
    pub fn give_up_absentees(&mut self, node: usize) -> Result<(), Failure> {
        let census = self.census();
        // A winner that is withheld misses every voter, even one that follows it.
        let is_missed = |voter: &Member, leader: &ReplicaStatus| {
            let follows = census.iter().any(|(_, it)| (it.replica, it.term) == (voter.replica, leader.term));
            let is_own = census.iter().any(|(at, it)| (*at, it.replica) == (node, leader.replica));
            is_own && leader.missing.contains(&voter.replica) && (leader.missing.len() == 1 || !follows)
        };
        for Revival { trust, nodes, missing } in Revival::without_archive(&self.statuses(), Prefix::ROOT, is_missed) {
            for addr in nodes.into_iter().filter(|addr| missing.iter().all(|it| it.addr != *addr)) {
                let call = self.ask(0, Ask::TrustWithout(addr, trust.clone().into()))?;
                let deadline = self.now() + Duration::from_secs(1);
                while self.calls()[call].is_open() && self.step(deadline)? {}
            }
        }
        Ok(())
    }

    /// From now on the node stays down once it has stopped on a disk that was given up. Otherwise its operator takes the disk
    /// back at once, since the bound on harm does not count it, and another shard may need it.
    pub fn keep_lost_disk(&mut self, node: usize) {
        self.hosts[node].keeps_lost_disk = true;
    }

    pub(super) fn stop_on_lost_disk(&mut self, node: usize) -> Result<(), Failure> {
        self.trace(|| format!("n{node} stops: its disk was given up"));
        let disk = self.hosts[node].process.as_ref().map(|process| process.node.status().disk);
        self.crash(node, false, None);
        let host = &mut self.hosts[node];
        if host.keeps_lost_disk {
            host.has_failed = true;
            return Ok(());
        }
        host.takes_back = disk;
        self.start(node)
    }
}
