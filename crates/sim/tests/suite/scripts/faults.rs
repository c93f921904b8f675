//! The faults that a script's commands stand for.

use std::time::Duration;

use ledger::Prefix;
use sim::{Damage, Fault, Parties};
use wire::Failpoint;

use super::{Result, cast::Cast, command::Command};

/// Gives them with the name by which `heal` knows them.
pub fn of(command: &Command, cast: &Cast) -> Result<(&'static str, Vec<Fault>)> {
    let each = |name, fault: &dyn Fn(usize) -> Fault| Result::Ok(cast.nodes(name)?.into_iter().map(fault).collect());
    let link = |from, to, fault: fn(Parties, Parties) -> Fault| cast.ends(from, to).map(|(a, b)| vec![fault(a, b)]);
    let crash = |name, loses_power, damage| each(name, &|node| Fault::Crash { node, loses_power, damage });
    Ok(match command {
        Command::Hold(stage) => ("hold", vec![Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: stage.0 })]),
        Command::Cut(from, to) => ("cut", link(from, to, |from, to| Fault::Cut { from, to, both_ways: false })?),
        Command::Stall(from, to) => ("stall", link(from, to, |from, to| Fault::Stall { from, to })?),
        Command::Echo(from, to) => ("echo", link(from, to, |from, to| Fault::Echo { from, to })?),
        Command::Isolate(name) => {
            ("isolate", link(name, "others", |from, to| Fault::Cut { from, to, both_ways: true })?)
        }
        Command::Confine(client, name) => {
            let (from, to) = (cast.parties(client)?, Parties::NODES.without(cast.parties(name)?));
            ("confine", vec![Fault::Cut { from, to, both_ways: true }])
        }
        Command::Lag(name) => ("lag", each(name, &Fault::Lag)?),
        Command::CutArchive(name) => {
            ("cut_archive", vec![Fault::Archive { nodes: cast.parties(name)?, delay: Duration::ZERO, failing: 1.0 }])
        }
        Command::Clock(name, by, behind) => {
            ("clock", each(name, &|node| Fault::Clock { node, skew_ms: skew_ms(**by, *behind), rate: 100 })?)
        }
        Command::TimeServer(by, behind, spared) => {
            ("time_server", vec![Fault::TimeServer { skew_ms: skew_ms(**by, *behind), callers: true, store: !spared }])
        }
        Command::SlowArchive(name, delay) => {
            ("slow_archive", vec![Fault::Archive { nodes: cast.parties(name)?, delay: **delay, failing: 0.0 }])
        }
        Command::Garble(in_memory) => ("garble", vec![Fault::Garble { share: 1.0, in_memory: *in_memory }]),
        Command::Pause(name) => ("pause", each(name, &|node| Fault::Pause { node, suspended: true })?),
        Command::SlowDisk(name, delay) => ("slow_disk", each(name, &|node| Fault::SlowDisk { node, delay: **delay })?),
        &Command::SlowCpu(ref name, factor) => ("slow_cpu", each(name, &|node| Fault::SlowCpu { node, factor })?),
        Command::Stutter(name, stopped) => {
            ("stutter", each(name, &|node| Fault::Stutter { node, stopped_ms: stopped.0.into() })?)
        }
        Command::Lossy(name, lost, resend_after) => {
            let (share, resend_after) = (f64::from(lost.0) / 100.0, resend_after.map(Duration::from));
            ("lossy", each(name, &|node| Fault::Lossy { node, share, resend_after })?)
        }
        Command::Resets(name, lost) => {
            ("resets", each(name, &|node| Fault::Resets { node, share: f64::from(lost.0) / 100.0 })?)
        }
        Command::HangDisk(name) => ("hang_disk", each(name, &Fault::HungDisk)?),
        Command::FailDisk(name) => {
            ("fail_disk", each(name, &|node| Fault::FailingDisk { node, after: 1, loses_power: false })?)
        }
        Command::Kill(name) => ("kill", crash(name, false, None)?),
        Command::Stop(name) => ("stop", each(name, &Fault::Stop)?),
        Command::Unmount(name) => ("unmount", each(name, &Fault::Unmounted)?),
        Command::Relocate(name) => ("relocate", each(name, &Fault::Moved)?),
        Command::Unplug(name) => ("unplug", crash(name, true, None)?),
        Command::Wipe(name) => ("wipe", crash(name, true, Some(Damage::Wipe))?),
        Command::RollBack(name, reboot) => ("roll_back", crash(name, *reboot, Some(Damage::Rollback))?),
        Command::Corrupt(name, reboot) => ("corrupt", crash(name, *reboot, Some(Damage::FlipBits(16)))?),
        Command::FlipLastSync(name) => ("flip_last_sync", crash(name, true, Some(Damage::FlipLastSync))?),
        Command::EraseLastSync(name) => ("erase_last_sync", crash(name, true, Some(Damage::EraseLastSync))?),
        Command::Destroy(name) => ("destroy", crash(name, true, Some(Damage::Destroy))?),
        _ => return Err("a script has only one cluster".into()),
    })
}

fn skew_ms(by: Duration, is_behind: bool) -> i64 {
    by.as_millis() as i64 * if is_behind { -1 } else { 1 }
}
