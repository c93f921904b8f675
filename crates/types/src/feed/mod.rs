//! The change feed, as its consumers and the shards speak of it.

mod time;

pub use self::time::FeedTime;
