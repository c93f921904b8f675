//! A shard with its generation.
//!
//! **Invariant:** a shard applies another's message only in the generation in which that was sent. Every such message is sent again until it is answered.

use super::{DEPTH, NOW, Rule, SECRET};
use crate::{Applied, Command, Epoch, Prefix, Record, Refusal, Restore, Shard, Step};

pub struct Member {
    pub shard: Shard,
    /// A split's new group starts in its giver's.
    pub generation: u64,
}

impl Member {
    pub fn run(&mut self, command: impl Into<Command>) -> Result<Applied, Refusal> {
        self.shard.apply(NOW, command.into())
    }

    pub fn receive(&mut self, generation: u64, command: Command, without: &[Rule]) -> Result<Applied, Refusal> {
        let rule = match command {
            Command::Deliver(_) | Command::Level(_) => Rule::Deliveries,
            Command::Acknowledge { .. } => Rule::Acknowledgements,
            _ => Rule::Steps,
        };
        if generation != self.generation && !without.contains(&rule) {
            return Err(Refusal::Stale);
        }
        self.run(command)
    }

    /// Gives its share of the cut, unless it has entered before.
    pub fn enter(&mut self, generation: u64, without: &[Rule]) -> Option<Member> {
        if generation <= self.generation {
            return None;
        }
        self.generation = generation;
        if let Some(giving) = self.shard.giving().filter(|_| !without.contains(&Rule::Abort)) {
            _ = self.run(Step::Abort(giving.handoff()));
        }
        Some(self.copy())
    }

    pub fn copy(&mut self) -> Member {
        let (copy, mut restore) = (self.shard.start_copy(), Restore::new(DEPTH, SECRET));
        loop {
            if let Some(shard) = restore.absorb(&self.shard.next_slice(copy, u32::MAX).contents).unwrap() {
                return Member { shard, generation: self.generation };
            }
        }
    }

    /// How late its served or frozen state of a bucket is, if it has one. A frozen state is the last of its epoch.
    pub fn rank(&self, bucket: Prefix) -> Option<(Epoch, bool)> {
        if self.shard.serves(bucket.first()) {
            return Some((self.shard.marker()?.epoch, false));
        }
        let handoff = self.shard.giving().filter(|it| it.is_sealed())?.handoff();
        handoff.moving().covers(bucket).then_some((handoff.giver.epoch, true))
    }

    pub fn records(&self, bucket: Prefix) -> Vec<Record> {
        let histories = self.shard.store.buckets(bucket).map(|it| &it.history);
        histories.flat_map(|it| it.range(it.positions()).map(|(at, stored, _)| it.record(at, &stored))).collect()
    }
}
