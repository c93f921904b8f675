//! The end of every run: the faults are healed, everything must finish, and the clients' history is checked.

use std::{collections::BTreeSet, time::Duration};

use check::{Outage, Payment, Run, Time};
use client::{Ask, Reply};
use ledger::{Account, AccountId, GroupId, Handoff, Marker, Prefix};
use rustc_hash::FxHashMap;
use wire::{Member, ReplicaId, ReplicaStatus, Role};

use crate::{Failure, Party, World};

/// For all that is left to do: to elect, replace, deliver, release and drop.
const BOUND: Duration = Duration::from_secs(30);
/// A group with all of its voters has a leader by now, so an operator looks at those that have none.
pub(crate) const OPERATOR_WAITS: Duration = Duration::from_secs(5);
/// For a hold to be closed once its lifetime is over, and for the next try of a call that has waited for that.
const RETRIED_WITHIN: Duration = Duration::from_secs(5);
pub(crate) const POLL: Duration = Duration::from_millis(100);

/// Every replica, with its node.
type Census = Vec<(usize, ReplicaStatus)>;

/// Something that a cluster at rest would not have.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Work {
    Strength(GroupId),
    Orphan(ReplicaId),
    Deposed(ReplicaId),
    Handoff(Handoff),
    Receipts,
    Call(usize),
    Litter(usize),
}

impl World {
    /// Heals every fault and runs until nothing is left to do.
    ///
    /// Shards that have gone cold merge by themselves meanwhile, one level after another. Work that appears after such
    /// a merge began is timed from there. No merge gives more time to work that was left before it. The same goes for the
    /// work of a call that has rightly waited for a hold.
    pub fn settle(&mut self) -> Result<(), Failure> {
        self.heal_all()?;
        let (start, mut operator_due) = (self.now(), self.now() + OPERATOR_WAITS);
        let (mut deadlines, mut trusts, mut rebuilds) = (FxHashMap::default(), Vec::new(), Vec::new());
        let mut last_excused = start;
        while let unfinished @ [_, ..] = &self.unfinished()[..] {
            let merges = self.handoffs().iter().filter(|it| !it.handoff.is_split() && !it.aborted);
            let last_merge = merges.map(|it| it.begun.since(Time(0))).fold(start, Duration::max).min(start + 3 * BOUND);
            let deadline = |work| deadlines.get(work).copied().unwrap_or(last_merge.max(last_excused) + BOUND);
            deadlines = unfinished.iter().map(|(work, _)| (*work, deadline(work))).collect();
            for (work, deadline) in
                deadlines.iter_mut().filter(|(_, deadline)| self.now() + RETRIED_WITHIN > **deadline)
            {
                if matches!(*work, Work::Call(call) if self.may_await_hold(call, start)) {
                    (*deadline, last_excused) = (self.now() + RETRIED_WITHIN, self.now());
                }
            }
            if let Some((_, overdue)) = unfinished.iter().find(|(work, _)| self.now() > deadlines[work]) {
                self.census().iter().for_each(|(node, replica)| self.trace(|| format!("n{node} holds {replica:?}")));
                return Err(Failure::Stuck(overdue.clone()));
            }
            if self.now() >= operator_due {
                operator_due += OPERATOR_WAITS;
                self.set_tied_clocks()?;
                trusts.extend(self.step_in(&mut rebuilds)?);
            }
            self.ask_after_rebuilds(&mut rebuilds)?;
            self.run_for(POLL)?;
        }
        self.enforce_zones();
        trusts.into_iter().try_for_each(|trust| self.check_count(trust))
    }

    /// Settles, has every account pay, reads them all, and checks the history. Progress is owed except during the
    /// `outages`.
    pub fn finish(&mut self, outages: Vec<Outage>) -> Result<(), Failure> {
        self.finish_excusing(outages, |_, _| Duration::ZERO)
    }

