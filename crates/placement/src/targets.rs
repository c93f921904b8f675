//! Chooses the nodes for new replicas. No node knows the whole cluster's load, so a leader surveys a few candidates,
//! and then picks from those that answer. It keeps to copysets where it can, but takes any node rather than none.
//!
//! **Invariant:** the cluster's [`Spread`] admits each chosen node, beside the others and the replicas that the group keeps.

use std::{cmp::Reverse, collections::BTreeSet};

use rand::{
    Rng,
    seq::{IteratorRandom, SliceRandom},
};
use types::Prefix;
use wire::{Addr, Condition, FailureDomain, Intent, Member, NodeCapacity, ReplicaId, Spread};

use crate::{
    View,
    copysets::Copysets,
    node_load::leader_load,
    params::{
        LEADER_LOAD_PER_REPLICA, LEADER_LOAD_PER_REPLICA_TO_LEAD, REPLICAS_PER_COPY, REPLICAS_PER_HEAT,
        REPLICAS_PER_OUTSIDER, SAMPLED_COPYSETS, SURVEY_SIZE, SURVEYED_COPYSETS, SURVEYED_SPARES, UNEVEN_LOAD,
    },
};

/// A new replica on `node`, under an id that has never been used.
pub fn new_member(node: NodeCapacity, rng: &mut impl Rng) -> Member {
    let NodeCapacity { name, addr, domain, disk, boot, .. } = node;
    Member { replica: ReplicaId(rng.random_range(1..=u64::MAX)), name, addr, domain, disk, boot }
}

/// The nodes on which a restored shard belongs. The routes are left out, since at first they all lead to the founder.
pub fn first_home(shard: Prefix, view: &View) -> Vec<Addr> {
    Copysets::of(&View { routes: &Default::default(), ..*view }).home(shard).unwrap_or_default()
}

/// The nodes of which one has failed a shard's latest splits. The giver cannot tell which, and a node that had no room for the copy
/// says that it is fit again once that is deleted.
#[derive(Default)]
pub struct Suspects {
    all: BTreeSet<Addr>,
    /// Those that the next attempt does without, if it can.
    avoided: Vec<Addr>,
}

impl Suspects {
    /// Takes the nodes of a split that has just failed. After the first failure all of them are avoided. After a later one a random
    /// half of all suspects is, so that any sound group is found in the end, however many nodes are at fault.
    pub fn add(&mut self, nodes: Vec<Addr>, rng: &mut impl Rng) {
        let is_first = self.all.is_empty();
        self.all.extend(nodes);
        self.avoided = self.all.iter().filter(|_| is_first || rng.random()).cloned().collect();
    }
}

/// The candidates for the new group of a split.
#[derive(Clone, Debug)]
pub struct NewGroup {
    /// The new shard's home, leader first. It is empty if there is none.
    home: Vec<Addr>,
    /// Whether the home alone is asked, at first. That is for a cluster so large that every other candidate would take a
    /// new connection, when the routes show that the node which is to lead leads nothing yet.
    is_home_first: bool,
    /// The replicas that each node would hold if this round of splits were finished and spread evenly.
    fair_share: u32,
    /// The copysets to choose from if the home will not do.
    copysets: Vec<Vec<Addr>>,
    /// Nodes from anywhere, in case no copyset is whole.
    others: Vec<Addr>,
    spread: Spread,
    /// The giver's voters that are in a zone and do not answer.
    silent: Vec<Member>,
}

impl NewGroup {
    /// `half` is the prefix that the new group is to take.
    pub fn new(half: Prefix, view: &View, rng: &mut impl Rng) -> NewGroup {
        let (copysets, held) = (Copysets::of(view), view.replicas_by_node());
        let replicas = view.spread.replicas;
        let shards = (view.rosters().count() + 1).next_power_of_two();

        let mut emptiest: Vec<Vec<Addr>> = copysets.all().collect();
        let home = copysets.home(half).unwrap_or_default();
        let leaders = BTreeSet::from_iter(view.routes.spans().filter_map(|(_, route)| Some(&route.leader()?.addr)));
        let is_home_first = view.is_large() && home.first().is_some_and(|node| !leaders.contains(node));
        // Leaders that split together would all find the same last empty copyset, so each looks at its own sample.
        emptiest.shuffle(rng);
        emptiest.truncate(SAMPLED_COPYSETS);
        emptiest.sort_by_cached_key(|set| set.iter().map(|node| held.get(node).copied()).min());
        // In a large cluster each candidate takes a new connection, so one set stands for all whose nodes lead already.
        if view.is_large() {
            let is_full = |set: &Vec<Addr>| set.iter().all(|node| leaders.contains(node));
            if emptiest.iter().all(is_full) { emptiest.truncate(1) } else { emptiest.retain(|set| !is_full(set)) }
        }
        // The emptiest may have been switched off, so some are taken from those that have lately been heard.
        let rest = emptiest.split_off(SURVEYED_COPYSETS.min(emptiest.len()));
        let is_heard = |node: &Addr| node == view.addr || view.peers.report(node).is_some();
        let heard = rest.into_iter().filter(|set| set.iter().any(is_heard)).take(SURVEYED_COPYSETS / 2);
        NewGroup {
            is_home_first,
            home,
            fair_share: (shards * replicas).div_ceil(copysets.nodes().max(1)) as u32,
            copysets: emptiest.into_iter().chain(heard).collect(),
            others: heard_nodes(view, rng),
            spread: view.spread,
            silent: Vec::new(),
        }
    }

