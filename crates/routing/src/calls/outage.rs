//! What a caller does about a shard that keeps failing its calls, so that the shard's trouble stays its own.
//!
//! **Invariant:** a shard that is down is sent one call at a time, and the calls that wait for a shard are counted apart
//! from all others. An answer from the shard ends an outage, and so does the lack of fresh failures.
//!
//! This is a circuit breaker. An *outage* begins with a call's first failure, and after [`DOWN_AFTER`] the shard is *down*.
//! One call, the *trial*, then goes on as usual, with all of its inquiries. The others are held unsent until the outage
//! ends. A caller that [fails fast](Calls::fail_fast) refuses new ones at once.

use std::{collections::VecDeque, ops::Range, time::Duration};

use types::{Key, Prefix};
use wire::{Addr, DataOp, Op, PeerOp, RouteVersion, Share, Unavailable};

use super::{Call, Calls, timeouts::SILENCE};
use crate::Routes;

/// No failover or handoff leaves a range unserved for longer than this.
const DOWN_AFTER: Duration = Duration::from_secs(2);

/// An outage with no failure for this long may have ended unseen. It is twice the longest backoff.
const FORGET_AFTER: Duration = Duration::from_secs(2);

/// How long a node waits for another shard. A refusal that comes sooner shows that it knew that shard to be down.
/// A caller that fails fast gives a trial no longer.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(1);

/// The most stalled calls of a caller that fails fast: about 30 MB. No shard gets more than is left free, so a single
/// one gets half. Beyond that its new calls are refused.
const MAX_STALLED: usize = 100_000;

/// What a call needs of a shard. One that has lost its majority can still meet some of these.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Leader,
    AnyReplica,
    /// Any replica that has the account, or else the leader.
    Account,
}

impl Need {
    /// None for what operators ask, and for shards' own work, which is bounded and paced by its sender.
    fn of(op: &Op) -> Option<Need> {
        match op {
            Op::Peer(PeerOp::CurrenciesOf(_)) => Some(Need::AnyReplica),
            Op::Peer(PeerOp::CurrencyOf(_)) => Some(Need::Account),
            Op::Peer(_) | Op::Admin(_) => None,
            Op::Data(_) => Some(Need::Leader),
        }
    }
}

pub(super) type OutageId = (Prefix, Need);

pub(super) struct Outage {
    /// None if no route to these keys is known.
    route: Option<RouteVersion>,
    began: Duration,
    last_failure: Duration,
    /// Whether that was the leader's own refusal, as in a sealed range. That it still leads is then no sign of life.
    is_denied: bool,
    trial: Option<u64>,
    /// The oldest first. Some may have ended.
    held: VecDeque<u64>,
    stalled: Share,
}

impl Outage {
    fn is_current(&self, now: Duration, routes: &Routes, span: Prefix) -> bool {
        now < self.last_failure + FORGET_AFTER
            && routes.span_of(span.first()) == span
            && version(routes, span.first()) == self.route
    }

    fn is_down(&self) -> bool {
        self.last_failure >= self.began + DOWN_AFTER
    }
}

fn version(routes: &Routes, key: Key) -> Option<RouteVersion> {
    routes.get(key).map(|route| route.version())
}

fn outage_id(routes: &Routes, key: Option<Key>, op: &Op) -> Option<OutageId> {
    Some((routes.span_of(key?), Need::of(op)?))
}

impl<T> Calls<T> {
    /// Makes new calls that need a shard which is known to be down end at once, and not at their deadlines. It is for a
    /// caller that acts for others, who each hold a place or a connection while they wait, and who retry by themselves.
    pub fn fail_fast(&mut self) {
        self.fails_fast = true;
    }

    /// How many of the open calls wait for a shard in trouble, or for the archive. No limit on open calls should count them.
    pub fn stalled(&self) -> usize {
        if self.fails_fast {
            self.stalled_for_shards().min(MAX_STALLED)
        } else {
            self.stalled_for_shards() + self.archival.held()
        }
    }

