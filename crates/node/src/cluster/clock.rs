//! The cluster's time, as far as one node can know it.
//!
//! **Invariant:** the node knows the time only as an interval, and the true time is inside it while most of the cluster's
//! clocks are right. Entries and holds are dated by its *latest* end, and holds expire by its *earliest*. So whatever
//! widens the interval makes a hold last longer, and nothing makes it shorter.
//!
//! The interval spans two things. One is the median of the clocks that the node hears, with every clock that agrees with
//! it. The other is a *trusted* time, which the node keeps on its monotonic clock. Its few peers may all share one wrong
//! clock, so only a majority of **all** nodes, on most of the machines, can give it a trusted time or step that. While any
//! clock disagrees it asks further nodes for theirs.
//! One bad time server can step most clocks at once, so even their step must last ten minutes. A node that starts inherits
//! the trusted time from its peers, and its log says what time it was at least.
//!
//! Packets that come unasked cannot tell a clock that has leapt ahead from others that have stood still. So while the time
//! is *in doubt*, the node dates nothing until it has [polled](super::poll) the others, or that has failed.
//! Nor can they show that a time has *not* come, so the latest end never falls below the node's [watermark](super::watermark).
//!
//! Every clock is held as its *origin*: what it would have read when this run's `elapsed` was zero.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use ledger::Timestamp;
use wire::Addr;

use super::{
    poll::{POLL_TIMEOUT, Polls},
    watermark::Watermark,
};
use crate::Now;

/// Clocks that differ by no more than this agree. A larger change between two readings is a step.
pub(super) const TOLERANCE: Duration = Duration::from_secs(1);
/// How long the median must hold still to be trusted, in a node that trusts no time yet.
const TRUST_FIRST_AFTER: Duration = Duration::from_secs(3);
/// How long it must hold still to replace the trusted time.
const TRUST_STEP_AFTER: Duration = Duration::from_secs(600);
/// The most by which one review sets the trusted time back. That outruns the drift of any working clock, but not a queue
/// that grows, whose packets make every peer look further and further behind.
pub(super) const MAX_SLEW: Duration = Duration::from_millis(1);
/// A reading takes part in the median for this long.
const READING_TIMEOUT: Duration = Duration::from_secs(3);
/// It counts towards a majority for this much longer for each node of the cluster, which is the time to ask them all.
const ASKING_INTERVAL: Duration = Duration::from_millis(200);
/// A node that has just started cannot tell that all its packets have waited. It allows for as long as a node may be silent.
const MAX_DELAY: Duration = Duration::from_secs(10);
/// A node that can tell only that its clocks are behind its log takes ids as if it had been off for this long at most.
const MAX_OUTAGE: Duration = Duration::from_hours(24);
/// For this long after a pause, packets are taken to have waited through it, and their clocks are ignored.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(100);

/// Whose clocks there are to hear.
pub(crate) struct Census<'a> {
    /// All that are meant to be on.
    pub nodes: &'a BTreeSet<Addr>,
    /// How many machines they run on. The nodes of one machine share its clock.
    pub machines: usize,
    pub own_machine: Arc<str>,
    pub machine_of: &'a dyn Fn(&Addr) -> Option<Arc<str>>,
    /// Fewer clocks than this, with the node's own, decide nothing.
    pub quorum: usize,
}

/// A node's origin, and its machine if that is known.
type Vote = (Timestamp, Option<Arc<str>>);

impl Census<'_> {
    /// The origin of the vote that completes a majority, both of the nodes and of the machines.
    fn deciding<'v>(&self, votes: impl Iterator<Item = &'v Vote>) -> Option<Timestamp> {
        let (majority, mut machines) = (self.quorum.max(self.nodes.len() / 2 + 1), BTreeSet::new());
        (1..).zip(votes).find_map(|(count, (origin, machine))| {
            machines.extend(machine);
            (count >= majority && machines.len() > self.machines / 2).then_some(*origin)
        })
    }

    fn confirms(&self, votes: &[Vote], origin: Timestamp) -> bool {
        self.deciding(votes.iter().filter(|vote| agree(vote.0, origin))).is_some()
    }

    /// The earliest time that most nodes have not passed, if most agree with it.
    pub fn agreed(&self, own: Timestamp, others: &BTreeMap<Addr, Timestamp>) -> Option<Timestamp> {
        let others = others.iter().filter(|(node, _)| self.nodes.contains(*node));
        let mut votes = Vec::from_iter(others.map(|(node, &time)| (time, (self.machine_of)(node))));
        votes.push((own, Some(self.own_machine.clone())));
        votes.sort_unstable_by_key(|vote| vote.0);
        self.deciding(votes.iter()).filter(|&time| self.confirms(&votes, time))
    }
}

