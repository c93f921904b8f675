# More machines, and a thousand nodes

**The problem.** The ledger is designed for 1,000 machines, and had run on 12. Does a machine carry as much in a large
cluster as in a small one? And does anything grow with the square of the cluster?

The machines below are virtual, with 2 cores each. Their network runs through tunnels that use those same cores, and
their processors differ by up to a factor of two. So the rates say more about packets than about the ledger, and only
their ratios carry over. Clients and the archive (`s3s-fs` 0.14.1) had machines of their own. Every run had fsync and the
archive on, no TLS and a fresh seed, and had every answer checked. [real-machines.md](real-machines.md) shows how to start the nodes.

```sh
sed -E "s/^shards = .*/shards = $MACHINES/; s/^duration = .*/duration = 25/" scenarios/scale-out.toml > load.toml
RUN="load.toml --scale $TENS_OF_THOUSANDS --seed $SEED --nodes $NODES"     # or scenarios/thousand-nodes.toml
pennyrail drill prepare $RUN
pennyrail drill play $RUN --start $START --part $I/$N --history $I.history  # on each machine of clients
pennyrail drill judge *.history --clock-error 100ms
```

## Small machines run out of packets

In a first look, 8 machines took 20,000 transfers a second at a p99 of 24 ms. The ledger used under a third of a core on
each, and the network three times that. Whatever the load, a busy machine levelled off at about 37,000 TCP segments a
second each way. Most were not the clients': a shard made 1,000 log entries and 2,000 deliveries a second however little
they held. With entries 3 ms apart, a third of the deliveries and passes 1 ms apart, the same machines took 50,000 a second at
36 ms, and 32 machines took 120,000 at 36 ms (one run each).

A fixed 3 ms would slow every payment on a fast machine. So since `b6f44ef` entries are half a measured commit apart, from 1 to 3 ms,
and deliveries follow suit.

## 8, 32 and 64 machines: the aim is missed

The aim was 70% of linear at a p99 of 25 ms, up to 100 machines. These are all the runs of `53dcdb5`, one each, and all passed.

| machines | transfers a second | for each machine | `commit_ms` p50 | p99 | `settle_ms` p99 |
| --- | --- | --- | --- | --- | --- |
| 8 | 20,000 | 2,500 | 5.5 | **23.9** | 45 |
| 8 | 24,000 | 3,000 | 5.6 | 25.8 | 46 |
| 32 | 48,000 | 1,500 | 6.0 | 32.4 | 64 |
| 32 | 96,000 | 3,000 | 7.9 | 43.5 | 93 |
| 64 | 48,000 | 750 | 5.4 | 26.7 | 51 |

**Only 8 machines met 25 ms.** So 32 reach less than 60% of linear, and 64 less than 30%. We did not find the rates at which they
do meet it, and could not get 100 machines. Four times the machines do carry four times the load, but at 44 ms instead of 26.

The clients were not the limit: they started 99% of operations within 0.5 ms, on mostly idle machines. What stands in the way is
that batches thin out. Among 64 shards, nearly every transfer is a delivery and an entry of its own, so a machine with 750 transfers a
second still sent 34,000 segments, 45 for each.

**The adaptive spacing is not shown to help at 25 ms.** Eight machines took 20,000 a second at 24 ms both before it and after,
on different machines. It seems to engage too late: the median commit stays short while the tail grows. A fixed 3 ms did
better in the first look, with passes 1 ms apart as well. We did not run the versions side by side.

## What grew with the square

We found these by reading the code, and did not first show each of them to hurt.

| | was | is |
| --- | --- | --- |
| a node's status | listed every node, so a survey moved n² addresses | counts them (`22f47e5`) |
| a drill's watching | ten statuses a second of each node | 500 a second in all (`22f47e5`) |
| news | log n packets for every change anywhere | at most 1,000 packets a second from a node (`cc08075`) |
| an idle node | hashed every node and route ten times a second | only after news (`cc08075`) |
| links | 512, so with more leaders each delivery would connect anew | an eighth of `ulimit -n`, up to 4,096 (`1fc9018`) |
| deliveries | one burst with a packet for every shard | 16 at a time, longest waiting first (`4ae62dc`) |
| an audit | a tree for every pair of shards | 24 bytes for every pair (`c626254`): smaller, but still a square |

## A thousand nodes

