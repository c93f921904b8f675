//! `pennyrail standby`. All but `follow` need only the standby's copy, through which they talk with it.

use std::{
    convert::Infallible,
    io::{IsTerminal, Write, stdin, stdout},
    os::unix::process::CommandExt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use archive::{Archive, Error, Fence, Location, Promotion, StandbyOrder, StandbyReport, StandbyStage};
use humantime::format_duration;
use indicatif::HumanCount;
use ledger::Timestamp;
use server::{
    FencePlan,
    restore::{Opening, Successor},
    standby::Standby,
};
use tokio::time::{sleep, timeout};

use crate::{lost::rfc3339, serve, typed};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A standby that runs writes a report each second, and reads the primary nearly as often.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Payments pause for a tenth of the lease, besides the promotion.
const MAX_SWITCHED_LEASE: Duration = Duration::from_secs(60);
/// For a primary that an earlier command has left suspended.
const USUAL_LEASE: Duration = Duration::from_secs(20);
/// A switch-over is given up once the standby has taken so long over one step. A large backup needs most of it.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// Or once it has waited so long for one thing, since payments pause meanwhile.
const WAIT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Follow a cluster in another region. Once promoted, this is the new cluster's first node, so it takes the options of `node`
    Follow(Box<Follow>),
    /// Show how far the standby has got. It fails if a promotion would fail, wait or lose more than seconds
    Status {
        #[command(flatten)]
        copy: Copy,
        /// Print the standby's report as JSON
        #[arg(long)]
        json: bool,
    },
    /// Make the standby the live ledger, and stop the primary for good. It first says what would be lost
    Promote {
        #[command(flatten)]
        copy: Copy,
        /// Go on without asking
        #[arg(long)]
        yes: bool,
        // This lets a promotion lose more than seconds. It is off because a script would otherwise drop hours of payments while one
        // shard is down. Give it once you have read what would be lost. See journal/decisions/standby.md.
        /// Go on although the primary has served for more than seconds beyond the standby's cut
        #[arg(long)]
        despite_gap: bool,
        // This lets a promotion go on with credentials that the primary no longer has. It is off because that may revive a retired
        // secret. Give it if the latest were lost with the region. See journal/bugs/1955-a-rotation-leaves-the-standby-behind.md.
        /// Go on although the standby's credentials are not the primary's
        #[arg(long)]
        despite_credentials: bool,
    },
    /// The same while the primary is well. It loses nothing, and payments pause for some seconds
    Switch {
        #[command(flatten)]
        copy: Copy,
    },
}

#[derive(clap::Args)]
pub struct Copy {
    /// The standby's copy of the primary's archive: a folder or prefix in its own region, empty at first
    #[arg(long, value_name = "PLACE", env = "PENNYRAIL_COPY", value_parser = typed::archive)]
    copy: Location,
}

#[derive(clap::Args)]
pub struct Follow {
    /// The primary's archive, which is only read. PENNYRAIL_PRIMARY_AWS_* take the place of AWS_* there
    #[arg(long, value_name = "ARCHIVE", env = "PENNYRAIL_PRIMARY", value_parser = typed::archive)]
    from: Location,
    #[command(flatten)]
    copy: Copy,
    /// After a promotion, load the ledger once this many nodes have joined [default: once none has joined for 3 s]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    nodes: Option<u32>,
    /// Copies of each shard in the promoted cluster [default: the primary's]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=9))]
    replicas: Option<u8>,
    /// The promoted cluster's lease [default: 15min]
    #[arg(long, value_name = "TIME", value_parser = crate::fence::lease)]
    lease: Option<Duration>,
    #[command(flatten)]
    pub node: serve::Args,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let runtime = tokio::runtime::Runtime::new;
        match self {
            Command::Follow(follow) => follow.run(),
            Command::Status { copy, json } => runtime()?.block_on(status(copy, json)),
            Command::Promote { copy, yes, despite_gap, despite_credentials } => {
                runtime()?.block_on(promote(copy, yes, despite_gap, despite_credentials))
            }
            Command::Switch { copy } => runtime()?.block_on(switch(copy)),
        }
    }
}

