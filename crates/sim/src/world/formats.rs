//! Checks that nothing is sent that an earlier version could not read. Every simulated version is this code, and could.

use ledger::{Command, Step, Timestamp};
use wire::{Format, Formats, Joint, Packet, PeerMessage, Roster};

use crate::Failure;

/// The oldest format in service that has a message, and all that it carries.
fn since(message: &PeerMessage) -> Format {
    if matches!(message, PeerMessage::Response(it) if matches!(it.answer, wire::Answer::SpoiledInPart { .. })) {
        return Format::V5;
    }
    let entries = message.raft().into_iter().flat_map(|message| &message.entries);
    let rosters = entries.clone().filter(|entry| entry.changes_roster).map(|entry| {
        match postcard::from_bytes::<Roster>(&entry.data).expect("a roster could not be decoded").joint {
            Some(Joint::Adding(_) | Joint::Removing(_)) => Format::V5,
            Some(Joint::Replacing(_)) | None => Format::V4,
        }
    });
    let own = rosters.fold(Format::V4, Format::max);
    let commands = entries.filter(|entry| !entry.changes_roster && !entry.data.is_empty()).flat_map(|entry| {
        postcard::from_bytes::<(Timestamp, Vec<Command>)>(&entry.data).expect("a log entry could not be decoded").1
    });
    let since = |command| match command {
        Command::ClearCap(_) => Format::V5,
        Command::Handoff(step) if matches!(*step, Step::PackPatch { .. } | Step::Patch { .. }) => Format::V5,
        Command::Resume(_) | Command::CompleteRebuilt { .. } | Command::PayAs { .. } | Command::Fund { .. } => {
            Format::V5
        }
        _ => Format::V4,
    };
    commands.map(since).fold(own, Format::max)
}

pub fn check(packet: &Packet) -> Result<(), Failure> {
    let is_old = packet.format < Formats::OF_THIS_BUILD.newest;
    if is_old && packet.messages.iter().any(|message| since(message) > packet.format) {
        return Err(Failure::EarlyCommand(packet.format));
    }
    Ok(())
}
