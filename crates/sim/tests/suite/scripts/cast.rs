//! The names that a script gives to nodes.

use std::collections::BTreeMap;

use ledger::{GroupId, Prefix};
use sim::{Parties, Party, World};

use super::Result;

pub struct Cast(BTreeMap<String, Vec<usize>>);

impl Cast {
    pub fn new(world: &World) -> Cast {
        Cast([("founder".into(), vec![0]), ("all".into(), world.nodes().collect())].into())
    }

    pub fn name(&mut self, world: &World, name: &str, part: &str, prefix: Prefix) -> Result<()> {
        let key = prefix.first();
        let handoff = world.groups().values().filter_map(|it| it.giving).filter(|it| it.moving().contains(key));
        let handoff = handoff.max_by_key(|handoff| handoff.giver.epoch);
        let owner = world.groups().values().filter_map(|it| it.serving).find(|it| it.prefix.contains(key));
        let is_under_way = handoff.is_some_and(|it| owner.is_none_or(|owner| owner.epoch <= it.giver.epoch.next()));
        let giver = handoff.filter(|_| is_under_way).map(|it| it.giver).or(owner).ok_or("no shard has that key")?.group;
        let receiver = || handoff.map(|it| it.receiving_group()).ok_or("that key is not being moved");

        let leader = |group: GroupId| world.groups()[&group].leader.map(|(_, node)| node).ok_or("it has no leader");
        let holds = |node: usize, group| world.replicas(node).iter().any(|replica| replica.group == group);
        let members = |group| world.nodes().filter(move |node| holds(*node, group));
        let is_unnamed = |node: &usize| self.0.iter().all(|(name, nodes)| name == "founder" || nodes[..] != [*node]);
        let followers = members(giver).filter(|node| leader(giver) != Ok(*node));
        let nodes: Vec<usize> = match part {
            "leader" => vec![leader(giver)?],
            "winner" => {
                let has_won = |it: &wire::ReplicaStatus| it.group == giver && it.role == wire::Role::Leader;
                members(giver).filter(|&node| world.replicas(node).iter().any(has_won)).collect()
            }
            "follower" => followers.filter(is_unnamed).take(1).collect(),
            "successor" => {
                let node = leader(giver)?;
                let replica =
                    world.replicas(node).into_iter().find(|it| it.group == giver).ok_or("it has no leader")?;
                let next = replica.roster.voters.iter().find(|voter| voter.replica != replica.replica);
                vec![sim::Party::node_at(&next.ok_or("it has no follower")?.addr)]
            }
            "followers" => followers.collect(),
            "unnamed" => followers.filter(is_unnamed).collect(),
            "others" => members(giver).filter(is_unnamed).collect(),
            "other_newcomers" => members(receiver()?).filter(is_unnamed).collect(),
            "outsider" => world.nodes().filter(|node| !holds(*node, giver)).filter(is_unnamed).take(1).collect(),
            "idle" => world.nodes().filter(|node| world.replicas(*node).is_empty()).collect(),
            "replicas" => members(giver).collect(),
            "receiver" => vec![leader(receiver()?)?],
            "newcomer" => members(receiver()?).filter(is_unnamed).take(1).collect(),
            "newcomers" => {
                let group = receiver()?;
                members(group).filter(|node| leader(group) != Ok(*node)).collect()
            }
            _ => return Err(format!("no node plays the part {part}").into()),
        };
        self.0.insert(name.into(), nodes);
        Ok(())
    }

    pub fn nodes(&self, name: &str) -> Result<Vec<usize>> {
        Ok(self.0.get(name).filter(|nodes| !nodes.is_empty()).ok_or(format!("no node is called {name}"))?.clone())
    }

    /// The two ends of a link. `others` is every node that is not at the other end.
    pub fn ends(&self, from: &str, to: &str) -> Result<(Parties, Parties)> {
        let (from_parties, to_parties) = (self.parties(from)?, self.parties(to)?);
        let end = |name, own, other| if name == "others" { Parties::NODES.without(other) } else { own };
        Ok((end(from, from_parties, to_parties), end(to, to_parties, from_parties)))
    }

    pub fn parties(&self, name: &str) -> Result<Parties> {
        Ok(match name {
            "others" => Parties::NODES,
            "clients" => Parties::CLIENTS,
            "c0" => Party::Client(0).into(),
            "c1" => Party::Client(1).into(),
            _ => self.nodes(name)?.into_iter().map(Party::Node).collect(),
        })
    }
}
