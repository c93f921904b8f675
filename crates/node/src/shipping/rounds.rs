//! Writes the waybills. It runs on the node that is in [charge](super::charge).
//!
//! **Invariant:** a waybill continues the one before it, and names only durable legs. Each number can be taken once, so two nodes that
//! both think that they lead cannot fork the log.
//!
//! A *round* first polls the nodes to see how their logs stand. If none has news it ends there, so an idle cluster writes nothing.
//! Otherwise it draws a cut, and polls until that is [whole](super::tally) or has failed. It writes the legs in either case, so the other
//! shards' logs are shipped while one is down.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use ledger::{GroupId, Timestamp};
use routing::Target;
use wire::{Addr, Answer, Base, Duty, Format, PeerOp, Poll, Reach, TokenList, TokensVersion, Trail, Waybill, WholeCut};

use super::{
    Age,
    charge::Charge,
    tally::{Reports, Tally},
};
use crate::{
    ArchiveTask, Tokens,
    context::{Network, RpcTag},
    group::Groups,
    time::{Clock, lead},
};

/// The pause after a cut that was not whole, or a poll that has begun a copy. A handoff or an election is soon over.
const HURRIED_INTERVAL: Duration = Duration::from_millis(200);
/// After so many such rounds in a row the usual interval will do, unless only copies are awaited.
const MAX_HURRIED_ROUNDS: u32 = 10;
/// How long a round gives way to a seal on its own node. One that lasts longer waits for a shard that is down.
const SEAL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a round waits for a leader to log its cut.
const LOGGING_TIMEOUT: Duration = Duration::from_secs(5);
/// A cut is given up after so many polls in which nobody was still at work. Two make a double collect, and one more lets a leader log it.
const MAX_CALM_POLLS: u32 = 3;
/// A trail gets a fresh base once its entries take so many times the bytes of a copy. That bounds the time of a replay.
const MAX_BYTES_PER_COPIED: u64 = 8;
/// The same for a small shard, as a multiple of the limit on a node's own log.
const MAX_BYTES_PER_LOGGED: u64 = 2;

#[derive(Default)]
pub(crate) struct Rounds {
    pub charge: Charge,
    stage: Stage,
    /// None until the archive has been asked.
    head: Option<Head>,
    /// When the next round, or the next attempt at the archive, is due.
    next: Duration,
    hurried: u32,
    /// The number of the latest poll.
    polls: u64,
    /// The answers to the last that has ended.
    tally: Tally,
    /// The nodes that have failed a poll, and have answered none since, each with whether it is being asked. They are not waited
    /// for, and get one poll at a time, since they may only be overloaded.
    silent: BTreeMap<Addr, bool>,
    /// An idle ledger's last cut is as good as a new one.
    newest_cut: Option<Age>,
    /// When the last round began, and when the node first ran one or might have.
    began: Duration,
    first_tick: Option<Duration>,
    /// The archive has lost this waybill, or one of its segments. No trail from before it can be replayed.
    lost: u64,
}

/// Where the shipped log ends, as the node in charge knows it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LogEnd {
    pub waybill: u64,
    /// If the ledger has been idle since: a later time than its own, before which that waybill's cut has all that was confirmed.
    pub idle_until: Option<Timestamp>,
}

/// What the next waybill continues.
#[derive(Default)]
struct Head {
    number: u64,
    trails: BTreeMap<GroupId, Trail>,
    newest_cut: Option<WholeCut>,
    /// The last waybill in which this node has listed the tokens.
    tokens: Option<(u64, TokensVersion)>,
    /// The first waybill that a replay needs.
    first_needed: u64,
    idle_until: Option<Timestamp>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Resting,
    Reading,
    /// The round's next poll has yet to be sent.
    Due(Box<Round>),
    Polling(Box<Round>),
    /// With whether it is with the driver.
    Writing(Arc<Waybill>, bool),
}

