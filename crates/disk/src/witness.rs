//! The witness: a note, kept in memory-backed storage outside the data folder, of how far the log has been synced.
//!
//! **Whatever a node has said, the witness already knew the write that it rested on.** A run syncs its nonce to the
//! log, then writes it to the witness, and only then starts. After each later sync it updates the witness before the
//! node hears of that sync. So a disk whose last run is the witness's, and which reaches the witness's position, has
//! forgotten nothing that anyone was told. An old copy of it lacks the nonce or the position.
//!
//! A run that dies between logging its nonce and writing the witness has said nothing. Its record names the nonce
//! that it found in the witness, so the next run can still match the two.
//!
//! **A witness judges only its own disk, in its own [`Boot`].** Elsewhere the disk starts another boot, says things that
//! this witness never hears of, and may be vouched for again by its shards, so it can be neither trusted nor accused.
//! The one exception is the boot that this one followed: its disk has left that boot, so a log that ends in it is a copy.
//! That is, unless it goes further than the one that this boot began on, which was then the copy.
//! Nor is a disk trusted once it has been copied or detached: it may have been away, and then put back as it left.

use std::{io, time::Duration};

use ledger::Timestamp;
use node::{Lease, Now};
use wire::{Boot, ClusterId, DiskId};

use crate::{Fault, File, format, replay::Tail, segments::Head};

/// Where a disk's log ended when a later boot began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BootEnd {
    pub boot: Boot,
    pub record: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WitnessState {
    pub disk: DiskId,
    pub boot: Boot,
    /// None for a new disk.
    pub previous_boot: Option<BootEnd>,
    pub nonce: u64,
    /// The number of the last record synced.
    pub synced: u64,
}

impl WitnessState {
    /// A witness that is empty or unreadable vouches for nothing, and accuses nothing.
    pub fn read(witness: &impl File) -> io::Result<Option<WitnessState>> {
        match format::read_label(witness, "witness") {
            Ok([disk, nonce, synced, boot]) => {
                let rest = witness.read_up_to(format::LABEL_BYTES as u64, size_of::<[u64; 2]>() as u64)?;
                // The release before wrote no record, and accused every log of that boot.
                let end = format::words(&rest).or_else(|| format::words(&rest).map(|[previous]| [previous, u64::MAX]));
                let end = end.filter(|&[previous, _]| previous != boot);
                let previous_boot = end.map(|[previous, record]| BootEnd { boot: Boot(previous), record });
                Ok(Some(WitnessState { disk: DiskId(disk), boot: Boot(boot), previous_boot, nonce, synced }))
            }
            Err(Fault::Stop(crate::Error::Io(error))) => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// One small write to memory, which the death of the process cannot tear.
    pub fn write(&self, witness: &impl File) -> io::Result<()> {
        let mut bytes = format::label([self.disk.0, self.nonce, self.synced, self.boot.0]);
        let BootEnd { boot, record } = self.previous_boot.unwrap_or(BootEnd { boot: self.boot, record: 0 });
        bytes.extend([boot.0, record].map(u64::to_le_bytes).as_flattened());
        witness.write(0, &bytes)
    }

    /// Whether the witness vouches for this log. It is an error if the witness knows that the log has lost something.
    pub fn vouches_for(&self, head: &Head, tail: &Tail) -> Result<bool, Fault> {
        let Tail { run, record: last_record, .. } = *tail;
        let is_left_behind = self.previous_boot.is_some_and(|end| end.boot == run.boot && last_record <= end.record);
        let reason = if head.disk == self.disk && is_left_behind {
            "the log ends before the node's last reboot or move: it is an old copy".into()
        } else if (head.disk, run.boot) != (self.disk, self.boot) {
            return Ok(false);
        } else if last_record < self.synced {
            format!("the log ends at record {last_record}, but {} were synced: it is old or damaged", self.synced)
        } else if self.nonce != run.nonce && self.nonce != run.after {
            "the log lacks the node's last run: it is an old copy".into()
        } else {
            return Ok(head.has_stayed);
        };
        Err(Fault::Rejected(reason))
    }
}

/// The part of the witness that carries the node's lease on the fence through a restart. A lease is a fact about a cluster
/// and one machine's clocks, so it holds whatever has become of the data folder, and in no other boot of the machine.
pub struct KeptLease {
    cluster: ClusterId,
    machine_boot: u64,
    offset: u64,
}

impl KeptLease {
    /// It lies beyond what the log's thread writes.
    const OFFSET: u64 = 128;

    pub fn new(cluster: ClusterId, machine_boot: u64) -> KeptLease {
        KeptLease { cluster, machine_boot, offset: KeptLease::OFFSET }
    }

    /// The clocks at the node's first start in this boot. None if that is this one, and then it keeps `now` for the next, as far as it can.
    pub fn first_start(witness: &impl File, machine_boot: u64, now: Now) -> Option<Lease> {
        let place = KeptLease { cluster: ClusterId(0), machine_boot, offset: KeptLease::OFFSET * 3 / 2 };
        place.read(witness).or_else(|| {
            _ = place.write(witness, Lease::new(now, Duration::ZERO));
            None
        })
    }

    pub fn write(&self, witness: &impl File, lease: Lease) -> io::Result<()> {
        witness.write(self.offset, &self.encode(lease))
    }

    pub fn read(&self, witness: &impl File) -> Option<Lease> {
        let bytes = witness.read_up_to(0, 2 * KeptLease::OFFSET).ok()?;
        let bytes = bytes.get(self.offset as usize..)?;
        let [uptime_end, wall_end, length] = format::words(bytes)?;
        let [uptime_end, length] = [uptime_end, length].map(Duration::from_nanos);
        let lease = Lease { uptime_end, wall_end: Timestamp(wall_end), length };
        bytes.starts_with(&self.encode(lease)).then_some(lease)
    }

    fn encode(&self, lease: Lease) -> Vec<u8> {
        let [uptime_end, length] = [lease.uptime_end, lease.length].map(|time| time.as_nanos() as u64);
        let words = [uptime_end, lease.wall_end.0, length, self.cluster.0, self.machine_boot];
        let body = words.map(u64::to_le_bytes).concat();
        [&body[..], &crc32fast::hash(&body).to_le_bytes()].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Memory;

    #[test]
    fn a_kept_lease_holds_only_for_its_cluster_and_in_its_machines_boot() {
        let (witness, kept) = (Memory::default().open_or_create("witness"), KeptLease::new(ClusterId(1), 7));
        assert_eq!(kept.read(&witness), None);
        let lease = Lease::new(node::Now::default(), Duration::from_secs(9));
        kept.write(&witness, lease).unwrap();
        assert_eq!(kept.read(&witness), Some(lease));
        assert_eq!(KeptLease::new(ClusterId(2), 7).read(&witness), None);
        assert_eq!(KeptLease::new(ClusterId(1), 8).read(&witness), None);
    }
}
