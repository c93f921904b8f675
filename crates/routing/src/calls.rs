//! Open calls, and when each is sent again.
//!
//! Invariant: a call ends exactly once, with an answer or at its deadline, and until then has exactly one timer.
//! Every attempt carries the same id, so the answer to any of them ends it, however late.
//!
//! There are no hot loops. A call is sent again at once only for a later route, for a node newly found silent
//! or back, or to turn a plain attempt into a relayed one. Anything else waits for the timer.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use wire::{Addr, Answer, Op, PeerOp, Request, Response, Unavailable};

use crate::{
    Routes, Target,
    agenda::Agenda,
    attempt::{Attempt, HICCUP, SILENCE, Verdict},
    contacts::Contacts,
    search::Search,
    throttle::{Lane, Throttle},
};

/// The first and the longest pause after "try again".
const BACKOFF: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(100)];

/// The same after "overloaded". Retries are load too.
const OVERLOAD_BACKOFF: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(1000)];

/// Calls under way. `T` is the caller's tag for each.
pub struct Calls<T> {
    /// Boxed, because calls are large and move often.
    open: Agenda<Box<Call<T>>>,
    contacts: Contacts,
    throttles: BTreeMap<(Addr, Lane), Throttle>,
    seeds: Vec<Addr>,
    outgoing: Vec<(Addr, Request)>,
    last_id: u64,
    /// When the caller itself last came out of a pause. A wait that began earlier says nothing about a node.
    woke: Duration,
    rng: SmallRng,
}

/// Out of `Calls::open` and without a timer while it is being worked on, until `park` puts it back.
struct Call<T> {
    id: u64,
    op: Op,
    tag: T,
    search: Search,
    may_relay: bool,
    deadline: Duration,
    timer: Duration,
    /// None during a pause, and while a throttle holds it.
    attempt: Option<Attempt>,
    /// Kept until its node answers: a late answer is how a caller learns that nodes are slow.
    first_overdue: Option<Attempt>,
    /// Whether it went elsewhere only because another call had found the leader silent.
    has_passed_leader: bool,
    pauses: u8,
    timeouts: u8,
    reason: Option<Unavailable>,
    /// The node that gave that reason, if it was `SearchesFull`.
    searches_full: Option<Addr>,
}

impl<T> Call<T> {
    fn is_asking(&self, node: &Addr) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.node == *node)
    }

    fn lane(&self, node: &Addr) -> Lane {
        if self.searches_full.as_ref() == Some(node) { Lane::Searches } else { Lane::All }
    }

    /// When the attempt that `node` has just answered was sent, if that tells how long the node takes.
    fn sent_to(&self, node: &Addr) -> Option<Duration> {
        // A split or a search takes its own time, however idle the node.
        let is_prompt = matches!(self.op, Op::Pay(_) | Op::Read(_) | Op::Open { .. } | Op::Peer(PeerOp::Deliver(_)));
        let attempt = self.first_overdue.as_ref().or(self.attempt.as_ref().filter(|_| self.timeouts == 0));
        attempt.filter(|it| is_prompt && !it.relay && it.node == *node).map(|attempt| attempt.sent)
    }
}

impl<T> Calls<T> {
    /// `entropy` must differ from run to run, so that an answer meant for an earlier run matches no call.
    pub fn new(entropy: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(entropy);
        Calls {
            open: Agenda::new(),
            contacts: Contacts::default(),
            throttles: BTreeMap::new(),
            seeds: Vec::new(),
            outgoing: Vec::new(),
            last_id: rng.random::<u64>() >> 1,
            woke: Duration::ZERO,
            rng,
        }
    }

    /// Whom to ask when no route is known, or a route leads nowhere.
    pub fn set_seeds(&mut self, seeds: Vec<Addr>) {
        self.seeds = seeds;
    }

    /// `deadline` is a time, like `now`.
    pub fn start(&mut self, now: Duration, routes: &Routes, op: Op, target: Target, deadline: Duration, tag: T) {
        let call = self.new_call(op, target, deadline, tag);
        self.send(now, routes, call);
    }

