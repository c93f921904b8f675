//! The operator's last resort for a group that can elect nobody: to vouch for a disk on the operator's own word.
//!
//! Little here can check that the operator is right, so as few replicas as possible are trusted. A group that has a
//! leader replaces its unvouched replicas instead, and none of those is trusted. Nor is one that the other voters have shown to
//! be an old copy. One whose log ended in a broken record may have lost a payment that it acknowledged, which the operator
//! cannot know, so it is trusted only on the further word that such a loss is accepted.
//!
//! An old copy may lie beside its own replacement, and the operator cannot name one without the other. So a replica is
//! passed over once a later roster shows that it no longer votes. The node may have lost power before it learned of that
//! roster, so it asks the group's other nodes. Their answers can only keep a replica from being trusted.

use std::collections::BTreeSet;

use ledger::Prefix;
use routing::Target;
use wire::{AdminOp, Answer, Op, ReplicaId, Roster, Trust};

use crate::{
    Node,
    consensus::Consensus,
    context::{RPC_TIMEOUT, RpcTag},
    env::wal::Caveat,
    replica::Replica,
};

pub(super) const NEEDS_SECRET: &str = "no token can run `trust`, since old folders may lack its revocation; put the nodes' \
                                       secret, from `node/secret` in the credentials, in PENNYRAIL_TOKEN";
const NEEDS_NAMES: &str =
    "`trust` must name the disks that it gives up; run this node's version of `pennyrail trust --lost`";

impl Node {
    /// Vouches for the stranded replicas that are meant, and says how many there were.
    pub(crate) fn trust(&mut self, trust: &Trust) -> u32 {
        let trusted = self.trustable(trust.prefix, trust.broken_logs);
        if !trusted.is_empty() {
            // Writes are synced in order, so this is durable before any vote that the replicas give.
            trust.lost.iter().for_each(|&disk| self.lost_disks.give_up(disk, &mut self.cx.env));
        }
        for id in &trusted {
            self.replicas.get_mut(id).expect("a replica vanished while it was being looked at").group.consensus.vouch();
        }
        trusted.len() as u32
    }

    pub(crate) fn refuse_trust_without_names(&self, prefix: Prefix) -> Answer {
        if self.trustable(prefix, true).is_empty() { Answer::Trusted(0) } else { Answer::Conflict(NEEDS_NAMES.into()) }
    }

    fn trustable(&self, prefix: Prefix, broken_logs: bool) -> Vec<ReplicaId> {
        let needs_trust = |it: &Replica| {
            prefix.contains(it.group.shard.anchor().0)
                && it.group.consensus.is_stranded(&self.cx.env)
                && !it.group.consensus.is_old_copy()
                && (broken_logs || !it.group.consensus.has_broken_log())
                && it.group.consensus.roster().member(it.group.consensus.id()).is_some()
                && !self.is_demoted(it)
        };
        self.replicas.iter().filter(|(_, it)| needs_trust(it)).map(|(id, _)| *id).collect()
    }

    /// Lets the leaders under `prefix` that wait for the archive serve without it, and says how many there were.
    pub(crate) fn trust_without_archive(&mut self, prefix: Prefix) -> u32 {
        let led = self.replicas.values_mut().filter(|it| it.leader.is_some()).map(|it| &mut it.group);
        let waiting = led.filter(|it| it.consensus.is_in_doubt() && !it.shard.is_outdated());
        let mut count = 0;
        for group in waiting.filter(|it| prefix.contains(it.shard.anchor().0)) {
            group.consensus.settle_doubt(Caveat::Overruled, &mut self.cx.env);
            count += 1;
        }
        count
    }

    /// Whether another replica of the same group has a later roster in which this one does not vote. This one may be the
    /// very stale copy that was being replaced.
    pub(super) fn is_demoted(&self, replica: &Replica) -> bool {
        replica.is_demoted_elsewhere || self.twins(replica).any(|twin| demotes(twin.roster(), &replica.group.consensus))
    }

