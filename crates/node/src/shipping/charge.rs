//! Decides which node runs the [rounds](super::rounds): the first key's leader, or else one of its followers, as a *deputy*.
//!
//! Say that n1 leads, and its write of a waybill fails or hangs. It sends no more polls, so after a moment its follower n2 reads the newest
//! waybill, and goes on from there. n2 stops at n1's next poll. No lead moves, so no payment waits, and nobody need tell an outage of the
//! archive from n1's own trouble. Safety does not rest on this, since each waybill's number can be taken once.

use std::time::Duration;

use ledger::Key;

use crate::group::Groups;

/// The first follower takes charge once a poll is so late, the second after twice the silence, and so on.
const LATENESS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Charge {
    /// When another node last polled this one, or this one last had no leader to stand in for.
    quiet_since: Duration,
    /// The waybill that the last such poll was for.
    rivals_waybill: u64,
    leads: bool,
}

impl Charge {
    /// Notes another node's poll.
    pub fn hear_rival(&mut self, waybill: u64, now: Duration) {
        (self.quiet_since, self.rivals_waybill) = (now, waybill);
    }

    /// Whether another node has polled for a later waybill, since this was last asked.
    pub(super) fn has_heard_beyond(&mut self, waybill: u64) -> bool {
        std::mem::take(&mut self.rivals_waybill) > waybill
    }

    pub(super) fn is_deputy(&self) -> bool {
        !self.leads
    }

    /// Whether this node is in charge. A poll is due in each `interval`.
    pub(super) fn review(&mut self, groups: &impl Groups, interval: Duration, now: Duration) -> bool {
        // One that has lost its leader may only be cut off from that, and would disturb its rounds.
        let rank = groups.with_lead(false).filter(|group| group.shard.serves(Key(0))).find_map(|group| {
            let (consensus, leader) = (&group.consensus, group.consensus.leader()?);
            let mut followers = consensus.roster().voters.iter().filter(|it| it.replica != leader);
            followers.position(|it| it.replica == consensus.id())
        });
        self.leads = groups.first_led().is_some();
        match rank {
            Some(rank) if !self.leads => now > self.quiet_since + (interval + LATENESS) * (rank as u32 + 1),
            _ => {
                self.quiet_since = now;
                self.leads
            }
        }
    }
}
