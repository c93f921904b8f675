//! Keeps the night's nodes light enough to follow the next dusk.
//!
//! A node packs half of every shard that it holds before the rush can leave it, while the rush takes more of its time
//! each second. So the time that it needs goes by its accounts, however low the load is now. Gathering stops at a limit
//! on those, and a node that merges have taken over the limit gives a replica away. Neither undoes the other's move.

use wire::{Condition, Member, Room};

use super::{
    meter::Meter,
    placement::Need,
    urge::{COOL, goes_by_heat},
};
use crate::{context::Context, group::Group};

/// An operator who sets a `split_above` has chosen the slack.
pub(super) fn most_accounts(cx: &Context) -> u64 {
    if goes_by_heat(cx) { cx.env.config.limits.gathered_accounts } else { u64::MAX }
}

/// Whether the voter's node seems to be over the limit. Keys are hashed, so this shard tells the size of all.
pub(super) fn holds_too_much(voter: &Member, meter: &Meter, group: &Group, cx: &Context) -> bool {
    let Some(own) = group.shard.served() else { return false };
    let held =
        cx.hints.routes().spans().filter(|(_, route)| route.roster.voters.iter().any(|it| it.addr == voter.addr));
    let shards_like_this: f64 = held.map(|(span, _)| 2f64.powi(i32::from(own.depth()) - i32::from(span.depth()))).sum();
    shards_like_this * group.shard.accounts() as f64 > most_accounts(cx) as f64
        && meter.has_settled(cx.hints.policy().merge_after, cx.env.now)
}

/// The fullest cool node that stays within the limit, so that few more are in use.
pub(super) fn target(source: &Room, need: &Need, rooms: Vec<Room>, most_accounts: u64) -> Option<Room> {
    let has_room = |room: &Room| {
        need.allows(room)
            && room.condition == Condition::Fit
            && room.steady_heat.is_some_and(|heat| heat < COOL)
            && room.accounts + need.accounts <= most_accounts.min(room.accounts_that_fit)
    };
    rooms.into_iter().filter(has_room).max_by_key(|room| room.accounts).filter(|_| source.accounts > most_accounts)
}