pub(crate) struct ClusterClock {
    own: Timestamp,
    /// When `own` was read.
    read_at: Duration,
    ignores_until: Duration,
    /// The times in the packets that have arrived since. They become readings when the node next reads its own clock:
    /// by an earlier reading, a pause in between would make their senders look ahead.
    arrived: Vec<(Addr, Timestamp, Option<Timestamp>)>,
    readings: BTreeMap<Addr, Reading>,
    /// The nodes whose recent readings a pause or a step has dropped, until the watermark has its answers.
    dropped: BTreeSet<Addr>,
    /// None until a quorum of clocks has been heard.
    median: Option<Timestamp>,
    /// When the median last stepped, or too few clocks were heard to know it.
    steady_since: Duration,
    trusted: Option<Trusted>,
    /// Whether most clocks have agreed with the trusted time since the node's own clocks last leapt ahead, or seemed to.
    is_proven: bool,
    /// The median of the times that its peers trust.
    inherited: Option<Timestamp>,
    /// The highest time that most clocks have shown, or the peers have trusted, since the node's own clock last stepped.
    /// Old packets that arrive late cannot take it back.
    highest: Option<Timestamp>,
    /// The last trusted time in the log. It is kept until the node trusts another.
    logged: Option<Timestamp>,
    /// By how much the monotonic clock has outrun the wall clock, steps apart, and has not yet been made up for.
    gained: Duration,
    /// The interval, as of the last review that heard a quorum.
    earliest: Option<Timestamp>,
    latest: Timestamp,
    /// The earliest of the clocks that agreed with the median then.
    earliest_heard: Timestamp,
    /// What `own` was then.
    own_at_review: Timestamp,
    /// Whether the last review heard a quorum, and the node has not been paused nor its clock stepped since.
    is_current: bool,
    is_disputed: bool,
    is_in_doubt: bool,
    pub watermark: Watermark,
    /// Whether the watermark's challenge has had an answer since the node last read its clock.
    is_answered: bool,
    pub polls: Polls,
    /// The first poll that was asked after any clock last stepped or left a poll behind, or will be.
    fresh_poll: u64,
    /// Since when entries have waited for a poll.
    waits_since: Option<Duration>,
}

/// What a node's latest packet said.
#[derive(Clone, Copy)]
struct Reading {
    wall: Timestamp,
    /// What `wall` was when the last poll began, or when the node was first heard, if that is later.
    wall_at_poll: Timestamp,
    /// Since when the node's wall clock has been far behind the median, if it was at the last review.
    behind_since: Option<Duration>,
    trusted: Option<Timestamp>,
    heard: Duration,
    /// This node's own origin at that moment.
    own: Timestamp,
}

#[derive(Clone, Copy)]
struct Trusted {
    origin: Timestamp,
    since: Duration,
}

impl ClusterClock {
    pub fn new(now: Now, logged: Option<Timestamp>, entropy: u64) -> ClusterClock {
        let own = now.wall.minus(now.elapsed);
        ClusterClock {
            own,
            read_at: now.elapsed,
            ignores_until: now.elapsed,
            arrived: Vec::new(),
            readings: BTreeMap::new(),
            dropped: BTreeSet::new(),
            median: None,
            steady_since: now.elapsed,
            trusted: None,
            is_proven: false,
            inherited: None,
            highest: None,
            logged: logged.map(|time| time.minus(now.elapsed)),
            gained: Duration::ZERO,
            earliest: None,
            latest: own,
            earliest_heard: own,
            own_at_review: own,
            is_current: false,
            is_disputed: true,
            is_in_doubt: true,
            watermark: Watermark::new(own, ledger::digest(&entropy)),
            is_answered: false,
            polls: Polls::default(),
            fresh_poll: 0,
            waits_since: None,
        }
    }

    pub fn hear(&mut self, from: &Addr, wall: Timestamp, trusted: Option<Timestamp>) {
        self.arrived.push((from.clone(), wall, trusted));
    }

    pub fn hear_answer(&mut self, from: &Addr, question: u64, time: Timestamp, elapsed: Duration) {
        self.polls.hear(from, question, time);
        self.is_answered |= self.watermark.hear(from, question, time, elapsed);
    }

    /// Reads the node's own clock, as every turn must. Returns whether there is news that cannot wait for the next review.
    pub fn read(&mut self, now: Now) -> bool {
        let (own, heard) = (now.wall.minus(now.elapsed), now.elapsed);
        // To a machine that was suspended, its pause looks like a step of its wall clock.
        let mut has_news = !agree(own, self.own) || heard > self.read_at + TOLERANCE;
        if has_news {
            self.dropped = self.witnesses();
            self.readings.clear();
            (self.is_current, self.ignores_until) = (false, heard + BACKLOG_TIMEOUT);
        }
        self.highest = self.highest.filter(|_| agree(own, self.own));
        self.is_proven &= own <= self.own.plus(TOLERANCE) && heard <= self.read_at + TOLERANCE;
        if !has_news {
            let fell = Duration::from_millis(self.own.0.saturating_sub(own.0)).min(heard.saturating_sub(self.read_at));
            self.gained = (self.gained + fell).saturating_sub(Duration::from_millis(own.0.saturating_sub(self.own.0)));
        }
        let has_jumped = self.watermark.read(self.own, own);
        (self.own, self.read_at) = (own, heard);
        let (watermark, mut is_overtaken) = (self.watermark.origin(own), false);
        for (node, wall, trusted) in self.arrived.drain(..).filter(|_| heard >= self.ignores_until) {
            let (wall, trusted) = (wall.minus(heard), trusted.map(|time| time.minus(heard)));
            let (wall_at_poll, behind_since) =
                self.readings.get(&node).map_or((wall, None), |before| (before.wall_at_poll, before.behind_since));
            let before = self.readings.insert(node, Reading { wall, wall_at_poll, behind_since, trusted, heard, own });
            has_news |= !self.is_current || before.is_none_or(|before| !agree(before.wall, wall));
            is_overtaken |= before.is_some_and(|before| before.wall <= watermark && watermark < wall);
        }
        // Even a small jump may be what is left of a long suspension, if the wall clock was set back meanwhile.
        if has_news || has_jumped {
            self.fresh_poll = self.polls.next();
        }
        std::mem::take(&mut self.is_answered) || has_news || has_jumped || is_overtaken
    }

