//! Read-only views of a node, for operators and for the simulator.

use std::time::Duration;

use ledger::{GroupId, Handoff, Millis, Moment, Shard};
use placement::node_load::accounts_that_fit;
use wire::{
    Answer, Backlogs, ClusterId, Condition, Facts, NodeCapacity, NodeStatus, ReplicaId, ReplicaStatus, Role, Roster,
    Scribing, Stage,
};

use super::gate::State;
use crate::{
    Node,
    context::Context,
    env::{Env, output::Caller},
    group::Group,
    handoff::giver,
    leader::Leader,
    replica::Replica,
};

/// A hold that is overdue for less than this is not shown as a backlog.
const USUAL_EXPIRY_DELAY: Duration = Duration::from_secs(5);

impl Node {
    /// A lease is judged by the clocks of the latest turn.
    pub(crate) fn state(&self) -> State {
        if self.fence.is_some() {
            State::Fenced
        } else if self.salvage.halt.is_some() {
            State::Halted
        } else if self.cluster().is_none() {
            State::Joining
        } else if self.cx.lease.is_held() {
            State::Serving
        } else {
            State::Unleased
        }
    }

    fn offered_condition(&self) -> Condition {
        let (disk, condition) = (&self.cx.env.disk_stall, self.cx.condition());
        if !self.cx.archive.is_own(&self.cx.env) || disk.must_go_silent() {
            // No leader then chooses it. It stays ready, and keeps the replicas that it has.
            Condition::Leaving
        } else if self.replicas.is_empty() && disk.is_suspected() && condition == Condition::Fit {
            Condition::Slow
        } else {
            condition
        }
    }

    /// An empty node that has just started cannot say yet whether it takes replicas. To say that it is leaving would keep it
    /// empty through the very splits for which it was switched on, so its answer waits for the archive's, until `deadline`.
    pub(super) fn answer_survey(&mut self, caller: Caller, deadline: Duration) {
        if self.replicas.is_empty() && self.cx.archive.is_untried() && !self.cx.env.is_due(deadline) {
            return self.surveyors.push((caller, deadline));
        }
        let capacity = Box::new(self.capacity());
        self.cx.env.output.answer(caller, Answer::Capacity(capacity));
    }

    pub(super) fn answer_held_surveys(&mut self) {
        std::mem::take(&mut self.surveyors).into_iter().for_each(|(caller, until)| self.answer_survey(caller, until));
    }

    fn capacity(&mut self) -> NodeCapacity {
        let condition = self.offered_condition();
        // A node that holds nothing writes nothing, and would not notice that its disk hangs.
        if self.replicas.is_empty() && condition != Condition::Leaving && self.cx.env.disk_stall.is_untried() {
            self.cx.hints.log_own_record(&mut self.cx.env);
        }
        let Context { env: Env { config, identity, .. }, load, .. } = &self.cx;
        NodeCapacity {
            name: config.name.clone(),
            addr: config.addr.clone(),
            domain: config.domain.clone(),
            disk: identity.disk,
            boot: identity.boot,
            condition,
            heat: load.offered_heat(self.cx.hints.routes().spans().len()),
            steady_heat: load.steady_heat(),
            replicas: self.replicas.len() as u32,
            copies: load.copies,
            ops: load.ops,
            leader_load: load.leader_load,
            accounts: self.replicas.promised_accounts(),
            accounts_that_fit: accounts_that_fit(config.memory_bytes),
        }
    }

    /// Whether it has lately heard no node of another zone, and so reaches no majority.
    pub fn has_lost_other_zones(&self) -> bool {
        self.other_zones.are_lost()
    }

    /// Whether it has for seconds reached no majority of any shard, where zones cannot tell.
    pub fn has_lost_majorities(&self) -> bool {
        self.majorities.are_lost()
    }

    pub fn status(&self) -> NodeStatus {
        let (archive_budget, counters) = (self.archive_budget(), self.cx.env.metrics.counters(self.cx.env.now));
        let known_nodes = self.cx.hints.current_node_records().count() as u32;
        NodeStatus { archive_budget, counters, known_nodes, ..self.status_of(self.replicas.values()) }
    }

    /// Its cost does not grow with the node's other replicas.
    pub(crate) fn group_status(&self, group: GroupId) -> Answer {
        let mut status = self.status_of(self.replicas.all_of(group));
        let facts = std::mem::take(&mut status.facts);
        Answer::StatusAndFacts(status.into(), facts.into())
    }

