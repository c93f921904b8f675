//! Lets a few answers wait for the caller's next frame of answers, on a node that is short of packets.
//!
//! In a large cluster, a frame's payments are answered together, but for those that needed a payee check or wait for a credit.
//! Each of those would have a frame to itself, and they would be most of a node's frames. So they *linger*, by the rule that
//! `routing` has for calls: while they are under a third of what their caller is owed. A caller's last answers never do.

use std::{collections::BTreeMap, time::Duration};

use wire::{Answer, Response, TokenId};

use super::timeouts::MAX_LINGER;
use crate::{
    ClientId,
    env::{
        Env,
        output::{Caller, ClientFrame},
    },
};

/// Answers linger only while the node sends more frames than this in a second, as counted over so many.
const MAX_FRAME_RATE: u32 = 1_500;
const COUNTED_FRAMES: u32 = 1_024;
/// More answers than this are worth a frame.
const MAX_HELD: usize = 4;

#[derive(Default)]
pub(crate) struct Lingering {
    /// The answers that each client has yet to be sent. It begins afresh with each count of frames, so no error lasts.
    #[expect(clippy::disallowed_types, reason = "the node numbers its clients")]
    owed: rustc_hash::FxHashMap<ClientId, usize>,
    /// Each with the time at which it must leave.
    held: BTreeMap<(ClientId, TokenId), (Duration, Vec<Response>)>,
    /// The frames that there would have been since `counted_since`, had none lingered.
    frames: u32,
    counted_since: Duration,
    /// Until when the node counts as short of packets.
    short_until: Duration,
}

impl Lingering {
    pub fn count_requests(&mut self, client: ClientId, requests: usize, now: Duration) {
        if now < self.short_until {
            *self.owed.entry(client).or_default() += requests;
        }
    }

    /// Takes out of this turn's frames the answers that are to linger, and puts back those that have. Only the frames
    /// of a cluster that `is_large` count.
    pub fn end_turn(&mut self, is_large: bool, env: &mut Env) {
        if is_large {
            self.count_frames(env.output.frames.len() as u32, env.now);
        }
        if env.now < self.short_until {
            env.output.frames.iter_mut().for_each(|frame| self.review(frame, env.now));
        }
        let due = Vec::from_iter(self.held.extract_if(.., |_, (due, _)| *due <= env.now));
        for ((client, token), (_, responses)) in due {
            self.settle(client, responses.len());
            responses.into_iter().for_each(|it| env.output.answer(Caller::Client(client, token, it.id), it.answer));
        }
        self.held.values().for_each(|&(due, _)| env.wake_on_beat(due));
    }

    fn count_frames(&mut self, frames: u32, now: Duration) {
        self.frames += frames;
        if self.frames >= COUNTED_FRAMES {
            let allowed = Duration::from_secs(1) * std::mem::take(&mut self.frames) / MAX_FRAME_RATE;
            if now < std::mem::replace(&mut self.counted_since, now) + allowed {
                self.short_until = now + allowed;
            }
            self.owed.clear();
        }
    }

    fn review(&mut self, ClientFrame { client, token, responses }: &mut ClientFrame, now: Duration) {
        let mut due = now + MAX_LINGER;
        if let Some((earlier, held)) = self.held.remove(&(*client, *token)) {
            due = earlier;
            responses.extend(held);
        }
        let is_thin = 3 * responses.len() < self.owed.get(client).copied().unwrap_or(0);
        let is_final = |response: &Response| !matches!(response.answer, Answer::Redirect(_) | Answer::Retry(_));
        if is_thin && now < due && (1..=MAX_HELD).contains(&responses.len()) && responses.iter().all(is_final) {
            self.held.insert((*client, *token), (due, std::mem::take(responses)));
        } else {
            self.settle(*client, responses.len());
        }
    }

    fn settle(&mut self, client: ClientId, answers: usize) {
        self.owed.entry(client).and_modify(|owed| *owed = owed.saturating_sub(answers));
    }
}
