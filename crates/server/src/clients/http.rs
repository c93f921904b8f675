//! The HTTP server. It has a thread of its own, and reaches the node through the binary protocol like any other client.
//! It authenticates there with the nodes' secret, so the HTTP API itself must check each caller's token.

use std::{
    cell::RefCell,
    collections::HashMap,
    convert::Infallible,
    io,
    net::SocketAddr,
    pin::pin,
    rc::Rc,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use access::Credentials;
use axum::{Extension, Router, extract::Request, serve::Listener};
use client::Client;
use http::{ConnectionAuth, LagMonitor};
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

use crate::{
    clients::auth::Auth,
    clients::unauthenticated::{ACCEPT_RETRY_INTERVAL, Unauthenticated},
    net::fd_budget::FdPermit,
};

/// From the end of one request to the end of the next one's head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const HEAD_BYTES: usize = 32 << 10;
const MAX_ACCEPTS_AT_ONCE: usize = 256;
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// For the requests that are under way when the node stops. A transfer waits a second at most to settle.
const SHUTDOWN_GRACE: Duration = Duration::from_secs(2);

/// Signals a graceful shutdown to the HTTP server and its connections, and tells when all of them have ended.
pub struct Shutdown(watch::Sender<()>);

impl Shutdown {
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
pub fn start(
    listener: std::net::TcpListener,
    auth: Auth,
    (node, credentials): (Addr, Credentials),
    controls: Router,
) -> io::Result<Shutdown> {
    let (shutdown, closing) = watch::channel(());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let listener = TcpListener::from_std(listener)?;
    let lag = LagMonitor::default();
    let routes = http::router(Client::new(vec![node], credentials)).layer(Extension(lag.clone()));
    let routes = http::guarded(routes.merge(controls));
    let run = move || {
        let unauthenticated = RefCell::new(Unauthenticated::new(auth.fds.max_unauthenticated()));
        let server = Rc::new(HttpServer { auth, routes, unauthenticated, open: RefCell::default() });
        let tasks = LocalSet::new();
        tasks.spawn_local(lag.beat());
        tasks.block_on(&runtime, server.run(listener, closing));
    };
    thread::Builder::new().name("http".into()).spawn(run).map(|_| Shutdown(shutdown))
}

struct HttpServer {
    auth: Auth,
    routes: Router,
    unauthenticated: RefCell<Unauthenticated>,
    open: RefCell<HashMap<u64, (AbortHandle, Arc<ConnectionAuth>)>>,
}

impl HttpServer {
    async fn run(self: Rc<HttpServer>, mut listener: TcpListener, mut closing: watch::Receiver<()>) {
        let mut reviews = tokio::time::interval(REVIEW_INTERVAL);
        // A crowd that came in one at a time would be served so, and queue at the port, where nothing can refuse it.
        let at_once = self.auth.fds.max_unauthenticated().div_ceil(8).min(MAX_ACCEPTS_AT_ONCE) as u64;
        for id in 0.. {
            tokio::select! {
                (socket, from) = self.accept(&mut listener) => {
                    let fds = &self.auth.fds;
                    let Some(fd) = fds.take().filter(|_| !fds.are_scarce()) else { continue };
                    let caller = Arc::new(ConnectionAuth::new(self.auth.keyring.clone(), fds.free_for_clients()));
                    let task = spawn_local(self.clone().serve_connection(id, socket, fd, caller.clone(), closing.clone()));
                    self.open.borrow_mut().insert(id, (task.abort_handle(), caller));
                    let displaced = self.unauthenticated.borrow_mut().enter(id, from.ip(), Instant::now());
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
        tokio::time::sleep(SHUTDOWN_GRACE).await;
    }

    async fn accept(&self, listener: &mut TcpListener) -> (TcpStream, SocketAddr) {
        while !self.unauthenticated.borrow().is_open(Instant::now()) {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
        }
        Listener::accept(listener).await
    }

    fn review(&self) {
        while let Some(id) = self.unauthenticated.borrow_mut().overdue(Instant::now()) {
            self.turn_away(id);
        }
        // The next request would be refused anyway. This is for a response that streams.
        let mut open = self.open.borrow_mut();
        open.extract_if(|_, (_, caller)| caller.is_revoked()).for_each(|(_, (task, _))| task.abort());
    }

    /// Closes a connection that is no longer tracked as unauthenticated, unless it has shown a token.
    fn turn_away(&self, id: u64) {
        let mut open = self.open.borrow_mut();
        if open.get(&id).is_some_and(|(_, caller)| !caller.is_known()) {
            open.remove(&id).into_iter().for_each(|(task, _)| task.abort());
        }
    }

    async fn serve_connection(
        self: Rc<HttpServer>,
        id: u64,
        socket: TcpStream,
        _fd: FdPermit,
        caller: Arc<ConnectionAuth>,
        closing: watch::Receiver<()>,
    ) {
        let _ = socket.set_nodelay(true);
        match &self.auth.tls {
            None => self.serve_requests(id, socket, caller, closing).await,
            Some(tls) => {
                if let Ok(stream) = TlsAcceptor::from(tls.http.clone()).accept(socket).await {
                    self.serve_requests(id, stream, caller, closing).await;
                }
            }
        }
        self.unauthenticated.borrow_mut().leave(id);
        self.open.borrow_mut().remove(&id);
    }

    async fn serve_requests(
        &self,
        id: u64,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        caller: Arc<ConnectionAuth>,
        mut closing: watch::Receiver<()>,
    ) {
        let routes = TowerToHyperService::new(self.routes.clone());
        let service = hyper::service::service_fn(|mut request: Request<_>| {
            request.extensions_mut().insert(caller.clone());
            let answer = routes.call(request);
            async {
                let mut response = answer.await?;
                if caller.is_known() {
                    self.unauthenticated.borrow_mut().leave(id);
                } else {
                    // Otherwise a caller with no token could keep this thread busy from one connection.
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, Infallible>(response)
            }
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(HEAD_BYTES);
        // A request runs to its end even if its caller hangs up. Its calls to the cluster go on in any case, and must
        // count against the token's share for as long as they do.
        http.half_close(true);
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
