//! One replica: a shard, kept in step with its group's log.
//!
//! **Invariant:** the shard changes only by applying committed entries in order, or by taking a snapshot of a
//! replica that did. A replica leaves only when a committed fact shows that it will never be needed again.

use std::{collections::BTreeMap, sync::Arc, thread};

use ledger::{Command, GroupId, Shard, Timestamp};
use serde::{Deserialize, Serialize};
use wire::{Birth, Boot, Create, Note, RaftEntry, ReplicaId, ReplicaStatus, Route, SnapshotEnd, Stage};

use crate::{
    Damaged, Effect, SnapshotWrite,
    consensus::{Consensus, Position, Start},
    context::Context,
    leader::Leader,
    log::{Record, Saved},
    recovery::{Contents, Recovered},
    snapshot::{Receiving, Saving, Sending},
};

/// Where a new group's log starts. A blank replica is before even this, so it always needs a snapshot.
const GENESIS: Position = Position { index: 1, term: 1 };

/// Entries. A shorter log is simply followed.
const WORTH_A_THREAD: u64 = 256;

/// The contents of an ordinary log entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    pub at: Timestamp,
    pub commands: Vec<Command>,
}

impl Batch {
    fn of(entry: &RaftEntry) -> Option<Batch> {
        let has_batch = !entry.changes_roster && !entry.data.is_empty();
        has_batch.then(|| postcard::from_bytes(&entry.data).expect("a committed batch is readable"))
    }
}

/// The group, as far as this replica has followed it.
pub(crate) struct Group {
    pub id: GroupId,
    pub consensus: Consensus,
    pub shard: Shard,
    pub applied: Position,
    /// Commands applied since the group began.
    pub commands: u64,
}

pub(crate) struct Replica {
    origin: Create,
    pub group: Group,
    /// Present while it leads and has applied an entry of its own term, so that its shard is up to date.
    pub leader: Option<Leader>,
    pub snapshot: Option<Saved>,
    pub saving: Option<Saving>,
    pub sending: Vec<Sending>,
    pub receiving: Option<Receiving>,
    /// What the hints were last told: the term and leader, and the epoch and roster.
    published: Option<(u64, ReplicaId, ledger::Epoch, u64)>,
    /// The shard had the batches up to this index before the replica began to follow its log.
    replayed: u64,
    /// As last counted with no copy staged among them, so that a merge does not seem to add any.
    own_accounts: u64,
}

impl Group {
    /// None until the group has a marker and this replica knows who leads it.
    pub fn route(&self) -> Option<Arc<Route>> {
        let (marker, leader) = (self.shard.marker()?, self.consensus.leader()?);
        Some(Arc::new(Route { marker, roster: self.consensus.roster().clone(), term: self.consensus.term(), leader }))
    }

    /// For a log that is well formed and false. Every replica may hold the same one, so no disk is set aside.
    fn stop(&self, problem: &str, cx: &mut Context) {
        cx.outbox.effects.push(Effect::Stop(format!(
            "stopping, because the log of group {:?} makes no sense: {problem}. Its files are untouched. If the other \
             replicas serve, move this node's data folder away and start it again; if not, keep every folder as it is",
            self.id
        )));
    }

    pub fn snapshot_end(&self) -> SnapshotEnd {
        let Position { index, term } = self.applied;
        SnapshotEnd { index, term, commands: self.commands, roster: self.consensus.roster().clone() }
    }
}