#[derive(Default)]
struct Round {
    began: Timestamp,
    cut: Option<u64>,
    /// Whether a poll with that cut has ended, so that the leaders' stands are those of the cut.
    has_stands: bool,
    /// The nodes that have answered before the cut was drawn. Its number is new to all of their shards.
    early: BTreeSet<Addr>,
    calm_polls: u32,
    awaited: BTreeSet<Addr>,
    tally: Tally,
}

/// What a round reads of its node.
pub(crate) struct Surroundings<'a> {
    pub clock: &'a Clock,
    pub tokens: &'a Tokens,
    /// Whether the fence gives it no lease.
    pub is_unleased: bool,
    /// The highest that the node has heard of.
    pub cut: &'a mut u64,
}

impl Rounds {
    pub fn tick(&mut self, groups: &impl Groups, reaches_archive: bool, clock: &Clock, net: &mut Network) {
        let Some(interval) = net.env.config.limits.cut_interval.filter(|_| net.env.ships_log()) else { return };
        self.first_tick.get_or_insert(net.env.now);
        let is_in_charge = self.charge.review(groups, interval, net.env.now);
        match &mut self.stage {
            Stage::Reading | Stage::Writing(_, true) => {}
            // Two rounds at once would each have the nodes store their segments again, and wait for the other's.
            _ if !is_in_charge => (self.stage, self.head, self.tally) = Default::default(),
            // Replicas no longer have the entries after an old head's tips, and would be told to begin afresh.
            _ if self.head.as_ref().is_some_and(|head| self.charge.has_heard_beyond(head.number + 1)) => {
                (self.stage, self.head, self.tally) = Default::default()
            }
            Stage::Due(_) | Stage::Polling(_) => {}
            _ if net.env.now < self.next || !reaches_archive => {}
            Stage::Writing(waybill, is_sent) => {
                (*is_sent, self.next) = (true, net.env.now + interval);
                net.env.use_archive(ArchiveTask::WriteWaybill(waybill.clone()));
            }
            Stage::Resting if self.head.is_none() => {
                (self.stage, self.next) = (Stage::Reading, net.env.now + interval);
                net.env.use_archive(ArchiveTask::ReadWaybill);
            }
            Stage::Resting => {
                let Some(began) = self.start_time(clock, net.env.now) else { return };
                (self.began, self.next) = (net.env.now, net.env.now + interval);
                self.stage = Stage::Due(Round { began, ..Round::default() }.into());
            }
        }
    }

    /// A time that has passed, for a new round to name. With neither a count nor the store's clock, a node has only wall clocks, which
    /// may have leapt. It then names what the log has named already.
    fn start_time(&self, clock: &Clock, now: Duration) -> Option<Timestamp> {
        let witnessed = clock.kept().or(clock.by_store()).map(|_| passed(clock, now));
        witnessed.or(self.head().idle_until).or(self.head().newest_cut.map(|cut| cut.began))
    }

    /// The archive has given the highest number that is taken, and that waybill unless it is damaged.
    /// `polled` is [what the last poll has said](crate::Node::polled_cut) of the newest cut.
    pub fn read(
        &mut self,
        newest: Option<(u64, Option<Arc<Waybill>>)>,
        polled: Option<(Duration, u64)>,
        clock: &Clock,
        cut: &mut u64,
        now: Duration,
    ) {
        self.stage = Stage::Resting;
        let Some((number, waybill)) = newest else { return };
        let head = waybill.map_or(Head { number, ..Head::default() }, |it| Head::of(&it, None));
        self.lost = self.lost.min(number);
        // No idle shard has logged that cut, so a restart of all nodes forgets it. Backups are ordered by theirs.
        *cut = head.newest_cut.map_or(0, |it| it.number).max(*cut);
        // By dates alone, a step back of the clocks would make an old cut new at each change of the node in charge.
        // If no poll has told of a cut that is dated ahead, its age is unknown, and the other nodes keep their own counts.
        let age = |cut: WholeCut| {
            let counted = polled.filter(|&(_, next_waybill)| next_waybill > cut.waybill).map(|(age, _)| age);
            let passed = passed(clock, now);
            (cut.began <= passed).then(|| lead(passed, cut.began)).max(counted)
        };
        self.newest_cut = head.newest_cut.and_then(age).map(|age| Age { age, as_of: now });
        // If the store was slow, so was the write that has kept the leader silent. That may be about to poll again.
        let is_late_deputy = now > self.next && self.charge.is_deputy();
        (self.head, self.next) = (Some(head), if is_late_deputy { now + HURRIED_INTERVAL } else { Duration::ZERO });
    }

