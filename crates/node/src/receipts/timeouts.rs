//! The timeouts of receipts.

use std::time::Duration;

use crate::context::{PENDING_TIMEOUT, RPC_TIMEOUT};

/// How long a delivery that no caller waits for may wait for an entry that goes anyway.
pub(super) const CREDIT_WITHIN: Duration = Duration::from_millis(10);

/// The same for a letter, whose sender is in no hurry for the answer.
pub(super) const CREDIT_LETTER_WITHIN: Duration = Duration::from_millis(100);

/// A letter that has had no answer for this long is followed by a call. Among 1,000 quiet nodes, answers take half a second.
pub(super) const LETTER_TIMEOUT: Duration = Duration::from_millis(1_500);

/// The same in a busy overlay, if a caller waits. It is under `PENDING_TIMEOUT`, after which that caller asks again.
pub(super) const BUSY_LETTER_TIMEOUT: Duration = Duration::from_millis(80);

/// The longest that a stream's receipts for one shard gather between two letters.
pub(super) const MAX_LETTER_INTERVAL: Duration = Duration::from_millis(128);

/// Nobody waits for credited receipts to be dropped, so that may wait this long for an entry that goes anyway.
pub(super) const ACKNOWLEDGE_WITHIN: Duration = Duration::from_millis(200);

/// How often a leader looks through its streams and cursors. Nothing waits for them to be levelled.
pub(super) const LEVELLING_INTERVAL: Duration = Duration::from_millis(250);

const _: () = {
    // A delivery that waits for room outlasts the wait of those that have filled it.
    assert!(CREDIT_WITHIN.as_millis() < PENDING_TIMEOUT.as_millis());
    // A delivery is proposed or refused before its sender gives up on it.
    assert!(PENDING_TIMEOUT.as_millis() + CREDIT_WITHIN.as_millis() < RPC_TIMEOUT.as_millis());
};
