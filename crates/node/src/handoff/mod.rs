//! Splits and merges, as their leaders drive them. `ledger::handoff` has the rules.

pub(crate) mod birthright;
pub(crate) mod giver;
mod lightening;
pub(crate) mod parcel_dedup;
pub(crate) mod planner;
mod timeouts;
