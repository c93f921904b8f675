//! Notices that this node's disk has stopped answering. Only how soon a group recovers depends on this.
//!
//! Heartbeats wait for no disk, so Raft alone would keep such a node as a leader, and as a voter, for ever. First its
//! leaders hand over. Then its replicas fall silent, as in a pause: they take in nothing that could pile up, and are
//! replaced in time. The first sync to finish ends all that.
//!
//! The short limits count only time in which it is *outrun*: a majority elsewhere has synced an entry that came here after
//! this disk fell under suspicion. An earlier entry proves nothing, as the others may have hung just after it. So a
//! volume that stops for every node at once starts no election, unless a replica was far behind.

use super::wal::Wal;

const TICKS_TO_SUSPECT: u32 = 10;
const OUTRUN_TICKS_TO_HAND_OVER: u32 = 20;
/// This leaves time for the handovers.
const OUTRUN_TICKS_TO_SILENCE: u32 = 70;
/// A node that is sent no new entries, as when it only receives a snapshot, is outrun by nobody.
const TICKS_TO_SILENCE: u32 = 500;

#[derive(Default)]
pub(crate) struct DiskStall {
    /// The last write that was synced.
    synced: u64,
    ticks: u32,
    outrun_ticks: u32,
}

impl DiskStall {
    /// `is_outrun` is of any replica here.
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
