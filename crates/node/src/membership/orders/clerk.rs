//! A leader's part in orders: it logs them, and answers their callers. Every shard's leader logs each revocation that its node knows.
//! The first shard's also logs the other tokens, and the orders about nodes and the policy.
//!
//! **Invariant:** one command is on its way at a time, and it has one change of a node or the policy at most. So each order is judged
//! by a node that has heeded every earlier one. Every verdict waits for its command, even a refusal, so a deposed leader gives none.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use ledger::{Command, Key, Shard, Timestamp};
use wire::{Answer, ClusterId, Denial, Format, Intent, Op, PeerOp, StandingOrder, Subject, Token, Unavailable};

use super::{
    Drains,
    judging::{Verdict, judge},
    least_version,
};
use crate::{
    Tokens,
    cluster::gossip::Hints,
    context::{PendingRequest, RPC_TIMEOUT},
    env::Env,
    group::Group,
    time::Clock,
};

/// The most tokens that one command takes from the node's own list. The largest takes about 2 KiB.
const MAX_TOKENS_PER_COMMAND: usize = 64;

/// Standing orders' texts, by their subjects.
type Texts = BTreeMap<Bytes, Bytes>;

#[derive(Default)]
pub(crate) struct Clerk {
    unjudged: VecDeque<PendingRequest>,
    /// The requests that wait for the last command. One that asks for a token to be logged has no verdict.
    judged: Vec<(PendingRequest, Option<Verdict>)>,
    /// The revision that the shard's orders have once the last command is applied.
    revision: u64,
    /// How many of the node's changes of tokens it has looked at.
    token_changes: usize,
    /// The time by which tokens had lapsed in that list.
    lapsed: Option<Timestamp>,
}

impl Clerk {
    pub fn take(&mut self, request: PendingRequest) {
        self.unjudged.push_back(request);
    }

    pub fn len(&self) -> usize {
        self.unjudged.len() + self.judged.len()
    }

    /// Gives up every request, though its command may yet be committed.
    pub fn take_requests(&mut self) -> impl Iterator<Item = PendingRequest> {
        self.judged.drain(..).map(|(request, _)| request).chain(self.unjudged.drain(..))
    }

    fn awaits_command(&self, shard: &Shard) -> bool {
        shard.orders().revision() < self.revision
    }

    /// Answers the callers of the last command if it has been applied, and gives up those that have waited too long behind it.
    /// The node must have heeded the shard.
    pub fn answer(&mut self, shard: &Shard, drains: &mut Drains, hints: &Hints, env: &mut Env) {
        const AGAIN: Answer = Answer::Retry(Unavailable::NoOwner);
        while let Some(late) = self.unjudged.pop_front_if(|it| it.arrival() + RPC_TIMEOUT <= env.now) {
            env.output.answer(late.caller, AGAIN);
        }
        if self.awaits_command(shard) {
            return;
        }
        for (request, verdict) in self.judged.drain(..) {
            let answer = match verdict {
                None => logged(&request, shard),
                Some(Verdict::Unchanged(answer)) => answer,
                // The node has published a later record meanwhile, which the order must be judged by.
                Some(Verdict::Assigned(record) | Verdict::Settled(record))
                    if hints.node_records().get(&record.addr) != Some(&record) =>
                {
                    AGAIN
                }
                Some(Verdict::Settings(settings)) if hints.settings() != settings => AGAIN,
                Some(Verdict::Assigned(record)) if record.intent == Intent::Drain => {
                    drains.0.push((record.addr, request.caller));
                    continue;
                }
                Some(Verdict::Assigned(_) | Verdict::Settings(_)) => Answer::Done,
                Some(Verdict::Settled(_)) => Answer::NodeRecords(hints.node_records().values().cloned().collect()),
            };
            env.output.answer(request.caller, answer);
        }
    }

    /// A command that has expired tokens lapse, if a new one waits and lacks room. It comes before the next ordinary one.
    pub fn make_room(&mut self, shard: &Shard, tokens: &Tokens, clock: &Clock, env: &Env) -> Option<Command> {
        let token = new_token(self.unjudged.front()?)?;
        if self.awaits_command(shard) || env.format < Format::V7 || !tokens.lacks_room_for(token, env) {
            return None;
        }
        let until = tokens.next_lapse(clock.date(env.now)?, env).filter(|_| shard.serves(Key(0)))?;
        let orders = shard.orders().since(0).flat_map(|text| StandingOrder::from_text(text));
        let lapsing = orders.filter(|order| matches!(order, StandingOrder::Token(it) if it.lapses_by(until)));
        let mut texts = BTreeMap::from_iter(lapsing.map(|order| (order.subject().bytes(), None)));
        texts.insert(Subject::Lapsed.bytes(), Some(StandingOrder::Lapsed(until).text()));
        self.revision = shard.orders().revision() + 1;
        Some(Command::Supersede(texts))
    }

