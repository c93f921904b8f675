# The pause after a salvage

## The problem

An exposed range may have lost freezes, closings and counts of caps, and it served as soon as it was restored ([bug 321](../bugs/321-after-a-salvage-caps-and-freezes-do-not-hold.md)).

## The options

Only the chosen ones were built. The others lost by argument.

| question | option | verdict |
| --- | --- | --- |
| What waits | keys dated after the salvage | The old steps would go on working. But a stolen card's tap during the outage has an older key, and its gate retries it before any operator can send the freeze. |
| | every new outcome but a closing's | **Chosen.** No clock takes part. Replays, credits, openings, freezes and releases go on. |
| Where the pause is kept | in the policy | It would need a new struct, and gossip is no fence. |
| | in a cursor | **Chosen.** It moves with its keys, and backups have it. |
| The answer | a new reason to retry | A released library cannot decode it, and the whole frame would be lost. |
| | `crowded`, whose text now names both causes | **Chosen.** It defers one key, and slows no other call. |
| A rebuilt payment's cap | charge it to all of the payer's caps | Fares that are due would be refused, which a gate takes for a free ride. |
| | count it at a replay while the shard remembers the key | A restore comes minutes later, when the key is forgotten within seconds. |
| | a cursor for each counted debit | Every audit copies all cursors, and a salvage can rebuild many thousands of debits. |
| | a command that carries the debit, and a bit set among the payer's caps | **Chosen.** It needs no new kind of record. |

## The cost

- Exposed accounts pay nothing until an operator acts, so a script for a salvage needs one more step.
- Each new payment looks one cursor up, and each with a cap one key more. Neither was timed.
- The bit set takes one of the payer's 16 names of caps. It covers two blocks of 53 sequence numbers, so a retry that comes after those of two later blocks is not counted.
- `pennyrail status` does not show a pause.
