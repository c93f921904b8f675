//! One connection to one node. It is opened by the first request and ends at the first fault; calls outlive it.

use std::{io, sync::Mutex, time::Duration};

use access::Credentials;
use bytes::{Buf, BytesMut};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
    time::timeout,
};
use tokio_rustls::TlsConnector;
use wire::{Addr, FrameError, Hello, MAX_FRAME_BYTES, Request, Response, Secret};

/// A request takes under 100 bytes, or 450 with the longest terms, so this keeps a frame below the 1 MiB that nodes accept.
const REQUESTS_PER_FRAME: usize = 2048;

/// Sends that wait to be written. More are dropped, like packets, and their calls go elsewhere or again.
const QUEUED_SENDS: usize = 1024;

/// After a partition TCP may back off for minutes, so a connection is given up if an answer is this much later than
/// any has lately been. To drop one that is only slow would lose the answers on their way, and add their calls
/// to the load.
const STALLED: Duration = Duration::from_secs(2);

type Reader = Box<dyn AsyncRead + Send + Unpin>;
type Writer = Box<dyn AsyncWrite + Send + Unpin>;

pub(crate) enum Heard {
    Responses(Vec<Response>),
    Broken,
    /// It is broken because the node speaks this version of the wire format.
    OtherVersion(u8),
}

/// Dropping it closes the connection.
pub(crate) struct Link(mpsc::Sender<Outgoing>);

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

impl Link {
    pub fn open(node: Addr, credentials: Credentials, heard: mpsc::Sender<(Addr, Heard)>) -> Link {
        let (sender, queue) = mpsc::channel(QUEUED_SENDS);
        tokio::spawn(async move {
            let Err(error) = talk(&node, &credentials, queue, &heard).await else { return };
            let news = match error.downcast() {
                Ok(FrameError::Version(version)) => Heard::OtherVersion(version),
                _ => Heard::Broken,
            };
            _ = heard.send((node, news)).await;
        });
        Link(sender)
    }

    pub fn send(&self, requests: Vec<Request>, feared_lag: Duration) {
        _ = self.0.try_send(Outgoing { requests, timeout: STALLED + 2 * feared_lag });
    }
}

pub(crate) async fn dial(node: &Addr, credentials: &Credentials) -> io::Result<(Reader, Writer)> {
    let stream = timeout(STALLED, TcpStream::connect(node.as_str())).await??;
    stream.set_nodelay(true)?;
    let Some(tls) = credentials.tls() else {
        let (reader, writer) = stream.into_split();
        return Ok((Box::new(reader), Box::new(writer)));
    };
    let stream = timeout(STALLED, TlsConnector::from(tls.clone()).connect(access::node_name(), stream)).await??;
    let (reader, writer) = tokio::io::split(stream);
    Ok((Box::new(reader), Box::new(writer)))
}

async fn talk(
    node: &Addr,
    credentials: &Credentials,
    queue: mpsc::Receiver<Outgoing>,
    heard: &mpsc::Sender<(Addr, Heard)>,
) -> io::Result<()> {
    let (reader, writer) = dial(node, credentials).await?;
    let owed = Owed::default();
    tokio::select! {
        ended = write(writer, credentials.secret(), queue, &owed) => ended,
        ended = read(reader, node, heard, &owed) => ended,
    }
}

async fn write(mut writer: Writer, token: &Secret, mut queue: mpsc::Receiver<Outgoing>, owed: &Owed) -> io::Result<()> {
    let mut bytes = Vec::new();
    wire::encode(&Hello::Client(token.clone()), &mut bytes);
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

async fn read(mut reader: Reader, node: &Addr, heard: &mpsc::Sender<(Addr, Heard)>, owed: &Owed) -> io::Result<()> {
    let mut bytes = BytesMut::new();
    loop {
        bytes.reserve(4096);
        let limit = owed.get();
        match timeout(limit.unwrap_or(STALLED), reader.read_buf(&mut bytes)).await {
            Err(stalled) if limit.is_some() => return Err(stalled.into()),
            Err(_idle) => continue,
            Ok(Ok(0)) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(count) => count?,
        };
        owed.set(None);

        let (mut rest, mut responses) = (&bytes[..], Vec::new());
        while let Some(frame) = wire::decode::<Vec<Response>>(&mut rest, MAX_FRAME_BYTES).map_err(io::Error::other)? {
            responses.extend(frame);
        }
        bytes.advance(bytes.len() - rest.len());
        if !responses.is_empty() && heard.send((node.clone(), Heard::Responses(responses))).await.is_err() {
            return Ok(());
        }
    }
}
