# Packets between nodes, and the tail on small machines

**The problem.** On virtual machines of 2 cores the network took several times the CPU that the ledger did, and even a light load had a p99
of 25 ms. We had counted 34,000 segments a second from a machine with 750 transfers, and took the cure to be fewer messages.

**That count was several times too high.** The system's counter of TCP segments includes those of the tunnel that carries ours: it read 26,200 on machines
that sent 7,300. Nor were there appends that only announce a commit, which we had also suspected. All figures here are from the cluster's own interface.

## What we tried

The peak's mix at 30,000 transfers a second, with 8 shards on 12 machines, one run each. About 3,600 of each machine's packets are answers to clients. A node's
*own* wait is from a transfer's arrival to its answer. We give the mean of the nodes' p99, as two starved machines of clients put the callers' at 54 to 62 ms in every row.

| | packets sent a second | own p99, ms |
| --- | --- | --- |
| before | 7,570 | 22 |
| two nodes share one connection, so that acknowledgements ride on answers (`d33c5d1`) | 6,490 | 18 |
| and owners tell askers of popular payees; a node's leaders share one beat (`6290479`) | 6,170 and 6,020 | 19 and 17 |
| and 32 ms between rounds of deliveries, with passes 0.6 ms apart | 6,080 | 12 |
| the same rounds, with entries 6 ms apart | 5,320 | 12 |

We kept the first two, and wider rounds for a node whose commits take over 4 ms (`ec14620`). Entries up to 5 ms apart were in `6290479`, and lost: they did nothing more
for the tail, and with them a shard of the script `steep-dusk` looked cool and split 2 s late. Passes 2.5 ms apart added 6 ms to the median.

**The wrong guess** was that most packets were questions about payees, as the message of `6290479` says. We had that by subtraction, and removing most of them
saved a tenth. It also saves those payments a round trip.

With those, and the other changes since `9c9b0cf`, `scale-out.toml` gave these on the same machines, in turn:

| machines, transfers a second | packets to other nodes, a machine | p99 before, ms | after |
| --- | --- | --- | --- |
| 8, 24,000 | 5,000, now 4,000 | 28, 30 | 21, 26 |
| 8, 36,000 | 4,500, now 3,500 | 36 | 29 |
| 32, 32,000 | 5,900, now 4,200 | 30 | 32, **53**, 31 |

So a quarter of those packets went, and on 32 machines it did not show. Of the rest, a fifth are bare acknowledgements. And a client that pays once a second
costs three packets a payment, since nothing follows for its acknowledgement to ride on. At the rush that is most of them.

## The tail is the slowest machine

An idle machine synced in 0.3 to 0.8 ms, and a round trip took 1.3 to 2.6 ms, with a p99 of 2 to 7. Under load every machine was 55 to 65% busy, nearly whatever the load,
and the ledger's threads were a quarter of that. The archive's took under 1% of a core. What differed was the time that the host took away.

| in one run of the rush, on 64 machines | own p99, ms | stolen, % of a core |
| --- | --- | --- |
| the mean | 38 | 23 |
| the worst three, at the same load as most | 167, 86, 68 | 109, 47, 25 |

One leader in 64 has more than 1% of the payments, so the worst sets the p99 of all. Machines of clients lost up to 165% in the same way. It came and went, and
some of it was our own: one cluster's p99 went from 37 ms to 50-90 while we loaded another.

## What lost: taking the lead from a slow machine

In `37ef30c` a leader handed over if writes of over 25 ms filled 5% of its time, and four times as much as on a follower. In the first run on 32 machines above that happened
once, and the p99 of a second fell from about 35 to 25. The run of 53 was without the rule, and had the same slow machine.

But where all machines were full, leads went round by chance. So from `52a90b8` most leaders had to lag far less too. At the rush on 40 machines that still made 81 handovers:
a node lagged *because* it led, was idle once it had given its leads away, and was handed them back within seconds. The p99 reached 1.5 s meanwhile, though we did not show that the rule was the cause.
We took it out (`6dfb826`). A better rule would compare nodes at the same load, and remember for minutes.

## A link full of repeats

In the [independent check](../verification/independent-check.md#the-flood-across-shards), one node led a merge's giver, and another both led its receiver and needed the giver's snapshot. For 20 s each listed the other as
missing, with no slow pass on either and long after the load had fallen. A new term ended it in 3 s.

We did not capture that link, so the cause is inferred. A link kept up to 16 MB unsent, which there was over half a second; and parcels and slices, of up to 2 MB, are sent again after 400 and 500 ms. So once it was
full, repeats would keep it full, and heartbeats were dropped with everything else. Now a link that still holds 1 MB of parcels and slices drops any more of them, and nothing else (`server/copies.rs`).

Our first version (`afa5d9e`) counted all that the link held, and spared only a closing parcel. Review found that other traffic could then shut a snapshot out, and that a flooded seal has several parcels, all of which payments wait for.

On one machine, three nodes shared a network of 0.5 or 1 Gbit/s, a follower slept for 7 s of a flood, and a merge began as it woke. With the old build, neither merge had finished 10 s after the flood, and writes stalled for 4.8 s.
With that first version, both merges finished, and the longest stall after the follower woke was 2.0 and 0.8 s. One run each. The simulator's links have no bandwidth, so the test in `copies.rs` floods a real socket that is read slowly. Without the rule it loses heartbeats.

The better cure is a second connection for copies, which would keep heartbeats from queueing behind even the first of them.
