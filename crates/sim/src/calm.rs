//! The end of every run: the faults are healed, everything must finish, and the clients' history is checked.

use std::{collections::BTreeSet, time::Duration};

use check::{Outage, Run, Time};
use client::{Ask, Reply};
use ledger::{Account, AccountId, Key, Prefix, Timestamp};
use wire::{Duty, Member, ReplicaStatus, Role};

use crate::{Failure, Party, World};

/// For all that is left to do: to elect, replace, deliver, release and drop.
const BOUND: Duration = Duration::from_secs(30);
/// A group with all of its voters has a leader by now, so an operator looks at those that have none.
const OPERATOR_WAITS: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);

/// Every replica, with its node.
type Census = Vec<(usize, ReplicaStatus)>;

impl World {
    /// Heals every fault and runs until nothing is left to do.
    pub fn settle(&mut self) -> Result<(), Failure> {
        self.heal_all()?;
        let (start, mut operator_due) = (self.now(), self.now() + OPERATOR_WAITS);
        while let Some(unfinished) = self.unfinished() {
            // Shards that have gone cold merge, one level after another. Each such merge is new work, with its own bound.
            let merges = self.moves().iter().filter(|it| !it.handoff.is_split() && !it.aborted);
            let last_work = merges.map(|it| it.begun.since(Time(0))).fold(start, Duration::max).min(start + 3 * BOUND);
            let is_overdue = self.now() > start + BOUND && self.has_work_from_before(start);
            if is_overdue || self.now() > last_work + BOUND {
                self.census().iter().for_each(|(node, replica)| self.trace(|| format!("n{node} holds {replica:?}")));
                return Err(Failure::Stuck(unfinished));
            }
            if self.now() >= operator_due {
                operator_due += OPERATOR_WAITS;
                for (node, anchor) in self.replicas_to_trust() {
                    self.ask(0, Ask::Trust(Party::Node(node).addr(), Prefix::of(anchor, 64)))?;
                }
                for node in self.drains_to_undo() {
                    self.ask(0, Ask::Assign(Party::Node(node).addr(), Duty::Serve))?;
                }
            }
            self.run_for(POLL)?;
        }
        Ok(())
    }

    /// Settles, reads every account, and checks the history. Progress is owed except during the `outages`.
    pub fn finish(&mut self, outages: Vec<Outage>) -> Result<(), Failure> {
        self.settle()?;
        let mut history = self.history();
        let issues = self.calls().iter().filter_map(|call| match call.ask {
            Ask::Issue(currency, supply) => Some((currency, supply.get())),
            _ => None,
        });
        let supplies: Vec<_> = issues.collect();
        let reserve =
            |&(currency, balance)| Account { id: AccountId::reserve(currency), currency, balance, sequence: 1 };
        let reserves: Vec<Account> = supplies.iter().map(reserve).collect();

        let first_read = self.calls().len();
        let accounts: BTreeSet<_> = history.touched().into_iter().chain(reserves.iter().map(|it| it.id)).collect();
        for account in accounts {
            self.ask(0, Ask::Read(account))?;
        }
        self.settle()?;
        let found = self.calls()[first_read..].iter().filter_map(|call| match call.reply {
            Some((_, Reply::Read(Ok(account)))) => account,
            _ => None,
        });
        history.finals = found.collect();

        let run = Run {
            opening: &|id| reserves.iter().copied().find(|reserve| reserve.id == id),
            newest_earlier_id: Timestamp(0),
            supplies,
            clock_error: Duration::ZERO,
            end: self.now().into(),
            shards: vec![Prefix::ROOT],
            moves: self.moves().to_vec(),
            outages,
        };
        if let Some(violation) = check::check(&history, &run).violations.into_iter().next() {
            return Err(Failure::History(violation));
        }
        let leaders = self.census().into_iter().filter(|(_, replica)| replica.role == Role::Leader);
        let held: u64 = leaders.map(|(_, replica)| replica.accounts).sum();
        if held != history.finals.len() as u64 {
            return Err(Failure::Stuck(format!("{} accounts exist, but shards hold {held}", history.finals.len())));
        }
        Ok(())
    }

    fn has_work_from_before(&self, start: Duration) -> bool {
        self.calls().iter().any(|call| call.is_open() && call.start <= start)
            || self.moves().iter().any(|it| it.begun.since(Time(0)) <= start && it.ended == Time::NEVER)
    }

    /// Something that a cluster at rest would not have, if there is any.
    fn unfinished(&self) -> Option<String> {
        let busy = || self.census().into_iter().find(|(_, replica)| replica.handoff.is_some() || replica.receipts > 0);
        let unanswered = || self.calls().iter().find(|call| call.is_open());
        self.weakness()
            .or_else(|| busy().map(|(node, it)| format!("n{node} has a handoff or receipts left in {it:?}")))
            .or_else(|| unanswered().map(|call| format!("no answer to {call:?}")))
            .or_else(|| self.nodes().find_map(|node| self.litter(node)))
    }

