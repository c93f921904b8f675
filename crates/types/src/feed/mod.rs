//! The change feed, as its consumers and the shards speak of it.

mod event;
mod query;
mod time;

pub use self::{
    event::EventId,
    query::{FeedAnswer, FeedQuery, Head, KeyRange, Present, Stretch, Want},
    time::FeedTime,
};
