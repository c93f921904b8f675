# A reading of the new request path, zones and leaving

A second reader, a model that wrote none of it, read the riskiest parts of `3eb0c117..fbf91f89`. It looked for lost data, a wrong answer, a leak, a way round a token's limits, and a panic that input can cause.
**It found one bug, [177](../bugs/177-a-late-body-is-taken-for-a-request.md), which is fixed.** Only that was proved by a test. Every other verdict here is from reading alone.

## What held

| attack | why it fails |
| --- | --- |
| A bundle gives an outcome to the wrong call | Commands are made from the calls, in order, as they are proposed. A bundle that is cut takes its claim along, and the count of results is asserted. |
| A bundle skips a check | It repeats those of revocation, validity, the lease, the leader's objections and the token's share. An unknown payee, a late key, an open hold or any refusal singles the call out. Ownership is still checked at applying. |
| A bundled read is stale | It is attached to an entry that is proposed after it came, like any other. |
| The ring ends the wrong call | It needs the call's id and the node that was asked. A broken connection and `give_up` single out first. |
| A leader reads the blank shard of a loan | Only a replica with no leader lends. It can gain one only by applying an entry of its term, which is reviewed after the loan is back. |
| A reply reaches another HTTP request | A job keeps its slot until its last reply, serials are never used again, and a connection moves only between requests. A failed send empties the shared buffer. |
| The fast path skips a scope or shows a balance | It charges by the router's table, calls `permit` for each transfer, and conceals in `Job::hear`. The binary port conceals as it sends. |
| A dial's result meets another link's slot | No rule closes a link that is being dialled. |
| Two files of one write hold the same bucket | A file's successor starts after its last bucket. The write ends where the walk wraps or meets another day. |
| `Archived` names a file that failed | One failure fails the whole write. A stale span is clamped as it is read, and judged at its turn. |
| A used segment's old records are replayed | Each use has a new salt. The scan still covers the whole file, so a later record still proves damage. |
| `7ef9068b` loses records of a used segment | It scans by the same salt, and takes the log for broken, as it did with any filler. |
| A placeholder votes twice | A tombstone still stops it, and in another boot it starts unvouched. An old copy of its disk remains, which the fault model now counts. |
| A new number of replicas or a notice is read into an old version | No earlier version of the policy reaches bit 31. A drained node's record would need 1,024 changes with no order between them. |
| A package gives a caller another's outcome | An outcome must name the key, and one batch never holds a key twice. A refusal of a whole batch is never final for a transfer. |

## Narrow cases that are left

None of these was run. None loses data within the fault model.

- `leave` does not log that it has finished. A node that restarts afterwards may make a placeholder of a split that was sealed meanwhile, and destroying its disk then counts as a lost disk.
- `leave` exits with 0 at once on a node that has not joined. That includes one that was started on an empty folder because its volume was not mounted.
- The census counts a machine twice if one of its nodes names a zone and another does not yet. So does a leader of 0.1.0 when it places replicas.
- A revoked token's payment that is already in a bundle is still made, as one that was already queued always was.

## What was not read

The store's chunks and copier, the rules of time, placement and repair, the overlay, the drill, and the packages' runtimes. New messages were checked only against the simulator's list of formats, and not at each place that sends them.
