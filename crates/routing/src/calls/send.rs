//! Where a call's next attempt goes, and whether a throttle lets it.

use std::time::Duration;

use wire::{Addr, Relay};

use super::{
    Call, Calls,
    call::Attempt,
    suspicion::Path,
    timeouts::{BACKOFF, SILENCE},
};
use crate::{Routes, Target, target::Contacts};

impl<T> Calls<T> {
    pub(super) fn send(&mut self, now: Duration, routes: &Routes, mut call: Box<Call<T>>) {
        call.follow(routes);
        if self.hold(now, routes, &mut call) {
            return self.park(call.deadline, call);
        }
        if let Some(gateway) = self.gateway(now, routes, &call) {
            return self.send_to(now, gateway, Relay::Gateway, call);
        }
        let Some((node, relay)) = self.destination(routes, &call) else { return self.pause(now, BACKOFF, call) };
        if let Some((&which, suspicion)) = call.route_id().and_then(|which| self.suspicions.get_key_value(&which)) {
            let is_stranded = (suspicion.path == Path::Broken || suspicion.spares(&node, now))
                && call.is_for(&node)
                && relay == Relay::No;
            // A call that goes straight to the leader is its own inquiry.
            if is_stranded || !call.is_for(&node) {
                self.inquire(now, routes, which);
            }
            if is_stranded {
                return self.wait_for(now, node, Relay::No, call);
            }
        }
        match self.carrier(&node, &call) {
            Some(carrier) => self.send_through(now, carrier, node, call),
            None => self.send_to(now, node, relay, call),
        }
    }

    /// Gives up the present attempt, and makes another.
    pub(super) fn resend(&mut self, now: Duration, routes: &Routes, mut call: Box<Call<T>>) {
        call.timeouts = call.timeouts.saturating_add(1);
        self.send(now, routes, call);
    }

    /// The node to ask now, and whether it is to relay the call.
    pub(super) fn destination(&self, routes: &Routes, call: &Call<T>) -> Option<(Addr, Relay)> {
        let turn = usize::from(call.turn);
        let (node, is_detour) = match (&call.target, call.leader()) {
            (Target::Node(node), _) => (node, false),
            (Target::Group(members), _) => {
                let first = self.first_asked(members)?;
                (members.iter().cycle().skip_while(|&member| member != first).nth(turn)?, call.may_relay)
            }
            (Target::Owner, None) => {
                let contacts = Contacts { routes, seeds: &self.seeds, health: &self.health };
                (contacts.informant(call.route.as_ref(), call.id as u16 as usize, turn)?, false)
            }
            (Target::Owner, Some(leader)) => match call.route_id().and_then(|which| self.suspicions.get(&which)) {
                Some(suspicion) if call.may_relay && suspicion.next_hop() != leader => (suspicion.next_hop(), true),
                suspicion if call.may_hedge() => {
                    let replica = self.likeliest_replica(call)?;
                    (replica, replica != leader || suspicion.is_some())
                }
                _ => (leader, false),
            },
        };
        Some((node.clone(), if is_detour { Relay::Detour } else { Relay::No }))
    }

    pub(super) fn send_to(&mut self, now: Duration, node: Addr, relay: Relay, mut call: Box<Call<T>>) {
        self.follow_with_queue(now, &node, &mut call);
        if !self.admit(now, &node, &call) {
            call.attempt = None;
            return self.park(call.deadline, call);
        }
        self.inquire_beside(&node, &call);
        // A leader that is suspected for a hiccup must not be sent a frame for each new call.
        let is_first = call.attempts == 0 && call.may_gather() && matches!(call.target, Target::Owner);
        if is_first && relay == Relay::No && !self.is_throttled(&node, &call) {
            self.frames.push(now, &node, call.request(relay), false);
        } else {
            self.outgoing.push((node.clone(), call.request(relay)));
        }
        self.wait_for(now, node, relay, call);
    }

    pub(super) fn wait_for(&mut self, now: Duration, node: Addr, relay: Relay, mut call: Box<Call<T>>) {
        call.attempt = Some(Attempt { node, sent: now, relay });
        call.attempts = call.attempts.saturating_add(1);
        let first_look = if call.may_hedge() { self.hedging_delay(now).min(SILENCE) } else { SILENCE };
        self.park(now + first_look, call);
    }
}
