//! Stops a node for good, once a restore has replaced its cluster.
//!
//! **Invariant:** a node that has seen the fence takes in nothing more, says nothing but that, and stops only when that is
//! in its log. So it does not serve after a restart either, though the archive may be out of its reach by then.
//!
//! The other nodes may not reach the archive themselves. So it tells them again and again before it stops, and does so at
//! every later start. It awaits no answer, since after a disaster most will never give one. A node that hears from neither
//! is stopped by the end of its [lease](crate::context::lease).

use std::time::Duration;

use wire::PeerMessage;

use super::timeouts::{TELLING_INTERVAL, TELLING_TIMEOUT};
use crate::{
    Effect,
    cluster::gossip::Hints,
    env::{
        Env,
        output::Output,
        wal::{Record, Wal},
    },
};

const STOP_REASON: &str = "stopping for good, because a restore has replaced this cluster: its archive is fenced. The \
                        files are untouched. To use this machine in the new cluster, give it an empty folder";

pub(crate) struct Fence {
    /// When the node next tells the others.
    pub next_turn: Duration,
    stops_at: Duration,
}

impl Fence {
    /// For a node that has just seen the fence.
    pub fn seen(hints: &Hints, env: &mut Env) -> Fence {
        env.wal.append(&Record::Fenced);
        Fence::new(hints, env)
    }

    /// For a node that finds the fence in its log. Nothing that its replicas have done as they started is carried out.
    pub fn recalled(hints: &Hints, env: &mut Env) -> Fence {
        (env.output, env.wal) = (Output::default(), Wal::new(0, 0));
        Fence::new(hints, env)
    }

    fn new(hints: &Hints, env: &Env) -> Fence {
        let can_tell = hints.nodes().iter().any(|it| *it != env.config.addr);
        Fence { next_turn: env.now, stops_at: env.now + if can_tell { TELLING_TIMEOUT } else { Duration::ZERO } }
    }

    /// All that a fenced node does in a turn.
    pub fn tell(&mut self, hints: &Hints, env: &mut Env) {
        if env.now < self.next_turn {
            return;
        }
        self.next_turn = env.now + TELLING_INTERVAL;
        if env.now >= self.stops_at {
            self.stops_at = Duration::MAX;
            env.wal.after_sync(Effect::Stop(STOP_REASON.into()));
        }
        let nodes = hints.nodes();
        nodes.iter().filter(|it| **it != env.config.addr).for_each(|it| env.output.send(it, PeerMessage::Fenced));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ArchiveResult, Event, Node, Now, Recovery, env::wal::encode, testing};

    fn start(is_fenced: bool) -> Node {
        let mut recovery = Recovery::default();
        let log = [Record::Format(wire::Format::V3), Record::Joined(testing::CLUSTER), Record::Met(vec!["n2".into()])];
        log.iter().chain(is_fenced.then_some(&Record::Fenced)).for_each(|it| recovery.replay(&encode(it)).unwrap());
        testing::start(testing::config("n1"), recovery).unwrap()
    }

    /// Runs the node for five seconds, on a disk that syncs at once or never. Returns when it last told of the fence, and whether it stopped.
    fn run(node: &mut Node, syncs: bool) -> (Duration, bool) {
        let mut told = Duration::ZERO;
        for elapsed in (0..500).map(|tick| Duration::from_millis(10 * tick)) {
            for effect in node.turn(Now { elapsed, ..Now::default() }) {
                match effect {
                    Effect::Send(_, packet) if packet.messages == [PeerMessage::Fenced] => told = elapsed,
                    Effect::Log(_) if elapsed.is_zero() => {}
                    Effect::Stop(_) => return (told, true),
                    effect => panic!("a fenced node did more than tell: {effect:?}"),
                }
            }
            node.handle(Now { elapsed, ..Now::default() }, Event::Logged(syncs.into()));
        }
        (told, false)
    }

    #[test]
    fn a_node_that_sees_the_fence_repeats_that_and_stops_once_it_is_synced() {
        for syncs in [false, true] {
            let mut node = start(false);
            node.handle(Now::default(), Event::Archive(ArchiveResult::Fenced));
            let (told, has_stopped) = run(&mut node, syncs);
            assert!(told > Duration::from_secs(2));
            assert_eq!(has_stopped, syncs);
        }
    }

    #[test]
    fn a_node_that_finds_the_fence_in_its_log_tells_the_others_again() {
        let (told, has_stopped) = run(&mut start(true), false);
        assert!(told > Duration::from_secs(2) && has_stopped);
    }
}
