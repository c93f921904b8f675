# 173. One wrong clock stopped payments, or got a future key paid

| case | cause | fix |
| --- | --- | --- |
| A follower's wall clock gained 100 ms every 10 ms, among distant nodes. 343 of 350 payments were not answered. | Each of its packets cancelled the leader's check before the answers came. | A clock that is known to be ahead hastens the next check, and cancels none. |
| Three nodes of seven restarted, one with its clock 3 hours ahead. A key that was an hour early was paid. | Keys were judged by the latest clock in reach. | Half of the clocks that are not behind the log must allow a key. |
| One node of three was down, one had been frozen for 30 s, and the third restarted. Right keys were refused. | It took the frozen node's time, though its own log was ahead of that. | Of two counts, the one that is behind bears nothing out. |

One more was found by reading: a minority of the cluster can be most of a node's sample. A sample's majority is ignored while over a quarter of the sample has counted its way to another time.

**The tests** are in `crates/sim/tests/suite/hold_clocks/out_of_reach.rs`.
