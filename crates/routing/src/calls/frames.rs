//! Packs a client's requests into frames, and decides when each frame leaves.
//!
//! A frame costs both ends about as much as thirty transfers in it. So while a node owes a caller answers, the caller's
//! next payments and reads *linger* until they are half as many as those, as in Nagle's algorithm. A busy caller thus sends
//! about two frames in a round trip, and fuller ones as the cluster slows. One with few open calls never waits.

#![expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]

use std::time::Duration;

use rustc_hash::FxHashMap;
use wire::{Addr, Request};

use super::timeouts::MAX_LINGER;

/// A frame of this many requests would gain little by more.
const FULL_FRAME: usize = 64;

#[derive(Default)]
pub(super) struct Frames {
    by_node: FxHashMap<Addr, Frame>,
    /// The nodes whose frames hold something, and when each must leave. The earliest is first.
    begun: Vec<(Addr, Duration)>,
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
    fn may_linger(&self) -> bool {
        !self.is_urgent && self.requests.len() < FULL_FRAME && 3 * self.requests.len() < self.owed
    }
}

impl Frames {
    /// Adds a first attempt. If it `is_prompt`, it is owed an answer until [`Frames::settle`] is told otherwise.
    pub fn push(&mut self, now: Duration, node: &Addr, request: Request, is_prompt: bool) {
        let frame = match self.by_node.get_mut(node) {
            Some(frame) => frame,
            None => self.by_node.entry(node.clone()).or_default(),
        };
        if frame.requests.is_empty() {
            frame.requests.reserve_exact(frame.usual_length.next_power_of_two());
            self.begun.push((node.clone(), now + MAX_LINGER));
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
        self.begun.retain(|(other, _)| other != node);
        self.by_node.get_mut(node).into_iter().for_each(|frame| frame.requests.clear());
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.begun.first().map(|&(_, due)| due)
    }

    /// Takes the frames that should not wait beyond `now`.
    pub fn take_due(&mut self, now: Duration) -> Vec<(Addr, Vec<Request>)> {
        let mut frames = Vec::new();
        self.begun.retain(|(node, due)| {
            let frame = self.by_node.get_mut(node).expect("a frame that was begun is missing");
            let lingers = now < *due && frame.may_linger();
            if !lingers {
                (frame.is_urgent, frame.usual_length) = (false, frame.requests.len());
                frames.push((node.clone(), std::mem::take(&mut frame.requests)));
            }
            lingers
        });
        frames
    }

    fn of(&mut self, node: &Addr) -> &mut Frame {
        self.by_node.get_mut(node).expect("a node that was sent a request has no frame")
    }
}
