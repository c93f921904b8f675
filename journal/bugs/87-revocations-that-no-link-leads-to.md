# 87. A revoked token came back, because nothing led to its revocation

**Found by** a tester of the operator's tools (the first case), and a tester of the recent fixes (the second).

**How it showed.** An admin's token was revoked after a backup, and the revocation reached the archive.

1. The backup was restored with the last release, as the guide's way back says. The token paid from the reserve, and still did after an upgrade, and after another restore by the new program.
2. The token was revoked in a restored cluster. The same backup was restored again, that restore was abandoned, and its archive and the fence to it were deleted, as the guide says. The token worked after the next restore.

**Cause.** It is that of [bug 60](60-a-second-restore-revives-a-token.md). Revocations were read only along fences, and copied only forwards. So they depended on each restore to copy them, and on the newest archive to last.

**Fix.** One rule, in `crates/archive/src/revocations.rs`: an archive never loses its way to a revocation. Readers follow every link, to ancestors as well as along fences, and a fence is changed only once its own archive holds all
the revocations that it led to. A restore reads in that way, and so does each node that starts. The node does it apart from the listing of its own archive, so that an ancestor that is away delays neither `trust` nor a new revocation.
It tries again until it has read them all, and writes what it has revoked to its own archive as usual.

| option | why not |
| --- | --- |
| Every cluster writes each revocation to its first ancestor | Nodes would need to write to an old archive for ever, and the last release would not do it |
| A node takes no token until it has read every archive | An old archive's outage would stop the ledger |

**Tests.** The three tests from `a_revocation_is_found_after_*` on in `crates/archive/tests/stores/disasters.rs`, and `a_node_applies_the_revocations_in_its_ancestors_archive_once_it_can_read_them` in `crates/pennyrail/tests/processes/backups.rs`. All fail without the fix.

**Cost.** A node that starts makes about five requests of each archive of its ledger, and repeats them every minute for as long as one is missing. A restore needs the right to write under `revoked/` in earlier archives, or leaves their fences as they are.
A rehearsal's node now applies the live ledger's revocations when it starts. Nothing flows the other way. No format has changed.

**What was tried to break it.** Both first cases were run again. The tests also have an ancestor that is away when the node starts, an earlier archive that cannot be written, and a revocation in a rehearsal.
Reading it again showed that a live node that was given a rehearsal's `--archive` by mistake would have applied that one's revocations. It now checks the owner first, and the test is `a_node_that_is_given_a_rehearsals_archive_*`.

On real processes, tokens were revoked along a chain of five replacements, with two rehearsals and three archives deleted, and along one of four in which the last release made three and an archive was away at a node's start. Each cluster that was started refused exactly the revoked tokens, once it could read their archives, and a rehearsal's revocation never reached the live ledger.

**What is left.** The last release cannot be changed, so the token works for as long as that runs, and the guide now says to revoke it again. It then works until a node of this release has read the archive that has the revocation.
A restore mends an ancestor's fence that leads to no archive, since otherwise the next could miss the live cluster ([bug 41](41-broken-chain-of-fences.md)). If that archive was only unmounted, and the last release had replaced its cluster, its revocations are passed over.

**The second fix.** A node served while it could not read an ancestor. To take no token meanwhile would let an old archive stop the ledger at every start, but the ancestors need to be read only once.
A restore is now refused unless it reads them all, or is given `--skip-history-check`. A cluster that 0.1.0 restored has no fence, and its nodes found one only after they have read them. Until then it has no lease, and takes tokens only for status.
The test is `a_cluster_that_an_early_version_restored_takes_no_token_*`, which fails without the fix. If `158f405f` has founded that fence, its nodes ask every minute, as before.

**Still open.** Such nodes take the token meanwhile. A second reading of the changed tests found that this case had lost its expected failure, and restored `known_bug_87_*`.
Left to try: note in the archive that its ancestors have been read, and give no lease without that note, whoever founded the fence.

**That rest has no fix.** It needs an ancestor that no node has read since a restore which missed it. The node sees the same whether or not that archive has a revocation. If it has none, the tokens are valid, and a cluster that served them must go on doing so through its upgrade (promises 16 and 27).
So a note that the ancestors have been read, without which there is no lease, lost on paper. It would stop for good a ledger whose ancestor is lost, and every restore that needs `--skip-history-check` for that reason. Restores by format 4 and later copy all revocations forwards, so only one by 0.1.0 can have missed any.

## The last fix

The note that lost on paper is built, with less reach. `leases/revocations-inherited` says that a place has the revocations of every ancestor. A restore writes it, and is refused if its source may have missed some in an ancestor that cannot be read, even with `--skip-history-check`.
A restored cluster without the note gives no lease until a node has read the ancestors. It need not read any if it has one ancestor and its restore founded its fence, and it stops at the first ancestor of that kind or with the note. So only a cluster that 0.1.0 restored, or one that was restored twice, can wait, and only once.

| option | why not |
| --- | --- |
| Refuse only the inherited tokens, and give a lease | Tokens have no date, and the backup that lists them is in the ancestor that cannot be read. Every caller of such a cluster would be refused either way. |
| A flag that declares the ancestor gone | Deleting its line from `ancestors` says the same, and the error says so. |

If the ancestor is destroyed, so is the only record of its revocations, and the operator must repeat them. The test is `a_node_that_cannot_read_an_ancestors_revocations_takes_no_revoked_token`.
