//! Payments and reads whose first attempt has gone straight to a leader that is in no known trouble. Nearly all calls end so.
//!
//! They are kept in a ring, in the order of their ids, which is also that of their timers. So none needs an allocation, an
//! entry in a map or a timer of its own, and what their answers show of a node is noted once for each frame.
//!
//! **Invariant:** a call leaves the ring with a final answer from the node that it was sent to, or else it is *singled out*: it
//! becomes a [`Call`] in `open`, exactly as if it had been there from its start. Whatever looks for calls there does that first.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use wire::{Addr, Answer, DataOp, Op, Relay, Request, Response, Route};

use super::{
    Call, Calls, Work,
    timeouts::{FIRST_INQUIRY_TIMEOUT, SILENCE},
};
use crate::{Routes, Target, throttle::Queue};

/// Room for more calls than this is given back when the last one leaves.
const IDLE_CAPACITY: usize = 8192;

/// A caller with many nodes seldom has a second call at any, so each slow answer looks like a silence. It makes no first inquiry
/// while so many suspicions of its have lately proved false. One is forgotten in each second.
const MAX_FALSE_ALARMS: u64 = 3;

pub(super) struct FirstAttempts<T> {
    /// The front is never None.
    ring: VecDeque<Option<FirstAttempt<T>>>,
    first_id: u64,
    /// The id of the oldest that has not been considered for a first inquiry, or else one beyond the ring.
    first_young: u64,
    len: usize,
    /// When the last false alarm will have been forgotten.
    wary_until: Duration,
}

struct FirstAttempt<T> {
    work: Work,
    tag: T,
    route: Arc<Route>,
    sent: Duration,
    deadline: Duration,
}

impl<T> FirstAttempt<T> {
    fn node(&self) -> &Addr {
        &self.route.leader().expect("a first attempt was sent by a route with no leader").addr
    }
}

/// Whether an idle node answers this routine operation at once.
fn is_prompt(op: &Op) -> bool {
    !matches!(op, Op::Data(DataOp::AwaitCredit { .. }))
}

impl<T> FirstAttempts<T> {
    pub fn new() -> Self {
        FirstAttempts { ring: VecDeque::new(), first_id: 0, first_young: 0, len: 0, wary_until: Duration::ZERO }
    }

