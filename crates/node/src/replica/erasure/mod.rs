//! Checks that the ledger has a replica's records, before the replica is deleted or overwritten by a snapshot.
//!
//! If most of a shard's machines have gone back to copies, a replica that was away may hold the only record of what they forgot.
//! An append would [contradict](crate::consensus::Consensus::is_contradicted) it, but it gets none if it has been replaced, or needs a snapshot.
//!
//! **Invariant:** a replica that was away is erased only once the ledger has shown its last records, of whatever kind, which imply all
//! earlier ones. If the ledger has another in the place of one, the replica is contradicted. Records that it knows to be archived need
//! no check, since a shard that lacks one is outdated. A snapshot must also have its standing orders, which leave no record.
//!
//! A shard that can answer no look-up may need this very voter. Its old state is then *set aside* as a replica of no roster, which
//! is checked like any that has been removed. If the disk has no room for that, the snapshot waits for room or for an answer.

use std::time::Duration;

use ledger::{PlacedRecord, QueryResult, Shard};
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

/// Look-ups are made one after another. A snapshot that would wait for more has the old state set aside instead.
const MAX_LOOK_UPS: usize = 8;

#[derive(Default)]
pub(crate) struct Erasure {
    /// The replica's last records that the ledger has yet to show, and the applied index at which they were listed.
    unproven: Vec<PlacedRecord>,
    listed_at: Option<u64>,
    step: Step,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Step {
    #[default]
    Idle,
    /// It is looking for the last of the unproven records.
    Asking,
    Unanswered,
    /// It is saving its own snapshot, which is to be set aside.
    Saving,
}

/// What becomes of a snapshot that has arrived whole.
#[derive(PartialEq, Eq)]
pub(crate) enum Verdict {
    Wait,
    /// A replica that is contradicted by then will not take it.
    Install,
    SetAsideAndInstall,
}

impl Erasure {
    /// For a replica whose group has ended, or has removed it. Until it may, this keeps asking.
    pub fn may_delete(&mut self, group: &Group, net: &mut Network) -> bool {
        if has_followed_to_its_end(group, net.env) || self.is_safe(group, net.env) {
            return true;
        }
        if self.step != Step::Asking {
            self.ask(RPC_TIMEOUT, group, net);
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
        let has_room = admits_snapshot(group.shard.copy_bytes(), net.env);
        if self.is_saving() && !is_saved && has_room {
            return Verdict::Wait;
        }
        let lacks_order = !is_given_up(group, net.env) && !snapshot.orders().may_follow(group.shard.orders());
        if self.is_safe(group, net.env) && !lacks_order {
            return Verdict::Install;
        }
        if self.step == Step::Asking {
            return Verdict::Wait;
        }
        self.unproven.retain(|it| snapshot.has_record_of_earlier_state(it) != Some(true));
        let has_rival =
            lacks_order || self.unproven.iter().any(|it| snapshot.has_record_of_earlier_state(it).is_some());
        let cannot_wait = std::mem::take(&mut self.step) != Step::Idle || self.unproven.len() > MAX_LOOK_UPS;
        match () {
            _ if self.unproven.is_empty() && !has_rival => return Verdict::Install,
            // A leader in doubt has confirmed nothing, and what an overruled one confirms may be lost. Either may be an old copy.
            _ if has_rival && (group.consensus.is_in_doubt() || group.consensus.is_overruled()) => {}
            _ if has_rival => group.consensus.find_contradicted(net.env),
            _ if cannot_wait && is_saved => return Verdict::SetAsideAndInstall,
            _ if cannot_wait && has_room => self.step = Step::Saving,
            _ => self.ask(DISPLACED_LOOK_UP_TIMEOUT, group, net),
        }
        Verdict::Wait
    }

    pub fn is_saving(&self) -> bool {
        self.step == Step::Saving
    }

    fn is_safe(&mut self, group: &Group, env: &Env) -> bool {
        if is_given_up(group, env) {
            return true;
        }
        if self.step != Step::Asking && self.listed_at.replace(group.applied.index) != Some(group.applied.index) {
            self.unproven = group.shard.last_unarchived_records();
        }
        self.unproven.is_empty()
    }

    fn ask(&mut self, timeout: Duration, group: &Group, net: &mut Network) {
        let Some(placed) = self.unproven.last() else { return };
        let (op, tag, now) =
            (Op::Data(DataOp::Search(placed.query())), RpcTag::Erasure(group.consensus.id()), net.env.now);
        net.calls.start(now, net.hints.routes(), op, Target::Owner, now + timeout, tag);
        self.step = Step::Asking;
    }

    /// Returns whether the replica may now be erased.
    pub fn answered(&mut self, answer: Answer, group: &mut Group, net: &mut Network) -> bool {
        let Some(placed) = self.unproven.last().filter(|_| self.step == Step::Asking) else { return false };
        self.step = Step::Idle;
        let found = match answer {
            Answer::Found(QueryResult::Placed(found)) => found,
            // The shard serves, and only its archive is slow.
            Answer::Retry(Unavailable::Searching) => return false,
            _ => {
                self.step = Step::Unanswered;
                return false;
            }
        };
        if found.iter().any(|it| placed.is(it)) {
            self.unproven.pop();
            self.ask(RPC_TIMEOUT, group, net);
        } else {
            group.consensus.find_contradicted(net.env);
        }
        self.unproven.is_empty()
    }
}

/// Whether nothing is left to check. An operator who takes a disk back has copied it.
fn is_given_up(group: &Group, env: &Env) -> bool {
    group.shard.is_outdated() || env.config.takes_back == Some(env.identity.disk) || group.consensus.is_contradicted()
}

/// Whether its own log shows that it is no longer needed, and its leader's appends have been compared with that until now.
fn has_followed_to_its_end(group: &Group, env: &Env) -> bool {
    let consensus = &group.consensus;
    let is_needed =
        group.shard.served().is_some() && consensus.roster().voters.iter().any(|it| it.replica == consensus.id());
    !is_needed && consensus.is_vouched() && consensus.has_working_leader(env)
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
