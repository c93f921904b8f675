//! Snapshots. A replica saves one so that the log can be trimmed (`save`), and a leader streams one to a member that is
//! too far behind for the log (`send` and `receive`). A rebooted node is sent only the entries that it lacks (`head_start`).
//!
//! **Invariant:** a snapshot is the shard exactly as it was at one index, and it counts only once its whole file is
//! synced and the log names it. It is taken in small slices between other work, like pre-copy in live migration: each
//! slice carries some records, and the changes to the records already taken. So the whole stands for the moment of the
//! *last* slice.

mod file;
mod head_start;
mod kind;
mod receive;
mod save;
mod send;

use ledger::Shard;
use wire::{Note, SnapshotEnd, Tip};

pub(crate) use self::{file::admits_snapshot, kind::SliceKind};
use self::{
    head_start::{Donation, Donor},
    receive::{Incoming, Received},
    save::Saving,
    send::Outgoing,
};
use crate::{
    Effect, SnapshotId, SnapshotWrite,
    consensus::{Boots, Position, Start},
    env::{
        Env,
        wal::{Record, Saved},
    },
    flow::budget::Slots,
    group::{Group, loan::Lendable},
};

/// The shard that a leader's snapshot has replaced, and the last snapshot that was saved of it.
type Displaced = (Shard, Option<Saved>);

/// One replica's snapshots.
#[derive(Default)]
pub(crate) struct Snapshots {
    /// The one that the log names.
    pub saved: Option<Saved>,
    /// Its [estimated size](Shard::copy_bytes), or 0 if it is from before the node's start.
    pub saved_bytes: u64,
    saving: Option<Saving>,
    pub outgoing: Outgoing,
    pub incoming: Incoming,
    donation: Option<Donation>,
}

impl Snapshots {
    pub fn new(saved: Option<Saved>) -> Snapshots {
        Snapshots { saved, ..Snapshots::default() }
    }

    pub fn donor<'a>(&'a mut self, group: &'a mut Group) -> Donor<'a> {
        Donor { group, donation: &mut self.donation }
    }

    pub fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    /// Starts a snapshot, or takes its next slice if that is due.
    pub fn save(&mut self, group: &mut Group, slots: &mut Slots, env: &mut Env) {
        if admits_snapshot(group.shard.copy_bytes(), env) {
            self.saving.get_or_insert_with(|| Saving::new(group, env)).advance(group, slots, env);
        }
    }

    /// Deletes the unfinished files for which the disk has no room. Their copies begin again later.
    pub fn abandon_without_room(&mut self, group: &mut Group, env: &mut Env) {
        let has_room = admits_snapshot(group.shard.copy_bytes(), env);
        if let Some(saving) = self.saving.take_if(|saving| saving.is_copying() && !has_room) {
            saving.abandon(&mut group.shard, env);
        }
        if !admits_snapshot(self.incoming.unfinished_bytes(), env) {
            self.incoming.abandon(env);
        }
    }

    pub fn appended(&mut self, file: SnapshotId, env: &mut Env) {
        if let Some(saving) = &mut self.saving {
            saving.appended(file);
        }
        self.incoming.appended(file, env);
    }

    /// Takes the news that a file is synced.
    pub fn finished(&mut self, file: SnapshotId, group: &mut Group, env: &mut Env) {
        if let Some(saved) = self.saving.take_if(|saving| saving.file() == file).and_then(Saving::finish) {
            self.saved_bytes = group.shard.copy_bytes();
            self.adopt(saved, false, group, env).into_iter().for_each(|old| delete(old, env));
            group.consensus.note_snapshot_saved(env);
        }
        self.incoming.note_synced(file);
    }

    /// Restarts the group from the snapshot that it has received, if that is still of use.
    pub fn install_synced(&mut self, end: Tip, group: &mut Group, env: &mut Env) -> Option<Displaced> {
        let mut incoming = std::mem::take(&mut self.incoming);
        let displaced = incoming.finish(env, |received, env| self.install(received, end, group, env));
        self.incoming = incoming;
        displaced
    }

    fn install(&mut self, received: Received, end: Tip, group: &mut Group, env: &mut Env) -> Option<Displaced> {
        let Received { leader, term, .. } = received;
        // Under another leader, this log may have been extended with entries that must not be thrown away.
        if group.consensus.is_contradicted() || group.consensus.term() != term {
            received.abandon(env);
            return None;
        }
        let displaced = if group.consensus.reaches(end) {
            received.abandon(env);
            None
        } else {
            Some(self.restart_from(*received.shard, Saved { file: received.file.id, end: received.end }, group, env))
        };
        group.consensus.report_snapshot(leader, term, end, env);
        displaced
    }

    /// Replaces the shard and the log with a snapshot. The log does not contain the snapshot's last entry, so no entry
    /// that it has beyond that index can have been committed.
    fn restart_from(&mut self, shard: Shard, snapshot: Saved, group: &mut Group, env: &mut Env) -> Displaced {
        self.abandon(group, env);
        let SnapshotEnd { index, term, commands, roster, scribes } = snapshot.end.clone();
        let (replica, hard_state) = (group.consensus.id(), group.consensus.hard_state());
        self.saved_bytes = shard.copy_bytes();
        let old = self.adopt(snapshot, true, group, env);
        env.wal.append(&Record::Appended { replica, hard_state, entries: Vec::new() });

        group.applied = Position { index, term };
        let start = Start {
            group: group.id,
            base: group.applied,
            roster,
            scribes,
            hard_state,
            entries: Vec::new(),
            applied: index,
            vouched: group.consensus.is_vouched(),
            boots: Boots::default(),
        };
        group.consensus.restart(start, env);
        env.output.note(Note::Restored { group: group.id, replica });
        (std::mem::replace(&mut group.shard, Lendable::new(shard, commands)).into_shard(), old)
    }

    pub fn abandon(&mut self, group: &mut Group, env: &mut Env) {
        if let Some(saving) = self.saving.take() {
            saving.abandon(&mut group.shard, env);
        }
        self.donor(group).cancel();
        self.outgoing.end_all(group);
        self.incoming.abandon(env);
    }

    /// Returns the one that the log named before.
    fn adopt(&mut self, snapshot: Saved, replaces_log: bool, group: &Group, env: &mut Env) -> Option<Saved> {
        snapshot.records(group.consensus.id(), replaces_log).for_each(|record| _ = env.wal.append(&record));
        self.saved.replace(snapshot)
    }
}

/// Deletes a snapshot's file, once the log no longer names it.
pub(crate) fn delete(saved: Saved, env: &mut Env) {
    env.wal.after_sync(Effect::Snapshot(saved.file, SnapshotWrite::Delete));
}
