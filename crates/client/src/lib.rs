//! The Pennyrail client library. [`Session`] is the protocol alone, with no sockets and no clock.

mod reply;
mod session;

pub use reply::{Commit, Error, Opened, PayError, Reply, Unknown};
pub use session::{Ask, Session, Wait};
