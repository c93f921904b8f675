# Where replicas live

**The problem.** Replicas moved only when a repair replaced a lost one. So a node could be emptied only by killing it, and
merging saved nothing: each split went to the emptiest nodes, and the four shards left at night could hold twelve machines.
[docs/guides/scale.md](../../docs/guides/scale.md) says how it behaves now.

## A move is a repair

A move adds a learner, lets it catch up, and swaps it in by joint consensus, exactly as a repair does. So it adds no rule
to what safety rests on. Two things differ. The swap waits until every voter answers, since the joint quorum would
otherwise need the very replica that is leaving. And only the leader knows why the learner is there: a new leader removes it.
Keeping the intent in the roster would save little, as the new leader must start the snapshot again anyway.

A leader can move itself. It commits the swap and hands over, and its successor finishes. Handing over first would have
lost the measurements that the decision rests on, and the balancing of leaders would have handed the lead straight back.

A drain is a mark on the node's *card*, which is gossiped and logged by all. A flag on the node alone would be simpler, but
a wiped node would forget it, and a dead one could be neither drained nor named.

## Gathering with no master

Every node has every route, so each leader can count every node's replicas. Nodes are ranked by that count and then by
address, and a replica moves only upwards. That ends, and needs no agreement. We considered two other designs, and built neither:

- **A fixed order of nodes,** filled from the front. The same machines would be idle every night, but at worst every replica
  must move, even those that are together already.
- **A node decides to retire,** and the leaders then drain it. It moves nothing in vain, but nodes that decide together
  count on the same room.

It is first fit, and not the best packing. With room for three replicas on a node, four shards came to rest on five nodes
in the simulator, where four would do.

## What a node can carry

The first policy went by the share of time that a node's threads work. On [small machines](../measurements/small-machines.md) that says too
little, and the machine's own CPU says less. This is one leader on 2 cores, with its followers elsewhere, in single seconds
of one run:

| operations a second | 700 | 2,800 | 8,700 | 12,400 | 20,200 | 26,200 |
| --- | --- | --- | --- | --- | --- | --- |
| threads at work | 27% | 25% | 31% | 30% | 45% | 35% |
| the machine's CPU | 56% | 68% | 71% | 76% | 87% | 81% |
| p99 as clients saw it, ms | 7 | 15 | 29 | 29 | 41 | 39 |

Batching absorbs the load, so both figures stay level while the waits grow fivefold. We had meant to use the machine's CPU,
and dropped that on seeing this. **Heat** is the threads' share, counted up to twice over when payments are slow. Waits
alone would not do: a slow disk or a long link would split shards for ever.

Costs do not add, either. Three nodes with four shards each were 35% busy at night, and a node with one was 10 to 30%. So
two heats are combined as the root of the sum of their squares. Work that does add comes to 1.42 times that at most, and each
limit for merging or gathering, times 1.42, is under the limit that would undo it. Slow payments could still carry a
node across that gap; it would then go back and forth no more often than `merge_after`.

## What small machines taught it

The first policy failed at the rush on [small machines](../measurements/small-machines.md), and on [a thousand nodes](../measurements/scale.md). Each row has a
script in `crates/sim/scripts` that fails when its cure is taken out.

