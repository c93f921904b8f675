//! The drill's end of the controls. Calls fail within a few seconds if the node is paused or dead.

use std::{thread, time::Duration};

use access::Credentials;
use anyhow::{Context, Result, ensure};
use axum::body::{Body, BodyDataStream, Bytes, to_bytes};
use hyper::{
    Request, StatusCode,
    client::conn::http1::{SendRequest, handshake},
};
use hyper_util::rt::TokioIo;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    runtime::{self, Runtime},
    time::timeout,
};
use tokio_rustls::TlsConnector;
use tokio_stream::StreamExt;
use wire::{Addr, Failpoint, NodeStatus};

use super::{Faults, Noted};

const TIMEOUT: Duration = Duration::from_secs(2);

/// A machine that has lost power closes nothing: only a probe draws the reset that ends a connection to it.
/// One that is merely cut off gets two minutes, so that its notes are late and not lost.
const PROBES: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(1)).with_interval(Duration::from_secs(1)).with_retries(120);

/// Where a node's controls are. Its own calls block, and each takes a new connection.
#[derive(Clone, Debug)]
pub struct Remote {
    /// As `host:port`.
    http: String,
    credentials: Credentials,
}

/// One connection to a node's controls. After an error it is of no more use.
pub struct ControlLink {
    remote: Remote,
    requests: SendRequest<String>,
}

/// A node's notes. They end with its process or its machine.
pub struct Notes {
    body: BodyDataStream,
    unread: Vec<u8>,
}

impl Remote {
    /// `http` is like `http://127.0.0.1:7101`. Whether it is TLS goes by the credentials, which must be an admin's.
    pub fn new(http: &str, credentials: Credentials) -> Remote {
        Remote { http: http.rsplit("://").next().unwrap_or(http).trim_end_matches('/').into(), credentials }
    }

    /// The HTTP port.
    pub fn addr(&self) -> Addr {
        self.http.as_str().into()
    }

    pub fn set_faults(&self, faults: &Faults) -> Result<()> {
        block_on(async { self.connect().await?.set_faults(faults).await })
    }

    pub fn set_holds(&self, holds: &[Failpoint]) -> Result<()> {
        block_on(async { self.connect().await?.set_holds(holds).await })
    }

    pub fn status(&self) -> Result<NodeStatus> {
        block_on(async { self.connect().await?.status().await })
    }

    /// Blocks for each note.
    pub fn notes(&self) -> Result<impl Iterator<Item = Noted> + Send + use<>> {
        let runtime = small_runtime()?;
        let mut notes = runtime.block_on(async { self.connect().await?.notes().await })?;
        Ok(std::iter::from_fn(move || runtime.block_on(notes.next())))
    }

    pub async fn connect(&self) -> Result<ControlLink> {
        let socket = dial::connect(&self.http, TIMEOUT).await;
        let socket = socket.with_context(|| format!("cannot connect to {}", self.http))?;
        SockRef::from(&socket).set_tcp_keepalive(&PROBES)?;
        socket.set_nodelay(true)?;
        let requests = match self.credentials.tls().cloned().map(TlsConnector::from) {
            Some(tls) => speak_http(timeout(TIMEOUT, tls.connect(access::node_name(), socket)).await??).await?,
            None => speak_http(socket).await?,
        };
        Ok(ControlLink { remote: self.clone(), requests })
    }
}

async fn speak_http(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Result<SendRequest<String>> {
    let (requests, connection) = handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(requests)
}

fn small_runtime() -> Result<Runtime> {
    Ok(runtime::Builder::new_current_thread().enable_all().build()?)
}

/// It takes a thread, since the caller may be inside a runtime of its own.
fn block_on<T: Send>(call: impl Future<Output = Result<T>> + Send) -> Result<T> {
    thread::scope(|scope| scope.spawn(|| small_runtime()?.block_on(call)).join()).expect("a call to a node panicked")
}

impl ControlLink {
    pub async fn set_faults(&mut self, faults: &Faults) -> Result<()> {
        self.call("PUT", "faults", serde_json::to_string(faults)?).await.map(drop)
    }

    pub async fn set_holds(&mut self, holds: &[Failpoint]) -> Result<()> {
        self.call("PUT", "holds", serde_json::to_string(holds)?).await.map(drop)
    }

    pub async fn status(&mut self) -> Result<NodeStatus> {
        Ok(serde_json::from_slice(&self.call("GET", "status", String::new()).await?)?)
    }

    pub async fn notes(mut self) -> Result<Notes> {
        Ok(Notes { body: self.begin("GET", "notes", String::new()).await?.into_data_stream(), unread: Vec::new() })
    }

    /// Any path of the HTTP API.
    pub async fn get(&mut self, path: &str, within: Duration) -> Result<Bytes> {
        let body = self.send("GET", path, String::new(), within).await?;
        Ok(timeout(within, to_bytes(body, usize::MAX)).await??)
    }

    async fn call(&mut self, method: &str, control: &str, body: String) -> Result<Vec<u8>> {
        Ok(timeout(TIMEOUT, to_bytes(self.begin(method, control, body).await?, usize::MAX)).await??.into())
    }

    async fn begin(&mut self, method: &str, control: &str, body: String) -> Result<Body> {
        self.send(method, &format!("/drill/{control}"), body, TIMEOUT).await
    }

    async fn send(&mut self, method: &str, path: &str, body: String, within: Duration) -> Result<Body> {
        let request = Request::builder()
            .method(method)
            .uri(path)
            .header("host", &self.remote.http)
            .header("authorization", format!("Bearer {}", self.remote.credentials.secret().reveal()))
            .header("content-type", "application/json")
            .body(body)?;
        let response = async {
            self.requests.ready().await?;
            self.requests.send_request(request).await
        };
        let response = timeout(within, response).await.context("the node did not answer")?;
        const ADVICE: &str = "check PENNYRAIL_CA, and that PENNYRAIL_TOKEN is the nodes' secret";
        let response = response.with_context(|| format!("the node did not answer in HTTP; {ADVICE}"))?;
        ensure!(response.status() == StatusCode::OK, "the node answered {}; {ADVICE}", response.status());
        Ok(Body::new(response.into_body()))
    }
}

impl Notes {
    pub async fn next(&mut self) -> Option<Noted> {
        loop {
            if let Some(end) = self.unread.iter().position(|&byte| byte == b'\n') {
                return serde_json::from_slice(self.unread.drain(..=end).as_slice()).ok();
            }
            self.unread.extend(self.body.next().await?.ok()?);
        }
    }
}
