//! What the drill knows of the cluster: what the nodes have said, and what it has done to them. Pure.
//!
//! It serves to aim faults, to time handoffs and to tell when a majority was lost. No answer is judged by it.

use std::{collections::BTreeMap, num::NonZeroU16, sync::Arc, time::Duration};

use check::Time;
use ledger::{GroupId, Handoff, Key, Marker, Prefix};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use wire::{Addr, NodeStatus, Note, ReplicaId, Role, Roster, Stage};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub at: Time,
    pub node: Addr,
    pub fact: Fact,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fact {
    Note(Note),
    Status(Box<NodeStatus>),
    Ails(Ailment),
    Heals(Ailment),
}

/// What a fault does to one node. A node may have several, even equal ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ailment {
    Down(Loss),
    Paused,
    /// It is stopped for a part of every 100 ms. That excuses no stall.
    Stuttering,
    /// It loses packets to and from other nodes. That excuses no stall.
    Lossy {
        percent: u8,
    },
    /// What it sends to these nodes is lost.
    Mute(Vec<Addr>),
    /// What these nodes send to it is lost.
    Deaf(Vec<Addr>),
    /// Its answers to clients are lost, and unless `one_way` their requests too.
    Unreachable {
        one_way: bool,
    },
    WithoutArchive,
    Lagging,
    Slow(Duration),
    Skewed {
        ms: i64,
    },
}

/// What a node loses by going down.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Loss {
    Nothing,
    Witness,
    Disk,
}

#[derive(Clone, Debug, Default)]
pub struct Picture {
    pub nodes: BTreeMap<Addr, Node>,
    pub groups: BTreeMap<GroupId, Group>,
    /// They tile the key space: a moving range counts as the giver's until it is activated.
    pub shards: BTreeMap<Prefix, GroupId>,
    /// In the order in which they were heard of.
    pub handoffs: Vec<Progress>,
    first_markers: Vec<Marker>,
}

#[derive(Clone, Debug, Default)]
pub struct Node {
    pub name: Option<Arc<str>>,
    pub zone: Option<NonZeroU16>,
    pub ailments: Vec<Ailment>,
    /// The latest of its present run.
    pub status: Option<NodeStatus>,
    /// It went down, and has not answered since.
    pub is_absent: bool,
    pub has_lost_a_disk: bool,
    /// Once it has been rebooted: the replicas that have been vouched for since.
    pub vouched: Option<FxHashSet<ReplicaId>>,
}

#[derive(Clone, Debug, Default)]
pub struct Group {
    pub roster: Roster,
    /// The latest term that had a leader, and its node.
    pub leader: Option<(u64, Addr)>,
    pub accounts: u64,
    pub ops: u32,
}

#[derive(Clone, Debug)]
pub struct Progress {
    pub handoff: Handoff,
    /// When each stage was first reached. Never empty.
    pub stages: BTreeMap<Stage, Time>,
    /// About how many move.
    pub accounts: u64,
}

impl Progress {
    pub fn stage(&self) -> Stage {
        *self.stages.keys().next_back().expect("it was heard of at some stage")
    }

    pub fn begun(&self) -> Time {
        *self.stages.values().min().expect("it was heard of at some stage")
    }

    pub fn at(&self, stage: Stage) -> Option<Time> {
        self.stages.get(&stage).copied()
    }

    /// When it was activated or aborted.
    pub fn ended(&self) -> Option<Time> {
        self.at(Stage::Activated).or(self.at(Stage::Aborted))
    }
}

impl Node {
    pub fn is_down(&self) -> bool {
        self.ailments.iter().any(|ailment| matches!(ailment, Ailment::Down(_)))
    }

    pub fn is_awake(&self) -> bool {
        !self.is_absent && !self.ailments.contains(&Ailment::Paused)
    }
}

impl Picture {
    /// Of a cluster in which no handoff is under way.
    pub fn new(nodes: &[Addr], markers: &[Marker]) -> Picture {
        Picture {
            nodes: nodes.iter().map(|node| (node.clone(), Node::default())).collect(),
            shards: markers.iter().map(|marker| (marker.prefix, marker.group)).collect(),
            first_markers: markers.to_vec(),
            ..Picture::default()
        }
    }

