//! Gives a group its [scribes](crate::consensus::scribes), dismisses them when one is of no more use, and releases their posts.
//!
//! **Invariant:** a post is released only once no later leader can be bound to it.
//!
//! Scribes change all together: they are dismissed, and three are then hired, who may be two of the same. A dismissal ends their
//! standing in at once, so it is proposed only if it can be committed without that.

use std::time::Duration;

use placement::{Peers as _, scribes};
use wire::{Addr, Intent, PeerMessage, PostId, SCRIBES, Scribe, ToScribe};

use super::timeouts::{DISMISSAL_TIMEOUT, HIRING_PAUSE, HIRING_TIMEOUT};
use crate::{context::Placing, env::Env, group::Group};

#[derive(Default)]
pub(crate) struct Hiring {
    /// The nodes that have been asked, each with its post once it has answered.
    asked: Vec<(Addr, Option<PostId>)>,
    /// When the present attempt fails, or else when the next may begin.
    deadline: Duration,
    /// The nodes that have failed it since it last ran out of others.
    shunned: Vec<Addr>,
    /// Posts that may be of no more use.
    idle: Vec<Scribe>,
    /// An entry that was proposed after the last dismissal was committed. Whoever holds it knows that.
    proof: Option<u64>,
}

impl Hiring {
    pub fn hired(&mut self, node: &Addr, post: Option<PostId>, env: &Env) {
        let Some((_, known)) = self.asked.iter_mut().find(|(asked, _)| asked == node) else { return };
        *known = post;
        if post.is_none() {
            self.shunned.push(node.clone());
            self.give_up(env);
        }
    }

    pub fn hear_inquiry(&mut self, scribe: Scribe) {
        if !self.idle.contains(&scribe) {
            self.idle.push(scribe);
        }
    }

    fn give_up(&mut self, env: &Env) {
        let hired = self.asked.drain(..).filter_map(|(addr, post)| Some(Scribe { addr, post: post? }));
        self.idle.extend(hired);
        self.deadline = env.now;
    }

    pub fn tick(&mut self, group: &mut Group, cx: &mut Placing) {
        if !group.consensus.can_change_scribes() {
            return;
        }
        if group.consensus.scribes().is_empty() {
            self.hire(group, cx);
        } else if let Some(reason) = why_dismiss(group, cx) {
            cx.net.decided(group.id, format!("dismiss the scribes: {reason}"));
            let scribes = group.consensus.scribes().into_owned();
            let is_silent = |it: &&Scribe| group.consensus.silence_of_scribe(it.post, cx.net.env) >= DISMISSAL_TIMEOUT;
            self.shunned = scribes.iter().filter(is_silent).map(|it| it.addr.clone()).collect();
            self.idle.extend(scribes);
            self.proof = None;
            return group.consensus.propose_scribes(&[]);
        }
        self.release(group, cx.net.env);
    }

    fn hire(&mut self, group: &mut Group, cx: &mut Placing) {
        let env = &mut *cx.net.env;
        let hired = self.asked.iter().map(|(addr, post)| Some(Scribe { addr: addr.clone(), post: (*post)? }));
        let hired = Option::<Vec<_>>::from_iter(hired).filter(|hired| hired.len() == SCRIBES);
        if let Some(scribes) = hired.filter(|_| is_whole(group, env)) {
            let names = Vec::from_iter(self.asked.drain(..).map(|(addr, _)| name_of(&addr, cx)));
            cx.net.decided(group.id, format!("enlist scribes on {}", names.join(", ")));
            return group.consensus.propose_scribes(&scribes);
        }
        if env.now < self.deadline {
            return;
        }
        self.shunned.extend(self.asked.iter().filter(|(_, post)| post.is_none()).map(|(addr, _)| addr.clone()));
        self.give_up(env);
        let Some(marker) = group.shard.marker().filter(|_| is_whole(group, env) && group.shard.loading().is_none())
        else {
            return;
        };
        let Some(nodes) = scribes::choose(group.consensus.roster(), &self.shunned, &cx.view().0) else {
            self.shunned.clear();
            self.deadline = cx.net.env.now + HIRING_PAUSE;
            return;
        };
        let (from, anchor, env) = (group.consensus.id(), marker.prefix.first(), &mut *cx.net.env);
        let hire = ToScribe::Hire { from, group: group.id, anchor, epoch: marker.epoch };
        nodes.iter().for_each(|node| env.output.send(node, PeerMessage::ToScribe(hire.clone().into())));
        (self.asked, self.deadline) = (nodes.into_iter().map(|node| (node, None)).collect(), env.now + HIRING_TIMEOUT);
    }

