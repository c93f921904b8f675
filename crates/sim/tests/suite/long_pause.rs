//! 10,000 clients at a light load, on the machines of `crowd.rs`, just after a shard has had its majority back.

use std::time::Duration;

use sim::Fault;

use crate::fixtures::crowd::{assert_prompt, cluster, offer, shape, shards};

const SECOND: Duration = Duration::from_secs(1);

/// The leader and one follower are paused, and then go on. Promise 12 gives the cluster 10 seconds to be normal again,
/// and flow-control.md says that no pause is longer than 2 s.
fn serve_after_a_pause_of(seconds: u32) {
    let mut world = cluster(shape(3), 1, &[]);
    offer(&mut world, 2000, 1, |_| true);
    let (_, nodes) = shards(&world).remove(0);
    let pause = |&node| world.inject(Fault::Pause { node, suspended: false }).unwrap();
    let faults = Vec::from_iter(nodes[..2].iter().map(pause));
    offer(&mut world, 2000, 3, |_| true);
    offer(&mut world, 10, seconds - 3, |_| true);
    faults.into_iter().for_each(|fault| world.heal(fault).unwrap());
    offer(&mut world, 2000, 10, |_| true);
    let first = world.calls().len();
    offer(&mut world, 2000, 1, |_| true);
    world.run_for(60 * SECOND).unwrap();
    assert_prompt(&world, world.calls()[first..].iter(), 2 * SECOND);
}

#[test]
fn service_is_normal_ten_seconds_after_a_short_pause() {
    serve_after_a_pause_of(3);
}

#[test]
#[ignore = "long"]
fn service_is_normal_ten_seconds_after_a_long_pause() {
    serve_after_a_pause_of(20);
}
