# Orders go in the log

**The problem.** A payment needs every voter, or a majority and the archive, so that one reverted machine undoes none. Orders, tokens and revocations
were kept beside the log, on a bare majority, by a protocol of their own ([orders.md](orders.md)). They had missed that repair:
with one machine reverted, a confirmed edit of the policy was lost under 20 seeds of 20 ([bug 901](../bugs/901-a-reverted-machine-undoes-an-order.md)).

## Orders

| option | verdict |
| --- | --- |
| Give the second protocol a stand-in in the archive too | Not built. It needs marks, endorsements and fencing of its own, and would miss the next repair as it missed this one. |
| Keep the protocol, and confirm once an empty entry that carries the order has committed | Not built. It is the smallest change, but an order would still take effect before it is committed. So two rounds, retained spares and releases that are taken back would all stay. A snapshot or a salvage would not have the order. |
| A command in the log of the first key's shard | **Chosen.** |

The ledger keeps opaque texts by subject, since their types belong to `wire`, which is above it. They follow a snapshot's ending, so a shard without any has the bytes and the digest of format 5.
To file them in the store, under the first key, lost on paper: that key never leaves its group, so a copier's increments buy nothing.

The leader has one command on its way at a time, and judges by its node's records, which have heeded the whole log. To judge when the command is applied would need every node's record in the log,
with those that nodes publish themselves, and so a commit for each restart and notice. A node must be able to leave while the first shard is down.

Versions still begin with the leader's term. That is needless among logged orders, but an order that format 5 never confirmed may turn up after the upgrade.

**What format 6 does without:** the first round of each order, the keepers, orders at the head of votes and rosters, retained spares, the taking back of a release, and "draining, but cannot finish".
They are in `membership/orders/format5` and `client/src/tokens/format5.rs`, for the next release to delete.

**The cost.** An order now waits whenever a payment in the first shard would, as while a voter and the archive are both away. A new token needs the first shard, where any one shard did.
With one replica an order is on one disk when it is confirmed, as a payment is, where it had been on two.

## Revocations

A token's payment is committed by its payer's shard. So the first shard's log is not enough: a reverted leader of another shard, whose log is as long as ever, would commit it.

| option | verdict |
| --- | --- |
| The library reads through every shard, as it did while a node was silent | Not chosen. A token that revokes itself cannot (bug 112), and the last release's library does not. A follower that is reverted between showing a revocation and taking that entry would lack it. |
| Every shard logs each revocation | **Chosen.** It is the same command. Other shards keep only the fingerprint, name and scopes, about 90 bytes. [Bug 18](../bugs/18-revoked-token-works.md) had rejected this, for state that handoffs must carry. But a split's new group is sent the revocations with its parcels already, and logs them itself. |

Each node holds its answer until the first key's leader has been round the shards and the fence. A new operation for the library would have told "in force" from "confirmed" in one round,
but would have left the last release's library on bare majorities. The library asks afterwards who has the revocation.

## What a node answers by itself

The check of a token read a bare majority too: the reverted voter and the laggard showed a revoked token their status.

| option | verdict |
| --- | --- |
| A read through some shard's log | Not built. Status would be as late as the slowest commit, just when it is needed. |
| Every voter, or a majority and the fence's list, with no exception | Not built. An overruled shard, or one whose fence is away, serves with a voter down, and must take revocations then. |
| The same, but go on if the fence is away | Built in `97f1b42e`, and dropped. We argued that the same nodes must take a valid token's revocation. A second reader showed that no promise says so, and the nodes' secret still works. A revoked token saw status, and could revoke others. |
| The same, but if the fence is away, have a leader commit an entry | **Chosen.** |

By calculation, a lost zone would then send 1,000 nodes to the fence some 8,000 times a second. So a leader that commits between two of its answers counts in place of the list, and a busy cluster asks nothing.

The cost is that a token sees no status, and revokes nothing, while a voter is away, the fence is too, and no shard that is asked can commit.

## Routes

A check for each redirect would put six calls, and with a dead voter the store, on the path of every failover. So one check is good for 2 s, and a node with callers renews it twice a second.
1 s was considered, but leaves a congested node under 0.4 s for a round before it stops redirecting. A revoker waits the 2 s out only if some node was silent,
and a removal waits for the second that its silence has not covered. A machine that is reverted or frozen with its clocks may tell its old routes for what was left of those 2 s ([bug 1020](../bugs/1020-a-reverted-machine-tells-its-old-routes.md)). The fix of that bug has since replaced the 2 s by a check for each redirect.

## Second meanings

The number of replicas has a field, in `Settings`. Probes have rows, which nodes read. Callers still write the old shapes: a connection does not say which release answers,
and a node of the last one hangs up on a row that it lacks. To learn that for each connection would cost a round trip, for code that the next release deletes.
The seven refused operations are read as one, since a row must decode for its shape to be pinned.

## Wrong guesses

- The first seeds voided every invariant after the revert, as the scripts do, and so lost track of the shards. Only a second winner of a term, and one slow clock, need allowing for.
- Each new leader first logged the founder's policy unasked. That one entry at the founding made `a_range_is_sealed_for_two_seconds_at_most_though_its_machines_become_a_thousand_times_slower` fail.
  Over its seeds 1 to 12, it failed under 4 with that entry and under 3 without, so its one seed is lucky, and [bug 43](../bugs/43-a-flood-outlasts-a-seal.md) is wider than that test suggests.
  The entry now waits for the first order or token, which also removed a state. That mends nothing about the seal.
- Two seeds showed a revoked token a status. The token had been made after the snapshot, so no real port would have let it in. The simulator now refuses such a token too.
