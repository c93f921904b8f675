//! `drill` and `demo`.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use access::read_text;
use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, ValueEnum};
use client::Credentials;
use drill::{Finals, Outside, Part, Report, Source, Start, StoreKind};

#[derive(Subcommand)]
pub enum Command {
    /// Play a day in a minute on a local cluster, and check what its clients saw
    Demo,
    /// Run a scenario on a cluster of its own, and check what its clients saw
    Drill(Box<Drill>),
    #[command(name = drill::WORKER_COMMAND, hide = true)]
    Fleet,
}

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true, arg_required_else_help = true)]
pub struct Drill {
    #[command(flatten)]
    scenario: Option<Scenario>,
    /// Write the report as JSON
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,
    // Give this to look into a failure afterwards. It is off because the folders fill the disk. It has no gain to
    // measure, and no entry in the journal.
    /// Put the nodes' folders and logs in this empty folder, and leave them there
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    // This makes a drill pay for TLS as a real cluster does: 14% more CPU, in one pair of runs. It is off as it was for
    // most recorded runs, so that a new run compares with those. Turn it on to size a cluster. See "TLS" in
    // journal/measurements/earlier-builds.md.
    /// Use TLS for every connection: clients, nodes and controls
    #[arg(long)]
    tls: bool,
    /// Keep history in this empty place, such as http://HOST/BUCKET/PREFIX, and leave it there [default: see --store]
    #[arg(long, value_name = "PLACE", value_parser = crate::typed::archive)]
    archive: Option<archive::Location>,
    /// Which archive of its own the drill uses [default: slow if the scenario has a fault or a `store` table]
    #[arg(long, value_name = "KIND", conflicts_with = "archive")]
    store: Option<Store>,
    // This keeps the load's own lag out of the ledger's latency, and the load off the nodes' cores. It is off because
    // the right share depends on the machine. Give it whenever a p99 is to be judged. See journal/verification/drill.md.
    /// Run the load on these cores, such as 26-31, and the nodes on the others
    #[arg(long, value_name = "LIST")]
    client_cores: Option<drill::Cores>,
    #[command(subcommand)]
    step: Option<Step>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Store {
    /// A folder beside the nodes' own
    Folder,
    /// An S3 server with the delays and failures of a real one
    Slow,
}

#[derive(Subcommand)]
enum Step {
    /// On a running cluster, first: make the scenario's shards and accounts
    Prepare {
        #[command(flatten)]
        scenario: Scenario,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Then, on each machine: play one part of the load, and write its history
    Play {
        #[command(flatten)]
        scenario: Scenario,
        #[command(flatten)]
        cluster: Cluster,
        /// This machine's share. The first part also fires the events
        #[arg(long, value_name = "I/N", default_value = "1/1")]
        part: Part,
        /// Start once every part is ready. The first listens at this address of its machine, and the others call it
        #[arg(long, value_name = "HOST:PORT", value_parser = address, conflicts_with = "start")]
        meet: Option<String>,
        /// Or start at this time, in seconds since 1970. The same for every part
        #[arg(long, value_name = "SECONDS")]
        start: Option<u32>,
        #[arg(long, value_name = "FILE")]
        history: PathBuf,
    },
    /// Optionally, once every part has ended: save the accounts, so that the cluster can go before it is judged
    Balances {
        #[command(flatten)]
        scenario: Scenario,
        #[command(flatten)]
        cluster: Cluster,
        #[arg(long, value_name = "FILE")]
        save: PathBuf,
    },
    /// Last: read the accounts, and check all the histories together
    Judge {
        #[arg(required = true)]
        histories: Vec<PathBuf>,
        /// How far apart the machines' clocks may have been, such as 2ms
        #[arg(long, value_name = "TIME", value_parser = crate::typed::duration)]
        clock_error: Duration,
        /// What `drill balances` saved [default: read them from the cluster]
        #[arg(long, value_name = "FILE")]
        balances: Option<PathBuf>,
        /// The faults that were caused from outside
        #[arg(long, value_name = "FILE.toml")]
        faults: Option<PathBuf>,
        /// Write the report as JSON
        #[arg(long, value_name = "FILE.json")]
        report: Option<PathBuf>,
    },
}

#[derive(Args)]
struct Scenario {
    /// The scenario, as docs/reference/scenarios.md describes it
    file: PathBuf,
    /// Multiplies rates, thresholds, accounts, clients and `entries`
    #[arg(long, value_name = "F", default_value_t = 1.0)]
    scale: f64,
    /// In place of the scenario's own
    #[arg(long)]
    seed: Option<u64>,
    // This drills the path that most callers take. It is off because it costs
    // more: with TLS, 1,391 s of CPU against 982, and a commit p99 of 315 ms against 78, in one run each. Turn it on to
    // size a cluster whose callers use HTTP. See journal/decisions/http-tier.md, and "The day" in
    // journal/decisions/beats.md.
    /// Send the load over HTTP, to any node, instead of in the binary protocol to the leaders
    #[arg(long)]
    http: bool,
    // It is off so that a run compares with those of earlier releases, whose callers knew no leaders. Give it to see what
    // the packages' callers get. See journal/decisions/routed-callers.md.
    /// With --http: callers learn the leaders, keep their pools small and pass over a silent node, as the packages do
    #[arg(long, requires = "http")]
    routed: bool,
    // It is off so that a run compares with those recorded without consumers. Give it to check the feed under a scenario's
    // faults, or to measure its cost. See journal/decisions/change-feed.md.
    /// Follow the change feed with this many consumers, in a scenario that has no `feed` table of its own
    #[arg(long, value_name = "N")]
    consumers: Option<u32>,
}

#[derive(Args)]
struct Cluster {
    /// The HTTP port of every node. They must run with --drill. Each step reads PENNYRAIL_TOKEN and PENNYRAIL_CA
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true, value_parser = address)]
    nodes: Vec<String>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let program = &std::env::current_exe()?;
        match self {
            Command::Demo => conclude(None, || drill::demo(program)),
            Command::Drill(drill) => drill.run(program),
            Command::Fleet => drill::work(),
        }
    }
}

