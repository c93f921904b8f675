//! Writes a shard's history to the archive, and notices a shard that is older than its archive.

pub(crate) mod archiving;
pub(crate) mod forgetter;
pub(crate) mod key_ages;
mod pace;
pub(crate) mod rollback;
pub(crate) mod rounds;
pub(crate) mod stand_in;
pub(crate) mod survivor;
mod timeouts;
