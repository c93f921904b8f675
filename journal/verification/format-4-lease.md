# An attempt to break the lease on the fence

It was made by a reader who did not write [the lease](../decisions/fence-lease.md).

## What broke

None of these needs a false declaration. The first three have tests that were seen to fail before their fixes, in the two files named `leases.rs`.

| case | fix | price |
| --- | --- | --- |
| One machine is frozen with both clocks until the others' leases have ended. When it wakes, the cut-off cluster pays again. | A lease goes by the latest wall clock that the node has heard. | A peer's clock that leaps past a lease's end ends it. That costs one look, or the rest of an outage of the fence. |
| The nodes are given a copy of the archive at the same address, and take leases from it. A restore would close only the original. | A node demands the inode or server that the link records, as a restore does. | A moved archive needs `pennyrail fence`, and all machines must name the server alike. |
| A backup of format 4 replaces a later cluster that 0.1.0 founded, and that is half upgraded. The restore counted on leases that its nodes may not hold. | A link says whether the cluster is older than its chain. | That restore needs `--stopped`. |
| By reading: `--old-place-gone` goes on from a copy that has missed a longer lease, so a replacement waits too little. | The new link allows for a lease of a week. | Until a node has run for 8 days, a replacement waits that long, or needs `--stopped`. |
| By reading: a leader that slept past its lease could still say that an account or currency does not exist. | Those answers are withheld too. It has no test. | |

Two designs for the frozen machine lost on paper. Followers that refuse entries without a lease would stop elections and handoffs, and the frozen node could lend them its own.
To track each peer's leaps needs an earlier packet from that peer, which a restart forgets.

## What held

These ran on real processes.

- A rolling upgrade from 0.1.0, and one node's way back, paid at every step.
- An archive folder that was renamed during a power cut gave leases with no command.
- With MinIO and a lease of 3 s, payments went on while one node's clock stepped a day forward, a day back, and right again.
- They stopped while MinIO was frozen, and went on at once when it woke.
- A copy of the bucket on a second server gave no lease, and the log said why. It did after `--old-place-gone`.

A throttled store and races between commands were only read. So was this: nodes of 0.1.0 that are upgraded with `--fence` begin no chain, and get no lease until one starts without it.

## What no design can cover

| case | why |
| --- | --- |
| A false declaration | It is asked for only where the old nodes and the restore share nothing that could show the truth, or to skip the wait that would. |
| A clone that keeps the path and inode, or the server's name | Each side reads the very bytes that it would if its store were the only one. |
| A quorum that is frozen with all its clocks, and hears no other node | To those nodes no time has passed. Only a look at the fence before every answer could tell. |

## The changed tests

| test | verdict |
| --- | --- |
| `known_bug_17_*`, replaced | The new test has one node, which is down during the wait. The seeds of `--faults fence` cover a running cluster, and check more than before. Together they are as strict. |
| `replace` with `--stopped` | As strict: the fence is still closed, and no assertion has changed. |
| `roll_back` with the fence in a third place | Needed, or the lack of a lease would hide a missing wait. |
| The tests in `join.rs` | Those that are gone allowed what is now forbidden. Only the list of cases was compared. |
| `members_that_start_while_no_archive_answers_*` | Its refusal is unchanged. Its last split now waits for the archive, which is the price of the fix of bug 8. |