    /// Works the interval out afresh.
    pub fn review(&mut self, census: &Census) {
        let (own, now, nodes) = (self.own, self.read_at, census.nodes);
        let timeout = READING_TIMEOUT + ASKING_INTERVAL * nodes.len() as u32;
        self.readings.retain(|_, reading| now - reading.heard < timeout);
        self.outdate_poll();
        let of_own = Reading { wall: own, wall_at_poll: own, behind_since: None, trusted: None, heard: now, own };
        let is_recent = |reading: &Reading| now - reading.heard < READING_TIMEOUT;
        let recent = Vec::from_iter(self.readings.values().copied().filter(is_recent).chain([of_own]));
        self.is_current = recent.len() >= census.quorum;
        if !self.is_current {
            self.steady_since = now;
            return;
        }
        let walls = sorted(recent.iter().map(|reading| reading.wall));
        let peers_trust = sorted(recent.iter().filter_map(|reading| reading.trusted));
        let inherited = peers_trust.get(peers_trust.len() / 2).copied();
        let (earlier, later) = (walls[(walls.len() - 1) / 2], walls[walls.len() / 2]);
        let mut median = match self.trusted.map(|trusted| trusted.origin).or(inherited) {
            Some(trusted) if distance(later, trusted) < distance(earlier, trusted) => later,
            _ => earlier,
        };

        // Whatever the nodes that have not been heard would say, the median of all clocks is between these two.
        let mut all = self.votes(census, |reading| Some(reading.wall));
        all.push((own, Some(census.own_machine.clone())));
        all.sort_unstable_by_key(|vote| vote.0);
        let bounds = census.deciding(all.iter().rev()).zip(census.deciding(all.iter()));
        if let Some((lower, upper)) = bounds
            && !agree(median, median.clamp(lower, upper))
        {
            median = median.clamp(lower, upper);
        }
        if !agree(median, self.median()) {
            self.steady_since = now;
        }
        self.median = Some(median);
        let is_confirmed = census.confirms(&all, median);
        if peers_trust.iter().any(|&time| agree(time, median)) || is_confirmed && peers_trust.is_empty() {
            self.give_back_gain(median);
        }
        let has_lasted = is_confirmed && now - self.steady_since >= TRUST_STEP_AFTER;
        self.highest = self.highest.filter(|_| !has_lasted).max(is_confirmed.then_some(median)).max(inherited);
        self.inherited = inherited;
        // Their logs do not gainsay what they trust, so it is this node's log that is wrong.
        if self.is_before_the_log(median) && census.confirms(&self.votes(census, |reading| reading.trusted), median) {
            self.logged = None;
        }
        self.review_trust(is_confirmed);
        self.is_proven |= is_confirmed && self.trusted.is_some_and(|trusted| agree(trusted.origin, median));

        let trusted = self.trusted.map(|trusted| trusted.origin).or(inherited);
        // The median may be an old reading's, which a monotonic clock that runs fast has carried ahead.
        let old = self.readings.values().filter(|reading| !is_recent(reading) && reading.wall == median);
        let agreeing = recent.iter().filter(|reading| agree(reading.wall, median)).chain(old);
        // The watermark allows for a monotonic clock that has been slow since a reading, as this does for a fast one.
        let spans = agreeing.map(|reading| (carry(reading.wall, reading.own, own).0, reading.wall));
        let (earliest, latest) = spans.fold((median, median), |all, one| (all.0.min(one.0), all.1.max(one.1)));
        // A packet that has waited makes its sender look behind, so the median alone rules out no later time.
        // Nor does a kept time that the median does not bear out.
        let by_walls = bounds.map_or(walls[walls.len() - 1], |(_, upper)| upper);
        let at_most = trusted.map_or(by_walls, |time| if agree(time, median) { time } else { time.max(by_walls) });
        let is_own_backed = peers_trust.iter().chain(&self.highest).chain([&at_most]).any(|&time| agree(time, own));
        let unrefuted = Some(own).filter(|&own| distance(own, median) <= MAX_DELAY);
        let until_trusted = self.highest.max(self.logged).max(unrefuted).filter(|_| self.trusted.is_none());
        // If both of this machine's clocks have stood still, then only a peer whose two clocks have run on can tell.
        let is_sure = |reading: &&Reading| reading.trusted.is_some_and(|time| agree(time, reading.wall));
        let ran_on = recent.iter().filter(is_sure).map(|reading| reading.wall).max();
        let others = [Some(at_most), is_own_backed.then_some(own), until_trusted, ran_on];
        let unpolled = others.into_iter().flatten().fold(latest, Timestamp::max);
        // A poll overrules a few clocks that are far ahead, but not the time that the node has kept.
        self.latest = match self.polled().filter(|&polled| polled.plus(TOLERANCE) < unpolled) {
            Some(polled) => trusted.max(self.logged).into_iter().fold(latest.max(polled), Timestamp::max),
            None => unpolled,
        };
        self.watermark.review(self.latest, own, 1 + self.witnesses().len(), census.quorum, now);
        if !self.watermark.awaits_answers() {
            self.dropped.clear();
        }
        self.earliest = match self.trusted {
            // A time that was believed only briefly, as before a time server had answered, is as likely to be the wrong one.
            Some(Trusted { since, .. })
                if is_confirmed && now - self.steady_since > self.steady_since.saturating_sub(since) =>
            {
                Some(earliest)
            }
            Some(Trusted { origin, .. }) if is_confirmed => Some(earliest.min(origin)),
            // Both of this machine's clocks may have leapt ahead, so without a majority any peer can hold a time back.
            // One that has restarted may have inherited the wrong time, so until that is proven its wall clock counts.
            // After a pause, which is what a leap looks like, the peers are given a moment to be heard.
            Some(Trusted { origin, .. }) => {
                let time = |it: &Reading| if self.is_proven { vote(it.wall, it.trusted) } else { it.wall };
                let peers = self.readings.values().filter(|it| is_recent(it));
                let votes =
                    peers.map(|it| carry(time(it), it.own, own).0).chain([if self.is_proven { origin } else { own }]);
                let undisputed = votes.min().filter(|_| now - self.steady_since >= TOLERANCE);
                undisputed.max(bounds.map(|(lower, _)| lower)).map(|passed| earliest.min(origin).min(passed))
            }
            // Whether the clocks or the log is right, the earlier of the two has passed. So has a time that most clocks are
            // beyond, even if no two of them agree.
            None => {
                let lower = bounds.filter(|_| now - self.steady_since >= TRUST_FIRST_AFTER).map(|(lower, _)| lower);
                self.logged.max(lower).map(|passed| earliest.min(passed))
            }
        };
        self.heed_clocks_that_fell_behind(census);
        (self.earliest_heard, self.own_at_review) = (earliest, own);
        let agreed = trusted.or(is_confirmed.then_some(median)).filter(|_| !self.is_before_the_log(median));
        let mut heard = self.readings.values().map(|reading| reading.wall).chain([own]);
        self.is_disputed = agreed.is_none_or(|time| heard.any(|wall| !agree(wall, time)));
        let mut rivals = [median, unpolled].into_iter().chain(inherited);
        self.is_in_doubt = agreed.is_none_or(|time| rivals.any(|rival| !agree(rival, time)));
        self.waits_since = self.waits_since.filter(|_| self.is_in_doubt && self.polled().is_none());
    }

