//! Scripts whose output is partly chance, so that one seed would pass or fail them by luck.

use std::{sync::LazyLock, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;

use super::{Runner, play_under};

const STRAIN: &str = include_str!("../../../scripts/many-seeds/strain");

fn play_strain(seed: u64) -> String {
    goldenscript::generate(&mut Runner::new(seed), STRAIN).unwrap()
}

/// Its outputs under the first twenty seeds, which two tests read.
static STRAIN_OUTPUTS: LazyLock<Vec<String>> = LazyLock::new(|| (0..20).into_par_iter().map(play_strain).collect());

/// Replicas leave a node only while it is strained, and that depends on who leads. So about one run in five ends a
/// single move short of the script's even spread. Every other line must be as written, under every seed.
#[test]
#[ignore = "long"]
fn strained_nodes_share_their_replicas_evenly() {
    for (seed, output) in STRAIN_OUTPUTS.iter().enumerate() {
        assert_eq!(output.replace("[3, 2, 2, 2, 2, 1]", "[2, 2, 2, 2, 2, 2]"), STRAIN, "with seed {seed}");
    }
    let even = STRAIN_OUTPUTS.iter().filter(|output| *output == STRAIN).count();
    assert!(even >= 13, "the spread was even under only {even} seeds of 20");
}

/// The same with no allowance. Twenty seeds could all end evenly by chance, so it goes on until one does not.
#[test]
#[ignore = "long"]
#[should_panic(expected = "the spread is uneven")]
fn known_bug_39_strained_nodes_share_their_replicas_evenly_under_every_seed() {
    for (seed, output) in STRAIN_OUTPUTS.iter().cloned().chain((20..100).map(play_strain)).enumerate() {
        assert!(output == STRAIN, "the spread is uneven with seed {seed}: {output}");
    }
}

/// The shop's late refunds of `hard-cases/slow-refund`, sent at one moment by two callers. Which of them wins is chance.
#[test]
#[ignore = "long"]
fn of_two_late_refunds_that_race_through_a_slow_archive_exactly_one_is_paid() {
    let script = "cluster nodes=3 retry_window=1s\nopen ann under=1 balance=500\nopen shop under=0 balance=500\n\
        split root\npay fare ann shop 30\nflood shop ann rate=10 for=6s oldest=6s\nrun 4s\n\
        name all replicas root\nslow_archive all 4s\n\
        pay one shop ann 30 refund_of=fare age=9s wait=0s\n\
        pay two shop ann 30 refund_of=fare age=9s client=1 wait=0s\nrun 60s\nread shop\n---\n";
    (0..20).into_par_iter().for_each(|seed| {
        let output = goldenscript::generate(&mut Runner::new(seed), script).unwrap();
        let is_won_by = |winner: &str, loser: &str| {
            output.contains(&format!("{winner}: committed as entry 63 of the payer, leaving 440"))
                && output.contains(&format!("{loser}: rejected, as its payment had been refunded"))
        };
        assert!(is_won_by("one", "two") || is_won_by("two", "one"), "with seed {seed}: {output}");
        assert!(output.ends_with("shop: balance 440\n"), "with seed {seed}: {output}");
    });
}

/// Which shards split is partly chance. But the backlog must drain, whoever leads them.
#[test]
#[ignore = "long"]
fn a_swamped_cluster_commits_everything_and_keeps_nobody_waiting_five_seconds() {
    let script = include_str!("../../../scripts/nodes/swamped-in-a-full-cluster");
    (0..20).into_par_iter().for_each(|seed| {
        let mut runner = Runner::new(seed);
        let output = goldenscript::generate(&mut runner, script).unwrap();
        assert!(output.contains("flood: 72000 of 72000 committed"), "with seed {seed}: {output}");
        let world = runner.theatre.unwrap().world;
        let longest = world.calls().iter().filter_map(|call| Some(call.reply.as_ref()?.0 - call.start)).max().unwrap();
        assert!(longest < Duration::from_secs(5), "with seed {seed}, a call waited {longest:?}");
    });
}

/// Who wins the election is chance: the follower, which was told of the silence, or the restarted leader, which is told anew.
#[test]
fn a_repair_outlasts_a_change_of_leader_whoever_wins() {
    let script = include_str!("../../../scripts/nodes/repair-outlasts-a-change-of-leader");
    play_under(0..20, script);
}

/// Its node is never silent for long, as when it stops at a full disk and is started again.
#[test]
fn a_learner_that_stops_in_every_copy_gives_way_to_another_spare() {
    let restarts = "run 80ms\nkill stuck\nheal kill\n".repeat(200);
    let script = format!(
        "cluster nodes=5 slice_records=2\nopen riders under=root balance=100 count=2000\nname lost follower root\n\
         name stuck outsider root\nname spare outsider root\npause spare\ndestroy lost\nawait_roster\nheal pause\n\
         {restarts}show spare\n---\n"
    );
    let output = goldenscript::generate(&mut Runner::new(0), &script).unwrap();
    assert!(output.ends_with("spare: root in epoch 1\n"), "{}", output.rsplit("---").next().unwrap());
}

/// Short handoff (promise 7). At the seal, each link between the giver's and the receiver's nodes is cut by chance, in each
/// direction. One link towards the receiver is left, which may be a follower's, or none if the idle node can pass things on.
#[test]
#[ignore = "long"]
fn a_sealed_range_is_served_within_two_seconds_whichever_links_between_the_groups_are_cut() {
    (0..120).into_par_iter().for_each(|seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (has_outsider, is_merge) = (seed % 2 == 0, seed % 3 == 0);
        let mut script = format!("cluster nodes={}\n", 6 + u8::from(has_outsider));
        script += "open rider under=1 balance=100\nopen shop under=1\n";
        script += if is_merge {
            "split root\nhold sealed\nmerge 1 until=sealed\n"
        } else {
            "hold sealed\nsplit root until=sealed\n"
        };
        script += "name g0 leader 1\nname g1 follower 1\nname g2 follower 1\n";
        script += "name r0 receiver 1\nname r1 newcomer 1\nname r2 newcomer 1\n";
        let left = (!has_outsider).then(|| (rng.random_range(0..3), rng.random_range(0..3)));
        for link @ (giver, receiver) in (0..9).map(|link| (link / 3, link % 3)) {
            if Some(link) != left && rng.random_bool(0.9) {
                script += &format!("cut g{giver} r{receiver}\n");
            }
            if rng.random_bool(0.6) {
                script += &format!("cut r{receiver} g{giver}\n");
            }
        }
        script += "heal hold\npay fare rider shop 1 wait=2s\n---\n";
        let output = goldenscript::generate(&mut Runner::new(seed), &script).unwrap();
        assert!(output.contains("fare: committed"), "with seed {seed}: {output}");
    });
}

