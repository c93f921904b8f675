//! The cluster that a seed picks. Limits are shrunk so that a few hundred operations reach what otherwise takes
//! millions: copies in many pieces, snapshots for laggards, checkpoints, full queues.

use std::time::Duration;

use disk::Sizes;
use node::Limits;
use rand::{Rng, rngs::SmallRng};
use wire::Policy;

use super::pick;
use crate::{Capacity, Shape};

/// One that owes nothing but right answers.
pub fn any(rng: &mut SmallRng) -> Shape {
    let healthy = healthy(rng);
    Shape {
        // The least holds 16 accounts.
        memory_bytes: pick(rng, &[2 << 10, 1 << 30, 1 << 30]),
        limits: Limits {
            open_requests: pick(rng, &[8, 32, 100_000, 100_000]),
            batch_commands: pick(rng, &[1, 3, 4096]),
            delivery_receipts: pick(rng, &[1, 3, 4096]),
            outbox_receipts: pick(rng, &[4, 1_000_000, 1_000_000]),
            slice_records: pick(rng, &[2, 8, 32, 4096]),
            remembered_records: pick(rng, &[4, 64, 1 << 20]),
            unarchived_records: pick(rng, &[16, 1 << 20, 1 << 20]),
            consolidated_accounts: pick(rng, &[32, 1 << 20]),
            file_rows: pick(rng, &[2, 16, 1 << 20]),
            cached_payees: pick(rng, &[2, 1024]),
            replace_after: Duration::from_millis(pick(rng, &[1000, 2000, 4000])),
            abort_after: Duration::from_millis(pick(rng, &[500, 1000, 3000])),
            ..healthy.limits
        },
        network_latency: Duration::from_micros(pick(rng, &[50, 300, 2000, 5000])),
        disk_latency: Duration::from_micros(pick(rng, &[100, 1000, 4000])),
        ..healthy
    }
}

/// One on a good network and good disks, with room for its load. It owes the time promises too.
pub fn healthy(rng: &mut SmallRng) -> Shape {
    let replicas = pick(rng, &[3, 3, 3, 3, 5]);
    let nodes = usize::from(replicas) + pick(rng, &[0, 1, 1, 2, 2, 4]);
    let policy = Policy {
        autoscale: rng.random_ratio(1, 4),
        split_above: Some(pick(rng, &[10, 20])),
        merge_below: Some(pick(rng, &[4, 8])),
        merge_after: Duration::from_millis(pick(rng, &[500, 2000])),
        min_nodes: 0,
        ..Policy::default()
    };
    Shape {
        nodes,
        machines: pick(rng, &[nodes, nodes, nodes, replicas.into()]),
        zones: 0,
        clients: rng.random_range(2..=4),
        replicas,
        max_depth: pick(rng, &[1, 2, 2, 3]),
        policy,
        memory_bytes: 1 << 30,
        limits: Limits {
            slice_records: pick(rng, &[16, 4096]),
            tail_bytes: pick(rng, &[256, 4096, 1 << 20]),
            log_bytes: pick(rng, &[8 << 10, 32 << 10, 1 << 20]),
            replace_after: Duration::from_secs(pick(rng, &[2, 10])),
            retry_window: Duration::from_millis(pick(rng, &[30, 300, 3000, 12_000])),
            // With the default, so few nodes never forward for each other.
            direct_nodes: pick(rng, &[0, 0, Limits::default().direct_nodes]),
            // No run comes near these, but nodes that have limits tell each other of their room.
            max_accounts: node::max_accounts(1 << 30),
            max_unarchived: node::max_unarchived(1 << 30),
            trail_waybills: if nodes.is_multiple_of(2) { 6 } else { Limits::default().trail_waybills },
            ..Limits::default()
        },
        sizes: Sizes { first_segment_bytes: 2 << 10, largest_segment_bytes: pick(rng, &[4 << 10, 32 << 10]) },
        network_latency: Duration::from_micros(pick(rng, &[50, 300, 1000])),
        disk_latency: Duration::from_micros(pick(rng, &[100, 1000])),
        event_cost: Duration::from_micros(pick(rng, &[10, 100])),
        capacity: Capacity::default(),
    }
}
