//! The receiver's side. Parcels are staged at their own keys, which nothing reads until the marker covers them.

use serde::{Deserialize, Serialize};

use super::Contents;
use crate::{Cursors, Handoff, Invalid, Parcel, Refusal, Timelines, digest, store::Store};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Taking {
    handoff: Handoff,
    /// The parcel needed next.
    next: u64,
    /// That parcel did not fit, and only a later copy will do.
    spoiled: bool,
}

impl Taking {
    pub(crate) fn new(handoff: Handoff) -> Taking {
        Taking { handoff, next: 0, spoiled: false }
    }

    pub fn handoff(&self) -> Handoff {
        self.handoff
    }

    /// The number of the parcel that it needs next.
    pub fn next(&self) -> u64 {
        self.next
    }

    /// Stages the parcel, unless it is a repeat or leaves a gap. Gives the moving keys' cursors and timelines if it closed the copy.
    pub(super) fn import(
        &mut self,
        store: &mut Store,
        parcel: &Parcel,
        is_patch: bool,
    ) -> Result<Option<(Cursors, Timelines)>, Refusal> {
        let fits = (parcel.number == self.next && !self.spoiled) || (parcel.number > self.next && parcel.opens);
        if fits {
            if parcel.opens && !is_patch {
                store.clear(self.handoff.moving());
            }
            let staged = self.stage(store, parcel);
            self.spoiled = staged.is_err();
            self.next = parcel.number.saturating_add(staged.is_ok().into());
            if let Ok(closed) = staged {
                return Ok(closed);
            }
        }
        if self.spoiled { Err(Refusal::Spoiled { parcel: self.next }) } else { Ok(None) }
    }

    fn stage(&self, store: &mut Store, parcel: &Parcel) -> Result<Option<(Cursors, Timelines)>, Invalid> {
        let moving = self.handoff.moving();
        let (contents, rest): (Contents, _) =
            postcard::take_from_bytes(&parcel.contents).map_err(|_| Invalid("a parcel could not be decoded"))?;
        let is_whole = store.absorb(moving, &contents.batch)?;
        match contents.cursors {
            None if !parcel.closes => Ok(None),
            Some((cursors, sum)) if parcel.closes && is_whole && digest(&cursors) == sum => {
                Ok(Some((cursors.clipped(moving), Timelines::from_rest(rest)?.clipped(moving))))
            }
            _ => Err(Invalid("a parcel's closing flag, digest and cursors do not agree")),
        }
    }
}
