//! Machines that were each given a folder of their own for the archive.

use std::{fs, thread, time::Duration};

use wire::{NodeStatus, Role};

use crate::harness::{Bench, eventually, wallet};

#[test]
fn nodes_that_do_not_share_the_archive_say_so_and_nothing_is_forgotten() {
    let mut bench = Bench::start(3);
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    for (index, node) in bench.cluster.nodes.iter_mut().enumerate() {
        let flag = node.command.iter().position(|word| word == "--archive").unwrap();
        node.command[flag + 1] += &"-own".repeat(index);
        node.command.extend(["--retry-window".into(), "60ms".into()]);
        node.start().unwrap();
    }
    for node in &bench.cluster.nodes[1..] {
        eventually(|| {
            fs::read_to_string(&node.log).unwrap().contains("a folder that all the machines share").then_some(())
        });
    }

    // The founder does find the archive, and must still not write to it. To make it lead, leave it only a laggard.
    bench.cluster.nodes[1].kill();
    bench.pay(10);
    bench.cluster.nodes[2].kill();
    bench.cluster.nodes[1].start().unwrap();
    bench.pay(10);
    thread::sleep(Duration::from_millis(500));
    let founder = &bench.cluster.statuses()[0];
    assert_eq!((&founder.archive_trouble, founder.replicas[0].role), (&None, Role::Leader));
    assert!(founder.replicas[0].unarchived >= 40);

    // Given the founder's folder, they archive all that they have kept, and any of them can read it.
    for node in &mut bench.cluster.nodes[1..] {
        node.kill();
        node.command.iter_mut().for_each(|word| *word = word.trim_end_matches("-own").into());
        node.start().unwrap();
    }
    let is_forgotten = |status: &NodeStatus| status.replicas.iter().all(|replica| replica.records == 0);
    eventually(|| Some(bench.cluster.statuses()).filter(|all| all.len() == 3 && all.iter().all(is_forgotten)));
    bench.cluster.nodes[0].kill();
    let page = bench.runtime.block_on(bench.client.statement(wallet(), 100, None)).unwrap().unwrap();
    assert!(page.entries.iter().map(|record| record.entry().unwrap().balance).eq((1..=20).rev()));
}
