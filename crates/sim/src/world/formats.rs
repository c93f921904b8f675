//! Checks that nothing is sent that an earlier version could not read. Every simulated version is this code, and could.

use ledger::{Command, Manner, Timestamp};
use wire::{Format, Formats, Op, Packet, PeerMessage, PeerOp, Request};

use crate::Failure;

/// The first row of commands that format 6 lacks.
const FIRST_NEW_COMMAND: u32 = 40;

/// The oldest format in service that has a message, and all that it carries.
fn since(message: &PeerMessage) -> Format {
    if let PeerMessage::Request(Request {
        op: Op::Peer(PeerOp::IsUnsealed { .. } | PeerOp::GroupStatus(_) | PeerOp::Cashiers { .. }),
        ..
    })
    | PeerMessage::Unfit(_) = message
    {
        return Format::V7;
    }
    if let PeerMessage::Lapsed(_) = message {
        return Format::V7;
    }
    let entries = message.raft().into_iter().flat_map(|message| &message.entries);
    let batches = entries.filter(|it| !it.changes_roster && !it.data.is_empty() && !node::is_about_backing(&it.data));
    let commands = batches.flat_map(|entry| {
        postcard::from_bytes::<(Timestamp, Vec<Command>)>(&entry.data).expect("a log entry could not be decoded").1
    });
    commands.map(|command| since_command(&command)).fold(Format::V6, Format::max)
}

fn since_command(command: &Command) -> Format {
    let row = postcard::to_stdvec(command).and_then(|bytes| postcard::from_bytes::<u32>(&bytes));
    let is_new_row = row.expect("a command could not be encoded") >= FIRST_NEW_COMMAND;
    let is_new_step = matches!(command, Command::Handoff(step) if matches!(**step, ledger::Step::PackTersely { .. }));
    if is_new_row || is_new_step || matches!(command, Command::Pay(it) if is_new_manner(it.manner())) {
        Format::V7
    } else {
        Format::V6
    }
}

fn is_new_manner(manner: Manner) -> bool {
    manner.is_claim || manner.takes_back_shares || manner.keeps_expiry || manner.traces_all || manner.owns_new_caps
}

pub fn check(packet: &Packet) -> Result<(), Failure> {
    let is_old = packet.format < Formats::OF_THIS_BUILD.newest;
    if is_old && packet.messages.iter().any(|message| since(message) > packet.format) {
        return Err(Failure::EarlyCommand(packet.format));
    }
    Ok(())
}
