# Letting a quiet node sleep

**The problem.** A node with 20 payments a second took about a tenth of a core, so 1,000 could not run on 32 cores. The aim was 0.025. **It takes 0.046, which misses that.**

## Where it went

32 nodes with 32 shards ran on 8 cores of a shared VM, with data in memory, in a build without LTO. We timed each pass of the event loop by what had woken it.
Any pass cost 70 to 200 µs, and a thread that only woke and slept again 30 to 70. The profile was flat. So the cost is the number of wake-ups.

| for each node | cores | the loop's wake-ups a second | other threads' | TCP segments | threads | heap, MB |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.083 | 580 to 630 | 290 | 660 | 20 | 18 |
| skipped ticks, entries for heartbeats, sparse samples of stalls | 0.065 | 460 | 200 | 600 | 20 | 18 |
| and [receipts that nobody awaits go lazily](../../docs/internals/receipts.md) | 0.046 | 325 | 125 | 400 | 21 | 18 |
| and idle threads end, and free memory goes back; on 128 nodes | 0.048 | 310 | 110 | 380 | 15 | 15 |
| with no load: before | 0.045 | 216 | 167 | 260 | | |
| with no load: after | 0.020 | 128 | 41 | 190 | | |

Each is one run, and a busier host made the third row 0.058. The drill's own questions are in these figures: 0.005 of a core in the first two rows and the fifth, and 0.001 to 0.002 in the others.

## What was built

- **Ticks are skipped, and not removed.** Raft's timers and a dozen features were written for ticks. Giving each a deadline of its own would make every forgotten deadline a hang. Instead Raft says how many ticks it can do without,
  those are counted afterwards, and everything else runs at most 70 ms late. A follower gives up on its leader at the same tick as before.
- **An entry stands for a heartbeat**, if every member has acknowledged all earlier ones. So a follower learns of the last commit after 50 ms, where it was 25 on average.
- **A node's leaders send heartbeats in the same tick.** That gives one packet for each pair of nodes with no new message, so it works beside 0.1.0 too.
- The sampler of stalls wakes 9 times a second, for 100, until it sees one. The flight recorder reads the kernel's counters after 4 ms of work, and not after nearly every pass. Links are swept once a second unless one is being opened.

Two mistakes came out later. A paused node counted the ticks that it had meant to sleep through, which left a leader that was paused with it too little time. And a node that had just found itself slow went on skipping, and so handed over late.

## What lost

- **Syncing on the event loop** (`ff687dc5`) saved 13% with data in memory. It would need a second thread to take over when a disk hangs.
- A cache of small blocks, and turns that pass over idle replicas (`a990c99c`), saved 3% together.
- Without randomised addresses a node took 4% less, which is within the noise. LTO saved 11%, and the release build has it.

## What is left

About 30 entries a second remain, and each takes nine wake-ups on its three nodes. At this machine's prices that alone is about 0.025 of a core. Meeting the aim therefore needs fewer copies made at once,
or payments that wait for each other. We built neither: the first gives up slack, and the second would multiply a lone payment's wait.