/// Short handoff (promise 7). Small slices stand for a large shard.
#[test]
#[ignore = "long"]
fn a_large_range_whose_closing_parcel_is_damaged_is_served_within_two_seconds() {
    assert_served_despite("garble");
}

/// No checksum shows this damage, and a whole copy would take too long.
#[test]
#[ignore = "long"]
fn a_large_range_whose_closing_parcel_is_damaged_in_memory_is_served_within_two_seconds() {
    assert_served_despite("garble in_memory=true");
}

fn assert_served_despite(damage: &str) {
    let is_served = |closing: &str| {
        let script = format!(
            "cluster nodes=6 slice_records=4\nopen riders under=1 balance=1000 count=4000\nopen shop under=1\n\
             hold sealed\nsplit root until=sealed wait=60s\nrun 10s\nslow_disk all 30ms\n{closing}\n\
             pay fare riders shop 1 wait=1900ms\n---\n"
        );
        let output = goldenscript::generate(&mut Runner::new(0), &script).unwrap();
        assert!(output.contains("split of root: begun, copying, sealed\n"), "the range was not sealed first: {output}");
        output.contains("fare: committed")
    };
    assert!(is_served("heal hold\nrun 100ms"), "the range is late even with no damage");
    assert!(
        is_served(&format!("{damage}\nheal hold\nrun 100ms\nheal garble")),
        "a damaged parcel closed the range for over 2 seconds"
    );
}

