//! Splits and merges: copy, seal, activate.
//!
//! **Invariant:** no key is ever served by two groups, and the next owner starts from exactly what the last one
//! left. A receiver serves only once it has imported a closing parcel. That parcel exists only after `Seal` is in
//! the giver's log, from where on the giver changes nothing under the prefix; and no step undoes a seal. The
//! parcel carries the digest of the frozen records, which the staged ones must match.
//!
//! Nothing here depends on a step arriving once, in order, or at the right group: each names its handoff, and no
//! marker ever gives twice.

mod giving;
mod taking;

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::{giving::Giving, taking::Taking};
use crate::{
    Applied, Cursors, Handoff, Marker, Parcel, Receiver, Refusal, Shard, Step,
    state::{HandoffRole, ShardState},
    store::Batch,
};

/// What a parcel holds.
#[derive(Serialize, Deserialize)]
struct Contents {
    batch: Batch,
    /// In a closing parcel: the cursors of the moving keys, and their digest. Their timelines follow it.
    cursors: Option<(Cursors, u64)>,
}

impl Shard {
    pub(crate) fn step(&mut self, step: Step) -> Result<Applied, Refusal> {
        let (served, unarchived) = (self.served(), self.unarchived());
        let result = self.take_step(step);
        if self.served() != served {
            self.recount_unserved();
            self.adopt_present();
        } else if served.is_some() {
            // No step changes a served record, and no other command changes a frozen or staged one.
            self.unserved_unarchived = self.unserved_unarchived + self.unarchived() - unarchived;
        }
        result
    }

    /// It visits each frozen or staged bucket, so it is only for when the served keys have changed.
    pub(crate) fn recount_unserved(&mut self) {
        self.unserved_unarchived = match &self.state {
            ShardState::Serving(_, HandoffRole::Giving(giving)) if giving.is_sealed() => {
                self.store.unarchived_under(giving.handoff().moving())
            }
            ShardState::Serving(_, HandoffRole::Taking(taking)) => {
                self.store.unarchived_under(taking.handoff().moving())
            }
            _ => 0,
        };
    }

    /// The digest of each bucket that a receiver has staged.
    pub fn staged_digests(&self) -> Vec<u64> {
        let staged = self.taking().into_iter().flat_map(|taking| self.store.bucket_digests(taking.handoff().moving()));
        staged.map(|(_, digest)| digest).collect()
    }

    /// The moving buckets that a giver need not copy again, given its receiver's [digests](Shard::staged_digests).
    pub fn sound_buckets(&self, staged: &[u64]) -> BTreeSet<u32> {
        let own = self.giving().into_iter().flat_map(|giving| self.store.bucket_digests(giving.handoff().moving()));
        own.zip(staged).filter(|((_, own), staged)| own == *staged).map(|((number, _), _)| number).collect()
    }

    fn take_step(&mut self, step: Step) -> Result<Applied, Refusal> {
        match step {
            Step::Begin { handoff, address } => self.begin(handoff, address)?,
            Step::Expect(handoff) => return self.expect(handoff),
            Step::Pack { handoff, imported, records } => self.state.giving_of(handoff)?.pack(
                &self.store,
                (&self.cursors, &self.timelines),
                imported,
                records,
                None,
            ),
            Step::PackTersely { handoff, imported, records } => {
                let giving = self.state.giving_of(handoff)?;
                giving.defer(Default::default());
                giving.pack(&self.store, (&self.cursors, &self.timelines), imported, records, None)
            }
            Step::PackPatch { handoff, imported, records, sound } => {
                let giving = Some(self.state.giving_of(handoff)?).filter(|it| it.is_sealed()).ok_or(Refusal::Stale)?;
                giving.pack(&self.store, (&self.cursors, &self.timelines), imported, records, Some(&sound))
            }
            Step::Import { handoff, parcel } => return self.import(handoff, &parcel, false),
            Step::Patch { handoff, parcel } => return self.import(handoff, &parcel, true),
            Step::Seal(handoff) => self.seal(handoff)?,
            Step::Repack { handoff, spoiled } => self.state.giving_of(handoff)?.repack(&self.store, spoiled)?,
            Step::Abort(handoff) => self.abort(handoff)?,
            Step::Discard(marker) => self.discard(marker)?,
        }
        Ok(Applied::Done)
    }