impl Replica {
    /// Returns with every entry known to be committed applied.
    ///
    /// Applying is most of a restart, and a node that is silent for long is replaced. So each shard is replayed on a
    /// thread of its own. Shards share nothing, so the result does not depend on how the threads run.
    pub fn restart_all(
        recovered: BTreeMap<ReplicaId, Recovered>,
        cx: &mut Context,
    ) -> Result<BTreeMap<ReplicaId, Replica>, Damaged> {
        let replicas = recovered.into_iter().map(|(id, recovered)| Ok((id, Replica::start(recovered, cx)?)));
        let mut replicas: BTreeMap<_, _> = replicas.collect::<Result<_, _>>()?;
        thread::scope(|scope| {
            for Replica { group: Group { consensus, shard, applied, .. }, replayed, .. } in replicas.values_mut() {
                let commit = consensus.promise().commit;
                if commit - applied.index < WORTH_A_THREAD {
                    continue;
                }
                let entries = consensus.entries_after(applied.index).into_iter();
                let committed = entries.take_while(move |entry| entry.index <= commit);
                *replayed = commit;
                scope.spawn(move || {
                    for Batch { at, commands } in committed.filter_map(|entry| Batch::of(&entry)) {
                        shard.apply_all(at, commands, drop);
                    }
                });
            }
        });
        for replica in replicas.values_mut() {
            while replica.group.consensus.has_work() {
                replica.follow_log(cx);
            }
            assert!(replica.group.applied.index >= replica.replayed);
        }
        Ok(replicas)
    }

    /// Its shard is as its snapshot or its birth left it.
    pub fn start(recovered: Recovered, cx: &mut Context) -> Result<Replica, Damaged> {
        let Recovered { origin, vouched_in, promise, entries, snapshot, contents } = recovered;
        let (id, max_depth) = (origin.member.replica, cx.charter().max_depth);
        let (shard, applied, commands, roster) = match (&snapshot, contents) {
            (Some(Saved { end, .. }), Contents::Whole(shard)) => {
                (*shard, Position { index: end.index, term: end.term }, end.commands, end.roster.clone())
            }
            (Some(_), _) => return Err(Damaged(format!("the snapshot of replica {id:?} is incomplete"))),
            (None, _) => {
                let shard = match origin.birth {
                    Birth::Root => Shard::root(origin.group, max_depth),
                    Birth::Split(handoff) => Shard::waiting(handoff, max_depth),
                    Birth::Blank { anchor, epoch } => Shard::blank(origin.group, anchor, epoch, max_depth),
                };
                (shard, birth_position(origin.birth), 0, origin.roster.clone())
            }
        };
        let follows_on =
            entries.iter().zip(1..).all(|(entry, ahead)| entry.index.checked_sub(ahead) == Some(applied.index));
        if !follows_on || promise.commit.saturating_sub(applied.index) > entries.len() as u64 {
            return Err(Damaged(format!("the log of replica {id:?} has a gap")));
        }

        let start =
            Start { applied, roster, promise, entries: entries.into(), vouched: vouched_in == cx.identity.boot };
        let group = Group { id: origin.group, consensus: Consensus::new(id, start, cx), shard, applied, commands };
        Ok(Replica {
            origin,
            own_accounts: group.shard.accounts(),
            group,
            leader: None,
            snapshot,
            saving: None,
            sending: Vec::new(),
            receiving: None,
            published: None,
            replayed: 0,
        })
    }

