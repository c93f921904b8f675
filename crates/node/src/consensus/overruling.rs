//! A group that an operator has let serve without the archive may be old copies all the same.
//!
//! **Invariant:** such a group is *overruled* until one of its leaders has compared it with the archive, and until then it
//! changes no roster and takes no unsealed handoff further. So its routes have no epoch and no roster that the latest folders
//! lack, and cannot get those deleted.
//!
//! That outlasts leaders and restarts. The message that vouches for a replica outright also tells it this. It logs that, and
//! tells whoever it votes for.

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};
use wire::{Format, RaftMessage};

use super::{Consensus, vouching::IN_DOUBT};
use crate::env::{Env, wal::Record};

/// The context of an overruled replica's votes, appends and heartbeats, unless they are in doubt.
const OVERRULED: Bytes = Bytes::from_static(b"!");

#[derive(Default, PartialEq)]
pub(super) enum Overruling {
    #[default]
    None,
    /// The cluster's format has no record for it.
    Unlogged,
    Logged,
}

impl Consensus {
    pub fn is_overruled(&self) -> bool {
        self.overruling != Overruling::None
    }

    pub fn set_overruled(&mut self, is_overruled: bool, env: &mut Env) {
        let state = match is_overruled {
            false => Overruling::None,
            true if env.format >= Format::REPAIRS => Overruling::Logged,
            true => Overruling::Unlogged,
        };
        if (state == Overruling::Logged) != (self.overruling == Overruling::Logged) {
            self.last_write = env.wal.append(&Record::Overruled { replica: self.id(), is_overruled });
        }
        self.overruling = state;
    }

    /// The record that a checkpoint writes for it.
    pub fn restate_overruling(&self) -> Option<Record> {
        (self.overruling == Overruling::Logged).then_some(Record::Overruled { replica: self.id(), is_overruled: true })
    }

    pub(super) fn hear_of_overruling(&mut self, message: &Message, env: &mut Env) {
        let is_overruled = message.context == OVERRULED;
        match message.msg_type {
            _ if message.term < self.term() || message.context == IN_DOUBT => {}
            MessageType::MsgAppend | MessageType::MsgHeartbeat => self.set_overruled(is_overruled, env),
            MessageType::MsgRequestVoteResponse if is_overruled => self.set_overruled(true, env),
            _ => {}
        }
    }

    pub(super) fn stamp_overruling(&self, kind: MessageType, envelope: &mut RaftMessage) {
        use MessageType::*;
        let is_told = matches!(kind, MsgAppend | MsgHeartbeat | MsgRequestVoteResponse);
        if is_told && self.is_overruled() && envelope.context != IN_DOUBT {
            envelope.context = OVERRULED;
        }
    }
}
