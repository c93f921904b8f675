//! A leader's part in logged time: it starts each new hold on a timeline, keeps the anchors true, and closes the holds that are over.
//!
//! **Invariant:** a hold starts at a count that its timeline had not passed when its request came, and is closed only at a count
//! that has been [reached](super::measure). So it lasts its lifetime whatever the dates do. No hold starts on a timeline that
//! an earlier outage may yet move ahead.
//!
//! Unless a look at the store has followed an opening, its machines may just have been frozen with all their clocks. After a reboot that freeze would
//! look like part of the outage. So such a hold starts on a timeline that counts no reboot. Its leader *closes* that timeline to new
//! holds, awaits a look at the store, and then moves its holds to one that does, each for the time that it has left.

use std::{collections::BTreeSet, num::NonZeroU32, time::Duration};

use ledger::{
    AccountId, Command, HoldStart, Millis, Moment, Prefix, Shard, TimeStep, Timeline, TimelineId, Timelines, Timestamp,
    Transfer, TransferId,
};
use rand::Rng;
use wire::Addr;

use super::{
    measure::{Evidence, anchors},
    older::time_left,
    timeouts::{MAX_DATE_WAIT, MAX_POLL_AGE_MS, READINGS_TIMEOUT},
};
use crate::{
    env::Env,
    payments::proposals::{Proposals, Waiter},
    time::{Clock, MAX_NODES_THAT_LOOK, MAX_SKEW, Members, Poll, lead, millis},
};

/// Holds in one command: about a millisecond's work, so that many which expire together delay no payment.
const MAX_HOLDS: usize = 1024;

/// What [`Counting`] works with.
pub(crate) struct Parts<'a> {
    pub shard: &'a Shard,
    pub proposals: &'a mut Proposals,
    pub members: &'a Members<'a>,
    pub env: &'a mut Env,
}

/// The starts of holds that are opened in one turn.
pub(crate) struct Starts<'a> {
    poll: &'a Poll,
    /// Whether the poll has a reading of the store's clock from after each opening.
    has_read_store: bool,
    moments: Vec<(Prefix, Moment)>,
}

impl Starts<'_> {
    /// The poll must have begun after each of their requests came.
    pub fn new(poll: &Poll, has_read_store: bool) -> Starts<'_> {
        Starts { poll, has_read_store: has_read_store && poll.store.is_some(), moments: Vec::new() }
    }

    /// For holds that were open before the poll's reading of the store's clock, if it has one.
    fn of_open_holds(poll: &Poll) -> Starts<'_> {
        Starts::new(poll, true)
    }
}

#[derive(Default)]
pub(crate) struct Counting {
    /// How many of its commands are not applied yet, and what the timelines will be after them.
    outstanding: Option<(usize, Timelines)>,
    anchored: Option<Anchored>,
    closed: Closed,
    /// The accounts whose calls have had to wait for an overdue hold, since holds were last closed.
    awaited: BTreeSet<AccountId>,
    /// Whether more holds were over than its last command could close.
    is_behind: bool,
}

/// Timelines that count no reboot, and on which no hold has started since this moment.
#[derive(Default)]
struct Closed {
    ids: BTreeSet<TimelineId>,
    since: Duration,
}

/// No anchor of these keys has readings from after this moment, so a later poll can be compared with them.
#[derive(Clone, Copy)]
struct Anchored {
    keys: Prefix,
    /// By the node's stopwatch, and by its monotonic clock.
    seen: Millis,
    at: Duration,
}

impl Counting {
    /// The timekeepers of all the shard's timelines.
    pub fn timekeepers(&self, shard: &Shard, members: &BTreeSet<Addr>) -> BTreeSet<Addr> {
        let timelines = shard.served().into_iter().flat_map(|served| self.timelines(shard).under(served));
        timelines.flat_map(|(_, timeline)| timekeepers(timeline, members)).collect()
    }

    /// Has this account's holds closed before any others that are over.
    pub fn hurry(&mut self, account: AccountId) {
        if self.awaited.len() < MAX_HOLDS {
            self.awaited.insert(account);
        }
    }

