# An independent check of disasters and searches

A model that wrote none of the ledger tested it for an hour, on real processes. **No key paid twice, and no read was stale. Two promises broke:** a salvage failed to reinstate a confirmed capture, and searches missed payments.

## What ran

The build was da12cf7d, with 7e23de0a to upgrade from. A test build of 14e94f75 had one storm and the tests of its fixes. Clusters had 3 to 9 nodes, TLS, disks in memory, and a small S3 server with delays.

A model written from the manual judged 158,000 keys and 69,000 reads of nearly every kind. It caught all ten planted errors.

- over 400 faults of nodes, disks, zones, clocks and the store, and about 1,000 splits and merges;
- 59 stories of overlapping faults on idle shards, and 15 rebuilds;
- 43 restores, 14 of them random salvages, 27 switch-overs, 9 promotions, 2 upgrades and a rotation;
- three ledgers aged by weeks, and packed.

Salvages were judged more loosely: by retries, final pockets, refunds and the feed.

## Promises

| verdict | promises |
| --- | --- |
| held | 1 to 6, 14, 15, 20 to 22, 26, 27, 32 to 34, 36 to 38, 40 and 42 |
| held, at light load | 7, 8, 10 and 31. In 32 trials the longest wait was 0.73 s |
| held in the parts tried | 13, 16, 18, 23, 25, 29 and 30 |
| **broken** | 35 (1953), 39 (1956), and arguably 11 (1954) and 41 (1951) |

## Finds

| bug | what |
| --- | --- |
| 1956 | If files of history are away while the index is built, searches can say "there is none", even after they return. |
| 1953 | After a salvage, a listed capture of an overdue hold waits, and is then rejected. Mended in 14e94f75. |
| 1957 | `backups lost` passes over a missing file in silence. |
| 1955 | After a rotation, a promoted standby takes the retired secret, and callers are shut out. |
| 1954 | A shard awaits a crew member that is up, and status misleads. |
| 1951 | Refunding a closing's sweep takes cash in place of promotional credit. |
| 1952 | A second restore from the first archive gives no rewind. |
| 1950 | A closed account shows no caps. |

Six stories stopped a shard by two outages in turn. `rebuild` freed each. The fix of 1788 held in six kinds of outage.

## Not tried

Promises 9, 12, 17, 19, 24 and 28; high load; unsynced writes; machines restored with their memory; the packages; a real S3 server.

## Faults of the test

Two runs of stories and two salvages were void, and were replaced. One script filed answers under the wrong key, and one counted rejections as losses. Both were mended and run again.
