//! Serves the HTTP requests that the fast path does not, on a thread of their own, so that a long statement or a status
//! delays no payment. Its handlers are ordinary clients of the cluster. They authenticate there with the nodes' secret, so the
//! HTTP API itself must check each caller's token.
//!
//! The change feed, lists and searches have a second thread and client, so that no probe, freeze or revocation waits behind their calls.

use std::{
    future::poll_fn,
    io,
    pin::pin,
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use access::Credentials;
use axum::{
    body::{Body, Bytes, HttpBody},
    http::{
        HeaderMap, Request, StatusCode,
        header::{CONTENT_LENGTH, RETRY_AFTER},
        request::Parts,
    },
    response::IntoResponse,
};
use client::Client;
use http::{Arrival, ConnectionAuth, Problem, changes::Places, framing::Head};
use tokio::{
    runtime::{Builder, Handle},
    sync::watch,
    task::AbortHandle,
};
use tokio_stream::StreamExt;
use tower_service::Service;
use wire::Addr;

/// A node that is stopping gives a page of the feed this long. One that waits for no event takes far less.
const LAST_PAGE_TIMEOUT: Duration = Duration::from_millis(500);

/// While the node is cut off from the other zones, a handler has this long for an answer that needs no shard, such as a 400.
const CUT_OFF_GRACE: Duration = Duration::from_millis(250);

pub struct Router {
    pub general: Lane,
    feed: Lane,
    is_stopping: watch::Sender<bool>,
    /// Whether the node hears no other zone.
    pub is_cut_off: watch::Sender<bool>,
}

/// A thread, and handlers with a client of their own.
pub struct Lane {
    pub runtime: Handle,
    routes: axum::Router,
}

/// A response, or the next part of one.
pub struct Piece {
    /// In the first. The length is that of the whole body, if it is known.
    pub head: Option<(StatusCode, Option<usize>, Box<HeaderMap>)>,
    pub body: Bytes,
    pub is_last: bool,
    /// The body has failed before its end. The connection must close, or the caller would take it for whole.
    pub is_broken: bool,
}

impl Router {
    /// `controls` is served beside the API. The threads run for as long as the process does.
    pub fn spawn(node: &Addr, credentials: &Credentials, controls: axum::Router) -> io::Result<Router> {
        let places = Places::default();
        let lane = |name, controls| Lane::spawn(name, node, credentials, controls, places.clone());
        Ok(Router {
            general: lane("http", controls)?,
            feed: lane("feed", axum::Router::new())?,
            is_stopping: Default::default(),
            is_cut_off: Default::default(),
        })
    }

    /// A request for the feed may wait for longer than a node takes to stop. From now on it is soon told to ask another.
    pub fn stop(&self) {
        self.is_stopping.send_replace(true);
    }
}

impl Lane {
    fn spawn(
        name: &str,
        node: &Addr,
        credentials: &Credentials,
        controls: axum::Router,
        places: Places,
    ) -> io::Result<Lane> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let api = runtime.block_on(async {
            let client = Client::failing_fast(vec![node.clone()], credentials.clone());
            http::with_checked_tokens(controls, client.clone()).merge(http::router(client, places))
        });
        let lane = Lane { runtime: runtime.handle().clone(), routes: http::guarded(api) };
        thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        Ok(lane)
    }
}

/// None if the head holds something that is not HTTP.
pub fn request(head: &Head, auth: &Arc<ConnectionAuth>, arrived: Instant) -> Option<Parts> {
    let request = Request::builder().method(head.method).uri(head.target.to_uri());
    let request = head.headers.iter().fold(request, |request, header| request.header(header.name, header.value));
    Some(request.extension(auth.clone()).extension(Arrival(arrived)).body(()).ok()?.into_parts().0)
}

