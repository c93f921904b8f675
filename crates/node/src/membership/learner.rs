//! What a leader has seen of one learner's catching up, by which a [repair](super::repair) promotes it or gives it up.

use std::time::Duration;

use wire::Member;

use super::timeouts::MAX_LEARNER_LAG;
use crate::{env::Env, group::Group};

/// A learner will never get closer once so many of its rounds have taken as long as the one before.
const MAX_SETBACKS: u32 = 5;

/// A replica that needs more copies than this writes so slowly that the log is always trimmed before it can go on from there.
pub(super) const MAX_COPIES: u32 = 2;

/// One round of catching up, as in section 4.2.1 of Ongaro's dissertation on Raft.
struct Round {
    /// The commit index when the round began.
    goal: u64,
    began: Duration,
    /// How long the round before took.
    last_length: Duration,
}

#[derive(Default)]
pub(super) struct Learner {
    round: Option<Round>,
    setbacks: u32,
    pub has_failed_copy: bool,
    /// How many copies it has been sent.
    pub copies: u32,
    /// How many times over the shard has outgrown its latest copy.
    pub times_outgrown: u64,
    /// Whether its last round was short, and the present one still is.
    pub has_caught_up: bool,
}

impl Learner {
    /// Whether it answers, and yet gets nowhere, as when its disk is full or hangs.
    pub fn is_stuck(&self, member: &Member, group: &Group, env: &Env) -> bool {
        self.has_failed_copy
            || self.copies > MAX_COPIES
            || group.consensus.stall(member.replica, env) > env.config.limits.replace_after
    }

    /// Whether it gets on, but no faster than the log does, as when its disk is very slow.
    pub fn stays_behind(&self) -> bool {
        self.setbacks >= MAX_SETBACKS
    }

    /// Ends its round, if it has reached the goal. If it `must_do` and stays behind, a long round counts as catching up.
    pub fn time_round(&mut self, member: &Member, must_do: bool, group: &Group, env: &Env) {
        let progress = group.consensus.progress(member.replica);
        if !progress.has_started || progress.needs_snapshot {
            return self.has_caught_up = false;
        }
        let (goal, began) = (progress.matched + progress.entries_behind, env.now);
        let round = self.round.get_or_insert(Round { goal, began, last_length: Duration::MAX });
        let length = env.now - round.began;
        if round.goal > progress.matched {
            return self.has_caught_up &= length <= MAX_LEARNER_LAG || must_do && self.stays_behind();
        }
        self.setbacks += u32::from(length > MAX_LEARNER_LAG && length >= round.last_length);
        *round = Round { goal, began, last_length: length };
        self.has_caught_up =
            progress.entries_behind == 0 || length <= MAX_LEARNER_LAG || must_do && self.stays_behind();
    }
}