    /// It leaves the counts at zero.
    fn status_of<'a>(&self, replicas: impl Iterator<Item = &'a Replica>) -> NodeStatus {
        let cx = &self.cx;
        NodeStatus {
            name: cx.env.config.name.clone(),
            addr: cx.env.config.addr.clone(),
            domain: cx.env.config.domain.clone(),
            disk: cx.env.identity.disk,
            cluster_config: self.cluster().map(|_| cx.env.present_config()),
            format: cx.env.format,
            formats: cx.env.config.formats,
            policy: cx.hints.policy(),
            condition: cx.condition(),
            busy: cx.load.busy.max(self.http.busy),
            http: self.http.clone(),
            pressure: cx.load.pressure(&cx.hints.policy()),
            clock_error_ms: cx.clock.error_ms(),
            archive: cx.archive.state().clone(),
            archive_budget: 0,
            lost_files: cx.archive.lost_files.clone(),
            backups: self.backups.status(cx.clock.time(cx.env.now)),
            known_nodes: 0,
            replicas: replicas
                .map(|replica| replica.status(self.replicas.is_demoted(replica), cx.archive.is_failing(), &cx.env))
                .collect(),
            counters: Default::default(),
            facts: Facts {
                lease: self.cluster().map(|_| self.cx.lease.status()),
                unreached: self.unreached.shards(cx.env.now),
                are_clocks_tied: cx.clock.is_tied(),
                disk_space: self.disk_space,
                min_voters: self.cluster().map(|_| cx.env.min_voters()),
            },
        }
    }

    pub fn scribing(&self) -> Scribing {
        let scribes = self.replicas.iter().map(|(&id, replica)| (id, replica.group.consensus.scribes().into_owned()));
        Scribing {
            posts: self.replicas.posts.all().collect(),
            scribes: scribes.filter(|(_, scribes)| !scribes.is_empty()).collect(),
            is_leaving: self.cx.condition() == Condition::Leaving || self.cx.env.disk_stall.must_go_silent(),
        }
    }

    pub fn backlogs(&self) -> Backlogs {
        let led = self.replicas.values().map(|replica| &replica.group).filter(|group| group.consensus.leads());
        let shards = led.filter_map(|group| Some((&group.shard, group.shard.served()?)));
        let now = self.cx.clock.time(self.cx.env.now);
        let overdue = shards.clone().flat_map(|(shard, served)| {
            shard.timelines().under(served).flat_map(move |(keys, timeline)| {
                let by_end = shard.ended_holds(keys, Moment { timeline: timeline.id, count: Millis::MAX });
                by_end.take_while(move |(_, hold)| hold.expires.plus(USUAL_EXPIRY_DELAY) < now)
            })
        });
        Backlogs {
            overdue_holds: overdue.take(Backlogs::MAX_OVERDUE).count() as u64,
            held_back: shards.filter(|(shard, _)| shard.holds_keys_back()).map(|(_, served)| served).collect(),
            unfit: self.cx.unfit(),
        }
    }

    /// See [`NodeStatus::archive_budget`].
    fn archive_budget(&self) -> u64 {
        let led = || self.replicas.values().map(|replica| &replica.group).filter(|group| group.consensus.leads());
        let held = |group: &Group| group.shard.served_unarchived().max(1);
        let fullest = led().map(held).max().unwrap_or(1);
        let limits = led().map(|group| {
            let limit = self.cx.quotas.foreseen_limit(group.consensus.roster(), held(group), &self.cx.env);
            (limit as f64 * (fullest as f64 / held(group) as f64)) as u64
        });
        limits.fold(self.cx.env.config.limits.unarchived_records, u64::min)
    }

    /// A provisional replica may be on an old folder. So it shows as unvouched, until this node has the archive's revocations.
    pub(crate) fn status_for_token_checks(&self) -> NodeStatus {
        let mut status = self.status();
        for (shown, replica) in status.replicas.iter_mut().zip(self.replicas.values()) {
            shown.vouched &= self.tokens.has_listed_archive || replica.group.consensus.is_vouched_outright();
        }
        status
    }

    /// The members of a split's new group, if a replica here is giving in it. Only a leader hears of any after the first.
    pub(crate) fn receiver_roster(&self, split: Handoff) -> Option<Roster> {
        self.replicas.all_of(split.giver.group).find_map(|replica| {
            let giving = replica.group.shard.giving().filter(|giving| giving.handoff() == split && split.is_split())?;
            let present = replica.leader.as_ref().and_then(|leader| leader.present_roster(split));
            Some(present.cloned().unwrap_or_else(|| giver::first_roster(giving)))
        })
    }

    /// The one that it writes.
    pub fn format(&self) -> wire::Format {
        self.cx.env.format
    }

    /// None until it has joined.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cx.env.cluster_config.map(|cluster_config| cluster_config.cluster)
    }

    pub fn cluster_config(&self) -> Option<wire::ClusterConfig> {
        self.cx.env.cluster_config
    }

    /// Whether its cluster was founded from a backup.
    pub fn is_restored(&self) -> bool {
        self.cx.env.cluster_config.is_some_and(|cluster_config| cluster_config.origin != wire::Origin::Empty)
    }

    /// Each replica's state, and the index of the last entry applied to it.
    pub fn shards(&self) -> impl Iterator<Item = (ReplicaId, u64, &Shard)> {
        self.replicas.iter().map(|(&id, replica)| (id, replica.group.applied.index, &replica.group.shard))
    }

    /// The bytes of log entries that its replicas hold in memory.
    pub fn log_bytes(&self) -> usize {
        self.replicas.values().map(|replica| replica.group.consensus.log_bytes()).sum()
    }

    /// The groups in which a replica here has won a term, and has other voters. It may not serve yet.
    pub fn elections_won(&self) -> impl Iterator<Item = Victory> {
        let groups = self.replicas.values().map(|replica| &replica.group);
        let led = groups.filter(|group| group.consensus.leads() && group.consensus.roster().voters.len() > 1);
        led.map(|Group { id, consensus, .. }| Victory {
            group: *id,
            term: consensus.term(),
            replica: consensus.id(),
            fellows: match consensus.leads_alone() {
                true => consensus
                    .last_roster()
                    .voters
                    .iter()
                    .map(|it| it.replica)
                    .filter(|&it| it != consensus.id())
                    .collect(),
                false => Vec::new(),
            },
            is_withheld: consensus.is_victory_withheld(),
            has_exempted: consensus.has_exempted(),
        })
    }
}

