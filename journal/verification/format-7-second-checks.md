# The second checks of format 7

Independent testing by models, on real processes, from the code and the promises. [The first checks](format-7-first-checks.md) came before the work on speed.

| build | what was tested | finds |
| --- | --- | --- |
| `b3e6f29b` | the core, and a record against every promise | 2330 to 2333 |
| `b3e6f29b` | HTTP callers, and the limits of memory | 2350 to 2353 |
| `b3e6f29b` | backups, restores, salvages and the standby | 2370 to 2378 |
| `4c9e11b8` | the new rules of elections, short replacements, deferred changes and names of caps | 2470 to 2472. 2471 spent a balance twice. |
| `4c9e11b8` | tokens that lapse, lost versions, holds, look-ups and pages | 2480 to 2482 |
| `c902c600` | founding, top-ups' old keys, the tokens of `up` and the probes | 2500, which spent a balance twice, and 2501 |

Both double spends came from fixes that were hours old, and that no model covered. So the rules for short rosters need one.

## The record

Twelve runs of 3 to 12 nodes, with TLS and tokens, had 1.18 million lines. Three mixed versions with `0765af22`, and were upgraded under load. None lost a payment, paid twice or read a stale balance.
Of the promises' lines, 83 held and 66 held in part. These were broken:

- Recovery from a power cut, and repair, by bugs 52, 834, 931 or 1851, and 1010. Holds were late by 1321.
- **Unexplained:** 8 payments of about 7,000 took over 2 s on nearly full cores. Beside a dead shard, 207 events of 1,246 took over 2.5 s to reach a consumer that pauses and drops pages.

The record had no salvage, standby or replacing restore, no package, no delayed link and no restored process. A watcher stood in for a limit on memory. No test aimed to exhaust the CPU.

`bench/rolling-upgrade` from `0765af22` to `c902c600` passed, with 401,098 transfers, 52 handoffs and a longest wait of 25 ms. The packages were not among its callers.

Of 26 newly planted bugs, 25 were caught. `notes-are-read-once` survived, so the test of bug 2333 passes without its fix. Only that bug's script has shown the fix to work.
Open bugs 1157, 1952, 2035, 2042, 2146, 2321, 2377, 2430, 2441 and 2501 have no test that is expected to fail.

## Leads that nobody has followed

- 5.4 million funded accounts rest at 400 MiB, where unfunded ones take 270.
- Under load, nodes that were full of holds, labels or long ids finished no split or merge in 15 s.
- With no room for a checkpoint, on a disk of 110 MB, nodes stop again every 10 to 20 s.
- Go drops an empty `Search.Account` or `Listing.Label`, and so asks for everybody. Python takes the string `"tier=gold"` for a label named `t`.
- Late listings add 10 s to a switch-over, which may take a large one past 30 s. A rebuild may need the standby's region.
- A `leases/shipping` from a clock that was ahead may hide a standby's gap, as bug 2377 did.
- A node that has missed both a lapse and a new token may refuse that token's revocation.
- After a restore, the loser of two first changes of one freeze gets "unknown", and not a mismatch.
- A token that is made from the dashboard's pass names no certificate, and so can be sent in the clear. Two machines that boot from one image of a founder's folder may both vouch for themselves.
- A spoiled copy is packed again with no line in the log, so a deferral that spoiled some would not have shown.
- Seeds 80000170 and 80000741 of `single-slow-store` had no whole cut for over 5 s.
- These tests failed once on overloaded cores, and were not traced: `rebuild::a_rebuild_under_load_*`, `revocation::an_old_folder_and_a_node_*`, `dashboard::an_admin_splits_*`, and the drills of a stutter, a stalling leader and simultaneous fares.
