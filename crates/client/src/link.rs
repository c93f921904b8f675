//! One connection to one node. It is opened by the first request and ends at the first fault; calls outlive it.
//!
//! **Invariant:** a client uses one cluster for life, though a restore may put another at the same addresses, with the same
//! tokens. Until it knows which, a link asks its node before it sends anything. From then on each link names that cluster
//! in its hello, and any other refuses it.

use std::{
    io,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use access::Credentials;
use bytes::{Buf, BytesMut};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Notify, mpsc},
    time::timeout,
};
use tokio_rustls::TlsConnector;
use wire::{Addr, Answer, ClusterId, DataOp, Denial, FrameError, Hello, Op, Request, Response, Secret};

/// A request takes under 100 bytes, or 450 with the longest terms, so this keeps a frame below the 1 MiB that nodes accept.
const REQUESTS_PER_FRAME: usize = 2048;

/// Sends that wait to be written. More are dropped, like packets, and their calls go elsewhere or again.
const QUEUED_SENDS: usize = 1024;

/// After a partition TCP may back off for minutes, so a connection is given up if an answer is this much later than
/// any has lately been. To drop one that is only slow would lose the answers on their way, and add their calls
/// to the load.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The id of a link's own question, which no call has.
const WHICH_CLUSTER: u64 = u64::MAX;

/// The first cluster that any of a client's links has met.
pub(crate) type Pin = Arc<OnceLock<ClusterId>>;

type Reader = Box<dyn AsyncRead + Send + Unpin>;
type Writer = Box<dyn AsyncWrite + Send + Unpin>;

pub(crate) enum Heard {
    Responses(Vec<Response>),
    Broken,
    /// It is broken because the node speaks this version of the wire format.
    OtherVersion(u8),
    /// It is broken because the node is not of the client's cluster.
    OtherCluster,
}

#[derive(Debug, thiserror::Error)]
#[error("the TLS handshake timed out")]
pub(crate) struct SlowHandshake;

/// Dropping it closes the connection.
pub(crate) struct NodeConnection(mpsc::Sender<Outgoing>);

struct Outgoing {
    requests: Vec<Request>,
    timeout: Duration,
}

/// How long the reader is to wait, if an answer is owed.
#[derive(Default)]
struct Owed(Mutex<Option<Duration>>);

impl Owed {
    fn get(&self) -> Option<Duration> {
        *self.0.lock().expect("a thread panicked while it held this lock")
    }

    fn set(&self, timeout: Option<Duration>) {
        *self.0.lock().expect("a thread panicked while it held this lock") = timeout;
    }
}

impl NodeConnection {
    pub fn open(node: Addr, credentials: Credentials, pin: Pin, heard: mpsc::Sender<(Addr, Heard)>) -> NodeConnection {
        let (sender, queue) = mpsc::channel(QUEUED_SENDS);
        tokio::spawn(async move {
            let Err(error) = talk(&node, &credentials, &pin, queue, &heard).await else { return };
            let news = match error.downcast() {
                Ok(FrameError::Version(version)) => Heard::OtherVersion(version),
                Err(error)
                    if matches!(error.get_ref().and_then(|it| it.downcast_ref()), Some(Denial::OtherCluster)) =>
                {
                    Heard::OtherCluster
                }
                _ => Heard::Broken,
            };
            _ = heard.send((node, news)).await;
        });
        NodeConnection(sender)
    }

    pub fn send(&self, requests: Vec<Request>, feared_lag: Duration) {
        _ = self.0.try_send(Outgoing { requests, timeout: STALL_TIMEOUT + 2 * feared_lag });
    }
}

pub(crate) async fn dial(node: &Addr, credentials: &Credentials) -> io::Result<(Reader, Writer)> {
    let stream = dial::connect(node.as_str(), STALL_TIMEOUT).await?;
    stream.set_nodelay(true)?;
    let Some(tls) = credentials.tls() else {
        let (reader, writer) = stream.into_split();
        return Ok((Box::new(reader), Box::new(writer)));
    };
    let stream = timeout(STALL_TIMEOUT, TlsConnector::from(tls.clone()).connect(access::node_name(), stream)).await;
    let stream = stream.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, SlowHandshake))??;
    let (reader, writer) = tokio::io::split(stream);
    Ok((Box::new(reader), Box::new(writer)))
}