impl Follow {
    fn run(self) -> Result<()> {
        let (place, config) = (&self.node.node, self.node.node.config()?);
        let folder = place.lock()?;
        if folder.has_member(&config.addr)? {
            drop(folder);
            crate::heap::keep_warm();
            return self.node.run();
        }
        let membership = self.node.rehearse()?;
        let archive = &place.archive();
        let fence = &FencePlan { place: place.fence.clone(), lease: self.lease.or(Some(wire::DEFAULT_LEASE)) };
        let wishes = format!("standby {:?}", (archive, &fence.place, &self.copy.copy));
        let runtime = tokio::runtime::Runtime::new()?;
        let followed = folder.found_with(&config.addr, &wishes, |cluster| {
            let successor = Successor {
                folder: &folder,
                config: &config,
                archive,
                fence,
                cluster,
                replicas: self.replicas,
                nodes: self.nodes,
                opening: Opening::ToNewKeys,
                replaces: None,
                stopped: &[],
                without_fence: false,
                longest_lease: None,
                drained_link: None,
            };
            runtime.block_on(async {
                match Standby::start(
                    self.from.clone(),
                    self.copy.copy.clone(),
                    successor,
                    membership,
                    self.node.join.clone(),
                )
                .await?
                {
                    Some(standby) => standby.run().await,
                    None => Ok(false),
                }
            })
        });
        // A read of the primary's folder may never end.
        runtime.shutdown_background();
        if !followed? {
            drop(folder);
            crate::heap::keep_warm();
            return self.node.run();
        }
        // The same command now finds a node in the folder, and runs it with none of this process's memory.
        let mut args = std::env::args_os();
        let error =
            std::process::Command::new("/proc/self/exe").arg0(args.next().unwrap_or_default()).args(args).exec();
        Err(error).context("the standby has been promoted; start it again to run its node")
    }
}

fn say(line: impl AsRef<str>) {
    // A promotion must not depend on a terminal.
    _ = writeln!(stdout(), "{}", line.as_ref());
}

fn between(earlier: Timestamp, later: Timestamp) -> Duration {
    Duration::from_secs(later.0.saturating_sub(earlier.0).div_ceil(1000))
}

/// The standby's last report. It may have stopped just before it could say that it had been promoted, and then its node's log shows that.
async fn last_report(copy: &Archive) -> Result<StandbyReport, Error> {
    let (mut report, promotion) = tokio::try_join!(copy.report(), copy.promotion())?;
    if promotion.is_some() {
        (report.stage, report.promotion) = (StandbyStage::Promoted, promotion);
    }
    if let Some(archive) = report.promotion.as_ref().and_then(|it| it.archive.parse().ok()) {
        let has_run = async { Archive::open(archive).await?.newest_waybill().await };
        if report.stage != StandbyStage::Promoted && has_run.await.is_ok_and(|(number, _)| number > 0) {
            report.stage = StandbyStage::Promoted;
        }
    }
    Ok(report)
}

fn promoted(report: &StandbyReport) -> Option<Promotion> {
    report.promotion.clone().filter(|_| report.stage == StandbyStage::Promoted)
}

/// A report that the standby has written since this call, so that no clock is needed to tell that it runs.
async fn fresh_report(copy: &Archive) -> Result<StandbyReport> {
    let (mut report, mut earlier, began) = (last_report(copy).await?, Vec::new(), Instant::now());
    while !earlier.iter().any(|it| report.follows(it)) && promoted(&report).is_none() {
        ensure!(
            began.elapsed() < SILENCE_TIMEOUT,
            "the standby is not running: its last report is of {}. Start `pennyrail standby follow`",
            rfc3339(report.written)
        );
        sleep(POLL_INTERVAL).await;
        earlier.push(std::mem::replace(&mut report, last_report(copy).await?));
    }
    Ok(report)
}

fn describe(report: &StandbyReport) -> Vec<String> {
    let mut lines = vec![match report.held {
        Some(held) => format!(
            "The standby has all that was confirmed before {}. Accounts: {}. Shards: {}.",
            rfc3339(held.began),
            HumanCount(held.accounts),
            held.shards
        ),
        None => "The standby holds no ledger yet. It is copying or replaying the log.".into(),
    }];
    if let Some((from, until)) = report.gap {
        let (gap, until) = (format_duration(between(from, until)), rfc3339(until));
        lines.push(format!(
            "The primary has served for {gap} beyond that, until {until}. A shard is down there, its log does not reach the standby, or \
             the standby lags."
        ));
    }
    lines.push(match report.primary_read {
        Some(read) => format!("It read the primary's archive {} ago.", format_duration(between(read, report.written))),
        None => "It has not read the primary's archive since it started.".into(),
    });
    lines.extend(report.troubles.iter().map(|trouble| format!("Warning: {trouble}")));
    lines
}

