//! A leader's snapshot of its shard, as a fresh base for its trail. It is a background job, and is lost with the leadership.
//!
//! **Invariant:** it is offered as a base only once all of its parts are durable.

use std::time::Duration;

use bytes::Bytes;
use ledger::{CopyId, Shard};
use rand::Rng;
use wire::{Base, SegmentId, Tip};

use super::SEGMENT_BYTES;
use crate::{
    ArchiveTask,
    env::Env,
    flow::{
        budget::{CopyJob, Priority, Slots},
        upload_size::PartLimit,
    },
    group::Group,
};

/// The copy waits while so many parts are not durable yet.
const WINDOW: usize = 4;
/// The least time between two steps of a copy that no cut waits for.
const LEISURELY_STEP: Duration = Duration::from_millis(10);

pub(super) struct BaseCopy {
    pub first: SegmentId,
    walk: Walk,
    parts: u32,
    open: Vec<Bytes>,
    /// The parts that are with the driver, each with its size and when it went there.
    writing: Vec<(SegmentId, usize, Duration)>,
    part_limit: PartLimit,
}

enum Walk {
    Going(CopyId, CopyJob),
    /// The copy stands for this entry.
    Ended(Tip),
}

impl BaseCopy {
    pub fn start(waybill: u64, group: &mut Group, env: &mut Env) -> BaseCopy {
        BaseCopy {
            first: SegmentId { waybill, name: env.rng.random() },
            walk: Walk::Going(group.shard.start_copy(), CopyJob::frugal(group.inflow())),
            parts: 0,
            open: Vec::new(),
            writing: Vec::new(),
            part_limit: PartLimit::default(),
        }
    }

    pub fn advance(&mut self, is_awaited: bool, group: &mut Group, slots: &mut Slots, env: &mut Env) {
        let Walk::Going(copy, job) = &mut self.walk else { return };
        if self.writing.len() >= WINDOW || xp::on(xp::S::i) {
            return;
        }
        let Some(records) = slots.next_step(job, Priority::Low, group.inflow(), env) else { return };
        job.job.rest(env.now + if is_awaited { Duration::ZERO } else { LEISURELY_STEP });
        let slice = group.shard.next_slice(*copy, records);
        self.open.push(slice.contents);
        if slice.last {
            self.walk = Walk::Ended(group.consensus.tip_at(group.applied.index));
        }
        let bytes = self.open.iter().map(Bytes::len).sum();
        if slice.last || bytes >= self.part_limit.bytes().min(SEGMENT_BYTES) {
            let part = self.first.plus(self.parts);
            self.parts += 1;
            self.writing.push((part, bytes, env.now));
            env.use_archive(ArchiveTask::WriteSegment(part, std::mem::take(&mut self.open)));
        }
    }

    /// Returns whether the segment is one of its parts.
    pub fn write_ended(&mut self, segment: SegmentId, env: &Env) -> bool {
        let Some(place) = self.writing.iter().position(|it| it.0 == segment) else { return false };
        let (_, bytes, sent) = self.writing.remove(place);
        self.part_limit.note(bytes, env.now.saturating_sub(sent));
        true
    }

    pub fn end(&self) -> Option<Tip> {
        if let Walk::Ended(end) = self.walk { Some(end) } else { None }
    }

    pub fn base(&self) -> Option<(Base, Tip)> {
        let end = self.end().filter(|_| self.writing.is_empty())?;
        Some((Base::Copy { first: self.first, parts: self.parts }, end))
    }

    pub fn cancel(self, shard: &mut Shard) {
        if let Walk::Going(copy, _) = self.walk {
            shard.cancel_copy(copy);
        }
    }
}
