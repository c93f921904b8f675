# Sizing the fleet by its total load

**Both designs lost on real machines, and the policy is as it was.** `122a9f08` has them, with switches.

**The problem.** Shards of one depth all grow hot together, and each half wants a machine of its own, so the fleet doubles. And without `--capacity` no shard splits under 4,000 operations a second, unless its node is saturated.

## The designs

- **Finer shards.** The fleet is the whole load over a node's limit, and a fifth more. A hot node gives half of a shard to any node with room, down to a fifth of its own load. Merges stop at 0.3 of a capacity, and replicas gather up to 0.6.
- **A measured capacity.** A machine of one or two cores divides its load by how busy the whole machine is. A light load can only raise that figure, and it is 1,200 a core at least.

## In the simulator both won

With a stated capacity and a level load that 12 machines could carry, the old policy kept 24 to 28 on, and went on splitting and merging (45 and 30 times in 260 s). Finer shards settled on 18, with 24 splits and no merge.
In a day whose midday needed 8 and whose peak 30, the old policy had 17 and 64 on, and finer shards 13 and about 57. Those runs were stopped at the peak. With a measured capacity, six simulated machines carried 5,500 a second at a p99 of 10 ms.

## On separate machines both lost

**The question.** With no settings, does a machine of one core measure its own capacity well enough to keep its p99, and on how many machines? The simulator cannot say: it has no kernel, and its costs are our guesses.

[`small-day.toml`](../../scenarios/small-day.toml) ran on two ledgers at once, each of 48 virtual machines with one core, in three zones, with TLS. They shared one MinIO of 8 cores. Traffic went through tunnels that use the machines' own cores, and hosts took up to 47% of a core.
The peak is 23,300 operations a second, and midday 6,200. At the guide's 1,100 for each, the least is 21 machines and 6. Each row is one run, before scribes. No machine was switched off, so the counts are of those in use.

| policy | capacity | verdict | at the peak: machines, shards | at midday | commit p50, p99 | moving p99 | splits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **as it is** | none | passed | **21**, 9 | **8**, 4 | 20, **115** | 161 | 5 |
| finer shards | measured | **failed** | 45, 52 | 18, 33 | 22, 163 | 233 | 89 |
| as it is | 2,500 | passed | 38, 27 | 15, 10 | 24, 247 | 515 | 28 |
| finer shards | 2,500 | **failed** | 47, 65 | 24, 21 | 40, 676 | 1,125 | 103 |

The two failures were waits of over 2 s. No answer was wrong. **The store's disk was found full afterwards,** since a time that we do not know, so the last two rows may show that too. The first two rows ran together, and the last two. The first is `eb752d7c`, and the third the new build with its switch off.

## What it shows

- **With no settings, this day takes 1.12 times the least,** if its night takes 6. But the p99 is over 100 ms, and was 61 even at night.
- **A busy machine says nothing about its load.** A leader of 500 operations a second had its machine 60 to 90% busy, and so had one of 2,500. The ledger's own share was about 28% and 24%. So the estimate never left its floor.
- **More shards made these machines slower.** Their leaders often logged that they waited for the archive, as they do for a late follower. Slow callers count as heat whatever the capacity, so that brought more splits. We did not separate this from the cost of more peers.
- **Stating a capacity made it worse,** against the guide's advice, though in another run and beside a busier store.

**Wrong guess.** We took a split to add capacity, and a busy machine to be a full one. A policy for such machines should split only where that is shown to shorten the wait. That is not built, and nothing ran with two cores.
