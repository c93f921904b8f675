//! Flow control: how often to batch, how fast to copy, and when to slow payments down.
//! Only latency and throughput depend on it, never an answer. Admission control is in `node::admission`.

pub(crate) mod backpressure;
pub(crate) mod batching;
pub(crate) mod budget;
pub(crate) mod delay;
pub(crate) mod pacing;
pub(crate) mod shares;
