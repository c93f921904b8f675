//! Reads a restored shard's copy from the backup, and puts it through the group's log.
//!
//! **Invariant:** it proposes each byte of the copy once and in order, from the place that the shard had when this leader began.

use std::{collections::VecDeque, time::Duration};

use bytes::{Buf, Bytes};
use ledger::{Command, LoadPlace, Loading, Portion};
use wire::{Origin, PartId};

use super::timeouts::PART_RETRY_INTERVAL;
use crate::{ArchiveTask, env::Env, group::Group};

/// A portion has this many bytes for each record of a slice, so it takes about as long to apply as one does.
const BYTES_PER_RECORD: usize = 32;
/// A replica may apply all that are in flight in one turn, and so may each other replica of its node.
const MAX_OPEN_PORTIONS: u64 = 4;
/// One part is read while the one before it is proposed.
const MAX_HELD_PARTS: usize = 2;

pub(crate) struct Load {
    /// The first place that has not been proposed.
    next: LoadPlace,
    /// The slices from there on, by part.
    parts: VecDeque<VecDeque<Bytes>>,
    /// When another part may be read. None while one is.
    next_read: Option<Duration>,
}

impl Load {
    pub fn resume(loading: &Loading) -> Load {
        Load { next: loading.next, parts: VecDeque::new(), next_read: Some(Duration::ZERO) }
    }

    /// The next command to propose, given how many are `open`.
    pub fn next_command(&mut self, open: u64, group: &Group, env: &mut Env) -> Option<Command> {
        let (plan, number) = (group.shard.loading()?.plan, self.wanted_part());
        if let Origin::Rehearsal(backup) | Origin::Replacement(backup) = env.cluster_config().origin
            && number < plan.parts
            && self.parts.len() < MAX_HELD_PARTS
            && self.next_read.take_if(|due| env.is_due(*due)).is_some()
        {
            env.use_archive(ArchiveTask::ReadPart(PartId { backup, copy: plan.copy, number }));
        }
        if open >= MAX_OPEN_PORTIONS || !group.keeps_up(env) {
            return None;
        }
        self.cut_portion(env.config.limits.slice_records as usize * BYTES_PER_RECORD)
            .map(Box::new)
            .map(Command::LoadAndSeparate)
    }

    /// `slices` is None if the part could not be read.
    pub fn part_read(&mut self, number: u32, slices: Option<Vec<Bytes>>, env: &Env) {
        if number != self.wanted_part() {
            return;
        }
        self.next_read = Some(env.now + if slices.is_some() { Duration::ZERO } else { PART_RETRY_INTERVAL });
        let Some(mut slices) = slices.map(VecDeque::from) else { return };
        let mut taken = if self.parts.is_empty() { self.next.offset as usize } else { 0 };
        while let Some(slice) = slices.pop_front_if(|slice| slice.len() <= taken) {
            taken -= slice.len();
        }
        slices.front_mut().into_iter().for_each(|slice| slice.advance(taken));
        self.parts.push_back(slices);
    }

    fn wanted_part(&self) -> u32 {
        self.next.part + self.parts.len() as u32
    }

    fn cut_portion(&mut self, limit: usize) -> Option<Portion> {
        let (from, slices, mut ends, mut room) = (self.next, self.parts.front_mut()?, Vec::new(), limit);
        while let Some(slice) = slices.pop_front_if(|slice| slice.len() <= room) {
            room -= slice.len();
            ends.push(slice);
        }
        let rest = slices.front_mut().map_or_else(Bytes::new, |slice| slice.split_to(room));
        self.next = match self.parts.pop_front_if(|slices| slices.is_empty()) {
            Some(_) => LoadPlace { part: from.part + 1, offset: 0 },
            None => LoadPlace { offset: from.offset + limit as u64, ..from },
        };
        Some(Portion { from, to: self.next, ends, rest })
    }
}
