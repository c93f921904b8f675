# Fault tests get a store with real delays

**The problem.** [Log marks](log-marks.md) put the archive on the path of payments whenever a replica is away. Every drill had a folder as its archive, and the simulator a store as quick as its disk. So no test saw that a payment took 150 ms in place of 2.

| where | what it has now |
| --- | --- |
| drills | An S3 server inside the drill: a median of 25 ms, a p99 of 150, and of each thousand requests two throttled, one stalled for a second, and one on a dead connection. It is the default for a scenario with a fault. |
| the simulator | The same distribution, as time alone, for each of a task's requests in turn: `--faults slow-store` and `single-slow-store`, and 600 seeds of the search of reverts. |
| `outside-check/` | The same in front of `moto`, for its S3 scenes and by default for a run. |

| what lost for drills, on paper | why |
| --- | --- |
| A delay in the node's own gate | It would not run the S3 client, whose pool and hedging are where [bug 921](../bugs/921-dead-connections-stop-shards.md) lay. |
| A proxy before MinIO | A drill would need a second program. |

`production-rush` has no fault, so it keeps its folder, and compares with earlier releases. So does the demo. The existing families of seeds keep their quick store, since a seed's workload must not change.

The simulator shows the cost at once: with one fault at a time, 20 seeds of 50 broke a time promise, by a failover of over a second or a wait of 2.0 to 2.7 s. That is [bug 505](../bugs/505-a-slow-archive-delays-a-failover.md).

The drills did not, in one run each: `broken-machines`, `forgetful`, `late-keys`, `dead-shards` and `wallet` all passed, three at a time on four cores. But `wallet`'s median was 59 ms, and its longest wait 1.7 s of the 2 allowed.
The store's delays are drawn afresh in each run, so CI keeps each drill's run beside a folder, and lets the slow one miss a time limit.

One short run of the outside check (`--seed 5 --rate 200 --faults kill pause lose_archive reboot power_cut`, on four busy cores) had no wrong answer in 61,000 transfers, and broke promises 7 and 8, with a longest wait of 2.6 s.
That pause came 3 s after an outage of the store, when `moto` was taking over 1.5 s for some requests. The leader's log named the store. The full `slow_store` run has not been played.
