//! What a drill can do to a node that was started with `--drill`. Any other node has none of it.
//!
//! The controls are on the HTTP port, which the faults never cut, and need an admin's token. They last until they are
//! replaced or the process ends.
//!
//! | request | |
//! | --- | --- |
//! | `PUT /drill/faults` | replaces the [`Faults`], and answers once they are in force |
//! | `PUT /drill/holds` | replaces the [`Failpoint`](wire::Failpoint)s, likewise |
//! | `GET /drill/status` | the node's [`NodeStatus`](wire::NodeStatus) |
//! | `GET /drill/notes` | a [`Noted`] on each line, as it happens. Each reader also gets those since the last one came |

mod gate;
mod remote;
mod routes;

pub(crate) use gate::Gate;
pub use remote::{ControlLink, Notes, Remote};
pub(crate) use routes::router;
use serde::{Deserialize, Serialize};
use wire::Note;

pub use crate::control::{Faults, Nodes};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Noted {
    /// Since 1970, by the machine's clock, whatever the node's skew.
    pub micros: u64,
    pub note: Note,
}
