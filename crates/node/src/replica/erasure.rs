//! Checks that the ledger has a replica's payments, before the replica is deleted or overwritten by a snapshot.
//!
//! If most of a shard's machines have gone back to copies, a replica that was away may hold the only record of what they forgot.
//! An append would [contradict](crate::consensus::Consensus::is_contradicted) it, but it gets none if it has been replaced, or needs a snapshot.
//!
//! **Invariant:** a replica that was away is erased only once the ledger has shown its last entry, which implies all earlier ones.
//! If the ledger has another in its place, the replica is contradicted. Entries that it knows to be archived need no check, since
//! a shard that lacks one is outdated.
//!
//! A shard that can answer no look-up may need this very voter. Its old state is then *set aside* as a replica of no roster, which
//! is checked like any that has been removed. Only a disk that has no room for that does without.

use std::time::Duration;

use ledger::{Bookmark, Period, PlacedEntry, Query, QueryResult, Shard, Timestamp};
use rand::Rng;
use routing::Target;
use wire::{Answer, Birth, Create, DataOp, Member, Op, ReplicaId, Roster, Unavailable};

use super::{
    replay::{Loading, Recovered, Replay},
    snapshot::admits_snapshot,
    timeouts::DISPLACED_LOOK_UP_TIMEOUT,
};
use crate::{
    CaughtUp,
    context::{Network, RPC_TIMEOUT, RpcTag},
    env::{
        Env,
        wal::{Record, Saved},
    },
    group::Group,
};

#[derive(Default)]
pub(crate) enum Erasure {
    #[default]
    Unchecked,
    /// It is looking for the last entry that it had with this index applied.
    Asking {
        applied: u64,
        entry: Box<PlacedEntry>,
    },
    Unanswered,
    /// It is saving its own snapshot, which is to be set aside.
    Saving,
    Safe {
        applied: u64,
    },
}

/// What becomes of a snapshot that has arrived whole.
#[derive(PartialEq, Eq)]
pub(crate) enum Verdict {
    Wait,
    /// A replica that is contradicted by then will not take it.
    Install,
    SetAsideAndInstall,
}

enum Check {
    Needless,
    UnderWay,
    Due(PlacedEntry),
}

impl Erasure {
    /// For a replica whose group has ended, or has removed it. Until it may, this keeps asking.
    pub fn may_delete(&mut self, group: &Group, net: &mut Network) -> bool {
        if has_followed_to_its_end(group, net.env) {
            return true;
        }
        match self.check(group, net.env) {
            Check::Needless => return true,
            Check::UnderWay => {}
            Check::Due(entry) => self.ask(entry, RPC_TIMEOUT, group, net),
        }
        false
    }

    /// `is_saved` says that the replica's own snapshot has all that it has applied.
    pub fn judge_snapshot(
        &mut self,
        snapshot: &Shard,
        is_saved: bool,
        group: &mut Group,
        net: &mut Network,
    ) -> Verdict {
        if self.is_saving() && !is_saved && admits_snapshot(group.shard.copy_bytes(), net.env) {
            return Verdict::Wait;
        }
        let entry = match self.check(group, net.env) {
            Check::Needless => return Verdict::Install,
            Check::UnderWay => return Verdict::Wait,
            Check::Due(entry) => entry,
        };
        match (snapshot.has_entry_of_earlier_state(&entry), std::mem::take(self)) {
            (Some(true), _) => return Verdict::Install,
            // A leader in doubt has confirmed nothing, and what an overruled one confirms may be lost. Either may be an old copy.
            (Some(false), _) if group.consensus.is_in_doubt() || group.consensus.is_overruled() => {}
            (Some(false), _) => group.consensus.find_contradicted(net.env),
            (None, Erasure::Unanswered | Erasure::Saving) if is_saved => return Verdict::SetAsideAndInstall,
            (None, Erasure::Unanswered) => *self = Erasure::Saving,
            (None, Erasure::Saving) => return Verdict::Install,
            (None, _) => self.ask(entry, DISPLACED_LOOK_UP_TIMEOUT, group, net),
        }
        Verdict::Wait
    }

