//! Open calls, from their start to their end.
//!
//! Invariant: a call ends exactly once, with an answer or at its deadline, and until then has exactly one timer.
//! Every attempt carries the same id, so the answer to any of them ends it, however late.
//!
//! It holds because a call has one owner. It is in `open`, under its timer, or else a step has taken it out, and each
//! step either ends it or hands it to `park`. `send` chooses a node, `retry` deals with all that is not an answer,
//! `throttled` with an overloaded node, `gateway` with a way round it, `suspicion` with a leader that may have failed,
//! `hedging` with a question that another replica could answer, and `outage` with a shard that keeps failing. A payment or a read comes to `open` only if its first attempt meets with
//! any of those. Until then it is in `first_attempts`, and its request leaves by way of `frames`.

mod call;
mod dialling;
mod first_attempts;
mod frames;
mod gateway;
mod gathering;
mod hedging;
mod outage;
mod refresh;
mod retry;
mod send;
mod spell;
mod spill;
mod suspicion;
mod throttled;
mod timeouts;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use types::Key;
use wire::{Addr, Answer, Op, Relay, Request, Response, Share, TokenId, Unavailable};

pub use self::dialling::Dialling;
use self::{
    call::{Call, RouteId},
    dialling::DialsAhead,
    first_attempts::{Answered, FirstAttempts},
    frames::Frames,
    gathering::Gathering,
    outage::{Outage, OutageId},
    refresh::Refresh,
    spill::Spill,
    suspicion::Suspicion,
};
use crate::{
    Routes, Target,
    peer_health::PeerHealth,
    throttle::{Queue, Throttle, is_full},
    timer_queue::TimerQueue,
};

/// What a call asks, and on which token's behalf.
pub struct Work {
    pub op: Op,
    pub token: TokenId,
}

/// The caller's own.
impl From<Op> for Work {
    fn from(op: Op) -> Work {
        Work { op, token: TokenId::NONE }
    }
}

/// Calls under way. `T` is the caller's tag for each.
pub struct Calls<T> {
    first_attempts: FirstAttempts<T>,
    frames: Frames,
    /// Boxed, because calls are large and move often.
    open: TimerQueue<Box<Call<T>>>,
    /// No call that has an attempt has a later timer.
    attempts_due_by: Duration,
    health: PeerHealth,
    suspicions: BTreeMap<RouteId, Suspicion>,
    outages: BTreeMap<OutageId, Outage>,
    outages_reviewed: Duration,
    /// The calls that their own shard has refused for another's sake.
    deferred: Share,
    /// The calls that wait for the archive.
    archival: Share,
    fails_fast: bool,
    dialling: Dialling,
    dials_ahead: DialsAhead,
    next_early_inquiry: Duration,
    /// When all the quick retries of searches so far will have been paid for.
    quick_retries_until: Duration,
    /// The leader that the last early inquiry was about.
    slow_leader: Option<Addr>,
    next_route_fetch: Duration,
    /// None for a node, which hears gossip.
    refresh: Option<Refresh>,
    throttles: BTreeMap<(Addr, Queue), Throttle>,
    /// Chosen at random. The leader that owns it is the gateway.
    gateway_key: Key,
    gathering: Gathering,
    spill: Spill,
    seeds: Vec<Addr>,
    outgoing: Vec<(Addr, Request)>,
    /// It goes after the rest, since no call waits for it.
    route_fetch: Option<(Addr, Request)>,
    last_id: u64,
    /// What that was at the last marked drain.
    drained: u64,
    binds_ids: bool,
    rng: SmallRng,
}

impl<T> Calls<T> {
    /// `entropy` must differ from run to run, so that an answer meant for an earlier run matches no call.
    pub fn new(entropy: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(entropy);
        let last_id = rng.random::<u64>() >> 1;
        Calls {
            first_attempts: FirstAttempts::new(),
            frames: Frames::default(),
            open: TimerQueue::new(),
            attempts_due_by: Duration::ZERO,
            health: PeerHealth::default(),
            suspicions: BTreeMap::new(),
            outages: BTreeMap::new(),
            outages_reviewed: Duration::ZERO,
            deferred: Share::default(),
            archival: Share::default(),
            fails_fast: false,
            dialling: Dialling::default(),
            dials_ahead: DialsAhead::default(),
            next_early_inquiry: Duration::ZERO,
            quick_retries_until: Duration::ZERO,
            slow_leader: None,
            next_route_fetch: Duration::ZERO,
            refresh: None,
            throttles: BTreeMap::new(),
            seeds: Vec::new(),
            outgoing: Vec::new(),
            route_fetch: None,
            last_id,
            drained: last_id,
            binds_ids: false,
            gateway_key: Key(last_id.rotate_left(1)),
            gathering: Gathering::new(),
            spill: Spill::default(),
            rng,
        }
    }

