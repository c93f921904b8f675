//! Decides when one of a group's sound replicas moves to another node, and which. `repair` carries the move out.
//!
//! A replica leaves a node that is drained, or strained, or too full for the next dusk (`spreading`), or that the night
//! can do without (`gathering`). A move copies a whole shard, so it waits until the two nodes that do the work are in no
//! other copy, and all but a drain's give way to a handoff.

use std::time::Duration;

use rand::Rng;
use wire::{Addr, Condition, Intent, Member, Room, Roster};

use super::{
    balance::weight,
    gathering::{self, Gathering},
    meter::Meter,
    placement::{Need, member},
    repair::Move,
    spreading,
    survey::Survey,
};
use crate::{context::Context, group::Group, load::together};

/// The pause between looks, in milliseconds. Leaders hear of a drain at one moment, and must not all act at one.
const PAUSE_MS: std::ops::Range<u64> = 100..900;

#[derive(Default)]
pub(super) struct Mover {
    prospect: Option<Prospect>,
    next_look: Duration,
    /// Why the last move began.
    begun: Option<Cause>,
}

#[derive(Clone, Copy)]
enum Cause {
    Drain,
    Strain,
    Dusk,
    Night(Gathering),
}

/// A move that has no target yet.
struct Prospect {
    cause: Cause,
    from: Member,
    survey: Survey,
}

impl Mover {
    pub fn survey(&mut self) -> Option<&mut Survey> {
        self.prospect.as_mut().map(|prospect| &mut prospect.survey)
    }

    /// The group must be at rest.
    pub fn tick(&mut self, meter: &Meter, group: &Group, cx: &mut Context) -> Option<Move> {
        let Some(Prospect { cause, from, survey }) = &self.prospect else {
            if cx.env.now >= self.next_look {
                self.next_look = cx.env.now + Duration::from_millis(cx.env.rng.random_range(PAUSE_MS));
                self.prospect = look(meter, group, cx);
            }
            return None;
        };
        let staying = group.consensus.roster().voters.iter().filter(|voter| *voter != from);
        let avoid = staying.map(|voter| voter.machine.clone()).collect();
        let need = Need { replicas: 1, accounts: group.shard.accounts(), avoid };
        let most_accounts = spreading::most_accounts(cx);
        let chosen = survey.conclude(cx, |rooms| {
            let (source, others): (Vec<Room>, Vec<Room>) = rooms.iter().cloned().partition(|it| it.addr == from.addr);
            match cause {
                Cause::Drain => need.emptiest(&others).ok().and_then(|mut chosen| chosen.pop()),
                Cause::Strain => source.first().and_then(|source| relief(source, &need, others)),
                Cause::Dusk => source.first().and_then(|it| spreading::target(it, &need, others, most_accounts)),
                Cause::Night(night) => source.first().and_then(|source| night.target(source, &need, &others)),
            }
            .ok_or(())
        })?;

        let Prospect { cause, from, .. } = self.prospect.take()?;
        let room =
            chosen.ok().filter(|room| room.copies == 0 && cx.load.copies == 0 && !awaits_learner(&room.addr, cx))?;
        let reason = match cause {
            Cause::Drain => format!("{} is being drained", from.name),
            Cause::Strain => format!("{} has too much to carry", from.name),
            Cause::Dusk => format!("{} holds too many accounts to follow a rush", from.name),
            Cause::Night(_) => format!("the load is low, and {} can be done without", from.name),
        };
        self.begun = Some(cause);
        Some(Move { from: from.replica, to: member(room, cx), reason })
    }

    /// A survey goes stale while the group does something else.
    pub fn interrupt(&mut self) {
        self.prospect = None;
    }

    /// Whether the move that it began should be given up.
    pub fn regrets(&self, is_giving: bool, meter: &Meter, cx: &Context) -> bool {
        match self.begun {
            None | Some(Cause::Drain) => false,
            Some(_) if is_giving || !cx.hints.policy().autoscale => true,
            Some(Cause::Strain | Cause::Dusk) => false,
            Some(Cause::Night(night)) => meter.has_lately(|sample| night.is_outgrown_by(weight(sample.ops))),
        }
    }
}

fn look(meter: &Meter, group: &Group, cx: &mut Context) -> Option<Prospect> {
    let voters = &group.consensus.roster().voters;
    let drained = voters.iter().find(|voter| cx.hints.intent(&voter.addr) == Intent::Drain);
    if cx.load.copies > 0 || drained.is_none() && !cx.hints.policy().autoscale {
        return None;
    }
    // One replica leaves a node at a time, since that may be enough.
    let undisturbed = || voters.iter().filter(|voter| !is_in_a_move(&voter.addr, cx));
    let (cause, from) = if let Some(drained) = drained {
        (Cause::Drain, drained)
    } else if let Some(strained) = undisturbed().find(|voter| is_strained(voter, cx)) {
        (Cause::Strain, strained)
    } else if let Some(laden) = undisturbed().find(|voter| spreading::holds_too_much(voter, meter, group, cx)) {
        (Cause::Dusk, laden)
    } else {
        let (night, from, candidates) = gathering::look(meter, group, cx)?;
        let survey = Survey::of(candidates, group, cx);
        return Some(Prospect { cause: Cause::Night(night), from: from.clone(), survey });
    };
    Some(Prospect { cause, from: from.clone(), survey: Survey::of_cluster(group, cx) })
}

/// A leader would take its heat with it, from node to node. So it leaves only for want of memory.
fn is_strained(voter: &Member, cx: &Context) -> bool {
    if voter.addr == cx.env.config.addr {
        cx.is_full()
    } else {
        cx.peers.condition(&voter.addr).is_some_and(Condition::is_strained)
    }
}

fn is_in_a_move(node: &Addr, cx: &Context) -> bool {
    changing_rosters(cx).flat_map(Roster::members).any(|member| member.addr == *node)
}

/// Another leader may have chosen the node since it answered the survey.
fn awaits_learner(node: &Addr, cx: &Context) -> bool {
    changing_rosters(cx).flat_map(|roster| &roster.learners).any(|learner| learner.addr == *node)
}

fn changing_rosters(cx: &Context) -> impl Iterator<Item = &Roster> {
    cx.hints.routes().spans().map(|(_, route)| &route.roster).filter(|roster| roster.is_changing())
}

/// For heat, a replica goes only to a node that holds under half as many, and that would stay cooler than the strained
/// one is now. A node's only replica stays: it would strain the next node as much.
fn relief(source: &Room, need: &Need, mut others: Vec<Room>) -> Option<Room> {
    let share = source.heat / source.replicas as f32;
    let is_better = |room: &Room| {
        if source.accounts > source.accounts_that_fit {
            room.condition == Condition::Fit
        } else {
            (room.replicas * 2).max(1) < source.replicas
                && room.steady_heat.is_some_and(|it| together(it, share) < source.heat)
        }
    };
    others.retain(|room| room.accounts + need.accounts <= room.accounts_that_fit && is_better(room));
    need.emptiest(&others).ok()?.pop().filter(|_| source.condition.is_strained())
}
