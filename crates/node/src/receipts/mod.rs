//! Carries credits from the payer's shard to the payee's.

pub(crate) mod agenda;
mod delivery_rate;
pub(crate) mod incoming;
pub(crate) mod levelling;
mod queue;
pub(crate) mod reminders;
pub(crate) mod sender;
mod timeouts;
