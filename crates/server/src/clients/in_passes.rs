//! An experiment, under `X_HYPER=1`: hyper reads and writes a known caller's HTTP. It has no task and no socket. The worker
//! gives it bytes and polls it, in its own passes, so all but the framing is as without it. It has no limits or timeouts.

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    pin::Pin,
    sync::{Arc, LazyLock, Mutex},
    task::{Context, Poll, Waker},
};

use axum::{
    body::{Body, Bytes, to_bytes},
    http::{Request, Response, request::Parts},
};
use hyper::{body::Incoming, rt::ReadBufCursor, server::conn::http1, service::service_fn};

pub static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("X_HYPER").is_some());

#[derive(Default)]
struct Shared {
    input: Vec<u8>,
    output: Vec<u8>,
    request: Option<(Parts, Bytes)>,
    response: Option<Response<Body>>,
}

#[derive(Clone, Default)]
struct Pipe(Arc<Mutex<Shared>>);

pub struct InPasses(Pipe, Pin<Box<dyn Future<Output = hyper::Result<()>> + Send>>);

impl InPasses {
    pub fn new() -> InPasses {
        let pipe = Pipe::default();
        let inner = pipe.clone();
        let service = service_fn(move |request: Request<Incoming>| {
            let (pipe, (head, body)) = (inner.clone(), request.into_parts());
            async move {
                let body = to_bytes(Body::new(body), usize::MAX).await.unwrap_or_default();
                pipe.0.lock().unwrap().request = Some((head, body));
                Ok::<_, Infallible>(
                    poll_fn(|_| pipe.0.lock().unwrap().response.take().map_or(Poll::Pending, Poll::Ready)).await,
                )
            }
        });
        let connection = http1::Builder::new().half_close(true).writev(false).serve_connection(pipe.clone(), service);
        InPasses(pipe, Box::pin(connection))
    }

    pub fn read(&mut self, bytes: &[u8]) -> io::Result<Option<(Parts, Bytes)>> {
        self.0.0.lock().unwrap().input.extend_from_slice(bytes);
        for _ in 0..4 {
            self.poll()?;
            if let Some(request) = self.0.0.lock().unwrap().request.take() {
                return Ok(Some(request));
            }
        }
        Ok(None)
    }

    pub fn write(&mut self, response: Response<Body>, output: &mut Vec<u8>) -> io::Result<()> {
        self.0.0.lock().unwrap().response = Some(response);
        self.poll().map(|()| output.append(&mut self.0.0.lock().unwrap().output))
    }

    fn poll(&mut self) -> io::Result<()> {
        let is_open = self.1.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending();
        if is_open { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }
}

impl hyper::rt::Read for Pipe {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, mut room: ReadBufCursor) -> Poll<io::Result<()>> {
        let input = &mut self.0.lock().unwrap().input;
        let count = input.len().min(room.remaining());
        room.put_slice(input.drain(..count).as_slice());
        if count == 0 { Poll::Pending } else { Poll::Ready(Ok(())) }
    }
}

impl hyper::rt::Write for Pipe {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.0.lock().unwrap().output.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
