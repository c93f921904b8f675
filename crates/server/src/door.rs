//! The HTTP door. It has a thread of its own, and reaches the node through the frame port like any other client.

use std::{io, thread};

use axum::{Router, serve::ListenerExt};
use client::Client;
use wire::Addr;

/// `controls` is served beside the API.
pub fn open(listener: std::net::TcpListener, node: Addr, controls: Router) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let listener = tokio::net::TcpListener::from_std(listener)?.tap_io(|socket| drop(socket.set_nodelay(true)));
    let server = axum::serve(listener, http::router(Client::new(vec![node])).merge(controls));
    thread::Builder::new().name("http".into()).spawn(move || runtime.block_on(server.into_future())).map(drop)
}
