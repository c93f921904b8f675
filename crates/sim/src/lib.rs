//! The simulator: the shipped node, disk and client code on a fake clock, network and file system.
//!
//! A [`World`] is a cluster and its clients, and checks its invariants after every step. Two things drive one:
//! [`seeded::run`], in which a seed picks everything, and the scripts in `tests/scripts`.
//!
//! Nothing here reads a real clock or iterates over a randomly seeded map, so a run replays exactly.

#![expect(clippy::disallowed_types, reason = "no caller reaches the simulator's own tables")]

mod calm;
mod coverage;
mod dates;
mod failure;
mod feed;
mod operator;
mod records;
mod restrictions;
pub mod seeded;
mod world;

pub use coverage::{Coverage, Path};
pub use failure::Failure;
pub use world::{
    Call, Capacity, Consumer, Damage, Fault, FaultId, Group, Habits, Parties, Party, Sent, Shape, Traffic, Weather,
    World,
};