| what went wrong | cure | script |
| --- | --- | --- |
| Retries counted as load, so a slow cluster split without end. | A transfer counts when it is first applied. A read counts unless its caller and id were lately seen, or it was relayed. | `retries-are-no-load` |
| Hot shards "never stayed hot for 3 s". | [A bug](../verification/bugs.md#a-level-load-never-split-its-shard). Besides, "lately" is now three samples of five, and not two of two. | `level-heat` |
| Waits that came from elsewhere counted as heat. | They count only if the node was not cool under the same load before. | `slow-for-another-reason` |
| A half could go to a node that was no better off. | That node must lead less, with the half, than this one does now. | `no-better-node` |
| Heat stays level up to the limit, so some shards reached twice their neighbours' load. | Such a shard splits at a heat of 0.45, if its load is rising. | `outlier` |
| Replicas gathered under a rise of 1% a second. | Nothing merges or gathers while the load is 4% over what it was `merge_after` ago, or 15 s if that is longer. | `slow-rise` |
| Dusk outran the copies. | See below. | `steep-dusk` |

We had blamed the second row on heat, and meant to add the time that our threads wait for a core. We left that out: it is
highest where many nodes share a machine, which is where a split helps least. An outlier must be *rising* because the first
of several pairs to merge is an outlier too, and would split again.

One gap remains. Slowness that lasts beyond `merge_after`, or that comes with a rising load, is still taken for heat. Those splits stop
at 4,000 a second each, or when no node leads less.

## Dusk

In `small-machines.toml` the load is about 5,300 + 3,000 *t* operations a second. A leader on 2 cores tips over at about 15,000, and
the three nodes of the night carried 35,000 together. So:

| shards | needed by | each split moves | rate of a copy that would do |
| --- | --- | --- | --- |
| 8 | 10 s, or 18 at the very latest | 5 million accounts | 1 million a second, or 400,000 |
| 16 | 38 s | 2.5 million | 200,000 |
| 32 | only for room to spare | 1.25 million | any |

That allows 5 s to see the rise before each round. **Only the first round is hard**, and it was lost in two ways.

- *The splits queued.* Only a node's hottest shard could split, it waited 2 s for each copy on its nodes, and 6 s more if another
  node led half again as much. With four shards on three nodes, one does.
- *A copy is limited by its round trips, and not by CPU.* Eight parcels are under way, and they shrink to 640 records whenever a trip
  is longer than usual, which on these machines it often is. At 20 ms a trip that is 256,000 a second, or 20 s; whole parcels would
  take 5 s. We had measured 6 to 25.

So a load that will grow by 30% in 15 s is a **race**. Every shard that is heading for heat splits at once, and its parcels are
5,120 records whatever the trip. With trips of 30 to 60 ms that is 4 to 8 s. Each of the night's nodes then packs 20 million
records, 2 CPU-seconds on a fast machine, so payments will wait longer for those seconds. A shard with a `split_above` never
raced, since its operator had chosen the slack. [That was a mistake](slow-seconds.md#the-first-splits-lost-a-race-that-they-were-not-in).

On one crowded machine, a shortened `surge.toml` at `--scale 0.3` began its split 3.5 s into the ramp, at a heat of 0.2, in both of two runs. The copy
took 2.5 s, at about 700,000 records a second, and the moving payers' p99 was 26 and 50 ms. Recent history counts too, three times an account each, so a
shard that has just been loaded takes several times longer than one that has had a night.

**On 64 machines of 2 cores the rush was then carried**, in one run that also had the cure for [retries](retries.md) and fewer packets, so the credit is shared
([small-machines.md](../measurements/small-machines.md)). Three shards raced 3 to 4 s into the ramp. The fourth, on a faster machine, began 3 s later. There were 8 shards 15 s into the
ramp, which is later than we had reckoned, and 32 after 40 s. But there were 65 at the peak, where 32 might have done: on those machines payments are slow at
any load over 4,000 a second, so shards split until every machine leads one. We do not know which number gives the shorter waits.
That run began on twelve nodes. [From three, the race was lost](../measurements/small-machines.md#what-did-not-dusk-from-three-nodes), so the night now keeps six, and [a race runs faster](../measurements/small-machines.md#what-mended-it).

We built neither of these:

- *More shards at night.* They would have to be spread by moves, which copy a shard once for each replica. A split packs half of it once,
  and fills three new nodes.
- *Spreading leaders first.* The night's replicas are on three nodes, and those lead already.

## Relief

A strained node used to give a replica only to one under a heat of 0.4. In `nodes/strain` that could leave a node with four
replicas and no idle time beside one with a single replica, at 0.41. Now any node will do that holds under half as many and would stay
cooler. The script ended with two replicas on every node in 8 of 10 seeds, against 1 of 6 before. The other two had one node with three.

At the peak of one `evening-rush`, gathering and relief took turns on one node: it was emptied, given a strained node's replica, and emptied again. With other reliefs, that made 6 copies
in the busiest 50 s. So where an operator has set `split_above`, a shard is now gathered only below a third of it. We first tried
`merge_below` for that, but a `merge_below` of 0 is how merges are turned off, and six scripts showed that it then turned gathering off too.

## Herds

A handoff waits while any of its six nodes is in another copy, and puts up with one more copy for each 5 seconds that it has
waited, or 2 if its node is hot. A strict limit of one would make a gathered cluster split its shards one after another
just when the rush comes.

Two races let herds through at first, and scripts found both:

- A learner was created up to 200 ms after it was chosen, and meanwhile its node told other leaders that it had room.
  `nodes/memory` ended with a node over its limit. It is now invited at once, and routes are checked for learners.
- Siblings start measuring when their split ends, so both found their nodes free at the same moment (`nodes/herd`). Each
  meter now starts at a random phase. Two leaders can still choose one node within a survey's round trip; that costs only time.

On 256 machines it cost more than time: nine splits chose the last empty copyset within 70 ms, and two of their ranges stalled for 2 and 3 s. Each leader now chooses among
its own random 16 copysets (`57b3a07`). The next run had no stall, but it is one run, and nothing stops a herd outright.

## Splits that did not stop

`long-night.toml` on 32 machines of 2 cores, with CPU taken from the night's six, ended its dusk with about 490 shards. Ranges stalled ten times, and a payment waited 48 s. A saturated
shard could split onto any node that led a third less than *its own node* did. When every node is saturated and leads a dozen shards, chance always offers one.

The simulator showed the same on 9 slow nodes: 111 shards, while the throughput fell from 24,000 a second to 12,000.

| the other node must | shards in that test | |
| --- | --- | --- |
| lead a third less than this node | 111 | |
| lead a third less than this shard (`953938a`) | 24, and rising | The nodes that lead least are the slowest ones. |
| do that, and have a heat under 0.8 (`0f5ffec`) | 14 | It broke `nodes/swamped-in-a-full-cluster`, where a shard of four times the usual size must split onto a hot node. |
| lead less than half of this shard (`d79a845`) | 15 | With the half it then leads less than the shard did, so each split lowers the larger load. |

We chose the last. [The run on 32 machines](../measurements/many-small-machines.md#the-long-night-on-32-machines) was repeated on `0f5ffec` only.

### A bound that needs no measurement

That rule slowed the runaway and did not end it. Over 12 seeds the test ended with 14 to 32 shards, and four seeds were over its limit of 18.
So we printed the receiver's answer at each split. Of the 40 splits of a sixteenth of the keys or less, 38 went to a node with a heat of 1.
Typically it was one of the slowest, held four to eight replicas, and said that it led nothing. A node that is saturated by following gets few
payments done, and leads move off it, so it goes on looking like the best place for another shard.

In an overload every figure of load is what a node got done, and not what was asked of it. A shard's share of the keys has no such error. So a hot node
is now accepted only for a shard that has more than one node's share of the keys, or that alone takes 1.5 times what the median leader does, as under a hot prefix.
An even overload therefore ends with fewer than two shards a node. Nothing changes while there are fewer shards than nodes, nor where a node is cool.

| a shard within one node's share may split onto | shards at the end | seeds over 18 |
| --- | --- | --- |
| any node that leads less than half of it, as before | 14 to 32 | 4 of 12 |
| a cool node that leads less than this node would | 12 to 18 | 0 of 30 |
| **a cool node that leads less than half of it** | 12 to 17 | 0 of 36 |

The second was the rule for a steep rise, and here it was looser than the old one: a node with seven replicas looked cool for a moment, and took two shards.
Throughput did not suffer. In the four seeds that had failed it stayed within 3% of what it was, over the last ten seconds.
To try other seeds, change the two in `Crowd::with_depth`.

## Fewer, fuller nodes

**The problem.** Under its own thresholds the ledger split the rush almost as far as `split_above = 20_000` did. We printed each sample. A leader was 19% busy at 900 operations a second and 27% at 6,100,
so two thirds of its time went on entries, whatever they held. The forecast multiplied all of it by the load's growth, 0.27 × 2.8, and split. The copy then took the node to 0.47, and its latency doubled that, so the halves split again.

| change | why |
| --- | --- |
| A leader keeps its node's utilization for each doubling of the load, and forecasts by the slope. | It follows the hardware and the build. A fixed square root was considered, and would have been late in `steep-dusk`, where three quarters of the work does grow. |
| During a copy, that curve stands in for the measurement, and latency does not count. | The copy is not load. |
| A shard also splits if 1.6 times the forecast would keep its node 90% busy. | That is the slack for a lost zone. |
| A merge is given up when the load rises steeply. | One that began at the foot of the ramp ended at 5,500 a second, and was undone at once. |

Machines of one or two cores keep the old forecast, since [their threads look level up to the limit](#what-a-node-can-carry).

Each row is one pair of runs of `own-rush` and `short-rush` at `--scale 0.22`, with 1.8 million accounts, twelve nodes on five cores and the load on three. Other work on speed landed between the rows.

| policy | day | shards, own and stated | nodes' CPU, s | ratio | commit p99, ms |
| --- | --- | --- | --- | --- | --- |
| before | 60 s, with a ramp of 16 | 8 and 16 | 195 and 229 | 0.85 | 11 and 18 |
| after | 90 s, with the true ramp of 40 | 2 and 17 | 168 and 316 | 0.53 | 10 and 24 |
| the final form | the same | 2 and 17 | 152 and 297 | 0.51 | **12.1 and 10.5** |

The days differ, so the rows do not give the policy's gain by itself, and the four changes were not measured apart. **The full size was not played.** A stated threshold shrinks with the scale and a node's capacity does not, so this ratio flatters.

We did not build splits onto the giver's own copyset. They would keep fewer machines on, but relieve the hot node only of leading, and most of the fixed cost is for each group.

## When a split cannot help

Under a backlog the festival went from 17 shards to 38 on 12 nodes. The bound on a shard's share applied only to saturated nodes, and a throughput that wavers also looks like a steep rise. The bound now applies to every split for heat:
a shard within one node's share goes only to a node that leads nothing.

An idle node on a full machine looked cool. It now offers no room if its cores are 85% busy. Our first form went by that figure alone, and read 95% beside jobs of idle priority, so the node must also have waited for a core.
This applies from four shards on, so that one busy machine still shows a split.

We offered `small-festival` at twice its load, with no thresholds, to nine nodes on five cores. It ended with 16 shards, and did 204,000 to 323,000 transfers a second with no downward trend: 243,000 on three shards, and 313,000 on thirteen.
That is one run, in which the generator was 14 s late, and the old policy was not played beside it. Its last round, from 8 shards to 16, could not lower the most that a node leads. So a hot node is now accepted only for a shard with half again one node's share.

## Three scripts at their first speeds

`level-heat`, `outlier` and `swamped-in-a-full-cluster` [had been given slower machines](../verification/test-changes.md#three-scripts-that-need-a-hot-node) until they passed. They have their first speeds again.

| script | what the policy had missed |
| --- | --- |
| `level-heat` | A node that is 61% busy has no room for a lost zone's leads. |
| `outlier` | A shard with twice the others' load, at 39%, is judged by whether twice its load would be hot. |
| `swamped-in-a-full-cluster` | Its node was 100% busy with 4,000 requests open, and did not count as saturated: it paced its callers, and so answered promptly what it had taken up. Their wait now counts, by Little's law. The weight of an idle lead also ruled out nodes that led a third as much. |

The first two rules were chosen with these scripts in view. The third was a fault of the policy.
Our first form passed the scripts' own seed, and failed `swamped-in-a-full-cluster` under six seeds of eight and `steep-dusk` under three. Counting the growth of the queue as demand did not mend the first. A test now plays all four under eight.

## Day and night, as tuned in `7e23de0a`

The ledger goes by each node's **heat**: the share of time that it works, counted up to twice over if payments wait
there for more than 12 ms. It looks at that, and at memory. Each leader measures how much of its work grows with the load, and
forecasts only that part, so a faster node keeps fewer, fuller shards.

| when | it does |
| --- | --- |
| a node's heat stays over 0.65 for 3 s, or will pass it in 15 s if the load keeps growing, or 1.6 times that load would keep it 90% busy | splits that node's busiest shards, onto sets of three nodes that have room. Where the node leads much less than most, it waits 7 s |
| the same, and the load will grow by 30% in those 15 s | splits all such shards at once, and hurries their copies. Payments may wait longer meanwhile |
| a node is **saturated**: it works over 90% of the time, most payments wait, and a shard has 128 requests open | splits its busiest shards in the same way |
| a shard has half again the load that most nodes lead, that load is rising, and its node is over 0.45, or would be hot at twice the load | splits it |
| a shard holds over 16 million accounts, or over one for each 512 bytes of its node's `--memory` | splits it, whatever its load |
| a node stays over 0.8, or holds more accounts than its memory should | moves one replica at a time to a node with room; for heat, only one that follows, to a node with under half as many |
| two siblings together would have stayed under 0.39, or under 3,000 operations a second, for `merge_after`, and their load is not rising | merges them, unless they hold over three quarters of the accounts that would split a shard |
| the load has been low for a little longer than that | **consolidates**, or *gathers*: moves replicas from the emptiest nodes to the fullest, up to a heat of 0.39 (0.55 under 8,000 operations a second), three quarters of their memory, and 24 million accounts |
| a node holds more than 24 million accounts, and the load is level | moves one replica at a time to a cool node with room |

A shard's load is its transfers and reads, each counted once however often it is sent. Some things hold these rules back:

- **No split divides one account**, so a shard splits for load only if 30% of that lies outside its hottest bucket.
- **A split for heat must be able to help.** The shard must take 4,000 a second, or have 128 requests open on a saturated node, and some other node
  must be able to take the half and still lead less. So an even overload ends with fewer than two shards a node.

  | the shard has | the other node must |
  | --- | --- |
  | no more than one node's share of the keys and of the load | lead nothing, and be under 0.45 |
  | more than one node's share of the keys | be under 0.45, or merely unsaturated, if this one is saturated and the shard has half again that share |
  | half again the load that most nodes lead | be cooler than this one, unless this one is saturated |
- **A full machine takes no more.** From four shards on, no shard splits for heat onto a node whose cores are 85% busy, and which has to wait for them.
- **Slow is not always busy.** If a node was lately cool under the same load, slow payments are put down to the disk, the
  network or a crowded machine.
- **The top of a rush is left alone.** After a split, or a climb of a fifth, a shard with 2,000 operations a second or more
  neither merges nor gathers for four `merge_after`s, unless its load falls again. A `split_above` or a `merge_below` turns this off.

With a `split_above`, that rate takes the place of heat as the reason to split. It is ignored for 15 s after a power cut, while callers catch up. After a stall, what they send to make up for it is left out too. Under a rising load, a shard with millions of accounts begins up to 15 s before it would reach that rate, from two thirds of it. The copy hurries once a steep rise has passed the rate. Replicas then gather only while their shard
takes under a third of it, and there is no limit of 24 million accounts a node.

**The policy cannot follow every rise** from the night's load to the rush. It needs about 4 s to see a rise, and then as long as a copy takes. That is why it stops gathering at 24 million accounts a node,
so that 40 million keep six nodes. On machines of 2 cores those followed a rise of 3,000 more operations each second, and had doubled their shards
after 9 to 11 s. Machines that are much slower can still fall far behind. Before a rush that you can
foresee, set `merge_below` to 0, raise `min_nodes`, and split by hand.

## Released nodes

Advice to switch a node off may be stale, so the guard is in the node. It refuses a release if it holds a replica or any route names it, and otherwise takes no replica from then on. The first key's leader then counts the machines, and records the release or its refusal.
