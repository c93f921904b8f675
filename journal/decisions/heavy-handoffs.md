# Heavy handoffs

**The problem.** At a million transfers a second, `festival.toml` [filled its disk](../bugs/190-background-work-filled-the-disk.md) and [ended no merge](../bugs/191-merges-after-a-peak-never-ended.md).

## Where the bytes went

We played its mix on 3 nodes, with 6 million accounts and 220,000 transfers a second, and sampled the files twice a second.

| | measured, for each replica | so in the whole festival |
| --- | --- | --- |
| a transfer in the log | 73 bytes | 20 GB written |
| a split of 1.5 million accounts, in the receiver's log | 325 MB, of which the accounts are about 30 | 15 GB written |
| remembered records | 150 bytes a transfer, by estimate | 12 of the 15 GB of snapshots |
| the archive, once | 50 bytes a transfer, and 42 for an account's opening | 6 GB |
| a checkpoint beside two merges | 8 MB a second, while the merges added 10 to the log | |
