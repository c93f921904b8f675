# Second reading of the changed tests of time, scribes and the packages

By a model that wrote none of them, from the diffs `eb752d7c..72df618f`. Nothing was compiled, so none was run.

## time.md, last section (74d8e968)

| test | as strict? |
| --- | --- |
| `leaps.rs`: the two searches, and `known_bug_1104_*` | **Stricter.** The exemption that made the store quick is gone, the seeds are the same, and the expected failure is now an ordinary test. |
| `right_clocks_do_not_wait_*`, now `right_clocks_wait_for_one_look_*` | **Weaker on the first payment, 21 s for 3 s, and rightly so.** Seeds 253 and 957 have a store that answers after up to 3 s, and until then the nodes see what they see beside one that hangs. So both tests cannot pass. The guarantees state the wait. The 30 later payments are new, and stricter. |

One sentence says too much. 21 s is "the most that is possible" only given the first look's timeout of 20 s, which is a choice. The test also passes if nothing waits at all, but `leaps.rs` catches that.

## scribes.md

| test | as strict? |
| --- | --- |
| `a_node_leaves_while_the_shard_of_the_first_key_is_down` | **As strict for what it shows, but the product does less.** The limits are the same, and the node must still hold a replica. But the old case, 9 nodes and 2 shards, now fails, and `a_scribe_of_a_shard_that_is_down_does_not_leave` asserts that. So while one shard is down, three more machines cannot `leave`, and a notice to one of them ends as a lost disk. Promise 32 allows it, since it speaks only of exit 0. The known issues should say it. |
| the simulator's operator | **As strict.** It still gives `trust --lost` only if every voter that is left is unharmed, and no check changed. |
| the model | **Narrower, and right.** It drops only campaigns that had ended before the harm began. The fault model counts an old copy from when it was made. Campaigns that were running then, and all later ones, remain. |
| not listed: `a_scribe_that_is_dead_or_wiped_is_replaced_*` waits 10 s where it waited 6 (d1a97c60) | **Weaker, and it should be listed.** The test was 11 minutes old, and the same commit gave a lone scribe 5 s to restart, on purpose. 10 s is within promise 11. |
| not listed: `a_shard_without_a_replica_and_two_scribes_*` asks a running node (5050a705), and the salvage from a deposed leader crashes every other holder | **As strict.** |

## edge.md

| test | as strict? |
| --- | --- |
| `a_silent_node_does_not_use_up_the_time_of_every_call` | **Its claim is as strict:** a later call must reach the third node. Its first step was an assertion, and is now repeated until it holds. That only stages the fault. |
| the three that read labels in place of accounts | **As strict for calls that go alone.** Nothing now shows that dead idle connections are dropped for gathered reads, which are the common case. |
| `time_in_the_queue_is_not_a_nodes` | **As strict** on releases. It no longer bounds the other requests, so a storm of greetings would pass. |
| "a stall brings few dials" | **As strict** at the upper limit, which is the point. |
| "a field that is a getter", `SPOILED` | **Stricter.** The old forgeries remain in the new form, beside two more. |
| `known_bug_367_*` | **As strict.** It still fails, and what was mended has a new test with more calls. |

Two new tests, `a_short_stall_does_not_grow_a_pool` and `a_slow_call_at_a_node_that_answers_others_is_not_repeated`, "need only hold once", and repeat until they do. `a_gathered_change_that_may_have_been_made_is_not_refused` does the same without saying so, and it is about a wrong answer: a package that gave a final refusal in most tries would pass. It should count only the tries in which the lossy node saw every call, and fail at the first of those that is wrong.

# Later changes, up to ea40b1c4

## path.md

| test | as strict? |
| --- | --- |
| `overload/flood-meets-a-merge` | **Not as strict.** It failed, and its faults were then shortened: the disks heal once the merge ends. The reason is sound, since 440 payments a second cannot end that flood in 30 s, and 15 s is a tighter limit. But a backlog that drains through slow disks after a merge is no longer tested, as its author says. A twin with the slow disks, and a limit taken from that rate, would make the pair as strict. |
| `rollback::assert_diverged_copy_is_replaced` | **The assertions are as strict, but the story is narrower.** Four more reads keep the latest log the longer. The case that failed, two logs of one length, should get a test of its own: the shard stops, and nothing is paid twice. |
| `restores::a_restored_shard_delivers_receipts_of_both_streams_*` | **As strict.** It picks its seed by the backup's contents alone, before the restore, and fails if there is none. |
| `known_bug_742_*` | **The search is stricter,** with seed 1889 back in it. But an open bug now has no test. |
| `known_bug_1320_*` | **As strict.** It must fail until all 15 seeds are in time, where one was enough. |

## scribes.md

| test | as strict? |
| --- | --- |
| `known_bug_1210_*`, `known_bug_1280_*` | **Stricter.** Both must now pass, with the same story and seed. |
| the search of reverts, with one more kind of fault | I did not read that diff. |
| not listed: `a_leader_that_lacks_its_scribes_confirms_nothing_with_a_reverted_follower_and_the_archive` was replaced (1facddfd) | **It is another story.** The old one woke a deposed leader beside a reverted follower, and asserted that they confirm nothing. The new one never does that, and relies on the check that nothing is spent twice. The old one should come back beside it. |

## engine.md and scale.md

| test | as strict? |
| --- | --- |
| the drill's binary clients, with at most 50,000 open calls | **As strict on waits,** which count from when a call was due. The nodes now meet a smaller flood from each client, but one that the library cannot exceed. |
| `known_bug_510_*`, `late_keys.rs` | **Stricter.** The same keys and bounds, and each has a new case. |
| the unit tests of `key_ages.rs` | I read only the new ones, and did not compare them. |
| `a_load_passes_over_an_account_that_has_been_used_*` | **Weaker alone,** since the scripted node now does the passing over. The rule is the ledger's, and the two tests that engine.md names are to cover it. I did not read those. |
| the drills' slow store, with a thread for each core | **As strict.** Only the number of threads has changed. |
| the three planted bugs | **The same mistakes.** |
| not listed: `scouts::a_large_cluster_that_was_frozen_whole_*` has 4 seeds where it had 6 (c0feef32) | **Slightly weaker,** with no reason given. Its story was sharpened just before. |

`overload_is_refused_in_flat_memory_*` failed once, with 69 MiB for 64, and was rightly left unchanged. That failure is still unexplained.

**Since then** the flood, the deposed leader, the scouts' seeds and the rollback have got their tests back (`1612e24d`), and the lossy node's test judges every try (`dbf5d2cd`). Those changes have had no second reader.