    /// Whether it should go on without waiting for a tick.
    pub fn is_due(&self) -> bool {
        self.is_behind && self.outstanding.is_none()
    }

    /// From when to count the hold that this transfer opens now. None while the node has no date.
    pub fn start_hold(
        &mut self,
        opening: Transfer,
        batch: &mut Starts,
        clock: &Clock,
        parts: &mut Parts,
    ) -> Option<HoldStart> {
        let mut start = self.start(opening.from, batch, clock, parts)?;
        // A hold lasts until the date in its answer, even if nothing shows that the clocks which give that are right.
        start.moment.count += millis(clock.unproven_lead().min(lead(start.date, opening.id.date())));
        Some(start)
    }

    fn start(&mut self, account: AccountId, batch: &mut Starts, clock: &Clock, parts: &mut Parts) -> Option<HoldStart> {
        let (served, date) = parts.shard.served().zip(clock.date(parts.env.now))?;
        let known = batch.moments.iter().find(|(keys, _)| keys.contains(account.key())).copied();
        let (_, moment) = known.unwrap_or_else(|| {
            let chosen = self.choose_timeline(account, served, batch, clock, parts);
            batch.moments.push(chosen);
            chosen
        });
        Some(HoldStart { moment, date })
    }

    /// Gives the keys of a timeline on which holds may start, and a count that it has not passed.
    fn choose_timeline(
        &mut self,
        account: AccountId,
        served: Prefix,
        &Starts { poll, has_read_store, .. }: &Starts,
        clock: &Clock,
        parts: &mut Parts,
    ) -> (Prefix, Moment) {
        let evidence = Evidence { poll, members: parts.members.nodes };
        let known = self.timelines(parts.shard).under(served).filter(|(keys, _)| keys.contains(account.key()));
        let (keys, known): (Vec<_>, Vec<_>) = known.filter(|(_, it)| !self.closed.ids.contains(&it.id)).unzip();
        let (keys, is_changed, timeline) = match evidence.choose(&known, has_read_store) {
            Some((place, timeline)) => (keys[place], timeline != *known[place], timeline),
            None => (served, true, evidence.begin(TimelineId(parts.env.rng.random::<NonZeroU32>()), has_read_store)),
        };
        let count = evidence.not_passed(&timeline.anchor) + (clock.seen() - poll.at).max(0);
        let moment = Moment { timeline: timeline.id, count };
        if is_changed {
            self.anchor(keys, timeline, poll, parts);
        }
        (keys, moment)
    }

    pub fn tick(&mut self, clock: &mut Clock, parts: &mut Parts) {
        let (shard, members) = (parts.shard, parts.members.nodes);
        self.is_behind &= self.outstanding.is_some();
        let Some(served) = shard.served() else { return };
        let fresh = Anchored { keys: served, seen: clock.seen(), at: parts.env.now };
        // A merge may bring another leader's readings, and holds that it has started on a closed timeline.
        if self.anchored.take_if(|it| !it.keys.covers(served)).is_some() {
            self.closed = Closed::default();
        }
        let anchored = Anchored { keys: served, ..self.anchored.unwrap_or(fresh) };
        self.anchored = Some(anchored);
        let has_uncounted = shard.uncounted_holds().next().is_some();
        if self.outstanding.is_some() || shard.timelines().under(served).next().is_none() && !has_uncounted {
            return;
        }
        let last = clock.last_poll().filter(|poll| poll.at >= anchored.seen);
        let mut unpolled = Vec::new();
        for (keys, timeline) in shard.timelines().under(served) {
            if !shard.has_holds_on(keys, timeline.id) {
                self.propose(TimeStep::Retire(keys, timeline.id), parts).remove(keys, timeline.id);
            } else if let Some(poll) = last.as_ref().filter(|poll| Evidence { poll, members }.has_asked_all(timeline)) {
                self.revise(keys, timeline, poll, clock, parts);
                self.expire(keys, timeline, poll, clock, parts);
            } else {
                clock.want_poll(timekeepers(timeline, members));
                unpolled.push((keys, timeline));
            }
        }
        // A poll waits long for a dead node, and each merge or new leader needs another. Fewer answers prove no more than all.
        let since = anchored.at.max(parts.env.now.saturating_sub(READINGS_TIMEOUT));
        if !unpolled.is_empty() && clock.has_readings_since(since, || self.timekeepers(shard, members), parts.env) {
            let poll = clock.poll_since(since, parts.members, parts.env);
            unpolled.into_iter().for_each(|(keys, timeline)| self.expire(keys, timeline, &poll, clock, parts));
        }
        match last.filter(|_| has_uncounted) {
            Some(poll) => self.count_older_holds(&poll, clock, parts),
            None if has_uncounted => clock.want_poll([]),
            None => {}
        }
        self.awaited.clear();
        self.witness(served, since, clock, parts);
    }

