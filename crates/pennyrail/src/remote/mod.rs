//! The commands that talk to a running cluster. With `--json` they print what the HTTP API would answer.

pub mod audit;
mod backup;
mod balances;
mod caps;
mod changes;
mod closing;
mod finding;
mod freezing;
mod history;
mod holds;
mod load;
mod money;
pub mod nodes;
mod pockets;
mod policy;
mod rebuild;
mod resume;
mod rules;
mod salvage;
mod shards;
mod status;
mod tokens;
mod trust;
mod upgrade;
mod values;

use std::{
    io::Write,
    time::{Duration, Instant},
};

use clap::{Args, Subcommand};
use client::{Client, ConnectError, Credentials};
use http::Problem;
use serde::Serialize;
use wire::Addr;

/// Outlasts any failover or handoff in which the shards keep their majorities.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Subcommand)]
pub enum Command {
    /// Create a currency, with its whole supply in a reserve account
    Currency(Remote<money::Issue>),
    /// Open an empty account
    Open(Remote<money::Open>),
    /// Give an account a pocket: a part of its balance that only `pay --draw` spends
    Pocket(Remote<pockets::Make>),
    /// Pay from one account to another
    Pay(Remote<money::Pay>),
    /// Reserve money for one later payment, which `pay --hold` makes
    Hold(Remote<holds::Open>),
    /// Free the money that a hold reserves
    ReleaseHold(Remote<holds::Release>),
    /// Bring each of a currency's 1,024 cashiers to a balance, from its reserve
    Cashiers(Remote<money::Refill>),
    /// Show an account's balance
    Balance(Remote<money::Balance>),
    /// Stop an account from paying. It is still credited, and its open holds can be captured
    Freeze(Remote<freezing::SetFrozen<true>>),
    /// Let a frozen account pay again
    Thaw(Remote<freezing::SetFrozen<false>>),
    /// Show what an account has paid under its caps
    Caps(Remote<caps::Show>),
    /// Forget what an account has paid under a cap's name, which frees the name
    ClearCap(Remote<caps::Clear>),
    /// Pay out an account's whole balance, and close it for good
    Close(Remote<closing::Close>),
    /// Show an account's entries, newest first
    Statement(Remote<history::Statement>),
    /// Show what became of a transfer
    Transfer(Remote<history::LookUp>),
    /// Find transfers by their key or their reference, whoever paid, or a payer's rejections
    Find(Remote<finding::Find>),
    /// List accounts, in the order of their keys
    Accounts(Remote<finding::Accounts>),
    /// List an account's open holds
    Holds(Remote<finding::Holds>),
    /// Show or replace an account's labels
    Label(Remote<finding::SetLabels>),
    /// Print every balance at a past time, as CSV unless --json is given
    Balances(Remote<balances::Balances>),
    /// Print the change feed, one event a line, as JSON
    Changes(Remote<changes::Changes>),
    /// Open and fund many accounts
    Load(Remote<load::Load>),
    /// Check that balances and credits in flight add up to each supply
    Audit(Remote<audit::Audit>),
    /// Write one consistent cut of the whole ledger to the archive, while it goes on serving
    Backup(Remote<backup::Backup>),
    /// Say what is wrong with the cluster, and what to do. Fails if anything needs attention
    Status(Remote<status::Diagnose>),
    /// Show the shard tree
    Shards(Remote<shards::Tree>),
    /// Split a shard in two
    Split(Remote<shards::Split>),
    /// Merge a shard with its sibling
    Merge(Remote<shards::Merge>),
    /// Show each node, and whether it is serving, idle, draining, released or dead
    Nodes(Remote<nodes::List>),
    /// Say how many machines the ledger wants, and which to start or release
    Fleet(Remote<nodes::Advise>),
    /// Have an idle node agree to be switched off, until it is next started
    Release(Remote<nodes::Release>),
    /// Move every replica off a node, and keep it empty
    Drain(Remote<nodes::Drain>),
    /// Forget a node that is empty and has stopped for good
    Remove(Remote<nodes::Remove>),
    /// Show or change when shards split, merge and move by themselves, and how often they are backed up
    Policy(Remote<policy::Change>),
    /// Once every node runs the new version, start to write its format. No node can go back afterwards
    Upgrade(Remote<upgrade::Upgrade>),
    /// Make, list and revoke tokens
    #[command(subcommand)]
    Token(tokens::Command),
    /// After a power cut that a node did not survive, let the remaining disks vote
    ///
    /// Be sure that none of them has been restored from an older copy: such a disk may undo committed transfers.
    /// Stop any node that you are unsure of, or give a prefix that leaves out the shards that it held at that copy's date.
    /// It needs the nodes' secret in PENNYRAIL_TOKEN.
    Trust(Remote<trust::Trust>),
    /// Rebuild the shards that have lost most of their disks, each from a surviving replica, with nothing lost
    ///
    /// The other shards go on serving. A survivor that cannot be shown to hold every confirmed payment is refused, and
    /// nothing is changed. You declare what nothing can check: that the survivor's folder or machine has not been restored from a
    /// copy, and that the shard was not serving on `trust --without-archive` while the survivor was away.
    /// It needs the nodes' secret in PENNYRAIL_TOKEN, and is safe to repeat.
    Rebuild(Remote<rebuild::Rebuild>),
    /// End a cluster in which a shard has lost its majority for good, and write a backup of all that survives
    ///
    /// Every node stops serving, and never serves on its folder again. The last line is the backup's name, for `init --restore`.
    /// It changes nothing unless some shard has lost its majority. If it is interrupted, run it again.
    Salvage(Remote<salvage::Salvage>),
    /// Stop all new payments and holds until `resume`, in order to send a restore's lost requests again
    ///
    /// See docs/reference/lost-requests.md. It is safe to repeat.
    Pause(Remote<resume::Pause>),
    /// Let paused accounts pay again
    ///
    /// First send their lost requests again, as in steps 4 and 5 of docs/guides/salvage.md. It is safe to repeat.
    Resume(Remote<resume::Resume>),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Currency(remote) => remote.run(),
            Command::Open(remote) => remote.run(),
            Command::Pocket(remote) => remote.run(),
            Command::Caps(remote) => remote.run(),
            Command::Pay(remote) => remote.run(),
            Command::Hold(remote) => remote.run(),
            Command::ReleaseHold(remote) => remote.run(),
            Command::Cashiers(remote) => remote.run(),
            Command::Balance(remote) => remote.run(),
            Command::Freeze(remote) => remote.run(),
            Command::ClearCap(remote) => remote.run(),
            Command::Thaw(remote) => remote.run(),
            Command::Close(remote) => remote.run(),
            Command::Statement(remote) => remote.run(),
            Command::Transfer(remote) => remote.run(),
            Command::Find(remote) => remote.run(),
            Command::Accounts(remote) => remote.run(),
            Command::Holds(remote) => remote.run(),
            Command::Label(remote) => remote.run(),
            Command::Balances(remote) => remote.run(),
            Command::Changes(remote) => remote.run(),
            Command::Load(remote) => remote.run(),
            Command::Audit(remote) => remote.run(),
            Command::Backup(remote) => remote.run(),
            Command::Status(remote) => remote.run(),
            Command::Shards(remote) => remote.run(),
            Command::Split(remote) => remote.run(),
            Command::Merge(remote) => remote.run(),
            Command::Nodes(remote) => remote.run(),
            Command::Fleet(remote) => remote.run(),
            Command::Release(remote) => remote.run(),
            Command::Drain(remote) => remote.run(),
            Command::Remove(remote) => remote.run(),
            Command::Policy(remote) => remote.run(),
            Command::Upgrade(remote) => remote.run(),
            Command::Token(command) => command.run(),
            Command::Trust(remote) => remote.run(),
            Command::Rebuild(remote) => remote.run(),
            Command::Salvage(remote) => remote.run(),
            Command::Pause(remote) => remote.run(),
            Command::Resume(remote) => remote.run(),
        }
    }
}

