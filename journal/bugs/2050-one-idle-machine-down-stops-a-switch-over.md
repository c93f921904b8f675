# 2050. With one idle machine down, a switch-over never serves

**Found by** independent testing of the standby, on `0765af22`.

**How it showed.** `switch` fenced the healthy primary, and nothing served until the third machine was started.

**Cause.** A restored shard loads only once it has a machine for each replica, and the standby never looked for its machines.

**Fix.** It connects to each `--join` address every 2 s, and compares those that answer, and `--nodes`, with the replicas. Status fails and `switch` is refused if there are too few.

**After a disaster** a promoted cluster still waited for a machine for each replica. Now a replacement's shard that has found too few places, when no node has joined for 20 s, begins with a majority of its voters. It gains the others as a shard does whose number of replicas is raised. Those 20 s pass beside the wait for the old leases.

A placeholder for the missing machine, as in a split, would keep the roster's size. But it needs that machine's disk, which may never have been seen. A smaller roster is safe for the reason that `min_replicas` gives: no minority of the disks holds old copies of all its voters. That overlooked the step from two voters to three, which was [bug 2471](2471-two-voters-ignore-a-third.md). Checks of the clocks still need a majority of the full number.

**Tests.** `an_old_folder_of_the_standby_joins_*` begins with the refusal. `a_promoted_cluster_serves_with_a_majority_of_its_machines` was the known bug's. `a_replacement_serves_with_a_majority_of_its_machines_and_gains_the_others_later` has three and five replicas, zones, and machines that die after they have joined.

**Cost.** Until the others come, a shard of two voters bears no fault, and one of three out of five bears one. Of five replicas, a fourth is added only with the fifth.