We ran 1,008 nodes, 14 on each of 72 machines. All were started within three seconds, and **each knew every other 3 s after the first**.

What an idle node costs, in a cluster with one shard:

| nodes | CPU, % of a core | bytes sent a second | memory of its own, MB | sockets | threads |
| --- | --- | --- | --- | --- | --- |
| 10 | 0.67 | 1,400 | 16 | 25 | 12 |
| 100 | 0.36 | 1,900 | 17 | 78 | 12 |
| 300 | 0.35 | 2,300 | 20 | 93 | 12 |
| 1,008 | 0.64 | 1,900 | 30 | 179 | 10 |

The first three are `pennyrail up --nodes N` on one busy machine, 35 s after the start. The last is from the 72 machines, 3 s after,
while the links made for joining were still open. CPU and traffic are flat. Memory grows by about 13 KB for each other node.

**`thousand-nodes.toml` at `--scale 0.7` collapsed, and did not recover.** It began with 256 shards and 3,600 transfers a second, and
the p99 was 1.9 s within five seconds. The machines that we looked at had no idle time; the tunnels took about twice what the
nodes did, and the host a third of the whole. Shards then split without end, to 917. The median split gave its load as 104 a second,
though no more than about 20 were offered to a shard. So it seems that retries count as heat, each split adds packets, and that causes more retries.
A minute after the load had fallen to a fifteenth, the p99 was 105 s and no audit was answered. We stopped the run before the judge
had finished, so **its answers are unchecked**. A shard now [counts each request once](placement.md#what-small-machines-taught-it), but this run has not been repeated.

**A much lighter run passed**, on 1,008 fresh nodes. It does not clear the first.

```sh
sed -E 's/^shards = .*/shards = 16/; s/^duration.*/duration = 40/; s/^split_above.*/split_above = 100/;
  s/^merge_below.*/merge_below = 60/; s/^merge_after.*/merge_after = 3/; s/^(splits|merges) = .*/\1 = 10/;
  s/^count = 64/count = 16/; s/1_000_000/200_000/; s/\[\[0, 200\]\]/[[0, 50]]/;
  s/^rate.*18_000.*/rate = [[0, 500], [12, 2_500], [18, 2_500], [22, 200]]/' scenarios/thousand-nodes.toml > light.toml
```

It made 23 splits and 31 merges, with 35 shards at most, and all 21 audits were answered. The p99 was 66 ms to commit, 86 ms during a
handoff and 86 ms to settle. Afterwards, with 8 shards, `/v1/shards` took 4 ms, `/v1/audit` 16 ms, `/v1/nodes` 0.1 s and `/v1/status` 0.2 s.
So a thousand *nodes* work. Hundreds of busy *shards* have not been shown to.

## On paper: what breaks first at 1,000 machines

Take a shard for each machine, and 3,000 transfers a second on each. None of this is measured.
The runs above suggest that the first to hurt is the thinning of batches, which the cure for the first item also mends.

1. **Settling.** A shard makes 670 to 2,000 deliveries a second, so a turn of 1,000 shards takes 0.5 to 1.5 s. Commits do not wait for
   it, but `settle_ms` passes 100 ms at 64 to 200 busy shards. The cure is to send receipts through one shard in between,
   which makes 63 destinations of 1,000 at the price of a second commit.
2. **One hot account.** No split divides it. A reserve that pays 5% of all transfers would need 150,000 a second on one shard, fifty
   times a machine's share, so top-ups need many paying accounts. The largest merchant gets about 7% of the fares. Those come in
   batches, but its shard must still apply and archive 200,000 credits a second.
3. **Payees.** A leader asks another node about a payee that it has not cached. With 1,000 caches, each sees a thousandth of the
   traffic, and most payees outside the busiest are misses. That is a round trip before the commit.
4. **Connections.** A leader has two to each other leader, which needs `ulimit -n` of 8,192. A client that pays for everybody has one
   to every leader, so each node sees every client.
5. **The audit** brings a million cursors, 24 MB, to one node. At the limit of 16,384 shards that would be 6 GB.
6. **Routes.** Every node hears of every change, and a full list is about 200 KB. Clients should learn from redirects, and not poll.
7. **The archive** gets a file from each shard every 10 s: 100 writes a second, which is no trouble.

Next we would make links two-way. Each carries packets one way now, so no TCP acknowledgement can ride on an answer.
