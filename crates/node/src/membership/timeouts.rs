//! The timeouts of repairs, scribes and censuses.

use std::time::Duration;

use placement::params::SURVEY_TIMEOUT;

/// The pause between `Create` messages to silent members, and between attempts to place a replacement.
pub(super) const REPAIR_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The pause between surveys of a zone in which there has been no place. While a zone is out, every group makes them.
pub(super) const ZONE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Once a voter has been silent for this long, its leader looks whether the rest of that zone is too. By then a failover is over.
pub(super) const ZONE_PROBE_DELAY: Duration = Duration::from_secs(1);
/// A founder that names a zone expects three, until no node has joined for this long.
pub(super) const ZONES_JOIN_TIMEOUT: Duration = Duration::from_secs(3);
/// A learner may be promoted once it has needed no longer than this for all that was committed. A count of entries would
/// shut out one that is only far away.
pub(super) const MAX_LEARNER_LAG: Duration = Duration::from_millis(500);

/// A node that has not taken a scribe's post in this time is passed over. It is the longest round trip at which a group works, and a sync.
pub(super) const HIRING_TIMEOUT: Duration = Duration::from_millis(600);
/// The pause before a group that has found no scribes looks again.
pub(super) const HIRING_PAUSE: Duration = Duration::from_secs(1);
/// Scribes are dismissed once two have been silent for this long, or one beside a voter. The group then depends on each of the rest.
pub(super) const DISMISSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a node takes no post after an operator has asked for its release. The request is repeated sooner than that.
pub(super) const RESIGNATION_TTL: Duration = Duration::from_secs(5);

/// The pause between calls to a node that has left, which show whether it still runs.
pub(super) const LEAVER_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A node that has left is removed once it has been silent for this long.
pub(super) const LEAVER_TIMEOUT: Duration = Duration::from_secs(60);

/// From the start of one round of a prefix's census to the start of the next. It bounds what any number of probes can cost.
pub(super) const MIN_CENSUS_INTERVAL: Duration = Duration::from_millis(250);
/// A voter that takes longer to give its status is not counted.
pub(super) const VOTER_TIMEOUT: Duration = Duration::from_millis(500);
/// A caller waits this long for a census: enough for the round that is under way, and for the next.
pub(super) const CENSUS_TIMEOUT: Duration = Duration::from_millis(1_500);

const _: () = {
    // A caller may wait for two rounds, each of which meets a silent voter.
    assert!(2 * VOTER_TIMEOUT.as_millis() + MIN_CENSUS_INTERVAL.as_millis() < CENSUS_TIMEOUT.as_millis());
    // A survey can be judged by the next attempt at a repair.
    assert!(SURVEY_TIMEOUT.as_millis() < REPAIR_RETRY_INTERVAL.as_millis());
};