    /// Readings run on by this machine's clocks, so old ones bear those out even if both are fast. Therefore a peer that
    /// has fallen behind holds the earliest time back, but for what the log says, or most clocks that have been heard since.
    fn heed_clocks_that_fell_behind(&mut self, census: &Census) {
        let (own, now, median) = (self.own, self.read_at, self.median());
        for reading in self.readings.values_mut() {
            let is_behind = reading.wall.plus(TOLERANCE) < median;
            reading.behind_since = is_behind.then(|| reading.behind_since.unwrap_or(reading.heard));
        }
        for reading in self.readings.values().filter(|reading| now - reading.heard < READING_TIMEOUT) {
            let Some(since) = reading.behind_since else { continue };
            let mut votes = self.votes(census, |it| (it.heard >= since).then_some(it.wall));
            votes.push((own, Some(census.own_machine.clone())));
            votes.sort_unstable_by_key(|vote| vote.0);
            let time = carry(vote(reading.wall, reading.trusted), reading.own, own).0;
            self.earliest = self.earliest.min(census.deciding(votes.iter().rev()).max(self.logged).max(Some(time)));
        }
    }

    /// The times that the node keeps run on by its monotonic clock. If that has outrun both its wall clock and the time that
    /// its peers keep, then it is fast, and they go back by as much.
    fn give_back_gain(&mut self, median: Timestamp) {
        let kept = self.trusted.iter_mut().map(|trusted| &mut trusted.origin);
        let mut given = Duration::ZERO;
        for origin in kept.chain(&mut self.highest).chain(&mut self.logged).filter(|origin| **origin > median) {
            let excess = distance(*origin, median).min(self.gained);
            (*origin, given) = (origin.minus(excess), given.max(excess));
        }
        // That clock has carried the readings ahead too, so the median shows the rest of the gain only once they are renewed.
        self.gained = (self.gained - given).min(READING_TIMEOUT);
    }

    /// The origin that a recent poll has found, unless a clock has stepped or left it behind since it was asked.
    fn polled(&self) -> Option<Timestamp> {
        let verdict =
            self.polls.verdict_since(self.fresh_poll).filter(|it| self.read_at < it.asked + READING_TIMEOUT)?;
        Some(verdict.time.minus(verdict.asked))
    }

    /// A poll's time runs on by this machine's clocks, which may have stood still since. So it overrules only the clocks
    /// that were far ahead of it when it began. One that has got there since, by however small steps, calls for a new poll.
    fn outdate_poll(&mut self) {
        let Some(limit) = self.polled().map(|polled| polled.plus(TOLERANCE)) else { return };
        if self.readings.values().any(|reading| reading.wall_at_poll <= limit && limit < reading.wall) {
            self.fresh_poll = self.polls.next();
        }
    }

    /// Notes where the peers' clocks stand as a poll begins.
    pub fn prepare_to_poll(&mut self) {
        self.outdate_poll();
        self.readings.values_mut().for_each(|reading| reading.wall_at_poll = reading.wall);
    }

