//! Finding ports for a local cluster.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    ops::Range,
};

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};

/// Below the ports that the system gives to outgoing connections.
const ANY_PORT: Range<u16> = 15_000..30_000;

/// Sockets that are bound and never listen. On Linux a node can still listen on their ports, but no other cluster's
/// search takes them, even while that node is down.
#[derive(Default)]
pub struct Reservation {
    _sockets: Vec<Socket>,
}

/// Returns the first of `count` free ports in a row.
pub fn reserve_any(count: u16) -> Result<(u16, Reservation)> {
    let attempt = |_| {
        let first = rand::random_range(ANY_PORT);
        let mut sockets: Vec<_> =
            (first..first.checked_add(count)?).map(|port| bind(port, false).ok()).collect::<Option<_>>()?;
        sockets.retain(|_| cfg!(target_os = "linux"));
        Some((first, Reservation { _sockets: sockets }))
    };
    (0..100).find_map(attempt).with_context(|| format!("cannot find {count} free ports in a row"))
}

pub fn ensure_free(mut ports: Range<u16>) -> Result<()> {
    ports.try_for_each(|port| {
        bind(port, true)
            .map(drop)
            .with_context(|| format!("cannot use port {port}; free it, or choose another --base-port"))
    })
}

/// With `shared`, only a listener is in the way.
fn bind(port: u16, shared: bool) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(shared)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())?;
    socket.set_reuse_address(true)?;
    Ok(socket)
}
