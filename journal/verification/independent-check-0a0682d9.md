# The last independent check of format 6

A model that wrote none of the ledger tested it for 70 minutes on real processes. **On the final build, 0a0682d9, no payment was lost or paid twice, and no balance was stale.** Earlier runs used da12cf7d, 021ae1f5 and f615a933. Upgrades began at 7e23de0a.

## The promises, compared

The stored list describes 158f405f, so it was also compared with the manual of 7e23de0a. No promise is missing. 38 to 42 are new, and 18, 28, 35 and 36 say more. These are weaker:

- 7, 8, 11, 31: two outages in turn can stop a shard, as can losing a replica and two scribes.
- 8, 9: a caller needs two seeds.
- 19, 28: confirming a revocation needs the fence, and orders wait whenever payments do.
- 22: a restore checks only the newest history before it serves.
- 25: a pause of all nodes makes holds late.

Against the stored list, a shard without a replica may also need the archive, and the store's clock can stop transfers.

## What ran on the final build

Clusters had 3 to 9 nodes, TLS, and a small S3 server with delays.

- 19 million transfers at 50,000 to 110,000 a second, through faults or overload.
- About 100,000 keys and 43,000 reads of nearly every kind, some through the Python, TypeScript and Go packages.
- About 200 random faults, and 1,100 splits and merges.
- 164 nodes restored with their memory, by CRIU, and 47 power cuts of ext4 and XFS that lost unsynced writes.
- Restores, two rolls, two salvages, five rebuilds, an upgrade, a rotation, a switch-over and two promotions.

Two checkers judged the records: that of the earlier check, and a new one for high load. They share no code with the ledger, and caught all twelve planted errors.

## Verdicts on the final build

| verdict | promises |
| --- | --- |
| held | 1 to 6, 14, 15, 19 to 24, 26 to 28, 32 to 34, 36 to 38, 40, 41 |
| held, timed at light load | 7, 8, 10, 31: the longest wait in 36 trials was 0.82 s. 9: 0.38 s, beside 600 waiting callers. 11: 10.7 s, or 15.2 s for a hung disk |
| held in the parts tried | 12 (normal within 4 s), 13, 16, 17, 18, 25, 29, 30, 35, 39, 42 (with a lease of 5 s) |
| broken | none |
| not exercised | none |

One run stopped a shard by two outages in turn, as the manual allows, and `trust` freed it. The known remainder of bug 1956 still stands against 39. Three cases of that bug now pass.

No promise held only on an earlier build.

## Finds

| bug | what |
| --- | --- |
| 1976 | A node that was restored with its memory drew the same random ids again. Two live shards shared a group id, and one was unreachable while `/readyz` passed. Another healthy shard stopped as outdated. It showed in 10 of 14 runs with six or nine nodes, and not in the control. **Mended:** 84 reverts of the final build repeated no id. |
| 1975 | A cut-off node shows an old policy. The manual now says so. |

## Faults of the test

These checks were wrong, and were changed. Nobody else has read the changes.

- Two took harmless things for breaches: the nodes' write probes (24), and a token listing its own account (18).
- One found tokens in the test's own memory snapshots (18).
- One demanded a fresh policy during a partition. It now does so afterwards (28).
- The overload's generator sent its backlog after the load should have fallen, so one recovery seemed to take 12 s (12).

Salvages were judged more loosely: by retries, final pockets, refunds and the feed.

## Not tried

The brief's full scale; a sustained 150,000 a second; a real S3 server; slow or lossy links; aged ledgers and packs; formats before 5; forged messages between nodes; full disks; the Rust library under load.
