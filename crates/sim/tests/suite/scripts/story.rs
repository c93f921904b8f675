//! Puts what has happened into words. It leaves out times, ids and which node did what, so that a script changes
//! only when behaviour does.

use std::{collections::BTreeMap, fmt::Write};

use client::{Ask, PayError, Reply, Unknown};
use ledger::{Handoff, Marker, Prefix, Rejection};
use sim::{Call, World};
use wire::{Note, Role, Roster, Stage, Unavailable};

#[derive(Default)]
pub struct Story {
    /// In the order in which they began, each with the stages reached and how many of those have been told.
    handoffs: Vec<(Handoff, Vec<Stage>, usize)>,
    /// Calls that are still to be told of, each with its name and what was last said of it.
    calls: BTreeMap<usize, (String, String)>,
    pub elections: u64,
    pub elections_told: u64,
    pub decisions: u64,
    /// Whether the script has turned autoscaling on.
    pub scales: bool,
    has_created: bool,
    pub rosters: Vec<Roster>,
}

impl Story {
    pub fn follow(&mut self, call: usize, name: String) {
        self.calls.insert(call, (name, String::new()));
    }

    pub fn hear(&mut self, world: &mut World) {
        for (_, note) in world.take_notes() {
            self.elections += u64::from(matches!(note, Note::Leads { .. }));
            self.decisions += u64::from(matches!(note, Note::Decided { .. }));
            if let Note::Roster { roster, .. } = &note {
                self.rosters.push(roster.clone());
            }
            self.has_created |= matches!(note, Note::Created { .. });
            let Note::Handoff { handoff, stage } = note else { continue };
            match self.handoffs.iter_mut().find(|(known, ..)| *known == handoff) {
                Some((_, stages, _)) => stages.extend(Some(stage).filter(|stage| Some(stage) > stages.last())),
                None => self.handoffs.push((handoff, vec![stage], 0)),
            }
        }
    }

    pub fn nodes(
        &mut self,
        at_most: Option<usize>,
        replicas_each: Option<usize>,
        ignores_moves: bool,
        world: &World,
    ) -> String {
        let mut counts = Vec::from_iter(world.nodes().map(|node| world.replicas(node).len()));
        counts.sort_unstable_by(|a, b| b.cmp(a));
        let is_still = !std::mem::take(&mut self.has_created) && !ignores_moves;
        if at_most.is_none() && replicas_each.is_none() {
            return format!("replicas: {counts:?}{}\n", if is_still { ", and none has moved" } else { "" });
        }
        let in_use = counts.iter().filter(|&&count| count > 0).count();
        let in_use = at_most.map_or(in_use.to_string(), |bound| format!("at most {}", bound.max(in_use)));
        let each = replicas_each.map(|bound| format!(", with at most {} replicas each", bound.max(counts[0])));
        let still = if is_still { ", and nothing has moved" } else { "" };
        format!("{in_use} nodes are in use{}{still}\n", each.unwrap_or_default())
    }

    pub fn handoffs(&self) -> usize {
        self.handoffs.len()
    }

    pub fn has_reached(&self, handoff: usize, stage: Stage) -> bool {
        self.handoffs.get(handoff).is_some_and(|(_, stages, _)| stages.last() >= Some(&stage))
    }

    /// What is new. Handoffs that shards begin by themselves are left out: their number depends on timing.
    pub fn tell(&mut self, world: &World) -> String {
        let mut text = String::new();
        for (handoff, stages, told) in &mut self.handoffs {
            let news: Vec<String> = stages[*told..].iter().map(|stage| format!("{stage:?}").to_lowercase()).collect();
            *told = stages.len();
            if !news.is_empty() && !world.shape().policy.autoscale && !self.scales {
                let kind = if handoff.is_split() { "split" } else { "merge" };
                writeln!(text, "{kind} of {}: {}", bits(handoff.giver.prefix), news.join(", ")).unwrap();
            }
        }
        self.calls.retain(|call, (name, said)| {
            let call = &world.calls()[*call];
            if let Some(state) = state_of(call).filter(|state| state != said) {
                writeln!(text, "{name}: {state}").unwrap();
                *said = state;
            }
            call.is_open()
        });
        text
    }
}

fn state_of(call: &Call) -> Option<String> {
    Some(match call.reply.as_ref().map(|(_, reply)| reply) {
        None | Some(Reply::Begun(Ok(_))) if matches!(call.ask, Ask::Split(_) | Ask::Merge(_)) => return None,
        None => "no answer yet".into(),
        Some(Reply::Paid(Ok(commit))) => {
            let status = if call.settled.is_some() { "settled" } else { "committed" };
            format!("{status} as entry {} of the payer, leaving {}", commit.sequence, commit.balance.unwrap())
        }
        Some(Reply::Paid(Err(PayError::Rejected { reason: Rejection::InsufficientFunds { balance, .. }, .. }))) => {
            format!("rejected, as the payer had {balance}")
        }
        Some(Reply::Paid(Err(PayError::Rejected { reason: Rejection::AlreadyRefunded, .. }))) => {
            "rejected, as its payment had been refunded".into()
        }
        Some(Reply::Paid(Err(PayError::Unknown(Unknown::Unavailable(Unavailable::FutureId))))) => {
            "refused for now, as its key is dated in the future".into()
        }
        Some(Reply::Read(Ok(Some(account)))) => format!("balance {}", account.balance),
        Some(Reply::LookedUp(Ok(record))) => if record.is_some() { "found" } else { "not found" }.into(),
        Some(Reply::Begun(Err(error))) => format!("refused: {error}"),
        Some(Reply::Done(Ok(()))) => "done".into(),
        Some(Reply::Done(Err(_))) => "refused".into(),
        Some(Reply::Trusted(Ok(replicas))) => format!("{replicas} trusted"),
        Some(other) => format!("{other:?}"),
    })
}

