# 2050. With one idle machine down, a switch-over never serves

**Found by** independent testing of the standby, on `0765af22`.

**How it showed.** `switch` fenced the healthy primary, and nothing served until the third machine was started.

**Cause.** A restored shard loads only once it has a machine for each replica, and the standby never looked for its machines.

**Fix.** It connects to each `--join` address every 2 s, and compares those that answer, and `--nodes`, with the replicas. Status fails and `switch` is refused if there are too few.

**Open.** After a disaster, a promoted cluster still waits for a machine for each replica, though a majority could serve. Start another, or first restart the standby with a lower `--replicas`.

**Tests.** `an_old_folder_of_the_standby_joins_*` begins with the refusal. The rest is `known_bug_2050_*`.

**Cost.** None.
