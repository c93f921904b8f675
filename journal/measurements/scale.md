# More machines, and a thousand nodes

**The problem.** The ledger is designed for 1,000 machines, and had run on 12. Does a machine carry as much in a large
cluster as in a small one? And does anything grow with the square of the cluster?

The machines below are virtual, with 2 cores each. Their network runs through tunnels that use those same cores, and
their processors differ by up to a factor of two. So the rates say more about packets than about the ledger, and only
their ratios carry over. Clients and the archive (`s3s-fs` 0.14.1) had machines of their own. Every run had fsync and the
archive on, no TLS and a fresh seed, and had every answer checked. [real-machines.md](../verification/real-machines.md) shows how to start the nodes.

```sh
sed -E "s/^shards = .*/shards = $MACHINES/; s/^duration = .*/duration = 25/" scenarios/scale-out.toml > load.toml
RUN="load.toml --scale $TENS_OF_THOUSANDS --seed $SEED --nodes $NODES"     # or scenarios/thousand-nodes.toml
pennyrail drill prepare $RUN
pennyrail drill play $RUN --start $START --part $I/$N --history $I.history  # on each machine of clients
pennyrail drill judge *.history --clock-error 100ms
```

## 8 to 104 machines: the aim is missed

The aim was 70% of linear at a p99 of 25 ms, up to 100 machines. These are all the runs since the [packets were cut](packets.md), one each, on builds from `ec14620`'s
change to `159de30`. All passed. All but those on 104 had another of our clusters at work beside them, which lengthens the tail. Half of them had
[a rule about slow leaders](packets.md#what-lost-taking-the-lead-from-a-slow-machine) that has since gone.

| machines, shards | transfers a second | for each machine | `commit_ms` p50 | p99 | `settle_ms` p99 |
| --- | --- | --- | --- | --- | --- |
| 8, 8 | 16,000 | 2,000 | 7.7 | **21** | 50 |
| | 24,000 | 3,000 | 7.4, 7.6, 8.6 | **21**, 26, 31 | 48, 55, 62 |
| | 30,000, 32,000, 36,000 | to 4,500 | 9.3, 11.7, 9.7 | 34, 41, 29 | 73, 90, 62 |
| 32, 32 | 16,000 | 500 | 6.6 | **23** | 53 |
| | 32,000 | 1,000 | 7.1 to 8.5 | 31, 32, 33, 53 | 71 to 114 |
| 104, 128 | 26,000 | 250 | 6.2 | **19** | 44 |
| | 200,000 | 1,900 | 15.8 | 59 | 197 |

**At 25 ms, 8 machines carry about 24,000 a second, and we showed no more on 32 or 104**: 17% and 8% of linear. We did not look for the limit between the
two rates on 104. Throughput itself does grow: 104 machines carried 200,000, at 59 ms, and we offered them no more.

A later run, of `4726587` on 8 other machines with the scenario as written at `--scale 2.4`, passed at 24,000 a second: `commit_ms` 6.4 and 23, and a p99 of 40 to settle.

Two things stand in the way. The p99 is that of [the slowest machine](packets.md#the-tail-is-the-slowest-machine), and a larger cluster has a slower one. And batches thin out:
among 128 shards nearly every transfer is a delivery and an entry of its own, so a machine with 250 transfers a second sent 3,100 packets, and was 45% busy.

Earlier, on `53dcdb5` and other machines, 8 took 20,000 at 24 ms; 32 took 48,000 at 32 ms and 96,000 at 44; and 64 took 48,000 at 27. Those are no worse than
today's, and the one comparison on the same 32 machines showed no gain either.

## What grew with the square

We found these by reading the code, and did not first show each of them to hurt.

| | was | is |
| --- | --- | --- |
| a node's status | listed every node, so a survey moved n² addresses | counts them (`22f47e5`) |
| a drill's watching | ten statuses a second of each node | 500 a second in all (`22f47e5`) |
| news | log n packets for every change anywhere | at most 1,000 packets a second from a node (`cc08075`), which was [not enough](#why-it-stalled) |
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
while the links made for joining were still open. CPU and traffic are flat. Memory grows by about 13 KB for each other node. Those were with huge pages, which a small node no longer has.

**`thousand-nodes.toml` at `--scale 0.7` failed twice, and [now passes](#the-same-run-mended).** It begins with 256 shards, and rises to 12,700 transfers a second.

The first run collapsed, and was not judged. Retries counted as load, so shards split without end, to 917, and a minute after the load had fallen the p99 was 105 s.
With that [mended](../decisions/placement.md#what-small-machines-taught-it), and [the retries](../decisions/retries.md) too, we ran it again on 72 machines, with `37ef30c`'s change.

| | |
| --- | --- |
| shards | 361 splits and 448 merges; 529 at most, and 169 at the end |
| answers | all 600,848 transfers were answered, and none wrongly |
| `commit_ms` p50, p99 | 140, 1,340. The p99 was about 150 by the end |
| audits | 9 answered, 42 not |
| **broken** | "no range with a majority stalls for 2 seconds", 26 times, and the ten that were listed were around the peak. The longest of those was 9.4 s |

So it recovered, but did not keep its time promises. At the peak the machines had no idle time, with fourteen nodes on two cores, and single passes took up to 2 s. Leads also
went from node to node by that same rule.

**A much lighter run passed**, on 1,008 fresh nodes. It did not clear the first.

```sh
sed -E 's/^shards = .*/shards = 16/; s/^duration.*/duration = 40/; s/^split_above.*/split_above = 100/;
  s/^merge_below.*/merge_below = 60/; s/^merge_after.*/merge_after = 3/; s/^(splits|merges) = .*/\1 = 10/;
  s/^count = 64/count = 16/; s/1_000_000/200_000/; s/\[\[0, 200\]\]/[[0, 50]]/;
  s/^rate.*18_000.*/rate = [[0, 500], [12, 2_500], [18, 2_500], [22, 200]]/' scenarios/thousand-nodes.toml > light.toml
```

It made 23 splits and 31 merges, with 35 shards at most, and all 21 audits were answered. The p99 was 66 ms to commit, 86 ms during a
handoff and 86 ms to settle. Afterwards, with 8 shards, `/v1/shards` took 4 ms, `/v1/audit` 16 ms, `/v1/nodes` 0.1 s and `/v1/status` 0.2 s.

### Why it stalled

We ran a quarter of it on one machine: 250 nodes, 64 shards and 3,150 transfers a second, with the same thresholds, on 6 cores. A line added for the purpose counted
packets between nodes by their first message. Every run is here. In the first two the clients were starved too, by 13 s and more, so from the third on they had priority.

| build | ranges stalled | `commit_ms` p99 | nodes' memory, GiB | |
| --- | --- | --- | --- | --- |
| `fa03599` | at least 10 | 29,600 | 18.9 | |
| with gathered news and shared entries | 13 | 12,900 | 20.8 | |
| `fa03599`, clients first | 73 | 4,510 | 23.6 | |
| the second, and no huge pages | 0 | 84 | 8.5 | |
| `7b451e1`, on 4 cores | 0 | 21 | 6.2 | failed: [no shard split](../verification/bugs.md#a-lightly-loaded-shard-never-split-once-one-account-had-been-hot), nor in two short runs made to find out why |
| with `59ef96d`'s change, on 4 cores | 0 | 62 | 7.4 | |

The third and the fourth differ in three things, and we did not take them apart.

- **News was over half of all packets**, and up to 80,000 a second. Each change of a route cost n log n of them, and every split, election and step of a move is one. The limit
  that we had trusted allowed a million a second among 1,000 nodes. Now the whole cluster pushes 20,000 at most, so a node of a thousand gathers news for half a second.
  Below 20 nodes nothing changes. The only ones who could not wait are the followers of a shard that was merged away, who would elect a leader. Theirs now tells them.
- **Deliveries were sent three times over**: 9,300 a second at worst. Any change of the layout began every lane afresh, with its delivery still on the way. The slower the answers, the more that repeated.
- **A transfer cost three entries**, for its debit, its credit and its acknowledgement, as nothing shares an entry at 25 a second. An acknowledgement now waits up to 200 ms for one that goes anyway.
  Among more than 32 shards a thin delivery waits too, for up to 40 ms. That is the price in `settle_ms`.
- **A leader of 2,500 accounts held 70 to 120 MB**, and holds about 20 without huge pages. Clearing fresh memory was 11% of all CPU, and in the second run eight of the ten listed stalls began within one second.
  A process now gets huge pages only from 64 MB.

We did not build receipts through a shard in between. It saves nothing here: a shard with 25 transfers a second has no batches for 23 destinations either.

Our first guess was that elections or sealed handoffs made the long stalls, and needed slower timers. No timer changed. With time to spare the stalls went, and we never traced a single one to its end.

A short rush on 12 nodes (50 s at `--scale 0.12`, 6 cores, in turn) is no different beyond its noise. The p99 to commit was 31 and 10 ms before, and 12 and 12 after. To settle it was 66 and 21, and is 22 and 23.

### The same run, mended

`1fd5264`, on 72 machines again, with the scenario's own seed. The seed of the run that stalled was not written down. Clients had six machines.
That build has other changes too. Above all it gathers no replicas near the threshold for a split (`fd6c1bf`), which had been the source of much news.

| | stalled | mended |
| --- | --- | --- |
| verdict | 26 stalls, up to 9.4 s | **passed**. The longest wait of any kind was 0.55 s |
| splits, merges, most shards | 361, 448, 529 | 352, 379, 535 |
| `commit_ms` p50, p99 | 140, 1,340 | 4.6, 29 |
| `handoff_ms`, `settle_ms` p99 | | 64, 76 |
| audits answered | 9 of 51 | all 51 |
| idle at the peak | none | 48%, and 19% on the busiest machine |

That is one run, and the old build was not run again on these machines. The host took almost nothing from them, against a third of their time in the run that collapsed.
So the comparison that counts is the one above, on one machine.

**It is still dear.** At the peak a machine sent 3,200 packets a second, which is 18 for each transfer, and a transfer cost 6 ms of CPU. Of that the nodes took 2.4, and the tunnels most of the rest.
Nine passes took longer than an election timeout, and the longest 0.74 s. We have not run the 32 and 104 machines again.

**`4ada74d` passed it too**, in one run on 72 other machines: 347 splits and 380 merges, 530 shards at most, and all 51 audits answered. `commit_ms` was 5.6 and 32, the p99 while moving 57 and to settle 87,
and the longest wait again 0.55 s. It missed 124 taps a million, against 17, and 25 passes took longer than an election timeout, the longest 1.3 s. No node logged an error.

## On paper: what breaks first at 1,000 machines

Take a shard for each machine, and 3,000 transfers a second on each. None of this is measured.
The runs above suggest that the first to hurt is the thinning of batches, which the cure for the first item also mends.

1. **Settling.** A shard makes 640 to 2,000 deliveries a second, so a turn of 1,000 shards takes 0.5 to 1.6 s. Commits do not wait for
   it, but `settle_ms` passes 100 ms at 64 to 200 busy shards. The cure is to send receipts through one shard in between,
   which makes 63 destinations of 1,000 at the price of a second commit.
2. **One hot account.** No split divides it. A reserve that pays 5% of all transfers would need 150,000 a second on one shard, fifty
   times a machine's share, so top-ups need many paying accounts. The largest merchant gets about 7% of the fares. Those come in
   batches, but its shard must still apply and archive 200,000 credits a second.
3. **Payees.** A leader asks another node about a payee that it has not cached. Popular ones are passed on unasked, but a leader that pays
   strangers, as the reserve's does, asks nearly every shard in each round.
4. **Connections.** A leader has one to each other leader, which needs `ulimit -n` of 8,192. A client that pays for everybody has one
   to every leader, so each node sees every client.
5. **The audit** brings a million cursors, 24 MB, to one node. At the limit of 16,384 shards that would be 6 GB.
6. **Routes.** Every node hears of every change, and a full list is about 200 KB. Clients should learn from redirects, and not poll.
7. **The archive** gets a file from each shard every 10 s: 100 writes a second, which is no trouble.
