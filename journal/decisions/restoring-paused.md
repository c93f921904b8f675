# Beginning a restore paused

A lost key that came between a restore and `pennyrail pause` was judged afresh, so an `up_to` payment could pay another amount for good.

| option | verdict |
| --- | --- |
| `init --restore --paused` | **Chosen.** The empty shard that says what to load carries the pause's cursor, and is paused in the entry in which it first serves. No stored record changes. |
| Every restore begins paused | A program that follows the last release's guide never runs `resume`, so its ledger would take no payment. |
| A field of the load's plan, or of the cluster's origin | Both are frozen, and would need successors. |

`up --restore` has no such option, since it only rehearses. The test is `a_restore_that_begins_paused_*`.

## Holding lost keys back

An option is no fix: by default a lost key was still judged afresh, and a promotion had no option at all.

| option | verdict |
| --- | --- |
| Every replacement begins paused | It is exact, and has no new rule. But a promotion would serve no payment until a second command, which narrows promise 42, and every script for the last release would hang. |
| Refuse a restore that says neither | It breaks those scripts too. |
| **Hold back only the keys that the old cluster could have seen** | **Chosen.** New payments flow at once. `resume` ends it, and `--judge-afresh` leaves it out. A switch-over, a rehearsal and a salvage's backup have none. |

The last date is the founding's, plus the wait for the old leases. It goes by the later of the founder's clock and the fence's store. It is a cursor of its own, in format 7, and only leaders read it.

A key may be 10 s ahead, so the old cluster [takes none that is dated after its lease](../bugs/2173-a-fast-callers-lost-key-is-judged-afresh.md).

**The cost.** A request that was in flight at the disaster, or was first sent during the outage, waits for `resume` too. Status does not show that keys are held back; their callers are told. Each payment reads one more cursor at its leader, which was not measured.
