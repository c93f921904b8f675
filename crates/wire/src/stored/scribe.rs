//! What a scribe keeps, and how a group names it. All of it is new in [`Format::V6`](crate::Format::V6).

use serde::{Deserialize, Serialize};
use types::{Epoch, GroupId, Key};

use crate::{Addr, ReplicaId, Tip};

/// How many scribes a group has, if it has any.
pub const SCRIBES: usize = 3;

/// Drawn by a scribe when it takes a [`Post`]. So a node that has lost or deleted one can never answer for it again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PostId(pub u64);

types::extensible! {
    /// A scribe, as its group's log names it.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct Scribe {
        pub addr: Addr,
        pub post: PostId,
    }
}

types::extensible! {
    /// A node's work as a scribe of one group.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Post {
        pub id: PostId,
        pub group: GroupId,
        /// The group's lowest key, and an epoch in which it owned that.
        pub anchor: Key,
        pub epoch: Epoch,
        pub page: Page,
    }
}

types::extensible! {
    /// All that a scribe knows of its group's log.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Page {
        /// It takes no tip from an earlier term than this, nor from another leader of this term.
        pub term: u64,
        pub leader: ReplicaId,
        /// A majority of the voters had synced it.
        pub tip: Tip,
        /// The leader that wrote the tip, and had synced it.
        pub writer: ReplicaId,
    }
}

impl Page {
    /// The page after a leader's dictation. Within one term a tip gives way only to a later one of the same log, which the leader
    /// shows by naming it among the tips that its own comes `after`.
    pub fn take(self, leader: ReplicaId, term: u64, after: &[Tip], tip: Option<Tip>) -> Page {
        if term <= self.term && (term, leader) != (self.term, self.leader) {
            return self;
        }
        let follows = |tip: &Tip| tip.term > self.tip.term || after.contains(&self.tip) && tip.index > self.tip.index;
        match tip.filter(|tip| tip.term == term && follows(tip)) {
            Some(tip) => Page { term, leader, tip, writer: leader },
            None => Page { term, leader, ..self },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: ReplicaId = ReplicaId(1);

    fn tip(term: u64, index: u64, digest: u64) -> Tip {
        Tip { term, index, digest: Some(digest) }
    }

    #[test]
    fn a_tip_gives_way_only_to_its_own_log_or_to_a_later_term() {
        let (first, rival, none) = (tip(2, 5, 1), tip(2, 5, 2), Tip::default());
        let page = Page::default().take(LEADER, 2, &[none], Some(first));
        assert_eq!(page, Page { term: 2, leader: LEADER, tip: first, writer: LEADER });
        assert_eq!(page.take(LEADER, 2, &[first], Some(tip(2, 6, 3))).tip.index, 6);
        assert_eq!(page.take(LEADER, 2, &[rival], Some(tip(2, 6, 3))), page);
        assert_eq!(page.take(LEADER, 2, &[first], Some(tip(2, 4, 3))), page);
        assert_eq!(page.take(ReplicaId(2), 2, &[first], Some(tip(2, 6, 3))), page);
        assert_eq!(page.take(ReplicaId(2), 3, &[none], Some(tip(3, 4, 3))).tip.term, 3);
    }

    #[test]
    fn a_promise_shuts_out_earlier_leaders_and_a_reading_changes_nothing() {
        let page = Page::default().take(ReplicaId(2), 3, &[], None);
        assert_eq!(page.take(LEADER, 2, &[], Some(tip(2, 5, 1))), page);
        assert_eq!(page.take(LEADER, 0, &[], None), page);
        assert_eq!(Page::default().take(LEADER, 0, &[], None), Page::default());
    }
}
