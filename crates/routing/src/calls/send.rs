//! Where a call's next attempt goes, and whether a throttle lets it.

use std::time::Duration;

use wire::Addr;

use super::{Call, Calls, retry::BACKOFF};
use crate::{
    Routes, Target,
    attempt::{Attempt, SILENCE},
};

impl<T> Calls<T> {
    /// Asks the best node that is not silent. The silent ones passed over get a copy now and then, as a probe.
    pub(super) fn send(&mut self, now: Duration, routes: &Routes, mut call: Box<Call<T>>) {
        call.search.follow(routes);
        let search = &call.search;
        let is_for_group = call.may_relay && matches!(search.target, Target::Group(_));
        if let Some(node) = search.first_choice().filter(|node| !self.health.is_silent(node)) {
            call.has_passed_leader = false;
            return self.send_to(now, node.clone(), false, call);
        }

        let others = search.other_choices(routes, &self.seeds, &self.health);
        let last_resort = search.first_choice().or(search.leader());
        let choices = || others.iter().copied().chain(last_resort);
        let Some(node) = choices().find(|node| !self.health.is_silent(node)).or(choices().next()) else {
            return self.pause(now, BACKOFF, call);
        };
        let has_other_way = call.may_relay && search.leader().is_some();
        for passed in last_resort.into_iter().chain(choices().take_while(|choice| *choice != node)) {
            let has_it = call.first_overdue.as_ref().is_some_and(|attempt| attempt.node == *passed);
            let is_spared = has_other_way && self.health.is_spared(now, passed);
            if passed != node && !has_it && !is_spared && self.health.take_probe(now, passed) {
                self.outgoing.push((passed.clone(), call.request(is_for_group)));
            }
        }
        let is_cut_off = search.leader().is_some_and(|leader| self.health.needs_relay(now, leader));
        call.has_passed_leader |= call.timeouts == 0 && search.first_choice().is_some();
        self.send_to(now, node.clone(), is_for_group || call.may_relay && is_cut_off, call);
    }

    pub(super) fn send_to(&mut self, now: Duration, node: Addr, relay: bool, mut call: Box<Call<T>>) {
        call.leader_probe = None;
        if !self.admit(&node, &call) {
            call.attempt = None;
            return self.park(call.deadline, call);
        }
        // With two attempts there, an answer would not say how long either took.
        call.first_overdue.take_if(|attempt| attempt.node == node);
        self.outgoing.push((node.clone(), call.request(relay)));
        let is_held = relay && call.search.target == Target::Owner;
        call.attempt = Some(Attempt { node, sent: now, relay, is_held, behind: self.open.len() as u32 });
        self.park(now + SILENCE, call);
    }
}