    /// The nodes to survey.
    pub fn candidates(&self) -> Vec<Addr> {
        let others = self.copysets.iter().flatten().chain(&self.others).filter(|_| !self.is_home_first);
        self.home.iter().chain(others).cloned().collect()
    }

    /// Adds the other candidates, once the home has been found wanting. Returns false if they were there already.
    pub fn widen(&mut self) -> bool {
        std::mem::take(&mut self.is_home_first)
    }

    pub fn has_home_answered(&self, answers: &[NodeCapacity]) -> bool {
        self.home.iter().all(|node| answers.iter().any(|answer| answer.addr == *node))
    }

    /// Takes the giver's voters that do not answer or are leaving, with their present domains.
    pub fn set_silent(&mut self, voters: impl Iterator<Item = Member>) {
        self.silent = voters.filter(|voter| voter.domain.zone().is_some()).collect();
    }

    /// The giver's voters beside which the new group gets a [placeholder](Member::placeholder_in), because no node of their zone
    /// has answered and the other zones may not hold all of its voters. They are always a minority.
    pub fn placeholders(&self, answers: &[NodeCapacity]) -> Vec<&Member> {
        let present = answers.iter().filter(|node| node.condition != Condition::Leaving).map(|node| &node.domain);
        let lacking = self.spread.replicas - self.spread.places(present.clone());
        let is_out = |voter: &&Member| {
            present.clone().all(|other| !voter.domain.shares_zone(other) && !voter.domain.shares_machine(other))
        };
        let mut absent = self.spread.pick(self.silent.iter().filter(is_out), |voter| &voter.domain);
        absent.truncate(lacking.min((self.spread.replicas - 1) / 2));
        absent
    }

    /// The nodes for a group of so many `accounts`, the one to lead first. Choices that are `acceptable` come first.
    ///
    /// Leaders that split at the same moment would all find the same copyset emptiest. So each goes to its own home,
    /// unless that is unfit, has its share of replicas already, or has clearly more traffic than the emptiest.
    pub fn choose(
        &self,
        accounts: u64,
        answers: &[NodeCapacity],
        suspects: &Suspects,
        is_acceptable: impl Fn(&[NodeCapacity]) -> bool,
    ) -> Result<Vec<NodeCapacity>, String> {
        let suspects = suspects.avoided.clone();
        let need = Need { accounts, spread: self.spread, avoid: Vec::new(), preferred: Vec::new(), suspects };
        let wanted = self.spread.replicas - self.placeholders(answers).len();
        let is_fit = |node: &NodeCapacity| node.condition == Condition::Fit && need.fits(node) && !need.suspects(node);
        let home: Vec<NodeCapacity> = answers_of(&self.home, answers).filter(is_fit).collect();
        // The machines of the home are known by hearsay, so they are checked against the nodes' own word.
        let is_whole = need.clone().fill(Vec::new(), wanted, &home).len() == wanted;
        let traffic =
            |nodes: &[NodeCapacity]| leader_load(nodes.iter().map(|node| node.ops).fold(0, u32::saturating_add)) as f32;
        let has_room = is_whole && home[0].replicas < self.fair_share && is_acceptable(&home);
        if self.is_home_first {
            return if has_room { Ok(home) } else { Err("its home has no room".into()) };
        }
        let emptiest = self.emptiest(&need, wanted, answers, &is_acceptable)?;
        let goes_home = has_room && traffic(&home) <= traffic(&emptiest) * UNEVEN_LOAD;
        Ok(if goes_home { home } else { emptiest })
    }

