//! Notices that this node's disk has stopped answering. Only how soon a group recovers depends on this.
//!
//! Heartbeats do not wait for the disk, so Raft alone would keep a node with a hung disk as a leader and a voter for
//! ever. Instead its leaders first transfer their leadership. Then its replicas go silent, as if the process were
//! paused: they accept nothing that could pile up, and are eventually replaced. The first sync that finishes ends the
//! silence.
//!
//! A disk that is only slow can hold a payment up for as long, through several syncs. So for the handover their stalls
//! add up, and a node that is outrun in one sync after another calls itself slow, so that no lead is handed back to it.
//!
//! The short timeouts count only time in which the node is *outrun*: other replicas have committed an entry that
//! arrived here after this disk came under suspicion. An earlier entry proves nothing, since their disks may have hung
//! just after it. So a shared volume that stops for every node at once starts no election, unless a replica was far
//! behind.

use super::wal::Wal;

/// The disk is suspected once a write has waited this many ticks with no sync finishing.
const TICKS_TO_SUSPECT: u32 = 10;
/// Out of the last 64, which is as many as `outrun_history` holds.
const OUTRUN_TICKS_TO_HAND_OVER: u32 = 20;
/// Long enough after `OUTRUN_TICKS_TO_HAND_OVER` for the leadership transfers to finish.
const OUTRUN_TICKS_TO_SILENCE: u32 = 70;
/// The timeout for a node that is never outrun because it is sent no new entries.
const TICKS_TO_SILENCE: u32 = 500;
/// The timeout for a write to a snapshot, whose last one waits for a sync of the whole file.
const TICKS_TO_END_COPIES: u32 = 1000;
/// A disk that has had nothing to write for this long may have hung unseen.
const IDLE_TICKS_TO_TRY: u32 = TICKS_TO_SILENCE;

#[derive(Default)]
pub(crate) struct DiskStall {
    /// The last write that was synced.
    synced: u64,
    /// The ticks that the present sync has taken, and those of them in which the node was outrun.
    ticks: u32,
    outrun_ticks: u32,
    /// One bit for each recent tick, whichever sync it fell in: whether the node was outrun.
    outrun_history: u64,
    /// The ticks for which a snapshot that is being received has waited, with no write to any snapshot finishing.
    snapshot_ticks: u32,
    /// The ticks since the log last had anything to write.
    idle_ticks: u32,
}

impl DiskStall {
    /// `is_outrun` says whether any replica on this node is outrun.
    pub fn tick(&mut self, wal: &Wal, is_outrun: bool) {
        self.outrun_history <<= 1;
        self.idle_ticks = if wal.latest() == self.synced { self.idle_ticks.saturating_add(1) } else { 0 };
        if wal.is_synced(wal.latest()) || wal.last_synced() != self.synced {
            (self.synced, self.ticks, self.outrun_ticks) = (wal.last_synced(), 0, 0);
        } else {
            self.outrun_history |= u64::from(is_outrun);
            self.ticks = self.ticks.saturating_add(1);
            self.outrun_ticks = self.outrun_ticks.saturating_add(is_outrun.into());
        }
    }

    /// A replica that is being sent its shard writes nothing to the log, so its writes are watched by themselves.
    pub fn tick_snapshots(&mut self, is_waiting: bool) {
        self.snapshot_ticks = if is_waiting { self.snapshot_ticks.saturating_add(1) } else { 0 };
    }

    pub fn snapshot_written(&mut self) {
        self.snapshot_ticks = 0;
    }

    pub fn have_snapshots_hung(&self) -> bool {
        self.snapshot_ticks >= TICKS_TO_END_COPIES
    }

    /// Whether no write has lately waited for long, so that none of the timeouts is near.
    pub fn is_calm(&self) -> bool {
        self.ticks < TICKS_TO_SUSPECT / 3 && self.outrun_history == 0 && self.snapshot_ticks == 0
    }

    pub fn is_untried(&self) -> bool {
        self.idle_ticks >= IDLE_TICKS_TO_TRY
    }

    pub fn is_suspected(&self) -> bool {
        self.ticks >= TICKS_TO_SUSPECT
    }

    pub fn must_hand_over(&self) -> bool {
        self.outrun_history.count_ones() >= OUTRUN_TICKS_TO_HAND_OVER
    }

    /// Whether the disk is slow in one sync after another. A single long sync may be a hiccup.
    pub fn is_chronic(&self) -> bool {
        self.must_hand_over() && (1..self.outrun_history.count_ones()).contains(&self.outrun_ticks)
    }

    pub fn must_go_silent(&self) -> bool {
        self.outrun_ticks >= OUTRUN_TICKS_TO_SILENCE || self.ticks >= TICKS_TO_SILENCE
    }
}
