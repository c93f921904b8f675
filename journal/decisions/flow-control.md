# Flow control: one design in place of thirty rules

**The problem.** On small machines an overload fed itself: [payments waited 147 s](../measurements/small-machines.md#slow-machines-among-the-nights), and
[a crowd of callers that each call seldom](retries.md) could keep a cluster down. About thirty rules refused, paced or batched work, and none of them saw the
queue that mattered, which was in the sockets. [The design](../../docs/internals/flow-control.md) is described in the docs. This is how it was chosen.

## How we measured

The simulator charged nothing for a client's frame, so it could not show the fault. `crates/sim/tests/crowd.rs` now has 10,000 clients on the shipped code, at nodes
where a frame costs 50 µs each way and a request 8 µs. One leader then takes 9,000 payments a second with a p99 of 10 ms. Each figure is one run, which replays exactly.

```sh
cargo test -p sim --test crowd -- --nocapture
pennyrail drill scenarios/thin-crowd.toml --report crowd.json     # and starved-night.toml
```

| | before (`1afef95`) | the rest of this build, with no pauses | a pause with refusals only | **a pause with every answer** |
| --- | --- | --- | --- | --- |
| **27,000 a second for 10 s:** fewest commits in a second | 11,500 | 10,000 | 5,000 | 9,500 |
| most commits in a second | 16,100 | 17,200 | 19,600 | 44,000 |
| longest wait | over 13 s | over 12 s | over 18 s | 4.3 s |
| normal again, after the load falls | not in 8 s | not in 8 s | not in 8 s | in 3 s |
| **Four shards, 2,000 clients, three times their capacity, a leader killed:** longest wait | over 16 s | over 16 s | not run | 4.6 s |
| normal again | not in 10 s | not in 10 s | not run | in 3 s |
| **A dusk on nodes that are stopped 60% of the time:** longest wait | 3.0 s | **1.1 s** | 16.5 s | 3.5 s |

- **The rival lost** everywhere. A refusal takes a frame each way, as an answer does, and its payment must then come again. It is in `afd0f2a`, "Try the rival to pacing: refuse when
  congested, and ask for a pause only with a refusal". It refused up to half of the requests, and we did not tune it.
- **Pacing costs something in a mild overload.** A caller with one call every two seconds gathers nothing in a pause, and only waits. We took that for the collapse that it prevents.
- **The last row does not reproduce the 147 s**: the old code passes it too. In the simulator no kernel work starves the event loop, so no leader is deposed. With a dusk
  2.5 times as steep, an earlier draft of pacing kept callers waiting 7 s, and the old code over 5.
- **Not mended:** 10,000 clients at four leaders that each serve 3,000 frames a second, offered three times that, had not recovered 10 s after the load fell. One round of callers
  takes longer than the longest pause, and their inquiries about silent leaders alone fill the nodes for two seconds. Callers with no route at all do worse, since they resend on a timer.

### On real processes

These runs shared a machine of 32 cores whose load average was 55 to 140, so they compare only roughly. A stuttering node that also waits for a core misses whole periods.

| scenario | build | load average | longest wait | normal again after | verdict |
| --- | --- | --- | --- | --- | --- |
| `thin-crowd.toml` | before | 60 | 16.7 s, with one second of no commits | 5 s | passed |
| | nearly this one | 60 | 8.0 s | 5 s | passed |
| | before | 100 | 30.8 s | not in 9 s | **failed**: no answer for 20 s |
| | two drafts | 70 and 100 | 23 and 32 s | not in 9 s | one passed, and one **failed** with a stall of 3 s |
| | this one | 110 | 31 s | not in 9 s | passed |
| `starved-night.toml` | this one, and twice nearly so | 90 to 140 | 41 to 46 s | not in 8 s | **failed** three times: stalls of 3 to 4 s |

**So the gain is not shown on real processes, and `starved-night.toml` did not pass on that machine.** From a load average of 70 on, the drill's own clients ran a second or more late. In the last run the
event loops got about 2% of a core: one pass that applied a step of a handoff ran for 5 to 17 ms and took 300 to 700, and that cost its node the lead. Steps are bounded
in records and not in time, which is the next thing to mend. Both scenarios later passed [on a quiet machine](#on-a-quiet-machine).

## What we tried on the way

| idea | result |
| --- | --- |
| A pause, after which the caller is free again | The real queue grew to 5 s, since callers went on sending while they waited for the next answer. With one frame at a time it stayed under 2 s. |
| Only the leader's own answers carry a pause | Longest wait 5.8 s, against 4.3 when a caller also takes the delay that a follower reports. |
| Slots up to twice as wide as the service rate | 4.1 s, against 3.1 with a bound of 1.4. The node sat idle a pause later. |
| The service rate of the last 50 ms | On real processes a slow commit made it look tiny, and the pause leapt to its limit. It is now a moving average. |
| A pause that may grow for as long as congestion lasts | 4.0 s in the dusk, against 3.5 when it is no longer than the longest queue. |
| Ending a pause only when the schedule has emptied | Normal after 7 s. It now ends when every request could have its own slot. |
| Refusing requests once a leader's oldest has queued for 100 ms | On real processes it refused up to 17,000 a second, the longest wait was 19.6 s, and the run had not recovered after 9 s. Leaving requests in their sockets until what is committed has been answered gave 8.0 s, and 5. It is in `80c2352`, "Pace callers, hold every backlog by one rule, and refuse what has queued for 100 ms". |
| Telling followers the longest recent delay, not the standing one | After a node's pause of 2 s, callers were patient for twice that. Seed 9012662 caught it. |

**A wrong guess** was that pacing could be invisible to placement. A paced node answers promptly and has few open requests, so its shard waited 5 s for its second split. The pause now counts as latency, and it was 2 s.

## The old rules

*Kept* means that we did not measure it against a rival. Most of those bound memory or a token's share, which the new design does not try to do.

| where | rule | now |
| --- | --- | --- |
| node | 16,384 open requests; twice that for payee checks, and four times for other nodes | Kept, as the count. It won against a bound on time (above). |
| | each token's share of requests, searches and audits | Kept |
| | "overloaded" for 2 s after a refusal | Kept, for the allocator alone |
| | a trickle of commands every 100 ms when a copy is behind | **Deleted**: `Backpressure` |
| | the copy's four thresholds, in `CopyBacklog` | **Deleted**: one soft and one hard limit |
| | an allowance for a long queue of receipts | **Deleted**: `Backpressure` |
| | refuse all transfers to other shards at 2 million receipts | **Deleted**: a share for each destination. The script `dead-shard-refuses-only-its-own` shows it. |
| | refuse at the archive's budget | **Replaced**: `Backpressure`, with a soft limit |
| | parcels that shrink when their trip grows; larger ones when half of the requests are open; a pause for each of splits, merges, urgent copies and archiving | **Deleted**: one budget, which goes by the queueing delay |
| | rounds of 16 deliveries; a delivery's lingering; its interval; rounds of payee checks | **Deleted** with [the overlay](overlay.md) |
| | the batch timer; 4,096 commands an entry; 32 entries in flight; the bytes applied in a turn | Kept: they batch, and refuse nothing |
| | a request is held 100 ms for an owner or a credit | Kept |
| placement | saturated: over 90% busy, and most payments slow | Kept, but it now sees the delay and the pause |
| server | 512 reads and 8,192 requests a pass, and four such batches a turn | **Changed**: 2,048, and one large batch a turn, and none while committed work waits |
| | the client thread waits for room in that queue | **Deleted**: it goes on sending answers |
| | a connection's share of a pass; buffers; a token's rate and its delay after refusals; the budget for strangers; bulk on a link | Kept |
| http | 35,000 unanswered transfers in batches; refuse batches when the thread is 750 ms late | Kept. That thread has its own queue, which the node's measure does not see. |
| | `Retry-After: 1` | Kept. A request has waited 5 s by then, which is longer than any pause. |
| client | 50,000 open calls; bulk loads wait for the archive | Kept |
| routing | a trial of four calls after a refusal, with a backoff | Kept, but a trial now waits for the pause |
| | patience by the number of open calls, by three times the lag, and for a spared leader; probes | **Deleted**: a caller now leaves a leader only on evidence |

## On a quiet machine

One run each at full size on `f36995d`, on 32 cores that ran nothing else. All passed.

| scenario | what happened |
| --- | --- |
| `thin-crowd` | The longest wait was 2.2 s, and latency was normal 1 s after the load fell. The worst second committed 60% of the best, and the mean 84%. That mean is 95% of what was offered, so on this machine the scenario is no threefold overload, and **it does not show the target**. |
| `starved-night` | 7 splits, a p99 of 103 ms, and a longest wait of 225 ms. |
| `stuttering-leader` | Its leads were gone in 0.6 s. A second's p99 was 3.0 to 4.0 ms before, and 2.9 to 3.4 after. Its replicas moved after 26 s. |
| `lossy-leader` | Its leads were gone in 1.5 s. A second's p99 was 3.2 to 4.0 ms before, and 3.0 to 5.0 after. Its replicas moved after 23 s. |
| `equally-slow` | No node was called slow. Changes of leader were not counted. |

### Is it the machine, when `starved-night` fails?

Yes: it fails when the nodes do not get the CPU that the scenario means to leave them. They all wake in the same 20 ms of every 100, and must do about 48 s of work in those windows. That takes many free cores at once.
These are one run each of `3ff8716`, on the same shared machine of 32 cores.

| the drill and its nodes had | load average | the nodes' CPU time | longest wait | verdict |
| --- | --- | --- | --- | --- |
| all cores, at `nice -15` | 30 to 36 | 48 s | 0.59 s | passed |
| all cores | 26 to 27 | 51 s | 9.3 s | passed |
| six cores, beside 24 busy loops, at `nice -19` | 51 to 60 | 23 s | 40 s | **failed**: 18 stalls |
| the same, at the loops' priority | 33 to 51 | 9 s | 47 s | **failed**: 7 stalls, and the drill's own clients were 30 s late |

We expected the third run to pass. But a fifth of six cores is 1.2, and the peak needs about two. Both failures broke only the promise of no stall. So nodes that get a twentieth of a core each still stall, and nothing was changed for that.

## Why a crowd outlasts a leader of 3,000 frames a second

We took the crowd of `crowd.rs` to one shard, with `Fault::SlowCpu` of 3 on every node. It offers 1,500 a second, then 9,000 for 10 s, then 1,500 for 20 s. We counted each second's messages
by kind, and changed one thing at a time. Each row is one run. The changes were a few lines each, and were not committed.

| | fewest commits in a second | longest wait | normal again after |
| --- | --- | --- | --- |
| as it is | 1,771 | over 28 s | not in 20 s |
| every client knows the route (so too in the rows below) | 2,137 | 18.6 s | not in 20 s |
| a follower's report lets no further frame go | 1,462 | 19.6 s | 19 s |
| each unanswered inquiry doubles the wait for the next | 2,457 | 11.7 s | 12 s |
| a control: one inquiry, and no more | 3,324 | 7.7 s | 10 s |
| a control: a third as many clients, making the same load | 3,632 | 3.7 s | 3 s |

There are three causes.

1. **A third of the clients had no route**, since their first call happened to reach the leader and was not redirected. They have nobody to inquire about, so they send copies on a timer: 14,000 a second.
   `Client::connect` fetches the routes, and is spared this.
2. **Inquiries overload the followers.** Each waiting caller asks every 120 ms until one answer tells it to be patient, and the answers queue behind the questions. There were 27,000 a second, and one round
   in four goes to the leader itself.
3. **One round of callers takes 3.3 s**, and a caller is paced only once it has been answered. Until then it sends more frames, which lengthen the round. That is what is left in the first control, and what the
   second removes. So what matters is callers over frames a second: recovery took 3 s at a ratio of 1.1, on fast machines and on slow ones, and no change to callers brought it under 10 s at 3.3.

We did not adopt the doubling. It misses the 5 s too, and a caller that can reach only the last node in its list would need over a second to find it.

## A true threefold overload on real processes

With the rate of `thin-crowd.toml` climbing by 2,000 each second, the p99 stayed near the 90 ms of the stutter alone up to 24,000 a second, and was 383 ms at 26,000. So its 30,000 was a quarter too much, and not three times.
It now offers 75,000. In one run, at a load average of 40 on 32 cores but with the load generator only 5 ms late, every promise held and **both targets were missed**. The worst second committed 20,000, which is 83% of 24,000,
and the mean about 45,000. The longest wait was 21 s, and calls were still waiting when the run ended, 9 s after the load fell. That is how the slow leader above behaves, but we did not count its messages.

## A long turn deposed each new leader

The script `nodes/swamped-in-a-full-cluster` passed by its seed. Of 60 seeds, 9 left thousands of payments uncommitted after 20 s, and 22 kept a call waiting over 5 s.

**We blamed the balancer,** whose handovers filled the trace. But most changes of leader had no decision behind them: they were elections, and one shard reached its 36th term. A caller sends all of its open calls
to a new leader at once. That node took them in one turn, at 210 µs each, and sent no heartbeat meanwhile, so its followers elected another. The balancer only saw a node that led nothing.

The simulator put no bound on a turn. The server's was about 2,000 requests, which on that machine would still be 430 ms. A lower count would cost fast machines their batches, so the node now sets the limit by time
(`flow/intake.rs`), and both drivers obey it. Placement is unchanged. All 60 seeds then committed everything, and the longest wait was 2.1 s.

## Followers share a crowd's frames

No change to how callers *wait* had brought the slow leader's recovery under 10 s, since it must serve 10,000 frames in each round. But its two followers were doing nothing but answer inquiries.
The second design has them take two thirds of the frames, as gateways. Each row is one run of the same crowd, with switches from "Try several ways to calm a crowd at a congested leader, each behind a switch".

| | fewest commits in a second | longest wait | normal again after |
| --- | --- | --- | --- |
| as it was | 1,651 | 23.7 s | not in 15 s |
| a caller that was never redirected fetches the route (so too below) | 2,061 | 18.9 s | not in 15 s |
| followers relay, and inquiries are as they were | 2,471 | 20.0 s | not in 15 s |
| no relays; a node that owes an answer is asked ever less often, and the leader never | 3,242 | 8.7 s | 10 s |
| both | 3,455 | 5.7 s | 4 s |
| both, without fetching the route | 2,979 | 15.5 s | not in 15 s |
| **both, but such a node is asked again after 1 s, the leader too, and relaying ends after 4 s** | 3,444 | 8.1 s | 5 s |

No part is enough alone. We gave up the best row: a caller that reaches only the leader would never recover a lost request, and one that had been cut off would stay quiet for 4 s. It also went on relaying for up
to a minute, at 11 ms against 3, which failed the existing test of recovery. With four leaders on four nodes there is no idle follower. Drafts cut the longest wait there from over 18 s to 14, and none was normal 14 s after the load fell.

`thin-crowd.toml` on real processes, one run each, on 32 cores that others were using:

| | load average | fewest commits in a second at full load | longest wait | normal again after |
| --- | --- | --- | --- | --- |
| as it was | 32 | 34,000 | 20 s | not in 9 s |
| routes and fewer inquiries alone | 38 | 28,000 | 21 s | not in 9 s |
| the best row above | 31 | 49,000 | 15 s | 4 s |
| **as it is now** | 17 | 52,000 | 10 s | 3 s |

**It exposed a test that passes by its seed.** `a_cluster_that_is_overloaded_everywhere_stops_splitting` allows 18 shards, and a draft made 21. Callers with few routes were relaying through nodes that led, so now only those
that have every route do. But over 12 seeds the code before this change made 11 to 34, and over 18 in four. In the run that we traced, the slowest node was chosen for eight splits in a row, since it still reported that it led nothing.
Each copy on a node now counts as at least an idle lead. The 12 seeds then made 15 to 21, and **four are still over 18**. The test's own seed makes exactly 18.

## Admission by priority, as tuned in `7e23de0a`

| priority | work | on a congested node | refused when |
| --- | --- | --- | --- |
| 1 | Raft, credits, a handoff's steps | The event loop reads other nodes' packets itself, before any client's. A step goes ahead of queued commands. | Raft never. Calls at 65,536 open requests, and a payee check at half of that |
| 2 | answering what is committed | It comes before reading more from clients. | never |
| 3 | clients' requests | They wait in their sockets, and their callers are paced. A pass reads 512 sockets, or about 2,000 requests. | 16,384 are open, by each token's share |
| 4 | copies, snapshots, checkpoints, archiving | They share one budget: a step every 8 ms, in place of every 2. A split that races the load does not yield, and each new record pays for its own archiving. | never: each job keeps ahead of its own inflow |

At most about 4,096 requests wait between the sockets and the event loop, and a turn takes about that many. It also takes no more than the node lately got through in 50 ms, unless that is under 256. So a slow machine that wins an election
still sends its heartbeats while it works through the calls that were waiting.

A pass decodes clients' frames one request at a time, and stops after 256 KiB. Statements, statuses and lists of shards or nodes wait in a queue of their own, since their
callers choose their cost. A turn walks about 4,000 records for them, and a second a million. The token that has been charged least goes first.

## Pacing callers, as tuned in `7e23de0a`

A congested node keeps a schedule for each token. Each answer books the next slot, and carries the **pause** until then. The caller gathers its calls,
sends them in one frame when the pause ends, and sends no other until that is answered. A call that waits so is not timed, so a pause is never taken for silence.

- Slots are 1.1 to 1.4 times as far apart as the node has lately served frames. So frames return evenly, however many callers there are.
- Without congestion the slots close up again. Pacing ends once every request could have a slot of its own.
- A pause is at most 2 s, and no longer than the longest queue that it stands in for.
- Pacing begins only while frames hold under six answers on average.
- Only the busiest tokens are paced, and never a frame of 32 answers or more. Nor is a question about the cluster, such as its status.
- A leader's answers may be stuck behind its queue. A caller that asks a follower about the silence takes the leader's delay as its pause.
- `placement` counts the pause and the delay as load, so pacing does not hide the need to split.

A caller that ignores pauses is limited by admission. After a refusal the library sends four calls as a trial, and two more for each that is answered.
Its window grows by at most 64 calls in 10 ms, so busy callers get about equal parts of a full node. A refused call keeps its place at the front.
An HTTP request waits in its node's own client, which is paced like any other. After 5 s it gets a 503 with `Retry-After: 1`.

## One shard's outage, as tuned in `7e23de0a`

Callers retry, so the calls that need a dead shard pile up. Three rules keep them from costing the other shards anything.

**What waits for a shard holds only that shard's share.** At a node, that is a request whose payee or refunded payment is being looked up, one that is being relayed, and one
whose shard has no leader. A shard is given more only while it holds less than is still free of 16,384 places, so one takes half at most. The rest are told to try again.
A refund's look-up has room beyond its token's share, since the refund holds a place while it waits. In a client, calls whose shard is failing are *stalled*. Up to
100,000 of those count neither among its 50,000 open calls nor among the transfers of HTTP batches.
In the library there may be any number, and calls that wait for the archive are stalled too.

**A call for a shard that is known to be down is not sent.** A shard is *down* for a caller once its calls there have failed for 2 s with no sign of life. One call at a time goes on, as a
trial. The library holds the others until the trial succeeds or their time is up. A node, and its HTTP server, refuse new ones at once, and give a trial 1 s. So over HTTP a request that needs
that shard gets its 503 at once, and frees its connection; a transfer to it that has committed is answered `committed` at once. Without failures for 2 s, the outage is forgotten.
Payee checks have an outage of their own, since any replica can answer them.

**Such a refusal slows no other call.** A payment that is refused because its payee's shard cannot be reached, or takes no more receipts, waits in a queue for that shard alone.
Four go as a trial after each backoff, and more as they succeed. The queue follows a change of leader.

The code is in `crates/node/src/flow/waits.rs` and `crates/routing/src/calls/outage.rs`.