    /// The next command, if there is anything to log or to answer.
    pub fn next_command(&mut self, group: &Group, tokens: &Tokens, hints: &Hints, env: &mut Env) -> Option<Command> {
        let shard = &group.shard;
        if std::mem::replace(&mut self.lapsed, tokens.lapsed()) != tokens.lapsed() {
            self.token_changes = 0;
        }
        let is_idle = self.unjudged.is_empty() && self.token_changes == tokens.changes().len();
        if is_idle || shard.served().is_none() || self.awaits_command(shard) {
            return None;
        }
        assert!(self.judged.is_empty(), "an order was judged before the one ahead of it had been answered");
        let mut texts = Texts::new();
        if shard.serves(Key(0)) {
            catch_up(&mut texts, shard, hints, env);
        }
        let mut unseen = tokens.changes().skip(self.token_changes);
        while texts.len() < MAX_TOKENS_PER_COMMAND
            && let Some(token) = unseen.next()
        {
            self.token_changes += 1;
            file_token(&mut texts, token, shard);
        }
        while let Some(request) = self.unjudged.pop_front() {
            if self.judge_next(request, &mut texts, group, tokens, hints, env) {
                break;
            }
            // Room is made only for the first request of a command.
            if self.unjudged.front().and_then(new_token).is_some_and(|token| tokens.lacks_room_for(token, env)) {
                env.wake_by(env.now);
                break;
            }
        }
        if texts.is_empty() && self.judged.is_empty() {
            return None;
        }
        self.revision = shard.orders().revision() + 1;
        Some(Command::Order(texts))
    }

    /// Returns whether the request changes a node or the policy.
    fn judge_next(
        &mut self,
        request: PendingRequest,
        texts: &mut Texts,
        group: &Group,
        tokens: &Tokens,
        hints: &Hints,
        env: &mut Env,
    ) -> bool {
        let verdict = match &request.op {
            _ if tokens.is_revoked(request.token) => Verdict::Unchanged(Answer::Denied(Denial::Revoked)),
            Op::Peer(PeerOp::LogToken { token, .. }) => {
                if let Some(refusal) = tokens.refusal(token, env) {
                    env.output.answer(request.caller, refusal);
                } else if file_token(texts, token, &group.shard) {
                    self.judged.push((request, None));
                } else {
                    let answer = logged(&request, &group.shard);
                    env.output.answer(request.caller, answer);
                }
                return false;
            }
            _ => judge(&request, least_version(group), hints, env),
        };
        let cluster = env.cluster_config().cluster;
        let order = match &verdict {
            Verdict::Unchanged(_) => None,
            Verdict::Settings(settings) => Some(StandingOrder::Settings(cluster, *settings)),
            Verdict::Assigned(record) | Verdict::Settled(record) => Some(StandingOrder::Node(cluster, record.clone())),
        };
        self.judged.push((request, Some(verdict)));
        order.inspect(|order| file(texts, order)).is_some()
    }
}

fn new_token(request: &PendingRequest) -> Option<&Token> {
    if let Op::Peer(PeerOp::LogToken { token, .. }) = &request.op {
        Some(&**token).filter(|it| !it.revoked)
    } else {
        None
    }
}

/// Whether the shard's log has taken over this cluster's orders about nodes and the policy.
pub(crate) fn has_taken_over(shard: &Shard, cluster: ClusterId) -> bool {
    shard.orders().get(&Subject::Settings(cluster).bytes()).is_some()
}

/// Adds what a founder, a restore or format 5 has ordered outside the log. It goes with the first order, token or upgrade.
fn catch_up(texts: &mut Texts, shard: &Shard, hints: &Hints, env: &Env) {
    let cluster = env.cluster_config().cluster;
    let settings = StandingOrder::Settings(cluster, hints.settings());
    if !has(shard, &settings) {
        file(texts, &settings);
    }
    if !has_taken_over(shard, cluster) {
        hints.node_records().values().for_each(|record| file(texts, &StandingOrder::Node(cluster, record.clone())));
    }
}

/// Adds the token if the shard should have it and does not. Returns whether it did.
fn file_token(texts: &mut Texts, token: &Arc<Token>, shard: &Shard) -> bool {
    let is_first = shard.serves(Key(0));
    let order = StandingOrder::Token(if is_first { token.clone() } else { token.bare().into() });
    let is_wanted = match token.revoked {
        true => shard.orders().get(&order.subject().bytes()).is_none(),
        false => is_first && !has(shard, &order),
    };
    if is_wanted {
        file(texts, &order);
    }
    is_wanted
}

fn file(texts: &mut Texts, order: &StandingOrder) {
    texts.insert(order.subject().bytes(), order.text());
}

fn has(shard: &Shard, order: &StandingOrder) -> bool {
    shard.orders().get(&order.subject().bytes()) == Some(&order.text())
}

/// The answer to a request for a token that the shard has logged. A seal may have taken its key away since.
fn logged(request: &PendingRequest, shard: &Shard) -> Answer {
    let served = shard.served().filter(|served| request.op.key().is_some_and(|key| served.contains(key)));
    served.map_or(Answer::Retry(Unavailable::NoOwner), Answer::Logged)
}
