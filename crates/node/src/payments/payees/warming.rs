//! Copies a leader's popular payees to a node to which it has just given a first replica. Only speed depends on this.
//!
//! Otherwise that node would have to ask each of a thousand owners before its payments stopped waiting for checks.
//! It asks for one page after another, while its shard is being copied. If a letter is lost, it does without the rest.

use ledger::{AccountId, Currency};
use wire::{Addr, Envelope, Letter, Payload, PeerMessage};

use super::Payees;
use crate::env::Env;

/// A letter holds about so many payees at most, which is 20 KB.
const MAX_PAYEES: usize = 1024;

impl Payees {
    pub fn copy_cache_of(&mut self, node: &Addr, env: &mut Env) {
        self.ask_for_page(node, 0, env);
    }

    pub fn share_cache(&self, asker: &Addr, first: u32, env: &mut Env) {
        let (payees, next) = self.cache.reused_from(first as usize, MAX_PAYEES);
        send(asker, Letter::Payees { first, next: next.map(|next| next as u32), payees: payees.into() }, env);
    }

    pub fn hear_cache(
        &mut self,
        from: &Addr,
        (first, next): (u32, Option<u32>),
        payees: Vec<(AccountId, Currency)>,
        env: &mut Env,
    ) {
        if self.awaited_page.take_if(|(node, place)| node == from && *place == first).is_some() {
            self.learn(payees);
            next.into_iter().for_each(|next| self.ask_for_page(from, next, env));
        }
    }

    fn ask_for_page(&mut self, node: &Addr, first: u32, env: &mut Env) {
        self.awaited_page = Some((node.clone(), first));
        send(node, Letter::WhichPayees(first), env);
    }
}

/// The two nodes have a link already, so no other need forward these.
fn send(to: &Addr, letter: Letter, env: &mut Env) {
    let envelope = Envelope::new(env.config.addr.clone(), to.clone(), Payload::Letter(letter));
    env.output.send(to, PeerMessage::Forward(envelope));
}
