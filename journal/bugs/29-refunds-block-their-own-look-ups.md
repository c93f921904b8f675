# 29. Many refunds at once block their own look-ups

**Found by** the review of `c61c1d0`.

**How it showed.** Of 50,000 refunds that were sent at once, none was paid for 16 s, with no fault. The same token's plain payments waited too.

**Cause.** A refund keeps its place among its token's open requests while its payment is looked up. The look-up needed a second place in the same share, and was refused.

**Fix.** Refunds that wait for one shard take at most half of the places, as [all that waits for another shard](24-a-dead-shard-stops-healthy-ones.md) does. And a look-up that a node asks for has room
of its own, up to twice the limit, which tokens share by the usual rule. So the second place is never behind the first. No new operation was needed.

**Tests.** `crates/sim/tests/many_refunds.rs`.

**Cost.** Refunds beyond 8,192 for one shard are told to try again. The archive's reads still bound the rate: on a crowded machine 90,000 old refunds over HTTP took 23 to 38 s
in three runs, against 20 s in one run before, but the other caller was stopped for 0.8 s and not 5.6. No format has changed.

**Is it slower?** One run of each build had taken 50 s before the fix and 160 s after it, for the 150,000 refunds of the outside check's `refunds_all_at_once`. That did not recur when both builds ran at the same time,
on three crowded cores each. Where the table says "all", a copy of the scene waited for every refund.

| pair | `c61c1d0` | with the fix |
| --- | --- | --- |
| 1, for 45 s | 116,348 paid | 134,004 paid |
| 2, all | about 41 s, with 8 s in which 41 were paid | about 25 s |
| 3, all, on each other's cores | about 101 s, with 6 s in which none was paid | about 59 s |

With the fix no two seconds passed without a payment, and in the whole runs none with under 1,000. The rate is bound by the CPU: the scene's retry window is 2 s, so a refund can take three searches of the archive.
The scene's own 45 s are therefore still missed on crowded cores.

**What was tried to break it.** In the simulator, with room for 1,024 requests, two shards refunded 6,000 of each other's payments at once, so that each one's look-ups waited on the other. That was run on six nodes and on three, under one token and eight,
with a leader killed, and with a merge of the two. Each time all were paid within a second.