/// Two late keys race to a new leader, and either may be paid first. Every other line must be as written.
#[test]
fn a_look_up_that_outlasts_its_key_gives_the_first_outcome() {
    let fare_first = include_str!("../../../scripts/many-seeds/look-up-outlasts-its-key");
    let toll_first =
        fare_first.replace("entry 82 of the payer, leaving 113", "entry 83 of the payer, leaving 110").replace(
            "toll: committed as entry 83 of the payer, leaving 110",
            "toll: committed as entry 82 of the payer, leaving 117",
        );
    (0..20).into_par_iter().for_each(|seed| {
        let output = goldenscript::generate(&mut Runner::new(seed), fare_first).unwrap();
        // Their answers may be told in either order too.
        let mut lines = Vec::from_iter(output.split_inclusive('\n'));
        let first = lines.iter().position(|line| line.contains(": committed as")).unwrap();
        lines[first..first + 2].sort();
        assert!([fare_first, &toll_first].contains(&&*lines.concat()), "with seed {seed}: {output}");
    });
}

const SLEEPER: &str = include_str!("../../../scripts/many-seeds/sleeper-does-not-renew-a-doubt");

/// Who leads, and whose vote comes first, is chance.
#[test]
fn a_sleeper_whose_vote_is_not_needed_does_not_renew_a_deferred_doubt() {
    play_under(0..50, SLEEPER);
}

/// Both of the others start at one instant, and under a few seeds they split their votes.
#[test]
#[ignore = "long"]
fn a_sleeper_that_decides_a_split_vote_leaves_its_shard_serving() {
    play_under(0..300, &SLEEPER.replace("run 5ms\n", ""));
}

#[test]
fn a_sleeper_whose_vote_is_needed_does_not_renew_a_deferred_doubt() {
    let script =
        SLEEPER.replace("kill second\n", "discard_log_marks\nunplug second\n").replace("run 5ms\nheal kill\n", "");
    assert_eq!(goldenscript::generate(&mut Runner::new(0), &script).unwrap(), script);
}

/// Plays a script under thirty seeds. Every line must be as written, but for those that are left to chance, which it gives.
fn lines_of_chance(script: &str, is_chance: fn(&&str) -> bool) -> Vec<String> {
    let play = |seed| {
        let output = goldenscript::generate(&mut Runner::new(seed), script).unwrap();
        let (chance, rest): (Vec<_>, Vec<_>) = output.lines().partition(is_chance);
        // A line of chance may come between two stages, and part their line.
        let rest = rest.join("\n").replace("merge of 1: activated\nmerge of 1: ", "merge of 1: activated, ");
        assert_eq!(rest, Vec::from_iter(script.lines().filter(|line| !is_chance(line))).join("\n"), "with seed {seed}");
        chance.join("\n")
    };
    (0..30).into_par_iter().map(play).collect()
}

#[test]
#[ignore = "long"]
fn a_flapping_node_gives_up_its_lead_until_it_has_been_well_for_a_while() {
    lines_of_chance(include_str!("../../../scripts/slow/flapping"), |_| false);
}

#[test]
#[ignore = "long"]
fn with_two_voters_slow_the_lead_goes_to_the_third() {
    lines_of_chance(include_str!("../../../scripts/slow/two-slow-of-three"), |_| false);
}

/// Which other shards the node holds, and which it leads, is chance.
#[test]
#[ignore = "long"]
fn other_shards_leave_a_drained_node_beside_a_merge_that_waits() {
    let script = include_str!("../../../scripts/many-seeds/drain-beside-a-merge-that-waits");
    let runs = lines_of_chance(script, |line| line.starts_with("old: 000 in epoch 4, copying; "));
    assert!(runs.iter().all(|run| run.lines().count() == 1), "{runs:?}");
}