    /// The first member of a new group was chosen to lead it, and need not wait out an election timeout.
    pub fn campaign_if_first(&mut self) {
        if matches!(self.origin.birth, Birth::Split(_))
            && self.origin.roster.voters.first() == Some(&self.origin.member)
        {
            self.group.consensus.campaign();
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        // A new group may lose its leader before every member has been created, and then needs their votes.
        if self.group.consensus.tick(cx) {
            crate::leader::invite(&self.group, cx);
        }
        if let Some(giving) = self.group.shard.giving() {
            cx.observer.reach(giving.handoff(), crate::leader::stage(giving), cx.now);
        }
        if cx.stall.bars_leading() {
            crate::leader::abdicate("its own disk is stalling what the others have committed", &mut self.group, cx);
        }
        if self.group.shard.taking().is_none() {
            self.own_accounts = self.group.shard.accounts();
        }
        self.abandon_silent_snapshot(cx);
        self.review_laggards(cx);
        self.review_leadership(cx);
        if let Some(leader) = &mut self.leader {
            leader.tick(&mut self.group, cx);
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.follow_log(cx);
        if let Some(leader) = &mut self.leader {
            leader.advance(&mut self.group, cx);
            self.follow_log(cx);
        }
        let is_move = self.leader.as_ref().is_some_and(Leader::is_moving);
        self.sending.iter_mut().for_each(|sending| sending.advance(is_move, &mut self.group, cx));
        if self.group.shard.sweep() || self.group.consensus.has_work() {
            cx.wake_by(cx.now);
        }
    }

    fn follow_log(&mut self, cx: &mut Context) {
        // A deposed leader must let go of its callers before another leader's entries take their places.
        self.review_leadership(cx);
        let committed = self.group.consensus.advance(cx);
        if self.group.consensus.is_due_vouching() {
            self.vouch(cx);
        }
        if !committed.is_empty() {
            committed.into_iter().for_each(|entry| self.apply(entry, cx));
            self.group.consensus.applied(self.group.applied.index, cx);
            self.review_leadership(cx);
        }
        if self.group.shard.is_broken() {
            self.group.stop("an entry contradicts the accounts", cx);
        }
        cx.cut = cx.cut.max(self.group.shard.cut_number());
        self.publish(cx);
    }

    fn apply(&mut self, entry: RaftEntry, cx: &mut Context) {
        let group = &mut self.group;
        assert_eq!(entry.index, group.applied.index + 1);
        group.applied = Position { index: entry.index, term: entry.term };
        if entry.changes_roster {
            let roster = postcard::from_bytes(&entry.data).expect("a committed roster is readable");
            if let Err(invalid) = group.consensus.apply_roster(roster, cx) {
                return group.stop(invalid.0, cx);
            }
            if group.consensus.leads() {
                cx.outbox.note(Note::Roster { group: group.id, roster: group.consensus.roster().clone() });
            }
            cx.owners_changed = true;
        } else if let Some(batch) = Batch::of(&entry) {
            group.commands += batch.commands.len() as u64;
            if entry.index <= self.replayed {
                return;
            }
            let Some(leader) = &mut self.leader else { return group.shard.apply_all(batch.at, batch.commands, drop) };
            let mut results = Vec::with_capacity(batch.commands.len());
            group.shard.apply_all(batch.at, batch.commands, |result| results.push(result));
            leader.applied(results, group, cx);
        }
    }

    fn review_leadership(&mut self, cx: &mut Context) {
        let group = &mut self.group;
        let term = group.consensus.term();
        let leads = group.consensus.leads() && group.applied.term == term;
        if let Some(deposed) = self.leader.take_if(|leader| !leads || leader.term() != term) {
            deposed.resign(cx);
        }
        if leads && self.leader.is_none() {
            self.leader = Some(Leader::new(group, cx));
            cx.owners_changed = true;
        }
    }

    /// Any replica may publish what it has applied: it is committed in the group that the marker names.
    fn publish(&mut self, cx: &mut Context) {
        let Group { consensus, shard, .. } = &self.group;
        // A removed voter leaves on this news. If a power cut made all who stay forget it, they would wait for its vote.
        if !consensus.keeps_roster(cx) {
            return;
        }
        let epoch = shard.anchor().1;
        let view = consensus.leader().map(|leader| (consensus.term(), leader, epoch, consensus.roster().version));
        if std::mem::replace(&mut self.published, view) != view {
            cx.owners_changed = true;
            self.group.route().into_iter().for_each(|route| cx.learn(route));
        }
    }

    pub fn vouch(&mut self, cx: &mut Context) {
        self.group.consensus.vouch(cx);
        // Whoever hears this may take another disk away, so a crash must not undo it.
        cx.log.after_sync(Effect::Note(Note::Vouched { group: self.group.id, replica: self.group.consensus.id() }));
    }

    /// Whether its group has ended, or has removed it.
    ///
    /// A group owns its lowest key, its anchor, from its activation until it is merged away. So if another group
    /// owns the anchor in a later epoch, this one was merged away, or was made for a split that was aborted.
    pub fn has_ended(&self, cx: &Context) -> bool {
        let Group { id, consensus, shard, .. } = &self.group;
        let is_removed = |roster: &wire::Roster| {
            roster.version >= consensus.roster().version && roster.member(consensus.id()).is_none()
        };
        let is_held = shard.giving().is_some_and(|giving| cx.is_held(giving.handoff(), Stage::Activated));
        cx.hints.routes().get(shard.anchor().0).is_some_and(|route| {
            if route.marker.group == *id {
                is_removed(&route.roster)
            } else {
                shard.is_superseded_by(route.marker) && !is_held
            }
        })
    }

    /// Its tombstone must be in the log already.
    pub fn discard(mut self, cx: &mut Context) {
        if let Some(leader) = self.leader.take() {
            let merged = self.group.shard.giving().map(|giving| giving.handoff());
            for handoff in merged.into_iter().filter(|&handoff| cx.hints.ending(handoff).is_some()).collect::<Vec<_>>()
            {
                [Stage::Activated, Stage::Released]
                    .into_iter()
                    .for_each(|stage| cx.outbox.note(Note::Handoff { handoff, stage }));
            }
            leader.resign(cx);
        }
        self.abandon_snapshots(cx);
        if let Some(saved) = self.snapshot {
            cx.log.after_sync(Effect::Snapshot(saved.file, SnapshotWrite::Delete));
        }
        cx.outbox.note(Note::Dropped { group: self.group.id, replica: self.group.consensus.id() });
        cx.outbox.effects.push(Effect::Free(Box::new(self.group.shard)));
    }

    pub fn snapshot_index(&self) -> u64 {
        self.snapshot.as_ref().map_or(birth_position(self.origin.birth).index, |saved| saved.end.index)
    }

    /// All that the log holds of this replica, except the entries that it has applied.
    pub fn restate(&self, boot: Boot) -> impl Iterator<Item = Record> + use<> {
        let Group { consensus, applied, .. } = &self.group;
        let replica = consensus.id();
        [
            Some(Record::Created(self.origin.clone())),
            consensus.is_vouched().then_some(Record::Vouched { replica, boot }),
            self.snapshot.clone().map(|snapshot| Record::Saved { replica, snapshot, replaces_log: false }),
            Some(Record::Appended {
                replica,
                promise: consensus.promise(),
                entries: consensus.entries_after(applied.index),
            }),
        ]
        .into_iter()
        .flatten()
    }

    pub fn status(&self, cx: &Context) -> ReplicaStatus {
        let Group { id, consensus, shard, applied, commands } = &self.group;
        let giving = shard.giving().map(|giving| (giving.handoff(), crate::leader::stage(giving)));
        let voters = consensus.roster().voters.iter().map(|voter| voter.replica);
        ReplicaStatus {
            replica: consensus.id(),
            group: *id,
            anchor: shard.anchor().0,
            marker: shard.marker(),
            roster: consensus.roster().clone(),
            role: consensus.role(),
            missing: voters.filter(|&voter| consensus.misses(voter, cx)).collect(),
            vouched: consensus.is_vouched(),
            term: consensus.term(),
            applied: applied.index,
            commands: *commands,
            accounts: if shard.taking().is_some() { self.own_accounts } else { shard.accounts() },
            receipts: shard.receipts(),
            records: shard.records(),
            unarchived: shard.unarchived(),
            ops: self.leader.as_ref().map_or(0, Leader::ops),
            handoff: giving.or(shard.taking().map(|taking| (taking.handoff(), Stage::Copying))),
        }
    }
}

fn birth_position(birth: Birth) -> Position {
    if matches!(birth, Birth::Blank { .. }) { Position::default() } else { GENESIS }
}
