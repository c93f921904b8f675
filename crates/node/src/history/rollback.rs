//! Notices that a shard has been rolled back: that all of its replicas have started on old copies of their folders,
//! which vouch for each other. Only the archive still knows better, by its [`ArchiveMark`]s.
//!
//! **Invariant:** a leader writes no file and no part of a backup until it has compared its shard with the archive's marks, so an outdated
//! shard never catches up with them. The verdict is given by a log entry, so a deposed leader, which may rightly be
//! behind, condemns nothing.
//!
//! A shard must serve without its archive. So requests wait for the comparison only if the leader is
//! [in doubt](crate::consensus::Consensus::is_in_doubt), and then for as long as it takes: no timer ends a doubt.
//!
//! Machines that are all restored with their memory keep their leader, and its comparison. So it is made again whenever the node may have
//! [gone back](crate::context::returns). Requests wait for that one only briefly, since the node may just as well have been paused.
//!
//! A split's new group has nothing to compare until it is activated, which may take for ever. It makes an *early* comparison, which
//! asks only whether its keys have a mark from after the split. To pass that lets it be repaired, and never lets it serve.

use std::time::Duration;

use ledger::{ArchiveMark, Command, Marker, Prefix, Shard};
use wire::Unavailable;

use super::timeouts::{MARKS_RETRY_INTERVAL, RECHECK_TIMEOUT};
use crate::{
    ArchiveTask,
    env::Env,
    group::Group,
    payments::proposals::{Proposals, Waiter},
};

/// The archive may be the one that is behind. One missing file shows that, and a few allow for dates that have stepped back.
const MAX_SOUGHT_FILES: usize = 8;

#[derive(Default)]
pub(crate) struct RollbackCheck {
    state: State,
    /// Whether the latest read of the marks failed.
    has_failed: bool,
    /// Until then requests wait for a repeated comparison.
    awaited_until: Option<Duration>,
}

enum State {
    /// The marks are to be read at this time.
    Due(Duration),
    /// They are being read, for the keys of this marker, or for an early comparison.
    Reading(Option<Marker>),
    /// The early comparison has been made. The marks are read again at the activation.
    Early { has_passed: bool },
    /// The shard is behind one, and a `Compare` is on its way through the log.
    Suspect,
    /// It is the sealed giver of a merge, and its keys have moved on. So a sound receiver needs nothing more from it, and an
    /// old copy of the receiver must not get them: it may have passed for its own keys already.
    Overtaken,
    /// The shard was behind none while it had this marker.
    Passed(Marker),
}

/// How a leader's latest comparison, which may be an early one, has come out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Comparison {
    Open,
    Unreadable,
    Behind,
    Passed,
}

impl Default for State {
    fn default() -> State {
        State::Due(Duration::ZERO)
    }
}

pub(crate) fn read_marks(group: &Group, env: &mut Env) {
    let shard = &group.shard;
    env.use_archive(ArchiveTask::ReadMarks(group.id, shard.mark_query(), shard.newest_files(MAX_SOUGHT_FILES)));
}

impl RollbackCheck {
    /// Reads the marks when a leader begins, and again whenever keys may have come to it from another shard.
    pub fn tick(&mut self, group: &Group, env: &mut Env) {
        self.awaited_until.take_if(|until| env.now >= *until);
        let (marker, consensus) = (group.shard.marker(), &group.consensus);
        let is_kept_from_repair = consensus.is_in_doubt() && !consensus.is_doubt_deferred() || consensus.is_overruled();
        if marker.is_none() && !is_kept_from_repair {
            return;
        }
        let is_due = match self.state {
            State::Due(at) => env.now >= at,
            State::Passed(passed) => Some(passed) != marker,
            State::Early { .. } => marker.is_some(),
            State::Reading(_) | State::Suspect | State::Overtaken => false,
        };
        if is_due {
            read_marks(group, env);
            self.state = State::Reading(marker);
        }
    }

    /// Compares again, unless it has yet to pass.
    pub fn repeat(&mut self, is_awaited: bool, group: &Group, env: &mut Env) {
        if matches!(self.state, State::Passed(_)) {
            (self.state, self.awaited_until) = (State::default(), is_awaited.then(|| env.now + RECHECK_TIMEOUT));
            self.tick(group, env);
        }
    }

