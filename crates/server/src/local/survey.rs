//! Asking the nodes how the cluster stands.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

use access::Credentials;
use anyhow::{Context, Result, ensure};
use ledger::{Key, Marker};
use wire::{Addr, AdminOp, Answer, Hello, MAX_FRAME_BYTES, NodeStatus, Op, Request, Response, Role, Roster};

const TIMEOUT: Duration = Duration::from_secs(2);

/// A shard as its leader describes it.
#[derive(Clone, Debug)]
pub struct Shard {
    pub marker: Marker,
    pub leader: Addr,
    pub roster: Roster,
}

/// Puts one request to one node, once. It follows no redirect.
pub fn ask(node: &Addr, credentials: &Credentials, op: Op) -> Result<Answer> {
    let socket = TcpStream::connect(node.as_str())?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.set_nodelay(true)?;
    let (mut socket, mut bytes) = (credentials.wrap(socket)?, Vec::new());
    wire::encode(&Hello::Client(credentials.secret().clone()), &mut bytes);
    wire::encode(&vec![Request::new(1, false, op)], &mut bytes);
    socket.write_all(&bytes)?;
    bytes.clear();
    loop {
        let mut buffer = [0; 16 << 10];
        let count = socket.read(&mut buffer)?;
        ensure!(count > 0, "{node} closed the connection");
        bytes.extend_from_slice(&buffer[..count]);
        if let Some(mut responses) = wire::decode::<Vec<Response>>(&mut &bytes[..], MAX_FRAME_BYTES)? {
            return Ok(responses.pop().context("an empty frame")?.answer);
        }
    }
}

pub fn status(node: &Addr, credentials: &Credentials) -> Option<NodeStatus> {
    match ask(node, credentials, Op::Admin(AdminOp::Status)) {
        Ok(Answer::Status(status)) => Some(*status),
        _ => None,
    }
}

/// Every shard in key order, or what the first that is not at rest lacks.
pub fn shards_at_rest(statuses: &[NodeStatus], replicas: u8) -> Result<Vec<Shard>, String> {
    let all = || statuses.iter().flat_map(|status| status.replicas.iter().map(move |replica| (status, replica)));
    let leaders = all().filter(|(_, replica)| replica.role == Role::Leader);
    let leaders: Vec<_> = leaders.filter_map(|(node, replica)| Some((replica.marker?, node, replica))).collect();
    let mut shards = Vec::new();
    let mut next = Some(0);
    while let Some(key) = next.map(Key) {
        let owners = leaders.iter().filter(|(marker, ..)| marker.prefix.contains(key));
        let Some(&(marker, node, replica)) = owners.max_by_key(|(marker, _, replica)| (marker.epoch, replica.term))
        else {
            return Err(format!("no leader owns the key {key}"));
        };
        let voters = replica.roster.voters.len();
        if voters < replicas.into() {
            return Err(format!("shard {:?} has {voters} of {replicas} voters", marker.prefix));
        }
        if replica.outdated {
            return Err(format!("shard {:?} is older than its archive; see `pennyrail status`", marker.prefix));
        }
        if !replica.vouched {
            return Err(format!("shard {:?} waits for the archive; see `pennyrail status`", marker.prefix));
        }
        if replica.handoff.is_some() {
            return Err(format!("shard {:?} is in a handoff", marker.prefix));
        }
        shards.push(Shard { marker, leader: node.addr.clone(), roster: replica.roster.clone() });
        next = marker.prefix.last().0.checked_add(1);
    }
    Ok(shards)
}