    /// `is_ours` is None if the write has failed, and false if another node has taken the number.
    pub fn written(&mut self, is_ours: Option<bool>, now: Duration) {
        let Stage::Writing(waybill, _) = std::mem::take(&mut self.stage) else {
            unreachable!("a waybill was stored while none was being written")
        };
        match is_ours {
            None => self.stage = Stage::Writing(waybill, false),
            Some(false) => self.head = None,
            Some(true) => {
                if waybill.whole_cut().is_some() {
                    self.note_whole();
                }
                self.head = Some(Head::of(&waybill, self.head.take().and_then(|head| head.tokens)));
                self.rest(waybill.whole_cut().is_some(), now);
            }
        }
    }

    fn rest(&mut self, is_whole: bool, now: Duration) {
        self.hurried = if is_whole { 0 } else { self.hurried + 1 };
        // A copy that is ready is of use only while its leader keeps every entry after it.
        let awaits_copy = !is_whole && self.tally.serves_every_key() && self.tally.is_filling_gap();
        if (1..=MAX_HURRIED_ROUNDS).contains(&self.hurried) || awaits_copy {
            self.next = self.next.min(now + HURRIED_INTERVAL);
        }
    }

    fn note_whole(&mut self) {
        self.newest_cut = Some(Age { age: Duration::ZERO, as_of: self.began });
    }

    /// None unless this node is in charge. It may be stuck, and have been relieved.
    pub fn newest_cut(&self) -> Option<Age> {
        self.newest_cut.filter(|_| self.head.is_some())
    }

    /// None unless this node is in charge.
    pub fn log_end(&self) -> Option<LogEnd> {
        self.head.as_ref().map(|head| LogEnd { waybill: head.number, idle_until: head.idle_until })
    }

    /// Has the log begin afresh, as far as it needs this waybill.
    pub fn note_loss(&mut self, waybill: u64) {
        self.lost = waybill;
        self.head.iter_mut().for_each(|head| head.tokens = None);
    }

    pub fn expected_for(&self, now: Duration) -> Duration {
        self.first_tick.map_or(Duration::ZERO, |first| now.saturating_sub(first))
    }

    fn head(&self) -> &Head {
        self.head.as_ref().expect("a round ran before the newest waybill was read")
    }

    /// Sends the next poll, at the end of a turn. It gives way to a range that this node has sealed, since payments wait for that.
    pub fn advance(&mut self, groups: &impl Groups, net: &mut Network) {
        let has_sealed = || groups.with_lead(true).any(|it| it.shard.giving().is_some_and(|giving| giving.is_sealed()));
        if matches!(self.stage, Stage::Due(_))
            && (net.env.now >= self.began + SEAL_TIMEOUT || !has_sealed())
            && let Stage::Due(round) = std::mem::take(&mut self.stage)
        {
            self.poll(round, net);
        }
    }

