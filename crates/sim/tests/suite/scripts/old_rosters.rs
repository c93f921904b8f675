//! After a rebuild the lost pair returns, beside an old copy of the survivor or with an operator's word, and reaches no other node.

use super::{Runner, play_under};

/// `loss` takes the pair away, and `copy` the survivor's copy. The rebuilt shard then pays all that alice has, and `return_` follows.
fn story(loss: &str, copy: &str, return_: &str) -> String {
    format!(
        "cluster nodes=5\nopen alice under=1 balance=100\nopen shop under=0\nname survivor follower root\n\
         name pair others root\nname old replicas root\n{loss}\n{copy}\nrebuild survivor without=pair\npay t1 alice shop 100 wait=3s\nrun 3s\n\
         isolate old\nconfine c1 old\n{return_}\npay t2 alice shop 100 client=1 wait=5s\n---\n"
    )
}

#[track_caller]
fn assert_is_spent_once(loss: &str, copy: &str, return_: &str) {
    assert_pays_once(&story(loss, copy, return_));
}

#[track_caller]
fn assert_pays_once(story: &str) {
    for seed in 0..4 {
        let told = goldenscript::generate(&mut Runner::new(seed), story);
        let told = told.unwrap_or_else(|failure| panic!("seed {seed}: {failure}, in\n{story}"));
        assert!(told.contains("t1: committed") && told.contains("t2: no answer yet"), "seed {seed}: {told}");
    }
}

/// How the survivor's copy is taken, and put back.
const COPIES: [(&str, &str); 2] = [
    ("back_up survivor", "roll_back survivor reboot=true"),
    ("back_up survivor with_memory=true", "roll_back survivor"),
];
const KILLED_BESIDE_ONE_STORE: &str = "keep_fence_in_the_archive\nkill pair";

#[test]
fn the_known_stories_hold_under_many_seeds() {
    play_under(1..10, include_str!("../../../scripts/rebuild/old-roster-returns-without-the-archive"));
    play_under(1..10, include_str!("../../../scripts/rebuild/old-roster-returns-with-its-memory"));
    play_under(1..10, include_str!("../../../scripts/rebuild/lost-pair-is-overruled-unawares"));
}

#[test]
fn a_store_that_fails_at_first_is_asked_again() {
    for (copy, restore) in COPIES {
        let return_ = format!("cut_archive old\n{restore}\nheal kill\nrun 200ms\nheal cut_archive");
        assert_is_spent_once(KILLED_BESIDE_ONE_STORE, copy, &return_);
    }
}

/// The copy still leads, so only the search stands between its first append and a commit.
#[test]
fn nothing_is_committed_while_the_store_is_asked_again() {
    let return_ = "cut_archive old\nroll_back survivor\nheal kill\npay early alice shop 100 client=1 wait=280ms\nheal cut_archive";
    let story = story("keep_fence_in_the_archive\nread alice client=1\nkill pair", COPIES[1].0, return_);
    assert_pays_once(&story.replace("survivor follower", "survivor leader"));
}

#[test]
fn it_is_enough_that_the_pair_or_the_copy_reaches_a_store() {
    for ((copy, restore), cut) in COPIES.into_iter().flat_map(|it| [(it, "pair"), (it, "survivor")]) {
        assert_is_spent_once(KILLED_BESIDE_ONE_STORE, copy, &format!("cut_archive {cut}\n{restore}\nheal kill"));
    }
}

#[test]
fn a_slow_store_is_waited_for() {
    for (copy, restore) in COPIES {
        assert_is_spent_once(KILLED_BESIDE_ONE_STORE, copy, &format!("slow_archive old 300ms\n{restore}\nheal kill"));
    }
}

#[test]
fn a_pair_that_was_paused_or_cut_off_notices_the_copys_return() {
    for (copy, restore) in COPIES {
        assert_is_spent_once("pause pair", copy, &format!("{restore}\nheal pause"));
        assert_is_spent_once(
            "run 30s\nlose_failed_marks\ncut_archive pair\nisolate pair",
            copy,
            &format!("{restore}\nheal isolate oldest=true"),
        );
    }
}

#[test]
fn a_pair_that_has_once_reached_a_store_needs_none_again() {
    for (copy, restore) in COPIES {
        let return_ = format!(
            "kill survivor\nheal kill oldest=true\nheal kill oldest=true\nrun 2s\ncut_archive old\nkill pair\nheal kill\n{restore}"
        );
        assert_is_spent_once(KILLED_BESIDE_ONE_STORE, copy, &return_);
    }
}

#[test]
fn a_copy_from_any_moment_of_the_rebuild_is_shut_out() {
    for moment in (1000..3000).step_by(200) {
        let copy = format!("rebuild survivor wait={moment}ms\nback_up survivor with_memory=true");
        assert_is_spent_once("kill pair", &copy, "roll_back survivor\nheal kill");
    }
}

/// Its lease is from before the rebuild, and its next look is not due.
#[test]
fn a_pair_that_has_run_all_along_asks_the_fence_before_it_is_overruled() {
    for lull in [15, 30, 45] {
        let loss = format!("run {lull}s\nlose_failed_marks\ncut_archive pair\nisolate pair");
        assert_is_spent_once(&loss, "run 1s", "read alice client=1 wait=2s\ntrust pair without_archive=true");
    }
}

/// Without a lease the three still hold an election.
fn return_after_a_lease((copy, restore): (&str, &str)) -> String {
    story(KILLED_BESIDE_ONE_STORE, copy, &format!("allow_forks\ncut_archive old\nrun 15m\n{restore}\nheal kill"))
}

/// Nothing sooner is possible, as the fault model says.
#[test]
fn out_of_reach_of_every_store_the_old_roster_pays_for_one_lease_at_most() {
    for copy in COPIES {
        assert_pays_once(&return_after_a_lease(copy).replace("\n---", "\ndestroy pair\nwipe survivor\n---"));
    }
}

/// Bug 1210.
#[test]
fn the_shard_is_repaired_once_such_a_roster_is_back_in_touch() {
    assert_pays_once(&return_after_a_lease(COPIES[0]));
}

/// The rest of bug 1210. This copy still leads, and so holds no election.
#[test]
fn so_it_is_if_the_copy_was_restored_with_its_memory() {
    for role in ["survivor follower", "survivor leader"] {
        assert_pays_once(&return_after_a_lease(COPIES[1]).replace("survivor follower", role));
    }
}
