//! The timeouts of a payment at its node.

use std::time::Duration;

/// A new id that is dated further ahead is refused. Once it was forgotten, fresh ids of its date would need the archive.
pub(crate) const FUTURE_TOLERANCE: Duration = ledger::Exposure::MAX_KEY_LEAD;
/// A read waits this long for its entry to get a date, which is longer than a check of the clocks takes unless the store hangs.
pub(super) const UNDATED_READ_TIMEOUT: Duration = Duration::from_millis(600);
/// A replica in this zone has so long to answer a payee check, after which the payee's leader is asked.
pub(super) const NEARBY_TIMEOUT: Duration = Duration::from_millis(30);
/// One that has failed to is not asked for so long.
pub(super) const NEARBY_PAUSE: Duration = Duration::from_secs(1);
/// An unfinished inquiry about a top-up's key may give way to another once nobody has wanted it for so long. Callers retry sooner.
pub(super) const IDLE_INQUIRY_TIMEOUT: Duration = Duration::from_secs(5);
