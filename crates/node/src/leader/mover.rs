//! Decides when one of a group's sound replicas moves to another node. `repair` carries the move out.
//!
//! A move copies a whole shard, so it waits until the two nodes that do the work are in no other copy.

use std::time::Duration;

use rand::Rng;
use wire::{Duty, Member};

use super::{
    placement::{Need, member},
    repair::Move,
    survey::Survey,
};
use crate::{context::Context, replica::Group};

/// The pause after a search, in milliseconds. Leaders hear of a drain at one moment, and must not all act at one.
const PAUSE_MS: std::ops::Range<u64> = 100..600;

#[derive(Default)]
pub(super) struct Mover {
    search: Option<Search>,
    next_search: Duration,
}

struct Search {
    from: Member,
    survey: Survey,
}

impl Mover {
    pub fn survey(&mut self) -> Option<&mut Survey> {
        self.search.as_mut().map(|search| &mut search.survey)
    }

    /// The group must be at rest.
    pub fn tick(&mut self, group: &Group, cx: &mut Context) -> Option<Move> {
        let voters = &group.consensus.roster().voters;
        let Some(Search { from, survey }) = &self.search else {
            if cx.now >= self.next_search {
                self.next_search = cx.now + Duration::from_millis(cx.rng.random_range(PAUSE_MS));
                let from = voters.iter().find(|voter| cx.duty(&voter.addr) == Duty::Drain && cx.load.copies == 0)?;
                self.search = Some(Search { from: from.clone(), survey: Survey::of_cluster(group, cx) });
            }
            return None;
        };
        let avoid = voters.iter().filter(|voter| *voter != from).map(|voter| voter.machine.clone()).collect();
        let need = Need { replicas: 1, accounts: group.shard.accounts(), avoid };
        let chosen = survey.conclude(cx, |rooms| need.emptiest(rooms))?;
        let from = self.search.take()?.from;
        let room =
            chosen.ok()?.pop().filter(|room| room.copies == 0 && cx.load.copies == 0 && room.addr != from.addr)?;
        let reason = format!("{} is being drained", from.name);
        Some(Move { from: from.replica, to: member(room, cx), reason })
    }

    /// A survey goes stale while the group does something else.
    pub fn interrupt(&mut self) {
        self.search = None;
    }
}