pub struct Victory {
    pub group: GroupId,
    pub term: u64,
    pub replica: wire::ReplicaId,
    /// The other voters, if a survivor has taken the term without their votes, to rebuild its shard. Otherwise it is empty.
    pub fellows: Vec<wire::ReplicaId>,
    /// Whether it may write nothing yet.
    pub is_withheld: bool,
    /// Whether it has won without a voter that stayed away after a power cut.
    pub has_exempted: bool,
}

impl Replica {
    fn status(&self, is_demoted: bool, is_archive_failing: bool, env: &Env) -> ReplicaStatus {
        let Group { id, consensus, shard, applied, commands, .. } = &self.group;
        let giving = shard.giving().map(|giving| (giving.handoff(), giver::stage(giving)));
        let voters = consensus.roster().voters.iter().map(|voter| voter.replica);
        let bars_trust = |voter| match consensus.is_old_copy() || is_demoted {
            _ if consensus.is_vouched() || consensus.leads() => false,
            true => voter == consensus.id(),
            false => voter != consensus.id() && consensus.has_broken_log(),
        };
        // `trust` passes over a state that was set aside too, which no roster lists.
        let is_unlisted = |own: &wire::ReplicaId| !consensus.is_vouched() && consensus.roster().member(*own).is_none();
        // A new group has no comparison to wait for until it is activated.
        let awaits_archive = consensus.is_in_doubt() && !(shard.marker().is_none() && consensus.is_doubt_deferred())
            || self.stand_in.is_blocked(&self.group, is_archive_failing, env);
        let awaited_crew = self.stand_in.awaited_crew(&self.group, env);
        let is_missing = |voter| match awaited_crew[..] {
            [] if consensus.leads_alone() => false,
            [] => consensus.misses(voter, env) || self.stand_in.has_recorded_as_out(voter, &self.group),
            _ => awaited_crew.contains(&voter),
        };
        ReplicaStatus {
            replica: consensus.id(),
            group: *id,
            anchor: shard.anchor().0,
            marker: shard.marker().filter(|_| shard.loading().is_none()),
            roster: consensus.roster().clone(),
            role: if awaited_crew.is_empty() { consensus.role() } else { Role::AwaitsCrew },
            missing: voters
                .filter(|&voter| is_missing(voter) || bars_trust(voter))
                .chain(Some(consensus.id()).filter(is_unlisted))
                .collect(),
            vouched: consensus.is_vouched() && !(consensus.leads() && awaits_archive) && !consensus.leads_alone(),
            outdated: shard.is_outdated()
                || consensus.has_forked()
                || consensus.has_short_log()
                || consensus.wins_in_vain(),
            term: consensus.term(),
            applied: applied.index,
            commands: *commands,
            accounts: if shard.taking().is_some() { self.own_accounts } else { shard.accounts() },
            receipts: shard.receipts(),
            records: shard.records(),
            unarchived: shard.served_unarchived(),
            ops: self.leader.as_ref().map_or(0, Leader::ops),
            ops_slope: self.leader.as_ref().and_then(Leader::ops_slope),
            handoff: giving.or(shard.taking().map(|taking| (taking.handoff(), Stage::Copying))),
        }
    }
}
