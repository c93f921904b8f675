# An independent check of crews, the shipped log, pockets and searches

Two models that wrote none of the code tested real processes, each with a checker of its own. The verdicts are model-labelled. They had 35 and 24 minutes, where an hour each was meant, and the load was about 1,000 calls a second at most.

## Faults

Six nodes in three zones, with TLS, a folder or a slow S3 server, and splits and merges throughout. The builds ran from `b7d691f9` to `f95f3d5e`. In 23 runs, with 444 faults and 331,178 keys, **nothing was broken**. The checker caught 5 of 5 planted errors, none of which was of holds or dates.

That covers kills, pauses, lost zones, partitions, wipes, reboots, power cuts, old disks, reverted members of a crew, two outages in turn, changes of replicas, upgrades from `7e23de0a`, `rebuild`, `trust`, revocations and stepped clocks.

| fault, beside the slow store | trials | the longest wait, s |
| --- | --- | --- |
| a leader is killed | 8 | 0.19 |
| a leader is paused | 10 | 0.69 |
| a zone is cut off | 9 | 0.63 |
| a zone is out, and then the store hangs | 2 | 0.05 |

Not exercised: lost packets, overload, hung or damaged disks, reverts with memory, frozen clocks, the lease's end, `leave`, the libraries, and large shards.

## Features

Pockets, caps, holds, refunds, searches, lists, labels and past balances held through kills, pauses, splits and merges. Killing every node and rolling lost 0.1 to 0.8 s. `--until`, pruning, exact rewinds and the upgrade held.

It found bugs 1450 to 1457, all but the first where a salvage meets pockets or the new holds. 1451 lost confirmed payments. That and 1453 were fixed and tried again, and 1457 was a gap in the guide. The others are open.
In 1 of 10 later salvages, three requests stayed at "does not fit yet", which was not traced. After one restore beside the slow store, searches were incomplete for 44 s, and said so.

Not exercised: the rush's rates, partitions, power cuts, wrong clocks, a roll with a shard down, tokens across a restore, the packages, Parquet and the dashboard.