    fn poll(&mut self, mut round: Box<Round>, net: &mut Network) {
        let routed = net.hints.routes().spans().flat_map(|(_, route)| route.roster.members().map(|it| it.addr.clone()));
        let mut duties =
            BTreeMap::from_iter(routed.chain([net.env.config.addr.clone()]).map(|it| (it, BTreeMap::new())));
        // No route leads to a split's new group.
        let is_unseen =
            |split: ledger::Handoff| self.tally.0.get(&split.receiving_group()).is_none_or(|it| !it.is_unanimous());
        if self.tally.stands().flat_map(|stand| stand.giving).any(|it| it.is_split() && is_unseen(it)) {
            duties.extend(net.hints.nodes().iter().map(|node| (node.clone(), BTreeMap::new())));
        }
        let renewed = round.cut.and_then(|_| self.due_for_renewal(net));
        for (&group, reports) in &self.tally.0 {
            let trail = self.head().trails.get(&group);
            let shipper = reports.shipper(trail).filter(|_| round.cut.is_some());
            // A follower waits until it can be told where the cut is.
            let is_ready = |id: &_| round.has_stands || reports.leader().is_none_or(|it| it.0 == *id);
            let follows = shipper.is_some_and(|(_, it)| it.lead.is_none()) && net.env.format >= Format::V7;
            let has_gap = shipper.is_some_and(|(_, it)| it.can_continue == Some(false));
            let is_gap_lasting = has_gap && self.hurried > MAX_HURRIED_ROUNDS && net.env.format >= Format::V7;
            let duty = Duty {
                trail: trail.map(|trail| (trail.tip, trail.since)),
                shipper: shipper.map(|(id, _)| id).filter(is_ready).filter(|_| !reports.is_shipped()),
                stand: reports.stand().filter(|_| follows && round.has_stands).map(|stand| stand.tip),
                must_probe: reports.is_stalled() || is_gap_lasting,
                successor: reports.prompt_follower().filter(|_| is_gap_lasting && reports.is_stalled()),
                must_log: round.cut.is_some() && !reports.is_unanimous(),
                must_copy: renewed == Some(group) || has_gap,
            };
            for (node, _) in reports.0.values() {
                duties.entry(node.clone()).or_default().insert(group, duty.clone());
            }
        }
        self.polls += 1;
        self.silent.retain(|node, _| duties.contains_key(node) && *node != net.env.config.addr);
        round.awaited = duties.keys().filter(|node| !self.silent.contains_key(*node)).cloned().collect();
        let cut_age = self.newest_cut.map(|it| it.at(net.env.now));
        for (node, duties) in duties {
            if self.silent.get_mut(&node).is_some_and(|is_asked| std::mem::replace(is_asked, true)) {
                continue;
            }
            let poll = Poll { waybill: self.head().number + 1, cut: round.cut, duties, cut_age };
            net.call(PeerOp::Poll(poll.into()), Target::Node(node.clone()), RpcTag::Poll(self.polls, node.into()));
        }
        self.stage = Stage::Polling(round);
    }

    /// The trail that most needs a fresh base. One shard is copied at a time.
    fn due_for_renewal(&self, net: &Network) -> Option<GroupId> {
        let (head, limits) = (self.head(), &net.env.config.limits);
        let leads = || self.tally.0.iter().filter_map(|(group, reports)| Some((group, reports.leader()?.2)));
        let due = leads().filter_map(|(&group, lead)| {
            let trail = head.trails.get(&group)?;
            let most =
                (lead.copy_bytes * MAX_BYTES_PER_COPIED).max(limits.log_bytes.saturating_mul(MAX_BYTES_PER_LOGGED));
            let is_long = trail.bytes > most || head.number > trail.since + limits.trail_waybills;
            (is_long || trail.since <= self.lost).then_some((trail.since, group))
        });
        due.min().map(|(_, group)| group).filter(|_| !leads().any(|(_, lead)| lead.is_copying))
    }

