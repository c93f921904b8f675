//! Looks for cuts between the nodes of one shard. A leader misses a voter that it does not reach, but nobody misses the link between two
//! followers, or from a follower to a scribe, until the leader has gone.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use client::{Client, Error, Unknown};
use wire::{Addr, Unavailable};

use crate::{
    Finding, Severity, Shard, Status, Survey,
    survey::ask_each,
    wording::{finding, list, nodes, shards},
};

/// A node gives another a second to answer, and needs some time to say that it has not.
pub(crate) const REACH_TIMEOUT: Duration = Duration::from_millis(1_500);

type Link = [Addr; 2];

/// Gives the links that are cut, and the number of which nothing was learned. Each node makes `max_calls` at most.
pub(crate) async fn probe(
    survey: &Survey,
    shards: &[Shard],
    client: &Client,
    max_calls: usize,
) -> (BTreeSet<Link>, usize) {
    let (mut unproven, mut proven) = (BTreeSet::new(), BTreeSet::new());
    for standing in shards.iter().map(|shard| &shard.standing) {
        let is_voter = |node: &&Addr| standing.sound.iter().any(|it| it.node == **node);
        for link in standing.links() {
            let is_leaders = standing.leader.as_ref().is_some_and(|it| link.contains(&it)) && link.iter().all(is_voter);
            if is_leaders { &mut proven } else { &mut unproven }.insert(link);
        }
    }
    let (mut calls, mut untried) = (BTreeMap::<Addr, Vec<Addr>>::new(), 0);
    for &[one, other] in unproven.difference(&proven) {
        let burden = |node: &Addr| (survey.out_of_reach.contains(node), calls.get(node).map_or(0, Vec::len));
        let [caller, called] = if burden(one) <= burden(other) { [one, other] } else { [other, one] };
        match calls.entry(caller.clone()).or_default() {
            // Neither can be asked from here, which is a finding of its own.
            _ if survey.out_of_reach.contains(caller) => {}
            own if own.len() < max_calls => own.push(called.clone()),
            _ => untried += 1,
        }
    }
    // It takes two failures in a row, so that no single stall of a machine passes for a cut.
    let failed = failures(client, calls, &mut untried).await;
    let failed = failures(client, failed, &mut untried).await;
    let links =
        failed.iter().flat_map(|(caller, called)| called.iter().map(move |it| [caller.min(it), caller.max(it)]));
    (links.map(|link| link.map(Addr::clone)).collect(), untried)
}

async fn failures(client: &Client, calls: BTreeMap<Addr, Vec<Addr>>, untried: &mut usize) -> BTreeMap<Addr, Vec<Addr>> {
    let call = |client: Client, (caller, called): (Addr, Vec<Addr>)| async move {
        client.with_timeout(REACH_TIMEOUT).reach(&caller, &called).await
    };
    let mut failed = BTreeMap::<Addr, Vec<Addr>>::new();
    for ((caller, called), answers) in ask_each(client, calls.into_iter().collect(), call).await {
        for (called, answer) in called.into_iter().zip(answers) {
            match is_reached(&answer) {
                Some(true) => {}
                Some(false) => failed.entry(caller.clone()).or_default().push(called),
                None => *untried += 1,
            }
        }
    }
    failed
}

/// None if the calling node does not say. One that has no record of the other says to try again.
pub(crate) fn is_reached(answer: &Result<bool, Error>) -> Option<bool> {
    match answer {
        Ok(is_reached) => Some(*is_reached),
        Err(Error::Unknown(Unknown::Unavailable(Unavailable::NoOwner))) => Some(false),
        Err(_) => None,
    }
}

impl Survey {
    pub(crate) fn is_cut(&self, one: &Addr, other: &Addr) -> bool {
        !self.cut_links.is_empty() && self.cut_links.contains(&[one.min(other).clone(), one.max(other).clone()])
    }
}

pub(crate) fn cut(status: &Status, survey: &Survey) -> Option<Finding> {
    let names = |link: &Link| nodes(status, |node| link.iter().any(|it| it.as_str() == node.address));
    let pairs = list(survey.cut_links.iter().filter_map(names).map(|it| it.replace(" and ", "–")).collect())?;
    let is_cut = |one: &Addr, other: &Addr| survey.is_cut(one, other);
    let hangs_on_one = |shard: &Shard| {
        let needs = |voter: &Addr, is_cut: &dyn Fn(&Addr, &Addr) -> bool| {
            !shard.standing.survives_loss_of(|it| it == voter, is_cut)
        };
        shard.standing.sound.iter().any(|it| needs(&it.node, &is_cut) && !needs(&it.node, &|_, _| false))
    };
    let harm = shards(status, hangs_on_one).map(|shards| format!(" The loss of one node could stop {shards}."));
    let summary = format!("Nodes of one shard do not reach each other: {pairs}.{}", harm.unwrap_or_default());
    let advice = "Check the network and the firewall between them, in both directions. Stop no node until then.";
    finding(Severity::Warning, "replicas_parted", summary, advice)
}