    fn release(&mut self, group: &mut Group, env: &mut Env) {
        let consensus = &mut group.consensus;
        let bound = consensus.scribes();
        self.idle.retain(|idle| !bound.contains(idle) && self.asked.iter().all(|(node, _)| *node != idle.addr));
        if !self.idle.is_empty()
            && consensus.are_scribes_settled()
            && *self.proof.get_or_insert_with(|| consensus.propose(&[])) <= group.applied.index
        {
            for Scribe { addr, post } in self.idle.drain(..) {
                env.output.send(&addr, PeerMessage::ToScribe(ToScribe::Release(post).into()));
            }
        }
    }
}

fn name_of(node: &Addr, cx: &Placing) -> String {
    cx.net.hints.node_records().get(node).map_or_else(|| node.to_string(), |record| record.name.to_string())
}

/// Whether an entry would be committed by all of its voters.
fn has_every_voter(group: &Group, env: &Env) -> bool {
    let (consensus, voters) = (&group.consensus, &group.consensus.roster().voters);
    let is_there = |id| consensus.matched(id) > 0 && !consensus.is_cut_off(id) && !consensus.misses(id, env);
    voters.iter().all(|it| group.is_responsive(it, env) && is_there(it.replica))
}

/// Whether it is a group of three that is at rest.
fn is_whole(group: &Group, env: &Env) -> bool {
    let roster = group.consensus.roster();
    [roster.voters.len(), env.replicas().into()] == [SCRIBES; 2]
        && !roster.is_changing()
        && group.consensus.crew().is_none()
        && has_every_voter(group, env)
}

fn why_dismiss(group: &Group, cx: &mut Placing) -> Option<String> {
    let (consensus, env) = (&group.consensus, &*cx.net.env);
    let scribes = consensus.scribes();
    if !has_every_voter(group, env) && consensus.crew().is_none() && !consensus.leads_alone() {
        return None;
    }
    let is_leaving = |it: &&Scribe| cx.net.hints.intent(&it.addr) != Intent::Serve;
    let silence = |it: &&Scribe| consensus.silence_of_scribe(it.post, env);
    // A single scribe is given the time to restart.
    let is_pressing =
        !has_every_voter(group, env) || scribes.iter().filter(|it| silence(it) >= DISMISSAL_TIMEOUT).count() > 1;
    let patience =
        DISMISSAL_TIMEOUT.max(if is_pressing { Duration::ZERO } else { env.config.limits.replace_after / 2 });
    let is_gone = |it: &&Scribe| silence(it) >= patience;
    // They could not stand in for that voter, and each mark would only wait for them.
    let is_slow = |node: &Addr| cx.peers.report(node).is_some_and(|it| it.condition.is_slow());
    let is_slow_with_a_voter = |it: &&Scribe| {
        let zone = cx.net.hints.node_records().get(&it.addr).map(|record| &record.domain);
        let is_beside = |voter| zone.is_some_and(|zone| zone.shares_zone(cx.net.hints.domain_of(voter)));
        is_slow(&it.addr) && consensus.roster().voters.iter().any(|voter| is_slow(&voter.addr) && is_beside(voter))
    };
    if let Some(scribe) = scribes.iter().find(is_slow_with_a_voter) {
        Some(format!("{} is slow, and so is the voter in its zone", name_of(&scribe.addr, cx)))
    } else if let Some(scribe) = scribes.iter().find(is_leaving) {
        Some(format!("{} is leaving", name_of(&scribe.addr, cx)))
    } else if let Some(scribe) = scribes.iter().find(is_gone) {
        Some(format!("{} does not answer, or has given up its post", name_of(&scribe.addr, cx)))
    } else if usize::from(env.replicas()) != SCRIBES {
        Some(format!("the policy asks for {} replicas", env.replicas()))
    } else {
        let is_misplaced = is_whole(group, env) && !scribes::are_apart(&scribes, consensus.roster(), &cx.view().0);
        is_misplaced.then(|| "they are no longer in three zones, on machines without a replica".into())
    }
}