    fn emptiest(
        &self,
        need: &Need,
        wanted: usize,
        answers: &[NodeCapacity],
        is_acceptable: impl Fn(&[NodeCapacity]) -> bool,
    ) -> Result<Vec<NodeCapacity>, String> {
        // Each copyset offers its best leader, and borrows followers only for members that are missing.
        let offers = self.copysets.iter().filter_map(|set| {
            let members: Vec<NodeCapacity> = answers_of(set, answers).collect();
            let leader = need.clone().fill(Vec::new(), 1, &members);
            let within = Need { preferred: vec![set.clone()], ..need.clone() };
            let chosen = (!leader.is_empty()).then(|| within.fill(leader, wanted, answers))?;
            let outsiders = chosen.iter().filter(|node| !set.contains(&node.addr)).count();
            Some((chosen, outsiders))
        });
        // The last resort ignores copysets. It is no reason to stop waiting for one to finish its copies.
        let anywhere = (need.clone().fill(Vec::new(), wanted, answers), wanted);
        let cost = |(chosen, outsiders): &(Vec<NodeCapacity>, usize)| {
            let works = chosen.iter().enumerate().map(|(index, node)| u64::from(work(node, index == 0)));
            let unfit = chosen.iter().any(|node| !need.fits(node) || node.condition.is_slow());
            let work = works.sum::<u64>() + *outsiders as u64 * u64::from(REPLICAS_PER_OUTSIDER);
            let has_suspect = chosen.iter().any(|node| need.suspects(node));
            (
                chosen.iter().any(is_short_of_disk),
                has_suspect,
                unfit,
                *outsiders == wanted || !is_acceptable(chosen),
                work,
            )
        };
        let answered = anywhere.0.len();
        let whole = offers.chain([anywhere]).filter(|(chosen, _)| chosen.len() == wanted);
        let best = whole.min_by_key(cost).map(|(chosen, _)| chosen);
        best.ok_or_else(|| format!("it needs nodes on {}, and {answered} answered", self.spread))
    }
}

/// One replica that is to be placed.
#[derive(Clone, Debug)]
pub struct Need {
    /// The accounts that it will hold.
    pub(crate) accounts: u64,
    spread: Spread,
    /// Where the group's other replicas are. It is empty for the leader of a new group.
    pub(crate) avoid: Vec<FailureDomain>,
    /// Tiers of nodes, best first. A node in an earlier tier is chosen however much work it has.
    preferred: Vec<Vec<Addr>>,
    /// Nodes that may fail it. They come after all others, but those that say themselves that they are short of disk.
    suspects: Vec<Addr>,
}

impl Need {
    /// A replica to join the voters that are `staying`, in a repair or a move.
    ///
    /// The groups of a copyset all lose the same node, and their leaders should agree on what replaces it. So each
    /// prefers, in this order: its own copyset; a spare node that another of them has chosen already; the spare nodes,
    /// in address order from their own; and one other copyset, whose members share the load.
    pub fn replacement(staying: &[&Member], accounts: u64, view: &View) -> Need {
        let (spread, avoid) = (view.spread, Vec::from_iter(staying.iter().map(|voter| view.domain_of(voter).clone())));
        let Some(anchor) = staying.iter().map(|voter| &voter.addr).min() else {
            return Need { accounts, spread, avoid, preferred: Vec::new(), suspects: Vec::new() };
        };
        let copysets = Copysets::of(view);
        let [own, backup] = copysets.own_and_backup(anchor).unwrap_or_default();
        let held = view.replicas_by_node();
        let alike = view
            .rosters()
            .filter(|roster| staying.iter().all(|voter| roster.voters.iter().any(|other| other.addr == voter.addr)));
        let partners = alike.flat_map(|roster| roster.members()).map(|member| &member.addr);
        let has_less = |node: &&Addr| held.get(node) < held.get(anchor);
        let mut near: Vec<Addr> = own.iter().chain(partners).filter(has_less).cloned().collect();
        near.sort_unstable();
        near.dedup();

        let is_spare = |node: &&Addr| !held.contains_key(node) && view.intent(node) == Intent::Serve;
        let mut spares: Vec<&Addr> = view.nodes.iter().filter(is_spare).collect();
        spares.retain(|node| view.has_room_in_zone(node, &avoid));
        if view.zone_of(anchor).is_none() {
            spares.sort_by_key(|node| *node < anchor);
        } else {
            // A zone's addresses tend to be together, so every copyset would begin at the same one.
            let first = copysets.all().position(|set| set == own).and_then(|index| index.checked_rem(spares.len()));
            spares.rotate_left(first.unwrap_or(0));
        }
        let spares = spares.into_iter().take(SURVEYED_SPARES).map(|node| vec![node.clone()]);
        let preferred = [near].into_iter().chain(spares).chain([[own, backup].concat()]).collect();
        Need { accounts, spread, avoid, preferred, suspects: Vec::new() }
    }