pub fn slow_calls(calls: &[Call], limit: humantime::Duration) -> String {
    let is_slow = |call: &&Call| call.reply.as_ref().is_none_or(|(at, _)| *at - call.start > *limit);
    format!("flood: {} took over {limit}\n", calls.iter().filter(is_slow).count())
}

pub fn shards(world: &World) -> String {
    let mut markers: Vec<Marker> = world.groups().values().filter_map(|group| group.serving).collect();
    markers.sort();
    format!("served: {}\n", markers.into_iter().map(marker).collect::<Vec<_>>().join(", "))
}

pub fn roster(roster: &Roster) -> String {
    let remark = match (roster.joint, roster.learners.is_empty()) {
        (Some(_), _) => ", of which one is leaving",
        (None, false) => " and a learner",
        (None, true) => "",
    };
    format!("roster: {} voters{remark}\n", roster.voters.len())
}

pub fn health(world: &World, name: &str, node: usize) -> String {
    let replicas = world.replicas(node);
    let work = match replicas.iter().any(|replica| replica.role == Role::Leader) {
        true => "leads",
        false if replicas.is_empty() => "holds nothing",
        false => "only follows",
    };
    let condition = world.condition(node).map_or("stopped".into(), |it| format!("{it:?}").to_lowercase());
    format!("{name}: {condition}, and {work}\n")
}

pub fn node(world: &World, name: &str, node: usize) -> String {
    let replicas = world.replicas(node).into_iter().map(|replica| {
        let ahead = world.nodes().flat_map(|other| world.replicas(other)).filter(|it| it.group == replica.group);
        let behind = ahead.map(|it| it.commands - replica.commands.min(it.commands)).max().unwrap_or(0);
        let remarks = [
            (replica.role == Role::Leader).then(|| "leading".into()),
            (!replica.vouched).then(|| "unvouched".into()),
            replica.handoff.map(|(_, stage)| format!("{stage:?}").to_lowercase()),
            (behind >= 50_000).then(|| "over 50,000 operations behind".into()),
        ];
        [Some(replica.marker.map_or("no keys".into(), marker))].into_iter().chain(remarks).flatten().collect()
    });
    let mut replicas: Vec<String> = replicas.map(|words: Vec<String>| words.join(", ")).collect();
    replicas.sort();
    if replicas.is_empty() {
        replicas.push("no replica".into());
    }
    if world.files(node).iter().any(|file| file.starts_with("rejected")) {
        replicas.push("its old files are set aside".into());
    }
    if !world.is_running(node) {
        replicas = vec!["stopped".into()];
    }
    format!("{name}: {}\n", replicas.join("; "))
}

/// A line for the kind, or for each that was sent. No figure is printed lower than its bound.
pub fn traffic(name: &str, nodes: &[&sim::Traffic], kind: Option<&String>, packets: u64, peers: usize) -> String {
    let sent_kinds = nodes.iter().flat_map(|node| node.keys()).filter(|_| kind.is_none());
    let line = |kind: &String| {
        let sent = Vec::from_iter(nodes.iter().filter_map(|node| node.get(kind)));
        if sent.is_empty() {
            return format!("{name}: no {kind}\n");
        }
        let packets = sent.iter().map(|it| it.packets).fold(packets, u64::max);
        let peers = sent.iter().map(|it| it.peers.len()).fold(peers, usize::max);
        format!("{name}: {kind} in at most {packets} packets, to at most {peers} peers\n")
    };
    std::collections::BTreeSet::from_iter(sent_kinds.chain(kind)).into_iter().map(line).collect()
}

fn marker(marker: Marker) -> String {
    format!("{} in epoch {}", bits(marker.prefix), marker.epoch.0)
}

pub fn bits(prefix: Prefix) -> String {
    if prefix == Prefix::ROOT { "root".into() } else { prefix.to_string() }
}

pub fn rebuilds(ends: Vec<(Prefix, Option<wire::RebuildProgress>)>) -> String {
    let line = |(prefix, end): (_, Option<_>)| {
        format!("rebuild {}: {}\n", bits(prefix), end.map_or("no answer".into(), |end| format!("{end:?}")))
    };
    std::collections::BTreeSet::from_iter(ends.into_iter().map(line)).into_iter().collect()
}
