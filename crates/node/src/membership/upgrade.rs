//! The format that the cluster writes, and how it is raised.
//!
//! **Invariant:** a node logs a format before anything that is written in it, and names it in every packet. A node that
//! hears of a later format takes it up before it reads that packet's messages, or else stops. So no build ever meets
//! what it cannot read: it first meets the number, and refuses by name.
//!
//! The format only rises, and only on an operator's order, which is refused unless every node's record says that its
//! build supports it. The leader of the first key takes the order, because a leader's disk is vouched for: an old copy
//! could know of too few nodes. A record may still trail gossip. Then a node stops until it is given the right build, and
//! nothing is lost.
//!
//! The one exception is a *migration*: a node that starts on a folder of a format before its build's oldest raises it to
//! that. Nothing needs converting, since a format only adds to the one before. Such a node and a
//! program that lacks the format exchange no message: the first drops the other's packets, and the second stops.

use wire::{Addr, Format, PeerMessage};

use crate::{Effect, cluster::gossip::Hints, env::Env};

/// Carries out an operator's order to write this format from now on, or says why not. It is idempotent. The caller must then commit
/// an entry, whose packets name the format, before it confirms the order.
pub(crate) fn upgrade(format: Format, hints: &Hints, env: &mut Env) -> Result<(), String> {
    if format <= env.format {
        return Ok(());
    }
    if let Err(unsupported) = env.config.formats.check(format) {
        return Err(format!("{} supports only {}", env.config.name, unsupported.supported));
    }
    // A node that is known only by its address has not said what it supports. A released one holds nothing.
    let supports = |addr| hints.node_records().get(addr).is_some_and(|it| it.formats.check(format).is_ok());
    if let Some(addr) = hints.nodes().iter().find(|addr| !supports(*addr)) {
        let name = hints.node_records().get(addr).map_or(addr.as_str(), |it| &it.name);
        return Err(format!("{name} does not support format {format}; upgrade or remove it first"));
    }
    env.raise_format(format);
    Ok(())
}

/// Takes up the format of a packet from this node's cluster, or from the one that it is joining. Returns whether the
/// packet may be read. An earlier format is that of a node which has yet to hear of an upgrade, and is no reason to stop.
/// If it is too early for this build, the sender is told of the present one, and takes that up or stops.
pub(crate) fn follow_format(from: &Addr, format: Format, env: &mut Env) -> bool {
    match env.config.formats.check(format) {
        Ok(()) => env.raise_format(format),
        Err(_)
            if format < env.format
                && let Some(cluster_config) = env.cluster_config =>
        {
            env.output.send(from, PeerMessage::Welcome(cluster_config));
            return false;
        }
        Err(unsupported) => {
            env.output.effects.push(Effect::Stop(format!("the cluster of the node at {from} {unsupported}")));
            return false;
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use wire::{DataOp, Formats, Op, Packet, Request};

    use super::*;
    use crate::{
        Event, Node, Now, Recovery,
        env::wal::{Record, encode},
        testing,
    };

    const OLDEST: Format = Formats::OF_THIS_BUILD.oldest;

    fn member(format: Format) -> Node {
        let mut recovery = Recovery::default();
        recovery
            .replay(&[Record::Format(format), Record::Joined(testing::CLUSTER)].map(|it| encode(&it)).concat())
            .unwrap();
        testing::start(testing::config("n1"), recovery).unwrap()
    }

    #[test]
    fn the_first_record_that_a_node_adds_to_an_old_folder_is_its_new_format() {
        for format in [Format::V1, Format::V2] {
            let written = |effect| if let Effect::Log(write) = effect { Some(write.bytes) } else { None };
            let first = member(format).turn(Now::default()).find_map(written).unwrap();
            assert!(first.starts_with(&encode(&Record::Format(OLDEST))));
        }
    }

    #[test]
    fn a_packet_of_too_old_a_format_is_not_read_and_its_sender_is_told_the_present_one() {
        let (mut node, question) =
            (member(Format::V2), PeerMessage::Request(Request::new(1, false, Op::Data(DataOp::Cluster))));
        let packet = Packet { format: Format::V2, ..testing::packet(vec![question]) };
        node.handle(Now::default(), Event::Packet("n2".into(), packet));
        let sent =
            |effect| if let Effect::Send(_, packet) = effect { Some((packet.format, packet.messages)) } else { None };
        let sent = Vec::from_iter(node.turn(Now::default()).filter_map(sent));
        assert_eq!(sent, [(OLDEST, vec![PeerMessage::Welcome(testing::CLUSTER)])]);
    }
}