    /// Closes the timelines that count no reboot, and moves their holds once the store has been read. A poll may be of readings `since`.
    fn witness(&mut self, served: Prefix, since: Duration, clock: &mut Clock, parts: &mut Parts) {
        let (shard, members) = (parts.shard, parts.members.nodes);
        // One that an outage may yet move ahead keeps its holds until that is settled.
        let is_due = |(_, it): &(Prefix, &Timeline)| !it.anchor.has_read_store && it.earlier.is_none();
        let due = || shard.timelines().under(served).filter(is_due);
        let Some((keys, timeline)) = due().find(|(_, it)| self.closed.ids.contains(&it.id)) else {
            self.closed = Closed { ids: due().map(|(_, it)| it.id).collect(), since: parts.env.now };
            return;
        };
        if !clock.has_read_store_after(self.closed.since) {
            if members.len() <= MAX_NODES_THAT_LOOK {
                clock.follow_up_with_store(self.closed.since);
            }
            return;
        }
        let since = since.max(self.closed.since);
        if self.outstanding.is_some()
            || !clock.has_readings_since(since, || self.timekeepers(shard, members), parts.env)
        {
            return;
        }
        let poll = clock.poll_since(since, parts.members, parts.env);
        let evidence = Evidence { poll: &poll, members };
        if evidence.revise(timeline, false).earlier.is_none() {
            // A start adds the poll's age, so the two timelines are compared at the poll itself.
            let reached = evidence.reached(timeline) + (clock.seen() - poll.at).max(0);
            let holds = shard.ended_holds(keys, Moment { timeline: timeline.id, count: Millis::MAX });
            let left = holds.filter_map(|(account, hold)| Some((account, hold.id, hold.end?.count - reached)));
            self.count(left, &poll, clock, parts);
        }
    }

    /// Logs the anchors that should follow from a whole poll, and asks for what the next one needs.
    fn revise(&mut self, keys: Prefix, timeline: &Timeline, poll: &Poll, clock: &mut Clock, parts: &mut Parts) {
        let evidence = Evidence { poll, members: parts.members.nodes };
        clock.include_in_polls(timekeepers(timeline, evidence.members));
        if poll.store.is_none() && timeline.earlier.is_some() {
            clock.follow_up_with_store(parts.env.now);
        }
        if evidence.is_too_narrow(timeline) {
            clock.want_wide_poll();
        }
        let revised = evidence.revise(timeline, true);
        let if_none_leapt = || Poll { leaps: Some([].into()), ..poll.clone() };
        if poll.leaps.is_none()
            && revised.earlier.is_some()
            && (Evidence { poll: &if_none_leapt(), ..evidence }).revise(timeline, true) != revised
        {
            clock.want_leaps();
        }
        if revised != *timeline {
            self.anchor(keys, revised, poll, parts);
        }
    }

    pub fn applied(&mut self) {
        self.outstanding.take_if(|(count, _)| {
            *count -= 1;
            *count == 0
        });
    }

