//! The timeouts of flow control.

use std::time::Duration;

/// Background work takes one step in each slot of this length.
pub(super) const SLOT: Duration = Duration::from_millis(2);

/// The length of a slot while the node is congested.
pub(super) const CONGESTED_SLOT: Duration = Duration::from_millis(8);

/// Beats stay short for this long after a handoff, while its callers find the new leader and that learns their payees.
pub(super) const AFTER_HANDOFF: Duration = Duration::from_secs(2);

/// A standing delay above this means that the node is congested.
pub(super) const TARGET_DELAY: Duration = Duration::from_millis(5);

/// The standing delay is the shortest wait in the last two intervals of this length that had any turn.
pub(super) const DELAY_INTERVAL: Duration = Duration::from_millis(50);

/// The time that a turn's requests should take at most. It is under half of the silence that can start an election.
pub(super) const MAX_TURN: Duration = Duration::from_millis(50);

/// The changes in a slice may hold up its link for about this long. Nothing is answered meanwhile, so it is well short of the
/// silence that ends a copy. It is longer than a busy node takes to answer, so that its slices can still grow with the load.
pub(super) const MAX_SLICE_TIME: Duration = Duration::from_secs(2);

/// What is known of a link is dropped once no copy has used it for this long.
pub(super) const IDLE_LINK_TIMEOUT: Duration = Duration::from_secs(10);

/// How often the spacing of callers' frames is set.
pub(super) const SPACING_INTERVAL: Duration = Duration::from_millis(50);

/// A change of the spacing is felt after the pause that is being given, and this much more.
pub(super) const REACTION_TIME: Duration = Duration::from_millis(100);

/// The time that each record is allowed. Walking one takes about a quarter of it, so readers get that much of the node.
pub(super) const RECORD_TIME: Duration = Duration::from_micros(1);

/// What a file should take at most: half of the driver's timeout.
pub(super) const FILE_TIME: Duration = Duration::from_secs(15);

/// What a part of a backup should take. It has more margin than a file, since a timeout loses the whole copy.
pub(super) const PART_TIME: Duration = Duration::from_secs(10);

/// What a part may take if a slow link has been mistaken for a slow store.
pub(super) const MAX_PART_TIME: Duration = Duration::from_secs(24);