    /// Puts these nodes before all others.
    pub fn prefer(&mut self, nodes: Vec<Addr>) {
        self.preferred.splice(..0, (!nodes.is_empty()).then_some(nodes));
    }

    /// Makes this the need for one more replica, beside one on that node.
    pub fn add_sibling(&mut self, node: &NodeCapacity) {
        self.avoid.push(node.domain.clone());
    }

    pub(crate) fn is_first_choice(&self, node: &Addr) -> bool {
        self.preferred.first().is_some_and(|tier| tier.contains(node))
    }

    /// The nodes to survey: those that it prefers, and a random sample in case none of them will do.
    pub fn candidates(&self, view: &View, rng: &mut impl Rng) -> Vec<Addr> {
        let mut candidates = [self.preferred.concat(), heard_nodes(view, rng)].concat();
        let is_allowed = |node: &Addr| view.has_room_in_zone(node, &self.avoid);
        candidates.extend(view.nodes.iter().cloned().choose_multiple(rng, SURVEY_SIZE));
        candidates.retain(is_allowed);
        if self.spread.max_per_zone < self.spread.replicas {
            // A small zone may have no node in a sample of all.
            let allowed = view.nodes.iter().filter(|node| is_allowed(node));
            candidates.extend(allowed.cloned().choose_multiple(rng, SURVEYED_SPARES));
        }
        candidates.retain(|node| view.intent(node) == Intent::Serve);
        candidates
    }

    /// The best of the nodes that have answered: with enough disk and memory, not slow, preferred, and with the least work.
    pub fn choose<'a>(&self, answers: &'a [NodeCapacity]) -> Option<&'a NodeCapacity> {
        let will_lead = self.avoid.is_empty();
        answers.iter().filter(|node| self.allows(node)).min_by_key(|node| {
            let tier = self.preferred.iter().position(|tier| tier.contains(&node.addr)).unwrap_or(usize::MAX);
            let spare = node.accounts_that_fit.saturating_sub(node.accounts);
            let unfitness = (is_short_of_disk(node), self.suspects(node), !self.fits(node), node.condition.is_slow());
            (unfitness, tier, work(node, will_lead), node.replicas, Reverse(spare))
        })
    }

    pub fn allows(&self, node: &NodeCapacity) -> bool {
        node.condition != Condition::Leaving && self.spread.admits(&node.domain, &self.avoid)
    }

    pub fn fits(&self, node: &NodeCapacity) -> bool {
        node.accounts.saturating_add(self.accounts) <= node.accounts_that_fit && !is_short_of_disk(node)
    }

    fn suspects(&self, node: &NodeCapacity) -> bool {
        self.suspects.contains(&node.addr)
    }

    /// Adds to `chosen` until it has `count` nodes, or no other is allowed.
    fn fill(mut self, mut chosen: Vec<NodeCapacity>, count: usize, answers: &[NodeCapacity]) -> Vec<NodeCapacity> {
        while chosen.len() < count {
            self.avoid = chosen.iter().map(|node| node.domain.clone()).collect();
            let Some(node) = self.choose(answers) else { break };
            chosen.push(node.clone());
        }
        chosen
    }
}

/// Such a node fails a split, so it comes after one that is only slow or has too little memory to spare.
fn is_short_of_disk(node: &NodeCapacity) -> bool {
    node.condition == Condition::ShortOfDisk
}

/// The answers from these nodes, in their order.
fn answers_of(nodes: &[Addr], answers: &[NodeCapacity]) -> impl Iterator<Item = NodeCapacity> {
    nodes.iter().filter_map(|node| answers.iter().find(|answer| answer.addr == *node)).cloned()
}

/// A node's work, counted in replicas.
fn work(node: &NodeCapacity, will_lead: bool) -> u32 {
    let following = node.replicas + node.copies * REPLICAS_PER_COPY + (node.heat * REPLICAS_PER_HEAT) as u32;
    let per_replica = if will_lead { LEADER_LOAD_PER_REPLICA_TO_LEAD } else { LEADER_LOAD_PER_REPLICA };
    following.saturating_add(node.leader_load / per_replica)
}

