//! Keeps retransmitted parcels out of the receiver's log.
//!
//! A giver that gets no answer sends a parcel again, and a parcel may be megabytes. If each duplicate were logged, a
//! receiver that was slow once would grow ever slower, until the giver gave up. So a duplicate is proposed with its
//! contents removed. It gets the same answer, because the ledger does not read a parcel that it has already imported.
//! If it ever did read an empty one, the copy would only fail its digest and be made again.

use bytes::Bytes;
use ledger::{Handoff, Parcel};

#[derive(Default)]
pub(crate) struct ParcelDedup {
    /// The parcel that the shard will need once all that this leader has proposed is applied.
    next: Option<(Handoff, u64)>,
}

impl ParcelDedup {
    /// Returns the parcel to propose, emptied if it is a duplicate. `needed` is the number of the parcel that the shard
    /// needs now.
    pub fn admit(&mut self, handoff: Handoff, needed: u64, parcel: &Parcel) -> Parcel {
        let next = self.next.filter(|(known, _)| *known == handoff).map_or(needed, |(_, next)| next.max(needed));
        if parcel.number < next {
            return Parcel { contents: Bytes::new(), ..*parcel };
        }
        // The ledger ignores a parcel that arrives out of order, so that one must be logged in full when it is resent.
        if parcel.number == next || parcel.opens {
            self.next = Some((handoff, parcel.number.saturating_add(1)));
        }
        parcel.clone()
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Epoch, GroupId, Marker, Prefix, Receiver};

    use super::*;

    fn is_written(parcel_dedup: &mut ParcelDedup, epoch: u64, needed: u64, number: u64, opens: bool) -> bool {
        let giver = Marker { prefix: Prefix::ROOT, epoch: Epoch(epoch), group: GroupId(1) };
        let parcel = Parcel { number, opens, closes: false, contents: Bytes::from_static(b"records") };
        parcel_dedup.admit(Handoff { giver, receiver: Receiver::New(GroupId(2)) }, needed, &parcel) == parcel
    }

    #[test]
    fn a_parcel_is_written_until_it_has_come_in_its_turn() {
        let mut parcel_dedup = ParcelDedup::default();
        let written = [2, 3, 3, 5, 4, 5, 5, 3].map(|number| is_written(&mut parcel_dedup, 1, 3, number, false));
        assert_eq!(written, [false, true, false, true, true, true, false, false]);
    }

    #[test]
    fn a_new_copy_and_a_new_handoff_start_afresh() {
        let mut parcel_dedup = ParcelDedup::default();
        let parcels = [(1, 0, true), (1, 9, true), (1, 9, true), (1, 10, false), (2, 0, true)];
        let written = parcels.map(|(epoch, number, opens)| is_written(&mut parcel_dedup, epoch, 0, number, opens));
        assert_eq!(written, [true, true, false, true, true]);
    }
}
