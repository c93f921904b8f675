//! Checks that nothing is sent that an earlier release could not read. Every simulated release is this code, and could.

use ledger::{Command, Timestamp, Timing};
use wire::{Answer, Format, Formats, Op, Packet, PeerMessage, PeerOp, Request, Response};

use crate::Failure;

/// The format that introduced a message, or the latest command that it carries.
fn since(message: &PeerMessage) -> Format {
    let own = match message {
        PeerMessage::DiskFates(_) | PeerMessage::CreateSized(..) => Format::V4,
        PeerMessage::Absent { .. } | PeerMessage::Fenced | PeerMessage::RaftWithBoots(..) => Format::V3,
        PeerMessage::WhatTime(_) | PeerMessage::ThisTime(_) => Format::V3,
        PeerMessage::Room(_) | PeerMessage::SnapshotFragment(_) | PeerMessage::ReceiverMoved(..) => Format::V3,
        PeerMessage::Response(Response { answer: Answer::Backlog { .. }, .. }) => Format::V3,
        PeerMessage::Request(Request { op: Op::EditPolicy(_) | Op::EditPolicyIf(..), .. }) => Format::V3,
        PeerMessage::Request(Request { op: Op::OpenAs { .. } | Op::IssueAs { .. } | Op::AssignIf(..), .. }) => {
            Format::V3
        }
        PeerMessage::Request(Request { op: Op::Peer(PeerOp::CheckedImport { .. }), .. }) => Format::V3,
        PeerMessage::Request(Request { op: Op::Peer(PeerOp::Release { .. }), .. }) => Format::V3,
        _ => Format::V1,
    };
    let entries = message.raft().into_iter().flat_map(|message| &message.entries);
    let commands = entries.filter(|entry| !entry.changes_roster && !entry.data.is_empty()).flat_map(|entry| {
        postcard::from_bytes::<(Timestamp, Vec<Command>)>(&entry.data).expect("a log entry could not be decoded").1
    });
    let since = |command| match command {
        Command::AcknowledgeGaps { .. } => Format::V2,
        Command::OpenAs { .. } | Command::IssueAs { .. } => Format::V3,
        Command::TimeHolds(timings) if timings.iter().any(|it| matches!(it.2, Timing::Left(_))) => Format::V4,
        Command::OpenTimedHold { .. } | Command::TimeHolds(_) => Format::V3,
        _ => Format::V1,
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