    /// Makes each call's id depend on its time and its contents. That is for a node, whose answers outlive connections: if its machine
    /// is reverted, it counts the same numbers again, and must not take the answer to a forgotten call for that to a new one.
    pub fn bind_ids(&mut self) {
        self.binds_ids = true;
    }

    /// Whom to ask when no route is known, or a route leads nowhere.
    pub fn set_seeds(&mut self, seeds: Vec<Addr>) {
        self.seeds = seeds;
    }

    /// `deadline` is a time, like `now`. Returns the id that its requests carry.
    pub fn start(
        &mut self,
        now: Duration,
        routes: &Routes,
        work: impl Into<Work>,
        target: Target,
        deadline: Duration,
        tag: T,
    ) -> u64 {
        let work = work.into();
        self.refresh_route(now, &work.op);
        if work.op.is_routine() {
            self.review_gathering(now, routes);
            self.dial_ahead(now, routes, &work.op);
        }
        if matches!(target, Target::Owner)
            && !self.binds_ids
            && deadline >= now + timeouts::SILENCE
            && let Some(route) = self.clear_route(now, routes, &work)
        {
            return self.send_first(now, route, work, deadline, tag);
        }
        let call = self.new_call(now, work, target, deadline, tag);
        let id = call.id;
        self.begin(now, routes, call);
        id
    }

    /// Like `start`, but never asks a node to relay. For calls that are themselves relays, so that none loops.
    pub fn start_direct(
        &mut self,
        now: Duration,
        routes: &Routes,
        work: impl Into<Work>,
        target: Target,
        deadline: Duration,
        tag: T,
    ) -> u64 {
        let mut call = self.new_call(now, work.into(), target, deadline, tag);
        call.may_relay = false;
        let id = call.id;
        self.begin(now, routes, call);
        id
    }

    /// Returns the call that this response ends, if any. The answer is never `Redirect`, and `Retry` only for a delivery.
    pub fn handle(
        &mut self,
        now: Duration,
        routes: &mut Routes,
        from: &Addr,
        response: Response,
    ) -> Option<(T, Answer)> {
        let mut ended = None;
        self.handle_all(now, routes, from, [response], |tag, answer, _| ended = Some((tag, answer)));
        ended
    }

    /// Like `handle`, for responses that came together. It gives `end` each call that they end, and whether it had made other attempts.
    pub fn handle_all(
        &mut self,
        now: Duration,
        routes: &mut Routes,
        from: &Addr,
        responses: impl IntoIterator<Item = Response>,
        mut end: impl FnMut(T, Answer, bool),
    ) {
        if self.health.hear(now, from) {
            self.gathering.begin_frame();
        }
        let mut answered = Answered::default();
        for response in responses {
            if let Some(tag) = self.end_first(now, routes, from, &response, &mut answered) {
                end(tag, response.answer, false);
                continue;
            }
            self.note_answered(now, from, std::mem::take(&mut answered));
            self.single_out(response.id);
            if let Some((call, answer)) = self.handle_singly(now, routes, from, response) {
                end(call.tag, answer, call.attempts > 1);
            }
        }
        self.note_answered(now, from, answered);
    }

