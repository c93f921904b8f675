//! Disks that fail, fill up, crawl or hang under the shipped binary, by way of `faulty_disk.c`. It needs no root.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use server::local::Process;
use wire::Role;

use crate::harness::{Bench, eventually};

#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Disk {
    Sound = b' ',
    /// Each sync fails.
    Broken = b'b',
    /// Each write fails.
    Full = b'f',
    /// Each sync takes 150 ms.
    Slow = b's',
    /// No sync returns.
    Hung = b'h',
    /// Each sync of a folder, or of a file with its metadata, fails.
    LosingNames = b'n',
}

impl Disk {
    pub fn put_under(self, node: &Process) {
        self.put_at(&node.data);
    }

    pub fn put_at(self, folder: &Path) {
        fs::write(folder.with_extension("orders"), [self as u8]).unwrap();
    }
}

/// Builds the library in `dir`, and returns its path.
pub fn compile(dir: &Path) -> PathBuf {
    compile_library(dir, "faulty_disk")
}

/// The same for any C file beside this one.
pub fn compile_library(dir: &Path, name: &str) -> PathBuf {
    let library = dir.join(format!("{name}.so"));
    let source = format!("{}/tests/processes/{name}.c", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("cc").args(["-shared", "-fPIC", &source, "-o"]).arg(&library).status().unwrap().success());
    library
}

/// The words before a command that give it a faulty disk at `folder`.
pub fn prefix(library: &Path, folder: &Path) -> [String; 4] {
    [
        "env".into(),
        format!("LD_PRELOAD={}", library.display()),
        format!("FAULTY_FOLDER={}/", folder.canonicalize().unwrap().display()),
        format!("FAULTY_ORDERS={}", folder.with_extension("orders").display()),
    ]
}

impl Bench {
    pub fn with_faulty_disks(nodes: usize) -> Bench {
        let mut bench = Bench::start(nodes);
        let library = compile(bench.dir.path());
        for node in &mut bench.cluster.nodes {
            node.command.splice(..0, prefix(&library, &node.data));
            node.kill();
            node.start().unwrap();
        }
        assert_eq!(bench.balance(), 0);
        // That read needs only a majority, so the last node may still be starting.
        bench.cluster.nodes.iter().for_each(|node| _ = eventually(|| node.remote().status().ok()));
        bench
    }
}

#[test]
fn a_failed_sync_or_a_full_disk_stops_the_node_with_advice_and_loses_nothing() {
    let mut bench = Bench::with_faulty_disks(3);
    for (disk, cause) in [(Disk::Broken, "Input/output error"), (Disk::Full, "No space left on device")] {
        let (before, leader) = (bench.balance(), bench.leader());
        disk.put_under(&bench.cluster.nodes[leader]);
        bench.pay(100);
        let death = eventually(|| bench.cluster.nodes[leader].died());
        assert!(["exit status: 1", cause, "replace the disk"].iter().all(|words| death.contains(words)), "{death}");

        // Once mended, it is half of the majority.
        Disk::Sound.put_under(&bench.cluster.nodes[leader]);
        bench.cluster.nodes[leader].start().unwrap();
        bench.await_every_replica();
        bench.cluster.nodes[(leader + 1) % 3].kill();
        assert_eq!(bench.balance(), before + 100);
        bench.cluster.nodes[(leader + 1) % 3].start().unwrap();
        bench.await_every_replica();
    }
}

/// The node runs on a small disk in memory, is killed, and starts again once something has taken the last byte.
#[test]
#[ignore = "needs unshare"]
fn a_node_starts_on_a_disk_that_has_filled_up() {
    const SCRIPT: &str = r#"
        mount -t tmpfs -o size=32m none "$0" && exec 3<&0 || exit
        "$@" <&3 &
        for _ in $(seq 300); do [ -s "$0/head" ] && [ -s "$0/reserve" ] || sleep 0.1; done
        kill -KILL $! && wait
        cat /dev/zero > "$0/filler"
        touch "$0.filled" && exec "$@"
    "#;
    let mut bench = Bench::start(3);
    bench.pay(10);
    let node = &mut bench.cluster.nodes[2];
    node.wipe().unwrap();
    fs::create_dir_all(&node.data).unwrap();
    node.command.splice(..0, ["unshare", "-rm", "sh", "-c", SCRIPT, node.data.to_str().unwrap()].map(String::from));
    node.start().unwrap();
    eventually(|| node.data.with_extension("filled").exists().then_some(()));
    eventually(|| node.remote().status().ok().filter(|it| it.replicas.iter().any(|replica| replica.vouched)));
    bench.await_every_replica();
    bench.cluster.nodes[0].kill();
    assert_eq!(bench.balance(), 10);
}

#[test]
fn nothing_is_acknowledged_on_a_sync_that_failed() {
    let mut bench = Bench::with_faulty_disks(1);
    Disk::Broken.put_under(&bench.cluster.nodes[0]);
    assert!(bench.pay_within(10, Duration::from_secs(2)).iter().all(Result::is_err));
    eventually(|| bench.cluster.nodes[0].died());
}

#[test]
#[ignore = "long"]
fn a_leader_whose_disk_hangs_gives_way_and_is_replaced() {
    let mut bench = Bench::with_faulty_disks(4);
    let stuck = bench.leader();
    Disk::Hung.put_under(&bench.cluster.nodes[stuck]);
    bench.pay(100);
    eventually(|| {
        let replicas = bench.cluster.nodes.iter().flat_map(|node| node.remote().status()).flat_map(|it| it.replicas);
        let mut rosters = replicas.filter(|replica| replica.role == Role::Leader).map(|replica| replica.roster);
        rosters.find(|roster| roster.members().all(|member| member.addr != bench.cluster.nodes[stuck].addr))
    });
    let leader = bench.leader();
    bench.cluster.nodes[leader].kill();
    assert_eq!(bench.balance(), 100);
}
