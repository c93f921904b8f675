//! The client that applications use, on tokio.

use std::{io, sync::Arc, time::Duration};

use access::{Credentials, TokenState};
use tokio::time::Instant;
use types::{Account, AccountId, Amount, ClearCap, Closing, Currency, Instruction, SetFrozen};
use wire::{Addr, Denial, TokenId};

use crate::{
    Ask, Closed, Commit, Concealment, Error, Opened, PayError, Reply, Unknown, Wait, driver, link, new_transfer_id,
};

/// Outlasts any failover or handoff in which the shards keep their majorities.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
const DEFAULT_SETTLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Why [`Client::connect`] failed.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// The list of nodes was empty.
    #[error("no node's address was given")]
    NoSeeds,
    /// No connection could be made.
    #[error("cannot connect to {node}: {reason}; {}", advice_for(reason))]
    Unreachable {
        /// The node that was tried.
        node: Addr,
        /// The operating system's error.
        reason: io::Error,
    },
    /// This node accepted the connection, but never answered.
    #[error(
        "{0} takes connections but does not answer; check that this is a node's own port, not its HTTP port, \
         that the node has joined its cluster, and that PENNYRAIL_CA is set if the cluster has certificates"
    )]
    Mute(Addr),
    /// The nodes that answered cannot tell whether the token has been revoked.
    #[error(
        "a node answers, but has not heard from a majority of any shard, and cannot tell which tokens are valid. Start the \
         other nodes and check its --join, or ask one that holds a replica. To see its status meanwhile, put the nodes' secret, \
         from `node/secret` in the credentials, in PENNYRAIL_TOKEN"
    )]
    Unenrolled,
    /// The node speaks another version of the wire format.
    #[error("cannot talk to {node}: {}", wire::FrameError::Version(*version))]
    Version {
        /// The node that was tried.
        node: Addr,
        /// Its version.
        version: u8,
    },
    /// The node refused the token.
    #[error("{0}")]
    Denied(Denial),
}

fn advice_for(failure: &io::Error) -> &'static str {
    match failure.kind() {
        io::ErrorKind::InvalidData => {
            "check that PENNYRAIL_CA is this cluster's latest ca.pem, since `pennyrail rotate` changes the authority"
        }
        _ => "check the address, and that the node is running",
    }
}

/// A handle to a cluster. Clones are cheap, and share one routing map and one connection to each node.
/// It keeps to the first cluster that it meets, so after a restore a new one must be made.
///
/// Dropping a call's future does not take the call back: it may still have its effect.
#[derive(Clone)]
pub struct Client {
    pub(crate) driver: driver::Handle,
    seeds: Arc<[Addr]>,
    pub(crate) credentials: Credentials,
    pub(crate) timeout: Duration,
    settle_timeout: Duration,
    on_behalf_of: TokenId,
    /// Which balances that token is not told.
    concealment: Concealment,
    /// Whether the feed that it reads is to be a rehearsal's.
    pub(crate) reads_rehearsal: bool,
}

/// Makes calls that all end in one kind of [`Reply`], and unwraps it from each.
macro_rules! ask_all {
    ($client:expr, $asks:expr, $kind:path) => {
        $client.call($asks.into_iter().collect()).await.into_iter().map(|reply| match reply {
            $kind(result) => result,
            other => unreachable!("each ask has its own kind of reply, but got {other:?}"),
        })
    };
}

macro_rules! ask {
    ($client:expr, $ask:expr, $kind:path) => {
        ask_all!($client, [$ask], $kind).next().expect("a request got no reply")
    };
}

pub(crate) use {ask, ask_all};

impl Client {
    /// Connects to nobody until the first call. Any one node is seed enough. Must be called inside a tokio runtime.
    pub fn new(seeds: Vec<Addr>, credentials: Credentials) -> Client {
        Client::spawn(seeds, credentials, false)
    }

    // This keeps a dead shard's callers from filling a server's places and connections, which healthy shards' callers
    // need. It is not the default because a call may then be refused for up to a second after its shard is back, where
    // another client would have waited and succeeded. Its gain was not measured apart from the rest of that design. See
    // journal/bugs/24-a-dead-shard-stops-healthy-ones.md.
    /// Like [`Client::new`], for a server whose own callers retry. A call that needs a shard which is known to be down
    /// ends at once, where another client would go on trying until its timeout.
    pub fn failing_fast(seeds: Vec<Addr>, credentials: Credentials) -> Client {
        Client::spawn(seeds, credentials, true)
    }