impl Drill {
    fn run(self, program: &Path) -> Result<()> {
        match self.step {
            None => {
                let source = self.scenario.context("name a scenario file")?.source()?;
                let Drill { keep, tls, archive, client_cores, .. } = self;
                let store = self.store.map(|store| match store {
                    Store::Folder => StoreKind::Folder,
                    Store::Slow => StoreKind::Slow,
                });
                let options = drill::SiteOptions { keep, tls, archive, store, client_cores };
                conclude(self.report, || drill::run(program, &source, &options))
            }
            Some(Step::Prepare { scenario, cluster }) => {
                drill::prepare(&scenario.source()?, &cluster.nodes, Credentials::from_env()?)
            }
            Some(Step::Play { scenario, cluster, part, meet, start, history }) => {
                let start = start.map(|it| Start::At(SystemTime::UNIX_EPOCH + Duration::from_secs(it.into())));
                let start = start.or(meet.map(Start::Meet)).or((part == Part::WHOLE).then_some(Start::Ready));
                let start = start.context("several parts need --meet or --start, to begin together")?;
                drill::play(
                    program,
                    &scenario.source()?,
                    &cluster.nodes,
                    Credentials::from_env()?,
                    part,
                    start,
                    &history,
                )
            }
            Some(Step::Balances { scenario, cluster, save }) => {
                drill::save_balances(&scenario.source()?, &cluster.nodes, Credentials::from_env()?, &save)
            }
            Some(Step::Judge { histories, clock_error, balances, faults, report }) => {
                let outside = faults.map(|path| Outside::read(&read_text(&path)?)).transpose()?.unwrap_or_default();
                let finals = match balances {
                    Some(path) => Finals::Saved(path),
                    None => Finals::Live(Credentials::from_env()?),
                };
                conclude(report, || drill::judge(&histories, &outside, clock_error, finals))
            }
        }
    }
}

impl Scenario {
    fn source(self) -> Result<Source> {
        let feed = self.consumers.map(|count| format!("\n[feed]\nconsumers = {count}\n")).unwrap_or_default();
        Ok(Source {
            text: read_text(&self.file)? + &feed,
            scale: self.scale,
            seed: self.seed,
            http: self.http,
            routed: self.routed,
        })
    }
}

/// An HTTP port may also be given as the URL that `up` prints.
fn address(text: &str) -> Result<String> {
    crate::typed::address(text.split_once("://").map_or(text, |(_, address)| address))
        .map(|address| address.to_string())
}

/// The report's file is made first, so that a wrong path does not cost a whole run.
fn conclude(path: Option<PathBuf>, run: impl FnOnce() -> Result<Report>) -> Result<()> {
    let create = |path: PathBuf| File::create(&path).with_context(|| format!("cannot create {}", path.display()));
    let file = path.map(create).transpose()?;
    let report = run()?;
    if let Some(mut file) = file.map(BufWriter::new) {
        serde_json::to_writer_pretty(&mut file, &report)?;
        file.flush()?;
    }
    writeln!(std::io::stdout(), "{report}")?;
    ensure!(report.passed, "the drill failed");
    Ok(())
}