    /// Like `start`, but never asks a node to relay. For calls that are themselves relays, so that none loops.
    pub fn start_direct(&mut self, now: Duration, routes: &Routes, op: Op, target: Target, deadline: Duration, tag: T) {
        let mut call = self.new_call(op, target, deadline, tag);
        call.may_relay = false;
        self.send(now, routes, call);
    }

    /// Returns the call that this response ends, if any. The answer is never `Redirect` or `Retry`.
    pub fn handle(
        &mut self,
        now: Duration,
        routes: &mut Routes,
        from: &Addr,
        response: Response,
    ) -> Option<(T, Answer)> {
        self.notice_pause(now);
        self.contacts.hear(now, from);
        if let Answer::Redirect(route) = &response.answer {
            routes.learn(route.clone());
        }
        let mut call = self.open.remove(response.id)?;
        let has_room = !matches!(response.answer, Answer::Retry(Unavailable::Overloaded | Unavailable::SearchesFull));
        let is_telling = match response.answer {
            // A leader that gave way held the request until it did. That is a failover, and no sign of overload.
            Answer::Redirect(_) => call.search.leader() != Some(from),
            // Other refusals come after the node has held the request on purpose.
            Answer::Retry(_) => !has_room,
            _ => true,
        };
        if let Some(sent) = call.sent_to(from).filter(|&sent| is_telling && sent >= self.woke) {
            self.contacts.note_lag(now, from, now.saturating_sub(sent));
        }
        call.first_overdue.take_if(|attempt| attempt.node == *from);
        let lane = call.lane(from);
        let mut ended = None;
        match response.answer {
            Answer::Redirect(_) => self.redirected(now, routes, from, call),
            Answer::Retry(reason) => self.refused(now, routes, from, reason, call),
            answer => {
                if matches!(call.search.target, Target::Group(_)) {
                    self.contacts.note_served(now, from);
                }
                ended = Some((call.tag, answer));
            }
        }
        // Only now: this call may be queued itself, and would lose its place if its turn came while it was out.
        if has_room && !self.throttles.is_empty() {
            self.ease(now, routes, &(from.clone(), lane), Throttle::answered);
        }
        ended
    }

    /// The connection to `node` broke, so calls that wait on it move on at once.
    pub fn unreachable(&mut self, now: Duration, routes: &Routes, node: &Addr) {
        if !self.contacts.note_silent(node) {
            return;
        }
        let stranded: Vec<u64> = self.open.items().filter(|call| call.is_asking(node)).map(|call| call.id).collect();
        for id in stranded {
            let mut call = self.open.remove(id).expect("it was just seen");
            call.search.move_on_from(node);
            self.send(now, routes, call);
        }
    }

    /// Brings a call's deadline forward to `now`.
    pub fn give_up(&mut self, now: Duration, id: u64) {
        if let Some(mut call) = self.open.remove(id) {
            call.deadline = now;
            self.park(now, call);
        }
    }

    /// Sends again what is due. Returns the calls that are past their deadline, each with the last reason given.
    pub fn tick(&mut self, now: Duration, routes: &Routes) -> Vec<(T, Option<Unavailable>)> {
        self.notice_pause(now);
        let mut expired = Vec::new();
        while let Some(call) = self.open.pop_due(now) {
            if call.deadline <= now {
                expired.push((call.tag, call.reason));
            } else {
                self.wake(now, routes, call);
            }
        }
        while let Some((queue, throttle)) = self.throttles.iter_mut().find(|(_, throttle)| throttle.next_probe <= now) {
            throttle.next_probe = now + backoff(OVERLOAD_BACKOFF, throttle.pauses, &mut self.rng);
            let queue = queue.clone();
            self.ease(now, routes, &queue, Throttle::probe);
        }
        expired
    }

    pub fn next_tick(&self) -> Option<Duration> {
        let probes = self.throttles.values().map(|throttle| throttle.next_probe);
        probes.chain(self.open.next_due()).min()
    }