async fn status(Copy { copy }: Copy, json: bool) -> Result<()> {
    let report = fresh_report(&Archive::open_copy(copy).await?).await?;
    match (&report.stage, promoted(&report)) {
        _ if json => say(serde_json::to_string(&report)?),
        (_, Some(it)) => say(format!("It has become cluster {:016x}, with its archive at {}.", it.cluster, it.archive)),
        (StandbyStage::Promoting(doing), _) => say(format!("It is being promoted: {doing}.")),
        _ => say(describe(&report).join("\n")),
    }
    ensure!(promoted(&report).is_none(), "this is no longer a standby");
    let is_ready = report.held.is_some() && report.primary_read.is_some() && report.gap.is_none();
    let is_ready = is_ready && !matches!(report.stage, StandbyStage::Promoting(_));
    ensure!(is_ready && report.troubles.is_empty(), "the standby is not ready");
    Ok(())
}

async fn promote(Copy { copy }: Copy, yes: bool, despite_gap: bool, despite_credentials: bool) -> Result<()> {
    let copy = Archive::open_copy(copy).await?;
    let mut report = fresh_report(&copy).await?;
    if report.held.is_none() && promoted(&report).is_none() {
        say(describe(&report).join("\n"));
        // A standby that has just started replays its copy first.
        let has_cut = copy.newest_waybill().await?.1.is_some_and(|it| it.newest_cut.is_some());
        ensure!(has_cut, "the standby has no whole cut to promote");
        while report.held.is_none() && promoted(&report).is_none() {
            report = fresh_report(&copy).await?;
        }
    }
    if let Some(promotion) = promoted(&report) {
        return await_service(promotion).await;
    }
    if let Some(held) = report.held {
        say(describe(&report).join("\n"));
        say(format!(
            "A promotion loses whatever the primary has confirmed since {}, and what it confirms until its leases end, unless that reaches the standby.",
            rfc3339(held.began)
        ));
        ensure!(
            despite_gap || report.gap.is_none(),
            "that is more than seconds. Let the standby catch up, or mend the primary's shard. To lose it all the same, give --despite-gap"
        );
        ensure!(
            yes || is_confirmed()?,
            "nothing has been changed. To promote the standby, give --yes. If the primary is well, `pennyrail standby switch` loses nothing"
        );
    }
    let order = StandbyOrder { despite_gap, despite_credentials, ..StandbyOrder::after(&report) };
    let promotion = command(&copy, order, &*server::stop_signal()?).await;
    withdraw_order(&copy).await;
    await_service(promotion?).await
}

fn is_confirmed() -> Result<bool> {
    let mut answer = String::new();
    if stdin().is_terminal() {
        say("Stop the primary for good, and promote the standby? Type yes:");
        stdin().read_line(&mut answer)?;
    }
    Ok(answer.trim().eq_ignore_ascii_case("yes"))
}

async fn switch(Copy { copy }: Copy) -> Result<()> {
    let copy = Archive::open_copy(copy).await?;
    let report = fresh_report(&copy).await?;
    if let Some(promotion) = promoted(&report) {
        return await_service(promotion).await;
    }
    let mut fence = Fence::find_original(&copy).await?;
    if fence.check_open().is_err() {
        // The standby finishes what it has begun, and refuses if somebody else has closed the fence.
        return await_service(command(&copy, StandbyOrder::after(&report), &*server::stop_signal()?).await?).await;
    }
    say(describe(&report).join("\n"));
    let is_following = report.primary_read.is_some_and(|read| between(read, report.written) <= SILENCE_TIMEOUT);
    ensure!(
        report.held.is_some() && is_following && report.gap.is_none(),
        "a switch-over needs a standby that keeps up, and a primary whose shards all serve. Nothing has been changed"
    );
    if let Some(obstacle) = report.obstacles.first() {
        bail!("nothing has been changed, since {obstacle}");
    }
    let (lease, longest) = (fence.state().lease, fence.state().longest);
    ensure!(fence.state().awaited.is_empty(), "the primary does not serve yet; see `pennyrail fence`");
    ensure!(
        longest <= MAX_SWITCHED_LEASE,
        "the primary's leases last up to {}, and payments would pause for a tenth of that. First run `pennyrail fence --lease 20s`, and \
         let the wait that it names pass",
        format_duration(longest)
    );
    copy.is_barred(fence.state()).await?;

    let stop = server::stop_signal()?;
    say(format!("Suspending the primary. It serves for up to {} more.", format_duration(longest)));
    let lease = if lease.is_zero() { USUAL_LEASE } else { lease };
    let order = StandbyOrder { resume_with: Some(lease), ..StandbyOrder::after(&report) };
    // From now on the standby resumes the primary, if this command is killed.
    copy.renew_order(order).await?;
    let switch = async {
        tokio::select! {
            drained = fence.drain() => drained?,
            never = keep_standing(&copy, order) => match never {},
            () = stopped(&stop) => bail!("interrupted"),
        }
        command(&copy, StandbyOrder { drained_link: Some(fence.state().number), ..order }, &stop).await
    };
    let failure = match switch.await {
        Ok(promotion) => return await_service(promotion).await,
        Err(failure) => failure,
    };
    let resumed = fence.call_off(Some(lease)).await;
    if resumed.is_ok() {
        withdraw_order(&copy).await;
    }
    Err(match resumed {
        Ok(()) => failure.context("the switch-over has been called off, and the primary serves again"),
        Err(Error::Fenced(_)) => failure.context("the primary's fence has been closed; see `pennyrail standby status`"),
        Err(why) => {
            anyhow!("{failure:#}. The primary may still be suspended, so run `pennyrail fence --lease 20s`: {why}")
        }
    })
}

