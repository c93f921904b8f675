//! The timeouts of a payment at its node.

use std::time::Duration;

/// A new id that is dated further ahead is refused. Once it was forgotten, fresh ids of its date would need the archive.
pub(crate) const FUTURE_TOLERANCE: Duration = ledger::Exposure::MAX_KEY_LEAD;