    fn expire(&mut self, keys: Prefix, timeline: &Timeline, poll: &Poll, clock: &mut Clock, parts: &mut Parts) {
        let reached = Evidence { poll, members: parts.members.nodes }.reached(timeline);
        let after = |span: Millis| Moment { timeline: timeline.id, count: reached + span };
        if parts.shard.ended_holds(keys, after(clock.seen() - poll.at + millis(MAX_SKEW))).next().is_none() {
            return;
        }
        clock.want_check();
        let Some(passed) = clock.earliest() else { return };
        // A hold outlasts the date that it was answered with, unless that came from other clocks than there are now.
        let has_had_its_date = |expires: Timestamp| expires <= passed || lead(expires, passed) > MAX_DATE_WAIT;
        let (shard, now) = (parts.shard, after(clock.passed_since(poll).min(MAX_POLL_AGE_MS)));
        let awaited = self.awaited.iter().filter(|account| keys.contains(account.key()));
        let awaited = awaited.flat_map(|&account| shard.open_holds(account).iter().map(move |&hold| (account, hold)));
        let has_ended = |end: Moment| end.timeline == now.timeline && end.count <= now.count;
        let others = shard.ended_holds(keys, now).filter(|(account, _)| !self.awaited.contains(account));
        let ended = awaited.filter(|(_, hold)| hold.end.is_some_and(has_ended)).chain(others);
        let ended = ended.filter(|(_, hold)| has_had_its_date(hold.expires)).take(MAX_HOLDS);
        let holds = Vec::from_iter(ended.map(|(account, hold)| (account, hold.id)));
        self.is_behind |= holds.len() == MAX_HOLDS;
        if !holds.is_empty() {
            self.propose(TimeStep::Expire(holds), parts);
        }
    }

    /// Puts the holds of earlier formats on timelines, for what each has left.
    fn count_older_holds(&mut self, poll: &Poll, clock: &mut Clock, parts: &mut Parts) {
        clock.want_check();
        let shard = parts.shard;
        let holds = shard.uncounted_holds().take(MAX_HOLDS);
        let left = holds
            .map_while(|(account, hold)| Some((account, hold.id, millis(time_left(account, &hold, shard, clock)?))));
        self.count(left, poll, clock, parts);
    }

    /// Gives open holds new ends, by the time that each has left.
    fn count(
        &mut self,
        holds: impl Iterator<Item = (AccountId, TransferId, Millis)>,
        poll: &Poll,
        clock: &Clock,
        parts: &mut Parts,
    ) {
        let mut starts = Starts::of_open_holds(poll);
        let ends = Vec::from_iter(holds.take(MAX_HOLDS).map_while(|(account, id, left)| {
            let start = self.start(account, &mut starts, clock, parts)?.moment;
            Some((account, id, Moment { count: start.count + left, ..start }))
        }));
        if !ends.is_empty() {
            self.propose(TimeStep::Count(ends), parts);
        }
    }

    fn anchor(&mut self, keys: Prefix, timeline: Timeline, poll: &Poll, parts: &mut Parts) {
        self.anchored.iter_mut().for_each(|it| (it.seen, it.at) = (poll.at.max(it.seen), parts.env.now));
        self.propose(TimeStep::Anchor(keys, timeline.clone()), parts).set(keys, timeline);
    }

    /// Gives the timelines as they will be before that step.
    fn propose(&mut self, step: TimeStep, parts: &mut Parts) -> &mut Timelines {
        parts.proposals.push(Command::Time(Box::new(step)), Waiter::Time);
        let (count, timelines) = self.outstanding.get_or_insert_with(|| (0, parts.shard.timelines().clone()));
        *count += 1;
        timelines
    }

    fn timelines<'a>(&'a self, shard: &'a Shard) -> &'a Timelines {
        self.outstanding.as_ref().map_or(shard.timelines(), |(_, timelines)| timelines)
    }
}

/// Those that are meant to be on. After a restore, the others belong to another cluster.
fn timekeepers(timeline: &Timeline, members: &BTreeSet<Addr>) -> impl Iterator<Item = Addr> {
    let named = anchors(timeline).flat_map(|anchor| &anchor.timekeepers).map(|it| Addr::from(&*it.node));
    named.filter(|node| members.contains(node))
}
