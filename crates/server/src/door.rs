//! The HTTP door. It has a thread of its own, and reaches the node through the frame port like any other client.

use std::{io, sync::Arc, thread};

use axum::{
    Router,
    serve::{Listener, ListenerExt},
};
use client::Client;
use tokio::net::{TcpListener, TcpStream};
use wire::Addr;

use crate::seats::{Seat, Seats};

/// `controls` is served beside the API.
pub fn open(listener: std::net::TcpListener, seats: Seats, node: Addr, controls: Router) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let door =
        Door { listener: TcpListener::from_std(listener)?, seats }.tap_io(|socket| drop(socket.set_nodelay(true)));
    let routes = http::router(Client::new(vec![node])).merge(controls);
    let server = axum::serve(door, routes.into_make_service_with_connect_info::<Arc<Seat>>());
    thread::Builder::new().name("http".into()).spawn(move || runtime.block_on(server.into_future())).map(drop)
}

struct Door {
    listener: TcpListener,
    seats: Seats,
}

impl Listener for Door {
    type Io = TcpStream;
    /// Axum keeps a connection's "address" for just as long as it is open.
    type Addr = Arc<Seat>;

    async fn accept(&mut self) -> (TcpStream, Arc<Seat>) {
        loop {
            let (socket, _) = Listener::accept(&mut self.listener).await;
            if let Some(seat) = self.seats.take().filter(|_| !self.seats.are_scarce()) {
                return (socket, Arc::new(seat));
            }
        }
    }

    fn local_addr(&self) -> io::Result<Arc<Seat>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
