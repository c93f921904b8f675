//! What a caller does when a shard's leader goes quiet, hangs up, or denies that it leads.
//!
//! **Invariant:** calls leave a leader only on evidence, never because a timer ran out. Silence only starts an *inquiry*:
//! one small question for the whole shard, which another node holds until it can say one of two things.
//!
//! - There is a later route. Every call for the shard then follows it at once.
//! - It has just heard from the leader, which is running so far behind. If that does not explain the silence, the fault
//!   is in the path, and the calls go by way of that node until the leader is reached directly again.
//!
//! So a slow leader is sent no copies, and a call is relayed only by a node that has just shown that it reaches both ends.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use types::Key;
use wire::{Addr, Answer, DataOp, Denial, Op, Request, Response, Route, RouteVersion, TokenId, Unavailable};

use super::{
    Call, Calls,
    call::{Attempt, RouteId},
    throttled::is_paced,
    timeouts::SILENCE,
};
use crate::{
    Routes,
    target::{Contacts, voters},
};

/// After this many rounds an outage is no mere election, and they come half as often.
const QUICK_ROUNDS: usize = 8;

/// A node that owes an answer is not asked again for this long. It is most likely slow, and a crowd's repeated questions
/// would keep it so.
const REPEAT_AFTER: Duration = Duration::from_secs(1);

/// Rounds whose informants refuse connections are this far apart for each suspected shard: 1,000 dials a second in all.
const REDIAL_PER_SHARD: Duration = Duration::from_millis(2);

/// A node that has said that a shard is lost is not asked about it again for this long. Ten thousand callers then
/// leave it most of its time. The shard's other nodes are asked as before, and this one tells of its return unasked.
const WITNESS_REST: Duration = Duration::from_secs(9);

/// A suspicion that no call has needed for this long is dropped.
const FORGET_AFTER: Duration = Duration::from_secs(30);

/// No failover or handoff leaves a route in suspicion for so long.
pub(super) const DISBELIEVE_AFTER: Duration = Duration::from_secs(2);
/// The questions about such a route grow rarer, until they are this far apart.
const MAX_DISBELIEF_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct Suspicion {
    /// Of every inquiry, so that a late answer counts too.
    id: u64,
    pub key: Key,
    pub route: Arc<Route>,
    pub began: Duration,
    pub path: Path,
    /// Since when some call has had no word from the end of that path.
    quiet_since: Option<Duration>,
    /// When each node was last asked. The call that started the suspicion counts as a question to the leader.
    asked: BTreeMap<Addr, Duration>,
    /// The nodes that have said that the shard is lost, and when each may be asked again.
    witnesses: BTreeMap<Addr, Duration>,
    /// Whether the last node that answered had not heard from the leader either, and expected an election.
    is_seconded: bool,
    /// Until then a node's word on the leader's queue explains its silence, which is then no failure.
    pub excused_until: Duration,
    /// Whether the leader has yet to answer an inquiry that went with a retry.
    has_asked_leader: bool,
    rounds: usize,
    last_round: Duration,
    pub next_round: Duration,
    /// When an informant is next asked for its own route, which may be no later than this one.
    next_comparison: Duration,
}

/// How calls reach the leader meanwhile.
#[derive(Clone, PartialEq)]
pub(super) enum Path {
    Direct,
    /// The connection broke. Calls wait unsent, and only inquiries dial again.
    Broken,
    Via(Addr),
}

impl Suspicion {
    pub fn leader(&self) -> &Addr {
        &self.route.leader().expect("only a route with a leader is suspected").addr
    }

    /// The connection to `node` has broken, so it owes no answer. If it is not the leader's, the whole cluster may be down, and
    /// the next round is later the more shards are `suspected`.
    pub fn forget_question(&mut self, node: &Addr, suspected: usize) {
        if self.asked.remove(node).is_some() && node != self.leader() {
            self.next_round =
                self.next_round.max(self.last_round + (REDIAL_PER_SHARD * suspected as u32).min(REPEAT_AFTER));
        }
    }

    /// Whether `node` is to hear nothing about this shard just now. Once there is a witness, no outsider need be asked.
    pub fn spares(&self, node: &Addr, now: Duration) -> bool {
        let is_resting = |until: &Duration| now < *until;
        let is_outsider = || !voters(Some(&self.route)).any(|voter| voter == node);
        self.witnesses.get(node).is_some_and(is_resting) || self.witnesses.values().any(is_resting) && is_outsider()
    }

