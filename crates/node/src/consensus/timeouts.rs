//! The timeouts of Raft. A tick is `Limits::tick`.

use std::time::Duration;

pub(super) const HEARTBEAT_TICKS: usize = 5;
/// Leader stickiness: the longest that a follower trusts a silent leader, and so votes for nobody else.
pub(super) const STICKINESS_TICKS: usize = 25;
/// How long a replica that knows no leader waits before it campaigns, or campaigns again. Raft requires the range to
/// start above `STICKINESS_TICKS`.
pub(super) const ELECTION_TICKS: std::ops::Range<usize> = 27..40;
/// When a leader fails, its followers campaign in the roster's order, this far apart, so that no vote is split.
pub(super) const STAGGER_TICKS: usize = 3;
/// When elections keep failing, as on a slow network or disk, the timeout grows to at most this multiple.
pub(super) const MAX_BACKOFF: usize = 4;
pub(super) const MAX_ELECTION_TICKS: usize = ELECTION_TICKS.end * MAX_BACKOFF;
/// Raft's CheckQuorum: a leader that hears from no majority for this long steps down. So it is also the longest round
/// trip at which a group works.
pub(super) const CHECK_QUORUM_TICKS: u32 = 45;

/// An unvouched voter is taken to be up for this long after its last pre-vote, which bears the loss of one.
pub(super) const UNVOUCHED_SILENCE_TICKS: u32 = 2 * MAX_ELECTION_TICKS as u32;
/// How long candidates hold out for every vote. An unvouched voter with the longest log needs a campaign to learn the term, and
/// another to win.
pub(super) const HOLDOUT_TICKS: u32 = 3 * MAX_ELECTION_TICKS as u32;
/// How long a winner stays after that has failed. Only a leader can show the wait in its status, and be overruled.
pub(super) const HOLDOUT_PAUSE_TICKS: u32 = 4 * HOLDOUT_TICKS;

/// A repair that has found no place in this time is not waited for. That is several surveys.
pub(super) const PLACING_TIMEOUT: Duration = Duration::from_secs(1);

/// The least silence that counts as a failure. Sound virtual machines often stall for up to 100 ms, and the first tick
/// may fall just after a message.
pub(super) const MIN_SILENCE_TICKS: usize = 12;
/// The longest gap decays exponentially with this time constant, which halves it in about 350 ticks.
pub(super) const GAP_DECAY_TICKS: u32 = 512;

/// The pause between two reports of an absence.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// A shorter silence is not reported. A follower forgets an absence that its leader has not confirmed for this long.
pub(super) const MIN_ABSENCE: Duration = Duration::from_secs(1);

/// How long a leader waits for the last voter, before it asks the scribes. Their round takes about as long.
pub(super) const DICTATION_DELAY: Duration = Duration::from_millis(4);
/// The least pause before a scribe is asked the same again.
pub(super) const DICTATION_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A scribe or a voter that has been silent for this long is not waited for. It is four heartbeats.
pub(super) const SCRIBE_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a winner that has an operator's word still waits for its scribes. It is the longest round trip, and a sync.
pub(super) const PROMISE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a candidate goes by a scribe's page. It bears the longest round trip, and the loss of one.
pub(super) const PAGE_TTL: Duration = Duration::from_secs(1);
/// A whole group reads its scribes' pages so many times in `Limits::replace_after`.
pub(super) const SCRIBE_CHECKS_PER_REPLACEMENT: u32 = 3;

const _: () = {
    // One lost heartbeat is no failure.
    assert!(2 * HEARTBEAT_TICKS < MIN_SILENCE_TICKS);
    // The detector only shortens a follower's trust, and Raft campaigns only once that has ended.
    assert!(MIN_SILENCE_TICKS <= STICKINESS_TICKS && STICKINESS_TICKS < ELECTION_TICKS.start);
    // One lost report does not make a follower forget an absence.
    assert!(2 * REPORT_INTERVAL.as_millis() < MIN_ABSENCE.as_millis());
};
