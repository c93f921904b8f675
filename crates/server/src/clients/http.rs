//! The HTTP door. It has a thread of its own, and reaches the node through the frame port like any other client.
//! It does so with the nodes' secret, so it is the HTTP API that holds each caller to its token.

use std::{
    cell::RefCell,
    collections::HashMap,
    convert::Infallible,
    io,
    pin::pin,
    rc::Rc,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use access::Credentials;
use axum::{Extension, Router, extract::Request, serve::Listener};
use client::Client;
use http::{Pulse, Visitor};
use hyper::{
    header::{CONNECTION, HeaderValue},
    server::conn::http1,
    service::Service,
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::{AbortHandle, LocalSet, spawn_local},
};
use tokio_rustls::TlsAcceptor;
use wire::Addr;

use crate::{guard::Guard, lobby::Lobby, seats::Seat};

/// From the end of one request to the end of the next one's head.
const IDLE: Duration = Duration::from_secs(120);
const HEAD_BYTES: usize = 32 << 10;
const REVIEW_EVERY: Duration = Duration::from_secs(1);

/// For the requests that are under way when the node stops. A transfer waits a second at most to settle.
const LAST_CALL: Duration = Duration::from_secs(2);

/// The door and each of its connections watch this for as long as they are open.
pub struct Latch(watch::Sender<()>);

impl Latch {
    /// No more requests are taken.
    pub fn close(&self) {
        self.0.send_replace(());
    }

    /// Whether the last one has been answered.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}

/// `controls` is served beside the API.
pub fn open(
    listener: std::net::TcpListener,
    guard: Guard,
    (node, credentials): (Addr, Credentials),
    controls: Router,
) -> io::Result<Latch> {
    let (latch, closing) = watch::channel(());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let listener = TcpListener::from_std(listener)?;
    let pulse = Pulse::default();
    let routes = http::router(Client::new(vec![node], credentials)).layer(Extension(pulse.clone()));
    let routes = http::guarded(routes.merge(controls));
    let run = move || {
        let lobby = RefCell::new(Lobby::new(guard.seats.for_strangers()));
        let door = Rc::new(Door { guard, routes, lobby, open: RefCell::default() });
        let tasks = LocalSet::new();
        tasks.spawn_local(pulse.beat());
        tasks.block_on(&runtime, door.run(listener, closing));
    };
    thread::Builder::new().name("http".into()).spawn(run).map(|_| Latch(latch))
}

struct Door {
    guard: Guard,
    routes: Router,
    lobby: RefCell<Lobby>,
    open: RefCell<HashMap<u64, (AbortHandle, Arc<Visitor>)>>,
}

impl Door {
    async fn run(self: Rc<Door>, mut listener: TcpListener, mut closing: watch::Receiver<()>) {
        let mut reviews = tokio::time::interval(REVIEW_EVERY);
        // A crowd that came in one at a time would be served so, and queue at the port, where nothing can refuse it.
        let at_once = self.guard.seats.for_strangers().div_ceil(8) as u64;
        for id in 0.. {
            tokio::select! {
                (socket, from) = Listener::accept(&mut listener) => {
                    let seats = &self.guard.seats;
                    let Some(seat) = seats.take().filter(|_| !seats.are_scarce()) else { continue };
                    let visitor = Arc::new(Visitor::new(self.guard.keyring.clone()));
                    let task = spawn_local(self.clone().host(id, socket, seat, visitor.clone(), closing.clone()));
                    self.open.borrow_mut().insert(id, (task.abort_handle(), visitor));
                    let displaced = self.lobby.borrow_mut().enter(id, from.ip(), Instant::now());
                    displaced.into_iter().for_each(|id| self.turn_away(id));
                    // Those inside get their turn, and a newcomer has its say before later ones can displace it.
                    // A mere yield would let only some of them run, where a new task queues behind them all.
                    if id % at_once == 0 {
                        _ = spawn_local(async {}).await;
                    }
                }
                _ = reviews.tick() => self.review(),
                _ = closing.changed() => break,
            }
        }
        drop((listener, closing));
        tokio::time::sleep(LAST_CALL).await;
    }

    fn review(&self) {
        while let Some(id) = self.lobby.borrow_mut().overdue(Instant::now()) {
            self.turn_away(id);
        }
        // The next request would be refused anyway. This is for a response that streams.
        let mut open = self.open.borrow_mut();
        open.extract_if(|_, (_, visitor)| visitor.is_revoked()).for_each(|(_, (task, _))| task.abort());
    }

    /// Closes a connection that has left the lobby, unless it has shown a token.
    fn turn_away(&self, id: u64) {
        let mut open = self.open.borrow_mut();
        if open.get(&id).is_some_and(|(_, visitor)| !visitor.is_known()) {
            open.remove(&id).into_iter().for_each(|(task, _)| task.abort());
        }
    }

    async fn host(
        self: Rc<Door>,
        id: u64,
        socket: TcpStream,
        _seat: Seat,
        visitor: Arc<Visitor>,
        closing: watch::Receiver<()>,
    ) {
        let _ = socket.set_nodelay(true);
        match &self.guard.tls {
            None => self.converse(socket, visitor, closing).await,
            Some(tls) => {
                if let Ok(stream) = TlsAcceptor::from(tls.http.clone()).accept(socket).await {
                    self.converse(stream, visitor, closing).await;
                }
            }
        }
        self.lobby.borrow_mut().leave(id);
        self.open.borrow_mut().remove(&id);
    }

    async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        visitor: Arc<Visitor>,
        mut closing: watch::Receiver<()>,
    ) {
        let routes = TowerToHyperService::new(self.routes.clone());
        let service = hyper::service::service_fn(|mut request: Request<_>| {
            request.extensions_mut().insert(visitor.clone());
            let answer = routes.call(request);
            async {
                let mut response = answer.await?;
                // Otherwise a caller with no token could keep this thread busy from one connection.
                if !visitor.is_known() {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, Infallible>(response)
            }
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE).max_buf_size(HEAD_BYTES);
        let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
        // However it ends, there is nobody left to tell.
        tokio::select! {
            biased;
            _ = connection.as_mut() => return,
            _ = closing.changed() => connection.as_mut().graceful_shutdown(),
        }
        let _ = connection.await;
    }
}
