# 120. A drain counted a machine that had long been dead

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Of four machines one had died and been replaced. Another's drain was accepted, and stuck (D20). When that node then rebooted, its shards stayed at two copies, and status said that new copies are made by themselves.

**Causes.** The leader that makes a drain counts every record that says "serve". And status counted drained nodes among those that could take a copy.

**Fix.** Before a running node is drained, the library counts the other machines that a shard counts on. If those are too few it asks the rest, and refuses unless enough answer: `crates/client/src/nodes.rs`. The command line and HTTP both go through that.
The leader is not the place, since a node hears only from a few others. Status now leaves drained nodes out, and names the drain to undo: `crates/monitor/src/findings.rs`.

**Tests.** `a_drain_that_would_rely_on_a_machine_that_is_gone_is_refused` and `status_names_the_drain_that_keeps_a_shard_short`, in `crates/pennyrail/tests/processes/nodes.rs`. Each fails without its fix.

**Cost.** A drain takes two more reads, and up to a second more in a cluster whose shards are on few machines. It is refused there while the spare is too slow to answer in a second, or cannot be reached from the caller.

**What it does not cover.** A silent node that a shard still counts on is counted, since it may only be restarting, and a machine can as well fail just after the drain. The drain then waits, and status names it once a shard is short.
A caller of the last release counts as before.

**What was tried to break it.** Another tester saw a drain refused while the spare was dead or paused, and finish once it answered.
