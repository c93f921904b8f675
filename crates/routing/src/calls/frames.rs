//! Packs a client's requests into frames, and decides when each frame leaves.
//!
//! A frame costs both ends about as much as thirty transfers in it. So while a node owes a caller answers, the caller's
//! next payments and reads *linger* until they are half as many as those, as in Nagle's algorithm. A busy caller thus sends
//! about two frames in a round trip, and fuller ones as the cluster slows. One with few open calls never waits.
//!
//! Among a hundred nodes that would still be a frame for every two or three calls. So a caller with more than a dozen
//! also keeps to a rate of frames, and the nodes that owe it answers take turns.

#![expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]

use std::time::Duration;

use rustc_hash::FxHashMap;
use wire::{Addr, Request};

use super::timeouts::{MAX_LINGER, MAX_ROUND};

/// A frame of this many requests would gain little by more.
const FULL_FRAME: usize = 64;
/// The frames a second that a caller with many nodes keeps to, and how many it may be ahead of that.
const MAX_FRAME_RATE: u32 = 4_000;
const BURST: u32 = 128;
/// At that rate, so many nodes can each have a frame in [`MAX_LINGER`].
const FEW_NODES: usize = 12;

#[derive(Default)]
pub(super) struct Frames {
    frames: Vec<(Addr, Frame)>,
    /// Each node's place in `frames`.
    places: FxHashMap<Addr, usize>,
    /// The places of the frames that hold something, and since when. The earliest is first.
    begun: Vec<(usize, Duration)>,
    /// When the rate of frames will have been kept to, as in the generic cell rate algorithm.
    paid_until: Duration,
}

/// The next frame for one node.
#[derive(Default)]
struct Frame {
    requests: Vec<Request>,
    is_urgent: bool,
    /// The prompt calls that the node has yet to answer, including those in this frame.
    owed: usize,
    /// How many the last frame held.
    usual_length: usize,
}

impl Frame {
    /// Whether more calls are likely to join it, and would be worth a wait.
    fn may_wait(&self) -> bool {
        !self.is_urgent && self.requests.len() < FULL_FRAME && self.owed.max(self.usual_length) > 2
    }

    fn take(&mut self) -> Vec<Request> {
        (self.is_urgent, self.usual_length) = (false, self.requests.len());
        std::mem::take(&mut self.requests)
    }

    fn is_thin(&self) -> bool {
        3 * self.requests.len() < self.owed
    }
}

impl Frames {
    /// Adds a first attempt. If it `is_prompt`, it is owed an answer until [`Frames::settle`] is told otherwise.
    pub fn push(&mut self, now: Duration, node: &Addr, request: Request, is_prompt: bool) {
        let place = self.places.get(node).copied().unwrap_or_else(|| {
            self.places.insert(node.clone(), self.frames.len());
            self.frames.push((node.clone(), Frame::default()));
            self.frames.len() - 1
        });
        let frame = &mut self.frames[place].1;
        if frame.requests.is_empty() {
            frame.requests.reserve_exact(frame.usual_length.next_power_of_two());
            self.begun.push((place, now));
        }
        frame.owed += usize::from(is_prompt);
        frame.requests.push(request);
    }

    /// Adds a request that must leave at once. It takes the rest of its frame along.
    pub fn push_urgent(&mut self, now: Duration, node: &Addr, request: Request) {
        self.push(now, node, request, false);
        self.of(node).is_urgent = true;
    }

    /// So many prompt calls to `node` are no longer in their first attempts.
    pub fn settle(&mut self, node: &Addr, calls: usize) {
        self.of(node).owed -= calls;
    }

    /// Drops what waits for a connection that has broken.
    pub fn discard(&mut self, node: &Addr) {
        let Some(&place) = self.places.get(node) else { return };
        self.begun.retain(|&(other, _)| other != place);
        self.frames[place].1.requests.clear();
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.begun.first().map(|&(_, since)| self.next_turn().clamp(since + MAX_LINGER, since + MAX_ROUND))
    }

    pub fn has_many_nodes(&self) -> bool {
        self.frames.len() > FEW_NODES
    }

    /// How far apart a node's frames are, if the nodes are taking turns. Otherwise zero.
    pub fn round(&self, now: Duration) -> Duration {
        let nodes = if self.next_turn() + MAX_LINGER > now && self.paid_until > now { self.frames.len() } else { 0 };
        (Duration::from_secs(nodes as u64) / MAX_FRAME_RATE).min(MAX_ROUND)
    }

    /// When the rate of frames allows another.
    fn next_turn(&self) -> Duration {
        self.paid_until.saturating_sub(Duration::from_secs(1) * BURST / MAX_FRAME_RATE)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = (Addr, Vec<Request>)> {
        self.begun.drain(..).map(|(place, _)| (self.frames[place].0.clone(), self.frames[place].1.take()))
    }

    pub fn is_empty(&self) -> bool {
        self.begun.is_empty()
    }

    /// Shows `take` each frame that holds something. It must take all of its requests or none.
    pub fn offer(&mut self, mut take: impl FnMut(&Addr, &mut Vec<Request>)) {
        self.begun.retain(|&(place, _)| {
            let (node, frame) = &mut self.frames[place];
            take(node, &mut frame.requests);
            if frame.requests.is_empty() {
                frame.is_urgent = false;
                frame.requests.shrink_to(FULL_FRAME);
            }
            !frame.requests.is_empty()
        });
    }

    /// Takes the frames that should not wait beyond `now`.
    pub fn take_due(&mut self, now: Duration) -> Vec<(Addr, Vec<Request>)> {
        let (mut frames, mut begun) = (Vec::new(), std::mem::take(&mut self.begun));
        let mut has_turn = self.next_turn() <= now;
        begun.retain(|&(place, since)| {
            let (node, frame) = &mut self.frames[place];
            let is_early = if has_turn { frame.is_thin() && now < since + MAX_LINGER } else { now < since + MAX_ROUND };
            if is_early && frame.may_wait() {
                return true;
            }
            let is_counted = has_turn && frame.requests.len() < FULL_FRAME;
            frames.push((node.clone(), frame.take()));
            if is_counted && self.has_many_nodes() {
                self.paid_until = self.paid_until.max(now) + Duration::from_secs(1) / MAX_FRAME_RATE;
                has_turn = self.next_turn() <= now;
            }
            false
        });
        self.begun = begun;
        frames
    }

    fn of(&mut self, node: &Addr) -> &mut Frame {
        &mut self.frames[*self.places.get(node).expect("a node that was sent a request has no frame")].1
    }
}

#[cfg(test)]
mod tests {
    use wire::{DataOp, Op, Relay, TokenId};

    use super::*;

    #[test]
    fn a_frame_that_is_left_is_offered_again_with_what_has_joined_it() {
        let (mut frames, [near, far]) = (Frames::default(), ["near:1", "far:1"].map(Addr::from));
        let steps = [(1, &near, &far), (2, &far, &near), (3, &far, &far), (4, &near, &near), (5, &far, &far)];
        let taken = steps.map(|(id, to, wanted)| {
            let request = Request { id, relay: Relay::No, token: TokenId::NONE, op: Op::Data(DataOp::Routes) };
            frames.push(Duration::ZERO, to, request, true);
            let mut ids = Vec::new();
            frames.offer(|node, requests| {
                if node == wanted {
                    ids.extend(requests.drain(..).map(|request| request.id));
                }
            });
            (ids, frames.is_empty())
        });
        assert_eq!(taken, [(vec![], false), (vec![1], false), (vec![2, 3], true), (vec![4], true), (vec![5], true)]);
    }
}