    /// Lets `node` rest, unless a majority of the voters would then be resting. They could elect a leader unseen.
    fn note_witness(&mut self, node: &Addr, now: Duration) {
        let resting = voters(Some(&self.route)).filter(|voter| *voter == node || self.spares(voter, now));
        if resting.count() <= self.route.roster.voters.len() / 2 {
            self.witnesses.insert(node.clone(), now + WITNESS_REST);
        }
    }

    fn question(&self) -> Request {
        Request::new(self.id, false, Op::Data(DataOp::WhoLeads { key: self.key, known: self.route.version() }))
    }

    pub fn next_hop(&self) -> &Addr {
        if let Path::Via(node) = &self.path { node } else { self.leader() }
    }

    /// A call has had no word since `since` from the next hop, which last spoke at `heard`.
    pub fn note_quiet(&mut self, since: Duration, heard: Duration) {
        self.quiet_since =
            Some(self.quiet_since.filter(|&earlier| heard <= earlier).map_or(since, |it| it.min(since)).max(heard));
    }
}

impl<T> Calls<T> {
    /// Suspects the call's leader, if it has one, and asks about it unless that has just been done.
    pub(super) fn suspect(&mut self, now: Duration, routes: &Routes, call: &Call<T>) -> Option<&mut Suspicion> {
        let (which, key, route) = (call.route_id()?, call.key?, call.route.as_ref()?);
        if !self.suspicions.contains_key(&which) {
            self.single_out_asking(call.leader()?);
        }
        self.suspicions.entry(which).or_insert_with(|| {
            self.last_id += 1;
            let (id, route) = (self.last_id, route.clone());
            // With no followers, only the leader can be asked.
            let leader = call.leader().filter(|_| route.roster.voters.len() > 1);
            let asked = leader.map(|leader| (leader.clone(), now)).into_iter().collect();
            Suspicion {
                id,
                key,
                route,
                began: now,
                path: Path::Direct,
                quiet_since: None,
                asked,
                witnesses: BTreeMap::new(),
                is_seconded: false,
                excused_until: now,
                has_asked_leader: false,
                rounds: 0,
                last_round: now,
                next_round: now,
                next_comparison: now + DISBELIEVE_AFTER,
            }
        });
        self.inquire(now, routes, which);
        self.suspicions.get_mut(&which)
    }

    /// A caller that happened to ask the leader first was not redirected. With no route it could not inquire, and would
    /// send copies of its calls to a slow leader. So it asks the node that has just served it.
    pub(super) fn fetch_route(&mut self, now: Duration, routes: &Routes, node: &Addr, call: &Call<T>) {
        let Some(key) = call.key.filter(|&key| call.route.is_none() && routes.get(key).is_none()) else { return };
        if now >= self.next_route_fetch {
            self.next_route_fetch = now + SILENCE;
            self.route_fetch = Some((node.clone(), self.route_question(key)));
        }
    }

    pub(super) fn route_question(&mut self, key: Key) -> Request {
        self.question(DataOp::WhoLeads { key, known: RouteVersion::NONE })
    }

    /// A request for which no call waits.
    pub(super) fn question(&mut self, op: DataOp) -> Request {
        self.last_id += 1;
        Request::new(self.last_id, false, Op::Data(op))
    }

    /// A call whose time was too short for a whole [`SILENCE`] reports what it has seen of one as it ends. Otherwise a caller
    /// with only such calls would never leave a silent node.
    pub(super) fn note_expiry(&mut self, now: Duration, routes: &Routes, call: &Call<T>) {
        let Some(Attempt { node, sent, .. }) = call.attempt.as_ref().filter(|_| self.refresh.is_some()) else { return };
        let heard = self.health.of(node).heard;
        if heard > *sent || call.deadline > *sent + SILENCE || self.patience(now) > SILENCE {
            return;
        }
        if call.is_with_gateway() {
            self.leave_gateway(now, routes, node);
        } else if let Some(suspicion) = self.suspect(now, routes, call).filter(|it| it.next_hop() == node) {
            suspicion.note_quiet(*sent, heard);
        }
    }