    /// Whether an entry must wait for a poll before it is dated. In one spell of doubt, entries wait for failing polls only once.
    pub fn awaits_poll(&mut self, elapsed: Duration) -> bool {
        if !self.is_in_doubt {
            return false;
        }
        match self.polls.verdict_since(self.fresh_poll) {
            Some(verdict) if elapsed < verdict.asked + TOLERANCE => {}
            Some(_) => self.polls.want(self.polls.next()),
            None if self.polls.has_ended(self.fresh_poll) => self.polls.want(self.polls.next()),
            None => self.polls.want(self.fresh_poll),
        }
        self.polled().is_none() && elapsed < *self.waits_since.get_or_insert(elapsed) + POLL_TIMEOUT
    }

    /// In a doubt that lasts, it has its one wait for failing polls beforehand, so that no failover is longer by that.
    pub fn prepare_to_lead(&mut self, elapsed: Duration) {
        if self.is_steady() && self.waits_since.is_none() {
            self.awaits_poll(elapsed);
        }
    }

    fn is_steady(&self) -> bool {
        self.is_current && self.read_at - self.steady_since >= TRUST_FIRST_AFTER
    }

    fn votes(&self, census: &Census, origin: impl Fn(&Reading) -> Option<Timestamp>) -> Vec<Vote> {
        let of_nodes = self.readings.iter().filter(|(node, _)| census.nodes.contains(*node));
        of_nodes.filter_map(|(node, reading)| Some((origin(reading)?, (census.machine_of)(node)))).collect()
    }

    /// `is_confirmed` says that most of the cluster's clocks agree with the median.
    fn review_trust(&mut self, is_confirmed: bool) {
        let (median, inherited, now) = (self.median(), self.inherited, self.read_at);
        let steady_for = now - self.steady_since;
        let afresh = |origin| Some(Trusted { origin, since: now });
        self.trusted = match self.trusted {
            Some(Trusted { origin, since }) if agree(median, origin) => {
                Some(Trusted { origin: median.max(origin.minus(MAX_SLEW)), since })
            }
            _ if is_confirmed && steady_for >= TRUST_STEP_AFTER => afresh(median),
            // All else agrees, so it is this node's monotonic clock that has erred.
            Some(_) if (is_confirmed || agree(median, self.own)) && inherited.is_some_and(|it| agree(median, it)) => {
                afresh(median)
            }
            None if steady_for >= TRUST_FIRST_AFTER => {
                let origin = inherited.or(is_confirmed.then_some(median));
                origin.filter(|&origin| !self.is_before_the_log(origin)).and_then(afresh)
            }
            trusted => trusted,
        };
        self.logged = self.logged.filter(|_| self.trusted.is_none());
    }

    fn is_before_the_log(&self, origin: Timestamp) -> bool {
        self.logged.is_some_and(|logged| origin.plus(TOLERANCE) < logged)
    }

    /// Until there is one, the node goes by its own clock as last read. A reading from before it replayed its log is
    /// behind by as long as that took, since `elapsed` begins only afterwards.
    fn median(&self) -> Timestamp {
        self.median.unwrap_or(self.own)
    }

    /// The best guess, for what does no harm if it is early or late.
    pub fn time(&self, elapsed: Duration) -> Timestamp {
        self.median().plus(elapsed)
    }

    pub fn trusted_time(&self, elapsed: Duration) -> Option<Timestamp> {
        self.trusted.map(|trusted| trusted.origin.plus(elapsed))
    }

    /// The trusted time, or until there is one, what the log has said. None if the peers trust another time.
    pub fn time_to_log(&self, elapsed: Duration) -> Option<Timestamp> {
        let is_shared = |&origin: &Timestamp| self.inherited.is_none_or(|time| agree(time, origin));
        Some(self.trusted.map(|trusted| trusted.origin).filter(is_shared).or(self.logged)?.plus(elapsed))
    }

    /// A time that has surely passed. None while the node has nothing to hold its clocks against, or has heard too few.
    pub fn earliest_time(&self, elapsed: Duration) -> Option<Timestamp> {
        self.earliest.filter(|_| self.is_current).map(|origin| self.at_least(origin, elapsed))
    }

    fn at_least(&self, origin: Timestamp, elapsed: Duration) -> Timestamp {
        // A date drops the fraction of its millisecond.
        carry(origin, self.own_at_review, self.own).0.plus(elapsed).minus(Duration::from_millis(1))
    }

    /// The latest that the time might be. None while the node has heard too few clocks, or waits to hear them afresh.
    pub fn latest_time(&self, elapsed: Duration) -> Option<Timestamp> {
        (self.is_current && !self.watermark.awaits_answers()).then(|| self.watermark.origin(self.own).plus(elapsed))
    }

    /// Whether this date has surely not come yet. If the clocks are behind the log, then nothing says for how long the node
    /// was off, unless its peers have kept the time. To refuse every fresh id is worse than to admit one that is a day early.
    pub fn is_in_the_future(&self, date: Timestamp, elapsed: Duration) -> bool {
        let has_a_time = [self.median()].into_iter().chain(self.inherited).any(|time| !self.is_before_the_log(time));
        let after_outage = self.logged.filter(|_| !has_a_time).map(|logged| logged.plus(MAX_OUTAGE));
        date > after_outage.unwrap_or(self.latest).plus(elapsed)
    }