    pub fn note_false_alarm(&mut self, now: Duration) {
        let [one, most] = [1, MAX_FALSE_ALARMS + 1].map(Duration::from_secs);
        self.wary_until = (self.wary_until.max(now) + one).min(now + most);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// When one must be singled out, or its node asked about.
    pub fn next_due(&self) -> Option<Duration> {
        let young = self.get(self.first_young).map_or(Duration::MAX, |young| young.sent + FIRST_INQUIRY_TIMEOUT);
        self.oldest_due().map(|oldest| oldest.min(young))
    }

    fn oldest_due(&self) -> Option<Duration> {
        Some(self.ring.front()?.as_ref()?.sent + SILENCE)
    }

    /// The next to have waited for [`FIRST_INQUIRY_TIMEOUT`], and its id. Each is given once.
    fn next_overdue(&mut self, now: Duration) -> Option<(u64, &FirstAttempt<T>)> {
        let id = self.first_young;
        self.get(id).filter(|young| now >= young.sent + FIRST_INQUIRY_TIMEOUT)?;
        self.find_young(id + 1);
        Some(id).zip(self.get(id))
    }

    fn find_young(&mut self, from: u64) {
        let place = self.place(from).unwrap_or(0).min(self.ring.len());
        let ended = self.ring.range(place..).take_while(|attempt| attempt.is_none()).count();
        self.first_young = self.first_id + (place + ended) as u64;
    }

    /// Ids must rise.
    fn push(&mut self, id: u64, attempt: FirstAttempt<T>) {
        if self.get(self.first_young).is_none() {
            self.first_young = id;
        }
        if self.ring.is_empty() {
            self.first_id = id;
        }
        while self.first_id + (self.ring.len() as u64) < id {
            self.ring.push_back(None);
        }
        self.ring.push_back(Some(attempt));
        self.len += 1;
    }

    fn place(&self, id: u64) -> Option<usize> {
        id.checked_sub(self.first_id)?.try_into().ok()
    }

    fn get(&self, id: u64) -> Option<&FirstAttempt<T>> {
        self.ring.get(self.place(id)?)?.as_ref()
    }

    fn take(&mut self, id: u64) -> Option<FirstAttempt<T>> {
        let attempt = self.ring.get_mut(self.place(id)?)?.take()?;
        self.len -= 1;
        Some(attempt)
    }

    /// Drops the front's empty places. After `take`, it must come before `next_due`.
    fn trim(&mut self) {
        let ended = self.ring.iter().take_while(|attempt| attempt.is_none()).count();
        self.ring.drain(..ended);
        self.first_id += ended as u64;
        self.find_young(self.first_young);
        if self.ring.is_empty() {
            self.ring.shrink_to(IDLE_CAPACITY);
        }
    }
}

/// What the first attempts that one frame has ended show of its node.
#[derive(Default)]
pub(super) struct Answered {
    /// When the latest of them was sent.
    latest: Option<Duration>,
    /// How many were prompt, and how long the last of those took.
    prompt: usize,
    round_trip: Option<Duration>,
}

impl<T> Calls<T> {
    /// The route by which a new call can go straight to its leader, unless anything may hold it back or send it another way.
    pub(super) fn clear_route<'a>(&self, now: Duration, routes: &'a Routes, work: &Work) -> Option<&'a Arc<Route>> {
        let key = work.op.key().filter(|_| work.op.is_routine())?;
        let route = routes.get(key)?;
        let leader = &route.leader()?.addr;
        let is_clear = self.is_calm(now, routes, route, leader, work) && !self.is_cold(leader);
        (is_clear && self.gateway_for(now, routes, Some(route)).is_none()).then_some(route)
    }

    /// Whether no suspicion, outage or throttle concerns this work.
    fn is_calm(&self, now: Duration, routes: &Routes, route: &Route, leader: &Addr, work: &Work) -> bool {
        (self.suspicions.is_empty() || !self.suspicions.contains_key(&(route.marker.prefix, route.version())))
            && (self.throttles.is_empty() || !self.throttles.contains_key(&(leader.clone(), Queue::All(work.token))))
            && !self.meets_outage(now, routes, &work.op)
    }

    pub(super) fn send_first(
        &mut self,
        now: Duration,
        route: &Arc<Route>,
        work: Work,
        deadline: Duration,
        tag: T,
    ) -> u64 {
        self.last_id += 1;
        let request = Request { id: self.last_id, relay: Relay::No, token: work.token, op: work.op.clone() };
        let attempt = FirstAttempt { work, tag, route: route.clone(), sent: now, deadline };
        self.frames.push(now, attempt.node(), request, is_prompt(&attempt.work.op));
        self.first_attempts.push(self.last_id, attempt);
        self.last_id
    }

    /// Returns the tag of the first attempt that this response ends, if there is no more to be done about it.
    /// [`Calls::note_answered`] must follow, before anything else is done.
    pub(super) fn end_first(
        &mut self,
        now: Duration,
        routes: &Routes,
        from: &Addr,
        response: &Response,
        answered: &mut Answered,
    ) -> Option<T> {
        if response.pause_ms > 0 || matches!(response.answer, Answer::Redirect(_) | Answer::Retry(_)) {
            return None;
        }
        let attempt = self.first_attempts.get(response.id)?;
        if attempt.node() != from || !self.is_calm(now, routes, &attempt.route, from, &attempt.work) {
            return None;
        }
        let round_trip = now.saturating_sub(attempt.sent);
        if attempt.work.op.payment().is_some() {
            self.gathering.count_answer(round_trip);
        }
        if is_prompt(&attempt.work.op) {
            (answered.prompt, answered.round_trip) = (answered.prompt + 1, Some(round_trip));
        }
        answered.latest = answered.latest.max(Some(attempt.sent));
        self.first_attempts.take(response.id).map(|attempt| attempt.tag)
    }

    pub(super) fn note_answered(&mut self, now: Duration, from: &Addr, answered: Answered) {
        let Answered { latest: Some(sent), prompt, round_trip } = answered else { return };
        self.first_attempts.trim();
        self.frames.settle(from, prompt);
        self.health.note_answer(from, sent, round_trip);
        round_trip.into_iter().for_each(|round_trip| self.note_direct_latency(now, round_trip));
        if round_trip.is_some_and(|round_trip| round_trip < SILENCE) {
            self.return_early_inquiry(now, from);
        }
    }

    /// Does nothing unless the call is in the ring.
    pub(super) fn single_out(&mut self, id: u64) {
        let Some(attempt) = self.first_attempts.take(id) else { return };
        self.first_attempts.trim();
        let node = attempt.node().clone();
        let FirstAttempt { work, tag, route, sent, deadline } = attempt;
        self.frames.settle(&node, usize::from(is_prompt(&work.op)));
        let mut call = Box::new(Call::new(id, work, Target::Owner, deadline, tag));
        call.route = Some(route);
        self.wait_for(sent, node, Relay::No, call);
    }

    /// Asks about each leader that has just fallen silent. One that is not known to be quick is given the whole of [`SILENCE`], since
    /// a crowd's questions would add to an overload.
    fn make_first_inquiries(&mut self, now: Duration, routes: &Routes) {
        let may_inquire = self.first_attempts.wary_until < now + Duration::from_secs(MAX_FALSE_ALARMS);
        while let Some((id, attempt)) = self.first_attempts.next_overdue(now) {
            let (contact, which) =
                (self.health.of(attempt.node()), (attempt.route.marker.prefix, attempt.route.version()));
            let usual_silence = FIRST_INQUIRY_TIMEOUT / 2 + 2 * self.frames.round(now);
            let is_silent = now >= contact.heard + usual_silence && is_prompt(&attempt.work.op);
            let was_quick = || {
                !contact.round_trip.is_zero()
                    && may_inquire
                    && contact.round_trip.max(2 * self.health.feared_lag(now)) < FIRST_INQUIRY_TIMEOUT
            };
            if is_silent && now < attempt.sent + SILENCE && was_quick() && !self.suspicions.contains_key(&which) {
                self.single_out(id);
                let call = self.take(id);
                if let Some(suspicion) = self.suspect(now, routes, &call) {
                    // It must not put off the round that a whole silence brings.
                    suspicion.next_round = now;
                }
                self.park(call.timer, call);
            }
        }
    }

    pub(super) fn single_out_due(&mut self, now: Duration, routes: &Routes) {
        self.make_first_inquiries(now, routes);
        while self.first_attempts.oldest_due().is_some_and(|due| due <= now) {
            self.single_out(self.first_attempts.first_id);
        }
    }

    pub(super) fn single_out_asking(&mut self, node: &Addr) {
        let attempts = self.first_attempts.ring.iter().zip(self.first_attempts.first_id..);
        let asking = attempts.filter(|(attempt, _)| attempt.as_ref().is_some_and(|attempt| attempt.node() == node));
        Vec::from_iter(asking.map(|(_, id)| id)).into_iter().for_each(|id| self.single_out(id));
    }
}