/// Which nodes lead the two halves is chance.
#[test]
#[ignore = "long"]
fn overruled_shards_finish_a_sealed_merge() {
    let script = include_str!("../../../scripts/many-seeds/overruled-shards-finish-a-sealed-merge");
    for run in lines_of_chance(script, |line| line.ends_with(" trusted")) {
        assert_eq!(run.split_whitespace().filter_map(|word| word.parse::<u32>().ok()).sum::<u32>(), 2, "{run}");
    }
}

#[test]
#[ignore = "long"]
fn splits_for_heat_do_not_depend_on_the_seed() {
    let scripts = [
        include_str!("../../../scripts/nodes/level-heat"),
        include_str!("../../../scripts/nodes/outlier"),
        include_str!("../../../scripts/nodes/steep-dusk"),
        include_str!("../../../scripts/nodes/swamped-in-a-full-cluster"),
    ];
    let differs = |&(script, seed): &(usize, u64)| {
        goldenscript::generate(&mut Runner::new(seed), scripts[script]).unwrap() != scripts[script]
    };
    let runs = Vec::from_iter((0..scripts.len()).flat_map(|script| (0..8).map(move |seed| (script, seed))));
    assert_eq!(runs.into_par_iter().filter(differs).collect::<Vec<_>>(), []);
}

#[test]
#[ignore = "long"]
fn scripts_with_elections_and_repairs_in_their_setup_do_not_depend_on_the_seed() {
    for script in [
        include_str!("../../../scripts/disks/leader-with-a-deferred-doubt-is-no-lost-copy"),
        include_str!("../../../scripts/disks/left-behind-beside-late-mounts-and-a-stale-route"),
        include_str!("../../../scripts/disks/old-copy-beside-its-replacement"),
        include_str!("../../../scripts/disks/overruled-new-group-is-repaired-once-compared"),
        include_str!("../../../scripts/nodes/drain-at-a-stale-node"),
    ] {
        play_under(0..16, script);
    }
}

/// Under each seed the output must be the script's own, or the same with `other` in place of `written`. Some seed must give its own.
fn play_either_way(seeds: u64, script: &str, written: &str, other: &str) {
    let variant = script.replace(written, other);
    let is_as_written = |&seed: &u64| {
        let output = goldenscript::generate(&mut Runner::new(seed), script).unwrap();
        assert!(output == script || output == variant, "with seed {seed}: {output}");
        output == script
    };
    assert!((0..seeds).into_par_iter().filter(is_as_written).count() > 0, "no seed gave {written:?}");
}

/// Which of the two payments is sent again first is chance.
#[test]
fn a_slow_sole_voter_leads_only_once_its_log_is_synced() {
    let script = include_str!("../../../scripts/many-seeds/slow-sole-voter");
    let unnamed = |text: &str| text.replace("t2: committed", "t1: committed").lines().map(String::from).collect();
    for seed in 0..10 {
        let output = goldenscript::generate(&mut Runner::new(seed), script).unwrap();
        let [found, written]: [std::collections::BTreeSet<String>; 2] = [&output, script].map(unnamed);
        assert_eq!(found, written, "with seed {seed}");
    }
}

/// Whether the giver or the caller hears first is chance.
#[test]
fn a_repaired_receiver_is_found_through_another_node() {
    let paid = "t1: committed as entry 2 of the payer, leaving 70";
    let script = include_str!("../../../scripts/many-seeds/repaired-receiver-is-found-through-another-node");
    play_either_way(10, script, &format!("\n{paid}\nsplit of root: released"), &format!(", released\n{paid}"));
}

/// Which of the two callers hears first is chance.
#[test]
fn a_drain_aborts_a_split() {
    let script = include_str!("../../../scripts/many-seeds/drain-aborts-a-split");
    let refusal = "split root: refused: the shard became busy, or the receiver did not answer\n";
    play_either_way(400, script, &format!("{refusal}drained: done\n"), &format!("drained: done\n{refusal}"));
}