    fn spawn(seeds: Vec<Addr>, credentials: Credentials, fails_fast: bool) -> Client {
        Client {
            driver: driver::spawn(seeds.clone(), credentials.clone(), Arc::default(), fails_fast),
            seeds: seeds.into(),
            credentials,
            timeout: DEFAULT_TIMEOUT,
            settle_timeout: DEFAULT_SETTLE_TIMEOUT,
            on_behalf_of: TokenId::NONE,
            concealment: Concealment::None,
            reads_rehearsal: false,
        }
    }

    /// Like [`Client::new`], but fetches the routes now, and says what is wrong if no seed answers.
    pub async fn connect(seeds: Vec<Addr>, credentials: Credentials) -> Result<Client, ConnectError> {
        let client = Client::new(seeds, credentials);
        let attempt = |node: Addr| async {
            match link::dial(&node, &client.credentials).await {
                Ok(_) => Ok(node),
                // It may only be busy, and has the time of the call below, as it would without TLS.
                Err(reason) if reason.get_ref().is_some_and(|it| it.is::<link::SlowHandshake>()) => Ok(node),
                Err(reason) => Err(ConnectError::Unreachable { node, reason }),
            }
        };
        let attempts = client.seeds.iter().cloned().map(attempt).collect();
        let node = dial::first_success(attempts).await.map_err(|last| last.unwrap_or(ConnectError::NoSeeds))?;
        match client.routes(None).await {
            Ok(_) => Ok(client),
            Err(Error::Denied(denial)) => Err(ConnectError::Denied(denial)),
            Err(Error::Unknown(Unknown::Version(version))) => Err(ConnectError::Version { node, version }),
            Err(Error::Unknown(Unknown::TokenUnchecked)) => Err(ConnectError::Unenrolled),
            Err(_) => Err(ConnectError::Mute(node)),
        }
    }

    /// Unlike a clone, it has a task and connections of its own. It never fails fast.
    pub fn twin(&self) -> Client {
        Client {
            driver: driver::spawn(self.seeds.to_vec(), self.credentials.clone(), self.driver.pin.clone(), false),
            ..self.clone()
        }
    }

    /// The addresses that the client was created with.
    pub fn seeds(&self) -> &[Addr] {
        &self.seeds
    }

    /// The calls of this client and its clones that have no answer yet, except those that wait for a shard in trouble.
    pub fn unanswered(&self) -> usize {
        self.driver.unanswered()
    }

