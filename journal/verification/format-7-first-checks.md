# Independent checks of 0765af22, and of the first fixes of format 7

Each check was made by a model that wrote none of the code, on real processes, in half an hour to an hour on four busy cores. Each find was repeated, and passed with its trigger left out. The finds have their files in [bugs](../bugs).

## The release

| part | what was run | finds |
| --- | --- | --- |
| The core, and a record of requests | Ten runs of 3 to 15 nodes beside MinIO at 25 ms, with 545,360 lines, 572 splits and 542 merges. None lost a payment, paid twice or gave a stale balance. | 2100 to 2103 |
| Callers and connectors | Five nodes under kills, pauses and wrong clocks. 38,674 payments, 89,282 past balances, 4,969 searches and 78,138 events all agreed with the statements. | 2120 to 2129 |
| The operator's tools | Switch-overs, promotions, rolls, rebuilds, salvages and pruning, beside an S3 server in memory | 2140 to 2149 |

## The fixes, at dd9b181a and a4656141

| part | what held | finds | only read |
| --- | --- | --- | --- |
| Consensus, tokens, cashiers and format 7 | A rolling upgrade, two runs of mixed versions under faults, over 30 interrupted rebuilds, 7,326 raced keys of top-ups, and 655 refunds of closings | 2230 to 2234 | 2001, 1801, 2020, and new variants of 2000 and 2102 |
| The standby, the shipped log and the salvage | Salvages amid splits, interrupted promotions, a standby that 0.3.0 began, and reinstated holds | 2240 to 2245 | 2002, 2003, 2005 to 2007, 2010, 2012, 2022, 1930, 1955 and 2140 |
| Memory, the door and answers | Mixed versions through 50 splits, 14 merges and 5 kills, with lists, labels, past balances and searches; a rebuilt index; 10,000 payments a second on 256 MiB | 2250 and 2251 | 2103 and 2200 |

The fixes of those finds have not been attacked in turn. Nor have those of 1150, 1360, 2031, 2034, 2035, 2047, 2142, 2143, 2160, 2260 to 2262 and 2264.

## The last code but one fix

On the build before the fix of bug 2264, `bench/rolling-upgrade` from `0765af22` passed. The finders' scripts of 2000, 2002 to 2006, 2010 to 2014, 2016, 2018, 2250 and 2251 no longer showed their bugs, in one run each. The others were not run on it.

## Leads that nobody has followed

**Consensus and upgrades**

- Among mixed versions, an old leader conceals no commit, so a late new member of a split may delete itself. It names no end for a snapshot without a digest, which a new follower then never installs.
- `rebuild` may report that it is done for a survivor that is not vouched for.
- Claims that a salvage loses let bug 2013 back, and a paused range may refuse the top-ups of others.
- An unsealed merge's receiver cannot split or drain while its giver is down.
- In the simulator, seed 80 of the notices, seed 47 of the replica counts, and seed 1376 of the reverts each failed on some build of format 7. They pass now, perhaps only by a shift in timing.
- Among 256 shards a cut is now and then not whole, with no fault.
- Among mixed versions, an old node that is just over its limit may make a new leader refuse first freezes. A merge took two old nodes over their memory.
- A stop took 3.38 s on starved cores. Its timeout is the promise's own 3 s.

**The standby and recovery**

- A promotion drains before it loads the ledger, which may pass 60 s with a large one.
- A standby that dies for good in a promotion leaves the primary suspended.
- A standby that goes back to 0.3.0 may forget pending files. One of 0.3.0 cannot follow format 7.
- After all clocks step back, a roll names a time in the future. That was seen.
- One damaged segment takes every trail of a salvage back to before it.
- `backups lost` and the salvage trust one listing, as the indexer did in bug 2015.
- After a move, a node with the old `--archive` that cannot reach the fence uses the log marks at the old place.
- A rebuild needs the fence's second place, so an outage of the standby's region may block it.

**Callers**

- Since the fix of bug 2261 a bucket's latest time goes by its last record. The dates of era 0 are in no order, so there it may be too early. Whether the feed can then miss or delay an event was not traced.
- One congested shard shrinks a node's room for batches to healthy shards too.
- The feed's replay was a quarter slower at 512 MiB than in `0765af22`, in one run.
- Bugs 2122 and 2126 may never end once the files' parts outgrow the cache.
- Two failed reads of one file make it lost to the indexer, and its return starts the whole index again.
- After a salvage that lacked a file, past balances are read from the ancestor's files without the check that searches make.
- Go's `NewToken{Payers: nil}` makes a token for all accounts, and `Listing{Label: ""}` lists everybody.