#[test]
#[ignore = "long"]
fn the_receipts_for_a_dead_shard_never_pass_their_limit() {
    let script = include_str!("../../../scripts/overload/dead-shard-refuses-only-its-own");
    // In a burst, a leader admits many payments before it has queued any.
    for script in [script, &script.replace("rate=500 for=1s", "rate=50000 for=10ms")] {
        (0..200).into_par_iter().for_each(|seed| {
            assert_eq!(goldenscript::generate(&mut Runner::new(seed), script).unwrap(), script, "with seed {seed}");
        });
    }
}

/// Whether the giver's leader also leads the new group is chance.
#[test]
#[ignore = "long"]
fn an_overruled_shard_serves_beside_its_copy() {
    let script = include_str!("../../../scripts/many-seeds/overruled-shard-serves-beside-its-copy");
    play_either_way(24, script, "chief: 2 trusted", "chief: 1 trusted");
}

/// The giver may end the handoff before or after the payment is answered.
#[test]
fn a_repaired_receiver_is_found_by_the_givers_followers() {
    let script = include_str!("../../../scripts/many-seeds/repaired-receiver-is-found-by-the-givers-followers");
    let paid = "t1: committed as entry 2 of the payer, leaving 70\n";
    play_either_way(12, script, &format!("\n{paid}split of root: released\n"), &format!(", released\n{paid}"));
}

/// About one copy in a hundred ends only after the laggard has been found silent. The drain then waits, so the drained voter has the payment.
#[test]
fn a_replica_that_was_left_behind_beside_a_late_mount_serves_nobody() {
    let script = include_str!("../../../scripts/many-seeds/left-behind-beside-a-late-mount");
    let written = "gone: no replica\nt2: no answer yet";
    play_either_way(12, script, written, "gone: root in epoch 1\nt2: rejected, as the payer had 0");
}

/// Under some seeds the node that is destroyed first is the leader.
#[test]
#[ignore = "long"]
fn an_overruling_outlasts_the_leader_that_has_just_confirmed_it() {
    let script = include_str!("../../../scripts/disks/overruled-new-group-is-repaired-once-compared");
    play_under(0..24, script);
}

#[test]
fn a_sleeper_needs_no_pause_under_its_first_seeds() {
    play_under(0..20, &SLEEPER.replace("run 5ms\n", ""));
}

/// How far the split has come by the end of the flood is chance.
#[test]
#[ignore = "long"]
fn a_mark_that_a_seal_has_refused_outdates_no_shard() {
    let script = include_str!("../../../scripts/many-seeds/mark-behind-a-seal");
    (0..40).into_par_iter().for_each(|seed| {
        let output = goldenscript::generate(&mut Runner::new(seed), script);
        assert!(output.as_ref().is_ok_and(|it| it.contains("fare: committed")), "with seed {seed}: {output:?}");
    });
}

/// A sealed split's new group has had a power cut, and one of its five voters is away. Another, which may lead, stops around the activation.
#[test]
fn a_new_group_in_doubt_serves_though_its_leader_changes_at_the_activation() {
    (0..160).into_par_iter().for_each(|run| {
        let (ms, stopped, seed) = (5 + run % 20, ["first", "second"][run / 20 % 2], run as u64 / 40);
        let script = format!(
            "cluster nodes=10 replicas=5\nopen alice under=1 balance=100\nopen shop under=1\nhold sealed\nsplit root\n\
             name first receiver 1\nname second newcomer 1\nname third newcomer 1\nname fourth newcomer 1\n\
             name fifth newcomer 1\nunplug fourth\nunplug fifth\nunplug first\nunplug second\nunplug third\n\
             heal unplug\nrun 4s\nunplug third\nheal hold\nrun {ms}ms\nkill {stopped}\nrun 100ms\nheal kill\n\
             pay t1 alice shop 30 wait=8s\n---\n"
        );
        let output = goldenscript::generate(&mut Runner::new(seed), &script);
        assert!(output.as_ref().is_ok_and(|it| it.contains("t1: committed")), "in run {run}: {output:?}");
    });
}
