# 44. A cluster that was overloaded everywhere could take over 10 seconds to recover

**Found by** a developer, in the simulator.

**How it showed.** In the simulator, 2,000 callers that never give up swamp nine slow nodes for 30 s. Promise 12 gives the cluster 10 s from when the load falls. Under seeds 1 to 12 it needed 5 to 14 s, and five of them were late.

**Cause.** It was a regression of [the new rule for gateways](../decisions/gateways.md#the-caller-decides-and-stays), in `d96b85a`. When the load fell, the slowest node had 35,000 calls waiting, and paid for a frame for every few of them.
These callers had too few frames to gather, and that node's followers all led other shards, so nothing relayed their calls. With no gateways at all four seeds were late, and with the earlier rule put back none was.

**Fix.** The earlier rule is back beside the new one, for long queues only. Once four leaders have asked a caller for pauses of 60 ms, or are said to be that far behind, its calls for each go through its gateway for 10 to 60 s.
All twelve seeds now recover in 2 or 3 s, and the longest wait is 11 to 18 s, where it was 15 to 33.

**Test.** `a_cluster_that_was_overloaded_everywhere_recovers_within_ten_seconds`, in `crates/sim/tests/crowd.rs`, whose p99 was 0.9 s without the fix.

**Cost.** For up to a minute after such an overload a payment's p99 is about 20 ms, where it would be 10. The rule was not measured on real machines. Callers must be rebuilt to gain it.

**What was tried to break it.** Under one seed of six, the gateways left a node cool for a moment, and six saturated shards split at once: 22 shards, where `a_cluster_that_is_overloaded_everywhere_stops_splitting` allows 18.
A saturated shard that is within one node's share now does not split once there are three shards for every two nodes.

A leader, and so some callers' gateway, was killed 11 s after the overload, under three seeds. No payment took over 0.64 s. Without the diversion the longest took 0.6, 1.9 and 4.9 s.
