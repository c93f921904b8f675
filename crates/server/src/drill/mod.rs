//! What a drill can do to a node that was started with `--drill`. Any other node has none of it.
//!
//! The controls are on the HTTP port, which the faults never cut, and need an admin's token. They last until they are
//! replaced or the process ends.
//!
//! | request | |
//! | --- | --- |
//! | `PUT /drill/faults` | replaces the [`Faults`], and answers once they are in force |
//! | `PUT /drill/holds` | replaces the [`Hold`](wire::Hold)s, likewise |
//! | `GET /drill/status` | the node's [`NodeStatus`](wire::NodeStatus) |
//! | `GET /drill/notes` | a [`Noted`] on each line, as it happens. Each reader also gets those since the last one came |

mod gate;
mod remote;
mod routes;

use std::{collections::BTreeSet, time::Duration};

pub(crate) use gate::Gate;
pub use remote::Remote;
pub(crate) use routes::{Control, router};
use serde::{Deserialize, Serialize};
use wire::{Addr, Note};

/// The default is a healthy node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Faults {
    /// What it sends to these nodes is lost.
    pub mute_to: Nodes,
    /// What these nodes send to it is lost.
    pub deaf_to: Nodes,
    pub mute_to_clients: bool,
    pub deaf_to_clients: bool,
    /// Whatever it asks of the archive fails.
    pub without_archive: bool,
    /// Added to all that it sends to other nodes.
    pub delay: Duration,
    /// Entries and snapshots that arrive wait until this is unset. Heartbeats still pass.
    pub hold_replication: bool,
    /// Added to its wall clock.
    pub skew_ms: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Nodes {
    #[default]
    None,
    These(BTreeSet<Addr>),
    All,
}

impl Nodes {
    pub fn contains(&self, node: &Addr) -> bool {
        match self {
            Nodes::None => false,
            Nodes::These(nodes) => nodes.contains(node),
            Nodes::All => true,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Noted {
    /// Since 1970, by the machine's clock, whatever the node's skew.
    pub micros: u64,
    pub note: Note,
}
