//! The timeouts of backups, and of the fence that a restore sets.

use std::time::Duration;

use crate::context::RPC_TIMEOUT;

/// The pause between two rounds. Each costs every shard one command.
pub(super) const ROUND_INTERVAL: Duration = Duration::from_millis(40);
/// In a large cluster the pause is this long for each shard, so that the node makes 4,000 calls a second at most.
pub(super) const ROUND_INTERVAL_PER_SHARD: Duration = Duration::from_micros(250);
pub(super) const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// A backup gives up once copies have kept failing for this long. Each fails only when its write times out, if the archive hangs.
pub(super) const FAILING_TIMEOUT: Duration = Duration::from_secs(60);
/// A request that waits its turn is forgotten once its caller has not asked for this long.
pub(super) const WAITER_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest pause before the archive is asked again for its newest backup, when it has not answered.
pub(super) const LOOK_INTERVAL: Duration = Duration::from_secs(10);
/// How long the schedule gives way to a caller that was told to wait. Callers ask ten times a second.
pub(super) const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

/// A copy that nobody has asked after for this long is dropped. Its backup asks at least once a second.
pub(super) const ABANDONED_TIMEOUT: Duration = Duration::from_secs(5);
/// The least time between two steps of a copy. A backup ends with its slowest copy, so one that took every free slot of
/// its node's budget would only add to a burst of writes, and then follow changes for longer.
pub(super) const STEP_INTERVAL: Duration = Duration::from_millis(10);

/// The pause before a part that could not be read is asked for again.
pub(super) const PART_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// For how long each run of a fenced node tells the other nodes. A supervisor that starts it again within a second leaves only short gaps.
pub(super) const TELLING_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const TELLING_INTERVAL: Duration = Duration::from_millis(100);

const _: () = {
    // A fenced node tells the others many times, since any packet may be lost.
    assert!(10 * TELLING_INTERVAL.as_millis() <= TELLING_TIMEOUT.as_millis());

    // A round that waits for one silent shard must not make the others drop their copies.
    assert!(RPC_TIMEOUT.as_millis() + MAX_ROUND_INTERVAL.as_millis() < ABANDONED_TIMEOUT.as_millis());
    // A copy can make progress between two rounds.
    assert!(STEP_INTERVAL.as_millis() < ROUND_INTERVAL.as_millis());
    // The schedule gives way only to a caller that is still remembered.
    assert!(QUEUE_TIMEOUT.as_millis() < WAITER_TIMEOUT.as_millis());
};
