//! Checks that nothing is sent that an earlier version could not read. Every simulated version is this code, and could.

use ledger::{Command, Timestamp};
use wire::{Answer, DataOp, Format, Formats, Op, Packet, PeerMessage, PeerOp, Request, Response};

use crate::Failure;

/// The first row of commands that format 5 lacks.
const FIRST_NEW_COMMAND: u32 = 28;

/// The oldest format in service that has a message, and all that it carries.
fn since(message: &PeerMessage) -> Format {
    match message {
        PeerMessage::ThisReading(..)
        | PeerMessage::Settings(_)
        | PeerMessage::Rebuilds(_)
        | PeerMessage::Request(Request { op: Op::Data(wire::DataOp::Search(ledger::Query::Placed { .. })), .. })
        | PeerMessage::Marked { .. }
        | PeerMessage::Stopping { .. }
        | PeerMessage::ToScribe(_)
        | PeerMessage::FromScribe(..)
        | PeerMessage::LastSlice { .. }
        | PeerMessage::Request(Request { op: Op::Admin(wire::AdminOp::Scribing), .. })
        | PeerMessage::LookForMe(_)
        | PeerMessage::Looked(_)
        | PeerMessage::Request(Request {
            op: Op::Peer(PeerOp::LogToken { .. } | PeerOp::ConfirmRevocation(_) | PeerOp::Poll(_)),
            ..
        })
        | PeerMessage::Request(Request { op: Op::Data(DataOp::Find(_) | DataOp::SetLabels(_)), .. })
        | PeerMessage::Response(Response {
            answer: Answer::Find(_) | Answer::FullCut(_) | Answer::Logged(_) | Answer::Logs(_),
            ..
        }) => return Format::V6,
        _ => {}
    }
    let entries = message.raft().into_iter().flat_map(|message| &message.entries);
    if entries.clone().any(|entry| !entry.changes_roster && node::is_about_backing(&entry.data)) {
        return Format::V6;
    }
    let commands = entries.filter(|entry| !entry.changes_roster && !entry.data.is_empty()).flat_map(|entry| {
        postcard::from_bytes::<(Timestamp, Vec<Command>)>(&entry.data).expect("a log entry could not be decoded").1
    });
    commands.map(|command| since_command(&command)).fold(Format::V5, Format::max)
}

fn since_command(command: &Command) -> Format {
    let row = postcard::to_stdvec(command).and_then(|bytes| postcard::from_bytes::<u32>(&bytes));
    if row.expect("a command could not be encoded") < FIRST_NEW_COMMAND { Format::V5 } else { Format::V6 }
}

pub fn check(packet: &Packet) -> Result<(), Failure> {
    let is_old = packet.format < Formats::OF_THIS_BUILD.newest;
    if is_old && packet.messages.iter().any(|message| since(message) > packet.format) {
        return Err(Failure::EarlyCommand(packet.format));
    }
    Ok(())
}