    /// Asks the next informant, if a round is due and that node owes no answer. While calls avoid the leader, it is
    /// asked too, unless it is congested.
    pub(super) fn inquire(&mut self, now: Duration, routes: &Routes, which: RouteId) {
        let patience = self.patience(now);
        let Some(suspicion) = self.suspicions.get_mut(&which).filter(|suspicion| suspicion.next_round <= now) else {
            return;
        };
        let contacts = Contacts { routes, seeds: &self.seeds, health: &self.health };
        let owes_answer = |node: &Addr| {
            suspicion
                .asked
                .get(node)
                .is_some_and(|&asked| self.health.of(node).heard < asked && now < asked + REPEAT_AFTER)
        };
        let informant_at = |turn| contacts.informant(Some(&suspicion.route), suspicion.id as u16 as usize, turn);
        // During an election no round is spent on passing over the silent leader, which has two turns in a row at most.
        let is_idle =
            |&turn: &usize| informant_at(turn).is_some_and(|node| node == suspicion.leader() && owes_answer(node));
        let turn = suspicion.rounds
            + (suspicion.rounds..).take(2).take_while(|turn| suspicion.is_seconded && is_idle(turn)).count();
        let informant = informant_at(turn).filter(|node| !owes_answer(node) && !suspicion.spares(node, now));
        suspicion.asked.extend(informant.map(|node| (node.clone(), now)));
        let leader =
            Some(suspicion.leader()).filter(|&leader| suspicion.path != Path::Direct && Some(leader) != informant);
        let leader = leader.filter(|&leader| !is_paced(&self.throttles, leader) && !suspicion.spares(leader, now));
        self.outgoing.extend(informant.into_iter().chain(leader).map(|node| (node.clone(), suspicion.question())));
        (suspicion.rounds, suspicion.last_round) = (turn + 1, now);
        suspicion.next_round = now + patience.max(if suspicion.rounds < QUICK_ROUNDS { SILENCE } else { 2 * SILENCE });
        // A witness is asked about all of its lost shards in one frame.
        if let Some(witness) = informant.filter(|node| suspicion.witnesses.remove(*node).is_some()).cloned() {
            for suspicion in self.suspicions.values_mut() {
                if suspicion.witnesses.remove(&witness).is_some() {
                    suspicion.asked.insert(witness.clone(), now);
                    self.outgoing.push((witness.clone(), suspicion.question()));
                }
            }
        }
    }

    /// A leader that has lost its majority refuses each retry as it would during an election, and only an inquiry makes it say that
    /// the shard is lost. So one shares the frame of a client's retry.
    pub(super) fn inquire_beside(&mut self, node: &Addr, call: &Call<T>) {
        if self.refresh.is_some()
            && call.reason == Some(Unavailable::NoOwner)
            && call.is_for(node)
            && let Some(suspicion) = call.route_id().and_then(|which| self.suspicions.get_mut(&which))
            && suspicion.route.roster.voters.len() > 1
            && !std::mem::replace(&mut suspicion.has_asked_leader, true)
        {
            self.outgoing.push((node.clone(), suspicion.question()));
        }
    }

    /// Takes a response that is for no open call, and so may be for an inquiry.
    pub(super) fn hear_testimony(&mut self, now: Duration, routes: &Routes, from: &Addr, id: u64, answer: &Answer) {
        let inquiry =
            self.suspicions.iter_mut().find(|(_, suspicion)| suspicion.id == id).map(|(&which, suspicion)| {
                suspicion.is_seconded = *answer == Answer::Retry(Unavailable::NoOwner);
                suspicion.has_asked_leader &= from != suspicion.leader();
                (which, suspicion.last_round)
            });
        if let Some((which, sent)) = inquiry {
            self.health.note_answer(from, sent, None);
            match (answer, self.suspicions.get_mut(&which)) {
                (Answer::Retry(Unavailable::Unreachable), Some(suspicion)) => suspicion.note_witness(from, now),
                // It has told of the shard's return, and may be the only node with no backlog.
                (Answer::StillLeads { .. }, Some(suspicion)) => _ = suspicion.witnesses.remove(from),
                _ => {}
            }
            if self.refresh.is_some()
                && let Some(suspicion) =
                    self.suspicions.get_mut(&which).filter(|it| it.is_seconded && it.next_comparison <= now)
            {
                suspicion.next_comparison = now + (now - suspicion.began).min(MAX_DISBELIEF_INTERVAL);
                let key = suspicion.key;
                let question = self.route_question(key);
                self.outgoing.push((from.clone(), question));
            }
        }
        // No node will testify to a caller that it turns away, so the calls that wait unsent must go and hear that.
        if let (Some((which, _)), &Answer::Denied(denial)) = (inquiry, answer) {
            let suspicion = &self.suspicions[&which];
            if from == suspicion.leader() {
                self.change_path(now, routes, which, Path::Direct);
            } else if suspicion.path == Path::Broken && matches!(denial, Denial::Revoked | Denial::Expired) {
                self.change_path(now, routes, which, Path::Via(from.clone()));
            }
        }
        let &Answer::StillLeads { queueing_ms, jitter_ms } = answer else { return };
        let [queueing, jitter] = [queueing_ms, jitter_ms].map(|ms| Duration::from_millis(ms.into()));
        // A node that has been stopped reports all that time as its queue, which it then works off in moments.
        let pause = queueing.min(Response::MAX_PAUSE);
        self.health.note_lag(now, pause);
        let Some((which, _)) = inquiry else { return };
        self.note_leader(now, routes, self.suspicions[&which].key);
        if 2 * queueing < SILENCE {
            self.return_early_inquiry(now, &self.suspicions[&which].leader().clone());
        }
        let Some(suspicion) = self.suspicions.get_mut(&which) else { return };
        suspicion.excused_until = now + pause;
        let (leader, is_broken) = (suspicion.leader().clone(), suspicion.path == Path::Broken);
        let quiet_since = suspicion.quiet_since.filter(|&since| self.health.of(suspicion.next_hop()).heard <= since);
        let is_unexplained = quiet_since.is_some_and(|since| now >= since + SILENCE + 2 * queueing.max(jitter));
        if 2 * queueing >= SILENCE {
            // The leader's own request for a pause is stuck behind its queue.
            self.pace(now, &leader, TokenId::NONE, pause.as_millis() as u16);
            self.spill.note_wait(now, &leader, queueing, self.gathering.rate(), &mut self.rng);
        } else if is_unexplained {
            self.end_pacing(&leader, now);
        }
        if *from == leader {
            self.change_path(now, routes, which, Path::Direct);
        } else if is_broken || is_unexplained {
            self.change_path(now, routes, which, Path::Via(from.clone()));
        }
    }