/// Otherwise it lapses by itself.
async fn withdraw_order(copy: &Archive) {
    _ = timeout(POLL_INTERVAL * 4, copy.write_order(None)).await;
}

async fn stopped(stop: &AtomicBool) {
    while !stop.load(Relaxed) {
        sleep(POLL_INTERVAL).await;
    }
}

/// It also shows a failure, since the standby cannot report one that keeps the order from it.
async fn keep_standing(copy: &Archive, order: StandbyOrder) -> Infallible {
    let mut has_failed = false;
    loop {
        let renewed = copy.renew_order(order).await;
        if let (Err(why), false) = (&renewed, std::mem::replace(&mut has_failed, renewed.is_err())) {
            say(format!("Promoting: waiting for the copy: {why}"));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Keeps an order standing until the standby has carried it out. A planned one is not waited for without end, since payments pause.
async fn command(copy: &Archive, order: StandbyOrder, stop: &AtomicBool) -> Result<Promotion> {
    let carry_out = async {
        let (mut shown, mut since) = (None, Instant::now());
        loop {
            let report =
                timeout(SILENCE_TIMEOUT, last_report(copy)).await.unwrap_or(Err(Error::TimedOut(SILENCE_TIMEOUT)));
            if let Some(promotion) = report.as_ref().ok().and_then(promoted) {
                return Ok(promotion);
            }
            let doing = match report.map(|report| report.stage) {
                Ok(StandbyStage::Refused { order: id, why }) if id == order.id => {
                    bail!("the standby has not been promoted: {why}")
                }
                Ok(StandbyStage::Promoting(doing)) => doing,
                Ok(_) => "waiting for the standby".into(),
                Err(why) => format!("waiting for the copy: {why}"),
            };
            let (is_waiting, was_waiting) =
                (doing.starts_with("waiting"), shown.as_ref().is_some_and(|it: &String| it.starts_with("waiting")));
            if shown.replace(doing.clone()).is_none_or(|shown| shown != doing) {
                say(format!("Promoting: {doing}"));
                since = if is_waiting && was_waiting { since } else { Instant::now() };
            }
            ensure!(
                order.drained_link.is_none() || since.elapsed() < if is_waiting { WAIT_TIMEOUT } else { STEP_TIMEOUT },
                "the standby has taken too long"
            );
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        result = carry_out => result,
        never = keep_standing(copy, order) => match never {},
        () = stopped(stop) => Err(anyhow!("interrupted. A standby that has closed the fence goes on; see `pennyrail standby status`")),
    }
}

/// The new cluster ships a whole cut only once every shard has been loaded.
async fn await_service(Promotion { cluster, archive, backup, lost_from, cut_ended }: Promotion) -> Result<()> {
    say(format!("The primary is fenced. Cluster {cluster:016x} has replaced it, from backup {backup}."));
    say(
        "It serves once the old leases have ended, and its nodes have loaded the ledger. Ending this command changes nothing.",
    );
    let (location, stop): (Location, _) = (archive.parse()?, server::stop_signal()?);
    let serves = async {
        let archive = Archive::open(location).await?;
        let mut fence = Fence::find(&archive).await?;
        while !fence.state().awaited.is_empty()
            || archive.newest_waybill().await?.1.is_none_or(|it| it.newest_cut.is_none())
        {
            sleep(POLL_INTERVAL).await;
            fence.refresh().await?;
        }
        fence.check_open()
    };
    tokio::select! {
        served = serves => served.context("the standby has been promoted, but whether it serves cannot be seen from here")?,
        () = stopped(&stop) => bail!("interrupted"),
    }
    say(match lost_from {
        None => "It serves, and nothing has been lost.".into(),
        Some(lost_from) => format!(
            "It serves. Requests from {} on may be lost.\n{}{}",
            rfc3339(lost_from),
            cut_ended.map_or_else(String::new, |time| format!(
                "If the primary's archive survives, list them there from the backup of `pennyrail backups roll --until {}`.\n",
                rfc3339(time)
            )),
            crate::restore::OLD_KEYS_WAIT
        ),
    });
    Ok(())
}