    pub fn observe(&mut self, Entry { at, node: addr, fact }: &Entry) {
        let node = self.nodes.entry(addr.clone()).or_default();
        match fact {
            Fact::Ails(ailment) => {
                node.ailments.push(ailment.clone());
                if let Ailment::Down(loss) = ailment {
                    (node.is_absent, node.status) = (true, None);
                    node.has_lost_a_disk |= *loss == Loss::Disk;
                    node.vouched = (*loss == Loss::Witness).then(FxHashSet::default).or(node.vouched.take());
                }
            }
            Fact::Heals(ailment) => {
                if let Some(index) = node.ailments.iter().position(|other| other == ailment) {
                    node.ailments.remove(index);
                }
            }
            // Last words may arrive after a kill. They tell of the groups, but not of the node's next run.
            Fact::Status(_) if node.is_down() => {}
            Fact::Status(status) => {
                (node.is_absent, node.name) = (false, Some(status.name.clone()));
                node.status = Some((**status).clone());
                if let Some(vouched) = &mut node.vouched {
                    vouched.extend(status.replicas.iter().filter(|it| it.vouched).map(|it| it.replica));
                }
                self.read_status(*at, addr, status);
            }
            Fact::Note(Note::Vouched { replica, .. }) if !node.is_down() => {
                node.vouched.iter_mut().for_each(|vouched| vouched.extend([*replica]));
            }
            Fact::Note(Note::Handoff { handoff, stage }) => self.reach(*at, *handoff, *stage),
            Fact::Note(Note::Roster { group, roster }) => self.learn_roster(*group, roster),
            Fact::Note(Note::Leads { group, marker, term, .. }) => {
                self.learn_leader(*group, *term, addr);
                marker.iter().for_each(|marker| self.learn_marker(*at, *marker));
            }
            Fact::Note(_) => {}
        }
    }

    pub fn owner(&self, key: Key) -> Option<(Prefix, GroupId)> {
        self.shards.iter().map(|(prefix, group)| (*prefix, *group)).find(|(prefix, _)| prefix.contains(key))
    }

    /// Those neither activated nor aborted.
    pub fn open_handoffs(&self) -> impl Iterator<Item = &Progress> {
        self.handoffs.iter().filter(|progress| progress.ended().is_none())
    }

    fn read_status(&mut self, at: Time, node: &Addr, status: &NodeStatus) {
        for replica in &status.replicas {
            self.learn_roster(replica.group, &replica.roster);
            if replica.role != Role::Leader {
                continue;
            }
            if let Some(group) = self.learn_leader(replica.group, replica.term, node) {
                (group.accounts, group.ops) = (replica.accounts, replica.ops);
            }
            replica.marker.iter().for_each(|marker| self.learn_marker(at, *marker));
            // A receiver cannot tell how far the giver has come.
            let giving = replica.handoff.filter(|(handoff, _)| handoff.giver.group == replica.group);
            giving.into_iter().for_each(|(handoff, stage)| self.reach(at, handoff, stage));
        }
    }

    fn learn_roster(&mut self, group: GroupId, roster: &Roster) {
        let known = &mut self.groups.entry(group).or_default().roster;
        if roster.version > known.version || known.voters.is_empty() {
            *known = roster.clone();
        }
    }

    /// Gives the group, unless the term is out of date.
    fn learn_leader(&mut self, group: GroupId, term: u64, node: &Addr) -> Option<&mut Group> {
        let group = self.groups.entry(group).or_default();
        group.leader.as_ref().is_none_or(|(known, _)| *known <= term).then(|| {
            group.leader = Some((term, node.clone()));
            group
        })
    }

    /// A killed node may take a note with it, but a later marker still shows how its handoff ended.
    fn learn_marker(&mut self, at: Time, marker: Marker) {
        let ended: Vec<_> = self.open_handoffs().map(|it| it.handoff).filter(|it| it.is_ended_by(marker)).collect();
        for handoff in ended {
            self.reach(
                at,
                handoff,
                if marker.group == handoff.giver.group { Stage::Aborted } else { Stage::Activated },
            );
        }
    }

    fn reach(&mut self, at: Time, handoff: Handoff, stage: Stage) {
        let index = match self.handoffs.iter().rposition(|known| known.handoff == handoff) {
            Some(index) => index,
            None if self.first_markers.iter().any(|marker| handoff.is_ended_by(*marker)) => return,
            None => {
                self.learn_marker(at, handoff.giver);
                let held = self.groups.get(&handoff.giver.group).map_or(0, |group| group.accounts);
                let accounts = if handoff.is_split() { held / 2 } else { held };
                self.handoffs.push(Progress { handoff, stages: BTreeMap::new(), accounts });
                self.handoffs.len() - 1
            }
        };
        let stages = &mut self.handoffs[index].stages;
        let is_news = !stages.contains_key(&stage);
        stages.entry(stage).and_modify(|first| *first = at.min(*first)).or_insert(at);
        match stage {
            Stage::Activated if is_news => self.hand_over(handoff),
            Stage::Released if !stages.contains_key(&Stage::Activated) => self.reach(at, handoff, Stage::Activated),
            _ => {}
        }
    }

    fn hand_over(&mut self, handoff: Handoff) {
        let moving = handoff.moving();
        let (Some(whole), Some(staying)) = (moving.parent(), moving.sibling()) else { return };
        self.shards.retain(|prefix, _| !prefix.overlaps(whole));
        if handoff.is_split() {
            self.shards.extend([(staying, handoff.giver.group), (moving, handoff.receiving_group())]);
        } else {
            self.shards.insert(whole, handoff.receiving_group());
        }
    }
}