    pub fn answered(&mut self, poll: u64, node: Addr, answer: Answer, around: Surroundings, net: &mut Network) {
        let logs = if let Answer::Logs(logs) = answer { Some(logs) } else { None };
        match logs {
            Some(_) => self.silent.remove(&node),
            None => self.silent.insert(node.clone(), false),
        };
        let Stage::Polling(round) = &mut self.stage else { return };
        if poll != self.polls {
            return;
        }
        round.awaited.remove(&node);
        round.early.extend((round.cut.is_none() && logs.is_some()).then(|| node.clone()));
        for (group, replica, report) in logs.into_iter().flatten() {
            round.tally.0.entry(group).or_default().0.insert(replica, (node.clone(), report));
        }
        if round.awaited.is_empty()
            && let Stage::Polling(mut round) = std::mem::take(&mut self.stage)
        {
            let mut before = std::mem::replace(&mut self.tally, std::mem::take(&mut round.tally));
            match round.cut {
                None => self.end_look(*round, around),
                Some(cut) => {
                    self.tally.keep_legs(&mut before);
                    self.end_poll(*round, cut, &before, around, net)
                }
            }
        }
    }

    fn end_look(&mut self, round: Round, around: Surroundings) {
        // A replica that was not known has yet to be told where its trail ends.
        if round.calm_polls == 0 && self.tally.reports().any(|report| report.can_continue.is_none()) {
            return self.stage = Stage::Due(Round { calm_polls: 1, ..round }.into());
        }
        let head = self.head();
        let has_news = self.tally.0.iter().any(|(group, reports)| {
            reports.shipper(head.trails.get(group)).is_some_and(|(_, it)| it.has_news || it.can_continue != Some(true))
        });
        let is_served = self.tally.serves_every_key();
        // A switch-over waits for a cut from after the last lease, and can tell one only by its number.
        let is_owed = around.is_unleased
            || head.first_needed <= self.lost
            || head.newest_cut.is_none_or(|cut| cut.waybill < head.number);
        if has_news || is_served && is_owed {
            // Every answer has brought this node's number up to its sender's.
            *around.cut = ledger::next_shipped_cut(*around.cut);
            self.stage = Stage::Due(Round { cut: Some(*around.cut), calm_polls: 0, ..round }.into());
        } else if is_served {
            self.note_whole();
            // A deposed leader has no news either.
            if let Some(head) = self.head.as_mut().filter(|_| self.tally.0.values().all(Reports::is_unanimous)) {
                head.idle_until = Some(round.began);
            }
        }
    }

    fn end_poll(&mut self, mut round: Round, cut: u64, before: &Tally, around: Surroundings, net: &mut Network) {
        let (number, mut trails) = (self.head().number + 1, self.extended_trails());
        let whole = self.tally.whole_cut(before, &trails, &round.early);
        let whole = whole.filter(|_| self.tally.is_informed(&net.env.config.addr));
        let is_logging = self.tally.reports().flat_map(|it| &it.lead).any(|lead| lead.is_logging);
        let is_at_work = self.tally.reports().any(|it| it.is_storing || whole.is_none() && it.reach == Reach::Trying)
            || whole.is_none() && is_logging && net.env.now < self.began + LOGGING_TIMEOUT;
        round.has_stands = true;
        round.calm_polls += u32::from(!is_at_work);
        if is_at_work || whole.is_none() && round.calm_polls < MAX_CALM_POLLS {
            return self.stage = Stage::Due(round.into());
        }
        if whole.is_none() && trails.values().all(|trail| trail.leg.is_none()) {
            return self.rest(false, net.env.now);
        }
        if let Some(stands) = &whole {
            // Any other group has been merged away, or was made for a split that has been aborted.
            let receivers =
                BTreeSet::from_iter(stands.values().flat_map(|it| it.giving).map(|it| it.receiving_group()));
            trails.retain(|group, _| stands.contains_key(group) || receivers.contains(group));
            trails.iter_mut().for_each(|(group, trail)| trail.digest = stands.get(group).map(|stand| stand.digest));
        }
        let cut = whole.map(|_| WholeCut { waybill: number, number: cut, began: round.began });
        let head = self.head.as_mut().expect("a round ran before the newest waybill was read");
        let waybill = Arc::new(Waybill {
            format: net.env.format,
            number,
            time: around.clock.latest().unwrap_or(around.clock.time(net.env.now)).max(self.tally.present()),
            newest_cut: cut.or(head.newest_cut),
            trails,
            cluster_config: net.env.present_config(),
            policy: net.hints.policy(),
            tokens: head.list(around.tokens, net.env.config.limits.trail_waybills),
        });
        net.env.use_archive(ArchiveTask::WriteWaybill(waybill.clone()));
        self.stage = Stage::Writing(waybill, true);
    }

