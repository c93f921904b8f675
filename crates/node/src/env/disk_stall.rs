//! Notices that this node's disk has stopped answering. Only how soon a group recovers depends on this.
//!
//! Heartbeats do not wait for the disk, so Raft alone would keep a node with a hung disk as a leader and a voter for
//! ever. Instead its leaders first transfer their leadership. Then its replicas go silent, as if the process were
//! paused: they accept nothing that could pile up, and are eventually replaced. The first sync that finishes undoes all
//! this.
//!
//! The short timeouts count only time in which the node is *outrun*: other replicas have committed an entry that
//! arrived here after this disk came under suspicion. An earlier entry proves nothing, since their disks may have hung
//! just after it. So a shared volume that stops for every node at once starts no election, unless a replica was far
//! behind.

use super::wal::Wal;

/// The disk is suspected once a write has waited this many ticks with no sync finishing.
const TICKS_TO_SUSPECT: u32 = 10;
const OUTRUN_TICKS_TO_HAND_OVER: u32 = 20;
/// Long enough after `OUTRUN_TICKS_TO_HAND_OVER` for the leadership transfers to finish.
const OUTRUN_TICKS_TO_SILENCE: u32 = 70;
/// The timeout for a node that is never outrun because it is sent no new entries, as when it only receives a snapshot.
const TICKS_TO_SILENCE: u32 = 500;

#[derive(Default)]
pub(crate) struct DiskStall {
    /// The last write that was synced.
    synced: u64,
    ticks: u32,
    outrun_ticks: u32,
}

impl DiskStall {
    /// `is_outrun` says whether any replica on this node is outrun.
    pub fn tick(&mut self, wal: &Wal, is_outrun: bool) {
        if wal.is_synced(wal.latest()) || wal.last_synced() != self.synced {
            *self = DiskStall { synced: wal.last_synced(), ..DiskStall::default() };
        } else {
            self.ticks = self.ticks.saturating_add(1);
            self.outrun_ticks = self.outrun_ticks.saturating_add(is_outrun.into());
        }
    }

    pub fn is_suspected(&self) -> bool {
        self.ticks >= TICKS_TO_SUSPECT
    }

    pub fn must_hand_over(&self) -> bool {
        self.outrun_ticks >= OUTRUN_TICKS_TO_HAND_OVER
    }

    pub fn must_go_silent(&self) -> bool {
        self.outrun_ticks >= OUTRUN_TICKS_TO_SILENCE || self.ticks >= TICKS_TO_SILENCE
    }
}
