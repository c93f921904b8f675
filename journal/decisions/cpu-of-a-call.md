# The CPU of a call, outside the edge

**The problem.** At the peak of `production-rush` the nodes' cores are [85% busy](moving-payers.md), and a call takes 109 µs for a target of 60. The event loops have about 40 of those, and no function has 4% of that.
**The changes here save about 3 to 7% of a node's CPU, and a build that follows a profile 8%. That misses the target.** Only that build [was measured at full size](../measurements/the-rush-with-a-profile.md). [The edge](edge-floor.md) has its own.

## Method: the whole peak, in slow motion

A smaller cluster has another shape, and so has the same cluster at a lower rate. So we slowed the clocks. A preloaded library made every clock of the drill and its nodes run 8 times slower, and every timeout 8 times longer.
Twelve nodes with 16 fixed shards then carried the peak's 203,000 calls in each of their seconds, over HTTPS in three zones, on 4 cores of a shared Xeon machine. The callers had 2 more.
There were a million riders and 3,000 callers, and a sync took 0.6 ms more than the disk's own. Long beats and one thread for the edge were forced. The build had no LTO, and `rustix` went through the C library.

**It overstates the cost of a pass.** Threads are quicker by their own clocks, so they make 19.5 passes for 100 calls, where the full size made 11. And three nodes share each core's caches. So the loops take 75 µs a call here.
Like runs differ by about 4%, which hides most single changes. Shards were small, no split ran, and `7e23de0a` was not measured.

| the loops' time, before any change | % |
| --- | --- |
| applying entries, three times | 18 |
| the kernel: sockets and sleeping | 12 |
| encoding and decoding packets and entries | 7 |
| receipts, without their credits and packets | 5 |
| the clocks' checks and timelines, for holds | 4 |
| admitting payments | 4 |
| Raft's turn, for each replica in each pass | 4 |
| across all of those: B-trees and comparing addresses; the allocator; copies | 11; 7; 2 |

| for 100 calls | |
| --- | --- |
| packets between nodes' loops | 25.6 |
| those with a payee check or its answer | 12.9 |
| with a question or an answer about the time | 5.5 |
| with Raft's messages | 4.0 |
| with only deliveries and their answers | 2.5 |
| frames from relays; frames of answers | 43; 12 |
| writes to the log | 2.8 |

**The loop waits for memory, and above all for its own code.** Even popping a block that the same thread had just freed showed as 1.7% of its time. Each pass starts cold, and runs a little of everything.

## What each change gains by itself

| change | gain | how it was measured | kept |
| --- | --- | --- | --- |
| **The program's code in huge pages** | The loops fell from 74.3 µs to 66.3, and the edge from 48.6 to 47.2. | Four windows before and four after, within one run | yes |
| the same, in real time | All of the nodes' CPU: 170, 172 and 170 µs became 168, 162 and 169. | Six nodes at 26,000 calls a second, in turn | |
| **A build that follows a profile** | 156, 153 and 151 µs became 140, 140 and 143. | The same load, which it was not trained on, with LTO | as `deploy/build-profiled` |
| **Each thread reuses its latest small blocks** | The allocator's share of the loops fell from 7.4% to 4.8. | Two profiles | yes |
| **An entry's payments and deliveries share their prefetches** | Their share fell from 13.0% to 11.2. | The same two | yes |
| **A filter before a bucket's tree of holds** | Admitting a bundle's payments fell from 2.0% to 1.2. | The same two | yes |
| those three together | None was shown: 128.0 and 127.5 µs, against 128.5. | Whole runs | |
| the whole heap in huge pages, from 68% | The loops fell from 76.3 µs to 74.3. | Within one run | no |
| no purging | 72.5 µs against 75 or 76, for a fifth more memory | One run | no |
| A busy process purges only whole huge pages, and spares its room for growth (`031cd499`) | The heap's share in huge pages rose from 29% to 68, and page faults fell by three quarters. But the loops took 78.6 µs, and the nodes a tenth more memory. | One run | no |

The second profile had half as many riders, which may explain the gains of the prefetches and the filter. They stay because a full-sized shard has more to wait for.

- **Code in huge pages.** [An earlier trial](beats.md) found 2% at night, and left it out for its linker flags. A build script now gives those, to release builds only. The heap's thread collapses one page in each round, once the process is no longer idle.
  The pages belong to the file, so a machine has one copy, but each node's resident size counts about 15 MiB more. The drill's callers are the same program, and get them too. Copying the code to private huge pages would work on more kernels, but costs each node 33 MB, and hides its symbols from profilers. We did not build that.
- **The profile is not in the repository.** It has 19 MB, and fits only one compiler and one state of the code. So `cargo build --release` does not have that gain.
  A drill kills its nodes, so they count straight into their files. `llvm-profdata` calls such files truncated unless values are left out of the profile.

## Wrong guesses

- **We took the heap for the cause of the misses in the TLB.** One run with huge pages allowed everywhere had loops of 67 µs. But an earlier run had left the program's file in huge pages, and the gain was theirs. That led to the code, after two designs for the heap.
- **The first shared prefetch would have made replicas of two versions differ.** It also told copiers of a whole window's changes together. A copier leaves out the terms that repeat within what it is told at once, and its bytes are replicated.
  That was found by reading, before it reached a release. `deliveries_among_payments_leave_a_handoff_as_they_would_one_by_one` fails on it.

## Not built

- **Fewer packets for payee checks.** Half of all packets have one. Top-ups and payments to friends have payees that no cache holds, and [asking in the own zone at once](moving-payers.md) gives nearly each a pair of packets. Those are about a seventh of the loops' time (estimated).
  Asking once, shortly before the beat, might save a third of that. Holding them for the beat [gained nothing](long-beats.md) at full size.
- **Quieter checks of the clocks.** While holds come, each node asks six others every 10 ms. Those packets count as direct, so they also keep nearly every connection out of the overlay's poller, and its envelopes then wake the loop.
- Those two, with the timelines of holds, are the likeliest causes of the 5% that a call has gained since `7e23de0a`. That was not measured, and nor was the shipped log's memory, fat LTO, or any part of a split.