    /// With the legs of the last poll.
    fn extended_trails(&self) -> BTreeMap<GroupId, Trail> {
        let mut trails = self.head().trails.clone();
        for (group, leg) in self.tally.0.iter().filter_map(|(&group, reports)| Some((group, reports.leg()?))) {
            let (since, bytes) = match leg.base {
                Some(Base::Copy { first, .. }) => (first.waybill, 0),
                Some(Base::Birth(_)) => (self.head().number + 1, 0),
                None => match trails.get(&group) {
                    Some(trail) if trail.tip.index == leg.after => (trail.since, trail.bytes),
                    _ => continue,
                },
            };
            trails.insert(
                group,
                Trail { since, tip: leg.end, bytes: bytes + leg.bytes, leg: Some(leg.clone()), digest: None },
            );
        }
        trails
    }
}

/// A time that has passed. One slow clock does not take it behind the last that the others agreed on, and a step of all clocks does not
/// take it beyond both the count and the store's clock. The count alone misses a pause of all nodes.
/// Clocks that have all stepped back may have been set right, so it is not beyond both this node's and the store's either.
fn passed(clock: &Clock, now: Duration) -> Timestamp {
    let by_walls = clock.earliest().unwrap_or(clock.time(now)).max(clock.passed());
    let shown = clock.by_store().map(|by_store| by_store.max(clock.wall()));
    clock.kept().max(clock.by_store()).into_iter().chain(shown).fold(by_walls, Timestamp::min)
}

impl Head {
    fn of(waybill: &Waybill, tokens: Option<(u64, TokensVersion)>) -> Head {
        let bare = |&Trail { since, tip, bytes, .. }| Trail { since, tip, bytes, leg: None, digest: None };
        let trails = waybill.trails.iter().map(|(&group, trail)| (group, bare(trail))).collect();
        Head {
            number: waybill.number,
            trails,
            newest_cut: waybill.newest_cut,
            tokens,
            first_needed: waybill.first_needed(),
            idle_until: None,
        }
    }

    /// They are listed whenever they change, and once in `most` waybills so that older ones can go.
    fn list(&mut self, tokens: &Tokens, most: u64) -> TokenList {
        match self.tokens {
            Some((listed, version)) if version == tokens.version() && self.number < listed + most => {
                TokenList::AsIn(listed)
            }
            _ => {
                self.tokens = Some((self.number + 1, tokens.version()));
                TokenList::Here(tokens.all().cloned().collect())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{CLUSTER, after_packets_at};

    /// Bug 2661. The cut's date is an hour ahead of the clocks.
    #[test]
    fn a_node_that_takes_charge_keeps_the_age_of_a_cut_from_before_a_step_back() {
        let (node, minute) = (after_packets_at(&[0, 1]), Duration::from_mins(1));
        let (clock, now) = (&node.cx.clock, node.cx.env.now);
        let began = clock.wall().plus(60 * minute);
        let waybill = Arc::new(Waybill {
            format: Format::V7,
            number: 9,
            time: began,
            newest_cut: Some(WholeCut { waybill: 9, number: 1, began }),
            trails: BTreeMap::new(),
            cluster_config: CLUSTER,
            policy: wire::Policy::default(),
            tokens: TokenList::Here(Vec::new()),
        });
        // A poll for that very waybill has told of an earlier cut, and a node that has restarted has had no poll.
        for (polled, age) in [(Some((minute, 10)), Some(minute)), (Some((minute, 9)), None), (None, None)] {
            let mut rounds = Rounds::default();
            rounds.read(Some((9, Some(waybill.clone()))), polled, clock, &mut 0, now);
            assert_eq!(rounds.newest_cut().map(|it| it.at(now)), age);
        }
    }
}