    fn begin(&mut self, handoff: Handoff, address: Bytes) -> Result<(), Refusal> {
        if self.state.giving_of(handoff).is_ok() {
            return Ok(());
        }
        let ShardState::Serving(marker, role) = &mut self.state else { return Err(Refusal::Stale) };
        match role {
            HandoffRole::Giving(_) | HandoffRole::Taking(_) => Err(Refusal::Busy),
            HandoffRole::Free if handoff.giver != *marker || !is_well_formed(handoff) => Err(Refusal::Stale),
            HandoffRole::Free if handoff.is_split() && marker.prefix.depth() >= self.store.depth() => {
                Err(Refusal::TooDeep)
            }
            HandoffRole::Free => {
                *role = HandoffRole::Giving(Giving::new(&self.store, handoff, address));
                Ok(())
            }
        }
    }

    fn expect(&mut self, handoff: Handoff) -> Result<Applied, Refusal> {
        // A group made for a split is taking from birth, and only a merge can make it take again.
        if let ShardState::Serving(marker, role) = &mut self.state
            && handoff.receiver == Receiver::Sibling(*marker)
            && is_well_formed(handoff)
        {
            match role {
                HandoffRole::Free => *role = HandoffRole::Taking(Taking::new(handoff)),
                HandoffRole::Taking(taking) if taking.handoff() == handoff => {}
                HandoffRole::Giving(_) | HandoffRole::Taking(_) => return Err(Refusal::Busy),
            }
        }
        Ok(Applied::Staged { next: self.state.taking_of(handoff)?.next() })
    }

    fn import(&mut self, handoff: Handoff, parcel: &Parcel, is_patch: bool) -> Result<Applied, Refusal> {
        let taking = self.state.taking_of(handoff)?;
        let Some((cursors, timelines)) = taking.import(&mut self.store, parcel, is_patch)? else {
            return Ok(Applied::Staged { next: taking.next() });
        };
        self.cursors.adopt(&cursors);
        self.timelines.adopt(timelines);
        let marker = match handoff.receiver {
            Receiver::New(group) => Marker { prefix: handoff.moving(), epoch: handoff.giver.epoch.next(), group },
            Receiver::Sibling(mine) => Marker {
                prefix: mine.prefix.parent().expect("a merge names the root prefix as a sibling"),
                epoch: mine.epoch.max(handoff.giver.epoch).next(),
                group: mine.group,
            },
        };
        self.state = ShardState::Serving(marker, HandoffRole::Free);
        Ok(Applied::Done)
    }

    fn seal(&mut self, handoff: Handoff) -> Result<(), Refusal> {
        let giving = self.state.giving_of(handoff)?;
        if giving.is_sealed() {
            return Ok(());
        }
        giving.seal(&self.store, (&self.cursors, &self.timelines))?;
        let giving = giving.clone();
        self.state = match handoff.receiver {
            Receiver::New(_) => {
                let prefix = handoff.moving().sibling().expect("a split moves the root prefix");
                let kept = Marker { prefix, epoch: handoff.giver.epoch.next(), ..handoff.giver };
                ShardState::Serving(kept, HandoffRole::Giving(giving))
            }
            Receiver::Sibling(_) => ShardState::Sealed(giving),
        };
        Ok(())
    }

    fn abort(&mut self, handoff: Handoff) -> Result<(), Refusal> {
        if self.state.giving_of(handoff)?.is_sealed() {
            return Err(Refusal::Stale);
        }
        self.state =
            ShardState::Serving(Marker { epoch: handoff.giver.epoch.next(), ..handoff.giver }, HandoffRole::Free);
        Ok(())
    }

    /// A group that serves nothing needs no discard: its replicas are dropped once it is superseded.
    fn discard(&mut self, proof: Marker) -> Result<(), Refusal> {
        let ShardState::Serving(marker, role) = &mut self.state else { return Err(Refusal::Stale) };
        let handoff = match role {
            HandoffRole::Giving(giving) if giving.is_sealed() => giving.handoff(),
            HandoffRole::Taking(taking) => taking.handoff(),
            HandoffRole::Giving(_) | HandoffRole::Free => return Err(Refusal::Stale),
        };
        if !handoff.is_ended_by(proof) {
            return Err(Refusal::Stale);
        }
        assert!(!handoff.moving().overlaps(marker.prefix), "a discard would drop records that the shard still serves");
        *role = HandoffRole::Free;
        self.store.clear(handoff.moving());
        self.cursors = self.cursors.clipped(marker.prefix);
        self.timelines = self.timelines.clipped(marker.prefix);
        Ok(())
    }
}

/// In a merge, the 1-sibling gives to the 0-sibling.
fn is_well_formed(handoff: Handoff) -> bool {
    let giver = handoff.giver;
    handoff.receiving_group() != giver.group
        && match handoff.receiver {
            Receiver::New(_) => true,
            Receiver::Sibling(sibling) => giver.prefix.is_upper() && giver.prefix.sibling() == Some(sibling.prefix),
        }
}
