//! Real nodes on fake disks, with a network that is instant and loses nothing.

use disk::{Disk, Memory, Opened, Sizes};
use ledger::Timestamp;
use node::{ArchiveResult, ArchiveTask, ClientId, Config, Effect, Event, Founding, Lease, Limits, Node, Now};
use wire::{ClusterConfig, ClusterId, Op, Policy, Request};

pub const MAX_DEPTH: u8 = 3;
pub const EPOCH: Timestamp = Timestamp(1_800_000_000_000);

pub fn config(index: usize) -> Config {
    let name = format!("n{index}");
    Config {
        addr: name[..].into(),
        domain: name[..].into(),
        name: name.into(),
        seeds: vec!["n0".into()],
        memory_bytes: 1 << 30,
        entropy: index as u64,
        hash_secret: ledger::HashSecret::new(index as u128),
        takes_back: None,
        formats: wire::Formats::OF_THIS_BUILD,
        limits: Limits { slice_records: 4, log_bytes: 1200, cached_payees: 16, ..Limits::default() },
    }
}

pub fn disk(folder: &Memory, ram: &Memory) -> Disk<Memory> {
    let sizes = Sizes { first_segment_bytes: 512, largest_segment_bytes: 512 };
    Disk { folder: folder.clone(), witness: Some(ram.open_or_create("witness")), sizes }
}

pub struct Rig {
    pub nodes: Vec<(Memory, Opened<Memory, Node>)>,
    now: Now,
}

impl Rig {
    pub fn new(nodes: u8) -> Rig {
        let now = Now { wall: EPOCH, ..Now::default() };
        let start = |index| {
            let (folder, ram, config) = (Memory::default(), Memory::default(), config(index));
            if index == 0 {
                let cluster_config = ClusterConfig::new(ClusterId(1), nodes, MAX_DEPTH);
                startup::found(disk(&folder, &ram), &config, cluster_config, Policy::default()).unwrap();
            }
            let opened = startup::open(disk(&folder, &ram), &config, None, now).unwrap();
            (folder, opened)
        };
        Rig { nodes: (0..nodes.into()).map(start).collect(), now }
    }

    pub fn request(&mut self, request: Request) {
        self.nodes[0].1.node.handle(self.now, Event::Requests(ClientId(1), vec![request]));
    }

    pub fn ask(&mut self, op: Op) {
        self.request(Request::new(1, true, op));
    }

    pub fn run(&mut self, ticks: u32, mut watch: impl FnMut(&Effect)) {
        for _ in 0..ticks {
            self.now.elapsed += Limits::default().tick;
            self.now.wall = EPOCH.plus(self.now.elapsed);
            for index in 0..self.nodes.len() {
                let effects: Vec<_> = self.nodes[index].1.node.turn(self.now).collect();
                for effect in effects {
                    watch(&effect);
                    self.carry_out(index, effect);
                }
            }
        }
    }

    fn carry_out(&mut self, index: usize, effect: Effect) {
        let Opened { node, log, snapshots, .. } = &mut self.nodes[index].1;
        match effect {
            Effect::Send(to, packet) => {
                if let Some(to) = (0..self.nodes.len()).find(|&other| config(other).addr == to) {
                    self.nodes[to].1.node.handle(self.now, Event::Packet(config(index).addr, packet));
                }
            }
            Effect::Log(write) => {
                log.append(&write);
                node.handle(self.now, Event::Logged(log.sync().unwrap().unwrap()));
                log.chore().into_iter().for_each(|chore| chore.run().unwrap());
            }
            Effect::TrimLog => log.trim(),
            Effect::Snapshot(id, write) => {
                snapshots.write(id, write).unwrap().into_iter().for_each(|event| node.handle(self.now, event));
            }
            Effect::Archive(cluster, ArchiveTask::FindOwner) => {
                node.handle(self.now, Event::Archive(ArchiveResult::Owner(Some(cluster))))
            }
            Effect::Archive(_, ArchiveTask::ClaimFounding(_)) => {
                node.handle(self.now, Event::Archive(ArchiveResult::Founding(Some(Founding::Claimed))))
            }
            Effect::Archive(_, ArchiveTask::Check) => {
                node.handle(self.now, Event::Archive(ArchiveResult::Checked(Ok(()))))
            }
            Effect::Archive(_, ArchiveTask::LookAtFence { since, .. }) => {
                node.handle(self.now, Event::Archive(ArchiveResult::Lease(Ok(Lease::new(since, wire::DEFAULT_LEASE)))))
            }
            Effect::Archive(_, ArchiveTask::FindRebuilds { since }) => {
                node.handle(self.now, Event::Archive(ArchiveResult::Rebuilds { since, found: Some(Vec::new()) }))
            }
            Effect::Stop(reason) => panic!("the node stopped: {reason}"),
            _ => {}
        }
    }
}
