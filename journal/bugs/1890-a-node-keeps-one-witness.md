# 1890. A node kept one witness, and its holds stopped ending without that one's zone

**Found by** `zone-out --tls --http` [at full size](../measurements/faults-at-full-size.md). It is fixed.

**How it showed.** While a zone was cut off, the captures of one shard's overdue holds got no answer until the zone returned, 13 s later. Two runs named the same capture. No answer was wrong.

**Cause.** A wide check of the clocks chooses the six *witnesses* that later checks ask, and notes the size of the cluster, so that they are chosen again when it changes. It took that size at its end.
But a node's first check can begin while it knows one other node, and end when it knows all. It then kept that one witness for good. In a simulated cluster of 12 with quick disks, 11 nodes did.

The witnesses also give the readings for a timeline. So such a leader's holds had two timekeepers, and one alone proves nothing.
By reading, two nodes that were frozen together could also confirm each other's time. `7e23de0a` has that fault too.

**Wrong guesses.** We first blamed openings that keep a leader's anchors changing, since it closes no hold while one is uncommitted. Under heavy jitter the simulator does show a leader skip every tick of half a second, but holds were late by 2.5 s at worst, in one run of about 250.
Nor did three drills at a hundredth of the size show it. A trace of one simulated leader then showed polls with two answers and nobody silent.

**Fix.** The size is noted when the check begins.

The witnesses are also spread over the zones now. A check ends with its first majority, which has all of the node's own zone, and an even choice by address could leave fewer than two in the others. That was found by reading.

**Cost.** A node that had one witness now asks six, as the design meant.

**Tests.** `zones::holds_end_on_time_though_a_zone_is_cut_off` failed in 2 of its 48 cases. Two tests in `time::check` have one cause each.
