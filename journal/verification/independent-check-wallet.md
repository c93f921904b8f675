# The check from outside: the wallet, backups and upgrades

**On `054a0ec` no run gave a wrong answer about money**, in 1,388,715 attempts at a transfer, 63,815 at a hold and 328,933 reads, through 1,870 splits and merges, 123 faults and 79 blows in storms.
**Three of the six runs failed.** Two broke holds (promise 25) by [a defect that its fix did not end](#a-a-hold-can-be-short-just-after-a-restart). The third gave [one 503 in place of a 400](#b-a-malformed-batch-got-a-503).

[`outside-check/`](../../outside-check) was extended from the documents alone, by someone who has not read the ledger's code. [The first round](independent-check.md) has the method.
There are 61 new unit tests, most of which show a new rule failing on a doctored record. The rules for the fence, rollback, damaged backups and upgrades are plain assertions, and have none.
Two new rules [were changed after they failed](test-changes.md#the-outside-check-tries-the-wallets-operations-and-backups), and another reader has checked both.

**After the last fix.** The author of `2e2f10e` repeated seeds 37, 41 and 51 unchanged on it, once each, and all three passed, with 995,738 attempts at a transfer. Nothing had been changed for
seed 51's 503, so its pass was chance. [Later work](#the-open-findings) took up B, C and D.

## The runs on `054a0ec`

Each ran once, on a release build with TLS and tokens, on one shared machine of 32 cores. Seeds 37 and 41 had failed before, and were repeated unchanged. The others were fresh.

| seed | what it tried | faults | attempts | reads | handoffs | load average | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 37 | upkeep, hung disks, an overload, backups | 28 | 324,525 | 90,028 | 450 | 9 to 33 | **A** |
| 41 | restarts | 29 | 163,294 | 48,657 | 299 | 9 to 29 | **A** |
| 51 | crashes, cuts, harmed disks, wrong clocks, backups | 33, and 16 in a storm | 515,355 | 104,816 | 663 | 9 to 39 | **B** |
| 52 | 18 nodes and 16 to 32 shards | 13, and 63 in a storm | 190,301 | 37,361 | 218 | 22 to 39 | nothing |
| 53 | an upgrade from `37f5d8b` | 15 | 87,236 | 21,531 | 112 | 18 to 23 | nothing |
| 54 | hostile tokens, a slow node, a flood that meets a merge | 5 | 108,004 | 26,540 | 128 | 7 to 8 | nothing |

## Each promise

Numbered as in [guarantees.md](../../docs/concepts/guarantees.md). The project's first promises are among them: a payment is durable and made exactly once while shards split and merge (1 and 3), two shards never spend
the same balance (6), and nothing confirmed is lost (1). That a fault may cost time and never a right answer is all of 1 to 6, 20, 21, 25 and 26. The counts are for those six runs. A flood is judged only in sum.

| | how it was attacked and judged | verdict |
| --- | --- | --- |
| 1 durability | 26 kills and deaths, 7 power cuts of all, a reboot, and 6 disks wiped, damaged or put back. Every balance seen must be explained by real credits, and the last by exactly all | held |
| 2 no overdraft | contended accounts; 133,900 answers of `insufficient_funds`, checked against the balance and the holds | held |
| 3 idempotency | racing duplicates, rival amounts and terms, a hold and a transfer under one key, and hang-ups; 18,832 conflicts | held |
| 4 linearizable reads | 328,933 reads, through 9 pauses and 6 cuts | held |
| 5 conservation | 2,216 audits asked for, and the clients' own sum at the end | held |
| 6 single owner | no two debits share a sequence number, through 1,870 handoffs; 11,032 lists of shards asked for | held |
| 7 short handoff | 320 writes a second over all prefixes, with faults aimed at a giver's leader | held: 0.31 s at most |
| 8 fast failover | the same, and 4 hung disks. Once a fault is 2 s old every healthy node must answer in 2 s: 377,814 calls | held: 0.33 s at most |
| 9 isolation | a majority paused twice, and its syncs hung twice | held |
| 10 power cuts | those power cuts, and 2 storms | held: 0.34 s at most |
| 11 self-repair | 3 nodes dead for 16 s; the status in each calm; three copies of each shard at the end | held, but see C |
| 12 load shedding | 10.1 million transfers in floods, with those of promise 16 | held: 0.81 s at most |
| 13 input validation | 5,173 bad transfers, 960 bad batches, keys from the future, and garbage at the nodes' own ports | no money moved and no node stopped; **one wrong status**, B |
| 14 complete history | 35,428 pages and 38,645 look-ups. 9,112 periods, with offsets and with edges at an entry's very time, each compared with the whole statement; wrong clocks put entries on other days | held |
| 15 keys of any age | 258,510 checks of old retries, with a window of 2 s; 65,991 of late first attempts; 5 faults of clocks | held |
| 16 archive outages | the archive was taken away 3 times, and once more until its budget was spent | held |
| 17 node authentication | a node of another cluster asked to join, once | held, but barely tested |
| 18 authorization | 26,851 checks of scopes, and 35,442 of narrow tokens: payers, payees, fees, batches, amounts at and just over the limit, `open`, `freeze`, and concealed balances | held |
| 19 revocation | 1,465 requests to revoke, each token then tried on every node | held, but see D |
| 20 atomic fees | up to 7 fees, some to the payee, to no account or to another currency. Each credit is in the balances once; 147,833 checks of terms in answers, look-ups and entries | held |
| 21 one refund | rival refunds of old payments and of those on their way, too large, or from a fee's payee: 44,107 checks, and 5,298 answers of `already_refunded` | held |
| 22 consistent backups | 5 backups under load, 4 of them with a kill or a power cut. Each was restored, every recorded account's statement was read, and 20,000 old keys were sent again. Three were harmed: each file taken away, a bit flipped, a file cut short | held |
| 23 one live ledger | 3 times: rehearsals changed no file of the live archive, a second replacement was refused, and the old nodes stopped and stayed stopped | held |
| 24 no silent rollback | 3 times, on an idle cluster of one shard: every folder was put back to before an archived payment. Nothing was served or archived | held |
| 25 holds | 63,815 attempts to open and 19,139 to release, racing captures, expiry, duplicates and payments. What each read shows as held must be a sum of holds that can be open | no held money was spent, and no hold closed twice or before its `expires_at`; **5 holds were short**, A |
| 26 freezing | 13,425 changes, with rivals and late duplicates; 7,187 answers of `account_frozen` | held |
| 27 upgrade in place | one upgrade under load, which first went back half way; 11 restarts by SIGTERM failed no payment; an early order was refused | held |
| the guides | drains, SIGTERM, failed syncs, a durable policy, `/readyz`, cashiers, credits between shards, one slow node and three hostile tokens | each held |

## What failed

### A. A hold can be short just after a restart

**This was not mended on `054a0ec`.** `2e2f10e` came later and is meant to mend it, and none of these runs was on it. A node that takes a lead within about 0.2 s of starting dates things too early, though every clock is right. A hold that it opens gets an `expires_at` that comes sooner than was asked, and entries show a
time from before they were sent. The guess from outside was that packets which had waited for the node carry old clocks, and the first fix followed that guess. The author of the second found a clock reading from before the log's replay.

| ledger | seed | short holds | by | probes dated too early | by up to |
| --- | --- | --- | --- | --- | --- |
| `2a571a9` | 37 | 2 | 0.26 to 0.30 s | 7 | 1.52 s |
| `2313763` | 41 | 1 | 0.36 s | 17 | 0.42 s |
| `054a0ec`, with the fix | 37 | 1 | 0.25 s | 14 | 0.48 s |
| `054a0ec`, with the fix | 41 | 4 | 0.25 to 0.27 s | 13 | 0.27 s |

In seed 41 on `054a0ec`, n2 began to serve at 08:16:27.92 and led `111*` from 28.06. A hold of 5 s that was sent at 28.07 was given 32.83. No pause was near.
The judge allows 50 ms, and was left so.

### B. A malformed batch got a 503

In seed 51 one was sent to a paused node, which refused it unread on waking. [http.md](../../docs/reference/http.md#batches) allows that of a node that is a second behind. The judge allows it only in a flood, and was left so.
It is [the second round's failure I](independent-check-round-2.md#failures-on-a-crowded-machine) again.

### On earlier commits

Eleven runs made 2.9 million attempts through 3,127 handoffs and 203 faults, with no wrong answer about money. Four failed by A or by a rule that was wrong, and four by C or D.
Seeds 31, 33, 36 and 38 were repeated only [later](#the-open-findings). Seed 52 has the faults of seed 36, and passed on a machine a third as crowded.

| ledger | seed | faults | attempts | load average | broken |
| --- | --- | --- | --- | --- | --- |
| `ea3c195` | 31 | 31 | 766,628 | 30 to 54 | C |
| `ea3c195` | 32 | 4 | 33,403 | 47 to 54 | the draft rule for a 204 |
| `ea3c195` | 35 | 3 | 43,022 | 14 to 26 | nothing |
| `4c5dac9` | 33 | 31 | 451,656 | 15 to 107 | D |
| `4c5dac9` | 36 | 13 | 190,157 | 27 to 107 | C, D |
| `2a571a9` | 37 | 28 | 332,171 | 26 to 50 | A |
| `2a571a9` | 38 | 42 | 626,949 | 13 to 50 | D |
| `37f5d8b` to `d2021c3` | 39 | 15 | 111,068 | 10 to 12 | nothing |
| `d2021c3` | 40 | 4 | 97,449 | 10 to 14 | the draft rule for a damaged backup |
| `2313763` | 41 | 29 | 163,025 | 7 to 30 | A |
| `2313763` | 42 | 3 | 85,451 | 7 to 20 | nothing |

Seed 34 was stopped after some seconds, because an edit of the check was unfinished.

**C. Nodes that no fault had slowed were named slow**, so the status was never `ok` in one calm of each run (promise 11). In seed 31 that came within a second of a restart, during which the node waited 111 ms for a core, and lasted 30 s.

**D. Two reads took 2.3 and 3.3 s, and three revoked connections were seen to close after 2.1 to 2.3 s** (promises 8 and 19). The recorder was probably late itself: each time, the same process was as late at the other nodes,
while the probes at the same node took 0.25 s at most. Those processes open many TLS connections, so slow handshakes at every node at once are not ruled out.

## The open findings

A developer of the ledger, and not the check's author, ran these with the check unchanged. The builds were optimised, without LTO, and also logged each verdict of slowness.
The first three runs were to find causes, and came before the fixes for [B](bugs.md#a-node-that-had-been-paused-refused-a-malformed-batch-with-a-503) and [C](../decisions/slow-nodes.md#a-probation-in-proportion).

| ledger | seed | attempts | load average | broken |
| --- | --- | --- | --- | --- |
| `b13360c` | 36, on six cores | 195,506 | 22 to 86 | nothing |
| `b13360c` | 31, on six cores | 752,739 | 31 to 942 | **promise 8**: 35 probes took up to 2.4 s |
| `b13360c` | 38 | 625,734 | 19 to 155 | nothing |
| `3ff8716` | 51 | 533,794 | 25 to 56 | nothing. All 340 answers to malformed batches were 400 |
| `3ff8716` | 33 | 447,392 | 10 to 27 | nothing |
| `3ff8716` | 31 | 763,545 | 4 to 13 | nothing. The machine was quiet, so this does not answer the failure above |

**D is very likely the recorder.** A timer in each of its processes noted when it ran late, with the kernel's count of the time spent waiting for a core. In seed 31 they were up to 3.4 s late, and nine tenths of that was such waiting.
The four slowest hang-ups, of 1.3 to 2.0 s, and the slowest read, of 1.6 s, each overlapped at least as much lateness in its own process. None of those passed the limit of 2 s, so D itself did not recur, and nothing was changed for it.

**Seed 31's late probes are not fully explained.** All were sent to one node in one second, at a load average of 850, while client processes on the same cores waited up to 3 s to run. The probes themselves were on time, and so was that node's
event loop, to within 0.1 s. An HTTP thread that waited for a core would fit, but those threads are not traced.

## Repeating them

The seeds that failed must keep their faults. `OLD` is a build of `37f5d8b`.

```sh
cargo build --release
check() { seed=$1; shift; sudo outside-check/check.py run /tmp/run-$seed --seed $seed "$@"; }
check 37 --wallet --rate 500 --faults upkeep strain back_up_and_kill back_up
check 41 --wallet --rate 400 --no-guests --faults restart_in_turn restart_in_turn restart_in_turn kill_when_ready kill kill kill kill pause pause die die power_cut
check 51 --wallet --specialists --rate 400 --faults round clocks back_up_and_kill back_up_and_cut_power
check 52 --wide --wallet --specialists --rate 400 --faults kill kill pause pause isolate cut_partly lose_majority wipe power_cut storm back_up_and_kill lose_archive
check 53 --binary OLD --newer target/release/pennyrail --wallet --rate 500 --faults upgrade kill isolate
check 54 --wallet --rate 400 --faults hostility stutter flood_merge
check 36 --wide --wallet --specialists --rate 400 --faults kill kill pause pause isolate cut_partly lose_majority wipe power_cut storm back_up_and_kill lose_archive
check 38 --wallet --rate 400 --faults tides slowness hostility back_up
check 40 --wallet --rate 300 --no-guests --faults flood_merge flood_split kill back_up_and_cut_power
check 31 --specialists --faults round clocks
check 32 --rate 200 --no-guests --wallet --faults kill pause isolate kill
check 33 --rate 600 --wallet --faults round clocks
```

## Not tried

- **Rush-hour load with every operation recorded.** These clients make 1,000 to 1,500 attempts a second. Floods have only plain transfers.
- Separate machines, lost packets, power cuts that lose unsynced writes, an archive on S3, and more than 18 nodes. Whether a payment went through a gateway cannot be seen.
- On `054a0ec`: scaling by itself, all nodes slow at once, and an operator's mistakes. Seeds 38 and 42 tried those on earlier commits.
- Faults during a restore, a replacement that goes on to serve, scheduled backups, `backups lost` and `prune`, and a rollback while the archive is silent.
- A version that is too far apart, an upgrade of more than five nodes, and the client libraries.
- Look-ups by narrow tokens, malformed terms, the wallet's operations in a batch, and reading the Parquet files.
- No bug was planted in the ledger to try the new rules.
