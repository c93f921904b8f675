# The pause after a salvage

## The problem

An exposed range may have lost freezes, closings and counts of caps, and it served as soon as it was restored ([bug 321](../bugs/321-after-a-salvage-caps-and-freezes-do-not-hold.md)).

## The options

Only the chosen ones were built. The others lost by argument.

| question | option | verdict |
| --- | --- | --- |
| What waits | keys dated after the salvage | The old steps would go on working. But a stolen card's tap during the outage has an older key, and its gate retries it before any operator can send the freeze. |
| | every new outcome but a closing's | **Chosen.** No clock takes part. Replays, credits, openings, freezes and releases go on. |
| What lets lost requests through | an admin's token | A cluster without tokens has only admins. |
| | a date that the operator moves on | It trusts the gates' clocks to order a tap and a freeze. |
| | a flag on the request | Every client would need it, and callers send their own requests again. |
| | a list of keys, in the leader's memory | **Chosen.** No caller changes. A new leader only defers them, until it is told again. |
| Where the pause is kept | in the policy | It would need a new struct, and gossip is no fence. |
| | in a cursor | **Chosen.** It moves with its keys, and backups have it. |
| The answer | a new reason to retry | A released library cannot decode it, and the whole frame would be lost. |
| | `crowded`, whose text now names both causes | Chosen at first, in the belief that it slowed no other call. [It did](../bugs/592-a-pause-stops-healthy-shards-callers.md). |
| | a new reason, which a client's frame carries as `crowded` behind a mark | **Chosen.** A released library passes over the mark. |
| A rebuilt payment's cap | charge it to all of the payer's caps | Fares that are due would be refused, which a gate takes for a free ride. |
| | count it at a replay while the shard remembers the key | A restore comes minutes later, when the key is forgotten within seconds. |
| | a cursor for each counted debit | Every audit copies all cursors, and a salvage can rebuild many thousands of debits. |
| | a command that carries the debit, and a bit set among the payer's caps | **Chosen.** It needs no new kind of record. |

## The cost

- Exposed accounts pay nothing until an operator acts, so a script for a salvage needs one more step.
- Each new payment looks one cursor up, and each with a cap one key more. Neither was timed.
- The first bit set took a name of a cap, and was too short ([bug 427](../bugs/427-rebuilt-payments-escape-their-cap.md)).
- A salvage's backup has format 5 even before `pennyrail upgrade`, so it ends the chance to go back to 158f405f. That version would ignore the pause and the undecided keys, and pay them.
