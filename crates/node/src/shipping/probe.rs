//! Tells a node that cannot reach the archive from one whose uploads are only large, by writing a segment with nothing in it.
//!
//! A follower ships for its leader only if the leader's probe stalls and its own does not. On a link that is slow for both, a second
//! upload would only delay the first.

use std::time::Duration;

use rand::Rng;
use wire::{Reach, SegmentId};

use crate::{ArchiveTask, env::Env};

/// An upload that lasts longer is probed. Probes are at least so far apart.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// Several times what a store takes for a small object.
const PROBE_TIMEOUT: Duration = Duration::from_millis(600);
/// A prompt answer counts until the next one is late. So none from before a leader's upload began outlasts that one's probe.
const PROMPT_TTL: Duration = PROBE_INTERVAL.saturating_add(PROBE_TIMEOUT);

#[derive(Default)]
pub(super) struct Probe {
    /// With when it went to the driver.
    writing: Option<(SegmentId, Duration)>,
    /// When the last one ended, and what it has shown. One that was stored late shows nothing.
    ended: Option<(Duration, Reach)>,
}

impl Probe {
    pub fn reach(&self, now: Duration) -> Reach {
        match (self.writing, self.ended) {
            (Some((_, since)), _) if now > since + PROBE_TIMEOUT => Reach::Stalled,
            (_, Some((_, Reach::Stalled))) => Reach::Stalled,
            (_, Some((at, Reach::Prompt))) if now < at + PROMPT_TTL => Reach::Prompt,
            (Some(_), _) => Reach::Trying,
            (None, _) => Reach::Untried,
        }
    }

    /// It does nothing if one is under way, or has just ended.
    pub fn start(&mut self, waybill: u64, env: &mut Env) {
        if self.writing.is_none() && self.ended.is_none_or(|(at, _)| env.now >= at + PROBE_INTERVAL) {
            let id = SegmentId { waybill, name: env.rng.random() };
            self.writing = Some((id, env.now));
            env.use_archive(ArchiveTask::WriteSegment(id, Vec::new()));
        }
    }

    pub fn segment_written(&mut self, segment: SegmentId, is_durable: bool, now: Duration) {
        if let Some((_, since)) = self.writing.take_if(|it| it.0 == segment) {
            let if_stored = if now <= since + PROBE_TIMEOUT { Reach::Prompt } else { Reach::Untried };
            self.ended = Some((now, if is_durable { if_stored } else { Reach::Stalled }));
        }
    }
}
