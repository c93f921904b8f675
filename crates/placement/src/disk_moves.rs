//! Chooses where a replica goes from a node that is short of disk. Until it has left, its shard can neither split nor merge.

use std::{collections::BTreeMap, time::Duration};

use wire::{Addr, Condition, NodeCapacity};

use crate::{
    Need, View,
    params::{DISK_MOVE_PAUSES, OWN_DISK_MOVE_PAUSE},
};

/// A group's moves off nodes that were short of disk. A node says that it is fit once it holds less, so only these show that it has
/// no room for this shard.
#[derive(Clone, Debug, Default)]
pub(crate) struct DiskMoves {
    /// How many of them each node has been the source or the target of.
    counts: BTreeMap<Addr, usize>,
    /// How many of the group's copies have failed on each node, as they do on a disk that has no room for them.
    failures: BTreeMap<Addr, usize>,
    /// Until when each source, and each such node, is passed over by the moves that can wait.
    shunned: BTreeMap<Addr, Duration>,
    /// When the last of them began, or else when this leader first looked for a move.
    last: Option<Duration>,
}

impl DiskMoves {
    pub fn note_look(&mut self, now: Duration) {
        self.last.get_or_insert(now);
    }

    pub fn note(&mut self, from: &Addr, to: &Addr, now: Duration) {
        [from, to].into_iter().for_each(|node| *self.counts.entry(node.clone()).or_default() += 1);
        // It has shown that it lacks the room, which counts as one more try.
        self.shunned.insert(from.clone(), now + pause_after(self.count(from) + 1));
        self.last = Some(now);
    }

    pub fn note_failed_copy(&mut self, node: Addr, now: Duration) {
        let failures = self.failures.entry(node.clone()).or_default();
        *failures += 1;
        let until = self.shunned.entry(node).or_default();
        *until = (now + pause_after(*failures)).max(*until);
    }

    pub fn shuns(&self, node: &Addr, now: Duration) -> bool {
        self.shunned.get(node).is_some_and(|&until| now < until)
    }

    fn count(&self, node: &Addr) -> usize {
        self.counts.get(node).copied().unwrap_or(0)
    }

    /// A sound node that has been tried least. It may be strained, since only a split may relieve that.
    /// If there is none, a slow one is better than a full disk, as in a repair.
    /// Each further try waits longer, so that full disks do not pass a shard around.
    ///
    /// The leader's own move ends its term, and these counts with it. So that waits until the other moves have come to rest, and then
    /// takes only a node that has not been tried, or outwaits the pause of any other.
    pub fn target(&self, from: &Addr, need: &Need, mut others: Vec<NodeCapacity>, view: &View) -> Option<NodeCapacity> {
        let is_sound = |node: &NodeCapacity| matches!(node.condition, Condition::Fit | Condition::Strained);
        others.retain(|node| (is_sound(node) || node.condition == Condition::Slow) && need.allows(node));
        if others.iter().any(is_sound) {
            others.retain(is_sound);
        }
        let least = others.iter().map(|node| self.count(&node.addr)).min()?;
        others.retain(|node| self.count(&node.addr) == least);
        let pause = match least {
            _ if from != view.addr => pause_after(least),
            0 => OWN_DISK_MOVE_PAUSE,
            _ => OWN_DISK_MOVE_PAUSE + 2 * pause_after(least),
        };
        need.choose(&others).cloned().filter(|_| view.now >= self.last.unwrap_or(view.now) + pause)
    }
}

fn pause_after(tries: usize) -> Duration {
    DISK_MOVE_PAUSES[tries.min(DISK_MOVE_PAUSES.len() - 1)]
}