async fn talk(
    node: &Addr,
    credentials: &Credentials,
    pin: &Pin,
    queue: mpsc::Receiver<Outgoing>,
    heard: &mpsc::Sender<(Addr, Heard)>,
) -> io::Result<()> {
    let (reader, mut writer) = dial(node, credentials).await?;
    let (owed, answered) = (Owed::default(), Notify::new());
    let send = async {
        let hello = introduce(&mut writer, credentials.secret(), pin, &owed, &answered).await?;
        write(writer, hello, queue, &owed).await
    };
    tokio::select! {
        ended = send => ended,
        ended = read(reader, node, heard, &owed, pin, &answered) => ended,
    }
}

/// Returns the bytes that are still to be sent ahead of the first request.
async fn introduce(
    writer: &mut Writer,
    token: &Secret,
    pin: &Pin,
    owed: &Owed,
    answered: &Notify,
) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if let Some(&cluster) = pin.get() {
        wire::encode(&Hello::ClientOf(cluster, token.clone()), &mut bytes);
        return Ok(bytes);
    }
    wire::encode(&Hello::Client(token.clone()), &mut bytes);
    wire::encode(&[Request::new(WHICH_CLUSTER, false, Op::Data(DataOp::Cluster))][..], &mut bytes);
    owed.set(Some(STALL_TIMEOUT));
    writer.write_all(&bytes).await?;
    writer.flush().await?;
    answered.notified().await;
    Ok(Vec::new())
}

async fn write(
    mut writer: Writer,
    mut bytes: Vec<u8>,
    mut queue: mpsc::Receiver<Outgoing>,
    owed: &Owed,
) -> io::Result<()> {
    while let Some(Outgoing { mut requests, timeout }) = queue.recv().await {
        while requests.len() < REQUESTS_PER_FRAME
            && let Ok(more) = queue.try_recv()
        {
            requests.extend(more.requests);
        }
        for frame in requests.chunks(REQUESTS_PER_FRAME) {
            wire::encode(frame, &mut bytes);
            owed.set(Some(timeout));
            writer.write_all(&bytes).await?;
            writer.flush().await?;
            bytes.clear();
        }
    }
    Ok(())
}

async fn read(
    mut reader: Reader,
    node: &Addr,
    heard: &mpsc::Sender<(Addr, Heard)>,
    owed: &Owed,
    pin: &Pin,
    answered: &Notify,
) -> io::Result<()> {
    let mut bytes = BytesMut::new();
    loop {
        bytes.reserve(4096);
        let limit = owed.get();
        match timeout(limit.unwrap_or(STALL_TIMEOUT), reader.read_buf(&mut bytes)).await {
            Err(stalled) if limit.is_some() => return Err(stalled.into()),
            Err(_idle) => continue,
            Ok(Ok(0)) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(count) => count?,
        };
        owed.set(None);

        let (mut rest, mut responses) = (&bytes[..], Vec::new());
        while let Some(frame) = wire::decode_responses(&mut rest).map_err(io::Error::other)? {
            responses.extend(frame);
        }
        bytes.advance(bytes.len() - rest.len());
        match responses[..] {
            [Response { id: 0, answer: Answer::Denied(Denial::OtherCluster), .. }] => return Err(other_cluster()),
            [Response { id: WHICH_CLUSTER, ref answer, .. }] => {
                if matches!(*answer, Answer::Cluster(Some(cluster)) if *pin.get_or_init(|| cluster) != cluster) {
                    return Err(other_cluster());
                }
                answered.notify_one();
                continue;
            }
            _ => {}
        }
        if !responses.is_empty() && heard.send((node.clone(), Heard::Responses(responses))).await.is_err() {
            return Ok(());
        }
    }
}

fn other_cluster() -> io::Error {
    io::Error::other(Denial::OtherCluster)
}