    fn handle_singly(
        &mut self,
        now: Duration,
        routes: &mut Routes,
        from: &Addr,
        response: Response,
    ) -> Option<(Box<Call<T>>, Answer)> {
        if let Answer::Redirect(route) = &response.answer {
            // The outages that this ends are then reviewed at the next tick, which is due at once.
            let is_news = routes.learn(route.clone());
            if is_news {
                self.outages_reviewed = Duration::ZERO;
            }
            self.weigh_route(now, routes, from, route, is_news);
        }
        let Some(call) = self.open.remove(response.id) else {
            if let Answer::Routes(fetched) = &response.answer {
                fetched.iter().for_each(|route| _ = routes.learn(route.clone()));
            }
            // Where leaders have failed and informants are congested, inquiries come up to half as often.
            if matches!(response.answer, Answer::Redirect(_) | Answer::Routes(_) | Answer::Retry(_)) {
                self.health.note_lag(now, Duration::from_millis(response.pause_ms.into()).min(timeouts::SILENCE));
            }
            self.review_suspicions(now, routes);
            self.hear_testimony(now, routes, from, response.id, &response.answer);
            return None;
        };
        if let Some(attempt) = call.attempt.as_ref().filter(|attempt| attempt.node == *from) {
            // After a retry, an answer does not say which attempt it is for.
            let is_telling = call.is_prompt() && call.timeouts == 0 && attempt.relay != Relay::Detour;
            let round_trip = is_telling.then(|| now.saturating_sub(attempt.sent));
            self.health.note_answer(from, attempt.sent, round_trip);
            if let Some(round_trip) =
                round_trip.filter(|_| !matches!(response.answer, Answer::Redirect(_) | Answer::Retry(_)))
            {
                if round_trip < timeouts::SILENCE && response.pause_ms == 0 {
                    self.return_early_inquiry(now, from);
                }
                // A gateway's calls and a node's own may cross the overlay.
                if attempt.relay == Relay::Gateway || !call.may_gather() {
                    self.health.note_latency(now, round_trip);
                } else {
                    self.note_direct_latency(now, round_trip);
                    if call.op.payment().is_some() {
                        self.gathering.count_answer(round_trip + Duration::from_millis(response.pause_ms.into()));
                    }
                }
            }
        }
        let pause_ms = self.review_pause(now, from, &call, response.pause_ms);
        self.pace(now, from, call.token, pause_ms);
        let queue = call.queue_at(from);
        let has_room = match response.answer {
            // The node took the call in before it found that another shard was needed, or the payer paused.
            Answer::Retry(Unavailable::Unreachable | Unavailable::Paused) => matches!(queue, Queue::All(_)),
            Answer::Retry(reason) => !is_full(reason),
            _ => true,
        };
        let mut ended = None;
        match response.answer {
            Answer::Redirect(_) => self.redirected(now, routes, from, call),
            Answer::Retry(reason) if !call.ends_with(reason) => self.refused(now, routes, from, reason, call),
            answer => {
                if let Target::Group(members) = &call.target {
                    self.health.note_served(now, from, members);
                } else if let Some(which) = call.route_id().filter(|_| !self.suspicions.is_empty() && call.is_for(from))
                {
                    self.end_suspicion(now, routes, which);
                }
                self.note_life(now, routes, &call);
                self.fetch_route(now, routes, from, &call);
                ended = Some((call, answer));
            }
        }
        // Only now: this call may be queued itself, and would lose its place if its turn came while it was out.
        if has_room && !self.throttles.is_empty() {
            self.ease(now, routes, &(from.clone(), queue));
        }
        ended
    }

    /// The connection to `node` broke, or could not be made.
    pub fn unreachable(&mut self, now: Duration, routes: &Routes, node: &Addr) {
        self.health.disconnect(node);
        self.frames.discard(node);
        self.single_out_asking(node);
        self.leave_gateway(now, routes, node);
        let suspected = self.suspicions.len();
        self.suspicions.values_mut().for_each(|suspicion| suspicion.forget_question(node, suspected));
        for id in self.find_asking(node, |_| true) {
            let call = self.take(id);
            self.hung_up(now, routes, node, call);
        }
    }

    /// Brings a call's deadline forward to `now`.
    pub fn give_up(&mut self, now: Duration, id: u64) {
        self.single_out(id);
        if let Some(call) = self.open.remove(id) {
            self.abandon(now, call);
        }
    }

    /// The same for every call whose tag `is_unwanted`, but those on a first attempt that is not yet overdue.
    pub fn give_up_troubled(&mut self, now: Duration, is_unwanted: impl Fn(&T) -> bool) {
        self.find(|call| is_unwanted(&call.tag)).into_iter().for_each(|id| self.give_up(now, id));
    }

    /// Sends again what is due. Returns the calls that are past their deadline, each with the last reason given.
    pub fn tick(&mut self, now: Duration, routes: &Routes) -> Vec<(T, Option<Unavailable>)> {
        self.single_out_due(now, routes);
        self.review_suspicions(now, routes);
        let mut expired = Vec::new();
        while let Some(call) = self.open.pop_due(now) {
            if call.deadline <= now {
                self.note_expiry(now, routes, &call);
                expired.push((call.tag, call.reason));
            } else {
                self.wake(now, routes, call);
            }
        }
        self.review_outages(now, routes);
        self.retry_throttled(now, routes);
        expired
    }

    pub fn next_tick(&self) -> Option<Duration> {
        let trials = self.throttles.values().map(Throttle::due);
        let timers =
            [self.next_outage_review(), self.open.next_due(), self.first_attempts.next_due(), self.frames.next_due()];
        trials.chain(timers.into_iter().flatten()).min()
    }

