//! What viewers cost a large cluster, whose nodes are scripted, on real sockets, and count what they are asked. And what a survey is taken to show.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use client::{Client, Credentials};
use ledger::{Epoch, GroupId, Marker, Prefix};
use monitor::{Monitor, NodeState, Status, Survey};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use wire::{
    Answer, Boot, ClusterConfig, ClusterId, Counters, DiskId, Intent, Member, NodeRecord, NodeStatus, Op, ReplicaId,
    Request, Response, Roster, Route,
};

const NODES: usize = 200;

/// The ids of the requests for a status. A call that is sent again keeps its id.
type Asked = Arc<Mutex<HashSet<u64>>>;

async fn cluster() -> (Client, Asked) {
    let (mut listeners, mut node_records, asked) = (Vec::new(), Vec::new(), Asked::default());
    for node in 0..NODES {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (addr, name) = (listener.local_addr().unwrap().to_string(), Arc::<str>::from(format!("n{node}")));
        node_records.push(NodeRecord {
            formats: wire::Formats::OF_THIS_BUILD,
            addr: addr.as_str().into(),
            version: 1,
            intent: Intent::Serve,
            name: name.clone(),
            machine: name,
        });
        listeners.push(listener);
    }
    let node_records = Arc::new(node_records);
    for (node, listener) in listeners.into_iter().enumerate() {
        let (node_records, asked) = (node_records.clone(), asked.clone());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve(stream, node, node_records.clone(), asked.clone()));
            }
        });
    }
    (Client::new(vec![node_records[0].addr.clone()], Credentials::default()), asked)
}

async fn serve(mut stream: TcpStream, node: usize, node_records: Arc<Vec<NodeRecord>>, asked: Asked) -> Option<()> {
    let _hello = frame(&mut stream).await?;
    loop {
        let requests: Vec<Request> = wire::decode(&mut &frame(&mut stream).await?[..], 1 << 20).unwrap().unwrap();
        let respond = |Request { id, op, .. }| {
            let answer = match op {
                Op::NodeRecords => Answer::NodeRecords(node_records.to_vec()),
                Op::Routes => Answer::Routes(Vec::new()),
                _ => {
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
        machine: node_record.machine.clone(),
        disk: DiskId(1),
        cluster_config: Some(ClusterConfig::new(ClusterId(1), 3, 14)),
        policy: Default::default(),
        condition: Default::default(),
        busy: 0.0,
        http: Default::default(),
        pressure: 0.0,
        clock_error_ms: 0,
        archive_trouble: None,
        archive_budget: 1,
        lost_files: Vec::new(),
        backups: Default::default(),
        known_nodes: 0,
        replicas: Vec::new(),
        counters: Counters::default(),
    }
}

#[tokio::test]
async fn a_crowd_of_impatient_viewers_costs_a_hundred_calls_a_second_and_an_empty_room_none() {
    let ((client, asked), monitor, began) = (cluster().await, Monitor::default(), Instant::now());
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

/// The first two voters answer from copies of their folders that are older than the shard.
#[test]
#[should_panic(expected = "status does not name the lost majority")]
fn known_bug_99_voters_whose_folders_lack_the_shard_are_no_majority() {
    let record = |name: &str| NodeRecord {
        formats: wire::Formats::OF_THIS_BUILD,
        addr: name.into(),
        version: 1,
        intent: Intent::Serve,
        name: name.into(),
        machine: name.into(),
    };
    let node_records = ["n1", "n2", "n3"].map(record);
    let voters = (1..).zip(node_records.clone()).map(|(id, NodeRecord { name, addr, machine, .. })| Member {
        replica: ReplicaId(id),
        name,
        addr,
        machine,
        disk: DiskId(1),
        boot: Boot(1),
    });
    let marker = Marker { prefix: Prefix::ROOT, epoch: Epoch(1), group: GroupId(1) };
    let route = Arc::new(Route { marker, roster: Roster::of(voters.collect()), term: 1, leader: ReplicaId(3) });
    for answering in [2, 3] {
        let survey = Survey {
            node_records: node_records.to_vec(),
            statuses: node_records[..answering].iter().map(|it| (it.addr.clone(), status(it))).collect(),
            other_versions: Default::default(),
            withheld: Default::default(),
            routes: vec![route.clone()],
        };
        let worst = &Status::of(&survey).findings[0];
        assert_eq!(worst.code, "no_majority", "status does not name the lost majority");
        assert!(worst.advice.starts_with("Bring back n1, n2 and n3, with the same data folder."), "{}", worst.advice);
    }
}
