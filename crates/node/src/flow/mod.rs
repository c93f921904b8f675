//! Flow control: what a node does with more work than it can take. Only latency and throughput depend on it, never an
//! answer. `docs/internals/flow-control.md` has the whole design, with its limits in figures.
//!
//! On a small machine a frame from a client costs far more than a payment in it, and a refusal costs as much as an answer.
//! So an overloaded node has its callers send fewer and fuller frames, and refuses only what it has no room to hold.
//!
//! | part | decides |
//! | --- | --- |
//! | [`delay`] | whether the node is *congested*: the one measure, on which the next three depend |
//! | `node::admission` | what comes first: other nodes' work, then answers, then clients' new requests |
//! | [`pacing`] | when each caller may send its next frame. `routing::throttle` is the caller's half |
//! | [`budget`] | when background work may take a step |
//! | [`backpressure`] | how much may be added to a backlog of receipts, uncopied changes or unarchived records |
//! | [`links`] | how many bytes of snapshots may be on their way to each node |
//! | [`intake`] | how many requests one turn may take, so that heartbeats keep their time |
//! | [`readers`] | how many records one turn may walk for statements and lists, and whose come first |
//! | [`shares`] | how much of a bounded queue one token may hold |
//! | [`waits`] | how many of the open requests may wait for any one shard |
//! | [`batching`] | how often to propose an entry |
//! | [`long_beats`] | when a node that is short of CPU proposes half as often |
//! | [`log_pace`] | when a node puts off checkpoints, and keeps the memory that it has freed |
//! | [`upload_size`] | how much to send to the archive at once |

pub(crate) mod backpressure;
pub(crate) mod batching;
pub(crate) mod budget;
pub(crate) mod delay;
pub(crate) mod intake;
pub(crate) mod links;
pub(crate) mod log_pace;
pub(crate) mod long_beats;
pub(crate) mod pacing;
pub(crate) mod readers;
pub(crate) mod shares;
mod timeouts;
pub(crate) mod upload_size;
pub(crate) mod waits;
