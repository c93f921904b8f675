//! Joins the cluster through the seed nodes.
//!
//! **Invariant:** a disk belongs to one cluster for life. An empty disk takes the `ClusterConfig` of a node that it was
//! told to join, but only once its own archive has been found to belong to that cluster, and never founds a cluster.
//! Packets from any other cluster are ignored.
//!
//! The seeds alone cannot say which cluster is meant: a rehearsal's machines have the live ledger's credentials, and may
//! have its addresses too. So an empty disk waits for as long as its archive is out of reach, or belongs to nobody.

use std::time::Duration;

use wire::{Addr, ClusterConfig, ClusterId, PeerMessage};

use super::{gossip::Hints, timeouts::WRONG_CLUSTER_TIMEOUT};
use crate::{
    ArchiveTask, Effect,
    env::{Env, wal::Record},
};

#[derive(Default)]
pub(crate) struct Joining {
    stage: Stage,
    /// Only an empty disk asks for it.
    archive_owner: Owner,
}

#[derive(Default)]
enum Stage {
    /// No seed has answered.
    #[default]
    Asking,
    /// Only this seed has answered, and it belongs to a different cluster than this disk, or than its archive.
    WrongCluster {
        seed: Addr,
        since: Duration,
    },
    Done,
}

#[derive(Default, PartialEq)]
enum Owner {
    #[default]
    Unknown,
    Sought,
    Found(ClusterId),
}

impl Joining {
    pub fn poll(&mut self, env: &mut Env) {
        let seeds: Vec<Addr> = env.config.seeds.iter().filter(|seed| **seed != env.config.addr).cloned().collect();
        let problem = match &self.stage {
            Stage::Done => return,
            Stage::Asking if seeds.is_empty() && env.cluster_config.is_none() => {
                "this data folder is empty: name a node of the cluster with --join, or found a new cluster with `pennyrail init`".into()
            }
            Stage::WrongCluster { seed, since } if env.now - *since > WRONG_CLUSTER_TIMEOUT => match env.cluster_config {
                Some(_) => format!(
                    "this data folder is from another cluster than the node at {seed}: join a node of its own cluster, or use an empty folder"
                ),
                None => format!(
                    "this node's archive belongs to another cluster than the node at {seed}: give --join and --archive of one cluster"
                ),
            },
            _ => return seeds.iter().for_each(|seed| env.output.send(seed, PeerMessage::Join)),
        };
        env.output.effects.push(Effect::Stop(problem));
    }

    /// Whether an empty disk may become this cluster's.
    pub fn may_join(&self, cluster: ClusterId) -> bool {
        self.archive_owner == Owner::Found(cluster)
    }

    /// The archive has said whose it is, or has failed to. After a failure, the next welcome asks it again.
    pub fn found_owner(&mut self, owner: Option<ClusterId>, env: &mut Env) {
        self.archive_owner = owner.map_or(Owner::Unknown, Owner::Found);
        if owner.is_some() {
            self.poll(env);
        }
    }

    pub fn welcomed(&mut self, from: &Addr, cluster_config: ClusterConfig, hints: &mut Hints, env: &mut Env) {
        if matches!(self.stage, Stage::Done) {
            return;
        }
        if env.cluster_config.is_none() {
            match self.archive_owner {
                Owner::Unknown => {
                    self.archive_owner = Owner::Sought;
                    return env.output.effects.push(Effect::Archive(cluster_config.cluster, ArchiveTask::FindOwner));
                }
                Owner::Sought => return,
                Owner::Found(owner) if owner != cluster_config.cluster => {}
                Owner::Found(_) => {
                    env.cluster_config = Some(cluster_config);
                    env.wal.append(&Record::Format(env.format));
                    env.wal.append(&Record::Joined(cluster_config));
                }
            }
        }
        if env.cluster_config == Some(cluster_config) {
            self.stage = Stage::Done;
            hints.introduce(env);
            hints.meet(from, env);
            hints.pull(from, env);
        } else if matches!(self.stage, Stage::Asking) {
            self.stage = Stage::WrongCluster { seed: from.clone(), since: env.now };
        }
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Epoch, GroupId, Key};
    use placement::params::HOME_TIMEOUT;
    use wire::{
        Answer, Birth, Condition, Create, Intent, Member, NodeRecord, Op, Packet, PeerOp, ReplicaId, Request, Response,
        Roster,
    };

    use super::*;
    use crate::{ArchiveResult, Config, Event, Node, Now, Recovery, env::wal::encode, testing};

    /// A member that has restarted on these writes, and has had these results of its checks.
    fn member(log: &[Vec<u8>], checks: impl IntoIterator<Item = ArchiveResult>) -> Node {
        let mut recovery = Recovery::default();
        recovery.replay(&encode(&Record::Joined(testing::CLUSTER))).unwrap();
        log.iter().for_each(|write| recovery.replay(write).unwrap());
        let mut node = testing::start(testing::config("n1"), recovery).unwrap();
        checks.into_iter().for_each(|result| node.handle(Now::default(), Event::Archive(result)));
        node
    }

