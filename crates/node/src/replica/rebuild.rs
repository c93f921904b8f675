//! `pennyrail rebuild`: takes one survivor from the operator's word to a group that has a majority again.
//!
//! **Invariant:** a survivor changes nothing, in its log or in the archive, until [`survivor`] has found it complete. So a refusal leaves
//! the shard as it was, for its other replicas or for a salvage.
//!
//! It then [leads alone](crate::consensus::Consensus::leads_alone), and its leader does nothing but the ordinary repair. Until then
//! only memory holds the order, so it lapses unless the operator keeps asking.

use std::{collections::BTreeMap, time::Duration};

use ledger::ArchiveMark;
use wire::{Incomplete, LogMark, Member, Page, PostId, RebuildProgress, ReplicaId, SCRIBES};

use super::timeouts::{REBUILD_DELAY, REBUILD_RESULT_TTL, REBUILD_RETRY_INTERVAL, SCRIBES_TIMEOUT};
use crate::{
    ArchiveTask, Office,
    consensus::dictation::read_page,
    context::{Network, rebuilds::Rebuilds},
    env::Env,
    group::Group,
    history::{rollback, survivor},
};

#[derive(Default)]
pub(crate) struct Rebuild {
    stage: Stage,
    /// When an operator last asked after it.
    asked_at: Duration,
}

#[derive(Default)]
enum Stage {
    #[default]
    Unasked,
    /// It is to be examined at this time, unless its group has a leader by then.
    Due {
        at: Duration,
        has_failed: bool,
    },
    ReadingLogMark(Office),
    /// It holds the tip of the newest log mark, which has this term.
    ReadingArchiveMarks {
        term: u64,
    },
    /// The archive has nothing against it. These scribes have shown their pages.
    ReadingPages {
        term: u64,
        since: Duration,
        asked_at: Option<Duration>,
        pages: BTreeMap<PostId, Page>,
    },
    /// Nor has any scribe, and it leads as soon as its log is at rest.
    Complete {
        term: u64,
    },
    /// It leads alone. These members count as lost unless they answer.
    Leading {
        lost: Vec<ReplicaId>,
    },
    /// The operator has not been told yet.
    Ended {
        at: Duration,
        result: Result<(), Incomplete>,
    },
}

/// Deposes a leader of a roster that a rebuild has left behind. Call it before a winner can write or send anything.
pub(crate) fn shut_out(group: &mut Group, rebuilds: &Rebuilds) {
    let consensus = &mut group.consensus;
    if let Some(tip) = rebuilds.tip(group.id).filter(|&tip| consensus.leads() && !consensus.holds(tip)) {
        consensus.renounce(tip);
    }
}

