# The main job, and the number that we chase

**The job:** commit a payment durably and exactly once, at 150,000 a second, while the shards under it split and merge.

**The number:** `handoff_ms.p99`, the wait of the slowest 1% of the payments whose account is being moved.

## Why that number

A fare gate has 200 to 500 ms for a whole tap. A ledger that only keeps a promise of "2 seconds at most" during a
handoff would stall every gate in a range for several taps, and would do it at the start of the rush, because that is
when shards split. Throughput hides this: a 2-second stall in a 5-minute run costs under 1% of it. So does the overall
p99, since only a small share of payments meets a handoff. Only a percentile over the moving range shows it.

| figure | must reach | go for |
| --- | --- | --- |
| `handoff_ms.p99` | 100 ms | twice the p99 of the same load on a fixed layout |
| `commit_ms` p99 | 25 ms | 5 ms |
| `longest_gap_ms` | 100 ms | 10 ms |

The load is open-loop, and a wait counts from when the payment was due. A closed loop would stop sending during a
stall, and report one slow payment where a station had thousands.

## What follows from it

- **Nothing on the serving thread may grow with the shard.** Copies, snapshots, frees and hash-table growth all go
  in bounded steps ([store.md](store.md)).
- **The sealed window is two commits and one hop** ([handoff.md](handoff.md)).
- **A right answer comes first.** A run with a violation has no figures, so every benchmark is a drill, and checks
  every operation ([checker.md](../verification/checker.md)).
- **The logic does no I/O**, so that the orders of events that a real cluster meets once a year can be met every
  second ([simulator.md](../verification/simulator.md)).
