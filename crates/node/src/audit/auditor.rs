//! Runs audits. An audit is a consistent global snapshot of the shards' sums, in the manner of Lai and Yang: each shard
//! takes a numbered *cut*, and the number rides on every packet.
//!
//! **Invariant:** a shard takes cut n before it applies anything that was caused after another shard took cut n. The
//! number spreads like a Lamport clock. A node's number is at least that of each of its shards and of each packet that
//! it has received; every packet carries it; and a leader proposes a `Cut` with that number ahead of anything else. So
//! nothing pauses, and deliveries, acknowledgements and parcels need no rules of their own.
//!
//! An audit goes in rounds, and each asks the owner of every key. The first asks for cut 0, which nobody has. That
//! brings this node's number up to every shard's, so the next cut is a new one, and it finds a shard that cannot be
//! reached before any other has been put to work. Rounds follow until one's cuts cover every key. The
//! audit then asks the payees' shards for the cursors that tell which of the unacknowledged receipts are in flight. A shard
//! with too many to list is shown those cursors, and answers with a sum.
//!
//! Among hundreds of shards, some range may be sealed at every moment. So an audit that has lost two cuts asks for a
//! [lull](super::lull). That round ends when every key is served, and no seal follows it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ledger::{GroupId, Prefix, Stream, Sums, Tally};
use routing::{Routes, Target};
use wire::{Answer, Claim, PeerOp, TokenId, Unavailable};

use super::coverage::{gaps, shards_in};
use crate::{
    context::{Network, PENDING_TIMEOUT, RpcTag},
    env::output::Caller,
    flow::shares::Shares,
};

/// An audit gives up after this many rounds. A round fails only if it meets a sealed range, the end of a merge, a
/// replica restored from a snapshot.
const MAX_ROUNDS: u32 = 8;
/// The round that asks for a lull, in a large cluster.
const LULL_ROUND: u32 = 4;
/// The most callers with one token that may wait for the next audit.
const MAX_CALLERS: usize = 1024;

/// Runs one audit at a time, and a second beside one that is slow. All the callers that are waiting when one starts share its result.
#[derive(Default)]
pub(crate) struct Auditor {
    running: [Option<Audit>; 2],
    /// Callers that arrived after the running audits began. Their results may be too old for them, so they get the next.
    next: Vec<((Caller, bool), Claim)>,
    shares: Shares,
}

struct Audit {
    began: Duration,
    /// Each with whether it can read an answer in full.
    callers: Vec<(Caller, bool)>,
    rounds: u32,
    round: Round,
}

#[derive(Default)]
struct Round {
    /// Which of the running audits it belongs to.
    slot: usize,
    number: u64,
    asks_for_lull: bool,
    open_calls: usize,
    has_failed: bool,
    /// The prefixes that the shards that answered are serving now.
    heard: Vec<Prefix>,
    /// A cut that has too many receipts to list comes with their streams.
    cuts: BTreeMap<GroupId, (Arc<Sums>, Option<Vec<Stream>>)>,
    /// Made once the cuts cover every key.
    tally: Option<Tally>,
    has_asked_for_backlogs: bool,
}

impl Auditor {
    pub fn request(&mut self, caller: Caller, is_full: bool, token: TokenId, net: &mut Network) {
        let Some(claim) = self.shares.claim(token, self.next.len(), MAX_CALLERS) else {
            return net.env.output.answer(caller, Answer::Retry(Unavailable::Crowded));
        };
        self.next.push(((caller, is_full), claim));
        self.start_next(net);
    }

    /// `cut` is the highest that this node has heard of.
    pub fn answered(&mut self, slot: usize, answer: Answer, cut: &mut u64, net: &mut Network) {
        let audit = self.running[slot].as_mut().expect("an audit's call was answered while no audit was running");
        audit.round.record(answer);
        if let Some(result) = audit.advance(cut, net) {
            for (caller, is_full) in audit.callers.drain(..) {
                let answer = match &result {
                    Answer::Audited(totals) if is_full => {
                        Answer::AuditedInFull(totals.iter().map(|it| (*it, it.customers)).collect())
                    }
                    result => result.clone(),
                };
                net.env.output.answer(caller, answer);
            }
            self.running[slot] = None;
        }
        self.start_next(net);
    }

    fn start_next(&mut self, net: &mut Network) {
        if !self.next.is_empty()
            && self.running.iter().flatten().all(|audit| net.env.now >= audit.began + PENDING_TIMEOUT)
            && let Some(slot) = self.running.iter().position(Option::is_none)
        {
            let callers = self.next.drain(..).map(|(caller, _claim)| caller).collect();
            let audit = Audit { began: net.env.now, callers, rounds: 1, round: Round { slot, ..Round::default() } };
            self.running[slot].insert(audit).round.ask(Prefix::ROOT, net);
        }
    }
}