    /// The requests to send.
    pub fn drain(&mut self) -> impl Iterator<Item = (Addr, Request)> {
        self.outgoing.drain(..)
    }

    /// The longest that an answer has lately taken.
    pub fn feared_lag(&self, now: Duration) -> Duration {
        self.contacts.feared_lag(now)
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn notice_pause(&mut self, now: Duration) {
        if self.open.next_due().is_some_and(|due| now.saturating_sub(due) > HICCUP) {
            self.woke = now;
        }
    }

    fn new_call(&mut self, op: Op, target: Target, deadline: Duration, tag: T) -> Box<Call<T>> {
        self.last_id += 1;
        Box::new(Call {
            id: self.last_id,
            search: Search::new(target, op.key(), self.rng.random()),
            op,
            tag,
            may_relay: true,
            deadline,
            timer: deadline,
            attempt: None,
            first_overdue: None,
            has_passed_leader: false,
            pauses: 0,
            timeouts: 0,
            reason: None,
            searches_full: None,
        })
    }

    fn redirected(&mut self, now: Duration, routes: &Routes, from: &Addr, mut call: Box<Call<T>>) {
        let has_moved = call.search.follow(routes);
        let is_cut_off = call.search.leader().is_some_and(|leader| self.contacts.note_named(now, leader));
        let is_relayed = call.attempt.as_ref().is_some_and(|attempt| attempt.relay);
        let is_back = !is_cut_off && std::mem::take(&mut call.has_passed_leader);
        if has_moved || is_back {
            self.send(now, routes, call);
        } else if is_cut_off && call.may_relay && !is_relayed {
            self.send_to(now, from.clone(), true, call);
        } else if call.is_asking(from) {
            call.search.move_on_from(from);
            self.pause(now, BACKOFF, call);
        } else {
            self.park(call.timer, call);
        }
    }

    fn refused(&mut self, now: Duration, routes: &Routes, from: &Addr, reason: Unavailable, mut call: Box<Call<T>>) {
        call.reason = Some(reason);
        call.searches_full = (reason == Unavailable::SearchesFull).then(|| from.clone());
        if !call.is_asking(from) {
            self.park(call.timer, call);
        } else if call.search.follow(routes) {
            self.send(now, routes, call);
        } else if matches!(reason, Unavailable::Overloaded | Unavailable::SearchesFull) {
            let throttle = self.throttles.entry((from.clone(), call.lane(from))).or_default();
            if throttle.refused() {
                throttle.next_probe = now + backoff(OVERLOAD_BACKOFF, throttle.pauses, &mut self.rng);
                throttle.pauses = throttle.pauses.saturating_add(1);
            }
            self.send_to(now, from.clone(), false, call);
        } else {
            if matches!(reason, Unavailable::NoOwner | Unavailable::TooFewNodes) {
                call.search.move_on_from(from);
            }
            let is_lasting = matches!(reason, Unavailable::ArchiveBehind | Unavailable::Crowded | Unavailable::TooFast);
            self.pause(now, if is_lasting { OVERLOAD_BACKOFF } else { BACKOFF }, call);
        }
    }

    /// Lets more calls through a node's lane, if it is throttled. Those that now belong elsewhere all leave.
    fn ease(&mut self, now: Duration, routes: &Routes, queue: &(Addr, Lane), by: fn(&mut Throttle)) {
        let Some(throttle) = self.throttles.get_mut(queue) else { return };
        if throttle.is_empty() {
            self.throttles.remove(queue);
            return;
        }
        by(throttle);
        while let Some(id) = self.throttles.get_mut(queue).and_then(Throttle::next) {
            // A late answer may have ended it, or sent it on.
            if self.open.get(id).is_some_and(|call| call.attempt.is_none()) {
                let call = self.open.remove(id).expect("it was just seen");
                self.send(now, routes, call);
            }
        }
    }

    /// The call's timer has fired.
    fn wake(&mut self, now: Duration, routes: &Routes, mut call: Box<Call<T>>) {
        let Some(attempt) = &call.attempt else { return self.send(now, routes, call) };
        match attempt.judge(now, call.timeouts, &self.contacts) {
            Verdict::Silent => {
                self.contacts.note_silent(&attempt.node);
                call.search.move_on_from(&attempt.node);
            }
            Verdict::WaitUntil(due) => {
                let has_moved = call.search.follow(routes) && call.search.leader() != Some(&attempt.node);
                let is_back = call.search.leader().is_some_and(|leader| !self.contacts.is_silent(leader));
                if !(has_moved || is_back && call.has_passed_leader) {
                    // Looks again soon, in case another call learns something.
                    return self.park(due.min(now + SILENCE), call);
                }
            }
            Verdict::Lost if attempt.is_held => call.search.move_on_from(&attempt.node),
            Verdict::Lost => {}
        }
        if call.timeouts == 0 {
            call.first_overdue = call.attempt.take();
        }
        call.timeouts = call.timeouts.saturating_add(1);
        self.send(now, routes, call);
    }

    /// Asks the best node that is not silent. The silent ones passed over get a copy now and then, as a probe.
    fn send(&mut self, now: Duration, routes: &Routes, mut call: Box<Call<T>>) {
        call.search.follow(routes);
        let search = &call.search;
        let is_for_group = call.may_relay && matches!(search.target, Target::Group(_));
        if let Some(node) = search.first_choice().filter(|node| !self.contacts.is_silent(node)) {
            call.has_passed_leader = false;
            return self.send_to(now, node.clone(), false, call);
        }

        let others = search.other_choices(routes, &self.seeds, &self.contacts);
        let last_resort = search.first_choice().or(search.leader());
        let choices = || others.iter().copied().chain(last_resort);
        let Some(node) = choices().find(|node| !self.contacts.is_silent(node)).or(choices().next()) else {
            return self.pause(now, BACKOFF, call);
        };
        for passed in last_resort.into_iter().chain(choices().take_while(|choice| *choice != node)) {
            let has_it = call.first_overdue.as_ref().is_some_and(|attempt| attempt.node == *passed);
            if passed != node && !has_it && self.contacts.take_probe(now, passed) {
                self.outgoing.push((passed.clone(), Request { id: call.id, relay: is_for_group, op: call.op.clone() }));
            }
        }
        let is_cut_off = search.leader().is_some_and(|leader| self.contacts.needs_relay(now, leader));
        call.has_passed_leader |= call.timeouts == 0 && search.first_choice().is_some();
        self.send_to(now, node.clone(), is_for_group || call.may_relay && is_cut_off, call);
    }

    fn send_to(&mut self, now: Duration, node: Addr, relay: bool, mut call: Box<Call<T>>) {
        let lane = call.lane(&node);
        let queue = (node, lane);
        if self.throttles.get_mut(&queue).is_some_and(|throttle| !throttle.admit(call.id)) {
            call.attempt = None;
            return self.park(call.deadline, call);
        }
        let (node, _) = queue;
        // With two attempts there, an answer would not say how long either took.
        call.first_overdue.take_if(|attempt| attempt.node == node);
        self.outgoing.push((node.clone(), Request { id: call.id, relay, op: call.op.clone() }));
        let is_held = relay && call.search.target == Target::Owner;
        call.attempt = Some(Attempt { node, sent: now, relay, is_held, behind: self.open.len() as u32 });
        self.park(now + SILENCE, call);
    }

    fn pause(&mut self, now: Duration, range: [Duration; 2], mut call: Box<Call<T>>) {
        let span = backoff(range, call.pauses, &mut self.rng);
        (call.attempt, call.pauses) = (None, call.pauses.saturating_add(1));
        self.park(now + span, call);
    }

    fn park(&mut self, until: Duration, mut call: Box<Call<T>>) {
        call.timer = until.min(call.deadline);
        self.open.insert(call.id, call.timer, call);
    }
}

fn backoff([first, longest]: [Duration; 2], pauses: u8, rng: &mut SmallRng) -> Duration {
    (first * (1 << pauses.min(8))).min(longest) * rng.random_range(50..=100) / 100
}