    /// A handle whose calls are given up after `timeout`, instead of 5 s.
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { timeout, ..self.clone() }
    }

    /// A handle that waits this long after a commit for its credit, instead of 1 s.
    pub fn with_settle_timeout(&self, settle_timeout: Duration) -> Client {
        Client { settle_timeout, ..self.clone() }
    }

    /// A handle whose calls take that token's share of each node's queues. Nodes heed it only from the nodes' secret.
    /// Its replies show no balance that a node would conceal from that token.
    pub fn on_behalf_of(&self, token: &TokenState) -> Client {
        Client { on_behalf_of: token.id, concealment: (&token.grant).into(), ..self.clone() }
    }

    /// Pays, at most once for this payer and id, however often it is called.
    /// A credit that is slow to arrive is no error: [`Commit::settled`] is then false.
    /// It takes a plain [`Transfer`](crate::Transfer), or an [`Instruction`] that adds terms to one.
    pub async fn transfer(&self, transfer: impl Into<Instruction>, wait: Wait) -> Result<Commit, PayError> {
        self.transfer_batch(&[transfer.into()], wait).await.pop().expect("a transfer got no outcome")
    }

    /// Sends many transfers at once, and gives their outcomes in the same order.
    /// Each stands alone: they are not atomic, and may be applied in any order.
    pub async fn transfer_batch<T>(&self, transfers: &[T], wait: Wait) -> Vec<Result<Commit, PayError>>
    where
        T: Clone + Into<Instruction>,
    {
        let asks = Vec::from_iter(transfers.iter().map(|transfer| Ask::pay(transfer.clone().into(), Wait::Committed)));
        let mut outcomes: Vec<_> = ask_all!(self, asks, Reply::Paid).collect();
        if wait == Wait::Settled {
            let (mut commits, mut asks) = (Vec::new(), Vec::new());
            for (transfer, outcome) in transfers.iter().zip(&mut outcomes) {
                if let Ok(commit) = outcome
                    && let Some(receipt) = commit.receipt
                {
                    let Instruction { transfer, terms } = transfer.clone().into();
                    asks.extend(
                        terms.receipts(transfer, receipt).map(|(payee, receipt)| Ask::Settle { payee, receipt }),
                    );
                    commits.push((commit, 1 + terms.fees.len()));
                }
            }
            let mut credits = ask_all!(self.with_timeout(self.settle_timeout), asks, Reply::Settled);
            for (commit, payees) in commits {
                commit.settled = credits.by_ref().take(payees).filter(Result::is_ok).count() == payees;
            }
        }
        outcomes
    }

    /// Closes an account, frozen or not, and pays all that it has to another. A credit that reaches it later still lands, and a
    /// closing with a new id sweeps that. It takes the scopes `pay` and `freeze`.
    pub async fn close_account(&self, closing: Closing, wait: Wait) -> Result<Closed, PayError> {
        let commit = self.transfer(closing, wait).await?;
        let (swept, drawn) = (commit.paid(Amount::MAX), commit.effects().drawn.clone());
        Ok(Closed { swept, settled: commit.settled, replayed: commit.replayed, drawn })
    }

    /// A linearizable read. None if there is no such account.
    pub async fn account(&self, id: AccountId) -> Result<Option<Account>, Error> {
        ask!(self, Ask::Read(id), Reply::Read)
    }

    /// Many reads at once, each linearizable by itself.
    pub async fn account_batch(&self, ids: &[AccountId]) -> Vec<Result<Option<Account>, Error>> {
        ask_all!(self, ids.iter().copied().map(Ask::Read), Reply::Read).collect()
    }

    /// Freezes or thaws an account, if it is at `version`, and gives it as the change left it. None if there is no such
    /// account. Once a freeze has been answered, the account pays nothing new.
    pub async fn set_frozen(&self, account: AccountId, frozen: bool, version: u64) -> Result<Option<Account>, Error> {
        // The low half of an id is random.
        let nonce = u128::from(new_transfer_id()) as u64;
        self.make_change(SetFrozen { account, frozen, version, nonce }).await
    }

    /// Forgets all that an account has paid under a cap's name. It takes an admin's token, and may be repeated.
    /// If the account has the cap and is at another sequence number, [`Error::OtherVersion`] has that number.
    pub async fn clear_cap(&self, order: ClearCap) -> Result<(), Error> {
        ask!(self, Ask::ClearCap(order.into()), Reply::Done)
    }

    /// Like [`Client::set_frozen`], for a caller that repeats the change itself, with the same nonce.
    pub async fn make_change(&self, change: SetFrozen) -> Result<Option<Account>, Error> {
        ask!(self, Ask::SetFrozen(change), Reply::Read)
    }

    /// Opens an empty account, unless it is open with this currency. One that has been closed is a conflict.
    pub async fn open(&self, id: AccountId, currency: Currency) -> Result<Opened, Error> {
        ask!(self, Ask::Open(id, currency), Reply::Opened)
    }

    /// Creates a currency, unless it exists with this supply. The supply starts in [`AccountId::reserve`].
    pub async fn issue(&self, currency: Currency, supply: Amount) -> Result<Opened, Error> {
        ask!(self, Ask::Issue(currency, supply), Reply::Opened)
    }

    pub(crate) async fn call(&self, asks: Vec<Ask>) -> Vec<Reply> {
        if asks.is_empty() {
            return Vec::new();
        }
        let kinds: Vec<_> = asks.iter().map(Ask::kind).collect();
        // The clamp lets a caller say "for ever" with `Duration::MAX`.
        let deadline = Instant::now() + self.timeout.min(Duration::from_secs(u32::MAX.into()));
        let replies = self.driver.call(self.on_behalf_of, asks, deadline).await;
        let mut replies = replies.unwrap_or_else(|why| kinds.into_iter().map(|kind| kind.failed(why.into())).collect());
        replies.iter_mut().for_each(|reply| reply.conceal(self.concealment));
        replies
    }
}
