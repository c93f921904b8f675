//! Connects to a host whose name may be slow to resolve, and some of whose addresses may be dead.
//!
//! | module | |
//! | --- | --- |
//! | `names` | looks a name up once for all who want it, however long that takes |
//! | `race` | tries several addresses, and takes the first that answers |

mod names;
mod race;

pub use names::{resolve, resolve_blocking};
pub use race::{connect, first_success};
