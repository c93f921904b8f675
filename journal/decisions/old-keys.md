# Finding an old key

**The problem.** The [outside check](../verification/independent-check.md) had old keys answered at about 100 a second, with one node on 4 to 9
cores, and never finished its final reading. A look-up walked its payer's files from the newest, so its reads grew with the key's
age, and each read decoded 8,192 whole rows. Anybody who may pay could cause that work. And a first page could be empty, since
files with only rejections were on the account's chain too.

## Which file

| option | why not |
| --- | --- |
| Skip pointers in each account's rows | The writer would have to read the archive for every row, or every account hold more links. It has no bytes to spare. |
| Files named by time, and listed | That finds most keys. But a late first attempt is filed hours after its date, so "it was never used" would have no bound. |
| A Bloom filter in each file | It makes each step cheaper, and leaves as many steps. |
| A manifest for each shard | It would have to be split and merged. |
| **A catalogue for each bucket** | Chosen. The others were only reasoned about. |

A bucket is never divided, so its catalogue moves like a balance. It is a tree of links to files, eight to a fork, each with
the dates of the ids under it and the position where its records start. Only the top is in memory: about 30 links of 48 bytes
in the tenth year, or 0.6 bytes an account at 40 million. The forks are in the files. A key's date picks a path, and so does a
cursor's position. Rejections left the accounts' chains, and the separate chain for payers that did not exist went altogether.

The first draft folded whatever was due when `Archived` was applied. That is wrong if another leader's file has changed the links
since they were collected, so a fold names its links by their digest. `fold-of-other-links` plants that bug, and the random test
catches it in under a second.

**What is not bounded:** a late first attempt stretches its file's dates, and each such file that spans a key's date costs that
key another descent. The key's own file is tried first, so this slows only late keys and ones that were never used.

## Within a file

Groups went from 8,192 rows to 4,096, paid for by dropping a column. A read finds its rows by two columns and decodes only those,
and footers are cached. We took that for enough, and measured **16 ms** a look-up: the keys were the reserve's, which had
32 groups in each file. The footer now has each group's dates and sequence numbers, and ids are read straight from their page. The same
look-ups take 0.3 to 0.7 ms. [history.md](history.md) has the figures for 100 million entries.

Searches run on their own threads, one for every four cores. At first those had a lower priority than all others, which
[probably stalled the core thread](../verification/bugs.md#a-starved-search-held-up-the-core-thread).

## A flood of them

[`old-keys.toml`](../../scenarios/old-keys.toml) has 5,000 old retries a second beside 10,000 payments, with three nodes and the clients
on one virtual machine of 8 cores. Every promise held, a second's commit p99 went from 3.0 to 5.0 ms with those retries counted
in, and the reads' from 3.0 to 3.5. Then we asked for more than the machine has: 20,000 payments a second, each sent again. The reads
beside them show what bystanders felt. The middle rows are from a machine of 7 cores that had other work too.

| | reads, p50 and p99 |
| --- | --- |
| as above | 35 ms, 11 s |
| a forgotten key is answered without the log or its payee's check | 0.6 s, 36 s |
| refused searches queue in the client, in a lane of their own | 8 ms, 45 ms |
| a finding that has been fetched frees its place, and a call queues only at the node that refused it | 5 ms, 28 ms |

We had blamed the log, and sparing it made things worse: refusals came sooner, and the clients' process spent itself on sending
them again. In the last row about 7,000 old retries a second were answered, and every first attempt. The other 333,000 were still
queued at the end, so that drill fails, as it must.

A node also has at most 16 reads at the store. Without that, searches [once kept it from taking writes](../measurements/long-run.md#the-breakdown). On a
store 30 ms away it limits a node to about 500 reads a second.

## The outside check again

Seed 6 with the same faults as before, at `b399cfc`, the check unchanged, at a load average of 16 to 63. We ran it ourselves, so it
is not an independent repeat. **It ran to its end, and every promise that it tested held.** The final reading took 39 s:
51,656 retries in 16 s, 3,000 look-ups in 1.1 s and 7,543 pages, all asked by one Python process, and none waited over 0.3 s.

Of 521,693 attempts at transfers, 109,592 still got no outcome. 102,469 of those were sent to a node that was down or cut off,
or had been within the second. 7,107 ended within 0.1 s, as the one in twenty that hangs up on purpose does. 16 timed out otherwise.
