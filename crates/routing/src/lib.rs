//! Finds the owner of a key, and keeps asking until it answers. Clients use it, and so do nodes between shards.
//!
//! Nothing here bears on safety: every request may be sent again, to any node, and only an owner answers it.
//! A wrong guess costs time. There is no I/O and no clock; times are durations since any fixed moment.

mod calls;
mod peer_health;
mod routes;
mod target;
mod throttle;
mod timer_queue;

pub use calls::{Calls, Dialling, Work};
pub use routes::Routes;
pub use target::Target;