    fn takes_a_replica(checks: impl IntoIterator<Item = ArchiveResult>) -> bool {
        accepts_invitation(member(&[], checks), true)
    }

    /// `reaches_archive` is said by the node that invites it.
    fn accepts_invitation(mut node: Node, reaches_archive: bool) -> bool {
        let (disk, boot) = (testing::IDENTITY.disk, testing::IDENTITY.boot);
        let member =
            Member { replica: ReplicaId(1), name: "n1".into(), addr: "n1".into(), domain: "n1".into(), disk, boot };
        let leader = Member { replica: ReplicaId(2), name: "n2".into(), addr: "n2".into(), ..member.clone() };
        let roster = Roster { learners: vec![member.clone()], ..Roster::of(vec![leader]) };
        let birth = Birth::Blank { anchor: Key(0), epoch: Epoch(1) };
        let create = PeerMessage::Create(Box::new(Create { member, group: GroupId(1), roster, birth }));
        node.handle(
            Now::default(),
            Event::Packet("n2".into(), Packet { reaches_archive, ..testing::packet(vec![create]) }),
        );
        !node.status().replicas.is_empty()
    }

    #[test]
    fn a_member_takes_no_replica_before_its_archive_has_been_checked() {
        let (foreign, down) = (|| ArchiveResult::Foreign(String::new()), ArchiveResult::Checked(Err(String::new())));
        assert!(!takes_a_replica([]) && !takes_a_replica([foreign()]) && !takes_a_replica([foreign(), down]));
        assert!(takes_a_replica([ArchiveResult::Checked(Ok(()))]));
        assert!(takes_a_replica([ArchiveResult::Checked(Ok(())), ArchiveResult::Owner(None)]), "bug 2045");
    }

    /// What a member that has just started tells a survey after this result of its check, and this much time.
    fn offers(result: Option<ArchiveResult>, elapsed: Duration) -> Vec<Condition> {
        let answers = |node: &mut Node, elapsed| {
            let sent = node.turn(Now { elapsed, ..Now::default() }).flat_map(|effect| match effect {
                Effect::Send(_, packet) => packet.messages,
                _ => Vec::new(),
            });
            Vec::from_iter(sent.filter_map(|message| match message {
                PeerMessage::Response(Response { answer: Answer::Capacity(it), .. }) => Some(it.condition),
                _ => None,
            }))
        };
        let (mut node, survey) = (member(&[], []), Request::new(1, false, Op::Peer(PeerOp::Capacity)));
        node.handle(Now::default(), Event::Packet("n2".into(), testing::packet(vec![PeerMessage::Request(survey)])));
        assert_eq!(answers(&mut node, Duration::ZERO), [], "it has answered before it could know");
        result.into_iter().for_each(|result| node.handle(Now::default(), Event::Archive(result)));
        answers(&mut node, elapsed)
    }

    #[test]
    fn a_survey_of_an_empty_member_waits_briefly_for_the_first_word_from_its_archive() {
        let own = ArchiveResult::Owner(Some(testing::CLUSTER.cluster));
        assert_eq!(offers(Some(own), Duration::ZERO), [Condition::Fit]);
        assert_eq!(offers(Some(ArchiveResult::Foreign(String::new())), Duration::ZERO), [Condition::Leaving]);
        assert_eq!(offers(None, HOME_TIMEOUT), [Condition::Leaving]);
    }

    #[test]
    fn a_member_that_knows_of_its_drain_takes_no_replica() {
        for intent in [Intent::Serve, Intent::Drain] {
            let Config { addr, name, domain, formats, .. } = testing::config("n1");
            let own = NodeRecord { addr, version: 1, intent, name, domain, formats };
            let node = member(&[encode(&Record::Node(own))], [ArchiveResult::Checked(Ok(()))]);
            assert_eq!(accepts_invitation(node, true), intent == Intent::Serve);
        }
    }

    /// The archive is another cluster's, but has not answered since the start.
    #[test]
    fn a_member_takes_no_replica_while_another_clusters_archive_is_silent() {
        assert!(!takes_a_replica([ArchiveResult::Checked(Err("timed out".into()))]), "it has taken a replica");
    }

    /// The address may lead to another cluster's archive now, through a mount or a name.
    #[test]
    fn a_member_takes_no_replica_on_the_word_of_an_earlier_run_or_of_other_nodes() {
        for others_reach in [false, true] {
            let node =
                member(&[encode(&Record::Archive("own".into()))], [ArchiveResult::Checked(Err("timed out".into()))]);
            assert!(!accepts_invitation(node, others_reach));
        }
    }

    #[test]
    fn a_member_that_has_found_its_archive_takes_replicas_through_an_outage_but_not_once_it_finds_another() {
        let (own, down) = (|| ArchiveResult::Checked(Ok(())), || ArchiveResult::Checked(Err("timed out".into())));
        assert!(takes_a_replica([own(), down()]));
        assert!(!takes_a_replica([own(), ArchiveResult::Foreign(String::new()), down()]));
    }
}
