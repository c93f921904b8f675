//! A node's replicas, by id and by group. Every request looks its group up, and one node may hold a thousand.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
};

use ledger::GroupId;
use wire::ReplicaId;

use super::Replica;
use crate::group::{Group, Groups};

#[derive(Default)]
pub(crate) struct Replicas {
    by_id: BTreeMap<ReplicaId, Replica>,
    by_group: BTreeSet<(GroupId, ReplicaId)>,
}

impl Replicas {
    pub fn insert(&mut self, replica: Replica) {
        let id = replica.group.consensus.id();
        self.by_group.insert((replica.group.id, id));
        self.by_id.insert(id, replica);
    }

    pub fn remove(&mut self, id: ReplicaId) -> Option<Replica> {
        self.by_id.remove(&id).inspect(|replica| _ = self.by_group.remove(&(replica.group.id, id)))
    }

    pub fn get_mut(&mut self, id: &ReplicaId) -> Option<&mut Replica> {
        self.by_id.get_mut(id)
    }

    pub fn values_mut(&mut self) -> impl ExactSizeIterator<Item = &mut Replica> {
        self.by_id.values_mut()
    }

    /// There are two only while one replaces the other.
    pub fn all_of(&self, group: GroupId) -> impl Iterator<Item = &Replica> {
        self.by_group.range((group, ReplicaId(0))..=(group, ReplicaId(u64::MAX))).map(|(_, id)| &self.by_id[id])
    }

    /// If there are two, the one that leads or knows a leader is chosen.
    pub fn of(&self, group: GroupId) -> Option<&Replica> {
        self.all_of(group).max_by_key(|replica| (replica.leader.is_some(), replica.group.consensus.leader().is_some()))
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

impl FromIterator<Replica> for Replicas {
    fn from_iter<I: IntoIterator<Item = Replica>>(replicas: I) -> Replicas {
        let mut set = Replicas::default();
        replicas.into_iter().for_each(|replica| set.insert(replica));
        set
    }
}
