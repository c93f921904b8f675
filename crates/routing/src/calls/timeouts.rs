//! How long a call waits for an answer, and how long it pauses before it is sent again.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng};

/// A node that owes an answer and says nothing at all for this long is suspected. Nodes hold a request for less, and a
/// leader's followers give up on it at about the same time.
pub(super) const SILENCE: Duration = Duration::from_millis(120);

/// The longest that a request waits for others to share its frame. It is about the time between a busy node's entries.
pub(super) const MAX_LINGER: Duration = Duration::from_millis(3);

/// The same, for a caller that has too many nodes to send each a frame that often.
pub(super) const MAX_ROUND: Duration = Duration::from_millis(20);

/// A node that usually answers sooner than this is asked about once it has owed an answer for this long. A killed process may
/// take longer than `SILENCE` to close its callers' sockets, though its followers have replaced it by now.
pub(super) const FIRST_INQUIRY_TIMEOUT: Duration = Duration::from_millis(40);

/// A node's calls last a second. One that it bore with for longer than this would end before anything was learned from its silence,
/// and so would the next.
pub(super) const MAX_NODES_PATIENCE: Duration = Duration::from_millis(500);

/// No question is taken to another replica sooner. A busy node answers only on its beat.
pub(super) const MIN_HEDGING_DELAY: Duration = Duration::from_millis(30);

/// The first and the longest pause after "try again".
pub(super) const BACKOFF: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(100)];

/// The same after "overloaded". Retries are load too.
pub(super) const OVERLOAD_BACKOFF: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(1000)];

/// The same after a congested node has had no leader to offer. A crowd's quick retries would starve its other shards.
/// A later route ends the pause.
pub(super) const CONGESTED_BACKOFF: [Duration; 2] = [Duration::from_millis(500), OVERLOAD_BACKOFF[1]];

pub(super) fn backoff([first, longest]: [Duration; 2], pauses: u8, rng: &mut SmallRng) -> Duration {
    (first * (1 << pauses.min(8))).min(longest) * rng.random_range(50..=100) / 100
}