impl Audit {
    /// Once every call of the round is answered, either returns the audit's result or makes more calls.
    fn advance(&mut self, cut: &mut u64, net: &mut Network) -> Option<Answer> {
        let round = &mut self.round;
        if round.open_calls > 0 {
            return None;
        }
        let uncounted = if let Some(tally) = &round.tally {
            if let Some(totals) = tally.totals() {
                return Some(Answer::Audited(totals));
            }
            if tally.questions().next().is_some() {
                tally.questions().map(|(owner, _)| owner.prefix).collect()
            } else if std::mem::replace(&mut round.has_asked_for_backlogs, true) {
                tally.backlogs().map(|(owner, _)| owner.prefix).collect()
            } else {
                for (owner, cursors) in tally.backlogs() {
                    let question = PeerOp::InFlight { key: owner.prefix.first(), number: round.number, cursors };
                    net.call(question, Target::Owner, RpcTag::Audit(round.slot));
                    round.open_calls += 1;
                }
                return None;
            }
        } else {
            let uncut = gaps(Prefix::ROOT, &Vec::from_iter(round.cuts.values().map(|(sums, _)| sums.marker.prefix)));
            let unheard = gaps(Prefix::ROOT, &round.heard);
            if uncut.is_empty() {
                round.ask_for_cursors(net);
                return self.advance(cut, net);
            } else if !unheard.is_empty() && round.has_failed {
                return Some(unaudited(unheard, net.hints.routes()));
            } else if !unheard.is_empty() {
                unheard.into_iter().for_each(|gap| round.ask(gap, net));
                return None;
            }
            uncut
        };
        if self.rounds == MAX_ROUNDS {
            return Some(unaudited(uncounted, net.hints.routes()));
        }
        self.rounds += 1;
        *round = if self.rounds == LULL_ROUND && net.overlay.is_large() {
            Round { slot: round.slot, asks_for_lull: true, ..Round::default() }
        } else {
            *cut = ledger::next_audited_cut(*cut);
            Round { slot: round.slot, number: *cut, ..Round::default() }
        };
        round.ask(Prefix::ROOT, net);
        None
    }
}

impl Round {
    fn ask(&mut self, prefix: Prefix, net: &mut Network) {
        for shard in shards_in(prefix, net.hints.routes()) {
            let (key, number) = (shard.first(), self.number);
            let question = if self.asks_for_lull { PeerOp::Lull(key) } else { PeerOp::Cut { key, number } };
            net.call(question, Target::Owner, RpcTag::Audit(self.slot));
            self.open_calls += 1;
        }
    }

    fn ask_for_cursors(&mut self, net: &mut Network) {
        let cuts = std::mem::take(&mut self.cuts);
        let backlogs = cuts.values().filter_map(|(sums, streams)| Some((sums.marker, streams.clone()?))).collect();
        let tally = Tally::new(cuts.values().map(|(sums, _)| &**sums), backlogs);
        for (owner, streams) in tally.questions() {
            let question = PeerOp::Cursors { key: owner.prefix.first(), number: self.number, streams };
            net.call(question, Target::Owner, RpcTag::Audit(self.slot));
            self.open_calls += 1;
        }
        self.tally = Some(tally);
    }

    fn record(&mut self, answer: Answer) {
        self.open_calls -= 1;
        match (answer, &mut self.tally) {
            (Answer::Cut { serves, sums }, _) => {
                self.heard.push(serves);
                self.cuts.extend(sums.map(|sums| (sums.marker.group, (sums, None))));
            }
            (Answer::Backlog { serves, sums, streams }, _) => {
                self.heard.push(serves);
                self.cuts.insert(sums.marker.group, (sums, Some(streams)));
            }
            (Answer::FullCut(cut), _) => {
                let sums = Sums { reserved: cut.reserved, ..Arc::unwrap_or_clone(cut.sums) };
                self.heard.push(cut.serves);
                self.cuts.insert(sums.marker.group, (sums.into(), cut.streams));
            }
            (Answer::InFlight(Some(sums)), Some(tally)) => tally.add_backlog(sums.0, &sums.1),
            // After a merge the key's new owner answers with its own marker, so the old owner's receipts stay unresolved.
            (Answer::Cursors(Some((owner, cursors))), Some(tally)) => tally.judge(owner, &cursors),
            _ => self.has_failed = true,
        }
    }
}

fn unaudited(gaps: Vec<Prefix>, routes: &Routes) -> Answer {
    Answer::Unaudited(gaps.into_iter().flat_map(|gap| shards_in(gap, routes)).collect())
}

#[cfg(test)]
mod tests {
    use wire::{Envelope, Packet, Payload, PeerMessage, Response};

    use super::*;
    use crate::{Config, Effect, Event, Now, Recovery, testing};

    /// Other packets spread the number so fast that the simulator's seeds do not notice when a forwarder drops it.
    #[test]
    fn a_forwarded_message_leaves_with_the_cut_that_it_came_with() {
        let config = Config { seeds: vec!["n1".into()], ..testing::config("n2") };
        let mut node = testing::start(config, Recovery::default()).unwrap();
        testing::join(&mut node, "n1");
        node.turn(Now::default());

        let envelope = Envelope::new("n1".into(), "n3".into(), Payload::Response(Response::new(1, Answer::Done)));
        let packet = Packet { cut: 7, ..testing::packet(vec![PeerMessage::Forward(envelope)]) };
        let now = Now { elapsed: node.next_turn(), ..Now::default() };
        node.handle(now, Event::Packet("n1".into(), packet));
        let onward = node.turn(now).find_map(|effect| match effect {
            Effect::Send(to, packet) if to.as_str() == "n3" => Some(packet),
            _ => None,
        });
        assert_eq!(onward.map(|packet| packet.cut), Some(7));
    }
}
