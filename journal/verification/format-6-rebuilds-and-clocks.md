# An independent check of rebuilding, logged time, log marks, orders and the upgrade to format 6

The tester, a model, wrote none of the ledger's code, and the callers and their judge share none with it.

**Rebuilding is unsafe while the "lost" disks still exist.** It gave two ways to spend a balance twice, and one to stop a shard indefinitely. All three are open at `42a796b8`.
No other run lost a payment, paid one twice, ended a hold early, undid an order or took a revoked token.

## Commits

`b6d456b0`, `97f1b42e`, `68f93ea0`, `76e1bc88`, `f8d9c9a7`, `ea51973c`, `e49d634c` and `42a796b8`, all as unchanged development builds. `7e23de0a` was the control, and the start of each upgrade.

## What ran

Clusters had 3 to 9 processes on loopback, tokens but no TLS, and folders in memory. The archive was MinIO behind delays with a median of 25 ms and a p99 of 150, with throttling and stalls. Two runs added late listings.
Callers paid, retried, read, opened and captured holds, made and revoked tokens, and edited the policy, while shards split and merged.
The judge compared each answer with the statements, the audit and, in most runs, the feed. It checked the order of reads, each debit's date, and each hold's lifetime by the true clock.

51 judged runs had 327,000 keys, 251,000 reads, 5,300 holds, 3,500 orders, 1,590 revocations, and about 980 accepted requests to split or merge.

| runs | faults |
| --- | --- |
| about 150 losses of a majority, with 2 to 5 replicas, once with zones and 300,000 accounts | The others were destroyed, killed, paused or cut off. The survivor was late, rebooted, killed in the copy, drained or leaving. Also power cuts, rival commands, a second loss, new addresses, and an absent store. |
| clocks, on 3 and 5 nodes | Steps, leaps, freezes and a fast rate, of one, most or all, and of the store; each beside kills, pauses, cuts, power cuts, and wiped or old disks. |
| 4 storms | Kills, pauses, cuts, reboots, wiped and old disks, power cuts, and a store that was down, full or lost its answers. |
| 11 upgrades from `7e23de0a` | At least three went back on every node first. In six, a fault met the moment of `pennyrail upgrade`. One ran under wrong clocks. |
| 16 scenes of the outside check, at `f8d9c9a7` | Orders, revocations, notices, holds and upgrades. All passed. |

## The promises

| promise | verdict |
| --- | --- |
| 1, 2, 4, 6: durability, no overdraft, reads, one owner | **Broken** after a rebuild (1101, 1103). Held in every other run. |
| 3, 5, 14: idempotency, conservation, statements | Held in the judged runs. The forked ledgers of 1101 and 1103 were not audited. |
| 7, 8: handoff and failover times | Not judged: the machine was busy. 1102 breaks 8 by a stop of over 40 s. |
| 10: power-cut recovery | Held. |
| 11: self-repair | **Broken** after a rebuild (1102). Held otherwise. |
| 19: revocation | Held, in both formats, and at a pair that was cut off and rebuilt without. A new token got 401 at nodes that its answer named as unconfirmed. |
| 24: no silent rollback | **Broken** after a rebuild (1103). Held otherwise, for old folders. |
| 25: holds | None ended early, and no capture was dated after its expiry. Some were seconds late after pauses of all nodes or wrong clocks, which was not judged. One capture that was sent 2 s after its expiry was paid just after a freeze of all clocks, which fits bug 178. |
| 27: upgrade in place | Held. Afterwards the old `token list` fails, as the changelog says, but its error blames a timeout. |
| 28: orders | Held. A node that had been cut off sometimes showed an older policy. |
| 30: dates | Held while every clock was right. **Broken** beside wrong clocks on early commits (1100, 1104). One run at `42a796b8` was clean. |
| 32: leaving | Held, in one scene and for one survivor. |
| 34: the feed | Both entries of every payment came, wherever the feed was read to its end. Order and `complete_until` were not judged. |
| 38: rebuilding | **Broken** (1101, 1102, 1103). The command itself lost nothing, took 2 to 7.4 s, and refused late survivors. That other shards never pause was not judged. |
| log marks | Held beside lost answers, stalls and listings up to 1 s late, and across the upgrade. |

**Not exercised:** a machine that is restored with its memory, since a node took a restored folder and witness for an old copy; torn writes; a versioned bucket; TLS; more than 7 stopwatches under wrong clocks; and rates above a few hundred payments a second.

## The finds

| # | what happens | control | in `7e23de0a` |
| --- | --- | --- | --- |
| 1103 | **A balance is spent twice.** After a rebuild, the lost pair returns beside one old copy of the survivor's folder, cut off from the other nodes. They elect unanimously, and read no log mark, though the store is up. With the old copy started first, 8 runs of 8 read a stale balance, and 2 spent it. | The same move by drains is safe. | no |
| 1101 | **A balance is spent twice.** After a rebuild, `trust --without-archive` lets the old pair serve beside the rebuilt shard, though every declaration is true. With no cut at all, status advises that command, and it gave stale reads in 4 runs of 11. | Without `trust` the pair refuses. | no |
| 1102 | **A rebuilt shard stops** if the pair returns while the new voters pause for 0.6 s or more. It was still stopped after 40 s, and status falsely says `shard_outdated`. Stopping the pair ends it. | A pair with empty folders does no harm. | no |
| 1100 | After a pause of all nodes for 1 s, one wrong clock and one absent node date entries up to a second early. Gone at `76e1bc88`. | Without the pause, dates are right. | yes |
| 1104 | Once, at `97f1b42e`, a leap of all clocks dated entries 5 s late while the store was right. About 70 aimed leaps, mostly on later commits, did not repeat it. | none | unknown |

1101 to 1103 have one root. A rebuild leaves a majority of the old roster intact, and only log marks keep that from serving. An overruled or unanimous leader consults none, and a withheld one still raises the term.

## Faults of the check itself

- One paused node died of SIGHUP, probably because its process group was orphaned. Later runs had groups of their own.
- The first run of rebuilds let the command see the pair that it had cut off, so the command rightly did nothing. That run also misread the addresses in `unconfirmed`.
- One case waited for `/readyz` at drained nodes, which fail it by design.
