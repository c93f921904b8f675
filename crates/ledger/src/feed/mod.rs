//! A shard's part in the change feed. The feed stores nothing of its own: its events are records of the history.

mod dating;
mod reading;
mod recording;
mod replay;
mod share;

pub use self::{reading::FeedProgress, replay::Replay};
