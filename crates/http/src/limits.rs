//! How large a batch of transfers may be.

pub(crate) const MAX_TRANSFERS: usize = 1000;

/// Room for the most transfers, with the longest ids and any usual indentation. Fewer fit if they have terms.
pub(crate) const MAX_BATCH_BYTES: usize = MAX_TRANSFERS * MAX_TRANSFER_BYTES;
pub(crate) const MAX_TRANSFER_BYTES: usize = 256;
