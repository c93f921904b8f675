//! A node's replicas, by id and by group. Every request looks its group up, and one node may hold a thousand.

mod creation;
mod gc;
mod head_starts;
pub(crate) mod overruling;
pub(crate) mod refounding;
mod reservations;
mod trust;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
};

use ledger::GroupId;
use wire::ReplicaId;

use super::{Replica, loan::Appliers};
use crate::{
    consensus::Consensus,
    context::Context,
    flow::budget::Job,
    group::{Group, Groups},
    leader::Leader,
    membership::posts::Posts,
};

#[derive(Default)]
pub(crate) struct Replicas {
    by_id: BTreeMap<ReplicaId, Replica>,
    by_group: BTreeSet<(GroupId, ReplicaId)>,
    /// Its work as a scribe of other groups.
    pub posts: Posts,
    pub appliers: Option<Box<dyn Appliers>>,
    /// Replicas that this node has deleted. A late `Create` must not bring one back without the votes and entries that
    /// it had.
    tombstones: BTreeSet<ReplicaId>,
    /// Frees what discards and ended replicas have left.
    sweeping: Job,
    head_starts: Job,
    /// Whether any replica was at work on one in the last turn.
    pub has_head_starts: bool,
    /// Whether there has been a turn since the entries that replicas put off were last applied.
    may_have_put_off: bool,
}

impl Replicas {
    pub fn new(replicas: impl Iterator<Item = Replica>, tombstones: BTreeSet<ReplicaId>, posts: Posts) -> Replicas {
        let mut set = Replicas { tombstones, posts, ..Replicas::default() };
        replicas.for_each(|replica| set.insert(replica));
        Vec::from_iter(set.keys().copied()).into_iter().for_each(|id| set.recognize_heir(id));
        set
    }

    pub fn tombstones(&self) -> impl Iterator<Item = ReplicaId> {
        self.tombstones.iter().copied()
    }

    fn insert(&mut self, replica: Replica) {
        let id = replica.group.consensus.id();
        self.by_group.insert((replica.group.id, id));
        self.by_id.insert(id, replica);
    }

    fn remove(&mut self, id: ReplicaId) -> Option<Replica> {
        self.by_id.remove(&id).inspect(|replica| _ = self.by_group.remove(&(replica.group.id, id)))
    }

    pub fn get_mut(&mut self, id: &ReplicaId) -> Option<&mut Replica> {
        self.by_id.get_mut(id)
    }

    pub fn values_mut(&mut self) -> impl ExactSizeIterator<Item = &mut Replica> {
        self.by_id.values_mut()
    }

    /// Call it before any replica is removed or restated.
    fn take_in_what_was_set_aside(&mut self, cx: &mut Context) {
        for former in Vec::from_iter(self.values_mut().filter_map(|replica| replica.set_aside.take())) {
            self.insert(Replica::start(*former, cx));
        }
    }

    /// Gives each replica its turn. A follower's entries are [lent](super::loan) if this thread has others to apply meanwhile.
    pub fn advance(&mut self, cx: &mut Context) {
        self.take_in_what_was_set_aside(cx);
        self.may_have_put_off = true;
        let mut behind = self.values().filter(|it| it.group.applied.index < it.group.consensus.applicable()).count();
        let Some(appliers) = self.appliers.as_mut().filter(|_| behind > 1) else {
            return self.values_mut().for_each(|replica| replica.advance(cx));
        };
        let mut lent = 0;
        for follower in self.by_id.values_mut().filter(|replica| replica.leader.is_none()) {
            let committed = follower.take_committed(cx);
            behind = behind.saturating_sub(usize::from(!committed.is_empty()));
            if behind > 0
                && appliers.wants(committed.iter().map(|entry| entry.data.len()).sum())
                && !committed.iter().any(|entry| entry.changes_roster)
            {
                appliers.lend(follower.lend(committed, &cx.env));
                lent += 1;
            } else {
                follower.apply_or_put_off(committed, cx);
                follower.act(cx);
            }
        }
        self.by_id.values_mut().filter(|replica| replica.leader.is_some()).for_each(|leader| leader.advance(cx));
        for _ in 0..lent {
            let loan = appliers.take_back();
            let follower = self.by_id.get_mut(&loan.replica).expect("a replica was removed while its shard was lent");
            follower.take_back(*loan, cx);
            follower.act(cx);
        }
    }

    pub fn apply_put_off(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.may_have_put_off) {
            cx.env.profiler.resume();
            self.values_mut().for_each(|replica| replica.apply_put_off(cx));
        }
    }

    /// There are two only while one replaces the other.
    pub fn all_of(&self, group: GroupId) -> impl Iterator<Item = &Replica> {
        self.by_group.range((group, ReplicaId(0))..=(group, ReplicaId(u64::MAX))).map(|(_, id)| &self.by_id[id])
    }

    /// The other replicas of the same group on this node. There is one only while a replica replaces another.
    pub fn twins(&self, of: &Replica) -> impl Iterator<Item = &Consensus> {
        let id = of.group.consensus.id();
        self.all_of(of.group.id).map(|replica| &replica.group.consensus).filter(move |it| it.id() != id)
    }

    /// If there are two, the one that leads or knows a leader is chosen.
    pub fn of(&self, group: GroupId) -> Option<&Replica> {
        self.all_of(group).max_by_key(|replica| (replica.leader.is_some(), replica.group.consensus.leader().is_some()))
    }

    /// The node must lead this group.
    pub fn leading(&mut self, group: GroupId) -> (&mut Leader, &mut Group) {
        let Some(Replica { leader: Some(leader), group, .. }) = self.leader_mut(group) else {
            unreachable!("a request was handed to a group that this node does not lead")
        };
        (leader, group)
    }

    pub fn leader_mut(&mut self, group: GroupId) -> Option<&mut Replica> {
        let id = self.all_of(group).find(|replica| replica.leader.is_some())?.group.consensus.id();
        self.get_mut(&id)
    }
}

impl Groups for Replicas {
    fn all(&self) -> impl Iterator<Item = &Group> {
        self.values().map(|replica| &replica.group)
    }

    fn of_replica(&self, id: ReplicaId) -> Option<&Group> {
        self.get(&id).map(|replica| &replica.group)
    }

    fn with_lead(&self, leads: bool) -> impl Iterator<Item = &Group> {
        self.values().filter(move |replica| replica.leader.is_some() == leads).map(|replica| &replica.group)
    }
}

impl Deref for Replicas {
    type Target = BTreeMap<ReplicaId, Replica>;

    fn deref(&self) -> &Self::Target {
        &self.by_id
    }
}
