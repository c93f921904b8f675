//! Checks that nothing is sent that an earlier release could not read. Every simulated release is this code, and could.

use ledger::{Command, Timestamp};
use wire::{Format, Formats, Packet, PeerMessage};

use crate::Failure;

/// The format that introduced a command.
fn since(command: &Command) -> Format {
    match command {
        Command::AcknowledgeGaps { .. } => Format::ACKNOWLEDGED_GAPS,
        _ => Format::FIRST,
    }
}

pub fn check(packet: &Packet) -> Result<(), Failure> {
    if packet.format >= Formats::OF_THIS_BUILD.newest {
        return Ok(());
    }
    for message in &packet.messages {
        if matches!(message, PeerMessage::RaftWithBoots(..)) && packet.format < Format::REPAIRS {
            return Err(Failure::EarlyCommand(packet.format));
        }
        let Some(message) = message.raft() else { continue };
        for entry in message.entries.iter().filter(|entry| !entry.changes_roster && !entry.data.is_empty()) {
            let (_, commands): (Timestamp, Vec<Command>) =
                postcard::from_bytes(&entry.data).expect("a log entry could not be decoded");
            if commands.iter().any(|command| since(command) > packet.format) {
                return Err(Failure::EarlyCommand(packet.format));
            }
        }
    }
    Ok(())
}