    /// The same, but a single payment may wait longer, by its [excuse](Run::excuse).
    pub fn finish_excusing(
        &mut self,
        outages: Vec<Outage>,
        excuse: impl Fn(&Payment, Time) -> Duration + Sync,
    ) -> Result<(), Failure> {
        let healed = self.now();
        self.settle()?;
        let issues = self.calls().iter().filter_map(|call| match call.ask {
            Ask::Issue(currency, supply) => Some((currency, supply.get())),
            _ => None,
        });
        let supplies: Vec<_> = issues.collect();
        let reserve = |&(currency, balance)| Account::new(AccountId::reserve(currency), currency, balance, 1);
        let reserves: Vec<Account> = supplies.iter().map(reserve).collect();

        let touched = self.history().touched();
        let ids: BTreeSet<_> = touched.into_iter().chain(reserves.iter().map(|it| it.id)).collect();
        let accounts = self.read_all(&ids)?;
        self.lift_restrictions(&accounts)?;
        self.check_all_can_pay(&accounts, healed)?;
        // No hold is open any more, so the date may jump.
        let (start_date, excused_shortfall) = (self.start_date(), self.excused_shortfall());
        self.retry_early_keys()?;
        self.settle()?;
        let mut history = self.history();
        history.finals = self.read_all(&ids)?;

        let run = Run {
            opening: &|id| reserves.iter().copied().find(|reserve| reserve.id == id),
            supplies,
            clock_error: Duration::ZERO,
            start_date,
            excused_shortfall,
            end: self.now().into(),
            shards: vec![Prefix::ROOT],
            handoffs: self.handoffs().to_vec(),
            outages,
            rebuilt: Vec::new(),
            owes_isolation: true,
            excuse: &excuse,
            unreadable: Vec::new(),
            unsettled: Vec::new(),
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

    /// Those of these accounts that exist.
    pub(crate) fn read_all(&mut self, ids: &BTreeSet<AccountId>) -> Result<Vec<Account>, Failure> {
        let first_read = self.calls().len();
        for &id in ids {
            self.ask(0, Ask::Read(id))?;
        }
        self.settle()?;
        let found = self.calls()[first_read..].iter().filter_map(|call| match call.reply {
            Some((_, Reply::Read(Ok(account)))) => account,
            _ => None,
        });
        Ok(found.collect())
    }

    /// Each with what to say if it is overdue.
    fn unfinished(&self) -> Vec<(Work, String)> {
        let mut unfinished = self.weaknesses();
        let census = self.census();
        for (node, replica) in &census {
            let is_later = |(_, it): &(_, ReplicaStatus)| it.group == replica.group && it.term > replica.term;
            if replica.role == Role::Leader && census.iter().any(is_later) {
                unfinished.push((Work::Deposed(replica.replica), format!("n{node} still leads as {replica:?}")));
            }
            let handoff = replica.handoff.map(|(handoff, _)| Work::Handoff(handoff));
            for work in handoff.into_iter().chain((replica.receipts > 0).then_some(Work::Receipts)) {
                unfinished.push((work, format!("n{node} has a handoff or receipts left in {replica:?}")));
            }
        }
        let open = self.calls().iter().enumerate().filter(|(_, call)| call.is_open());
        unfinished.extend(open.map(|(number, call)| (Work::Call(number), format!("no answer to {call:?}"))));
        unfinished.extend(self.nodes().filter_map(|node| Some((Work::Litter(node), self.litter(node)?))));
        unfinished
    }

    fn litter(&self, node: usize) -> Option<String> {
        let snapshots = self.files(node).iter().filter(|name| name.starts_with("snapshot")).count();
        let replicas = self.replicas(node).len();
        if replicas > 0 && self.is_leaving(node) {
            return Some(format!("n{node} is drained, and keeps {replicas} replicas"));
        }
        (snapshots > replicas).then(|| format!("n{node} keeps {snapshots} snapshots for {replicas} replicas"))
    }

    /// Whether every shard has a leader and its full number of vouched voters, and every replica is such a voter.
    pub(crate) fn is_whole(&self) -> bool {
        self.weaknesses().is_empty()
    }

    fn weaknesses(&self) -> Vec<(Work, String)> {
        let census = self.census();
        let (mut weaknesses, mut voters) = (Vec::new(), BTreeSet::new());
        for marker in self.groups().values().filter_map(|group| group.serving) {
            let replicas = census.iter().map(|(_, it)| it).filter(|it| it.group == marker.group);
            let leader = replicas.clone().filter(|it| it.role == Role::Leader).max_by_key(|it| it.term);
            match leader {
                Some(leader) => voters.extend(leader.roster.voters.iter().map(|voter| voter.replica)),
                None => voters.extend(replicas.map(|it| it.replica)),
            }
            weaknesses.extend(self.weakness(marker, leader, &census).map(|why| (Work::Strength(marker.group), why)));
        }
        let orphans = census.iter().filter(|(_, replica)| !voters.contains(&replica.replica));
        weaknesses
            .extend(orphans.map(|(node, it)| (Work::Orphan(it.replica), format!("n{node} keeps an orphan: {it:?}"))));
        weaknesses
    }

    fn weakness(&self, marker: Marker, leader: Option<&ReplicaStatus>, census: &Census) -> Option<String> {
        let Some(leader) = leader else { return Some(format!("{marker:?} has no leader")) };
        let roster = &leader.roster;
        let is_spread = self
            .has_places_for(roster.members().count(), roster.voters.iter().map(|voter| Party::node_at(&voter.addr)));
        if !is_spread || Some(roster.members().count()) != self.strength() {
            return Some(format!("{marker:?} is not at its strength: {roster:?}"));
        }
        let keeps_up = |it: &ReplicaStatus| it.vouched && it.roster == *roster && it.marker == leader.marker;
        let counts =
            |voter: &Member| find(census, voter).is_some_and(keeps_up) && !leader.missing.contains(&voter.replica);
        let missing = roster.voters.iter().find(|voter| !counts(voter))?;
        Some(format!("{marker:?} lacks {:?} on {}", missing.replica, missing.addr))
    }

    pub(crate) fn census(&self) -> Census {
        self.nodes().flat_map(|node| self.replicas(node).into_iter().map(move |replica| (node, replica))).collect()
    }
}

pub(crate) fn find<'a>(census: &'a Census, member: &Member) -> Option<&'a ReplicaStatus> {
    census.iter().map(|(_, replica)| replica).find(|replica| replica.replica == member.replica)
}
