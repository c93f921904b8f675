//! Streams a leader's shard to one member, with a sliding window and go-back-N retransmission.
//!
//! A copy goes on for as long as the member answers its slices, however slow its disk or long its queue. Starting again
//! would only add to that queue.

use std::{collections::VecDeque, time::Duration};

use ledger::CopyId;
use rand::Rng;
use wire::{Member, PeerMessage, SnapshotSlice};

use super::WINDOW;
use crate::{
    context::Context,
    env::Env,
    flow::budget::{CopyJob, Priority},
    group::Group,
    replica::Replica,
};

/// A slice is sent this many times before the copy counts as stalled.
const ATTEMPTS: u32 = 10;

fn resend_time(env: &Env) -> Duration {
    env.now + env.config.limits.abort_after / ATTEMPTS
}

pub(crate) struct Sending {
    to: Member,
    term: u64,
    copy: CopyId,
    /// The log index that the snapshot stands for. It is known once the last slice is taken.
    index: Option<u64>,
    /// A random id, by which the member tells this copy's slices from an earlier copy's.
    nonce: u64,
    taken: u64,
    unacknowledged: VecDeque<SnapshotSlice>,
    job: CopyJob,
    resend_at: Duration,
    /// When the member last answered, or last had nothing to answer.
    heard_at: Duration,
    /// Whether the member has lost slices that it had acknowledged.
    is_lost: bool,
}

impl Replica {
    /// Starts and ends the sending of snapshots to members that need one. A new leader does this even before it has
    /// committed anything, since it may need that member for a majority.
    pub(crate) fn review_snapshot_sends(&mut self, env: &mut Env) {
        let group = &mut self.group;
        let (consensus, term) = (&group.consensus, group.consensus.term());
        let followers = consensus.roster().members().filter(|it| consensus.leads() && it.replica != consensus.id());
        let mut lagging: Vec<Member> =
            followers.filter(|member| consensus.progress(member.replica).needs_snapshot).cloned().collect();
        // The log may have moved on again by the time that a snapshot arrives. The member then needs another.
        let has_arrived = |it: &Sending| it.index.is_some_and(|index| consensus.progress(it.to.replica).next > index);
        let is_over =
            |it: &mut Sending| it.term != term || !lagging.contains(&it.to) || it.has_stalled(env) || has_arrived(it);
        let over: Vec<Sending> = self.sending.extract_if(.., is_over).collect();
        for sending in over {
            if let Some(leader) = self.leader.as_mut().filter(|_| sending.term == term && sending.has_stalled(env)) {
                leader.copy_failed(sending.to.replica, group);
            }
            sending.end(group);
        }
        lagging.retain(|member| {
            group.is_responsive(member, env) && self.sending.iter().all(|sending| sending.to != *member)
        });
        self.sending.extend(lagging.into_iter().map(|member| Sending::new(member, group, env)));
    }
}

impl Sending {
    fn new(to: Member, group: &mut Group, env: &mut Env) -> Sending {
        Sending {
            to,
            term: group.consensus.term(),
            copy: group.shard.start_copy(),
            index: None,
            nonce: env.rng.random(),
            taken: 0,
            unacknowledged: VecDeque::new(),
            job: CopyJob::new(group.inflow()),
            resend_at: resend_time(env),
            heard_at: env.now,
            is_lost: false,
        }
    }

    pub fn advance(&mut self, is_move: bool, group: &mut Group, cx: &mut Context) {
        if cx.env.now >= self.resend_at {
            self.resend_at = resend_time(&cx.env);
            self.unacknowledged.iter().for_each(|slice| self.send(slice, &mut cx.env));
        }
        // During a move the group still has all its voters.
        let priority = if is_move { Priority::Low } else { Priority::High };
        if self.unacknowledged.is_empty() {
            self.heard_at = cx.env.now;
        }
        // The window opens once the member has made room for this copy.
        let window = if self.has_begun() { WINDOW } else { 1 };
        if self.index.is_none()
            && (self.unacknowledged.len() as u64) < window
            && let Some(records) = cx.next_step(&mut self.job, priority, group.inflow())
        {
            let slice = group.shard.next_slice(self.copy, records);
            self.index = slice.last.then_some(group.applied.index);
            let slice = SnapshotSlice {
                from: group.consensus.id(),
                to: self.to.replica,
                term: self.term,
                copy: self.nonce,
                number: self.taken,
                contents: slice.contents,
                end: slice.last.then(|| group.snapshot_end()),
            };
            self.taken += 1;
            self.send(&slice, &mut cx.env);
            self.unacknowledged.push_back(slice);
        }
    }

    fn send(&self, slice: &SnapshotSlice, env: &mut Env) {
        env.output.send(&self.to.addr, PeerMessage::Snapshot(Box::new(slice.clone())));
    }

    pub fn acknowledged(&mut self, nonce: u64, next: u64, env: &Env) {
        if nonce != self.nonce {
            return;
        }
        self.heard_at = env.now;
        self.is_lost |= next == 0 && self.has_begun();
        while self.unacknowledged.pop_front_if(|slice| slice.number < next).is_some() {
            self.resend_at = resend_time(env);
        }
    }

    /// Whether the member has written any slice.
    fn has_begun(&self) -> bool {
        (self.unacknowledged.len() as u64) < self.taken
    }

    /// Whether to abandon this copy and start another. While a copy is stalled, its unsent changes pile up in memory.
    fn has_stalled(&self, env: &Env) -> bool {
        self.is_lost || !self.unacknowledged.is_empty() && env.now - self.heard_at > env.config.limits.abort_after
    }

    pub(super) fn end(self, group: &mut Group) {
        if self.index.is_none() {
            group.shard.cancel_copy(self.copy);
        }
    }
}