/// A random few of the nodes that are known to be switched on. At night most may be off.
fn heard_nodes(view: &View, rng: &mut impl Rng) -> Vec<Addr> {
    let heard =
        view.nodes.iter().filter(|node| view.peers.report(node).is_some() && view.intent(node) == Intent::Serve);
    heard.cloned().choose_multiple(rng, SURVEY_SIZE / 2)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, capacity, rng};

    /// Where "11" goes when "1" splits, among nine nodes of which the lettered ones answer.
    fn split(answering: &str, change: impl Fn(&mut NodeCapacity)) -> Result<String, String> {
        split_after_failing_on("", answering, change)
    }

    fn split_after_failing_on(
        failed: &str,
        answering: &str,
        change: impl Fn(&mut NodeCapacity),
    ) -> Result<String, String> {
        let mut suspects = Suspects::default();
        suspects.add(failed.chars().map(|name| capacity(&name.to_string()).addr).collect(), &mut rng());
        let mut it = Fixture::new();
        it.world.join("ghi");
        it.world.place("1", "def");
        let mut answers: Vec<NodeCapacity> = answering.chars().map(|name| capacity(&name.to_string())).collect();
        answers.iter_mut().filter(|node| &*node.name < "g").for_each(|node| node.replicas = 1);
        answers.iter_mut().for_each(change);
        let new_group = NewGroup::new("11".parse().unwrap(), &it.view(), &mut rng());
        let chosen = new_group.choose(100, &answers, &suspects, |nodes| nodes[0].heat < 0.5)?;
        Ok(chosen.iter().map(|node| &*node.name).collect())
    }

    fn only(name: &'static str, change: impl Fn(&mut NodeCapacity)) -> impl Fn(&mut NodeCapacity) {
        move |node| _ = (&*node.name == name).then(|| change(node))
    }

    #[test]
    fn a_new_group_goes_home_unless_the_home_is_full_busy_or_slow() {
        assert_eq!(split("abcdefghi", |_| ()).unwrap(), "bca");
        assert_eq!(split("abcdefghi", only("b", |node| node.replicas = 2)).unwrap(), "ghi");
        assert_eq!(split("abcdefghi", only("a", |node| node.ops = 600)).unwrap(), "ghi");
        assert_eq!(split("abcdefghi", only("b", |node| node.heat = 0.6)).unwrap(), "ghi");
        assert_eq!(split("abcdefghi", only("c", |node| node.condition = Condition::Slow)).unwrap(), "ghi");
        assert_eq!(split("abcdefghi", only("c", |node| node.accounts_that_fit = 99)).unwrap(), "ghi");
    }

    /// A split onto such a node is refused, so it never fails, and the same nodes would stay suspect for good.
    #[test]
    fn a_suspect_is_chosen_last_but_before_a_node_that_is_short_of_disk() {
        assert_eq!(split_after_failing_on("c", "abcdefghi", |_| ()).unwrap(), "ghi");
        let is_short = only("a", |node| node.condition = Condition::ShortOfDisk);
        assert_eq!(split_after_failing_on("bcd", "abcd", is_short).unwrap(), "bcd");
    }

    #[test]
    fn a_copyset_with_a_missing_member_borrows_one() {
        let busy = |node: &mut NodeCapacity| node.replicas *= 4;
        assert_eq!(split("abcdefgh", busy).unwrap(), "gha");
        assert_eq!(split("adg", busy).unwrap(), "gad");
        assert!(split("ad", busy).is_err());
    }

    #[test]
    fn replicas_never_share_a_machine_or_go_to_a_leaving_node() {
        assert_eq!(split("abcd", only("c", |node| node.domain = "b".into())).unwrap(), "abd");
        assert_eq!(split("abcd", only("a", |node| node.condition = Condition::Leaving)).unwrap(), "bcd");
    }

    #[test]
    fn groups_that_lose_the_same_node_choose_the_same_spare() {
        let mut it = Fixture::new();
        let mut answers = ["d", "e", "f"].map(capacity);
        let choose = |it: &Fixture, answers: &[NodeCapacity]| {
            let voters = &it.world.shard().roster.voters;
            Need::replacement(&[&voters[0], &voters[1]], 100, &it.view()).choose(answers).unwrap().name.clone()
        };
        let first = choose(&it, &answers);
        answers.iter_mut().filter(|node| node.name == first).for_each(|node| (node.replicas, node.copies) = (1, 1));
        assert_eq!(choose(&it, &answers), first, "before the news of the other group's choice");
        it.world.place("0", &format!("ab{first}"));
        assert_eq!(choose(&it, &answers), first, "and after it");
    }
}
