# 44. A cluster that was overloaded everywhere can take over 10 seconds to recover

**How it showed.** [The new rule for gateways](../decisions/gateways.md#the-caller-decides-and-stays) raised the longest wait in one simulated overload from between 10 and 24 s to between 18 and 27. In it, 2,000 callers that never
give up swamp nine slow nodes for 30 s. Promise 12 counts from when the load falls, so we let it fall. Under seeds 1 to 12 the longest wait was 17 to 30 s, and under three of them the p99 was still 0.6 to 3 s
ten seconds later. We did not make that run on the build before.

**Cause.** Not shown. The median is normal within a few seconds, and the late calls all end together, as one shard's backlog would. These callers have too few frames to go through a gateway, which would make that backlog cheaper.

**Open.** Letting more callers use a gateway was tried when the rule was made. It took a seed's longest wait from 28 s to 24, and would slow healthy clusters. We made no further attempt.

**Test.** `known_bug_44_a_cluster_that_was_overloaded_everywhere_recovers_within_ten_seconds`, in `crates/sim/tests/crowd.rs`.