    /// The leader itself has answered a call.
    pub(super) fn end_suspicion(&mut self, now: Duration, routes: &Routes, which: RouteId) {
        self.change_path(now, routes, which, Path::Direct);
        if self.suspicions.remove(&which).is_some() && self.frames.has_many_nodes() {
            self.first_attempts.note_false_alarm(now);
        }
    }

    /// Calls that were on the old path take the new one, unless they are with a relay that may well be working.
    pub(super) fn change_path(&mut self, now: Duration, routes: &Routes, which: RouteId, path: Path) {
        let Some(suspicion) = self.suspicions.get_mut(&which).filter(|suspicion| suspicion.path != path) else {
            return;
        };
        let old_hop = suspicion.next_hop().clone();
        let (old, new) = (std::mem::replace(&mut suspicion.path, path.clone()), path);
        suspicion.quiet_since = None;
        if matches!((&old, &new), (Path::Via(_), Path::Via(_) | Path::Direct)) {
            // Calls that wait for the old relay's next frame would not learn of the new path until then.
            self.end_pacing(&old_hop, now);
        }
        if !matches!((old, &new), (Path::Via(_), Path::Direct)) {
            let can_move = |call: &Call<T>| call.may_relay || new == Path::Direct;
            for id in self.find_asking(&old_hop, |call| call.route_id() == Some(which) && can_move(call)) {
                let call = self.take(id);
                self.resend(now, routes, call);
            }
        }
    }

    /// Ends each suspicion that a later route has settled, and sends its calls to their new leaders.
    pub(super) fn review_suspicions(&mut self, now: Duration, routes: &Routes) {
        let is_settled = |suspicion: &Suspicion| {
            routes.get(suspicion.key).is_some_and(|it| it.version() > suspicion.route.version())
        };
        self.suspicions.retain(|_, suspicion| now < suspicion.next_round + FORGET_AFTER);
        for (which, suspicion) in Vec::from_iter(self.suspicions.extract_if(.., |_, suspicion| is_settled(suspicion))) {
            let route = routes.get(suspicion.key).expect("a settled suspicion has a route");
            if route.marker == suspicion.route.marker && route.leader != suspicion.route.leader {
                self.end_pacing(suspicion.leader(), now);
            }
            self.next_early_inquiry = now;
            for id in self.find(|call| call.route_id() == Some(which)) {
                let mut call = self.take(id);
                match call.follow(routes) {
                    true => self.send(now, routes, call),
                    // The connection is still broken, and no answer can come on it.
                    false if suspicion.path == Path::Broken && call.is_asking(suspicion.leader()) => {
                        self.hung_up(now, routes, suspicion.leader(), call)
                    }
                    // The silence still stands, so the new route is asked about at once.
                    false => self.park(if call.attempt.is_some() { now } else { call.timer }, call),
                }
            }
        }
    }
}
