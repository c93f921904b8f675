//! A group: its first replica, and a second that is made from snapshots of the first.

use ledger::*;

pub struct Group {
    pub shard: Shard,
    /// The walks of two leaders, each unaware of the other.
    pub files: [Collecting; 2],
    pub forgetting: Option<Forgetting>,
    depth: u8,
    second: Option<Shard>,
    snapshot: Option<(CopyId, Restore)>,
}

impl Group {
    pub fn new(shard: Shard, depth: u8) -> Group {
        Group { shard, files: Default::default(), forgetting: None, depth, second: None, snapshot: None }
    }

    pub fn apply(&mut self, at: Timestamp, command: &Command) -> Result<Applied, Refusal> {
        let before = self.shard.digest();
        let result = self.shard.apply(at, command.clone());
        if result.as_ref().is_err_and(|refusal| !matches!(refusal, Refusal::Spoiled { .. })) {
            assert_eq!(self.shard.digest(), before, "{command:?} was refused, yet changed something");
        }
        if let Some(second) = &mut self.second {
            assert_eq!(second.apply(at, command.clone()), result);
            assert_eq!(second.digest(), self.shard.digest(), "replicas differ after {command:?}");
            let counts =
                |shard: &Shard| [shard.accounts(), shard.size(), shard.receipts(), shard.records(), shard.unarchived()];
            assert_eq!(counts(second), counts(&self.shard));
            assert_eq!(second.served_unarchived(), self.shard.served_unarchived());
            second.sweep();
        }
        result
    }

    /// Copies one more slice. After the last, the restored replica takes the lead.
    pub fn snapshot(&mut self, records: u32) -> bool {
        // Each replica has a hash secret of its own, as on different nodes.
        let restore = Restore::new(self.depth, HashSecret::new(self.shard.digest().into()));
        let (copy, restore) = self.snapshot.get_or_insert_with(|| (self.shard.start_copy(), restore));
        let slice = self.shard.next_slice(*copy, records);
        let restored = restore.absorb(&slice.contents).unwrap();
        assert_eq!(restored.is_some(), slice.last);
        if let Some(restored) = restored {
            self.second = Some(std::mem::replace(&mut self.shard, restored));
            self.snapshot = None;
        }
        slice.last
    }
}
