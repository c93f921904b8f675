//! Incoming connections: the binary protocol on the client thread or the event loop, and the HTTP API on threads of its own.

pub mod auth;
mod connection;
mod handshakes;
pub mod http;
pub mod http_thread;
mod listener;
pub mod sockets;
mod unauthenticated;
mod worker;