/// Gives each piece of the response to `send`. `body` is None if it did not arrive whole.
///
/// A request runs to its end even if its caller hangs up or is sent away. Its calls to the cluster go on in any case, and must count against
/// the token's share for as long as they do.
pub fn serve(
    router: &Router,
    head: Parts,
    body: Option<&[u8]>,
    send: impl Fn(Piece) + Send + Sync + 'static,
) -> AbortHandle {
    let (is_feed, mut is_stopping) = (http::is_long_read(head.uri.path()), router.is_stopping.subscribe());
    let stopped = async move {
        _ = is_stopping.wait_for(|&is_stopping| is_stopping).await;
        tokio::time::sleep(LAST_PAGE_TIMEOUT).await;
        Problem::unavailable("this node is stopping; ask another, with the same cursor").into_response()
    };
    let Lane { runtime, routes } = if is_feed { &router.feed } else { &router.general };
    let broken =
        || Body::from_stream(tokio_stream::once(Err::<Bytes, _>(io::Error::from(io::ErrorKind::UnexpectedEof))));
    let connection = head.extensions.get::<Arc<ConnectionAuth>>().map_or_else(Weak::new, Arc::downgrade);
    let (needs_a_shard, mut is_cut_off) = (http::needs_a_shard(head.uri.path()), router.is_cut_off.subscribe());
    let request = Request::from_parts(head, body.map_or_else(broken, |body| Bytes::copy_from_slice(body).into()));
    let mut routes = routes.clone();
    let task = runtime.spawn(async move {
        let break_off = || send(Piece { head: None, body: Bytes::new(), is_last: true, is_broken: true });
        let send = |head, body, is_last| send(Piece { head, body, is_last, is_broken: false });
        let Ok(()) = poll_fn(|context| Service::<Request<Body>>::poll_ready(&mut routes, context)).await;
        let mut handler = pin!(routes.call(request));
        let cut_off = async {
            tokio::time::sleep(CUT_OFF_GRACE).await;
            is_cut_off.wait_for(|&it| it).await.is_ok()
        };
        let (response, unfinished) = tokio::select! {
            biased;
            Ok(response) = &mut handler => (response, None),
            true = cut_off, if needs_a_shard => (Problem::cut_off().into_response(), Some(handler)),
            response = stopped, if is_feed => (response, None),
        };
        let (mut head, body) = response.into_parts();
        if head.status == StatusCode::SERVICE_UNAVAILABLE && *is_cut_off.borrow() {
            head.headers.insert(RETRY_AFTER, 0.into());
        }
        // The answer to `HEAD` states a length, and has no body.
        let stated = head.headers.remove(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
        if body.size_hint().exact().is_some() {
            let body = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
            send(Some((head.status, stated.or(Some(body.len())), head.headers.into())), body, true);
            if let Some(handler) = unfinished {
                _ = handler.await;
            }
            return;
        }
        send(Some((head.status, None, head.headers.into())), Bytes::new(), false);
        let mut chunks = body.into_data_stream();
        while let Some(chunk) = chunks.next().await
            && connection.strong_count() > 0
        {
            let Ok(chunk) = chunk else { return break_off() };
            send(None, chunk, false);
        }
        send(None, Bytes::new(), true);
    });
    task.abort_handle()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use access::{Keyring, Membership};
    use http::framing::HeaderRoom;

    use super::*;

    #[test]
    fn a_stream_that_fails_does_not_end_as_if_it_were_whole() {
        let chunks = || [Ok(Bytes::from("begun")), Err(io::Error::other("failed"))];
        let stream = axum::routing::get(move || async move { Body::from_stream(tokio_stream::iter(chunks())) });
        let controls = axum::Router::new().route("/stream", stream);
        let router = Router::spawn(&"127.0.0.1:1".into(), &Credentials::default(), controls).unwrap();
        let auth = Arc::new(ConnectionAuth::new(Keyring::new(&Membership::default()).into(), 1));
        let (mut room, (sender, pieces)) = (HeaderRoom::default(), mpsc::channel());
        let head = Head::parse(b"GET /stream HTTP/1.1\r\n\r\n", &mut room).unwrap().unwrap();
        serve(&router, request(&head, &auth, Instant::now()).unwrap(), Some(&[]), move |it| _ = sender.send(it));
        let pieces = Vec::from_iter(pieces.iter().map(|piece| (piece.body, piece.is_broken)));
        assert_eq!(pieces, [(Bytes::new(), false), ("begun".into(), false), (Bytes::new(), true)]);
    }
}
