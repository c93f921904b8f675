//! Stops a node for good, once a restore has replaced its cluster.
//!
//! **Invariant:** a node that has seen the fence takes in nothing more, and stops only when that is in its log. So it
//! does not serve after a restart either, though the archive may be out of its reach by then.
//!
//! It also tells the other nodes, which may not reach the archive themselves. Nothing can stop a majority that hears from
//! neither: that is no different from an outage, through which it must serve.

use wire::{Format, PeerMessage};

use crate::{Effect, Node, env::wal::Record};

const STOP_REASON: &str = "stopping for good, because a restore has replaced this cluster: its archive is fenced. The \
                        files are untouched. To use this machine in the new cluster, give it an empty folder";

impl Node {
    pub(super) fn fence(&mut self) {
        if std::mem::replace(&mut self.is_fenced, true) {
            return;
        }
        if self.cx.env.format >= Format::REPAIRS {
            self.cx.hints.nodes().iter().for_each(|node| self.cx.env.output.send(node, PeerMessage::Fenced));
        }
        self.cx.env.wal.append(&Record::Fenced);
        self.cx.env.wal.after_sync(Effect::Stop(STOP_REASON.into()));
    }

    /// For a node that finds the fence in its log. Nothing that it does in its first turn is carried out.
    pub(super) fn stay_fenced(&mut self) {
        self.is_fenced = true;
        self.cx.env.output.effects.insert(0, Effect::Stop(STOP_REASON.into()));
    }
}
