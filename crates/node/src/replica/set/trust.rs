//! The operator's last resort for a group that can elect nobody: to vouch for a disk on the operator's own word.
//!
//! Little here can check that the operator is right, so as few replicas as possible are trusted. A group that has a
//! leader replaces its unvouched replicas instead, and none of those is trusted. Nor is one that the other voters or the newest log
//! mark have shown to be an old copy. One whose log ended in a broken record may have lost a payment that it acknowledged, which the operator
//! cannot know, so it is trusted only on the further word that such a loss is accepted.
//!
//! An old copy may lie beside its own replacement, and the operator cannot name one without the other. So a replica is
//! passed over once a later roster shows that it no longer votes. The node may have lost power before it learned of that
//! roster, so it asks the group's other nodes. Their answers can only keep a replica from being trusted.
//!
//! A winner that waits for a member of a crew needs no vouching, but only the word that this member is lost: with its disk, or from a
//! disk that has gone back to a copy from before it. A leader that is to be overruled while a voter is away needs that word too.

use std::collections::BTreeSet;

use ledger::Prefix;
use routing::Target;
use wire::{AdminOp, Answer, DiskId, LogMark, Member, Op, ReplicaId, Roster, Trust};

use super::Replicas;
use crate::{
    ArchiveTask, Office,
    cluster::lost_disks::LostDisks,
    consensus::Consensus,
    context::{Context, Network, RPC_TIMEOUT, RpcTag},
    env::Env,
    replica::{Replica, timeouts::SELF_CHECK_INTERVAL},
};

impl Replica {
    /// Looks for evidence against its own disk before an operator is asked for a word on it. That is while it lacks a voter.
    pub(in crate::replica) fn check_itself_if_stranded(&mut self, cx: &mut Context) {
        let (consensus, env) = (&self.group.consensus, &mut cx.env);
        let is_silent = |voter: &Member| consensus.silence(voter.replica, env) > SELF_CHECK_INTERVAL;
        if consensus.is_stranded(env)
            && self.next_self_check.is_some_and(|due| env.now >= due)
            && consensus.roster().voters.iter().any(is_silent)
            && !cx.archive.is_failing()
        {
            self.next_self_check = Some(env.now + SELF_CHECK_INTERVAL);
            let office = Office { group: self.group.id, leader: consensus.id(), term: consensus.term() };
            env.use_archive(ArchiveTask::ReadLogMark(office));
        }
    }

    /// Takes any reading of the newest log mark that this replica has asked for.
    pub fn check_itself_against(&mut self, newest: Option<&LogMark>, env: &mut Env) {
        self.next_self_check = None;
        newest.iter().for_each(|mark| self.group.consensus.hear_of_crews(&mark.crews, env));
    }

    /// Lets it do without the members of a crew that it waits for, if each is on one of the `lost` disks or has vanished from its own.
    /// Returns whether it did.
    fn stop_waiting(&mut self, lost: &[DiskId], env: &Env) -> bool {
        let (awaited, consensus) = (self.stand_in.awaited_crew(&self.group, env), &mut self.group.consensus);
        if !self.is_demoted_elsewhere {
            consensus.hear_of_lost_disks(lost);
        }
        let has_disk = |it: &ReplicaId| consensus.roster().member(*it).is_none_or(|it| !lost.contains(&it.disk));
        let others = Vec::from_iter(awaited.iter().copied().filter(has_disk));
        let is_freed =
            !awaited.is_empty() && consensus.is_vouched() && others.iter().all(|&it| consensus.has_vanished(it));
        others.into_iter().filter(|_| is_freed).for_each(|it| consensus.excuse(it));
        is_freed
    }

    /// Whether it leads and waits for the archive, and an overruling would help only once one of these disks is given up.
    fn needs_given_up(&self, lost: &[DiskId], cx: &Context) -> bool {
        let consensus = &self.group.consensus;
        consensus.leads() && self.awaits_archive(cx) && consensus.kept_voters().any(|it| lost.contains(&it.disk))
    }
}

