//! Checks that nothing is sent that an earlier version could not read. Every simulated version is this code, and could.

use ledger::{Command, Timestamp, Timing};
use wire::{Format, Formats, Joint, Packet, PeerMessage, Roster};

use crate::Failure;

/// The format that introduced a message, or the latest command that it carries.
fn since(message: &PeerMessage) -> Format {
    let own = match message {
        PeerMessage::Mail(_) | PeerMessage::Halted(_) => Format::V4,
        PeerMessage::HeadStart { .. } | PeerMessage::SnapshotEntries(_) => Format::V4,
        PeerMessage::Request(request)
        | PeerMessage::Forward(wire::Envelope { payload: wire::Payload::Request(request), .. })
            if matches!(request.op, wire::Op::Peer(wire::PeerOp::Lull(_))) =>
        {
            Format::V4
        }
        PeerMessage::Forward(envelope) if matches!(envelope.payload, wire::Payload::Letter(_)) => Format::V4,
        PeerMessage::DiskFates(_) | PeerMessage::Jumps(_) | PeerMessage::CreateSized(..) => Format::V4,
        _ => Format::V3,
    };
    let entries = message.raft().into_iter().flat_map(|message| &message.entries);
    let rosters = entries.clone().filter(|entry| entry.changes_roster).map(|entry| {
        match postcard::from_bytes::<Roster>(&entry.data).expect("a roster could not be decoded").joint {
            Some(Joint::Adding(_) | Joint::Removing(_)) => Format::V5,
            Some(Joint::Replacing(_)) | None => Format::V3,
        }
    });
    let own = rosters.fold(own, Format::max);
    let commands = entries.filter(|entry| !entry.changes_roster && !entry.data.is_empty()).flat_map(|entry| {
        postcard::from_bytes::<(Timestamp, Vec<Command>)>(&entry.data).expect("a log entry could not be decoded").1
    });
    let since = |command| match command {
        Command::ClearCap(_) => Format::V5,
        Command::TimeHolds(timings) if timings.iter().any(|it| matches!(it.2, Timing::Left(_) | Timing::Due(_))) => {
            Format::V4
        }
        Command::PayWith { instruction, .. } if instruction.terms.rules.is_some() => Format::V4,
        Command::Resume(_) | Command::CompleteRebuilt { .. } | Command::PayAs { .. } | Command::Fund { .. } => {
            Format::V5
        }
        Command::BeginEra(_) | Command::Load(_) => Format::V4,
        _ => Format::V3,
    };
    commands.map(since).fold(own, Format::max)
}

pub fn check(packet: &Packet) -> Result<(), Failure> {
    let is_old = packet.format < Formats::OF_THIS_BUILD.newest;
    let is_early = packet.condition == wire::Condition::ShortOfDisk && packet.format < Format::V4;
    if is_early || is_old && packet.messages.iter().any(|message| since(message) > packet.format) {
        return Err(Failure::EarlyCommand(packet.format));
    }
    Ok(())
}
