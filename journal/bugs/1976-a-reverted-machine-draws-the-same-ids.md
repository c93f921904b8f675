# 1976. A machine that is restored with its memory draws the same ids

**Found by** independent testing on real processes, which were saved and restored with CRIU. By reading, `7e23de0a` has it too. No payment was lost in any trial.

**How it shows.** One node of nine went back to a snapshot, and later split another shard. The new group got the id of a live one, which could then not be reached, while `/readyz` passed. A repeated replica's id alone made a healthy shard outdated for good.
Two live groups shared an id in 5 runs of 10. Without the memory there were none in 15 reverts.

**Cause.** A node's random numbers came from one seed, which was drawn at its start. [Bug 540](540-a-reverted-node-mixes-up-answers.md) saw that, and argued that an id counts only once it is committed. But two different givers can each commit it.

| cure | verdict |
| --- | --- |
| Hash the giver's group, marker and term into each new id | It is sure, and the simulator would run it. But it covers only the ids that somebody thinks of, and nonces, questions and names of segments repeat too. Not built. |
| Draw from the kernel each time | A virtual machine's snapshot has the kernel's generator too. |
| **Mix the clock into the generator, to the nanosecond, on each pass and before each turn** | It covers every draw. Only a turn that was under way repeats, and that has the same input. |

**Fixed** by the last. It relies on a restored machine not reading the very same nanoseconds in every pass.

On real processes, 84 such reverts of `0a0682d9` repeated no id.

**Tests.** `a_node_that_is_restored_with_its_memory_draws_other_ids` tests the node, with the planted bug `a-restored-machine-repeats-its-draws`. A story of two splits around a revert passed with that bug too, and was not kept.
Half of the seeds of `reverts` stir their reverted nodes. No test in the project shows that the server calls it.
