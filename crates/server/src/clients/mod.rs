//! Incoming connections: the binary protocol on the client thread, and the HTTP API on a thread of its own.

pub mod auth;
mod connection;
pub mod http;
mod listener;
pub mod thread;
mod unauthenticated;