    /// The keys whose leaders it takes for down, each with the time from the first failure to the last.
    pub fn open_breakers(&self) -> impl Iterator<Item = (Prefix, Range<Duration>)> {
        let down = self.outages.iter().filter(|((_, need), outage)| *need == Need::Leader && outage.is_down());
        down.map(|(&(span, _), outage)| (span, outage.began..outage.last_failure))
    }

    fn stalled_for_shards(&self) -> usize {
        let for_owners: usize = self.outages.values().map(|outage| outage.stalled.held()).sum();
        for_owners + self.deferred.held()
    }

    fn has_room_beside(&self, stalled: &Share) -> bool {
        stalled.held() <= MAX_STALLED.saturating_sub(self.stalled_for_shards())
    }

    /// The call's shard was silent, hung up, or had no leader to offer. `refuser` is the node that said so.
    pub(super) fn note_failure(&mut self, now: Duration, routes: &Routes, refuser: Option<&Addr>, call: &mut Call<T>) {
        let Some(which @ (span, _)) = outage_id(routes, call.key, &call.op) else { return };
        let route = version(routes, span.first());
        let outage = self.outages.entry(which).or_insert_with(|| {
            let (is_denied, trial, held, stalled) = Default::default();
            Outage { route, began: now, last_failure: now, is_denied, trial, held, stalled }
        });
        // One that is out of date is about to end.
        if !outage.is_current(now, routes, span) {
            return;
        }
        (outage.last_failure, outage.is_denied) = (now, refuser.is_some_and(|node| call.is_for(node)));
        call.stall = Some(outage.stalled.claim(1));
        // The keys with no route may include those of healthy shards, which this caller has not called yet.
        if let Some(node) = refuser.filter(|_| route.is_none() && now >= outage.began + DOWN_AFTER / 2)
            && now >= self.next_route_fetch
        {
            self.next_route_fetch = now + DOWN_AFTER / 4;
            self.route_fetch = Some((node.clone(), self.question(DataOp::Routes)));
        }
    }

    /// The call's own shard has refused it for another's sake, or for a pause. Returns whether it is to be tried again.
    pub(super) fn defer(&mut self, now: Duration, reason: Unavailable, call: &mut Call<T>) -> bool {
        let is_prompt = call.attempt.as_ref().is_some_and(|attempt| now < attempt.sent + TRIAL_TIMEOUT);
        call.stall = None;
        let has_room = self.has_room_beside(&self.deferred) || !self.fails_fast && reason != Unavailable::Crowded;
        call.stall = has_room.then(|| self.deferred.claim(1));
        let is_lasting = reason == Unavailable::Paused || reason == Unavailable::Unreachable && is_prompt;
        !self.fails_fast || has_room && !is_lasting
    }

    /// The call waits for the archive. A caller that fails fast bounds its memory by its open calls, so there it counts as one.
    pub(super) fn await_archive(&mut self, call: &mut Call<T>) {
        if !self.fails_fast {
            call.stall = Some(self.archival.claim(1));
        }
    }

    /// Whether a new call is to be refused at once.
    pub(super) fn is_hopeless(&self, now: Duration, routes: &Routes, call: &mut Call<T>) -> bool {
        let Some(outage) = self.current_outage(now, routes, call).map(|which| &self.outages[&which]) else {
            return false;
        };
        if self.fails_fast && outage.is_down() {
            call.deadline = call.deadline.min(now + TRIAL_TIMEOUT);
            return outage.trial.is_some_and(|trial| self.open.get(trial).is_some());
        }
        self.fails_fast && !self.has_room_beside(&outage.stalled)
    }