    /// Whether it has no time to go by, or its clocks allow a very different one.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt || !self.is_current
    }

    /// What the clocks that it hears say, if they have held still and yet it can trust no time.
    pub fn untrusted_time(&self, elapsed: Duration) -> Option<Timestamp> {
        let is_untrusted = self.is_steady() && self.trusted.is_none() && self.is_in_doubt;
        is_untrusted.then(|| self.at_least(self.earliest_heard, elapsed))
    }

    /// Whether the node should hear more of the cluster's clocks than it does anyway.
    pub fn is_disputed(&self) -> bool {
        self.is_disputed
    }

    /// The nodes that the watermark challenges. The first that are heard after a step may all have wrong clocks.
    pub fn witnesses(&self) -> BTreeSet<Addr> {
        let recent = self.readings.iter().filter(|(_, it)| self.read_at - it.heard < READING_TIMEOUT);
        recent.map(|(node, _)| node).chain(&self.dropped).cloned().collect()
    }

    pub fn has_heard(&self, node: &Addr) -> bool {
        self.readings.contains_key(node)
    }

    /// The node whose reading is next to lapse, unless all are recent.
    pub fn stalest(&self) -> Option<&Addr> {
        let (node, reading) = self.readings.iter().min_by_key(|(_, reading)| reading.heard)?;
        (self.read_at - reading.heard >= READING_TIMEOUT).then_some(node)
    }

    /// How far this node's wall clock is ahead of the trusted time, or of the median if it trusts none.
    pub fn error_ms(&self) -> i64 {
        let guess = self.logged.filter(|_| self.is_before_the_log(self.median())).unwrap_or(self.median());
        self.own.0.wrapping_sub(self.trusted.map_or(guess, |trusted| trusted.origin).0) as i64
    }
}

/// What a node says when it is asked the time. Either of its two times may be the right one, so it is the later.
pub(crate) fn vote(wall: Timestamp, trusted: Option<Timestamp>) -> Timestamp {
    trusted.map_or(wall, |trusted| trusted.max(wall))
}

/// The earliest and the latest that an origin may be by now. They differ by as much as the node's own origin has moved
/// since it was taken, because either of the node's two clocks may be the wrong one.
pub(super) fn carry(origin: Timestamp, before: Timestamp, own: Timestamp) -> (Timestamp, Timestamp) {
    let moved = distance(before, own);
    if own < before { (origin.minus(moved), origin) } else { (origin, origin.plus(moved)) }
}

fn sorted(times: impl Iterator<Item = Timestamp>) -> Vec<Timestamp> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times
}

pub(super) fn distance(one: Timestamp, other: Timestamp) -> Duration {
    Duration::from_millis(one.0.abs_diff(other.0))
}