    pub fn is_saving(&self) -> bool {
        matches!(self, Erasure::Saving)
    }

    fn check(&self, group: &Group, env: &Env) -> Check {
        // An operator who takes a disk back has copied it.
        let is_given_up = group.shard.is_outdated() || env.config.takes_back == Some(env.identity.disk);
        match *self {
            _ if is_given_up || group.consensus.is_contradicted() => Check::Needless,
            Erasure::Safe { applied } if applied == group.applied.index => Check::Needless,
            Erasure::Asking { .. } => Check::UnderWay,
            _ => group.shard.last_unarchived_entry().map_or(Check::Needless, Check::Due),
        }
    }

    fn ask(&mut self, entry: PlacedEntry, timeout: Duration, group: &Group, net: &mut Network) {
        call(&entry, None, timeout, group, net);
        *self = Erasure::Asking { applied: group.applied.index, entry: entry.into() };
    }

    /// Returns whether the replica may now be erased.
    pub fn answered(&mut self, answer: Answer, group: &mut Group, net: &mut Network) -> bool {
        let Erasure::Asking { applied, ref entry } = *self else { return false };
        let may_lead_to_it = |next: &Bookmark| Some(next.sequence) >= entry.record.sequence();
        *self = match answer {
            Answer::Found(QueryResult::Statement(Some(page))) if page.entries.iter().any(|it| entry.is(it)) => {
                Erasure::Safe { applied }
            }
            Answer::Found(QueryResult::Statement(Some(page))) if page.next.as_ref().is_some_and(may_lead_to_it) => {
                call(entry, page.next, RPC_TIMEOUT, group, net);
                return false;
            }
            Answer::Found(QueryResult::Statement(_)) => {
                group.consensus.find_contradicted(net.env);
                Erasure::Unchecked
            }
            // The shard serves, and only its archive is slow.
            Answer::Retry(Unavailable::Searching) => Erasure::Unchecked,
            _ => Erasure::Unanswered,
        };
        matches!(self, Erasure::Safe { .. })
    }
}

/// Whether its own log shows that it is no longer needed, and its leader's appends have been compared with that until now.
fn has_followed_to_its_end(group: &Group, env: &Env) -> bool {
    let consensus = &group.consensus;
    let is_needed =
        group.shard.served().is_some() && consensus.roster().voters.iter().any(|it| it.replica == consensus.id());
    !is_needed && consensus.is_vouched() && consensus.has_working_leader(env)
}

fn call(entry: &PlacedEntry, from: Option<Bookmark>, timeout: Duration, group: &Group, net: &mut Network) {
    let (account, at, now) = (entry.record.account(), entry.record.at, net.env.now);
    let period = Period { since: at, until: Timestamp(at.0.saturating_add(1)) };
    let op = Op::Data(DataOp::Search(Query::Statement { account, period, limit: Query::MAX_LIMIT, from }));
    let tag = RpcTag::Erasure(group.consensus.id());
    net.calls.start(now, net.hints.routes(), op, Target::Owner, now + timeout, tag);
}

/// Logs a shard that a snapshot has displaced, and its file, as a replica with a new id. No roster has that, so it takes no part.
pub(super) fn set_aside(shard: Shard, saved: Saved, origin: &Create, env: &mut Env) -> CaughtUp {
    let (replica, (anchor, epoch)) = (ReplicaId(env.rng.random_range(1..=u64::MAX)), shard.anchor());
    let member = Member { replica, ..origin.member.clone() };
    let (roster, birth) = (Roster::of(vec![member.clone()]), Birth::Blank { anchor, epoch });
    let origin = Create { member, group: origin.group, roster, birth };
    env.wal.append(&Record::Created(origin.clone()));
    env.wal.append(&Record::Saved { replica, snapshot: saved.clone(), replaces_log: true });
    let recovered =
        Recovered { snapshot: Some(saved), loading: Loading::Whole(shard.into()), ..Recovered::new(origin) };
    let replay = Replay { recovered, max_depth: env.cluster_config().max_depth, secret: env.config.hash_secret };
    replay.apply().expect("a whole snapshot with no log could not be replayed")
}
