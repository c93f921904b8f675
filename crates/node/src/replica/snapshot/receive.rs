//! Receives a snapshot from the leader, into memory and onto the disk at once, and then restarts the replica from it.

use std::{collections::VecDeque, time::Duration};

use ledger::{Restore, Shard};
use wire::{Addr, Note, PeerMessage, ReplicaId, SnapshotEnd, SnapshotSlice, Tip};

use super::{
    file::File,
    head_start::{Donor, HeadStart, Step},
    kind::SliceKind,
};
use crate::{SnapshotId, consensus::Consensus, env::Env, group::Group};

struct Receiving {
    sender: (ReplicaId, Addr),
    term: u64,
    /// The random id that the sender gave this copy.
    nonce: u64,
    heard_at: Duration,
    /// How many of the copy's messages have been taken, and the numbers of those whose slices are not written yet, or
    /// not applied to a head start.
    taken: u64,
    unwritten: VecDeque<u64>,
    /// The start of a slice that comes in several messages.
    fragments: Vec<u8>,
    file: File,
    is_synced: bool,
    state: State,
}

enum State {
    Copying(Box<Restore>),
    HeadStart(Box<HeadStart>),
    Syncing(Box<Shard>, SnapshotEnd),
}

impl State {
    fn discard(self, env: &mut Env) {
        let garbage = match self {
            State::Copying(restore) => Some(restore.into_garbage()),
            State::HeadStart(head_start) => head_start.into_garbage(),
            State::Syncing(shard, _) => Some(shard.into_garbage()),
        };
        garbage.into_iter().for_each(|garbage| env.garbage.add(garbage));
    }
}

impl Receiving {
    /// Sends a cumulative acknowledgement. The last slice is never acknowledged, so the leader keeps resending it and
    /// finds out if the copy is lost before it is installed.
    fn acknowledge(&self, env: &mut Env) {
        let ((to, addr), is_whole) = (&self.sender, self.is_whole());
        let next = self.unwritten.front().copied().unwrap_or(self.taken - u64::from(is_whole));
        env.output.send(addr, PeerMessage::SnapshotAck { to: *to, copy: self.nonce, next });
    }

    fn abandon(self, env: &mut Env) {
        self.file.delete(env);
        self.state.discard(env);
    }

    fn is_whole(&self) -> bool {
        matches!(self.state, State::Syncing(..))
    }

    /// Drops the slices of the shard that came before the leader heard of the head start.
    fn begin_head_start(&mut self, env: &mut Env) {
        std::mem::replace(&mut self.file, File::new(env)).delete(env);
        std::mem::replace(&mut self.state, State::HeadStart(Box::new(HeadStart::new()))).discard(env);
        self.unwritten.clear();
    }
}

/// A snapshot that is whole, in memory and on the disk.
pub(super) struct Received {
    pub leader: ReplicaId,
    pub term: u64,
    pub file: File,
    pub shard: Box<Shard>,
    pub end: SnapshotEnd,
}

impl Received {
    pub fn abandon(self, env: &mut Env) {
        self.file.delete(env);
        env.garbage.add(self.shard.into_garbage());
    }
}

/// The snapshot that one replica is receiving, if any.
#[derive(Default)]
pub(crate) struct Incoming {
    receiving: Option<Receiving>,
    installed: Option<Installed>,
    /// Whether a head start has failed to match the leader's shard. No other is offered then.
    pub head_start_differs: bool,
}

/// A copy that is whole. Its leader hears so only once this write to the log is synced, and must not take it for lost before.
struct Installed {
    nonce: u64,
    last_slice: u64,
    write: u64,
}

impl Incoming {
    pub fn is_under_way(&self) -> bool {
        self.receiving.is_some()
    }

    /// What has arrived so far, counted as in [`Shard::size`].
    pub fn size(&self) -> u64 {
        self.receiving.as_ref().map_or(0, |receiving| match &receiving.state {
            State::Copying(restore) => restore.size(),
            State::HeadStart(head_start) => head_start.size(),
            State::Syncing(shard, _) => shard.size(),
        })
    }

    /// The size of its file so far, if more is to come.
    pub(super) fn unfinished_bytes(&self) -> u64 {
        self.receiving.as_ref().filter(|it| !it.is_whole()).map_or(0, |it| it.file.bytes)
    }

    pub fn awaits_write(&self) -> bool {
        self.receiving.as_ref().is_some_and(|it| match &it.state {
            State::Copying(_) => !it.unwritten.is_empty(),
            State::HeadStart(head_start) => head_start.awaits_write(&it.file),
            State::Syncing(..) => !it.is_synced,
        })
    }

