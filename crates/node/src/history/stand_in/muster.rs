//! Decides which voters are *out*, and so when a leader wants a [`Crew`] of the others.
//!
//! **Invariant:** only how soon a shard serves depends on this. But a recorded crew makes the shard wait for each of its members, so
//! a voter is out only if it is gone or about to go, and is taken back as soon as it has caught up.
//!
//! A voter that still answers does not become out, however late it is. The archive stands in for that one, commit by commit.
//!
//! Beside scribes a crew costs next to nothing, since an election by all three ignores it. So a short silence is enough there, and
//! a zone that falls silent is recorded about as soon as one whose connections break.

use std::time::Duration;

use wire::{Crew, Member, ReplicaId};

use crate::{
    env::Env,
    group::Group,
    history::timeouts::{MEMBER_TIMEOUT, OUT_TIMEOUT, STOPPING_TTL, VOTER_TIMEOUT},
};

#[derive(Default)]
pub(super) struct Muster {
    out: Vec<Absentee>,
    /// The voters that have said that their nodes are about to stop, and when they last did.
    stopping: Vec<(ReplicaId, Duration)>,
}

struct Absentee {
    voter: ReplicaId,
    since: Duration,
    /// Once it is back, it catches up in rounds.
    round: Option<Round>,
}

/// It ends when the voter has what the leader had at its start.
struct Round {
    index: u64,
    began: Duration,
    /// How long the one before took.
    before: Duration,
}

impl Muster {
    pub fn hear_of_stop(&mut self, voter: ReplicaId, env: &Env) {
        self.stopping.retain(|&(other, _)| other != voter);
        self.stopping.push((voter, env.now));
    }

    fn is_stopping(&self, voter: ReplicaId) -> bool {
        self.stopping.iter().any(|&(other, _)| other == voter)
    }

    fn is_out(&self, voter: ReplicaId) -> bool {
        self.out.iter().any(|it| it.voter == voter)
    }

    /// `recorded` are the crews of the last mark that the leader knows of.
    pub fn review(&mut self, recorded: &[Crew], group: &Group, env: &Env) {
        let (consensus, voters) = (&group.consensus, &group.consensus.roster().voters);
        self.stopping.retain(|&(_, said)| env.now < said + STOPPING_TTL);
        self.out.retain(|it| voters.iter().any(|voter| voter.replica == it.voter));
        for member in voters.iter().filter(|it| it.replica != consensus.id()) {
            let voter = member.replica;
            let is_away = self.is_stopping(voter) || is_away(member, recorded, group, env);
            match self.out.iter().position(|it| it.voter == voter) {
                None if is_away => self.out.push(Absentee { voter, since: env.now, round: None }),
                Some(place) if is_away => self.out[place].round = None,
                Some(place) if consensus.counts_on(voter) || self.out[place].has_caught_up(group, env) => {
                    self.out.remove(place);
                }
                _ => {}
            }
        }
    }

    /// Whether the voters that are out are just those that the crew does without. A voter that is joining is left to the end of that.
    pub fn is_served_by(&self, crew: &Crew, group: &Group) -> bool {
        let roster = group.consensus.roster();
        let is_right = |voter: &Member| crew.has(voter.replica) != self.is_out(voter.replica);
        roster.old_voters().iter().all(is_right)
    }

    /// The members of the crew to record now, if any. It waits a moment for more evidence, unless a mark is due in any case.
    pub fn crew_to_record(&self, is_mark_due: bool, group: &Group, env: &mut Env) -> Option<Vec<ReplicaId>> {
        let (consensus, since) = (&group.consensus, self.out.iter().map(|it| it.since).max()?);
        let roster = consensus.roster();
        let members = Vec::from_iter(roster.old_voters().iter().map(|it| it.replica).filter(|&it| !self.is_out(it)));
        let crew = Crew { members, voters: roster.old_voters().len() as u8, ..Crew::default() };
        if !roster.is_quorum(|voter| crew.has(voter))
            || crew.members.len() == roster.old_voters().len()
            || !crew.fits(roster)
            || !crew.fits(&consensus.last_roster())
        {
            return None;
        }
        let members = crew.members;
        if consensus.is_victory_withheld() {
            return members.iter().all(|&member| consensus.endorses(member)).then_some(members);
        }
        // If the fault is the leader's own, the others fall silent or behind too, and must be left free to elect another.
        let keeps_up = |&member: &ReplicaId| {
            consensus.silence(member, env) < MEMBER_TIMEOUT.min(env.now - since)
                && consensus.stall(member, env) < MEMBER_TIMEOUT
                && (consensus.endorses(member) || consensus.matched(member) > 0)
        };
        // A voter that has missed nothing could still be the survivor of a rebuild, so an idle shard waits out a short break.
        let synced = members.iter().map(|&member| consensus.matched(member)).min()?;
        let is_missed = |it: &Absentee| {
            consensus.matched(it.voter) < synced
                || self.is_stopping(it.voter)
                || consensus.absence(it.voter, env) >= OUT_TIMEOUT
        };
        let is_ripe = members.iter().all(keeps_up) && self.out.iter().all(is_missed);
        ((is_mark_due || env.is_due(since + VOTER_TIMEOUT)) && is_ripe).then_some(members)
    }
}

fn is_away(member: &Member, recorded: &[Crew], group: &Group, env: &Env) -> bool {
    let (consensus, voter) = (&group.consensus, member.replica);
    let was_out = || member.is_placeholder_in(group.id) || consensus.open_among(recorded).any(|crew| !crew.has(voter));
    consensus.is_cut_off(voter)
        || consensus.absence(voter, env) >= OUT_TIMEOUT
        || consensus.has_scribes() && consensus.has_fallen_silent(voter, env)
        || !consensus.has_answered(voter) && was_out()
}

impl Absentee {
    /// It has once its rounds are as short as a sound voter's, or have stopped getting shorter. It is then merely late.
    fn has_caught_up(&mut self, group: &Group, env: &Env) -> bool {
        let (consensus, mut before) = (&group.consensus, Duration::MAX);
        match &self.round {
            Some(round) if consensus.matched(self.voter) < round.index => return false,
            Some(round) => {
                let took = env.now - round.began;
                if took <= VOTER_TIMEOUT || took < OUT_TIMEOUT && took >= round.before {
                    return true;
                }
                before = took;
            }
            None => {}
        }
        self.round = Some(Round { index: consensus.last_index(), began: env.now, before });
        consensus.matched(self.voter) == consensus.last_index()
    }
}