    /// Whether the call must wait unsent, because its shard is down and has a trial already. If so, it is queued.
    pub(super) fn hold(&mut self, now: Duration, routes: &Routes, call: &mut Call<T>) -> bool {
        let Some(which) = self.current_outage(now, routes, call) else { return false };
        let outage = self.outages.get_mut(&which).expect("a current outage is missing");
        call.stall = Some(outage.stalled.claim(1));
        if !outage.is_down() {
            return false;
        }
        if outage.trial.is_none_or(|trial| self.open.get(trial).is_none()) {
            outage.trial = Some(call.id);
            return false;
        }
        call.attempt = None;
        call.reason.get_or_insert(Unavailable::NoOwner);
        outage.held.push_back(call.id);
        true
    }

    fn current_outage(&self, now: Duration, routes: &Routes, call: &Call<T>) -> Option<OutageId> {
        self.meets_outage(now, routes, &call.op).then(|| outage_id(routes, call.key, &call.op))?
    }

    /// Whether the owner of this operation's key has an outage that concerns it.
    pub(super) fn meets_outage(&self, now: Duration, routes: &Routes, op: &Op) -> bool {
        !self.outages.is_empty()
            && outage_id(routes, op.key(), op)
                .is_some_and(|which| self.outages.get(&which).is_some_and(|it| it.is_current(now, routes, which.0)))
    }

    /// The call's shard has answered it, or has refused it as only a working shard does.
    pub(super) fn note_life(&mut self, now: Duration, routes: &Routes, call: &Call<T>) {
        if let Some(which) = self.current_outage(now, routes, call) {
            self.end_outages(now, routes, |other, _| other == which);
        }
    }

    /// Some node has just heard from the leader of this key. That may be only its process, which has lost its majority. So calls
    /// that are held stay so until a new trial has been answered.
    pub(super) fn note_leader(&mut self, now: Duration, routes: &Routes, key: Key) {
        let is_concerned = |(span, _): OutageId, outage: &Outage| span.contains(key) && !outage.is_denied;
        self.end_outages(now, routes, |which, outage| is_concerned(which, outage) && outage.held.is_empty());
        for (_, outage) in self.outages.iter_mut().filter(|(which, outage)| is_concerned(**which, outage)) {
            (outage.trial, self.outages_reviewed) = (None, Duration::ZERO);
        }
    }

    /// A held call's own timer is its deadline, so this one keeps it from being forgotten.
    pub(super) fn next_outage_review(&self) -> Option<Duration> {
        self.outages.values().any(|outage| !outage.held.is_empty()).then_some(self.outages_reviewed + SILENCE)
    }

    /// Ends the outages that are out of date, and gives each of the others a trial, if its last has ended.
    pub(super) fn review_outages(&mut self, now: Duration, routes: &Routes) {
        self.outages_reviewed = now;
        self.end_outages(now, routes, |(span, _), outage| !outage.is_current(now, routes, span));
        let (open, mut trials) = (&self.open, Vec::new());
        for Outage { trial, held, .. } in self.outages.values_mut() {
            while held.pop_front_if(|id| open.get(*id).is_none()).is_some() {}
            if trial.is_none_or(|trial| open.get(trial).is_none()) {
                // The newest has the most time left.
                let is_unsent = |id: &u64| open.get(*id).is_some_and(|call| call.attempt.is_none());
                trials.extend(std::iter::from_fn(|| held.pop_back()).find(is_unsent));
            }
        }
        self.send_held(now, routes, trials);
    }

    pub(super) fn end_outages(
        &mut self,
        now: Duration,
        routes: &Routes,
        has_ended: impl Fn(OutageId, &Outage) -> bool,
    ) {
        let ended = self.outages.extract_if(.., |&which, outage| has_ended(which, outage));
        let held = Vec::from_iter(ended.flat_map(|(_, outage)| outage.held));
        self.send_held(now, routes, held);
    }

    fn send_held(&mut self, now: Duration, routes: &Routes, ids: Vec<u64>) {
        for id in ids {
            // A late answer may have ended it, or a later route sent it on.
            if self.open.get(id).is_some_and(|call| call.attempt.is_none()) {
                let call = self.take(id);
                self.send(now, routes, call);
            }
        }
    }
}
