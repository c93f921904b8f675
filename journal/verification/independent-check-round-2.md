# The check from outside, second round

**On `b54871f`, which has the last fixes of that time, [five runs broke no promise](#after-the-last-fixes)**, in 1.5 million attempts at a transfer, through 1,215 splits and merges and 61 faults.
Each ran once, on a machine about half as crowded as before. Seed 1, which broke a promise earlier, was not run again.

Before that, the commits checked were `29c2ac1`, `fcad82e`, `55b8b0a` and `4c593a0`. **No run gave a wrong answer about money**, in 5.0 million attempts at a transfer and
1.5 million reads, through 4,191 splits and merges and 219 faults. **Twelve of those fourteen runs broke some other promise**, among them [all five on `4c593a0`](#before-the-last-fixes). [Three defects](#defects) were the ledger's,
whatever the machine. [The other failures](#failures-on-a-crowded-machine) were of time, on a machine with up to five runnable threads to a core.

[`outside-check/`](../../outside-check) was extended from the documents alone, without reading the ledger's code. [The first round](independent-check.md) has the method,
and [test-changes.md](test-changes.md#the-outside-check-tries-the-newer-promises) what changed in the judge. There are 32 new unit tests, which show each new judge failing on a doctored record.

## Each promise

Numbered as in [guarantees.md](../../docs/concepts/guarantees.md). The counts are for the nine runs before `4c593a0`, as are the verdicts, and leave out the 148 blows of three storms.
Every operation was judged, but a flood's only in sum. The letters lead to [what failed](#defects).

| | how it was attacked and judged | verdict |
| --- | --- | --- |
| 1 never lost | 3,598,078 attempts, through 28 kills, 14 disks lost, damaged or put back, and 9 power cuts of all. Every balance seen must be explained by real credits, and the last by exactly all | held |
| 2 not negative | 8 contended accounts; 459,087 answers of `insufficient_funds`, each checked against the balance | held |
| 3 one outcome | racing duplicates and rival contents, hang-ups and borrowed keys; 65,455 conflicts | held |
| 4 linearizable | 1,081,553 reads, at paused, cut-off and old nodes too | held |
| 5 constant | 3,819 audits asked for, and the clients' own sum at the end | held |
| 6 one owner | no two debits share a sequence number; 18,941 lists of shards asked for | held |
| 7 handoff, 2 s | 320 writes a second over all prefixes, with faults aimed at a giver's leader | **broken by A**, for up to 4.3 s; otherwise 1.62 s at most |
| 8 leader, 1 s | the same, through those kills, 14 pauses, 13 cuts and 4 hung disks | **broken by A**, for 6.1 s; otherwise 0.75 s at most |
| 7 and 8, at every node | once a fault is 2 s old, every healthy node must answer in 2 s: 1,099,501 calls | **broken**: A, D, E, F, I |
| 9 majority | two of a shard's replicas paused 5 times, and their syncs hung 4 times. It may commit nothing | held |
| 10 power cut, 5 s | those power cuts, and the storms | held: 0.96 s at most |
| 11 mends | rosters, the status in each calm, and three copies of each shard at the end | no copy was missing or left behind, but the **status was not `ok`**: A, E, G |
| 12 overload | 3 floods of one shard. With promise 16's, 10.1 million transfers | held in seed 1; **broken** in both runs of seed 23: E |
| 13 bad input | 25,524 bad transfers, keys from the future, and garbage at the nodes' own ports | held; but see I |
| 14 history | 110,729 pages and 78,027 look-ups | held |
| 15 late retries | 393,475 checks of retries that were over 10 s old, with a window of 2 s | held |
| 15 late first attempts | 187,336 attempts with keys up to 20 years old, raced by duplicates, sent again as they are forgotten, and twinned with a key of the same millisecond | each key had one outcome; 178 attempts were **put off by A** |
| 15 wrong clocks | 11 faults: one clock a year ahead or behind, and all of them a day behind, 20 days ahead or 15 s ahead. 64 keys were paid with wrong dates, and resent afterwards, half of them as their dates came. Their payers then had to pay without the archive | clocks ahead: held. All clocks behind: **broken**, A |
| 16 no archive | taken away 5 times for some seconds, and once until its budget was spent | held |
| 17 only nodes | a node of another cluster asks to join, once | held, but barely tested |
| 18 tokens | 68,157 tries with each scope, and with no token, a false one and another cluster's | held |
| 19 revocation | 2,881 requests to revoke, each token then tried on every node | no revoked token was accepted; 8 idle connections were **seen to close late**: H |
| receipts | 58,497 payments between prefixes, each sent until it settles. Two runs had 18 nodes and 16 to 32 shards, so nodes forwarded | held on 18 nodes; **late** on 5, with D and E |
| cashiers | 175,197 attempts at a top-up, during 376 refills to random balances, some too low. One outcome, from the cashier of the payee's prefix; exact balances for the payees and the reserve | held |
| slow nodes | one node stopped for 80 ms of every 100, 6 times; all for 40 ms, twice. It must be named, and lead nothing after 4 s; if all are slow, none is named | held on 5 nodes, and once on 18; **broken** once on 18: G |
| hostile tokens | 4 times each: pipelining on 990 connections at a rate of 1, 3,000 connections at once, and old keys at five times the token's rate | **broken** at the node attacked: D |
| `/readyz` | asked 42,358 times; it may not be 200 once a node has lacked a majority for 2 s. Two rolling restarts by SIGKILL that waited for nothing else | the restarts held; **broken** once, C |
| drains | drains, removals, 15 SIGTERMs, and 4 disks wiped as their drain began | no payment failed; **one drain was lost**, B |

## Defects

None was known to be mended when this was written. [None recurred](#after-the-last-fixes) after the last fixes.

**A. A node that has just restarted refuses rightly dated keys if all clocks then step back.** [history.md](../../docs/concepts/clocks.md#wrong-clocks) says that such keys are
accepted for ten minutes. With a node restarted 3 s before every clock went a day behind, payments got `id_in_future` for as long as the fault lasted: 5,047 answers on `29c2ac1`, and 12,817 on `55b8b0a`.
Afterwards the status called that node's clock wrong, though it was right, until the run ended. In seed 21 the node had started with a wrong clock. Seed 26 is a control with a plain kill, and fails alike.
It has [since been mended](../decisions/wrong-clocks.md#a-restart-near-a-step). The author of the fix, not of this check, ran seed 26 again, and it passed.

**B. An acknowledged drain was lost with the node's disk.** [scale.md](../../docs/guides/scale.md#adding-and-removing) says that a drain survives that. In seed 1, n4 answered 202 to a drain of n2, which was
killed and wiped at once. It came back undrained, and took replicas. It looks like a race: three more tries, in seed 24, held.

**C. `/readyz` stayed 200 on a leader that could commit nothing.** In seed 23 on `fcad82e` both followers' syncs hung for 3 s. One of them said 503 after 1.2 s. The leader and the other said 200 throughout.
The same fault on `55b8b0a` passed, which does not show that it is mended.

## Failures on a crowded machine

The load is a likely part of each cause, and is not proved to be.

| | run | what happened |
| --- | --- | --- |
| D | 21 and 23, on every commit | During pipelining or 3,000 TLS handshakes at once, honest calls **at the node attacked** took over 2 s or went unanswered: for 8 to 10 s on `fcad82e`, and for up to 6 s on `55b8b0a`, which serves HTTP on several threads. The other nodes served. Old keys hurt no payment, but once made 22 reads late |
| E | 23 | Calls still failed 18 s after a flood on `fcad82e`, where the status was also never `ok` in the calm that followed; and up to about 20 s after it on `55b8b0a`. The promise is 10 s. On `fcad82e` some of the flood's batches also went unanswered, or waited over 10 s |
| F | 21 on `29c2ac1` | A node that had stuttered for 37 s left its own HTTP callers waiting for 12 s more. One restart took 11 s, which is unexplained |
| G | 22 on `29c2ac1` | Up to 15 nodes of 18 were named slow at once, so the status was never `ok`. The node that really stuttered kept a lead for all 8 s. Both of its partners were named slow too, which may be why. At a lower load, on `55b8b0a`, the run held |
| H | 22 on `29c2ac1`; 21 and 23 on `55b8b0a` | A revoked token's idle connection was seen to close after 2.1 to 3.2 s, where 2 are allowed. Three at different nodes were seen in the same millisecond, so the recorder itself was probably late |
| I | 21 and 23 | Four malformed batches got 503 in place of 400, from a node that was stuttering, attacked or just resumed. [http.md](../../docs/reference/http.md#batches) allows that of a node that is a second behind, but the judge allows it only in a flood, and was left so. About 50 reads and probes were late just after a kill or a pause |

In seed 21 on `29c2ac1`, none of the 3,000 connections was answered. That was the check's own fault, and [it was replaced](test-changes.md#the-outside-check-tries-the-newer-promises).

## Before the last fixes

On `4c593a0` five seeds ran at once, in 370 s, with their folders on the shared disk. They made 1,367,006 attempts and 390,167 reads, through 1,121 handoffs and 61 faults.
The load average rose from 26 to 136, and no sync of the probe took over 73 ms. Every answer about money was right. Late keys and top-ups kept their outcomes, and `/readyz` and the drains held.

| seed | what failed |
| --- | --- |
| 21 | A, with 6,431 refusals and a stall of 4.3 s. D, for about 9 s of the stampede, and 17 late reads during the pipelining. Some 55 calls were late or unanswered from 04:32:45. A node that stuttered still held a replica after 35 s, a limit which is the check's own: the documents say only that the move begins after 20 |
| 22 | G: a node that the check had not slowed was named slow, so one calm was never `ok` |
| 23 | D, for about 9 s of the stampede. H, once, at 2.3 s. Service returned in time after the flood, so E did not recur |
| 24 | With no fault in force, four prefixes stalled for up to 1.9 s, 258 calls were late, and one audit got 503, which breaks promises 8 and 5. That was at 04:32:47, when seed 21 was also late and the probes themselves woke 0.3 s late. G, once |
| 26 | A, with 1,489 refusals, at a load average of 26 to 49 |

## After the last fixes

On `b54871f` the same five seeds ran once, together, by [the commands below](#repeating-them). The check was as it had been on `4c593a0`, and was run by someone who has not read the ledger's code.
**All five exited 0: there was no breach of any promise.** The build was a release build with TLS, and the folders were on the shared disk. The load average on the 32 cores was 4 at the start and 67 at most. Syncs were not timed.

| seed | faults | attempts | reads | handoffs | seconds | load average | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 21 | 21 | 439,774 | 147,944 | 378 | 285 | 4 to 67 | nothing |
| 22 | 13, and 68 in a storm | 308,328 | 95,856 | 233 | 205 | 10 to 67 | nothing |
| 23 | 13 | 352,336 | 110,275 | 271 | 223 | 4 to 67 | nothing |
| 24 | 12 | 365,092 | 117,539 | 306 | 228 | 4 to 67 | nothing |
| 26 | 2 | 21,753 | 4,289 | 27 | 28 | 4 to 25 | nothing |
| all | 61 | 1,487,283 | 475,903 | 1,215 | | | |

The faults were 13 kills, 5 pauses, 5 cuts, 3 losses of a majority (one by hung syncs), 3 power cuts of all, a storm, 7 harmed disks besides the old one in a power cut, 5 SIGTERMs,
6 wrong clocks, 4 stutters, 6 attacks by a hostile token, 2 losses of the archive and a flood. Each of them landed.

| promise | seeds that tried it | verdict |
| --- | --- | --- |
| 1 never lost, 2 not negative, 3 one outcome, 4 linearizable, 5 constant, 6 one owner | all | each held |
| 7 handoff, 2 s | all | held: 0.20 s at most |
| 8 leader, 1 s | all | held: 0.20 s at most |
| 7 and 8, at every node | all | held, in 448,252 calls |
| 9 majority | 21, 22, 23 | held |
| 10 power cut, 5 s | 22, 23, 24 | held: 0.46 s at most |
| 11 mends | all | held |
| 12 overload | 23 | held: of 4,614,000 transfers, 1,196,483 were paid and the rest told to try again |
| 13 bad input, 14 history | all | each held |
| 15 late retries | all | held |
| 15 late first attempts | 21 to 24 | held |
| 15 wrong clocks | 21, 26 | held: no rightly dated payment got `id_in_future` |
| 16 no archive | 21, 23 | held, but the budget was not spent |
| 17 only nodes | none | **not tried**: no node of another cluster asked to join. Callers without a token or TLS were refused |
| 18 tokens, 19 revocation | 21 to 24 | each held |
| receipts | 21 to 24 | held: 0.22 s at most |
| cashiers | 21 to 24 | held |
| slow nodes | 21, 22 | held |
| hostile tokens | 21, 23 | held: the slowest probe took 0.89 s, and all 3,000 connections were answered both times |
| `/readyz` | 21 to 24 | held |
| drains and SIGTERM | 24 | held |
| a durable policy, a failed sync, scaling by itself | none | **not tried** |

What this shows of the earlier failures:

- **A** did not recur in seeds 21 and 26, which had failed by it every time before its fix.
- **B** did not recur in three tries. That is weak evidence, since seed 24 passed those tries before the fix too. Seed 1, which found it, is still owed.
- **C** did not recur. When the syncs of two nodes hung, all four nodes that held a shard without a majority said 503 from 1.2 s on, the leaders among them.
- **D to I** did not recur. The ledger was changed for D, but the load average also peaked at 67 where it had reached 136, so these runs cannot say which of the two helped.

[guarantees.md](../../docs/reference/known-issues.md) has gained three known limits since `4c593a0`: new connections wait behind a crowd's handshakes, a revocation does not reach a released node,
and the time from before a step of the clocks does not survive a power cut. The judge was not loosened for any of them, and these runs do not try the last two.

## The earlier runs

Each was run once on each commit named, on a release build with TLS, on one machine of 32 cores that builds and other tests were also using.
Of those in this table, seed 1 kept its folders on the shared disk. The others kept them in memory, so they say nothing of real syncs. The sync times are of a 4 KiB write to the shared disk, five times a second.

| ledger | seed | faults | attempts | reads | handoffs | load average | sync p99, max | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `29c2ac1` | 1 | 50, and 19 in a storm | 1,171,133 | 411,622 | 1,053 | 37 to 153 | 128, 374 ms | B |
| `29c2ac1` | 21 | 21 | 430,905 | 116,663 | 364 | 50 to 143 | 212, 374 ms | A, D, F, I |
| `29c2ac1` | 22 | 13, and 62 in a storm | 243,584 | 59,392 | 229 | 100 to 136 | 23, 60 ms | G, H |
| `fcad82e` | 23 | 13 | 343,751 | 82,215 | 252 | 71 to 129 | 17, 33 ms | C, D, E, I |
| `55b8b0a` | 21 | 21 | 409,701 | 119,451 | 342 | 85 to 153 | 90, 352 ms | A, D, H, I |
| `55b8b0a` | 22 | 13, and 67 in a storm | 297,956 | 89,041 | 228 | 59 to 86 | 7, 17 ms | nothing |
| `55b8b0a` | 23 | 13 | 325,041 | 85,358 | 274 | 102 to 153 | 97, 352 ms | D, E, H, I |
| `55b8b0a` | 24 | 12 | 353,675 | 113,545 | 300 | 52 to 86 | 73, 306 ms | nothing |
| `55b8b0a` | 26 | 2 | 22,332 | 4,266 | 28 | 63 to 66 | 5, 5 ms | A |

Seed 1 is [the run that was owed](attacks-replayed.md#the-outside-check), with the check as it was then. Promises 5, 7 and 8 held this time, and no sync of the probe took over 0.4 s.
That fits the earlier failure's likely cause, and does not prove it.

## Repeating them

All of these seeds have failed, so their faults must stay as they are. Each run has a network namespace of its own. Seeds 21 to 26 took 3 to 5 cores
or fewer each, so they can run together. Together, on the crowded machine, they took 370, 263, 279, 276 and 95 s. Seed 1 took 17 minutes.

```sh
cargo build --release
check() { seed=$1; shift; sudo outside-check/check.py run /tmp/run-$seed --seed $seed "$@" > /tmp/run-$seed.log 2>&1; echo "seed $seed: exit $?"; }
check 21 --specialists --faults clocks slowness hostility kill_when_ready isolate lose_majority &
check 22 --specialists --wide --faults kill kill kill pause pause isolate isolate cut_partly lose_majority stutter wipe power_cut storm &
check 23 --specialists --faults hostility overload kill pause isolate hang_followers power_cut_with_old_disk wipe lose_archive &
check 24 --specialists --faults drain_and_wipe drain_and_wipe drain_and_wipe restart_in_turn corrupt roll_back power_cut_and_trust &
check 26 --rate 400 --no-guests --faults kill all_clocks_behind &
wait
check 1
```

## Not tried

- **Rush-hour load with every operation recorded.** These clients make about 2,000 attempts at a transfer a second. Only floods go higher, and they are judged in sum.
- A quiet machine, separate machines, lost packets, and power cuts that lose unsynced writes.
- Scaling by itself (`tides`), floods aimed at handoffs, `--capacity`, and releasing machines.
- Keys or ids that collide in a hash table, a node that is out of memory, a late mount, and an archive file under a wrong name.
- Whether a receipt was really forwarded. The check sees only that over twelve nodes held replicas, and that credits arrived.
- No bug was planted in the ledger to try the new judges. They have been seen to fail on doctored records, and all but the cashiers' and the wrong dates' on real ones.
