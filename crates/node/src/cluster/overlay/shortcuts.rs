//! Sends the questions that a payment waits for straight to their node. Across the overlay each would take about log n hops each way.
//!
//! **Invariant:** no payment waits for a connection to open. A question takes a *shortcut* only if that node has lately answered over it.
//! Otherwise it crosses the overlay, and the node is sent a probe, which opens the connection for the next one.
//!
//! Each question then costs two packets of its own. So their rate is bounded, and so is that of new connections.

#![expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]

use std::time::Duration;

use rustc_hash::FxHashMap;
use wire::{Addr, Envelope, Payload, PeerMessage};

use crate::{
    cluster::timeouts::{KNOCK_INTERVAL, KNOCK_TIMEOUT, SHORTCUT_INTERVAL, SHORTCUT_LIFE, SHORTCUT_TIMEOUT},
    env::Env,
};

/// So many packets may take shortcuts at once. A batch of payouts asks every leader.
const BURST: u32 = 256;

#[derive(Default)]
pub(super) struct Shortcuts {
    nodes: FxHashMap<Addr, Shortcut>,
    /// When the rate of packets will have been kept to, as in the generic cell rate algorithm.
    paid_until: Duration,
    next_knock: Duration,
    /// About how many questions it has had in the last [`SHORTCUT_LIFE`].
    questions: f32,
    /// Whether those are enough to keep a connection to each leader open.
    is_worth_it: bool,
}

#[derive(Clone, Copy)]
enum Shortcut {
    /// Since the node was last heard over it.
    Open(Duration),
    /// Since the first question that it has not answered.
    Owing(Duration),
    /// Since its probe.
    Knocked(Duration),
}

impl Shortcuts {
    /// Whether this question is to go straight to its node.
    pub fn take(&mut self, to: &Addr, env: &mut Env) -> bool {
        let now = env.now;
        self.questions += 1.0;
        if !env.output.has_messages_for(to) {
            // One that is turned away counts too. While many must cross the overlay, shortcuts for the rest would shorten no tail.
            self.paid_until = (self.paid_until.max(now) + SHORTCUT_INTERVAL).min(now + SHORTCUT_INTERVAL * 2 * BURST);
            if self.paid_until > now + SHORTCUT_INTERVAL * BURST {
                return false;
            }
        }
        let owed_since = match self.nodes.get(to) {
            Some(&Shortcut::Open(_)) => now,
            Some(&Shortcut::Owing(since)) if now < since + SHORTCUT_TIMEOUT => since,
            Some(Shortcut::Owing(_) | Shortcut::Knocked(_)) => return false,
            None => {
                self.knock(to, env);
                return false;
            }
        };
        self.nodes.insert(to.clone(), Shortcut::Owing(owed_since));
        true
    }

    fn knock(&mut self, to: &Addr, env: &mut Env) {
        if self.is_worth_it && env.now >= self.next_knock {
            self.next_knock = env.now + KNOCK_INTERVAL;
            self.nodes.insert(to.clone(), Shortcut::Knocked(env.now));
            let probe = Envelope::new(env.config.addr.clone(), env.config.addr.clone(), Payload::Probe);
            env.output.send(to, PeerMessage::Forward(probe));
        }
    }

    /// An answer or a probe has come straight from this node.
    pub fn hear_answer(&mut self, from: &Addr, now: Duration) {
        self.nodes.get_mut(from).into_iter().for_each(|it| *it = Shortcut::Open(now));
    }

    /// Its question shows that a connection is open, but not that it hears this node.
    pub fn hear_question(&mut self, from: &Addr, now: Duration) {
        if let Shortcut::Open(heard) = self.nodes.entry(from.clone()).or_insert(Shortcut::Open(now)) {
            *heard = now;
        }
    }

    pub fn close(&mut self, node: &Addr, now: Duration) {
        self.nodes.get_mut(node).into_iter().for_each(|it| *it = Shortcut::Knocked(now));
    }

    /// `elapsed` is the time since the last review.
    pub fn review(&mut self, shards: usize, elapsed: Duration, now: Duration) {
        self.questions *= (1.0 - elapsed.div_duration_f32(SHORTCUT_LIFE)).max(0.0);
        self.is_worth_it = self.questions >= shards as f32;
        self.nodes.retain(|_, it| match *it {
            Shortcut::Open(heard) => now < heard + SHORTCUT_LIFE,
            Shortcut::Owing(since) | Shortcut::Knocked(since) => now < since + KNOCK_TIMEOUT,
        });
    }
}
