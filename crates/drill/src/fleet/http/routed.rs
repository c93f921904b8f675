//! Carries out what a routed client's [`Guide`](super::guide::Guide) decides.

use std::time::Duration;

use rand::Rng;

use super::{
    HttpClients, Purpose, TIMEOUT, UnderWay,
    exchange::Exchange,
    guide::{Doubt, MAX_GREETINGS, PATIENCE, Step, WITNESSES},
    responses::Directions,
};

impl HttpClients {
    /// The place, among its client's idle connections, of one to the call's leader.
    pub(super) fn idle_at_leader(&self, now: Duration, id: usize) -> Option<usize> {
        let (call, pool) = (&self.calls[id], &self.pools[self.calls[id].client]);
        let guide = pool.guide.as_ref()?;
        let leader = guide.leader(&call.ask).filter(|it| !call.asked.contains(it) && !guide.is_resting(now, *it))?;
        self.idle_at(call.client, leader)
    }

    /// The same for the latest to any node that suits the call, and has not failed.
    pub(super) fn idle_at_sound_node(&self, now: Duration, id: usize) -> Option<usize> {
        let pool = &self.pools[self.calls[id].client];
        let guide = pool.guide.as_ref()?;
        pool.idle
            .iter()
            .rposition(|&(key, _)| self.suits(key, id) && !guide.is_resting(now, self.sockets[key].purpose.node))
    }

    fn idle_at(&self, client: usize, node: usize) -> Option<usize> {
        self.pools[client].idle.iter().rposition(|&(key, _)| self.sockets[key].purpose.node == node)
    }

    pub(super) fn follow(&mut self, now: Duration, client: usize, node: usize, said: Directions) {
        let Some(guide) = &mut self.pools[client].guide else { return };
        let Some(leader) = guide.hear(now, node, said, &mut self.rng) else { return };
        if self.pools[client].open.iter().all(|&key| self.sockets[key].purpose.node != leader) {
            self.greet(now, client, leader);
        }
    }

    fn greet(&mut self, now: Duration, client: usize, node: usize) {
        let (idle, pool) = (self.idle_at(client, node), &mut self.pools[client]);
        let Some(guide) = pool.guide.as_mut().filter(|guide| !guide.contacts[node].is_greeted) else { return };
        let purpose = Purpose { client, node, request: None, is_spare: false };
        let Some(key) = idle.and_then(|place| pool.idle.remove(place)).map(|(key, _)| key).or_else(|| {
            self.sockets.connect(client, &self.nodes[node], purpose).ok().inspect(|&key| pool.open.push(key))
        }) else {
            return guide.rest(now, node);
        };
        guide.contacts[node].is_greeted = true;
        let doubt = Doubt::new(now);
        self.sockets[key].purpose.request = Some(UnderWay { kind: None, exchange: Exchange::Greeting, doubt });
        match self.sockets.send(key, |bytes| self.writer.greeting(&self.nodes[node], bytes)) {
            Ok(()) => self.timeouts.set(key, Some(now + 2 * TIMEOUT)),
            Err(_) => self.close(now, key),
        }
    }

    /// The request on this connection has waited long enough for its next step.
    pub(super) fn doubt(&mut self, now: Duration, key: usize) {
        let Purpose { client, node, request: Some(request), .. } = &mut self.sockets[key].purpose else { return };
        let (client, node) = (*client, *node);
        let Some(guide) = &mut self.pools[client].guide else { return };
        let (step, next) = guide.review(now, node, &mut request.doubt);
        self.doubts.set(key, Some(next));
        match step {
            Step::Wait => {}
            Step::GreetWitnesses => self.greet_witnesses(now, client, node),
            Step::GiveUp => {
                guide.rest(now, node);
                let there = self.pools[client].open.iter().copied().filter(|&it| self.sockets[it].purpose.node == node);
                Vec::from_iter(there).into_iter().for_each(|key| self.abandon(now, key));
                self.serve_queues(now, client);
            }
        }
    }

    /// Its call goes elsewhere, and its answer will be taken as a slow greeting's. So a node that was only late costs no handshake.
    fn abandon(&mut self, now: Duration, key: usize) {
        let Purpose { client, node, request, .. } = &mut self.sockets[key].purpose;
        let (client, node) = (*client, *node);
        match request.as_ref().map(|request| &request.exchange) {
            None | Some(Exchange::Greeting) => {}
            Some(Exchange::Batch { .. }) => self.close(now, key),
            Some(&Exchange::Single(id)) => {
                let greeting =
                    UnderWay { kind: None, exchange: Exchange::Greeting, doubt: Doubt::new(now - 2 * PATIENCE) };
                request.replace(greeting).into_iter().for_each(|ended| self.end_request(key, client, node, &ended));
                self.retry(now, id, None);
            }
        }
    }

    fn greet_witnesses(&mut self, now: Duration, client: usize, quiet: usize) {
        let (first, Some(guide)) = (self.rng.random_range(0..self.nodes.len()), &self.pools[client].guide) else {
            return;
        };
        let all = (first..self.nodes.len()).chain(0..first);
        let mut others = Vec::from_iter(all.filter(|&node| node != quiet && !guide.contacts[node].is_greeted));
        others.sort_by_key(|&node| guide.is_resting(now, node));
        // It dials only if it has no idle connection elsewhere, and no greeting is on its way.
        let is_warm = |node: &usize| self.idle_at(client, *node).is_some();
        if guide.greetings() > 0 || others.iter().any(is_warm) {
            others.retain(is_warm);
        }
        others.truncate(WITNESSES.min(MAX_GREETINGS.saturating_sub(guide.greetings())));
        others.into_iter().for_each(|node| self.greet(now, client, node));
    }
}