    /// Takes every request that is to be sent, one by one.
    pub fn drain(&mut self) -> impl Iterator<Item = (Addr, Request)> {
        let frames = self.frames.take_all();
        let first =
            frames.flat_map(|(node, requests)| requests.into_iter().map(move |request| (node.clone(), request)));
        self.outgoing.drain(..).chain(first).chain(self.route_fetch.take())
    }

    /// Like `drain`, for a node. With each request comes whether it is the first attempt of a call that began since the last drain.
    pub fn drain_marked(&mut self) -> impl Iterator<Item = (Addr, Request, bool)> {
        let (requests, drained) = (Vec::from_iter(self.drain()), std::mem::replace(&mut self.drained, self.last_id));
        let open = &self.open;
        requests.into_iter().map(move |(node, request)| {
            let is_first = open.get(request.id).is_some_and(|call| call.number > drained && call.attempts == 1);
            (node, request, is_first)
        })
    }

    /// Takes the frames that are to be sent now, at most one for each node. Others may linger until `next_tick`.
    pub fn frames(&mut self, now: Duration) -> Vec<(Addr, Vec<Request>)> {
        self.frame_outgoing(now);
        self.frames.take_due(now)
    }

    /// In place of `frames`, for a caller that chooses when each leaves. `take` must empty a frame, or leave it to grow.
    pub fn offer_frames(&mut self, now: Duration, take: impl FnMut(&Addr, &mut Vec<Request>)) {
        self.frame_outgoing(now);
        self.frames.offer(take);
    }

    /// Whether the last `offer_frames` has left any.
    pub fn has_frames(&self) -> bool {
        !self.frames.is_empty()
    }

    fn frame_outgoing(&mut self, now: Duration) {
        for (node, request) in self.outgoing.drain(..).chain(self.route_fetch.take()) {
            self.frames.push_urgent(now, &node, request);
        }
    }

    /// The furthest that any leader has lately been said to run behind.
    pub fn feared_lag(&self, now: Duration) -> Duration {
        self.health.feared_lag(now)
    }

    /// The one of these nodes to which a new call for [their group](Target::Group) goes.
    pub fn first_asked<'a>(&self, members: &'a [Addr]) -> Option<&'a Addr> {
        members.iter().rev().max_by_key(|member| self.health.last_served(member, members))
    }

    pub fn len(&self) -> usize {
        self.first_attempts.len() + self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn new_call(&mut self, now: Duration, work: Work, target: Target, deadline: Duration, tag: T) -> Box<Call<T>> {
        self.last_id += 1;
        let mut number = self.last_id;
        if self.binds_ids {
            let contents = (number, now, work.op.key(), work.op.payment().map(|(transfer, _)| transfer));
            #[expect(clippy::disallowed_types, reason = "the number begins at random, and no caller sees it")]
            let hasher: rustc_hash::FxBuildHasher = Default::default();
            number = (number << 33 | hasher.hash_one(contents) >> 31) >> 1;
        }
        let id = if self.binds_ids { number } else { work.op.clients_request_id(number) };
        Box::new(Call { number: self.last_id, ..Call::new(id, work, target, deadline, tag) })
    }

    fn begin(&mut self, now: Duration, routes: &Routes, mut call: Box<Call<T>>) {
        if self.is_hopeless(now, routes, &mut call) {
            call.reason = Some(Unavailable::NoOwner);
            return self.abandon(now, call);
        }
        self.send(now, routes, call);
    }

    /// The call ends at the next tick.
    fn abandon(&mut self, now: Duration, mut call: Box<Call<T>>) {
        call.deadline = now;
        self.park(now, call);
    }

    fn find(&self, is_wanted: impl Fn(&Call<T>) -> bool) -> Vec<u64> {
        self.open.items().filter(|call| is_wanted(call)).map(|call| call.id).collect()
    }

    /// Passes over the calls that are held until their deadlines. An outage leaves very many, and dials fail all through it.
    fn find_asking(&self, node: &Addr, is_wanted: impl Fn(&Call<T>) -> bool) -> BTreeSet<u64> {
        let asking = self.open.due_by(self.attempts_due_by).filter(|call| call.is_asking(node));
        asking.filter(|call| is_wanted(call)).map(|call| call.id).collect()
    }

    fn take(&mut self, id: u64) -> Box<Call<T>> {
        self.open.remove(id).expect("an open call is missing from the timer queue")
    }

    fn park(&mut self, until: Duration, mut call: Box<Call<T>>) {
        call.timer = until.min(call.deadline);
        if call.attempt.is_some() {
            self.attempts_due_by = self.attempts_due_by.max(call.timer);
        }
        self.open.insert(call.id, call.timer, call);
    }
}