    /// A copy that may not begin yet is told that no slice is written yet.
    pub fn receive_slice(
        &mut self,
        from: &Addr,
        mut slice: SnapshotSlice,
        kind: SliceKind,
        may_begin: bool,
        consensus: &Consensus,
        env: &mut Env,
    ) {
        // On a narrow link a slice is itself the silence after which a follower forgets who leads.
        if !consensus.has_followed(slice.from, slice.term) {
            return;
        }
        if slice.number == 0 && self.receiving.as_ref().map_or(may_begin, |it| it.nonce != slice.copy) {
            let state = State::Copying(Box::new(Restore::new(env.cluster_config().max_depth, env.config.hash_secret)));
            let sender = (slice.from, from.clone());
            let fresh = Receiving {
                sender,
                term: slice.term,
                nonce: slice.copy,
                heard_at: env.now,
                taken: 0,
                unwritten: VecDeque::new(),
                fragments: Vec::new(),
                file: File::new(env),
                is_synced: false,
                state,
            };
            if let Some(old) = self.receiving.replace(fresh) {
                old.abandon(env);
            }
        }
        let Some(receiving) = self.receiving.as_mut().filter(|receiving| receiving.nonce == slice.copy) else {
            let unreported =
                self.installed.as_ref().filter(|it| it.nonce == slice.copy && !env.wal.is_synced(it.write));
            let next = unreported.map_or(0, |installed| installed.last_slice);
            return env.output.send(from, PeerMessage::SnapshotAck { to: slice.from, copy: slice.copy, next });
        };
        receiving.heard_at = env.now;
        if slice.number != receiving.taken || receiving.is_whole() {
            return receiving.acknowledge(env);
        }
        receiving.taken += 1;
        let goes_on = kind == SliceKind::Fragment;
        if goes_on || !receiving.fragments.is_empty() {
            receiving.fragments.extend_from_slice(&slice.contents);
            if goes_on {
                return receiving.acknowledge(env);
            }
            slice.contents = std::mem::take(&mut receiving.fragments).into();
        }
        if kind == SliceKind::Entries && matches!(receiving.state, State::Copying(_)) {
            receiving.begin_head_start(env);
        }
        receiving.unwritten.push_back(slice.number);
        let restore = match (&mut receiving.state, kind) {
            (State::Copying(restore), _) => restore,
            (State::HeadStart(head_start), SliceKind::Entries) => return head_start.push(slice.contents, slice.end),
            _ => return self.abandon(env),
        };
        match (restore.absorb(&slice.contents), slice.end) {
            (Ok(None), None) => receiving.file.append(slice.contents, false, env),
            (Ok(Some(shard)), Some(end)) => {
                receiving.file.append(slice.contents, true, env);
                receiving.state = State::Syncing(Box::new(shard), end);
            }
            // The leader will hear that this copy is lost, and start another.
            _ => self.abandon(env),
        }
    }

    pub fn has_head_start(&self) -> bool {
        matches!(self.receiving, Some(Receiving { state: State::HeadStart(_), .. }))
    }

    /// Whether it has a head start that waits for neither the leader nor the disk.
    pub fn can_step(&self) -> bool {
        matches!(&self.receiving, Some(Receiving { state: State::HeadStart(it), file, .. }) if it.can_step(file))
    }

    /// Takes one step of the head start. It must [be able to](Incoming::can_step).
    pub fn step(&mut self, records: u32, donor: Option<Donor>, group: &Group, env: &mut Env) {
        let Some(receiving) = &mut self.receiving else { return };
        let State::HeadStart(head_start) = &mut receiving.state else { return };
        let note = |matches| Note::HeadStart { group: group.id, replica: group.consensus.id(), matches };
        match head_start.step(records, receiving.nonce, donor, &mut receiving.file, env) {
            Step::GoesOn => {}
            Step::Applied => {
                receiving.unwritten.pop_front();
                receiving.acknowledge(env);
            }
            Step::Whole(shard, end) => {
                receiving.state = State::Syncing(shard, *end);
                env.output.note(note(true));
            }
            Step::Lost => self.abandon(env),
            Step::Differs => {
                self.head_start_differs = true;
                env.output.note(note(false));
                self.abandon(env);
            }
        }
    }

    pub fn abandon_if_silent(&mut self, consensus: &Consensus, env: &mut Env) {
        let is_silent = |receiving: &mut Receiving| {
            let is_complete = receiving.is_whole() && consensus.named_snapshot_end(receiving.nonce).is_some();
            !is_complete && env.now - receiving.heard_at > 2 * env.config.limits.abort_after
        };
        if let Some(receiving) = self.receiving.take_if(is_silent) {
            receiving.abandon(env);
        }
    }

    pub(super) fn note_synced(&mut self, file: SnapshotId) {
        self.receiving.iter_mut().for_each(|it| it.is_synced |= it.file.id == file);
    }

    /// The snapshot and where it ends, once it is whole and on the disk, and its sender has named that end.
    pub fn synced(&self, consensus: &Consensus) -> Option<(&Shard, Tip)> {
        match &self.receiving {
            Some(Receiving { state: State::Syncing(shard, _), is_synced: true, nonce, .. }) => {
                Some((shard, consensus.named_snapshot_end(*nonce)?))
            }
            _ => None,
        }
    }

    /// Gives a snapshot that is synced to `install`, and returns what that does.
    pub(super) fn finish<T>(
        &mut self,
        env: &mut Env,
        install: impl FnOnce(Received, &mut Env) -> Option<T>,
    ) -> Option<T> {
        let receiving = self.receiving.take_if(|it| it.is_synced)?;
        let Receiving { sender, term, file, state, nonce, taken, .. } = receiving;
        let State::Syncing(shard, end) = state else {
            unreachable!("a snapshot file was finished before its last slice")
        };
        let result = install(Received { leader: sender.0, term, file, shard, end }, env);
        self.installed = Some(Installed { nonce, last_slice: taken - 1, write: env.wal.latest() });
        result
    }

    pub(super) fn appended(&mut self, file: SnapshotId, env: &mut Env) {
        if let Some(receiving) = self.receiving.as_mut().filter(|it| it.file.id == file) {
            if let State::HeadStart(head_start) = &mut receiving.state {
                return head_start.appended();
            }
            receiving.unwritten.pop_front();
            receiving.acknowledge(env);
        }
    }

    pub(super) fn abandon(&mut self, env: &mut Env) {
        if let Some(receiving) = self.receiving.take() {
            receiving.abandon(env);
        }
    }
}