impl Rebuild {
    /// The first request begins a rebuild, and repeats ask after it. One that follows its end, or a lost lead, begins another.
    pub fn ask(&mut self, group: &mut Group, is_archive_failing: bool, env: &Env) -> RebuildProgress {
        self.asked_at = env.now;
        group.consensus.confirm_solitude(env);
        let consensus = &group.consensus;
        match self.stage {
            Stage::Ended { at, result } if env.now < at + REBUILD_RESULT_TTL => {
                self.stage = Stage::Unasked;
                result.map_or_else(RebuildProgress::Refused, |()| RebuildProgress::Done)
            }
            Stage::Unasked | Stage::Ended { .. } => {
                self.stage = Stage::Due { at: env.now + REBUILD_DELAY, has_failed: false };
                RebuildProgress::Examining
            }
            Stage::Leading { ref lost } if consensus.can_change_roster() && !is_archive_failing => {
                let is_alive = |it: &Member| !lost.contains(&it.replica) || group.is_responsive(it, env);
                let has_place = consensus.roster().joint.is_some() || consensus.roster().learners.iter().any(is_alive);
                if has_place { RebuildProgress::Copying } else { RebuildProgress::AwaitsPlace }
            }
            Stage::ReadingPages { since, .. } if env.now >= since + 2 * SCRIBES_TIMEOUT => {
                RebuildProgress::AwaitsScribe
            }
            Stage::Due { has_failed: true, .. } => RebuildProgress::AwaitsArchive,
            _ if is_archive_failing => RebuildProgress::AwaitsArchive,
            _ => RebuildProgress::Examining,
        }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.stage, Stage::Unasked | Stage::Ended { .. })
    }

    pub fn tick(&mut self, group: &mut Group, net: &mut Network) {
        match self.stage {
            Stage::Unasked | Stage::Ended { .. } => {}
            Stage::Leading { .. } if !group.consensus.leads_alone() && group.consensus.has_working_leader(net.env) => {
                self.end(Ok(()), net.env)
            }
            _ if !group.consensus.stands_for_quorum() && net.env.now >= self.asked_at + REBUILD_RESULT_TTL => {
                if group.consensus.leads_alone() {
                    group.consensus.step_down_to(0);
                }
                self.stage = Stage::Unasked;
            }
            Stage::Due { at, .. } if net.env.now < at => {}
            Stage::Leading { ref lost } if group.consensus.leads_alone() && !group.shard.is_outdated() => {
                // The operator's word stands in for the wait with which a repair begins.
                let silence = net.env.config.limits.replace_after;
                lost.iter().for_each(|&member| group.consensus.hear_of_absence(member, silence, net.env));
            }
            Stage::Leading { .. } if group.shard.is_outdated() => {
                group.consensus.step_down_to(0);
                self.end(Err(Incomplete::Outdated), net.env);
            }
            Stage::Leading { .. } if group.consensus.is_resigning() || group.consensus.seeks_or_holds_lead() => {}
            Stage::Leading { .. } => self.stage = Stage::Unasked,
            _ if group.consensus.has_working_leader(net.env) && !group.shard.is_outdated() => self.end(Ok(()), net.env),
            _ => self.examine(group, net),
        }
    }

    fn examine(&mut self, group: &mut Group, net: &mut Network) {
        let route = net.hints.routes().get(group.shard.anchor().0).filter(|route| route.marker.group == group.id);
        if let Err(reason) = survivor::check_alone(group, route.map(|route| &route.roster)) {
            return self.end(Err(reason), net.env);
        }
        if let (&mut Stage::Complete { term }, Some(route)) = (&mut self.stage, route)
            && let Err(reason) = survivor::check_terms(group, term, route.term)
        {
            return self.end(Err(reason), net.env);
        }
        let consensus = &mut group.consensus;
        match self.stage {
            Stage::Due { .. } => {
                let office = Office { group: group.id, leader: consensus.id(), term: consensus.term() };
                net.env.use_archive(ArchiveTask::ReadLogMark(office));
                self.stage = Stage::ReadingLogMark(office);
            }
            Stage::ReadingPages { .. } => self.read_pages(group, net.env),
            Stage::Complete { term } if consensus.can_lead_alone() => {
                let rosters = [consensus.roster(), &consensus.last_roster()];
                let lost = rosters.iter().flat_map(|roster| roster.members()).map(|it| it.replica).collect();
                consensus.lead_alone(term, net.env);
                net.decided(group.id, "lead alone: an operator rebuilds the shard from this replica".into());
                self.stage = Stage::Leading { lost };
            }
            _ => {}
        }
    }

    fn read_pages(&mut self, group: &Group, env: &mut Env) {
        let Stage::ReadingPages { term, since, asked_at, pages } = &mut self.stage else { return };
        let scribes = group.consensus.scribes();
        let shown = Vec::from_iter(scribes.iter().filter_map(|scribe| pages.get(&scribe.post).copied()));
        if shown.len() == SCRIBES || !shown.is_empty() && env.now >= *since + SCRIBES_TIMEOUT {
            match survivor::check_scribes(group, &shown) {
                Ok(()) => self.stage = Stage::Complete { term: shown.iter().map(|it| it.term).fold(*term, u64::max) },
                refusal => self.end(refusal, env),
            }
        } else if asked_at.is_none_or(|at| env.now >= at + SCRIBES_TIMEOUT / 2) {
            *asked_at = Some(env.now);
            scribes.iter().for_each(|scribe| read_page(group.consensus.id(), scribe, env));
        }
    }

    pub fn hear_page(&mut self, post: PostId, page: Option<Page>) {
        if let Stage::ReadingPages { pages, .. } = &mut self.stage {
            pages.extend(page.map(|page| (post, page)));
        }
    }

    pub fn log_mark_read(
        &mut self,
        office: Office,
        result: &Result<Option<LogMark>, String>,
        group: &Group,
        env: &mut Env,
    ) {
        match result {
            _ if !self.awaits(office) => {}
            Err(_) => self.retry(env),
            Ok(newest) if let Err(reason) = survivor::check_log_mark(group, newest.as_ref()) => {
                self.end(Err(reason), env)
            }
            Ok(newest) => {
                rollback::read_marks(group, env);
                self.stage = Stage::ReadingArchiveMarks { term: newest.as_ref().map_or(0, |mark| mark.term) };
            }
        }
    }

    pub fn log_mark_ruined(&mut self, office: Office, env: &Env) {
        if self.awaits(office) {
            self.end(Err(Incomplete::RuinedMark), env);
        }
    }

    /// `marks` is None if they could not be read.
    pub fn archive_marks_read(&mut self, marks: Option<&[ArchiveMark]>, group: &Group, env: &Env) {
        let Stage::ReadingArchiveMarks { term } = self.stage else { return };
        match marks.map(|marks| survivor::check_archive_marks(group, marks)) {
            None => self.retry(env),
            Some(Ok(())) if group.consensus.scribes().is_empty() => self.stage = Stage::Complete { term },
            Some(Ok(())) => {
                self.stage = Stage::ReadingPages { term, since: env.now, asked_at: None, pages: BTreeMap::new() }
            }
            Some(refusal) => self.end(refusal, env),
        }
    }

    fn awaits(&self, office: Office) -> bool {
        matches!(self.stage, Stage::ReadingLogMark(own) if own == office)
    }

    fn retry(&mut self, env: &Env) {
        self.stage = Stage::Due { at: env.now + REBUILD_RETRY_INTERVAL, has_failed: true };
    }

    fn end(&mut self, result: Result<(), Incomplete>, env: &Env) {
        self.stage = Stage::Ended { at: env.now, result };
    }
}