    fn litter(&self, node: usize) -> Option<String> {
        let snapshots = self.files(node).iter().filter(|name| name.starts_with("snapshot")).count();
        let replicas = self.replicas(node).len();
        if replicas > 0 && self.is_leaving(node) {
            return Some(format!("n{node} is drained, and keeps {replicas} replicas"));
        }
        (snapshots > replicas).then(|| format!("n{node} keeps {snapshots} snapshots for {replicas} replicas"))
    }

    /// Why not every shard has a leader and its full number of vouched voters, or why some replica is no such voter.
    pub fn weakness(&self) -> Option<String> {
        let census = self.census();
        let mut voters = BTreeSet::new();
        for marker in self.groups().values().filter_map(|group| group.serving) {
            let leads = |(_, it): &&(usize, ReplicaStatus)| it.group == marker.group && it.role == Role::Leader;
            let Some((_, leader)) = census.iter().filter(leads).max_by_key(|(_, it)| it.term) else {
                return Some(format!("{marker:?} has no leader"));
            };
            let roster = &leader.roster;
            let machines: BTreeSet<_> = roster.voters.iter().map(|voter| &voter.machine).collect();
            let replicas = usize::from(self.shape().replicas);
            if [machines.len(), roster.members().count()] != [replicas; 2] {
                return Some(format!("{marker:?} is not at its strength: {roster:?}"));
            }
            let keeps_up = |it: &ReplicaStatus| it.vouched && it.roster == *roster && it.marker == leader.marker;
            if let Some(voter) = roster.voters.iter().find(|voter| !find(&census, voter).is_some_and(keeps_up)) {
                return Some(format!("{marker:?} lacks {:?} on {}", voter.replica, voter.addr));
            }
            voters.extend(roster.voters.iter().map(|voter| voter.replica));
        }
        let orphan = census.iter().find(|(_, replica)| !voters.contains(&replica.replica));
        orphan.map(|(node, replica)| format!("n{node} keeps an orphan: {replica:?}"))
    }

    /// The unharmed replicas that an operator has to trust, by node and anchor. One steps in only where the design
    /// says so: a group has no leader, and cannot be unanimous because a fault took a voter for good, or because it
    /// has never had all of its voters.
    fn replicas_to_trust(&self) -> Vec<(usize, Key)> {
        let census = self.census();
        let is_led = |group| census.iter().any(|(_, it)| it.group == group && it.role == Role::Leader);
        let is_harmed = |it: &ReplicaStatus| it.roster.member(it.replica).is_none_or(|me| self.has_lost(me));
        let is_gone = |voter: &Member| self.has_lost(voter) && find(&census, voter).is_none();
        let peers = |of: &ReplicaStatus| {
            let (group, version) = (of.group, of.roster.version);
            census.iter().map(|(_, it)| it).filter(move |it| it.group == group && it.roster.version >= version)
        };
        let is_short = |of: &ReplicaStatus| peers(of).all(|it| it.roster.voters.len() < self.shape().replicas.into());
        let lacks_voter = |of: &ReplicaStatus| peers(of).any(|it| it.roster.voters.iter().any(is_gone));
        let is_stuck = |it: &ReplicaStatus| !is_led(it.group) && (is_short(it) || lacks_voter(it));
        let waiting = || census.iter().filter(|(_, it)| !it.vouched);
        // A replica and its replacement may share a node, and are then trusted together or not at all.
        let harmed: Vec<_> = waiting().filter(|(_, it)| is_harmed(it)).map(|(node, it)| (*node, it.anchor)).collect();
        let needy = waiting().filter(|(_, it)| is_stuck(it)).map(|(node, it)| (*node, it.anchor));
        needy.filter(|place| !harmed.contains(place)).collect()
    }

    /// An operator takes drains back only if too few machines are left, as when one has been destroyed since.
    fn drains_to_undo(&self) -> Vec<usize> {
        let (drained, others): (Vec<_>, Vec<_>) = self.nodes().partition(|node| self.is_leaving(*node));
        let machines: BTreeSet<_> = others.iter().map(|node| node % self.shape().machines).collect();
        if machines.len() < self.shape().replicas.into() { drained } else { Vec::new() }
    }

    fn census(&self) -> Census {
        self.nodes().flat_map(|node| self.replicas(node).into_iter().map(move |replica| (node, replica))).collect()
    }
}

fn find<'a>(census: &'a Census, member: &Member) -> Option<&'a ReplicaStatus> {
    census.iter().map(|(_, replica)| replica).find(|replica| replica.replica == member.replica)
}
