//! `pennyrail backups roll`.

use std::{
    io::{IsTerminal, Write, stderr, stdout},
    sync::Mutex,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Result, anyhow, bail};
use archive::{Archive, Error, KnownFiles};
use indicatif::HumanCount;
use ledger::{Key, Link, Shard, Timestamp};
use server::roll::{NamedFiles, Rolled, Stopped};

use crate::{lost::rfc3339, remote::audit, restore};

/// Between two lines of progress, where there is no terminal for a bar.
const LINE_INTERVAL: Duration = Duration::from_secs(5);

pub async fn run(archive: &Archive, until: Option<SystemTime>) -> Result<()> {
    let until =
        until.map(|time| time.duration_since(UNIX_EPOCH)).transpose()?.map(|it| Timestamp(it.as_millis() as u64));
    let Some(target) = archive.whole_cut_at(until.unwrap_or(Timestamp(u64::MAX))).await? else {
        let cause = match until {
            Some(until) if archive.newest_waybill().await?.0 > 0 => {
                format!("has no whole cut as early as {}", rfc3339(until))
            }
            _ => "has no whole cut. A cluster ships its log from format 6 on, once all of its shards serve".into(),
        };
        return Err(anyhow!("the shipped log {cause}. Restore one of `pennyrail backups list` instead"));
    };
    let (ended, later) = (target.time, archive.waybill_at(until.unwrap_or(Timestamp(u64::MAX))).await?);
    // An idle ledger's last cut holds for a later time than its own.
    let idle_until = archive.idle_until(target.number).await.map(|it| until.map_or(it, |until| until.min(it)));
    let (bar, last_line) = (restore::progress_bar(), Mutex::new(None::<Instant>));
    let progress = |what, done, total| {
        restore::show(&bar)(what, done, total);
        let mut last_line = last_line.lock().expect("a thread panicked while it held this lock");
        if !stderr().is_terminal() && (done == total || last_line.is_none_or(|at| at.elapsed() >= LINE_INTERVAL)) {
            *last_line = Some(Instant::now());
            _ = writeln!(stderr(), "{done}/{total} {what}");
        }
    };
    let mut rolled = Rolled::replay(archive, target, &progress).await.map_err(explain)?;
    let (began, shards) = (rolled.cut.began, rolled.ledger.shards());
    let accounts = HumanCount(shards.iter().map(Shard::accounts).sum());
    let (links, shards) = (Vec::from_iter(shards.iter().flat_map(Shard::links)), shards.len());
    let mut lines = vec![format!("The cut is sound. Accounts: {accounts}. Shards: {shards}.")];
    lines.extend(rolled.ledger.totals().iter().map(audit::line));
    let named_files = std::mem::take(&mut rolled.named_files);
    let name = rolled.write(archive, &progress).await?;
    bar.finish_and_clear();
    // A bucket's replica gets its objects in any order, so it may have a waybill and lack a file that this names.
    match archive.check_recent_history(name, links, restore::recent_files(shards)).await {
        Err(error @ Error::LacksHistory(..)) => bail!(
            "{error}. {}. Or put the file back, or give it up by restoring that backup with --skip-history-check",
            match last_cut_with_history(archive, &named_files).await? {
                Some(time) => format!("To roll to the last cut before that, give --until {}", rfc3339(time)),
                None => "Try an earlier time with --until".into(),
            }
        ),
        checked => checked?,
    };

    let [began, ended_at] = [began, ended].map(|time| rfc3339(idle_until.map_or(time, |it| it.max(time))));
    lines.push(format!("Requests from {began} on may be lost. The backup has all that were confirmed before that, and none from after {ended_at}."));
    if until.is_none()
        && let (newest, None) = archive.newest_waybill().await?
    {
        lines.push(format!("The newest waybill, number {newest}, is damaged, and has been passed over."));
    }
    if let Some(later) = later.filter(|later| later.whole_cut().is_none() && later.time > ended.plus(LINE_INTERVAL)) {
        let warning = "A shard was down, or was being copied";
        lines.push(format!("The log goes on to {}, but no later cut is whole. {warning}.", rfc3339(later.time)));
    }
    Ok(writeln!(stdout(), "{}\n{name}", lines.join("\n"))?)
}

/// The time of the last whole cut before any missing file was named.
async fn last_cut_with_history(archive: &Archive, named: &NamedFiles) -> Result<Option<Timestamp>> {
    let link = |&file| (Key(0), Link { file, level: 0, start: 0, dates: None, times: None });
    let missing = archive.files_missing(&KnownFiles::default(), &Vec::from_iter(named.keys().map(link))).await?;
    Ok(missing.iter().filter_map(|file| named.get(file).copied()).min().flatten())
}

fn explain(Stopped { error, passed }: Stopped) -> anyhow::Error {
    match (&error, passed) {
        (Error::BadLog(_), Some(passed)) => {
            anyhow!("{error}. To roll to the last cut before that, give --until {}", rfc3339(passed))
        }
        (Error::BadLog(_), None) => {
            anyhow!("{error}. Try an earlier time with --until, or restore one of `pennyrail backups list`")
        }
        _ => error.into(),
    }
}