impl Replicas {
    /// Vouches for the stranded replicas that are meant, and frees the leaders that wait for a voter on a lost disk. Says how many of
    /// both there were.
    pub fn trust(&mut self, trust: &Trust, lost_disks: &mut LostDisks, cx: &mut Context) -> u32 {
        let trusted = self.trustable(trust.prefix, trust.broken_logs, &cx.env);
        let meant = self.values_mut().filter(|it| trust.prefix.contains(it.group.shard.anchor().0));
        let is_freed = |it: &mut Replica| it.needs_given_up(&trust.lost, cx) | it.stop_waiting(&trust.lost, &cx.env);
        let count = trusted.len() + meant.map(is_freed).map(usize::from).sum::<usize>();
        if count > 0 {
            // Writes are synced in order, so this is durable before any vote that the replicas give.
            trust.lost.iter().for_each(|&disk| lost_disks.give_up(disk, &mut cx.env));
            self.values_mut().for_each(|it| it.group.consensus.note_given_up(|disk| lost_disks.includes(disk)));
        }
        for id in &trusted {
            self.get_mut(id).expect("a replica vanished while it was being looked at").group.consensus.vouch();
        }
        count as u32
    }

    fn trustable(&self, prefix: Prefix, broken_logs: bool, env: &Env) -> Vec<ReplicaId> {
        let needs_trust = |it: &Replica| {
            prefix.contains(it.group.shard.anchor().0)
                && it.group.consensus.is_stranded(env)
                && !it.group.consensus.is_old_copy()
                && (broken_logs || !it.group.consensus.has_broken_log())
                && it.group.consensus.roster().member(it.group.consensus.id()).is_some()
                && !self.is_demoted(it)
        };
        self.iter().filter(|(_, it)| needs_trust(it)).map(|(id, _)| *id).collect()
    }

    /// Whether another replica of the same group has a later roster in which this one does not vote. This one may be the
    /// very stale copy that was being replaced.
    pub fn is_demoted(&self, replica: &Replica) -> bool {
        replica.is_demoted_elsewhere || self.twins(replica).any(|twin| demotes(twin.roster(), &replica.group.consensus))
    }

    /// Asks for the status of the other voters' nodes, wherever `trust` would take two replicas of one group.
    pub fn ask_about_twins(&self, net: &mut Network) {
        let waits = |it: &&Replica| it.group.consensus.is_stranded(net.env) && !self.is_demoted(it);
        let has_twin = |it: &&Replica| self.all_of(it.group.id).filter(waits).count() > 1;
        let twins = self.values().filter(waits).filter(has_twin);
        let nodes = twins.flat_map(|it| &it.group.consensus.roster().voters).map(|voter| voter.addr.clone());
        let nodes = BTreeSet::from_iter(nodes);
        for node in nodes.into_iter().filter(|node| *node != net.env.config.addr) {
            let (now, routes) = (net.env.now, net.hints.routes());
            net.calls.start(
                now,
                routes,
                Op::Admin(AdminOp::Status),
                Target::Node(node),
                now + RPC_TIMEOUT,
                RpcTag::Twins,
            );
        }
    }

    /// A roster that any replica has applied was committed. It says nothing against a learner, which may be promoted later.
    pub fn heard_about_twins(&mut self, answer: Answer, env: &Env) {
        let Answer::Status(status) = answer else { return };
        let is_shown = |replica: &Replica| {
            let own = &replica.group.consensus;
            own.is_stranded(env)
                && self.twins(replica).next().is_some()
                && own.roster().voters.iter().any(|voter| voter.replica == own.id())
                && status.replicas.iter().any(|it| it.group == replica.group.id && demotes(&it.roster, own))
        };
        let demoted = Vec::from_iter(self.iter().filter(|(_, it)| is_shown(it)).map(|(id, _)| *id));
        for id in &demoted {
            self.get_mut(id).expect("a replica vanished while it was being looked at").is_demoted_elsewhere = true;
        }
    }
}

fn demotes(roster: &Roster, replica: &Consensus) -> bool {
    roster.version > replica.roster().version && roster.voters.iter().all(|voter| voter.replica != replica.id())
}
