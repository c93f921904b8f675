//! Non-blocking sockets, and the limits on them. Nothing here knows which thread uses it.

mod bulk_limit;
pub mod fd_budget;
pub mod loss;
pub mod peer_connection;
pub mod poller;
pub mod prefetch;
pub mod socket;
pub mod source;
pub mod stream;
pub mod tcp_info;
