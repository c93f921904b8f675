//! Carries credits from the payer's shard to the payee's.

pub(crate) mod delivery_rate;
pub(crate) mod incoming;
pub(crate) mod levelling;
pub(crate) mod sender;
mod timeouts;