/// What one command does, once it has a client.
pub trait Action: Args {
    /// If so, its report is not printed.
    const PRINTS_AS_IT_GOES: bool = false;

    /// Tells one that prints as it goes that `--json` was given.
    fn print_json(&mut self) {}

    async fn act(self, client: &Client) -> Result<Report, Problem>;
}

/// A result, for people and for programs.
pub struct Report {
    text: String,
    json: serde_json::Value,
    /// The result is printed, and then the command fails with this.
    failure: Option<&'static str>,
}

impl Report {
    fn new(text: String, json: impl Serialize) -> Report {
        Report { text, json: serde_json::json!(json), failure: None }
    }
}

#[derive(Args)]
pub struct Seeds {
    /// Any node of the cluster, or several with commas. This is its own port, not its HTTP port
    #[arg(
        long,
        env = "PENNYRAIL_NODE",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        value_parser = crate::typed::address,
        default_value = "127.0.0.1:7100"
    )]
    pub node: Vec<Addr>,
}

#[derive(Args)]
#[command(after_help = "The token is read from PENNYRAIL_TOKEN. For TLS, PENNYRAIL_CA names the cluster's ca.pem.")]
pub struct Remote<A: Action> {
    #[command(flatten)]
    action: A,
    #[command(flatten)]
    seeds: Seeds,
    /// How long to keep trying [default: 5s, and longer if it was slow to connect]
    #[arg(long, value_parser = crate::typed::duration)]
    timeout: Option<Duration>,
    // Turn this on in scripts, which can then parse the result. It is off because people read text more easily. It has
    // no gain to measure, and no entry in the journal.
    /// Print the result, or the problem, as JSON
    #[arg(long)]
    json: bool,
}

impl<A: Action> Remote<A> {
    fn run(self) -> anyhow::Result<()> {
        let Remote { mut action, seeds, timeout, json } = self;
        if json {
            action.print_json();
        }
        let credentials = Credentials::from_env()?;
        let result = tokio::runtime::Runtime::new()?.block_on(async {
            let began = Instant::now();
            let client = Client::connect(seeds.node, credentials).await;
            let client = client.map_err(|error| match error {
                ConnectError::Denied(denial) => denial.into(),
                ConnectError::Version { .. } | ConnectError::Unenrolled => Problem::unavailable(error),
                _ => Problem::unavailable(format!(
                    "{error}. Name a node with --node, or start a cluster with `pennyrail up`"
                )),
            })?;
            // The names of the other nodes will take as long to resolve as the first did.
            let timeout = timeout.unwrap_or(DEFAULT_TIMEOUT + 2 * began.elapsed());
            action.act(&client.with_timeout(timeout)).await
        });
        let mut out = std::io::stdout();
        match &result {
            Ok(_) if A::PRINTS_AS_IT_GOES => {}
            Ok(report) if json => writeln!(out, "{}", report.json)?,
            Ok(report) => writeln!(out, "{}", report.text)?,
            // A file that is appended to would keep it among the results.
            Err(_) if A::PRINTS_AS_IT_GOES && std::fs::metadata("/dev/stdout").is_ok_and(|it| it.is_file()) => {}
            Err(problem) if json => writeln!(out, "{}", serde_json::json!(problem))?,
            Err(_) => {}
        }
        let report = result.map_err(|problem| anyhow::anyhow!(problem.detail))?;
        report.failure.map_or(Ok(()), |failure| Err(anyhow::anyhow!(failure)))
    }
}
