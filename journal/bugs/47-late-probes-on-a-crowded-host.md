# 47. Probes at one node were late on a crowded host

**Found by** the outside check.

**How it showed.** In [seed 31 of the outside check](../verification/independent-check-wallet.md#the-open-findings), at a load average of 850 on six cores, 35 probes took up to 2.4 s (promise 8). All went to one node in one second.

**Cause.** Unknown. That node's event loop was on time. Other processes on its cores waited up to 3 s to run, so an HTTP thread that waited likewise would fit, but those threads are not traced.

**Open.** The seed has passed twice since, on quiet machines, which explains nothing. We did not crowd a machine like that again.

**Test.** `known_bug_47_payments_at_one_starved_node_are_answered_within_a_second`, in `crates/pennyrail/tests/processes/starved.rs`, gives one follower of a sound shard the share of time that a thread had on that host.
Payments over HTTP there took over a second in 16 runs of 20. That shows the symptom, and does not prove the cause: the test starves the whole node, while in seed 31 the event loop was on time.

With [the edge](../decisions/edge.md) those 128 callers were answered in time in 5 runs of 8, so the test has 768. The threads that serve HTTP are traced.
