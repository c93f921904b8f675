//! The clients' side of TLS handshakes, on a thread of its own.
//!
//! Real clients have a machine each, so one's handshake delays no other's call. A handshake costs as much as ten calls,
//! and on the process's main thread a crowd of them would show as the ledger's latency.

use std::{
    io::{self, ErrorKind},
    os::fd::AsRawFd,
    sync::Arc,
    thread,
};

use access::Tls;
use mio::{Interest, Registry, Token, net::TcpStream, unix::SourceFd};
use rustc_hash::FxHashMap;
use rustls::{ClientConfig, client::Resumption};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    runtime::Runtime,
    sync::oneshot,
};

/// Room for all the tickets that rustls keeps for one name, which every node has.
const TICKETS: usize = 16;

const LOWEST_PRIORITY: i32 = 19;

pub struct Handshakes {
    config: Arc<ClientConfig>,
    /// Each client has its own session tickets. If they were shared, a crowd would resume with each other's.
    own_configs: FxHashMap<usize, Arc<ClientConfig>>,
    runtime: Runtime,
    registry: Arc<Registry>,
    gives_way: bool,
}

impl Handshakes {
    /// With `gives_way` the thread takes only time that is spare. On cores that nodes use too, that might be none.
    pub fn new(config: Arc<ClientConfig>, registry: &Registry, gives_way: bool) -> io::Result<Handshakes> {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        if gives_way {
            // On Linux this sets the priority of the calling thread alone.
            runtime.on_thread_start(|| _ = rustix::process::setpriority_process(None, LOWEST_PRIORITY));
        }
        let runtime = runtime.worker_threads(1).thread_name("handshakes").enable_io().build()?;
        Ok(Handshakes {
            config,
            own_configs: FxHashMap::default(),
            runtime,
            registry: registry.try_clone()?.into(),
            gives_way,
        })
    }

    pub fn config(&mut self, client: usize) -> &Arc<ClientConfig> {
        self.own_configs.entry(client).or_insert_with(|| {
            let mut config = ClientConfig::clone(&self.config);
            config.resumption = Resumption::in_memory_sessions(TICKETS);
            config.into()
        })
    }

    /// Once the handshake has ended, well or badly, the socket comes back, and is registered under `token`. To drop the
    /// receiver closes it.
    pub fn start(&mut self, client: usize, stream: TcpStream, token: Token) -> io::Result<Handshake> {
        let (config, registry, gives_way) = (self.config(client).clone(), self.registry.clone(), self.gives_way);
        let ((mut sender, receiver), _inside) = (oneshot::channel(), self.runtime.enter());
        let mut stream = tokio::net::TcpStream::from_std(stream.into())?;
        self.runtime.spawn(async move {
            let tls = tokio::select! {
                tls = shake_hands(&config, &mut stream, gives_way) => tls,
                () = sender.closed() => return Ok(()),
            };
            // If either of these fails the connection is silent, and is given up like any other.
            let stream = Arc::new(TcpStream::from_std(stream.into_std()?));
            _ = sender.send((stream.clone(), tls));
            registry.register(&mut SourceFd(&stream.as_raw_fd()), token, Interest::READABLE | Interest::WRITABLE)
        });
        Ok(receiver)
    }
}

pub type Handshake = oneshot::Receiver<(Arc<TcpStream>, io::Result<Tls>)>;

/// The client's last message is left to go with its first request.
async fn shake_hands(
    config: &Arc<ClientConfig>,
    stream: &mut tokio::net::TcpStream,
    gives_way: bool,
) -> io::Result<Tls> {
    // A low priority alone would still let this thread finish its slice of some milliseconds.
    let give_way = || gives_way.then(thread::yield_now);
    give_way();
    let (mut tls, mut bytes) = (Tls::client(config)?, Vec::with_capacity(4096));
    while tls.is_handshaking() {
        tls.seal(&mut bytes, 0)?;
        stream.write_all(&bytes).await?;
        bytes.clear();
        if stream.read_buf(&mut bytes).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        give_way();
        tls.open(&bytes, &mut Vec::new())?;
        bytes.clear();
    }
    Ok(tls)
}
