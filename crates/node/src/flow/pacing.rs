//! A congested node tells each caller when to send its next frame.
//!
//! A frame costs a node far more than a request in it, and a refusal costs as much as an answer. So the way out of an
//! overload is for callers to send fewer and fuller frames. The node moves its queue out to them: each answer books the
//! next free slot in a schedule, and tells the caller how long it is until then. Slots are spaced a little wider than
//! the node has been seen to serve frames. Frames therefore come back evenly and no faster than they can be served,
//! however many callers there are, and the schedule empties by itself when they call less.
//!
//! Each token has its own schedule, as in Virtual Clock (Zhang, 1990), and only the busiest tokens' slots are spread.
//! So a caller that floods the node, or ignores its pauses, costs other tokens no pause.

use std::{collections::BTreeMap, time::Duration};

use wire::{Response, TokenId};

use super::{
    delay::QueueingDelay,
    timeouts::{REACTION_TIME, SPACING_INTERVAL, TARGET_DELAY},
};
use crate::env::output::ClientFrame;

/// A frame with this many answers has nothing to gain by a pause. Admission control alone limits such callers.
const FULL_FRAME: usize = 32;

/// Pacing begins only while frames hold fewer answers than this on average. Beyond it, they are not what the node is busy with.
const THIN_FRAME: f32 = 6.0;

/// A token is among the busiest if it is sent this share of the answers that the busiest is.
const BUSY_SHARE: f32 = 0.25;

/// Under congestion, slots are wider than frames were served by a factor within these bounds. Any wider, and the node
/// would sit idle when that is felt.
const WIDENING: [f32; 2] = [1.1, 1.4];

/// Without congestion, the spacing shrinks by this share in each such time, to find out what more the node can take.
const PROBING: f32 = 0.1;

/// Answers leave in bursts, one for each commit. So rates are moving averages, which fade by this factor at each review.
const FADING: f32 = 0.75;

#[derive(Default)]
pub(crate) struct Pacing {
    /// Empty unless the node is congested or has lately been.
    schedules: BTreeMap<TokenId, Schedule>,
    /// The answers that lately went in full frames.
    in_full_frames: f32,
    reviewed: Duration,
}

#[derive(Default)]
struct Schedule {
    spacing: Duration,
    last_slot: Duration,
    /// The longest queue that this token has caused. A pause stands in for that wait, and should be no longer.
    max_pause: Duration,
    /// What was lately sent, and in how much time.
    frames: f32,
    answers: f32,
    span: Duration,
}

impl Pacing {
    /// Sets the pause in each of a turn's answers.
    pub fn pace(&mut self, frames: &mut [ClientFrame], delay: &QueueingDelay, now: Duration) {
        if self.schedules.is_empty() {
            self.in_full_frames = 0.0;
            self.reviewed = now;
            if !delay.is_congested() {
                return;
            }
        } else if now >= self.reviewed + SPACING_INTERVAL {
            self.review(delay, now);
        }
        for ClientFrame { token, responses, .. } in frames.iter_mut().filter(|frame| !frame.responses.is_empty()) {
            if responses.len() >= FULL_FRAME {
                self.in_full_frames += responses.len() as f32;
            } else if delay.is_congested() || self.schedules.contains_key(token) {
                let pause = self.schedules.entry(*token).or_default().book(responses.len(), now);
                responses.iter_mut().for_each(|response| response.pause_ms = pause.as_millis() as u16);
            }
        }
    }

    pub fn longest_pause(&self, now: Duration) -> Duration {
        self.schedules.values().map(|schedule| schedule.pause(now)).max().unwrap_or_default()
    }

    fn review(&mut self, delay: &QueueingDelay, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        let most = self.schedules.values().map(|schedule| schedule.answers).fold(self.in_full_frames, f32::max);
        let in_full_frames = self.in_full_frames;
        self.in_full_frames *= FADING;
        self.schedules.retain(|_, schedule| {
            schedule.span += elapsed;
            let can_help =
                !schedule.spacing.is_zero() || schedule.answers + in_full_frames < THIN_FRAME * schedule.frames;
            if delay.is_congested() && can_help && schedule.answers >= BUSY_SHARE * most && schedule.frames >= 1.0 {
                schedule.widen(delay.standing() - TARGET_DELAY, now);
            } else {
                schedule.narrow(elapsed, now);
            }
            let is_needed = delay.is_congested() || schedule.is_short_of_slots();
            schedule.fade();
            is_needed
        });
    }
}

impl Schedule {
    fn pause(&self, now: Duration) -> Duration {
        self.last_slot.saturating_sub(now)
    }

    /// Takes the next slot for a frame, and returns the time until then.
    fn book(&mut self, answers: usize, now: Duration) -> Duration {
        self.frames += 1.0;
        self.answers += answers as f32;
        self.last_slot = (self.last_slot + self.spacing).clamp(now, now + self.max_pause);
        self.pause(now)
    }

    /// The longer the queue, the faster it must be worked off.
    fn widen(&mut self, queue: Duration, now: Duration) {
        let factor = WIDENING[0] + queue.div_duration_f32(self.pause(now) + REACTION_TIME);
        self.spacing = self.span.mul_f32(factor.min(WIDENING[1]) / self.frames);
        self.max_pause = self.max_pause.max(queue).min(Response::MAX_PAUSE);
    }

    fn narrow(&mut self, elapsed: Duration, now: Duration) {
        let reactions = elapsed.div_duration_f32(self.pause(now) + REACTION_TIME);
        self.spacing = self.spacing.div_f32(1.0 + PROBING * reactions);
    }

    /// Once every request could have a slot of its own, with a quarter to spare, there is nothing to gather.
    fn is_short_of_slots(&self) -> bool {
        self.spacing.mul_f32(self.answers) > self.span * 3 / 4
    }

    fn fade(&mut self) {
        self.frames *= FADING;
        self.answers *= FADING;
        self.span = self.span.mul_f32(FADING);
    }
}

#[cfg(test)]
mod tests {
    use wire::Answer;

    use super::*;
    use crate::ClientId;

    #[test]
    fn a_congested_node_paces_only_callers_whose_frames_are_thin() {
        for (answers, is_paced) in [(2, true), (12, false)] {
            let (mut pacing, mut delay, mut longest) = (Pacing::default(), QueueingDelay::default(), Duration::ZERO);
            for now in (0..1_000).map(Duration::from_millis) {
                delay.record(now, 4 * TARGET_DELAY);
                let responses = vec![Response::new(1, Answer::Done); answers];
                pacing.pace(&mut [ClientFrame { client: ClientId(1), token: TokenId(1), responses }], &delay, now);
                longest = longest.max(pacing.longest_pause(now));
            }
            assert_eq!(!longest.is_zero(), is_paced);
        }
    }
}
