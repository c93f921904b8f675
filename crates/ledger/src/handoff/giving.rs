//! The giver's side. All of it is replicated, so any replica that comes to lead has the same parcels to send.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Contents;
use crate::{
    Cursors, Handoff, Parcel, Refusal, Timelines, digest,
    store::{Copier, Deferral, Store},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Giving {
    handoff: Handoff,
    address: Bytes,
    sealed: bool,
    /// None once the closing parcel is packed.
    pub(crate) copier: Option<Copier>,
    parcels: VecDeque<Parcel>,
    /// The number of the parcel that opens the current copy.
    opening: u64,
    next: u64,
}

impl Giving {
    pub(super) fn new(store: &Store, handoff: Handoff, address: Bytes) -> Giving {
        let copier = Some(Copier::new(store, handoff.moving()));
        Giving { handoff, address, sealed: false, copier, parcels: VecDeque::new(), opening: 0, next: 0 }
    }

    pub fn handoff(&self) -> Handoff {
        self.handoff
    }

    /// Where the receiver is, as given to `Begin`.
    pub fn address(&self) -> &Bytes {
        &self.address
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed
    }

    /// Whether the walk has covered every record: a seal would be accepted, or the closing parcel exists.
    pub fn is_packed(&self) -> bool {
        self.copier.as_ref().is_none_or(Copier::has_walked_all)
    }

    /// The parcels that are packed, and not yet known to be imported.
    pub fn parcels(&self) -> &VecDeque<Parcel> {
        &self.parcels
    }

    /// The number that the next parcel will get.
    pub fn next_parcel(&self) -> u64 {
        self.next
    }

    /// Changes to packed records, waiting for the next parcel.
    pub fn unpacked_changes(&self) -> usize {
        self.copier.as_ref().map_or(0, Copier::changes)
    }

    pub(crate) fn deferral(&self) -> Option<&Deferral> {
        self.copier.as_ref()?.deferral.as_deref()
    }

    /// From now on its backlog leaves out what later changes undo, unless it does so already.
    pub(crate) fn defer(&mut self, deferral: Deferral) {
        if let Some(copier) = &mut self.copier {
            copier.deferral.get_or_insert_with(|| deferral.into());
        }
    }

    pub(super) fn pack(
        &mut self,
        store: &Store,
        (cursors, timelines): (&Cursors, &Timelines),
        imported: u64,
        records: u32,
        sound: Option<&BTreeSet<u32>>,
    ) {
        self.parcels.retain(|parcel| parcel.number >= imported);
        while let Some(copier) = &mut self.copier {
            copier.catch_up(store);
            let is_last = !copier.is_behind();
            let batch = copier.step_over(store, records, sound);
            let closes = is_last && self.sealed && copier.has_walked_all();
            let cursors = closes.then(|| {
                self.copier = None;
                let moving = cursors.clipped(self.handoff.moving());
                let digest = digest(&moving);
                (moving, digest)
            });
            let mut contents = batch.encode_in(|batch| Contents { batch, cursors });
            if closes {
                contents = timelines.clipped(self.handoff.moving()).append_to(contents);
            }
            self.parcels.push_back(Parcel { number: self.next, opens: self.next == self.opening, closes, contents });
            self.next += 1;
            if is_last {
                break;
            }
        }
    }

    pub(super) fn seal(&mut self, store: &Store, beside: (&Cursors, &Timelines)) -> Result<(), Refusal> {
        if !self.is_packed() {
            return Err(Refusal::Stale);
        }
        self.sealed = true;
        self.pack(store, beside, 0, 0, None);
        Ok(())
    }

    pub(super) fn repack(&mut self, store: &Store, spoiled: u64) -> Result<(), Refusal> {
        if !(self.opening..self.next).contains(&spoiled) {
            return Err(Refusal::Stale);
        }
        self.copier = Some(Copier::new(store, self.handoff.moving()));
        self.parcels.clear();
        self.opening = self.next;
        Ok(())
    }
}
