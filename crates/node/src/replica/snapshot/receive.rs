//! Receives a snapshot from the leader, into memory and onto the disk at once, and then restarts the replica from it.

use std::{collections::VecDeque, time::Duration};

use ledger::{Restore, Shard};
use wire::{Addr, Note, PeerMessage, ReplicaId, SnapshotEnd, SnapshotSlice};

use super::File;
use crate::{
    SnapshotId,
    consensus::{Boots, Position, Start},
    context::Context,
    env::{
        Env,
        wal::{Record, Saved},
    },
    replica::Replica,
};

pub(crate) struct Receiving {
    sender: (ReplicaId, Addr),
    term: u64,
    /// The random id that the sender gave this copy.
    nonce: u64,
    heard_at: Duration,
    /// How many of the copy's messages have been taken, and the numbers of those whose slices are not written yet.
    taken: u64,
    unwritten: VecDeque<u64>,
    /// The start of a slice that comes in several messages.
    fragments: Vec<u8>,
    file: File,
    state: State,
}

enum State {
    Copying(Box<Restore>),
    Syncing(Box<Shard>, SnapshotEnd),
}

impl Receiving {
    /// What has arrived so far, counted as in [`Shard::size`].
    pub(crate) fn size(&self) -> u64 {
        match &self.state {
            State::Copying(restore) => restore.size(),
            State::Syncing(shard, _) => shard.size(),
        }
    }

    pub(super) fn appended(&mut self, file: SnapshotId, env: &mut Env) {
        if self.file.id == file {
            self.unwritten.pop_front();
            self.acknowledge(env);
        }
    }

    /// Sends a cumulative acknowledgement. The last slice is never acknowledged, so the leader keeps resending it and
    /// finds out if the copy is lost before it is installed.
    fn acknowledge(&self, env: &mut Env) {
        let ((to, addr), is_whole) = (&self.sender, matches!(self.state, State::Syncing(..)));
        let next = self.unwritten.front().copied().unwrap_or(self.taken - u64::from(is_whole));
        env.output.send(addr, PeerMessage::SnapshotAck { to: *to, copy: self.nonce, next });
    }

    pub(super) fn abandon(self, env: &mut Env) {
        self.file.delete(env);
        env.garbage.add(match self.state {
            State::Copying(restore) => restore.into_garbage(),
            State::Syncing(shard, _) => shard.into_garbage(),
        });
    }
}

impl Replica {
    pub(crate) fn awaits_snapshot_write(&self) -> bool {
        let awaits = |it: &Receiving| !it.unwritten.is_empty() || matches!(it.state, State::Syncing(..));
        self.receiving.as_ref().is_some_and(awaits)
    }

    /// A copy that may not begin yet is told that no slice is written yet.
    /// A slice that `goes_on` is only a fragment.
    pub(crate) fn receive_slice(
        &mut self,
        from: &Addr,
        mut slice: SnapshotSlice,
        goes_on: bool,
        may_begin: bool,
        env: &mut Env,
    ) {
        let consensus = &self.group.consensus;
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
                state,
            };
            if let Some(old) = self.receiving.replace(fresh) {
                old.abandon(env);
            }
        }
        let Some(receiving) = self.receiving.as_mut().filter(|receiving| receiving.nonce == slice.copy) else {
            return env.output.send(from, PeerMessage::SnapshotAck { to: slice.from, copy: slice.copy, next: 0 });
        };
        receiving.heard_at = env.now;
        let restore = match &mut receiving.state {
            State::Copying(restore) if slice.number == receiving.taken => restore,
            _ => return receiving.acknowledge(env),
        };
        receiving.taken += 1;
        if goes_on || !receiving.fragments.is_empty() {
            receiving.fragments.extend_from_slice(&slice.contents);
            if goes_on {
                return receiving.acknowledge(env);
            }
            slice.contents = std::mem::take(&mut receiving.fragments).into();
        }
        receiving.unwritten.push_back(slice.number);
        match (restore.absorb(&slice.contents), slice.end) {
            (Ok(None), None) => receiving.file.append(slice.contents, false, env),
            (Ok(Some(shard)), Some(end)) => {
                receiving.file.append(slice.contents, true, env);
                receiving.state = State::Syncing(Box::new(shard), end);
            }
            // The leader will hear that this copy is lost, and start another.
            _ => {
                if let Some(receiving) = self.receiving.take() {
                    receiving.abandon(env);
                }
            }
        }
    }

    pub(crate) fn abandon_silent_snapshot(&mut self, env: &mut Env) {
        let is_silent = |receiving: &mut Receiving| {
            matches!(receiving.state, State::Copying(_))
                && env.now - receiving.heard_at > 2 * env.config.limits.abort_after
        };
        if let Some(receiving) = self.receiving.take_if(is_silent) {
            receiving.abandon(env);
        }
    }

    pub(super) fn finish_receiving(&mut self, file: SnapshotId, cx: &mut Context) {
        let Some(receiving) = self.receiving.take_if(|receiving| receiving.file.id == file) else { return };
        let State::Syncing(_, end) = &receiving.state else {
            unreachable!("a snapshot file was finished before its last slice")
        };
        let position = Position { index: end.index, term: end.term };
        let (leader, term) = (receiving.sender.0, receiving.term);
        let consensus = &self.group.consensus;
        // Under another leader, this log may have been extended with entries that must not be thrown away.
        if consensus.term() != term {
            return receiving.abandon(&mut cx.env);
        }
        match receiving {
            Receiving { file, state: State::Syncing(shard, end), .. } if !consensus.reaches(position) => {
                self.restart_from(*shard, Saved { file: file.id, end }, cx)
            }
            needless => needless.abandon(&mut cx.env),
        }
        self.group.consensus.report_snapshot(leader, term, position, &cx.env);
    }

    /// Replaces the shard and the log with a snapshot. The log does not contain the snapshot's last entry, so no entry
    /// that it has beyond that index can have been committed.
    fn restart_from(&mut self, shard: Shard, snapshot: Saved, cx: &mut Context) {
        self.abandon_snapshots(&mut cx.env);
        let SnapshotEnd { index, term, commands, roster } = snapshot.end.clone();
        let (replica, hard_state) = (self.group.consensus.id(), self.group.consensus.hard_state());
        self.adopt_snapshot(snapshot, true, &mut cx.env);
        cx.env.wal.append(&Record::Appended { replica, hard_state, entries: Vec::new() });

        let group = &mut self.group;
        group.applied = Position { index, term };
        group.commands = commands;
        let start = Start {
            base: group.applied,
            roster,
            hard_state,
            entries: Vec::new(),
            applied: index,
            vouched: group.consensus.is_vouched(),
            boots: Boots::default(),
        };
        group.consensus.restart(start, &mut cx.env);
        cx.env.garbage.add(std::mem::replace(&mut group.shard, shard).into_garbage());
        cx.env.output.note(Note::Restored { group: group.id, replica });
        cx.hints.owners_changed = true;
    }
}