pub(super) fn agree(one: Timestamp, other: Timestamp) -> bool {
    distance(one, other) <= TOLERANCE
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAWN: i64 = 1_800_000_000_000;
    const YEAR: i64 = 365 * 86_400_000;

    /// Plays spells of so many seconds, in which the clocks have these skews, the node's own first. Gives the errors
    /// of its time, of its latest time, and that which it reports of its own clock.
    fn after(spells: &[(u64, &[i64])]) -> [i64; 3] {
        among_peers_that_trust(None, spells)
    }

    fn among_peers_that_trust(skew: Option<i64>, spells: &[(u64, &[i64])]) -> [i64; 3] {
        let mut rig = Rig::new(spells[0].1[0], 3, None);
        rig.peers_trust = skew;
        spells.iter().for_each(|(seconds, skews)| rig.play(*seconds, skews));
        let (clock, elapsed) = (&rig.clock, rig.elapsed);
        [rig.error(clock.time(elapsed)), rig.error(clock.latest.plus(elapsed)), clock.error_ms()]
    }

    struct Rig {
        clock: ClusterClock,
        elapsed: Duration,
        nodes: BTreeSet<Addr>,
        peers_trust: Option<i64>,
    }

    fn origin(skew: i64) -> Timestamp {
        Timestamp((DAWN + skew) as u64)
    }

    impl Rig {
        fn new(skew: i64, nodes: usize, logged: Option<i64>) -> Rig {
            let (elapsed, nodes) =
                (Duration::ZERO, (0..nodes).map(|node| format!("n{node}").as_str().into()).collect());
            let clock = ClusterClock::new(Now { elapsed, wall: origin(skew), ..Now::default() }, logged.map(origin), 0);
            Rig { clock, elapsed, nodes, peers_trust: None }
        }

        /// The node hears as many clocks as there are skews. Its own is the first.
        fn play(&mut self, seconds: u64, skews: &[i64]) {
            (0..seconds * 5).for_each(|_| self.review_after(Duration::from_millis(200), skews));
        }

        fn review_after(&mut self, span: Duration, skews: &[i64]) {
            self.elapsed += span;
            let (elapsed, time) = (self.elapsed, |skew| origin(skew).plus(self.elapsed));
            let question = self.clock.watermark.ask(elapsed);
            for (node, &skew) in self.nodes.iter().zip(skews).skip(1) {
                if let Some(question) = question {
                    self.clock.hear_answer(node, question, vote(time(skew), self.peers_trust.map(time)), elapsed);
                }
                self.clock.hear(node, time(skew), self.peers_trust.map(time));
            }
            self.clock.read(Now { elapsed, wall: time(skews[0]), ..Now::default() });
            let (nodes, machine_of) = (&self.nodes, &|node: &Addr| Some(node.as_str().into()));
            self.clock.review(&Census {
                nodes,
                machines: nodes.len(),
                own_machine: "n0".into(),
                machine_of,
                quorum: 2,
            });
        }

        fn error(&self, time: Timestamp) -> i64 {
            time.minus(self.elapsed).0 as i64 - DAWN
        }

        /// The errors of its earliest and its latest time.
        fn interval(&self) -> [Option<i64>; 2] {
            let (clock, elapsed) = (&self.clock, self.elapsed);
            [clock.earliest_time(elapsed), clock.latest_time(elapsed)].map(|end| end.map(|time| self.error(time)))
        }
    }

    const EXACT: [Option<i64>; 2] = [Some(-1), Some(0)];

    #[test]
    fn the_time_that_a_start_took_does_not_set_the_time_back() {
        let mut rig = Rig::new(0, 3, None);
        rig.review_after(Duration::ZERO, &[700]);
        assert_eq!(rig.clock.time(rig.elapsed), origin(700));
    }

    #[test]
    fn the_peers_of_one_node_cannot_step_its_time_however_long_they_agree() {
        for (wrong, interval) in [(YEAR, [Some(-1), Some(YEAR)]), (-YEAR, [Some(-YEAR - 1), Some(0)])] {
            let mut rig = Rig::new(0, 9, None);
            rig.play(5, &[0; 9]);
            rig.play(1000, &[wrong; 4]);
            assert_eq!((rig.interval(), rig.clock.is_disputed()), (interval, true));
            rig.play(1, &[wrong, wrong, wrong, wrong, 0, 0, 0, 0, 0]);
            assert_eq!(rig.interval(), EXACT);
        }
    }

    #[test]
    fn nor_can_they_give_it_a_time_to_trust() {
        let mut rig = Rig::new(YEAR, 9, None);
        rig.play(1000, &[YEAR; 4]);
        assert_eq!(rig.interval()[0], None);
        let mut rig = Rig::new(-YEAR, 9, None);
        rig.play(1000, &[-YEAR, -YEAR, -YEAR, 0]);
        assert_eq!(rig.interval(), [None, Some(0)]);
    }

    #[test]
    fn without_a_majority_the_log_says_what_has_passed() {
        let mut rig = Rig::new(YEAR, 9, Some(-5000));
        rig.play(1000, &[YEAR; 4]);
        assert_eq!(rig.interval()[0], Some(-5001));
    }

    #[test]
    fn clocks_that_nearly_agree_widen_the_interval() {
        let mut rig = Rig::new(0, 9, None);
        rig.play(5, &[0; 9]);
        rig.play(5, &[900, 900, 900, 0]);
        assert_eq!(rig.interval(), [Some(-1), Some(900)]);
    }

    #[test]
    fn a_delay_that_grows_does_not_set_the_latest_time_back() {
        for own in [0, YEAR, -YEAR] {
            let mut rig = Rig::new(0, 3, None);
            rig.play(5, &[0; 3]);
            (0..50).for_each(|step| rig.review_after(Duration::from_millis(200), &[own, -100 * step, -100 * step]));
            assert!(rig.interval()[1] >= Some(-10), "{:?}", rig.interval());
        }
    }

    #[test]
    fn nor_do_old_packets_that_arrive_before_any_time_is_trusted() {
        let mut rig = Rig::new(0, 3, None);
        rig.play(1, &[0, -1500, -1500]);
        assert_eq!(rig.interval(), [None, Some(0)]);
        rig.play(1, &[0; 3]);
        rig.play(1, &[0, -60_000, -60_000]);
        assert_eq!(rig.interval(), [None, Some(0)]);
    }

    #[test]
    fn nor_does_a_time_that_peers_have_kept_if_the_median_is_far_from_it() {
        let mut rig = Rig::new(-2 * YEAR, 7, None);
        rig.peers_trust = Some(-4000);
        rig.play(1, &[-2 * YEAR, -YEAR, 0]);
        assert_eq!(rig.interval()[1], Some(0));
    }

    #[test]
    fn a_poll_counts_no_longer_once_the_nodes_own_clocks_have_jumped() {
        for (jump, counts) in [(0, true), (-500, false)] {
            let mut rig = Rig::new(0, 3, None);
            rig.play(5, &[0; 3]);
            let (polls, nodes, now) = (&mut rig.clock.polls, &rig.nodes, rig.elapsed);
            let machine_of = &|node: &Addr| Some(node.as_str().into());
            polls.ask(7, origin(0).plus(now), nodes.iter().skip(1), now);
            polls.hear(&"n1".into(), 7, origin(0).plus(now));
            assert!(polls.count(&Census { nodes, machines: 3, own_machine: "n0".into(), machine_of, quorum: 2 }, now));
            rig.play(1, &[jump, 0, 0]);
            assert_eq!(rig.clock.polled().is_some(), counts);
        }
    }

    #[test]
    fn a_poll_overrules_only_the_clocks_that_were_far_ahead_when_it_began() {
        for (before, rises, latest) in [(0, 40, 4000), (900, 2, 1100), (5000, 40, 0)] {
            let mut rig = Rig::new(0, 3, None);
            rig.play(5, &[0; 3]);
            let creep = |rig: &mut Rig, skew| {
                rig.peers_trust = Some(skew);
                rig.review_after(Duration::ZERO, &[0, skew]);
            };
            creep(&mut rig, before);
            rig.clock.prepare_to_poll();
            let (polls, nodes, now) = (&mut rig.clock.polls, &rig.nodes, rig.elapsed);
            let machine_of = &|node: &Addr| Some(node.as_str().into());
            polls.ask(7, origin(0).plus(now), nodes.iter().skip(1), now);
            polls.hear(&"n2".into(), 7, origin(0).plus(now));
            assert!(polls.count(&Census { nodes, machines: 3, own_machine: "n0".into(), machine_of, quorum: 2 }, now));
            (1..=rises).for_each(|rise| creep(&mut rig, before + 100 * rise));
            assert_eq!(rig.clock.latest, origin(latest));
        }
    }

    #[test]
    fn nothing_is_dated_by_packets_that_waited_while_the_machine_was_suspended() {
        let mut rig = Rig::new(-8000, 3, None);
        rig.play(5, &[-8000; 3]);
        rig.review_after(Duration::ZERO, &[0, -8000, -8000]);
        assert_eq!(rig.interval(), [None; 2]);
        rig.peers_trust = Some(0);
        rig.play(1, &[0; 3]);
        assert_eq!(rig.interval(), EXACT);
    }

    #[test]
    fn a_step_forward_of_every_clock_is_not_taken_to_have_passed_until_it_has_lasted() {
        let mut rig = Rig::new(0, 3, None);
        rig.play(1000, &[0; 3]);
        rig.play(599, &[YEAR; 3]);
        assert_eq!(rig.interval(), [Some(-1), Some(YEAR)]);
        rig.play(2, &[YEAR; 3]);
        assert_eq!(rig.interval(), [Some(YEAR - 1), Some(YEAR)]);
    }

    #[test]
    fn clocks_that_are_behind_the_log_refuse_no_id_and_are_not_trusted() {
        let mut rig = Rig::new(-YEAR, 3, Some(-3_600_000));
        rig.play(500, &[-YEAR; 3]);
        assert!(!rig.clock.is_in_the_future(origin(0).plus(rig.elapsed), rig.elapsed));
        assert_eq!((rig.interval(), rig.clock.error_ms()), ([Some(-YEAR - 1), Some(-3_600_000)], 3_600_000 - YEAR));
        rig.play(4, &[0; 3]);
        assert_eq!((rig.interval(), rig.clock.error_ms()), (EXACT, 0));
        assert!(rig.clock.is_in_the_future(origin(1).plus(rig.elapsed), rig.elapsed));
    }

    #[test]
    fn but_a_time_that_the_peers_have_kept_refuses_ids_from_the_start() {
        for (kept, refuses) in [(0, true), (-YEAR, false)] {
            let mut rig = Rig::new(-YEAR, 9, Some(-5000));
            rig.peers_trust = Some(kept);
            rig.play(1, &[-YEAR; 3]);
            let is_refused = |skew| rig.clock.is_in_the_future(origin(skew).plus(rig.elapsed), rig.elapsed);
            assert_eq!((is_refused(0), is_refused(3_600_000), is_refused(YEAR)), (false, refuses, true));
        }
    }

    #[test]
    fn a_wrong_start_leaves_no_trace() {
        assert_eq!(after(&[(1, &[YEAR; 3]), (1, &[0; 3])]), [0; 3]);
        assert_eq!(after(&[(60, &[YEAR]), (1, &[YEAR, 0, 0])]), [0, 0, YEAR]);
    }

    #[test]
    fn a_step_forward_that_is_undone_leaves_no_trace() {
        assert_eq!(after(&[(5, &[0; 3]), (500, &[YEAR; 3])]), [YEAR; 3]);
        assert_eq!(after(&[(5, &[0; 3]), (500, &[YEAR; 3]), (1, &[0; 3])]), [0; 3]);
    }

    #[test]
    fn a_step_back_refuses_no_fresh_id_until_it_has_lasted() {
        assert_eq!(after(&[(5, &[0; 3]), (599, &[-YEAR; 3])]), [-YEAR, 0, -YEAR]);
        assert_eq!(after(&[(5, &[YEAR; 3]), (601, &[0; 3])]), [0; 3]);
    }

    #[test]
    fn a_node_that_starts_before_or_during_a_step_back_inherits_the_time() {
        let after = |spells: &[(u64, &[i64])]| among_peers_that_trust(Some(0), spells);
        assert_eq!(after(&[(2, &[0; 3]), (1, &[-YEAR; 3])])[1], 0);
        assert_eq!(after(&[(2, &[0; 3]), (500, &[-YEAR; 3])]), [-YEAR, 0, -YEAR]);
        assert_eq!(after(&[(500, &[-YEAR; 3])]), [-YEAR, 0, -YEAR]);
        assert_eq!(after(&[(500, &[-YEAR; 3]), (1, &[0; 3])]), [0; 3]);
    }

    #[test]
    fn a_node_that_starts_during_a_step_forward_does_not_keep_it() {
        assert_eq!(among_peers_that_trust(Some(0), &[(500, &[YEAR; 3]), (1, &[0; 3])]), [0; 3]);
    }

    #[test]
    fn one_clock_of_two_does_not_decide() {
        for wrong in [YEAR, -YEAR] {
            assert_eq!(after(&[(5, &[0; 3]), (1000, &[wrong, 0])]), [0, 0, wrong]);
            assert_eq!(after(&[(5, &[0; 3]), (1000, &[0, wrong])]), [0; 3]);
        }
    }

    #[test]
    fn a_node_that_starts_in_a_tie_refuses_no_fresh_id_and_trusts_neither_clock() {
        assert_eq!(after(&[(1000, &[-YEAR, 0])])[1], 0);
        assert_eq!(after(&[(1000, &[YEAR, 0]), (1, &[YEAR, 0, 0])]), [0, 0, YEAR]);
    }
}