    /// Makes the shard outdated if one of its members has committed entries that it lacks. They stand for a mark that it never reaches.
    pub fn condemn_if_forked(&mut self, proposals: &mut Proposals, group: &Group) {
        let unreachable = ArchiveMark { prefix: Prefix::ROOT, number: u64::MAX };
        let is_judged = group.shard.is_outdated() || matches!(self.state, State::Suspect);
        if group.consensus.has_forked() && group.shard.is_behind(unreachable) && !is_judged {
            proposals.push(Command::Compare(unreachable), Waiter::Compare);
            self.state = State::Suspect;
        }
    }

    /// `marks` is None if they could not be read.
    pub fn read(&mut self, marks: Option<&[ArchiveMark]>, proposals: &mut Proposals, shard: &Shard, env: &Env) {
        let State::Reading(marker) = self.state else { return };
        (self.has_failed, self.awaited_until) = (marks.is_none(), None);
        self.state = match (marks, marker) {
            (None, _) => State::Due(env.now + MARKS_RETRY_INTERVAL),
            (Some(marks), None) => {
                State::Early { has_passed: !marks.iter().any(|&mark| shard.has_missed_its_split(mark)) }
            }
            (Some(marks), _) if let Some(&ahead) = marks.iter().find(|&&mark| shard.is_behind(mark)) => {
                proposals.push(Command::Compare(ahead), Waiter::Compare);
                State::Suspect
            }
            (Some(marks), _) if marks.iter().any(|&mark| shard.is_overtaken(mark)) => State::Overtaken,
            (Some(_), Some(marker)) => State::Passed(marker),
        };
    }

    /// Whether the log may have forked, so that nothing that it applies may be told to anybody.
    pub fn suspects_fork(&self, group: &Group) -> bool {
        matches!(self.state, State::Suspect) || group.consensus.has_forked() || group.shard.is_outdated()
    }

    /// The `Compare` has been applied. Unless the shard is now outdated, the keys in question have left it.
    pub fn compared(&mut self) {
        self.state = State::default();
    }

    /// Why the shard must take no request now.
    pub fn objection(&self, group: &Group) -> Option<Unavailable> {
        if group.consensus.has_forked() || group.shard.is_outdated() {
            return Some(Unavailable::Outdated);
        }
        // The receiver of a split has nothing to compare until it has taken its parcels. Its doubt lasts beyond them.
        let is_waiting =
            group.consensus.is_in_doubt() && group.shard.served().is_some() || group.consensus.leads_alone();
        (is_waiting || self.awaited_until.is_some() || matches!(self.state, State::Suspect))
            .then(|| self.reason_to_wait())
    }

    /// What a request that needs the comparison is told until then.
    pub fn reason_to_wait(&self) -> Unavailable {
        if self.has_failed { Unavailable::ArchiveUnreadable } else { Unavailable::NoOwner }
    }

    pub fn comparison(&self, shard: &Shard) -> Comparison {
        match self.state {
            _ if self.has_passed(shard) || self.has_passed_early() => Comparison::Passed,
            State::Suspect => Comparison::Behind,
            _ if self.has_failed => Comparison::Unreadable,
            _ => Comparison::Open,
        }
    }

    pub fn has_passed(&self, shard: &Shard) -> bool {
        matches!(self.state, State::Passed(marker) if shard.marker() == Some(marker))
    }

    pub fn has_passed_early(&self) -> bool {
        matches!(self.state, State::Early { has_passed: true })
    }

    /// Whether the roster may change. A replacement is vouched for outright, so it would end a doubt that is not deferred. And old
    /// copies must not get a later roster than the latest folders have.
    pub fn allows_repair(&self, group: &Group) -> bool {
        let (consensus, is_new) = (&group.consensus, group.shard.marker().is_none());
        if consensus.is_in_doubt() {
            is_new && consensus.is_doubt_deferred()
        } else {
            !consensus.is_overruled() || is_new && self.has_passed_early()
        }
    }
}