    /// Asks for the status of the other voters' nodes, wherever `trust` would take two replicas of one group.
    pub(crate) fn ask_about_twins(&mut self) {
        let waits = |it: &&Replica| it.group.consensus.is_stranded(&self.cx.env) && !self.is_demoted(it);
        let has_twin = |it: &&Replica| self.replicas.all_of(it.group.id).filter(waits).count() > 1;
        let twins = self.replicas.values().filter(waits).filter(has_twin);
        let nodes = twins.flat_map(|it| &it.group.consensus.roster().voters).map(|voter| voter.addr.clone());
        let nodes = BTreeSet::from_iter(nodes);
        let cx = &mut self.cx;
        for node in nodes.into_iter().filter(|node| *node != cx.env.config.addr) {
            let (now, routes) = (cx.env.now, cx.hints.routes());
            cx.calls.start(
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
    pub(crate) fn heard_about_twins(&mut self, answer: Answer) {
        let Answer::Status(status) = answer else { return };
        let is_shown = |replica: &Replica| {
            let own = &replica.group.consensus;
            own.is_stranded(&self.cx.env)
                && self.twins(replica).next().is_some()
                && own.roster().voters.iter().any(|voter| voter.replica == own.id())
                && status.replicas.iter().any(|it| it.group == replica.group.id && demotes(&it.roster, own))
        };
        let demoted = Vec::from_iter(self.replicas.iter().filter(|(_, it)| is_shown(it)).map(|(id, _)| *id));
        for id in &demoted {
            self.replicas.get_mut(id).expect("a replica vanished while it was being looked at").is_demoted_elsewhere =
                true;
        }
    }
}

fn demotes(roster: &Roster, replica: &Consensus) -> bool {
    roster.version > replica.roster().version && roster.voters.iter().all(|voter| voter.replica != replica.id())
}

/// A power cut can leave two replicas with one anchor on a node. Random runs reach that once in about 100,000 seeds, and
/// a seed takes another course whenever the code changes, so each case is staged here.
#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ledger::{Epoch, GroupId, Handoff, Key, Marker, Receiver};
    use wire::{Birth, Boot, ClusterConfig, ClusterId, Create, Member, RaftEntry, ReplicaId, Roster};

    use super::*;
    use crate::{
        Recovery,
        env::wal::{HardState, Record, encode},
        testing,
    };

    const EVERYTHING: Trust = Trust { prefix: Prefix::ROOT, broken_logs: true, lost: Vec::new() };

    /// In an earlier boot, so that it starts unvouched.
    fn member(replica: u64) -> Member {
        let name = format!("n{replica}");
        let (addr, machine) = (name.as_str().into(), name.as_str().into());
        let (replica, disk) = (ReplicaId(replica), testing::IDENTITY.disk);
        Member { replica, name: name.into(), addr, machine, disk, boot: Boot(1) }
    }

    fn roster(version: u64, voters: [u64; 3], learner: Option<u64>) -> Roster {
        Roster { version, learners: Vec::from_iter(learner.map(member)), ..Roster::of(voters.map(member).into()) }
    }

    /// The replica is the roster's first voter. A group is born in the epoch with its own number.
    fn replica(group: u64, roster: Roster) -> Create {
        let giver = Marker { prefix: Prefix::ROOT, epoch: Epoch(group - 1), group: GroupId(0) };
        let birth = Birth::Split(Handoff { giver, receiver: Receiver::New(GroupId(group)) });
        Create { member: roster.voters[0].clone(), group: GroupId(group), roster, birth }
    }

    fn start(log: impl IntoIterator<Item = Record>) -> Node {
        let mut recovery = Recovery::default();
        let joined = Record::Joined(ClusterConfig::new(ClusterId(1), 3, 1));
        [joined].into_iter().chain(log).for_each(|record| recovery.replay(&encode(&record)).unwrap());
        testing::start(testing::config("n"), recovery).unwrap()
    }

    /// The replicas that are left on a node with no leader in sight, and whether `trust` has vouched for each.
    fn after_trust(replicas: [Create; 2]) -> Vec<(u64, bool)> {
        let mut node = start(replicas.into_iter().flat_map(|create| {
            let (replica, hard_state) = (create.member.replica, HardState { term: 2, vote: 0, commit: 0 });
            let entries = vec![RaftEntry { term: 2, index: 2, data: Default::default(), changes_roster: false }];
            [Record::Created(create), Record::Appended { replica, hard_state, entries }]
        }));
        let wal = &mut node.cx.env.wal;
        wal.flush(false, &mut Vec::new());
        wal.synced(wal.latest());
        node.cx.env.now += Duration::from_secs(2);
        node.drop_ended_replicas();
        node.trust(&EVERYTHING);
        node.replicas.iter().map(|(id, replica)| (id.0, replica.group.consensus.is_vouched())).collect()
    }

    /// Earlier versions made such replicas for an earlier boot, so a folder may hold one that is no old copy.
    #[test]
    fn a_replica_that_remembers_nothing_is_gone_before_it_can_vote_or_be_trusted() {
        let born = replica(1, roster(1, [1, 2, 3], None));
        for birth in [born.birth, Birth::Blank { anchor: Key(0), epoch: Epoch(1) }] {
            let create = Create { birth, ..born.clone() };
            let mut node = start([Record::Created(create.clone())]);
            assert_eq!(node.status().replicas, []);
            node.create(&"n2".into(), create, 0);
            node.cx.env.now += Duration::from_secs(2);
            assert_eq!(node.trust(&EVERYTHING), 0);
        }
    }

    /// With no leader there is no route on which it could leave.
    #[test]
    fn a_replica_that_has_applied_its_own_removal_is_not_trusted() {
        let listed = roster(1, [2, 3, 4], Some(1));
        let create = Create { member: member(1), ..replica(1, listed) };
        let data = encode(&roster(2, [2, 3, 4], None)).into();
        let entries = vec![RaftEntry { term: 2, index: 2, data, changes_roster: true }];
        let hard_state = HardState { term: 2, vote: 0, commit: 2 };
        let mut node =
            start([Record::Created(create), Record::Appended { replica: ReplicaId(1), hard_state, entries }]);
        node.cx.env.now += Duration::from_secs(2);
        assert_eq!((node.trust(&EVERYTHING), node.status().replicas.len()), (0, 1));
    }

    #[test]
    fn a_demoted_replica_is_not_trusted_with_its_replacement() {
        let replicas = [replica(1, roster(1, [1, 2, 3], None)), replica(1, roster(4, [4, 2, 3], Some(1)))];
        assert_eq!(after_trust(replicas), [(1, false), (4, true)]);
    }

    #[test]
    fn a_removed_replica_leaves_before_its_replacement_is_trusted() {
        let replicas = [replica(1, roster(1, [1, 2, 3], None)), replica(1, roster(5, [4, 2, 3], None))];
        assert_eq!(after_trust(replicas), [(4, true)]);
    }

    #[test]
    fn an_ended_group_leaves_before_a_later_one_with_its_anchor_is_trusted() {
        let replicas = [replica(1, roster(1, [1, 2, 3], None)), replica(2, roster(1, [4, 5, 6], None))];
        assert_eq!(after_trust(replicas), [(4, true)]);
    }
}
