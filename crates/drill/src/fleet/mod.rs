//! The clients. They run as several processes, because each has its own connections, and one process
//! may open only so many files.

mod binary;
mod clients;
mod handshakes;
mod http;
mod packed;
mod recorder;
mod sockets;
mod timers;
mod worker;

use std::{
    io::{BufRead, BufReader, Read, Write},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
    sync::{Arc, Mutex, MutexGuard, mpsc},
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result, ensure};
use check::Time;
use client::Credentials;
use rustix::{
    process::{Pid, Resource, getrlimit},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use serde::{Deserialize, Serialize};
use wire::Addr;

pub use packed::{Packed, read_file, read_frame, write_file};
#[cfg(test)]
pub use recorder::Recorder;
pub use recorder::{Batch, FULL_BATCH};
pub use worker::work;

use crate::{
    clock::Clock,
    histogram::Latencies,
    load::Part,
    scenario::{Scenario, Source},
};

/// The hidden subcommand that calls [`work`].
pub const WORKER_COMMAND: &str = "drill-clients";

/// About a third of what one core can start and hear. At a half, its own lag had a p99 of 16 to 26 ms.
const OPS_PER_PROCESS: f64 = 10_000.0;
/// There is a process for so many nodes too, since each client dials them all again after a power cut.
const NODES_PER_PROCESS: u64 = 125;

/// Files that a process needs besides its connections.
const SPARE_FILES: u64 = 64;

#[derive(Clone, Serialize, Deserialize)]
pub struct Orders {
    pub source: Source,
    pub part: Part,
    /// The ports of the source's protocol.
    pub nodes: Vec<Addr>,
    pub credentials: Credentials,
    /// No node runs on the clients' cores.
    pub has_own_cores: bool,
}

/// Dropping it kills the processes.
pub struct Fleet {
    processes: Vec<Child>,
    readers: Vec<JoinHandle<Result<()>>>,
    heard: Arc<Mutex<Heard>>,
}

#[derive(Default)]
struct Heard {
    batches: Vec<Packed>,
    latencies: Latencies,
}

impl Fleet {
    /// Returns once every client of the part is connected.
    pub fn muster(program: &Path, orders: Orders) -> Result<Fleet> {
        let Orders { ref source, part, ref nodes, .. } = orders;
        let mut fleet = Fleet { processes: Vec::new(), readers: Vec::new(), heard: Arc::default() };
        let mut readiness = Vec::new();
        let scenario = source.read()?;
        let routed_nodes = if source.routed { nodes.len() } else { 0 };
        let connections =
            if source.http { http::connections(scenario.clients.gather, routed_nodes) } else { nodes.len() };
        for part in part.divide(processes(&scenario, part, connections)?) {
            let mut command = Command::new(program);
            // In a group of its own, it leaves Ctrl-C to the drill.
            command.arg(WORKER_COMMAND).stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
            let mut process = command.spawn().with_context(|| format!("cannot run {}", program.display()))?;
            let (output, heard) = (process.stdout.take().expect("it is piped"), fleet.heard.clone());
            let told = tell(&mut process, &Orders { part, ..orders.clone() });
            fleet.processes.push(process);
            told?;

            let (ready, is_ready) = mpsc::channel();
            let mut ready = Some(ready);
            readiness.push(is_ready);
            fleet.readers.push(thread::spawn(move || {
                read_batches(output, |waits, batch| match ready.take() {
                    Some(ready) => ready.send(()).unwrap_or_default(),
                    None => {
                        let mut heard = heard.lock().expect("a thread panicked while it held this lock");
                        waits.into_iter().for_each(|wait| heard.latencies.record(wait.since(Time(0))));
                        heard.batches.push(batch);
                    }
                })
            }));
        }
        for is_ready in readiness {
            is_ready.recv().ok().context("a process of clients could not start")?;
        }
        if orders.has_own_cores {
            fleet.pin().context("cannot give each process of clients a core")?;
        }
        Ok(fleet)
    }

    /// If there is just one core for each process, keeps each main thread on its own. The kernel otherwise lets two of them
    /// share a core while another core only shakes hands. The processes' other threads have started, and stay free.
    fn pin(&self) -> Result<()> {
        let allowed = sched_getaffinity(None)?;
        if allowed.count() as usize == self.processes.len() {
            for (process, core) in self.processes.iter().zip((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)))
            {
                let mut own = CpuSet::new();
                own.set(core);
                sched_setaffinity(Some(Pid::from_child(process)), &own)?;
            }
        }
        Ok(())
    }

    pub fn start(&mut self, clock: Clock) -> Result<()> {
        self.processes.iter_mut().try_for_each(|process| tell(process, &clock))
    }

    /// Of the transfers that have been answered since the last call.
    pub fn take_latencies(&self) -> Latencies {
        std::mem::take(&mut self.heard().latencies)
    }

    fn heard(&self) -> MutexGuard<'_, Heard> {
        self.heard.lock().expect("a thread panicked while it held this lock")
    }

    /// Whether every operation has been answered or given up.
    pub fn is_done(&self) -> bool {
        self.readers.iter().all(JoinHandle::is_finished)
    }

    /// Those that have come since the last call.
    pub fn take_batches(&self) -> Vec<Packed> {
        std::mem::take(&mut self.heard().batches)
    }

    /// Waits for every process. Fails unless each has given all of its batches.
    pub fn finish(&mut self) -> Result<()> {
        for (reader, process) in self.readers.drain(..).zip(&mut self.processes) {
            reader.join().expect("a reader does not panic")?;
            let status = process.wait()?;
            ensure!(status.success(), "a process of clients failed ({status}), so the history is incomplete");
        }
        Ok(())
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for process in &mut self.processes {
            // An error means that it has already gone.
            process.kill().and_then(|()| process.wait()).ok();
        }
    }
}

/// How many processes a part needs, with so many connections for each client. They inherit this one's limit on open files.
fn processes(scenario: &Scenario, part: Part, connections: usize) -> Result<u32> {
    let limit = getrlimit(Resource::Nofile).current;
    let clients_each = limit.unwrap_or(u64::MAX).saturating_sub(SPARE_FILES) / connections.max(1) as u64;
    ensure!(clients_each > 0, "one client cannot open {connections} connections; raise `ulimit -Hn`");

    let clients = part.clients(scenario.clients.count).len() as u64;
    let peaks = scenario.flows.iter().map(|flow| flow.rate.iter().map(|(_, rate)| *rate).fold(0.0, f64::max));
    let for_rate = (peaks.sum::<f64>() / f64::from(part.count) / OPS_PER_PROCESS).ceil() as u64;
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
    let for_work = for_rate.max(connections as u64 / NODES_PER_PROCESS);
    Ok(for_work.min(cores).min(clients).max(clients.div_ceil(clients_each)).max(1) as u32)
}

fn tell(process: &mut Child, message: &impl Serialize) -> Result<()> {
    let input = process.stdin.as_mut().expect("it is piped");
    writeln!(input, "{}", serde_json::to_string(message)?).context("a process of clients has stopped")
}

/// Passes on each batch of a pipe, with its waits, until its end.
fn read_batches(input: impl Read, mut each: impl FnMut(Vec<Time>, Packed)) -> Result<()> {
    const BROKEN: &str = "the history stops in the middle of a record";
    let mut input = BufReader::new(input);
    while !input.fill_buf()?.is_empty() {
        each(packed::read_frame(&mut input).context(BROKEN)?, Packed::read(&mut input).context(BROKEN)?);
    }
    Ok(())
}
