//! Compares the HTTP port's framing with hyper's. The port may refuse more. But each request that it takes, hyper must take too,
//! with the same head and body, or a proxy could be made to smuggle one in.

use std::{
    cell::RefCell,
    io,
    pin::{Pin, pin},
    task::{Context, Poll, Waker},
};

use axum::body::{Body, to_bytes};
use http::framing::{Head, HeaderRoom};
use hyper::{
    HeaderMap, Request, Response, body::Incoming, rt::ReadBufCursor, server::conn::http1, service::service_fn,
};

pub const SEEDS: [&str; 4] = [
    "POST /v1/transfers HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n{}GET /v1/accounts/7?x HTTP/1.1\r\nConnection: close\r\n\r\n",
    "POST /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;a=b\r\n{\r\nA \r\n0123456789\r\n0\r\nDigest: 1\r\n\r\nGET / HTTP/1.1\r\n\r\n",
    "PUT http://a:1/b HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: 1\r\ncontent-length: 1\r\n\r\n0\r\nHEAD * HTTP/1.0\n\n",
    "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Lengti: 5\r\nTransfer-Encodinf: chunked\r\nContent-Length: 5\r\n\r\n0\r\n\r\nGET / HTTP/1.1\r\n\r\n",
];

/// A method, a target, headers and a body.
type Whole = (String, String, HeaderMap, Vec<u8>);

/// Hyper drops a repeat of the length, which the body shows in any case.
fn whole(method: &str, target: &hyper::Uri, mut headers: HeaderMap, body: &[u8]) -> Whole {
    headers.remove("content-length");
    (method.into(), target.to_string(), headers, body.into())
}

/// Returns whether all of the input was taken as requests.
pub fn compare(input: &[u8]) -> bool {
    let (ours, left) = ours(input, input.len().max(1));
    assert_eq!(ours, self::ours(input, 1 + input.len() % 7).0, "the requests depend on how their bytes arrive");
    let theirs = hypers(input);
    assert!(theirs.starts_with(&ours), "{}\nwas read as {ours:?}\nand by hyper as {theirs:?}", input.escape_ascii());
    left == 0
}

/// The requests, if `input` arrives in pieces of this size, and how many bytes follow the last.
fn ours(input: &[u8], piece: usize) -> (Vec<Whole>, usize) {
    let (mut requests, mut rest) = (Vec::new(), input);
    while let Some((request, keeps_alive)) = take_request(&mut rest, piece) {
        requests.push(request);
        if !keeps_alive {
            break;
        }
    }
    (requests, rest.len())
}

fn take_request(input: &mut &[u8], piece: usize) -> Option<(Whole, bool)> {
    let all = *input;
    let mut arrivals = (piece..all.len()).step_by(piece).chain([all.len()]).peekable();
    while arrivals.next_if(|&end| matches!(Head::parse(&all[..end], &mut HeaderRoom::default()), Ok(None))).is_some() {}
    let mut room = HeaderRoom::default();
    let mut head = Head::parse(&all[..*arrivals.peek()?], &mut room).ok()??;
    let (mut used, mut body) = (head.bytes, Vec::new());
    loop {
        let end = arrivals.next()?;
        let mut arrived = &all[used..end];
        let has_ended = match head.body.take_whole(&mut arrived) {
            Some(last) => {
                body.extend(last);
                true
            }
            None => head.body.read(&mut arrived, &mut body).ok()?,
        };
        used = end - arrived.len();
        if has_ended {
            break;
        }
    }
    *input = &all[used..];
    let headers = head.headers.iter().map(|it| (it.name.parse().unwrap(), it.value.try_into().unwrap())).collect();
    Some((whole(head.method, &head.target.to_uri(), headers, &body), head.keeps_alive))
}

fn hypers(input: &[u8]) -> Vec<Whole> {
    let requests = RefCell::new(Vec::new());
    let service = service_fn(async |request: Request<Incoming>| {
        let (head, body) = request.into_parts();
        let body = to_bytes(Body::new(body), usize::MAX).await?;
        requests.borrow_mut().push(whole(head.method.as_str(), &head.uri, head.headers, &body));
        Ok::<_, axum::Error>(Response::builder().status(404).body(Body::empty()).unwrap())
    });
    let mut connection = pin!(http1::Builder::new().half_close(true).serve_connection(Caller(input), service));
    while connection.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {}
    requests.take()
}

/// It has sent these bytes, and ignores what it is sent.
struct Caller<'a>(&'a [u8]);

impl hyper::rt::Read for Caller<'_> {
    fn poll_read(mut self: Pin<&mut Self>, _: &mut Context, mut room: ReadBufCursor) -> Poll<io::Result<()>> {
        let count = self.0.len().min(room.remaining());
        room.put_slice(self.0.split_off(..count).unwrap());
        Poll::Ready(Ok(()))
    }
}

impl hyper::rt::Write for Caller<'_> {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
