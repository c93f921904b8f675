//! The cluster that a script's first command stands for.

use std::time::Duration;

use disk::Sizes;
use node::Limits;
use sim::{Capacity, Shape};
use wire::Policy;

use super::{Result, command::Command};

pub fn shape(command: &Command) -> Result<Shape> {
    let &Command::Cluster {
        nodes,
        replicas,
        tail_bytes,
        open_requests,
        slice_records,
        outbox_receipts,
        delivery_receipts,
        unarchived_records,
        retry_window,
        split_above,
        accounts,
        consolidated_accounts,
        cost,
        packet_cost,
        link_bandwidth,
        archive_bandwidth,
        formats: _,
    } = command
    else {
        return Err("a script starts with `cluster`".into());
    };
    let usual = Limits::default();
    let (autoscale, merge_below) = (split_above.is_some(), split_above.map(|ops| ops / 3));
    Ok(Shape {
        zones: 0,
        nodes,
        machines: nodes,
        clients: 2,
        replicas: replicas.unwrap_or(nodes.min(3) as u8),
        max_depth: 4,
        policy: Policy {
            autoscale,
            split_above,
            merge_below,
            merge_after: Duration::from_secs(2),
            min_nodes: 0,
            ..Policy::default()
        },
        memory_bytes: accounts.map_or(1 << 30, |accounts| accounts * 128),
        limits: Limits {
            tail_bytes: tail_bytes.unwrap_or(usual.tail_bytes),
            open_requests: open_requests.unwrap_or(usual.open_requests),
            slice_records: slice_records.unwrap_or(usual.slice_records),
            outbox_receipts: outbox_receipts.unwrap_or(usual.outbox_receipts),
            delivery_receipts: delivery_receipts.unwrap_or(usual.delivery_receipts),
            unarchived_records: unarchived_records.unwrap_or(usual.unarchived_records),
            consolidated_accounts: consolidated_accounts.unwrap_or(usual.consolidated_accounts),
            retry_window: retry_window.map_or(usual.retry_window, Duration::from),
            ..usual
        },
        sizes: Sizes::default(),
        network_latency: Duration::from_micros(200),
        disk_latency: Duration::from_micros(200),
        event_cost: cost.map_or(Duration::from_micros(2), Duration::from),
        capacity: Capacity {
            packet_cost: packet_cost.map_or(Duration::ZERO, Duration::from),
            link_bandwidth,
            archive_bandwidth,
            ..Capacity::default()
        },
    })
}
