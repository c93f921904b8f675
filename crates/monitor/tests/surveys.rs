//! What viewers cost a large cluster, whose nodes are scripted, on real sockets, and count what they are asked. And what a survey is taken to show.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use client::{Client, Credentials};
use monitor::{Finding, Monitor, NodeState, ShardState, Status, Survey};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use types::{Epoch, GroupId, Handoff, Key, Marker, Prefix, Receiver};
use wire::{
    AdminOp, Answer, Boot, ClusterConfig, ClusterId, Counters, DataOp, DiskId, Intent, Member, NodeRecord, NodeStatus,
    Op, ReplicaId, ReplicaStatus, Request, Response, Role, Roster, Route, Stage,
};

const NODES: usize = 200;

/// The ids of the requests for a status. A call that is sent again keeps its id.
type Asked = Arc<Mutex<HashSet<u64>>>;

/// The routes that a node gives, by its number, by whether it has given its status yet, and by the records of all nodes.
type Hints = fn(usize, bool, &[NodeRecord]) -> Vec<Arc<Route>>;

/// The client's seed is the first node. The last `off` nodes do not answer. By their addresses, the first three nodes and
/// the third three do not reach each other.
async fn cluster(nodes: usize, off: usize, hints: Hints) -> (Client, Asked) {
    let (mut listeners, mut node_records, asked) = (Vec::new(), Vec::new(), Asked::default());
    for node in 0..nodes {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (addr, name) = (listener.local_addr().unwrap().to_string(), Arc::<str>::from(format!("n{node}")));
        node_records.push(NodeRecord {
            formats: wire::Formats::OF_THIS_BUILD,
            addr: addr.as_str().into(),
            version: 1,
            intent: Intent::Serve,
            name: name.clone(),
            domain: name[..].into(),
        });
        listeners.push(listener);
    }
    let node_records = Arc::new(node_records);
    for (node, listener) in listeners.into_iter().enumerate() {
        let (node_records, asked) = (node_records.clone(), asked.clone());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                if node < nodes - off {
                    tokio::spawn(serve(stream, node, node_records.clone(), hints, asked.clone()));
                }
            }
        });
    }
    (Client::new(vec![node_records[0].addr.clone()], Credentials::default()), asked)
}

async fn serve(
    mut stream: TcpStream,
    node: usize,
    node_records: Arc<Vec<NodeRecord>>,
    hints: Hints,
    asked: Asked,
) -> Option<()> {
    let _hello = frame(&mut stream).await?;
    let mut has_given_status = false;
    loop {
        let requests: Vec<Request> = wire::decode(&mut &frame(&mut stream).await?[..], 1 << 20).unwrap().unwrap();
        let respond = |Request { id, op, .. }| {
            let answer = match op {
                Op::Admin(AdminOp::NodeRecords) => Answer::NodeRecords(node_records.to_vec()),
                Op::Data(DataOp::Routes) => Answer::Routes(hints(node, has_given_status, &node_records)),
                Op::Admin(AdminOp::Reach(other)) => {
                    let set = |addr| node_records.iter().filter(|it| it.addr < addr).count() / 3;
                    Answer::Reached(![[0, 2], [2, 0]].contains(&[node_records[node].addr.clone(), other].map(set)))
                }
                _ => {
                    has_given_status = true;
                    asked.lock().unwrap().insert(id);
                    Answer::Status(Box::new(status(&node_records[node])))
                }
            };
            Response::new(id, answer)
        };
        let mut bytes = Vec::new();
        wire::encode(&Vec::from_iter(requests.into_iter().map(respond)), &mut bytes);
        stream.write_all(&bytes).await.ok()?;
    }
}

async fn frame(stream: &mut TcpStream) -> Option<Vec<u8>> {
    let length = stream.read_u32_le().await.ok()?;
    let mut frame = length.to_le_bytes().to_vec();
    frame.resize(4 + length as usize, 0);
    stream.read_exact(&mut frame[4..]).await.ok().map(|_| frame)
}

