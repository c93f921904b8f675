//! Finds the owner of a key, and keeps asking until it answers. Clients use it, and so do nodes between shards.
//!
//! Nothing here bears on safety: every request may be sent again, to any node, and only an owner answers it.
//! A wrong guess costs time. There is no I/O and no clock; times are durations since any fixed moment.

/// A number from the environment, for an experiment.
macro_rules! switch {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> =
            std::sync::LazyLock::new(|| std::env::var($name).map_or($default, |it| it.parse().unwrap()));
        *VALUE
    }};
}

mod calls;
mod peer_health;
mod routes;
mod target;
mod throttle;
mod timer_queue;

pub use calls::{Calls, Dialling, Work};
pub use routes::Routes;
pub use target::Target;
