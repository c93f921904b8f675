# The check from outside, after the changes for a thousand nodes

**No run gave a wrong answer about money**, in 3,672,327 attempts at a transfer and 854,640 reads, through 3,718 splits and merges, 240 faults and 179 blows in storms.
**Two of the fourteen runs failed**, both with seed 112094. On `80378c7`, the last commit checked, it [broke two time promises](#a-a-flood-that-meets-a-split-on-18-nodes), 7 and 12, and that is open.
On `6763568` it met [two mistakes of the check](#b-two-episodes-assumed-five-nodes).

Someone who has not read the ledger's code ran [`outside-check/`](../../outside-check) on release builds, with TLS and tokens. **Everything ran on one machine**, on 20 of its 32 cores, two runs at a time.
[The first round](independent-check.md) has the method. None of the 27 promises has changed since `c61c1d0`. The documents now say that a malformed batch gets its 400 except in a flood, which the judge already required.

## The runs

All seeds but 31 were drawn at random. `80378c7` is `6763568` with a fix for receipts that meet a cut link. In the runs of 18 nodes whose lists of shards were counted, all but seed 952070's,
15 to 18 nodes held replicas, so the overlay was in use.

| ledger | seed | nodes | what it tried | faults | attempts | handoffs | load average | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `6763568` | 30807 | 18 | crashes, cuts, a power cut, a backup | 13, and 68 in a storm | 194,355 | 212 | 12 to 16 | nothing |
| `6763568` | 879546 | 5 | backups | 5 | 71,732 | 79 | 11 to 14 | nothing |
| `6763568` | 943191 | 5 | an upgrade from `37f5d8b` | 15 | 88,330 | 118 | 12 to 16 | nothing |
| `6763568` | 31 | 5 | the ordinary faults, wrong clocks | 31, and 16 | 875,753 | 634 | 11 to 16 | nothing |
| `6763568` | 613470 | 5 | the ordinary faults | 23, and 13 | 428,692 | 518 | 10 to 31 | nothing |
| `6763568` | 112094 | 18 | cuts, harmed disks, a drain, a slow node, a flood | 13 | 289,920 | 276 | 11 to 31 | **B** |
| `6763568` | 171057 | 5 | upkeep, hung disks, overloads | 27 | 359,210 | 466 | 13 to 28 | nothing |
| `6763568` | 397711 | 18 | an upgrade from `37f5d8b` | 42 | 195,391 | 287 | 13 to 28 | nothing |
| `6763568` | 952070 | 18 | a cut between two leaders | 4 | 106,849 | 14 | 13 to 20 | nothing, but see C |
| `80378c7` | 952070 | 18 | the same | 4 | 107,619 | 14 | 15 to 18 | nothing |
| `80378c7` | 35445 | 5 | the ordinary faults, a backup | 24, and 16 | 449,010 | 511 | 9 to 20 | nothing |
| `80378c7` | 340655 | 18 | crashes, cuts, a power cut, a backup | 11, and 66 | 186,161 | 189 | 11 to 35 | nothing |
| `80378c7` | 112094 | 18 | as above, with B mended | 13 | 230,260 | 278 | 13 to 35 | **A** |
| `80378c7` | 974124 | 5 | an upgrade from `37f5d8b` | 15 | 89,045 | 122 | 11 to 18 | nothing |

Seed 31 [once broke promise 8](independent-check-wallet.md#the-open-findings) at a load average of 850. It passed here unchanged, on a machine that was not crowded, which does not explain that failure.

## Each promise

Numbered as in [guarantees.md](../../docs/concepts/guarantees.md). The counts are for all fourteen runs. A flood is judged only in sum.

| | how it was attacked and judged | verdict |
| --- | --- | --- |
| 1 durability | 37 kills and deaths, 14 power cuts of all, 5 reboots, and 17 disks wiped, damaged or put back. Every balance seen must be explained by real credits, and the last by exactly all | held |
| 2 no overdraft | contended accounts; 384,336 answers of `insufficient_funds` | held |
| 3 idempotency | racing duplicates, rival contents and hang-ups; 50,512 conflicts | held |
| 4 linearizable reads | 854,640 reads, through 21 pauses and 33 cuts | held |
| 5 conservation | 4,762 audits asked for, and the clients' own sum at the end | held |
| 6 single owner | no two debits share a sequence number, through 3,718 handoffs | held |
| 7 short handoff | probes of every prefix, with faults aimed at a giver's leader: 0.39 s at most. In a flood, the time sealed as the status gives it | **broken once**: 2.06 s, A |
| 8 fast failover | the same probes, and 6 hung disks. Once a fault is 2 s old every healthy node must answer in 2 s: 924,798 calls | held: 0.33 s at most |
| 9 isolation | a majority paused 5 times, and its syncs hung twice | held |
| 10 power cuts | those power cuts, and 5 storms | held: 0.94 s at most |
| 11 self-repair | 5 nodes dead for 16 s; the status in each calm; three copies of each shard at the end | held, but see B |
| 12 load shedding | 11.2 million transfers in 4 floods | service was back in 3.9 s at most, but **58 batches waited over 10 s**, A |
| 13 input validation | 15,447 bad requests and 2,386 bad batches | held |
| 14 complete history | 92,634 pages, 91,927 look-ups and 16,248 periods | held |
| 15 keys of any age | 608,211 checks of old retries, and 249,775 of late first attempts; 5 faults of clocks | held |
| 16 archive outages | the archive was taken away 5 times, and once more until its budget was spent | held |
| 17 node authentication | a node of another cluster asked to join, once | held, but barely tested |
| 18 authorization | 98,416 checks of scopes, and 69,084 of narrow tokens | held |
| 19 revocation | 3,674 requests to revoke, each token then tried on every node | held |
| 20 atomic fees | 267,595 checks of terms in answers, look-ups and entries | held |
| 21 one refund | rival, late and oversized refunds: 79,850 checks | held |
| 22 consistent backups | 7 backups under load, 6 of them with a kill or a power cut. Each was restored and read, and 28,000 old keys were sent again | held |
| 23 one live ledger | rehearsals and a replacement, in 4 runs | held |
| 24 no silent rollback | every folder put back behind the archive, in the same 4 runs | held |
| 25 holds | 115,729 attempts to open and 34,223 to release, racing captures and expiry | held |
| 26 freezing | 24,148 changes, with rivals and late duplicates | held |
| 27 upgrade in place | 3 upgrades under load, one of 18 nodes, each of which first went back half way | held |

## What failed

### A. A flood that meets a split, on 18 nodes

**This is not mended, and the run was not repeated.** In seed 112094 on `80378c7`, a shard that held a quarter of the keys was split as a flood of 12 s began.

- The copy took 14 s. The range was sealed about 2 s after the flood had ended, and stayed so for 2,063 ms by the ledger's own status. Promise 7 allows 2,000.
- 58 of the 2,014 batches, at ten nodes, were answered after more than 10 s, and the slowest after 11.25. The documents say that a node retries for 5 s, and the judge allows twice that. Every batch got its answer.
- During the flood the status reported dead nodes and shards without a majority, though no fault was being played.

Seed 340655 was in its storm on the same 20 cores. The load average was 20 to 35, and the nodes logged waits for a core, while the probes ran at most 0.11 s late.
Benchmarks ran on the other 12 cores, and found first touches of memory slowest at about that time. Of 15 warnings of slowness that the nodes logged around the seal, 7 blame work on the handoff, and 3 a wait for a core.
So this may be [the known limit on saturated machines](../../docs/reference/known-issues.md).

One control followed: the same binary, seed and faults, alone on all 32 cores. Its longest seal was 0.16 s, and the longest wait judged under promise 12 was 0.91 s. That points at the crowding, though the two runs differ by chance too.
**The failure stands, and nothing was mended:** a flood on a machine with no time to spare can still break these two time limits.

### B. Two episodes assumed five nodes

Neither had been played on 18. `drain` expected a third drain to be refused, though 15 machines were left. That node then stayed drained, and so was never ready.
The set-up of a flood asked 36 times to merge a shard whose sibling was split, and was rightly refused, so that flood met no handoff.
[Both were changed](test-changes.md#the-outside-check-drains-and-floods-18-nodes). With the second mended, the same seed found A.

### C. The check cannot see the stall that `0ae9152` mends

The simulator found that a large backlog of receipts never settles while the link between two leaders is cut. This check excused settling during any such cut, so it gained `cut_between_leaders`, which does not.
**That fault passes on `6763568` too, so it is no evidence for the fix.** In all nine cuts, on both commits, 16,000 credits arrived while the link was down. A first draft without payee checks also passed on `6763568`, and is not counted above.
One untested guess is that a cut by routing rules fails a dial at once, where a real one is silent.

## Repeating them

`OLD` is a build of `37f5d8b`. Seed 112094 must keep its faults. To crowd it as it was, start it about 35 s after seed 340655, both under `taskset -c 0-19`.

```sh
cargo build --release
check() { seed=$1; shift; sudo outside-check/check.py run /tmp/run-$seed --seed $seed "$@"; }
WIDE="--wide --wallet --specialists --rate 400" UPGRADE="--binary OLD --newer target/release/pennyrail"
check 112094 $WIDE --faults kill isolate isolate cut_partly cut_partly pause die reboot hang_disk drain stutter corrupt flood_split
check 340655 $WIDE --faults kill kill pause isolate cut_partly cut_between_leaders lose_majority wipe power_cut storm back_up_and_kill
check 30807 $WIDE --faults kill kill pause pause isolate cut_partly lose_majority wipe power_cut storm back_up_and_kill lose_archive
check 952070 $WIDE --faults $(yes cut_between_leaders | head -4)
check 397711 $WIDE $UPGRADE --faults upgrade kill isolate
check 943191 $UPGRADE --wallet --rate 500 --faults upgrade kill isolate   # and 974124
check 879546 --wallet --rate 500 --faults backups kill pause
check 171057 --wallet --rate 500 --faults upkeep strain
check 613470 --wallet --specialists --rate 400 --faults round
check 35445 --wallet --specialists --rate 400 --faults round back_up_and_cut_power
check 31 --specialists --faults round clocks
```

## Not tried

Separate machines, lost packets, power cuts that lose unsynced writes, an archive on S3, more than 18 nodes, scaling by itself, hostile tokens and an operator's mistakes.
Outside the floods the clients made a few thousand requests a second, so the beats that busy nodes share, and gateways, were probably seldom in use. Neither can be seen from outside.