fn status(node_record: &NodeRecord) -> NodeStatus {
    NodeStatus {
        format: wire::Formats::OF_THIS_BUILD.newest,
        formats: wire::Formats::OF_THIS_BUILD,
        name: node_record.name.clone(),
        addr: node_record.addr.clone(),
        domain: node_record.domain.clone(),
        disk: DiskId(1),
        cluster_config: Some(ClusterConfig::new(ClusterId(1), 3, 14)),
        policy: Default::default(),
        condition: Default::default(),
        busy: 0.0,
        http: Default::default(),
        pressure: 0.0,
        clock_error_ms: 0,
        archive: wire::ArchiveState::Works,
        archive_budget: 1,
        lost_files: Vec::new(),
        backups: Default::default(),
        known_nodes: 0,
        facts: Default::default(),
        replicas: Vec::new(),
        counters: Counters::default(),
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_crowd_of_impatient_viewers_costs_a_hundred_calls_a_second_and_an_empty_room_none() {
    let ((client, asked), monitor, began) =
        (cluster(NODES, 0, |_, _, _| Vec::new()).await, Monitor::default(), Instant::now());
    let mut viewers = JoinSet::new();
    for _ in 0..50 {
        let (client, monitor) = (client.clone(), monitor.clone());
        viewers.spawn(async move {
            while began.elapsed() < Duration::from_secs(3) {
                _ = timeout(Duration::from_millis(1), monitor.status(&client)).await;
                sleep(Duration::from_millis(20)).await;
            }
        });
    }
    viewers.join_all().await;
    let status = monitor.status(&client).await.unwrap();
    let calls = asked.lock().unwrap().len();
    assert!(calls > NODES && calls <= NODES + 100 * began.elapsed().as_secs() as usize, "{calls}");
    sleep(Duration::from_millis(2_500)).await;
    assert_eq!(asked.lock().unwrap().len(), calls);

    assert!(status.nodes.len() == NODES && status.nodes.iter().all(|node| node.state == NodeState::Idle));
    let said: Vec<_> = status.findings.iter().map(|finding| &finding.summary[..]).collect();
    assert_eq!(said, ["No majority, and so no payments, for shard *."]);
}

/// To all keys, on the nodes after the first. Their replicas are numbered from `first_replica`.
fn route(group: u64, epoch: u64, version: u64, first_replica: u64, node_records: &[NodeRecord]) -> Vec<Arc<Route>> {
    let member = |(id, NodeRecord { name, addr, domain, .. })| Member {
        replica: ReplicaId(id),
        name,
        addr,
        domain,
        disk: DiskId(1),
        boot: Boot(1),
    };
    let voters = (first_replica..).zip(node_records[1..].to_vec()).map(member).collect();
    let marker = Marker { prefix: Prefix::ROOT, epoch: Epoch(epoch), group: GroupId(group) };
    let roster = Roster { version, ..Roster::of(voters) };
    vec![Arc::new(Route { marker, roster, term: 1, leader: ReplicaId(first_replica + 2) })]
}

async fn worst_finding(off: usize, hints: Hints) -> Finding {
    let (client, _) = cluster(4, off, hints).await;
    Status::of(&Survey::take(&client).await.unwrap()).findings.remove(0)
}

/// The voters answer from copies of their folders that are older than the shard. They know of no route, of the same one as the
/// seed, or of a later one that still names them.
#[tokio::test]
async fn voters_whose_folders_lack_the_shard_are_no_majority() {
    let cases: [Hints; 3] = [
        |node, _, records| if node == 0 { route(1, 1, 1, 1, records) } else { Vec::new() },
        |_, _, records| route(1, 1, 1, 1, records),
        |node, _, records| route(1, if node == 0 { 1 } else { 2 }, 1, 1, records),
    ];
    for hints in cases {
        for off in [1, 0] {
            let worst = worst_finding(off, hints).await;
            assert_eq!(worst.code, "no_majority", "status does not name the lost majority");
            let advice = worst.advice;
            assert!(advice.starts_with("Bring back n1, n2 and n3, with the same data folder."), "{advice}");
        }
    }
}

/// The seed never hears of it, and the voters' nodes only just before they give their status.
#[tokio::test]
async fn a_shard_that_is_merged_away_or_moved_during_a_survey_has_not_lost_its_majority() {
    let cases: [Hints; 2] = [
        |node, is_late, records| match node > 0 && is_late {
            true => route(2, 2, 1, 4, records),
            false => route(1, 1, 1, 1, records),
        },
        |node, is_late, records| match node > 0 && is_late {
            true => route(1, 1, 10, 4, records),
            false => route(1, 1, 1, 1, records),
        },
    ];
    for hints in cases {
        assert_eq!(worst_finding(0, hints).await.code, "no_leader");
    }
}

/// The giver is on n0 to n2. The split's new group has moved from n3, n4 and n5 to n6, n7 and n8, which are down, like n4 and n5.
/// Only the replica that it has left on n3 answers. The giver's leader may have been told of the move.
async fn survey_of_a_moved_receiver(is_told: bool) -> Survey {
    let (client, _) = cluster(9, 5, |_, _, _| Vec::new()).await;
    let mut survey = Survey::take(&client).await.unwrap();
    let records = survey.node_records.clone();
    let roster = |version, first: usize| Roster {
        version,
        ..Roster::of(route(1, 1, 1, 1, &[&records[..1], &records].concat())[0].roster.voters[first..first + 3].to_vec())
    };
    let giver = Marker { prefix: Prefix::ROOT, epoch: Epoch(1), group: GroupId(1) };
    let split = Handoff { giver, receiver: Receiver::New(GroupId(2)) };
    let kept = Marker { prefix: Prefix::ROOT.halves().unwrap()[0], epoch: Epoch(2), ..giver };
    survey.routes = vec![Arc::new(Route { marker: giver, roster: roster(1, 0), term: 1, leader: ReplicaId(1) })];
    for (node, record) in records[..4].iter().enumerate() {
        let gives = node < 3;
        survey.statuses.get_mut(&record.addr).unwrap().replicas.push(ReplicaStatus {
            replica: ReplicaId(node as u64 + 1),
            group: GroupId(if gives { 1 } else { 2 }),
            anchor: if gives { kept.prefix.first() } else { split.moving().first() },
            marker: gives.then_some(kept),
            roster: roster(1, if gives { 0 } else { 3 }),
            role: if node == 0 { Role::Leader } else { Role::Follower },
            missing: Vec::new(),
            vouched: true,
            outdated: false,
            term: 1,
            applied: 1,
            commands: 1,
            accounts: 0,
            receipts: 0,
            records: 0,
            unarchived: 0,
            ops: 0,
            ops_slope: None,
            handoff: Some((split, if gives { Stage::Sealed } else { Stage::Copying })),
        });
    }
    survey.receivers.insert(GroupId(2), if is_told { roster(10, 6) } else { roster(1, 3) });
    survey
}

async fn advice_on_a_moved_receiver(is_told: bool) -> String {
    let worst = Status::of(&survey_of_a_moved_receiver(is_told).await).findings.remove(0);
    assert_eq!(worst.summary, "No majority, and so no payments, for shard 1*.");
    worst.advice
}

#[tokio::test]
async fn the_present_members_of_a_splits_new_group_are_asked_for_though_only_a_former_one_answers() {
    let advice = advice_on_a_moved_receiver(true).await;
    assert!(advice.starts_with("Bring back n6, n7 and n8,"), "{advice}");
    let advice = advice_on_a_moved_receiver(false).await;
    assert!(advice.ends_with("so first try to bring back n6, n7 and n8 too."), "{advice}");
}

fn stranded(replica: ReplicaId, marker: Marker, roster: Roster) -> ReplicaStatus {
    ReplicaStatus {
        replica,
        group: marker.group,
        anchor: marker.prefix.first(),
        marker: Some(marker),
        roster,
        role: Role::Follower,
        missing: Vec::new(),
        vouched: false,
        outdated: false,
        term: 1,
        applied: 1,
        commands: 1,
        accounts: 0,
        receipts: 0,
        records: 0,
        unarchived: 0,
        ops: 0,
        ops_slope: None,
        handoff: None,
    }
}

/// A replica on n1 is being replaced there. Only n2, which is down, has applied its demotion, and has told n1 of that.
#[tokio::test]
async fn a_node_that_withholds_a_vote_which_is_still_needed_is_to_be_restarted() {
    let (client, _) = cluster(3, 1, |_, _, _| Vec::new()).await;
    let mut survey = Survey::take(&client).await.unwrap();
    let records = survey.node_records.clone();
    let mut voters = route(1, 1, 1, 1, &[&records[..1], &records].concat())[0].roster.voters[..3].to_vec();
    voters.push(Member { replica: ReplicaId(9), ..voters[1].clone() });
    let roster = Roster { version: 3, joint: Some(wire::Joint::Replacing(voters[1].replica)), ..Roster::of(voters) };
    let marker = Marker { prefix: Prefix::ROOT, epoch: Epoch(1), group: GroupId(1) };
    for voter in roster.voters.iter().filter(|voter| voter.addr != records[2].addr) {
        survey.statuses.get_mut(&voter.addr).unwrap().replicas.push(ReplicaStatus {
            missing: roster.leavers().map(|it| it.replica).filter(|leaving| *leaving == voter.replica).collect(),
            ..stranded(voter.replica, marker, roster.clone())
        });
    }
    let Finding { code, advice, .. } = Status::of(&survey).findings.remove(0);
    assert!(code == "no_majority" && advice.contains("On n1 `trust` passes over a replica"), "{code}: {advice}");
}

/// Every node has restarted, so none has a route from before the seal.
#[tokio::test]
async fn a_sealed_half_that_no_route_names_lacks_a_majority_only_if_its_new_group_does() {
    let mut survey = survey_of_a_moved_receiver(false).await;
    survey.routes.clear();
    let states = |survey: &Survey| Vec::from_iter(Status::of(survey).shards.iter().map(|shard| shard.state));
    let without_majority = states(&survey);

    let mut second = survey.statuses[&survey.node_records[3].addr].clone();
    second.addr = survey.node_records[4].addr.clone();
    (second.replicas[0].replica, second.replicas[0].role) = (ReplicaId(5), Role::Leader);
    survey.statuses.insert(second.addr.clone(), second);
    assert_eq!(states(&survey), [ShardState::Serving, ShardState::Sealed]);
    assert!(Status::of(&survey).findings.iter().all(|finding| finding.code != "no_majority"));
    assert_eq!(without_majority, [ShardState::Serving, ShardState::NoMajority]);
}

/// Whether status sees the cut, with a shard on each three nodes. The first node may have failed to reach the third shard.
async fn sees_the_cut_among(shards: usize, is_reported: bool) -> bool {
    let (client, survey) = survey_of_shards_on(threes(shards), is_reported).await;
    !survey.probe_links(&client).await.parted.is_empty()
}

fn threes(shards: usize) -> Vec<[usize; 3]> {
    (0..shards).map(|shard| [0, 1, 2].map(|node| 3 * shard + node)).collect()
}

/// The nodes are numbered in the order of their addresses.
async fn survey_of_shards_on(sets: Vec<[usize; 3]>, is_reported: bool) -> (Client, Survey) {
    let (client, _) = cluster(sets.iter().flatten().max().unwrap() + 1, 0, |_, _, _| Vec::new()).await;
    let mut survey = Survey::take(&client).await.unwrap();
    let mut records = survey.node_records.clone();
    records.sort_by(|a, b| a.addr.cmp(&b.addr));
    let prefix = |group: u64| Prefix::of(Key(group.reverse_bits()), 8);
    survey.statuses.get_mut(&records[0].addr).unwrap().facts.unreached.extend(is_reported.then(|| prefix(3)));
    for (group, set) in (1..).zip(sets.iter().map(|set| set.map(|node| records[node].clone()))) {
        let Route { marker, roster, leader, .. } = (*route(1, 1, 1, 1, &[&set[..1], &set].concat())[0]).clone();
        survey.statuses.get_mut(&set[0].addr).unwrap().replicas.push(ReplicaStatus {
            group: GroupId(group),
            role: Role::Leader,
            vouched: true,
            ..stranded(leader, Marker { prefix: prefix(group), ..marker }, roster)
        });
    }
    (client, survey)
}

#[tokio::test]
async fn status_says_that_it_has_left_links_untried_and_finds_a_cut_there_when_asked_to_try_all() {
    let (client, survey) = survey_of_shards_on(threes(66), false).await;
    let has = |survey: &Survey, code| Status::of(survey).findings.iter().any(|finding| finding.code == code);
    let survey = survey.probe_links(&client).await;
    assert!(has(&survey, "links_untried") && !has(&survey, "shards_parted"));
    let survey = survey.probe_all_links(&client).await;
    assert!(!has(&survey, "links_untried") && has(&survey, "shards_parted"));
}

#[tokio::test]
async fn on_eighteen_nodes_every_pair_of_over_two_hundred_sets_is_tried() {
    let others = Vec::from_iter((3..6).chain(9..18));
    let triples = (0..12).flat_map(|a| (0..a).flat_map(move |b| (0..b).map(move |c| [a, b, c])));
    let sets = threes(3).into_iter().chain(triples.map(|set| set.map(|place| others[place])));
    let (client, survey) = survey_of_shards_on(sets.collect(), false).await;
    let survey = survey.probe_links(&client).await;
    assert_eq!((survey.parted.len(), survey.untried_links), (1, 0));
}

#[tokio::test]
async fn a_cut_between_two_shards_that_both_reach_the_others_is_seen() {
    for shards in [3, 4, 16] {
        assert!(sees_the_cut_among(shards, false).await, "a cut between two shards of {shards} was not seen");
    }
}

#[tokio::test]
async fn among_many_shards_a_cut_between_two_is_seen_once_a_call_has_met_it() {
    assert!(sees_the_cut_among(66, true).await);
}

#[tokio::test]
async fn a_node_that_withholds_its_status_is_not_called_dead() {
    let (client, _) = cluster(2, 1, |_, _, _| Vec::new()).await;
    let mut survey = Survey::take(&client).await.unwrap();
    survey.withheld.insert(survey.node_records[1].addr.clone());
    let status = Status::of(&survey);
    assert_eq!(status.nodes[1].state, NodeState::Withheld);
    assert!(status.findings.iter().map(|finding| finding.code).eq(["no_majority", "status_withheld"]));
}

#[tokio::test]
async fn the_fleet_starts_machines_for_nodes_that_are_short_of_memory_under_no_load() {
    use wire::Condition::{Fit, OutOfMemory, Strained};
    let (_, mut survey) = survey_of_shards_on(threes(3), false).await;
    survey.node_records.sort_by(|a, b| a.addr.cmp(&b.addr));
    for record in &mut survey.node_records[6..] {
        record.intent = Intent::Released;
        survey.statuses.remove(&record.addr);
    }
    for (condition, started) in [(Fit, 0), (Strained, 3), (OutOfMemory, 3)] {
        survey.statuses.values_mut().take(2).for_each(|node| node.condition = condition);
        assert_eq!(monitor::Fleet::of(&survey).start.len(), started, "{condition:?}");
    }
}
